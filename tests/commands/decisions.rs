//! What a person decides is confirmed once it is saved, and is about whom they meant.

use std::fs;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, call_of, enrolled, eventually};

/// Starts `device` on a disk that can be made bad, and waits until it is with `members`, in the call of `host`.
fn join_on_a_bad_disk(device: &Device, host: &Device, members: &[&str]) -> (Process, BadDisk) {
    let disk = BadDisk::at(&device.home.join("calls"));
    let mut running = Process::spawn(disk.under(device.peer(&["up"])));
    running.next("started");
    device.ask(&["join", &host.invite(&[])]);
    running.view_of(members);
    (running, disk)
}

#[track_caller]
fn waits_for_the_sync(mut command: Process, disk: &BadDisk) {
    std::thread::sleep(Duration::from_secs(1));
    assert!(command.child.try_wait().unwrap().is_none(), "nothing is saved yet");
    disk.end(Fault::SlowToAppend);
    assert_eq!(command.exit(), 0);
}

#[test]
fn a_vote_to_expel_is_confirmed_only_once_it_is_saved() {
    let (others, dan) = (["Ann", "Bob", "Cat"].map(Device::new), Device::new("Dan"));
    let _others = call_of(&others);
    let (_dans, disk) = join_on_a_bad_disk(&dan, &others[0], &["Ann", "Bob", "Cat", "Dan"]);
    disk.begin(Fault::SlowToAppend);
    let mut expel = dan.run(&["expel", "Cat"]);
    expel.next("poll");
    waits_for_the_sync(expel, &disk);
}

/// The write ahead of the leave's ends well, and the leave's own fails.
#[test]
fn a_leave_that_waits_behind_another_write_is_not_confirmed_by_that_one() {
    let (others, cat) = (["Ann", "Bob"].map(Device::new), Device::new("Cat"));
    let processes = call_of(&others);
    let (_cats, disk) = join_on_a_bad_disk(&cat, &others[0], &["Ann", "Bob", "Cat"]);
    disk.begin(Fault::SlowToAppend);
    cat.run(&["expel", "Bob"]).next("poll");
    drop(processes);
    let mut leave = cat.run(&["leave"]);
    leave.next("ended");
    disk.begin(Fault::Full);
    disk.end(Fault::SlowToAppend);
    assert!(leave.fails(23, "bad_home").contains("cannot save"));
}

#[test]
fn a_signal_s_hang_up_fails_if_the_record_cannot_be_deleted() {
    let ann = Device::new("Ann");
    let mut call = ann.start(&["call"]);
    let id = call.next("ticket")["call"].as_str().unwrap().to_owned();
    // It cannot be deleted as a file, and the record's turn comes after it.
    fs::create_dir(ann.home.join(format!("calls/{id}.damaged"))).unwrap();
    call.signal(Signal::SIGTERM);
    assert!(call.fails(23, "bad_home").contains("a restart would undo"));
}

#[test]
fn a_callsign_names_its_holder_after_a_drop_or_a_hang_up() {
    for signal in [Signal::SIGKILL, Signal::SIGTERM] {
        let devices = enrolled([("Ann", "A1", ""), ("Bob", "B1", ""), ("Cat", "C1", "")]);
        let ([mut anns, _bobs, cats], ann) = (call_of(&devices), &devices[0]);
        eventually(|| ann.ask(&["status"]).to_string().contains("\"C1\"").then_some(()));
        cats.signal(signal);
        anns.view_of(&["Ann", "Bob"]);
        assert_eq!(ann.ask(&["expel", "C1"])["name"], "Cat");
    }
}

#[test]
fn a_revoked_device_says_that_it_cannot_pass_a_notice_on() {
    let office =
        crate::organisation::Office::new("name,callsign,channels\nAnn,A1,\nSam,S2,\nZoe,Z1,\n");
    let [ann, lost] = ["A1", "S2"].map(|callsign| office.member(callsign));
    let [own, other] = ["S2", "Z1"].map(|callsign| office.revoke(callsign));
    let (_call, ticket) = ann.call(&[]);
    let seated = lost.join(&ticket);
    ann.ask(&["notice", &own]);
    eventually(|| (lost.run(&["invite"]).exit() != 0).then_some(()));
    lost.run(&["notice", &other]).fails(40, "revoked");
    drop(seated);
    lost.ask(&["notice", &own]);
    lost.run(&["notice", &other]).fails(40, "revoked");
}
