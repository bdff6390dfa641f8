//! What a carrier knows a client by whose datagrams come over TCP.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// 100:0:0:1::/64, which is set aside for addresses that no network routes.
const PREFIX: u64 = 0x0100_0000_0000_0001;

/// One connection that a carrier has accepted. Its far end's own address will not do: behind a NAT,
/// the same port may be another device's for UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamAddress {
    host: u64,
    serial: u16,
}

impl StreamAddress {
    /// Those of one host, or of one network of IPv6, have the same IP address. So what is bounded for
    /// each host stays so.
    pub(crate) fn new(from: IpAddr, serial: u16) -> Self {
        let host = match from.to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        };
        Self { host, serial }
    }

    /// What the peer knows it by. It means nothing to any other device.
    pub fn address(self) -> SocketAddr {
        (Ipv6Addr::from_bits(u128::from(PREFIX) << 64 | u128::from(self.host)), self.serial).into()
    }

    /// The connection that `address` stands for, if it is no real one.
    pub fn at(address: SocketAddr) -> Option<Self> {
        let IpAddr::V6(ip) = address.ip() else { return None };
        let (prefix, host) = ((ip.to_bits() >> 64) as u64, ip.to_bits() as u64);
        (prefix == PREFIX).then_some(Self { host, serial: address.port() })
    }
}

/// Whether an introducer sends this only to one who has proved that it holds a card.
pub fn is_for_a_client(datagram: &[u8]) -> bool {
    super::session::Envelope::parse(datagram).is_some()
}
