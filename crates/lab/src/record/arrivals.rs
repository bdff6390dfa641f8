//! When each frame reached a peer, for replaying a run with real sound in the frames.

use std::time::Duration;

use muster_node::DeviceId;

use super::LifeRecord;
use super::entry::{DELAY_UNIT_US, RecordEntry, entries};

impl LifeRecord {
    /// Whether its person was talking at the frame of this `sequence`.
    pub fn talks_at(&self, sequence: u32) -> bool {
        let change = |entry| match entry {
            RecordEntry::Talk { from, talking, .. } if from <= sequence => Some(talking),
            _ => None,
        };
        entries(&self.bytes).filter_map(change).last().unwrap_or(false)
    }

    /// The sizes of its own frames, if those step down, each with the first sequence number that has it.
    pub fn bitrate_levels(&self) -> Vec<(u32, usize)> {
        let bitrate_level = |entry| match entry {
            RecordEntry::BitrateLevel { from, bytes, .. } => Some((from, bytes)),
            _ => None,
        };
        entries(&self.bytes).filter_map(bitrate_level).collect()
    }

    /// Each frame of `speaker` that was decrypted, in that order: its sequence number, and the
    /// time since its capture.
    pub fn arrivals(&self, speaker: &DeviceId) -> Vec<(u32, Duration)> {
        // The next sequence number of each stream that is the speaker's.
        let mut streams: Vec<Option<u32>> = Vec::new();
        let mut arrivals = Vec::new();
        for entry in entries(&self.bytes) {
            match entry {
                RecordEntry::Stream(_, device) => streams.push((device == *speaker).then_some(0)),
                RecordEntry::Skip { stream, by }
                    if let Some(Some(next)) = streams.get_mut(stream) =>
                {
                    *next = next.wrapping_add_signed(by);
                }
                RecordEntry::Played { stream, delay }
                    if let Some(Some(next)) = streams.get_mut(stream) =>
                {
                    let micros = delay.max(0) as u64 * DELAY_UNIT_US;
                    arrivals.push((*next, Duration::from_micros(micros)));
                    *next = next.wrapping_add(1);
                }
                _ => {}
            }
        }
        arrivals
    }
}
