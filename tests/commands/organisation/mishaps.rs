//! Papers that are joined, cut or out of date give the right result or a refusal, and never a quiet loss.

use std::fs::{self, File};

use muster_node::{Clearance, Home};

use super::{Office, ROSTER, each};
use crate::support::Device;

fn backup(office: &Office) -> String {
    office.device.ask(&["org", "backup", &office.path("backup")]);
    fs::read_to_string(office.path("backup")).unwrap()
}

#[test]
fn backups_that_are_joined_in_one_file_are_all_restored() {
    let office = Office::new(ROSTER);
    let old = backup(&office);
    office.revoke("A1");
    office.device.ask(&["org", "channels", "MED-1", "LOG"]);
    let new = backup(&office);
    for joined in [format!("{old}{new}"), format!("{new}{old}")] {
        let spare = Device::new("spare");
        assert_eq!(spare.ask(&["org", "restore", &office.file("both", joined)])["revoked"], 1);
        assert!(spare.words(&["org", "channels"]).contains("MED-1"));
    }
    let other = Office::new(ROSTER);
    for second in [&new[..new.len() - 9], &backup(&other)] {
        let file = office.file("both", format!("{old}{second}"));
        Device::new("spare").run(&["org", "restore", &file]).fails(44, "no_organisation");
    }
}

#[test]
fn a_backup_that_was_wrapped_anew_and_cut_is_not_taken_for_the_key_alone() {
    let office = Office::new(ROSTER);
    office.revoke("A1");
    let whole = backup(&office);
    let key = whole.lines().nth(2).unwrap();
    let wrapped = whole.replace(". ", ".\r\n> ");
    let cut = &wrapped[..wrapped.find(key).unwrap() + key.len() + 7];
    let spare = Device::new("spare");
    spare.run(&["org", "restore", &office.file("cut", cut)]).fails(44, "no_organisation");
    assert_eq!(spare.ask(&["org", "restore", &office.file("key", key)])["revoked"], 0);
    assert_eq!(spare.ask(&["org", "restore", &office.file("wrapped", wrapped)])["revoked"], 1);
}

#[test]
fn of_two_cards_neither_is_taken() {
    let office = Office::new(ROSTER);
    let (tablet, anns, sams) = (Device::new("tablet"), office.card("A1"), office.card("S1"));
    tablet.run(&["init", &anns, &sams]).fails(41, "bad_card");
    assert_eq!(tablet.ask(&["init", &sams, &sams])["callsign"], "S1");
}

#[test]
fn an_office_takes_no_card_that_it_has_revoked() {
    let office = Office::new(ROSTER);
    office.revoke("A1");
    office.device.run(&["init", &office.card("A1")]).fails(40, "revoked");
    office.device.ask(&["init", &office.card("S1")]);
}

#[test]
fn the_doctor_fails_a_device_whose_card_is_revoked() {
    let office = Office::new(ROSTER);
    let (ann, notice) = (office.member("A1"), office.revoke("A1"));
    let doctor = ["doctor", "--no-sound", "--no-discovery", "--listen", "127.0.0.1:0"];
    assert!(ann.command(&doctor).output().unwrap().status.success());
    ann.ask(&["notice", &notice]);
    assert_eq!(ann.command(&doctor).output().unwrap().status.code(), Some(40));
}

#[test]
fn whoever_is_owed_a_card_is_named_until_a_report_has_been_printed() {
    let office = Office::new(ROSTER);
    let edited = ROSTER.replace("A1,MED-1", "A1,LOG");
    let (roster, out) = (office.file("roster.csv", &edited), office.path("cards"));
    let mut enrol = office.device.command(&["org", "enrol", "--roster", &roster, "--out", &out]);
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert!(!enrol.stdout(full).status().unwrap().success());
    assert_eq!(each(&office.enrol(&edited)["changed"], "callsign"), ["A1"]);
    assert!(each(&office.enrol(&edited)["changed"], "callsign").is_empty());
}

/// The page takes a card as `Home::hand_over` does here, and a crash can end `init` there too.
#[test]
fn an_office_s_peer_starts_with_every_revocation_of_its_register() {
    let office = Office::new(ROSTER);
    office.revoke("Z1");
    let card = fs::read_to_string(office.card("A1")).unwrap().parse().unwrap();
    Home::hand_over(&office.device.home, &card, Clearance::Everything).unwrap();
    let _peer = office.device.up(&[]);
    assert!(office.device.words(&["notice"]).contains("Z1"));
}

#[test]
fn status_says_that_the_card_is_revoked() {
    let office = Office::new(ROSTER);
    let (ann, sam) = (office.member("A1"), office.member("S1"));
    sam.ask(&["notice", &office.revoke("A1")]);
    let mut sams = sam.start(&["join", "MED-1", "--open"]);
    let address = sams.next("started")["listen"].as_str().unwrap().to_owned();
    sams.next("view");
    let (mut anns, _) = ann.up(&["--via", &address]);
    anns.until("ended", |ended| ended["reason"] == "revoked");
    assert_eq!([&ann, &sam].map(|it| it.ask(&["status"])["revoked"].clone()), [true, false]);
    assert!(ann.words(&["status"]).contains("This card is revoked."));
}
