//! What a failing disk has kept out of the log gets there later, or the log says that it is lost.

use std::fs;

use muster_node::Home;

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, eventually};

/// Ann, whose log has taken one text and takes no more, and Bob in her call.
fn with_a_full_log() -> ([Device; 2], [Process; 2], BadDisk) {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let disk = BadDisk::at(&ann.home.join("log"));
    let mut anns = Process::spawn(disk.under(ann.peer(&["call"])));
    let bobs = bob.join(&anns.ticket());
    let id = bob.ask(&["text", "Logged"])["id"].as_str().unwrap().to_owned();
    eventually(|| fs::read_to_string(disk.path("noted")).ok().filter(|it| it.contains(&id)));
    disk.begin(Fault::Full);
    ([ann, bob], [anns, bobs], disk)
}

/// The messages on the device's form.
fn form(device: &Device) -> Vec<String> {
    let table = device.words(&["ics309", "--csv"]);
    let cells =
        table.split([',', '\n']).filter(|it| it.starts_with("Text") || it.starts_with("ALERT"));
    cells.map(Into::into).collect()
}

fn await_form(device: &Device, messages: &[&str]) {
    assert_eq!(eventually(|| Some(form(device)).filter(|it| it.len() >= messages.len())), messages);
}

#[test]
fn the_end_of_a_shift_keeps_the_texts_that_the_log_lacks() {
    let ([ann, bob], [anns, _bobs], disk) = with_a_full_log();
    bob.ask(&["text", "Gave 10 mg"]);
    drop(anns);
    Home::open(&ann.home).unwrap().disown().unwrap();
    let both = ["Text: Logged", "Text: Gave 10 mg"];
    assert_eq!(form(&ann), both);
    disk.end(Fault::Full);
    let _next = ann.call(&[]);
    let files = || fs::read_dir(ann.home.join("log")).unwrap().map(|it| it.unwrap().path());
    eventually(|| files().all(|it| it.extension() != Some("notes".as_ref())).then_some(()));
    assert_eq!(form(&ann), both);
}

#[test]
fn a_log_that_is_moved_to_make_room_is_followed_by_just_what_it_lacks() {
    let ([ann, bob], [anns, _bobs], _disk) = with_a_full_log();
    bob.ask(&["text", "Gave 10 mg"]);
    drop(anns);
    fs::rename(ann.home.join("log"), ann.home.with_file_name("stick")).unwrap();
    let _anns = ann.start(&["join"]);
    await_form(&ann, &["Text: Gave 10 mg"]);
}

#[test]
fn an_alert_is_recovered_with_its_acknowledgement_and_its_cancel() {
    let ([ann, bob], [anns, _bobs], disk) = with_a_full_log();
    bob.ask(&["alert"]);
    ann.ask(&["acknowledge"]);
    bob.ask(&["alert", "--cancel"]);
    drop(anns);
    disk.end(Fault::Full);
    let _anns = ann.start(&["join"]);
    await_form(
        &ann,
        &["Text: Logged", "ALERT raised", "ALERT acknowledged by Ann", "ALERT cancelled"],
    );
}

#[test]
fn rows_that_waited_for_the_disk_are_called_lost_if_they_died_with_the_peer() {
    for dies in [false, true] {
        let ([ann, bob], [mut anns, _bobs], disk) = with_a_full_log();
        let cat = Device::new("Cat");
        let _cats = cat.join(&bob.invite(&[]));
        anns.next("log");
        if !dies {
            disk.end(Fault::Full);
            anns.next("log");
        }
        drop(anns);
        let losses = || ann.words(&["log"]).matches("lost").count();
        assert_eq!(losses(), usize::from(dies));
        let mut anns = ann.start(&["join"]);
        anns.phase("live");
        anns.signal(nix::sys::signal::Signal::SIGINT);
        anns.exit();
        assert_eq!(losses(), usize::from(dies));
    }
}

#[test]
fn an_alert_in_no_call_has_its_rows() {
    let ann = Device::new("Ann");
    let _anns = ann.up(&[]);
    ann.run(&["alert"]).exit();
    ann.run(&["alert", "--cancel"]).exit();
    await_form(&ann, &["ALERT raised", "ALERT cancelled"]);
}

#[test]
fn a_recovered_text_tells_namesakes_apart() {
    let ([ann, bob], [mut anns, _bobs], disk) = with_a_full_log();
    disk.end(Fault::Full);
    let other = Device::new("Bob");
    let _others = other.join(&ann.invite(&[]));
    anns.until("view", |it| it["members"].as_array().unwrap().len() == 3);
    eventually(|| ann.words(&["log"]).contains("Bob#").then_some(()));
    disk.begin(Fault::Full);
    bob.ask(&["text", "Gave 10 mg"]);
    anns.until("text", |it| it["text"] == "Gave 10 mg");
    drop(anns);
    let _anns = ann.start(&["join"]);
    let row = eventually(|| {
        ann.words(&["log"]).lines().find(|it| it.contains("10 mg")).map(String::from)
    });
    assert!(row.contains("Bob#"), "{row}");
}

#[test]
fn a_home_changes_hands_though_its_log_is_gone_and_that_gets_its_texts_later() {
    let ([ann, bob], [anns, _bobs], _disk) = with_a_full_log();
    bob.ask(&["text", "Gave 10 mg"]);
    drop(anns);
    let [pulled, mounted] = ["pulled", "mounted"].map(|it| ann.home.with_file_name(it));
    fs::rename(ann.home.join("log"), &pulled).unwrap();
    std::os::unix::fs::symlink(&mounted, ann.home.join("log")).unwrap();
    Home::open(&ann.home).unwrap().disown().unwrap();
    drop(ann.call(&[]));
    fs::rename(pulled, mounted).unwrap();
    assert_eq!(form(&ann), ["Text: Logged", "Text: Gave 10 mg"]);
}

#[test]
fn rows_are_called_lost_though_the_log_s_folder_took_no_new_file() {
    let ann = Device::new("Ann");
    let (mut anns, ticket) = ann.call(&[]);
    let (log, stick) = (ann.home.join("log"), ann.home.with_file_name("stick"));
    eventually(|| log.join("00000001.end").exists().then_some(()));
    anns.signal(nix::sys::signal::Signal::SIGSTOP);
    fs::rename(&log, &stick).unwrap();
    std::os::unix::fs::symlink("pulled", &log).unwrap();
    anns.signal(nix::sys::signal::Signal::SIGCONT);
    let bob = Device::new("Bob");
    let _bobs = bob.join(&ticket);
    anns.next("log");
    drop(anns);
    fs::remove_file(&log).and_then(|()| fs::rename(stick, log)).unwrap();
    assert_eq!(ann.words(&["log"]).matches("lost").count(), 1);
}
