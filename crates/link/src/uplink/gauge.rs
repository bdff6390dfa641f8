//! Reads the controller's many signs as one [`Pressure`]. Nothing outside the controller sees them.

use std::time::Duration;

use muster_base::Time;
use muster_net::{Cap, FEW_CALLS, Jam, Past, Pressure, Wait};

use super::{Device, NARROW_CAP, Uplink};
use crate::timers::{ALARMS, BULK_QUEUE, CROWDING_LASTS, OVERLOADED, SIGNAL_QUEUE, SPARE_FOR};

/// Pacing never lets a longer queue stand.
const JAMMED: Duration = SIGNAL_QUEUE.saturating_add(BULK_QUEUE);

impl Uplink {
    pub fn pressure(&self, now: Time) -> Pressure {
        self.gauge(&self.device(), now)
    }

    /// By how much a stall that has just ended exceeds [`Pressure::lag`]. One long wake shows no lag.
    pub fn sudden_stall(&self, now: Time) -> Duration {
        let processor = &self.device().processor;
        processor.just_stalled(now).saturating_sub(processor.lag(now))
    }

    /// Both together.
    pub fn lateness(&self, now: Time) -> Duration {
        let processor = &self.device().processor;
        processor.lag(now).max(processor.just_stalled(now))
    }

    /// As of when the device last sent anything, for timers that must not move as time passes.
    pub fn last_pressure(&self) -> Pressure {
        let device = self.device();
        self.gauge(&device, device.ledger.last_at())
    }

    /// Whether what we have met ourselves bears on the other members: a queue, in a call that `crosses`
    /// a backhaul, or a thin uplink at the hub, through which all views go.
    pub fn has_shortage_to_tell(&self, now: Time, crosses: bool) -> bool {
        let device = self.device();
        let is_thin = !device.hearsay && device.cap().is_some_and(|cap| cap < NARROW_CAP / 2);
        (crosses && device.own_past(now) == Past::Short) || (self.is_hub && is_thin)
    }

    fn gauge(&self, device: &Device, now: Time) -> Pressure {
        let (wait, sent_at) = (device.wait(now), device.ledger.last_at());
        let is_late = || !device.unexplained(sent_at).max(device.trips.queue(sent_at)).is_zero();
        Pressure {
            cap: device.cap().map(|whole| self.share_of(whole, device, now)),
            wait,
            jam: device.jam(now, wait),
            past: device.past(now),
            filled: is_remembered(now, device.filled_at),
            shared: device.shares_air(now),
            thin: device.cap.is_some() || is_late(),
            starved: is_remembered(now, device.processor.starved_at),
            slow: is_remembered(now, device.processor.slow_at),
            lag: device.processor.lag(now),
            other_calls: self.calls() - 1,
        }
    }

    /// What the media of the device's other calls leaves of the `whole`, but an even share at least.
    fn share_of(&self, whole: u32, device: &Device, now: Time) -> Cap {
        let sent_at = device.ledger.last_at();
        let others = device.media.rate(sent_at).saturating_sub(self.media.rate(sent_at));
        let calls = self.calls().min(FEW_CALLS);
        Cap {
            rate: whole.saturating_sub(others / 2 * 3).max(whole / calls),
            backlog: device.backlog(now),
            measured: !device.hearsay,
            busy: device.media.rate(now) > whole / 5 * 2,
        }
    }
}

impl Device {
    /// The wireless network's queue as members tell it to each other, with nothing added for how long it has stood.
    pub fn shared_queue(&self, now: Time) -> Duration {
        self.proven_wait(now).max(self.strain.queue(now))
    }

    pub(super) fn wait(&self, now: Time) -> Wait {
        let proven = self.proven_wait(now);
        let likely = proven.max(self.strain.get(now)).max(self.standing.queue(now));
        Wait { proven, likely, possible: likely.max(self.trips.queue(now)) }
    }

    pub(super) fn past(&self, now: Time) -> Past {
        let is_told = self.told_at.is_some_and(|at| now - at < SPARE_FOR / 4);
        if is_told { Past::Short } else { self.own_past(now) }
    }

    fn own_past(&self, now: Time) -> Past {
        match is_remembered(now, self.queued_at) {
            true if is_remembered(now, self.filled_at) || self.shares_air(now) => Past::Short,
            true => Past::Queued,
            false => Past::Calm,
        }
    }

    pub(super) fn shares_air(&self, now: Time) -> bool {
        self.strain.seen_at.is_some_and(|at| now - at < ALARMS)
    }

    fn jam(&self, now: Time, wait: Wait) -> Jam {
        let (backlog, is_told) = (self.backlog(now), self.cap.is_none() && now < self.waited_until);
        if backlog > OVERLOADED || now < self.drained_at {
            Jam::Overloaded
        } else if is_told || backlog.max(self.unexplained(now)).max(wait.likely) > JAMMED {
            Jam::Sure
        } else if self.trips.young_queue(now) > JAMMED {
            Jam::Possible
        } else {
            Jam::Clear
        }
    }

    fn proven_wait(&self, now: Time) -> Duration {
        if now - self.crowding.1 < CROWDING_LASTS { self.crowding.0 } else { Duration::ZERO }
    }

    /// The wait that the latest head could not explain, whatever its cause turns out to be.
    fn unexplained(&self, now: Time) -> Duration {
        let fresh = self.alarmed && now - self.sampled_at < CROWDING_LASTS;
        if fresh { self.trains.latest_wait() } else { Duration::ZERO }
    }
}

fn is_remembered(now: Time, sign: Option<Time>) -> bool {
    sign.is_some_and(|at| now - at < SPARE_FOR)
}

#[cfg(test)]
mod tests {
    use muster_base::ms;

    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + ms(millis)
    }

    #[test]
    fn a_radios_queue_jams_while_it_stands_and_is_remembered_for_a_minute() {
        let uplink = Uplink::default();
        assert_eq!(uplink.pressure(at(1_000)), Pressure::default());
        uplink.device().heard_queue(at(1_000), ms(150));
        let remembered = Pressure { past: Past::Short, filled: true, ..Pressure::default() };
        let wait = Wait { proven: ms(0), likely: ms(150), possible: ms(150) };
        let standing = Pressure { wait, jam: Jam::Sure, shared: true, ..remembered };
        assert_eq!(
            [1_000, 60_999, 61_000].map(|millis| uplink.pressure(at(millis))),
            [standing, remembered, Pressure::default()]
        );
    }

    #[test]
    fn our_own_backlog_jams_until_it_drains_and_is_no_wait_behind_others() {
        let uplink = Uplink::default();
        uplink.device().begin_talk(at(0), Some(1_000_000));
        uplink.device().sent(at(0), 20, 23_500);
        let cap = Cap { rate: 1_000_000, backlog: ms(200), measured: false, busy: false };
        let full =
            Pressure { cap: Some(cap), jam: Jam::Overloaded, thin: true, ..Pressure::default() };
        assert_eq!(uplink.pressure(at(0)), full);
        assert_eq!(
            [100, 150].map(|millis| uplink.pressure(at(millis)).jam),
            [Jam::Sure, Jam::Clear]
        );
        assert_eq!(uplink.last_pressure(), full);
    }
}
