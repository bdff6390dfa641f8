//! The session's side of ringing: the commands that wait, the tones, and who was missed.

use std::time::Duration;

use muster_node::{
    CallId, Context, Direction, Miss, Name, Ring, RingError, RingId, RingState, Time,
};
use muster_voice::{Microphone, Tone};
use serde::{Deserialize, Serialize};

use super::call::{CallStage, ShownCall};
use super::{Session, Subscriber};
use crate::failure::Failure;
use crate::report::{HowEnded, Report};
use crate::ring_news::{self, MissedRing, RingNews};

const TONE_EVERY: Duration = Duration::from_secs(2);
const MAX_MISSED: usize = 8;

/// What a person does about ringing. A screen names the ring that it showed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dial {
    Ring(Name),
    Answer(Option<RingId>),
    /// Declines a ring, or cancels one that was placed here.
    Decline(Option<RingId>),
    /// Cancels one that was placed here.
    Cancel,
    ClearMissed,
}

#[derive(Default)]
pub struct Rings {
    /// Each command's ring, and whether it has failed if that leads to no call.
    waiters: Vec<(RingId, bool, Subscriber)>,
    /// The call of a ring that is answered, until both are in it.
    connecting: Option<(RingId, CallId)>,
    /// One for each person, newest first.
    missed: Vec<(Time, Ring)>,
    tone_at: Time,
    /// A ring whose page has been closed.
    deserted: Option<RingId>,
}

impl Rings {
    pub fn missed(&self, now: Time) -> Vec<MissedRing> {
        self.missed.iter().filter_map(|(at, ring)| MissedRing::new(ring, now - *at)).collect()
    }

    /// Whether the last news of a ring has yet to be told.
    pub fn is_awaited(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn is_connecting(&self, call: CallId) -> bool {
        self.connecting.is_some_and(|(_, connecting)| connecting == call)
    }

    fn note(&mut self, now: Time, ring: &Ring) {
        let missed = match (&ring.state, ring.direction) {
            (RingState::Missed(miss), Direction::Incoming) => *miss != Miss::Declined,
            (RingState::Answered(_), _) => false,
            _ => return,
        };
        self.missed.retain(|(_, earlier)| earlier.who != ring.who);
        if missed {
            self.missed.insert(0, (now, ring.clone()));
            self.missed.truncate(MAX_MISSED);
        }
    }
}

impl Session {
    /// `sink` gets the news of the ring, until that is over.
    pub(super) fn dial(
        &mut self,
        cx: &mut Context,
        dial: Dial,
        sink: Subscriber,
    ) -> Result<(), Failure> {
        let current = cx.peer.current_ring().map(|ring| (ring.id, ring.direction));
        let (ring, wants_call) = match dial {
            Dial::Answer(Some(shown)) | Dial::Decline(Some(shown))
                if current.is_none_or(|(id, _)| id != shown) =>
            {
                return Err(RingError::NotRinging.into());
            }
            Dial::Ring(name) => (cx.peer.ring(cx.now, name)?, true),
            Dial::Answer(_) => (cx.peer.answer(cx.now)?, true),
            Dial::Cancel if !matches!(current, Some((_, Direction::Outgoing))) => return Ok(()),
            Dial::Decline(_) | Dial::Cancel => (cx.peer.end_ring(cx.now)?, false),
            Dial::ClearMissed => {
                self.rings.missed.clear();
                return Ok(());
            }
        };
        self.rings.deserted = None;
        self.rings.waiters.push((ring, wants_call, sink));
        Ok(())
    }

    /// Keeps the ring that is under way from opening the microphone, unless somebody acts on it again.
    pub fn desert_ring(&mut self, cx: &mut Context) {
        let connecting = self.rings.connecting.map(|(ring, _)| ring);
        self.rings.deserted = connecting.or(cx.peer.current_ring().map(|ring| ring.id));
    }

    pub(super) fn handle_ring(&mut self, cx: &mut Context, ring: Ring) {
        self.next_review = self.next_review.map(|_| cx.now);
        let failure = ring_news::failure(&ring);
        let connecting = self.rings.connecting.take_if(|(id, _)| *id == ring.id);
        match ring.state {
            RingState::Looking => {}
            RingState::Ringing => self.rings.tone_at = cx.now,
            RingState::Connecting(call) => {
                self.calls
                    .insert(call, ShownCall { muted: true, ..ShownCall::new(CallStage::Wanted) });
                self.rings.connecting = Some((ring.id, call));
                // What is said from now on is meant for one person.
                let talk = self.sound.iter().map(|sound| sound.talk());
                talk.filter(|it| it.microphone() == Microphone::Open).for_each(|mut it| it.mute());
            }
            RingState::Answered(call) if self.rings.deserted == Some(ring.id) => {
                self.choose(cx, call);
                self.mute(call);
            }
            RingState::Answered(call) => self.pick_up(cx, call),
            RingState::Missed(_) => {
                if let Some((_, call)) = connecting {
                    self.end(call, HowEnded::Left, None);
                    self.calls.insert(call, ShownCall::new(CallStage::Over));
                }
                if ring.direction == Direction::Outgoing {
                    self.sound.iter().for_each(|sound| sound.sound(Tone::OffAir));
                    if !self.stays_up && !self.calls.values().any(ShownCall::is_shown) {
                        self.failure = failure.clone();
                    }
                }
            }
        }
        self.rings.note(cx.now, &ring);
        let news = Report::Ring(RingNews::new(&ring));
        self.rings.waiters.retain_mut(|(id, wants_call, sink)| {
            if *id == ring.id {
                sink.send(news.clone());
                if let Some(failure) = failure.clone().filter(|_| *wants_call) {
                    sink.send(Report::Error(failure));
                }
            }
            *id != ring.id || !ring.state.is_final()
        });
        self.audience.announce(news);
    }

    /// Both people asked for this call, so it is like a telephone's: the microphone opens. A
    /// sentence on another call stays there while the button is held. An open microphone must move,
    /// or a whole channel would hear what was meant for one person.
    fn pick_up(&mut self, cx: &mut Context, call: CallId) {
        let microphone = self.sound.as_ref().map(|sound| sound.talk().microphone());
        if !matches!(microphone, Some(Microphone::Pressed(_))) {
            // It fails only where there is no sound at all.
            let _ = self.open_microphone(cx, call);
        }
    }

    /// Sounds the ring again when that is due.
    pub(super) fn review_ring(&mut self, cx: &mut Context) {
        let ringing = cx.peer.current_ring().filter(|ring| ring.state == RingState::Ringing);
        let (Some(ring), Some(sound)) = (ringing, &self.sound) else { return };
        if self.rings.tone_at <= cx.now {
            self.rings.tone_at = cx.now + TONE_EVERY;
            sound.sound(match ring.direction {
                Direction::Incoming => Tone::Ring,
                Direction::Outgoing => Tone::RingBack,
            });
        }
    }
}
