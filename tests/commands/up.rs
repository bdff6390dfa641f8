//! `up`, and the commands that reach it.

use nix::sys::signal::Signal;
use serde_json::json;

use crate::support::Device;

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

    anns.hears(&[]);
    let talk = ben.run(&["talk"]);
    anns.hears(&["Ben"]);
    talk.signal(Signal::SIGKILL);
    up.until("microphone", |event| event["open"] == false);
    anns.hears(&[]);
}
