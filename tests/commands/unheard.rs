//! A speaker is told of words that were lost outside the network, or were played to nobody.

use std::io::Read;
use std::net::UdpSocket;
use std::process::Stdio;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::apart::{apart, blip, system};
use crate::page::{Page, scene};
use crate::sound::{peer, save_tune};
use crate::support::{Device, Process, enrolled, eventually};

/// The first byte of a datagram that carries sound, or word of it.
const SOUND: u8 = muster_node::WIRE_VERSION << 4;

fn person(device: &Device, args: &[&str]) -> Process {
    let mut command = peer(device, args);
    command.env("ALSA_CONFIG_PATH", device.null_sound_card());
    Process::spawn(command)
}

fn until(device: &Device, test: impl Fn(&Value) -> bool) {
    eventually(|| test(&device.ask(&["status"])["calls"][0]).then_some(()));
}

fn hears_more(device: &Device) {
    let frames = |call: &Value| call["speakers"][0]["frames"].as_u64().unwrap_or(0);
    let before = frames(&device.ask(&["status"])["calls"][0]);
    until(device, |call| frames(call) > before + 50);
}

fn stall(process: &Process, millis: u64) {
    process.signal(Signal::SIGSTOP);
    sleep(Duration::from_millis(millis));
    process.signal(Signal::SIGCONT);
}

/// Ann's and Bob's peers, and the command by which she talks to him.
fn talking() -> ([Device; 2], [Process; 3]) {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = person(&ann, &["call"]);
    let mut bobs = Process::spawn(peer(&bob, &["join", &anns.ticket(), "--speaker", "out.wav"]));
    bobs.next("view");
    until(&ann, |call| call["listeners"].as_array().is_some_and(|it| it.len() == 1));
    let talk = ann.run(&["talk"]);
    hears_more(&bob);
    ([ann, bob], [anns, bobs, talk])
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_speaker_whose_peer_stalls_in_a_press_is_told() {
    let ([_ann, bob], [mut anns, _bobs, talk]) = talking();
    stall(&anns, 700);
    hears_more(&bob);
    drop(talk);
    assert_eq!(anns.next("not_heard")["missed_by"][0]["name"], "Bob");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_listener_whose_peer_stalls_for_longer_than_it_can_catch_up_is_named() {
    let ([_ann, bob], [mut anns, bobs, talk]) = talking();
    stall(&bobs, 1_200);
    hears_more(&bob);
    drop(talk);
    assert_eq!(anns.next("not_heard")["missed_by"][0]["name"], "Bob");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_listener_whose_pipe_is_not_read_for_a_while_is_named() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = person(&ann, &["call"]);
    let (mut reader, writer) = std::io::pipe().unwrap();
    let mut command = peer(&bob, &["join", &anns.ticket(), "--speaker", "-", "--rate", "8000"]);
    let _bobs = Process::adopt(command.stdout(writer).stderr(Stdio::null()).spawn().unwrap());
    let (pause, paused) = mpsc::channel();
    thread::spawn(move || {
        while reader.read(&mut [0; 4_096]).is_ok_and(|count| count > 0) {
            paused.try_iter().for_each(sleep);
        }
    });
    until(&ann, |call| call["listeners"].as_array().is_some_and(|it| it.len() == 1));
    let talk = ann.run(&["talk"]);
    hears_more(&bob);
    pause.send(Duration::from_millis(1_600)).unwrap();
    (0..2).for_each(|_| hears_more(&bob));
    drop(talk);
    assert_eq!(anns.next("not_heard")["missed_by"][0]["name"], "Bob");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_press_that_follows_at_once_does_not_hide_who_missed_the_one_before() {
    let ([ann, bob], [mut anns, _bobs, talk]) = talking();
    let cy = Device::new("Cy");
    let mut late = Process::spawn(peer(&cy, &["join", &ann.invite(&[]), "--speaker", "out.wav"]));
    late.next("view");
    hears_more(&cy);
    drop(talk);
    until(&bob, |call| call["last_spoke"]["seconds_ago"] != 0);
    sleep(Duration::from_millis(200));
    let over = ann.run(&["talk"]);
    hears_more(&bob);
    drop(over);
    let number = anns.next("not_heard")["number"].to_string();
    let page = Page::of(&ann);
    let cards = || scene(&mut page.watch(), |_| true)["notes"]["cards"].clone();
    eventually(|| cards().as_array()?.iter().any(|it| it["id"] == number).then_some(()));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn whoever_answers_an_urgent_press_is_told_of_a_listener_who_has_muted_the_channel() {
    let [ann, bob, cy] =
        enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED"), ("Cy", "C1", "MED")]);
    let mut anns = person(&ann, &["join", "MED", "--open", "--no-discovery"]);
    let address = anns.next("started")["listen"].as_str().unwrap().to_owned();
    let [_bobs, mut cys] = [&bob, &cy].map(|device| {
        let mut process = person(device, &["up", "--no-discovery", "--via", &address]);
        process.next("view");
        process
    });
    let counts = |n| until(&cy, |call| call["listeners"].as_array().map(Vec::len) == Some(n));
    counts(2);
    bob.ask(&["listen", "MED", "--mute"]);
    counts(1);
    let _urgent = ann.run(&["talk", "--urgent"]);
    counts(2);
    let answer = cy.run(&["talk"]);
    hears_more(&ann);
    until(&cy, |call| call["heard_by"] == 1);
    drop(answer);
    let missed = cys.next("not_heard")["missed_by"].clone();
    assert!(missed.as_array().unwrap().iter().any(|it| it["name"] == "Bob"), "{missed}");
}

#[test]
fn a_gateways_message_is_said_to_another_only_if_that_one_airs_it() {
    for (more, status) in [(&["--patch"][..], 0), (&[], 12)] {
        let [ann, one, two] = ["Ann", "One", "Two"].map(Device::new);
        let mut deaf = Process::spawn(peer(&ann, &["call"]));
        let (ticket, far) = (deaf.ticket(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let to = far.local_addr().unwrap().to_string();
        let args = ["gateway", &ticket, "--rtp", &to, "--rtp-listen", "127.0.0.1:0"];
        let _gateways = [&one, &two].map(|device| {
            let mut process = Process::spawn(peer(device, &[&args, more].concat()));
            process.next("view");
            process
        });
        until(&one, |call| call["listeners"] != json!([]));
        let tune = one.home.with_file_name("in.wav");
        save_tune(&tune);
        assert_eq!(one.run(&["say", tune.to_str().unwrap()]).exit(), status);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_listener_who_tells_of_an_old_loss_still_counts() {
    apart(|| {
        let ([ann, _bob], _processes) = talking();
        blip();
        // He is asked 11 s into the press.
        sleep(Duration::from_secs(6));
        let (began, mut heard_at) = (Instant::now(), Instant::now());
        while began.elapsed() < Duration::from_secs(7) {
            let asked_at = Instant::now();
            match ann.ask(&["status"])["calls"][0]["heard_by"] == 0 {
                true => assert!(asked_at - heard_at < Duration::from_millis(1_500), "nobody hears"),
                false => heard_at = Instant::now(),
            }
            sleep(Duration::from_millis(50));
        }
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_member_whom_only_others_reach_is_named_though_it_cannot_complain() {
    apart(|| {
        let [ann, bob, cy] = ["Ann", "Bob", "Cy"].map(Device::new);
        let mut anns = Process::spawn(peer(&ann, &["call"]));
        let ticket = anns.ticket();
        let _others = [&bob, &cy].map(|it| {
            let mut process = Process::spawn(peer(it, &["join", &ticket, "--speaker", "out.wav"]));
            process.next("view");
            process
        });
        until(&ann, |call| call["listeners"].as_array().is_some_and(|it| it.len() == 2));
        let listen = cy.ask(&["status"])["listen"].as_str().unwrap().to_owned();
        let port = listen.rsplit(':').next().unwrap();
        let rules = ["dport", "sport"].map(|it| format!("udp {it} {port} @th,64,8 {SOUND} drop;"));
        let hook = "type filter hook input priority 0;";
        system(&format!("nft 'table ip cut {{ chain c {{ {hook} {} }}; }}'", rules.concat()));
        let tune = ann.home.with_file_name("in.wav");
        save_tune(&tune);
        assert_eq!(ann.run(&["say", tune.to_str().unwrap()]).exit(), 0);
        assert_eq!(cy.ask(&["status"])["calls"][0]["speakers"], json!([]));
        let missed = anns.next("not_heard")["missed_by"].clone();
        assert_eq!(Vec::from_iter(missed.as_array().unwrap().iter().map(|it| &it["name"])), ["Cy"]);
    });
}

#[test]
fn status_names_the_lost_by_callsign_until_they_are_cleared() {
    let [ann, bob, cy] =
        enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED"), ("Cy", "C1", "MED")]);
    let (anns, address) = ann.up(&[]);
    let [_bobs, cys] = [&bob, &cy].map(|it| it.up(&["--via", &address]).0);
    until(&ann, |call| call["verified"].as_array().is_some_and(|it| it.len() == 3));
    ann.run(&["roll-call", "--clear"]).fails(3, "not_possible");
    drop(cys);
    until(&ann, |call| call["hearing"]["lost"][0]["listed"] == false);
    let status = ann.words(&["status"]);
    let lines = ["Lost on MED, just now: Cy (C1).", "2 in the call. 1 lost.", " (C1).\n"];
    assert!(lines.iter().all(|it| status.contains(it)), "{status}");
    // A restart keeps who it is, and claims no time for the loss.
    drop(anns);
    let _anns = ann.up(&[]);
    until(&ann, |call| call["phase"] == "live" && call["hearing"]["lost"][0]["listed"] == false);
    let status = ann.words(&["status"]);
    assert!(status.contains("Lost on MED: Cy (C1)."), "{status}");
    assert_eq!(ann.run(&["roll-call", "--clear"]).exit(), 0);
    assert!(!ann.words(&["status"]).to_lowercase().contains("lost"));
}

#[test]
fn nobody_is_lost_who_hung_up_before_a_blackout_that_this_device_missed() {
    let people = [("Ann", "A1"), ("Bob", "B1"), ("Cy", "C1"), ("Dee", "D1")];
    let [ann, bob, cy, dee] = enrolled(people.map(|(name, callsign)| (name, callsign, "MED")));
    let (anns, address) = ann.up(&[]);
    let [bobs, _cys, dees] = [&bob, &cy, &dee].map(|it| it.up(&["--via", &address]).0);
    let has = |count| {
        move |call: &serde_json::Value| call["members"].as_array().map(Vec::len) == Some(count)
    };
    until(&ann, has(4));
    anns.signal(Signal::SIGSTOP);
    until(&bob, has(3));
    assert_eq!(cy.run(&["leave"]).exit(), 0);
    [&bob, &dee].into_iter().for_each(|it| until(it, has(2)));
    let closed = bob.ask(&["status"])["calls"][0]["call"].clone();
    drop((bobs, dees));
    let _running = [&bob, &dee].map(|it| it.up(&[]));
    until(&bob, |call| call["phase"] == "live" && call["call"] != closed);
    anns.signal(Signal::SIGCONT);
    until(&ann, |call| call["call"] != closed && has(3)(call));
    // A loss is shown after 3 s.
    std::thread::sleep(std::time::Duration::from_secs(4));
    let status = ann.words(&["status"]);
    assert!(!status.to_lowercase().contains("lost"), "{status}");
}

#[test]
fn a_count_names_who_lacks_a_text() {
    let [ann, bob, cy] =
        enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED"), ("Cy", "C1", "MED")]);
    let (_anns, address) = ann.up(&[]);
    let [_bobs, cys] = [&bob, &cy].map(|it| it.up(&["--via", &address]).0);
    until(&ann, |call| call["verified"].as_array().is_some_and(|it| it.len() == 3));
    cys.signal(Signal::SIGSTOP);
    let said = ann.words(&["text", "Evacuate"]);
    assert!(said.contains(" of 2. ") && said.contains("Cy (C1)."), "{said}");
}
