//! The real socket: one UDP port, read in two lanes and in batches.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use nix::errno::Errno;
use nix::libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog};
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, SockaddrStorage, sockopt};
use socket2::SockRef;

use super::batch::{BATCH, DatagramBatch, Letter, Received};
use super::multicast::Multicast;
use super::sources::Sources;
use crate::host::groups::{SOCKET_BUFFER, SendFrom};
use crate::host::scopes::Scopes;
use crate::{Faults, HostAddresses, Inlet, Socket, Time, Transmit, UNHURRIED, Urgencies};

/// Batches read in one wake. A backlog is read before the timers judge anybody silent, but a flood
/// cannot keep them from running.
const MAX_BATCHES: usize = 20;
/// The least time between two new outlets. Traffic that fills one sooner is too much for any link.
const RENEW_EVERY: Duration = Duration::from_millis(15);

/// A real UDP socket that moves many datagrams in each system call. It stays on one thread.
///
/// It keeps multicast off the network until [`Socket::set_network`] allows it.
pub struct Udp {
    port: Port,
    /// The socket that sends, and when it was opened, once the port's own has filled up.
    outlet: Option<(UdpSocket, Time)>,
    reader: SocketReader,
    /// Reused for each batch that is sent.
    letters: Vec<Letter>,
    multicast: Multicast,
    faults: Faults,
}

/// Reads any of the sockets, and learns from that how to answer.
struct SocketReader {
    batch: DatagramBatch,
    /// How many datagrams the last read found.
    found: usize,
    scopes: Scopes,
    sources: Sources,
}

impl Udp {
    /// The kernel dates arrivals by the wall clock, which can jump. A longer wait is not believed.
    /// A busy machine can keep a peer from its socket for nearly as long.
    pub const LONGEST_WAIT: Duration = Duration::from_millis(500);

    /// Takes a port from [`bind`].
    pub fn new(port: Port) -> Self {
        let (outlet, letters, multicast, faults, scopes, sources) = Default::default();
        let reader = SocketReader { batch: DatagramBatch::new(), found: 0, scopes, sources };
        Self { port, outlet, reader, letters, multicast, faults }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.port.local_addr()
    }

    /// Gives each datagram its source, and a multicast one a copy for each network.
    fn address(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        self.reader.scopes.restore(now, batch);
        self.reader.sources.review(now);
        for one in batch.drain(..) {
            if one.to.ip().to_canonical().is_multicast() {
                let copy = |(to, source)| (Transmit { to, bytes: one.bytes.clone() }, Some(source));
                self.letters.extend(self.multicast.groups.copies(one.to).map(copy));
            } else {
                let source = self.reader.sources.toward(one.to);
                self.letters.push((one, source));
            }
        }
    }

    /// Removes the cause for which the kernel refused a letter, if that can be done.
    fn mend(&mut self, now: Time, at: usize, errno: Errno) -> bool {
        let (Transmit { to, .. }, source) = &mut self.letters[at];
        if errno == Errno::EAGAIN {
            return self.renew_outlet(now);
        }
        // The address that the peer knew may have gone.
        let gone = [Errno::EINVAL, Errno::ENETUNREACH, Errno::ENODEV].contains(&errno);
        let Some(pinned) = source.take_if(|_| gone && !to.ip().to_canonical().is_multicast())
        else {
            return false;
        };
        match pinned.interface {
            0 => self.reader.sources.forget(*to),
            _ => *source = Some(SendFrom { interface: 0, ..pinned }),
        }
        true
    }

    /// Datagrams for a neighbour that does not answer ARP wait in the kernel for seconds, and are
    /// charged to their socket. A few such neighbours fill it, and then nobody can be sent anything.
    /// A new socket on the same port starts empty, and what waits in the old one is not lost.
    fn renew_outlet(&mut self, now: Time) -> bool {
        let due = self.outlet.as_ref().is_none_or(|(_, at)| now - *at >= RENEW_EVERY);
        let fresh = due.then(|| bind_lane(self.port.address, true).ok()).flatten();
        fresh.map(|fresh| self.outlet = Some((fresh, now))).is_some()
    }
}

impl SocketReader {
    /// Passes on what waits in `socket`. Given what the `wall` clock read at `now`, datagrams are
    /// dated by when they arrived, so that our own lateness does not pass for a queue on their way.
    fn read(&mut self, now: Time, socket: BorrowedFd, wall: Option<Duration>, each: &mut Inlet) {
        for _ in 0..MAX_BATCHES {
            let room = (self.found * 3 / 2 + 3).min(BATCH);
            self.found = self.batch.receive(socket, room, |Received { from, to, stamp, bytes }| {
                let wait = stamp.and_then(|stamp| wall?.checked_sub(stamp));
                let wait = wait.filter(|&wait| wait < Udp::LONGEST_WAIT);
                let arrived =
                    now.as_micros().saturating_sub(wait.unwrap_or_default().as_micros() as u64);
                to.inspect(|to| self.sources.note(now, from, *to));
                each(Time::from_micros(arrived), self.scopes.strip(now, from), bytes);
            });
            if self.found < room {
                break;
            }
        }
    }
}

impl Socket for Udp {
    fn sources(&self) -> Urgencies<Option<BorrowedFd<'_>>> {
        let Urgencies { prompt, unhurried } = &self.port.lanes;
        let lanes = Urgencies { prompt: prompt.as_fd(), unhurried: unhurried.as_fd() };
        let Urgencies { prompt, unhurried } = self.multicast.sources(lanes);
        Urgencies { prompt: Some(prompt), unhurried: Some(unhurried) }
    }

    fn receive(&mut self, now: Time, readable: Urgencies<bool>, each: &mut Inlet) {
        let Self { port, reader, multicast, .. } = self;
        let wall = SystemTime::UNIX_EPOCH.elapsed().ok();
        if readable.unhurried {
            reader.read(now, port.lanes.unhurried.as_fd(), wall, each);
        }
        if readable.prompt {
            reader.read(now, port.lanes.prompt.as_fd(), None, each);
        }
        if readable.prompt || (readable.unhurried && multicast.is_unhurried()) {
            let (mut datagrams, wall) = (0, wall.filter(|_| multicast.is_unhurried()));
            for group in multicast.readable() {
                // The kernel gives a copy to all on this host, since others may be in the group.
                reader.read(now, group, wall, &mut |now, from, datagram| {
                    datagrams += 1;
                    if from.port() != port.address.port() || !multicast.groups.is_own(from.ip()) {
                        each(now, from, datagram);
                    }
                });
            }
            multicast.count(now, datagrams, port.lanes.unhurried.as_fd());
        }
    }

    fn send(&mut self, now: Time, batch: &mut Vec<Transmit>) {
        self.address(now, batch);
        let mut done = 0;
        while done < self.letters.len() {
            let outlet = self.outlet.as_ref().map_or(&self.port.lanes.unhurried, |it| &it.0);
            match self.reader.batch.send(outlet.as_fd(), &self.letters[done..]) {
                Ok(taken) => done += taken.max(1),
                Err(errno) if self.mend(now, done, errno) => {}
                // It is lost, as it might be on any link, and holds up no other.
                Err(errno) => {
                    self.faults.count(false, errno as i32, (now, self.letters[done].0.to));
                    done += 1;
                }
            }
        }
        self.letters.clear();
    }

    fn release_source(&mut self, now: Time, peer: SocketAddr) {
        self.reader.sources.release(now, peer);
    }

    fn tie_source(&mut self, peer: SocketAddr) {
        self.reader.sources.tie(peer);
    }

    fn faults(&self) -> Faults {
        self.faults.clone()
    }

    fn set_groups(&mut self, now: Time, groups: &[SocketAddr]) {
        self.multicast.groups.set_groups(groups);
        self.multicast.follow(now, self.port.lanes.prompt.as_fd(), &self.faults);
    }

    fn set_network(&mut self, now: Time, network: &HostAddresses) {
        let HostAddresses { interfaces, multicast, is_carrier } = network;
        self.reader.sources.keep_to(interfaces, *is_carrier);
        self.multicast.groups.set_interfaces(if *multicast { interfaces } else { &[] });
        self.multicast.follow(now, self.port.lanes.prompt.as_fd(), &self.faults);
    }
}

/// A peer's port: a socket for each lane, between which the kernel sorts what arrives.
pub struct Port {
    lanes: Urgencies<UdpSocket>,
    pub(super) address: SocketAddr,
}

impl Port {
    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

/// Opens a peer's port. The unspecified IPv6 address takes IPv4 too.
pub fn bind(address: SocketAddr) -> io::Result<Port> {
    // The first socket offers to share the port only once it has it, so a port in use is refused.
    let prompt = bind_lane(address, false)?;
    socket::setsockopt(&prompt, sockopt::ReusePort, &true)?;
    let address = prompt.local_addr()?;
    let unhurried = bind_lane(address, true)?;

    // Classic BPF, which needs no privilege: from the first byte to the number of a socket. A
    // third socket on the port therefore receives nothing.
    let step = |code: u32, jt, k: u8| sock_filter { code: code as u16, jt, jf: 0, k: k.into() };
    let mut steps = [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ, 2, UNHURRIED[0]),
        step(BPF_JMP | BPF_JEQ, 1, UNHURRIED[1]),
        step(BPF_RET, 0, 0),
        step(BPF_RET, 0, 1),
    ];
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    socket::setsockopt(&prompt, sockopt::AttachReusePortCbpf, &program)?;
    Ok(Port { lanes: Urgencies { prompt, unhurried }, address })
}

fn bind_lane(address: SocketAddr, shared: bool) -> io::Result<UdpSocket> {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let fd = socket::socket(family, SockType::Datagram, flags, None)?;
    if address.is_ipv6() {
        socket::setsockopt(&fd, sockopt::Ipv6V6Only, &false)?;
        socket::setsockopt(&fd, sockopt::Ipv6MulticastHops, &1)?;
        SockRef::from(&fd).set_multicast_all_v6(false)?;
        socket::setsockopt(&fd, sockopt::Ipv6RecvPacketInfo, &address.ip().is_unspecified())?;
    } else {
        socket::setsockopt(&fd, sockopt::Ipv4PacketInfo, &address.ip().is_unspecified())?;
    }
    // Multicast never crosses a router, and comes in by the sockets of its groups.
    SockRef::from(&fd).set_multicast_all_v4(false)?;
    socket::setsockopt(&fd, sockopt::IpMulticastTtl, &1)?;
    socket::setsockopt(&fd, sockopt::ReusePort, &shared)?;
    socket::setsockopt(&fd, sockopt::ReceiveTimestampns, &true)?;
    socket::setsockopt(&fd, sockopt::RcvBuf, &SOCKET_BUFFER)?;
    socket::setsockopt(&fd, sockopt::SndBuf, &SOCKET_BUFFER)?;
    socket::bind(fd.as_raw_fd(), &SockaddrStorage::from(address))?;
    Ok(fd.into())
}
