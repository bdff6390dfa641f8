//! Standard input and output as a microphone and a loudspeaker. Neither end's stall or drift is
//! allowed to become a lasting delay.

#[cfg_attr(unix, path = "pipes/unix.rs")]
#[cfg_attr(windows, path = "pipes/windows.rs")]
mod system;

use std::io::Read;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::{io, thread};

use muster_node::{Time, now};
use muster_session::report::{Condition, SoundPart};
use muster_voice::file::{Reader, Writer};
use muster_voice::{BLOCK_TIME, Backlog, Block, Intake, earlier};

use self::system::{Output, leftovers};
pub use self::system::{is_fifo, is_input_a_file};
use super::pace::Ticker;
use super::{Sound, lock};

/// The most blocks that are left waiting for a reader that has stalled.
const MAX_UNREAD: usize = 70;
/// A reader that has had no room for this many blocks on end has hung.
const HUNG: u128 = super::HUNG.as_millis() / BLOCK_TIME.as_millis();
/// So many blocks can hold a word.
const WORD: u32 = 30;
const NOT_LIVE: &str = "Standard input comes faster than it plays, so some of it may not be heard. \
    --mic - is for live sound: check --rate, and send messages with `muster say`.";
const TOO_OLD: &str = "Standard input has come late or all at once, so somebody has missed some of \
    it. --mic - is for live sound: send messages with `muster say`.";

/// What has been read from standard input.
struct StandardInput {
    /// And, after the last block, how the input ended.
    intake: Mutex<(Intake, Option<io::Result<()>>)>,
    stirred: Condvar,
    is_troubled: AtomicBool,
}

/// Standard input, which counts down the bytes that are `left` over.
struct CountedInput {
    left: Arc<AtomicUsize>,
}

/// How the reader of standard output is doing.
pub struct OutputState {
    /// In bytes.
    unread: usize,
    is_full: bool,
    is_gone: bool,
}

/// Sends standard input until it ends.
pub fn send(sound: &Sound) -> io::Result<()> {
    // A pipe can outlive its readers, so what waits in it may be from before a listener's seat.
    let (left, age) = leftovers()?;
    let intake = Intake::new(earlier(now(), age.unwrap_or_default()));
    let inlet = StandardInput {
        intake: Mutex::new((intake, None)),
        stirred: Condvar::new(),
        is_troubled: false.into(),
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let end = inlet.fill(sound, if age.is_some() { 0 } else { left });
            lock(&inlet.intake).1 = Some(end);
            inlet.stirred.notify_all();
        });
        let mut pace = Ticker::new(BLOCK_TIME);
        while let Some((captured, block)) = inlet.next(sound, &mut pace)? {
            sound.capture(captured, &block);
        }
        Ok(())
    })
}

impl StandardInput {
    /// Reads all but the first `unwanted` bytes.
    fn fill(&self, sound: &Sound, unwanted: usize) -> io::Result<()> {
        let left = Arc::new(AtomicUsize::new(unwanted));
        let mut is_left_over = unwanted > 0;
        let mut reader = Reader::pipe(CountedInput { left: left.clone() }, sound.options.rate)?;
        while let (more_left, Some(block)) = (left.load(Ordering::Relaxed) > 0, reader.read()?) {
            // The resampler carries the end of one block into the next.
            if std::mem::replace(&mut is_left_over, more_left) {
                continue;
            }
            let intake = self.stirred.wait_while(lock(&self.intake), |(it, _)| !it.has_room());
            let (intake, _) = &mut *intake.unwrap_or_else(PoisonError::into_inner);
            intake.push(now(), block);
            self.stirred.notify_all();
            self.tell(sound, intake);
        }
        Ok(())
    }

    /// Reports when sound begins or ceases to be lost.
    fn tell(&self, sound: &Sound, intake: &Intake) {
        let (condition, message) = match (intake.is_ahead(now()), intake.is_losing()) {
            (true, _) => (Condition::Failed, NOT_LIVE),
            (false, true) => (Condition::Failed, TOO_OLD),
            (false, false) => (Condition::Working, "Standard input is live again."),
        };
        let is_troubled = condition == Condition::Failed;
        if self.is_troubled.swap(is_troubled, Ordering::Relaxed) != is_troubled {
            sound.report(SoundPart::Microphone, condition, message);
        }
    }

    /// Waits for the next block's turn. Time in which the source gave nothing is not made up.
    fn next(&self, sound: &Sound, pace: &mut Ticker) -> io::Result<Option<(Time, Block)>> {
        pace.wait();
        let mark = Time::from_micros(sound.mark.load(Ordering::Relaxed));
        let cutoff = mark.max(lock(&sound.talk).settled_at());
        let mut intake = lock(&self.intake);
        intake.0.set_cutoff(cutoff);
        loop {
            if let Some(next) = intake.0.pop() {
                self.tell(sound, &intake.0);
                self.stirred.notify_all();
                return Ok(Some(next));
            } else if let Some(end) = intake.1.take() {
                return end.map(|()| None);
            }
            intake = self.stirred.wait(intake).unwrap_or_else(PoisonError::into_inner);
            pace.restart();
        }
    }
}

impl Read for CountedInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = io::stdin().read(buffer)?;
        self.left.store(self.left.load(Ordering::Relaxed).saturating_sub(count), Ordering::Relaxed);
        Ok(count)
    }
}

/// Plays to standard output until that fails. It never waits for the reader.
pub fn play(sound: &Sound) -> io::Result<()> {
    let (output, inlet) = Output::open()?;
    let mut writer = Writer::pipe(inlet, sound.options.rate)?;
    let block_bytes = (2.0 * f64::from(sound.options.rate) * BLOCK_TIME.as_secs_f64()) as usize;
    let (mut pace, mut backlog) = (Ticker::new(BLOCK_TIME), Backlog::default());
    let mut refused = 0;
    loop {
        pace.wait();
        let block = sound.play();
        let OutputState { unread, is_full, is_gone } = output.look()?;
        backlog.look(now(), unread / block_bytes);
        let is_blocked = is_full || unread / block_bytes >= MAX_UNREAD;
        if is_blocked && refused == HUNG {
            let message = "Standard output is not being read. The call goes on.";
            sound.report(SoundPart::Speaker, Condition::Failed, message);
        } else if !is_blocked && refused > HUNG {
            sound.report(SoundPart::Speaker, Condition::Working, "Standard output is read again.");
        }
        refused = if is_blocked { refused + 1 } else { 0 };
        // From then on it counts as no listener.
        if (1..=HUNG).contains(&refused) && refused % u128::from(WORD) == 0 {
            sound.doubt_output(earlier(now(), BLOCK_TIME * WORD));
        }
        // A reader that has gone is found out by writing.
        if is_gone || !(backlog.drops(&block) || is_blocked) {
            writer.write(&block)?;
        }
    }
}
