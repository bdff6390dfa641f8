//! Whether a broadcast is quicker down trees than straight from us.

use std::time::Duration;

use muster_base::{Time, ms};

use super::carrying::FEW;
use crate::Links;

/// A shared wireless network passes trees at this many bits a second at least. A lower cap is our own.
pub(super) const LEAST_AIR: u32 = 4_500_000;
/// With names and parity, trees take so many times the bytes of plain copies.
const OVERHEAD: f32 = 1.5;
/// For more receivers than the first, short shards and parity make that the second's times as many
/// packets. Those are what a wireless network counts, and a talk to so many makes it look like a cap.
const CROWD: (usize, f32) = (64, 4.0);
/// A shard leaves us, its carrier and one of that carrier's crew, one after another.
const LEVELS: f32 = 3.0;
/// What a dead carrier may cost: among many, where parity makes up for it, and among few.
const RISK: [Duration; 2] = [ms(10), ms(100)];

impl Links {
    /// Whether `bytes` of copies, for so many `receivers` together, arrive sooner down trees.
    pub(super) fn needs_trees(&self, now: Time, bytes: usize, receivers: usize) -> bool {
        let Some(cap) = self.pressure(now).cap else { return false };
        let members = self.peers().count().max(1);
        let near = self.peers().filter(|peer| self.is_near(peer)).count() as f32 / members as f32;
        is_quicker(bytes, receivers, cap.rate, (self.usual_trip(), near))
    }
}

/// Two more hops take a `trip`. Carriers send side by side, except for the share that is `near`, who
/// take turns on one wireless network.
fn is_quicker(bytes: usize, receivers: usize, cap: u32, (trip, near): (Duration, f32)) -> bool {
    let (bits, cap) = (8.0 * bytes as f32, cap as f32);
    let own = LEVELS * OVERHEAD * bits / receivers.max(2 * FEW) as f32 / cap;
    let air = near * bits / (cap / OVERHEAD).max(LEAST_AIR as f32);
    let air = if receivers > CROWD.0 { CROWD.1 * air } else { air };
    (trip + RISK[usize::from(receivers <= 2 * FEW)]).as_secs_f32() + own.max(air) < bits / cap
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lowest cap in kbit/s at which a message of so many bytes goes straight to a hundred.
    fn threshold(bytes: usize, trip: u64, near: f32) -> Option<u32> {
        let direct = |kbit: &u32| !is_quicker(100 * bytes, 100, kbit * 1_000, (ms(trip), near));
        (100..25_000).step_by(100).find(direct)
    }

    #[test]
    fn a_long_message_takes_trees_at_any_cap_unless_that_is_a_radios() {
        assert_eq!(threshold(11_000, 70, 0.0), None);
        assert!(threshold(11_000, 70, 1.0) <= Some(LEAST_AIR / 3_000));
    }

    #[test]
    fn copies_never_take_much_longer_than_the_hops_that_they_save() {
        for (bytes, trip) in [(300, 20), (300, 70), (1_000, 70), (11_000, 600)] {
            let takes = 800 * bytes as u64 / u64::from(threshold(bytes, trip, 0.0).unwrap());
            assert!((trip..trip * 11 / 10 + 15).contains(&takes), "{takes} ms for {bytes} bytes");
        }
    }
}
