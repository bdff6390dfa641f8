//! A count is complete only if each person who belongs there has answered.

use serde_json::{Value, json};

use super::{count, order};
use crate::organisation::Office;
use crate::support::{Device, Process, eventually};

const HEAD: &str = "name,callsign,channels,rights\nDee,D1,MED,deputy orders\nAnn,A1,MED,\n";

/// Starts the dispatcher, and these with it as their introducer.
fn start<const N: usize>(dee: &Device, others: [&Device; N]) -> (Process, [Process; N]) {
    let (post, address) = dee.up(&[]);
    (post, others.map(|it| it.up(&["--via", &address]).0))
}

fn acknowledge(device: &Device, process: &mut Process) {
    order(process, "given");
    device.ask(&["acknowledge"]);
}

fn states(count: &Value) -> Value {
    let teams = count["teams"].as_array().unwrap().iter();
    json!(Vec::from_iter(teams.map(|it| [&it["channel"], &it["state"], &it["not_on_air"]])))
}

#[test]
fn a_tablet_with_an_old_card_stands_in_for_nobody() {
    let office = Office::new(&format!("{HEAD}Bo,B1,MED,\nCy,C1,MED,\n"));
    let [ann, cy] = ["A1", "C1"].map(|it| office.member(it));
    office.enrol(format!("{HEAD}Bo,B1,MED,\nCy,C1,SAR,\n"));
    let dee = office.member("D1");
    let (mut post, [mut anns, mut cys]) = start(&dee, [&ann, &cy]);
    post.until("view", |it| it["members"][2].is_string());
    dee.ask(&["order", "Go", "--to", "MED"]);
    acknowledge(&ann, &mut anns);
    acknowledge(&cy, &mut cys);
    let counted = count(&dee, |it| it["acknowledged"] == 3);
    assert_eq!(states(&counted), json!([["MED", "answered", 1]]));
    assert_eq!(counted["complete"], false);
}

#[test]
fn a_move_that_the_office_has_taken_over_is_not_made_twice() {
    let office = Office::new(&format!("{HEAD}Bo,B1,MED,\nCy,C1,MED,\n"));
    let (dee, ann) = (office.member("D1"), office.member("A1"));
    let post = dee.up(&[]);
    dee.ask(&["assign", "DIV", "C1", "--from", "MED"]);
    drop(post);
    office.enrol(format!("{HEAD}Bo,B1,MED,\nCy,C1,DIV,\n"));
    dee.ask(&["init", &office.card("D1")]);
    let (mut post, [mut anns]) = start(&dee, [&ann]);
    post.until("view", |it| it["members"][1].is_string());
    dee.ask(&["order", "Go"]);
    acknowledge(&ann, &mut anns);
    let counted = count(&dee, |it| it["acknowledged"] == 2);
    assert_eq!(states(&counted), json!([["DIV", "silent", 1], ["MED", "answered", 1]]));
}

#[test]
fn somebody_on_no_channel_is_waited_for_and_a_revoked_answer_is_struck() {
    let office = Office::new(&format!("{HEAD}Ed,E1,,\n"));
    let [dee, ann, ed] = ["D1", "A1", "E1"].map(|it| office.member(it));
    let (mut post, [mut anns, mut eds]) = start(&dee, [&ann, &ed]);
    post.until("view", |it| it["members"][1].is_string());
    dee.ask(&["order", "Go"]);
    acknowledge(&ann, &mut anns);
    let counted = count(&dee, |it| it["acknowledged"] == 2 && it["listed"] == 3);
    assert_eq!(states(&counted), json!([["No channel", "waiting", 0], ["MED", "complete", 0]]));
    acknowledge(&ed, &mut eds);
    count(&dee, |it| it["complete"] == true && it["acknowledged"] == 3);
    dee.ask(&["notice", &office.revoke("E1")]);
    count(&dee, |it| it["complete"] == false && it["acknowledged"] == 2);
}

#[test]
fn an_answer_counts_after_its_person_has_left_the_call_or_been_taken_off() {
    let office = Office::new(&format!("{HEAD}Cy,C1,,\n"));
    let [dee, ann, cy] = ["D1", "A1", "C1"].map(|it| office.member(it));
    let (mut post, [mut anns, _cys]) = start(&dee, [&ann, &cy]);
    dee.ask(&["assign", "MED", "C1"]);
    post.until("view", |it| it["members"][2].is_string());
    dee.ask(&["order", "Go", "--to", "MED"]);
    count(&dee, |it| it["teams"][0]["not_acknowledged"][1].is_object());
    dee.ask(&["assign", "MED", "C1", "--off"]);
    // Ann answers after she has left the channel's call.
    order(&mut anns, "given");
    ann.ask(&["leave", "MED"]);
    ann.ask(&["acknowledge"]);
    assert_eq!(count(&dee, |it| it["acknowledged"] == 2)["complete"], false);
    cy.ask(&["acknowledge"]);
    count(&dee, |it| it["complete"] == true);
}

#[test]
fn a_team_that_is_moved_away_or_closed_has_not_thereby_acknowledged() {
    let office = Office::new(&format!("{HEAD}Bo,B1,SAR,\nCy,C1,MED,\n"));
    let [dee, bo] = ["D1", "B1"].map(|it| office.member(it));
    let (_post, [mut bos]) = start(&dee, [&bo]);
    dee.ask(&["order", "Go", "--to", "SAR"]);
    count(&dee, |it| it["teams"][0]["not_acknowledged"][0].is_object());
    dee.ask(&["assign", "DIV", "B1", "C1", "--only"]);
    bos.until("plan", |it| it["plan"] == "reassigned");
    // A later order's count is made after this one's.
    dee.ask(&["order", "Stay", "--to", "DIV"]);
    let first = || dee.ask(&["order"])["orders"][0]["count"].take();
    assert_eq!(states(&first()), json!([["SAR", "waiting", 0]]));
    bo.ask(&["acknowledge"]);
    eventually(|| (first()["complete"] == true).then_some(()));

    bos.until("order", |it| it["text"] == "Stay");
    bo.ask(&["acknowledge"]);
    count(&dee, |it| states(it) == json!([["DIV", "answered", 1]]));
    dee.ask(&["close-period"]);
    assert_eq!(count(&dee, |it| it["teams"][0]["not_on_air"] == 0)["complete"], false);
}

#[test]
fn a_sender_whose_teammates_are_moved_before_they_get_it_does_not_complete_its_team() {
    let office = Office::new(HEAD);
    let dee = office.member("D1");
    let _post = dee.up(&[]);
    dee.ask(&["order", "Go", "--to", "MED"]);
    count(&dee, |it| it["acknowledged"] == 1);
    dee.ask(&["assign", "DIV", "A1", "--only"]);
    // A later order's count is made after this one's.
    dee.ask(&["order", "Stay", "--to", "DIV"]);
    let first = || dee.ask(&["order"])["orders"][0]["count"].take();
    assert_eq!(states(&first()), json!([["MED", "silent", 1]]));
}

#[test]
fn somebody_who_had_left_a_team_before_the_order_does_not_complete_it() {
    let office = Office::new(&format!("{HEAD}Dan,N1,MED;LOG,\n"));
    let [dee, dan] = ["D1", "N1"].map(|it| office.member(it));
    let (_post, [mut dans]) = start(&dee, [&dan]);
    dee.ask(&["assign", "MED", "N1", "--off"]);
    dans.until("plan", |it| it["plan"] == "reassigned");
    eventually(|| (!dee.words(&["status"]).contains("Dan")).then_some(()));
    dee.ask(&["order", "Go", "--to", "MED", "--to", "LOG"]);
    acknowledge(&dan, &mut dans);
    count(&dee, |it| it["acknowledged"] == 2);
    dee.ask(&["assign", "DIV", "A1", "--only"]);
    // A later order's count is made after this one's.
    dee.ask(&["order", "Stay", "--to", "DIV"]);
    assert_eq!(dee.ask(&["order"])["orders"][0]["count"]["complete"], false);
}

#[test]
fn a_revoked_teammates_answer_does_not_complete_a_moved_team() {
    let office = Office::new(&format!("{HEAD}Dan,N1,,\n"));
    let [dee, dan] = ["D1", "N1"].map(|it| office.member(it));
    let (mut post, [mut dans]) = start(&dee, [&dan]);
    dee.ask(&["assign", "MED", "N1"]);
    post.until("view", |it| it["members"][1].is_string());
    dee.ask(&["order", "Go", "--to", "MED"]);
    acknowledge(&dan, &mut dans);
    count(&dee, |it| it["acknowledged"] == 2);
    dee.ask(&["revoke", "N1"]);
    dee.ask(&["assign", "DIV", "A1", "--only"]);
    // A later order's count is made after this one's.
    dee.ask(&["order", "Stay", "--to", "DIV"]);
    assert_eq!(dee.ask(&["order"])["orders"][0]["count"]["complete"], false);
}

#[test]
fn a_named_team_that_has_only_a_recorder_is_complete_once_that_has_the_order() {
    let office = Office::new(&format!("{HEAD}Rec,R1,REP,\n"));
    let [dee, rec] = ["D1", "R1"].map(|it| office.member(it));
    let (_post, address) = dee.up(&[]);
    let takes = rec.home.with_file_name("takes");
    let args = ["join", "REP", "--via", &address, "--record", takes.to_str().unwrap()];
    let _recorder = Process::spawn(crate::sound::peer(&rec, &args));
    dee.ask(&["order", "Go", "--to", "REP"]);
    count(&dee, |it| states(it) == json!([["REP", "complete", 0]]));
}

#[test]
fn a_carrier_with_no_channel_is_not_waited_for() {
    let office = Office::new(&format!("{HEAD}Hub,H1,,\n"));
    let [dee, ann, hub] = ["D1", "A1", "H1"].map(|it| office.member(it));
    let (_hub, address) = hub.up(&["--carry"]);
    let [_post, mut anns] = [&dee, &ann].map(|it| it.up(&["--via", &address]).0);
    dee.ask(&["order", "Go"]);
    acknowledge(&ann, &mut anns);
    assert_eq!(states(&count(&dee, |it| it["complete"] == true)), json!([["MED", "complete", 0]]));
}

#[test]
fn somebody_whose_device_was_a_recorder_when_the_order_came_is_waited_for() {
    let office = Office::new(HEAD);
    let [dee, ann] = ["D1", "A1"].map(|it| office.member(it));
    let (_post, address) = dee.up(&[]);
    let takes = ann.home.with_file_name("takes");
    let args = ["join", "MED", "--via", &address, "--record", takes.to_str().unwrap()];
    let recorder = Process::spawn(crate::sound::peer(&ann, &args));
    dee.ask(&["order", "Go"]);
    count(&dee, |it| it["complete"] == true);
    drop(recorder);
    let _anns = ann.up(&["--via", &address]);
    count(&dee, |it| {
        it["complete"] == false && it["teams"][0]["not_acknowledged"][0]["name"] == "Ann"
    });
    ann.ask(&["acknowledge"]);
    count(&dee, |it| it["complete"] == true && it["acknowledged"] == 2);
}
