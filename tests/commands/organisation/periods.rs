//! Who follows a move and a period's end, and what outlasts them.

use std::fs;
use std::path::Path;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::deputies::{ROSTER, channels, gather, is_with, wait};
use super::{Office, each};
use crate::support::Device;

/// Where `device` is with each of its channels.
fn places(device: &Device) -> Vec<String> {
    each(&device.ask(&["status"])["channels"], "place")
}

fn address(device: &Device) -> String {
    format!("--via={}", device.ask(&["status"])["listen"].as_str().unwrap())
}

/// Release 0.8.0 wrote this home. Its deputy closed period 1 and kept MED and DIV A, which left B1, who had been
/// lent from MED to DIV B, on no channel. C1 had been taken off MED, and E1 and F1 were put back on LOG.
#[test]
fn a_plan_of_the_last_release_means_what_its_deputy_was_told_and_strands_nobody() {
    let (dee, saved) =
        (Device::new("Dee"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/9-plan/Dee"));
    crate::saved_homes::copy(Path::new(saved), &dee.home);
    let _deputy = dee.up(&[]);
    let plan = dee.ask(&["plan"]);
    assert_eq!(
        (&plan["period"], &plan["on"]),
        (&json!(2), &json!({"DIV A": ["A1"], "DIV B": ["G1"]}))
    );
    assert_eq!(plan["off"], json!({"LOG": ["G1"], "MED": ["A1", "C1"]}));
    assert_eq!(dee.ask(&["close-period"])["deeds"], 1);
    let plan = dee.ask(&["plan"]);
    assert_eq!((&plan["on"], &plan["off"]), (&json!({}), &json!({})));
}

#[test]
fn a_peer_that_was_started_with_join_follows_each_move_and_the_period_s_end() {
    let office = Office::new(
        &ROSTER.replace("A1,MED-1", "A1,MED-1;LOG").replace("C1,MED-1", "C1,MED-1;LOG"),
    );
    let [(dee, _deputy), _cy] = gather(&office, ["D1", "C1"]);
    let ann = office.member("A1");
    let mut anns = ann.start(&["join", "MED-1", &address(&dee)]);
    is_with(&mut anns, "MED-1", &["Dee", "Cy", "Ann"]);
    // She gains no channel by this.
    dee.ask(&["assign", "LOG", "A1", "--from", "MED-1"]);
    is_with(&mut anns, "LOG", &["Cy", "Ann"]);
    dee.ask(&["assign", "DIV C", "A1", "C1", "--only"]);
    is_with(&mut anns, "DIV C", &["Cy", "Ann"]);
    dee.ask(&["close-period"]);
    is_with(&mut anns, "MED-1", &["Dee", "Cy", "Ann"]);
}

#[test]
fn a_recorder_follows_no_move_even_after_a_restart_and_is_back_at_the_period_s_end() {
    let office = Office::new(ROSTER);
    let [(dee, mut deputy), _ann] = gather(&office, ["D1", "A1"]);
    let (cy, (talk, via)) = (office.member("C1"), (office.path("talk"), address(&dee)));
    let record = || {
        let mut recorder = cy.run(&["up", "--record", &talk, "--listen", "127.0.0.1:0", &via]);
        recorder.next("started");
        recorder
    };
    let mut recorder = record();
    is_with(&mut deputy, "MED-1", &["Dee", "Ann", "Cy"]);
    dee.ask(&["assign", "DIV C", "A1", "C1", "--from", "MED-1"]);
    wait(|| channels(&cy) == ["DIV C"]);
    assert_eq!(places(&cy), ["out"]);
    recorder.signal(Signal::SIGINT);
    recorder.exit();
    let _recorder = record();
    assert_eq!(places(&cy), ["out"]);
    assert!(
        !fs::read_to_string(cy.home.join("left-channels")).unwrap_or_default().contains("DIV C"),
        "a new card may have it"
    );
    dee.ask(&["close-period"]);
    wait(|| channels(&cy) == ["MED-1"] && places(&cy) == ["in"]);
}

#[test]
fn a_closing_undoes_no_leave() {
    let office = Office::new(ROSTER);
    let [(dee, _deputy), (ann, _anns), _bo] = gather(&office, ["D1", "A1", "B1"]);
    ann.ask(&["leave", "MED-1"]);
    dee.ask(&["assign", "DIV C", "A1", "--only"]);
    wait(|| channels(&ann) == ["DIV C"]);
    assert_eq!(dee.ask(&["plan"])["only"], json!(["A1"]));
    dee.ask(&["close-period"]);
    wait(|| channels(&ann) == ["MED-1"]);
    assert_eq!(places(&ann), ["out"]);
}

#[test]
fn a_deputy_that_had_missed_a_closing_is_told_that_its_moves_have_ended() {
    let office = Office::new(ROSTER);
    let (dee, ed) = (office.member("D1"), office.member("E1"));
    let (mut deputy, _) = dee.up(&[]);
    dee.ask(&["close-period"]);
    deputy.signal(Signal::SIGINT);
    deputy.exit();
    let (mut eds, address) = ed.up(&[]);
    ed.ask(&["assign", "DIV C", "A1", "--from", "MED-1"]);
    let _deputy = dee.up(&["--via", &address]);
    assert_eq!(eds.until("plan", |it| it["plan"] == "ended")["period"], 1);
    assert_eq!(ed.ask(&["plan"])["off"], json!({}));
}

#[test]
fn a_stop_forgets_no_revocation_that_has_been_announced() {
    let office = Office::new(ROSTER);
    let [(dee, _deputy), (ann, mut anns)] = gather(&office, ["D1", "A1"]);
    let is_of = |who: &'static str| move |it: &Value| it["callsign"] == who;
    let _first = dee.run(&["revoke", "B1"]);
    anns.until("plan", is_of("B1"));
    let _second = dee.run(&["revoke", "C1"]);
    anns.until("plan", is_of("C1"));
    anns.signal(Signal::SIGINT);
    assert_eq!((anns.exit(), &ann.ask(&["plan"])["revoked"]), (0, &json!(["B1", "C1"])));
}

#[test]
fn a_card_and_a_plan_may_be_larger_than_any_roster() {
    let office = Office::new(ROSTER);
    let pad = |file: &str| {
        fs::write(file, fs::read_to_string(file).unwrap() + &" ".repeat(33 << 20)).unwrap()
    };
    let (dee, card, plan) = (Device::new("Dee"), office.path("cards/D1.card"), office.path("plan"));
    pad(&card);
    dee.ask(&["init", &card]);
    dee.ask(&["plan", "--out", &plan]);
    pad(&plan);
    let (roster, next) = (office.path("roster.csv"), office.path("next.csv"));
    assert_eq!(
        office.device.ask(&["org", "take", &plan, "--roster", &roster, "--out", &next])["period"],
        1
    );
}

#[test]
fn a_walk_in_who_was_off_at_the_period_s_end_is_shown_a_new_code() {
    let office = Office::new(ROSTER);
    let [(dee, _deputy), _ann] = gather(&office, ["D1", "A1"]);
    let wes = Device::new("unknown");
    let mut walk_in = wes.start(&["walk-in", "--yes"]);
    let code = walk_in.until("plan", |it| it["plan"] == "code");
    dee.ask(&["vouch", code["code"].as_str().unwrap(), "Wes", "--on", "MED-1"]);
    is_with(&mut walk_in, "MED-1", &["Dee", "Ann", "Wes"]);
    walk_in.signal(Signal::SIGINT);
    walk_in.exit();
    dee.ask(&["close-period"]);
    wes.start(&["walk-in", "--yes", &address(&dee)]).until("plan", |it| it["plan"] == "code");
}
