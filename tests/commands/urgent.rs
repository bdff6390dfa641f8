//! The urgent press.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::json;

use crate::support::{Device, call_of, eventually};

#[test]
fn an_urgent_press_is_told_to_everybody_once_and_logged() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let mut peers = call_of(&devices);
    let ann = devices[0].ask(&["status"])["device"].clone();
    let mut press = devices[0].run(&["talk", "--urgent"]);
    for (device, peer) in devices.iter().zip(&mut peers) {
        let urgent = peer.next("urgent");
        assert_eq!((&urgent["name"], &urgent["device"]), (&json!("Ann"), &ann));
        assert_eq!(device.ask(&["status"])["calls"][0]["urgent"], json!([ann]));
        let status = device.words(&["status"]);
        let marked = Vec::from_iter(status.lines().filter(|line| line.contains("URGENT")));
        assert!(marked.len() == 1 && marked[0].contains("Ann"), "{status}");
    }
    press.signal(Signal::SIGINT);
    peers[0].until("microphone", |event| event["open"] == false);
    press.child.wait().unwrap();

    // What is said next is ordinary talk.
    peers[1].hears(&["Cy"]);
    let _talk = devices[0].run(&["talk"]);
    peers[1].hears(&["Ann", "Cy"]);
    assert_eq!(devices[0].ask(&["status"])["calls"][0]["urgent"], json!([]));
    for device in &devices {
        let log = eventually(|| Some(device.words(&["log"])).filter(|log| log.contains("URGENT")));
        assert_eq!(log.matches("Ann made an URGENT press").count(), 1, "{log}");
    }
}

#[test]
fn an_urgent_press_that_is_forgotten_ends_by_itself() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [_ann, mut bob] = call_of(&devices);
    let began = Instant::now();
    let mut press = devices[0].run(&["talk", "--urgent"]);
    bob.next("urgent");
    press.until("microphone", |event| event["open"] == false);
    assert!(began.elapsed() >= Duration::from_secs(30));
    assert_eq!(press.exit(), 0);
    assert_eq!(devices[0].ask(&["status"])["calls"][0]["urgent"], json!([]));

    let _again = devices[0].run(&["talk", "--urgent"]);
    bob.next("urgent");
}

#[test]
fn each_urgent_press_is_told_and_logged_however_soon_it_follows() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, mut bob] = call_of(&devices);
    // The third follows ordinary talk.
    for options in [&["--urgent"][..], &["--urgent"], &[], &["--urgent"]] {
        let press = devices[0].run(&[&["talk"], options].concat());
        if !options.is_empty() {
            bob.next("urgent");
        }
        bob.next("hearing");
        drop(press);
        ann.until("microphone", |event| event["open"] == false);
    }
    bob.signal(Signal::SIGTERM);
    bob.exit();
    assert_eq!(devices[1].words(&["log"]).matches("Ann made an URGENT press").count(), 3);
}

#[test]
fn a_talk_that_was_stopped_does_not_end_the_next() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [_ann, mut bob] = call_of(&devices);
    let frames = || devices[1].ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64();
    // Each starts as soon as the last is dead.
    for _ in 0..5 {
        let _press = devices[0].run(&["talk", "--urgent"]);
        bob.next("urgent");
        let before = frames().unwrap_or(0);
        eventually(|| frames().filter(|frames| *frames > before + 25));
    }
}
