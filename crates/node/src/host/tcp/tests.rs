use std::io::{Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::time::Duration;

use super::*;
use crate::PARCELS;

/// Only for a test that fails.
const LONG: Duration = Duration::from_secs(60);

/// One that has room for so many connections, on a free port and no other.
fn carrier(room: usize) -> (Tcp, SocketAddr) {
    let free = || TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let open =
        |at| Some((Listeners::open([at]), at)).filter(|((_, it), _)| it[0].refusal.is_none());
    let ((listeners, _), at) = std::iter::repeat_with(free).find_map(open).unwrap();
    let mut tcp = Tcp::start(Waker::noop().clone()).unwrap();
    tcp.order(Order::Listen(listeners, room));
    tcp.flush();
    (tcp, at)
}

/// A device that has dialled and sent something, and what the carrier knows it by.
fn caller(carrier: &mut Tcp, to: SocketAddr) -> (Tcp, StreamId) {
    let mut tcp = Tcp::start(Waker::noop().clone()).unwrap();
    tcp.dial(DialId(1), SendFrom { ip: IpAddr::from([0; 4]), interface: 0 }, to);
    assert_eq!(tcp.wait(LONG), Some(News::Opened(DialId(1))));
    tcp.send(StreamId::Dialled(DialId(1)), Transmit { to, bytes: b"hello".to_vec() });
    tcp.flush();
    let Some(News::Datagram(id, bytes)) = carrier.wait(LONG) else { panic!("nothing came") };
    assert_eq!(bytes, b"hello");
    (tcp, id)
}

/// Has the carrier send what it sends only to those who have proved themselves.
fn assert_served(carrier: &mut Tcp, (client, id): &mut (Tcp, StreamId), to: SocketAddr) {
    let bytes = vec![PARCELS[0]; 100];
    carrier.send(*id, Transmit { to, bytes: bytes.clone() });
    carrier.flush();
    assert_eq!(client.wait(LONG), Some(News::Datagram(StreamId::Dialled(DialId(1)), bytes)));
}

fn assert_closed(mut stream: TcpStream) {
    stream.set_read_timeout(Some(LONG)).unwrap();
    let error = stream.read_to_end(&mut Vec::new()).err().map(|it| it.kind());
    assert!(!matches!(error, Some(io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut)));
}

#[test]
fn datagrams_cross_both_ways_and_an_end_is_told() {
    let (mut carrier, at) = carrier(4);
    let mut client = caller(&mut carrier, at);
    assert_served(&mut carrier, &mut client, at);
    drop(carrier);
    assert_eq!(client.0.wait(LONG), Some(News::Closed(DialId(1))));
}

#[test]
fn garbage_ends_its_own_connection_and_reaches_no_peer() {
    let (mut carrier, at) = carrier(4);
    let mut client = caller(&mut carrier, at);
    let mut stranger = TcpStream::connect(at).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert_closed(stranger);
    assert_served(&mut carrier, &mut client, at);
    assert_eq!(carrier.news().next(), None);
}

#[test]
fn idle_strangers_give_way_to_a_newcomer_and_a_client_never_does() {
    let (mut carrier, at) = carrier(4);
    let mut first = caller(&mut carrier, at);
    assert_served(&mut carrier, &mut first, at);
    let strangers = Vec::from_iter((0..20).map(|_| TcpStream::connect(at).unwrap()));
    let mut others = [(); 3].map(|()| {
        let mut client = caller(&mut carrier, at);
        assert_served(&mut carrier, &mut client, at);
        client
    });
    strangers.into_iter().for_each(assert_closed);
    assert_closed(TcpStream::connect(at).unwrap());
    others.iter_mut().chain([&mut first]).for_each(|it| assert_served(&mut carrier, it, at));
}

#[test]
fn a_port_in_use_is_refused_though_its_owner_shares_it_with_itself() {
    let (_carrier, at) = carrier(4);
    assert!(Listeners::open([at]).1[0].refusal.is_some());
}
