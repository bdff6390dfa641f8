//! The peer's multicast groups, on each local network that the host is on.
//!
//! The protocol knows a group by one IPv4 address. A network hears it once: by IPv4 if we have an
//! address of that kind there, and else as a link-local IPv6 group. We listen for both, since a
//! neighbour may have only one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

use socket2::{Domain, Socket, Type};

use crate::{Faults, Interface, Time, Transmit};

/// Asked for in each direction; the system may grant less. Memory is used only while data waits.
pub const SOCKET_BUFFER: usize = 4 << 20;
/// A process may commonly open 1,024 files, and the records must not go without.
const MAX_SOCKETS: usize = 512;
/// The system's code for too many open files.
const TOO_MANY: i32 = if cfg!(windows) { 10_024 } else { 24 };

/// Where a datagram leaves from. Interface 0 is whichever its route takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SendFrom {
    pub ip: IpAddr,
    pub interface: u32,
}

impl SendFrom {
    /// A socket that sends from here, on a port that the system picks. It never waits.
    pub fn bind(self, kind: Type) -> io::Result<Socket> {
        let address = SocketAddr::new(self.ip, 0);
        let socket = Socket::new(Domain::for_address(address), kind, None)?;
        socket.set_nonblocking(true)?;
        if self.ip.is_ipv6() {
            socket.set_only_v6(true)?;
        }
        self.tie(&socket)?;
        socket.bind(&address.into())?;
        Ok(socket)
    }

    /// These systems route by the destination alone, unless they are told the interface.
    #[cfg(any(target_os = "linux", target_os = "macos"))]
    pub fn tie(self, socket: &Socket) -> io::Result<()> {
        match (std::num::NonZeroU32::new(self.interface), self.ip) {
            (None, _) => Ok(()),
            (index, IpAddr::V4(_)) => socket.bind_device_by_index_v4(index),
            (index, IpAddr::V6(_)) => socket.bind_device_by_index_v6(index),
        }
    }

    /// Windows sends by the interface that has the source address.
    #[cfg(not(any(target_os = "linux", target_os = "macos")))]
    pub fn tie(self, _socket: &Socket) -> io::Result<()> {
        Ok(())
    }
}

/// With no interfaces, as at first, it neither sends nor joins. `S` is a socket that is slept on.
pub struct Groups<S> {
    groups: Vec<SocketAddrV4>,
    /// The best address of each version on each interface, IPv4 first.
    sources: Vec<SendFrom>,
    /// Every address from which our own datagrams may come back.
    own: Vec<IpAddr>,
    /// One for each group as it is on the wire, and each interface. Linux limits how many groups one
    /// socket may join, to 20 by default.
    sockets: BTreeMap<(SocketAddr, u32), S>,
}

impl<S> Default for Groups<S> {
    fn default() -> Self {
        let (groups, sources, own, sockets) = Default::default();
        Self { groups, sources, own, sockets }
    }
}

impl<S> Groups<S> {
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
    pub fn follow(
        &mut self,
        now: Time,
        faults: &Faults,
        mut watch: impl FnMut(Socket) -> io::Result<S>,
    ) {
        let everywhere =
            |&group| self.sources.iter().map(move |source| (on_wire(group, source), source));
        let wanted = Vec::from_iter(self.groups.iter().flat_map(everywhere));
        let keys = BTreeSet::from_iter(wanted.iter().map(|(group, it)| (*group, it.interface)));
        self.sockets.retain(|key, _| keys.contains(key));
        for (group, source) in wanted {
            if self.sockets.contains_key(&(group, source.interface)) {
                continue;
            }
            let joined = match self.sockets.len() {
                MAX_SOCKETS => Err(io::Error::from_raw_os_error(TOO_MANY)),
                _ => join(group, source).and_then(&mut watch),
            };
            match joined {
                Ok(socket) => _ = self.sockets.insert((group, source.interface), socket),
                Err(error) => faults.count(true, error.raw_os_error().unwrap_or(0), (now, group)),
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

    pub fn sockets(&self) -> impl Iterator<Item = &S> {
        self.sockets.values()
    }
}

/// The byte of an IP header by which Wi-Fi and routers put voice first: Expedited Forwarding.
pub fn traffic_class(datagram: &Transmit) -> u8 {
    if datagram.is_voice() { 46 << 2 } else { 0 }
}

/// Marks what `socket` sends from now on. Windows leaves marks to its administrator's policy.
pub fn set_traffic_class(socket: &Socket, is_ipv4: bool, class: u8) {
    let _ = match is_ipv4 {
        true => socket.set_tos_v4(class.into()),
        #[cfg(unix)]
        false => socket.set_tclass_v6(class.into()),
        #[cfg(windows)]
        false => Ok(()),
    };
}

fn join(group: SocketAddr, source: &SendFrom) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(group), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    // Other peers on this host are in the same groups.
    socket.set_reuse_address(true)?;
    #[cfg(unix)]
    socket.set_reuse_port(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER)?;
    // Bound to its group, it takes no other's datagrams. Windows sees to that, and refuses the address.
    let any = if group.is_ipv4() { IpAddr::from([0; 4]) } else { IpAddr::from([0; 16]) };
    socket.bind(&if cfg!(windows) { (any, group.port()).into() } else { group }.into())?;
    match (group.ip(), source.ip) {
        #[cfg(target_os = "linux")]
        (IpAddr::V4(ip), _) => {
            socket.set_multicast_all_v4(false)?;
            let interface = socket2::InterfaceIndexOrAddress::Index(source.interface);
            socket.join_multicast_v4_n(&ip, &interface)?;
        }
        #[cfg(not(target_os = "linux"))]
        (IpAddr::V4(ip), own) => {
            let own = if let IpAddr::V4(own) = own { own } else { Ipv4Addr::UNSPECIFIED };
            socket.join_multicast_v4(&ip, &own)?;
        }
        (IpAddr::V6(ip), _) => socket.join_multicast_v6(&ip, source.interface)?,
    }
    Ok(socket)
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
