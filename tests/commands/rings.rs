//! `ring`, `answer` and `decline`.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, enrolled};

const ROSTER: [(&str, &str, &str); 4] = [
    ("Ana Silva", "MED-1", ""),
    ("Ben Okafor", "LOG-2", ""),
    ("Sam Lee", "SAR-3", ""),
    ("Sam Lee", "SAR-4", ""),
];

fn ring(process: &mut Process, state: &str) -> Value {
    process.until("ring", |event| event["state"] == state)
}

#[test]
fn a_ring_is_answered_and_the_call_ends_for_both() {
    let [ana, ben, ..] = enrolled(ROSTER);
    let (mut bens, address) = ben.up(&[]);
    for leaver in [&ana, &ben] {
        let mut anas = ana.start(&["ring", "ben", "OKAFOR", "--via", &address]);
        assert_eq!(ring(&mut anas, "ringing")["callsign"], "LOG-2");
        let incoming = ring(&mut bens, "ringing");
        assert_eq!(incoming["message"], "Ana Silva (MED-1) is ringing");
        let status = ben.ask(&["status"]);
        assert_eq!((&status["calls"], &status["ring"]["name"]), (&json!([]), &json!("Ana Silva")));

        assert_eq!(ben.ask(&["answer"])["state"], "answered");
        anas.hears(&["Ben Okafor"]);
        bens.hears(&["Ana Silva"]);
        leaver.ask(&["leave"]);
        let hows = [&mut anas, &mut bens].map(|process| process.next("ended")["how"].clone());
        assert_eq!(hows[usize::from(leaver.name == ana.name)], "other_left");
        assert_eq!(anas.exit(), 0);
        assert!(!anas.printed("ticket"));
    }
    assert_eq!(ben.ask(&["status"])["calls"], json!([]));
}

#[test]
fn each_way_to_fail_has_its_own_status() {
    let [ana, ben, sam, namesake] = enrolled(ROSTER);
    let [(mut bens, b), (_sams, s), (_others, n)] = [&ben, &sam, &namesake].map(|one| one.up(&[]));
    let (_anas, _) = ana.up(&["--via", &b, "--via", &s, "--via", &n]);

    assert!(ana.run(&["ring", "sam lee"]).fails(34, "ambiguous").ends_with("SAR-3 or SAR-4"));
    ana.run(&["ring", "med-1"]).fails(3, "not_possible");
    ana.run(&["answer"]).fails(3, "not_possible");

    let mut declined = ana.run(&["ring", "log-2"]);
    ring(&mut bens, "ringing");
    ana.run(&["ring", "SAR-3"]).fails(3, "not_possible");
    assert_eq!(ben.ask(&["decline"])["state"], "declined");
    assert_eq!(declined.fails(30, "declined"), "Ben Okafor (LOG-2) declined");

    let mut interrupted = ana.run(&["ring", "log-2"]);
    ring(&mut bens, "ringing");
    // Not SIGINT, which a shell makes its background jobs and their children ignore.
    interrupted.signal(Signal::SIGTERM);
    interrupted.fails(35, "ring_cancelled");
    ring(&mut bens, "cancelled");
    assert!(ben.words(&["status"]).contains("Missed: Ana Silva (MED-1)"));

    let mut back = ben.run(&["ring", "MED-1"]);
    ring(&mut back, "ringing");
    ana.ask(&["answer"]);
    assert_eq!(back.exit(), 0);
    assert_eq!(ben.ask(&["status"])["missed"], json!([]));
    let busy = ben.run(&["ring", "MED-1"]).fails(32, "busy");
    assert!(busy.starts_with("Ana Silva (MED-1) is already in a call or a ring"), "{busy}");
}

#[test]
fn a_caller_who_reaches_nobody_is_told_what_to_try() {
    let [ana, ..] = enrolled(ROSTER);
    assert!(ana.start(&["ring", "LOG-2"]).fails(12, "unreachable").contains("--via"));
    let said = ana.peer(&["ring", "LOG-2"]).output().unwrap();
    let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
    assert_eq!(said.matches("--via").count(), 1, "{said}");
    let uncarded = Device::new("Cy").start(&["ring", "LOG-2"]).fails(3, "not_possible");
    assert!(uncarded.contains("muster init"));
}

#[test]
fn stopping_the_callers_peer_stops_the_ring() {
    let [ana, ben, ..] = enrolled(ROSTER);
    let (mut bens, address) = ben.up(&[]);
    let mut anas = ana.start(&["ring", "LOG-2", "--via", &address]);
    ring(&mut bens, "ringing");
    anas.signal(Signal::SIGINT);
    anas.fails(35, "ring_cancelled");
    ring(&mut bens, "cancelled");
}

#[test]
fn a_ring_does_not_keep_a_peer_that_is_hanging_up() {
    let [ana, ben, ..] = enrolled(ROSTER);
    let cat = Device::new("Cat");
    let (cats, ticket) = cat.call(&[]);
    let (mut bens, address) = ben.up(&[]);
    ben.ask(&["join", &ticket]);
    bens.hears(&["Cat"]);
    drop(cats);
    bens.signal(Signal::SIGTERM);
    bens.phase("leaving");
    let _anas = ana.start(&["ring", "LOG-2", "--via", &address]);
    assert_eq!(bens.exit(), 0);
}

#[test]
fn ringing_back_after_a_restart_rings_nobody_who_has_the_callsign_for_a_name() {
    let [ana, di, fox] =
        enrolled([ROSTER[0], ("Di Cole", "CHARLIE", ""), ("Charlie Fox", "LOG-2", "")]);
    let (mut anas, address) = ana.up(&[]);
    let dis = di.start(&["ring", "MED-1", "--via", &address]);
    ring(&mut anas, "ringing");
    dis.signal(Signal::SIGINT);
    anas.next("ring");
    anas.signal(Signal::SIGINT);
    assert_eq!(anas.exit(), 0);
    let (_foxs, address) = fox.up(&[]);
    let _anas = ana.up(&["--via", &address]);
    ana.run(&["ring", "CHARLIE"]).fails(12, "unreachable");
}

#[test]
fn a_callsign_that_the_device_has_never_met_is_not_taken_for_a_name() {
    let [ana, _di, fox] =
        enrolled([ROSTER[0], ("Di Cole", "CHARLIE", ""), ("Charlie Fox", "LOG-2", "")]);
    let (mut foxs, address) = fox.up(&[]);
    let (mut anas, _) = ana.up(&["--via", &address]);
    for typed in ["CHARLIE", "charlie"] {
        let mut rung = ana.run(&["ring", typed]);
        let news = rung.until("ring", |it| it["state"] != "looking");
        assert_eq!((&news["state"], &news["callsign"]), (&json!("ambiguous"), &json!("LOG-2")));
        let said = rung.fails(34, "ambiguous");
        assert!(said.contains("Charlie Fox") && said.contains("ring LOG-2"), "{said}");
    }
    assert_eq!(fox.ask(&["status"])["missed"], json!([]));

    // Nor does the question count as ringing him back.
    let mut rung = fox.run(&["ring", "MED-1"]);
    ring(&mut anas, "ringing");
    ring(&mut foxs, "ringing");
    fox.ask(&["decline"]);
    rung.exit();
    ring(&mut anas, "cancelled");
    ana.run(&["ring", "fox"]).fails(34, "ambiguous");
    assert_eq!(ana.ask(&["status"])["missed"][0]["callsign"], "LOG-2");
}

#[test]
fn a_ring_whose_reader_has_gone_still_ends_with_its_own_status() {
    let [ana, ben, ..] = enrolled(ROSTER);
    let (mut bens, address) = ben.up(&[]);
    let _anas = ana.up(&["--via", &address]);
    let mut command = ana.command(&["ring", "LOG-2", "--json"]);
    command.stdout(std::io::pipe().unwrap().1);
    let mut rung = Process::adopt(command.spawn().unwrap());
    ring(&mut bens, "ringing");
    ben.ask(&["decline"]);
    assert_eq!(rung.exit(), 30);
}

#[test]
fn an_answer_on_a_full_disk_fails_with_its_cause_at_both_ends() {
    let [ana, ben, ..] = enrolled(ROSTER);
    let disk = BadDisk::at(&ben.home);
    let mut bens = Process::spawn(disk.under(ben.peer(&["up"])));
    let address = bens.next("started")["listen"].as_str().unwrap().to_owned();
    let mut anas = ana.start(&["ring", "LOG-2", "--via", &address]);
    ring(&mut bens, "ringing");
    disk.begin(Fault::Full);
    assert!(ben.run(&["answer"]).fails(23, "bad_home").contains("disk"));
    assert!(anas.next("error")["message"].as_str().unwrap().contains("their disk"));
}

#[test]
fn no_missed_ring_is_dropped_for_later_ones_or_by_a_stop() {
    let ben = Device::enrolled("Ben", "LOG-2", "");
    let (mut bens, address) = ben.up(&[]);
    for number in 1..=10 {
        let caller = Device::enrolled("Ana", &format!("MED-{number}"), "");
        let mut anas = caller.start(&["ring", "LOG-2", "--via", &address]);
        ring(&mut bens, "ringing");
        if number < 10 {
            anas.signal(Signal::SIGTERM);
            ring(&mut bens, "cancelled");
        } else {
            bens.signal(Signal::SIGTERM);
            assert_eq!(bens.exit(), 0);
            assert_ne!(anas.exit(), 30, "nobody has declined");
        }
    }
    let _bens = ben.up(&[]);
    assert_eq!(ben.ask(&["status"])["missed"].as_array().map(Vec::len), Some(10));
}
