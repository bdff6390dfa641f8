//! What a device that is out of range may knock with, for all its calls together.
//!
//! It has lost them all at once, and each would search at full speed. It cannot wait to be shown a cap,
//! since it is shown nothing, and the queue would still stand when the link came back. So past a bound
//! it only [taps](super::tap), which costs a round trip. See journal/a-knock-crosses-once.md.

use std::time::Duration;

use muster_base::{Bucket, Time, ms};

/// A device that has heard nothing for so long has missed a bulletin of each call.
const OUT_OF_RANGE: Duration = ms(600);
/// The first datagram shows a heal, but each call goes on searching until it has its seat.
const RETURNING: Duration = ms(1_000);

/// The bound, and whether it holds.
#[derive(Default)]
pub(crate) struct Blind {
    /// When any call last heard anything.
    heard_at: Option<Time>,
    /// When one last knocked while out of range.
    searched_at: Option<Time>,
    /// 48 kbit/s.
    bytes: Bucket<1_500, 6_000>,
}

impl Blind {
    pub fn hear(&mut self, now: Time) {
        self.heard_at = Some(now);
    }

    /// Notes that one of several calls knocks.
    pub fn search(&mut self, now: Time) {
        if self.heard_at.is_some_and(|at| now - at > OUT_OF_RANGE) {
            self.searched_at = Some(now);
        }
    }

    pub fn is_bounded(&self, now: Time) -> bool {
        self.searched_at.is_some_and(|at| now - at <= RETURNING)
    }

    /// Counts so many `bytes` of a knock, if they are within the bound.
    pub fn may_send(&mut self, now: Time, bytes: usize) -> bool {
        self.bytes.take(now, bytes)
    }
}
