//! Papers that are joined, cut or out of date give the right result or a refusal, and never a quiet loss.

use std::fs::{self, File};

use muster_node::{Clearance, DeviceId, Entry, Home};

use super::{Office, ROSTER, each};
use crate::support::{Device, authority, call_of, enrolled};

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
    assert!(muster_node::Home::peek_card(&ann.home).unwrap().unwrap().is_erased());
}

#[test]
fn the_doctor_fails_a_device_whose_card_is_damaged() {
    let ann = Office::new(ROSTER).member("A1");
    let card = std::fs::read(ann.home.join("card")).unwrap();
    std::fs::write(ann.home.join("card"), &card[..60]).unwrap();
    let mut doctor =
        ann.run(&["doctor", "--no-sound", "--no-discovery", "--listen", "127.0.0.1:0"]);
    assert_eq!(doctor.until("check", |it| it["check"] == "card")["grade"], "failed");
    assert_ne!(doctor.exit(), 0);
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

#[test]
fn a_key_that_is_pasted_in_once_more_does_no_harm() {
    let office = Office::new(ROSTER);
    office.revoke("A1");
    let whole = backup(&office);
    let key = whole.lines().nth(2).unwrap();
    for pasted in [format!("{whole}{key}\n"), format!("{key}\n{whole}")] {
        let restored = Device::new("spare").ask(&["org", "restore", &office.file("key", pasted)]);
        assert_eq!(restored["revoked"], 1);
    }
    let cut = format!("{whole}{}", &whole[..whole.find(key).unwrap() + key.len()]);
    Device::new("spare")
        .run(&["org", "restore", &office.file("cut", cut)])
        .fails(44, "no_organisation");
}

#[test]
fn an_old_backup_puts_no_revoked_card_in_the_place_of_its_replacement() {
    let (office, spare) = (Office::new(ROSTER), Device::new("spare"));
    backup(&office);
    office.revoke("A1");
    office.enrol(ROSTER);
    let replacement = fs::read(office.card("A1")).unwrap();
    fs::remove_file(office.path("cards/revoked.notices")).unwrap();
    spare.ask(&["org", "restore", &office.path("backup")]);
    let (roster, out) = (office.path("roster.csv"), office.path("cards"));
    let enrolled = spare.ask(&["org", "enrol", "--roster", &roster, "--out", &out]);
    assert!(enrolled["revoked"] == 1 && fs::read(office.card("A1")).unwrap() == replacement);
}

#[test]
fn an_old_backup_says_what_it_cannot_know_and_catches_up_from_a_member() {
    let (office, spare) = (Office::new(ROSTER), Office::empty());
    backup(&office);
    let sam = office.member("S1");
    sam.ask(&["notice", &office.revoke("A1")]);
    assert_eq!(office.enrol(ROSTER)["from_backup"], 0);
    spare.device.ask(&["org", "restore", &office.path("backup")]);
    assert_eq!(spare.enrol(ROSTER)["from_backup"], 4);
    let notices = spare.file("notices", sam.words(&["notice"]));
    assert_eq!(spare.device.ask(&["org", "restore", &notices])["revoked"], 1);
    assert_eq!(each(&spare.enrol(ROSTER)["changed"], "callsign"), ["A1"]);
    assert!(spare.contents() == office.contents());
    Office::new(ROSTER).device.run(&["org", "restore", &notices]).fails(42, "bad_notice");
}

#[test]
fn notices_that_are_pasted_below_a_backup_are_taken_with_it() {
    let (office, spare) = (Office::new(ROSTER), Office::empty());
    let both = backup(&office) + &office.revoke("A1");
    let cut = spare.file("cut", &both[..both.len() - 20]);
    spare.device.run(&["org", "restore", &cut]).fails(42, "bad_notice");
    assert_eq!(spare.device.ask(&["org", "restore", &spare.file("both", &both)])["revoked"], 1);
}

#[test]
fn a_notice_is_heeded_however_many_other_offices_have_made() {
    let [ann, bob, lost] = enrolled([("Ann", "A1", ""), ("Bob", "B1", ""), ("Lou", "L1", "")]);
    let (office, card) = (Office::empty(), Home::peek_card(&lost.home).unwrap().unwrap());
    let other = |number: u32| {
        let device = DeviceId(std::array::from_fn(|at| number.to_le_bytes()[at % 4]));
        authority().revoke(&Entry { device, ..Entry::clone(card.credential()) }).text() + "\n"
    };
    ann.ask(&["notice", &office.file("full", String::from_iter((0..8_192).map(other)))]);
    let devices = [ann, bob, lost];
    let [_anns, _bobs, mut thief] = call_of(&devices);
    let notice = authority().revoke(card.credential()).text();
    assert_eq!(devices[0].ask(&["notice", &notice])["held"], 8_193);
    thief.fails(15, "barred");

    // An office takes them all too, and issues no more.
    office.device.ask(&["org", "restore", &office.file("key", authority().text().as_bytes())]);
    let all = office.file("all", devices[0].words(&["notice"]));
    assert_eq!(office.device.ask(&["org", "restore", &all])["revoked"], 8_193);
    office.enrol(ROSTER);
    office.device.run(&["org", "revoke", "Z1"]).fails(3, "not_possible");
}

#[test]
fn the_advice_on_a_channel_that_was_taken_away_ends_with_a_card_that_works() {
    let office = Office::new(ROSTER);
    let old = office.file("old.card", fs::read(office.card("S1")).unwrap());
    let moved = ROSTER.replace("MED-1;LOG", "LOG");
    let (roster, out) = (office.file("roster.csv", &moved), office.path("cards"));
    let advice = office.device.words(&["org", "enrol", "--roster", &roster, "--out", &out]);
    assert!(!advice.contains("revoke DEVICE") && advice.contains("ends both"), "{advice}");
    let notice = office.revoke("S1");
    assert_eq!(each(&office.enrol(moved)["still_valid"], "why"), [""; 0]);
    let sam = office.member("S1");
    sam.ask(&["notice", &notice]);
    assert_eq!(sam.ask(&["init", &office.card("S1")])["channels"][0], "LOG");
    sam.run(&["init", "--replace", &old]).fails(40, "revoked");
}

#[test]
fn whoever_has_resigned_gets_no_card_and_their_earlier_one_is_named() {
    let office = Office::new("name,callsign,channels\nAnn,A1,MED\nBo,B1,MED");
    let enrolled = office.enrol(
        "name,callsign,channels,Status\nAnn,A1,MED,Resigned\nKim,A1,MED,Active\nBo,B1,MED,On leave\n\
         Cy,C1,MED,Suspended",
    );
    assert_eq!(each(&enrolled["left_out"], "name"), ["Ann", "Cy"]);
    assert_eq!(each(&enrolled["still_valid"], "why"), ["left_out"]);
    assert_eq!(enrolled["other_statuses"], serde_json::json!({"On leave": 1}));
    assert!(!fs::exists(office.card("C1")).unwrap());
}

#[test]
fn a_callsign_that_two_offices_have_made_a_name_too_is_pointed_out() {
    let (office, other) = (Office::new(ROSTER), Office::empty());
    backup(&office);
    other.device.ask(&["org", "restore", &office.path("backup")]);
    office.enrol("name,callsign,channels\nDi Cole,CHARLIE,");
    other.enrol("name,callsign,channels\nCharlie Fox,L2,");
    backup(&other);
    office.device.ask(&["org", "restore", &other.path("backup")]);
    assert_eq!(each(&office.enrol(ROSTER)["namesakes"], "also_rings"), ["Charlie Fox"]);
}
