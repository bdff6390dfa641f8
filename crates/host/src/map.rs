//! The way to a map. It keeps the latest event about each thing until that has gone out.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use muster_node::{Interface, interfaces};
use muster_session::ports::{MARKER_LIFE as LIFE, MapAddress, MapEvent as Event, MapPort, Marker};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::lock;

const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(1);
/// A connection that has stood for so long after a write has delivered it.
const IN_DOUBT: Duration = PATIENCE.saturating_mul(3);

struct Pending {
    event: Event,
    made: Instant,
    /// When the system took it, which does not show that the map has it.
    written: Option<Instant>,
}

/// Sends events on a thread, until it is dropped.
pub struct Map {
    events: Sender<Event>,
    trouble: Arc<Mutex<Option<String>>>,
}

impl Map {
    pub fn start(address: MapAddress) -> Self {
        let address = Way(address);
        let ((events, queue), trouble) = (mpsc::channel(), Arc::<Mutex<_>>::default());
        let told = trouble.clone();
        thread::spawn(move || address.serve(&queue, &told));
        Self { events, trouble }
    }
}

impl MapPort for Map {
    fn show(&self, event: Event) {
        let _ = self.events.send(event);
    }

    fn trouble(&self) -> Option<String> {
        lock(&self.trouble).clone()
    }
}

struct Way(MapAddress);

impl Way {
    fn serve(&self, queue: &Receiver<Event>, trouble: &Mutex<Option<String>>) {
        let (mut pending, mut stream) = (BTreeMap::new(), None);
        loop {
            let first = match queue.recv_timeout(RETRY) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let now = Instant::now();
            for event in first.into_iter().chain(queue.try_iter()) {
                // Alerts go first.
                let is_person = event.marker == Marker::Person;
                let thing = (is_person, event.device, (!is_person).then_some(event.call_id));
                pending.insert(thing, Pending { event, made: now, written: None });
            }
            pending.retain(|_, it| now - it.made < LIFE.unsigned_abs());
            let is_due = pending.values().any(|it| it.written.is_none());
            let sent = drain(&mut stream).and_then(|()| {
                pending.values_mut().filter(|it| it.written.is_none()).try_for_each(|it| {
                    self.send(&mut stream, &it.event).map(|()| it.written = Some(Instant::now()))
                })
            });
            match sent {
                Ok(()) if is_due => *lock(trouble) = None,
                Ok(()) => {}
                Err(error) => {
                    stream = None;
                    pending.values_mut().for_each(|it| it.written = None);
                    let message = format!("Cannot reach the map at {}: {error}.", self.0.host);
                    *lock(trouble) = Some(message).filter(|_| !pending.is_empty());
                }
            }
            pending
                .retain(|_, it| it.written.is_none_or(|at| self.0.is_tcp && now - at < IN_DOUBT));
        }
    }

    fn send(&self, stream: &mut Option<TcpStream>, event: &Event) -> io::Result<()> {
        let xml = event.xml.as_bytes();
        if !self.0.is_tcp {
            return at_any(&self.0.host, |to| send_datagram(xml, event.own, to));
        }
        drain(stream)?;
        match stream {
            Some(open) => open.write_all(xml),
            None => stream.insert(connect(&self.0.host)?).write_all(xml),
        }
    }
}

/// Tries each address of a host, until one serves.
fn at_any<T>(host: &str, act: impl Fn(SocketAddr) -> io::Result<T>) -> io::Result<T> {
    let mut addresses = Vec::from_iter(host.to_socket_addrs()?);
    addresses.sort_by_key(SocketAddr::is_ipv6);
    let none = Err(io::Error::other("it has no address"));
    addresses.into_iter().fold(none, |done, to| done.or_else(|_| act(to)))
}

/// A connection that fails soon after its link does. TCP alone would try ever more seldom, for
/// a quarter of an hour, and never notice a host that lost power while nothing was sent.
pub fn connect(host: &str) -> io::Result<TcpStream> {
    let stream = at_any(host, |to| TcpStream::connect_timeout(&to, PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let socket = SockRef::from(&stream);
    let probes = TcpKeepalive::new().with_time(2 * RETRY).with_interval(RETRY).with_retries(3);
    socket.set_tcp_keepalive(&probes)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(PATIENCE))?;
    Ok(stream)
}

/// A group is sent to on each LAN of `own`. The routes would lead nowhere, or to the uplink.
fn send_datagram(xml: &[u8], own: IpAddr, to: SocketAddr) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(to), Type::DGRAM, None)?;
    let send = || socket.send_to(xml, &to.into()).map(drop);
    let mut ways = BTreeMap::new();
    if to.ip().is_multicast() {
        let lans = interfaces(own).into_iter().filter(|it| it.shared || it.ip == own);
        let all = lans.rev().map(|Interface { index, ip, .. }| (index, ip));
        let all = all.chain(own.is_loopback().then_some((0, own)));
        ways.extend(all.filter(|(_, ip)| ip.is_ipv4() == to.is_ipv4()));
    }
    let sent = ways.into_iter().map(|(index, ip)| {
        match ip {
            IpAddr::V4(ip) => socket.set_multicast_if_v4(&ip)?,
            IpAddr::V6(_) => socket.set_multicast_if_v6(index)?,
        }
        send()
    });
    sent.reduce(Result::or).unwrap_or_else(send)
}

/// A server sends us everybody's events, and drops a client that leaves them unread. Reading also
/// shows that it has hung up, where one write would still seem to succeed.
fn drain(stream: &mut Option<TcpStream>) -> io::Result<()> {
    let Some(mut open) = stream.take() else { return Ok(()) };
    open.set_nonblocking(true)?;
    match io::copy(&mut open, &mut io::sink()) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            stream.insert(open).set_nonblocking(false)
        }
        closed => closed.map(drop),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{Ipv4Addr, TcpListener, UdpSocket};

    use muster_node::DeviceId;

    use super::*;

    fn event(marker: Marker, xml: &str) -> Event {
        Event {
            device: DeviceId([1; 32]),
            call_id: muster_node::BranchId([1; 16]).call_id(),
            marker,
            xml: xml.into(),
            own: Ipv4Addr::LOCALHOST.into(),
        }
    }

    #[test]
    fn a_server_that_was_away_is_told_how_an_alert_stands_now() {
        // Until it listens, it keeps its port and refuses.
        let server = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        server.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        server.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let address = server.local_addr().unwrap().as_socket().unwrap();
        let map = Map::start(format!("tcp://{address}").parse().unwrap());
        map.show(event(Marker::Alert, "help"));
        map.show(event(Marker::Cancelled, "over"));
        while map.trouble().is_none() {
            thread::yield_now();
        }
        server.listen(1).unwrap();
        let mut told = [0; 4];
        TcpListener::from(server).accept().unwrap().0.read_exact(&mut told).unwrap();
        assert_eq!(&told, b"over");
    }

    #[test]
    fn multicast_leaves_where_the_peer_listens_whatever_the_routes_say() {
        let (group, chart) = (Ipv4Addr::new(239, 2, 3, 1), UdpSocket::bind("0.0.0.0:0").unwrap());
        chart.join_multicast_v4(&group, &Ipv4Addr::LOCALHOST).unwrap();
        chart.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let port = chart.local_addr().unwrap().port();
        let map = Map::start(format!("{group}:{port}").parse().unwrap());
        map.show(event(Marker::Alert, "help"));
        assert_eq!(chart.recv(&mut [0; 9]).unwrap(), 4);
    }

    #[test]
    fn an_address_needs_a_port_and_a_known_scheme() {
        let is_tcp = |text: &str| text.parse::<MapAddress>().ok().map(|it| it.is_tcp);
        let good = ["239.2.3.1:6969", "udp://[::1]:4242", "TCP://tak.example:8087/"];
        assert_eq!(good.map(is_tcp), [Some(false), Some(false), Some(true)]);
        assert_eq!(["tak.example", "tls://a:1", ":80", "a:0", "a b:1"].map(is_tcp), [None; 5]);
    }
}
