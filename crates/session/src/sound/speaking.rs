//! The thread that reads the microphone, or the file in its place.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

use muster_node::{Time, now};
use muster_voice::device::Capture;
use muster_voice::file::Reader;
use muster_voice::{BLOCK, BLOCK_TIME, EchoCanceller, earlier};

use super::options::is_pipe;
use super::pace::{self, Ticker};
use super::{RETRY, Sound, lock, pipes};
use crate::report::{Condition, SoundPart};

/// A microphone that has given nothing for this long is pausing, or has failed.
const PAUSE: Duration = Duration::from_millis(200);

pub fn run(sound: &Sound) {
    let Some(path) = &sound.options.mic else { return watch_device(sound) };
    let (name, result) = match is_pipe(path) {
        true => ("standard input".into(), pipes::send(sound)),
        false => (format!("{path:?}"), send_file(sound, path)),
    };
    // Pushes the last word through the encoder, and ends on silence.
    let mut pace = Ticker::new(BLOCK_TIME);
    for _ in 0..if result.is_ok() { 6 } else { 0 } {
        pace.wait();
        sound.capture(now(), &[0.0; BLOCK]);
    }
    let (condition, message) = match result {
        Ok(()) if is_pipe(path) => (Condition::Ended, "Standard input has ended".into()),
        Ok(()) => (Condition::Ended, format!("Sent all of {name}")),
        Err(error) => (Condition::Failed, format!("Cannot read {name}: {error}")),
    };
    sound.report(SoundPart::Microphone, condition, format!("{message}. Still listening."));
}

/// Stands in for a microphone that gives nothing, for as long as it is asked to.
pub fn fill_in(sound: &Sound) {
    let mut pace = Ticker::new(BLOCK_TIME);
    while lock(&sound.fills_until).take_if(|until| now() >= *until).is_none() {
        if now() >= Time::from_micros(sound.captured_at.load(Ordering::Relaxed)) + PAUSE {
            sound.encode(now(), &[0.0; BLOCK]);
        }
        pace.wait();
    }
}

/// A file is said as it is sent, so it waits until its first word will be heard.
fn send_file(sound: &Sound, path: &Path) -> io::Result<()> {
    let mut reader = Reader::open(path)?;
    while !sound.company.load(Ordering::Relaxed) {
        thread::sleep(BLOCK_TIME);
    }
    let mut pace = Ticker::new(BLOCK_TIME);
    while let Some(block) = reader.read()? {
        pace.wait();
        sound.capture(now(), &block);
    }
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
            sound.report(SoundPart::Microphone, Condition::Failed, message);
            thread::sleep(RETRY);
        }
    }
}

fn send_device(sound: &Sound) -> io::Result<()> {
    let mut microphone = Capture::open()?;
    *lock(&sound.echo) = Some(EchoCanceller::default());
    let mut pace = Ticker::new(pace::DEVICE);
    let mut read = || io::Result::Ok((earlier(now(), microphone.delay()), microphone.read()?));
    let (mut captured, mut block) = read()?;
    // The echo canceller gives out the end of the block before.
    let mut before = captured;
    sound.report(SoundPart::Microphone, Condition::Working, "The microphone works.");
    while sound.wants_devices() {
        sound.end_press_of_hung_page(now());
        let clean = lock(&sound.echo).as_mut().map_or(block, |echo| echo.cancel(&block));
        sound.capture(std::mem::replace(&mut before, captured), &clean);
        pace.wait();
        (captured, block) = read()?;
    }
    Ok(())
}
