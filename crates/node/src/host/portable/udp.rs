//! A UDP port of plain sockets, one for each version of IP, and the sleep on them.
//!
//! All datagrams come in one lane, and the system chooses the address that each leaves from. Only a
//! carrier has [`Doors`].

mod doors;

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use muster_link::MAX_DATAGRAM;
use polling::{Event, Events, PollMode, Poller};
use socket2::{Domain, SockRef, Type};

use self::doors::Doors;
use crate::host::groups::{Groups, SOCKET_BUFFER, SendFrom, set_traffic_class, traffic_class};
use crate::host::interface::sources_among;
use crate::host::scopes::Scopes;
use crate::{
    App, BoundPort, Faults, HostAddresses, Inlet, Ready, Sleeper, Socket, Time, Transmit, Urgencies,
};

/// Read from one socket in one wake. A backlog is read before the timers judge anybody silent, but a
/// flood cannot keep them from running.
const MAX_READS: usize = 640;
/// How many free ports are tried, to find one that is free in both versions.
const TRIES: usize = 8;
/// Whether two sockets must both agree to share a port. They do so only for a moment, since any
/// other program could then take it.
const SHARING: bool = cfg!(unix);

pub struct Port {
    sockets: Vec<UdpSocket>,
    address: SocketAddr,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut address = address;
        address.set_ip(address.ip().to_canonical());
        let open = || {
            let mut sockets = vec![open(address, None)?];
            let address = sockets[0].local_addr()?;
            if address.is_ipv6() && address.ip().is_unspecified() {
                sockets.push(open((Ipv4Addr::UNSPECIFIED, address.port()).into(), None)?);
            }
            Ok(Self { sockets, address })
        };
        let tries = if address.port() == 0 { TRIES } else { 1 };
        (1..tries).find_map(|_| open().ok()).map_or_else(open, Ok)
    }
}

/// One that is `tied` shares the port.
fn open(address: SocketAddr, tied: Option<SendFrom>) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(true)?;
    }
    socket.set_recv_buffer_size(SOCKET_BUFFER)?;
    socket.set_send_buffer_size(SOCKET_BUFFER)?;
    tied.map_or(Ok(()), |source| source.tie(&socket))?;
    socket.set_reuse_address(SHARING && tied.is_some())?;
    socket.bind(&address.into())?;
    socket.set_reuse_address(false)?;
    Ok(socket.into())
}

impl BoundPort for Port {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn start(self: Box<Self>) -> io::Result<(Box<dyn Socket>, Box<dyn Sleeper>)> {
        let bell = Arc::new(Bell(Poller::new()?));
        let outlet = |socket| Outlet::new(socket, &bell);
        let outlets = self.sockets.into_iter().map(outlet).collect::<io::Result<_>>()?;
        let (address, (doors, groups, scopes, faults)) = (self.address, Default::default());
        let udp = Udp { outlets, address, doors, groups, scopes, faults, bell: bell.clone() };
        Ok((Box::new(udp), Box::new(Sleep { bell, events: Events::new() })))
    }
}

struct Udp {
    outlets: Vec<Outlet>,
    address: SocketAddr,
    doors: Doors,
    groups: Groups<Watched>,
    scopes: Scopes,
    faults: Faults,
    bell: Arc<Bell>,
}

/// One of the port's sockets, and the settings that it sent with last.
struct Outlet {
    socket: Watched,
    is_ipv4: bool,
    class: u8,
    source: Option<SendFrom>,
}

impl Socket for Udp {
    fn receive(&mut self, now: Time, readable: Urgencies<bool>, each: &mut Inlet) {
        if !readable.prompt {
            return;
        }
        let mut take =
            |from, datagram: &mut [u8]| each(now, self.scopes.strip(now, from), datagram);
        self.outlets.iter().for_each(|outlet| outlet.socket.read(&mut take));
        self.doors.read(now, &mut take);
        for group in self.groups.sockets() {
            // The system gives a copy to all on this host, since others may be in the group.
            group.read(&mut |from, datagram| {
                if from.port() != self.address.port() || !self.groups.is_own(from.ip()) {
                    take(from, datagram);
                }
            });
        }
    }

    fn send(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        self.scopes.restore(now, batch);
        for one in batch.drain(..) {
            let mut send = |to: SocketAddr, source| {
                let fitting = self.outlets.iter().position(|it| it.is_ipv4 == to.is_ipv4());
                let outlet =
                    self.doors.toward(to).unwrap_or(&mut self.outlets[fitting.unwrap_or(0)]);
                // It is lost, as it might be on any link, and holds up no other.
                if let Err(error) = outlet.send(&one, to, source) {
                    self.faults.count(false, error.raw_os_error().unwrap_or(0), (now, to));
                }
            };
            match one.to.ip().to_canonical() {
                ip if ip.is_multicast() => {
                    self.groups.copies(one.to).for_each(|(to, source)| send(to, Some(source)));
                }
                IpAddr::V4(ip) => send((ip, one.to.port()).into(), None),
                IpAddr::V6(_) => send(one.to, None),
            }
        }
    }

    fn release_source(&mut self, _now: Time, peer: SocketAddr) {
        self.doors.forget(peer);
    }

    fn set_groups(&mut self, now: Time, groups: &[SocketAddr]) {
        self.groups.set_groups(groups);
        self.follow(now);
    }

    fn set_network(&mut self, now: Time, network: &HostAddresses) {
        let HostAddresses { interfaces, multicast, is_carrier } = network;
        if *is_carrier && self.address.ip().is_unspecified() {
            let share = |may: bool| {
                let sockets = self.outlets.iter().map(|it| SockRef::from(&it.socket.socket));
                sockets.for_each(|it| _ = it.set_reuse_address(may));
            };
            share(SHARING);
            self.doors.follow(&sources_among(interfaces), |source| {
                let socket = open((source.ip, self.address.port()).into(), Some(source))?;
                Outlet::new(socket, &self.bell)
            });
            share(false);
        }
        self.groups.set_interfaces(if *multicast { interfaces } else { &[] });
        self.follow(now);
    }

    fn faults(&self) -> Faults {
        self.faults.clone()
    }
}

impl Udp {
    fn follow(&mut self, now: Time) {
        self.groups.follow(now, &self.faults, |socket| Watched::new(socket.into(), &self.bell));
    }
}

impl Outlet {
    fn new(socket: UdpSocket, bell: &Arc<Bell>) -> io::Result<Self> {
        let is_ipv4 = socket.local_addr()?.is_ipv4();
        Ok(Self { socket: Watched::new(socket, bell)?, is_ipv4, class: 0, source: None })
    }

    /// Only multicast has a `source`.
    fn send(&mut self, one: &Transmit, to: SocketAddr, source: Option<SendFrom>) -> io::Result<()> {
        let (socket, class) = (SockRef::from(&self.socket.socket), traffic_class(one));
        if std::mem::replace(&mut self.class, class) != class {
            set_traffic_class(&socket, self.is_ipv4, class);
        }
        if let Some(source) = source.filter(|it| self.source != Some(*it)) {
            match source.ip {
                IpAddr::V4(ip) => socket.set_multicast_if_v4(&ip)?,
                IpAddr::V6(_) => socket.set_multicast_if_v6(source.interface)?,
            }
            self.source = Some(source);
        }
        self.socket.socket.send_to(&one.bytes, to).map(drop)
    }
}

/// A socket that ends a sleep for as long as something waits in it.
struct Watched {
    socket: UdpSocket,
    bell: Arc<Bell>,
}

impl Watched {
    #[allow(unsafe_code)]
    fn new(socket: UdpSocket, bell: &Arc<Bell>) -> io::Result<Self> {
        // SAFETY: `drop` takes the socket out again before it is closed.
        unsafe { bell.0.add_with_mode(&socket, Event::readable(0), PollMode::Level)? };
        Ok(Self { socket, bell: bell.clone() })
    }

    fn read(&self, each: &mut impl FnMut(SocketAddr, &mut [u8])) {
        let mut datagram = [0; MAX_DATAGRAM + 1];
        for _ in 0..MAX_READS {
            match self.socket.recv_from(&mut datagram) {
                Ok((length, from)) => each(from, &mut datagram[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // Windows tells in this way of a datagram that was too long, or that nobody took.
                Err(_) => {}
            }
        }
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        let _ = self.bell.0.delete(&self.socket);
    }
}

struct Bell(Poller);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let _ = self.0.notify();
    }
}

struct Sleep {
    bell: Arc<Bell>,
    events: Events,
}

impl Sleeper for Sleep {
    fn bell(&self) -> Waker {
        self.bell.clone().into()
    }

    fn sleep(
        &mut self,
        _socket: &dyn Socket,
        _app: &dyn App,
        _patient: bool,
        left: &dyn Fn() -> Option<Duration>,
    ) -> io::Result<Ready> {
        self.events.clear();
        let prompt = self.bell.0.wait(&mut self.events, left())? > 0;
        // The library does not say whether the bell has rung.
        Ok(Ready { bell: true, socket: Urgencies { prompt, unhurried: false }, input: false })
    }

    /// The tick of Windows.
    fn grain(&self) -> Duration {
        Duration::from_millis(16)
    }
}
