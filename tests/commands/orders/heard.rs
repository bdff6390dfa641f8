//! An order's voice is heard whole, and only by those whom it is for.

use std::fs;
use std::net::UdpSocket;

use super::{expand, incident, order};
use crate::recorder::decode;
use crate::sound::{TUNE, notes, peer, tune};
use crate::support::{Device, PATIENCE, Process, eventually};

fn give(sender: &Device, to: &str, voice: impl Iterator<Item = f32>) {
    let file = sender.home.with_file_name("voice.wav");
    let sample_format = hound::SampleFormat::Float;
    let format =
        hound::WavSpec { channels: 1, sample_rate: 16_000, bits_per_sample: 32, sample_format };
    let mut wav = hound::WavWriter::create(&file, format).unwrap();
    voice.for_each(|sample| wav.write_sample(sample).unwrap());
    wav.finalize().unwrap();
    sender.ask(&["order", "Listen", "--to", to, "--voice", file.to_str().unwrap()]);
}

fn plays(samples: &[i16], rate: u32, wanted: [u32; 4]) -> usize {
    notes(samples, rate).windows(4).filter(|it| *it == wanted).count()
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_long_voice_is_played_to_its_end_in_no_call() {
    let ([ann, _bo, _cy], _peers, address) = incident();
    let di = Device::enrolled("Di", "D1", "SOLO");
    let [played, config] = ["played", "alsa.conf"].map(|name| di.home.with_file_name(name));
    let card = format!("type file\nslave.pcm {{ type null }}\nfile {played:?}\nformat raw");
    fs::write(&config, format!("pcm.default {{ type asym\nplayback.pcm {{ {card} }} }}")).unwrap();
    let mut command = peer(&di, &["up", "--no-discovery", "--via", &address]);
    command.env("ALSA_CONFIG_PATH", config);
    let mut dis = Process::spawn(command);
    // The sender's card does not list that channel, so it has to hear of it.
    ann.ask(&["order", "Report in"]);
    order(&mut dis, "given");
    di.ask(&["acknowledge"]);
    super::count(&ann, |it| it.to_string().contains("SOLO"));
    give(&ann, "SOLO", std::iter::repeat_n(0.0, 4 * 16_000).chain(tune(16_000)));
    eventually(|| {
        let bytes = fs::read(&played).ok()?;
        let left =
            Vec::from_iter(bytes.as_chunks().0.iter().step_by(2).map(|it| i16::from_le_bytes(*it)));
        (plays(&left, 16_000, TUNE) > 0).then_some(())
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn a_recorder_of_transmissions_keeps_an_order_s_voice() {
    let ([ann, bo, _cy], _peers, _) = incident();
    let tape = Device::new("Tape");
    let folder = tape.home.with_file_name("takes");
    let args = ["join", &bo.invite(&["MED"]), "--record", folder.to_str().unwrap()];
    let mut recorder = Process::spawn(peer(&tape, &args));
    recorder.next("view");
    give(&ann, "MED", tune(16_000));
    let file = eventually(|| {
        let files =
            fs::read_dir(&folder).ok()?.flat_map(|day| fs::read_dir(day.unwrap().path()).unwrap());
        files.map(|it| it.unwrap().path()).find(|it| it.to_str().unwrap().contains("_Order-"))
    });
    tape.ask(&["leave"]);
    recorder.exit();
    assert_eq!(notes(&decode(&file), 8_000), TUNE);
}

#[test]
fn a_radio_airs_no_order_of_another_channel_on_its_card() {
    let ([ann, _bo, _cy], _peers, address) = incident();
    let (radio, air) =
        (Device::enrolled("Radio", "R1", "CMD MED"), UdpSocket::bind("127.0.0.1:0").unwrap());
    let to = air.local_addr().unwrap().to_string();
    let args = [
        "gateway",
        "CMD",
        "--via",
        &address,
        "--rtp",
        &to,
        "--rtp-listen",
        "127.0.0.1:0",
        "--codec",
        "pcmu",
    ];
    let mut gateway = Process::spawn(peer(&radio, &args));
    gateway.next("view");
    give(&ann, "MED", tune(16_000));
    order(&mut gateway, "given");
    give(&ann, "CMD", Vec::from_iter(tune(16_000)).into_iter().rev());
    let (mut aired, mut packet) = (Vec::new(), [0; 1_500]);
    air.set_read_timeout(Some(PATIENCE)).unwrap();
    while plays(&aired, 8_000, [1_400, 600, 1_000, 400]) < 2 {
        let length = air.recv(&mut packet).expect("its own is aired twice");
        aired.extend(packet[12..length].iter().map(expand));
    }
    assert_eq!(plays(&aired, 8_000, TUNE), 0);
}
