//! The microphone closes, and the loudspeaker is quiet, when they should be.

use std::fs::{self, File};
use std::io::Read;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::sound::peer;
use crate::support::{Device, Preload, Process, enrolled, eventually};

/// Longer than any tone, and the pause after it.
const QUIET: Duration = Duration::from_millis(2_500);

#[test]
fn a_talk_keeps_its_limit_once_another_with_none_has_stopped() {
    let (ann, library) = (Device::new("Ann"), Preload::of("leap"));
    let leap = ann.home.with_file_name("leap");
    let mut command = library.under(ann.peer(&["call"]));
    command.env("LEAP", &leap);
    let mut anns = Process::spawn(command);
    anns.ticket();
    let mut stuck = ann.run(&["talk"]);
    stuck.next("microphone");
    let mut other = ann.run(&["talk", "--no-timeout"]);
    other.next("microphone");
    other.signal(Signal::SIGTERM);
    other.child.wait().unwrap();
    fs::write(&leap, [0; 200]).unwrap();
    eventually(|| {
        ann.ask(&["status"]);
        stuck.child.try_wait().unwrap()
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_muted_channel_does_not_sound_a_text() {
    let [dot, mia] = enrolled([("Dot", "D1", "MED"), ("Mia", "M1", "MED")]);
    let [fifo, config] = ["fifo", "alsa.conf"].map(|name| dot.home.with_file_name(name));
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let card = format!("type file\nslave.pcm {{ type null }}\nfile {fifo:?}\nformat raw");
    fs::write(&config, format!("pcm.default {{ type asym\nplayback.pcm {{ {card} }} }}")).unwrap();
    let mut mias = Process::spawn(peer(&mia, &["up", "--no-discovery"]));
    let address = mias.next("started")["listen"].take();
    let mut command = peer(&dot, &["up", "--no-discovery", "--via", address.as_str().unwrap()]);
    command.env("ALSA_CONFIG_PATH", config);
    let mut dots = Process::spawn(command);
    // The device is closed between sounds, which must not end the pipe.
    let mut played = File::options().read(true).write(true).open(&fifo).unwrap();
    let (sender, loud) = mpsc::channel();
    thread::spawn(move || {
        let mut bytes = [0; 400];
        while played.read_exact(&mut bytes).is_ok() {
            if bytes.as_chunks().0.iter().any(|it| i16::from_le_bytes(*it) > 500) {
                _ = sender.send(());
            }
        }
    });
    for process in [&mut dots, &mut mias] {
        process.until("view", |view| view["members"][1].is_string());
    }
    dot.ask(&["listen", "MED", "--mute"]);
    // The tones of the join die away.
    while loud.recv_timeout(QUIET).is_ok() {}
    mia.ask(&["text", "Hello"]);
    dots.next("text");
    assert!(loud.recv_timeout(QUIET).is_err(), "a tone");
}
