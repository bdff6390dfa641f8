//! The homes that released versions have saved, and files of later versions.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;
use serde_json::json;

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, eventually};

/// Homes as format 1 has them. They stay as they are for as long as it is read.
/// Their keys were made for these tests, and guard nothing.
const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/1");
/// The same, of format 2.
const SECOND: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/2");
/// The same, of format 3.
const THIRD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/3");
/// The same, of format 4.
const FOURTH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/4");
/// The same, of format 5.
const FIFTH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/5");
/// The same, of format 6.
const SIXTH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/6");
/// The same, of format 7.
const SEVENTH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/7");
/// The same, of format 8.
const EIGHTH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/8");
/// The same, of format 9.
const NINTH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/9");
/// The same, of today's format.
const TODAYS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/10");

/// Of format 2: Bob has a notice, saw Dan expelled from MED, and left it. With a backup.
const BARRED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/2-barred");

/// Of format 4. Eleven were in the call Flood. Kim was dropped, Jon voted out and Ivy revoked, and
/// three left. After a recovery Cat lost power, and Ann and Bob regrouped. Bob restarted and broke a tie,
/// before a second recovery and after it. Lou then came with Cat's ticket, and has yet to press.
/// On the channel MED, Max lost power while his vote to expel Pam was unfinished.
const TEAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/4-team");

/// Of format 5. On the channel MED, Dan was expelled and Lou revoked. Ann's alert and roll call stand,
/// and Bob has answered both. Of three texts, Cat lost power before the last.
const NOTES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/5-notes");

/// Of format 7, on MED-1. Xen invited Yan, and was then expelled from their call with Ann and Dee.
/// In a later call with Cal, Xen invited Zed. Dee came, and had Xen expelled there too.
const GUESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/7-guests");

/// Of format 8. Nineteen were in the call Merged, of whom Fay and the recorder Rec died. Bob and three others
/// regrouped, and expelled Fay. Eve joined them and died, and Dan hung up. After the merge, Fay was expelled there too.
/// Then came a blackout, and M0 hung up.
const MERGED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/8-merged");

/// Every file under `folder`, by its path from there.
fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (path, name) = (entry.path(), PathBuf::from(entry.file_name()));
        if path.is_dir() {
            found.extend(files(&path).into_iter().map(|(rest, bytes)| (name.join(rest), bytes)));
        } else if path.is_file() {
            // A running peer may have just renamed it.
            found.extend(fs::read(path).map(|bytes| (name, bytes)));
        }
    }
    found
}

pub fn copy(from: &Path, to: &Path) {
    for (path, bytes) in files(from) {
        fs::create_dir_all(to.join(&path).parent().unwrap()).unwrap();
        fs::write(to.join(path), bytes).unwrap();
    }
}

/// A copy of a saved home, less the addresses: those ports may be another test's by now.
pub fn saved(name: &'static str) -> Device {
    saved_in(SAVED, name)
}

fn saved_in(format: &str, name: &'static str) -> Device {
    let device = Device::new(name);
    copy(&Path::new(format).join(name), &device.home);
    assert!(!muster_node::remembered(&device.home).is_empty());
    fs::remove_file(device.home.join("neighbours")).unwrap();
    fs::remove_file(device.home.join("port")).unwrap();
    device
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Ann keeps the organisation's key, has a card and a notice, has left a channel and one call,
/// and loses power in another. Bob has no card.
#[test]
#[ignore = "it writes the fixture of a new format"]
fn write_the_saved_homes() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (roster, cards) = (bob.home.with_file_name("roster"), bob.home.with_file_name("cards"));
    fs::write(&roster, "name,callsign,channels\nAnn,MED-7,MED-1\nLou,LOG-2,\n").unwrap();
    ann.ask(&["org", "create", "Relief"]);
    ann.ask(&["org", "enrol", "--roster", text(&roster), "--out", text(&cards)]);
    ann.ask(&["init", text(&cards.join("MED-7.card"))]);
    ann.ask(&["org", "revoke", "LOG-2"]);
    let ((mut anns, _), (mut bobs, _)) = (ann.up(&[]), bob.up(&[]));
    ann.ask(&["leave", "MED-1"]);
    for call in ["Ended", "Saved"] {
        let ticket = ann.start(&["call", "--call", call]).ticket();
        bob.start(&["join", &ticket]).next("view");
        bobs.hears(&["Ann"]);
        anns.until("view", |view| view["call_name"] == call && view["number"] == 2);
    }
    ann.ask(&["leave", "Ended"]);
    bob.ask(&["leave", "Ended"]);
    for (device, process) in [(ann, anns), (bob, bobs)] {
        let has = |end| files(&device.home).keys().any(|path| text(path).ends_with(end));
        let logged = || device.words(&["log", "--call", "Saved"]).contains("Bob joined");
        eventually(|| (has("neighbours") && logged()).then_some(()));
        process.signal(Signal::SIGSTOP);
        let folder = Path::new(TODAYS).join(device.name);
        assert!(!folder.exists(), "a released format's fixture is never written again");
        copy(&device.home, &folder);
    }
}

#[test]
fn the_homes_of_format_1_open_whole() {
    open_whole(SAVED);
}

#[test]
fn the_homes_of_format_2_open_whole() {
    open_whole(SECOND);
}

#[test]
fn the_homes_of_format_3_open_whole() {
    open_whole(THIRD);
}

#[test]
fn the_homes_of_format_4_open_whole() {
    open_whole(FOURTH);
}

#[test]
fn the_homes_of_format_5_open_whole() {
    open_whole(FIFTH);
}

#[test]
fn the_homes_of_format_6_open_whole() {
    open_whole(SIXTH);
}

#[test]
fn the_homes_of_format_7_open_whole() {
    open_whole(SEVENTH);
}

#[test]
fn the_homes_of_format_8_open_whole() {
    open_whole(EIGHTH);
}

#[test]
fn the_homes_of_format_9_open_whole() {
    open_whole(NINTH);
}

#[test]
fn the_homes_of_todays_format_open_whole() {
    open_whole(TODAYS);
}

/// In an earlier format each goes on in a successor of their own, and one then moves to the other's.
fn open_whole(format: &str) {
    let [ann, bob] = ["Ann", "Bob"].map(|name| saved_in(format, name));
    let audit = ann.ask(&["log", "--verify", "--call", "Ended"]);
    assert_eq!(audit["event"], "verified");
    assert_eq!(ann.ask(&["notice"])["notices"][0]["callsign"], "LOG-2");
    let backup = ann.ask(&["org", "backup", text(&ann.home.with_file_name("backup"))]);
    assert_eq!(json!([backup["cards"], backup["revoked"]]), json!([2, 1]));

    let (mut anns, address) = ann.up(&[]);
    let mut bobs = bob.command(&["join", "--audio", "synthetic", "--listen", "127.0.0.1:0"]);
    bobs.args(["--via", &address]);
    let mut bobs = Process::spawn(bobs);
    if [NINTH, TODAYS].contains(&format) {
        // These are copies of the homes that held the seats, so they cannot close the call.
        anns.until("refused", |event| event["reason"] == "cut_off");
        ann.ask(&["regroup", "Saved"]);
        bobs.next("regroup_offered");
        bob.ask(&["regroup"]);
    }
    let view = anns.until("view", |view| view["members"].as_array().unwrap().len() == 2);
    assert_eq!(view["call_name"], "Saved");
    anns.hears(&["Bob"]);
    assert!(!anns.printed("record_lost"));
    let status = ann.ask(&["status"]);
    assert_eq!(status["card"]["callsign"], "MED-7");
    assert_eq!(status["channels"][0]["place"], "out");
    assert_eq!(status["calls"].as_array().map(Vec::len), Some(1));
    assert_eq!(bob.ask(&["status"])["name"], "Bob");
    assert_eq!(fs::read_to_string(bob.home.join("format")).unwrap(), "muster-home 10\n");

    // The old links and the new verify side by side, at home and in an export.
    eventually(|| ann.words(&["log", "--json"]).contains("returned").then_some(()));
    let export = ann.home.with_file_name("export");
    fs::write(&export, ann.words(&["log", "--export"])).unwrap();
    let audit = bob.words(&["log", "--verify", "--json", text(&export)]);
    assert!(audit.matches("verified").count() >= 3, "{audit}");

    // A hang-up leaves no record, old or new, to bring the call back.
    bob.ask(&["leave"]);
    eventually(|| files(&bob.home).keys().all(|path| !text(path).ends_with(".call")).then_some(()));
}

#[test]
fn a_bar_and_a_backup_of_format_2_still_hold() {
    let (bob, dan) = (saved_in(BARRED, "Bob"), from_backup(BARRED, "Dan", "D1,MED", [4, 1]));
    let (_bobs, address) = bob.up(&[]);
    assert_eq!(bob.ask(&["notice"])["notices"][0]["callsign"], "L1");
    let channels = bob.ask(&["status"])["channels"].clone();
    assert_eq!(json!([channels[0]["place"], channels[1]["place"]]), json!(["waiting", "out"]));
    bob.ask(&["join", "MED", "--open", "--add"]);
    dan.start(&["join", "MED", "--via", &address]).fails(15, "barred");
}

#[test]
fn the_notes_bars_and_notices_of_format_5_still_hold() {
    let [ann, bob, cat] = ["Ann", "Bob", "Cat"].map(|name| saved_in(NOTES, name));
    assert_eq!(bob.ask(&["notice"])["notices"][0]["callsign"], "L1");
    let (_anns, address) = ann.up(&[]);
    let _others = [&bob, &cat].map(|it| it.up(&["--via", &address]));
    for device in [&bob, &cat] {
        let call = || device.ask(&["status"])["calls"][0].clone();
        eventually(|| (call()["members"].as_array().map(Vec::len) == Some(3)).then_some(()));
        let counts =
            || ["texts", "alerts", "roll_calls"].map(|it| call()[it].as_array().map(Vec::len));
        eventually(|| (counts() == [3, 1, 1].map(Some)).then_some(()));
    }
    let dan = from_backup(NOTES, "Dan", "D1,MED", [5, 1]);
    dan.start(&["join", "MED", "--via", &address]).fails(15, "barred");
    let form = bob.words(&["ics309", "--csv", text(&ann.home), text(&bob.home)]);
    assert_eq!(form.matches("Gave 10 mg").count(), 2, "{form}");
}

#[test]
fn a_roll_call_of_format_5_keeps_its_missing() {
    let [ann, bob] = ["Ann", "Bob"].map(|name| saved_in(NOTES, name));
    // The notes alone must know them, since a view may not.
    let home = muster_node::Home::open(&ann.home).unwrap();
    let board = muster_node::Store::new(home.calls().unwrap()).peek_notes(home.identity().device());
    assert_eq!(board.all().map(|it| it.roll().len()).max(), Some(2));
    drop(home);
    let (mut anns, address) = ann.up(&[]);
    let _bobs = bob.up(&["--via", &address]);
    anns.until("view", |view| view["members"].as_array().unwrap().len() == 2);
    let status = ann.words(&["status"]);
    assert!(status.contains("1 of 2 have answered"), "{status}");
}

#[test]
fn an_office_s_paperwork_leaves_its_home_to_the_earlier_release() {
    let ann = saved_in(SEVENTH, "Ann");
    for file in ["calls/notices", "calls/notices.copy"] {
        fs::remove_file(ann.home.join(file)).unwrap();
    }
    let format = || fs::read_to_string(ann.home.join("format")).unwrap();
    let (before, beside) = (format(), |name| ann.home.with_file_name(name));
    fs::write(beside("roster"), "name,callsign,channels\nNew,N1,").unwrap();
    assert_ne!(ann.ask(&["org", "backup", text(&beside("backup"))])["revoked"], 0);
    ann.ask(&["org", "enrol", "--roster", text(&beside("roster")), "--out", text(&beside("out"))]);
    assert_eq!(format(), before);
    let _peer = ann.up(&[]);
    assert_ne!(ann.ask(&["notice"])["notices"], json!([]));
}

#[test]
fn a_backup_of_format_1_is_restored() {
    // That release's backup is its register, byte for byte.
    let backup = format!("{SAVED}/Ann/organisation/register");
    let restored = Device::new("office").ask(&["org", "restore", &backup]);
    assert_eq!(json!([restored["cards"], restored["revoked"]]), json!([2, 1]));
}

/// On their channel, Eve was expelled, Gus left, and Fay died and was dropped. Cat then let Dan
/// into a call that asks, and cancelled its tickets. `Cat.audit` is what the release made of her log.
#[test]
fn a_team_that_upgrades_finds_itself_again_and_keeps_its_log() {
    let [cat, dan, fay] = ["Cat", "Dan", "Fay"].map(saved);
    let audit = fs::read_to_string(Path::new(SAVED).join("Cat.audit")).unwrap();
    assert_eq!(cat.words(&["log", "--verify", "--json"]), audit);
    let export = cat.words(&["log", "--export"]);
    let file = cat.home.with_file_name("export");
    for link in export.lines().skip(2).take(6) {
        let (start, end) = link.split_at(link.len() - 20);
        let forged =
            format!("{start}{}{}", if end.starts_with('A') { 'B' } else { 'A' }, &end[1..]);
        fs::write(&file, export.replace(link, &forged)).unwrap();
        cat.run(&["log", "--verify", text(&file)]).fails(50, "bad_log");
    }

    let (_cats, address) = cat.up(&[]);
    let _others = [&dan, &fay].map(|device| device.up(&["--via", &address]));
    let sizes = || {
        let status = dan.ask(&["status"]);
        let calls = status["calls"].as_array().unwrap().iter();
        let size = |view: &serde_json::Value| {
            Some((view["call_name"].as_str()?.to_owned(), view["members"].as_array()?.len()))
        };
        calls.filter_map(size).collect::<BTreeMap<_, _>>()
    };
    let whole = BTreeMap::from([("Asked".to_owned(), 2), ("MED-1".to_owned(), 3)]);
    eventually(|| (sizes() == whole).then_some(()));
}

#[test]
fn a_log_of_format_4_verifies_as_its_own_release_had_it() {
    let (ann, audit) =
        (saved_in(TEAM, "Ann"), fs::read_to_string(format!("{TEAM}/Ann.audit")).unwrap());
    assert_eq!(ann.words(&["log", "--verify", "--json"]), audit);
    let export = ann.home.with_file_name("export");
    fs::write(&export, ann.words(&["log", "--export"])).unwrap();
    assert_eq!(ann.words(&["log", "--verify", "--json", text(&export)]), audit);

    let (words, table) = (ann.words(&["log"]), ann.words(&["log", "--csv"]));
    assert!(
        words.contains("Jon (J1) was expelled, for an unknown cause, on the word of"),
        "{words}"
    );
    assert!(words.contains("Ivy (I1) was expelled, upheld by the devices of"), "{words}");
    let mut table = csv::Reader::from_reader(table.as_bytes());
    let cause = table.headers().unwrap().iter().position(|it| it == "cause").unwrap();
    assert_eq!(table.records().filter(|row| &row.as_ref().unwrap()[cause] == "unknown").count(), 2);

    // A damaged step, or a damaged first line, costs no other row.
    let file = ann.home.join("log/00000001.jsonl");
    let whole = fs::read_to_string(&file).unwrap();
    let step = whole.lines().filter(|line| line.contains("spare")).nth(3).unwrap();
    for (line, lost) in [(step, 1), (whole.lines().next().unwrap(), 0)] {
        fs::write(&file, whole.replacen(line, &line.replacen('{', "[", 1), 1)).unwrap();
        assert_eq!(ann.words(&["log"]).lines().count() + lost, words.lines().count());
    }
}

#[test]
fn a_team_of_format_4_finds_itself_again_with_its_bars_and_its_waits() {
    let [ann, cat, kim, lou] = ["Ann", "Cat", "Kim", "Lou"].map(|name| saved_in(TEAM, name));
    let (mut anns, address) = ann.up(&[]);
    let [_cats, _kims, mut lous] =
        [&cat, &kim, &lou].map(|it| it.start(&["join", "--via", &address]));
    let members = || ann.ask(&["status"])["calls"][0]["members"].as_array().map(Vec::len);
    eventually(|| (members() == Some(4)).then_some(()));
    lous.next("unverified");
    anns.until("view", |view| view["members"].as_array().unwrap().len() == 4);
    anns.until("hearing", |event| {
        let speakers = event["speakers"].as_array().unwrap().iter();
        let heard = Vec::from_iter(speakers.filter(|it| it["frames"] != 0).map(|it| &it["name"]));
        assert!(!heard.contains(&&json!("Lou")), "{event}");
        heard.len() == 2
    });

    let jon = from_backup(TEAM, "Jon", "J1,", [16, 1]);
    jon.start(&["join", &kim.invite(&[])]).fails(15, "barred");
}

#[test]
fn a_message_is_no_press_so_a_device_that_waits_for_one_refuses_it() {
    let [ann, cat, kim, lou] = ["Ann", "Cat", "Kim", "Lou"].map(|name| saved_in(TEAM, name));
    let (_anns, address) = ann.up(&[]);
    let _others = [&cat, &kim].map(|it| it.start(&["join", "--via", &address]));
    let mut lous = Process::spawn(crate::sound::peer(&lou, &["join", "--via", &address]));
    lous.next("unverified");
    let file = lou.home.with_file_name("in.wav");
    crate::sound::save_tune(&file);
    let refusal = lou.run(&["say", text(&file)]).fails(3, "not_possible");
    assert!(refusal.contains("muster talk"), "{refusal}");
}

#[test]
fn an_expulsion_that_format_4_left_unfinished_holds() {
    let [max, pam] = ["Max", "Pam"].map(|name| saved_in(TEAM, name));
    let (_maxs, address) = max.up(&[]);
    fs::remove_dir_all(pam.home.join("calls")).unwrap();
    pam.start(&["join", "MED", "--via", &address]).fails(15, "barred");
}

#[test]
fn a_log_of_format_8_verifies_as_its_own_release_had_it() {
    let (bob, audit) = (saved_in(MERGED, "Bob"), format!("{MERGED}/Bob.audit"));
    assert_eq!(bob.words(&["log", "--verify", "--json"]), fs::read_to_string(audit).unwrap());
}

#[test]
fn a_roll_call_after_format_8_misses_whom_a_merge_left_behind_and_no_recorder() {
    let bob = saved_in(MERGED, "Bob");
    let (mut bobs, _) = bob.up(&[]);
    bobs.next("view");
    bob.ask(&["roll-call"]);
    let status = bob.ask(&["status"]);
    let calls = status["calls"][0]["roll_calls"].as_array().unwrap();
    let roll = calls.iter().find(|it| it["mine"] == true).unwrap().to_string();
    let listed =
        ["Eve", "Ann", "Rec", "Fay", "M0"].map(|name| roll.contains(&format!("\"{name}\"")));
    assert_eq!(listed, [true, true, false, false, false], "{roll}");
}

/// Starts those homes of [`GUESTS`], and waits until they are one call.
fn with_guests<const N: usize>(names: [&'static str; N]) -> [(Device, Process); N] {
    let mut first = None::<String>;
    let mut all = names.map(|name| {
        let device = Device::new(name);
        copy(&Path::new(GUESTS).join(name), &device.home);
        let process = match &first {
            Some(address) => device.start(&["join", "--via", address]),
            None => {
                let (process, address) = device.up(&[]);
                first = Some(address);
                process
            }
        };
        (device, process)
    });
    for (_, process) in &mut all {
        process.until("view", |view| view["members"].as_array().unwrap().len() == N);
    }
    all
}

#[test]
fn a_guest_of_format_7_is_not_shut_out_for_a_host_who_was_expelled_later() {
    let [(ann, mut anns), (yan, mut yans)] = with_guests(["Ann", "Yan"]);
    ann.ask(&["text", "upgraded"]);
    assert_eq!(yans.next("text")["text"], "upgraded");
    yan.ask(&["alert"]);
    anns.next("alert");
}

#[test]
fn one_whom_format_7_had_shut_out_stays_so() {
    let [(cal, _cals), (dee, _dees), (_zed, mut zeds)] = with_guests(["Cal", "Dee", "Zed"]);
    // Cal has the bar too, and writes to Zed only once Zed has said how it came.
    for _ in 0..5 {
        dee.ask(&["text", "from Dee"]);
        cal.ask(&["text", "from Cal"]);
        assert_eq!(zeds.next("text")["text"], "from Cal");
        zeds.next("hearing");
    }
}

/// A device whose card is made anew, from the backup of `format`. That has so many cards, and revoked ones.
fn from_backup(format: &str, name: &'static str, row: &str, counts: [usize; 2]) -> Device {
    let [device, office] = [name, "office"].map(Device::new);
    let restored = office.ask(&["org", "restore", &format!("{format}/backup")]);
    assert_eq!(json!([restored["cards"], restored["revoked"]]), json!(counts));
    let (roster, cards) = (office.home.join("roster"), office.home.join("cards"));
    fs::write(&roster, format!("name,callsign,channels\n{name},{row}\n")).unwrap();
    office.ask(&["org", "enrol", "--roster", text(&roster), "--out", text(&cards)]);
    device.ask(&["init", text(&cards.join(format!("{}.card", &row[..2])))]);
    device
}

#[test]
fn a_file_of_a_later_version_is_refused_and_left_as_it_is() {
    let card = Path::new(SAVED).join("Ann/card");
    let (up, init) = (["up", "--listen", "127.0.0.1:0"], ["init", "--replace", text(&card)]);
    let cases: [(_, _, _, &[&str], _); 8] = [
        ("Ann", "format", "muster-home ", &up, 23),
        ("Ann", "format", "muster-home ", &init, 23),
        ("Bob", "identity", "muster-identity ", &up, 23),
        ("Bob", "identity", "muster-identity ", &init, 23),
        ("Ann", "card", "MUSTERCARD", &up, 23),
        ("Ann", "card", "MUSTERCARD", &init, 23),
        ("Ann", "organisation/register", "MUSTERREGISTER", &["org", "create", "New"], 23),
        ("Ann", "log/00000001.jsonl", "{\"muster_log\":", &["log"], 50),
    ];
    for (name, file, label, command, status) in cases {
        let device = saved(name);
        let ours = fs::read_to_string(device.home.join(file)).unwrap();
        let version = if file == "format" { 11 } else { 9 };
        let later = ours.replacen(&format!("{label}1"), &format!("{label}{version}"), 1);
        assert_ne!(later, ours, "{file}");
        fs::write(device.home.join(file), later).unwrap();
        let before = files(&device.home);
        let reason = if status == 23 { "bad_home" } else { "bad_log" };
        let message = device.run(command).fails(status, reason);
        assert!(message.contains("another version of Muster"), "{file}: {message}");
        assert!(files(&device.home) == before, "{file}: {command:?} changed the home");
    }
}

#[test]
fn a_home_of_format_1_that_is_upgraded_on_a_full_disk_stays_on_the_air() {
    let bob = saved("Bob");
    let disk = BadDisk::at(&bob.home.join("calls"));
    disk.begin(Fault::Full);
    let mut bobs = Process::spawn(disk.under(bob.peer(&["join"])));
    bobs.until("writable", |it| it["writable"] == false);
    // A newcomer would have no view until it is saved, here or in a call that this merges with.
    eventually(|| (bob.ask(&["status"])["calls"][0]["members"] == json!(["Bob"])).then_some(()));
}

#[test]
fn a_file_that_is_lost_from_an_earlier_release_s_log_is_noticed() {
    let ann = saved_in(SECOND, "Ann");
    let file = |number: u32| ann.home.join(format!("log/{number:08}.jsonl"));
    [2, 3].into_iter().for_each(|number| _ = fs::copy(file(1), file(number)).unwrap());
    assert_eq!(ann.run(&["log"]).exit(), 0);
    fs::remove_file(file(2)).unwrap();
    assert!(ann.run(&["log"]).fails(50, "bad_log").contains("00000002.jsonl"));
    // The oldest may go, but only from a log that is full.
    fs::remove_file(file(1)).unwrap();
    assert!(ann.run(&["log"]).fails(50, "bad_log").contains("00000002.jsonl"));
    (4..=18).for_each(|number| _ = fs::copy(file(3), file(number)).unwrap());
    assert_eq!(ann.run(&["log"]).exit(), 0);
}
