//! The thread that feeds the loudspeaker, or the file in its place.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

use muster_node::now;
use muster_voice::BLOCK_TIME;
use muster_voice::file::MAX_WAV_SAMPLES;

use super::options::is_pipe;
use super::pace::{self, Ticker};
use super::recording::{Recording, Taken};
use super::{HUNG, LEASE, RETRY, Sound, lock, pipes};
use crate::report::{Condition, Report, SoundPart};

pub const GOES_ON: &str = ". The call goes on.";
pub const STALLED: &str = "The disk has stalled for over a minute, so some sound is not recorded";
/// A recorder that is later than this cannot play what it has missed: the jitter buffers hold no more.
const CATCH_UP: Duration = Duration::from_millis(500);
/// A disk works again once it has kept up for so many blocks. One that is only slow takes some now and then.
const RECOVERED: u64 = 1_000;
/// After this much silence the ears remember nobody.
const FORGOTTEN: Duration = Duration::from_secs(30);

pub fn run(sound: &Arc<Sound>) {
    if let Some((radio, rtp)) = sound.radio.as_ref().and_then(|it| Some((it, it.rtp()?))) {
        rtp.send(sound, radio);
    }
    let fail = |name: &str, error: io::Error| {
        let message = format!("Cannot {name}: {error}{GOES_ON}");
        sound.report(SoundPart::Speaker, Condition::Failed, message);
    };
    if let Some(path) = &sound.options.speaker {
        let (name, result) = match is_pipe(path) {
            true => ("standard output".into(), pipes::play(sound)),
            false => (format!("{path:?}"), record(sound, path)),
        };
        result.unwrap_or_else(|error| fail(&format!("write to {name}"), error));
    }
    loop {
        sound.need.wait();
        if sound.lends(SoundPart::Speaker) {
            thread::sleep(LEASE / 2);
        } else if sound.options.speaker.is_some() || sound.options.only_records() {
            idle(sound);
        } else if let Err(error) = play_device(sound) {
            fail("use the loudspeaker", error);
            idle(sound);
        }
    }
}

/// Returns once [`Sound::finish`] has taken the file.
fn record(sound: &Arc<Sound>, path: &Path) -> io::Result<()> {
    let (wanted, announcer) = (path.to_owned(), sound.clone());
    let announce = move |taken: &Path| {
        if taken != wanted {
            announcer.announce(Report::RecordingTo { file: taken.display().to_string() });
        }
    };
    let start = || Recording::start(path, sound.options.rate, MAX_WAV_SAMPLES, announce);
    *lock(&sound.recording) = Some(sound.watched(start)?);
    // This clock runs on while the process is stopped or the host sleeps.
    let (began, mut place, mut dropped) = (now(), 0, None);
    let length = |blocks: u64| Duration::from_millis(blocks * BLOCK_TIME.as_millis() as u64);
    loop {
        thread::sleep(length(place).saturating_sub(now() - began));
        let late = (now() - began).saturating_sub(length(place));
        if late > CATCH_UP {
            let missed = (late.as_millis() / BLOCK_TIME.as_millis()) as u64;
            let [at, seconds] =
                [place, missed].map(|blocks| length(blocks).as_millis() as f64 / 1e3);
            sound.announce(Report::RecordingGap { at, seconds });
            place += missed;
        }
        let block = sound.play();
        let Some(taken) = lock(&sound.recording).as_ref().map(|it| it.write(place, &block)) else {
            return Ok(());
        };
        let report = |condition, message| sound.report(SoundPart::Speaker, condition, message);
        sound.has_dropped.fetch_or(taken == Taken::Dropped, Ordering::Relaxed);
        match taken {
            Taken::Refused => return sound.finish_wav(),
            Taken::Unsynced if dropped.replace(place).is_none() => {
                report(Condition::Failed, "The recording's disk has stalled.".into());
            }
            Taken::Dropped if dropped.replace(place).is_none() => {
                report(Condition::Failed, format!("{STALLED}{GOES_ON}"));
            }
            Taken::Queued if dropped.take_if(|last| place > *last + RECOVERED).is_some() => {
                report(Condition::Working, "The recording goes on.".into())
            }
            _ => {}
        }
        place += 1;
    }
}

/// Keeps the loudspeaker ready, and runs it only while there is something to play.
fn play_device(sound: &Sound) -> io::Result<()> {
    while sound.wants_devices() {
        let asked_at = now();
        let mut loudspeaker = sound.watched(|| sound.host.loudspeaker())?;
        // A tone may have waited all that time.
        if now() - asked_at > HUNG {
            sound.inbox.need.renew();
        }
        sound.report(SoundPart::Speaker, Condition::Working, "The loudspeaker works.");
        rest(sound, || sound.rest_until(&sound.inbox.need));
        let (began, mut pace) = (now(), Ticker::new(pace::DEVICE));
        while sound.wants_devices() && sound.inbox.need.holds() {
            let mix = sound.play_mix();
            if let Some(echo) = &mut *lock(&sound.echo) {
                echo.handle_played(&mix.mono);
            }
            match sound.watched(|| loudspeaker.write(&mix)) {
                // Another may have been plugged in, or be the default now.
                Err(_) if now() - began > RETRY => break,
                written => written?,
            }
            pace.wait();
        }
    }
    Ok(())
}

/// With no output, plays to nobody for a while: the screens still show who speaks, and nothing
/// stale is waiting when an output comes.
fn idle(sound: &Sound) {
    let until = now() + RETRY;
    rest(sound, || sound.inbox.need.wait_for(RETRY));
    let mut pace = Ticker::new(BLOCK_TIME);
    while now() < until && !sound.lends(SoundPart::Speaker) {
        sound.play();
        pace.wait();
    }
}

/// The ears count time in blocks, and know each speaker's timing by it. So after a `sleep` they are
/// given the silence that they have missed.
fn rest(sound: &Sound, sleep: impl FnOnce() -> bool) {
    let since = now();
    sleep();
    if !sound.lends(SoundPart::Speaker) {
        let missed = (now() - since).min(FORGOTTEN).as_millis() / BLOCK_TIME.as_millis();
        let (ears, _) = &mut *lock(&sound.ears);
        (0..missed).for_each(|_| _ = ears.play());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Sender};

    use muster_voice::device::{Capture, Playback};
    use muster_voice::{Mix, Tone};

    use super::*;
    use crate::host::{Door, Host};
    use crate::sound::need::LASTS;

    /// It tells of each block whether that is loud.
    struct SlowToOpen(Sender<bool>);

    impl Host for SlowToOpen {
        fn microphone(&self) -> io::Result<Box<dyn Capture>> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn loudspeaker(&self) -> io::Result<Box<dyn Playback>> {
            thread::sleep(LASTS);
            Ok(Box::new(Self(self.0.clone())))
        }

        fn open_door(&self, _: &Path) -> io::Result<Box<dyn Door>> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn enter(&self, _: &Path, _: Duration) -> io::Result<socket2::Socket> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    impl Playback for SlowToOpen {
        fn write(&mut self, mix: &Mix) -> io::Result<()> {
            self.0.send(mix.mono.iter().any(|it| *it != 0.0)).map_err(io::Error::other)
        }
    }

    #[test]
    fn a_tone_waits_for_a_loudspeaker_that_is_slow_to_open() {
        let (played, blocks) = mpsc::channel();
        let sound = Sound::new(Arc::new(SlowToOpen(played)), Default::default()).unwrap();
        sound.sound(Tone::OnAir);
        let player = sound.clone();
        thread::spawn(move || run(&player));
        let is_heard = (0..300).any(|_| {
            sound.need.renew();
            blocks.recv_timeout(Duration::from_millis(100)) == Ok(true)
        });
        assert!(is_heard);
    }
}
