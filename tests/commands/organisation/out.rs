//! Every way of being out, against every place that asks.

use muster_node::Home;

use super::Office;
use super::deputies::{gather, is_with, wait};
use crate::page::{Page, scene};
use crate::support::{Device, Process};

const ROSTER: &str = "name,callsign,channels,rights\nDee,D1,MED-1,deputy\nAnn,A1,MED-1,\n\
                      Bo,B1,MED-1,\nEd,E1,MED-1,deputy\nWes,W1,MED-1,orders watch\nYan,Y1,,\n";
const REVOKED: (i32, &str) = (40, "revoked");
const LAPSED: (i32, &str) = (18, "not_on_card");

/// Wes is in the call of the others, and Ann has a text of his.
struct Team {
    office: Office,
    /// Dee, Ann, Bo and Ed.
    others: [(Device, Process); 4],
    wes: (Device, Process),
    card: String,
}

impl Team {
    /// A walk-in is vouched for by Dee, and put on the channel by Ed.
    fn new(is_walk_in: bool) -> Self {
        let office =
            Office::new(&ROSTER.replace("Wes,W1", if is_walk_in { "Zed,Z1" } else { "Wes,W1" }));
        let others = gather(&office, ["D1", "A1", "B1", "E1"]);
        let [(dee, _), (ann, _), _, (ed, _)] = &others;
        let mut wes = if is_walk_in {
            let wes = Device::new("unknown");
            let mut process = wes.start(&["walk-in", "--yes"]);
            let code = process.until("plan", |it| it["plan"] == "code");
            dee.ask(&["vouch", code["code"].as_str().unwrap(), "Wes", "--callsign", "W1"]);
            wait(|| ed.words(&["plan"]).contains("W1"));
            ed.ask(&["assign", "MED-1", "W1"]);
            (wes, process)
        } else {
            let wes = office.member("W1");
            let process = wes.up(&["--via", &address(dee)]).0;
            (wes, process)
        };
        is_with(&mut wes.1, "MED-1", &["Dee", "Ann", "Bo", "Ed", "Wes"]);
        wait(|| ann.words(&["status"]).contains("Wes (W1"));
        wes.0.ask(&["text", "The bridge is open"]);
        wait(|| ann.words(&["status"]).contains("The bridge is open"));
        let card = Home::peek_card(&wes.0.home).unwrap().unwrap().text();
        let card = office.file("wes.card", card.as_bytes());
        Self { office, others, wes, card }
    }

    fn deputy(&self, request: &[&str]) {
        self.others[0].0.ask(request);
    }

    /// The office revokes this card, and Ann is given the notice.
    fn notice(&mut self, callsign: &str) {
        let notice = self.office.revoke(callsign);
        self.others[1].0.ask(&["notice", &notice]);
        wait(|| self.others[3].0.words(&["notice"]).contains(callsign));
    }

    fn is_seated(&self) -> bool {
        let status = self.others[1].0.ask(&["status"]);
        status["calls"][0]["members"].as_array().unwrap().contains(&"Wes".into())
    }

    fn expect_out(self, (status, reason): (i32, &str)) {
        let ((ann, _), (wes, _)) = (&self.others[1], &self.wes);
        let mark = if status == LAPSED.0 { "lapsed" } else { "revoked" };
        let text = format!("Text from {mark} Wes");
        // The call, its texts, and the log.
        wait(|| !self.is_seated());
        wait(|| ann.words(&["status"]).contains(&text));
        wait(|| ann.words(&["log"]).contains(&format!("[{mark}] Wes (W1)")));
        assert!(!ann.words(&["status"]).contains("Lost on"));

        // Its own screens and commands.
        wait(|| wes.ask(&["status"])[mark] == true);
        assert!(!wes.words(&["status"]).contains("The bridge is open"));
        wes.run(&["ring", "A1"]).fails(status, reason);
        assert!(wes.run(&["order", "Go"]).exit() != 0 && wes.run(&["board"]).exit() != 0);
        let doctor = || wes.command(&["doctor", "--no-sound"]).output().unwrap().status.code();
        wait(|| doctor() == Some(status));

        // The card, as a spare.
        let Self { others: [_, (ann, anns), ..], card, office: _office, .. } = self;
        let init = || ann.command(&["init", &card, "--replace"]).output().unwrap().status.code();
        wait(|| init() == Some(status));
        drop(anns);
        let anns = ann.up(&[]);
        wait(|| ann.words(&["status"]).contains(&text));
        drop(anns);
        ann.run(&["init", &card, "--replace"]).fails(status, reason);
    }
}

fn address(device: &Device) -> String {
    device.ask(&["status"])["listen"].as_str().unwrap().to_owned()
}

#[test]
fn by_the_office_s_notice() {
    let mut team = Team::new(false);
    team.notice("W1");
    team.expect_out(REVOKED);
}

#[test]
fn by_a_deputy_s_revocation() {
    let team = Team::new(false);
    team.deputy(&["revoke", "W1"]);
    team.expect_out(REVOKED);
}

#[test]
fn by_that_of_a_deputy_whom_the_office_then_revokes() {
    let mut team = Team::new(false);
    team.deputy(&["revoke", "W1"]);
    wait(|| team.wes.0.ask(&["status"])["revoked"] == true && !team.is_seated());
    team.notice("D1");
    team.expect_out(REVOKED);
}

#[test]
fn by_the_end_of_a_walk_in_s_period_though_the_channel_is_kept() {
    let team = Team::new(true);
    team.deputy(&["close-period", "--keep", "MED-1"]);
    team.expect_out(LAPSED);
}

#[test]
fn by_the_revocation_of_the_deputy_who_vouched_though_another_has_assigned() {
    let mut team = Team::new(true);
    team.notice("D1");
    team.expect_out(LAPSED);
}

#[test]
fn a_watch_ends_with_a_card_that_lacks_the_right() {
    let Team { office, others: [_, (ann, _anns), ..], wes: (wes, process), .. } = Team::new(false);
    let is_watched = || ann.ask(&["status"])["watched_by"][0].is_string();
    wes.ask(&["board"]);
    wait(is_watched);
    drop(process);
    office.enrol(ROSTER.replace("orders watch", ""));
    wes.ask(&["init", &office.card("W1")]);
    let _process = wes.up(&["--via", &address(&ann)]);
    wes.run(&["board"]).fails(3, "not_possible");
    wait(|| !is_watched());
}

#[test]
fn nobody_is_let_back_by_an_older_folder_of_calls() {
    let team = Team::new(false);
    let [(dee, _), (ann, _), _, (ed, _)] = &team.others;
    let (calls, old) = (ann.home.join("calls"), ann.home.with_file_name("old"));
    let copy = std::process::Command::new("cp").arg("-a").args([&calls, &old]).status();
    assert!(old.join("bars").exists(), "{copy:?}");
    team.deputy(&["revoke", "W1"]);
    wait(|| !team.is_seated() && ann.ask(&["plan"])["revoked"][0] == "W1");
    [ann, dee, ed].iter().for_each(|it| wait(|| it.run(&["expel", "Bo"]).exit() == 0));
    wait(|| ann.words(&["log"]).contains("expelled"));
    // That returns once all that the device keeps is on its disk.
    ann.ask(&["notice", &team.office.revoke("Y1")]);
    let [_, ann, bo, _] = team.others.map(|(device, _)| device);
    drop(team.wes);
    std::fs::remove_dir_all(&calls).unwrap();
    std::fs::rename(old, calls).unwrap();

    let (mut anns, address) = ann.up(&[]);
    assert!(ann.words(&["notice"]).contains("Y1") && ann.ask(&["plan"])["revoked"][0] == "W1");
    wait(|| ann.run(&["regroup"]).exit() == 0);
    anns.until("view", |it| it["members"].as_array().unwrap().len() == 1);
    std::fs::remove_dir_all(bo.home.join("calls")).unwrap();
    bo.start(&["join", "MED-1", "--via", &address]).fails(15, "barred");
}

#[test]
fn until_a_deputy_lifts_what_a_revoked_one_has_signed() {
    let mut team = Team::new(false);
    team.wes.0.ask(&["via", &address(&team.others[3].0)]);
    team.deputy(&["revoke", "W1"]);
    wait(|| !team.is_seated() && team.others[3].0.ask(&["plan"])["revoked"][0] == "W1");
    team.others[3].0.run(&["revoke", "--undo", "W1"]).fails(3, "not_possible");
    team.notice("D1");
    team.others[3].0.ask(&["revoke", "--undo", "W1"]);
    wait(|| team.is_seated() && team.wes.0.ask(&["status"])["revoked"] != true);
    team.wes.0.ask(&["text", "Back again"]);
    let log = || team.others[1].0.words(&["log"]);
    wait(|| log().lines().any(|it| it.contains("Back again") && it.contains("[verified] Wes")));
    assert!(!log().contains("[revoked] Wes (W1) joined"), "{}", log());
}

#[test]
fn a_walk_in_signs_in_again_though_the_cancel_of_their_alert_can_never_leave() {
    let team = Team::new(true);
    let Team { others: [_, (ann, _), ..], wes: (wes, _), .. } = &team;
    wes.ask(&["alert"]);
    wait(|| ann.words(&["status"]).contains("ALERT"));
    team.deputy(&["close-period"]);
    wait(|| wes.ask(&["status"])["lapsed"] == true && !team.is_seated());
    assert!(ann.words(&["status"]).contains("lapsed Wes (W1)"));
    wes.run(&["alert", "--cancel"]).exit();
    let Team { others, wes: (wes, process), .. } = team;
    drop(process);
    let mut again = wes.start(&["walk-in", "--yes"]);
    let code = again.until("plan", |it| it["plan"] == "code");
    others[0].0.ask(&["vouch", code["code"].as_str().unwrap(), "Wes", "--on", "MED-1"]);
    is_with(&mut again, "MED-1", &["Dee", "Ann", "Bo", "Ed", "Wes"]);
}

fn await_on_page(device: &Device, words: &str) {
    let page = Page::of(device);
    wait(|| scene(&mut page.watch(), |_| true).to_string().contains(words));
}

#[test]
fn a_revoked_device_that_keeps_its_seat_is_not_shown_as_on_the_air() {
    let office = Office::new(ROSTER);
    let [(ann, _anns), (bo, _bos)] = gather(&office, ["A1", "B1"]);
    ann.ask(&["notice", &office.revoke("B1")]);
    await_on_page(&bo, "Card revoked");
}

#[test]
fn a_tile_marks_its_last_speaker_once_that_is_out() {
    let office = Office::new(ROSTER);
    let [(dee, mut dees), (bo, _bos)] = gather(&office, ["D1", "B1"]);
    let _talk = bo.run(&["talk"]);
    dees.hears(&["Bo"]);
    dee.ask(&["revoke", "B1"]);
    is_with(&mut dees, "MED-1", &["Dee"]);
    await_on_page(&dee, ": revoked Bo");
}
