//! Keys that a speaker hands to a listener who cannot derive them.
//!
//! The listener lags, or the speaker drew the key itself. Either way the frames travel once, and the
//! key follows. It is sealed to a key pair that is wiped soon after, because a link's own keys last
//! as long as its incarnations, and would open past audio to whoever steals one.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{Digest, Incarnation, Random, Time, ms};
use muster_keys::{Borrower, EpochSecret, Lender};

use crate::frame::{self, Frame, KeyId, Opener, base_key};
use crate::lanes::Lane;

/// How long a handed key, or the key pair that we ask with, outlives its last use.
const KEEP: Duration = ms(3_000);
/// In a call this small handing a key over costs little, so nobody waits for it to come by itself.
pub const SMALL_CALL: usize = 8;
/// The most keys that are kept of one speaker.
pub const KEYS_OF_ONE: usize = 4;

/// Both ends of handing over.
pub struct Handing {
    lender: Lender,
    /// What we ask with, and when it was made.
    borrower: Option<(Borrower, Time)>,
    /// Oldest first.
    keys: VecDeque<Handed>,
    /// Nothing is erased before this.
    expiry: Option<Time>,
}

struct Handed {
    speaker: Incarnation,
    id: KeyId,
    key: Opener,
    was_asked_for: bool,
    used_at: Time,
}

impl Handing {
    pub fn new(random: Random) -> Self {
        Self { lender: Lender::new(random), borrower: None, keys: VecDeque::new(), expiry: None }
    }

    /// The public key to ask with.
    pub fn public(&mut self, now: Time) -> Vec<u8> {
        self.expiry.get_or_insert(now + KEEP);
        self.borrower.get_or_insert_with(|| (self.lender.borrower(), now)).0.public().to_vec()
    }

    /// The secret of `lane`, for the owner of `public`.
    pub fn seal(&self, lane: &Lane, public: &[u8]) -> Option<Vec<u8>> {
        self.lender.lend(&lane.secret, lane.view.hash(), public)
    }

    /// Keeps a key that `speaker` has sealed for us. Gives its secret if it is new.
    pub fn take(
        &mut self,
        now: Time,
        speaker: Incarnation,
        (id, view): (KeyId, Digest),
        sealed: &[u8],
    ) -> Option<EpochSecret> {
        let borrower = self.borrower.as_ref().filter(|_| !self.has(&speaker, id))?;
        let secret = borrower.0.open(view, sealed)?;
        self.keep(now, speaker, (id, view), &secret, true);
        Some(secret)
    }

    pub fn has(&self, speaker: &Incarnation, id: KeyId) -> bool {
        self.keys.iter().any(|key| key.id == id && key.speaker == *speaker)
    }

    /// Keeps a key of `speaker`'s that we do not have.
    pub fn keep(
        &mut self,
        now: Time,
        speaker: Incarnation,
        (id, view): (KeyId, Digest),
        secret: &EpochSecret,
        was_asked_for: bool,
    ) {
        let theirs = |key: &Handed| key.speaker == speaker;
        if self.keys.iter().filter(|key| theirs(key)).count() >= KEYS_OF_ONE
            && let Some(oldest) = self.keys.iter().position(theirs)
        {
            self.keys.remove(oldest);
        }
        let key = id.opener(&base_key(view, secret));
        self.keys.push_back(Handed { speaker, id, key, was_asked_for, used_at: now });
        self.expiry.get_or_insert(now + KEEP);
    }

    /// Opens a frame, and says whose key it is under. Nobody can hand us a key in another's name.
    pub fn open(&mut self, now: Time, id: KeyId, sframe: &[u8]) -> Option<(Incarnation, Frame)> {
        self.keys.iter_mut().filter(|key| key.id == id).find_map(|key| {
            let frame = frame::open(&key.key, sframe)?;
            key.used_at = now;
            Some((key.speaker, frame))
        })
    }

    /// Whether we have lately needed a key handed to us.
    pub fn is_in_use(&self) -> bool {
        self.keys.iter().any(|key| key.was_asked_for)
    }

    pub fn expire(&mut self, now: Time) {
        if self.expiry.is_some_and(|at| now >= at) {
            self.borrower.take_if(|(_, made_at)| now >= *made_at + KEEP);
            self.keys.retain(|key| now < key.used_at + KEEP);
            let made_at = self.borrower.as_ref().map(|(_, made_at)| *made_at);
            self.expiry =
                self.keys.iter().map(|it| it.used_at).chain(made_at).min().map(|at| at + KEEP);
        }
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.expiry
    }
}
