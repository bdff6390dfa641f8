//! All the calls of a device beat together, so that they share one wake here and one at each hub.

use std::time::Duration;

use muster_base::{Time, ms};

use super::Uplink;

/// A quicker beat is for a call that is awake anyway.
const SLOW: Duration = ms(500);

impl Uplink {
    /// When the beat after one at `last` is due: within a `period`, and a little sooner until it has
    /// met the others. `None` if there are none to meet, or the uplink is too thin for all at once.
    pub fn common_beat(&self, last: Time, period: Duration) -> Option<Time> {
        let mut device = self.device();
        (self.calls() > 1 && period >= SLOW && device.cap.is_none()).then(|| {
            // Devices that began at about one time get phases that are far apart.
            let phase = *device.phase.get_or_insert(last.as_micros() % 1_000_003 * 618_033);
            let past =
                Duration::from_micros((last.as_micros() + phase) % period.as_micros() as u64);
            last + (period - past.min(period / 4))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_beats_of_two_calls_meet_and_none_is_late() {
        let controller = crate::Controller::default();
        let call = || Uplink { controller: controller.clone(), ..Uplink::default() };
        let (staying, leaving) = (call(), call());
        let [one, other] = [(&staying, 1_234), (&leaving, 1_567)].map(|(call, first)| {
            let next = |last: &Time| {
                call.common_beat(*last, SLOW).inspect(|next| assert!(*next - *last <= SLOW))
            };
            let mut beats = std::iter::successors(Some(Time::default() + ms(first)), next);
            beats.find(|at| *at > Time::default() + ms(4_000)).unwrap()
        });
        assert_eq!(one, other);
        drop(leaving);
        assert_eq!(staying.common_beat(one, SLOW), None);
    }
}
