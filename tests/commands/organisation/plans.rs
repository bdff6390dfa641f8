//! Declared channels, and channels whose names are not plain words.

use std::fs;

use serde_json::json;

use super::{Office, ROSTER};
use crate::support::{Device, Process};

fn enrol(office: &Office, rows: &str) -> Process {
    let roster = office.file("other.csv", format!("name,callsign,channels\n{rows}"));
    office.device.run(&["org", "enrol", "--roster", &roster, "--out", &office.path("cards")])
}

#[test]
fn a_swap_on_two_rows_is_seen_however_the_name_is_spelt() {
    let office = Office::new(ROSTER);
    for again in ["CY NG", "Cyril Ng", "CyNg"] {
        let rows = format!("Ann,MED-1,MED\nBo,LOG-1,LOG\nCy Ng,MED,MED-2\n{again},LOG,MED-2");
        let message = enrol(&office, &rows).next("error")["message"].to_string();
        assert!(message.contains("row 4: ") && message.contains("row 5: "), "{message}");
        assert!(!fs::exists(office.path("cards/MED.card")).unwrap(), "the channel has a card");
    }
}

#[test]
fn declared_channels_settle_a_roster_and_come_back_with_a_backup() {
    let (office, spare) = (Office::new(ROSTER), Office::empty());
    let (rows, old, new) = ("Ann,A1,CMD\nCy,CMD,Air Ops", office.path("old"), office.path("new"));
    assert_ne!(enrol(&office, rows).exit(), 0);
    office.device.ask(&["org", "backup", &old]);
    office.device.ask(&["org", "channels", "--file", &office.file("plan", "cmd\nAir Ops")]);
    office.device.ask(&["org", "backup", &new]);
    office.device.ask(&["org", "backup", &new]);

    for backup in [&old, &new, &old] {
        spare.device.ask(&["org", "restore", backup]);
    }
    assert_eq!(spare.device.ask(&["org", "channels"])["channels"], json!(["AIR OPS", "CMD"]));
    assert_eq!(enrol(&spare, rows).exit(), 0);
    assert_ne!(enrol(&spare, "Bo,B1,LOG").exit(), 0);
    spare.device.ask(&["org", "channels", "--clear"]);
    spare.device.ask(&["org", "restore", &new]);
    assert_eq!(enrol(&spare, "Bo,B1,LOG").exit(), 0);
}

#[test]
fn every_command_takes_a_channel_as_the_roster_spells_it() {
    let channels = ["Straße", "Kızılay", "SAR North\u{2013}East", "Re\u{301}seau 2"];
    let office = Office::new(&format!("name,callsign,channels\nAnn,A1,{}", channels.join(";")));
    let ann = Device::new("Ann");
    ann.ask(&["init", &office.card("A1")]);
    let (mut up, _) = ann.up(&[]);
    for channel in channels {
        let with =
            |command: &[&'static str]| [command, &Vec::from_iter(channel.split(' '))].concat();
        let _joined = ann.run(&with(&["join", "--open"]));
        let call = up.next("view")["call"].clone();
        assert_eq!(ann.ask(&with(&["status"]))["calls"][0]["call"], call, "{channel}");
        assert_eq!(ann.ask(&with(&["invite"]))["call"], call);
        assert_eq!(ann.run(&with(&["talk"])).next("microphone")["call"], call);
        ann.ask(&with(&["leave"]));
        assert_eq!(ann.ask(&["log", "--call", channel])["call"], call);
    }
}

#[test]
fn a_backup_leaves_the_declared_channels_as_they_are() {
    let (office, spare) = (Office::new(ROSTER), Office::empty());
    let (old, new) = (office.path("old"), office.path("new"));
    office.device.ask(&["org", "backup", &old]);
    ["MED", "SAR"].into_iter().for_each(|it| _ = office.device.ask(&["org", "channels", it]));
    office.device.ask(&["org", "backup", &new]);

    spare.device.ask(&["org", "restore", &old]);
    spare.device.ask(&["org", "channels", "BOATS"]);
    spare.device.ask(&["org", "backup", &new]);
    office.device.ask(&["org", "restore", &new]);
    for it in [office, spare] {
        assert_eq!(it.device.ask(&["org", "channels"])["channels"], json!(["BOATS"]));
    }
}
