//! The doctor's checks of the microphone and the loudspeaker. Nothing is played or kept.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use muster_host::Host;
use muster_node::System;
use muster_session::failure::Reason;
use muster_session::report::{Condition, SoundPart, SoundState};
use muster_voice::{BLOCK, RATE};

use super::Check;

/// Half a second.
const BLOCKS: usize = RATE as usize / BLOCK / 2;
/// A sound server that has hung never says so.
const PATIENCE: Duration = Duration::from_secs(2);
const NO_DEVICE: &str = "Plug one in and make it the system's default, or use the page \
    (`muster page`), which takes its sound from the browser.";

/// A device that the running peer has `in_use` may not open twice, so its word is taken.
pub fn check(in_use: &[SoundState]) -> [Check; 2] {
    let parts: [(_, _, fn() -> _); 2] = [
        (SoundPart::Microphone, "microphone", microphone),
        (SoundPart::Speaker, "speaker", speaker),
    ];
    parts.map(|(part, name, test)| {
        if let Some(state) =
            in_use.iter().find(|state| state.part == part && state.condition == Condition::Working)
        {
            return Check::ok(name, &state.message);
        }
        let (sender, result) = mpsc::channel();
        thread::spawn(move || sender.send(test()));
        let result = result.recv_timeout(PATIENCE).unwrap_or(Err(io::ErrorKind::TimedOut.into()));
        result.unwrap_or_else(|error| {
            Check::ok(name, format!("Cannot use it: {error}.")).fail(Reason::NoSound, NO_DEVICE)
        })
    })
}

fn microphone() -> io::Result<Check> {
    let (mut device, mut peak) = (System.microphone()?, 0f32);
    for _ in 0..BLOCKS {
        peak = device.read()?.1.iter().fold(peak, |peak, sample| peak.max(sample.abs()));
    }
    Ok(match peak > 0.0 {
        true => Check::ok(
            "microphone",
            format!("It works, with peaks of {} dB.", (20.0 * peak.log10()) as i32),
        ),
        false => Check::ok("microphone", "It gives nothing but silence.")
            .note("Unmute it, or choose another in the system's sound settings."),
    })
}

fn speaker() -> io::Result<Check> {
    System.loudspeaker()?.write(&muster_voice::Mix::SILENT)?;
    Ok(Check::ok("speaker", "It takes sound."))
}
