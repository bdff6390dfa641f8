//! A count of the costly things that a thread does, from which the simulator charges for computing, and by
//! which a peer cuts its work short without a clock.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use crate::Digest;

thread_local!(static DONE: RefCell<Option<Vec<Done>>> = const { RefCell::new(None) });
thread_local!(static TALLY: Cell<Duration> = const { Cell::new(Duration::ZERO) });

/// Something that takes a processor a fixed time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// One hash, or one step of a key schedule.
    Hash,
    /// Making an Ed25519 signature, or a public key on the same curve.
    Sign,
    /// Checking one.
    Verify,
    /// X25519.
    Agree,
    /// Making a BLS signature.
    Share,
    /// Unpacking one.
    UnpackShare,
    /// Adding one to a weighted sum.
    AddShare,
    /// Unpacking a BLS key.
    UnpackKey,
    /// Adding one to a weighted sum.
    AddKey,
    /// Checking a BLS signature or sum on one message.
    Pairing,
    /// Surveying one seat.
    Survey,
    /// All else that membership does for one seat whenever it looks at what is due.
    Chores,
}

/// Work that was done, or that a peer with a thread to itself would have done.
#[derive(Clone, Copy, Debug)]
pub struct Done {
    /// What it was.
    pub work: Work,
    /// How often.
    pub times: usize,
    /// If a peer remembers the result, what it is remembered by.
    pub once_for: Option<Digest>,
}

impl Work {
    /// On one core of a server. journal/charging-for-computing.md says how these were measured.
    pub fn price(self) -> Duration {
        Duration::from_micros(match self {
            Self::Hash => 2,
            Self::Sign => 15,
            Self::Verify => 55,
            Self::Agree => 45,
            Self::Share => 450,
            Self::UnpackShare => 45,
            Self::AddShare => 55,
            Self::UnpackKey => 25,
            Self::AddKey => 20,
            Self::Pairing => 1_300,
            Self::Survey => 2,
            Self::Chores => 1,
        })
    }

    /// The price of all that this thread has done. Only a difference means anything.
    pub fn tally() -> Duration {
        TALLY.get()
    }

    /// Counts it, if this thread [counts](Self::count).
    pub fn note(self, times: usize) {
        self.push(times, None);
    }

    /// Counts work whose result is remembered, perhaps from another peer of this thread.
    pub fn note_once_for(self, subject: Digest, times: usize) {
        self.push(times, Some(subject));
    }

    /// Runs `task`, and gives what it has done.
    pub fn count<T>(task: impl FnOnce() -> T) -> (T, Vec<Done>) {
        DONE.set(Some(Vec::new()));
        (task(), DONE.take().unwrap_or_default())
    }

    /// Has this thread count from now on, and gives what it has done since it was last asked.
    pub fn take_done() -> Vec<Done> {
        DONE.replace(Some(Vec::new())).unwrap_or_default()
    }

    fn push(self, times: usize, once_for: Option<Digest>) {
        TALLY.set(TALLY.get() + self.price() * times as u32);
        DONE.with_borrow_mut(|done| {
            done.iter_mut().for_each(|done| done.push(Done { work: self, times, once_for }));
        });
    }
}
