//! Coming back after a crash, and not coming back after a hang-up.

use std::fs;

use nix::sys::signal::Signal;

use crate::support::{Device, call_of};

#[test]
fn a_killed_peer_comes_back_without_a_ticket() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [_ann, _bob, cy] = call_of(&devices);
    let address = &devices[2].ask(&["status"])["listen"];
    drop(cy);
    devices[2].run(&["status"]).fails(22, "no_peer");
    let mut cy = devices[2].start(&["join"]);
    assert_eq!(&cy.next("started")["listen"], address);
    cy.hears(&["Ann", "Bob"]);
}

#[test]
fn a_call_returns_after_everybody_is_killed() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let peers = call_of(&devices);
    let before = &devices[0].ask(&["status"])["calls"][0];
    let (call, origin) = (&before["call"], &before["origin"]);
    drop(peers);
    let mut bob = devices[1].start(&["join"]);
    let mut ann = devices[0].start(&["call"]);
    let moved = ann.until("moved", |moved| &moved["call"] == call);
    let ticket = ann.until("ticket", |ticket| ticket["call"] == moved["successor"]);
    assert!(origin.is_string() && [&moved, &ticket].iter().all(|it| &it["origin"] == origin));
    ann.hears(&["Bob"]);
    bob.hears(&["Ann"]);
}

#[test]
fn call_starts_afresh_when_nobody_of_the_saved_call_answers() {
    let devices = ["Ann", "Bob"].map(Device::new);
    drop(call_of(&devices));
    let (mut ann, ticket) = devices[0].call(&[]);
    assert!(ann.printed("no_answer"));
    Device::new("Cy").join(&ticket).hears(&["Ann"]);
    devices[0].ask(&["leave"]);
    assert_eq!(ann.exit(), 0);
}

#[test]
fn a_lone_caller_comes_back_and_its_old_ticket_still_leads_to_it() {
    let ann = Device::new("Ann");
    let (first, ticket) = ann.call(&[]);
    drop(first);
    let _second = ann.call(&[]);
    Device::new("Bob").join(&ticket).hears(&["Ann"]);
}

#[test]
fn a_saved_call_with_nobody_in_it_stays_out_of_the_way() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    drop(bob.call(&[]));
    let (_caller, ticket) = ann.call(&[]);
    let mut joiner = bob.start(&["join", &ticket]);
    assert_eq!(joiner.next("view")["call_name"], "Ann's call");
    bob.ask(&["leave"]);
    assert_eq!(joiner.exit(), 0);
}

#[test]
fn a_hang_up_that_nobody_recorded_still_holds_after_a_restart() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [ann, mut bob] = call_of(&devices);
    ann.signal(Signal::SIGSTOP);
    bob.signal(Signal::SIGINT);
    assert_eq!(bob.next("ended")["how"], "left_unrecorded");
    assert_eq!(bob.exit(), 0);
    ann.signal(Signal::SIGCONT);
    let mut bob = devices[1].start(&["join"]);
    bob.fails(3, "not_possible");
    assert!(!bob.printed("view"));
}

#[test]
fn a_second_interrupt_exits_at_once() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [ann, mut bob] = call_of(&devices);
    drop(ann);
    bob.signal(Signal::SIGINT);
    bob.phase("leaving");
    bob.signal(Signal::SIGINT);
    assert_eq!(bob.exit(), 130);
}

#[test]
fn a_damaged_record_is_reported_and_a_ticket_gets_back_in() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [_ann, _bob, cy] = call_of(&devices);
    drop(cy);
    let files = fs::read_dir(devices[2].home.join("calls")).unwrap().map(|it| it.unwrap().path());
    for path in files.filter(|path| path.extension().is_some_and(|it| it == "call")) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[60] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let mut cy = devices[2].join(&devices[0].invite(&[]));
    assert!(cy.printed("record_lost"));
    cy.hears(&["Ann", "Bob"]);
}

#[test]
fn a_founder_who_runs_call_again_after_the_others_regrouped_is_led_to_them() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [ann, mut bob] = call_of(&devices);
    drop(ann);
    bob.phase("cut_off");
    devices[1].ask(&["regroup"]);
    let mut ann = devices[0].start(&["call"]);
    ann.next("regroup_offered");
    for _ in 0..4 {
        bob.next("hearing");
    }
    assert!(!ann.printed("no_answer"));
    let _talk = devices[0].run(&["talk"]);
    ann.next("moved");
    bob.hears(&["Ann"]);
    assert_eq!(devices[0].ask(&["status"])["calls"].as_array().unwrap().len(), 1);
}

#[test]
fn a_call_that_was_started_for_want_of_an_answer_goes_when_the_others_are_back() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [ann, bob, cy] = call_of(&devices);
    let call = devices[1].ask(&["status"])["calls"][0]["call"].take();
    drop(ann);
    [&bob, &cy].iter().for_each(|other| other.signal(Signal::SIGSTOP));
    let (mut ann, _) = devices[0].call(&[]);
    [&bob, &cy].iter().for_each(|other| other.signal(Signal::SIGCONT));
    assert_ne!(ann.next("ended")["call"], call);
    ann.hears(&["Bob", "Cy"]);
    let calls = devices[0].ask(&["status"])["calls"].take();
    assert_eq!((calls.as_array().unwrap().len(), &calls[0]["call"]), (1, &call));
}

#[test]
fn a_call_that_is_to_ask_does_not_go_back_into_a_saved_one_that_does_not() {
    let ann = Device::new("Ann");
    drop(ann.call(&[]));
    for guest in ["Eve", "Mal"].map(Device::new) {
        let (mut anns, ticket) = ann.call(&["--ask"]);
        let _knocking = guest.start(&["join", &ticket]);
        anns.until("poll", |poll| poll["name"] == guest.name);
    }
}

#[test]
fn a_call_that_is_to_ask_prints_no_ticket_of_a_saved_one_that_goes_on() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let [ann, _bob, _cat] = call_of(&devices);
    drop(ann);
    let mut ann = devices[0].start(&["call", "--ask", "--call", "Private"]);
    let old = ann.until("view", |view| view["call_name"] == "Ann's call")["call"].clone();
    (0..4).for_each(|_| drop(ann.next("hearing")));
    assert!(ann.printed("ticket"));
    assert!(!ann.has_seen(|it| it["event"] == "ticket" && it["call"] == old));
    assert!(devices[0].invite(&["--cancel", "--call", "Ann's call"]).starts_with("muster"));
}
