//! A peer of another version.

use std::net::UdpSocket;
use std::thread;

use serde_json::json;

use crate::support::{Device, PATIENCE};

/// A later version, as far as this one has laid it down: it turns away our knocks and hails.
fn later_peer() -> String {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    thread::spawn(move || {
        let mut datagram = [0; 1_500];
        while let Ok((length, from)) = socket.recv_from(&mut datagram) {
            if length >= 32 && matches!(datagram[0], 0x22 | 0x2e) {
                socket.send_to(b"\0muster\x03", from).unwrap();
            }
        }
    });
    address
}

#[test]
fn a_peer_of_another_version_is_named_and_is_told() {
    let (ann, later) = (Device::enrolled("Ann", "MED-7", "MED-1"), later_peer());
    let mut waiting = ann.start(&["join", "MED-1", "--via", &later]);
    let told = waiting.next("other_version");
    assert_eq!(json!([told["address"], told["version"]]), json!([later, 3]));
    let mut doctor = ann.run(&["doctor", "--no-sound", &later]);
    let check = doctor.until("check", |check| check["check"] == "version");
    assert_eq!(check["message"], format!("The device at {later} runs a newer version of Muster."));
    doctor.fails(26, "other_version");

    let knocker = UdpSocket::bind("127.0.0.1:0").unwrap();
    knocker.set_read_timeout(Some(PATIENCE)).unwrap();
    knocker.send_to(&[0x12; 453], ann.ask(&["status"])["listen"].as_str().unwrap()).unwrap();
    let mut reply = [0; 64];
    let length = knocker.recv(&mut reply).unwrap();
    assert_eq!(&reply[..length], b"\0muster\x02");
}
