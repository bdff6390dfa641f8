//! Paces bulk so that a thin uplink's queue stays short.

use std::time::Duration;

use crate::datagram::IP_OVERHEAD;
use crate::{Time, ms};

/// Bulk leaves only while the uplink's queue is thought to be shorter than this.
const TARGET_QUEUE: Duration = ms(10);

#[derive(Default)]
pub(crate) struct Uplink {
    capacity: Option<u32>,
    idle_at: Time,
}

impl Uplink {
    pub fn capacity(&self) -> Option<u32> {
        self.capacity
    }

    pub fn sent(&mut self, now: Time, length: usize) {
        if let Some(capacity) = self.capacity {
            let micros = (length + IP_OVERHEAD) as u64 * 8_000_000 / u64::from(capacity);
            self.idle_at = self.idle_at.max(now) + Duration::from_micros(micros);
        }
    }

    /// When bulk may next leave, if not now.
    pub fn blocked_until(&self, now: Time) -> Option<Time> {
        let queue = self.idle_at - now;
        (queue > TARGET_QUEUE).then(|| now + (queue - TARGET_QUEUE))
    }
}
