//! What a run leaves behind, which is all that the checker sees.
//!
//! The director keeps one [`Log`] of what it did. Each life of each peer keeps one [`LifeRecord`] of
//! what it saw, through a [`Recorder`]. Every time is on the lab's clock, which all peers share.

mod arrivals;
pub(crate) mod entry;
mod file;
mod frames;
mod log;
pub(crate) mod memo;
pub(crate) mod orders;
mod recorder;

pub use file::RecordFile;
pub use frames::{FRAME_US, FrameSize, capture_time, frame, next_sequence};
pub(crate) use frames::{clock_sequence, is_intact};
pub use log::{Applied, CallPlan, Deed, DiskState, Expect, LinkSetting, Log};
pub use recorder::Recorder;

/// Whether an SFrame key id names a key that its speaker has drawn. Bits 40 to 55 count those.
pub(crate) fn is_drawn(key_id: u64) -> bool {
    (key_id >> 40) as u16 > 0
}

/// A peer's number in the scenario.
pub type PeerIndex = usize;

/// A call's position in [`Log::calls`]. A successor keeps the index of the call that it regroups.
pub type CallIndex = usize;

/// All that one [`Recorder`] wrote.
#[derive(Clone, Debug, Default)]
pub struct LifeRecord {
    /// The entries.
    pub bytes: Vec<u8>,
    /// What to add to this host's clock to get the director's, in microseconds.
    pub clock_offset_us: i64,
}

impl From<Vec<u8>> for LifeRecord {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, clock_offset_us: 0 }
    }
}

/// Where a [`Recorder`] writes.
pub trait Sink {
    /// Adds one entry, which must outlive the process from the moment that this returns.
    fn append(&mut self, entry: &[u8]);
}

impl Sink for Vec<u8> {
    fn append(&mut self, entry: &[u8]) {
        self.extend_from_slice(entry);
    }
}

impl<S: Sink + ?Sized> Sink for Box<S> {
    fn append(&mut self, entry: &[u8]) {
        (**self).append(entry);
    }
}
