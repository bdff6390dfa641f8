//! The roster's column of rights.

use std::fs;

use muster_node::Card;
use serde_json::json;

use super::{Office, each, scan};
use crate::support::Device;

fn roster(rights: &str) -> String {
    format!("name,callsign,channels,Rights\nAnn,A1,CMD,{rights}\nBo,B1,CMD;MED,none\n")
}

#[test]
fn rights_are_given_by_the_roster_and_last_until_a_revocation() {
    let office = Office::new(&roster(""));
    let init = |callsign| Device::new("new").ask(&["init", &office.card(callsign)]);
    let plain = init("A1");

    let report = office.enrol(roster("Orders watch"));
    assert_eq!(report["with_rights"], json!({"A1": "orders, watch"}));
    assert_eq!(
        (&report["changed"][0]["callsign"], &report["unchanged"]),
        (&json!("A1"), &json!(1))
    );
    assert_eq!(init("A1")["rights"], json!(["orders", "watch"]));
    assert_eq!((&init("A1")["device"], &init("B1")["rights"]), (&plain["device"], &json!(null)));
    let card: Card = fs::read_to_string(office.card("A1")).unwrap().parse().unwrap();
    let sizes = card.teams().unwrap().channels.iter().map(|(it, people)| (it, people.len()));
    assert_eq!(json!(std::collections::BTreeMap::from_iter(sizes)), json!({"CMD": 2, "MED": 1}));
    assert_eq!(office.enrol(roster("watch;orders"))["unchanged"], 2);

    for _ in 0..2 {
        assert_eq!(office.enrol(roster("watch"))["still_valid"][0]["why"], "fewer_rights");
    }
    office.revoke("A1");
    assert_eq!(office.enrol(roster("watch"))["still_valid"], json!([]));

    let (typo, out) = (office.file("typo.csv", roster("order")), office.path("out"));
    office.device.run(&["org", "enrol", "--roster", &typo, "--out", &out]).fails(43, "bad_roster");
}

#[test]
fn a_restored_office_learns_of_rights_from_the_cards_in_its_folder() {
    let office = Office::new(&roster(""));
    office.device.ask(&["org", "backup", &office.path("key")]);
    office.enrol(roster("deputy"));
    fs::remove_dir_all(&office.device.home).unwrap();
    office.device.ask(&["org", "restore", &office.path("key")]);
    assert_eq!(office.enrol(roster(""))["still_valid"][0]["why"], "fewer_rights");
}

#[test]
fn a_register_with_rights_is_of_a_version_that_no_release_without_them_takes() {
    let office = Office::new(&roster(""));
    let register = || fs::read_to_string(office.device.home.join("organisation/register")).unwrap();
    assert!(!register().contains("MUSTERREGISTER2"));
    office.enrol(roster("deputy"));
    assert!(register().contains("MUSTERREGISTER2"));

    // The last release's backup had no such line.
    let old = office.file("old", &register()[..register().find("MUSTERREGISTER2").unwrap()]);
    office.device.ask(&["org", "backup", &old]);
    assert_eq!(fs::read_to_string(old).unwrap(), register());
}

#[test]
fn a_deputy_is_owed_a_card_when_its_roster_changes_though_the_folder_is_gone() {
    let office = Office::new(&roster("deputy"));
    fs::remove_dir_all(office.path("cards")).unwrap();
    assert_eq!(office.enrol(roster("deputy"))["changed"], json!([]));

    fs::remove_dir_all(office.path("cards")).unwrap();
    office.device.ask(&["org", "channels", "CMD", "MED", "AIR"]);
    assert_eq!(each(&office.enrol(roster("deputy"))["changed"], "callsign"), ["A1"]);
}

#[test]
fn a_qr_code_takes_no_power_away_and_claims_none_that_it_lacks() {
    let office = Office::new(&roster("deputy"));
    let (ann, code) = (office.member("A1"), scan(office.path("cards/A1.png").as_ref()));
    let fresh = Device::new("new").ask(&["init", &code]);
    assert_eq!((&fresh["rights"], &fresh["deputy_needs_file"]), (&json!(null), &json!(true)));

    assert_eq!(ann.ask(&["init", &code])["rights"], json!(["deputy"]));
    let _up = ann.up(&[]);
    assert_eq!(ann.ask(&["revoke", "B1"])["deeds"], 1);
}
