//! One alert in several calls.

use std::fs;

use nix::sys::signal::Signal;

use super::kept::{pair, seats};
use super::{alert, state};
use crate::support::{Device, Process, call_of, enrolled, eventually};

/// Somebody whose call `ann` joins as well.
fn elsewhere(ann: &Device) -> (Device, Process) {
    let cy = Device::new("Cy");
    let (cys, ticket) = cy.call(&["--call", "LOG"]);
    ann.ask(&["join", "--add", &ticket]);
    (cy, cys)
}

fn deliver_an_alert(ann: &Device) {
    ann.ask(&["alert"]);
    eventually(|| (state(ann, "alerts")[0]["got"] == 1).then_some(()));
    // Its write takes the receipt to the disk too.
    ann.ask(&["text", "help"]);
}

#[test]
fn an_alert_that_was_delivered_before_a_hang_up_and_a_restart_alarms_no_new_call() {
    let ([ann, _bob], [anns, _bobs]) = pair();
    deliver_an_alert(&ann);
    ann.ask(&["leave"]);
    drop(anns);
    let _anns = ann.up(&[]);
    let (cy, mut cys) = elsewhere(&ann);
    ann.ask(&["text", "good morning"]);
    cys.next("text");
    assert_eq!(state(&cy, "alerts"), [""; 0]);
}

#[test]
fn an_alert_that_has_stood_through_a_restart_follows_its_sender_out_of_its_call() {
    let ([ann, _bob], [anns, _bobs]) = pair();
    deliver_an_alert(&ann);
    drop(anns);
    let (mut anns, _) = ann.up(&[]);
    anns.phase("live");
    ann.ask(&["leave"]);
    alert(&mut elsewhere(&ann).1, "raised");
}

#[test]
fn a_cancelled_alert_that_an_old_disk_has_taken_elsewhere_ends_there_once_it_meets_the_cancel() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    deliver_an_alert(&ann);
    let file = ann.home.join("calls/notes");
    let old = fs::read(&file).unwrap();
    ann.ask(&["alert", "--cancel"]);
    alert(&mut bobs, "cancelled");
    drop(anns);
    fs::write(file, old).unwrap();
    bobs.signal(Signal::SIGSTOP);
    let _anns = ann.up(&[]);
    let (_cy, mut cys) = elsewhere(&ann);
    alert(&mut cys, "raised");
    bobs.signal(Signal::SIGCONT);
    alert(&mut cys, "cancelled");
    assert!([ann, bob].iter().all(|it| !it.words(&["status"]).contains("ALERT")));
}

#[test]
fn an_alert_does_not_stay_with_somebody_who_is_hanging_up_on_a_frozen_call() {
    let devices = ["Ann", "Dee", "Eve"].map(Device::new);
    let ([mut anns, dees, eves], ann, bob) = (call_of(&devices), &devices[0], Device::new("Bob"));
    let _bobs = bob.up(&[]);
    bob.ask(&["join", &ann.invite(&[])]);
    seats(&mut anns, 4);
    let (_cy, mut cys) = elsewhere(ann);
    drop((dees, eves));
    anns.phase("cut_off");
    bob.ask(&["leave"]);
    ann.ask(&["alert", "Ann's call"]);
    alert(&mut cys, "raised");
}

#[test]
fn an_alert_is_raised_again_wherever_it_has_gone() {
    let ([ann, _bob], [mut anns, mut bobs]) = pair();
    let (cy, mut cys) = elsewhere(&ann);
    bobs.signal(Signal::SIGSTOP);
    ann.ask(&["alert", "OPS"]);
    alert(&mut cys, "raised");
    cy.ask(&["acknowledge"]);
    alert(&mut anns, "acknowledged");
    bobs.signal(Signal::SIGCONT);
    alert(&mut bobs, "raised");
    // Sooner, it would be the same alert.
    std::thread::sleep(std::time::Duration::from_secs(1));
    ann.ask(&["alert", "OPS"]);
    alert(&mut cys, "raised");
}

#[test]
fn a_cancel_spares_a_separate_alert_whose_place_a_copy_has_taken() {
    let ([ann, _bob], [_anns, bobs]) = pair();
    let (cy, mut cys) = elsewhere(&ann);
    cys.hears(&["Ann"]);
    ann.ask(&["alert", "LOG", "--text", "man in the water"]);
    drop(bobs);
    ann.ask(&["alert", "OPS", "--text", "flat tyre"]);
    (0..2).for_each(|_| drop(alert(&mut cys, "raised")));
    ann.ask(&["alert", "OPS", "--cancel"]);
    assert_eq!(alert(&mut cys, "raised")["text"], "man in the water");
    ann.ask(&["text", "still here", "--call", "LOG"]);
    cys.next("text");
    assert_eq!(state(&cy, "alerts").len(), 1);
    ann.ask(&["alert", "--cancel"]);
    alert(&mut cys, "cancelled");
}

/// Waits until it is live in both channels, with so many alerts standing in OPS and in LOG.
fn comes_to_show(device: &Device, [ops, log]: [usize; 2]) {
    eventually(|| {
        let status = device.ask(&["status"]);
        let count = |name: &str| {
            let mut calls = status["calls"].as_array()?.iter();
            let call = calls.find(|it| it["call_name"] == name && it["phase"] == "live")?;
            Some(call["alerts"].as_array()?.len())
        };
        ([count("OPS")?, count("LOG")?] == [ops, log]).then_some(())
    });
}

fn open_both(ann: &Device) -> (Process, String) {
    let up = ann.up(&[]);
    for channel in ["OPS", "LOG"] {
        ann.ask(&["join", channel, "--open", "--add"]);
    }
    comes_to_show(ann, [0, 0]);
    up
}

#[test]
fn a_cancel_ends_every_copy_at_a_latecomer_who_never_had_an_earlier_alert() {
    let [ann, bob] = enrolled([("Ann", "A-1", "OPS LOG"), ("Bob", "B-2", "OPS LOG")]);
    let (_anns, address) = open_both(&ann);
    ann.ask(&["alert", "OPS"]);
    ann.ask(&["alert", "--cancel"]);
    ann.ask(&["alert", "OPS"]);
    let _bobs = bob.up(&["--via", &address]);
    comes_to_show(&bob, [1, 1]);
    ann.ask(&["leave", "OPS"]);
    ann.ask(&["alert", "--cancel"]);
    comes_to_show(&bob, [0, 0]);
}

/// Bob comes after a copy of Ann's alert in OPS has taken the place of a separate one in LOG.
fn latecomer() -> ([Device; 3], [Process; 3]) {
    let [ann, bob, cy] =
        enrolled([("Ann", "A-1", "OPS LOG"), ("Bob", "B-2", "OPS LOG"), ("Cy", "C-3", "LOG")]);
    let (mut anns, address) = open_both(&ann);
    let (mut cys, _) = cy.up(&["--via", &address]);
    seats(&mut cys, 2);
    cy.ask(&["text", "here"]);
    anns.next("text");
    ann.ask(&["alert", "LOG"]);
    ann.ask(&["alert", "OPS"]);
    let (bobs, _) = bob.up(&["--via", &address]);
    comes_to_show(&bob, [1, 1]);
    ([ann, bob, cy], [anns, bobs, cys])
}

#[test]
fn a_cancel_spares_a_separate_alert_at_a_latecomer_who_has_only_the_copy() {
    let ([ann, bob, _cy], _peers) = latecomer();
    ann.ask(&["alert", "OPS", "--cancel"]);
    comes_to_show(&bob, [0, 1]);
}

#[test]
fn a_cancel_of_two_alerts_ends_the_one_in_a_call_that_its_sender_has_left() {
    let ([ann, bob, _cy], [_anns, mut bobs, _cys]) = latecomer();
    ann.ask(&["leave", "LOG"]);
    ann.ask(&["alert", "--cancel"]);
    alert(&mut bobs, "cancelled");
    let status = bob.words(&["status"]);
    assert!(!status.contains("ALERT"), "it stands");
}

#[test]
fn a_cancel_of_its_copy_ends_an_alert_that_was_raised_twice() {
    let ([ann, _bob], [_anns, bobs]) = pair();
    let (_cy, mut cys) = elsewhere(&ann);
    cys.hears(&["Ann"]);
    ann.ask(&["alert", "OPS"]);
    drop(bobs);
    // Sooner, it would be the same alert.
    std::thread::sleep(std::time::Duration::from_secs(1));
    ann.ask(&["alert", "OPS"]);
    alert(&mut cys, "raised");
    ann.ask(&["alert", "LOG", "--cancel"]);
    assert!(!ann.words(&["status"]).contains("ALERT"));
}

#[test]
fn two_alerts_that_nothing_puts_in_order_become_one_which_is_acknowledged_afresh() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    ann.ask(&["alert"]);
    alert(&mut bobs, "raised");
    bob.ask(&["acknowledge"]);
    bobs.signal(Signal::SIGSTOP);
    drop(anns);
    fs::remove_file(ann.home.join("calls/notes")).unwrap();
    let anns = ann.up(&[]);
    ann.ask(&["alert"]);
    drop(anns);
    let _anns = ann.up(&[]);
    bobs.signal(Signal::SIGCONT);
    // Her second alert, and then the one that stands for both.
    (0..2).for_each(|_| _ = alert(&mut bobs, "raised"));
    eventually(|| [&ann, &bob].iter().all(|it| state(it, "alerts").len() == 1).then_some(()));
    assert_eq!(state(&bob, "alerts")[0]["answered"], false);
}

#[test]
fn a_plain_alert_does_not_bear_the_words_of_one_that_was_left_in_another_call() {
    let ([ann, _bob], [anns, _bobs]) = pair();
    ann.ask(&["alert", "--text", "snake bite"]);
    deliver_an_alert(&ann);
    assert_eq!(state(&ann, "alerts")[0]["text"], "snake bite");
    ann.ask(&["leave"]);
    drop(anns);
    let _anns = ann.up(&[]);
    let (_cy, mut cys) = elsewhere(&ann);
    ann.ask(&["alert", "--call", "LOG"]);
    assert_eq!(alert(&mut cys, "raised").get("text"), None);
}

#[test]
fn a_cancel_that_names_one_call_spares_a_separate_alert_in_one_that_was_left() {
    let ([ann, bob], [_anns, _bobs]) = pair();
    deliver_an_alert(&ann);
    let (cy, mut cys) = elsewhere(&ann);
    // Once somebody has answered, neither alert goes to the other call.
    let is_answered = |call: usize| {
        let status = ann.ask(&["status"]);
        (status["calls"][call]["alerts"][0]["answered_by"][0].is_object()).then_some(())
    };
    bob.ask(&["acknowledge"]);
    ann.ask(&["text", "--call", "LOG", "here"]);
    cys.next("text");
    ann.ask(&["alert", "--call", "LOG"]);
    alert(&mut cys, "raised");
    cy.ask(&["acknowledge"]);
    (0..2).for_each(|call| eventually(|| is_answered(call)));
    ann.ask(&["leave", "OPS"]);
    ann.ask(&["alert", "--cancel", "--call", "LOG"]);
    assert!(ann.words(&["status"]).contains("ALERT"));
}

#[test]
fn two_roll_calls_that_nothing_puts_in_order_become_one() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    ann.ask(&["roll-call"]);
    bobs.next("roll_call");
    bobs.signal(Signal::SIGSTOP);
    drop(anns);
    fs::remove_file(ann.home.join("calls/notes")).unwrap();
    let anns = ann.up(&[]);
    ann.ask(&["roll-call"]);
    drop(anns);
    let _anns = ann.up(&[]);
    bobs.signal(Signal::SIGCONT);
    // Her second roll call, and then the one that stands for both.
    (0..2).for_each(|_| _ = bobs.until("roll_call", |it| it["state"] == "called"));
    eventually(|| [&ann, &bob].iter().all(|it| state(it, "roll_calls").len() == 1).then_some(()));
}
