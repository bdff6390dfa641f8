//! `muster gateway`: a call on Hamlib's dummy rig, on a serial port's lines, and on RTP with `ffmpeg`.

mod faults;
mod rtp;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::recorder::{say_tune, talk_rows};
use crate::sound::{TUNE, drone, feed, notes, peer, recorded_notes, tune};
use crate::support::{Device, Preload, Process, enrolled, eventually};

/// `rigctld` with its dummy rig.
struct Rig {
    address: String,
    daemon: Process,
    /// Kept open, since `rigctld` can reset a connection that is made as another closes.
    stream: TcpStream,
}

/// A gateway whose radio's sound is a pair of pipes, at 8 kHz.
struct Gateway {
    process: Process,
    events: Arc<Mutex<Vec<Value>>>,
    aired: Arc<Mutex<Vec<Aired>>>,
    /// What the radio has yet to receive. With none, it hisses.
    to_receive: Arc<Mutex<std::collections::VecDeque<f32>>>,
}

/// 10 ms that a gateway has given its radio, and when.
type Aired = (Instant, Vec<i16>);

impl Rig {
    fn start() -> Self {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        Self::start_at(address.to_string())
    }

    fn start_at(address: String) -> Self {
        Self::start_with(address, &[])
    }

    fn start_with(address: String, options: &[&str]) -> Self {
        let mut command = Command::new("rigctld");
        let port = address.rsplit(':').next().unwrap();
        command
            .args(["-m", "1", "-P", "RIG", "-D", "RIG", "-T", "127.0.0.1", "-t", port])
            .args(options)
            .stderr(Stdio::null());
        let daemon = Process::adopt(command.spawn().expect("libhamlib-utils is installed"));
        // A child of another test may hold the listener that chose the port, until it has started.
        let stream = eventually(|| {
            let mut stream = TcpStream::connect(&address).ok()?;
            stream.write_all(b"\\chk_vfo\n").ok()?;
            BufReader::new(&stream).lines().next()?.ok()?;
            Some(stream)
        });
        Self { address, daemon, stream }
    }

    fn ask(&self, order: &str) -> String {
        (&self.stream).write_all(format!("{order}\n").as_bytes()).unwrap();
        BufReader::new(&self.stream).lines().next().unwrap().unwrap()
    }

    fn is_keyed(&self) -> bool {
        self.ask("t").parse::<u8>().unwrap() != 0
    }

    fn until(&self, is_keyed: bool) {
        eventually(|| (self.is_keyed() == is_keyed).then_some(()));
    }
}

impl Gateway {
    fn command(device: &Device, args: &[&str]) -> Command {
        let pipes = ["--mic", "-", "--speaker", "-", "--rate", "8000", "--json"];
        peer(device, &[&["gateway"], args, &pipes].concat())
    }

    fn start(device: &Device, args: &[&str], hiss: f32) -> Self {
        Self::spawn(Self::command(device, args), hiss)
    }

    /// Returns once it has a seat.
    fn spawn(mut command: Command, hiss: f32) -> Self {
        command.stdin(Stdio::piped()).stderr(Stdio::piped());
        let (events, aired, to_receive) = Default::default();
        let mut it = Self { process: Process::unread(command), events, aired, to_receive };
        let (events, aired, to_receive) =
            (it.events.clone(), it.aired.clone(), it.to_receive.clone());
        let lines = BufReader::new(it.process.child.stderr.take().unwrap()).lines();
        let parse = |line: String| line.parse().unwrap_or(json!(line));
        thread::spawn(move || {
            lines.map_while(Result::ok).for_each(|line| events.lock().unwrap().push(parse(line)))
        });
        let (mut sound, mut block) = (it.process.child.stdout.take().unwrap(), [0; 160]);
        thread::spawn(move || {
            while sound.read_exact(&mut block).is_ok() {
                let samples = block.as_chunks().0.iter().map(|pcm| i16::from_le_bytes(*pcm));
                aired.lock().unwrap().push((Instant::now(), samples.collect()));
            }
        });
        let sample = move |at: u32| {
            let noise =
                (at.wrapping_mul(at).wrapping_mul(2_654_435_761) >> 16) as f32 / 32_768.0 - 1.0;
            to_receive.lock().unwrap().pop_front().unwrap_or(hiss * noise)
        };
        feed(&mut it.process, 8_000, (0..).map(sample));
        // It is on the air before its view is saved, so what its radio has done by then is kept.
        eventually(|| {
            let mut events = it.events.lock().unwrap();
            let at = events.iter().position(|event| event["event"] == "view")?;
            events.extract_if(..=at, |event| event["event"] != "radio").last()
        });
        it
    }

    /// Waits for such an event, and forgets all up to it.
    fn until(&self, test: impl Fn(&Value) -> bool) -> Value {
        eventually(|| {
            let mut events = self.events.lock().unwrap();
            let at = events.iter().position(&test)?;
            events.drain(..=at).next_back()
        })
    }

    fn becomes(&self, state: &str) {
        self.until(|event| event["event"] == "radio" && event["state"] == state);
    }

    fn receive_tune(&self) {
        self.to_receive.lock().unwrap().extend(tune(8_000));
    }

    fn aired_notes(&self) -> Vec<u32> {
        notes(&Vec::from_iter(self.aired.lock().unwrap().iter().flat_map(|it| it.1.clone())), 8_000)
    }

    /// When each block with a sound in it was aired.
    fn sounds(&self) -> Vec<Instant> {
        let aired = self.aired.lock().unwrap();
        aired.iter().filter(|it| it.1.iter().any(|pcm| *pcm > 1_000)).map(|it| it.0).collect()
    }
}

/// Starts a call that is named Ops, and gives its ticket. All that it hears goes to `out.wav`.
fn ops(device: &Device) -> (Process, String) {
    let mut process =
        Process::spawn(peer(device, &["call", "--call", "Ops", "--speaker", "out.wav"]));
    let ticket = process.ticket();
    (process, ticket)
}

/// The same, with somebody who never stops talking.
fn endless_talk(device: &Device) -> (Process, String) {
    let mut command = peer(device, &["call", "--mic", "-"]);
    command.stdin(Stdio::piped());
    let mut process = Process::spawn(command);
    drone(&mut process);
    let ticket = process.ticket();
    (process, ticket)
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn the_rig_is_keyed_before_the_first_note_and_let_go_after_the_last_and_the_radio_is_heard() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (mut anns, ticket) = ops(&ann);
    let gateway =
        Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address, "--lead", "1500"], 0.002);
    assert_eq!(anns.view_of(&["Ann", "Radio"])["kinds"], json!(["recorder", "radio"]));
    assert!(ann.words(&["status"]).contains("goes out unencrypted, through Radio"));
    assert!(!rig.is_keyed());
    thread::scope(|scope| {
        scope.spawn(|| say_tune(&ann, "Ops"));
        rig.until(true);
        assert!(gateway.sounds().is_empty(), "the sound did not wait");
    });
    rig.until(false);
    assert_eq!(gateway.aired_notes(), TUNE);
    assert!(gateway.sounds().len() >= 190, "a note was clipped");

    gateway.becomes("idle");
    anns.next("hearing");
    thread::sleep(Duration::from_secs(1));
    gateway.receive_tune();
    gateway.becomes("receiving");
    gateway.becomes("idle");
    eventually(|| (recorded_notes(&ann) == TUNE).then_some(()));
    let row = eventually(|| talk_rows(&ann).into_iter().find(|row| row["name"] == "Radio"));
    assert!(row["seconds"].as_f64().unwrap() < 4.0, "its hiss was sent: {row}");
    radio.run(&["call", "--add"]).fails(3, "not_possible");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn the_key_comes_up_when_the_gateway_is_stopped_frozen_or_killed() {
    let (ann, rig) = (Device::new("Ann"), Rig::start());
    let (_anns, ticket) = endless_talk(&ann);
    for signal in [Signal::SIGTERM, Signal::SIGSTOP, Signal::SIGKILL] {
        let radio = Device::new("Radio");
        let mut gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
        rig.until(true);
        gateway.process.signal(signal);
        rig.until(false);
        if signal == Signal::SIGSTOP {
            gateway.process.signal(Signal::SIGCONT);
            rig.until(true);
            gateway.process.signal(Signal::SIGINT);
            assert_eq!(gateway.process.exit(), 0);
            rig.until(false);
        }
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_lost_rig_is_reported_and_found_again_and_endless_talk_times_out() {
    let ([ann, radio], mut rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    rig.daemon.child.kill().unwrap();
    let (_anns, ticket) = endless_talk(&ann);
    let gateway =
        Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address, "--timeout", "2"], 0.0);
    eventually(|| {
        radio.words(&["status"]).contains("Cannot work the radio: rigctld at").then_some(())
    });
    eventually(|| (ann.ask(&["status"])["calls"][0]["heard_by"] == 0).then_some(()));
    assert!(gateway.sounds().is_empty());
    let rig = Rig::start_at(rig.address.clone());
    gateway.becomes("transmitting");
    gateway.becomes("timed_out");
    rig.until(false);
    thread::sleep(Duration::from_secs(2));
    assert!(!rig.is_keyed() && (50..=200).contains(&gateway.sounds().len()));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_rigctld_that_wants_a_vfo_in_each_order_is_keyed_and_let_go() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let rig = Rig::start_with(address.to_string(), &["--vfo"]);
    let (_anns, ticket) = endless_talk(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    eventually(|| (rig.ask("t currVFO") != "0").then_some(()));
    gateway.process.signal(Signal::SIGTERM);
    eventually(|| (rig.ask("t currVFO") == "0").then_some(()));
}

/// The dummy's squelch is open at every other look.
#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn the_rig_s_own_squelch_counts_whatever_the_sound() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (mut anns, ticket) = ops(&ann);
    let _gateway =
        Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address, "--squelch", "rig"], 0.0);
    anns.hears(&["Radio"]);
}

#[test]
fn a_serial_port_s_lines_key_the_radio_and_tell_its_squelch() {
    let ([ann, radio], library) = (["Ann", "Radio"].map(Device::new), Preload::of("serial"));
    let (mut anns, ticket) = ops(&ann);
    let line = |name: &str| radio.home.with_file_name(name);
    fs::write(line("rts"), "").unwrap();
    let args = [&ticket, "--serial", "/dev/ptmx", "--squelch", "dcd"];
    let mut command = library.under(Gateway::command(&radio, &args));
    command.env("SERIAL_LINES", line(""));
    let gateway = Gateway::spawn(command, 0.05);
    eventually(|| (!line("rts").exists()).then_some(()));
    anns.next("hearing");
    assert_eq!(anns.next("hearing")["speakers"], json!([]), "the squelch is closed");

    fs::write(line("dcd"), "").unwrap();
    gateway.becomes("receiving");
    anns.hears(&["Radio"]);
    let mut message = faults::begin_tune(&ann);
    message.until("message", |it| it["state"] == "playing");
    // The tune, and the 2 s in which any listener can be missed.
    thread::sleep(Duration::from_millis(2_200 + 2_000));
    assert!(!line("rts").exists() && gateway.sounds().is_empty(), "the frequency is busy");
    fs::remove_file(line("dcd")).unwrap();
    gateway.becomes("transmitting");
    assert!(line("rts").exists());
    eventually(|| (!line("rts").exists()).then_some(()));
    assert_eq!(gateway.aired_notes(), TUNE);
    assert_eq!(message.exit(), 0);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn two_gateways_on_one_frequency_do_not_loop_and_a_patch_airs_another_radio() {
    let [ann, north, south, marine] = ["Ann", "North", "South", "Marine"].map(Device::new);
    let ((_anns, ticket), rigs) = (ops(&ann), [(); 3].map(|()| Rig::start()));
    let start = |device, rig: &Rig, more: &[&str]| {
        Gateway::start(device, &[&[&ticket, "--rigctld", &rig.address], more].concat(), 0.0)
    };
    let [north, south] = [start(&north, &rigs[0], &[]), start(&south, &rigs[1], &[])];
    let marine = start(&marine, &rigs[2], &["--patch"]);
    eventually(|| {
        (ann.ask(&["status"])["calls"][0]["listeners"].as_array()?.len() == 3).then_some(())
    });
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        for (from, to) in [(&north, &south), (&south, &north)] {
            let (from, to, is_over) = (from.aired.clone(), to.to_receive.clone(), &is_over);
            let started = Instant::now();
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed)
                    && started.elapsed() < Duration::from_secs(90)
                {
                    let blocks = std::mem::take(&mut *from.lock().unwrap());
                    let heard = blocks.into_iter().filter(|it| it.1.iter().any(|pcm| *pcm != 0));
                    to.lock()
                        .unwrap()
                        .extend(heard.flat_map(|it| it.1).map(|pcm| f32::from(pcm) / 32_768.0));
                    thread::sleep(Duration::from_millis(5));
                }
            });
        }
        // Only North hears this radio, so South would key up and be heard by North.
        north.receive_tune();
        marine.becomes("transmitting");
        marine.becomes("idle");
        assert_eq!((marine.aired_notes(), recorded_notes(&ann)), (TUNE.to_vec(), TUNE.to_vec()));
        assert!(!south.events.lock().unwrap().iter().any(|it| it["event"] == "radio"));
        say_tune(&ann, "Ops");
        south.becomes("transmitting");
        north.becomes("transmitting");
        // A gateway that was slow to key has sent the other's transmission back, once.
        thread::sleep(Duration::from_secs(8));
        [&north, &south].iter().for_each(|it| it.events.lock().unwrap().clear());
        thread::sleep(Duration::from_secs(3));
        is_over.store(true, Ordering::Relaxed);
    });
    assert!(rigs.iter().all(|rig| !rig.is_keyed()));
    assert!(
        [north, south].iter().all(|it| !it
            .events
            .lock()
            .unwrap()
            .iter()
            .any(|it| it["event"] == "radio"))
    );
    assert!(recorded_notes(&ann).len() <= 2 * TUNE.len());
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_gateway_that_is_moved_to_another_channel_never_airs_the_first() {
    let [ann, bob, radio] = enrolled([
        ("Ann", "MED-9", "MED-1"),
        ("Bob", "SAR-9", "SAR-1"),
        ("Radio", "RAD-1", "MED-1 SAR-1"),
    ]);
    let [(_anns, med), (_bobs, sar)] =
        [(&ann, "MED-1"), (&bob, "SAR-1")].map(|(device, channel)| {
            let mut process =
                Process::spawn(peer(device, &["join", channel, "--open", "--no-discovery"]));
            let address = process.next("started")["listen"].as_str().unwrap().to_owned();
            process.next("view");
            (process, address)
        });
    let rig = Rig::start();
    let start = |channel, via| {
        Gateway::start(
            &radio,
            &[channel, "--via", via, "--no-discovery", "--rigctld", &rig.address],
            0.0,
        )
    };
    drop(start("MED-1", &med));
    let gateway = start("SAR-1", &sar);
    let has_both = |status: Value| {
        status["calls"].as_array().unwrap().iter().filter(|it| it["phase"] == "live").count() == 2
    };
    eventually(|| has_both(radio.ask(&["status"])).then_some(()));
    assert!(radio.run(&["talk", "MED-1"]).fails(3, "not_possible").contains("one call"));
    radio.run(&["join", "MED-1", "--add"]).fails(3, "not_possible");
    let _press = ann.run(&["talk", "--urgent"]);
    gateway.until(|event| event["event"] == "urgent");
    say_tune(&bob, "SAR-1");
    gateway.becomes("idle");
    assert_eq!(gateway.aired_notes(), TUNE);
    assert!(gateway.sounds().len() < 230, "the other channel's siren was aired");
}

#[test]
fn slips_are_refused_with_their_cause() {
    let radio = Device::enrolled("Radio", "RAD-1", "MED-1");
    for (args, status, cause) in [
        (&[][..], 2, "--rigctld"),
        (&["--rigctld", "localhost"], 3, "needs a port"),
        (&["--serial", "/dev/null", "--squelch", "rig"], 3, "needs --rigctld"),
        (&["--serial", "/dev/null", "--codec", "pcmu"], 2, "cannot be used with"),
        (&["--serial", "/dev/null", "--add"], 2, "cannot be used with"),
        (&["--serial", "/dev/null", "--audio", "none"], 3, "real sound"),
        (&["--rtp", "127.0.0.1:9", "--rtp-listen", "[::1]:0"], 24, "cannot take RTP"),
    ] {
        let output = peer(&radio, &[&["gateway", "MED-1", "--no-discovery"], args].concat())
            .output()
            .unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(status) && said.contains(cause), "{args:?}: {said}");
    }
}

#[test]
fn a_stuck_talk_ends_after_three_minutes_unless_it_was_told_not_to() {
    let (ann, library) = (Device::new("Ann"), Preload::of("leap"));
    let file = ann.home.with_file_name("leap");
    let mut command = library.under(ann.peer(&["call"]));
    command.env("LEAP", &file);
    let mut anns = Process::spawn(command);
    anns.ticket();
    let ends_by = |talk: &mut Process, seconds: usize| {
        fs::write(&file, vec![0; seconds]).unwrap();
        (0..10).any(|_| {
            ann.ask(&["status"]);
            thread::sleep(Duration::from_millis(100));
            talk.child.try_wait().unwrap().is_some()
        })
    };
    let mut talk = ann.run(&["talk"]);
    talk.next("microphone");
    assert!(!ends_by(&mut talk, 150));
    ends_by(&mut talk, 181);
    talk.until("microphone", |event| event["open"] == false);
    let mut talk = ann.run(&["talk", "--no-timeout"]);
    talk.next("microphone");
    assert!(!ends_by(&mut talk, 600));
}
