//! A GPS receiver, through gpsd's JSON protocol.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use jiff::Timestamp;
use muster_node::{Position, Time, now};
use muster_session::ports::GpsPort;
use serde::Deserialize;

use super::map::connect;
use crate::lock;

const WATCH: &[u8] = b"?WATCH={\"enable\":true,\"json\":true};\n";
/// Its reply shows that the link held nothing older. gpsd also greets with one.
const PROBE: &[u8] = b"?VERSION;\n";
const PROBE_EVERY: Duration = Duration::from_millis(400);
/// How often gpsd is tried again.
const RETRY: Duration = Duration::from_secs(2);
const MAX_LINE: u64 = 64 * 1024;
/// Our clock gains on a receiver's by less than one part in so many.
const DRIFT: u32 = 1_000;

/// Follows gpsd on a thread, until it is dropped.
pub struct Receiver(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    fix: Option<(Position, Time)>,
    trouble: Option<String>,
    /// When each receiver took its last fix, by its clock and by ours.
    clocks: BTreeMap<Option<String>, (Timestamp, Time)>,
    /// When the last probe that has been answered was sent. What follows its reply is newer.
    probed_at: Option<Time>,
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
    device: Option<String>,
    /// Some imitations of gpsd give a number, which is passed over.
    #[serde(default)]
    time: serde_json::Value,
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
}

impl GpsPort for Receiver {
    fn fix(&self) -> Option<(Position, Time)> {
        lock(&self.0).fix
    }

    fn trouble(&self) -> Option<String> {
        lock(&self.0).trouble.clone()
    }
}

impl State {
    /// Takes a line that came after `empty_at`, when nothing waited in the socket.
    ///
    /// A report may have waited in gpsd, on the link or in the socket. The host's date may be wrong,
    /// so the receiver's is used only for the time that has passed since its last fix.
    fn take(&mut self, line: &[u8], empty_at: Time, now: Time) {
        self.trouble = None;
        let Ok(report) = serde_json::from_slice::<Tpv>(line) else { return };
        let Some(position) = report.position() else { return };
        let date = report.time.as_str().and_then(|it| it.parse::<Timestamp>().ok());
        let reckoned = date.zip(self.clocks.get(&report.device)).and_then(|(date, (last, at))| {
            let passed = Duration::try_from(date.duration_since(*last)).ok()?;
            Some(*at + (passed + passed / DRIFT))
        });
        // Unless this process or the link stood still, the socket was looked at by then, and a later probe answered.
        let latest = self.probed_at.map_or(now, |it| it + 2 * PROBE_EVERY).min(empty_at + RETRY);
        let at = now.min(reckoned.unwrap_or(latest));
        if let Some(date) = date.filter(|_| reckoned.is_some() || at == now) {
            self.clocks.insert(report.device, (date, at));
        }
        self.fix = self.fix.into_iter().chain([(position, at)]).max_by_key(|(_, at)| *at);
    }
}

impl Tpv {
    fn position(&self) -> Option<Position> {
        let Self { mode, lat, lon, height, eph, .. } = *self;
        let height = height.filter(|_| mode > 2);
        let position = Position { latitude: lat, longitude: lon, height, accuracy: eph, age: 0 };
        (self.class == "TPV" && mode >= 2 && position.is_sound()).then_some(position)
    }
}

/// Returns once nobody wants the fixes.
fn follow(address: &str, state: &Weak<Mutex<State>>) -> io::Result<()> {
    if state.strong_count() == 0 {
        return Ok(());
    }
    let (mut stream, mut empty_at) = (connect(address)?, now());
    stream.set_read_timeout(Some(PROBE_EVERY / 2))?;
    stream.write_all(WATCH)?;
    let (mut lines, mut line) = (BufReader::new(stream), Vec::new());
    let (mut probes, mut replies, mut asked_at) = (0_u64, 0, empty_at);
    loop {
        let before = now();
        if probes == 0 || replies > probes && before - asked_at >= PROBE_EVERY {
            lines.get_mut().write_all(PROBE)?;
            (probes, asked_at) = (probes + 1, before);
        }
        if lines.buffer().is_empty() && is_empty(lines.get_ref())? {
            empty_at = before;
        }
        let room = MAX_LINE.saturating_sub(line.len() as u64);
        let read = lines.by_ref().take(room).read_until(b'\n', &mut line);
        let Some(state) = state.upgrade() else { return Ok(()) };
        match read {
            Ok(0) => return Err(io::Error::other("it has hung up, or is no gpsd")),
            Ok(_) if line.ends_with(b"\n") => {
                let report = serde_json::from_slice::<serde_json::Value>(&line).unwrap_or_default();
                if report["class"] == "VERSION" {
                    replies += 1;
                    lock(&state).probed_at = (replies > 1).then_some(asked_at);
                }
                lock(&state).take(&std::mem::take(&mut line), empty_at, now());
            }
            Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
                return Err(error);
            }
            _ => {}
        }
    }
}

fn is_empty(stream: &TcpStream) -> io::Result<bool> {
    stream.set_nonblocking(true)?;
    let waiting = stream.peek(&mut [0]);
    stream.set_nonblocking(false)?;
    match waiting {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(true),
        other => other.map(|_| false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn position(line: &[u8]) -> Option<Position> {
        serde_json::from_slice::<Tpv>(line).ok()?.position()
    }

    /// When the last fix counts as taken. Each report has its date, the time at which the socket
    /// was last empty, and that at which it is read, all in seconds.
    fn taken_at(reports: &[(Option<i64>, u64, u64)]) -> u64 {
        let (mut state, at) = (State::default(), |it| Time::from_micros(it * 1_000_000));
        for (date, empty_at, now) in reports {
            let time = date.map(|it| Timestamp::from_second(it).unwrap());
            let line =
                serde_json::json!({"class": "TPV", "mode": 2, "lat": 1, "lon": 2, "time": time});
            state.take(line.to_string().as_bytes(), at(*empty_at), at(*now));
        }
        (state.fix.unwrap().1 - at(0)).as_secs()
    }

    #[test]
    fn a_fix_that_has_waited_is_as_old_as_it_is() {
        let first = (Some(500), 9, 10);
        assert_eq!(taken_at(&[first, (Some(502), 49, 50)]), 12, "on the link");
        assert_eq!(taken_at(&[first, (Some(530), 10, 50)]), 40, "in the socket");
        assert_eq!(taken_at(&[first, (Some(500), 49, 50)]), 10, "given again");
        assert_eq!(taken_at(&[(None, 10, 50)]), 12, "with no date");
        assert_eq!(taken_at(&[(Some(500), 10, 50), (Some(501), 10, 50)]), 12, "the first of all");
    }

    #[test]
    fn a_new_fix_is_new_whatever_the_receiver_s_clock_did_before() {
        let (first, last) = ((Some(500), 9, 10), (Some(540), 49, 50));
        for between in [(Some(9_000), 10, 11), (Some(3), 10, 11), (None, 10, 11), (Some(3), 10, 40)]
        {
            assert_eq!(taken_at(&[first, between, last]), 50, "{between:?}");
        }
        assert_eq!(taken_at(&[(Some(530), 1, 41), last]), 50);
        assert_eq!(taken_at(&[first, (Some(100_500), 100_019, 100_020)]), 100_020, "drift");
    }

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
