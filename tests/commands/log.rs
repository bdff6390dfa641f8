//! The log, and its audit.

use std::fs;
use std::path::PathBuf;

use muster_node::{Authority, Home, Person};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::bad_disk::{BadDisk, Fault};
use crate::page::{Page, scene};
use crate::support::{Device, Preload, Process, authority, call_of, enrolled, eventually};

fn rows(device: &Device, options: &[&str]) -> Vec<Value> {
    let text = device.words(&[&["log", "--json"], options].concat());
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn told(rows: &[Value]) -> Vec<String> {
    let tell = |row: &Value| {
        format!("{} {}", row["name"].as_str().unwrap_or("-"), row["event"].as_str().unwrap())
    };
    rows.iter().map(tell).collect()
}

/// Ann's call: Eve is expelled, Dan dies, Bob hangs up, and then Ann does.
fn eventful_call() -> [Device; 4] {
    let devices = ["Ann", "Bob", "=Éve()", "Dan"].map(Device::new);
    let [mut ann, mut bob, _eve, mut dan] = call_of(&devices);
    ann.hears(&["=Éve()", "Bob", "Dan"]);
    devices[0].ask(&["expel", "=Éve()"]);
    for (device, process) in [(&devices[1], &mut bob), (&devices[3], &mut dan)] {
        process.next("poll");
        device.ask(&["vote", "yes"]);
    }
    ann.view_of(&["Ann", "Bob", "Dan"]);
    drop(dan);
    ann.view_of(&["Ann", "Bob"]);
    bob.signal(Signal::SIGINT);
    ann.view_of(&["Ann"]);
    ann.signal(Signal::SIGINT);
    assert_eq!((ann.exit(), bob.exit()), (0, 0));
    devices
}

#[test]
fn the_log_tells_a_card_holder_from_a_guest_and_a_revocation_from_an_expulsion() {
    let roster = [("Ann", "A-1", ""), ("Bo", "B-2", ""), ("Dana Dispatch", "D-3", "")];
    let [ann, bo, dana] = enrolled(roster);
    let (mut anns, ticket) = ann.call(&[]);
    let (_bos, _danas) = (bo.join(&ticket), dana.join(&ticket));
    let verified = |device: &Device| device.ask(&["status"])["calls"][0]["verified"].clone();
    eventually(|| [&ann, &bo].iter().all(|it| verified(it)[2].is_object()).then_some(()));
    let (file, card) = (ann.home.with_file_name("notice"), Home::peek_card(&dana.home));
    let notice = authority().revoke(card.unwrap().unwrap().credential());
    ann.ask(&["notice", &notice.text()]);
    anns.view_of(&["Ann", "Bo", "Dana Dispatch"]);
    anns.view_of(&["Ann", "Bo"]);
    let guest = Device::new("Dana Dispatch");
    let _guests = guest.join(&ann.invite(&[]));
    anns.view_of(&["Ann", "Bo", "Dana Dispatch"]);
    // Any card would have come by then.
    std::thread::sleep(std::time::Duration::from_millis(3_100));
    anns.signal(Signal::SIGINT);
    anns.exit();

    let export = ann.words(&["log", "--export"]);
    fs::write(&file, &export).unwrap();
    for text in [ann.words(&["log"]), guest.words(&["log", "--verify", file.to_str().unwrap()])] {
        for line in [
            "[verified] Dana Dispatch (D-3) joined",
            "[revoked] Dana Dispatch (D-3) was expelled, because the card was revoked",
            "[guest] Dana Dispatch joined",
        ] {
            assert!(text.contains(line), "no {line} in {text}");
        }
    }
    assert_eq!(rows(&ann, &[])[0]["members"], json!(["Ann"]));
    assert!(ann.words(&["log", "--csv"]).contains(",revoked,D-3,\"[verified] Ann"));
    let expulsion = rows(&ann, &[]).into_iter().find(|row| row["event"] == "expelled").unwrap();
    assert_eq!(expulsion["approved_by"], json!([]), "nobody was asked");
    assert_eq!(expulsion["upheld_by"], json!(["Ann", "Bo"]));
    assert_eq!(expulsion["cause"], "notice");
}

#[test]
fn the_log_tells_of_a_failed_expulsion_and_of_a_cancelled_ticket() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let ([_anns, mut bobs, _cats], [ann, bob, _]) = (call_of(&devices), &devices);
    let has = |row: &str| eventually(|| told(&rows(ann, &[])).into_iter().find(|it| it == row));
    ann.ask(&["expel", "Cat"]);
    bobs.next("poll");
    bob.ask(&["vote", "no"]);
    has("Cat not_expelled");
    let ticket = ann.invite(&[]);
    ann.ask(&["invite", "--cancel"]);
    Device::new("Max").start(&["join", &ticket]).fails(11, "cancelled");
    has("Max turned_away");
    let table = ann.words(&["log", "--csv"]);
    assert!(table.contains(",not_expelled,Cat,") && table.contains(",turned_away,Max,"), "{table}");
}

/// Cat cancels the tickets in a regroup of her own, and Eve uses one of them in the original.
#[test]
fn somebody_whose_ticket_was_cancelled_elsewhere_is_asked_about_let_in_and_logged() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let [mut anns, bobs, mut cats] = call_of(&devices);
    let ([ann, _, cat], eve) = (&devices, Device::new("Eve"));
    let ticket = ann.invite(&[]);
    [&anns, &bobs].iter().for_each(|it| it.signal(Signal::SIGSTOP));
    cats.phase("cut_off");
    cat.ask(&["regroup"]);
    cats.view_of(&["Cat"]);
    cat.invite(&["--cancel"]);
    cats.signal(Signal::SIGSTOP);
    [&anns, &bobs].iter().for_each(|it| it.signal(Signal::SIGCONT));
    anns.view_of(&["Ann", "Bob"]);
    let mut eves = eve.join(&ticket);
    cats.signal(Signal::SIGCONT);

    let question = cats.next("doubted");
    assert_eq!((&question["name"], &question["seated"]), (&json!("Eve"), &json!(true)));
    let shown = scene(&mut Page::of(cat).watch(), |it| it["calls"][0]["questions"][0].is_object());
    assert!(
        shown["calls"][0]["questions"][0]["question"].as_str().unwrap().starts_with("Let Eve#")
    );
    anns.hears(&["Bob", "Cat", "Eve"]);
    eves.hears(&["Ann", "Bob"]);
    assert!(!eves.has_seen(|it| it["event"] == "hearing" && it.to_string().contains("Cat")));

    // A no only takes the question away.
    cat.ask(&["vote", "no", "--question", &question["number"].to_string()]);
    assert_eq!(cat.ask(&["status"])["calls"][0]["doubted"][0]["number"], Value::Null);
    assert!(cat.words(&["status"]).contains("`muster let-in "));
    assert_ne!(cat.run(&["let-in", "Nobody"]).exit(), 0);
    assert_eq!(ann.ask(&["let-in", "Eve"])["by"], "Ann");
    eves.hears(&["Ann", "Bob", "Cat"]);
    assert_eq!(cat.ask(&["status"])["calls"][0]["doubted"], json!([]));
    let row = eventually(|| rows(cat, &[]).into_iter().find(|row| row["event"] == "let_in"));
    assert_eq!((&row["name"], &row["by"]), (&json!("Eve"), &json!("Ann")));
}

#[test]
fn a_card_holder_who_leaves_at_once_is_not_logged_as_a_guest() {
    let [ann, bo] = enrolled([("Ann", "A-1", ""), ("Bo", "B-2", "")]);
    let (_anns, ticket) = ann.call(&[]);
    let bos = bo.join(&ticket);
    bos.signal(Signal::SIGINT);
    let has_gone = |row: &Value| row["event"] == "left";
    let rows = eventually(|| Some(rows(&ann, &[])).filter(|rows| rows.iter().any(has_gone)));
    assert!(rows.iter().all(|row| row["mark"] != "guest"), "{rows:?}");
}

#[test]
fn the_log_tells_who_came_went_and_spoke_and_anybody_can_verify_it() {
    let [ann, bob, ..] = eventful_call();
    let all = told(&rows(&ann, &[]));
    for speaker in ["Ann", "Bob", "=Éve()", "Dan"] {
        assert!(all.contains(&format!("{speaker} spoke")), "{all:?}");
    }
    let audit = rows(&ann, &["--verify"]);
    let story = [
        "- started",
        "Bob joined",
        "=Éve() joined",
        "Dan joined",
        "=Éve() expelled",
        "Dan dropped",
        "Bob left",
        "- verified",
    ];
    assert_eq!(told(&audit), story);
    assert_eq!(audit[4]["approved_by"], json!(["Ann", "Bob", "Dan"]));
    assert_eq!(audit[7]["stretches"], rows(&bob, &["--verify"]).last().unwrap()["stretches"]);

    let table = ann.words(&["log", "--csv"]);
    assert!(table.starts_with("\u{feff}time,call,view,event,name,"), "{table}");
    assert!(table.contains(",expelled,'=Éve(),#") && !table.contains(",="), "{table}");

    // An outsider needs only the file, as a mail program may have saved it.
    let (auditor, export) = (Device::new("Auditor"), ann.words(&["log", "--export"]));
    let file = ann.home.join("export");
    let path = file.to_str().unwrap();
    fs::write(&file, format!("\u{feff}{}\r\n", export.replace('\n', "\r\n"))).unwrap();
    assert_eq!(rows(&auditor, &["--verify", path]), audit);

    // A forger leaves out the count of lines, so each refusal below rests on the chain.
    let mut lines: Vec<_> = export.lines().collect();
    lines[0] = r#"{"muster_log":4}"#;
    fs::write(&file, lines[..6].join("\n")).unwrap();
    assert_eq!(auditor.run(&["log", "--verify", path]).exit(), 0);
    let refused = |lines: &[&str]| {
        fs::write(&file, lines.join("\n")).unwrap();
        auditor.run(&["log", "--verify", path]).fails(50, "bad_log")
    };
    assert!(refused(&[&lines[..5], &lines[6..]].concat()).contains("view"));
    assert!(refused(&[&lines[..7], &["{"]].concat()).contains("line 8"));
    assert!(refused(&["name,callsign"]).contains("not a log"));
    assert!(refused(&["{\"muster_log\":9}"]).contains("another version"));

    // No bit of the expulsion can be changed.
    let mut line: Value = serde_json::from_str(lines[5]).unwrap();
    let link = data_encoding::BASE64.decode(line["link"].as_str().unwrap().as_bytes()).unwrap();
    for at in (0..link.len()).step_by(7) {
        let mut forged = link.clone();
        forged[at] ^= 1;
        line["link"] = data_encoding::BASE64.encode(&forged).into();
        refused(&[&lines[..5], &[&*line.to_string()]].concat());
    }
}

#[test]
fn the_log_shows_a_cut_and_goes_on_after_a_crash() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    assert_eq!(devices[0].words(&["log"]), "Nothing has been logged yet.\n");
    let [mut ann, bob, cat] = call_of(&devices);
    ann.hears(&["Bob", "Cat"]);
    cat.signal(Signal::SIGSTOP);
    drop(bob);
    ann.phase("cut_off");
    cat.signal(Signal::SIGCONT);
    ann.phase("live");
    let mut bob = devices[1].start(&["join"]);
    bob.hears(&["Ann", "Cat"]);
    ann.hears(&["Bob", "Cat"]);
    for (device, event) in [(0, "- cut_off"), (0, "- in_touch"), (1, "Bob returned")] {
        let logged = || told(&rows(&devices[device], &[])).iter().any(|row| row == event);
        crate::support::eventually(|| logged().then_some(()));
    }
    let verdict = rows(&devices[1], &["--verify"]).pop().unwrap();
    assert_eq!(verdict["stretches"].as_array().unwrap().len(), 1, "{verdict}");
}

#[test]
fn a_hang_up_that_a_frozen_call_cannot_record_still_ends_the_log() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, bob] = call_of(&devices);
    bob.signal(Signal::SIGSTOP);
    ann.phase("cut_off");
    ann.signal(Signal::SIGINT);
    assert_eq!((ann.next("ended")["how"].as_str(), ann.exit()), (Some("left_unrecorded"), 0));
    assert_eq!(told(&rows(&devices[0], &[])).last().unwrap(), "- ended");
}

#[test]
fn a_guest_s_name_puts_nobody_into_an_audit() {
    let (ann, bob) = (Device::enrolled("Ann", "A1", ""), Device::new("Bob"));
    let guest = Device::new("Zed, [verified] Cat (C1)");
    let (mut anns, ticket) = ann.call(&[]);
    let _others = [guest.join(&ticket), bob.join(&ticket)];
    anns.until("view", |view| view["number"] == 3);
    eventually(|| ann.words(&["log"]).contains("Bob joined").then_some(()));
    for text in [ann.words(&["log", "--verify"]), ann.words(&["log", "--verify", "--csv"])] {
        assert!(text.contains(r"Zed, \[verified\] Cat (C1)"), "{text}");
        // The table's own column for the name holds it as it is.
        assert!(!text.replace(&format!(",\"{}\",", guest.name), "").contains("[verified] Cat"));
    }
}

#[test]
fn a_notice_marks_only_what_follows_it_whatever_the_clock_did() {
    let [ann, bo] = enrolled([("Ann", "A-1", ""), ("Bo", "B-2", "")]);
    let (_anns, ticket) = ann.call(&[]);
    let _bos = bo.join(&ticket);
    eventually(|| ann.words(&["log"]).contains("[verified] Bo (B-2) joined").then_some(()));
    let export = ann.words(&["log", "--export"]);
    let call = &rows(&ann, &[])[0]["call"];
    let notice = authority().revoke(Home::peek_card(&bo.home).unwrap().unwrap().credential());
    let time = "1970-01-01T00:00:09Z";
    let held = json!({"time": time, "call": call, "entry": "revoked", "notice": notice});
    let file = ann.home.with_file_name("export");
    fs::write(&file, format!("{export}{held}\n")).unwrap();
    let audit = rows(&ann, &["--verify", file.to_str().unwrap()]);
    assert_eq!(json!([audit[1]["name"], audit[1]["mark"]]), json!(["Bo", "verified"]));
}

#[test]
fn a_log_verifies_after_a_change_of_organisation_and_only_the_last_one_vouches() {
    let (host, ann) = (Device::new("Host"), Device::enrolled("Ann", "A1", ""));
    let (_hosts, ticket) = host.call(&[]);
    let visit = || {
        let mut anns = ann.join(&ticket);
        anns.signal(Signal::SIGINT);
        assert_eq!(anns.exit(), 0);
    };
    visit();
    let second = Authority::new("Relief".parse().unwrap(), &[2; 32]);
    let (name, callsign) = ("Ann".parse().unwrap(), "A1".parse().unwrap());
    let card = second.card(&Person { name, callsign, channels: Vec::new() }, 0);
    Home::enrol(&ann.home, &card).unwrap();
    visit();
    assert_eq!(ann.ask(&["log", "--verify"])["organisation"], card.organisation().to_string());
    let joins = rows(&ann, &[]).into_iter().filter(|row| row["event"] == "joined");
    assert_eq!(Vec::from_iter(joins.map(|row| row["mark"].clone())), ["former", "verified"]);
}

#[test]
fn an_empty_file_fails_an_audit() {
    let auditor = Device::new("Auditor");
    let file = auditor.home.with_file_name("export");
    for empty in ["", "\r\n"] {
        fs::write(&file, empty).unwrap();
        let mut audit = auditor.run(&["log", "--verify", file.to_str().unwrap()]);
        assert!(audit.fails(50, "bad_log").contains("not a log"));
    }
}

#[test]
fn an_expulsion_from_an_unrelated_call_of_the_same_name_is_still_the_people_s() {
    let devices = ["Ann", "Bob", "Dan"].map(Device::new);
    for _ in 0..2 {
        let [mut ann, mut bob, mut dan] = call_of(&devices);
        devices[0].ask(&["expel", "Dan"]);
        bob.next("poll");
        devices[1].ask(&["vote", "yes"]);
        ann.view_of(&["Ann", "Bob"]);
        dan.exit();
        for process in [&mut bob, &mut ann] {
            process.signal(Signal::SIGINT);
            process.exit();
        }
    }
    let expulsions = rows(&devices[0], &[]).into_iter().filter(|row| row["event"] == "expelled");
    let yeses = expulsions.map(|row| row["approved_by"].as_array().unwrap().len());
    assert_eq!(Vec::from_iter(yeses), [2, 2]);
}

#[test]
fn the_log_names_somebody_who_left_before_it_began_and_was_expelled() {
    let devices = ["Ann", "Gus"].map(Device::new);
    let [mut ann, gus] = call_of(&devices);
    gus.signal(Signal::SIGINT);
    ann.view_of(&["Ann"]);
    let cat = Device::new("Cat");
    let _cats = cat.join(&devices[0].invite(&[]));
    cat.ask(&["expel", "Gus"]);
    ann.next("poll");
    devices[0].ask(&["vote", "yes"]);
    let row = eventually(|| rows(&cat, &[]).into_iter().find(|row| row["event"] == "expelled"));
    assert_eq!(row["name"], "Gus");
}

/// The device of somebody who has logged 18 views. Bob leaves in the fifth.
fn busy_log() -> Device {
    let devices = ["Ann", "Bob", "Cat", "Dan"].map(Device::new);
    let [mut ann, bob, cat, _dan] = call_of(&devices);
    bob.signal(Signal::SIGINT);
    ann.view_of(&["Ann", "Cat", "Dan"]);
    drop(cat);
    ann.view_of(&["Ann", "Dan"]);
    let ticket = devices[0].invite(&[]);
    for guest in ["Eve", "Fay", "Gus", "Hal", "Ivy", "Jo"].map(Device::new) {
        let mut visit = guest.join(&ticket);
        visit.signal(Signal::SIGINT);
        visit.exit();
    }
    ann.signal(Signal::SIGINT);
    ann.exit();
    devices.into_iter().next().unwrap()
}

/// The rows that tell who came and went.
fn changes(device: &Device) -> Vec<Value> {
    let rows = rows(device, &[]).into_iter();
    rows.filter(|row| row["device"].is_string() && row["view"].is_u64()).collect()
}

/// The changes that are shown while the lines of these `views` are damaged, and the error.
fn changes_without(device: &Device, views: &[usize]) -> (Vec<Value>, String) {
    let path = device.home.join("log/00000001.jsonl");
    let text = fs::read_to_string(&path).unwrap();
    let links = Vec::from_iter(text.lines().filter(|line| line.contains(r#""entry":"link""#)));
    let damage = |text: String, view: &usize| {
        text.replace(links[view - 1], &links[view - 1].replace("link", "limk"))
    };
    fs::write(&path, views.iter().fold(text.clone(), damage)).unwrap();
    let shown = (changes(device), device.run(&["log"]).fails(50, "bad_log").to_owned());
    device.run(&["log", "--verify"]).fails(50, "bad_log");
    fs::write(&path, text).unwrap();
    shown
}

#[test]
fn damaged_lines_hide_no_change_but_their_own() {
    let ann = busy_log();
    let all = changes(&ann);
    for views in [&[1][..], &[2], &[5], &[6], &[5, 7], &[15], &[5, 6], &[1, 2, 3], &[4, 5, 6, 7, 8]]
    {
        let is_spared = |row: &&Value| !views.iter().any(|view| row["view"] == *view);
        let expected = Vec::from_iter(all.iter().filter(is_spared).cloned());
        assert_eq!(changes_without(&ann, views).0, expected, "{views:?}");
    }
}

#[test]
fn somebody_who_is_heard_after_a_regroup_is_shown_and_logged_in_the_call_that_seats_them() {
    let devices = ["Ann", "Bob", "Cat", "Dan"].map(Device::new);
    let [mut ann, _bob, cat, dan] = call_of(&devices);
    drop((cat, dan));
    ann.phase("cut_off");
    let old = devices[0].ask(&["regroup"])["call"].clone();
    ann.view_of(&["Ann"]);
    let _press = devices[1].run(&["talk", "--urgent"]);
    assert_eq!(ann.next("urgent")["name"], "Bob");
    ann.next("hearing");
    let shown = scene(&mut Page::of(&devices[0]).watch(), |_| true);
    assert_eq!(shown["alarm"], "URGENT: Bob");
    let people = shown["calls"][0]["people"].as_array().unwrap().iter();
    let bob = Vec::from_iter(people.filter(|it| it["name"].as_str().unwrap().starts_with("Bob")));
    assert_eq!(bob[0]["marks"], json!(["urgent", "speaking", "dropped"]));
    ann.signal(Signal::SIGINT);
    ann.exit();
    let his = devices[1].ask(&["status"])["device"].clone();
    let mut rows = rows(&devices[0], &[]);
    rows.retain(|row| row["device"] == his);
    assert!(rows.iter().any(|row| row["event"] == "urgent"));
    assert!(rows.iter().all(|row| row["name"] == "Bob" && row["call"] == old), "{rows:?}");
}

#[test]
fn what_a_device_learns_late_is_not_dated_as_if_it_had_just_happened() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let [mut ann, bob, _cat] = call_of(&devices);
    drop(bob);
    ann.view_of(&["Ann", "Cat"]);
    let _bob = devices[1].start(&["join"]);
    for (device, is_late) in [(&devices[0], false), (&devices[1], true)] {
        let is_whole = |rows: &Vec<Value>| told(rows).contains(&"Bob returned".into());
        let rows = eventually(|| Some(rows(device, &[])).filter(is_whole));
        for (row, told) in rows.iter().zip(told(&rows)) {
            match told.as_str() {
                "- started" | "Bob dropped" => assert_eq!(row["late"] == true, is_late, "{row}"),
                "Bob joined" | "Bob returned" => assert!(row["late"].is_null(), "{row}"),
                _ => {}
            }
        }
        assert_eq!(device.words(&["log"]).contains("(earlier) Ann started the call"), is_late);
    }
}

#[test]
fn what_happened_while_a_device_slept_is_marked_as_learnt_late() {
    let devices = ["Ann", "Bob", "Cat", "Dan", "Max"].map(Device::new);
    let [mut ann, bob, _cat, _dan, max] = call_of(&devices);
    ann.next("hearing");
    bob.signal(Signal::SIGSTOP);
    max.signal(Signal::SIGINT);
    ann.view_of(&["Ann", "Cat", "Dan"]);
    std::thread::sleep(std::time::Duration::from_secs(4));
    bob.signal(Signal::SIGCONT);
    let is_back = |rows: &Vec<Value>| told(rows).contains(&"Bob returned".into());
    let rows = eventually(|| Some(rows(&devices[1], &[])).filter(is_back));
    let missed =
        rows.iter().filter(|row| row["view"].as_u64() > Some(5) && row["members"] != json!([]));
    let missed = Vec::from_iter(missed.filter(|row| row["event"] != "returned"));
    assert!(!missed.is_empty() && missed.iter().all(|row| row["late"] == true), "{missed:#?}");
}

/// Takes the spares out of a log, but for the last `kept`.
fn remove_spares(ann: &Device, kept: usize) {
    let path = ann.home.join("log/00000001.jsonl");
    let without_spare = |line: &str| match line.split_once(r#","spare":""#) {
        Some((start, _)) => {
            format!("{start},\"check\":\"{:08x}\"}}\n", crc32fast::hash(start.as_bytes()))
        }
        None => format!("{line}\n"),
    };
    let log = fs::read_to_string(&path).unwrap();
    let last = log.rmatch_indices(r#","spare":""#).nth(kept).unwrap().0;
    let (bare, rest) = log.split_at(last + log[last..].find('\n').unwrap() + 1);
    let log = bare.lines().map(without_spare).collect::<String>() + rest;
    fs::write(&path, log).and_then(|()| fs::remove_file(path.with_extension("end"))).unwrap();
}

/// As in a crowd's log.
#[test]
fn with_few_spares_a_damaged_step_hides_the_views_up_to_the_next() {
    let ann = busy_log();
    remove_spares(&ann, 2);
    let mut expected = changes(&ann);
    let last = expected.iter().filter_map(|row| row["view"].as_u64()).max().unwrap();
    expected.retain(|row| !(Some(5)..Some(last - 1)).contains(&row["view"].as_u64()));
    assert_eq!(changes_without(&ann, &[5]).0, expected);
}

#[test]
fn with_no_spares_a_damaged_step_makes_no_row_false_and_the_hidden_views_are_counted() {
    let ann = busy_log();
    remove_spares(&ann, 0);
    let mut expected = changes(&ann);
    let later = expected.extract_if(.., |row| row["view"].as_u64() >= Some(5)).count();
    let (shown, error) = changes_without(&ann, &[5]);
    assert_eq!(shown, expected);
    assert!(later >= 13 && error.ends_with(&format!("not shown: {}", later - 1)), "{error}");
}

#[test]
fn a_later_revocation_leaves_the_people_s_vote_in_the_log() {
    let [ann, bo, lou, cat] =
        enrolled([("Ann", "A1", ""), ("Bo", "B1", ""), ("Lou", "L1", ""), ("Cat", "C1", "")]);
    let (mut anns, ticket) = ann.call(&[]);
    let (mut bos, lous) = (bo.join(&ticket), lou.join(&ticket));
    anns.view_of(&["Ann", "Bo", "Lou"]);
    drop(lous);
    anns.view_of(&["Ann", "Bo"]);
    let _cats = cat.join(&ticket);
    cat.ask(&["expel", "Lou"]);
    anns.next("poll");
    ann.ask(&["vote", "yes"]);
    bos.next("poll");
    bo.ask(&["vote", "yes"]);
    let row = || rows(&cat, &[]).into_iter().find(|row| row["event"] == "expelled");
    assert_eq!(eventually(row)["approved_by"], json!(["Ann", "Bo", "Cat"]));
    let card = Home::peek_card(&lou.home).unwrap().unwrap();
    cat.ask(&["notice", &authority().revoke(card.credential()).text()]);
    let log = cat.home.join("log/00000001.jsonl");
    eventually(|| fs::read_to_string(&log).unwrap().contains(r#""entry":"revoked""#).then_some(()));
    let row = row().unwrap();
    assert_eq!(json!([row["mark"], row["approved_by"]]), json!([null, ["Ann", "Bo", "Cat"]]));
}

#[test]
fn a_new_card_with_other_capitals_leaves_the_earlier_rows_verified() {
    let [ann, cat] = enrolled([("Ann", "A1", ""), ("cat lee", "C1", "")]);
    let (_anns, ticket) = ann.call(&[]);
    let log = || ann.words(&["log"]);
    let mut cats = cat.join(&ticket);
    eventually(|| log().contains("[verified] cat lee (C1) joined").then_some(()));
    cats.signal(Signal::SIGINT);
    assert_eq!(cats.exit(), 0);
    let (name, callsign) = ("Cat Lee".parse().unwrap(), "C1".parse().unwrap());
    let card = authority().card(&Person { name, callsign, channels: Vec::new() }, 0);
    Home::enrol(&cat.home, &card).unwrap();
    let _cats = cat.join(&ticket);
    eventually(|| log().contains("[verified] Cat Lee (C1)").then_some(()));
    assert!(!log().contains("[guest]"), "{}", log());
}

#[test]
fn a_notice_that_comes_just_after_the_view_that_upheld_it_is_still_the_cause() {
    let [ann, bo, lou] = enrolled([("Ann", "A1", ""), ("Bo", "B1", ""), ("Lou", "L1", "")]);
    let (mut anns, ticket) = ann.call(&[]);
    let _others = (bo.join(&ticket), lou.join(&ticket));
    anns.view_of(&["Ann", "Bo", "Lou"]);
    let card = Home::peek_card(&lou.home).unwrap().unwrap();
    ann.ask(&["notice", &authority().revoke(card.credential()).text()]);
    eventually(|| rows(&ann, &[]).into_iter().find(|row| row["event"] == "expelled"));
    let export = ann.words(&["log", "--export"]);
    let (notices, rest): (Vec<_>, Vec<_>) =
        export.lines().partition(|line| line.contains(r#""entry":"revoked""#));
    let file = ann.home.with_file_name("export");
    fs::write(&file, [rest, notices].concat().join("\n") + "\n").unwrap();
    let audit = rows(&ann, &["--verify", file.to_str().unwrap()]);
    let row = audit.iter().find(|row| row["event"] == "expelled").unwrap();
    assert_eq!(json!([row["mark"], row["callsign"]]), json!(["revoked", "L1"]));
}

#[test]
fn a_call_that_moves_on_after_a_blackout_says_so() {
    let (many, one) = (["Ann", "Bob", "Cy"].map(Device::new), [Device::new("Di")]);
    let processes = (call_of(&many), call_of(&one));
    // All at once, so that nobody is dropped.
    processes.0.iter().for_each(|process| process.signal(Signal::SIGSTOP));
    drop(processes);
    let devices = Vec::from_iter(many.iter().chain(&one));
    let mut again = Vec::from_iter(devices.iter().map(|device| device.start(&["join"])));
    for (device, process) in devices.iter().zip(&mut again) {
        let moved = process.next("moved");
        let is_told = |row: &Value| {
            ["event", "call", "successor"].iter().all(|field| row[field] == moved[field])
                && row["call_name"] != ""
        };
        eventually(|| rows(device, &[]).into_iter().find(is_told));
        assert_eq!(device.run(&["log", "--verify"]).exit(), 0);
    }
}

#[test]
fn lines_whose_sync_has_failed_are_written_again() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let disk = BadDisk::at(&ann.home.join("log"));
    let mut anns = Process::spawn(disk.under(ann.peer(&["call"])));
    let ticket = anns.ticket();
    eventually(|| rows(&ann, &[]).pop());
    disk.begin(Fault::LosesWrites);
    let _bobs = bob.join(&ticket);
    anns.until("log", |it| it["trouble"].is_string());
    disk.end(Fault::LosesWrites);
    anns.until("log", |it| it["trouble"].is_null());
    assert_eq!(told(&rows(&ann, &["--verify"])), ["- started", "Bob joined", "- verified"]);
}

fn expulsions(device: &Device, count: usize) -> Vec<Value> {
    eventually(|| {
        let rows = rows(device, &[]).into_iter().filter(|row| row["event"] == "expelled");
        Some(Vec::from_iter(rows)).filter(|rows| rows.len() == count)
    })
}

fn says_yes(device: &Device) {
    eventually(|| (device.run(&["vote", "yes"]).exit() == 0).then_some(()));
}

#[test]
fn a_notice_that_a_returner_took_first_does_not_rewrite_the_vote_that_it_missed() {
    let devices = ["Bob", "Cat", "Eve", "Dan", "Ann"].map(|it| Device::enrolled(it, it, ""));
    let [mut bobs, _cats, _eves, mut dans, anns] = call_of(&devices);
    let [bob, cat, eve, dan, ann] = &devices;
    eventually(|| rows(ann, &[]).into_iter().find(|row| row["event"] == "joined"));
    drop(anns);
    bobs.view_of(&["Bob", "Cat", "Eve", "Dan"]);
    bob.ask(&["expel", "Dan"]);
    [cat, eve].into_iter().for_each(says_yes);
    dans.fails(15, "barred");
    let card = Home::peek_card(&dan.home).unwrap().unwrap();
    ann.ask(&["notice", &authority().revoke(card.credential()).text()]);
    let _anns = ann.start(&["join"]);
    let row = &expulsions(ann, 1)[0];
    assert_eq!(row["approved_by"], json!(["Bob", "Cat", "Eve"]), "{row}");
    assert_ne!(row["mark"], "revoked");
}

#[test]
fn an_expulsion_that_a_regroup_carries_out_is_logged_with_the_card_from_before() {
    let devices = ["Ann", "Bob", "Cat", "Dan"].map(|it| Device::enrolled(it, it, ""));
    let [mut anns, bobs, _cats, dans] = call_of(&devices);
    let [ann, bob, cat, _] = &devices;
    let is_dan = |row: &Value| row["name"] == "Dan" && row["mark"] == "verified";
    eventually(|| rows(ann, &[]).into_iter().find(is_dan));
    ann.ask(&["expel", "Dan"]);
    says_yes(bob);
    for device in [ann, cat] {
        eventually(|| (device.ask(&["vote"])["polls"][0]["yes"] == 2).then_some(()));
    }
    drop((bobs, dans));
    anns.phase("cut_off");
    says_yes(cat);
    anns.until("poll", |poll| poll["yes"] == 3);
    let successor = ann.ask(&["regroup"])["successor"].clone();
    let row = &expulsions(ann, 1)[0];
    assert!(is_dan(row) && row["callsign"] == "Dan" && row["call"] == successor, "{row}");
    assert_eq!(ann.run(&["log", "--verify"]).exit(), 0);
    drop(anns);
    for _ in 0..2 {
        turn_over(ann);
        assert_eq!(&expulsions(ann, 1)[0], row);
    }
}

#[test]
fn a_regroup_that_carries_out_a_vote_does_not_take_it_from_the_people_who_cast_it() {
    let devices = ["Ann", "Bob", "Cat", "Dan"].map(Device::new);
    let [_anns, bobs, mut cats, dans] = call_of(&devices);
    let [ann, bob, cat, _] = &devices;
    ann.ask(&["expel", "Dan"]);
    says_yes(bob);
    eventually(|| (cat.ask(&["vote"])["polls"][0]["yes"] == 2).then_some(()));
    [&bobs, &dans].iter().for_each(|it| it.signal(Signal::SIGSTOP));
    cats.phase("cut_off");
    says_yes(cat);
    cat.ask(&["regroup"]);
    [&bobs, &dans].iter().for_each(|it| it.signal(Signal::SIGCONT));
    let rows = expulsions(cat, 2);
    let vote = rows.iter().find(|row| row["members"] != json!([])).unwrap();
    assert_eq!(vote["approved_by"], json!(["Ann", "Bob", "Cat"]), "{vote}");
}

fn log_file(device: &Device, number: usize) -> PathBuf {
    device.home.join(format!("log/{number:08}.jsonl"))
}

/// Adds full files of talk to the log of a stopped device. Returns the number of the file before them.
fn fill(device: &Device, count: usize) -> usize {
    let last = (1..100).rfind(|number| log_file(device, *number).exists()).unwrap();
    let line = json!({"time": "2020-01-01T00:00:00Z", "call": "00", "entry": "spoke", "device": "00", "ms": 20});
    let open = line.to_string().replace('}', &" ".repeat(1 << 20));
    let check = crc32fast::hash(open.as_bytes());
    let text = format!("{{\"muster_log\":3}}\n{open},\"check\":\"{check:08x}\"}}\n");
    (1..=count).for_each(|more| fs::write(log_file(device, last + more), &text).unwrap());
    last
}

/// Has every file that a stopped device has logged pushed out by talk.
fn turn_over(device: &Device) {
    let last = fill(device, 15);
    // A home of its own leaves the device's saved calls as they are.
    let other = Device::new("Other");
    Home::open(&other.home).unwrap();
    std::os::unix::fs::symlink(device.home.join("log"), other.home.join("log")).unwrap();
    let (mut peer, _) = other.call(&[]);
    peer.signal(Signal::SIGINT);
    peer.exit();
    assert!(!log_file(device, last).exists());
}

fn alarms(device: &Device) -> Vec<Value> {
    let rows = rows(device, &[]).into_iter();
    rows.filter(|row| row["event"] == "urgent" || row["event"] == "expelled").collect()
}

#[test]
fn urgent_presses_and_expulsions_outlast_their_files_and_still_verify() {
    let [ann, bo, dan] = enrolled([("Ann", "A-1", ""), ("Bo", "B-2", ""), ("Dan", "D-3", "")]);
    let devices = [ann, bo, dan, Device::new("Bo")];
    let mut peers = {
        let (anns, ticket) = devices[0].call(&[]);
        [anns, devices[1].join(&ticket), devices[2].join(&ticket), devices[3].join(&ticket)]
    };
    let [ann, bo, dan, guest] = &devices;
    eventually(|| ann.ask(&["status"])["calls"][0]["guests"].get(0).cloned());
    for device in [bo, dan, guest] {
        let _press = device.run(&["talk", "--urgent"]);
        peers[0].next("urgent");
    }
    eventually(|| ann.words(&["log"]).contains("[verified] Dan (D-3) made").then_some(()));
    let card = Home::peek_card(&dan.home).unwrap().unwrap();
    ann.ask(&["notice", &authority().revoke(card.credential()).text()]);
    peers[3].signal(Signal::SIGINT);
    expulsions(ann, 1);
    peers[0].signal(Signal::SIGINT);
    peers[0].exit();
    let before = alarms(ann);
    let marks = Vec::from_iter(before.iter().map(|row| &row["mark"]));
    assert_eq!(marks, ["verified", "verified", "guest", "revoked"]);

    let file = ann.home.with_file_name("export");
    for _ in 0..2 {
        turn_over(ann);
        assert_eq!(alarms(ann), before);
        assert_eq!(ann.run(&["log", "--verify"]).exit(), 0);
        fs::write(&file, ann.words(&["log", "--export"])).unwrap();
        let audit = rows(guest, &["--verify", file.to_str().unwrap()]);
        assert!(audit.contains(&before[3]) && audit.last().unwrap()["event"] == "verified");
    }
}

#[test]
fn a_card_holder_who_left_long_ago_is_not_expelled_as_a_guest() {
    let devices = ["Ann", "Bob", "Dan", "Gus"].map(|it| Device::enrolled(it, it, ""));
    let ([mut anns, _bobs, _dans, gus], [ann, bob, ..]) = (call_of(&devices), &devices);
    eventually(|| ann.words(&["log"]).contains("[verified] Gus").then_some(()));
    gus.signal(Signal::SIGINT);
    anns.view_of(&["Ann", "Bob", "Dan"]);
    for count in [1, 14] {
        drop(anns);
        let next = fill(ann, count) + count + 1;
        anns = ann.start(&["join"]);
        anns.phase("live");
        eventually(|| log_file(ann, next).metadata().ok().filter(|it| it.len() > 0));
    }
    assert!(!log_file(ann, 1).exists());
    let cat = Device::enrolled("Cat", "Cat", "");
    let _cats = cat.join(&bob.invite(&[]));
    cat.ask(&["expel", "Gus"]);
    [ann, bob].into_iter().for_each(says_yes);
    assert_eq!(expulsions(ann, 1)[0]["mark"], "verified");
    assert_eq!(expulsions(&cat, 1)[0]["mark"], Value::Null, "she never met him");
}

#[test]
fn rows_keep_their_order_when_the_clock_is_set_back_in_a_run_or_between_two() {
    let (ann, library) = (Device::new("Ann"), Preload::of("clock"));
    let fast = ann.home.with_file_name("fast");
    let call = || {
        let mut command = library.under(ann.peer(&["call", "--new"]));
        command.env("FAST_CLOCK", &fast);
        let mut process = Process::spawn(command);
        (process.ticket(), process)
    };
    let visit = |name, ticket: &str| {
        let guest = Device::new(name);
        let mut visit = guest.join(ticket);
        visit.signal(Signal::SIGINT);
        visit.exit();
    };
    for (fast_at_first, names) in [(true, ["Bob", "Cat"]), (false, ["Dan", "Eve"])] {
        fast_at_first.then(|| fs::write(&fast, "").unwrap());
        let (ticket, mut anns) = call();
        visit(names[0], &ticket);
        fast_at_first.then(|| fs::remove_file(&fast).unwrap());
        visit(names[1], &ticket);
        anns.signal(Signal::SIGINT);
        anns.exit();
    }
    for options in [&[][..], &["--verify"]] {
        let joins = rows(&ann, options).into_iter().filter(|row| row["event"] == "joined");
        let (names, times): (Vec<_>, Vec<_>) =
            joins.map(|row| (row["name"].clone(), row["time"].to_string())).unzip();
        assert_eq!(names, ["Bob", "Cat", "Dan", "Eve"]);
        assert!(times[0] > times[3], "the times are still the clock's");
    }
}

/// A slow disk draws out the moment in which the others are heard, and the device has yet to move back.
#[test]
fn what_is_heard_during_a_merge_is_logged_in_the_call_that_seats_the_speaker() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let (others, dan) = (call_of(&devices), Device::new("Dan"));
    let disk = BadDisk::at(&dan.home);
    let mut dans = Process::spawn(disk.under(dan.peer(&["join", &devices[0].invite(&[])])));
    let call = dans.next("view")["call"].clone();
    others.iter().for_each(|it| it.signal(Signal::SIGSTOP));
    dans.phase("cut_off");
    dan.ask(&["regroup"]);
    eventually(|| told(&rows(&dan, &[])).contains(&"- ended".into()).then_some(()));
    dans.signal(Signal::SIGSTOP);
    others.iter().for_each(|it| it.signal(Signal::SIGCONT));
    let seated = || devices[0].ask(&["status"])["calls"][0]["members"].as_array().unwrap().len();
    eventually(|| (seated() == 3).then_some(()));
    disk.begin(Fault::SlowToSync);
    dans.signal(Signal::SIGCONT);
    dans.until("hearing", |it| it["speakers"].as_array().unwrap().len() == 3);
    let _press = devices[1].run(&["talk", "--urgent"]);
    dans.next("urgent");
    disk.end(Fault::SlowToSync);
    dans.signal(Signal::SIGINT);
    dans.exit();
    let mut heard = rows(&dan, &[]);
    heard.retain(|row| row["view"].is_null() && row["name"] != "Dan");
    assert!(told(&heard).contains(&"Bob urgent".into()), "{heard:#?}");
    assert!(heard.len() > 3 && heard.iter().all(|row| row["call"] == call), "{heard:#?}");
}

/// A stopped device that has logged a text.
fn with_a_text() -> Device {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let _bobs = bob.join(&ticket);
    ann.ask(&["text", "Gave 10 mg"]);
    anns.signal(Signal::SIGINT);
    anns.exit();
    ann
}

#[test]
fn a_text_that_damage_has_taken_is_still_missed_after_its_file_has_gone() {
    let ann = with_a_text();
    let whole = fs::read_to_string(log_file(&ann, 1)).unwrap();
    fs::write(log_file(&ann, 1), whole.replace("10 mg", "90 mg")).unwrap();
    for _ in 0..2 {
        turn_over(&ann);
        assert_eq!(told(&rows(&ann, &[])).iter().filter(|it| *it == "- lost").count(), 1);
        assert!(ann.words(&["ics309", "--html"]).contains("lacks some rows"));
    }
}

#[test]
fn a_form_from_printed_rows_remarks_on_the_files_that_have_gone() {
    let ann = with_a_text();
    turn_over(&ann);
    assert!(!told(&rows(&ann, &[])).contains(&"- lost".into()));
    let file = ann.home.with_file_name("rows.json");
    fs::write(&file, ann.words(&["log", "--json"])).unwrap();
    let form = ann.words(&["ics309", "--html", file.to_str().unwrap()]);
    assert!(form.contains("no longer has its files") && !form.contains("is no row"), "{form}");
}
