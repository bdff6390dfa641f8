//! A clock for sound that has none of its own.

use std::thread;
use std::time::{Duration, Instant};

use muster_node::{FRAME_PERIOD, Time};
use muster_voice::{BLOCK_TIME, earlier};

/// For a device, which should set the pace itself. One that never waits cannot then spin.
pub const DEVICE: Duration = Duration::from_micros(9_900);
/// After a longer stall, the rest of the lost time is not made up.
const MAX_BACKLOG: Duration = Duration::from_millis(200);

/// Frames are read this long before they are mixed.
const LEAD: Duration = Duration::from_millis(2);

/// When a loudspeaker is next written to. It follows the device's clock, but evenly, since a sound server
/// makes room in steps, and the peer's thread reads the network by this beat.
pub struct Beat {
    due: Time,
}

impl Beat {
    /// The first write is `now`.
    pub fn new(now: Time) -> Self {
        Self { due: now }
    }

    /// After a write of so many `blocks`, for a device that has `room_in` some time.
    pub fn next(&mut self, now: Time, blocks: u32, room_in: Duration) -> Time {
        let [soonest, latest] = [DEVICE, 2 * BLOCK_TIME - DEVICE].map(|it| self.due + it * blocks);
        let slack = if room_in.is_zero() { MAX_BACKLOG } else { BLOCK_TIME };
        self.due = (now + room_in).clamp(soonest, latest).max(earlier(now + room_in, slack));
        self.due
    }
}

/// When, after `now`, to read the frames for a loudspeaker that `mixes_at` that time and on its beat. It
/// names its next time only once it has mixed, and none once it has stopped.
pub fn wanted_at(mixes_at: Time, now: Time) -> Option<Time> {
    [mixes_at, mixes_at + FRAME_PERIOD].map(|it| earlier(it, LEAD)).into_iter().find(|it| *it > now)
}

pub struct Ticker {
    period: Duration,
    due: Instant,
}

impl Ticker {
    pub fn new(period: Duration) -> Self {
        Self { period, due: Instant::now() }
    }

    /// Makes now the turn of the block that was last waited for.
    pub fn restart(&mut self) {
        self.due = Instant::now() + self.period;
    }

    /// Waits for the next block's turn.
    pub fn wait(&mut self) {
        let now = Instant::now();
        thread::sleep(self.due.saturating_duration_since(now));
        self.due += self.period + now.saturating_duration_since(self.due + MAX_BACKLOG);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A card whose clock runs at some `rate`, and which holds 40 ms and makes room in `steps` of
    /// microseconds. Gives the least that it had left to play, and the shortest and longest beat.
    fn play(rate: f64, steps: u64, stall: u64) -> (u64, u64, u64) {
        let (mut now, mut written, mut started_at) = (1_000_000, 0, None);
        let mut beat = Beat::new(Time::from_micros(now));
        let (mut least, mut beats) = (u64::MAX, Vec::new());
        for turn in 0..3_000 {
            let played =
                |now: u64, since: Option<u64>| ((now - since.unwrap_or(now)) as f64 * rate) as u64;
            let held = |now, since, written: u64| written - played(now, since) / steps * steps;
            let (woke_at, left) = (now, written - played(now, started_at));
            written += 20_000;
            started_at = started_at.or((written >= 40_000).then_some(now));
            while held(now, started_at, written) > 40_000 {
                now += 100;
            }
            let room_in =
                Duration::from_micros(held(now, started_at, written).saturating_sub(20_000));
            now = now.max(beat.next(Time::from_micros(now), 2, room_in).as_micros());
            now += if turn == 100 { stall } else { 0 };
            if turn > 110 {
                least = least.min(left);
                beats.push(now - woke_at);
            }
        }
        (least, *beats.iter().min().unwrap(), *beats.iter().max().unwrap())
    }

    #[test]
    fn the_beat_is_even_and_keeps_any_card_fed() {
        for rate in [0.997, 1.0, 1.003] {
            for (steps, stall, in_hand) in [(1, 0, 19_000), (1, 15_000, 19_000), (10_000, 0, 9_000)]
            {
                let (least, shortest, longest) = play(rate, steps, stall);
                assert!(least > in_hand, "{least} µs in hand at {rate}, in steps of {steps}");
                assert!(
                    shortest >= 19_800 && longest <= 21_000,
                    "{shortest} to {longest} at {rate}"
                );
            }
        }
    }

    #[test]
    fn frames_are_wanted_just_before_each_mix_until_the_loudspeaker_stops() {
        let at = |millis: u64| Time::from_micros(millis * 1_000);
        let wanted = [90, 98, 117, 118].map(|now| wanted_at(at(100), at(now)));
        assert_eq!(wanted, [Some(at(98)), Some(at(118)), Some(at(118)), None]);
    }
}
