//! The name by which a phone finds its laptop.

use std::net::{Ipv6Addr, SocketAddrV6, UdpSocket};
use std::time::Duration;

use muster_handset::Announcement;

use crate::apart::{apart, system};
use crate::support::eventually;

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn it_is_found_on_a_lan_with_only_ipv6_and_at_no_link_local_address() {
    apart(|| {
        let [own, local]: [Ipv6Addr; 2] = ["fd00::1", "fe80::1"].map(|it| it.parse().unwrap());
        system(&format!(
            "ip link add lan index 7 type veth peer name phone index 8 \
             && ip link set lan addrgenmode none up && ip link set phone addrgenmode none up \
             && ip address add {own}/64 dev lan nodad && ip address add {local}/64 dev lan nodad \
             && ip address add fe80::2/64 dev phone nodad"
        ));
        let _name = Announcement::start("muster-1.local", Ipv6Addr::UNSPECIFIED.into()).unwrap();
        let phone = UdpSocket::bind("[fe80::2%8]:0").unwrap();
        phone.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        let query = b"\0\x07\0\0\0\x01\0\0\0\0\0\0\x08muster-1\x05local\0\0\x1c\0\x01";
        let answer = eventually(|| {
            let (group, mut answer) = ("ff02::fb".parse().unwrap(), [0; 1_500]);
            phone.send_to(query, SocketAddrV6::new(group, 5_353, 0, 8)).ok()?;
            phone.recv(&mut answer).ok().map(|length| answer[..length].to_vec())
        });
        let names = |ip: Ipv6Addr| answer.windows(16).any(|it| it == ip.octets());
        assert_eq!([own, local].map(names), [true, false]);
    });
}
