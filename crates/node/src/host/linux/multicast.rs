//! The peer's multicast groups, on each local network that the host is on.
//!
//! The protocol knows a group by one IPv4 address. A network hears it once: by IPv4 if we have an
//! address of that kind there, and else as a link-local IPv6 group. We listen for both, since a
//! neighbour may have only one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use super::batch::SendFrom;
use super::udp::SOCKET_BUFFER;
use crate::{Faults, Interface, Time};

/// A process may commonly open 1,024 files, and the records must not go without.
const MAX_SOCKETS: usize = 512;
/// How many sockets are read in one go.
const MAX_READY: usize = 64;

/// With no interfaces, as at first, it neither sends nor joins.
#[derive(Default)]
pub(super) struct Multicast {
    groups: Vec<SocketAddrV4>,
    /// The best address of each version on each interface, IPv4 first.
    sources: Vec<SendFrom>,
    /// Every address from which our own datagrams may come back.
    own: Vec<IpAddr>,
    /// One for each group as it is on the wire, and each interface. The kernel limits how many
    /// groups one socket may join, to 20 by default.
    sockets: BTreeMap<(SocketAddr, u32), Socket>,
    /// Those sockets and the port's prompt lane, since the first of them was opened.
    epoll: Option<Epoll>,
}

impl Multicast {
    pub fn set_groups(&mut self, groups: &[SocketAddr]) {
        self.groups = groups.iter().copied().filter_map(as_group).collect();
    }

    /// `interfaces` are best first.
    pub fn set_interfaces(&mut self, interfaces: &[Interface]) {
        self.own = interfaces.iter().map(|one| one.ip).collect();
        let shared = interfaces.iter().filter(|one| one.shared);
        self.sources = shared.map(|one| SendFrom { ip: one.ip, interface: one.index }).collect();
        self.sources.sort_by_key(|source| (source.interface, source.ip.is_ipv6()));
        self.sources.dedup_by_key(|source| (source.interface, source.ip.is_ipv6()));
    }

    /// Joins and leaves to match the groups and interfaces. The kernel then tells the switches, and
    /// answers their queries. A join that fails is tried again at the next change.
    pub fn follow(&mut self, now: Time, prompt: BorrowedFd, faults: &Faults) {
        let everywhere = |&group| {
            self.sources.iter().map(move |source| (on_wire(group, source), source.interface))
        };
        let wanted: BTreeSet<_> = self.groups.iter().flat_map(everywhere).collect();
        self.sockets.retain(|key, _| wanted.contains(key));
        for key @ (group, interface) in wanted {
            if !self.sockets.contains_key(&key) {
                match self.join(group, interface, prompt) {
                    Ok(socket) => _ = self.sockets.insert(key, socket),
                    Err(error) => {
                        let errno = error.try_into().unwrap_or(Errno::UnknownErrno);
                        faults.count(true, errno as i32, (now, group));
                    }
                }
            }
        }
    }

    /// Where a datagram for `group` goes, and from where: once on each network.
    pub fn copies(&self, group: SocketAddr) -> impl Iterator<Item = (SocketAddr, SendFrom)> {
        let networks = self.sources.chunk_by(|one, other| one.interface == other.interface);
        networks.filter_map(move |both| Some((on_wire(as_group(group)?, &both[0]), both[0])))
    }

    pub fn is_own(&self, ip: IpAddr) -> bool {
        self.own.contains(&ip)
    }

    /// What to sleep on in the place of the prompt lane, while any group is joined.
    pub fn source(&self) -> Option<BorrowedFd<'_>> {
        self.epoll.as_ref().filter(|_| !self.sockets.is_empty()).map(|epoll| epoll.0.as_fd())
    }

    /// The sockets in which something waits.
    pub fn readable(&self) -> Vec<BorrowedFd<'_>> {
        let Some(epoll) = self.epoll.as_ref().filter(|_| !self.sockets.is_empty()) else {
            return Vec::new();
        };
        let mut events = [EpollEvent::empty(); MAX_READY];
        let count = epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        let is_ready = |fd: &BorrowedFd| events[..count].iter().any(|it| it.data() == token(*fd));
        self.sockets.values().map(AsFd::as_fd).filter(is_ready).collect()
    }

    fn join(
        &mut self,
        group: SocketAddr,
        interface: u32,
        prompt: BorrowedFd,
    ) -> std::io::Result<Socket> {
        if self.sockets.len() == MAX_SOCKETS {
            return Err(Errno::EMFILE.into());
        }
        let socket = Socket::new(Domain::for_address(group), Type::DGRAM.nonblocking(), None)?;
        // Other peers on this host are in the same groups.
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER)?;
        // Bound to its group, it takes no other's datagrams, and no unicast.
        socket.bind(&group.into())?;
        match group.ip() {
            IpAddr::V4(ip) => {
                socket.set_multicast_all_v4(false)?;
                socket.join_multicast_v4_n(&ip, &InterfaceIndexOrAddress::Index(interface))?;
            }
            IpAddr::V6(ip) => socket.join_multicast_v6(&ip, interface)?,
        }
        let watch =
            |epoll: &Epoll, fd| epoll.add(fd, EpollEvent::new(EpollFlags::EPOLLIN, token(fd)));
        let epoll = match &self.epoll {
            Some(epoll) => epoll,
            None => {
                let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
                watch(&epoll, prompt)?;
                self.epoll.insert(epoll)
            }
        };
        watch(epoll, socket.as_fd())?;
        Ok(socket)
    }
}

fn token(fd: BorrowedFd) -> u64 {
    fd.as_raw_fd() as u64
}

/// Only 239.192.0.0/14, which is for an organisation's own use, holds groups.
fn as_group(address: SocketAddr) -> Option<SocketAddrV4> {
    let SocketAddr::V4(address) = address else { return None };
    (address.ip().to_bits() >> 18 == Ipv4Addr::new(239, 192, 0, 0).to_bits() >> 18)
        .then_some(address)
}

/// In IPv6 a group is `ff12::6d75:7374:` and its four bytes.
fn on_wire(group: SocketAddrV4, source: &SendFrom) -> SocketAddr {
    if source.ip.is_ipv4() {
        return group.into();
    }
    let prefix = Ipv6Addr::new(0xff12, 0, 0, 0, 0x6d75, 0x7374, 0, 0).to_bits();
    let ip = Ipv6Addr::from_bits(prefix | u128::from(group.ip().to_bits()));
    SocketAddrV6::new(ip, group.port(), 0, source.interface).into()
}
