//! What was confirmed or shown outlasts a stop and a crash, and a disk that refuses it fails the command.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, eventually};

/// Ann, who has every right, and Bo. Both are on MED.
pub fn team() -> [Device; 2] {
    let [office, ann, bo] = ["office", "Ann", "Bo"].map(Device::new);
    let file = |name| office.home.with_file_name(name).display().to_string();
    let rows = "name,callsign,channels,rights\nAnn,A1,MED,orders watch deputy\nBo,B1,MED,\n";
    fs::write(file("roster"), rows).unwrap();
    office.ask(&["org", "create", "Relief"]);
    office.ask(&["org", "enrol", "--roster", &file("roster"), "--out", &file("cards")]);
    ann.ask(&["init", &file("cards/A1.card")]);
    bo.ask(&["init", &file("cards/B1.card")]);
    [ann, bo]
}

fn count(sender: &Device) -> Value {
    sender.ask(&["order"])["orders"][0]["count"].take()
}

#[test]
fn a_count_that_was_shown_outlasts_a_stop_and_a_kill() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let [ann, bo] = team();
        let (mut anns, address) = ann.up(&[]);
        let (mut bos, _) = bo.up(&["--via", &address]);
        anns.until("view", |view| view["members"][1].is_string());
        let _order = ann.run(&["order", "Evacuate"]);
        bos.next("order");
        bo.ask(&["acknowledge"]);
        anns.until("order_count", |it| it["complete"] == true);
        anns.signal(signal);
        eventually(|| (ann.run(&["status"]).exit() != 0).then_some(()));
        drop((anns, bos));
        let _anns = ann.up(&[]);
        assert_eq!(count(&ann)["complete"], true, "after {signal}");
    }
}

#[test]
fn no_kind_of_command_succeeds_on_a_disk_that_refuses_what_it_did() {
    let commands: [&[&str]; 6] = [
        &["board"],
        &["board", "--stop"],
        &["order", "Evacuate"],
        &["text", "Hello"],
        &["alert"],
        &["assign", "SAR", "B1"],
    ];
    for command in commands {
        let [ann, _] = team();
        let disk = BadDisk::at(&ann.home.join("calls"));
        let mut anns = Process::spawn(disk.under(ann.peer(&["up"])));
        anns.next("started");
        ann.ask(&["join", "MED", "--open"]);
        disk.begin(Fault::Full);
        let message = ann.run(command).fails(23, "bad_home");
        assert!(message.contains("No space left"), "{command:?}: {message}");
        anns.until("unsaved", |it| it["cause"].is_string());
    }
}

#[test]
fn the_board_is_shown_and_fails_for_as_long_as_its_watch_is_not_saved() {
    let [ann, _] = team();
    let disk = BadDisk::at(&ann.home.join("calls"));
    let mut anns = Process::spawn(disk.under(ann.peer(&["up"])));
    anns.next("started");
    disk.begin(Fault::Full);
    for _ in 0..2 {
        let mut board = ann.run(&["board"]);
        board.fails(23, "bad_home");
        assert!(board.printed("board"));
    }
}

#[test]
fn a_watch_is_stopped_on_a_device_that_never_had_one() {
    let [ann, _] = team();
    let _anns = ann.up(&[]);
    assert_eq!(ann.ask(&["board", "--stop"])["event"], "stopped_watching");
}

#[test]
fn a_new_card_deletes_no_order_that_nobody_else_has_unasked() {
    let [ann, bo] = team();
    let (mut anns, _) = ann.up(&[]);
    ann.ask(&["order", "Evacuate"]);
    assert_eq!(ann.ask(&["status"])["unsent"]["orders"], 1);
    let stop = |process: &mut Process| {
        process.signal(Signal::SIGINT);
        assert_eq!(process.exit(), 0);
    };
    stop(&mut anns);
    let card = bo.home.join("card").display().to_string();
    assert!(ann.run(&["init", "--replace", &card]).fails(3, "not_possible").contains("orders"));

    let (mut bos, address) = bo.up(&[]);
    let (mut anns, _) = ann.up(&["--via", &address]);
    bos.next("order");
    eventually(|| (ann.ask(&["status"])["unsent"]["orders"] == 0).then_some(()));
    stop(&mut anns);
    ann.ask(&["init", "--replace", &card]);
}
