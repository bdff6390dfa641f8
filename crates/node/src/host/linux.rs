//! All that is particular to Linux: the clock, sleeping, batched UDP and the list of interfaces.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use nix::errno::Errno;
use nix::net::if_::InterfaceFlags;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::socket::{
    self, AddressFamily, MsgFlags, MultiHeaders, SockFlag, SockType, SockaddrStorage, sockopt,
};
use nix::time::{ClockId, clock_gettime};

use crate::{Socket, Time, Transmit};

/// No datagram of ours is longer. A longer one is cut short, and so fails its seal.
const MAX_DATAGRAM: usize = 1_280;
/// Datagrams in one system call.
const BATCH: usize = 32;
/// Batches read in one wake. A backlog is read before the timers judge anybody silent, but a flood
/// cannot keep them from running.
const MAX_BATCHES: usize = 16;
/// Asked for in each direction; the kernel may grant less. Memory is used only while data waits.
const SOCKET_BUFFER: usize = 4 << 20;
/// How often a socket on every interface looks for a change of network.
const SURVEY: Duration = Duration::from_secs(2);
/// Interfaces that lead only to this host's own containers and virtual machines.
const HOST_ONLY: [&str; 5] = ["docker", "virbr", "br-", "veth", "lxdbr"];

/// The time since boot, suspension included. It is the same in every process of a host.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot-time clock");
    Time::from_micros(Duration::from(time).as_micros() as u64)
}

/// Opens a peer's port. The unspecified IPv6 address takes IPv4 too.
pub fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let fd = socket::socket(family, SockType::Datagram, flags, None)?;
    if address.is_ipv6() {
        socket::setsockopt(&fd, sockopt::Ipv6V6Only, &false)?;
    }
    socket::setsockopt(&fd, sockopt::RcvBuf, &SOCKET_BUFFER)?;
    socket::setsockopt(&fd, sockopt::SndBuf, &SOCKET_BUFFER)?;
    socket::bind(fd.as_raw_fd(), &SockaddrStorage::from(address))?;
    Ok(fd.into())
}

/// Where others can reach a socket bound to `bound`, best first. Nothing is sent to find out.
pub fn addresses(bound: SocketAddr) -> Vec<SocketAddr> {
    if !bound.ip().is_unspecified() {
        return vec![bound];
    }
    let mut found: Vec<_> = (nix::ifaddrs::getifaddrs().into_iter().flatten())
        .filter(|interface| interface.flags.contains(InterfaceFlags::IFF_RUNNING))
        .filter_map(|interface| {
            let ip = from_kernel(&interface.address?)?.ip();
            let usable = match ip {
                IpAddr::V4(_) => true,
                // A link-local address needs a scope, which means nothing on another host.
                IpAddr::V6(ip) => bound.is_ipv6() && !ip.is_unicast_link_local(),
            };
            let host_only = HOST_ONLY.iter().any(|name| interface.interface_name.starts_with(name));
            usable.then_some(((ip.is_loopback(), host_only, ip.is_ipv6()), ip))
        })
        .collect();
    found.sort_by_key(|(rank, _)| *rank);
    // Loopback is of use only on a host with no network at all.
    let offline = found.iter().all(|(_, ip)| ip.is_loopback());
    let ips = found.into_iter().map(|(_, ip)| ip).filter(|ip| offline || !ip.is_loopback());
    ips.map(|ip| SocketAddr::new(ip, bound.port())).collect()
}

/// A real UDP socket that moves many datagrams in each system call. It stays on one thread.
pub struct Udp {
    socket: UdpSocket,
    incoming: MultiHeaders<SockaddrStorage>,
    outgoing: MultiHeaders<SockaddrStorage>,
    /// Allocated as zeros, so the slots that no burst has reached take no memory.
    buffer: Vec<u8>,
    destinations: Vec<Option<SockaddrStorage>>,
    addresses: Vec<SocketAddr>,
    next_survey: Time,
}

impl Udp {
    /// Takes a socket from [`bind`].
    pub fn new(socket: UdpSocket) -> Self {
        Self {
            socket,
            incoming: MultiHeaders::preallocate(BATCH, None),
            outgoing: MultiHeaders::preallocate(BATCH, None),
            buffer: vec![0; BATCH * MAX_DATAGRAM],
            destinations: Vec::new(),
            addresses: Vec::new(),
            next_survey: Time::default(),
        }
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns how many datagrams there were.
    fn receive_batch(&mut self, each: &mut dyn FnMut(SocketAddr, &mut [u8])) -> usize {
        let (slots, _) = self.buffer.as_chunks_mut::<MAX_DATAGRAM>();
        let slots: &mut [_; BATCH] = slots.try_into().expect("one slot for each datagram");
        let mut slices = slots.each_mut().map(|slot| [IoSliceMut::new(slot)]);
        let (fd, flags) = (self.socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        let Ok(received) = socket::recvmmsg(fd, &mut self.incoming, &mut slices, flags, None)
        else {
            return 0;
        };
        let mut heads = [(None, 0); BATCH];
        let mut count = 0;
        for (head, message) in heads.iter_mut().zip(received) {
            *head = (message.address.as_ref().and_then(from_kernel), message.bytes);
            count += 1;
        }
        for (&(from, length), slot) in heads[..count].iter().zip(slots) {
            if let Some(from) = from {
                each(from, &mut slot[..length]);
            }
        }
        count
    }

    /// Returns how many datagrams are done with. One that the kernel refuses is lost, as it might
    /// be on any link, and does not hold up the rest.
    fn send_batch(&mut self, batch: &[Transmit]) -> usize {
        let batch = &batch[..batch.len().min(BATCH)];
        let slices: [_; BATCH] =
            std::array::from_fn(|at| [IoSlice::new(batch.get(at).map_or(&[], |one| &one.bytes))]);
        // Linux takes an IPv4 destination on an IPv6 socket as it is.
        self.destinations.clear();
        self.destinations.extend(batch.iter().map(|one| Some(SockaddrStorage::from(one.to))));
        let (fd, flags) = (self.socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        let slices = &slices[..batch.len()];
        let sent = socket::sendmmsg(fd, &mut self.outgoing, slices, &self.destinations, [], flags);
        sent.map_or(0, Iterator::count).max(1)
    }
}

impl Socket for Udp {
    fn receive(&mut self, _: Time, readable: bool, each: &mut dyn FnMut(SocketAddr, &mut [u8])) {
        for _ in 0..MAX_BATCHES {
            if !readable || self.receive_batch(each) < BATCH {
                break;
            }
        }
    }

    fn send(&mut self, _: Time, batch: &mut Vec<Transmit>) {
        let mut done = 0;
        while done < batch.len() {
            done += self.send_batch(&batch[done..]);
        }
        batch.clear();
    }

    fn poll_addresses(&mut self, now: Time) -> Option<Vec<SocketAddr>> {
        if now < self.next_survey {
            return None;
        }
        self.next_survey = now + SURVEY;
        let found = addresses(self.local_addr().ok()?);
        (found != std::mem::replace(&mut self.addresses, found.clone())).then_some(found)
    }
}

impl AsFd for Udp {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// An IPv4 peer has one address, whichever kind of socket heard it.
fn from_kernel(address: &SockaddrStorage) -> Option<SocketAddr> {
    if let Some(v4) = address.as_sockaddr_in() {
        return Some((*v4).into());
    }
    let v6 = address.as_sockaddr_in6()?;
    Some(match v6.ip().to_ipv4_mapped() {
        Some(ip) => (ip, v6.port()).into(),
        None => std::net::SocketAddrV6::new(v6.ip(), v6.port(), 0, v6.scope_id()).into(),
    })
}

/// Lets another thread end the driver's sleep.
pub(super) struct Bell(EventFd);

/// Which sources have something to read.
pub(super) struct Ready {
    pub bell: bool,
    pub socket: bool,
    pub input: bool,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?))
    }

    pub fn ring(&self) {
        // It fails only when the bell is already ringing.
        let _ = self.0.write(1);
    }

    /// Sleeps until the bell rings, a source is readable or `limit` has passed.
    pub fn sleep(
        &self,
        socket: Option<BorrowedFd>,
        input: Option<BorrowedFd>,
        limit: Option<Duration>,
    ) -> io::Result<Ready> {
        let bell = self.0.as_fd();
        // An absent source is the bell again, with nothing asked of it.
        let mut sources = [Some(bell), socket, input].map(|source| match source {
            Some(fd) => PollFd::new(fd, PollFlags::POLLIN),
            None => PollFd::new(bell, PollFlags::empty()),
        });
        match ppoll(&mut sources, limit.map(Into::into), None) {
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        let [bell, socket, input] = sources.map(|source| source.any() != Some(false));
        if bell {
            self.0.read()?;
        }
        Ok(Ready { bell, socket, input })
    }
}
