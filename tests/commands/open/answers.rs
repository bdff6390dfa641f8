//! Commands that say what is not so.

use muster_known::issue;
use nix::sys::signal::Signal;

use crate::organisation::Office;
use crate::sound::{peer, save_tunes};
use crate::support::{Device, Preload, Process, enrolled, eventually};

const STATUS: &str = "A status can mislead";

#[test]
fn a_replay_that_is_cut_short_fails() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let tune = ann.home.with_file_name("in.wav");
    save_tunes(&tune, 3);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let bobs = Process::spawn(peer(&bob, &["join", &anns.ticket(), "--speaker", "out.wav"]));
    anns.view_of(&["Ann", "Bob"]);
    ann.run(&["say", tune.to_str().unwrap()]).exit();
    eventually(|| bob.words(&["replay", "--list"]).contains("Ann").then_some(()));
    let mut replay = bob.run(&["replay"]);
    replay.until("replay", |it| it["state"] == "playing");
    bobs.signal(Signal::SIGTERM);
    let status = replay.exit();
    issue(STATUS, "it succeeds", || assert_ne!(status, 0, "it succeeds"));
}

#[test]
fn a_ring_whose_peer_dies_does_not_call_the_home_busy() {
    let [ann, bob] = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let (_bobs, address) = bob.up(&[]);
    let anns = ann.up(&["--via", &address]);
    let mut ring = ann.run(&["ring", "B1"]);
    ring.until("ring", |it| it["state"] == "ringing");
    drop(anns);
    let status = ring.exit();
    issue(STATUS, "home is in use", || assert_ne!(status, 21, "the home is in use"));
}

#[test]
fn a_name_that_is_not_found_ends_via_with_an_error_event() {
    let (ann, resolver) = (Device::new("Ann"), Preload::of("resolver"));
    let mut command = resolver.under(ann.command(&["via", "down.test"]));
    command.env("HOSTS", &ann.home);
    let mut via = Process::spawn(command);
    assert_ne!(via.exit(), 0);
    issue(STATUS, "no event", || assert!(via.printed("error"), "no event"));
}

#[test]
fn words_of_a_name_ring_its_bearer_in_any_order() {
    let [ann, mary] = enrolled([("Ann", "A1", ""), ("Mary Jane Watson", "M1", "")]);
    let (_marys, address) = mary.up(&[]);
    let _anns = ann.up(&["--via", &address]);
    let news = ann.run(&["ring", "Watson, Mary Jane"]).until("ring", |it| it["state"] != "looking");
    issue("A ring by name can go wrong", "nobody is rung", || {
        assert_eq!(news["state"], "ringing", "nobody is rung");
    });
}

#[test]
fn a_card_from_a_partial_roster_waits_for_nobody_on_a_former_channel() {
    let (header, rows) = ("name,callsign,channels,rights\n", "Bo,B1,SAR,\nCy,C1,MED,\n");
    let office = Office::new(&format!("{header}Bo,B1,MED,\nCy,C1,MED,\n"));
    office.enrol(format!("{header}{rows}"));
    office.enrol(format!("{header}Ann,A1,MED,orders\n"));
    let [ann, cy] = ["A1", "C1"].map(|it| office.member(it));
    let (mut anns, address) = ann.up(&[]);
    let (mut cys, _) = cy.up(&["--via", &address]);
    anns.until("view", |it| it["members"][1].is_string());
    ann.ask(&["order", "Evacuate", "--to", "MED"]);
    cys.next("order");
    cy.ask(&["acknowledge"]);
    let count =
        anns.until("order_count", |it| it["acknowledged"] == it["listed"] && it["listed"] != 0);
    issue("A count can stay short", "not complete", || {
        assert_eq!(count["complete"], true, "not complete")
    });
}
