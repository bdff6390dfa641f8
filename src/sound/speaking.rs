//! The thread that reads the microphone, or the file in its place.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::{io, thread};

use muster_voice::device::Capture;
use muster_voice::file::Reader;
use muster_voice::{BLOCK, EchoCanceller};

use super::options::is_pipe;
use super::pace::{self, Pace};
use super::{RETRY, Sound, lock};
use crate::report::{Condition, Part};

pub fn run(sound: &Sound) {
    let Some(path) = &sound.options.mic else { return watch_device(sound) };
    let name = if is_pipe(path) { "standard input".into() } else { format!("{path:?}") };
    let (condition, message) = match send_file(sound, path) {
        Ok(()) => (Condition::Ended, format!("Sent all of {name}")),
        Err(error) => (Condition::Failed, format!("Cannot read {name}: {error}")),
    };
    sound.report(Part::Microphone, condition, format!("{message}. Still listening."));
}

fn send_file(sound: &Sound, path: &Path) -> io::Result<()> {
    let (mut reader, mut pace) = if is_pipe(path) {
        (Reader::pipe(io::stdin(), sound.options.rate)?, Pace::new(pace::LIVE))
    } else {
        let reader = Reader::open(path)?;
        // A pipe is live, but a file can wait until its first word will be heard.
        while !sound.company.load(Ordering::Relaxed) {
            thread::sleep(pace::REAL_TIME);
        }
        (reader, Pace::new(pace::REAL_TIME))
    };
    let mut send = |block| {
        pace.wait();
        sound.capture(&block);
    };
    while let Some(block) = reader.read()? {
        send(block);
    }
    // Pushes the last word through the encoder, and ends on silence.
    [[0.0; BLOCK]; 6].into_iter().for_each(send);
    Ok(())
}

/// Uses the microphone whenever it is needed, there is one and no page has the sound.
fn watch_device(sound: &Sound) {
    loop {
        sound.need.wait();
        if sound.is_lent() {
            thread::sleep(super::LEASE);
            continue;
        }
        let result = send_device(sound);
        *lock(&sound.echo) = None;
        if let Err(error) = result {
            let message = format!("Cannot use the microphone: {error}. The call goes on.");
            sound.report(Part::Microphone, Condition::Failed, message);
            thread::sleep(RETRY);
        }
    }
}

fn send_device(sound: &Sound) -> io::Result<()> {
    let mut microphone = Capture::open()?;
    *lock(&sound.echo) = Some(EchoCanceller::default());
    let mut pace = Pace::new(pace::DEVICE);
    let mut block = microphone.read()?;
    sound.report(Part::Microphone, Condition::Working, "The microphone works.");
    while sound.wants_devices() {
        let clean = lock(&sound.echo).as_mut().map_or(block, |echo| echo.cancel(&block));
        sound.capture(&clean);
        pace.wait();
        block = microphone.read()?;
    }
    Ok(())
}
