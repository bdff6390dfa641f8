//! Alerts, texts and roll calls.

mod copies;
mod kept;
mod positions;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::{Device, Process, call_of, enrolled, eventually};

fn state(device: &Device, field: &str) -> Vec<Value> {
    device.ask(&["status"])["calls"][0][field].as_array().unwrap().clone()
}

fn alert(peer: &mut Process, state: &str) -> Value {
    peer.until("alert", |event| event["state"] == state)
}

#[test]
fn an_alert_outlives_its_senders_crash_and_reaches_a_newcomer_until_it_is_cancelled() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [ann, mut bob, mut cy] = call_of(&devices);
    let raised = devices[0].ask(&["alert"]);
    assert_eq!((&raised["event"], &raised["state"]), (&json!("alert"), &json!("raised")));
    drop(ann);
    let mut ann = devices[0].start(&["join"]);
    for peer in [&mut bob, &mut cy] {
        let heard = alert(peer, "raised");
        assert_eq!((&heard["name"], &heard["device"]), (&json!("Ann"), &raised["device"]));
    }
    ann.phase("live");
    let dee = Device::new("Dee");
    let mut newcomer = dee.start(&["join", &devices[1].invite(&[])]);
    assert_eq!(alert(&mut newcomer, "raised")["name"], "Ann");

    assert_eq!(dee.ask(&["acknowledge"])["state"], "acknowledged");
    let answer = alert(&mut ann, "acknowledged");
    assert_eq!((&answer["name"], &answer["by"]["name"]), (&json!("Ann"), &json!("Dee")));
    dee.run(&["acknowledge"]).fails(3, "not_possible");
    eventually(|| (state(&devices[0], "alerts")[0]["got"] == 3).then_some(()));
    assert!(devices[0].words(&["status"]).contains("Acknowledged by Dee. Delivered to 3 of 3."));
    assert!(dee.words(&["status"]).contains("ALERT from Ann"));

    assert_eq!(devices[0].ask(&["alert", "--cancel"])["state"], "cancelled");
    for peer in [&mut bob, &mut cy, &mut newcomer] {
        alert(peer, "cancelled");
    }
    assert_eq!(state(&dee, "alerts"), [""; 0]);
    devices[0].run(&["alert", "--cancel"]).fails(3, "not_possible");
    let log = eventually(|| Some(devices[1].words(&["log"])).filter(|it| it.contains("cancelled")));
    assert_eq!(log.matches("Ann raised an ALERT").count(), 1, "{log}");
}

#[test]
fn an_urgent_press_raises_an_alert_that_a_member_gets_after_a_dead_spot() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [mut ann, _bob, mut cy] = call_of(&devices);
    cy.signal(Signal::SIGSTOP);
    ann.view_of(&["Ann", "Bob"]);
    let press = devices[0].run(&["talk", "--urgent"]);
    alert(&mut ann, "raised");
    drop(press);
    ann.until("microphone", |event| event["open"] == false);
    ann.next("hearing");
    cy.signal(Signal::SIGCONT);
    assert_eq!(alert(&mut cy, "raised")["name"], "Ann");
    assert_eq!(cy.next("urgent")["late"], true);
    eventually(|| {
        devices[2].words(&["log"]).contains("(earlier) Ann made an URGENT").then_some(())
    });
}

#[test]
fn an_alert_whose_sender_has_gone_stays_through_a_restart_until_it_is_cleared() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [ann, mut bob, mut cy] = call_of(&devices);
    devices[0].ask(&["alert"]);
    eventually(|| (state(&devices[0], "alerts")[0]["got"] == 2).then_some(()));
    drop(cy);
    cy = devices[2].start(&["join"]);
    cy.phase("live");
    devices[2].run(&["acknowledge", "--clear"]).fails(3, "not_possible");
    drop(ann);
    bob.view_of(&["Bob", "Cy"]);
    cy.view_of(&["Bob", "Cy"]);
    devices[2].ask(&["acknowledge"]);
    assert_eq!(state(&devices[2], "alerts")[0]["sender_gone"], true);
    assert_eq!(devices[2].run(&["acknowledge", "--clear"]).exit(), 0);
    assert_eq!((state(&devices[2], "alerts").len(), state(&devices[1], "alerts").len()), (0, 1));
}

#[test]
fn an_alert_of_a_call_that_its_reader_has_left_does_not_say_that_its_sender_is_out() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [_ann, _bob, mut cy] = call_of(&devices);
    devices[0].ask(&["alert"]);
    alert(&mut cy, "raised");
    devices[2].ask(&["call", "--add", "--call", "Other"]);
    devices[2].ask(&["leave", "Ann's call"]);
    eventually(|| devices[2].words(&["status"]).contains("no longer in that call").then_some(()));
    assert!(!devices[2].words(&["status"]).contains("They are out"));
}

#[test]
fn a_text_reaches_those_who_were_seated_and_the_rest_only_if_its_author_says_so() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [ann, mut bob, cy] = call_of(&devices);
    let words = "=1+1 \u{5e9}\u{5dc}\u{5d5}\u{5dd} <b>\n\x1b[2J";
    drop(cy);
    let count = devices[0].ask(&["text", words]);
    assert_eq!(
        (&count["event"], &count["got"], &count["of"]),
        (&json!("delivered"), &json!(1), &json!(2))
    );
    let text = bob.next("text");
    assert_eq!((&text["text"], &text["name"]), (&json!(words), &json!("Ann")));

    // The author is dead when the one who lacks it returns.
    let (dee, eve) = (Device::new("Dee"), Device::new("Eve"));
    let mut newcomer = dee.join(&devices[1].invite(&[]));
    let _eve = eve.join(&devices[1].invite(&[]));
    bob.view_of(&["Ann", "Bob", "Dee", "Eve"]);
    drop(ann);
    let mut cy = devices[2].start(&["join"]);
    assert_eq!(cy.next("text")["text"], words);
    assert_eq!(state(&dee, "texts"), [""; 0]);

    let mut ann = devices[0].start(&["join"]);
    ann.until("delivered", |count| count["got"] == 2);
    // The count may come before the view that names the newcomers.
    let away = || Some(state(&devices[0], "texts")[0]["away"].take()).filter(|it| *it != json!([]));
    assert_eq!(eventually(away), json!(["Dee", "Eve"]));
    assert_eq!(devices[0].ask(&["text", "--again"])["of"], 4);
    assert_eq!(newcomer.next("text")["text"], words);
    assert_eq!(state(&devices[2], "texts").len(), 1);

    let log = eventually(|| Some(devices[1].words(&["log"])).filter(|it| it.contains("wrote")));
    assert!(log.contains("Ann wrote: =1+1") && !log.contains('\x1b'), "{log}");
    assert!(devices[1].words(&["log", "--csv"]).contains("\"'=1+1"));
}

#[test]
fn a_text_past_its_limit_and_a_flood_are_refused_and_the_rest_come_in_order() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [_ann, mut bob] = call_of(&devices);
    let ann = &devices[0];
    assert!(ann.run(&["text", &"\u{e9}".repeat(1_001)]).fails(3, "not_possible").contains("1001"));
    ann.run(&["text", " "]).fails(3, "not_possible");
    let long = |number: usize| format!("{number:03}{}", "\u{1f691}".repeat(997));
    let mut sent = 0;
    let mut refused = loop {
        let mut text = ann.run(&["text", &long(sent)]);
        if text.exit() != 0 {
            break text;
        }
        sent += 1;
        assert!(sent < 50, "no refusal");
    };
    assert!(refused.fails(33, "too_often").contains("wait a few seconds"));
    (0..sent).for_each(|number| assert_eq!(bob.next("text")["text"], long(number)));
    ann.ask(&["alert"]);
    alert(&mut bob, "raised");
}

#[test]
fn a_roll_call_lists_who_has_not_answered_with_callsign_and_last_contact() {
    let devices = enrolled([
        ("Ann", "A-1", "OPS"),
        ("Bob", "B-2", "OPS"),
        ("Cy", "C-3", "OPS"),
        ("Dee", "D-4", "OPS"),
    ]);
    let [mut ann, mut bob, _cy, dee] = call_of(&devices);
    eventually(|| (state(&devices[0], "verified").len() == 4).then_some(()));
    (0..2).for_each(|_| drop(ann.next("hearing")));
    drop(dee);
    ann.view_of(&["Ann", "Bob", "Cy"]);
    assert_eq!(devices[0].ask(&["roll-call"])["state"], "called");
    assert_eq!(bob.next("roll_call")["subject"], "Ann (A-1)");
    devices[1].ask(&["roll-call", "--answer"]);
    assert_eq!(ann.until("roll_call", |it| it["state"] == "answered")["by"]["name"], "Bob");

    let missing = state(&devices[0], "roll_calls")[0]["unanswered"].clone();
    let line = |at: usize| (missing[at]["callsign"].clone(), missing[at]["in_touch"].clone());
    assert_eq!([line(0), line(1)], [(json!("D-4"), json!(false)), (json!("C-3"), json!(true))]);
    let status = devices[0].words(&["status"]);
    assert!(
        status.contains("1 of 3 have answered") && status.contains("Dee (D-4): last contact"),
        "{status}"
    );
    devices[0].ask(&["roll-call", "--end"]);
    bob.until("roll_call", |it| it["state"] == "ended");
}

#[test]
fn a_peer_whose_reader_has_missed_its_last_events_does_not_exit_with_0() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let mut peers = call_of(&devices);
    let (dee, ticket) = (Device::new("Dee"), devices[0].invite(&[]));
    let mut unread = Process::unread(dee.peer(&["join", &ticket, "--json"]));
    peers.iter_mut().for_each(|it| _ = it.view_of(&["Ann", "Bob", "Cy", "Dee"]));
    // Each takes 4,000 bytes, and a pipe holds 65,536.
    for sender in devices.iter().cycle().take(21) {
        sender.ask(&["text", &"🌊".repeat(1_000)]);
    }
    eventually(|| (state(&dee, "texts").len() == 21).then_some(()));
    dee.ask(&["leave"]);
    assert_eq!(unread.exit(), 1);
}
