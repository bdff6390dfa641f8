//! The board, from the command line and for Prometheus.

use std::io::{Read, Write};
use std::net::TcpStream;

use muster_node::{Home, Person};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::{Device, authority, enrolled, eventually};

/// Waits until the first row passes the `test`, and gives that.
pub fn first(post: &Device, test: impl Fn(&Value) -> bool) -> Value {
    eventually(|| Some(post.ask(&["board"])["teams"][0].take()).filter(&test))
}

/// A card that may watch, and has no channel. MED has so many `cards`.
pub fn post(cards: usize) -> Device {
    let (post, name) = (Device::new("Post"), "Post".parse().unwrap());
    let card =
        authority().card(&Person { name, callsign: "P1".parse().unwrap(), channels: vec![] }, 0);
    let roster =
        [("Ann", "A1", "MED"), ("Bo", "B1", "MED"), ("Cy", "C1", "MED"), ("Di", "D1", "MED")];
    let teams = crate::support::teams(&roster[..cards]);
    Home::enrol(&post.home, &authority().warrant(card, "watch".parse().unwrap(), &teams)).unwrap();
    post
}

#[test]
fn a_revoked_device_that_keeps_its_seat_is_not_present() {
    let (post, team) = (post(2), enrolled([("Ann", "A1", "MED"), ("Bo", "B1", "MED")]));
    let (_post, address) = post.up(&[]);
    let _peers = team.each_ref().map(|it| it.up(&["--via", &address]).0);
    first(&post, |it| it["state"] == "good" && it["present"] == 2);
    let lost = Home::peek_card(&team[1].home).unwrap().unwrap();
    for device in [&post, &team[0]] {
        device.ask(&["notice", &authority().revoke(lost.credential()).text()]);
    }
    first(&post, |it| it["state"] != "good" && it["present"] == 1);
}

#[test]
fn a_post_with_no_seat_sees_who_is_missing_and_takes_no_silence_for_good_news() {
    let post = post(3);
    let (_post, address) = post.up(&[]);
    let team =
        [("Ann", "A1"), ("Bo", "B1"), ("Cy", "C1")].map(|it| Device::enrolled(it.0, it.1, "MED"));
    let [ann, bo, cy] = team.each_ref().map(|it| it.up(&["--via", &address]).0);
    assert!(team[0].run(&["board"]).fails(3, "not_possible").contains("right `watch`"));
    post.run(&["order", "Go"]).fails(3, "not_possible");

    first(&post, |it| it["state"] == "good" && it["present"] == 3);
    eventually(|| (team[1].ask(&["status"])["watched_by"] == json!(["Post (P1)"])).then_some(()));
    assert_eq!(team[1].ask(&["status"])["calls"][0]["members"].as_array().unwrap().len(), 3);
    drop(cy);
    let row = first(&post, |it| {
        it["state"] == "missing"
            && it["missing"][0]["name"].as_str().is_some_and(|it| it.contains("Cy"))
    });
    assert_eq!([&row["present"], &row["expected"]], [2, 3]);

    let mut server = post.run(&["board", "--metrics", "127.0.0.1:0"]);
    let url = server.next("metrics")["address"].as_str().unwrap().to_owned();
    let scrape = || {
        let (mut stream, mut text) =
            (TcpStream::connect(url.split('/').nth(2).unwrap()).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut text).unwrap();
        text
    };
    eventually(|| scrape().contains("\nmuster_team_present{channel=\"MED\"} 2\n").then_some(()));

    [&ann, &bo].into_iter().for_each(|it| it.signal(Signal::SIGSTOP));
    first(&post, |it| it["state"] == "silent");
    let text = scrape();
    assert!(
        text.contains("\"silent\"} 1") && !text.contains("present{") && text.ends_with("# EOF\n")
    );
    [&ann, &bo].into_iter().for_each(|it| it.signal(Signal::SIGCONT));
    first(&post, |it| it["state"] == "missing");

    let guest = Device::new("Gus");
    let _guest = guest.start(&["join", &team[0].invite(&["MED"])]);
    first(&post, |it| it["guests"] == 1);

    drop(server);
    assert_eq!(post.ask(&["board", "--stop"])["event"], "stopped_watching");
    eventually(|| (team[1].ask(&["status"])["watched_by"] == json!([])).then_some(()));
}

/// Waits until MED's row names so many alerts.
fn has_alerts(post: &Device, count: usize) -> Value {
    first(post, |it| it["channel"] == "MED" && it["alert_count"] == count)
}

#[test]
fn an_alert_outlasts_its_sender_and_the_watcher_s_restart_until_it_is_cleared() {
    let (post, [ann]) = (post(2), enrolled([("Ann", "A1", "MED")]));
    let (watcher, address) = post.up(&[]);
    let (sender, _) = ann.up(&["--via", &address]);
    first(&post, |it| it["state"] == "alone");
    let _alert = ann.run(&["alert", "--text", "Trapped"]);
    has_alerts(&post, 1);
    drop(sender);
    eventually(|| post.home.join("board").exists().then_some(()));
    drop(watcher);

    let (watcher, _) = post.up(&[]);
    let row = first(&post, |_| true);
    assert_eq!([&row["state"], &row["alerts"][0]["text"]], ["alert", "Trapped"]);
    assert_eq!(post.ask(&["board", "--clear", "MED"])["count"], 1);
    drop(watcher);

    // Its sender comes back with it, and then raises another.
    let (_watcher, address) = post.up(&[]);
    let _sender = ann.up(&["--via", &address]);
    assert_eq!(first(&post, |it| it["present"] == 1)["state"], "alone");
    post.run(&["board", "--clear", "MED"]).fails(3, "not_possible");
    let _alert = ann.run(&["alert", "--text", "Still trapped"]);
    assert_eq!(has_alerts(&post, 1)["alerts"][0]["text"], "Still trapped");
}

#[test]
fn a_cancel_reaches_the_board_after_its_sender_has_left_the_channel() {
    let (post, [ann]) = (post(2), enrolled([("Ann", "A1", "MED")]));
    let (_post, address) = post.up(&[]);
    let _sender = ann.up(&["--via", &address]);
    first(&post, |it| it["state"] == "alone");
    let _alert = ann.run(&["alert", "--text", "Trapped"]);
    has_alerts(&post, 1);
    ann.ask(&["leave", "MED"]);
    assert_eq!(first(&post, |it| it["present"] == 0)["state"], "alert");
    let _cancel = ann.run(&["alert", "--cancel"]);
    has_alerts(&post, 0);
}
