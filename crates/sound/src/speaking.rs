//! The thread that reads the microphone, or the file in its place.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

use muster_node::{Time, now};
use muster_session::ports::SoundPort;
use muster_session::report::{Condition, SoundPart};
use muster_voice::file::Reader;
use muster_voice::{BLOCK, BLOCK_TIME, EchoCanceller, earlier};

use super::options::is_pipe;
use super::outage::Outage;
use super::pace::{self, Ticker};
use super::{RETRY, Radio, Sound, lock, pipes};

/// A microphone that has given nothing for this long is pausing, or has failed.
const PAUSE: Duration = Duration::from_millis(200);
/// A microphone that gives its first block this soon has started before anybody who pressed can speak.
const QUICK: Duration = Duration::from_millis(60);

pub fn run(sound: &Sound) {
    if let Some(rtp) = sound.radio.as_ref().and_then(Radio::rtp) {
        rtp.receive(sound);
    }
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

impl Sound {
    pub(super) fn is_source_pausing(&self) -> bool {
        now() >= Time::from_micros(self.captured_at.load(Ordering::Relaxed)) + PAUSE
    }
}

/// Stands in for a microphone that gives nothing, for as long as it is asked to.
pub fn fill_in(sound: &Sound) {
    let mut pace = Ticker::new(BLOCK_TIME);
    while lock(&sound.fills_until).take_if(|until| now() >= *until).is_none() {
        // A radio has a stand-in of its own.
        if sound.is_source_pausing() && !sound.has_radio() {
            sound.encode(now(), &[0.0; BLOCK], true);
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
        if let Err(Outage { error, retry }) = send_device(sound) {
            let message = format!("Cannot use the microphone: {error}. The call goes on.");
            sound.report(SoundPart::Microphone, Condition::Failed, message);
            match sound.to_say.holds() {
                true => thread::sleep(retry),
                false => _ = sound.to_say.wait_for(RETRY),
            }
        }
    }
}

/// Keeps the microphone ready, and runs it only around a press. One that is slow to start would lose
/// the first word, so that one runs on. The first run shows which kind it is, and whether it works.
fn send_device(sound: &Sound) -> Result<(), Outage> {
    let (mut resting_echo, mut is_tried) = (Some(EchoCanceller::default()), false);
    while sound.wants_devices() {
        let mut microphone = sound.host.microphone().map_err(Outage::missing)?;
        let was_resting = std::mem::replace(&mut is_tried, true);
        if was_resting && !sound.rest_until(&sound.to_say) {
            break;
        }
        let (started, mut pace) = (now(), Ticker::new(pace::DEVICE));
        let mut read = || {
            pace.wait();
            microphone.read().map(|(age, block)| (earlier(now(), age), block))
        };
        let (mut next, mut before) = (read(), None);
        let is_slow = now() - started > QUICK;
        if next.is_ok() {
            sound.report(SoundPart::Microphone, Condition::Working, "The microphone works.");
        }
        while let Ok((captured, block)) = next {
            if sound.has_radio() {
                // It is deaf while it transmits, so there is no echo.
                sound.capture(captured, &block);
            } else if sound.to_say.holds() {
                sound.end_press_of_hung_page(now());
                let mut echo = lock(&sound.echo);
                let clean = echo.get_or_insert_with(|| resting_echo.take().unwrap_or_default());
                let clean = clean.cancel(&block);
                drop(echo);
                // The echo canceller gives out the end of the block before.
                sound.capture(before.replace(captured).unwrap_or(captured), &clean);
            } else {
                rest_echo(sound, &mut resting_echo);
                before = None;
            }
            if !sound.wants_devices() || !(is_slow || sound.to_say.holds()) {
                break;
            }
            next = read();
        }
        rest_echo(sound, &mut resting_echo);
        match next {
            // Another may have been plugged in meanwhile, or be the default now.
            Err(_) if was_resting || now() - started > RETRY => is_tried = false,
            next => drop(next.map_err(Outage::broken)?),
        }
    }
    Ok(())
}

/// Keeps what the canceller has learned of the room, and none of the sound that is still in it.
fn rest_echo(sound: &Sound, resting: &mut Option<EchoCanceller>) {
    if let Some(mut echo) = lock(&sound.echo).take() {
        (0..3).for_each(|_| _ = echo.cancel(&[0.0; BLOCK]));
        *resting = Some(echo);
    }
}
