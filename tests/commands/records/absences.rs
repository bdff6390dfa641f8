//! What a log has of the time for which its device was away.

use std::process::Command;

use nix::sys::signal::Signal;

use crate::support::{Device, Process, call_of, eventually};

const GAP: &str = "lacks some joins and leaves";

fn hang_up(mut peer: Process) {
    peer.signal(Signal::SIGINT);
    peer.exit();
}

fn visits(name: &'static str, host: &Device, count: usize) {
    let (guest, ticket) = (Device::new(name), host.invite(&[]));
    (0..count).for_each(|_| hang_up(guest.join(&ticket)));
}

fn comes_to_have(device: &Device, row: &str, count: usize) {
    eventually(|| (device.words(&["log"]).matches(row).count() == count).then_some(()));
}

#[test]
fn one_who_hung_up_and_returns_gets_the_rows_between() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let ([_anns, _bobs, cats], [ann, _, cat]) = (call_of(&devices), &devices);
    hang_up(cats);
    visits("Dan", ann, 3);
    let _cats = cat.join(&ann.invite(&[]));
    comes_to_have(cat, "Dan left", 3);
    comes_to_have(cat, GAP, 0);
    assert_eq!(cat.ask(&["log", "--verify"])["stretches"].as_array().unwrap().len(), 1);
}

#[test]
fn one_who_missed_two_blackouts_gets_the_rows_before_between_and_after() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let ([mut anns, mut bobs, cats], [ann, bob, cat]) = (call_of(&devices), &devices);
    drop(cats);
    anns.view_of(&["Ann", "Bob"]);
    for name in ["Dan", "Eve"] {
        visits(name, ann, 2);
        drop((anns, bobs));
        [anns, bobs] = [ann, bob].map(|it| it.start(&["join"]));
        [&mut anns, &mut bobs].into_iter().for_each(|it| it.phase("live"));
    }
    visits("Fay", ann, 2);
    let _cats = cat.start(&["join"]);
    ["Dan left", "Eve left", "Fay left"].iter().for_each(|row| comes_to_have(cat, row, 2));
    comes_to_have(cat, GAP, 0);
    cat.ask(&["log", "--verify"]);
}

/// An export as after a jump: the links up to the `last`, and then the last step's spare, which is a whole view.
fn with_a_jump(device: &Device, last: usize) -> std::path::PathBuf {
    let text = std::fs::read_to_string(device.home.join("log/00000001.jsonl")).unwrap();
    let lines = text.lines().map(|it| it.parse::<serde_json::Value>().unwrap());
    let links = Vec::from_iter(lines.filter(|it| it["entry"] == "link"));
    let (mut jump, file) = (links.last().unwrap().clone(), device.home.with_file_name("export"));
    jump["link"] = jump["spare"].take();
    let lines = String::from_iter(links[..=last].iter().chain([&jump]).map(|it| format!("{it}\n")));
    std::fs::write(&file, format!("{{\"muster_log\":4}}\n{lines}")).unwrap();
    file
}

#[test]
fn a_jump_over_a_view_that_changed_nobody_s_seat_is_no_gap() {
    let ann = Device::new("Ann");
    let (anns, _) = ann.call(&[]);
    visits("Dan", &ann, 1);
    // These make views 4 and 5.
    (0..2).for_each(|_| drop(ann.invite(&["--cancel"])));
    hang_up(anns);
    let log = |last| ann.words(&["log", with_a_jump(&ann, last).to_str().unwrap()]);
    assert!(log(2).contains("In the call: Ann") && !log(2).contains(GAP), "{}", log(2));
    // Ann is alone before and after this jump too, but Dan has been and gone.
    assert!(log(0).contains(GAP));
}

#[test]
fn a_log_that_lacks_views_says_so_where_it_goes_on() {
    let ann = Device::new("Ann");
    let (anns, _) = ann.call(&[]);
    visits("Dan", &ann, 2);
    hang_up(anns);
    assert!(!ann.words(&["log"]).contains(GAP));
    let file = with_a_jump(&ann, 0);
    for (form, mark) in [("--verify", GAP), ("--json", "\"gap\":true"), ("--csv", ",gap")] {
        let log = ann.words(&["log", file.to_str().unwrap(), form]);
        assert!(log.lines().skip(1).any(|it| it.contains(mark)), "{log}");
    }
}

#[test]
fn one_who_hung_up_before_a_blackout_has_a_gap_marked_and_no_second_expulsion() {
    let devices = ["Ann", "Bob", "Xen", "Cat"].map(Device::new);
    let ([mut anns, mut bobs, mut xens, cats], [ann, bob, _, cat]) = (call_of(&devices), &devices);
    hang_up(cats);
    ann.ask(&["expel", "Xen"]);
    bobs.next("poll");
    bob.ask(&["vote", "yes"]);
    xens.fails(15, "barred");
    [&mut anns, &mut bobs].into_iter().for_each(|it| drop(it.view_of(&["Ann", "Bob"])));
    visits("Dan", ann, 1);
    drop((anns, bobs));
    let mut rest = [ann, bob].map(|it| it.start(&["join"]));
    rest.iter_mut().for_each(|it| it.phase("live"));
    let _cats = cat.join(&ann.invite(&[]));
    comes_to_have(cat, "Cat joined", 2);
    let log = cat.words(&["log"]);
    assert!(log.contains(GAP) && !log.contains("Xen was expelled"), "{log}");
    assert!(ann.words(&["log"]).contains("Xen was expelled"));
}

#[test]
fn the_return_of_a_life_that_an_old_disk_has_forgotten_is_not_dated_as_if_it_were_now() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let ([_anns, _bobs, cats], cat) = (call_of(&devices), &devices[2]);
    let (home, backup) = (&cat.home, cat.home.with_file_name("backup"));
    let comes_back = || cat.start(&["join"]).phase("live");
    drop(cats);
    assert!(Command::new("cp").arg("-a").args([home, &backup]).status().unwrap().success());
    comes_back();
    std::fs::remove_dir_all(home).and_then(|()| std::fs::rename(&backup, home)).unwrap();
    let _cats = cat.start(&["join"]);
    comes_to_have(cat, "Cat came back", 2);
    assert_eq!(cat.words(&["log"]).matches("(earlier) Cat came back").count(), 1);
}
