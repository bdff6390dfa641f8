//! `muster listen`, heard through the system's loudspeaker.

use std::io::Read;
use std::process::{Command, Stdio};

use crate::bad_disk::{BadDisk, Fault};
use crate::sound::{drone, peer};
use crate::support::{Process, enrolled, eventually};

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_channel_goes_to_one_ear_of_the_sound_card_or_is_muted_but_a_recorder_takes_it_all() {
    let [dot, mia] = enrolled([("Dot", "DISP-1", "MED-1"), ("Mia", "MED-9", "MED-1")]);
    let [fifo, config] = ["fifo", "alsa.conf"].map(|name| dot.home.with_file_name(name));
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let card = format!("type file\nslave.pcm {{ type null }}\nfile {fifo:?}\nformat raw");
    std::fs::write(&config, format!("pcm.default {{ type asym\nplayback.pcm {{ {card} }} }}"))
        .unwrap();
    let mut command = peer(&mia, &["join", "MED-1", "--open", "--no-discovery", "--mic", "-"]);
    command.stdin(Stdio::piped());
    let mut mias = Process::spawn(command);
    let address = mias.next("started")["listen"].as_str().unwrap().to_owned();
    drone(&mut mias);
    let up = ["up", "--no-discovery", "--via", &address];
    let mut command = peer(&dot, &up);
    command.env("ALSA_CONFIG_PATH", config);
    let mut dots = Process::spawn(command);
    let mut played = std::fs::File::open(&fifo).unwrap();
    let mut hears = |wanted: [bool; 2]| {
        eventually(|| {
            let mut bytes = [0; 16_000];
            played.read_exact(&mut bytes).unwrap();
            let samples =
                Vec::from_iter(bytes.as_chunks().0.iter().map(|it| i16::from_le_bytes(*it)));
            let is_loud = |ear| samples.iter().skip(ear).step_by(2).any(|it| *it > 1_000);
            ([0, 1].map(is_loud) == wanted).then_some(())
        })
    };
    hears([true, true]);
    assert_eq!(
        dot.words(&["listen", "med-1", "--ear", "right", "--volume", "70"]),
        "MED-1: volume 70, right ear.\n"
    );
    hears([false, true]);
    assert_eq!(dot.ask(&["listen", "MED-1", "--mute"])["muted"], true);
    eventually(|| (mia.ask(&["status"])["calls"][0]["heard_by"] == 0).then_some(()));
    assert_eq!(dot.ask(&["status"])["calls"][0]["last_spoke"]["name"], "Mia");
    dot.run(&["listen", "SAR-1", "--mute"]).fails(18, "not_on_card");
    mia.run(&["listen", "MED-1", "--mute"]).fails(3, "not_possible");

    drop(played);
    dots.signal(nix::sys::signal::Signal::SIGINT);
    assert_eq!(dots.exit(), 0);
    let _recorder = Process::spawn(peer(&dot, &[&up[..], &["--speaker", "out.wav"]].concat()));
    eventually(|| crate::sound::recorded(&dot).iter().any(|it| *it > 8_000).then_some(()));
}

#[test]
fn a_level_is_confirmed_only_once_it_is_saved() {
    let [dot] = enrolled([("Dot", "DISP-1", "MED-1")]);
    let disk = BadDisk::at(&dot.home);
    let mut dots = Process::spawn(disk.under(peer(&dot, &["up", "--no-discovery"])));
    dots.next("started");
    dot.ask(&["listen", "MED-1", "--mute"]);
    disk.begin(Fault::NoSync);
    dot.run(&["listen", "MED-1", "--unmute"]).fails(23, "bad_home");
    assert_eq!(dot.ask(&["listen", "MED-1"])["muted"], false);
}
