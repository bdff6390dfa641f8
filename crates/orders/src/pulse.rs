//! What proves a beat. A signature would make each seven times as long, so the signed and sealed summary
//! has a key, which only its poster and the watcher know, and each beat has a count and an HMAC by that key.

use std::collections::BTreeMap;

use muster_base::Digest;
use serde::{Deserialize, Serialize};

use crate::Post;

/// One poster's, for one watch and channel, until it restarts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PulseKey([u8; 16]);

/// Its poster's word that a summary holds. Only the watcher can test a guess at the tag, so that can be short.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    count: u32,
    tag: [u8; 4],
}

/// Makes a device's pulses.
pub struct Heart {
    secret: [u8; 32],
    count: u32,
}

/// The last count that a watcher has had by each key of one poster, so that none counts twice.
#[derive(Default)]
pub struct Pulses(BTreeMap<PulseKey, u32>);

impl Heart {
    /// `secret` is random.
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, count: 0 }
    }

    /// The key for whatever tells one watch and channel from all others.
    pub fn key(&self, of: &impl Serialize) -> PulseKey {
        let key = Digest::keyed(&self.secret, "muster pulse key", of);
        PulseKey(*key.0.first_chunk().expect("a digest is longer"))
    }

    /// The next pulse, for that summary.
    pub fn beat(&mut self, key: PulseKey, sealed: &[u8]) -> Pulse {
        self.count = self.count.saturating_add(1);
        key.pulse(self.count, sealed)
    }
}

impl Pulses {
    /// Whether the post has a true pulse by that `key`, which is later than any before.
    pub fn take(&mut self, key: PulseKey, post: &Post) -> bool {
        let count = post.pulse.count;
        let is_new = self.0.get(&key).is_none_or(|last| count > *last)
            && post.pulse == key.pulse(count, &post.sealed);
        self.0.extend(is_new.then_some((key, count)));
        is_new
    }
}

impl PulseKey {
    fn pulse(self, count: u32, sealed: &[u8]) -> Pulse {
        let tag = Digest::keyed(&self.0, "muster pulse", &(count, serde_bytes::Bytes::new(sealed)));
        Pulse { count, tag: *tag.0.first_chunk().expect("a digest is longer") }
    }
}
