//! The hardware address of an interface's router, from the kernel's own tables. Nothing is sent.

use std::fs;
use std::net::Ipv4Addr;

/// That of the default route through `interface`, if the host has lately exchanged anything with it.
pub(super) fn of(interface: &str) -> Option<[u8; 6]> {
    find(interface, &read("route")?, &read("arp")?)
}

/// Whether `interface` has a default route for IPv4, even if another is preferred.
pub(super) fn leads_out(interface: &str) -> bool {
    read("route").is_some_and(|routes| router(interface, &routes).is_some())
}

fn read(table: &str) -> Option<String> {
    fs::read_to_string(format!("/proc/thread-self/net/{table}")).ok()
}

fn rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
    table.lines().map(|row| row.split_whitespace().collect())
}

fn router(interface: &str, routes: &str) -> Option<Ipv4Addr> {
    let router = rows(routes).find_map(|row| match row[..] {
        [name, "00000000", router, ..] if name == interface => u32::from_str_radix(router, 16).ok(),
        _ => None,
    });
    Some(router?.to_ne_bytes().into())
}

fn find(interface: &str, routes: &str, neighbours: &str) -> Option<[u8; 6]> {
    let router = router(interface, routes)?.to_string();
    let address = rows(neighbours).find_map(|row| match row[..] {
        [ip, _, flags, address, _, name] if (ip, name) == (&router, interface) => {
            Some(address).filter(|_| flags != "0x0")
        }
        _ => None,
    });
    let bytes = address?.split(':').map(|byte| u8::from_str_radix(byte, 16).ok());
    bytes.collect::<Option<Vec<_>>>()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interface_has_the_router_of_its_own_default_route_once_that_has_answered() {
        let router = u32::from_ne_bytes([192, 168, 1, 1]);
        let routes = format!(
            "Iface\tDestination\tGateway\tFlags\n\
             mesh0\t0000000A\t00000000\t0001\n\
             eth0\t00000000\t{router:08X}\t0003\n\
             wlan0\t00000000\t{router:08X}\t0003\n"
        );
        let neighbours = "IP address HW type Flags HW address Mask Device\n\
             192.168.1.7 0x1 0x2 02:00:00:00:00:07 * wlan0\n\
             192.168.1.1 0x1 0x0 00:00:00:00:00:00 * eth0\n\
             192.168.1.1 0x1 0x2 02:00:00:00:0a:ff * wlan0\n";
        let found = ["wlan0", "eth0", "mesh0"].map(|name| find(name, &routes, neighbours));
        assert_eq!(found, [Some([2, 0, 0, 0, 10, 255]), None, None]);
    }
}
