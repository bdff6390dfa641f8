//! Enrolment and a lost tablet, from the roster to the call.

mod deputies;
mod mishaps;
mod out;
mod paperwork;
mod periods;
mod plans;
mod rights;
mod taking;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::{Device, eventually};

const ROSTER: &str =
    "name,callsign,channels\nAnn,A1,MED-1\nSam,S1,MED-1;LOG\nSam,S2,LOG\nZoë,Z1,\n";

/// The home that holds an organisation's key, and the folder of its cards.
pub struct Office {
    pub device: Device,
    out: PathBuf,
}

impl Office {
    pub fn new(roster: &str) -> Self {
        let office = Self::empty();
        office.device.ask(&["org", "create", "Relief"]);
        office.enrol(roster);
        office
    }

    fn empty() -> Self {
        let device = Device::new("office");
        Self { out: device.home.with_file_name("cards"), device }
    }

    fn file(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        fs::write(self.path(name), content).unwrap();
        self.path(name)
    }

    fn path(&self, name: &str) -> String {
        self.out.with_file_name(name).display().to_string()
    }

    pub fn enrol(&self, roster: impl AsRef<[u8]>) -> Value {
        let roster = self.file("roster.csv", roster);
        self.device.ask(&["org", "enrol", "--roster", &roster, "--out", &self.path("cards")])
    }

    pub fn card(&self, callsign: &str) -> String {
        self.path(&format!("cards/{callsign}.card"))
    }

    pub fn member(&self, callsign: &'static str) -> Device {
        let device = Device::new(callsign);
        device.ask(&["init", &self.card(callsign)]);
        device
    }

    /// Gives the notice.
    pub fn revoke(&self, who: &str) -> String {
        self.device.ask(&["org", "revoke", who])["notice"].as_str().unwrap().to_owned()
    }

    /// Each file's content, and what shows whether it was written again.
    fn files(&self) -> BTreeMap<String, (Vec<u8>, i64, i64)> {
        let describe = |entry: fs::DirEntry| {
            let (name, about) =
                (entry.file_name().into_string().unwrap(), entry.metadata().unwrap());
            assert_eq!(about.permissions().mode() & 0o777, 0o600, "{name}");
            (name, (fs::read(entry.path()).unwrap(), about.mtime(), about.mtime_nsec()))
        };
        fs::read_dir(&self.out).unwrap().map(|entry| describe(entry.unwrap())).collect()
    }

    fn contents(&self) -> Vec<Vec<u8>> {
        self.files().into_values().map(|file| file.0).collect()
    }
}

fn each(list: &Value, field: &str) -> Vec<String> {
    list.as_array().unwrap().iter().map(|one| one[field].as_str().unwrap().to_owned()).collect()
}

fn scan(image: &Path) -> String {
    let mut decoder = png::Decoder::new(std::io::BufReader::new(fs::File::open(image).unwrap()));
    decoder.set_transformations(png::Transformations::EXPAND);
    let mut reader = decoder.read_info().unwrap();
    let mut pixels = vec![0; reader.output_buffer_size().unwrap()];
    let side = reader.next_frame(&mut pixels).unwrap().width as u16;
    let picture = image.with_extension("grey");
    fs::write(&picture, [&side.to_le_bytes(), &pixels[..]].concat()).unwrap();
    let mut reader = std::process::Command::new(env!("CARGO_BIN_EXE_muster"));
    let read = reader.arg("read-code").stdin(fs::File::open(picture).unwrap()).output();
    let [text] = serde_json::from_slice(&read.unwrap().stdout).unwrap();
    text
}

#[test]
fn a_rerun_writes_only_what_changed_and_names_the_cards_that_still_work() {
    let office = Office::new(ROSTER);
    let before = office.files();
    assert!(!before.contains_key("revoked.notices"));
    let utf16 = "\u{feff}Volunteers\r\n\r\nCallsign\tNAME\tChannels\r\nZ1\tZoë\t\r\nA1\tAnn\tmed-1\r\n\
                 S1\tSam\tLOG, MED-1\r\n\t\t\r\nS2\tSam\tLOG\r\n";
    let rerun = office.enrol(utf16.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>());
    assert_eq!((&rerun["unchanged"], &rerun["still_valid"]), (&json!(4), &json!([])));
    assert!(office.files() == before);

    let edited =
        office.enrol("name,callsign,channels\nAnn,A1,MED-1\nSam,S1,LOG\nKim,S2,LOG\nNew,N1,LOG");
    assert_eq!((&edited["new"], &edited["unchanged"]), (&json!(1), &json!(1)));
    assert_eq!(each(&edited["changed"], "callsign"), ["S1", "S2"]);
    assert_eq!(each(&edited["still_valid"], "why"), ["fewer_channels", "renamed", "not_on_roster"]);
    let written = office.files().into_iter().filter(|(name, file)| before.get(name) != Some(file));
    let written: Vec<_> = written.map(|(name, _)| name).collect();
    assert_eq!(
        written,
        ["N1.card", "N1.png", "S1.card", "S1.png", "S2.card", "S2.png", "cards.html"]
    );
    let again = office.enrol(fs::read(office.path("roster.csv")).unwrap());
    assert_eq!(again["still_valid"], edited["still_valid"]);
    let message = office.device.run(&["org", "revoke", "s2"]).fails(3, "not_possible");
    assert!(message.contains("Sam (S2)") && message.contains("Kim (S2)"), "{message}");
}

#[test]
fn a_channel_with_more_people_than_seats_is_named() {
    let row = |at: usize| format!("Ann Lee,P{at},ALL{}\n", if at > 0 { ";MOST" } else { "" });
    let roster = format!("name,callsign,channels\n{}", String::from_iter((0..513).map(row)));
    let enrolled = Office::new(ROSTER).enrol(roster);
    assert_eq!(enrolled["overfull"], json!([{"channel": "ALL", "people": 513}]));
}

#[test]
fn who_needs_a_new_card_is_known_without_the_old_files() {
    let office = Office::new(ROSTER);
    assert!(office.member("A1").home.join("run").is_dir());
    fs::remove_file(office.card("A1")).unwrap();
    let gained = office.enrol(ROSTER.replace("A1,MED-1", "A1,MED-1;LOG"));
    assert_eq!(each(&gained["changed"], "callsign"), ["A1"]);
    assert_eq!(gained["without_channel"], json!(["Z1"]));
    fs::remove_dir_all(&office.out).unwrap();
    let again = office.enrol(ROSTER.replace("Z1,", "Z1,LOG"));
    assert_eq!(each(&again["changed"], "callsign"), ["A1", "Z1"]);
    assert_eq!(again["new"], 2);
}

#[test]
fn a_bad_roster_writes_nothing_and_names_its_rows() {
    let office = Office::empty();
    let roster =
        office.file("roster.csv", b"name,callsign,channels\nAnn,A1,\nZo\xeb,Z1,\n\nBo,a1,\n");
    let enrol = ["org", "enrol", "--roster", &roster, "--out", &office.path("cards")];
    office.device.run(&enrol).fails(44, "no_organisation");
    office.device.ask(&["org", "create", "Relief"]);
    let message = office.device.run(&enrol).fails(43, "bad_roster");
    assert!(
        message.contains("row 3: a letter") && message.contains("row 5: row 2 has"),
        "{message}"
    );
    assert!(!office.out.exists());
}

#[test]
fn what_a_roster_says_stays_text_in_paths_and_on_the_sheet() {
    let office = Office::new(
        "name,callsign,channels\n<script>,../../x,<B>\nB,..\\..\\x,\nC,-rf,\nD,\"\"\"><i>\",",
    );
    let names: Vec<_> = office.files().into_keys().filter(|name| name.ends_with(".card")).collect();
    assert!(
        names.len() == 4 && names.iter().all(|name| !name.starts_with(['.', '-'])),
        "{names:?}"
    );
    let sheet = fs::read_to_string(office.out.join("cards.html")).unwrap();
    assert!(
        sheet.contains("&lt;script&gt;")
            && ["<script", "<B>", "<i>"].iter().all(|tag| !sheet.contains(tag))
    );
}

#[test]
fn the_largest_card_scans_from_its_qr_code() {
    let channels: Vec<_> = (0..16).map(|n| format!("{n:C>32}")).collect();
    let (name, callsign) = ("n".repeat(64), "C".repeat(64));
    let office =
        Office::new(&format!("name,callsign,channels\n{name},{callsign},{}", channels.join(";")));
    let text = scan(&office.out.join(format!("{callsign}.png")));
    let device = Device::new("new");
    let message = device.run(&["init", &text[..300]]).fails(41, "bad_card");
    assert!(message.contains("cut short") && !message.contains(&text[20..60]), "{message}");
    assert_eq!(device.ask(&["init", &text])["name"], name);
    assert_eq!(fs::metadata(device.home.join("card")).unwrap().mode() & 0o777, 0o600);
}

#[test]
fn a_restored_backup_gives_the_same_cards_and_revives_none() {
    let (office, spare) = (Office::new(ROSTER), Office::empty());
    let backup = office.path("backup");
    office.device.ask(&["org", "backup", &backup]);
    office.device.run(&["org", "create", "Again"]).fails(3, "not_possible");
    office.device.run(&["org", "backup", &office.path("roster.csv")]).fails(3, "not_possible");
    assert_eq!(spare.device.ask(&["org", "restore", &backup])["cards"], 4);
    spare.enrol(ROSTER);
    assert!(spare.contents() == office.contents());

    // The backup is now out of date, and the folder of cards is not.
    office.revoke("ann");
    assert_eq!(each(&office.enrol(ROSTER)["changed"], "callsign"), ["A1"]);
    fs::remove_dir_all(&office.device.home).unwrap();
    office.device.ask(&["org", "restore", &backup]);
    assert_eq!(office.enrol(ROSTER)["unchanged"], 4);

    let rival = Office::new(ROSTER);
    rival.device.run(&["org", "restore", &backup]).fails(3, "not_possible");
    let (roster, theirs) = (rival.path("roster.csv"), spare.path("cards"));
    rival
        .device
        .run(&["org", "enrol", "--roster", &roster, "--out", &theirs])
        .fails(3, "not_possible");
}

#[test]
fn init_gives_up_nothing_unasked() {
    let office = Office::new(ROSTER);
    let (ann, lost) =
        (office.member("A1"), office.file("lost", fs::read(office.card("A1")).unwrap()));
    ann.ask(&["init", &lost]);
    assert!(ann.run(&["init", &office.card("S1")]).fails(3, "not_possible").contains("Ann (A1)"));
    let notice = office.revoke("A1");
    office.enrol(ROSTER);
    ann.ask(&["init", &office.card("A1")]);
    ann.run(&["init", &lost]).fails(3, "not_possible");
    ann.ask(&["notice", &notice]);
    ann.run(&["init", "--replace", &lost]).fails(40, "revoked");

    let guest = Device::new("Guest");
    let (call, _) = guest.call(&[]);
    guest.run(&["init", &office.card("S1")]).fails(21, "home_in_use");
    drop(call);
    assert!(
        guest.run(&["init", &office.card("S1")]).fails(3, "not_possible").contains("saved call")
    );
    guest.ask(&["init", "--replace", &office.card("S1")]);
    guest.start(&["join"]).fails(3, "not_possible");
}

#[test]
fn a_new_card_that_lacks_a_channel_does_not_go_back_to_its_call() {
    let office = Office::new(ROSTER);
    let sam = office.member("S1");
    let mut before = sam.start(&["join", "MED-1", "--open"]);
    before.next("view");
    sam.ask(&["join", "LOG", "--open", "--add"]);
    before.next("view");
    drop(before);
    office.enrol(ROSTER.replace("MED-1;LOG", "LOG"));
    sam.ask(&["init", &office.card("S1")]);
    let _after = sam.up(&[]);
    assert_eq!(each(&sam.ask(&["status"])["calls"], "call_name"), ["LOG"]);
}

#[test]
fn members_are_verified_and_no_typed_name_is() {
    let (office, rival) = (Office::new(ROSTER), Office::new(ROSTER));
    let ann = office.member("A1");
    let others = [
        office.member("S1"),
        office.member("S2"),
        rival.member("Z1"),
        Device::new("verified  Bo (B1)"),
    ];
    let (_call, ticket) = ann.call(&[]);
    let _others = others.each_ref().map(|other| other.join(&ticket));
    eventually(|| {
        let call = ann.ask(&["status"])["calls"][0].clone();
        (call["members"].as_array()?.len() == 5
            && call["guests"].as_array()?.len() == 2
            && each(&call["verified"], "callsign") == ["A1", "S1", "S2"])
        .then_some(())
    });
    let words = ann.words(&["status"]);
    let marked = |mark| words.lines().filter(|line| line.starts_with(mark)).collect::<Vec<_>>();
    assert_eq!((marked("  verified ").len(), marked("  guest ").len()), (3, 2), "{words}");
    assert!(
        words.contains("as Ann (A1)") && marked("  verified  Sam#")[1].contains("(S2)"),
        "{words}"
    );
    assert_eq!(ann.ask(&["expel", "s2"])["name"], "Sam");
}

#[test]
fn a_lost_tablet_is_voted_out_refused_and_replaced() {
    let office = Office::new(ROSTER);
    let [ann, sam, zoe, lost] = ["A1", "S1", "Z1", "S2"].map(|callsign| office.member(callsign));
    let (mut call, ticket) = ann.call(&[]);
    let [_sam, mut zoes, mut thief] = [&sam, &zoe, &lost].map(|member| member.join(&ticket));
    let notice = office.file("lost.txt", format!("Pass this on:\n{}", office.revoke("S2")));
    assert_eq!(each(&sam.ask(&["notice", &notice])["new"], "callsign"), ["S2"]);
    thief.fails(15, "barred");
    call.until("poll", |poll| poll["carried"] == true);

    // Zoë had it only from the others, and it holds after a restart, in another call.
    eventually(|| (zoe.ask(&["notice"])["notices"] != json!([])).then_some(()));
    zoe.ask(&["leave"]);
    zoes.exit();
    let (mut zoes, ticket) = zoe.call(&["--new"]);
    lost.start(&["join", &ticket]).fails(40, "revoked");
    office.enrol(ROSTER);
    let _replacement = office.member("S2").join(&ticket);
    zoes.view_of(&["Zoë", "Sam"]);
}

#[test]
fn a_side_that_cannot_remove_a_lost_tablet_warns_of_it() {
    let office = Office::new(ROSTER);
    let [ann, sam, zoe, lost] = ["A1", "S1", "Z1", "S2"].map(|callsign| office.member(callsign));
    let (mut call, ticket) = ann.call(&[]);
    let [sams, zoes, mut thief] = [&sam, &zoe, &lost].map(|member| member.join(&ticket));
    call.until("view", |view| view["members"].as_array().unwrap().len() == 4);
    [&sams, &zoes].iter().for_each(|away| away.signal(Signal::SIGSTOP));
    call.phase("cut_off");
    ann.ask(&["notice", &office.revoke("S2")]);
    assert_eq!(call.next("overheard")["callsign"], "S2");
    let words = ann.words(&["status"]);
    assert!(
        words.contains("is still in this call. It cannot hear you. This side is cut off"),
        "{words}"
    );
    [&sams, &zoes].iter().for_each(|away| away.signal(Signal::SIGCONT));
    thief.fails(15, "barred");
}

#[test]
fn a_guest_is_warned_of_a_lost_tablet_and_is_not_heard_by_it_even_after_a_no() {
    let office = Office::new(ROSTER);
    let (ann, lost, gus) = (office.member("A1"), office.member("S2"), Device::new("Gus"));
    let (mut call, ticket) = ann.call(&[]);
    let [mut thief, mut guest] = [&lost, &gus].map(|member| member.join(&ticket));
    let hears_gus = |heard: &Value| heard["speakers"].to_string().contains("Gus");
    thief.until("hearing", hears_gus);

    ann.ask(&["notice", &office.revoke("S2")]);
    assert_eq!(guest.next("overheard")["callsign"], "S2");
    eventually(|| gus.words(&["vote"]).contains("Its card is revoked").then_some(()));
    gus.ask(&["vote", "no"]);
    call.until("poll", |poll| poll["carried"] == false);
    let tallies = || lost.ask(&["status"])["calls"][0]["speakers"].clone();
    let is_deaf = |all: &Value| all.as_array().unwrap().iter().all(|it| it["recent"] == 0);
    let heard = eventually(|| Some(tallies()).filter(is_deaf));
    assert!(heard.to_string().contains("Gus"), "{heard}");
    for _ in 0..2 {
        call.until("hearing", hears_gus);
        assert_eq!(tallies(), heard);
    }
    assert!(gus.words(&["status"]).contains("It cannot hear you"));
}

#[test]
fn a_notice_that_is_damaged_or_a_strangers_is_refused() {
    let (office, rival) = (Office::new(ROSTER), Office::new(ROSTER));
    let (ann, notice) = (office.member("A1"), office.revoke("Z1"));
    Device::new("Guest").run(&["notice", &notice]).fails(44, "no_organisation");
    assert!(
        ann.run(&["notice", &rival.revoke("Z1")])
            .fails(42, "bad_notice")
            .contains("not from Relief")
    );
    assert!(ann.run(&["notice", &notice[..150]]).fails(42, "bad_notice").contains("cut short"));
    assert!(ann.run(&["notice", "missing.txt"]).fails(42, "bad_notice").contains("missing.txt"));
    assert!(
        ann.run(&["notice", &notice[..150], &notice]).fails(42, "bad_notice").starts_with("1 of 2")
    );
    assert_eq!(
        ann.ask(&["notice", &notice]),
        json!({"event": "notices_taken", "new": [], "held": 1})
    );
    assert!(
        office
            .device
            .run(&["org", "revoke", "Sam"])
            .fails(3, "not_possible")
            .contains("more than one")
    );
}

#[test]
fn a_lost_or_regained_channel_is_a_change_though_the_old_files_are_gone() {
    let office = Office::new(ROSTER);
    for roster in [&ROSTER.replace("MED-1;LOG", "MED-1"), ROSTER] {
        fs::remove_dir_all(&office.out).unwrap();
        assert_eq!(each(&office.enrol(roster)["changed"], "callsign"), ["S1"]);
    }
    assert_eq!(office.enrol(ROSTER)["changed"], json!([]));
}

#[test]
fn who_is_owed_a_card_is_still_named_after_a_run_that_failed() {
    let (office, gained) = (Office::new(ROSTER), ROSTER.replace("A1,MED-1", "A1,MED-1;LOG"));
    fs::remove_dir_all(&office.out).unwrap();
    fs::create_dir_all(office.out.join("cards.html")).unwrap();
    let roster = office.file("roster.csv", &gained);
    let enrol = ["org", "enrol", "--roster", &roster, "--out", &office.path("cards")];
    assert_ne!(office.device.run(&enrol).exit(), 0);
    fs::remove_dir(office.out.join("cards.html")).unwrap();
    assert_eq!(each(&office.enrol(gained)["changed"], "callsign"), ["A1"]);
}

#[test]
fn no_latecomer_is_given_a_callsign_that_is_a_name_on_an_earlier_roster() {
    let office = Office::new("name,callsign,channels\nMike Ross,ROSS,\n");
    let file = office.file("late.csv", "name,callsign,channels\nSue,MIKE,\n");
    office.device.run(&["org", "enrol", "--roster", &file, "--out", &office.path("cards")]).exit();
    let is_issued = Path::new(&office.card("MIKE")).exists();
    assert!(!is_issued, "Sue is MIKE");
}

#[test]
fn nobody_is_given_a_callsign_that_is_another_s_name() {
    let roster = "name,callsign,channels\nCharlie Fox,FOX,\nCharlie Fox,FOX-2,\n";
    let office = Office::new(roster);
    let file = office.file("roster.csv", format!("{roster}Di Cole,CHARLIE,\n"));
    let enrol = ["org", "enrol", "--roster", &file, "--out", &office.path("cards")];
    let mut refused = office.device.run(&enrol);
    assert!(refused.next("error")["message"].as_str().unwrap().contains("also rings Charlie Fox"));
    assert!(refused.exit() != 0 && !Path::new(&office.card("CHARLIE")).exists());
}

#[test]
fn nor_does_a_later_roster_make_namesakes_of_those_who_have_cards() {
    let office = Office::new("name,callsign,channels\nMike Ross,MED-1,\nDi Cole,CHARLIE,\n");
    for (row, rung) in [("Sue Day,MIKE,", "Mike Ross"), ("Charlie Fox,LOG-2,", "Charlie Fox")] {
        let file = office.file("late.csv", format!("name,callsign,channels\n{row}\n"));
        let enrol = ["org", "enrol", "--roster", &file, "--out", &office.path("late")];
        let mut refused = office.device.run(&enrol);
        assert!(refused.next("error")["message"].as_str().unwrap().contains(rung));
    }
    office.device.ask(&["org", "revoke", "CHARLIE"]);
    let (file, out) = (office.path("late.csv"), office.path("late"));
    office.device.ask(&["org", "enrol", "--roster", &file, "--out", &out]);
}

#[test]
fn an_office_s_own_device_starts_while_a_command_has_the_register_open() {
    let office = Office::new(ROSTER);
    office.device.ask(&["init", &office.card("A1")]);
    let lock = muster_node::files::open_to_lock(&office.device.home.join("organisation")).unwrap();
    lock.lock().unwrap();
    office.device.up(&[]);
}

#[test]
fn an_office_s_own_device_heeds_the_revocations_of_a_backup() {
    let office = Office::new(ROSTER);
    let (backup, card) = (office.path("backup"), office.card("A1"));
    office.revoke("Z1");
    office.device.ask(&["org", "backup", &backup]);
    let (init, restore) = (&["init", &card][..], &["org", "restore", &backup][..]);
    for commands in [[init, restore], [restore, init]] {
        let post = Device::new("post");
        commands.iter().for_each(|command| drop(post.ask(command)));
        assert!(post.words(&["notice"]).contains("Z1"), "{commands:?}");
    }
}
