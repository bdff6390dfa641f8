//! What the log, the form and the doctor say of a day that did not go smoothly.

use std::fs;

use nix::sys::signal::Signal;

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, call_of, enrolled, eventually};

#[test]
fn a_text_that_was_saved_reaches_the_log_though_the_peer_died_first() {
    let ann = Device::new("Ann");
    let disk = BadDisk::at(&ann.home.join("log"));
    let mut anns = Process::spawn(disk.under(ann.peer(&["call"])));
    let bob = Device::new("Bob");
    let _bobs = bob.join(&anns.ticket());
    eventually(|| fs::metadata(disk.path("noted")).ok());
    disk.begin(Fault::Full);
    ann.ask(&["text", "Gave 10 mg"]);
    drop(anns);
    disk.end(Fault::Full);
    let _anns = ann.start(&["join"]);
    let form = || ann.words(&["ics309", "--csv"]);
    eventually(|| (form().matches("Gave 10 mg").count() == 1).then_some(()));
}

#[test]
fn somebody_is_a_guest_only_once_asked_and_so_not_for_having_met_a_device_with_no_card() {
    let [ann, cat, carded] =
        enrolled([("Ann", "A1", "MED"), ("Cat", "C1", "MED"), ("Vic", "V1", "MED")]);
    let (vic, (_anns, ticket)) = (Device::new("Vic"), ann.call(&[]));
    let [cats, mut vics] = [&cat, &vic].map(|it| it.join(&ticket));
    // Longer than cards take.
    (0..5).for_each(|_| vics.hears(&["Ann", "Cat"]));
    for mut process in [cats, vics] {
        process.signal(Signal::SIGINT);
        process.exit();
    }
    vic.ask(&["init", "--replace", carded.home.join("card").to_str().unwrap()]);
    let _vics = vic.join(&ann.invite(&[]));
    let log = eventually(|| Some(vic.words(&["log"])).filter(|it| it.contains("[verified] Vic")));
    assert!(log.contains("Cat") && !log.contains("[guest]"), "{log}");
}

#[test]
fn a_shift_that_has_yet_to_begin_today_is_yesterday_s() {
    let ann = Device::new("Ann");
    fs::create_dir_all(ann.home.join("log")).unwrap();
    let mut form = ann.command(&["ics309", "--html", "--from", "22:00", "--to", "23:00"]);
    // A zone in which it is about noon.
    let hour = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3_600 % 24;
    let page = form.env("TZ", format!("XXX{}", hour as i64 - 12)).output().unwrap().stdout;
    let day_after = |words| &str::from_utf8(&page).unwrap().split_once(words).unwrap().1[..10];
    assert!(day_after("</b>From ") < day_after("prepared</b>"));
}

#[test]
fn the_doctor_fails_a_peer_that_reaches_nobody_or_that_hangs() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    drop(call_of(&devices));
    let mut anns = devices[0].start(&["join"]);
    anns.phase("returning");
    let doctor = || Process::spawn(devices[0].command(&["doctor", "--no-sound", "--no-discovery"]));
    assert!(doctor().fails(12, "unreachable").contains("members"));
    anns.signal(Signal::SIGSTOP);
    doctor().fails(22, "no_peer");
}
