//! Cursor on Target, as ATAK and its servers take it: one XML event for each position or alert.

use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, ToSocketAddrs, UdpSocket};
use std::str::FromStr;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use html_escape::{encode_double_quoted_attribute as attribute, encode_text};
use jiff::{SignedDuration, Timestamp};
use muster_node::{DeviceId, Position};

use crate::sound::lock;

/// What CoT gives for a height or an error that is not known.
const UNKNOWN: f32 = 9_999_999.0;
/// How long the map keeps a marker that is not renewed.
const LIFE: SignedDuration = SignedDuration::from_mins(5);
/// The events that wait for a slow map. More are dropped.
const BACKLOG: usize = 256;
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Marker {
    Person,
    Alert,
    Cancelled,
}

/// Where the map listens.
pub struct Address {
    is_tcp: bool,
    host: String,
}

/// Sends events on a thread, until it is dropped.
pub struct Map {
    events: SyncSender<String>,
    trouble: Arc<Mutex<Option<String>>>,
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (scheme, host) = text.split_once("://").unwrap_or(("udp", text));
        let is_tcp = match &*scheme.to_ascii_lowercase() {
            "udp" => false,
            "tcp" => true,
            _ => return Err(format!("{text:?} is neither udp://HOST:PORT nor tcp://HOST:PORT")),
        };
        let host = host.trim_end_matches('/');
        check_host(host).map(|()| Self { is_tcp, host: host.to_owned() })
    }
}

/// A name is looked up at each use, since there may be no name server yet.
pub fn check_host(text: &str) -> Result<(), String> {
    let parts =
        text.rsplit_once(':').filter(|(host, _)| !host.is_empty() && !host.contains([' ', '/']));
    match parts.and_then(|(_, port)| port.parse::<u16>().ok()) {
        Some(1..) => Ok(()),
        _ => Err(format!("{text:?} is not HOST:PORT")),
    }
}

impl Map {
    pub fn start(address: Address) -> Self {
        let (events, queue) = mpsc::sync_channel::<String>(BACKLOG);
        let trouble = Arc::<Mutex<_>>::default();
        let told = trouble.clone();
        thread::spawn(move || {
            let mut stream = None;
            for event in queue {
                let trouble = address.send(&mut stream, event.as_bytes()).err();
                *lock(&told) =
                    trouble.map(|it| format!("Cannot reach the map at {}: {it}.", address.host));
            }
        });
        Self { events, trouble }
    }

    pub fn show(&self, event: String) {
        let _ = self.events.try_send(event);
    }

    pub fn trouble(&self) -> Option<String> {
        lock(&self.trouble).clone()
    }
}

impl Address {
    fn send(&self, stream: &mut Option<TcpStream>, event: &[u8]) -> io::Result<()> {
        if stream.as_mut().is_some_and(|open| pass(open, event).is_ok()) {
            return Ok(());
        }
        *stream = None;
        let mut addresses = Vec::from_iter(self.host.to_socket_addrs()?);
        addresses.sort_by_key(SocketAddr::is_ipv6);
        let to = addresses.first().ok_or(io::Error::other("it has no address"))?;
        if !self.is_tcp {
            let any = if to.is_ipv4() {
                Ipv4Addr::UNSPECIFIED.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            return UdpSocket::bind(SocketAddr::new(any, 0))?.send_to(event, to).map(drop);
        }
        let open = stream.insert(TcpStream::connect_timeout(to, PATIENCE)?);
        open.set_write_timeout(Some(PATIENCE))?;
        pass(open, event)
    }
}

/// A server sends us everybody's events, and drops a client that leaves them unread. Reading also
/// shows that it has hung up, where one write would still seem to succeed.
fn pass(stream: &mut TcpStream, event: &[u8]) -> io::Result<()> {
    stream.set_nonblocking(true)?;
    let unread = io::copy(stream, &mut io::sink());
    stream.set_nonblocking(false)?;
    match unread {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => stream.write_all(event),
        closed => closed.and(Err(io::ErrorKind::ConnectionReset.into())),
    }
}

pub fn event(
    marker: Marker,
    device: &DeviceId,
    callsign: &str,
    call: &str,
    position: Option<Position>,
    now: Timestamp,
) -> String {
    let uid = format!("muster-{device:.16}");
    let (name, text, call) = (attribute(callsign), encode_text(callsign), encode_text(call));
    let (id, kind, detail) = match marker {
        Marker::Person => {
            (uid, "a-f-G-U-C", format!(r#"<contact callsign="{name}"/><remarks>{call}</remarks>"#))
        }
        Marker::Alert => (
            format!("{uid}-9-1-1"),
            "b-a-o-tbl",
            format!(
                r#"<link uid="{uid}" type="a-f-G-U-C" relation="p-p"/><contact callsign="{name}-Alert"/><emergency type="911 Alert">{text}</emergency><remarks>{call}</remarks>"#
            ),
        ),
        Marker::Cancelled => (
            format!("{uid}-9-1-1"),
            "b-a-o-can",
            format!(r#"<emergency cancel="true">{text}</emergency>"#),
        ),
    };
    let (lat, lon) = position.map(|it| (it.latitude, it.longitude)).unwrap_or_default();
    let [hae, ce] = [|it: Position| it.height, |it: Position| it.accuracy]
        .map(|of| position.and_then(of).unwrap_or(UNKNOWN));
    let [time, stale] = [now, now + LIFE].map(|it| format!("{it:.3}"));
    format!(
        r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>
<event version="2.0" uid="{id}" type="{kind}" how="m-g" time="{time}" start="{time}" stale="{stale}"><point lat="{lat:.7}" lon="{lon:.7}" hae="{hae:.1}" ce="{ce:.1}" le="{UNKNOWN:.1}"/><detail>{detail}</detail></event>"#
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_text() {
        let event = event(
            Marker::Alert,
            &DeviceId([1; 32]),
            "A\"<b>&",
            "</remarks>",
            None,
            Timestamp::UNIX_EPOCH,
        );
        assert!(event.contains(r#"callsign="A&quot;&lt;b&gt;&amp;-Alert""#), "{event}");
        assert!(
            event.contains(r#"stale="1970-01-01T00:05:00.000Z""#)
                && event.matches("</remarks>").count() == 1
        );
    }

    #[test]
    fn an_address_needs_a_port_and_a_known_scheme() {
        let is_tcp = |text: &str| text.parse::<Address>().ok().map(|it| it.is_tcp);
        let good = ["239.2.3.1:6969", "udp://[::1]:4242", "TCP://tak.example:8087/"];
        assert_eq!(good.map(is_tcp), [Some(false), Some(false), Some(true)]);
        assert_eq!(["tak.example", "tls://a:1", ":80", "a:0", "a b:1"].map(is_tcp), [None; 5]);
    }
}
