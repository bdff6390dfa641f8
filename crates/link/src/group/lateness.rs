//! The queue on a shared channel, as others' multicast shows it.
//!
//! Each multicast says when it was sent. One that takes longer than its sender's quickest has waited.
//! So every listener sees a queue as it forms, and spends no packet on that.

use std::time::Duration;

use crate::timers::CLOCK_DRIFT;
use crate::{Time, ms};

/// The queue is the least wait of this long, and of as long again before. Jitter and an access
/// point's holding delay some datagrams, but a queue delays them all.
const WINDOW: Duration = ms(40);
/// A shorter wait is taken for jitter.
const LEAST: Duration = ms(25);
/// No radio queues for longer. A sender that seems later has slept, or its clock has.
const LONGEST: f32 = 1_500.0;

/// Milliseconds on a sender's clock, wrapping.
pub type Stamp = u16;

/// One sender's quickest datagram, which shows how long its others have waited.
#[derive(Default)]
pub struct Quickest {
    /// Its stamp's age on our clock, and when it came.
    least: Option<(Stamp, Time)>,
    /// By how much the route has since been taken to be longer.
    detour: Duration,
}

#[derive(Default)]
pub(crate) struct Lateness {
    /// The least wait of the window before, and of this one.
    least: [Duration; 2],
    began: Time,
}

/// What our clock reads at `now`.
pub fn stamp(now: Time) -> Stamp {
    (now.as_micros() / 1_000) as Stamp
}

impl Quickest {
    /// How long a datagram that was stamped `sent` has waited.
    pub fn wait(&mut self, now: Time, sent: Stamp) -> Duration {
        let age = stamp(now).wrapping_sub(sent);
        let (least, at) = *self.least.get_or_insert((age, now));
        let drift = (now - at).div_duration_f32(CLOCK_DRIFT) + self.detour.as_secs_f32() * 1e3;
        let wait = f32::from(age.wrapping_sub(least).cast_signed()) - drift;
        if (0.0..LONGEST).contains(&wait) {
            return Duration::from_secs_f32(wait / 1e3);
        }
        *self = Self { least: Some((age, now)), detour: Duration::ZERO };
        Duration::ZERO
    }

    /// Puts this much more of every wait down to the route, until a datagram disproves it.
    pub fn lengthen(&mut self, by: Duration) {
        self.detour += by;
    }
}

impl Lateness {
    /// Takes one datagram's wait, and returns the queue.
    pub fn add(&mut self, now: Time, wait: Duration) -> Duration {
        if now - self.began >= WINDOW {
            (self.least, self.began) = ([self.least[1], wait], now);
        }
        self.least[1] = self.least[1].min(wait);
        Some(self.least[0].min(self.least[1])).filter(|queue| *queue >= LEAST).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest queue that is seen in datagrams 20 ms apart, which take `delays`.
    fn longest(delays: impl Iterator<Item = u64>) -> Duration {
        let (mut quickest, mut lateness) = (Quickest::default(), Lateness::default());
        let queues = delays.zip(0..).map(|(delay, index)| {
            let now = Time::default() + ms(20 * index + delay);
            lateness.add(now, quickest.wait(now, (65_000 + 20 * index) as Stamp))
        });
        queues.max().unwrap()
    }

    #[test]
    fn a_growing_queue_is_seen_across_the_stamps_wrap() {
        assert!((ms(170)..ms(200)).contains(&longest((0..100).map(|index| 30 + 2 * index))));
    }

    #[test]
    fn a_longer_route_is_learnt_until_a_quicker_datagram_comes() {
        let mut quickest = Quickest::default();
        let mut wait = |sent, delay, lengthened| {
            let sent = Time::default() + ms(sent);
            quickest.lengthen(ms(lengthened));
            (quickest.wait(sent + ms(delay), stamp(sent)).as_secs_f32() * 1e3).round()
        };
        let waits = [wait(0, 30, 0), wait(20, 130, 0), wait(40, 130, 60), wait(200, 30, 0)];
        assert_eq!((waits, wait(220, 130, 0)), ([0.0, 100.0, 40.0, 0.0], 100.0));
    }

    #[test]
    fn jitter_is_no_queue() {
        assert_eq!(longest((0..100).map(|index| [30, 40, 48, 35][index % 4])), Duration::ZERO);
    }
}
