//! `--record`: a file for each transmission, judged by `opusinfo` and `ffmpeg`.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::bad_disk::{BadDisk, Fault};
use crate::sound::{TUNE, drone, notes, peer, save_tune};
use crate::support::{Device, Process, enrolled, eventually};

/// The `spoke` rows of a device's log.
pub fn talk_rows(device: &Device) -> Vec<Value> {
    let rows =
        Vec::from_iter(device.words(&["log", "--json"]).lines().map(|it| it.parse().unwrap()));
    rows.into_iter().filter(|row: &Value| row["event"] == "spoke").collect()
}

/// Has the device say the tune, and waits until it has.
pub fn say_tune(device: &Device, call: &str) {
    let tune = device.home.with_file_name("in.wav");
    save_tune(&tune);
    device.ask(&["say", tune.to_str().unwrap(), "--call", call]);
}

fn recording(row: &Value) -> PathBuf {
    row["recording"].as_str().unwrap_or_else(|| panic!("{row}")).into()
}

/// What `opusinfo` says of a file in which it finds no fault.
fn inspect(file: &Path) -> String {
    let output = Command::new("opusinfo").arg(file).output().expect("opus-tools is installed");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && !text.contains("WARNING"), "{text}");
    text
}

/// At 8 kHz.
pub fn decode(file: &Path) -> Vec<i16> {
    let mut ffmpeg = Command::new("ffmpeg");
    ffmpeg
        .args(["-nostdin", "-v", "error", "-i"])
        .arg(file)
        .args(["-f", "s16le", "-ar", "8000", "-"]);
    let output = ffmpeg.output().expect("ffmpeg is installed");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout.as_chunks().0.iter().map(|pcm| i16::from_le_bytes(*pcm)).collect()
}

/// A call that is named Ops, with its founder and a recorder whose folder is on `disk`.
fn recorded_call(ann: &Device, log: &Device, disk: &BadDisk) -> [Process; 2] {
    let mut anns = Process::spawn(peer(ann, &["call", "--call", "Ops"]));
    let command = peer(log, &["join", &anns.ticket(), "--record", &disk.path("day")]);
    let mut recorder = Process::spawn(disk.under(command));
    recorder.next("view");
    [anns, recorder]
}

/// Somebody for a message to go on for, while the recorder does not count as hearing it.
fn listener(ann: &Device, bob: &Device) -> Process {
    let mut bobs = Process::spawn(peer(bob, &["join", &ann.invite(&[]), "--speaker", "out.wav"]));
    bobs.next("view");
    bobs
}

fn trouble(recorder: &mut Process, condition: &str) -> String {
    let event = recorder.until("sound", |it| it["part"] == "recorder");
    assert_eq!(event["condition"], condition, "{event}");
    event["message"].as_str().unwrap().to_owned()
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn two_channels_that_talk_at_once_give_two_tagged_files_that_the_log_names() {
    let [log, ann, bob] = enrolled([
        ("Log", "LOG-1", "MED-1 SAR-1"),
        ("Ann", "MED-9", "MED-1"),
        ("Bob", "SAR-9", "SAR-1"),
    ]);
    let mut recorder = Process::spawn(peer(&log, &["up", "--record", "day", "--no-discovery"]));
    let address = recorder.next("started")["listen"].as_str().unwrap().to_owned();
    let _talkers = [&ann, &bob].map(|device| {
        let mut up = Process::spawn(peer(device, &["up", "--via", &address, "--no-discovery"]));
        up.until("view", |view| view["kinds"].as_array().unwrap().contains(&json!("recorder")));
        up
    });
    let is_checked = |call: &Value| call["verified"].as_array().is_some_and(|it| it.len() == 2);
    eventually(|| log.ask(&["status"])["calls"].as_array()?.iter().all(is_checked).then_some(()));
    std::thread::scope(|scope| {
        scope.spawn(|| say_tune(&ann, "MED-1"));
        say_tune(&bob, "SAR-1");
    });
    recorder.next("hearing");
    recorder.signal(Signal::SIGINT);
    assert_eq!(recorder.exit(), 0);

    let rows = talk_rows(&log);
    assert_eq!(rows.len(), 2, "{rows:?}");
    for (channel, callsign) in [("MED-1", "MED-9"), ("SAR-1", "SAR-9")] {
        let row = rows.iter().find(|row| row["callsign"] == callsign).unwrap();
        let (file, time) = (recording(row), &row["time"].as_str().unwrap()[..19]);
        let tags = inspect(&file);
        for tag in
            [format!("CHANNEL={channel}"), format!("CALLSIGN={callsign}"), format!("DATE={time}")]
        {
            assert!(tags.contains(&tag), "{tag}: {tags}");
        }
        assert_eq!(notes(&decode(&file), 8_000), TUNE);
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let path = file.to_str().unwrap();
        assert!(log.words(&["log"]).contains(path) && log.words(&["log", "--csv"]).contains(path));
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn a_crash_loses_under_a_second_even_while_syncs_hang() {
    let [radio, log] = ["Radio", "Log"].map(Device::new);
    let disk = BadDisk::at(&log.home.with_file_name("disk"));
    disk.begin(Fault::SlowToSync);
    let mut command = peer(&radio, &["call", "--mic", "-"]);
    command.stdin(Stdio::piped());
    let mut talker = Process::spawn(command);
    let command = peer(&log, &["join", &talker.ticket(), "--record", &disk.path("day")]);
    let mut recorder = Process::spawn(disk.under(command));
    drone(&mut talker);
    let row = eventually(|| talk_rows(&log).pop());
    let frames = eventually(|| {
        log.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64().filter(|it| *it > 200)
    });
    recorder.child.kill().unwrap();
    recorder.child.wait().unwrap();
    let kept = decode(&recording(&row)).len() as u64 / 160;
    assert!(kept + 50 >= frames, "{kept} of {frames} frames");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn a_full_disk_is_reported_and_what_was_said_meanwhile_is_written_once_there_is_room() {
    let [ann, bob, log] = ["Ann", "Bob", "Log"].map(Device::new);
    let disk = BadDisk::at(&log.home.with_file_name("disk"));
    let [_anns, mut recorder] = recorded_call(&ann, &log, &disk);
    let _bobs = listener(&ann, &bob);
    disk.begin(Fault::Full);
    say_tune(&ann, "Ops");
    assert!(trouble(&mut recorder, "failed").contains("No space left"));
    recorder.hears(&[]);
    // Room is made by taking the recordings away.
    std::fs::remove_dir_all(disk.path("day")).unwrap();
    disk.end(Fault::Full);
    trouble(&mut recorder, "working");
    say_tune(&ann, "Ops");
    recorder.next("hearing");
    recorder.signal(Signal::SIGINT);
    assert_eq!(recorder.exit(), 0);
    let files = Vec::from_iter(talk_rows(&log).iter().map(recording));
    assert_eq!(files.len(), 2);
    for file in files {
        inspect(&file);
        assert_eq!(notes(&decode(&file), 8_000), TUNE);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn a_message_that_only_a_recorder_hears_waits_while_its_disk_is_full() {
    let [ann, log] = ["Ann", "Log"].map(Device::new);
    let disk = BadDisk::at(&log.home.with_file_name("disk"));
    let [_anns, mut recorder] = recorded_call(&ann, &log, &disk);
    let tune = ann.home.with_file_name("in.wav");
    save_tune(&tune);
    disk.begin(Fault::Full);
    let mut say = ann.run(&["say", tune.to_str().unwrap()]);
    for state in ["playing", "waiting"] {
        say.until("message", |it| it["state"] == state);
    }
    disk.end(Fault::Full);
    assert_eq!(say.exit(), 0);
    recorder.until("sound", |it| it["part"] == "recorder" && it["condition"] == "working");
    recorder.hears(&["Ann"]);
    recorder.hears(&[]);
    recorder.signal(Signal::SIGINT);
    assert_eq!(recorder.exit(), 0);
    let files = Vec::from_iter(talk_rows(&log).iter().map(recording));
    let heard = Vec::from_iter(files.iter().flat_map(|file| notes(&decode(file), 8_000)));
    assert!(TUNE.iter().all(|note| heard.contains(note)), "{heard:?}");
}

#[test]
fn what_the_disk_never_took_fails_the_exit_and_a_bad_folder_the_start() {
    let [ann, bob, log] = ["Ann", "Bob", "Log"].map(Device::new);
    let disk = BadDisk::at(&log.home.with_file_name("disk"));
    let [_anns, mut recorder] = recorded_call(&ann, &log, &disk);
    let _bobs = listener(&ann, &bob);
    disk.begin(Fault::NoSync);
    say_tune(&ann, "Ops");
    trouble(&mut recorder, "failed");
    recorder.signal(Signal::SIGINT);
    assert!(recorder.fails(1, "other").contains("may be lost"));

    let mut refused = Process::spawn(peer(&log, &["call", "--record", "/dev/null/day"]));
    assert!(refused.fails(3, "not_possible").contains("cannot record to"));
}

#[test]
fn a_recorder_whose_syncs_hang_says_so() {
    let [ann, log] = ["Ann", "Log"].map(Device::new);
    let disk = BadDisk::at(&log.home.with_file_name("disk"));
    let [_anns, mut recorder] = recorded_call(&ann, &log, &disk);
    disk.begin(Fault::SlowToSync);
    say_tune(&ann, "Ops");
    assert!(trouble(&mut recorder, "failed").contains("stalled"));
    disk.end(Fault::SlowToSync);
    trouble(&mut recorder, "working");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn a_file_plays_from_the_moment_that_it_has_its_name() {
    let [ann, log] = ["Ann", "Log"].map(Device::new);
    let disk = BadDisk::at(&log.home.with_file_name("disk"));
    let _call = recorded_call(&ann, &log, &disk);
    let within =
        |folder: PathBuf| folder.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    let first = log.home.with_file_name("first.opus");
    std::thread::scope(|scope| {
        scope.spawn(|| say_tune(&ann, "Ops"));
        let began = std::time::Instant::now();
        while began.elapsed().as_secs() < 30 && !first.exists() {
            let mut files = within(disk.path("day").into()).flat_map(within);
            if let Some(file) = files.find(|it| it.extension().unwrap() == "opus") {
                std::fs::copy(file, &first).unwrap();
            }
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    });
    assert!(!decode(&first).is_empty());
}
