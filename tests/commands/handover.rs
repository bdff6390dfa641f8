//! A home that changes hands does so wholly or not at all, and what is saved is in the home.

use std::fs;

use muster_node::{Disk, Folder, Home, Person};

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, authority};

/// Ann's home with a saved call and an alert, and the file of Bob's card.
fn crashed_with_an_alert() -> (Device, String) {
    let ann = Device::enrolled("Ann", "A1", "MED");
    let _anns = ann.call(&[]);
    ann.ask(&["alert"]);
    let (name, callsign) = ("Bob".parse().unwrap(), "B1".parse().unwrap());
    let card = authority().card(&Person { name, callsign, channels: Vec::new() }, 0);
    let file = ann.home.with_file_name("bob.card");
    fs::write(&file, card.text().as_bytes()).unwrap();
    (ann, file.display().to_string())
}

/// Whose card it has, and whether it has a call and notes.
fn contents(device: &Device) -> (Option<String>, bool, bool) {
    let card = Home::peek_card(&device.home).unwrap().map(|it| it.credential().name.to_string());
    let files = Home::calls_of(&device.home).unwrap().list().unwrap();
    let has = |end| files.iter().any(|it| it.ends_with(end));
    (card, has(".call"), has("notes"))
}

#[test]
fn a_card_that_cannot_be_written_costs_the_last_holder_nothing() {
    let (ann, card) = crashed_with_an_alert();
    fs::create_dir(ann.home.join("card.new")).unwrap();
    ann.run(&["init", &card, "--replace", "--discard-notes"]).fails(23, "bad_home");
    assert_eq!(contents(&ann), (Some("Ann".into()), true, true));
}

#[test]
fn a_handover_that_is_broken_off_is_finished_before_the_home_is_used() {
    for obstacle in ["calls/notes.damaged", "desk.new"] {
        let (ann, card) = crashed_with_an_alert();
        fs::create_dir(ann.home.join(obstacle)).unwrap();
        let message =
            ann.run(&["init", &card, "--replace", "--discard-notes"]).fails(23, "bad_home");
        assert!(message.contains("has changed hands"), "{message}");
        assert!(Home::open(&ann.home).is_err());
        fs::remove_dir(ann.home.join(obstacle)).unwrap();
        drop(Home::open(&ann.home).unwrap());
        assert_eq!(contents(&ann), (Some("Bob".into()), false, false));
    }
}

#[test]
fn the_end_of_a_shift_takes_the_card_before_anything_can_fail() {
    let (ann, _) = crashed_with_an_alert();
    let obstacle = ann.home.join("calls/notes.damaged");
    fs::create_dir(&obstacle).unwrap();
    assert!(Home::open(&ann.home).unwrap().disown().is_err());
    assert_eq!(contents(&ann).0, None);
    fs::remove_dir(obstacle).unwrap();
    drop(Home::open(&ann.home).unwrap());
    assert_eq!(contents(&ann), (None, false, false));
    let files = Folder::open(&ann.home).unwrap().list().unwrap();
    assert!(!files.iter().any(|it| it.starts_with("card") || it == "name"), "{files:?}");
}

#[test]
fn nothing_counts_as_saved_in_a_file_whose_name_a_copy_has_taken() {
    let top = tempfile::tempdir().unwrap();
    let (mut folder, path) = (Folder::open(top.path()).unwrap(), top.path().join("record"));
    folder.replace("record", b"one").unwrap();
    fs::remove_file(&path).unwrap();
    fs::write(&path, b"one").unwrap();
    assert!(folder.write("record", 3, b"two").and_then(|()| folder.sync("record")).is_err());
    folder.replace("record", b"onetwo").unwrap();
    assert_eq!(fs::read(path).unwrap(), b"onetwo");
}

#[test]
fn two_offices_that_declared_channels_equally_often_end_with_both_lists() {
    let [one, two] = ["one", "two"].map(Device::new);
    let stick = one.home.with_file_name("stick").display().to_string();
    one.ask(&["org", "create", "Relief"]);
    one.ask(&["org", "backup", &stick]);
    two.ask(&["org", "restore", &stick]);
    for (office, channel) in [(&one, "SAR"), (&two, "AIR")] {
        office.ask(&["org", "channels", "MED", channel]);
        office.ask(&["org", "backup", &stick]);
    }
    for office in [&one, &two] {
        office.ask(&["org", "restore", &stick]);
        let declared = office.ask(&["org", "channels"]);
        assert_eq!(declared["channels"], serde_json::json!(["AIR", "MED", "SAR"]));
    }
}

#[test]
fn lines_that_wait_for_a_full_disk_outlive_a_move_of_the_log() {
    let ann = Device::new("Ann");
    let disk = BadDisk::at(&ann.home.join("log"));
    let mut anns = Process::spawn(disk.under(ann.peer(&["call"])));
    anns.next("view");
    crate::support::eventually(|| ann.words(&["log"]).contains("started").then_some(()));
    disk.begin(Fault::Full);
    ann.ask(&["alert"]);
    anns.until("log", |it| !it["trouble"].is_null());
    // The fault goes with the folder.
    fs::rename(ann.home.join("log"), ann.home.with_file_name("stick")).unwrap();
    anns.until("log", |it| it["trouble"].is_null());
    assert!(ann.words(&["log"]).contains("Ann raised an ALERT"));
}

#[test]
fn a_notice_whose_label_is_spoilt_is_not_passed_over() {
    let ann = Device::enrolled("Ann", "A1", "MED");
    let [whole, other] = [("Bob", "B1"), ("Cat", "C1")].map(|(name, callsign)| {
        let card = Home::peek_card(&Device::enrolled(name, callsign, "MED").home);
        authority().revoke(card.unwrap().unwrap().credential()).text()
    });
    for spoilt in [other.replacen("NOTICE1", "NOTICEl", 1), other[..12].to_owned()] {
        ann.run(&["notice", &whole, &spoilt]).fails(42, "bad_notice");
    }
}

#[test]
fn two_offices_that_write_one_backup_at_once_lose_nothing() {
    let [one, two, spare] = ["one", "two", "spare"].map(Device::new);
    let share = BadDisk::at(&spare.home.with_file_name("share"));
    let file = share.path("backup");
    one.ask(&["org", "create", "Relief"]);
    one.ask(&["org", "backup", &file]);
    two.ask(&["org", "restore", &file]);
    two.ask(&["org", "channels", "AIR"]);
    share.begin(Fault::SlowToSync);
    let mut slow = Process::spawn(share.under(one.command(&["org", "backup", &file])));
    let files = || Folder::open(share.path("")).unwrap().list().unwrap();
    crate::support::eventually(|| files().into_iter().find(|it| it.ends_with(".new")));
    two.ask(&["org", "backup", &file]);
    share.end(Fault::SlowToSync);
    assert_eq!(slow.exit(), 0);
    spare.ask(&["org", "restore", &file]);
    assert_eq!(spare.ask(&["org", "channels"])["channels"][0], "AIR");
}

#[test]
fn a_laptop_that_has_a_handset_takes_no_card_of_another_name() {
    let (ann, card) = crashed_with_an_alert();
    muster_node::save_setting(ann.home.join("handsets/1"), "handset", "Hal").unwrap();
    assert!(ann.run(&["init", &card, "--replace"]).fails(3, "not_possible").contains("handsets"));
}
