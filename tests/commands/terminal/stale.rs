//! Keys that come late, or in a bunch, open no microphone.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::json;

use super::Window;
use crate::page::{Page, scene};
use crate::support::enrolled;

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn the_key_to_mute_does_not_open_what_a_sleep_has_muted() {
    let mut window = Window::open("");
    window.open_microphone();
    window.shows("Open microphone");
    window.bobs.signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(3));
    window.types("o");
    window.bobs.signal(Signal::SIGCONT);
    window.shows("The button changed as you typed");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_text_whose_first_keys_come_in_a_bunch_is_sent_whole() {
    let mut window = Window::open("");
    window.types("tal");
    window.shows("Text to Ann's call");
    window.types("l ok\r");
    assert_eq!(window.anns.next("text")["text"], "all ok");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn an_alert_that_follows_other_keys_in_a_stall_is_raised() {
    let mut window = Window::open("");
    window.shows("e: alert");
    window.bobs.signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(3));
    window.types("uyey");
    window.bobs.signal(Signal::SIGCONT);
    assert_eq!(window.anns.next("alert")["name"], "Bob");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn either_call_for_help_counts_at_the_end_of_a_short_stall() {
    for keys in ["uyey", "eyuy", "ouy"] {
        let mut window = Window::open("");
        window.shows("e: alert");
        window.bobs.signal(Signal::SIGSTOP);
        sleep(Duration::from_secs(1));
        window.types(keys);
        window.bobs.signal(Signal::SIGCONT);
        assert_eq!(window.anns.next("alert")["name"], "Bob", "{keys}");
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn no_stray_key_keeps_the_microphone_from_being_muted() {
    let mut window = Window::open("");
    window.open_microphone();
    window.types("co");
    window.anns.hears(&[]);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_text_that_is_begun_behind_a_sheet_is_sent_and_not_taken_as_keys() {
    let mut window = Window::open("");
    window.types("s");
    window.shows("Safety code");
    for key in ["t", "o", "k", "\r"] {
        sleep(Duration::from_millis(200));
        window.types(key);
    }
    assert_eq!(window.anns.next("text")["text"], "ok");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn calls_for_help_that_a_hung_link_has_bunched_are_no_paste() {
    let mut window = Window::open("");
    window.shows("e: alert");
    window.types("uyey");
    assert_eq!(window.anns.next("alert")["name"], "Bob");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn an_alert_that_a_text_follows_in_a_stall_is_raised() {
    let mut window = Window::open("");
    window.shows("e: alert");
    window.bobs.signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(1));
    window.types("eythelp");
    window.bobs.signal(Signal::SIGCONT);
    assert_eq!(window.anns.next("alert")["name"], "Bob");
    window.types("\r");
    assert_eq!(window.anns.next("text")["text"], "help");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn an_alert_is_raised_whatever_covers_the_screen() {
    let mut window = Window::open("");
    window.shows("e: alert");
    window.types("i");
    sleep(Duration::from_secs(1));
    window.types("ey");
    assert_eq!(window.anns.next("alert")["name"], "Bob");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn an_alert_in_a_stall_counts_after_a_text_and_after_the_space_bar() {
    for keys in ["thelp\rey", "   eythelp"] {
        let mut window = Window::open("");
        window.shows("e: alert");
        window.bobs.signal(Signal::SIGSTOP);
        sleep(Duration::from_secs(1));
        window.types(keys);
        window.bobs.signal(Signal::SIGCONT);
        assert_eq!(window.anns.next("alert")["name"], "Bob", "{keys}");
        window.types("\r");
        assert_eq!(window.anns.next("text")["text"], "help", "{keys}");
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_cancel_that_is_typed_as_the_ring_is_answered_mutes() {
    let devices = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let (anns, address) = devices[0].up(&[]);
    let mut window = Window::run("", devices, anns, &["up", "--no-discovery", "--via", &address]);
    window.shows("Standing by");
    window.types("c");
    sleep(Duration::from_millis(500));
    window.types("A1\r");
    window.anns.until("ring", |ring| ring["state"] == "ringing");
    let ring = scene(&mut Page::of(&window.devices[1]).watch(), |it| !it["ring"].is_null());
    window.shows(&format!("d{}", ring["ring"]["id"]));
    window.devices[0].ask(&["answer"]);
    window.shows("Open microphone.");
    window.types(&format!("d{}", ring["ring"]["id"]));
    window.shows("Muted");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn the_rest_of_an_escape_sequence_that_a_link_has_split_is_no_command() {
    // A lost focus, and F1.
    for rest in ["[O", "OP"] {
        let mut window = Window::open("");
        window.shows("e: alert");
        sleep(Duration::from_secs(2));
        window.types("\x1b");
        sleep(Duration::from_millis(100));
        window.types(rest);
        sleep(Duration::from_secs(1));
        window.types("ey");
        window.anns.next("alert");
        assert_eq!(window.devices[0].ask(&["status"])["calls"][0]["speakers"], json!([]), "{rest}");
    }
}
