//! Handsets whose processes do not run.

use std::fs;

use muster_known::issue;
use serde_json::{Value, json};

use super::{SOON, within};
use crate::page::Page;
use crate::sound::peer;
use crate::support::{Device, Process, enrolled};

const AWAY: &str = "Handsets can stay away";

/// The laptop's reply.
fn add_handset(laptop: &Device) -> Value {
    let mut socket = Page::of(laptop).open("settings");
    socket.send(json!({"add_handset": "Hal"}).to_string().into()).unwrap();
    let read = || serde_json::from_slice::<Value>(&socket.read().unwrap().into_data()).unwrap();
    std::iter::repeat_with(read).find(|it| it["state"].is_null()).unwrap()
}

fn has_child(process: &Process) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", process.child.id())).unwrap().flatten();
    threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).any(|it| !it.is_empty())
}

#[test]
fn handsets_come_back_with_a_laptop_that_joins_after_a_crash() {
    let [laptop] = enrolled([("Ann", "A1", "MED")]);
    let mut first = Process::spawn(peer(&laptop, &["up", "--no-discovery"]));
    first.next("started");
    assert!(add_handset(&laptop)["pairing"].is_object() && has_child(&first));
    drop(first);
    let mut second = Process::spawn(peer(&laptop, &["join", "MED", "--no-discovery"]));
    second.next("started");
    issue(AWAY, "none runs", || assert!(within(SOON, || has_child(&second)), "none runs"));
}

#[test]
fn a_laptop_that_carries_by_its_environment_can_add_a_handset() {
    let [laptop] = enrolled([("Ann", "A1", "MED")]);
    let mut command = peer(&laptop, &["up", "--no-discovery"]);
    command.env("MUSTER_CARRY", "1");
    let mut process = Process::spawn(command);
    process.next("started");
    let reply = add_handset(&laptop);
    issue(AWAY, "no codes", || assert!(reply["pairing"].is_object(), "no codes: {reply}"));
}
