//! Each press and each cancel stands once, and in its place.

use std::time::Duration;

use nix::sys::signal::Signal;

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, call_of, eventually};

/// What its log has of alerts and presses, in order.
fn story(device: &Device) -> Vec<String> {
    let log = device.words(&["log", "--json"]);
    let rows = log.lines().map(|it| it.parse::<serde_json::Value>().unwrap());
    let rows = rows.filter(|it| it["event"] == "alert" || it["event"] == "urgent");
    rows.map(|it| it["state"].as_str().unwrap_or("press").into()).collect()
}

fn on_the_form(devices: &[Device], message: &str) -> usize {
    let homes = devices.iter().map(|it| it.home.to_str().unwrap());
    let command = Vec::from_iter(["ics309", "--csv"].into_iter().chain(homes));
    devices[0].words(&command).matches(message).count()
}

fn stop(mut peer: Process) {
    peer.signal(Signal::SIGTERM);
    peer.exit();
}

/// Cy has Ann's alert, and is down while she does `more`. Gives Cy's story once it has the last alert's end.
fn missed(more: impl Fn(&Device, &mut Process)) -> Vec<String> {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let ([_anns, mut bobs, mut cys], [ann, _, cy]) = (call_of(&devices), &devices);
    ann.ask(&["alert"]);
    [&mut bobs, &mut cys].into_iter().for_each(|it| drop(it.next("alert")));
    // Within a second, an alert is given again and not replaced.
    std::thread::sleep(Duration::from_millis(1_100));
    eventually(|| (story(cy) == ["raised"]).then_some(()));
    drop(cys);
    more(ann, &mut bobs);
    let last = bobs.until("alert", |it| it["state"] == "raised")["id"].clone();
    ann.ask(&["alert", "--cancel"]);
    let mut cys = cy.start(&["join"]);
    cys.until("alert", |it| it["id"] == last && it["state"] == "cancelled");
    // Longer than an unheard press waits for its frames.
    (0..4).for_each(|_| drop(cys.next("hearing")));
    stop(cys);
    let story = story(cy);
    let cancels = story.iter().filter(|it| *it == "cancelled").count();
    assert_eq!(on_the_form(&devices, "ALERT cancelled"), cancels, "{story:?}");
    story
}

#[test]
fn one_cancel_of_an_alert_that_was_raised_again_is_one_row() {
    assert_eq!(missed(|ann, _| drop(ann.ask(&["alert"]))), ["raised", "raised", "cancelled"]);
}

#[test]
fn two_cancels_that_were_both_missed_are_two_rows() {
    let story = missed(|ann, _| {
        ann.ask(&["alert", "--cancel"]);
        ann.ask(&["alert"]);
    });
    assert_eq!(story, ["raised", "cancelled", "raised", "cancelled"]);
}

#[test]
fn a_press_that_was_missed_stands_before_its_cancel() {
    let story = missed(|ann, _| {
        let mut press = ann.run(&["talk", "--urgent"]);
        press.next("microphone");
    });
    // Its last frames may be heard after all, before its alert has come or after.
    assert_eq!(story.iter().filter(|it| *it == "press").count(), 1, "{story:?}");
    assert_eq!(story.last().unwrap(), "cancelled", "{story:?}");
}

#[test]
fn a_listener_who_restarts_during_a_press_has_it_once() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let ([_anns, _bobs, mut cys], [ann, _, cy]) = (call_of(&devices), &devices);
    let _press = ann.run(&["talk", "--urgent"]);
    eventually(|| (story(cy).len() == 2).then_some(()));
    cys.next("urgent");
    (0..4).for_each(|_| drop(cys.next("hearing")));
    drop(cys);
    let mut cys = cy.start(&["join"]);
    cys.next("urgent");
    stop(cys);
    assert_eq!(story(cy).iter().filter(|it| *it == "press").count(), 1);
    assert_eq!(on_the_form(&devices, "URGENT press"), 1);
}

#[test]
fn a_press_that_nobody_could_hear_is_in_its_author_s_log() {
    let ann = Device::enrolled("Ann", "A-1", "");
    let (anns, _) = ann.up(&[]);
    assert_ne!(ann.run(&["talk", "--urgent"]).exit(), 0);
    stop(anns);
    let mut story = story(&ann);
    story.sort();
    assert_eq!(story, ["press", "raised"]);
}

#[test]
fn one_cancel_is_one_row_for_somebody_who_joined_after_the_first_alert() {
    // Word of the cancel nearly always outruns the second alert.
    for _ in 0..10 {
        let story = story_of_a_newcomer_who_misses_the_second_alert();
        assert_eq!(story, ["raised", "raised", "cancelled"], "one cancel has two rows");
    }
}

fn story_of_a_newcomer_who_misses_the_second_alert() -> Vec<String> {
    let devices = ["Ann", "Bob"].map(Device::new);
    let ([_anns, _bobs], [ann, _], cy) = (call_of(&devices), &devices, Device::new("Cy"));
    ann.ask(&["alert"]);
    let cys = cy.join(&ann.invite(&[]));
    eventually(|| (story(&cy) == ["raised"]).then_some(()));
    std::thread::sleep(Duration::from_millis(1_100));
    drop(cys);
    let last = ann.ask(&["alert"])["id"].clone();
    ann.ask(&["alert", "--cancel"]);
    let mut cys = cy.start(&["join"]);
    cys.until("alert", |it| it["id"] == last && it["state"] == "cancelled");
    stop(cys);
    story(&cy)
}

/// Cy is killed while this `folder` of its home lacks what Ann has `done`. Gives the first event of
/// an alert after its restart, and that of one which Ann raises then.
fn told_after_a_crash(folder: &str, done: &[&[&str]]) -> [serde_json::Value; 2] {
    let devices = ["Ann", "Bob"].map(Device::new);
    let (_peers, ann, cy) = (call_of(&devices), &devices[0], Device::new("Cy"));
    let disk = BadDisk::at(&cy.home.join(folder));
    let mut cys = Process::spawn(disk.under(cy.peer(&["join", &ann.invite(&[])])));
    cys.next("view");
    eventually(|| cy.home.join("noted").exists().then_some(()));
    disk.begin(Fault::Full);
    for command in done {
        ann.ask(command);
        assert!(cys.next("alert")["again"].is_null());
    }
    // By then the other folder has it.
    (0..2).for_each(|_| drop(cys.next("hearing")));
    drop(cys);
    disk.end(Fault::Full);
    let mut cys = cy.start(&["join"]);
    let first = cys.next("alert");
    cys.next("hearing");
    let id = ann.ask(&["alert"])["id"].clone();
    [first, cys.until("alert", |it| it["id"] == id)]
}

#[test]
fn an_alert_that_a_crash_has_overtaken_is_announced_and_says_that_it_may_have_been() {
    let (raise, cancel): (&[&str], &[&str]) = (&["alert"], &["alert", "--cancel"]);
    for (folder, done, state) in [
        ("calls", &[raise][..], "raised"),
        ("log", &[raise], "raised"),
        ("log", &[raise, cancel], "cancelled"),
    ] {
        let [first, next] = told_after_a_crash(folder, done);
        assert!(first["state"] == state && first["again"] == true, "{folder}: {first}");
        assert!(next["again"].is_null(), "{folder}: {next}");
    }
}
