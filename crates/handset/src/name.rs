//! Telling the LAN which address the root's name has, by multicast DNS.

use std::io;
use std::net::IpAddr;

use mdns_sd::{IfKind, ServiceDaemon, ServiceInfo};

/// The library answers for a host only if that offers a service.
const SERVICE: &str = "_muster-laptop._tcp.local.";

/// Answers for a name until it is dropped, and follows the host from network to network.
pub struct Announcement(ServiceDaemon);

impl Announcement {
    /// Announces `name` at `bound`, or at every address if that is unspecified.
    pub fn start(name: &str, bound: IpAddr) -> io::Result<Self> {
        let start = || {
            let daemon = Self(ServiceDaemon::new()?);
            if !bound.is_unspecified() {
                daemon.0.disable_interface(IfKind::All)?;
                daemon.0.enable_interface(bound)?;
            }
            // A browser can make no use of a link-local address, which is all that most LANs have of IPv6.
            if bound.is_unspecified() {
                daemon.0.disable_interface(IfKind::IPv6)?;
            }
            let (label, host) = (name.trim_end_matches(".local"), format!("{name}."));
            let mut service =
                ServiceInfo::new(SERVICE, label, &host, (), 0, None)?.enable_addr_auto();
            // A random name has no rival.
            service.set_requires_probe(false);
            daemon.0.register(service).map(|()| daemon)
        };
        start().map_err(|error: mdns_sd::Error| io::Error::other(error.to_string()))
    }
}

impl Drop for Announcement {
    fn drop(&mut self) {
        let _ = self.0.shutdown();
    }
}
