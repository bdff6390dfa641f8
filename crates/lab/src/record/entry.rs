//! The format of a peer's record: a stream of postcard-encoded entries.
//!
//! Nearly all entries are frames, so those take four to six bytes. They name a stream or lane that
//! an earlier entry opened, and count from its last frame.

use std::ops::Range;

use muster_node::{Ballot, BranchId, DeviceId, Digest, NoteId, Refusal};
use serde::{Deserialize, Serialize};

use super::memo::Memo;
use super::{CallIndex, PeerIndex};

/// Frames' delays are rounded up to this many microseconds.
pub(crate) const DELAY_UNIT_US: u64 = 100;

/// A call id, by its position among the record's [`RecordEntry::Bind`]s.
pub(crate) type CallSlot = usize;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RecordEntry<'a> {
    /// The first entry.
    Born { peer: PeerIndex, at: u64 },
    /// The clock moves on by this many microseconds. Frames carry their own time.
    Clock(u64),
    /// Opens the next slot.
    Bind(BranchId, CallIndex),
    /// Opens the next stream: what this peer hears from one speaker.
    Stream(CallIndex, DeviceId),
    /// The stream's next frame was decrypted, this long after its capture.
    Played { stream: usize, delay: i32 },
    /// The stream's next frame is this far from the one after the last.
    Skip { stream: usize, by: i32 },
    /// The stream's last frame is not what its speaker said.
    Garbled { stream: usize },
    /// Opens the next lane: what this peer encrypts under one key.
    Lane { slot: CallSlot, view: u32, key_id: u64 },
    /// From now on the lane's frames are for these seats of its view.
    Audience { lane: usize, seats: Vec<u16> },
    /// A frame was encrypted. Its sequence number and counter are given as steps from the last.
    Sealed { lane: usize, sequence: i32, counter: i64, delay: i32 },
    /// The lane's last frame, as sent.
    Sample { lane: usize, sframe: &'a [u8] },
    /// From this sequence number on, frames are due, or are not.
    Talk { call: CallIndex, from: u32, talking: bool },
    /// Sent since the last such entry, headers included.
    Traffic { first_byte: u8, multicast: bool, packets: u64, bytes: u64 },
    /// The encoded content of a view.
    View(CallSlot, &'a [u8]),
    /// The encoded certificate of the view with this hash.
    Certificate(CallSlot, Digest, &'a [u8]),
    /// Anything else about one call.
    Note(CallSlot, Note),
    /// A rare path ran.
    Rare(&'a str),
    /// Something about an alert or a text.
    Memo(CallIndex, NoteId, Memo),
    /// From this sequence number on, frames that step down have this size.
    BitrateLevel { call: CallIndex, from: u32, bytes: usize },
    /// The person has looked at their screen. With nothing, it was as at the last look.
    Look(CallIndex, Option<Shown>),
    /// Something about an order.
    Order(muster_node::OrderId, super::orders::OrderMemo),
}

/// What a screen says of who hears its person in one call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shown {
    /// Whether the person talks meanwhile.
    pub is_talking: bool,
    pub headline: String,
    /// Who is counted as hearing them.
    pub hears: Vec<DeviceId>,
    /// Why others are not.
    pub reasons: Vec<(DeviceId, String)>,
    pub press: Option<LastPress>,
}

/// What a screen says of the press that has just ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LastPress {
    pub frames: Range<u32>,
    /// So many heard all of it.
    pub whole: usize,
    /// Whether nobody heard any of it.
    pub by_nobody: bool,
}

/// A view's number and hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ViewId {
    pub number: u32,
    pub hash: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    Proposed(ViewId),
    Voted(ViewId, Ballot),
    Chosen(ViewId),
    /// With the fingerprint of its certificate, if it has one.
    Installed(ViewId, Option<u64>),
    Restored(ViewId),
    Secret(ViewId, [u8; 32]),
    /// One that a speaker drew or handed over.
    SpeakerSecret(ViewId, [u8; 32]),
    Incarnation(muster_node::Incarnation),
    /// The peer told its person that the view is on disk.
    Saved(ViewId),
    WriteIssued,
    WriteDone {
        synced: bool,
    },
    Forgot,
    Refused(Refusal),
    Moved(BranchId),
    Ended,
    /// A frame that was sent has no SFrame header.
    Unreadable,
    /// The peer's person has said yes to expelling this device.
    Agreed(DeviceId),
    /// Whether the peer now says that it has a seat and its key.
    Live(bool),
    /// Whether the peer tells its person that their speech is held back.
    Held(bool),
    /// Its person has pressed the button afresh on this call, or has asked to go there.
    Pressed,
    /// The peer asks for a silent seat in this relative, for a merge.
    Scouts(BranchId),
    /// Its person has chosen Regroup or Open, or has given it a ticket.
    Acted(Act),
    /// The peer says that it is hanging up.
    Leaving,
    /// The peer warns of two views with one number.
    Forked,
    /// The peer warns that another device has its identity.
    Twin,
    /// The peer offers its person to follow a regroup to this call.
    Offered(BranchId),
    /// The peer shows a majority's yes to expelling this device, or with `false` that noes have defeated it.
    Condemned(DeviceId, bool),
    /// The peer has been given the notice about this device, by its person or a member.
    Warned(DeviceId),
    /// The peer has said yes to expelling this device, in a branch where its person is not asked.
    Seconded(DeviceId),
    /// The peer's person has let this device in.
    LetIn(DeviceId),
}

/// What a person does to get into a call.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Act {
    /// Gives the peer a ticket for this call.
    Ticket(BranchId),
    /// Chooses Regroup, which sets out for this call.
    Regroup(BranchId),
    /// Chooses to open the channel.
    Open,
}

/// The entries of a record, up to its end or its first damage.
pub(crate) fn entries(mut bytes: &[u8]) -> impl Iterator<Item = RecordEntry<'_>> {
    std::iter::from_fn(move || {
        let (entry, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(entry)
    })
}

/// Tells apart the different certificates of one view.
pub(crate) fn fingerprint(encoded: &[u8]) -> u64 {
    encoded.chunks(8).fold(0, |sum, chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        super::frames::mix(sum ^ u64::from_le_bytes(word))
    })
}

/// An SFrame header (RFC 9605, section 4.3).
#[derive(Debug, PartialEq)]
pub(crate) struct Header {
    pub key_id: u64,
    pub counter: u64,
    pub len: usize,
}

impl Header {
    pub fn parse(sframe: &[u8]) -> Option<Self> {
        let (config, mut rest) = sframe.split_first()?;
        let mut field = |nibble: u8| {
            if nibble < 8 {
                return Some(u64::from(nibble));
            }
            let bytes = rest.split_off(..usize::from(nibble - 7))?;
            Some(bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)))
        };
        let (key_id, counter) = (field(config >> 4)?, field(config & 15)?);
        Some(Self { key_id, counter, len: sframe.len() - rest.len() })
    }
}
