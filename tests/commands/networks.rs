//! Typed and remembered addresses, and the doctor, on loopback. `checks/networks` has the rest.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::support::{Device, Preload, Process, call_of, enrolled};

fn address(device: &Device) -> String {
    device.ask(&["status"])["listen"].as_str().unwrap().to_owned()
}

fn doctor(device: &Device, args: &[&str]) -> Process {
    let mut command = device.command(&[&["doctor", "--listen", "127.0.0.1:0"], args].concat());
    command.env("ALSA_CONFIG_PATH", "/dev/null");
    Process::spawn(command)
}

#[test]
fn a_ticket_whose_members_have_gone_works_with_a_typed_or_remembered_address() {
    let [ann, bob, cy, di] = ["Ann", "Bob", "Cy", "Di"].map(Device::new);
    let (mut founder, stale) = ann.call(&[]);
    let mut member = bob.join(&stale);
    founder.signal(Signal::SIGINT);
    member.view_of(&["Bob"]);
    founder.exit();

    let mut typed = cy.start(&["join", &stale, "--via", &address(&bob)]);
    typed.view_of(&["Bob", "Cy"]);
    typed.hears(&["Bob"]);
    typed.signal(Signal::SIGINT);
    assert_eq!(typed.exit(), 0);
    let mut remembering = cy.start(&["join", &stale]);
    remembering.view_of(&["Bob", "Cy"]);

    let mut waiting = di.start(&["join", &stale]);
    assert!(waiting.next("refused")["message"].as_str().unwrap().contains("--via"));
    assert_eq!(di.ask(&["via", &address(&cy)])["addresses"], json!([address(&cy)]));
    waiting.view_of(&["Bob", "Cy", "Di"]);
}

#[test]
fn the_doctor_tells_each_path_and_whether_a_ticket_leads_anywhere() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let (call, [ann, bob], guest) = (call_of(&devices), &devices, Device::new("Guest"));
    let mut checked = doctor(ann, &["--no-sound"]);
    let path = checked.next("path");
    assert_eq!(
        json!([path["name"], path["address"], path["relay"]]),
        json!(["Bob", address(bob), null])
    );

    let (ticket, at) = (ann.invite(&[]), address(ann));
    assert_eq!(doctor(&guest, &["--no-sound", "use", &ticket]).exit(), 0);
    assert_eq!(doctor(&guest, &["--no-sound", &at]).exit(), 0);
    doctor(&guest, &[&at]).fails(25, "no_sound");
    doctor(&guest, &[&ticket[..40]]).fails(10, "damaged_ticket");
    // Stopped, they keep their ports from other tests.
    call.iter().for_each(|member| member.signal(Signal::SIGSTOP));
    doctor(&guest, &[&ticket]).fails(12, "unreachable");
    doctor(&guest, &[&at]).fails(12, "unreachable");
    Process::spawn(guest.command(&["doctor", "--listen", &at])).fails(20, "port_in_use");
    assert!(!guest.home.exists(), "the doctor changes nothing");
}

#[test]
fn an_empty_place_in_the_list_of_addresses_names_nobody() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (_anns, address) = ann.up(&[]);
    let start = |list: &str| {
        let mut command = bob.peer(&["up"]);
        command.env("MUSTER_VIA", list);
        Process::spawn(command)
    };
    start("").next("started");
    start(&format!("{address}, ")).next("started");
    assert_eq!(start(",127.0.0.1:0").exit(), 2);
}

/// A resolver that knows only what the test tells it.
struct Hosts(TempDir, Preload);

impl Hosts {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap(), Preload::of("resolver"))
    }

    /// With no `address`, a look-up hangs.
    fn set(&self, name: &str, address: &str) {
        fs::write(self.0.path().join(name), address).unwrap();
    }

    fn spawn(&self, mut command: Command) -> Process {
        command.env("HOSTS", self.0.path());
        Process::spawn(self.1.under(command))
    }
}

#[test]
fn names_that_fail_or_hang_keep_nobody_off_the_air() {
    let ([ann, bob], hosts) =
        (enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED")]), Hosts::new());
    let (mut anns, at) = ann.up(&[]);
    hosts.set("slow.test", "");
    hosts.set("ann.test", "127.0.0.1");
    let via = format!("slow.test,down.test,{}", at.replace("127.0.0.1", "ann.test"));
    let mut bobs = hosts.spawn(bob.peer(&["up", "--via", &via]));
    assert!(bobs.until("looked_up", |it| it["host"] == "down.test")["address"].is_null());
    bobs.until("view", |it| it["members"].as_array().unwrap().len() == 2);
    let _press = bob.run(&["talk"]);
    anns.hears(&["Bob"]);

    let mut doctor = hosts.spawn(bob.command(&["doctor", "--no-sound", "--via", "down.test"]));
    assert_eq!(doctor.next("path")["name"], "Ann");
    doctor.fails(12, "unreachable");
    assert_eq!(hosts.spawn(bob.command(&["via", "down.test"])).exit(), 2);
    bobs.signal(Signal::SIGINT);
    assert_eq!(bobs.exit(), 0);
}

#[test]
fn a_name_is_found_once_it_can_be_and_followed_to_a_new_address() {
    let roster = [("Ann", "A1", "MED"), ("Cat", "C1", "OPS"), ("Bob", "B1", "MED OPS")];
    let ([ann, cat, bob], hosts) = (enrolled(roster), Hosts::new());
    let (_anns, first) = ann.up(&[]);
    let [name, second] = ["hq.test", "127.0.0.2"].map(|host| first.replace("127.0.0.1", host));
    let _cats = cat.up(&["--listen", &second]);
    let mut bobs = hosts.spawn(bob.peer(&["up", "--via", &name]));
    assert!(bobs.next("looked_up")["address"].is_null());
    for (at, who) in [(&first, "Ann"), (&second, "Cat")] {
        hosts.set("hq.test", at.split_once(':').unwrap().0);
        assert_eq!(bobs.next("looked_up")["address"], **at);
        bobs.until("view", |it| it["members"].as_array().unwrap().contains(&json!(who)));
    }
    assert_eq!(hosts.spawn(bob.command(&["via", &name])).next("via")["addresses"], json!([second]));
}

#[test]
fn a_name_leads_to_a_device_at_whichever_of_its_addresses_that_answers() {
    for host in ["[::1]", "127.0.0.3"] {
        let ([ann, bob], hosts) =
            (enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED")]), Hosts::new());
        let listen = format!("{host}:0");
        let (_anns, at) = ann.up(&["--listen", &listen]);
        hosts.set("ann.test", &format!("127.0.0.2 {}", host.trim_matches(['[', ']'])));
        let name = at.replace(host, "ann.test");
        let mut bobs = hosts.spawn(bob.peer(&["up", "--listen", &listen, "--via", &name]));
        bobs.until("view", |it| it["members"].as_array().unwrap().len() == 2);
        assert_eq!(hosts.spawn(bob.command(&["doctor", "--no-sound", &name])).exit(), 0);
    }
}
