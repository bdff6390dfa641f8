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

#[test]
fn a_press_whose_alert_is_cancelled_at_once_is_told_and_logged_once() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (mut bobs, ticket) = bob.call(&[]);
    let mut anns = crate::support::Process::spawn(crate::sound::peer(&ann, &["join", &ticket]));
    anns.phase("live");
    let press = ann.run(&["talk", "--urgent"]);
    bobs.next("urgent");
    drop(press);
    // Only a speaker who has fallen silent loses the mark.
    std::thread::sleep(Duration::from_millis(1_000));
    ann.ask(&["alert", "--cancel"]);
    std::thread::sleep(Duration::from_secs(2));
    bobs.signal(Signal::SIGTERM);
    bobs.exit();
    assert!(!bobs.has_seen(|it| it["event"] == "urgent" && it["late"] == true));
    assert_eq!(bob.words(&["log"]).matches("URGENT").count(), 1);
}

#[test]
fn the_next_holder_of_a_device_logs_no_second_press_for_a_standing_alert() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let ([_anns, mut bobs, _cys], [ann, bob, _]) = (call_of(&devices), &devices);
    let press = ann.run(&["talk", "--urgent"]);
    eventually(|| {
        Some(bob.words(&["log"])).filter(|it| it.contains("URGENT") && it.contains("ALERT"))
    });
    drop(press);
    (0..3).for_each(|_| bobs.hears(&["Cy"]));
    bobs.signal(Signal::SIGTERM);
    bobs.exit();
    muster_node::Home::open(&bob.home).unwrap().disown().unwrap();
    let mut next = bob.start(&["join", &ann.invite(&[])]);
    next.next("urgent");
    next.signal(Signal::SIGTERM);
    next.exit();
    let homes = [ann, bob].map(|it| it.home.to_str().unwrap());
    for command in [&["log"][..], &["ics309", "--csv", homes[0], homes[1]]] {
        assert_eq!(bob.words(command).matches("URGENT").count(), 1, "{command:?}");
    }
}
