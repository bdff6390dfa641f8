//! Each kind of bad input has its own message and exit status, and loses nothing.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;

use muster_node::Random;

use crate::support::{Device, call_of};

#[test]
fn a_damaged_ticket_is_refused_before_anything_starts() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (_caller, ticket) = ann.call(&[]);
    let cut_short = &ticket[..ticket.len() - 3];
    assert!(bob.start(&["join", cut_short]).fails(10, "damaged_ticket").contains("damaged"));
    assert!(bob.start(&["join", "hello"]).fails(10, "damaged_ticket").contains("not a ticket"));
    assert!(!bob.home.exists());
}

#[test]
fn a_cancelled_ticket_is_refused_and_the_next_one_works() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (_caller, old) = ann.call(&[]);
    let new = ann.invite(&["--cancel"]);
    bob.start(&["join", &old]).fails(11, "cancelled");
    bob.join(&new).hears(&["Ann"]);
}

#[test]
fn a_join_that_fails_leaves_the_saved_calls_saved() {
    let devices = ["Ann", "Bob"].map(Device::new);
    drop(call_of(&devices));
    let cy = Device::new("Cy");
    let (_caller, cancelled) = cy.call(&[]);
    cy.invite(&["--cancel"]);
    devices[0].start(&["join", &cancelled]).fails(11, "cancelled");
    let _bob = devices[1].start(&["join"]);
    devices[0].start(&["join"]).hears(&["Bob"]);
}

#[test]
fn a_joiner_gives_up_when_nobody_answers() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (caller, ticket) = ann.call(&[]);
    // Stopped rather than killed, so that its port cannot pass to another test.
    caller.signal(nix::sys::signal::Signal::SIGSTOP);
    bob.start(&["join", &ticket]).fails(12, "unreachable");
    assert!(ann.run(&["status"]).fails(22, "no_peer").contains("does not answer"));
}

#[test]
fn a_port_in_use_is_named() {
    let taken = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    let message =
        Device::new("Ann").start(&["call", "--listen", &address]).fails(20, "port_in_use");
    assert!(message.contains(&address));
}

#[test]
fn a_second_process_on_one_home_leaves_the_first_alone() {
    let ann = Device::new("Ann");
    let (_caller, ticket) = ann.call(&[]);
    ann.start(&["call"]).fails(21, "home_in_use");
    ann.start(&["join", &ticket]).fails(21, "home_in_use");
    assert_eq!(ann.ask(&["status"])["calls"][0]["phase"], "live");
}

#[test]
fn commands_need_a_running_peer() {
    let ann = Device::new("Ann");
    for command in ["status", "invite", "vote", "leave", "regroup", "events"] {
        ann.run(&[command]).fails(22, "no_peer");
    }
    let output = ann.command(&["expel", "Bob"]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("no peer is running"));
    assert!(!ann.home.exists());
}

#[test]
fn commands_that_make_no_sense_say_why() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let _peers = call_of(&devices);
    let refusal = |args: &[&str]| devices[0].run(args).fails(3, "not_possible");
    assert!(refusal(&["expel", "Zed"]).contains("no member is named"));
    assert!(refusal(&["expel", "Bob"]).contains("a call of two"));
    assert!(refusal(&["vote", "yes"]).contains("no vote is open"));
    assert!(refusal(&["leave", "--call", "West"]).contains("no call is named"));
}

#[test]
fn a_name_that_could_steer_a_terminal_is_refused() {
    let output = Device::new("\u{1b}[2J").peer(&["call"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8(output.stderr).unwrap().contains("control character"));
}

#[test]
fn a_deep_and_public_home_still_has_a_private_socket() {
    let mut ann = Device::new("Ann");
    ann.home.push("deep ".repeat(40));
    fs::create_dir_all(&ann.home).unwrap();
    let _caller = ann.call(&[]);
    assert_eq!(ann.ask(&["status"])["name"], "Ann");
    assert_eq!(fs::metadata(ann.home.join("run")).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn junk_packets_change_nothing() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, _bob] = call_of(&devices);
    let before = devices[0].ask(&["status"]);
    let (stranger, mut random) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), Random::from_seed([3; 32]));
    for length in 0..1_500 {
        let junk: [u8; 1_500] = random.bytes();
        stranger.send_to(&junk[..length], before["listen"].as_str().unwrap()).unwrap();
    }
    ann.hears(&["Bob"]);
    assert_eq!(devices[0].ask(&["status"])["calls"][0]["number"], before["calls"][0]["number"]);
}
