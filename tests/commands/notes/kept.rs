//! No alert, text or missing person goes with a call, a restart or a disk.

use muster_node::Person;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::{alert, state};
use crate::bad_disk::{BadDisk, Fault};
use crate::page::{Page, scene};
use crate::support::{Device, Process, authority, call_of, enrolled, eventually};

/// Two who are up on one channel.
pub fn pair() -> ([Device; 2], [Process; 2]) {
    let [ann, bob] = enrolled([("Ann", "A-1", "OPS"), ("Bob", "B-2", "OPS")]);
    let (mut anns, address) = ann.up(&[]);
    let (mut bobs, _) = bob.up(&["--via", &address]);
    seats(&mut anns, 2);
    seats(&mut bobs, 2);
    ([ann, bob], [anns, bobs])
}

pub fn seats(peer: &mut Process, members: usize) {
    peer.until("view", |it| it["members"].as_array().unwrap().len() == members);
}

/// Waits for a card on the screens.
fn card(device: &Device, headline: &str) -> Value {
    let find = |scene: &Value| {
        let mut cards = scene["notes"]["cards"].as_array().unwrap().iter();
        cards.find(|it| it["headline"].as_str().unwrap().starts_with(headline)).cloned()
    };
    let mut page = Page::of(device).watch();
    eventually(|| find(&scene(&mut page, |_| true)))
}

#[test]
fn an_alert_and_a_text_outlive_a_rung_call_and_the_alert_follows_its_sender() {
    let [ann, bob] = enrolled([("Ann", "A-1", ""), ("Bob", "B-2", "")]);
    let (mut bobs, address) = bob.up(&[]);
    let (mut anns, _) = ann.up(&["--via", &address]);
    let mut ring = ann.run(&["ring", "B-2"]);
    bobs.next("ring");
    bob.ask(&["answer"]);
    assert_eq!(ring.exit(), 0);
    ann.ask(&["alert"]);
    ann.ask(&["text", "second floor"]);
    bobs.next("text");
    bob.ask(&["leave"]);
    anns.next("ended");
    drop(bobs);
    let _bobs = bob.up(&[]);
    assert_eq!(card(&bob, "Text from Ann")["detail"], "second floor");
    assert!(!card(&bob, "ALERT from Ann")["headline"].to_string().contains(" on "));
    card(&ann, "Your ALERT");
    assert!(bob.words(&["status"]).contains("ALERT from Ann"));
    assert_eq!(bob.ask(&["acknowledge"])["state"], "acknowledged");
    assert_eq!(bob.run(&["acknowledge", "--clear"]).exit(), 0);
    assert!(!bob.words(&["status"]).contains("ALERT"));

    let cy = Device::new("Cy");
    let (mut cys, ticket) = cy.call(&[]);
    ann.ask(&["join", &ticket]);
    alert(&mut cys, "raised");
    ann.ask(&["alert", "--cancel"]);
    assert!(!ann.words(&["status"]).contains("ALERT"));
}

#[test]
fn an_alert_that_is_raised_in_no_call_goes_to_the_first() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (_anns, (mut bobs, ticket)) = (ann.up(&[]), bob.call(&[]));
    assert!(ann.run(&["alert"]).fails(3, "not_possible").contains("nobody has its alert yet"));
    ann.ask(&["join", &ticket]);
    assert_eq!(alert(&mut bobs, "raised")["name"], "Ann");
}

#[test]
fn an_alert_is_on_the_screen_of_a_reader_who_restarts_alone() {
    let ([ann, bob], peers) = pair();
    ann.ask(&["alert"]);
    eventually(|| (state(&ann, "alerts")[0]["got"] == 1).then_some(()));
    drop(peers);
    let _bobs = bob.up(&[]);
    assert_eq!(card(&bob, "ALERT from Ann")["choices"][0]["verb"], "Acknowledge");
}

#[test]
fn an_alert_that_no_person_can_get_in_its_call_goes_to_the_others() {
    let ([ann, _bob], [_anns, bobs]) = pair();
    let cy = Device::new("Cy");
    let (mut cys, ticket) = cy.call(&[]);
    ann.ask(&["join", &ticket]);
    drop(bobs);
    ann.ask(&["alert", "OPS"]);
    assert_eq!(alert(&mut cys, "raised")["name"], "Ann");
}

#[test]
fn a_command_does_not_succeed_because_its_peer_stops_before_the_disk_refuses() {
    let ann = Device::new("Ann");
    drop(ann.call(&[]));
    let disk = BadDisk::at(&ann.home.join("calls"));
    let mut peer = Process::spawn(disk.under(ann.peer(&["call", "--new"])));
    peer.ticket();
    disk.begin(Fault::SlowToSync);
    disk.begin(Fault::NoSync);
    let mut command = ann.run(&["alert"]);
    alert(&mut peer, "raised");
    peer.signal(Signal::SIGINT);
    peer.next("ended");
    disk.end(Fault::SlowToSync);
    command.fails(23, "bad_home");
}

#[test]
fn no_count_is_whole_without_the_dropped_and_the_screens_offer_them_the_text() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [mut ann, _bob, cy] = call_of(&devices);
    ann.hears(&["Bob", "Cy"]);
    drop(cy);
    ann.view_of(&["Ann", "Bob"]);
    let said = devices[0].words(&["text", "bridge closed"]);
    assert!(said.contains(" of 2. Out of touch then: Cy."), "{said}");
    let mut cy = devices[2].start(&["join"]);
    let offer = || card(&devices[0], "Not everybody has your text")["choices"][0]["verb"].clone();
    eventually(|| (offer() == "Send it now").then_some(()));
    assert_eq!(devices[0].ask(&["text", "--again"])["dropped"], json!([]));
    cy.next("text");
}

#[test]
fn a_roll_call_keeps_its_answers_and_its_missing_through_an_exit_and_lists_no_recorder() {
    let roster =
        [("Ann", "A-1", "OPS"), ("Bob", "B-2", "OPS"), ("Cy", "C-3", "OPS"), ("Rec", "R-4", "OPS")];
    let [ann, bob, cy, recorder] = enrolled(roster);
    let (mut anns, address) = ann.up(&[]);
    let [(mut bobs, _), (cys, _)] = [&bob, &cy].map(|it| it.up(&["--via", &address]));
    seats(&mut anns, 3);
    let folder = recorder.home.join("sound");
    let words = [
        "join",
        "OPS",
        "--listen=127.0.0.1:0",
        "--via",
        &address,
        "--record",
        folder.to_str().unwrap(),
    ];
    let records = Process::spawn(recorder.command(&words));
    seats(&mut anns, 4);
    eventually(|| (state(&ann, "verified").len() == 4).then_some(()));
    for (lost, left) in [(records, 3), (cys, 2)] {
        drop(lost);
        seats(&mut anns, left);
    }
    ann.ask(&["roll-call"]);
    bobs.next("roll_call");
    bob.ask(&["roll-call", "--answer"]);
    anns.until("roll_call", |it| it["state"] == "answered");
    anns.signal(Signal::SIGTERM);
    assert_eq!(anns.exit(), 0);
    drop(bobs);
    let _anns = ann.up(&[]);
    let status = eventually(|| Some(ann.words(&["status"])).filter(|it| it.contains("Roll call")));
    assert!(
        status.contains("1 of 2 have answered") && status.contains("Cy (C-3): last contact"),
        "{status}"
    );
}

#[test]
fn a_hang_up_lets_texts_leave_and_names_those_that_cannot() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, mut bob] = call_of(&devices);
    let _commands = [0; 4].map(|_| devices[0].run(&["text", &"x".repeat(1_000)]));
    (0..4).for_each(|_| drop(ann.next("text")));
    ann.signal(Signal::SIGINT);
    ann.next("ended");
    if !ann.printed("unsent") {
        (0..4).for_each(|_| drop(bob.next("text")));
    }

    let ([ann, _bob], [_anns, bobs]) = pair();
    drop(bobs);
    ann.ask(&["text", "handover"]);
    assert!(ann.words(&["leave"]).contains("Nobody else has 1 of your texts yet."));
}

#[test]
fn a_new_card_deletes_no_alert_or_unsent_text_unless_the_person_says_so() {
    let ([ann, _bob], [anns, bobs]) = pair();
    drop(bobs);
    ann.ask(&["alert"]);
    ann.ask(&["text", "handover"]);
    drop(anns);
    let (name, callsign) = ("Cy".parse().unwrap(), "C-3".parse().unwrap());
    let card = authority().card(&Person { name, callsign, channels: Vec::new() }, 0).text();
    let refusal = ann.run(&["init", "--replace", &card]).fails(3, "not_possible");
    assert!(
        refusal.contains("alert still stands") && refusal.contains("1 of your texts"),
        "{refusal}"
    );
    ann.ask(&["init", "--replace", "--discard-notes", &card]);
}

#[test]
fn an_old_id_of_a_call_still_takes_a_text_and_an_alert_after_a_restart_is_new() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    let first = ann.ask(&["alert"]);
    drop(anns);
    let (mut anns, _) = ann.up(&[]);
    assert_ne!(ann.ask(&["alert"])["id"], first["id"]);
    anns.until("view", |it| it["call"] != first["call"] && it["members"][1].is_string());
    ann.ask(&["text", "still here", "--call", first["call"].as_str().unwrap()]);
    bobs.next("text");
    assert_eq!(state(&bob, "texts").len(), 1);
}

#[test]
fn a_position_grows_older_on_the_roll_and_on_an_alert() {
    let ([ann, bob], [mut anns, _bobs]) = pair();
    bob.ask(&["position", "on"]);
    let fix = json!({"note": [null, {"fix": {"latitude": 51.5, "longitude": 0.1, "age": 60}}]});
    let mut page = Page::of(&bob).watch();
    page.send(fix.to_string().into()).unwrap();
    let sent = anns.next("position")["age"].as_u64();
    bob.ask(&["alert"]);
    alert(&mut anns, "raised");
    bob.ask(&["position", "off"]);
    ann.ask(&["roll-call"]);
    eventually(|| {
        let places = [&state(&ann, "roll_calls")[0]["unanswered"][0], &state(&ann, "alerts")[0]];
        places
            .iter()
            .all(|it| it["position"]["age"].as_u64() > sent.map(|age| age + 2))
            .then_some(())
    });
    assert!(ann.words(&["status"]).contains(" s ago"));
}

#[test]
fn a_cancel_on_a_channel_ends_the_same_alert_in_a_rung_call_that_is_over() {
    let ([ann, bob], [_anns, mut bobs]) = pair();
    let mut ring = ann.run(&["ring", "B-2"]);
    bobs.next("ring");
    bob.ask(&["answer"]);
    assert_eq!(ring.exit(), 0);
    ann.ask(&["alert"]);
    (0..2).for_each(|_| drop(alert(&mut bobs, "raised")));
    ann.ask(&["leave"]);
    bobs.next("ended");
    ann.ask(&["alert", "--cancel"]);
    eventually(|| (!bob.words(&["status"]).contains("ALERT")).then_some(()));
    eventually(|| (ann.ask(&["status"])["unsent"]["cancel"] == false).then_some(()));
}

#[test]
fn an_old_acknowledgement_holds_back_no_new_alert_and_a_copy_keeps_its_date() {
    let ([ann, bob], [mut anns, mut bobs]) = pair();
    ann.ask(&["alert"]);
    alert(&mut bobs, "raised");
    bob.ask(&["acknowledge"]);
    alert(&mut anns, "acknowledged");
    ann.ask(&["leave"]);
    ann.run(&["alert"]).fails(3, "not_possible");
    let raised = alert(&mut anns, "raised");
    let cy = Device::new("Cy");
    let (mut cys, ticket) = cy.call(&[]);
    (0..2).for_each(|_| drop(cys.next("hearing")));
    ann.ask(&["join", &ticket]);
    assert_eq!(alert(&mut cys, "raised")["time"], raised["time"]);
}

#[test]
fn an_alert_goes_on_naming_a_reader_who_drops_out_without_acknowledging() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [mut ann, _bob, cy] = call_of(&devices);
    devices[0].ask(&["alert"]);
    let dee = Device::new("Dee");
    let mut dees = dee.join(&devices[0].invite(&[]));
    eventually(|| (state(&devices[0], "alerts")[0]["got"] == 3).then_some(()));
    dees.hears(&["Ann", "Bob", "Cy"]);
    for (lost, left) in [(dees, 3), (cy, 2)] {
        drop(lost);
        eventually(|| (state(&devices[0], "members").len() == left).then_some(()));
    }
    ann.view_of(&["Ann", "Bob"]);
    let missing = state(&devices[0], "alerts")[0]["unanswered"].clone();
    assert_eq!([&missing[0]["name"], &missing[1]["name"]], ["Cy", "Dee"]);
}

#[test]
fn a_hang_up_says_that_an_answer_has_not_left() {
    let ([ann, bob], [mut anns, mut bobs]) = pair();
    ann.ask(&["alert"]);
    ann.ask(&["roll-call"]);
    bobs.next("roll_call");
    bob.ask(&["acknowledge"]);
    alert(&mut anns, "acknowledged");
    eventually(|| (bob.ask(&["status"])["unsent"]["answer"] != true).then_some(()));
    drop(anns);
    bobs.phase("cut_off");
    bob.ask(&["roll-call", "--answer"]);
    assert!(bob.words(&["leave"]).contains("Nobody else has your answer"));
}

#[test]
fn a_text_whose_readers_have_all_dropped_out_is_unsent() {
    let ([ann, _bob], [mut anns, bobs]) = pair();
    drop(bobs);
    anns.phase("cut_off");
    ann.ask(&["regroup"]);
    seats(&mut anns, 1);
    assert_eq!(ann.ask(&["text", "handover"])["of"], 1);
    assert_eq!(ann.ask(&["status"])["unsent"]["texts"], 1);
}

#[test]
fn a_damaged_card_costs_no_note() {
    let ann = Device::enrolled("Ann", "A-1", "OPS");
    let (anns, _) = ann.up(&[]);
    ann.run(&["alert"]).exit();
    drop(anns);
    let card = |device: &Device| std::fs::read_to_string(device.home.join("card")).unwrap();
    let (own, other) = (card(&ann), card(&Device::enrolled("Cy", "C-3", "")));
    std::fs::write(ann.home.join("card"), &own[..own.len() / 2]).unwrap();
    let refusal = ann.run(&["init", "--replace", &other]).fails(3, "not_possible");
    assert!(refusal.contains("alert still stands"), "{refusal}");
    ann.ask(&["init", &own]);
    let _anns = ann.up(&[]);
    assert!(ann.words(&["status"]).contains("ALERT"));
}

#[test]
fn a_newcomers_roll_call_lists_no_recorder_that_had_dropped_out() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let ([mut ann, _bob], [recorder, dee]) = (call_of(&devices), ["Rec", "Dee"].map(Device::new));
    let (ticket, folder) = (devices[0].invite(&[]), recorder.home.with_file_name("sound"));
    let words = ["join", &ticket, "--listen=127.0.0.1:0", "--record", folder.to_str().unwrap()];
    let mut records = Process::spawn(recorder.command(&words));
    records.next("view");
    seats(&mut ann, 3);
    drop(records);
    seats(&mut ann, 2);
    let _dees = dee.join(&ticket);
    dee.ask(&["roll-call"]);
    assert!(state(&dee, "roll_calls")[0]["unanswered"][2].is_null(), "it is listed");
}

#[test]
fn a_hang_up_after_a_restart_says_that_an_answer_has_not_left() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    ann.ask(&["roll-call"]);
    bobs.next("roll_call");
    drop(anns);
    bob.ask(&["roll-call", "--answer"]);
    drop(bobs);
    let _bobs = bob.up(&[]);
    eventually(|| bob.ask(&["status"])["calls"][0].is_object().then_some(()));
    let said = bob.words(&["leave"]);
    assert!(said.contains("Nobody else has your answer"), "it is untold");
}

#[test]
fn a_new_card_leaves_no_roll_call_that_nobody_can_end() {
    let ([ann, _bob], [anns, mut bobs]) = pair();
    ann.ask(&["roll-call"]);
    bobs.next("roll_call");
    drop(anns);
    let card =
        std::fs::read_to_string(Device::enrolled("Cy", "C-3", "").home.join("card")).unwrap();
    let status = ann.run(&["init", "--replace", &card]).exit();
    assert!(status != 0, "it is stranded");
}

#[test]
fn an_urgent_press_that_is_refused_still_raises_its_alert() {
    let ([ann, _bob], [_anns, mut bobs]) = pair();
    assert_ne!(ann.run(&["talk", "--urgent", "a call that has just ended"]).exit(), 0);
    alert(&mut bobs, "raised");
}

#[test]
fn a_cancel_outlives_the_shift_of_its_sender() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    ann.ask(&["alert"]);
    alert(&mut bobs, "raised");
    bob.ask(&["acknowledge"]);
    bobs.signal(Signal::SIGINT);
    bobs.exit();
    ann.ask(&["alert", "--cancel"]);
    drop(anns);
    let card = std::fs::read_to_string(Device::enrolled("Cy", "C-3", "OPS").home.join("card"));
    ann.ask(&["init", "--replace", "--discard-notes", &card.unwrap()]);
    let (_cys, address) = ann.up(&[]);
    alert(&mut bob.up(&["--via", &address]).0, "cancelled");
    assert!(!ann.words(&["status"]).contains("ALERT"));
}

#[test]
fn the_next_shift_hands_on_the_end_of_a_roll_call_that_nobody_was_told_of() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    ann.ask(&["roll-call"]);
    assert_eq!(bobs.next("roll_call")["state"], "called");
    bobs.signal(Signal::SIGINT);
    bobs.exit();
    ann.ask(&["roll-call", "--end"]);
    drop(anns);
    let card = std::fs::read_to_string(Device::enrolled("Cy", "C-3", "OPS").home.join("card"));
    ann.ask(&["init", "--replace", &card.unwrap()]);
    let (_cys, address) = ann.up(&[]);
    assert_eq!(bob.up(&["--via", &address]).0.next("roll_call")["state"], "ended");
}

#[test]
fn a_cancel_after_a_hang_up_says_that_nobody_has_it_until_its_sender_is_back() {
    let ([ann, _bob], [_anns, mut bobs]) = pair();
    ann.ask(&["alert"]);
    eventually(|| (state(&ann, "alerts")[0]["got"] == 1).then_some(()));
    ann.ask(&["leave"]);
    assert!(ann.words(&["alert", "--cancel"]).contains("the cancel of your alert"));
    card(&ann, "Your alert still stands on OPS");
    ann.ask(&["join", "OPS"]);
    alert(&mut bobs, "cancelled");
}
