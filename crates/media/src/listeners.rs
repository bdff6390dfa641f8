//! What a speaker has learned of each listener, both as a listener and as a forwarder.

use std::time::Duration;

use muster_link::cache::{FlatMap, warm};
use muster_link::{Incarnation, Time, ms};

/// Scores of lost frames fade by this much with every frame, and so settle at 33 times the loss.
const FADE: f32 = 0.97;
/// A score that one short outage reaches, and a steady loss of 10%, but not the usual 2%.
const TOO_MANY: f32 = 3.0;
/// A listener with this score loses frames on any route, so its forwarder is not to blame.
const HOPELESS: f32 = 12.0;
/// How long a listener that lost too much is served directly: longer than the dead stay unnoticed.
const DETOUR: Duration = ms(1_000);
/// How long a forwarder that lost too much is not used. It doubles with each offence.
const SHUN: Duration = ms(5_000);
const MAX_DOUBLINGS: u32 = 5;

/// Every listener that has reported.
#[derive(Default)]
pub struct Listeners(FlatMap<Incarnation, Listener>);

/// One listener. The default is one that has never reported.
#[derive(Clone, Copy, Default)]
pub struct Listener {
    /// When it last said that our frames arrive.
    pub hearing_at: Option<Time>,
    /// When it was last handed our keys.
    pub handed_at: Option<Time>,
    /// It is served directly until then.
    pub detour_until: Time,
    /// When it last failed as a forwarder.
    pub failed_at: Option<Time>,
    failures: u32,
    /// Forwarded frames that it lately missed.
    missed: f32,
    /// Frames that it lately failed to pass on, for each listener that it serves.
    dropped: f32,
}

impl Listeners {
    pub fn get(&self, peer: &Incarnation) -> Listener {
        self.0.get(peer).copied().unwrap_or_default()
    }

    pub fn entry(&mut self, peer: Incarnation) -> &mut Listener {
        self.0.entry(peer).or_default()
    }

    /// Notes a frame that was lost between us and `listener`, one of the forwarder's `served`.
    pub fn blame(
        &mut self,
        now: Time,
        listener: Incarnation,
        forwarder: Incarnation,
        served: usize,
    ) {
        let listener = self.entry(listener);
        listener.missed += 1.0;
        if listener.missed > TOO_MANY {
            listener.detour_until = now + DETOUR;
        }
        if listener.missed > HOPELESS {
            return;
        }
        let forwarder = self.entry(forwarder);
        forwarder.dropped += 1.0 / served as f32;
        if forwarder.dropped > TOO_MANY {
            let repeats = u32::from(!forwarder.is_shunned(now) && forwarder.failed_at.is_some());
            forwarder.failures = MAX_DOUBLINGS.min(forwarder.failures + repeats);
            (forwarder.failed_at, forwarder.dropped) = (Some(now), 0.0);
        }
    }

    pub fn warm(&self) {
        warm(self.0.as_slice());
    }

    /// Called for every frame.
    pub fn fade(&mut self) {
        // Scores are cut off before they become subnormal, which is slow on some processors.
        let fade = |score: f32| if score > 0.01 { score * FADE } else { 0.0 };
        for (_, listener) in self.0.iter_mut() {
            (listener.missed, listener.dropped) = (fade(listener.missed), fade(listener.dropped));
        }
    }

    /// How many have said since `start` that our frames arrive.
    pub fn hearing_since(&self, start: Time) -> usize {
        self.0.values().filter(|listener| listener.hearing_at >= Some(start)).count()
    }

    pub fn retain(&mut self, wanted: impl Fn(&Incarnation) -> bool) {
        self.0.retain(|peer, _| wanted(peer));
    }
}

impl Listener {
    pub fn is_shunned(&self, now: Time) -> bool {
        self.failed_at.is_some_and(|at| now - at < SHUN * (1 << self.failures))
    }
}
