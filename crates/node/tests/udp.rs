//! Linux's own socket, on loopback.

#![cfg(target_os = "linux")]

use std::net::{SocketAddr, UdpSocket};

use muster_node::{Socket, Time, Transmit, UNHURRIED, Udp, Urgencies, addresses, bind};

fn open(address: &str) -> (Udp, SocketAddr) {
    let udp = Udp::new(bind(address.parse().unwrap()).unwrap());
    let address = udp.local_addr().unwrap();
    (udp, address)
}

fn receive(udp: &mut Udp, count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let mut received = Vec::new();
    for _ in 0..1_000 {
        let both = Urgencies { prompt: true, unhurried: true };
        udp.receive(Time::default(), both, &mut |_, from, bytes| {
            received.push((from, bytes.into()))
        });
        if received.len() >= count {
            break;
        }
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    received
}

#[test]
fn a_burst_arrives_whole_past_destinations_that_the_kernel_refuses() {
    let ((mut sender, from), (mut receiver, to)) = (open("127.0.0.1:0"), open("127.0.0.1:0"));
    let refused = SocketAddr::new(to.ip(), 0);
    let destination = |n: u8| if n.is_multiple_of(7) { refused } else { to };
    let payload = |n: u8| vec![n; 1 + usize::from(n)];
    let mut batch = (0..100).map(|n| Transmit { to: destination(n), bytes: payload(n) }).collect();
    sender.send(Time::default(), &mut batch);

    let expected: Vec<_> =
        (0..100).filter(|&n| destination(n) == to).map(|n| (from, payload(n))).collect();
    assert!(batch.is_empty());
    let faults = sender.faults().list();
    assert!(matches!(&faults[..], [it] if it.count == 15 && it.latest.1 == refused), "{faults:?}");
    assert_eq!(receive(&mut receiver, expected.len()), expected);
}

#[test]
fn an_ipv6_socket_knows_an_ipv4_peer_by_its_plain_address() {
    let (mut dual, mapped) = open("[::ffff:127.0.0.1]:0");
    let (mut plain, plain_address) = open("127.0.0.1:0");
    let dual_address = SocketAddr::new(plain_address.ip(), mapped.port());
    plain.send(Time::default(), &mut vec![Transmit { to: dual_address, bytes: vec![1] }]);
    assert_eq!(receive(&mut dual, 1), [(plain_address, vec![1])]);
    dual.send(Time::default(), &mut vec![Transmit { to: plain_address, bytes: vec![2] }]);
    assert_eq!(receive(&mut plain, 1), [(dual_address, vec![2])]);
}

#[test]
fn an_answer_leaves_from_the_address_that_was_asked() {
    for anywhere in ["0.0.0.0:0", "[::]:0"] {
        let ((mut host, bound), (mut asker, back)) = (open(anywhere), open("127.0.0.1:0"));
        let to = SocketAddr::from(([127, 0, 0, 9], bound.port()));
        asker.send(Time::default(), &mut vec![Transmit { to, bytes: vec![1] }]);
        assert_eq!(receive(&mut host, 1), [(back, vec![1])]);
        host.send(Time::default(), &mut vec![Transmit { to: back, bytes: vec![2] }]);
        assert_eq!(receive(&mut asker, 1), [(to, vec![2])]);
    }
}

#[test]
fn a_port_in_use_is_refused() {
    let (_held, address) = open("127.0.0.1:0");
    assert_eq!(bind(address).err().unwrap().kind(), std::io::ErrorKind::AddrInUse);
}

#[test]
fn audio_waits_in_a_lane_of_its_own() {
    let (mut udp, address) = open("127.0.0.1:0");
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    for first in [UNHURRIED[0], UNHURRIED[1], 0x81] {
        sender.send_to(&[first], address).unwrap();
    }
    let (mut prompt, lanes) = (Vec::new(), Urgencies { prompt: true, unhurried: false });
    for _ in 0..20 {
        std::thread::sleep(std::time::Duration::from_millis(5));
        udp.receive(Time::default(), lanes, &mut |_, _, bytes| prompt.push(bytes[0]));
    }
    assert_eq!(prompt, [0x81]);
    let rest: Vec<_> = receive(&mut udp, 2).iter().map(|(_, bytes)| bytes[0]).collect();
    assert_eq!(rest, UNHURRIED);
}

/// The class of service in the IP header of the next datagram.
#[cfg(target_os = "linux")]
fn class_of_next(socket: &UdpSocket) -> i32 {
    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
    use std::os::fd::AsRawFd;

    let (mut bytes, mut control) = ([0; 8], nix::cmsg_space!(i32));
    let mut parts = [std::io::IoSliceMut::new(&mut bytes)];
    let got = recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty());
    match got.unwrap().cmsgs().unwrap().next() {
        Some(ControlMessageOwned::Ipv4Tos(class)) => class.into(),
        Some(ControlMessageOwned::Ipv6TClass(class)) => class,
        other => panic!("{other:?}"),
    }
}

#[test]
#[cfg(target_os = "linux")]
fn voice_is_marked_for_expedited_forwarding_and_nothing_else_is() {
    use nix::sys::socket::{setsockopt, sockopt};

    let (voice, control) = (vec![0x80], vec![0x81]);
    let multicast = |is_voice| vec![0x85, 0, 0, 0, 0, is_voice];
    for (from, to) in
        [("0.0.0.0:0", "127.0.0.1:0"), ("[::]:0", "127.0.0.1:0"), ("[::]:0", "[::1]:0")]
    {
        let ((mut sender, bound), receiver) = (open(from), UdpSocket::bind(to).unwrap());
        let to = receiver.local_addr().unwrap();
        receiver.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        match to.is_ipv4() {
            true => setsockopt(&receiver, sockopt::IpRecvTos, &true).unwrap(),
            false => setsockopt(&receiver, sockopt::Ipv6RecvTClass, &true).unwrap(),
        }
        // A reply names its source as well.
        for is_reply in [false, true] {
            if is_reply {
                receiver.send_to(&control, (to.ip(), bound.port())).unwrap();
                assert_eq!(receive(&mut sender, 1).len(), 1);
            }
            let all = [voice.clone(), control.clone(), multicast(1), multicast(0)];
            sender.send(Time::default(), &mut all.map(|bytes| Transmit { to, bytes }).into());
            let classes = [(); 4].map(|()| class_of_next(&receiver));
            assert_eq!(classes, [46 << 2, 0, 46 << 2, 0], "from {from} to {to}");
        }
    }
}

#[test]
fn an_oversized_datagram_is_cut_short() {
    let (mut udp, address) = open("127.0.0.1:0");
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[7; 9_000], address).unwrap();
    assert_eq!(receive(&mut udp, 1)[0].1.len(), 1_280);
}

#[test]
fn tickets_never_name_the_unspecified_address() {
    let found = addresses("0.0.0.0:7000".parse().unwrap());
    assert!(!found.is_empty());
    assert!(found.iter().all(|at| at.is_ipv4() && !at.ip().is_unspecified() && at.port() == 7000));
}
