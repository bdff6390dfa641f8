//! Real sound through real processes. None of them can reach this machine's sound card.

use std::f32::consts::TAU;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use hound::{SampleFormat, WavReader, WavSpec, WavWriter};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::bad_disk::{BadDisk, Fault};
use crate::support::{Device, Process, eventually};

pub const TUNE: [u32; 4] = [400, 1_000, 600, 1_400];

pub fn peer(device: &Device, args: &[&str]) -> Command {
    let mut command = device.command(args);
    command.args(["--name", device.name, "--listen", "127.0.0.1:0"]);
    command.current_dir(device.home.parent().unwrap()).env("ALSA_CONFIG_PATH", "/dev/null");
    command
}

/// Half a second of each note.
pub fn tune(rate: u32) -> impl Iterator<Item = f32> {
    let note = move |hertz: u32| {
        (0..rate / 2).map(move |at| 0.3 * (TAU * (hertz * at % rate) as f32 / rate as f32).sin())
    };
    TUNE.into_iter().flat_map(note)
}

pub fn pcm(samples: impl Iterator<Item = f32>) -> Vec<u8> {
    samples.flat_map(|sample| ((sample * 32_768.0) as i16).to_le_bytes()).collect()
}

pub fn save_tune(path: &Path) {
    save_tunes(path, 1);
}

/// The tune, so many `times` over.
pub fn save_tunes(path: &Path, times: usize) {
    let (sample_rate, sample_format) = (44_100, SampleFormat::Float);
    let format = WavSpec { channels: 2, sample_rate, bits_per_sample: 32, sample_format };
    let mut wav = WavWriter::create(path, format).unwrap();
    let samples = (0..times).flat_map(|_| tune(sample_rate));
    samples.flat_map(|one| [one; 2]).for_each(|one| wav.write_sample(one).unwrap());
    wav.finalize().unwrap();
}

/// The notes that were heard, in order, however they were delayed or broken on a busy machine.
pub fn notes(samples: &[i16], rate: u32) -> Vec<u32> {
    let holds = |window: &[i16], hertz: u32| {
        let angle = |at: usize| TAU * hertz as f32 * at as f32 / rate as f32;
        let part = |wave: fn(f32) -> f32| -> f32 {
            window.iter().enumerate().map(|(at, pcm)| f32::from(*pcm) * wave(angle(at))).sum()
        };
        part(f32::sin).hypot(part(f32::cos)) * 2.0 / window.len() as f32 > 0.2 * 32_768.0
    };
    let windows = samples.chunks_exact(rate as usize / 50);
    let mut notes: Vec<_> =
        windows.filter_map(|window| TUNE.into_iter().find(|hertz| holds(window, *hertz))).collect();
    notes.dedup();
    notes
}

/// Gives a gateway's standard input these samples, in real time at `rate`.
pub fn feed(
    gateway: &mut Process,
    rate: usize,
    mut samples: impl Iterator<Item = f32> + Send + 'static,
) {
    let (mut pipe, mut due) = (gateway.child.stdin.take().unwrap(), Instant::now());
    std::thread::spawn(move || {
        loop {
            due += Duration::from_millis(20);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let lump = pcm(samples.by_ref().take(rate / 50));
            if lump.is_empty() || pipe.write_all(&lump).is_err() {
                return;
            }
        }
    });
}

/// Gives it a tone that never ends, at the default rate.
pub fn drone(gateway: &mut Process) {
    feed(gateway, 48_000, Vec::from_iter(tune(48_000).take(4_800)).into_iter().cycle());
}

/// What a recorder's `out.wav` holds so far.
pub fn recorded(device: &Device) -> Vec<i16> {
    let wav = WavReader::open(device.home.with_file_name("out.wav"));
    wav.into_iter().flat_map(WavReader::into_samples).map_while(Result::ok).collect()
}

pub fn recorded_notes(device: &Device) -> Vec<u32> {
    notes(&recorded(device), 48_000)
}

fn sound(process: &mut Process, part: &str, condition: &str) -> String {
    let event = process.until("sound", |event| event["part"] == part);
    assert_eq!(event["condition"], condition, "{event}");
    event["message"].as_str().unwrap().to_owned()
}

#[test]
fn a_wav_goes_through_a_call_and_the_recording_is_whole_after_ctrl_c() {
    let [radio, log, ann] = ["Radio", "Log", "Ann"].map(Device::new);
    save_tune(&radio.home.with_file_name("in.wav"));
    let mut recorder = Process::spawn(peer(&log, &["call", "--speaker", "out.wav"]));
    let ticket = recorder.ticket();
    // Her synthetic frames must add nothing to the recording.
    let mut person = ann.join(&ticket);
    recorder.hears(&["Ann"]);
    let mut gateway = Process::spawn(peer(&radio, &["join", &ticket, "--mic", "in.wav"]));
    let view = person.view_of(&["Log", "Ann", "Radio"]);
    assert_eq!(view["kinds"], json!(["recorder", "person", "gateway"]));
    assert!(ann.words(&["status"]).contains("  gateway"));
    sound(&mut gateway, "microphone", "ended");
    recorder.hears(&["Ann", "Radio"]);
    recorder.hears(&["Ann"]);
    recorder.signal(Signal::SIGINT);
    assert_eq!(recorder.exit(), 0);

    let path = log.home.with_file_name("out.wav");
    let samples: Vec<i16> = WavReader::open(&path).unwrap().samples().map(Result::unwrap).collect();
    assert_eq!(path.metadata().unwrap().len(), 44 + 2 * samples.len() as u64);
    assert_eq!(notes(&samples, 48_000), TUNE);
    assert!(samples.iter().all(|pcm| pcm.unsigned_abs() < 20_000));
}

#[test]
fn a_source_is_told_of_sound_that_was_too_old_for_a_listener() {
    let [radio, ann] = ["Radio", "Ann"].map(Device::new);
    let mut command = peer(&radio, &["call", "--mic", "-", "--rate", "8000"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    let ticket = gateway.ticket();
    std::thread::sleep(Duration::from_secs(3));
    let _anns = ann.join(&ticket);
    gateway.hears(&["Ann"]);
    // For all that the peer can tell, the source has held it since its start.
    gateway.child.stdin.as_mut().unwrap().write_all(&pcm(tune(8_000))).unwrap();
    assert!(sound(&mut gateway, "microphone", "failed").contains("has missed some"));
    feed(&mut gateway, 8_000, std::iter::repeat(0.0));
    sound(&mut gateway, "microphone", "working");
}

#[test]
fn pipes_carry_raw_sound_and_events_step_aside() {
    let [radio, log] = ["Radio", "Log"].map(Device::new);
    let mut command = peer(&radio, &["call", "--mic", "-", "--rate", "8000"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    let mut command = peer(&log, &["join", &gateway.ticket(), "--speaker", "-", "--rate", "16000"]);
    command.arg("--json").stderr(Stdio::piped());
    let mut recorder = Process::unread(command);
    let mut stdout = recorder.child.stdout.take().unwrap();
    let heard = std::thread::spawn(move || {
        let mut bytes = Vec::new();
        stdout.read_to_end(&mut bytes).map(|_| bytes).unwrap()
    });
    gateway.view_of(&["Radio", "Log"]);
    // What follows a pause may be from before the recorder had its seat.
    feed(&mut gateway, 8_000, std::iter::repeat_n(0.0, 4_000).chain(tune(8_000)));
    sound(&mut gateway, "microphone", "ended");
    recorder.signal(Signal::SIGINT);
    assert_eq!(recorder.exit(), 0);

    let bytes = heard.join().unwrap();
    let samples: Vec<_> = bytes.as_chunks().0.iter().map(|pcm| i16::from_le_bytes(*pcm)).collect();
    assert_eq!(notes(&samples, 16_000), TUNE);
    assert!(!bytes.windows(5).any(|text| text == b"event"));
    let lines = BufReader::new(recorder.child.stderr.take().unwrap()).lines();
    let events: Vec<Value> = lines.map(|line| line.unwrap().parse().unwrap()).collect();
    assert!(events.iter().any(|event| event["event"] == "view"));
}

#[test]
fn sound_that_goes_round_between_two_pairs_of_pipes_dies_away() {
    let [ann, north, south] = ["Ann", "North", "South"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call", "--speaker", "out.wav"]));
    let ticket = anns.ticket();
    let mut gateways = [&north, &south].map(|device| {
        let mut command = peer(device, &["join", &ticket, "--mic=-", "--speaker=-", "--rate=8000"]);
        command.stdin(Stdio::piped()).stderr(Stdio::null());
        Process::unread(command)
    });
    for (from, to) in [(0, 1), (1, 0)] {
        let mut aired = gateways[from].child.stdout.take().unwrap();
        let mut received = gateways[to].child.stdin.take().unwrap();
        std::thread::spawn(move || {
            let mut block = [0; 160];
            while aired.read_exact(&mut block).and_then(|()| received.write_all(&block)).is_ok() {}
        });
    }
    let count = |list: &str| ann.ask(&["status"])["calls"][0][list].as_array().map(Vec::len);
    eventually(|| (count("listeners")? == 2).then_some(()));
    let path = ann.home.with_file_name("in.wav");
    save_tune(&path);
    let mut message = ann.run(&["say", path.to_str().unwrap()]);
    anns.hears(&["North", "South"]);
    assert_eq!(message.exit(), 0);
    eventually(|| (count("playing")? == 0).then_some(()));
}

#[test]
fn a_newcomer_hears_nothing_that_waited_in_a_stalled_gateway() {
    let [ann, bo, radio, log] = ["Ann", "Bo", "Radio", "Log"].map(Device::new);
    let (_ann, ticket) = ann.call(&[]);
    let _bo = bo.join(&ticket);
    let mut command = peer(&radio, &["join", &ticket, "--mic", "-", "--rate", "8000"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    gateway.view_of(&["Ann", "Bo", "Radio"]);
    let mut stdin = gateway.child.stdin.take().unwrap();
    let mut say = |note: usize| {
        for block in pcm(tune(8_000).skip(note * 4_000).take(4_000)).chunks(160) {
            std::thread::sleep(Duration::from_millis(10));
            stdin.write_all(block).unwrap();
        }
    };
    say(0);
    gateway.signal(Signal::SIGSTOP);
    (1..3).for_each(&mut say);
    let mut recorder = Process::spawn(peer(&log, &["join", &ticket, "--speaker", "out.wav"]));
    recorder.next("view");
    gateway.signal(Signal::SIGCONT);

    let heard = eventually(|| {
        say(3);
        let notes = recorded_notes(&log);
        notes.contains(&TUNE[3]).then_some(notes)
    });
    assert_eq!(heard, TUNE[3..]);
}

#[test]
fn what_waited_in_a_named_pipe_before_the_gateway_started_is_not_sent() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("fifo");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let fifo = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    leftovers_are_not_sent(std::fs::File::open(&path).unwrap(), fifo);
}

#[test]
fn what_waited_in_a_pipe_that_a_supervisor_keeps_is_not_sent() {
    let (reader, writer) = std::io::pipe().unwrap();
    leftovers_are_not_sent(reader, writer);
}

/// Three notes are said into a pipe before the recorder has its seat, and then a gateway starts on it.
fn leftovers_are_not_sent(reader: impl Into<Stdio>, mut fifo: impl Write) {
    let [radio, log] = ["Radio", "Log"].map(Device::new);
    for block in pcm(tune(8_000).take(3 * 4_000)).chunks(160) {
        std::thread::sleep(Duration::from_millis(10));
        fifo.write_all(block).unwrap();
    }
    let mut recorder = Process::spawn(peer(&log, &["call", "--speaker", "out.wav"]));
    let mut command = peer(&radio, &["join", &recorder.ticket(), "--mic", "-", "--rate", "8000"]);
    command.stdin(reader);
    let mut gateway = Process::spawn(command);
    gateway.view_of(&["Log", "Radio"]);

    let heard = eventually(|| {
        for block in pcm(tune(8_000).skip(3 * 4_000)).chunks(160) {
            std::thread::sleep(Duration::from_millis(10));
            fifo.write_all(block).unwrap();
        }
        let notes = recorded_notes(&log);
        notes.contains(&TUNE[3]).then_some(notes)
    });
    assert_eq!(heard, TUNE[3..]);
}

#[test]
fn a_reader_that_stalls_is_left_less_than_a_second_to_catch_up() {
    let log = Device::new("Log");
    let mut recorder = Process::unread(peer(&log, &["call", "--speaker", "-", "--rate", "8000"]));
    let mut stdout = recorder.child.stdout.take().unwrap();
    stdout.read_exact(&mut [0; 160]).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert!(stdout.read(&mut [0; 1 << 16]).unwrap() < 16_000);
}

#[test]
fn a_reader_that_has_hung_does_not_count_as_hearing() {
    let [ann, log] = ["Ann", "Log"].map(Device::new);
    let (_anns, ticket) = ann.call(&[]);
    let mut recorder = Process::unread(peer(&log, &["join", &ticket, "--speaker", "-"]));
    let is_told = |text| eventually(|| ann.words(&["status"]).contains(text).then_some(()));
    is_told("  cannot hear");
    eventually(|| log.words(&["status"]).contains("is not being read").then_some(()));
    is_told("Heard by 0 of 1.");
    let mut stdout = recorder.child.stdout.take().unwrap();
    std::thread::spawn(move || std::io::copy(&mut stdout, &mut std::io::sink()));
    is_told("Heard by 1 of 1.");
}

#[test]
fn a_recorder_never_replaces_a_file_and_keeps_its_own_private() {
    let log = Device::new("Log");
    let [first, second] = ["call.wav", "call-2.wav"].map(|name| log.home.with_file_name(name));
    let record = || Process::spawn(peer(&log, &["call", "--new", "--speaker", "call.wav"]));
    let has_sound = |path| WavReader::open(path).is_ok_and(|wav| wav.len() > 0).then_some(());
    let crashing = record();
    eventually(|| has_sound(&first));
    drop(crashing);
    let before = std::fs::read(&first).unwrap();
    let mut again = record();
    eventually(|| has_sound(&second));
    assert_eq!(again.next("recording_to")["file"], "call-2.wav");
    assert!(std::fs::read(&first).unwrap() == before);
    assert_eq!([first, second].map(|path| path.metadata().unwrap().mode() & 0o777), [0o600; 2]);
}

#[test]
fn a_gateway_goes_on_sending_after_a_talk() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut command = peer(&radio, &["join", &ticket, "--mic", "-"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    drone(&mut gateway);
    anns.hears(&["Radio"]);
    for args in [&["talk"][..], &["talk", "--urgent"]] {
        radio.run(args).next("microphone");
        // Dropping it has killed it. Three seconds of frames cannot all be from before that.
        let frames = || ann.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64().unwrap();
        let before = frames();
        eventually(|| (frames() > before + 150).then_some(()));
    }
    eventually(|| (radio.ask(&["status"])["calls"][0]["urgent"] == json!([])).then_some(()));
}

#[test]
fn a_gateway_goes_on_sending_after_an_urgent_press_has_run_out() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut command = peer(&radio, &["join", &ticket, "--mic", "-"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    drone(&mut gateway);
    anns.hears(&["Radio"]);
    assert_eq!(radio.run(&["talk", "--urgent"]).exit(), 0);
    let frames = || ann.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64().unwrap();
    let before = frames();
    eventually(|| (frames() > before + 150).then_some(()));
}

#[test]
fn raw_sound_can_be_added_to_a_file() {
    let log = Device::new("Log");
    let path = log.home.with_file_name("call.raw");
    std::fs::write(&path, [1; 96_000]).unwrap();
    let mut command = peer(&log, &["call", "--speaker", "-"]);
    command.stdout(std::fs::File::options().append(true).open(&path).unwrap());
    let _recorder = Process::adopt(command.stderr(Stdio::null()).spawn().unwrap());
    eventually(|| (path.metadata().unwrap().len() > 2 * 96_000).then_some(()));
    assert!(std::fs::read(path).unwrap().starts_with(&[1; 96_000]));
}

#[test]
fn a_missing_device_or_file_is_named_and_the_call_goes_on() {
    let [ann, bo, radio] = ["Ann", "Bo", "Radio"].map(Device::new);
    let (_talker, ticket) = ann.call(&[]);
    let files = ["join", &ticket, "--mic", "absent.wav", "--speaker", "no/folder.wav"];
    let cases = [
        (&bo, &files[..2], ["Cannot use the microphone", "Cannot use the loudspeaker"]),
        (
            &radio,
            &files[..],
            ["read \"absent.wav\": No such", "write to \"no/folder.wav\": No such"],
        ),
    ];
    let mut members = Vec::new();
    for (device, args, causes) in cases {
        let mut process = Process::spawn(peer(device, args));
        (0..2).for_each(|_| assert_eq!(process.next("sound")["condition"], "failed"));
        process.hears(&["Ann"]);
        let status = device.words(&["status"]);
        assert!(causes.iter().all(|cause| status.contains(cause)), "{status}");
        eventually(|| device.words(&["status"]).contains("  cannot hear").then_some(()));
        members.push(process);
    }
    eventually(|| {
        let status = ann.words(&["status"]);
        let is_told = status.matches("  cannot hear").count() == 2;
        (is_told && status.contains("Heard by 0 of 2.")).then_some(())
    });
}

#[test]
fn options_that_would_lose_sound_are_refused() {
    let radio = Device::new("Radio");
    let path = radio.home.with_file_name("in.wav");
    save_tune(&path);
    let refusal = |args: &[&str]| Process::spawn(peer(&radio, args)).fails(3, "not_possible");
    assert!(refusal(&["call", "--mic", "in.wav", "--speaker", "./in.wav"]).contains("overwrite"));
    assert!(refusal(&["call", "--mic", "in.wav", "--audio", "synthetic"]).contains("--audio"));
    assert!(refusal(&["join", "-", "--mic", "-"]).contains("standard input"));
    let mut command = peer(&radio, &["call", "--mic", "-"]);
    command.stdin(std::fs::File::open(&path).unwrap());
    assert!(Process::spawn(command).fails(3, "not_possible").contains("muster say"));
    assert_eq!(WavReader::open(path).unwrap().duration(), 2 * 44_100);
}

#[test]
fn a_pipe_is_refused_as_a_file_to_say() {
    let radio = Device::new("Radio");
    let mut command = peer(&radio, &["call", "--mic", "/dev/stdin"]);
    command.stdin(Stdio::piped());
    assert!(Process::spawn(command).fails(3, "not_possible").contains("--mic -"));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_loudspeaker_that_has_hung_does_not_count_as_hearing() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (_anns, ticket) = ann.call(&[]);
    let [fifo, config] = ["fifo", "alsa.conf"].map(|name| bob.home.with_file_name(name));
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let card = format!("type file\nslave.pcm {{ type null }}\nfile {fifo:?}\nformat raw");
    let card = format!("pcm.default {{ type asym\nplayback.pcm {{ {card} }} }}");
    std::fs::write(&config, card).unwrap();
    let mut command = peer(&bob, &["join", &ticket]);
    command.env("ALSA_CONFIG_PATH", config);
    let _bobs = Process::spawn(command);
    let is_told = |text| eventually(|| ann.words(&["status"]).contains(text).then_some(()));
    eventually(|| bob.words(&["status"]).contains("takes no sound").then_some(()));
    is_told("Heard by 0 of 1.");
    let mut sound = std::fs::File::open(&fifo).unwrap();
    std::thread::spawn(move || std::io::copy(&mut sound, &mut std::io::sink()));
    is_told("Heard by 1 of 1.");
    let log = Device::new("Log");
    let refused = peer(&log, &["call", "--speaker", fifo.to_str().unwrap()]);
    assert!(Process::spawn(refused).fails(3, "not_possible").contains("use --speaker -"));
}

#[test]
fn a_pipe_that_is_not_live_is_told_so_and_heard_once_it_is() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut command = peer(&radio, &["join", &ticket, "--mic", "-"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    gateway.child.stdin.as_ref().unwrap().write_all(&vec![0; 50 * 96_000]).unwrap();
    assert!(sound(&mut gateway, "microphone", "failed").contains("muster say"));
    drone(&mut gateway);
    sound(&mut gateway, "microphone", "working");
    anns.hears(&["Radio"]);
}

#[test]
fn a_gateway_sends_its_transmissions_and_an_urgent_press_but_not_its_silence() {
    let [log, radio] = ["Log", "Radio"].map(Device::new);
    let mut command = peer(&radio, &["call", "--mic", "-", "--rate", "8000"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    let (transmit, air) = std::sync::mpsc::channel();
    feed(
        &mut gateway,
        8_000,
        std::iter::repeat_with(move || air.try_recv().unwrap_or(vec![0.0])).flatten(),
    );
    let mut recorder =
        Process::spawn(peer(&log, &["join", &gateway.ticket(), "--speaker", "out.wav"]));
    (0..3).for_each(|_| assert_eq!(recorder.next("hearing")["speakers"], json!([])));
    transmit.send(tune(8_000).collect()).unwrap();
    recorder.hears(&["Radio"]);
    recorder.hears(&[]);
    eventually(|| (recorded_notes(&log) == TUNE).then_some(()));
    let _press = radio.run(&["talk", "--urgent"]);
    assert_eq!(recorder.next("urgent")["name"], "Radio");
}

#[test]
fn after_a_crash_a_gateway_or_recorder_plays_only_the_call_that_it_is_asked_for() {
    for options in [&["--speaker", "out.wav", "--mic", "-"][..], &["--speaker", "out.wav"]] {
        let [medic, search, radio] = ["Medic", "Search", "Radio"].map(Device::new);
        let mut command = peer(&medic, &["call", "--mic", "-"]);
        command.stdin(Stdio::piped());
        let mut medics = Process::spawn(command);
        drone(&mut medics);
        drop(radio.join(&medics.ticket()));
        let (_searchs, ticket) = search.call(&[]);
        let mut radios = Process::spawn(peer(&radio, &[&["join", &ticket], options].concat()));
        radios.hears(&["Medic"]);
        let press = medic.run(&["talk", "--urgent"]);
        radios.next("urgent");
        eventually(|| medic.words(&["status"]).contains("Heard by 0 of 1.").then_some(()));
        let before = recorded(&radio).len();
        let played = eventually(|| Some(recorded(&radio)).filter(|it| it.len() > before + 48_000));
        assert!(played.iter().all(|sample| *sample == 0));
        drop(press);
        radio.ask(&["join", "--add", &medic.invite(&[])]);
        eventually(|| recorded_notes(&radio).contains(&TUNE[0]).then_some(()));
    }
}

#[test]
fn a_recording_keeps_true_time_through_a_stall_and_says_where_that_is() {
    let log = Device::new("Log");
    let spawned = Instant::now();
    let mut recorder = Process::spawn(peer(&log, &["call", "--speaker", "out.wav"]));
    eventually(|| recorded(&log).pop());
    let recording = Instant::now();
    recorder.signal(Signal::SIGSTOP);
    std::thread::sleep(Duration::from_secs(3));
    recorder.signal(Signal::SIGCONT);
    recorder.until("recording_gap", |gap| gap["seconds"].as_f64() > Some(2.9));
    let least = recording.elapsed().as_secs_f64() - 0.5;
    recorder.signal(Signal::SIGINT);
    assert_eq!(recorder.exit(), 0);
    let seconds = recorded(&log).len() as f64 / 48_000.0;
    assert!((least..spawned.elapsed().as_secs_f64()).contains(&seconds), "{seconds}");
}

#[test]
fn a_recorder_whose_disk_was_full_does_not_exit_as_if_all_were_well() {
    let home = Device::new("Log");
    let mut command = home.command(&["call", "--listen", "127.0.0.1:0", "--speaker", "/dev/full"]);
    command.env("ALSA_CONFIG_PATH", "/dev/null");
    let mut recorder = Process::spawn(command);
    recorder.until("sound", |it| it["part"] == "speaker" && it["condition"] == "failed");
    recorder.signal(Signal::SIGINT);
    assert!(recorder.fails(1, "other").contains("the recording is not whole"));
}

/// A recorder that has heard the tune while its disk stalls, has hung up at SIGTERM, and says that it
/// waits. With it comes the rest of its standard error.
fn stopped_in_a_stall(log: &Device, disk: &BadDisk) -> (Process, impl Iterator<Item = String>) {
    let radio = Device::new("Radio");
    save_tune(&radio.home.with_file_name("in.wav"));
    let mut command = disk.under(peer(log, &["call", "--speaker", &disk.path("out.wav")]));
    command.stderr(Stdio::piped());
    let mut recorder = Process::spawn(command);
    let ticket = recorder.ticket();
    eventually(|| std::fs::metadata(disk.path("out.wav")).ok().filter(|it| it.len() > 44));
    disk.begin(Fault::Stalled);
    let mut gateway = Process::spawn(peer(&radio, &["join", &ticket, "--mic", "in.wav"]));
    recorder.hears(&["Radio"]);
    sound(&mut gateway, "microphone", "ended");
    recorder.hears(&[]);
    recorder.signal(Signal::SIGTERM);
    gateway.view_of(&["Radio"]);
    let mut said =
        BufReader::new(recorder.child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first = said.next().unwrap();
    assert!(first.contains("waiting for the disk"), "{first}");
    (recorder, said)
}

#[test]
fn a_signal_waits_as_long_as_it_takes_for_a_recording_s_disk() {
    let log = Device::new("Log");
    let disk = BadDisk::at(&log.home.with_file_name("stick"));
    let (mut recorder, _said) = stopped_in_a_stall(&log, &disk);
    // Longer than it waits for the disk of its home.
    std::thread::sleep(Duration::from_secs(16));
    disk.end(Fault::Stalled);
    assert_eq!(recorder.exit(), 0);
    let wav = WavReader::open(disk.path("out.wav")).unwrap();
    assert_eq!(notes(&Vec::from_iter(wav.into_samples().map(Result::unwrap)), 48_000), TUNE);
}

#[test]
fn a_second_signal_gives_up_on_a_recording_s_disk_and_says_what_is_lost() {
    let log = Device::new("Log");
    let disk = BadDisk::at(&log.home.with_file_name("stick"));
    let (mut recorder, mut said) = stopped_in_a_stall(&log, &disk);
    recorder.signal(Signal::SIGTERM);
    assert_eq!(recorder.exit(), 143);
    assert!(said.next().unwrap().contains("the recording may lack"));
}

#[test]
fn a_plain_sound_card_s_microphone_is_started_and_after_an_overrun_is_started_again() {
    let [ann, log] = ["Ann", "Log"].map(Device::new);
    let library = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/plain_card.c");
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", source, "-lm", "-o"]).arg(library.path().join("libasound.so.2"));
    assert!(cc.status().unwrap().success());
    let mut recorder = Process::spawn(peer(&log, &["call", "--speaker", "out.wav"]));
    let mut command = peer(&ann, &["join", &recorder.ticket()]);
    command.env("LD_LIBRARY_PATH", library.path());
    let mut anns = Process::spawn(command);
    anns.next("view");
    let _talk = ann.run(&["talk"]);
    eventually(|| recorded_notes(&log).contains(&1_000).then_some(()));
}
