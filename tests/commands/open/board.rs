//! Rows that count wrongly, and a watch that does not stop.

use std::io::{Read, Write};
use std::net::TcpStream;

use muster_known::issue;
use nix::sys::signal::Signal;

use super::{SOON, within};
use crate::board::{first, post};
use crate::sound::peer;
use crate::support::{Device, PATIENCE, Process, enrolled};

const MISCOUNTS: &str = "The board can miscount";

#[test]
fn a_recorder_that_waits_by_itself_is_nobody() {
    let (post, [recorder]) = (post(2), enrolled([("Ann", "A1", "MED")]));
    let (_post, address) = post.up(&[]);
    let _recorder = Process::spawn(peer(&recorder, &["up", "--via", &address, "--record", "talk"]));
    let is_counted = within(PATIENCE, || first(&post, |_| true)["present"] == 1);
    issue(MISCOUNTS, "one is present", || assert!(!is_counted, "one is present"));
}

#[test]
fn guests_are_counted_though_one_of_them_is_the_most_senior() {
    let (post, [ann], gus) = (post(2), enrolled([("Ann", "A1", "MED")]), Device::new("Gus"));
    let (mut anns, _) = ann.up(&[]);
    ann.ask(&["join", "MED", "--open"]);
    let mut guest = gus.join(&ann.invite(&["MED"]));
    anns.view_of(&["Ann", "Gus"]);
    anns.signal(Signal::SIGINT);
    guest.view_of(&["Gus"]);
    anns.exit();

    let (_post, address) = post.up(&[]);
    let guests = gus.ask(&["status"])["listen"].take();
    let _anns = ann.up(&["--via", &address, "--via", guests.as_str().unwrap()]);
    guest.view_of(&["Gus", "Ann"]);
    let is_overlooked = within(PATIENCE, || first(&post, |it| it["present"] == 2)["guests"] == 0);
    issue(MISCOUNTS, "no guest", || assert!(!is_overlooked, "no guest"));
}

#[test]
fn a_scrape_does_not_begin_a_watch_that_was_stopped() {
    let post = post(2);
    let _post = post.up(&[]);
    let mut server = post.run(&["board", "--metrics", "127.0.0.1:0"]);
    let url = server.next("metrics")["address"].take();
    post.ask(&["board"]);
    post.ask(&["board", "--stop"]);
    let mut stream = TcpStream::connect(url.as_str().unwrap().split('/').nth(2).unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_end(&mut Vec::new()).unwrap();
    let is_new = post.ask(&["board"])["is_new"].as_bool().unwrap();
    issue("A scrape undoes a stop", "it watches", || assert!(is_new, "it watches again"));
}

#[test]
fn those_who_wait_beside_a_call_that_is_cut_off_are_present() {
    let roster =
        [("Ann", "A1", "MED"), ("Bo", "B1", "MED"), ("Cy", "C1", "MED"), ("Di", "D1", "MED")];
    let (post, [ann, bo, cy, di]) = (post(4), enrolled(roster));
    let (_post, address) = post.up(&[]);
    let [(mut anns, _), (mut bos, call)] = [&ann, &bo].map(|it| it.up(&["--via", &address]));
    for process in [&mut anns, &mut bos] {
        process.until("view", |it| it["members"][1].is_string());
    }
    drop(anns);
    bos.phase("cut_off");
    // One at a time, so that they open no call of their own.
    let _waiting = [&cy, &di].map(|device| {
        let (mut process, _) = device.up(&["--via", &address, "--via", &call]);
        process.until("refused", |it| it["reason"] == "cut_off");
        process
    });
    first(&post, |it| it["present"] != 0);
    let are_present = within(SOON, || first(&post, |_| true)["present"] == 3);
    issue(MISCOUNTS, "not three", || assert!(are_present, "not three"));
}
