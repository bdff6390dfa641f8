//! How long others' datagrams have waited on their way to us.
//!
//! Media and multicast say when they were sent. One that takes longer than its sender's quickest has
//! waited. So every listener sees a queue as it forms, and spends no packet on that.

use std::time::Duration;

use muster_base::{Time, ms};

use crate::frame::Stamp;
use crate::timers::{CLOCK_DRIFT, DETOUR, RETELL};

/// The queue is the least wait of this long, and of as long again before. Jitter and an access
/// point's holding delay some datagrams, but a queue delays them all.
const WINDOW: Duration = ms(40);
/// A shorter wait is taken for jitter.
const LEAST: Duration = ms(25);
/// No wireless network queues for longer. A sender that seems later has slept, or its clock has.
const LONGEST: f32 = 1_500.0;

/// Waits that fall by so many milliseconds a datagram are jitter, however long.
const ERRATIC: f32 = 12.0;
/// A wait is news again once it has grown by this much.
const GROWTH: Duration = ms(18);

/// The waits of one sender's datagrams. Times are in milliseconds.
#[derive(Default)]
pub(crate) struct Waits {
    /// The age on our clock of the quickest one's stamp, and when that came.
    least: Option<(u16, Time)>,
    /// By how much the route has since been taken to be longer.
    detour: f32,
    /// The least wait since some time.
    lasting: (f32, Time),
    latest: f32,
    /// By how much they have lately fallen from one to the next, on average.
    falls: f32,
    /// The last that the sender was told of, and when.
    told: (Duration, Time),
}

#[derive(Default)]
pub(crate) struct Lateness {
    /// The least wait of the window before, and of this one.
    least: [Duration; 2],
    began: Time,
}

impl Waits {
    /// How long a datagram that was stamped `sent` has waited. An overfed queue grows until it
    /// drops, so a wait that lasts on a path that is not `lossy` is put down to the route.
    pub fn add(&mut self, now: Time, sent: Stamp, lossy: bool) -> Duration {
        let age = Stamp::of(now).0.wrapping_sub(sent.0);
        let (least, at) = *self.least.get_or_insert((age, now));
        let drift = (now - at).div_duration_f32(CLOCK_DRIFT) + self.detour;
        let mut wait = f32::from(age.wrapping_sub(least).cast_signed()) - drift;
        if !(0.0..LONGEST).contains(&wait) {
            (self.least, self.detour, wait) = (Some((age, now)), 0.0, 0.0);
        }
        self.falls += ((self.latest - wait).max(0.0) - self.falls) / 8.0;
        self.lasting.0 = self.lasting.0.min(wait);
        if now - self.lasting.1 >= DETOUR {
            // What came before a silence has not lasted.
            let lasted = !lossy && now - self.lasting.1 < DETOUR + DETOUR / 4;
            let longer = if lasted { self.lasting.0 } else { 0.0 };
            (self.detour, wait) = (self.detour + longer, wait - longer);
            self.lasting = (wait, now);
        }
        self.latest = wait;
        self.latest()
    }

    /// Takes a sender's first datagram to have met `queue`. Or a link that is opened behind one would
    /// never see it.
    pub fn begin(&mut self, now: Time, sent: Stamp, queue: Duration) {
        let age = Stamp::of(now).0.wrapping_sub(sent.0);
        self.least.get_or_insert((age.wrapping_sub(queue.as_millis() as u16), now));
    }

    /// Takes back what was put down to a longer route.
    pub fn forget_detour(&mut self) {
        self.detour = 0.0;
    }

    pub fn latest(&self) -> Duration {
        Duration::from_secs_f32(self.latest / 1e3)
    }

    /// Whether they fall as no queue lets them.
    pub fn is_erratic(&self) -> bool {
        self.falls >= ERRATIC
    }

    /// Whether the sender should hear of the latest wait, which is more than it expected.
    pub fn take_news(&mut self, now: Time) -> bool {
        let (told, at) = self.told;
        let news = !self.is_erratic() && (self.latest() >= told + GROWTH || now - at >= RETELL);
        self.told = if news { (self.latest(), now) } else { self.told };
        news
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
        let (mut waits, mut lateness) = (Waits::default(), Lateness::default());
        let queues = delays.zip(0..).map(|(delay, index)| {
            let now = Time::default() + ms(20 * index + delay);
            lateness.add(now, waits.add(now, Stamp((65_000 + 20 * index) as u16), true))
        });
        queues.max().unwrap()
    }

    #[test]
    fn a_growing_queue_is_seen_across_the_stamps_wrap() {
        assert!((ms(170)..ms(200)).contains(&longest((0..100).map(|index| 30 + 2 * index))));
    }

    #[test]
    fn a_longer_route_is_learnt_unless_it_drops_or_a_quicker_datagram_comes() {
        for (lossy, lasting) in [(false, 0.0), (true, 100.0)] {
            let mut waits = Waits::default();
            let mut wait = |sent, delay| {
                let sent = Time::default() + ms(sent);
                (waits.add(sent + ms(delay), Stamp::of(sent), lossy).as_secs_f32() * 1e2).round()
                    * 10.0
            };
            assert_eq!([wait(0, 30), wait(20, 130)], [0.0, 100.0]);
            assert_eq!(
                (2..150).map(|frame| wait(20 * frame, 130)).fold(0.0, |_, last| last),
                lasting
            );
            assert_eq!([wait(3_200, 30), wait(3_220, 130)], [0.0, 100.0]);
        }
    }

    #[test]
    fn jitter_is_no_queue() {
        assert_eq!(longest((0..100).map(|index| [30, 40, 48, 35][index % 4])), Duration::ZERO);
    }
}
