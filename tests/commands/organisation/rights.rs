//! The roster's column of rights.

use std::fs;

use muster_node::Card;
use serde_json::json;

use super::Office;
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
