//! The links that a position takes, from gpsd to a map, when they fail.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::json;

use crate::apart::{apart, system};
use crate::support::{Device, PATIENCE, call_of, enrolled, eventually};

/// gpsd's end of a peer's connection.
fn gpsd(device: &Device) -> TcpStream {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    device.ask(&["position", "on", "--gpsd", &server.local_addr().unwrap().to_string()]);
    accept(&server)
}

fn accept(server: &TcpListener) -> TcpStream {
    server.set_nonblocking(true).unwrap();
    let (stream, _) = eventually(|| server.accept().ok());
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

/// The receiver's date is not the host's.
fn fix(gpsd: &mut TcpStream, latitude: f64, second: u8) {
    let time = format!("2007-05-01T12:00:{second:02}.000Z");
    let report = json!({"class": "TPV", "mode": 2, "lat": latitude, "lon": 11, "time": time});
    gpsd.write_all(format!("{report}\n").as_bytes()).unwrap();
}

fn read_until(stream: &mut TcpStream, wanted: &str) {
    let (mut read, mut byte) = (Vec::new(), [0]);
    while !read.ends_with(wanted.as_bytes()) {
        stream.read_exact(&mut byte).unwrap();
        read.extend(byte);
    }
}

#[test]
fn a_fix_that_came_while_the_peer_was_stopped_is_not_new() {
    let ann = Device::new("Ann");
    let (anns, _) = ann.call(&[]);
    let mut gpsd = gpsd(&ann);
    let until_at = |latitude| {
        eventually(|| (ann.ask(&["position"])["position"]["latitude"] == latitude).then_some(()))
    };
    fix(&mut gpsd, 48.5, 0);
    until_at(48.5);
    anns.signal(Signal::SIGSTOP);
    thread::sleep(Duration::from_secs(1));
    fix(&mut gpsd, 49.5, 1);
    thread::sleep(Duration::from_secs(6));
    anns.signal(Signal::SIGCONT);
    until_at(49.5);
    let age = ann.ask(&["alert"])["position"]["age"].as_u64().unwrap();
    assert!((5..100).contains(&age), "{age}");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_map_whose_link_drops_packets_is_reported_and_gets_what_it_missed() {
    apart(|| {
        let (ann, map) = (Device::new("Ann"), TcpListener::bind("127.0.0.1:8087").unwrap());
        let (mut anns, _) = ann.call(&[]);
        ann.ask(&["position", "--cot", "tcp://127.0.0.1:8087"]);
        let mut gpsd = gpsd(&ann);
        fix(&mut gpsd, 48.5, 0);
        let mut first = accept(&map);
        read_until(&mut first, "lat=\"48.5");
        system(
            "nft 'table ip cut { chain c { type filter hook input priority 0; tcp dport 8087 drop; }; }'",
        );
        let cut_at = Instant::now();
        fix(&mut gpsd, 49.5, 1);
        anns.until("sharing", |it| it["trouble"].to_string().contains("Cannot reach the map"));
        system("nft delete table ip cut");
        read_until(&mut accept(&map), "lat=\"49.5");
        assert!(cut_at.elapsed() < Duration::from_secs(60), "that was the next position");
        anns.until("sharing", |it| it["trouble"][0].is_null());
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_move_in_a_dead_spot_is_sent_on_return() {
    apart(|| {
        let devices = ["Ann", "Bob"].map(Device::new);
        let ([_anns, mut bobs], mut gpsd) = (call_of(&devices), gpsd(&devices[0]));
        fix(&mut gpsd, 48.5, 0);
        bobs.next("position");
        system(
            "nft 'table ip cut { chain c { type filter hook input priority 0; ip protocol udp drop; }; }'",
        );
        fix(&mut gpsd, 49.5, 1);
        thread::sleep(Duration::from_secs(30));
        system("nft delete table ip cut");
        let back_at = Instant::now();
        bobs.until("position", |it| it["latitude"] == 49.5 && it["age"].as_u64() > Some(25));
        assert!(back_at.elapsed() < Duration::from_secs(25), "it waited for its minute");
    });
}

#[test]
fn an_alert_is_renewed_on_the_map_after_its_call_has_ended() {
    let (ann, bob) = (Device::new("Ann"), Device::new("Bob"));
    let (_anns, ticket) = ann.call(&[]);
    let (mut bobs, _) = bob.up(&[]);
    bob.ask(&["join", &ticket]);
    let map = UdpSocket::bind("127.0.0.1:0").unwrap();
    bob.ask(&["position", "--cot", &format!("udp://{}", map.local_addr().unwrap())]);
    ann.ask(&["alert"]);
    bobs.next("alert");
    bob.ask(&["leave"]);
    bobs.next("ended");
    map.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    let mut event = [0; 2_000];
    while map.recv(&mut event).is_ok() {}
    map.set_read_timeout(Some(Duration::from_secs(10) + PATIENCE)).unwrap();
    let length = map.recv(&mut event).expect("the marker is not renewed");
    assert!(String::from_utf8_lossy(&event[..length]).contains("b-a-o-tbl"));
}

#[test]
fn it_stays_where_its_sender_last_was_and_keeps_the_callsign() {
    let [ann, bob] = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let (mut bobs, address) = bob.up(&[]);
    let _anns = ann.up(&["--via", &address]);
    let map = UdpSocket::bind("127.0.0.1:0").unwrap();
    bob.ask(&["position", "--cot", &format!("udp://{}", map.local_addr().unwrap())]);
    let mut ring = ann.run(&["ring", "B1"]);
    bobs.until("ring", |ring| ring["state"] == "ringing");
    bob.ask(&["answer"]);
    assert_eq!(ring.exit(), 0);
    ann.ask(&["alert"]);
    bobs.next("alert");
    let mut gpsd = gpsd(&ann);
    fix(&mut gpsd, 48.5, 0);
    bobs.next("position");
    bob.ask(&["leave"]);
    bobs.next("ended");
    map.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    let mut event = [0; 2_000];
    while map.recv(&mut event).is_ok() {}
    map.set_read_timeout(Some(Duration::from_secs(10) + PATIENCE)).unwrap();
    let length = map.recv(&mut event).expect("the marker is not renewed");
    let event = String::from_utf8_lossy(&event[..length]);
    assert!(event.contains("lat=\"48.5") && event.contains("callsign=\"A1"), "{event}");
}

#[test]
fn a_first_fix_that_has_waited_on_the_link_is_not_new() {
    let ann = Device::new("Ann");
    let _anns = ann.call(&[]);
    let mut gpsd = gpsd(&ann);
    // Its greeting, and the reply to the first request. Then the link stands still.
    gpsd.write_all("{\"class\":\"VERSION\"}\n".repeat(2).as_bytes()).unwrap();
    thread::sleep(Duration::from_millis(4_500));
    fix(&mut gpsd, 48.5, 0);
    let age = eventually(|| ann.ask(&["position"])["position"]["age"].as_u64());
    assert!((3..100).contains(&age), "its age is {age}");
}
