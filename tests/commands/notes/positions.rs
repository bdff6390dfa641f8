//! What becomes of an alert's position, and of its marker on a map.

use std::io::Write;
use std::net::{TcpListener, UdpSocket};

use serde_json::json;

use super::alert;
use super::kept::pair;
use crate::page::Page;
use crate::support::{Device, PATIENCE, Preload, Process, call_of};

fn is_told(map: &UdpSocket, kind: &str) {
    let mut event = [0; 2_000];
    map.set_read_timeout(Some(PATIENCE)).unwrap();
    while !String::from_utf8_lossy(&event).contains(kind) {
        map.recv(&mut event).unwrap_or_else(|_| panic!("the map is not told {kind}"));
    }
}

#[test]
fn a_map_that_missed_a_cancel_is_told_after_a_change_of_setting_and_after_a_restart() {
    let (([ann, bob], [_anns, bobs]), map) = (pair(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let misses_all = || {
        map.set_nonblocking(true).unwrap();
        while map.recv(&mut [0]).is_ok() {}
        map.set_nonblocking(false).unwrap();
    };
    bob.ask(&["position", "--cot", &map.local_addr().unwrap().to_string()]);
    ann.ask(&["alert"]);
    is_told(&map, "b-a-o-tbl");
    ann.ask(&["alert", "--cancel"]);
    is_told(&map, "b-a-o-can");
    bob.ask(&["position", "on"]);
    misses_all();
    is_told(&map, "b-a-o-can");
    bob.ask(&["text", "all before this is saved"]);
    drop(bobs);
    misses_all();
    let _bobs = bob.up(&[]);
    is_told(&map, "b-a-o-can");
}

#[test]
fn an_alert_takes_no_position_to_another_call_once_that_is_turned_off() {
    let ([ann, _bob], [_anns, mut bobs]) = pair();
    ann.ask(&["position", "on"]);
    let fix = json!({"note": [null, {"fix": {"latitude": 51.5, "longitude": 0.1, "age": 0}}]});
    let mut page = Page::of(&ann).watch();
    page.send(fix.to_string().into()).unwrap();
    bobs.next("position");
    assert!(ann.ask(&["alert"])["position"].is_object());
    ann.ask(&["position", "off"]);
    ann.ask(&["leave"]);
    let cy = Device::new("Cy");
    let (mut cys, ticket) = cy.call(&[]);
    ann.ask(&["join", &ticket]);
    assert!(alert(&mut cys, "raised")["position"].is_null());
}

#[test]
fn an_alert_bears_the_last_fix_and_its_true_age_though_a_map_is_set_and_clocks_differ() {
    let ([ann, bob], clock) = (["Ann", "Bob"].map(Device::new), Preload::of("clock"));
    let (_anns, ticket) = ann.call(&[]);
    let mut fast = clock.under(bob.peer(&["join", &ticket]));
    fast.env("FAST_CLOCK", "/");
    let (mut bobs, gpsd) = (Process::spawn(fast), TcpListener::bind("127.0.0.1:0").unwrap());
    bobs.hears(&["Ann"]);
    ann.ask(&["position", "on", "--gpsd", &gpsd.local_addr().unwrap().to_string()]);
    let fix = json!({"class": "TPV", "mode": 2, "lat": 51.5, "lon": 0.1});
    let (mut receiver, _) = gpsd.accept().unwrap();
    writeln!(receiver, "{fix}").unwrap();
    bobs.next("position");
    let map = UdpSocket::bind("127.0.0.1:0").unwrap();
    ann.ask(&["position", "--cot", &map.local_addr().unwrap().to_string()]);
    assert!(ann.ask(&["alert"])["position"].is_object(), "the fix is forgotten");
    alert(&mut bobs, "raised");
    let age = super::state(&bob, "alerts")[0]["position"]["age"].as_u64().unwrap();
    assert!(age < 1_800, "it is said to be {age} s old");
}

#[test]
fn a_map_is_not_reminded_of_an_alert_that_has_been_cleared() {
    let devices = ["Post", "Bob", "Cy"].map(Device::new);
    let ([mut posts, _bobs, cys], [post, bob, cy]) = (call_of(&devices), &devices);
    for sender in [cy, bob] {
        sender.ask(&["alert"]);
        alert(&mut posts, "raised");
        post.ask(&["acknowledge"]);
    }
    drop(cys);
    posts.view_of(&["Post", "Bob"]);
    assert_eq!(post.run(&["acknowledge", "--clear"]).exit(), 0);
    let map = UdpSocket::bind("127.0.0.1:0").unwrap();
    map.set_read_timeout(Some(PATIENCE)).unwrap();
    post.ask(&["position", "--cot", &map.local_addr().unwrap().to_string()]);
    for mut event in [[0; 2_000]; 2] {
        map.recv(&mut event).unwrap();
        assert!(String::from_utf8_lossy(&event).contains("Bob"), "it is told of Cy's");
    }
}

#[test]
fn an_alert_stays_where_its_sender_was_last_seen_though_its_reader_restarts() {
    let ([ann, bob], [anns, mut bobs]) = pair();
    ann.ask(&["alert"]);
    alert(&mut bobs, "raised");
    ann.ask(&["position", "on"]);
    let fix = json!({"note": [null, {"fix": {"latitude": 51.5, "longitude": 0.1, "age": 0}}]});
    let mut page = Page::of(&ann).watch();
    page.send(fix.to_string().into()).unwrap();
    bobs.next("position");
    drop(anns);
    bob.ask(&["text", "all before this is saved"]);
    drop(bobs);
    let _bobs = bob.up(&[]);
    assert_eq!(super::state(&bob, "alerts")[0]["position"]["latitude"], 51.5);
}
