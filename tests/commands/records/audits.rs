//! What an auditor can tell of texts, of alerts, and of an export that has passed through other hands.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::{Device, call_of, eventually};

/// Ann, who has stopped, and has logged Bob's text, his alert, her acknowledgement and his cancel.
fn with_notes() -> Device {
    let devices = ["Ann", "Bob"].map(Device::new);
    let ([mut anns, _bobs], [ann, bob]) = (call_of(&devices), devices);
    bob.ask(&["text", "Gave 10 mg"]);
    anns.next("text");
    bob.ask(&["alert"]);
    anns.next("alert");
    ann.ask(&["acknowledge"]);
    bob.ask(&["alert", "--cancel"]);
    anns.until("alert", |it| it["state"] == "cancelled");
    anns.signal(Signal::SIGINT);
    anns.exit();
    ann
}

fn parsed(lines: &str) -> Vec<Value> {
    lines.lines().map(|it| it.parse().unwrap()).collect()
}

/// The exit status of an audit of these lines, the notes that it shows, and its remarks.
fn audit(device: &Device, lines: &[Value]) -> (i32, Vec<String>, String) {
    let file = device.home.with_file_name("export");
    fs::write(&file, String::from_iter(lines.iter().map(|it| format!("{it}\n")))).unwrap();
    audit_file(device)
}

fn audit_file(device: &Device) -> (i32, Vec<String>, String) {
    let file = device.home.with_file_name("export");
    let output = device.command(&["log", "--verify", file.to_str().unwrap()]).output().unwrap();
    let [rows, remarks] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let notes = rows.lines().filter_map(|it| Some(it.split_once("  Bob ")?.1.to_owned()));
    (output.status.code().unwrap(), notes.collect(), remarks)
}

#[test]
fn texts_alerts_and_cancels_verify_and_no_word_of_them_can_be_changed() {
    let ann = with_notes();
    assert!(ann.words(&["log", "--verify"]).contains("as their authors signed them: 3"));
    assert!(!ann.words(&["log", "--export"]).contains("10 mg"));
    let mut lines = parsed(&ann.words(&["log", "--export", "--texts"]));
    // A forger leaves out the seal, so each refusal below rests on an author's signature.
    lines[0] = json!({"muster_log": 5});
    let (status, notes, _) = audit(&ann, &lines);
    assert_eq!(notes, ["wrote: Gave 10 mg", "raised an ALERT", "cancelled the alert"]);
    assert_eq!(status, 0);

    let place = |key: &str, value: &str| lines.iter().position(|it| it[key] == value).unwrap();
    let (text, alert) = (place("entry", "text"), place("state", "raised"));
    let cancel = place("state", "cancelled");
    for (at, field, forged) in [
        (text, "/text", json!("Gave 90 mg")),
        (text, "/sent", json!("2020-01-01T00:00:00Z")),
        (text, "/device", json!("ab".repeat(32))),
        (text, "/speaker/name", json!("Ann")),
        (text, "/call", json!("ab".repeat(16))),
        (text, "/id", json!("ab".repeat(8))),
        (alert, "/state", json!("cancelled")),
        (cancel, "/proof", lines[alert]["proof"].clone()),
        (cancel, "/sent", json!("2020-01-01T00:00:00Z")),
    ] {
        let mut lines = lines.clone();
        *lines[at].pointer_mut(field).unwrap() = forged;
        let (status, notes, remarks) = audit(&ann, &lines);
        assert!(status == 50 && remarks.contains("as its author signed"), "{field}: {remarks}");
        assert!(notes.len() < 3, "{field}: {notes:?}");
    }
    // Anybody can sign a text as Bob. So only a device that the chain has seated goes by a bare name.
    let mut early = lines.clone();
    early[1..=text].rotate_right(1);
    assert_eq!(audit(&ann, &early).1, notes[1..]);
    // Nor does a dose count twice for being there twice.
    lines.push(lines[text].clone());
    assert_eq!(audit(&ann, &lines).1, notes);
}

#[test]
fn an_export_that_is_cut_and_counted_anew_fails_or_has_no_seal() {
    let ann = with_notes();
    let (export, file) = (ann.words(&["log", "--export"]), ann.home.with_file_name("export"));
    let verdict = |text: &str| {
        fs::write(&file, text).unwrap();
        let (status, _, remarks) = audit_file(&ann);
        (status, remarks)
    };
    let (status, remarks) = verdict(&export);
    assert!(status == 0 && remarks.contains("as Ann sealed it"), "{remarks}");
    assert_eq!(verdict(&export.repeat(2)).1, remarks.repeat(2));

    let (cut, _) = export.trim_end().rsplit_once('\n').unwrap();
    let count = |lines: usize| format!("\"lines\":{lines}");
    let all = export.lines().count() - 1;
    let (status, remarks) = verdict(&cut.replacen(&count(all), &count(all - 1), 1));
    assert!(status == 50 && remarks.contains("changed since it was exported"), "{remarks}");
    let (_, rest) = cut.split_once('\n').unwrap();
    assert!(verdict(&format!("{{\"muster_log\":5}}\n{rest}")).1.contains("nobody has sealed"));
}

#[test]
fn the_changes_that_a_power_cut_takes_from_the_log_come_back_from_the_call_s_record() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let ([mut anns, _bobs, _cats], ann) = (call_of(&devices), &devices[0]);
    eventually(|| ann.words(&["log"]).contains("Cat joined").then_some(()));
    let file = ann.home.join("log/00000001.jsonl");
    let synced = fs::read(&file).unwrap();
    let dan = Device::new("Dan");
    let mut dans = dan.join(&ann.invite(&[]));
    anns.view_of(&["Ann", "Bob", "Cat", "Dan"]);
    dans.signal(Signal::SIGINT);
    dans.exit();
    anns.view_of(&["Ann", "Bob", "Cat"]);
    drop(anns);
    fs::write(&file, synced).unwrap();
    let _ = fs::remove_file(file.with_extension("end"));
    let _anns = ann.start(&["join"]);
    let log = eventually(|| Some(ann.words(&["log"])).filter(|it| it.contains("Ann came back")));
    assert_eq!(["Dan joined", "Dan left"].map(|row| log.matches(row).count()), [1, 1], "{log}");
    assert!(!log.contains("Views are missing"), "{log}");
}
