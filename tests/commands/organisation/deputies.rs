//! A deputy's jobs, from the roster to the office's next one.

use std::fs;

use muster_node::Home;
use nix::sys::signal::Signal;
use serde_json::json;

use super::{Office, each};
use crate::support::{Device, Process, eventually};

pub const ROSTER: &str = "name,callsign,channels,rights,Phone\nDee,D1,MED-1,deputy,1\nAnn,A1,MED-1,,2\n\
                      Bo,B1,MED-1,,3\nCy,C1,MED-1,,4\nEd,E1,,deputy,5\n";

/// The deputy and these, in the call of MED-1.
pub fn gather<const N: usize>(
    office: &Office,
    callsigns: [&'static str; N],
) -> [(Device, Process); N] {
    let mut via = None;
    let mut all = callsigns.map(|callsign| {
        let device = office.member(callsign);
        let (process, address) = device.up(&Vec::from_iter(via.as_deref()));
        via.get_or_insert(format!("--via={address}"));
        (device, process)
    });
    for (_, process) in &mut all {
        process.until("view", |it| it["members"].as_array().unwrap().len() == N);
    }
    all
}

pub fn wait(mut holds: impl FnMut() -> bool) {
    eventually(|| holds().then_some(()));
}

pub fn channels(device: &Device) -> Vec<String> {
    each(&device.ask(&["status"])["channels"], "channel")
}

pub fn is_with(process: &mut Process, call: &str, names: &[&str]) {
    process.until("view", |view| {
        let members = view["members"].as_array().unwrap();
        view["call_name"] == call
            && members.len() == names.len()
            && names.iter().all(|it| members.contains(&json!(it)))
    });
}

#[test]
fn a_deputy_moves_people_closes_the_period_and_the_office_takes_it_back() {
    let office = Office::new(ROSTER);
    let [(dee, mut deputy), (ann, mut anns), (bo, mut bos), _cy] =
        gather(&office, ["D1", "A1", "B1", "C1"]);
    ann.run(&["assign", "DIV C", "A1"]).fails(3, "not_possible");
    let refusal = dee.run(&["assign", "DIV C", "A1", "X9"]).fails(3, "not_possible");
    assert!(refusal.contains("X9") && dee.ask(&["plan"])["on"] == json!({}), "{refusal}");

    let signed = dee.ask(&["assign", "div c", "a1", "Bo", "--from", "MED-1"]);
    assert_eq!((&signed["deeds"], &signed["new_channels"]), (&json!(2), &json!(["DIV C"])));
    anns.until("plan", |it| it["on"] == json!(["DIV C"]) && it["plan"] == "reassigned");
    is_with(&mut anns, "DIV C", &["Ann", "Bo"]);
    is_with(&mut deputy, "MED-1", &["Dee", "Cy"]);
    wait(|| ann.ask(&["plan"])["on"]["DIV C"][0] == "A1");
    ann.run(&["join", "MED-1"]).fails(18, "not_on_card");

    // Both what was signed and what was given outlast a crash.
    wait(|| bo.ask(&["plan"])["on"] != json!({}));
    [&mut deputy, &mut bos]
        .into_iter()
        .for_each(|it| drop((it.signal(Signal::SIGKILL), it.child.wait())));
    assert_eq!(dee.ask(&["plan"])["off"], json!({"MED-1": ["A1", "B1"]}));
    let (_deputy, address) = dee.up(&[]);
    let _bos = bo.up(&["--via", &address]);
    ann.ask(&["via", &address]);
    assert_eq!(channels(&bo), ["DIV C"]);

    dee.ask(&["close-period"]);
    wait(|| channels(&ann) == ["MED-1"] && channels(&bo) == ["MED-1"]);
    wait(|| ann.words(&["log"]).contains("D1 closed period 1"));
    assert!(ann.words(&["log"]).contains("D1 moved A1 from MED-1 to DIV C"));

    let (plan, roster, next) =
        (office.path("plan"), office.path("roster.csv"), office.path("next.csv"));
    dee.ask(&["plan", "--out", &plan]);
    let take = ["org", "take", &plan, "--roster", &roster, "--out", &next, "--period", "1"];
    assert_eq!(office.device.ask(&take)["changed"], json!(["A1", "B1"]));
    let written = fs::read_to_string(&next).unwrap();
    assert_eq!(written, ROSTER.replace("A1,MED-1", "A1,DIV C;").replace("B1,MED-1", "B1,DIV C;"));
    assert_eq!(office.enrol(written)["channels"], 2);
    assert_ne!(office.device.run(&take).exit(), 0, "it replaces no file");
}

#[test]
fn a_move_leaves_no_answer_untrue() {
    let office = Office::new(&ROSTER.replace("MED-1,deputy", "MED-1,deputy orders"));
    let [(dee, _deputy), (ann, mut anns), _bo] = gather(&office, ["D1", "A1", "B1"]);
    assert_eq!(
        dee.ask(&["assign", "MED-1", "C1", "E1", "--off"])["were_not_on"],
        json!([["E1", "MED-1"]])
    );
    ann.ask(&["alert"]);
    dee.ask(&["assign", "DIV C", "A1", "--only"]);
    anns.until("ended", |it| it["call_name"] == "MED-1");
    assert!(ann.words(&["alert", "--cancel"]).contains("MED-1 may not hear of the cancel"));
    dee.ask(&["order", "Hold", "--to", "DIV C"]);
    wait(|| ann.words(&["order"]).contains("Hold"));
}

#[test]
fn sheets_are_read_as_spreadsheets_save_them() {
    let office = Office::new(ROSTER);
    let dee = office.member("D1");
    let _deputy = dee.up(&[]);
    let ics205 = "INCIDENT RADIO COMMUNICATIONS PLAN (ICS 205),,,\n1. Incident Name: Flood,,,\n\
                  Ch #,Function,Channel Name/Trunked Radio System Talkgroup,Assignment\n\
                  1,Tactical,DIV C,\"A1, B1\"\n2,Air,AIR,\n5. Special Instructions:,,Call,C1\n";
    dee.ask(&["assign", "--only", "--file", &office.file("205.csv", ics205)]);
    let sign_in = "Name;Time in;Time out;Assignment\nCy;06:00;;Staging\nAnn;06:00;09:00;Staging\n";
    let mut command = dee.run(&["assign", "--file", &office.file("211.csv", sign_in)]);
    assert_eq!((command.next("plan")["rows"].clone(), command.exit()), (json!([3]), 0));
    let plan = dee.ask(&["plan"]);
    assert_eq!(plan["on"], json!({"DIV C": ["A1", "B1"], "STAGING": ["C1"]}));
    assert_eq!(plan["off"], json!({"MED-1": ["A1", "B1"]}));
    for bad in ["Name,Phone\nCy,4\n", "Callsign,Channel\n,AIR\n", "Callsign,Channel\nC1,A?R\n"] {
        dee.run(&["assign", "--file", &office.file("bad.csv", bad)]).fails(43, "bad_roster");
    }
}

#[test]
fn a_revoked_tablet_hides_its_texts_and_the_office_s_notice_erases_its_card() {
    let office = Office::new(ROSTER);
    let [(dee, mut deputy), (ann, _anns), (bo, mut bos), _cy] =
        gather(&office, ["D1", "A1", "B1", "C1"]);
    // An unread text is shown even when its call has ended.
    ann.ask(&["text", "The key is under the mat"]);
    wait(|| bo.words(&["status"]).contains("under the mat"));
    dee.run(&["revoke", "E1"]).fails(3, "not_possible");
    dee.ask(&["revoke", "Bo"]);
    is_with(&mut deputy, "MED-1", &["Dee", "Ann", "Cy"]);
    bos.until("plan", |it| it["act"] == "revocation");
    assert!(
        bo.ask(&["status"])["revoked"] == true && !bo.words(&["status"]).contains("under the mat")
    );
    bo.run(&["ring", "A1"]).fails(40, "revoked");
    let is_erased = || Home::peek_card(&bo.home).unwrap().unwrap().is_erased();
    assert!(!is_erased(), "the deputy may be the thief");

    bo.ask(&["notice", &office.revoke("B1")]);
    wait(is_erased);
    wait(|| bo.words(&["log"]).contains("under the mat"));
    drop(bos);
    let _bos = bo.up(&[]);
    assert!(
        bo.ask(&["status"])["revoked"] == true && !bo.words(&["status"]).contains("under the mat")
    );
}

#[test]
fn the_office_s_revocation_of_a_deputy_voids_its_deeds_and_the_others_are_told_whom_that_affects() {
    let office = Office::new(ROSTER);
    let [(dee, _deputy), (ann, _anns), (bo, _bos)] = gather(&office, ["D1", "A1", "B1"]);
    let ed = office.member("E1");
    let (mut eds, _) = ed.up(&["--via", dee.ask(&["status"])["listen"].as_str().unwrap()]);
    dee.ask(&["assign", "DIV C", "A1"]);
    dee.ask(&["revoke", "C1"]);
    wait(|| ed.ask(&["plan"])["revoked"] == json!(["C1"]) && ed.ask(&["plan"])["on"] != json!({}));
    wait(|| channels(&ann) == ["DIV C", "MED-1"]);
    let notice = office.revoke("D1");
    [&ed, &bo].into_iter().for_each(|it| drop(it.ask(&["notice", &notice])));
    let voided = eds.until("plan", |it| it["plan"] == "voided");
    assert_eq!((&voided["moved"], &voided["revoked"]), (&json!(["A1"]), &json!(["C1"])));
    wait(|| channels(&ann) == ["MED-1"]);
}

#[test]
fn a_walk_in_shows_a_code_and_is_then_verified_with_who_vouched() {
    let office = Office::new(ROSTER);
    let [(dee, _deputy), (ann, _anns)] = gather(&office, ["D1", "A1"]);
    let wes = Device::new("unknown");
    let mut walk_in = wes.start(&["walk-in", "--yes"]);
    let code =
        walk_in.until("plan", |it| it["plan"] == "code")["code"].as_str().unwrap().to_owned();
    dee.run(&["vouch", &code, "Wes", "--callsign", "A1"]).fails(3, "not_possible");
    dee.ask(&["vouch", &code, "Wes", "Lee", "--callsign", "W1", "--on", "MED-1"]);
    is_with(&mut walk_in, "MED-1", &["Dee", "Ann", "Wes Lee"]);
    wait(|| ann.words(&["status"]).contains("Wes Lee (W1, vouched for by D1)"));
    dee.ask(&["close-period"]);
    wait(|| wes.ask(&["status"])["lapsed"] == true);
    // That code has been used.
    dee.run(&["vouch", &code, "Wes"]).fails(12, "unreachable");
}

#[test]
fn an_order_is_counted_by_the_plan() {
    let office = Office::new(&ROSTER.replace("Dee,D1,MED-1,deputy", "Dee,D1,MED-1,deputy orders"));
    let [(dee, mut deputy), (ann, mut anns), (bo, mut bos)] = gather(&office, ["D1", "A1", "B1"]);
    let teams = || {
        let count = dee.ask(&["order"])["orders"][0]["count"].take();
        (
            each(&count["teams"], "channel"),
            each(&count["teams"], "state"),
            count["complete"] == true,
        )
    };
    dee.ask(&["assign", "DIV C", "A1", "--from", "MED-1"]);
    dee.ask(&["assign", "DIV C", "E1"]);
    is_with(&mut deputy, "MED-1", &["Dee", "Bo"]);
    dee.ask(&["order", "Go", "--to", "DIV C", "--to", "MED-1"]);
    for (device, process) in [(&ann, &mut anns), (&bo, &mut bos)] {
        process.next("order");
        device.ask(&["acknowledge"]);
    }
    // Ed, who was put on the one, and Cy, who has a card for the other, are off the air.
    wait(|| teams().1 == ["answered", "answered"]);
    dee.ask(&["assign", "DIV C", "E1", "--off"]);
    dee.ask(&["assign", "DIV C", "B1"]);
    wait(|| teams().0 == ["MED-1", "DIV C"] && teams().1 == ["answered", "complete"]);
    // Bo's answer on the channel that he leaves does not stand in for Cy's.
    dee.ask(&["assign", "MED-1", "B1", "--off"]);
    wait(|| dee.ask(&["order"])["orders"][0]["count"]["teams"][0]["acknowledged"][1].is_null());
    assert!(teams().0[0] == "MED-1" && !teams().2);
    dee.ask(&["assign", "MED-1", "C1", "--off"]);
    wait(|| teams().2);
}
