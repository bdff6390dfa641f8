//! Addresses that no network routes, each of which stands for one card holder at any carrier.

use std::net::{Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The first bytes of what goes to and from a carrier: anything but voice, and voice.
pub const PARCELS: [u8; 2] = [0x89, 0x8a];
/// RFC 6666 has routers discard this prefix, so a datagram that strays there reaches nobody.
const PREFIX: u64 = 0x0100 << 48;

/// A card holder's name at carriers. It is the same at each, and through every move and restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alias(pub [u8; 8]);

impl Alias {
    /// What links and views know it by.
    pub fn address(self) -> SocketAddr {
        let bits = u128::from(PREFIX) << 64 | u128::from(u64::from_be_bytes(self.0));
        (Ipv6Addr::from_bits(bits), 1).into()
    }

    /// Whom `address` stands for, if it is no real one.
    pub fn at(address: SocketAddr) -> Option<Self> {
        let SocketAddr::V6(address) = address else { return None };
        let bits = address.ip().to_bits();
        (bits >> 64 == u128::from(PREFIX)).then(|| Self((bits as u64).to_be_bytes()))
    }
}
