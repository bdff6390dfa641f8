//! Damage to the small files of a home. The records and the notices have tests beside the store.

use std::fs;
use std::process::Command;

use muster_node::{Home, Register, Store, read_setting};
use nix::sys::signal::Signal;

use crate::bad_disk::{BadDisk, Fault};
use crate::saved_homes::saved;
use crate::support::{Device, Process, call_of, enrolled, eventually};

/// Flips each byte of `file`, and cuts it to each length. `read` must then refuse, or give what
/// it gave before.
fn is_refused_or_whole(device: &Device, file: &str, read: impl Fn() -> Option<String>) {
    drop(Home::open(&device.home).unwrap());
    let path = device.home.join(file);
    let (whole, before) = (fs::read(&path).unwrap(), read().unwrap());
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        for bad in [&flipped, &whole[..at]] {
            fs::write(&path, bad).unwrap();
            assert!(read().is_none_or(|after| after == before), "{file}, byte {at}");
        }
    }
    fs::write(path, whole).unwrap();
}

#[test]
fn no_damage_changes_who_a_device_is_or_what_it_has_set() {
    let [ann, bob] = ["Ann", "Bob"].map(saved);
    for (device, file) in [(&ann, "card"), (&bob, "identity"), (&bob, "format")] {
        let who =
            |home: Home| format!("{:?} {:?}", home.identity(), home.card().map(|it| it.text()));
        is_refused_or_whole(device, file, || Home::open(&device.home).ok().map(who));
    }
    for setting in ["name", "left-channels"] {
        let read = || read_setting(&ann.home, setting).ok().map(Option::unwrap_or_default);
        is_refused_or_whole(&ann, setting, read);
    }
    is_refused_or_whole(&ann, "organisation/register", || {
        let bytes = fs::read(ann.home.join("organisation/register")).unwrap();
        Some(Register::read_whole(&String::from_utf8_lossy(&bytes)).ok()?.text().to_string())
    });
}

#[test]
fn the_person_is_told_of_damage_and_no_door_opens() {
    let ann = saved("Ann");
    drop(ann.up(&[]));
    fs::write(ann.home.join("left-channels"), "").unwrap();
    fs::write(ann.home.join("calls/notices"), "").unwrap();
    let (mut running, _) = ann.up(&[]);
    assert!(running.next("setting_lost")["file"].as_str().unwrap().ends_with("left-channels"));
    assert_eq!(ann.ask(&["status"])["channels"][0]["place"], "out");
    assert_eq!(ann.ask(&["notice"])["notices"][0]["callsign"], "LOG-2");
    drop(running);

    let register = ann.home.join("organisation/register");
    let mislabelled = fs::read_to_string(&register).unwrap().replace("REGISTER", "REGISTEX");
    fs::write(&register, mislabelled).unwrap();
    for command in [&["org", "revoke", "MED-7"], &["org", "restore", register.to_str().unwrap()]] {
        let mut refused = ann.run(command);
        assert!(refused.next("error")["message"].as_str().unwrap().contains("damaged"));
    }

    for copy in ["calls/notices", "notices.copy"] {
        fs::write(ann.home.join(copy), "").unwrap();
    }
    assert!(ann.start(&["up"]).fails(23, "bad_home").contains("calls/notices is damaged"));
    ann.run(&["notice"]).fails(23, "bad_home");
}

/// As on a read-only disk. A peer that can save no view could enter no call.
#[test]
fn a_home_that_cannot_take_the_socket_is_refused_by_name() {
    let ann = saved("Ann");
    fs::write(ann.home.join("run"), "").unwrap();
    assert!(ann.start(&["up"]).fails(23, "bad_home").contains(ann.home.to_str().unwrap()));
}

#[test]
fn a_torn_notice_of_format_1_is_reported_and_the_whole_ones_hold() {
    let ann = saved("Ann");
    let whole = fs::read(ann.home.join("calls/notices")).unwrap();
    fs::write(ann.home.join("calls/notices"), [&whole[..], b"\nMUSTERNOTICE1AAAABDXY"].concat())
        .unwrap();
    ann.up(&[]).0.next("notice_lost");
    assert_eq!(ann.ask(&["notice"])["notices"][0]["callsign"], "LOG-2");
}

#[test]
fn what_the_disk_refuses_is_reported_and_saved_later() {
    let [ann, bob, dan] =
        enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED"), ("Dan", "D1", "MED")]);
    // A folder in a draft's place fails that write, as a full disk would.
    let obstacles = ["bars.copy.new", "left-channels.new"].map(|name| bob.home.join(name));
    obstacles.iter().for_each(|path| fs::create_dir_all(path).unwrap());
    let (anns, address) = ann.up(&[]);
    ann.ask(&["join", "MED", "--open", "--add"]);
    let (mut bobs, _) = bob.up(&["--via", &address]);
    bobs.view_of(&["Ann", "Bob"]);
    let dans = dan.up(&["--via", &address]);
    bobs.view_of(&["Ann", "Bob", "Dan"]);
    bob.ask(&["expel", "Dan"]);
    eventually(|| (ann.run(&["expel", "Dan"]).exit() == 0).then_some(()));
    bobs.until("unsaved", |it| it["cause"].is_string());
    assert!(bob.run(&["leave", "MED"]).fails(23, "bad_home").contains("cannot save"));
    bobs.next("ended");
    obstacles.iter().for_each(|path| fs::remove_dir(path).unwrap());
    bobs.until("unsaved", |it| it["cause"].is_null());
    drop((bobs, anns, dans));

    let (_bobs, address) = bob.up(&[]);
    assert_eq!(bob.ask(&["status"])["channels"][0]["place"], "out");
    bob.ask(&["join", "MED", "--open", "--add"]);
    dan.start(&["join", "MED", "--via", &address]).fails(15, "barred");
}

#[test]
fn no_command_waits_for_ever_for_a_disk_that_has_stalled() {
    let ann = saved("Ann");
    let notice = ann.ask(&["notice"])["notices"][0]["notice"].as_str().unwrap().to_owned();
    let list = ann.home.join("left-channels");
    fs::remove_file(&list).unwrap();
    let _running = ann.up(&[]);
    ann.ask(&["status"]);
    fs::remove_file(&list).unwrap();
    // Whoever opens a pipe that has no other end waits, as on a disk that has stalled.
    assert!(Command::new("mkfifo").arg(&list).status().unwrap().success());
    let mut leave = ann.run(&["leave", "MED-1"]);
    leave.next("staying_out");
    for mut command in [ann.run(&["notice", &notice]), leave] {
        assert!(command.fails(23, "bad_home").contains("disk has not answered"));
    }
}

#[test]
fn a_leave_is_saved_in_room_that_was_set_aside() {
    let [ann] = enrolled([("Ann", "A1", "MED LOG")]);
    let _running = ann.up(&[]);
    ann.ask(&["status"]);
    for (channel, list) in [("MED", "MED\n"), ("LOG", "LOG\nMED\n")] {
        let mut room = fs::File::open(ann.home.join("left-channels.new")).unwrap();
        assert!(room.metadata().unwrap().len() >= 1_024);
        assert!(ann.home.join("left-channels").exists(), "it would free no room for the next");
        ann.ask(&["leave", channel]);
        assert_eq!(read_setting(&ann.home, "left-channels").unwrap().unwrap(), list);
        assert!(std::io::read_to_string(&mut room).unwrap().starts_with(list));
    }
}

#[test]
fn a_damaged_card_gives_its_calls_to_nobody_else() {
    let devices = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let [anns, bobs] =
        devices.each_ref().map(|it| fs::read_to_string(it.home.join("card")).unwrap());
    call_of(&devices).iter().for_each(|process| process.signal(Signal::SIGSTOP));
    let ann = &devices[0];
    let calls = || Store::new(Home::calls_of(&ann.home).unwrap()).load().unwrap().len();
    let init = |args: &[&str]| {
        fs::write(ann.home.join("card"), &anns[..40]).unwrap();
        (ann.run(&[&["init"], args].concat()).exit(), calls())
    };
    assert_eq!(init(&[&bobs]), (3, 1));
    assert_eq!(init(&[&anns]), (0, 1));
    assert_eq!(init(&["--replace", &bobs]), (0, 0));

    let guest = saved("Bob");
    fs::write(guest.home.join("identity"), "muster-").unwrap();
    assert!(guest.run(&["init", &bobs]).fails(3, "not_possible").contains("--replace"));
}

#[test]
fn a_new_card_takes_a_channel_away_though_the_old_one_is_damaged() {
    let [ann] = enrolled([("Ann", "A1", "MED LOG")]);
    let mut before = ann.start(&["join", "MED", "--open"]);
    before.next("view");
    ann.ask(&["join", "LOG", "--open", "--add"]);
    drop(before);
    fs::write(ann.home.join("card"), "").unwrap();
    let [anew] = enrolled([("Ann", "A1", "LOG")]);
    ann.ask(&["init", anew.home.join("card").to_str().unwrap()]);
    assert_eq!(saved_channels(&ann), ["LOG"]);
}

/// `init` goes by this, and may come before the first start of a new release.
#[test]
fn a_record_of_format_1_tells_its_channel() {
    assert_eq!(saved_channels(&saved("Cat")), ["MED-1"]);
}

fn saved_channels(device: &Device) -> Vec<String> {
    let records = Store::new(Home::calls_of(&device.home).unwrap()).load().unwrap();
    records.iter().filter_map(|record| Some(record.channel()?.1.to_string())).collect()
}

#[test]
fn a_hang_up_that_a_restart_would_undo_is_not_confirmed() {
    for stays_up in [false, true] {
        let ann = Device::new("Ann");
        let _running = stays_up.then(|| ann.up(&[]));
        let mut call = ann.start(&["call"]);
        let id = call.next("ticket")["call"].as_str().unwrap().to_owned();
        // It cannot be deleted as a file, and the record's turn comes after it.
        fs::create_dir(ann.home.join(format!("calls/{id}.damaged"))).unwrap();
        assert!(ann.run(&["leave"]).fails(23, "bad_home").contains("a restart would undo"));
    }
}

#[test]
fn a_leave_that_neither_the_members_nor_the_disk_have_taken_fails() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let processes = crate::support::call_of(&devices);
    let call = devices[1].ask(&["status"])["calls"][0]["call"].as_str().unwrap().to_owned();
    drop(processes);
    fs::create_dir(devices[1].home.join(format!("calls/{call}.call.new"))).unwrap();
    let mut bobs = devices[1].start(&["join"]);
    bobs.next("started");
    assert!(devices[1].run(&["leave"]).fails(23, "bad_home").contains("cannot save"));
}

#[test]
fn up_goes_back_to_a_channel_that_was_left_and_then_joined_by_itself() {
    let [ann] = enrolled([("Ann", "A1", "MED")]);
    muster_node::save_setting(&ann.home, "left-channels", "MED\n").unwrap();
    ann.start(&["join", "MED", "--open"]).next("view");
    ann.up(&[]).0.view_of(&["Ann"]);
}

#[test]
fn a_channel_that_is_joined_again_by_ticket_or_beside_no_up_no_longer_counts_as_left() {
    let [ann, bob] = enrolled([("Ann", "A1", "MED"), ("Bob", "B1", "MED")]);
    let mut bobs = bob.start(&["join", "MED", "--open"]);
    bobs.next("view");
    let ticket = bob.invite(&[]);
    let is_left = || read_setting(&ann.home, "left-channels").unwrap().unwrap() == "MED\n";

    muster_node::save_setting(&ann.home, "left-channels", "MED\n").unwrap();
    let (mut anns, _) = ann.up(&[]);
    ann.ask(&["join", &ticket]);
    eventually(|| (!is_left()).then_some(()));
    ann.ask(&["leave", "MED"]);
    anns.signal(Signal::SIGTERM);
    assert!(anns.exit() == 0 && is_left());

    let _anns = ann.start(&["join", "MED"]);
    eventually(|| (!is_left()).then_some(()));
}

#[test]
fn a_signal_s_hang_up_waits_for_a_slow_disk_and_fails_on_one_that_has_stalled() {
    for recovers in [true, false] {
        let (ann, bob) = (Device::enrolled("Ann", "A1", "MED"), Device::new("Bob"));
        let (bobs, ticket) = bob.call(&[]);
        let (mut anns, _) = ann.up(&[]);
        ann.ask(&["join", &ticket]);
        anns.hears(&["Bob"]);
        drop(bobs);
        let [list, pipe] = ["left-channels", "pipe"].map(|name| ann.home.join(name));
        fs::remove_file(&list).unwrap();
        assert!(Command::new("mkfifo").arg(&list).status().unwrap().success());
        let _leave = ann.run(&["leave", "MED"]);
        anns.next("staying_out");
        anns.signal(Signal::SIGTERM);
        anns.until("ended", |it| it["call_name"] == "Bob's call");
        if recovers {
            std::thread::sleep(std::time::Duration::from_secs(1));
            assert!(anns.child.try_wait().unwrap().is_none(), "nothing is saved yet");
            fs::rename(&list, &pipe).unwrap();
            fs::write(&pipe, "").unwrap();
            assert_eq!(anns.exit(), 0);
            let _again = ann.up(&[]);
            assert_eq!(ann.ask(&["status"])["calls"], serde_json::json!([]));
        } else {
            assert_eq!(anns.exit(), 23);
        }
    }
}

#[test]
fn a_signal_s_hang_up_that_neither_the_members_nor_the_disk_have_taken_fails() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let processes = crate::support::call_of(&devices);
    let call = devices[1].ask(&["status"])["calls"][0]["call"].as_str().unwrap().to_owned();
    drop(processes);
    fs::create_dir(devices[1].home.join(format!("calls/{call}.call.new"))).unwrap();
    let mut bobs = devices[1].start(&["join"]);
    bobs.next("started");
    bobs.signal(Signal::SIGTERM);
    assert!(bobs.fails(23, "bad_home").contains("cannot save"));
}

#[test]
fn a_home_that_could_not_be_converted_at_the_start_is_converted_while_the_peer_runs() {
    let ann = Device::new("Ann");
    drop(ann.call(&[]));
    let format = ann.home.join("format");
    let today = std::fs::read_to_string(&format).unwrap();
    // Nothing can take the place of a folder.
    std::fs::remove_file(&format).and_then(|()| std::fs::create_dir(&format)).unwrap();
    let mut anns = ann.start(&["up"]);
    anns.next("unsaved");
    std::fs::remove_dir(&format).unwrap();
    eventually(|| std::fs::read_to_string(&format).ok().filter(|it| *it == today));
}

#[test]
fn join_of_a_call_that_the_device_is_in_answers_on_a_full_disk() {
    let [ann, bob, cat, dan] =
        ["Ann", "Bob", "Cat", "Dan"].map(|it| Device::enrolled(it, it, "MED"));
    let disk = BadDisk::at(&ann.home);
    let mut bobs = bob.start(&["join", "MED", "--open"]);
    bobs.next("view");
    let ticket = bob.invite(&[]);
    let _cats = cat.join(&ticket);
    let mut anns = Process::spawn(disk.under(ann.peer(&["up"])));
    anns.next("started");
    ann.ask(&["join", &ticket]);
    disk.begin(Fault::Full);
    let _dans = dan.join(&ticket);
    let members = |status: serde_json::Value| status["calls"][0]["members"].clone();
    let all = serde_json::json!(["Bob", "Cat", "Ann", "Dan"]);
    eventually(|| (members(ann.ask(&["status"])) == all).then_some(()));
    for call in ["MED", &ticket] {
        assert_eq!(members(ann.ask(&["join", call])), all);
    }
}

#[test]
fn a_peer_starts_again_on_a_disk_that_has_run_out_of_inodes() {
    let [ann] = enrolled([("Ann", "A1", "MED")]);
    let (mut anns, _) = ann.up(&[]);
    anns.signal(Signal::SIGTERM);
    assert_eq!(anns.exit(), 0);
    let disk = BadDisk::at(&ann.home.join("run"));
    disk.begin(Fault::NoInodes);
    let mut again = Process::spawn(disk.under(ann.peer(&["up"])));
    again.next("started");
    ann.ask(&["status"]);
}

#[test]
fn status_says_that_a_ticket_is_needed_where_only_strangers_are_left_in_the_successor() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let processes = call_of(&devices);
    processes.iter().for_each(|process| process.signal(Signal::SIGSTOP));
    drop(processes);
    let [ann, bob, cy] = &devices;
    // Bob signs the recovery, and cannot save its successor.
    let disk = BadDisk::at(&bob.home.join("calls"));
    disk.begin(Fault::Full);
    let mut bobs = Process::spawn(disk.under(bob.peer(&["join"])));
    let mut signers = [ann, cy].map(|device| device.start(&["join"]));
    signers[0].until("view", |view| view["members"].as_array().unwrap().len() == 3);
    bobs.hears(&["Ann", "Cy"]);
    let strangers = ["Mo", "Ned"].map(Device::new);
    let mut theirs = strangers.each_ref().map(|device| device.join(&ann.invite(&[])));
    for signer in &mut signers {
        signer.signal(Signal::SIGTERM);
        signer.exit();
    }
    theirs[0].view_of(&["Bob", "Mo", "Ned"]);
    drop(bobs);

    let address = strangers[0].ask(&["status"])["listen"].as_str().unwrap().to_owned();
    let mut bobs = bob.start(&["join", "--via", &address]);
    let told = bobs.until("refused", |it| it["reason"] == "needs_ticket");
    let refusal = eventually(|| {
        Some(bob.ask(&["status"])["calls"][0]["refusal"].clone()).filter(|it| !it.is_null())
    });
    assert_eq!(refusal["message"], told["message"]);
    bob.ask(&["join", &strangers[0].invite(&[]), "--add"]);
    bobs.hears(&["Mo", "Ned"]);
    assert!(bob.ask(&["status"])["calls"][0]["refusal"].is_null());
}
