//! The thread that feeds the loudspeaker, or the file in its place.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use muster_voice::device::Playback;
use muster_voice::file::Writer;

use super::options::is_pipe;
use super::pace::{self, Pace};
use super::{RETRY, Sound, lock};
use crate::report::{Condition, Part};

pub fn run(sound: &Sound) {
    let fail = |name: &str, error: io::Error| {
        let message = format!("Cannot {name}: {error}. The call goes on.");
        sound.report(Part::Speaker, Condition::Failed, message);
    };
    if let Some(path) = &sound.options.speaker {
        let (name, result) = match is_pipe(path) {
            true => ("standard output".into(), pipe(sound)),
            false => (format!("{path:?}"), record(sound, path)),
        };
        result.unwrap_or_else(|error| fail(&format!("write to {name}"), error));
    }
    loop {
        sound.need.wait();
        let wants_device = sound.options.speaker.is_none() && !sound.is_lent();
        match wants_device.then(|| play_device(sound)) {
            Some(Ok(())) => continue,
            Some(Err(error)) => fail("use the loudspeaker", error),
            None => {}
        }
        idle(sound);
    }
}

fn pipe(sound: &Sound) -> io::Result<()> {
    // Not through `Stdout`, which would split each block at a byte that looks like a line's end.
    let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut writer = Writer::pipe(stdout, sound.options.rate)?;
    let mut pace = Pace::new(pace::REAL_TIME);
    loop {
        pace.wait();
        writer.write(&sound.play())?;
    }
}

/// Returns once [`Sound::finish`] has taken the file.
fn record(sound: &Sound, path: &Path) -> io::Result<()> {
    let wav = Writer::create(path, sound.options.rate)?;
    *lock(&sound.recording) = Some(wav);
    let mut pace = Pace::new(pace::REAL_TIME);
    loop {
        pace.wait();
        let block = sound.play();
        let Some(wav) = &mut *lock(&sound.recording) else { return Ok(()) };
        wav.write(&block)?;
    }
}

fn play_device(sound: &Sound) -> io::Result<()> {
    let mut loudspeaker = Playback::open()?;
    sound.report(Part::Speaker, Condition::Working, "The loudspeaker works.");
    let mut pace = Pace::new(pace::DEVICE);
    while sound.wants_devices() {
        let block = sound.play();
        if let Some(echo) = &mut *lock(&sound.echo) {
            echo.handle_played(&block);
        }
        loudspeaker.write(&block)?;
        pace.wait();
    }
    Ok(())
}

/// With no output, plays to nobody for a while: the screens still show who speaks, and nothing
/// stale is waiting when an output comes.
fn idle(sound: &Sound) {
    let mut pace = Pace::new(pace::REAL_TIME);
    for _ in 0..RETRY.as_millis() / pace::REAL_TIME.as_millis() {
        pace.wait();
        if sound.options.speaker.is_some() || !sound.is_lent() {
            sound.play();
        }
    }
}
