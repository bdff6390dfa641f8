//! The organisation's commands lose nothing, replace nobody's file, and revoke only whom is meant.

use std::fs;
use std::os::unix::fs::symlink;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;

use muster_node::{DeviceId, Entry, Home, Person, Register};
use nix::sys::signal::Signal;
use serde_json::Value;

use super::{Office, ROSTER};
use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, authority, eventually};

fn device(report: &Value) -> &str {
    report["device"].as_str().unwrap()
}

fn device_of(office: &Office, callsign: &str) -> String {
    device(&Device::new("new").ask(&["init", &office.card(callsign)])).to_owned()
}

#[test]
fn a_backup_follows_a_link_and_touches_no_other_file() {
    let office = Office::new(ROSTER);
    let (stick, link) = (office.path("stick.key"), office.path("link.key"));
    symlink(&stick, &link).unwrap();
    office.device.run(&["org", "backup", &link]).fails(1, "other");
    let neighbour = office.file("stick.key.new", "another key");
    office.device.ask(&["org", "backup", &stick]);
    office.revoke("A1");
    office.device.ask(&["org", "backup", &link]);
    assert_eq!(Device::new("spare").ask(&["org", "restore", &stick])["revoked"], 1);
    assert!(fs::symlink_metadata(link).unwrap().is_symlink());
    assert_eq!(fs::read_to_string(neighbour).unwrap(), "another key");
}

#[test]
fn what_a_backup_learns_from_the_earlier_one_is_kept() {
    let (office, spare) = (Office::new(ROSTER), Office::empty());
    let (old, new) = (office.path("old.key"), office.path("new.key"));
    office.device.ask(&["org", "backup", &old]);
    office.revoke("A1");
    office.device.ask(&["org", "backup", &new]);
    spare.device.ask(&["org", "restore", &old]);
    assert_eq!(spare.device.ask(&["org", "backup", &new])["revoked"], 1);
    spare.enrol(ROSTER);
    assert_ne!(device_of(&spare, "A1"), device_of(&office, "A1"));
}

#[test]
fn a_backup_that_is_larger_than_any_roster_is_restored() {
    let channels = (0..16).map(|n| format!("{n:C>32}").parse().unwrap()).collect();
    let (name, callsign) = ("Ж".repeat(64).parse().unwrap(), "X".repeat(64).parse().unwrap());
    let card = authority().card(&Person { name, callsign, channels }, 0);
    let mut register = Register::new(authority());
    for number in 0..28_000_u32 {
        let device = DeviceId(std::array::from_fn(|at| number.to_le_bytes()[at % 4]));
        register.record(&Entry { device, ..Entry::clone(card.credential()) });
    }
    let office = Office::empty();
    let backup = office.file("backup", register.text().as_bytes());
    assert!(fs::metadata(&backup).unwrap().len() > 32 << 20);
    assert_eq!(office.device.ask(&["org", "restore", &backup])["cards"], 28_000);
    assert_eq!(office.device.ask(&["org", "backup", &backup])["cards"], 28_000);
}

#[test]
fn a_mistyped_callsign_is_never_taken_for_an_id() {
    let office = Office::new(ROSTER);
    let id = device_of(&office, "A1");
    for typed in [&id[..4], &id[..7], &format!("Unit#{id:.4}")] {
        office.device.run(&["org", "revoke", typed]).fails(3, "not_possible");
    }
    for typed in [&id[..8], &format!("#{id:.4}"), &format!("Ann#{id:.4}")] {
        assert_eq!(device(&office.device.ask(&["org", "revoke", typed])), id);
    }
}

#[test]
fn a_replacement_is_revoked_by_its_id_even_from_a_backup_that_lacks_it() {
    let (office, spare) = (Office::new(ROSTER), Device::new("spare"));
    let (first, backup) = (office.device.ask(&["org", "revoke", "A1"]), office.path("backup"));
    assert_eq!(office.device.ask(&["org", "revoke", "A1"])["again"], true);
    office.device.ask(&["org", "backup", &backup]);
    office.enrol(ROSTER);
    let second = device_of(&office, "A1");
    assert_eq!(first["replacement"], second);
    spare.ask(&["org", "restore", &backup]);
    for home in [&spare, &office.device] {
        let message = home.run(&["org", "revoke", "A1"]).fails(3, "not_possible");
        for (id, again) in [(device(&first), true), (&second, false)] {
            assert!(message.contains(&format!("muster org revoke {id:.8}")), "{message}");
            let report = home.ask(&["org", "revoke", &id[..8]]);
            assert_eq!((device(&report), &report["again"]), (id, &again.into()));
        }
    }
}

#[test]
fn enrol_replaces_no_file_that_it_did_not_write() {
    let office = Office::new(ROSTER);
    let roster = office.file("more.csv", format!("{ROSTER}New,N1,LOG\n"));
    let enrol = ["org", "enrol", "--roster", &roster, "--out", &office.path("cards")];
    for name in ["N1.png", "N1.card", "cards.html"] {
        let theirs = office.file(&format!("cards/{name}"), "their own");
        assert!(office.device.run(&enrol).fails(3, "not_possible").contains(name));
        assert_eq!(fs::read_to_string(&theirs).unwrap(), "their own");
        fs::remove_file(theirs).unwrap();
    }
    // What a power loss leaves of its own files is written again.
    for name in ["cards/A1.card", "cards/A1.png", "cards/cards.html"] {
        office.file(name, [0; 9]);
    }
    assert_eq!(office.device.ask(&enrol)["new"], 2);
}

#[test]
fn enrol_replaces_no_file_that_it_cannot_read_and_no_photo_beside_a_card() {
    let office = Office::new(ROSTER);
    let (roster, out) = (office.path("roster.csv"), office.path("cards"));
    let enrol = ["org", "enrol", "--roster", &roster, "--out", &out];
    for name in ["A1.card", "A1.png", "cards.html"] {
        let theirs = office.out.join(name);
        fs::remove_file(&theirs).unwrap();
        // Not even root can read a link to itself.
        symlink(&theirs, &theirs).unwrap();
        assert!(office.device.run(&enrol).fails(3, "not_possible").contains(name));
        assert!(theirs.is_symlink());
        fs::remove_file(theirs).unwrap();
    }
    let image = fs::read(office.path("cards/S1.png")).unwrap();
    let photo = office.file("cards/S1.png", "their own");
    assert!(office.device.run(&enrol).fails(3, "not_possible").contains("S1.png"));
    assert_eq!(fs::read_to_string(&photo).unwrap(), "their own");
    for torn in [&image[..20], &image[..200]] {
        fs::write(&photo, torn).unwrap();
        office.device.ask(&enrol);
        assert_eq!(fs::read(&photo).unwrap(), image);
    }
}

#[test]
fn the_card_of_whoever_inherits_a_callsign_needs_replace() {
    let office = Office::new(ROSTER);
    let ann = office.member("A1");
    office.enrol("name,callsign,channels\nKim,A1,MED-1");
    assert!(ann.run(&["init", &office.card("A1")]).fails(3, "not_possible").contains("Ann (A1)"));
    assert_eq!(ann.ask(&["init", "--replace", &office.card("A1")])["name"], "Kim");
}

#[test]
fn notices_that_come_at_once_each_wait_their_turn() {
    let office = Office::new(ROSTER);
    let (ann, notices) = (office.member("A1"), ["S1", "S2", "Z1"].map(|it| office.revoke(it)));
    let taken = Home::open(&ann.home).unwrap();
    let mut commands = notices.map(|notice| ann.run(&["notice", &notice]));
    std::thread::sleep(std::time::Duration::from_millis(300));
    drop(taken);
    assert_eq!(commands.each_mut().map(|command| command.exit()), [0; 3]);
    assert_eq!(Home::peek_notices(&ann.home).unwrap().len(), 3);
}

#[test]
fn a_notice_is_confirmed_only_once_both_copies_are_durable() {
    let office = Office::new(ROSTER);
    let (ann, notice) = (office.member("A1"), office.revoke("Z1"));
    // A folder in the draft's place fails the second copy, when the first can already be read.
    let obstacle = ann.home.join("calls/notices.new");
    fs::create_dir_all(&obstacle).unwrap();
    let refused = || ann.run(&["notice", &notice]).fails(23, "bad_home");
    let (_first_try, _second_try) = (refused(), refused());
    let _running = ann.up(&[]);
    assert!(refused().contains("cannot save"));
    fs::remove_dir(obstacle).unwrap();
    assert_eq!(ann.ask(&["notice", &notice])["held"], 1);
}

#[test]
fn a_backup_from_before_any_revocation_can_revoke_a_replacement() {
    let (office, spare) = (Office::new(ROSTER), Device::new("spare"));
    office.device.ask(&["org", "backup", &office.path("backup")]);
    office.revoke("A1");
    office.enrol(ROSTER);
    let second = device_of(&office, "A1");
    spare.ask(&["org", "restore", &office.path("backup")]);
    let words = spare.words(&["org", "revoke", "A1"]);
    assert!(words.contains(&format!("muster org revoke {second:.8}")), "{words}");

    let spare = Device::new("spare");
    spare.ask(&["org", "restore", &office.path("backup")]);
    assert_eq!(device(&spare.ask(&["org", "revoke", &second[..8]])), second);
}

#[test]
fn a_home_that_has_a_notice_but_not_its_card_does_not_take_the_replacement_for_it() {
    let (office, spare) = (Office::empty(), Device::new("spare"));
    office.device.ask(&["org", "create", "Relief"]);
    office.device.ask(&["org", "backup", &office.path("backup")]);
    office.enrol(ROSTER);
    let (first, notice) = (device_of(&office, "A1"), office.revoke("A1"));
    office.enrol(ROSTER);
    spare.ask(&["org", "restore", &office.path("backup")]);
    let (roster, out) = (office.path("roster.csv"), office.path("cards"));
    spare.ask(&["org", "enrol", "--roster", &roster, "--out", &out]);
    let message = spare.run(&["org", "revoke", "A1"]).fails(3, "not_possible");
    let second = device_of(&office, "A1");
    assert!(message.contains(&first[..8]) && message.contains(&second[..8]), "{message}");
    assert_eq!(device(&spare.ask(&["org", "revoke", &second[..8]])), second);
    assert_eq!(spare.ask(&["org", "revoke", &first[..8]])["notice"], notice);
}

#[test]
fn a_card_that_revoke_names_from_the_notices_of_its_file_can_be_revoked_without_that() {
    let (office, spare) = (Office::new(ROSTER), Device::new("spare"));
    office.device.ask(&["org", "backup", &office.path("backup")]);
    let notices = office.path("notices");
    for _ in 0..2 {
        office.device.ask(&["org", "revoke", &device_of(&office, "A1"), "--out", &notices]);
        office.enrol(ROSTER);
    }
    spare.ask(&["org", "restore", &office.path("backup")]);
    let message = spare.run(&["org", "revoke", "A1", "--out", &notices]).fails(3, "not_possible");
    let third = device_of(&office, "A1");
    assert!(message.contains(&third[..8]), "{message}");
    assert_eq!(device(&spare.ask(&["org", "revoke", &third[..8]])), third);
}

#[test]
fn revoke_reads_the_notices_of_its_file_before_it_chooses_a_card() {
    let (office, spare) = (Office::new(ROSTER), Device::new("spare"));
    office.device.ask(&["org", "backup", &office.path("backup")]);
    let notices = office.file("notices", office.revoke("A1"));
    spare.ask(&["org", "restore", &office.path("backup")]);
    spare.run(&["org", "revoke", "A1", "--out", &notices]).fails(3, "not_possible");
}

#[test]
fn a_pipe_is_refused_as_a_file_to_write_and_nobody_is_revoked() {
    let office = Office::new(ROSTER);
    for command in [&["org", "backup"][..], &["org", "revoke", "A1", "--out"]] {
        let mut refused = office.device.run(&[command, &["/dev/stdout"]].concat());
        assert!(refused.fails(1, "other").contains("not an ordinary file"));
    }
    assert_eq!(office.enrol(ROSTER)["revoked"], 0);
}

#[test]
fn a_word_that_is_one_person_s_name_and_another_s_callsign_revokes_neither() {
    // One office would refuse the pair.
    let (office, other) = (Office::new("name,callsign,channels\nKim,KIM,"), Office::empty());
    let hand_over = |from: &Office, to: &Office| {
        from.device.ask(&["org", "backup", &from.path("backup")]);
        to.device.ask(&["org", "restore", &from.path("backup")]);
    };
    hand_over(&office, &other);
    office.enrol("name,callsign,channels\nDan Hill,MAX,\nKim,KIM,");
    other.enrol("name,callsign,channels\nMax,M7,");
    hand_over(&other, &office);
    let message = office.device.run(&["org", "revoke", "Max"]).fails(3, "not_possible");
    assert!(message.contains("M7") && message.contains("Dan Hill"), "{message}");
    assert_eq!(office.device.ask(&["org", "revoke", "kim"])["name"], "Kim");
}

#[test]
fn a_file_with_more_than_our_papers_is_not_replaced() {
    let (office, other) = (Office::new(ROSTER), Office::new(ROSTER));
    let backup = |office: &Office| {
        office.device.ask(&["org", "backup", &office.path("backup")]);
        fs::read_to_string(office.path("backup")).unwrap()
    };
    for (command, text) in [
        (
            &["org", "revoke", "S1", "--out"][..],
            format!("Lost at the ford\n{}", office.revoke("A1")),
        ),
        (&["org", "backup"], backup(&office) + &backup(&other)),
        (&["org", "backup"], backup(&office) + "The spare is in the safe"),
    ] {
        let theirs = office.file("theirs", &text);
        assert_ne!(office.device.run(&[command, &[&theirs]].concat()).exit(), 0, "{command:?}");
        assert_eq!(fs::read_to_string(theirs).unwrap(), text);
    }
}

#[test]
fn init_mends_a_card_with_a_bad_sector() {
    let office = Office::new(ROSTER);
    let ann = office.member("A1");
    fs::remove_file(ann.home.join("card")).unwrap();
    // Reading this gives EIO.
    symlink("/proc/self/mem", ann.home.join("card")).unwrap();
    assert!(ann.start(&["up"]).fails(23, "bad_home").contains("muster init"));
    ann.ask(&["init", &office.card("A1")]);
    assert_eq!(Home::peek_card(&ann.home).unwrap().unwrap().credential().name.as_str(), "Ann");
}

#[test]
fn a_device_s_next_holder_stays_out_of_no_channel_that_the_last_one_left() {
    let office = Office::new(ROSTER);
    let tablet = office.member("A1");
    muster_node::save_setting(&tablet.home, "left-channels", "MED-1\n").unwrap();
    let left =
        || muster_node::read_setting(&tablet.home, "left-channels").unwrap().unwrap_or_default();
    tablet.ask(&["init", &office.card("A1")]);
    assert_eq!(left(), "MED-1\n");
    tablet.ask(&["init", "--replace", &office.card("S1")]);
    assert_eq!(left(), "");
    muster_node::save_setting(&tablet.home, "left-channels", "MED-1\n").unwrap();
    fs::write(tablet.home.join("card"), "rot").unwrap();
    tablet.ask(&["init", &office.card("A1")]);
    assert_eq!(left(), "");
}

#[test]
fn the_register_in_a_later_version_s_home_is_left_as_it_is() {
    let office = Office::new(ROSTER);
    office.device.start(&["call"]).next("view");
    let format = office.device.home.join("format");
    fs::write(&format, fs::read_to_string(&format).unwrap().trim_end().to_owned() + "0\n").unwrap();
    let register = || fs::read(office.device.home.join("organisation/register")).unwrap();
    let before = register();
    assert_eq!(office.device.run(&["org", "revoke", "A1"]).exit(), 23);
    assert_eq!(register(), before);
}

fn drafts(stick: &BadDisk) -> Vec<PathBuf> {
    let paths = fs::read_dir(stick.path("")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "new")).collect()
}

/// A backup that waits for a slow stick, and its draft, which has the key.
fn backing_up(home: &Device, stick: &BadDisk, name: &str) -> (Process, PathBuf) {
    let earlier = drafts(stick);
    stick.begin(Fault::SlowToSync);
    let backup = Process::spawn(stick.under(home.command(&["org", "backup", &stick.path(name)])));
    let has_key =
        |path: &_| fs::read_to_string(path).is_ok_and(|it| it.parse::<Register>().is_ok());
    let is_new = |path: &PathBuf| !earlier.contains(path) && has_key(path);
    (backup, eventually(|| drafts(stick).into_iter().find(is_new)))
}

#[test]
fn an_interrupted_backup_leaves_no_draft() {
    let office = Office::new(ROSTER);
    let stick = BadDisk::at(office.path("stick").as_ref());
    for signal in [Signal::SIGTERM, Signal::SIGUSR1] {
        let (mut backup, _) = backing_up(&office.device, &stick, "key");
        backup.signal(signal);
        stick.end(Fault::SlowToSync);
        assert_eq!(backup.child.wait().unwrap().signal(), Some(signal as i32));
        assert_eq!(drafts(&stick), [""; 0].map(PathBuf::from));
    }
}

#[test]
fn the_next_backup_removes_the_draft_of_a_killed_one_and_nothing_else() {
    let (office, other, spare) = (Office::new(ROSTER), Office::new(ROSTER), Device::new("spare"));
    let stick = BadDisk::at(office.path("stick").as_ref());
    office.device.ask(&["org", "backup", &office.path("key")]);
    spare.ask(&["org", "restore", &office.path("key")]);
    let (mut running, in_use) = backing_up(&spare, &stick, "spare");
    // Dropping a process kills it.
    let (_, others) = backing_up(&other.device, &stick, "other");
    let (_, left) = backing_up(&office.device, &stick, "monday");
    let theirs = [16, 32].map(|digits| stick.path(&format!("muster-{}.new", "a".repeat(digits))));
    theirs.iter().for_each(|copy| _ = fs::copy(&left, copy).unwrap());

    office.device.ask(&["org", "backup", &stick.path("tuesday")]);
    assert!(!left.exists());
    assert!(in_use.exists() && others.exists() && theirs.iter().all(|it| fs::exists(it).unwrap()));
    stick.end(Fault::SlowToSync);
    assert_eq!(running.exit(), 0);
}

#[test]
fn a_file_that_cannot_be_looked_at_is_not_replaced() {
    let office = Office::new(ROSTER);
    let stick = BadDisk::at(office.path("stick").as_ref());
    let theirs = office.file("stick/theirs", "their own");
    stick.begin(Fault::NoStat);
    for command in [&["org", "backup"][..], &["org", "revoke", "A1", "--out"]] {
        let command = office.device.command(&[command, &[&stick.path("theirs")]].concat());
        assert!(Process::spawn(stick.under(command)).fails(1, "other").contains("os error 5"));
        assert_eq!(fs::read_to_string(&theirs).unwrap(), "their own");
    }
}

#[test]
fn a_home_that_has_only_taken_its_card_starts_on_a_full_disk() {
    let bob = Device::new("Bob");
    let (_bobs, ticket) = bob.call(&[]);
    let ann = Office::new(ROSTER).member("A1");
    let disk = BadDisk::at(&ann.home);
    disk.begin(Fault::Full);
    let mut anns = Process::spawn(disk.under(ann.peer(&["join", &ticket])));
    anns.until("writable", |it| it["writable"] == false);
    disk.end(Fault::Full);
    anns.hears(&["Bob"]);
}

/// They would read as sound from memory, and so never be written again.
#[test]
fn cards_whose_sync_has_failed_are_not_there_for_a_rerun_to_trust() {
    let office = Office::empty();
    office.device.ask(&["org", "create", "Relief"]);
    let (stick, roster) = (BadDisk::at(&office.out), office.file("roster.csv", ROSTER));
    stick.begin(Fault::NoSync);
    let enrol = ["org", "enrol", "--roster", &roster, "--out", &stick.path("")];
    Process::spawn(stick.under(office.device.command(&enrol))).fails(1, "other");
    stick.end(Fault::NoSync);
    assert_eq!(Vec::from_iter(office.files().into_keys()), [""; 0]);
    assert_eq!(office.device.ask(&enrol)["new"], 4);
}

#[test]
fn offices_that_back_up_at_once_lose_no_revocation() {
    let rows = String::from_iter((0..120).map(|n| format!("Person {n},P{n},MED\n")));
    let (office, other) =
        (Office::new(&format!("name,callsign,channels\n{rows}")), Office::empty());
    let file = office.path("shared.key");
    office.device.ask(&["org", "backup", &file]);
    other.device.ask(&["org", "restore", &file]);
    for round in 0..60 {
        office.revoke(&format!("P{}", 2 * round));
        other.revoke(&format!("P{}", 2 * round + 1));
        let mut both = [&office, &other].map(|it| it.device.run(&["org", "backup", &file]));
        assert_eq!(both.each_mut().map(|it| it.exit()), [0; 2]);
        let backup: Register = fs::read_to_string(&file).unwrap().parse().unwrap();
        assert_eq!(backup.notices().iter().count(), 2 * round + 2);
    }
}

#[test]
fn a_backup_can_go_into_the_home_of_a_running_peer() {
    let office = Office::new(ROSTER);
    let ann = office.member("A1");
    let _running = ann.up(&[]);
    let file = ann.home.join("backup").display().to_string();
    assert_eq!(office.device.run(&["org", "backup", &file]).exit(), 0);
}
