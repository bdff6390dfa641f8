//! A time before which a packet's sound was not captured, however long the network has held it.
//!
//! The peer sends its time, and the page answers with the count of packets that it had sent when that
//! came. Every later packet left after that time. Its RTP timestamp then dates those that follow.
//! Both are sealed, so the network can make sound seem older than it is, but never newer.

use std::time::Duration;

use muster_base::{Time, ms};

/// How long sound takes from the microphone into a packet that has left, its 20 ms included.
const IN_BROWSER: Duration = ms(60);
/// The handset's clock may be this many times slower than it seems, in thousandths.
const SLOWEST: u32 = 998;

#[derive(Default)]
pub struct CaptureTime {
    /// The first packet had this number, or a lower one. Numbers may have wrapped since.
    first: Option<i64>,
    /// A time of ours, and how many packets had left by then.
    awaited: Option<(Time, u64)>,
    /// A place in the sound, and a time before which it was not captured.
    anchor: Option<(Duration, Time)>,
}

impl CaptureTime {
    /// Takes the page's answer to `stamp`. One that has yet to be of use is not replaced.
    pub fn handle_answer(&mut self, stamp: Time, sent: u64) {
        self.awaited.get_or_insert((stamp, sent));
    }

    /// Takes word that at least so many packets were `sent` before the one with this `number`. If the
    /// first ones were lost, all sound would otherwise seem that much older, and each press be clipped.
    pub fn handle_count(&mut self, number: u64, sent: u64) {
        let first = number as i64 - sent as i64;
        self.first = Some(self.first.map_or(first, |known| known.min(first)));
    }

    pub fn is_known(&self) -> bool {
        self.anchor.is_some()
    }

    /// Dates the packet with this `number`, whose sound begins at `place`. They come in order.
    pub fn date(&mut self, now: Time, number: u64, place: Duration) -> Option<Time> {
        let before = number.saturating_sub_signed(*self.first.get_or_insert(number as i64));
        let stamped = self.awaited.take_if(|(_, sent)| before >= *sent).map(|it| began(it.0));
        let counted = self
            .anchor
            .and_then(|(from, time)| Some(time + place.checked_sub(from)? * SLOWEST / 1_000));
        let captured = stamped.max(counted)?.min(began(now));
        self.anchor = Some((place, captured));
        Some(captured)
    }
}

/// When the sound began of a packet that `left` then.
fn began(left: Time) -> Time {
    muster_voice::earlier(left, IN_BROWSER)
}

#[cfg(test)]
mod tests {
    use muster_base::Random;

    use super::*;

    /// A minute of packets, of which `delay` holds each up or loses it. The answers take 10 ms each way.
    /// Returns by how many ms each is dated too early.
    fn errors(pace: f64, mut delay: impl FnMut(u64) -> Option<u64>) -> Vec<i64> {
        let at = |millis: u64| Time::from_micros(1_000_000 + millis * 1_000);
        let captured = |number: u64| (number as f64 * 20.0 * pace) as u64;
        let (mut clock, mut arrived, mut stamp) = (CaptureTime::default(), 0, 0);
        let dated = (0..3_000).filter_map(|number| {
            arrived = arrived.max(captured(number) + 60 + delay(number)?);
            while stamp + 20 <= arrived {
                let sent = (0..).take_while(|it| captured(*it) + 60 <= stamp + 10).count();
                clock.handle_answer(at(stamp), sent as u64);
                stamp += 500;
            }
            // Sender reports come every 5 s.
            if number % 250 == 125 {
                clock.handle_count(7_000 + number, number - 1);
            }
            let time = clock.date(at(arrived), 7_000 + number, ms(20 * number))?;
            Some((at(captured(number)).as_micros() as i64 - time.as_micros() as i64) / 1_000)
        });
        dated.collect()
    }

    #[test]
    fn sound_is_never_dated_late_whatever_the_network_and_the_handsets_clock_do() {
        let mut random = Random::from_seed([3; 32]);
        for pace in [0.999, 1.0, 1.001] {
            let from_the_start = errors(pace, |_| Some(5_000));
            let later = errors(pace, |number| Some(if number < 500 { 10 } else { 5_000 }));
            let rough = errors(pace, |_| (random.below(5) > 0).then(|| random.below(300) as u64));
            for errors in [from_the_start, later, rough] {
                assert!(errors.len() > 2_000 && errors.iter().all(|it| *it >= 0), "{errors:?}");
            }
        }
    }

    #[test]
    fn a_loss_of_the_first_packets_is_made_up_for_by_the_next_report() {
        let errors = errors(1.0, |number| (number >= 50).then_some(10));
        assert!(errors[110..].iter().all(|it| (0..=60).contains(it)), "{errors:?}");
    }

    #[test]
    fn on_a_good_network_it_is_dated_so_little_early_that_a_press_loses_no_word() {
        for pace in [0.999, 1.001] {
            let errors = errors(pace, |_| Some(10));
            assert!(errors[50..].iter().all(|it| *it <= 60), "{errors:?}");
        }
    }
}
