//! Telling the LAN which address the root's name has, by multicast DNS.

use std::io;
use std::net::IpAddr;

use mdns_sd::{IfKind, IfPredicate, ServiceDaemon, ServiceInfo};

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
            // A browser can make no use of an IPv6 address that is link-local.
            let is_useless = move |ip| match ip {
                IpAddr::V6(ip) => ip.is_unicast_link_local() || bound.is_ipv4(),
                IpAddr::V4(_) => false,
            };
            let useless = IfPredicate::new(move |interface| is_useless(interface.ip()));
            daemon.0.disable_interface(IfKind::Predicate(useless))?;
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
