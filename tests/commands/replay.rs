//! Playing a transmission again, and saying it again.

use nix::sys::signal::Signal;
use serde_json::json;

use crate::sound::{TUNE, peer, recorded_notes, save_tune, save_tunes};
use crate::support::{Device, Process, eventually};

#[test]
fn what_was_missed_is_told_to_both_ends_and_can_be_said_again_and_played_again() {
    let [ann, bob, cy] = ["Ann", "Bob", "Cy"].map(Device::new);
    let tune = ann.home.with_file_name("in.wav");
    save_tune(&tune);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let ticket = anns.ticket();
    let [mut bobs, mut cys] = [&bob, &cy].map(|device| {
        let mut process = Process::spawn(peer(device, &["join", &ticket, "--speaker", "out.wav"]));
        process.next("view");
        process
    });
    eventually(|| {
        (ann.ask(&["status"])["calls"][0]["listeners"].as_array()?.len() == 2).then_some(())
    });
    anns.view_of(&["Ann", "Bob", "Cy"]);
    bob.run(&["replay"]).fails(3, "not_possible");

    cys.signal(Signal::SIGSTOP);
    anns.view_of(&["Ann", "Bob"]);
    ann.ask(&["say", tune.to_str().unwrap()]);
    let missed = anns.next("not_heard");
    assert_eq!(missed["missed_by"].as_array().unwrap().len(), 1, "{missed}");
    assert_eq!(missed["missed_by"][0]["name"], "Cy");
    cys.signal(Signal::SIGCONT);
    let told = cys.next("missed_talk");
    assert_eq!(
        (&told["name"], &told["times"], &told["seconds"]),
        (&json!("Ann"), &json!(1), &json!(3))
    );
    // Nothing that was said reaches it by itself.
    assert_eq!(cy.ask(&["replay", "--list"])["transmissions"], json!([]));

    let listed = bob.ask(&["replay", "--list"])["transmissions"][0].clone();
    assert!(
        listed["name"] == "Ann" && (2.0..2.6).contains(&listed["seconds"].as_f64().unwrap()),
        "{listed}"
    );
    assert_eq!(bob.ask(&["replay", &listed["number"].to_string()])["state"], "played");
    eventually(|| (recorded_notes(&bob) == TUNE.repeat(2)).then_some(()));

    let mut again = bob.run(&["replay"]);
    bobs.until("replay", |it| it["state"] == "played");
    bobs.until("replay", |it| it["state"] == "playing");
    assert_eq!(ann.ask(&["replay", "--say-again"])["state"], "said");
    again.until("replay", |it| it["state"] == "interrupted");
    again.fails(3, "not_possible");
    eventually(|| (recorded_notes(&cy) == TUNE).then_some(()));
}

#[test]
fn what_is_said_again_goes_ahead_of_a_recorded_message_which_then_goes_on() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let [short, long] = ["short.wav", "long.wav"].map(|it| ann.home.with_file_name(it));
    save_tune(&short);
    save_tunes(&long, 25);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let _bobs = Process::spawn(peer(&bob, &["join", &anns.ticket(), "--speaker", "out.wav"]));
    anns.view_of(&["Ann", "Bob"]);
    ann.ask(&["say", short.to_str().unwrap()]);
    let number = ann.ask(&["replay", "--list"])["transmissions"][0]["number"].to_string();

    let mut message = ann.run(&["say", long.to_str().unwrap()]);
    message.until("message", |it| it["state"] == "playing");
    assert_eq!(ann.ask(&["replay", "--say-again", &number])["state"], "said");
    message.until("message", |it| it["state"] == "waiting");
    message.until("message", |it| it["state"] == "playing");
}

#[test]
fn a_recorder_sounds_an_alert_and_its_acknowledgement_does_not_count() {
    let [ann, log, bob] = ["Ann", "Log", "Bob"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut recorder = Process::spawn(peer(&log, &["join", &ticket, "--speaker", "out.wav"]));
    let mut bobs = bob.join(&ticket);
    ann.ask(&["alert"]);
    recorder.next("alert");
    eventually(|| crate::sound::recorded(&log).iter().any(|sample| *sample > 3_000).then_some(()));
    log.ask(&["acknowledge"]);
    bobs.next("alert");
    anns.next("hearing");
    bob.ask(&["acknowledge"]);
    assert_eq!(anns.until("alert", |it| it["state"] == "acknowledged")["by"]["name"], "Bob");
    assert_eq!(
        ann.ask(&["status"])["calls"][0]["alerts"][0]["answered_by"].as_array().unwrap().len(),
        1
    );
}

#[test]
fn a_replay_with_nothing_to_play_it_on_is_refused() {
    let [ann, bob, log] = ["Ann", "Bob", "Log"].map(Device::new);
    let (_anns, ticket) = ann.call(&[]);
    let _peers = [(&bob, &[][..]), (&log, &["--record", "talk"])]
        .map(|(it, more)| (it, Process::spawn(peer(it, &[&["join", &ticket], more].concat()))));
    for device in [&bob, &log] {
        eventually(|| {
            let listed = device.words(&["replay", "--list", "--json"]);
            listed.contains("Ann").then_some(())
        });
        device.run(&["replay"]).fails(25, "no_sound");
    }
}
