//! What the log, the form and the doctor say of a day that did not go smoothly.

mod absences;
mod alerts;
mod arrears;
mod audits;
mod successors;
mod truth;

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

/// Two logs that 0.2.0 wrote of one revocation. The notice reached `late` just after the expulsion,
/// and `unshown` before the revoked device's card.
#[test]
fn an_old_log_marks_the_revoked_and_keeps_its_callsign() {
    let log = |name: &str| {
        let device = Device::new("Ann");
        let saved = format!("{}/tests/saved/2-revoked/{name}/log", env!("CARGO_MANIFEST_DIR"));
        fs::create_dir_all(&device.home).unwrap();
        std::os::unix::fs::symlink(saved, device.home.join("log")).unwrap();
        device.words(&["log"])
    };
    assert!(log("late").contains("[revoked] member8 (MEMBER8-1) was expelled"));
    assert!(log("unshown").contains("  member8 (MEMBER8-1) joined"));
}

#[test]
fn an_export_that_has_lost_its_last_view_does_not_verify() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let (_call, ann) = (call_of(&devices), &devices[0]);
    eventually(|| ann.words(&["log"]).contains("Bob joined").then_some(()));
    let (export, file) = (ann.words(&["log", "--export"]), ann.home.with_file_name("export"));
    fs::write(&file, export.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    let message = ann.run(&["log", "--verify", file.to_str().unwrap()]).fails(50, "bad_log");
    assert!(message.contains("lacks 1 of its lines"), "{message}");
}

#[test]
fn a_returner_s_log_has_the_changes_of_a_long_absence() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let ([mut anns, _bobs, cats], [ann, _, cat]) = (call_of(&devices), &devices);
    drop(cats);
    anns.view_of(&["Ann", "Bob"]);
    let (dan, ticket) = (Device::new("Dan"), ann.invite(&[]));
    for _ in 0..25 {
        let mut visit = dan.join(&ticket);
        visit.signal(Signal::SIGINT);
        visit.exit();
    }
    let mut cats = cat.start(&["join"]);
    cats.phase("live");
    cats.signal(Signal::SIGINT);
    cats.exit();
    let visits = cat.words(&["log"]).matches("Dan left").count();
    assert_eq!(visits, 25, "visits are missing");
    let audit = cat.run(&["log", "--verify"]).next("verified");
    assert_eq!(audit["stretches"].as_array().unwrap().len(), 1, "{audit}");
}

#[test]
fn a_cut_export_is_not_made_whole_by_exporting_it() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let (_call, ann) = (call_of(&devices), &devices[0]);
    eventually(|| ann.words(&["log"]).contains("Bob joined").then_some(()));
    let (export, file) = (ann.words(&["log", "--export"]), ann.home.with_file_name("export"));
    let path = file.to_str().unwrap();
    for (cut, _) in
        [export.trim_end().rsplit_once('\n'), export.split_once('\n')].map(Option::unwrap)
    {
        fs::write(path, cut).unwrap();
        fs::write(path, ann.command(&["log", path, "--export"]).output().unwrap().stdout).unwrap();
        ann.run(&["log", "--verify", path]).fails(50, "bad_log");
    }
}
