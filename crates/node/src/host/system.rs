//! The machine that this process runs on.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use super::interface::addresses_among;
#[cfg(all(target_os = "linux", not(feature = "portable")))]
pub use super::linux::Linux as System;
#[cfg(target_os = "linux")]
pub(super) use super::linux::hardware;
#[cfg(any(not(target_os = "linux"), feature = "portable"))]
pub use super::portable::Portable as System;
#[cfg(not(target_os = "linux"))]
pub(super) use super::portable::hardware;
use crate::{Interface, Location, Machine};

/// The interfaces through which a socket bound to `bound` can be reached, best first. Loopback is
/// never among them. There are none if the system cannot be asked.
pub fn interfaces(bound: IpAddr) -> Vec<Interface> {
    System.interfaces(bound).unwrap_or_default()
}

/// Whether this address of ours is on a link that runs. It counts so where a sandbox lists none.
pub fn has_link(own: IpAddr) -> bool {
    !System.interfaces(own).is_ok_and(|found| found.is_empty())
}

/// Where others can reach a socket bound to `bound`, best first.
pub fn addresses(bound: SocketAddr) -> Vec<SocketAddr> {
    addresses_among(bound, &interfaces(bound.ip()))
}

impl<P: AsRef<Path>> From<P> for Location {
    fn from(path: P) -> Self {
        Self::new(Arc::new(System), path.as_ref())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_on_loopback_has_no_interface_to_be_announced_on() {
        for bound in ["127.0.0.1", "127.9.9.9", "::1", "::ffff:127.0.0.1"] {
            assert_eq!(interfaces(bound.parse().unwrap()), []);
        }
    }
}
