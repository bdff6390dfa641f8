//! The way back to the office: `org take`.

use std::fs;

use muster_node::{Card, Digest, Home, Notices};
use serde_json::{Value, json};

use super::Office;
use crate::support::{Device, Process};

const ROSTER: &str =
    "name,callsign,channels,rights\nDee,D1,COMMAND,deputy\nAnn,A1,SAR,\nBo,B1,MED,\nCy,C1,MED,\n";

/// Has the deputy run these commands, and write its plan.
fn in_the_field(office: &Office, commands: &[&[&str]]) -> Device {
    let dee = office.member("D1");
    let _up = dee.up(&[]);
    commands.iter().for_each(|command| _ = dee.ask(command));
    dee.ask(&["plan", "--out", &office.path("plan")]);
    dee
}

fn taking(office: &Office, roster: impl AsRef<[u8]>) -> Process {
    let (roster, next) = (office.file("now.csv", roster), office.path("next.csv"));
    _ = fs::remove_file(&next);
    office.device.run(&["org", "take", &office.path("plan"), "--roster", &roster, "--out", &next])
}

fn take(office: &Office, roster: &str) -> (Value, String) {
    let report = taking(office, roster).next("plan");
    (report, fs::read_to_string(office.path("next.csv")).unwrap())
}

fn card(office: &Office, callsign: &str) -> Card {
    fs::read_to_string(office.card(callsign)).unwrap().parse().unwrap()
}

/// What the card in the folder has for DIV C, under the deputy's plan.
fn division_s_secret(office: &Office, callsign: &str, deputy: &Device) -> Digest {
    let card = card(office, callsign);
    let plan = Home::peek_plan(&deputy.home, card.organisation()).unwrap();
    let card = card.under(plan.read(&Notices::default()));
    card.channel_secret(&"DIV C".parse().unwrap()).unwrap().derive("test", &())
}

#[test]
fn cards_get_just_the_channels_that_the_deputy_named() {
    for declared in [&["--clear"][..], &["COMMAND", "SAR", "MED"]] {
        let office = Office::new(ROSTER);
        office.device.ask(&[&["org", "channels"], declared].concat());
        let moves = [("SAR COMMAND", "B1"), ("DIV A, COMMAND", "C1")];
        let [one, other] = moves.map(|(to, who)| ["assign", to, who, "--only"]);
        in_the_field(&office, &[&one, &other]);
        office.enrol(take(&office, ROSTER).1);
        for (channel, who) in moves {
            assert_eq!(card(&office, who).channels(), [channel.parse().unwrap()]);
        }
    }
}

#[test]
fn a_kept_division_has_one_secret_on_old_cards_and_new_and_after_a_restore() {
    let office = Office::new(ROSTER);
    let dee = in_the_field(
        &office,
        &[&["assign", "DIV C", "B1", "C1"], &["close-period", "--keep", "DIV C"]],
    );
    let secret = division_s_secret(&office, "C1", &dee);

    let next = take(&office, ROSTER).1;
    office.device.ask(&["org", "backup", &office.path("key")]);
    let spare = Office::empty();
    spare.device.ask(&["org", "restore", &office.path("key")]);
    for office in [office, spare] {
        office.enrol(&next);
        assert_eq!(division_s_secret(&office, "B1", &dee), secret);
    }
}

#[test]
fn whoever_was_moved_or_revoked_is_followed_or_named_whatever_has_become_of_their_row() {
    let office = Office::new(ROSTER);
    office.device.ask(&["org", "backup", &office.path("key")]);
    in_the_field(&office, &[&["assign", "AIR", "B1", "--only"], &["revoke", "C1"]]);
    let told = |office: &Office, roster: &str| {
        let (report, _) = take(office, roster);
        json!([report["changed"], report["unmatched"], report["revoked"]])
    };
    let followed = json!([["B1"], [], ["C1"]]);
    assert_eq!(
        told(&office, &ROSTER.replace("Bo,", "Bo Lee,").replace("Cy,C1,MED,\n", "")),
        followed
    );
    assert_eq!(told(&office, &ROSTER.replace("Bo,", "Kim,")), json!([[], ["B1"], ["C1"]]));

    let (spare, key) = (Office::empty(), fs::read_to_string(office.path("key")).unwrap());
    let key = key.lines().find(|it| it.starts_with("MUSTERKEY")).unwrap();
    spare.device.ask(&["org", "restore", &spare.file("key", key)]);
    fs::copy(office.path("plan"), spare.path("plan")).unwrap();
    assert_eq!(told(&spare, ROSTER), followed);

    office.revoke("B1");
    office.enrol(ROSTER);
    assert_eq!(told(&office, ROSTER), followed);

    office.revoke("D1");
    assert_eq!(take(&office, ROSTER).0["voided"][0]["revoked"], json!(["C1"]));
}

#[test]
fn no_letter_of_the_roster_is_lost() {
    let office = Office::new(ROSTER);
    in_the_field(&office, &[&["assign", "AIR", "B1"]]);
    let start = "name,callsign,channels,kin\nBo,B1,MED,Zo";
    taking(&office, [start.as_bytes(), b"\xeb"].concat()).fails(43, "bad_roster");
    let (_, next) = take(&office, &format!("{start}ë"));
    assert_eq!(next, "\u{feff}name,callsign,channels,kin\nBo,B1,AIR; MED,Zoë\n");
}

#[test]
fn a_callsign_is_not_listed_as_revoked_once_it_may_mean_a_replacement() {
    let office = Office::new(ROSTER);
    let dee = in_the_field(&office, &[&["revoke", "C1"]]);
    assert_eq!(dee.ask(&["plan"])["revoked"], json!(["C1"]));
    dee.ask(&["notice", &office.revoke("C1")]);
    assert_eq!(dee.ask(&["plan"])["revoked"], json!([]));
}

#[test]
fn a_division_that_is_typed_into_the_roster_keeps_its_secret() {
    let office = Office::new(ROSTER);
    let dee = in_the_field(&office, &[&["assign", "DIV C", "B1", "C1"]]);
    office.enrol(ROSTER.replace("B1,MED", "B1,MED; DIV C"));
    let [new, old] = ["B1", "C1"].map(|it| division_s_secret(&office, it, &dee));
    muster_known::issue("A deputy's channel can split", "two secrets", || {
        assert_eq!(new, old, "two secrets");
    });
}

#[test]
fn a_deputy_can_revoke_a_replacement() {
    let office = Office::new(ROSTER);
    let dee = office.member("D1");
    dee.ask(&["notice", &office.revoke("C1")]);
    office.enrol(ROSTER);
    let _up = dee.up(&[]);
    let status = dee.run(&["revoke", "C1"]).exit();
    muster_known::issue("Deputies cannot name a replacement card", "it is refused", || {
        assert_eq!(status, 0, "it is refused");
    });
}
