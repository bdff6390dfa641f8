//! A machine's interfaces, and which of their addresses to give to others.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use muster_net::is_link_local;

use super::groups::SendFrom;

/// Interfaces that lead only to this host's own containers and virtual machines.
const HOST_ONLY: [&str; 6] =
    ["docker", "virbr", "veth", "lxdbr", "vEthernet (WSL", "vEthernet (Default"];

/// One address of a network interface that is up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    /// Such as `wlan0`.
    pub name: String,
    /// The address.
    pub ip: IpAddr,
    /// That of its subnet.
    pub mask: IpAddr,
    /// The number by which the system knows the interface.
    pub index: u32,
    /// Whether it leads to a local network that may carry multicast, and not down a tunnel.
    pub shared: bool,
}

impl Interface {
    /// Whether `ip` is on the same subnet.
    pub fn reaches(&self, ip: IpAddr) -> bool {
        let bits = |ip| match ip {
            IpAddr::V4(ip) => u128::from(ip.to_bits()),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        ip.is_ipv4() == self.ip.is_ipv4() && (bits(ip) ^ bits(self.ip)) & bits(self.mask) == 0
    }

    /// Docker names a network's bridge with `br-` and 12 digits. A mesh radio's `br-lan` is real.
    pub(super) fn is_host_only(&self) -> bool {
        let digits = |id: &str| id.len() == 12 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
        HOST_ONLY.iter().any(|start| self.name.starts_with(start))
            || self.name.strip_prefix("br-").is_some_and(digits)
    }
}

/// Those of `all` through which a socket bound to `bound` can be reached, best first.
pub(super) fn usable(bound: IpAddr, all: impl IntoIterator<Item = Interface>) -> Vec<Interface> {
    let mut found: Vec<_> = (all.into_iter())
        // Each container adds one of these, and it leads nowhere else.
        .filter(|Interface { name, ip, .. }| !(name.starts_with("veth") && is_link_local(*ip)))
        .filter(|Interface { ip, .. }| {
            let any = bound.is_unspecified() && (bound.is_ipv6() || ip.is_ipv4());
            !ip.is_loopback() && (any || *ip == bound)
        })
        .collect();
    found.sort_by_key(|one| (one.is_host_only(), is_link_local(one.ip), one.ip.is_ipv6()));
    found
}

/// Where others can reach a socket bound to `bound`, best first.
pub(super) fn addresses_among(bound: SocketAddr, found: &[Interface]) -> Vec<SocketAddr> {
    let at = |ip| SocketAddr::new(ip, bound.port());
    if !bound.ip().is_unspecified() {
        return vec![at(bound.ip())];
    }
    let found: Vec<_> = found.iter().map(|one| at(one.ip)).collect();
    // Loopback is of use only on a host with no network at all.
    if found.is_empty() { vec![at([127, 0, 0, 1].into())] } else { found }
}

/// The best address of each version, on each interface that leads to other hosts. A network that has
/// only link-local addresses cannot work without multicast, so discovery leads in there.
pub(super) fn ways_in_among(bound: SocketAddr, found: &[Interface]) -> Vec<SocketAddr> {
    let (mut found, mut seen) = (found.to_vec(), BTreeSet::new());
    found.retain(|one| !one.is_host_only() && !is_link_local(one.ip));
    found.retain(|one| seen.insert((one.index, one.ip.is_ipv6())));
    found.iter().map(|one| SocketAddr::new(one.ip, bound.port())).collect()
}

/// The addresses that may lead to other hosts, best first.
pub(super) fn sources_among(found: &[Interface]) -> Vec<SendFrom> {
    let leading_out = found.iter().filter(|it| !it.is_host_only() && !is_link_local(it.ip));
    leading_out.map(|it| SendFrom { ip: it.ip, interface: it.index }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_version_of_each_interface_is_a_way_in() {
        let all =
            [(1, "192.0.2.1"), (1, "fd00::1"), (1, "fd00::2"), (2, "10.8.0.2"), (2, "fe80::1")];
        let all = all.map(|(index, ip)| {
            let ip = ip.parse().unwrap();
            Interface { name: String::new(), ip, mask: ip, index, shared: true }
        });
        let bound: SocketAddr = "[::]:9".parse().unwrap();
        let ways = ways_in_among(bound, &usable(bound.ip(), all));
        let ways = Vec::from_iter(ways.iter().map(ToString::to_string));
        assert_eq!(ways, ["192.0.2.1:9", "10.8.0.2:9", "[fd00::1]:9"]);
    }

    #[test]
    fn an_interface_reaches_its_own_subnet_only() {
        let reaches = |[ip, mask, other]: [&str; 3]| {
            let [ip, mask, other] = [ip, mask, other].map(|text| text.parse().unwrap());
            Interface { name: String::new(), ip, mask, index: 1, shared: true }.reaches(other)
        };
        assert!(reaches(["192.0.2.1", "255.255.255.0", "192.0.2.200"]));
        assert!(!reaches(["192.0.2.1", "255.255.255.0", "198.51.100.1"]));
        assert!(!reaches(["192.0.2.1", "255.255.255.0", "::192.0.2.2"]));
        assert!(reaches(["fe80::1", "ffff:ffff:ffff:ffff::", "fe80::9:2"]));
        assert!(!reaches(["fe80::1", "ffff:ffff:ffff:ffff::", "2001:db8::1"]));
    }
}
