//! What people do in a call.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use nix::sys::signal::Signal;
use serde_json::json;

use crate::support::{Device, Process, call_of, eventually};

#[test]
fn two_people_talk_and_hang_up() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (mut caller, ticket) = ann.call(&[]);
    let mut joiner = bob.start(&["join", &ticket]);
    assert_eq!(caller.view_of(&["Ann", "Bob"]), joiner.view_of(&["Ann", "Bob"]));
    caller.hears(&["Bob"]);
    joiner.hears(&["Ann"]);

    let call = &ann.ask(&["status"])["calls"][0];
    assert_eq!((&call["phase"], &call["in_touch"]), (&json!("live"), &call["members"]));
    assert!(call["speakers"][0]["frames"].as_u64().unwrap() > 0);
    assert!(bob.words(&["status"]).contains("In touch with 2 of 2"));

    let mut events = ann.run(&["events"]);
    events.view_of(&["Ann", "Bob"]);
    joiner.signal(Signal::SIGINT);
    assert_eq!(joiner.next("ended")["how"], "left");
    assert_eq!(joiner.exit(), 0);
    events.view_of(&["Ann"]);
    assert_eq!(ann.ask(&["leave"])["how"], "left");
    assert_eq!((caller.exit(), events.exit()), (0, 0));
    ann.start(&["join"]).fails(3, "not_possible");
}

#[test]
fn a_ticket_is_found_in_a_pasted_message_and_works_over_ipv6() {
    let [ann, bob, cy] = ["Ann", "Bob", "Cy"].map(Device::new);
    let (mut caller, ticket) = ann.call(&["--listen", "[::1]:0"]);
    let (start, end) = ticket.split_at(40);
    let _bob = bob.start(&["join", "here:", &start.to_uppercase(), end, "bye", "--listen", "::1"]);
    caller.view_of(&["Ann", "Bob"]);

    let mut command = cy.peer(&["join", "-", "--listen", "::1"]);
    command.stdin(Stdio::piped());
    let mut joiner = Process::spawn(command);
    write!(joiner.child.stdin.take().unwrap(), "\u{feff}> “{start}\r\n> {end}”\r\n").unwrap();
    joiner.hears(&["Ann", "Bob"]);
}

#[test]
fn an_expelled_device_is_shut_out_and_the_ticket_replaced() {
    let devices = ["Ann", "Bob", "Eve"].map(Device::new);
    let [mut ann, mut bob, mut eve] = call_of(&devices);
    let old_ticket = devices[0].invite(&[]);
    assert_eq!(devices[0].ask(&["expel", "eve"])["mine"], true);
    devices[0].run(&["vote", "no"]).fails(3, "not_possible");
    bob.next("poll");
    assert_eq!(devices[1].ask(&["vote"])["polls"][0]["name"], "Eve");
    devices[1].ask(&["vote", "yes"]);
    eve.fails(15, "barred");
    ann.view_of(&["Ann", "Bob"]);
    let new_ticket = ann.ticket();

    devices[2].start(&["join", &new_ticket]).fails(15, "barred");
    let cy = Device::new("Cy");
    cy.start(&["join", &old_ticket]).fails(11, "cancelled");
    cy.join(&new_ticket).hears(&["Ann", "Bob"]);
}

#[test]
fn a_refused_ticket_to_a_successor_fails_though_the_device_has_saved_the_call() {
    let devices = ["Ann", "Bob", "Eve"].map(Device::new);
    let [mut ann, bob, eve] = call_of(&devices);
    drop((bob, eve));
    ann.phase("cut_off");
    devices[0].ask(&["regroup"]);
    ann.view_of(&["Ann"]);
    devices[0].ask(&["expel", "eve"]);
    ann.next("view");
    let ticket = devices[0].invite(&[]);
    devices[2].start(&["join", &ticket]).fails(15, "barred");
    devices[1].start(&["join", &ticket]).view_of(&["Ann", "Bob"]);
}

#[test]
fn a_call_that_asks_admits_only_on_a_yes() {
    let [ann, bob, eve] = ["Ann", "Bob", "Eve"].map(Device::new);
    let (mut caller, ticket) = ann.call(&["--ask"]);
    let mut unwanted = eve.start(&["join", &ticket]);
    caller.until("poll", |poll| poll["name"] == "Eve");
    let mut wanted = bob.start(&["join", &ticket]);
    caller.until("poll", |poll| poll["name"] == "Bob");

    assert!(ann.run(&["vote", "yes"]).fails(3, "not_possible").contains("several votes"));
    ann.ask(&["vote", "no", "Eve"]);
    unwanted.fails(16, "denied");
    ann.ask(&["vote", "yes", "Bob"]);
    wanted.hears(&["Ann"]);
}

#[test]
fn namesakes_are_told_apart() {
    let devices = ["Sam", "Sam"].map(Device::new);
    let (mut first, ticket) = devices[0].call(&[]);
    let view = devices[1].start(&["join", &ticket]).next("view");
    assert_ne!(view["members"][0], view["members"][1]);
    assert_eq!(first.until("view", |mine| mine["number"] == view["number"]), view);
    assert!(devices[0].run(&["expel", "Sam"]).fails(3, "not_possible").contains("more than one"));
}

#[test]
fn a_cut_off_call_refuses_newcomers_until_it_regroups() {
    let devices = ["Ann", "Bob", "Cy", "Di"].map(Device::new);
    let [mut ann, mut bob, cy, di] = call_of(&devices);
    devices[0].run(&["regroup"]).fails(3, "not_possible");
    let ticket = devices[0].invite(&[]);
    drop((cy, di));
    ann.phase("cut_off");
    bob.phase("cut_off");
    let newcomer = Device::new("Ed");
    let mut ed = newcomer.start(&["join", &ticket]);
    assert_eq!(ed.next("refused")["reason"], "cut_off");

    let successor = &devices[0].ask(&["regroup"])["successor"];
    assert_eq!(&bob.next("regroup_offered")["successor"], successor);
    assert_eq!(&devices[1].ask(&["regroup"])["successor"], successor);
    ed.hears(&["Ann", "Bob"]);
}

#[test]
fn one_peer_is_in_several_calls() {
    let [ann, bob, cy] = ["Ann", "Bob", "Cy"].map(Device::new);
    let (_north, north) = ann.call(&["--call", "North"]);
    let mut dispatcher = bob.join(&north);
    let south = bob.ask(&["call", "--add", "--call", "South"]);
    cy.join(south["ticket"].as_str().unwrap()).hears(&["Bob"]);

    assert!(bob.run(&["invite"]).fails(3, "not_possible").contains("--call"));
    bob.ask(&["leave", "--call", "north"]);
    assert_eq!(bob.ask(&["status"])["calls"][0]["call_name"], "South");
    assert_eq!(bob.ask(&["join", "--add", &north])["members"], json!(["Ann", "Bob"]));
    dispatcher.next("ended");
    dispatcher.hears(&["Ann"]);
}

#[test]
fn audio_goes_on_when_standard_output_is_closed() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut caller = Process::unread(ann.peer(&["call"]));
    let mut lines = BufReader::new(caller.child.stdout.take().unwrap()).lines();
    let invitation = lines.find(|line| line.as_ref().unwrap().contains("muster join")).unwrap();
    drop(lines);

    let mut joiner = bob.join(&invitation.unwrap());
    joiner.hears(&["Ann"]);
    joiner.hears(&["Ann"]);
    caller.signal(Signal::SIGINT);
    assert_eq!(caller.exit(), 0);
}

#[test]
fn one_answer_is_enough_for_a_newcomer_who_has_tried_again() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (mut anns, ticket) = ann.call(&["--ask"]);
    let first = bob.start(&["join", &ticket]);
    anns.next("poll");
    drop(first);
    let mut bobs = bob.start(&["join", &ticket]);
    anns.next("poll");
    ann.ask(&["vote", "yes"]);
    bobs.view_of(&["Ann", "Bob"]);
}

#[test]
fn a_peer_that_is_hanging_up_takes_no_new_call() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [anns, mut bobs] = crate::support::call_of(&devices);
    drop(anns);
    bobs.signal(Signal::SIGINT);
    bobs.phase("leaving");
    assert_eq!(devices[1].run(&["call", "--add"]).exit(), 22);
    assert_eq!(bobs.exit(), 0);
}

#[test]
fn an_answer_is_never_taken_for_the_other_question_about_one_device() {
    let [ann, bob, cy, max] = ["Ann", "Bob", "Cy", "Max"].map(Device::new);
    let (mut anns, ticket) = ann.call(&["--ask"]);
    let is_asked = |device: &Device, count: usize| {
        eventually(|| (device.ask(&["vote"])["polls"].as_array()?.len() == count).then_some(()));
    };
    let mut seated = Vec::new();
    for (newcomer, voters) in [(&bob, &[&ann][..]), (&cy, &[&ann, &bob]), (&max, &[&ann, &bob])] {
        let mut process = newcomer.start(&["join", &ticket]);
        for voter in voters {
            eventually(|| (voter.run(&["vote", "yes", newcomer.name]).exit() == 0).then_some(()));
        }
        process.next("view");
        seated.push(process);
    }
    anns.view_of(&["Ann", "Bob", "Cy", "Max"]);
    seated[2].signal(Signal::SIGTERM);
    assert_eq!(seated[2].exit(), 0);
    anns.view_of(&["Ann", "Bob", "Cy"]);
    ann.ask(&["expel", "Max"]);
    let mut maxs = max.start(&["join", &ticket]);
    is_asked(&bob, 2);

    for words in [&["vote", "yes"][..], &["vote", "yes", "Max"]] {
        assert!(bob.run(words).fails(3, "not_possible").contains("--to admit or --to expel"));
    }
    assert_eq!(bob.ask(&["vote", "no", "Max", "--to", "admit"])["motion"], "admit");
    let polls = bob.ask(&["vote"])["polls"].as_array().unwrap().clone();
    assert!(polls.iter().all(|it| it["mine"].is_null() == (it["motion"] == "expel")), "{polls:?}");
    bob.ask(&["vote", "yes", "Max", "--to", "expel"]);
    maxs.fails(15, "barred");
}

#[test]
fn a_vote_names_those_whom_it_waits_for_and_does_so_after_a_blackout() {
    let devices = ["Ann", "Bob", "Eve", "Cy", "Di"].map(Device::new);
    let [mut ann, mut bob, eve, cy, di] = call_of(&devices);
    devices[0].ask(&["expel", "eve"]);
    bob.next("poll");
    devices[1].ask(&["vote", "yes"]);
    drop((cy, di));
    let waits = |poll: &serde_json::Value| poll["away"].as_array().unwrap().len() == 2;
    assert_eq!(ann.until("poll", waits)["needed"], 3);
    let words = devices[0].words(&["vote"]);
    assert!(words.contains("3 needed. Out of reach: ") && words.contains("expel again"));
    // Their disks must have the list of three.
    for device in &devices[..3] {
        let members = || device.ask(&["status"])["calls"][0]["members"].as_array().unwrap().len();
        eventually(|| (members() == 3).then_some(()));
    }
    drop((ann, bob, eve));
    for peer in &mut [0, 1, 2].map(|it| devices[it].start(&["join"])) {
        let poll = peer.until("poll", |poll| poll["needed"] == 3);
        assert!(waits(&poll), "{poll}");
    }
}
