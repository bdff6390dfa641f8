//! What a speaker has learned of each listener, both as a listener and as a forwarder.

use std::time::Duration;

use litemap::LiteMap;
use muster_base::{Incarnation, Time, ms};
use muster_net::Health;

/// A forwarder's word may take this much longer than a round trip.
const PASSING: Duration = ms(120);
/// One that gives none is tried again after this long.
const SHUN: Duration = ms(2_500);
/// A listener repeats its word of one stall within this time.
const SAME_STALL: Duration = ms(110);
/// Or within this, if repairs come between.
const MENDED_STALL: Duration = ms(300);
/// So many stalls, of one listener in a row or of several at once, cast doubt on our multicast.
/// It takes one more if there was another this long before, since the wireless network then loses some anyway,
/// and one fewer where bundles are repeated, since a stall is then two losses.
const TELLING_STALLS: usize = 2;
const LOSSY: std::ops::Range<Duration> = MENDED_STALL..ms(3_000);
/// How long a listener that cannot follow counts as such. It says so again sooner.
const POOR_FOR: Duration = ms(2_500);
/// How often a doubtful listener that answers is asked again, and how long its answer holds.
const HELLO_EVERY: Duration = ms(300);
const ANSWER_HOLDS: Duration = ms(1_000);
/// One that does not answer is asked at doubling gaps, between these.
const HELLO_GAPS: [Duration; 2] = [ms(80), ms(2_560)];
/// So many who are silent are asked at once. Then each seat, of at least the second, has one turn in the longest gap.
const IN_TURN: (u32, usize) = (3, 32);

/// Every listener of whom anything is known.
#[derive(Default)]
pub struct Listeners {
    all: LiteMap<Incarnation, Listener>,
    /// Whether our last multicast repeated the one before, on a wireless network with room.
    pub repeats: bool,
    /// When the silent will have earned all the turns that they have had.
    turn_at: Time,
    /// When one in doubt last answered after a silence.
    back_at: Option<Time>,
}

/// One listener.
#[derive(Clone, Copy, Default)]
pub struct Listener {
    /// When it last reported.
    pub reported_at: Option<Time>,
    /// When it last said that a bundle is overdue.
    stalled_at: Option<Time>,
    /// How often in a row.
    stalls: u8,
    /// The newest frame that it had, if its last report was of a stall.
    pub stuck_on: Option<u32>,
    /// When it last said that it cannot follow us.
    pub poor_at: Option<Time>,
    /// When it was last found to owe a receipt, if it has given none since.
    pub silent_at: Option<Time>,
    /// When it was last handed our keys.
    pub handed_at: Option<Time>,
    /// When it was asked to forward, if it has not said since that it does.
    pub unconfirmed_at: Option<Time>,
    /// Whether it has said that it could bring a talk to the whole call.
    pub has_room: bool,
    /// If we doubt that it listens: since when, and when it is next asked.
    pub doubt: Option<(Time, Time)>,
    pub asked_at: Option<Time>,
}

impl Listeners {
    pub fn get(&self, peer: &Incarnation) -> Listener {
        self.all.get(peer).copied().unwrap_or_default()
    }

    pub fn entry(&mut self, peer: Incarnation) -> &mut Listener {
        self.all.entry(peer).or_default()
    }

    pub fn trust(&mut self, peer: &Incarnation) {
        self.all.get_mut(peer).into_iter().for_each(|listener| listener.doubt = None);
    }

    /// Notes a report from `peer`.
    pub fn hear_from(&mut self, now: Time, peer: Incarnation) -> &mut Listener {
        let listener = self.all.entry(peer).or_default();
        if listener.doubt.is_some() && !listener.has_answered(now) {
            self.back_at = Some(now);
        }
        listener.reported_at = Some(now);
        listener
    }

    /// Whether one more of the silent may be asked now, in a call of so many `members`.
    pub fn take_turn(&mut self, now: Time, members: usize) -> bool {
        let pace = HELLO_GAPS[1] / members.max(IN_TURN.1) as u32;
        let is_due = self.turn_at - now <= pace * (IN_TURN.0 - 1);
        if is_due {
            self.turn_at = self.turn_at.max(now) + pace;
        }
        is_due || self.back_at.is_some_and(|at| now - at < HELLO_EVERY)
    }

    /// Notes that `peer` misses a bundle. Returns whether that is more than chance explains.
    pub fn note_stall(&mut self, now: Time, peer: Incarnation) -> bool {
        let together = |it: &&Listener| it.stalled_at.is_some_and(|at| now - at < SAME_STALL / 3);
        let others = self.all.values().filter(together).count();
        let earlier = |it: &Listener| it.stalled_at.is_some_and(|at| LOSSY.contains(&(now - at)));
        let is_lossy = self.all.values().any(earlier);
        let telling = TELLING_STALLS + usize::from(is_lossy) - usize::from(self.repeats);
        let listener = self.entry(peer);
        let again = listener.stalled_at.replace(now).is_some_and(|at| now - at < MENDED_STALL);
        listener.stalls = if again { listener.stalls.saturating_add(1) } else { 1 };
        others + usize::from(listener.stalls) >= telling
    }

    /// How many have lately missed a bundle.
    pub fn stalled(&self, now: Time) -> usize {
        self.all
            .values()
            .filter(|it| it.stalled_at.is_some_and(|at| now - at < 2 * SAME_STALL))
            .count()
    }

    /// How many cannot follow us.
    pub fn poor(&self, now: Time) -> usize {
        self.all.values().filter(|it| it.is_poor(now)).count()
    }

    /// A new talk begins, and all who are in doubt must be asked at once.
    pub fn begin(&mut self, now: Time) {
        for (_, listener) in self.all.iter_mut() {
            listener.doubt = listener.doubt.map(|(since, _)| (since, now));
        }
    }

    pub fn retain(&mut self, wanted: impl Fn(&Incarnation) -> bool) {
        self.all.retain(|peer, _| wanted(peer));
    }
}

impl Listener {
    pub fn has_failed(&self, now: Time, round_trip: Duration) -> bool {
        self.unconfirmed_at.is_some_and(|at| (round_trip + PASSING..SHUN).contains(&(now - at)))
    }

    pub fn is_late(&self, now: Time, round_trip: Duration) -> bool {
        self.unconfirmed_at.is_some_and(|at| (round_trip + PASSING / 2..SHUN).contains(&(now - at)))
    }

    /// Notes that it is asked to forward.
    pub fn ask_to_pass(&mut self, now: Time) {
        self.unconfirmed_at = self.unconfirmed_at.filter(|at| now - *at < SHUN).or(Some(now));
    }

    /// Whether it has missed a bundle so lately that its forwarder may not reach it.
    pub fn has_stalled(&self, now: Time) -> bool {
        self.stalled_at.is_some_and(|at| now - at < SHUN)
    }

    pub fn is_poor(&self, now: Time) -> bool {
        self.poor_at.is_some_and(|at| now - at < POOR_FOR)
    }

    /// Whether it has failed to give a receipt, and its own `link` has not been seen to work lately either.
    pub fn is_silent(&self, link: &Health) -> bool {
        self.silent_at.is_some_and(|at| link.in_touch_at.is_none_or(|it| it + ANSWER_HOLDS < at))
    }

    pub fn has_answered(&self, now: Time) -> bool {
        self.reported_at.is_some_and(|at| now - at < ANSWER_HOLDS)
    }

    /// Whether it has given no answer since it came into doubt.
    pub fn has_never_answered(&self) -> bool {
        self.reported_at < self.doubt.map(|(since, _)| since)
    }

    /// Doubts it, in a talk that began at `began`. Gives whether it is due to be asked, and whether it gets
    /// frames. One who was being served has `grace` to answer, and so notices nothing.
    pub fn doubt(&mut self, now: Time, began: Time, grace: Duration) -> (bool, bool) {
        let (since, ask_at) = *self.doubt.get_or_insert((now, now));
        (now >= ask_at, self.has_answered(now) || (since > began && now - since < grace))
    }

    /// Notes that it is asked whether it listens.
    pub fn ask(&mut self, now: Time, began: Time) {
        let answered = self.has_answered(now);
        self.asked_at = Some(now);
        if let Some((since, ask_at)) = &mut self.doubt {
            let gap = (now - began.max(*since)).clamp(HELLO_GAPS[0], HELLO_GAPS[1]);
            *ask_at = now + if answered { HELLO_EVERY } else { gap };
        }
    }
}
