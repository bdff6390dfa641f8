//! A peer of another version.

use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::os::unix::net::UnixListener;
use std::thread;

use muster_node::Home;
use serde_json::json;

use crate::organisation::Office;
use crate::support::{Device, PATIENCE, eventually};

/// A later version, as far as this one has laid it down: it turns away our knocks and hails.
fn later_peer() -> String {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    thread::spawn(move || {
        let mut datagram = [0; 1_500];
        while let Ok((length, from)) = socket.recv_from(&mut datagram) {
            if length >= 32 && matches!(datagram[0], 0x82 | 0x8e) {
                socket.send_to(b"\0muster\x09", from).unwrap();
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
    assert_eq!(json!([told["address"], told["version"]]), json!([later, 9]));
    let mut doctor = ann.run(&["doctor", "--no-sound", &later]);
    let check = doctor.until("check", |check| check["check"] == "version");
    assert_eq!(check["message"], format!("The device at {later} runs a newer version of Muster."));
    doctor.fails(26, "other_version");

    let knocker = UdpSocket::bind("127.0.0.1:0").unwrap();
    knocker.set_read_timeout(Some(PATIENCE)).unwrap();
    knocker.send_to(&[0x72; 453], ann.ask(&["status"])["listen"].as_str().unwrap()).unwrap();
    let mut reply = [0; 64];
    let length = knocker.recv(&mut reply).unwrap();
    assert_eq!(&reply[..length], b"\0muster\x08");
}

#[test]
fn status_names_a_peer_of_another_version_until_that_is_upgraded() {
    let (ann, bob) = (Device::enrolled("Ann", "A1", "MED"), Device::enrolled("Bob", "B1", "LOG"));
    let older = UdpSocket::bind("127.0.0.1:0").unwrap();
    older.set_read_timeout(Some(PATIENCE)).unwrap();
    let address = older.local_addr().unwrap().to_string();
    let (mut anns, _) = ann.up(&["--via", &address]);
    let (_, from) = older.recv_from(&mut [0; 1_500]).unwrap();
    older.send_to(b"\0muster\x02", from).unwrap();
    anns.next("other_version");
    assert_eq!(ann.ask(&["status"])["other_versions"], json!([{"address": address, "version": 2}]));
    assert!(ann.words(&["status"]).contains(&format!("{address} runs an older version")));

    drop(older);
    let _upgraded = bob.up(&["--listen", &address]);
    eventually(|| (ann.ask(&["status"])["other_versions"] == json!([])).then_some(()));
}

#[test]
fn a_notice_beside_a_peer_of_the_second_release_says_that_it_was_handed_over() {
    let office = Office::new("name,callsign,channels\nAnn,A1,MED\nBob,B1,MED");
    let (ann, notice) = (office.member("A1"), office.revoke("B1"));
    let _held = Home::open(&ann.home).unwrap();
    std::fs::create_dir_all(ann.home.join("run")).unwrap();
    let socket = UnixListener::bind(ann.home.join("run/control")).unwrap();
    // That release takes notices, and does not know the request for a sync that follows them.
    let message = "the running peer is another version of Muster";
    let refusal = json!({"event": "error", "reason": "other", "message": message});
    let peer = thread::spawn(move || {
        ["\n\n".to_owned(), format!("\n{refusal}\n\n")].map(|answer| {
            let (mut client, _) = socket.accept().unwrap();
            let request = BufReader::new(&client).lines().next().unwrap().unwrap();
            client.write_all(answer.as_bytes()).unwrap();
            request.to_lowercase()
        })
    });
    let said = ann.run(&["notice", &notice]).fails(1, "other");
    for part in ["were handed over", "not known to be on disk", message, "Restart it"] {
        assert!(said.contains(part), "{said}");
    }
    let [first, second] = peer.join().unwrap();
    assert!(first.contains("notices") && second.contains("sync"), "{first} {second}");
}
