//! `up`, and the commands that reach it.

use nix::sys::signal::Signal;
use serde_json::json;

use crate::support::{Device, Process, enrolled, eventually};

#[test]
fn up_takes_over_what_is_typed_and_outlasts_every_call() {
    let (ann, ben) = (Device::new("Ann"), Device::new("Ben"));
    let mut up = ann.start(&["up"]);
    up.next("started");
    assert_eq!(ann.ask(&["status"])["calls"], json!([]));
    assert!(ann.start(&["up"]).fails(21, "home_in_use").contains("up already"));

    let ticket = ann.ask(&["call"])["ticket"].as_str().unwrap().to_owned();
    let mut bens = ben.join(&ticket);
    bens.hears(&["Ann"]);
    ann.ask(&["leave"]);
    bens.view_of(&["Ben"]);

    let (old, new) = (ben.invite(&[]), ben.invite(&["--cancel"]));
    ann.run(&["join", &old]).fails(11, "cancelled");
    assert_eq!(ann.start(&["join", &new]).exit(), 0);
    up.view_of(&["Ben", "Ann"]);

    let recording = ann.home.join("call.wav");
    ann.run(&["join", &new, "--speaker", recording.to_str().unwrap()]).fails(21, "home_in_use");

    up.signal(Signal::SIGTERM);
    assert_eq!(up.exit(), 0);
    bens.view_of(&["Ben"]);
}

#[test]
fn up_goes_back_muted_and_talk_lasts_only_as_long_as_its_command() {
    let (ann, ben) = (Device::new("Ann"), Device::new("Ben"));
    let (mut anns, ticket) = ann.call(&[]);
    drop(ben.join(&ticket));
    let mut up = ben.start(&["up"]);
    up.phase("live");
    up.hears(&["Ann"]);
    assert_eq!(ben.ask(&["status"])["calls"][0]["heard_by"], json!(null));

    // Ann may have heard him before his restart.
    anns.next("moved");
    anns.hears(&[]);
    let talk = ben.run(&["talk"]);
    anns.hears(&["Ben"]);
    talk.signal(Signal::SIGKILL);
    up.until("microphone", |event| event["open"] == false);
    anns.hears(&[]);
}

#[test]
fn up_opens_or_joins_each_channel_muted_and_stays_out_of_one_that_was_left() {
    let [ann, ben] = enrolled([("Ann", "A-1", "MED-1 LOG-1"), ("Ben", "B-2", "MED-1 LOG-1")]);
    let places = || -> Vec<_> {
        let status = ben.ask(&["status"]);
        let channels = status["channels"].as_array().unwrap().iter();
        channels
            .map(|one| format!("{} {}", one["channel"], one["place"]).replace('"', ""))
            .collect()
    };
    let becomes = |wanted: [&str; 2]| eventually(|| (places() == wanted).then_some(()));
    let (mut anns, address) = ann.up(&[]);
    anns.next("refused");
    assert_eq!(ann.ask(&["status"])["channels"][0]["place"], "waiting");
    let (mut bens, _) = ben.up(&["--via", &address]);
    becomes(["LOG-1 in", "MED-1 in"]);

    ann.ask(&["join", "MED-1"]);
    bens.hears(&["Ann"]);
    let calls = ben.ask(&["status"])["calls"].take();
    assert!(calls.as_array().unwrap().iter().all(|call| call["heard_by"].is_null()));
    let talk = ben.run(&["talk", "med-1"]);
    anns.hears(&["Ben"]);
    drop((talk, bens));

    let (mut bens, _) = ben.up(&["--via", &address]);
    bens.hears(&["Ann"]);
    ben.ask(&["leave", "MED-1"]);
    anns.view_of(&["Ann"]);
    bens.signal(Signal::SIGTERM);
    assert_eq!(bens.exit(), 0);

    let (mut bens, _) = ben.up(&["--via", &address]);
    becomes(["LOG-1 in", "MED-1 out"]);
    ben.ask(&["join", "MED-1"]);
    bens.signal(Signal::SIGTERM);
    assert_eq!(bens.exit(), 0);
    let _bens = ben.up(&["--via", &address]);
    becomes(["LOG-1 in", "MED-1 in"]);
}

#[test]
fn a_channel_prints_a_new_ticket_only_to_somebody_who_has_asked_for_one() {
    let [ann, ben] = enrolled([("Ann", "A-1", "MED-1"), ("Ben", "B-2", "MED-1")]);
    let (mut anns, address) = ann.up(&[]);
    ann.ask(&["join", "MED-1", "--open"]);
    anns.view_of(&["Ann"]);
    let (mut bens, _) = ben.up(&["--via", &address]);
    anns.view_of(&["Ann", "Ben"]);
    assert_eq!(ann.invite(&["--cancel", "med-1"]), anns.ticket());
    bens.until("view", |view| view["number"] == 3);
    bens.hears(&["Ann"]);
    bens.hears(&["Ann"]);
    assert!(!bens.printed("ticket"));
}

#[test]
fn up_says_why_its_only_call_has_ended() {
    let (ann, ben) = (Device::new("Ann"), Device::new("Ben"));
    let (_anns, cancelled) = ann.call(&[]);
    ann.invite(&["--cancel"]);
    let mut up = Process::unread(ben.peer(&["up"]));
    eventually(|| (ben.run(&["status"]).exit() == 0).then_some(()));
    ben.run(&["join", &cancelled]).fails(11, "cancelled");
    up.signal(Signal::SIGTERM);
    let said = std::io::read_to_string(up.child.stdout.take().unwrap()).unwrap();
    assert!(said.contains("Not in the call: "), "{said}");
}

#[test]
fn a_join_that_overtakes_a_leave_takes_it_back() {
    for by_ticket in [false, true] {
        let [ann, ben, cy] =
            enrolled([("Ann", "A1", "MED"), ("Ben", "B1", "MED"), ("Cy", "C1", "MED")]);
        let (mut bens, address) = ben.up(&[]);
        ben.ask(&["join", "MED", "--open"]);
        let (cys, _) = cy.up(&["--via", &address]);
        bens.view_of(&["Ben", "Cy"]);
        let (mut anns, _) = ann.up(&["--via", &address]);
        anns.hears(&["Ben"]);
        let way_in = if by_ticket { ben.invite(&[]) } else { "MED".into() };

        [&bens, &cys].iter().for_each(|it| it.signal(Signal::SIGSTOP));
        let mut leave = ann.run(&["leave", "MED"]);
        anns.phase("leaving");
        let mut join = ann.run(&["join", &way_in]);
        eventually(|| (ann.ask(&["status"])["channels"][0]["place"] != "out").then_some(()));
        [&bens, &cys].iter().for_each(|it| it.signal(Signal::SIGCONT));
        assert_eq!(join.exit(), 0);
        // On a busy machine the leave may have run out first.
        assert!([0, 3].contains(&leave.exit()));
        let frames = || ann.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64();
        eventually(|| {
            assert_eq!(ann.ask(&["status"])["channels"][0]["place"], "in");
            frames().filter(|frames| *frames > 200)
        });
    }
}

#[test]
fn a_vote_goes_to_the_call_that_asks_it() {
    let [ann, ben, cy] =
        enrolled([("Ann", "A1", "MED"), ("Ben", "B1", "MED"), ("Cy", "C1", "MED")]);
    let mut bens = ben.start(&["join", "MED", "--open"]);
    let address = bens.next("started")["listen"].as_str().unwrap().to_owned();
    bens.view_of(&["Ben"]);
    let (mut anns, _) = ann.up(&["--via", &address]);
    bens.view_of(&["Ben", "Ann"]);
    let _cys = cy.up(&["--via", &address]);
    bens.view_of(&["Ben", "Ann", "Cy"]);
    ann.ask(&["call"]);
    ben.ask(&["expel", "Cy"]);
    let call = anns.next("poll")["call"].as_str().unwrap().to_owned();
    assert!(ann.words(&["vote"]).contains(&format!("--call {call:.8}")));
    ann.ask(&["vote", "yes"]);
    bens.view_of(&["Ben", "Ann"]);
}

#[test]
fn a_join_beside_up_is_told_why_it_waits_unless_it_opens_the_call() {
    let [ann] = enrolled([("Ann", "A1", "MED")]);
    let mut up = ann.start(&["up"]);
    up.next("refused");
    let mut join = ann.start(&["join", "MED"]);
    let refused = join.next("refused");
    assert_eq!(refused["reason"], "no_call");
    assert!(refused["message"].as_str().unwrap().contains("muster join MED --open"));

    let mut open = ann.run(&["join", "MED", "--open"]);
    assert_eq!((open.exit(), open.printed("refused")), (0, false));
    join.view_of(&["Ann"]);
}

#[test]
fn up_tells_of_a_frozen_call_though_a_join_is_typed_meanwhile() {
    let [ann, ben, cy] =
        enrolled([("Ann", "A1", "MED"), ("Ben", "B1", "MED"), ("Cy", "C1", "MED")]);
    let (mut anns, address) = ann.up(&[]);
    let (bens, _) = ben.up(&["--via", &address]);
    anns.until("view", |view| view["members"][1].is_string());
    drop(bens);
    anns.phase("cut_off");

    // Cy's peer waits a second before it tells of the refusal, and each of these comes sooner.
    let (mut up, _) = cy.up(&["--via", &address]);
    let _joins = [(); 12].map(|()| {
        std::thread::sleep(std::time::Duration::from_millis(300));
        cy.run(&["join", "MED"])
    });
    up.until("refused", |event| event["reason"] == "cut_off");
}

#[test]
fn a_running_peer_takes_the_uplink_that_a_join_states() {
    let ann = Device::enrolled("Ann", "A1", "MED");
    let _anns = ann.up(&[]);
    ann.ask(&["join", "MED", "--open", "--uplink-kbit", "40"]);
    assert!(ann.words(&["report"]).contains("kbit=40"));
}
