//! What media sends: one item to a packet.

use muster_link::{Digest, Signature};
use muster_membership::ViewNumber;
use serde::{Deserialize, Serialize};

use crate::frame::KeyId;
use crate::seats::Seats;

/// What a [`Signature`] on a bundle is for.
pub const SIGNED_FOR: &str = "muster bundle";
/// The most bytes of frames in a bundle, unless it has only one. The rest of a packet is for a
/// signature and a set of seats.
pub const MAX_BUNDLE: usize = 1_000;

/// One packet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    /// The sender's own frames.
    Own(#[serde(borrow)] Bundle<'a>),
    /// Frames that may be passed on, so their speaker has signed them. Every holder of a view's key
    /// could seal a frame in anybody's name.
    Signed(#[serde(borrow)] Bundle<'a>, Signature, Onward),
    /// The sender's own frames, sent again.
    Repair(#[serde(borrow)] Bundle<'a>),
    /// What the listener lacks of the recipient's frames.
    Report(ListenerReport),
    /// The sender talks, and doubts that the recipient listens. A report says that it does.
    Hello,
    /// The sender has passed on what it was asked to.
    Passed,
    /// The listener lacks the recipient's keys from this view on, and this is an HPKE key for them.
    Lacks(ViewNumber, #[serde(with = "serde_bytes")] &'a [u8]),
    /// One of the sender's keys: its id, its view's hash, and its secret, sealed for the recipient.
    Key(KeyId, Digest, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// Encrypted frames of one speaker, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle<'a> {
    #[serde(borrow)]
    pub frames: Vec<&'a serde_bytes::Bytes>,
    pub talk: TalkNotice,
}

/// What a speaker says of its talk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TalkNotice {
    /// The next bundle comes within this many frames. 0: the speaker has stopped.
    pub next: u8,
    /// The next bundle repeats this one's new frames.
    pub repeats: bool,
    pub urgent: bool,
    /// For how long it has talked, in frames.
    pub lasted: u32,
    /// Its uplink in units of 8 kbit/s, or 0 unless that is measured to be a limit.
    pub uplink: u16,
    /// How many talkers it thinks that a crowded radio carries, or 0 for any number.
    pub limit: u8,
    /// It sees the signs of a full radio.
    pub troubled: bool,
}

/// To whom the recipient is to pass a bundle.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Onward {
    /// Seats of the view that its newest frame names.
    pub seats: Seats,
    /// Whether all who have that view's key may hear it.
    pub may_multicast: bool,
}

/// What a listener has played of one speaker.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ListenerReport {
    /// The highest sequence number, or 0.
    pub newest: u32,
    /// Bit `i` is set if frame `newest - i` has not come.
    pub missing: u16,
    /// Later frames are overdue.
    pub stalled: bool,
    /// Too few frames come for anybody to follow.
    pub poor: bool,
}

impl ListenerReport {
    /// Whether it asks for this frame.
    pub fn lacks(&self, sequence: u32) -> bool {
        match self.newest.checked_sub(sequence) {
            Some(age) => self.missing.checked_shr(age).is_some_and(|bits| bits & 1 == 1),
            None => self.stalled,
        }
    }
}
