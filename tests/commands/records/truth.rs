//! The log and the form say when a thing happened, leave out nothing of a channel, and pass no forgery.

use std::fs;

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::saving::team;
use crate::support::{Device, eventually};

fn rows(device: &Device, event: &str) -> Vec<Value> {
    let text = device.words(&["log", "--json"]);
    let rows = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    rows.filter(|it| it["event"] == event).collect()
}

fn write(device: &Device, lines: &[Value]) -> String {
    let file = device.home.with_file_name("file");
    fs::write(&file, String::from_iter(lines.iter().map(|it| format!("{it}\n")))).unwrap();
    file.display().to_string()
}

#[test]
fn a_channel_s_export_has_its_orders_and_passes_no_text_without_its_signature() {
    let [ann, _] = team();
    let _anns = ann.up(&[]);
    ann.ask(&["join", "MED", "--open"]);
    ann.ask(&["order", "Evacuate", "--to", "MED"]);
    ann.ask(&["text", "Give 4 mg"]);
    eventually(|| rows(&ann, "text").pop());
    let export = ann.words(&["log", "--export", "--texts", "--call", "MED"]);
    let mut lines = Vec::from_iter(export.lines().map(|it| it.parse::<Value>().unwrap()));
    lines[0].as_object_mut().unwrap().remove("seal");
    assert!(ann.words(&["log", "--verify", &write(&ann, &lines)]).contains("Evacuate"));

    let at = lines.iter().position(|it| it["entry"] == "text").unwrap();
    lines[at]["text"] = "Give 40 mg".into();
    lines[at].as_object_mut().unwrap().remove("proof");
    ann.run(&["log", "--verify", &write(&ann, &lines)]).fails(50, "bad_log");
    let shown = ann.command(&["log", &write(&ann, &lines)]).output().unwrap();
    assert!(!String::from_utf8_lossy(&shown.stdout).contains("40 mg"));
    // The first version's lines have no checks.
    let old = [json!({"muster_log": 1}), lines[at].clone()];
    ann.run(&["log", "--verify", &write(&ann, &[lines, old.into()].concat())]).fails(50, "bad_log");
}

#[test]
fn a_text_and_an_order_that_have_waited_are_late() {
    let [ann, bo] = team();
    let (mut anns, address) = ann.up(&[]);
    let mut bos = bo.up(&["--via", &address]).0;
    for process in [&mut anns, &mut bos] {
        process.until("view", |view| view["members"][1].is_string());
    }
    drop(bos);
    ann.ask(&["text", "Gave 10 mg"]);
    ann.ask(&["order", "Evacuate"]);
    let written = Timestamp::now();
    std::thread::sleep(std::time::Duration::from_secs(7));
    let _bos = bo.up(&["--via", &address]);
    for event in ["text", "order"] {
        assert_eq!(eventually(|| rows(&bo, event).pop())["late"], true, "{event}");
    }
    let form = bo.words(&["ics309", "--csv"]);
    let line = form.lines().find(|it| it.contains("Gave 10 mg")).unwrap();
    let time: Timestamp = line.split(',').next().unwrap().parse().unwrap();
    assert!(time.duration_since(written) < SignedDuration::from_secs(6), "{written}: {form}");
}

#[test]
fn a_text_that_has_waited_through_its_sender_s_restart_is_late_and_the_form_says_so() {
    let [ann, bo] = team();
    let (mut anns, address) = ann.up(&[]);
    let mut bos = bo.up(&["--via", &address]).0;
    for process in [&mut anns, &mut bos] {
        process.until("view", |view| view["members"][1].is_string());
    }
    drop(bos);
    ann.ask(&["text", "Gave 10 mg"]);
    drop(anns);
    std::thread::sleep(std::time::Duration::from_secs(7));
    let (_anns, address) = ann.up(&[]);
    let _bos = bo.up(&["--via", &address]);
    assert_eq!(eventually(|| rows(&bo, "text").pop())["late"], true);
    assert!(bo.words(&["ics309", "--html"]).contains("was sent at"));
}

#[test]
fn a_deed_that_the_log_has_lost_gets_its_row_once() {
    let [ann, _] = team();
    let anns = ann.up(&[]);
    ann.ask(&["assign", "NORTH", "B1"]);
    drop(anns);
    fs::remove_dir_all(ann.home.join("log")).unwrap();
    _ = fs::remove_file(ann.home.join("noted"));
    for (division, count) in [("SOUTH", 2), ("EAST", 3)] {
        let _anns = ann.up(&[]);
        ann.ask(&["assign", division, "B1"]);
        let moves = eventually(|| {
            let mut rows = rows(&ann, "plan");
            rows.retain(|it| it["device"].is_string());
            rows.last()?["text"].as_str()?.contains(division).then_some(rows)
        });
        assert!(moves.len() == count && moves[0]["late"] == true, "{moves:?}");
    }
}

#[test]
fn a_period_is_the_one_that_was_meant_and_has_its_own_last_count() {
    let (ann, now) = (Device::new("Ann"), Timestamp::now());
    let ago = |minutes| now - SignedDuration::from_mins(minutes);
    let count = |minutes, text| {
        json!({"event": "order_count", "time": ago(minutes), "call": "ff".repeat(16), "call_name": "Orders",
            "device": "01", "id": "1", "to": [], "text": text})
    };
    let file = write(&ann, &[count(30, "1 of 3"), count(20, "2 of 3"), count(1, "3 of 3")]);
    let counts = |period: &[&str]| {
        let mut command = ann.command(&[&["ics309", "--csv", &file], period].concat());
        // It is about noon there.
        let hour: i32 = now.strftime("%H").to_string().parse().unwrap();
        let form = command.env("TZ", format!("NOON{:+}", hour - 12)).output().unwrap().stdout;
        let form = String::from_utf8(form).unwrap();
        Vec::from_iter(["1 of", "2 of", "3 of"].into_iter().filter(|it| form.contains(it)))
    };
    assert_eq!(counts(&["--to", &ago(10).to_string()]), ["2 of"]);
    let hour: i64 = now.strftime("%H").to_string().parse().unwrap();
    let today = |form| (now + SignedDuration::from_hours(12 - hour)).strftime(form).to_string();
    assert_eq!(counts(&["--from", "18:00", "--to", &today("%F")]), ["3 of"]);
    assert_eq!(counts(&["--from", &today("%Y%m%d"), "--to", &today("%Y%m%d")]), ["3 of"]);
}
