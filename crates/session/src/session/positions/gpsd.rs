//! A GPS receiver, through gpsd's JSON protocol.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use muster_node::{Position, Time};
use serde::Deserialize;
use socket2::{SockRef, TcpKeepalive};

use crate::sound::lock;

const WATCH: &[u8] = b"?WATCH={\"enable\":true,\"json\":true};\n";
/// How often gpsd is tried again, and how soon it is let go.
const RETRY: Duration = Duration::from_secs(2);
const MAX_LINE: u64 = 64 * 1024;

/// Follows gpsd on a thread, until it is dropped.
pub struct Receiver(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    fix: Option<(Position, Time)>,
    trouble: Option<String>,
}

/// The report of time, position and velocity.
#[derive(Deserialize)]
struct Tpv {
    class: String,
    /// 2 or 3 with a fix.
    mode: u8,
    lat: f64,
    lon: f64,
    #[serde(rename = "altHAE")]
    height: Option<f32>,
    eph: Option<f32>,
}

impl Receiver {
    pub fn start(address: String) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let shared = Arc::downgrade(&state);
        thread::spawn(move || {
            while let Err(error) = follow(&address, &shared) {
                let Some(state) = shared.upgrade() else { return };
                lock(&state).trouble = Some(format!("Cannot read gpsd at {address}: {error}."));
                drop(state);
                thread::sleep(RETRY);
            }
        });
        Self(state)
    }

    pub fn fix(&self) -> Option<(Position, Time)> {
        lock(&self.0).fix
    }

    pub fn trouble(&self) -> Option<String> {
        lock(&self.0).trouble.clone()
    }
}

/// Returns once nobody wants the fixes.
fn follow(address: &str, state: &Weak<Mutex<State>>) -> io::Result<()> {
    if state.strong_count() == 0 {
        return Ok(());
    }
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(RETRY))?;
    // A host that has lost power says nothing, and neither does a receiver with no fix.
    let probes = TcpKeepalive::new().with_time(RETRY).with_interval(RETRY);
    SockRef::from(&stream).set_tcp_keepalive(&probes)?;
    stream.write_all(WATCH)?;
    let (mut lines, mut line) = (BufReader::new(stream), Vec::new());
    loop {
        let room = MAX_LINE.saturating_sub(line.len() as u64);
        let read = lines.by_ref().take(room).read_until(b'\n', &mut line);
        let Some(state) = state.upgrade() else { return Ok(()) };
        match read {
            Ok(0) => return Err(io::Error::other("it has hung up, or is no gpsd")),
            Ok(_) if line.ends_with(b"\n") => {
                let fix = position(&std::mem::take(&mut line)).map(|it| (it, muster_node::now()));
                let mut state = lock(&state);
                *state = State { fix: fix.or(state.fix), trouble: None };
            }
            Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
                return Err(error);
            }
            _ => {}
        }
    }
}

fn position(line: &[u8]) -> Option<Position> {
    let Tpv { class, mode, lat, lon, height, eph } = serde_json::from_slice(line).ok()?;
    let height = height.filter(|_| mode > 2);
    let position = Position { latitude: lat, longitude: lon, height, accuracy: eph, age: 0 };
    (class == "TPV" && mode >= 2 && position.is_sound()).then_some(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_report_with_a_fix_is_a_position() {
        let place =
            |line: &str| position(line.as_bytes()).map(|it| (it.latitude, it.longitude, it.height));
        let fix = r#"{"class":"TPV","mode":3,"lat":48.1173,"lon":-11.5,"altHAE":592.3,"speed":0}"#;
        assert_eq!(place(fix), Some((48.1173, -11.5, Some(592.3))));
        assert_eq!(place(&fix.replace("\"mode\":3", "\"mode\":2")), Some((48.1173, -11.5, None)));
        assert_eq!(place(&fix.replace("\"mode\":3", "\"mode\":1")), None);
        assert_eq!(place(&fix.replace("48.1", "98.1")), None);
        assert_eq!(place(r#"{"class":"VERSION","release":"3.22"}"#), None);
    }
}
