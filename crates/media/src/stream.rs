//! One speaker as a listener hears it: what has been played, and when the next bundle is overdue.

use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, Window, ms};
use muster_membership::ViewNumber;

use crate::frame::PERIOD;
use crate::packet::{ListenerReport, TalkNotice};

/// A bundle is overdue this long after the latest that its like have come.
const MARGIN: Duration = ms(4);
/// Bundles are at first expected to be up to this late, and never later than the second.
const JITTER: [Duration; 2] = [ms(25), ms(120)];
/// A stall is reported so many times, at doubling gaps from this one.
const STALL_REPORTS: u32 = 4;
const FIRST_REPEAT: Duration = ms(70);
/// A speaker that has been silent this long, without saying so, is no longer talking. On a full
/// wireless network it takes the second.
const QUIET: [Duration; 2] = [ms(500), ms(1_800)];
/// The share of frames that has lately come fades by this much with each. Below the second, nobody
/// can follow.
const FADE: f32 = 0.98;
const POOR: f32 = 0.8;
/// No more frames in a row than this count as missed.
const OUTAGE: u32 = 25;
/// Above this share, no more than so many do.
const SOUND: f32 = 0.92;
const LAPSE: u32 = 6;
/// Outages that come closer together than this are hard to listen through.
const ALONE: Duration = ms(2_500);
/// Below this a stream is choked, even if it is prompt.
const CHOKED: f32 = 0.4;

/// Bundles that have waited this long have met a queue.
const LONG_WAIT: Duration = ms(70);
const DRAIN: Duration = ms(300);

/// The frames of one speaker.
pub struct Stream {
    pub device: DeviceId,
    /// What it last said of its talk, and when that began.
    pub talk: TalkNotice,
    pub began: Time,
    /// Whose multicast last brought its frames, if anybody's did.
    pub multicast_by: Option<Incarnation>,
    /// Who passed them on, unless they came from the speaker itself.
    pub passed_by: Option<Incarnation>,
    /// The view of the newest bundle that has opened.
    pub view: ViewNumber,
    pub heard_at: Time,
    pub reported_at: Time,
    played: Window,
    /// The first frame of the last urgent press that was announced.
    announced: Option<u32>,
    /// The newest frame that has come in a bundle, and the soonest that it could have.
    beat: (u32, Time),
    /// How much later than the soonest bundles have lately come.
    jitter: Duration,
    /// When to report a stall, and how often this one has been.
    stall: Option<(Time, u32)>,
    /// When the next bundle is overdue, which the links are told however patient we are.
    lapse: Option<Time>,
    quality: f32,
    /// The same for a person, who is not helped by its recovering between outages.
    share: f32,
    /// When the last outage ended.
    lapsed_at: Option<Time>,
    /// How long the latest bundle waited on its last hop.
    pub wait: Duration,
}

impl Stream {
    pub fn new(device: DeviceId) -> Self {
        let (talk, began, multicast_by, heard_at, reported_at, beat, stall) = Default::default();
        let (played, jitter, quality) = (Window::new(0), JITTER[0], 1.0);
        Self {
            device,
            talk,
            began,
            multicast_by,
            passed_by: None,
            view: ViewNumber::default(),
            heard_at,
            reported_at,
            played,
            announced: None,
            beat,
            jitter,
            stall,
            lapse: None,
            quality,
            share: quality,
            lapsed_at: None,
            wait: Duration::ZERO,
        }
    }

    /// A stream of which we had no right to anything before frame `first`.
    pub fn joined_at(self, first: u32) -> Self {
        Self { beat: (first.saturating_sub(1), self.beat.1), ..self }
    }

    /// Takes a frame, and returns whether it is to be played.
    pub fn play(&mut self, sequence: u32) -> bool {
        let fresh = !self.played.has_seen(sequence.into());
        if fresh {
            self.played.insert(sequence.into());
            for played in [&mut self.quality, &mut self.share] {
                *played = (*played + (1.0 - FADE)).min(1.0);
            }
        }
        fresh
    }

    pub fn has_played(&self, sequence: u32) -> bool {
        self.played.has_seen(sequence.into())
    }

    /// Takes the word of a bundle whose frames up to `newest` have opened, and returns the first
    /// frame of an urgent press that has not been announced.
    pub fn announce(&mut self, newest: u32, talk: TalkNotice) -> Option<u32> {
        let press = talk.urgent.then(|| newest.saturating_sub(talk.lasted));
        let is_new = press > self.announced && !self.played.has_seen(newest.into());
        if is_new {
            self.announced = press;
        }
        press.filter(|_| is_new)
    }

    /// Takes the word of a bundle that `came_at` some time with frames up to `newest`, before those
    /// are played. `patience` is how long we leave it to others to complain. Returns whether it is
    /// the newest bundle.
    pub fn follow(
        &mut self,
        came_at: Time,
        newest: u32,
        talk: TalkNotice,
        patience: Duration,
    ) -> bool {
        let (last, soonest) = self.beat;
        if newest < last || (newest == last && talk.next > 0) {
            return false;
        }
        let goes_on = self.is_talking(came_at);
        let frames = if goes_on { (newest - last).min(100) } else { 0 };
        let spoken = if goes_on { frames } else { (newest - last).min(talk.lasted).min(100) };
        // One outage, as in a split, must not pass for a full wireless network once frames come promptly.
        let spoken = if self.wait > LONG_WAIT { spoken } else { spoken.min(OUTAGE) };
        // Nor may it alone make every listener say that it cannot follow.
        let is_alone = self.lapsed_at.is_none_or(|at| came_at - at > ALONE);
        self.lapsed_at = (spoken > LAPSE).then_some(came_at).or(self.lapsed_at);
        self.share *= FADE.powi(if is_alone { spoken.min(LAPSE) } else { spoken } as i32);
        let spoken = if self.quality > SOUND { spoken.min(LAPSE) } else { spoken };
        self.quality *= FADE.powi(spoken as i32);
        // The soonest drifts later, so that a slower path or clock is followed.
        let expected = soonest + PERIOD * frames + self.jitter / 64;
        let soonest = if goes_on { expected.min(came_at) } else { came_at };
        if talk.next > 0 {
            self.jitter = (self.jitter * 63 / 64).max(came_at - soonest).min(JITTER[1]);
        }
        let next = PERIOD * u32::from(talk.next) * (1 + u32::from(talk.repeats));
        // What is missed behind a queue is still in it, or its sender is letting it drain.
        let patience = if self.wait > LONG_WAIT { patience.max(DRAIN) } else { patience };
        let due_at = (soonest + self.jitter).max(came_at) + next + MARGIN;
        let overdue_at = due_at + patience;
        // On a full wireless network everybody misses everything, and saying so would make it fuller.
        self.stall = (talk.next > 0 && !talk.troubled).then_some((overdue_at, 0));
        self.lapse = self.stall.map(|_| if self.wait > LONG_WAIT { overdue_at } else { due_at });
        // Behind a queue, everybody else would seem to have begun later than we did.
        let ago = PERIOD * talk.lasted + self.wait.max(came_at - soonest);
        self.began = Time::from_micros(came_at.as_micros().saturating_sub(ago.as_micros() as u64));
        (self.beat, self.talk, self.heard_at) = ((newest, soonest), talk, came_at);
        true
    }

    /// Takes frames that were sent again. They stand for the bundle that was overdue.
    pub fn follow_repair(&mut self, now: Time, talk: TalkNotice) {
        self.heard_at = now;
        self.talk.next = self.talk.next.min(talk.next);
        let next = PERIOD * u32::from(talk.next) + self.jitter + MARGIN;
        let stall = self.stall.filter(|_| talk.next > 0);
        self.stall = stall.map(|(at, reports)| (at.max(now + next), reports.min(1)));
        self.lapse = self.stall.map(|_| now + next);
    }

    pub fn is_talking(&self, now: Time) -> bool {
        self.talk.next > 0 && now - self.heard_at < QUIET[usize::from(self.talk.troubled)]
    }

    /// Whether only another bundle could make it matter again.
    pub fn has_ended(&self, now: Time) -> bool {
        now - self.heard_at > QUIET[0] + QUIET[1] && self.stall_due().is_none()
    }

    /// Whether the frame before `sequence` is missing from this talk, and has not been asked for.
    pub fn has_hole_before(&self, sequence: u32, lasted: u32) -> bool {
        lasted > 0
            && !self.talk.troubled
            && !self.played.has_seen(sequence.saturating_sub(1).into())
    }

    /// Whether the present stall has been reported.
    pub fn has_stalled(&self) -> bool {
        self.stall.is_some_and(|(_, reports)| reports > 0)
    }

    pub fn stall_due(&self) -> Option<Time> {
        self.stall.map(|(at, _)| at).into_iter().chain(self.lapse).min()
    }

    /// Whether a bundle has just become overdue, though it may `lag`.
    pub fn poll_lapse(&mut self, now: Time, lag: Duration) -> bool {
        self.lapse.take_if(|at| now >= *at + lag).is_some()
    }

    /// How often this stall has been reported before, if a report is due.
    pub fn poll_stall(&mut self, now: Time, lag: Duration) -> Option<u32> {
        let (_, reports) = self.stall.take_if(|(at, _)| now >= *at + lag)?;
        let again = (now + FIRST_REPEAT * (1 << reports), reports + 1);
        self.stall = Some(again).filter(|(_, reports)| *reports < STALL_REPORTS);
        Some(reports)
    }

    /// Whether its bundles come as through a full queue: late, or hardly at all.
    pub fn is_choked(&self) -> bool {
        self.wait > LONG_WAIT || self.quality < CHOKED
    }

    /// Whether it may be talking unheard, if the wireless network is full.
    pub fn may_talk(&self, now: Time) -> bool {
        self.talk.next > 0 && now - self.heard_at < QUIET[1]
    }

    pub fn is_poor(&self) -> bool {
        self.quality < POOR
    }

    pub fn report(&mut self, now: Time, stalled: bool) -> ListenerReport {
        self.reported_at = now;
        let newest = self.played.next().saturating_sub(1) as u32;
        let lacks = |age: &u32| !self.played.has_seen(newest.saturating_sub(*age).into());
        let missing = (1..u16::BITS).filter(lacks).map(|age| 1 << age).sum();
        ListenerReport { newest, missing, stalled, poor: self.is_poor() || self.share < POOR }
    }
}
