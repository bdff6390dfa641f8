//! Homes that are moved, and homes that are copied.

use std::fs;
use std::process::Command;

use muster_node::Home;
use nix::sys::signal::Signal;

use crate::support::{Device, Process, call_of};

/// Another device, whose home `command` makes of that of `original`.
fn made_by(command: &[&str], original: &Device) -> Device {
    let device = Device::new(original.name);
    let mut program = Command::new(command[0]);
    assert!(
        program
            .args(&command[1..])
            .args([&original.home, &device.home])
            .status()
            .unwrap()
            .success()
    );
    device
}

fn is_told_and_goes_nowhere(peer: &mut Process) {
    peer.until("refused", |refused| refused["reason"] == "cut_off");
    assert!(!peer.printed("moved"));
}

#[test]
fn a_home_keeps_its_place_when_it_is_renamed_and_no_copy_has_it() {
    let ann = Device::new("Ann");
    let place_of = |device: &Device| Home::open(&device.home).unwrap().place();
    let place = place_of(&ann);
    let [copy, linked] = ["-a", "-al"].map(|how| made_by(&["cp", how], &ann));
    assert!(place_of(&ann).is(&place));
    let renamed = made_by(&["mv"], &ann);
    assert_eq!([&renamed, &copy, &linked].map(|it| place_of(it).is(&place)), [true, false, false]);

    // A folder that is made again may get the same inode.
    std::thread::sleep(std::time::Duration::from_millis(20));
    fs::remove_dir_all(&renamed.home).unwrap();
    assert!(!place_of(&renamed).is(&place));
}

#[test]
fn a_copy_gets_no_seat_beside_its_paused_original_until_one_regroup() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, bob] = call_of(&devices);
    bob.signal(Signal::SIGSTOP);
    let spare = made_by(&["cp", "-a"], &devices[1]);
    let mut copy = spare.start(&["join"]);
    [&mut ann, &mut copy].into_iter().for_each(is_told_and_goes_nowhere);
    assert!(!copy.printed("view"));

    devices[0].ask(&["regroup"]);
    copy.next("regroup_offered");
    let _talk = spare.run(&["talk"]);
    copy.next("moved");
    copy.hears(&["Ann"]);
}

#[test]
fn a_call_of_two_comes_back_unasked_each_time_that_one_restarts() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, mut bob] = call_of(&devices);
    for _ in 0..3 {
        drop(bob);
        bob = devices[1].start(&["join"]);
        assert_eq!(bob.next("moved")["successor"], ann.next("moved")["successor"]);
        bob.hears(&["Ann"]);
    }
}

#[test]
fn a_call_comes_back_after_a_blackout_in_homes_that_were_renamed() {
    let devices = ["Ann", "Bob"].map(Device::new);
    drop(call_of(&devices));
    let renamed = devices.each_ref().map(|device| made_by(&["mv"], device));
    let [mut ann, mut bob] = renamed.each_ref().map(|device| device.start(&["join"]));
    ann.hears(&["Bob"]);
    bob.hears(&["Ann"]);
}

#[test]
fn copies_of_every_home_do_not_pass_for_a_blackout() {
    let devices = ["Ann", "Bob"].map(Device::new);
    drop(call_of(&devices));
    let copies = devices.each_ref().map(|device| made_by(&["cp", "-a"], device));
    let mut peers = copies.each_ref().map(|device| device.start(&["join"]));
    peers.iter_mut().for_each(is_told_and_goes_nowhere);
}

#[test]
fn one_copy_among_three_comes_back_unasked_after_a_blackout() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    drop(call_of(&devices));
    let spare = made_by(&["cp", "-a"], &devices[2]);
    let [_ann, _bob, mut copy] = [&devices[0], &devices[1], &spare].map(|it| it.start(&["join"]));
    assert_ne!(copy.next("view")["number"].as_u64().unwrap(), 1);
    copy.hears(&["Ann", "Bob"]);
}
