//! One speaker as a listener hears it: what has been played, and when to tell the speaker.

use std::time::Duration;

use muster_link::{DeviceId, Time, Window, ms};

use crate::flood::Lag;
use crate::frame::PERIOD;
use crate::packet::Report;

/// A silence that bundling and jitter don't explain. It is reported, with doubling pauses.
const STALL: Duration = ms(60);
const FIRST_REPEAT: Duration = ms(40);
const STALL_REPORTS: u32 = 4;
/// A speaker that has been silent this long is no longer talking.
const QUIET: Duration = ms(200);
/// How long a forwarded frame is awaited after a later one has come directly.
const OVERTAKE: Duration = ms(30);
/// How far a forwarded frame may be ahead of the speaker's own clock.
const MAX_LEAD: u32 = 50;

/// The frames of one speaker.
pub struct Stream {
    pub device: DeviceId,
    played: Window,
    played_at: Option<Time>,
    /// The newest frame that came from the speaker itself, and when.
    anchor: Option<(u32, Time)>,
    forwarded: bool,
    /// A missing frame, and when to give up waiting for it.
    hole: Option<(u32, Time)>,
    lag: Lag,
    reported_at: Time,
    /// How often the present silence has been reported.
    stalls: u32,
}

/// What a played frame calls for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Feedback {
    Nothing,
    /// A report, when convenient.
    Routine,
    /// A report now: the speaker waits to hear that we hear it, or frames are late or missing.
    Urgent,
}

impl Stream {
    pub fn new(device: DeviceId) -> Self {
        let (played_at, anchor, forwarded, hole, lag, reported_at) = Default::default();
        Self {
            device,
            played: Window::new(0),
            played_at,
            anchor,
            forwarded,
            hole,
            lag,
            reported_at,
            stalls: 0,
        }
    }

    /// Takes a frame that `came_at` some time, or returns `None` if it must not be played.
    pub fn play(
        &mut self,
        now: Time,
        came_at: Time,
        sequence: u32,
        direct: bool,
        report_every: Duration,
    ) -> Option<Feedback> {
        let previous = self.anchor;
        if !self.believes(came_at, sequence, direct) {
            // It may be the anchor that is wrong, and complaints bring a direct frame.
            self.stalls = self.stalls.min(STALL_REPORTS - 1);
            return None;
        }
        if self.played.has_seen(sequence.into()) {
            return None;
        }
        let skipped = sequence.saturating_sub(self.newest()).saturating_sub(1);
        let resumes = !self.is_talking(now);
        self.played.insert(sequence.into());
        // The lone losses of a mesh are not worth mending.
        if !resumes && (skipped > 1 || (skipped == 1 && (self.forwarded || !direct))) {
            self.hole = Some((sequence - 1, if direct { now + OVERTAKE } else { now }));
        }
        if sequence == self.newest() {
            self.forwarded = !direct;
        }
        (self.played_at, self.stalls) = (Some(now), 0);
        let was_slowing = self.lag.is_growing();
        self.lag = match previous {
            Some((before, at)) if direct && !resumes && sequence > before => {
                self.lag.after(sequence - before, came_at - at)
            }
            _ => Lag::default(),
        };
        let news = resumes || (self.lag.is_growing() && !was_slowing);
        let hole = self.hole.take_if(|(_, due)| *due <= now);
        Some(if news || hole.is_some_and(|(missing, _)| !self.played.has_seen(missing.into())) {
            Feedback::Urgent
        } else if now - self.reported_at >= report_every {
            Feedback::Routine
        } else {
            Feedback::Nothing
        })
    }

    /// A forwarder that has been removed without our knowledge could forge a frame far in the
    /// future, and so mute the speaker. Sequence numbers count time, which bounds the honest ones.
    fn believes(&mut self, now: Time, sequence: u32, direct: bool) -> bool {
        if !direct {
            return self.anchor.is_none_or(|(anchor, at)| {
                let elapsed = (now - at).as_millis() / PERIOD.as_millis();
                u128::from(sequence.saturating_sub(anchor)) <= elapsed + u128::from(MAX_LEAD)
            });
        }
        if self.anchor.is_none() && u64::from(sequence) + Window::REACH < self.played.next() {
            self.played = Window::new(0);
        }
        self.anchor = self.anchor.max(Some((sequence, now)));
        true
    }

    /// Whether the newest frame came through a forwarder.
    pub fn is_forwarded(&self) -> bool {
        self.forwarded
    }

    pub fn is_talking(&self, now: Time) -> bool {
        self.played_at.is_some_and(|at| now - at < QUIET)
    }

    /// When the present silence is next to be reported.
    pub fn stall_due(&self) -> Option<Time> {
        let played_at = self.played_at.filter(|_| self.stalls < STALL_REPORTS)?;
        Some(match self.stalls {
            0 => played_at + STALL,
            stalls => self.reported_at + FIRST_REPEAT * (1 << (stalls - 1)),
        })
    }

    pub fn report(&mut self, now: Time, stalled: bool) -> Report {
        self.reported_at = now;
        self.stalls += u32::from(stalled);
        let newest = self.newest();
        let lacks = |age: &u32| !self.played.has_seen(newest.saturating_sub(*age).into());
        let missing = (1..u16::BITS).filter(lacks).map(|age| 1 << age).sum();
        Report { newest, missing, stalled, slowing: self.lag.is_growing() }
    }

    fn newest(&self) -> u32 {
        self.played.next().saturating_sub(1) as u32
    }
}
