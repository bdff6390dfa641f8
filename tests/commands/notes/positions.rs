//! What becomes of an alert's position, and of its marker on a map.

use std::net::UdpSocket;

use serde_json::json;

use super::alert;
use super::kept::pair;
use crate::page::Page;
use crate::support::{Device, PATIENCE};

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
