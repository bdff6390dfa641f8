//! The session's side of ringing: the commands that wait, the tones, and who was missed.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_node::{
    BranchId, CallId, Context, Direction, Miss, Name, Out, Peer, Ring, RingError, RingId,
    RingState, Time,
};
use muster_voice::{Microphone, Tone};
use serde::{Deserialize, Serialize};

use super::call::{CallStage, ShownCall};
use super::{Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::report::{HowEnded, Report};
use crate::ring_news::{self, RingNews};

const TONE_EVERY: Duration = Duration::from_secs(2);
const CROSSED: &str = "the ring had been answered already, so you are in the call, and muted";

/// What a person does about ringing. A screen names the ring that it showed.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Dial {
    Ring(#[cfg_attr(feature = "typescript", ts(as = "String"))] Name),
    Answer(#[cfg_attr(feature = "typescript", ts(as = "Option<u32>"))] Option<RingId>),
    /// Declines a ring, or cancels one that was placed here.
    Decline(#[cfg_attr(feature = "typescript", ts(as = "Option<u32>"))] Option<RingId>),
    /// Cancels one that was placed here.
    Cancel,
    ClearMissed,
}

#[derive(Default)]
pub struct Rings {
    /// Each command's ring, and whether it has failed if that leads to no call.
    waiters: Vec<(RingId, bool, Subscriber)>,
    /// The call of a ring that is answered, until both are in it.
    connecting: Option<(RingId, BranchId)>,
    /// The last ring that was answered, and its call.
    answered: Option<(RingId, CallId)>,
    tone_at: Time,
    /// A ring whose page has been closed.
    deserted: Option<RingId>,
    /// The callsign and name of each revoked card that a call has listed. A notice has no name.
    revoked: BTreeSet<(Name, Name)>,
}

impl Rings {
    /// Whether the last news of a ring has yet to be told.
    pub fn is_awaited(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn is_connecting(&self, branch_id: BranchId) -> bool {
        self.connecting.is_some_and(|(_, connecting)| connecting == branch_id)
    }

    fn note_revoked(&mut self, peer: &Peer) {
        for view in peer.newest_views() {
            let seated = view.seats.iter().map(|seat| (&seat.device, &seat.name));
            let listed = seated.chain(view.absent.iter().map(|gone| (&gone.device, &gone.name)));
            self.revoked.extend(listed.filter_map(|(device, name)| {
                peer.out(device).filter(|why| *why != Out::Lapsed)?;
                Some((peer.plan().callsign_of(device)?.clone(), name.clone()))
            }));
        }
    }

    /// The callsign of a revoked card that `typed` fits.
    fn find_revoked<'a>(&'a self, peer: &'a Peer, typed: &Name) -> Option<&'a Name> {
        let typed = Name::plain(typed.as_str());
        let fits = |(callsign, name): &&(Name, Name)| {
            let title = Name::plain(&format!("{name} {callsign}"));
            typed.split(' ').all(|word| title.split(' ').any(|own| own == word))
        };
        let subjects = peer.plan().deeds().filter_map(|deed| deed.act.subject());
        let out = subjects
            .filter(|it| peer.out(&it.device).is_some_and(|why| why != Out::Lapsed))
            .map(|it| &it.callsign);
        let mut callsigns = peer.notices().iter().map(|notice| &notice.callsign).chain(out);
        let exact = callsigns.find(|callsign| Name::plain(callsign.as_str()) == typed);
        exact.or_else(|| self.revoked.iter().find(fits).map(|(callsign, _)| callsign))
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
        // A cancel can cross the answer, which has opened the microphone.
        if let Some((answered, call_id)) = self.rings.answered
            && matches!(dial, Dial::Decline(Some(shown)) if shown == answered)
        {
            self.call_of(call_id).into_iter().for_each(|id| self.mute(id));
            return Err(Reason::NotPossible.because(CROSSED));
        }
        let (ring, wants_call) = match dial {
            Dial::Answer(Some(shown)) | Dial::Decline(Some(shown))
                if current.is_none_or(|(id, _)| id != shown) =>
            {
                return Err(RingError::NotRinging.into());
            }
            Dial::Ring(name) => {
                self.refuse_if_out(cx)?;
                // Missed rings outlast a restart, and the peer's memory of callers does not.
                let missed = self.standby.desk.missed(self.moment(cx)).into_iter();
                missed.flat_map(|it| it.callsign.parse()).for_each(|it| cx.peer.know_callsign(it));
                (cx.peer.ring(cx.now, name)?, true)
            }
            Dial::Answer(_) => (cx.peer.answer(cx.now)?, true),
            Dial::Cancel if !matches!(current, Some((_, Direction::Outgoing))) => return Ok(()),
            Dial::Decline(_) | Dial::Cancel => (cx.peer.end_ring(cx.now)?, false),
            Dial::ClearMissed => {
                self.standby.desk.clear_missed();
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
        let (mut news, moment) = (RingNews::new(&ring), self.moment(cx));
        if matches!(ring.state, RingState::Missed(Miss::Unreachable { .. })) {
            let revoked = self.rings.find_revoked(cx.peer, &ring.name);
            revoked.iter().for_each(|it| news.blame_revocation(it));
        }
        let failure = ring_news::reason(&ring).map(|reason| reason.because(&news.message));
        // The other person's answer must not end a call for help.
        let keeps_microphone = self.is_urgent() && ring.direction == Direction::Outgoing;
        let connecting = self.rings.connecting.take_if(|(id, _)| *id == ring.id);
        if let RingState::Answered(branch_id) = ring.state {
            self.rings.answered = Some((ring.id, branch_id.call_id()));
        }
        match ring.state {
            RingState::Looking => {}
            // Nobody can answer here. If this fails, the ring is over already.
            RingState::Ringing if self.has_radio() => _ = cx.peer.end_ring(cx.now),
            RingState::Ringing => {
                self.rings.tone_at = cx.now;
                let caller = ring.who.iter().filter(|_| ring.direction == Direction::Incoming);
                caller.for_each(|who| self.standby.desk.note_caller(moment, who));
            }
            RingState::Connecting(branch_id) => {
                let new = ShownCall::new(branch_id, CallStage::Wanted);
                self.calls.insert(ShownCall { muted: true, was_connected: true, ..new });
                self.rings.connecting = Some((ring.id, branch_id));
                // What is said from now on is meant for one person.
                let talk =
                    self.sound.iter().filter(|_| !keeps_microphone).map(|sound| sound.talk());
                talk.filter(|it| it.microphone() == Microphone::Open).for_each(|mut it| it.mute());
            }
            RingState::Answered(_) if self.is_urgent() => {}
            RingState::Answered(branch_id) if self.rings.deserted == Some(ring.id) => {
                self.choose(cx, branch_id);
                self.mute(branch_id);
            }
            RingState::Answered(branch_id) => self.pick_up(cx, branch_id),
            RingState::Missed(_) => {
                if let Some((_, branch_id)) = connecting {
                    self.end(branch_id, HowEnded::Left, None);
                    self.calls.insert(ShownCall::new(branch_id, CallStage::Over));
                }
                if ring.direction == Direction::Outgoing {
                    self.sound.iter().for_each(|sound| sound.sound(Tone::OffAir));
                    if !self.stays_up && !self.calls.values().any(ShownCall::is_shown) {
                        self.failure = failure.clone();
                    }
                }
            }
        }
        let has_rung = !matches!(ring.state, RingState::Missed(Miss::Ambiguous(_)));
        if let Some(who) = ring.who.as_ref().filter(|_| ring.state.is_final() && has_rung) {
            let is_missed = news.is_miss() && !news.is_failure() && !news.is_own_doing();
            self.standby.desk.note_ring(moment, who, is_missed);
        }
        let news = Report::Ring(news);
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
    fn pick_up(&mut self, cx: &mut Context, branch_id: BranchId) {
        let microphone = self.sound.as_ref().map(|sound| sound.talk().microphone());
        if !matches!(microphone, Some(Microphone::Pressed(_))) {
            // It fails only where there is no sound at all.
            let _ = self.open_microphone(cx, branch_id);
        }
    }

    /// Sounds the ring again when that is due.
    pub(super) fn review_ring(&mut self, cx: &mut Context) {
        self.rings.note_revoked(cx.peer);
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
