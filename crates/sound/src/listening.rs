//! The thread that feeds the loudspeaker, or the file in its place.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

use muster_node::now;
use muster_session::report::{Condition, Report, SoundPart};
use muster_voice::device::Playback;
use muster_voice::file::MAX_WAV_SAMPLES;
use muster_voice::{BLOCK_TIME, earlier};

use super::options::is_pipe;
use super::outage::Outage;
use super::pace::{Beat, Ticker};
use super::recording::{Recording, Taken};
use super::{HUNG, LEASE, RETRY, Sound, lock, pipes};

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
            idle(sound, RETRY);
        } else if let Err(Outage { error, retry }) = play_device(sound) {
            fail("use the loudspeaker", error);
            idle(sound, retry);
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
fn play_device(sound: &Sound) -> Result<(), Outage> {
    while sound.wants_devices() {
        let asked_at = now();
        let mut loudspeaker =
            sound.watched(|| sound.host.loudspeaker()).map_err(Outage::missing)?;
        // A tone may have waited all that time.
        if now() - asked_at > HUNG {
            sound.inbox.need.renew();
        }
        sound.report(SoundPart::Speaker, Condition::Working, "The loudspeaker works.");
        // A device that went away while it rested shows that only at the first write.
        let (opened_at, is_resting) = (now(), !sound.inbox.need.holds());
        rest(sound, || sound.rest_until(&sound.inbox.need));
        match feed(sound, &mut *loudspeaker) {
            // Another may have been plugged in, or be the default now.
            Err(_) if is_resting || now() - opened_at > RETRY => {}
            fed => fed.map_err(Outage::broken)?,
        }
    }
    Ok(())
}

/// Plays until there is nothing more. A wake costs more than mixing does, so if the device has the room,
/// each wake makes the block that was due before too.
fn feed(sound: &Sound, loudspeaker: &mut dyn Playback) -> io::Result<()> {
    let mix = |time| {
        let mix = sound.mix_as_of(time);
        lock(&sound.echo).iter_mut().for_each(|echo| echo.handle_played(&mix.mono));
        mix
    };
    let (mut beat, mut in_pairs) = (Beat::new(now()), loudspeaker.room_for_two_in().is_some());
    while sound.wants_devices() && sound.inbox.need.holds() {
        let (before, last) = (in_pairs.then(|| mix(Some(earlier(now(), BLOCK_TIME)))), mix(None));
        let room_in = sound.watched(|| {
            match before {
                Some(before) => loudspeaker.write_two(&[before, last])?,
                None => loudspeaker.write(&last)?,
            }
            Ok(loudspeaker.room_for_two_in())
        })?;
        let due = beat.next(now(), 1 + u32::from(in_pairs), room_in.unwrap_or_default());
        in_pairs = room_in.is_some();
        if in_pairs {
            sound.mixes_at.store(due.as_micros(), Ordering::Relaxed);
        }
        thread::sleep(due - now());
    }
    Ok(())
}

/// With no output, plays to nobody for a `spell`: the screens still show who speaks, and nothing
/// stale is waiting when an output comes. A silence ends it at the first sound.
fn idle(sound: &Sound, spell: Duration) {
    if !sound.inbox.need.holds() {
        return rest(sound, || sound.inbox.need.wait_for(RETRY));
    }
    let (until, mut pace) = (now() + spell, Ticker::new(BLOCK_TIME));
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
        let (ears, ..) = &mut *lock(&sound.ears);
        (0..missed).for_each(|_| _ = ears.play());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::mpsc::{self, Receiver, Sender};

    use muster_node::{DeviceId, Frame, Time};
    use muster_session::ports::SoundPort;
    use muster_voice::device::Capture;
    use muster_voice::{Mix, Tone};

    use super::*;
    use crate::need::LASTS;
    use muster_host::{Door, Host};

    /// It tells of each block whether that is loud.
    struct Told(Sender<bool>);

    /// A host with only a loudspeaker, which this opens.
    struct Opens<F>(F);

    impl<F: Fn() -> io::Result<Box<dyn Playback>> + Send + Sync + 'static> Host for Opens<F> {
        fn microphone(&self) -> io::Result<Box<dyn Capture>> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn loudspeaker(&self) -> io::Result<Box<dyn Playback>> {
            self.0()
        }

        fn open_door(&self, _: &Path) -> io::Result<Box<dyn Door>> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn enter(&self, _: &Path, _: Duration) -> io::Result<socket2::Socket> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    impl Playback for Told {
        fn write(&mut self, mix: &Mix) -> io::Result<()> {
            self.0.send(mix.mono.iter().any(|it| *it != 0.0)).map_err(io::Error::other)
        }
    }

    /// It is plugged in while the count is odd, and a stream ends with the count that it was opened at.
    struct Replugged(Arc<AtomicUsize>, usize, Sender<bool>);

    impl Replugged {
        fn open(&self) -> io::Result<Box<dyn Playback>> {
            let count = self.0.load(Ordering::Relaxed);
            let stream = Box::new(Self(self.0.clone(), count, self.2.clone()));
            if count % 2 == 1 { Ok(stream) } else { Err(io::ErrorKind::NotFound.into()) }
        }
    }

    impl Playback for Replugged {
        fn write(&mut self, mix: &Mix) -> io::Result<()> {
            match self.0.load(Ordering::Relaxed) == self.1 {
                true => Told(self.2.clone()).write(mix),
                false => Err(io::ErrorKind::BrokenPipe.into()),
            }
        }
    }

    #[test]
    fn the_first_sound_after_a_replug_is_played() {
        // It was there as the peer started, or was missing.
        for count in [1, 0] {
            let (plugs, (played, blocks)) = (Arc::new(AtomicUsize::new(count)), mpsc::channel());
            let headset = Replugged(plugs.clone(), 0, played);
            let sound = start(move || headset.open());
            while sound.states().is_empty() {
                sound.need.renew();
                thread::sleep(BLOCK_TIME);
            }
            thread::sleep(10 * BLOCK_TIME);
            plugs.store(3, Ordering::Relaxed);
            sound.sound(Tone::OnAir);
            assert!(hears(&sound, &blocks), "{count}");
        }
    }

    #[test]
    fn a_tone_waits_for_a_loudspeaker_that_is_slow_to_open() {
        let (played, blocks) = mpsc::channel();
        let sound = start(move || {
            thread::sleep(LASTS);
            Ok(Box::new(Told(played.clone())))
        });
        sound.sound(Tone::OnAir);
        assert!(hears(&sound, &blocks));
    }

    #[test]
    fn a_block_that_is_mixed_late_has_no_frame_that_came_after_its_time() {
        let host = Opens(|| Err(io::ErrorKind::NotFound.into()));
        let sound = Sound::new(Arc::new(host), Default::default()).unwrap();
        let (speakers, at) = ([1, 2].map(|it| DeviceId([it; 32])), Time::from_micros);
        for (speaker, came) in speakers.into_iter().zip([15_000, 5_000]) {
            let frame = Frame { sequence: 0, payload: vec![0; 80] };
            sound.handle_frame(at(came), speaker, frame, Default::default());
        }
        let known = [Some(at(10_000)), None].map(|time| {
            sound.mix_as_of(time);
            speakers.map(|it| lock(&sound.ears).0.reception(&it).is_some())
        });
        assert_eq!(known, [[false, true], [true, true]]);
    }

    fn start(
        open: impl Fn() -> io::Result<Box<dyn Playback>> + Send + Sync + 'static,
    ) -> Arc<Sound> {
        let sound = Sound::new(Arc::new(Opens(open)), Default::default()).unwrap();
        let player = sound.clone();
        thread::spawn(move || run(&player));
        sound
    }

    fn hears(sound: &Sound, blocks: &Receiver<bool>) -> bool {
        (0..300).any(|_| {
            sound.need.renew();
            blocks.recv_timeout(Duration::from_millis(100)) == Ok(true)
        })
    }
}
