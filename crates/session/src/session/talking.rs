//! Which calls get this peer's sound.

use std::time::Duration;

use muster_node::{BranchId, CallId, CallStatus, Context, Frame, Phase, SpeakError, Time};
use muster_voice::{Microphone, Tone};

use super::audience::Until;
use super::call::{CallStage, ShownCall};
use super::{Audio, Session};
use crate::failure::{Failure, Reason};
use crate::report::Report;

const SYNTHETIC_FRAME: usize = 80;
/// How long `muster talk` lasts, as a radio's transmission does: its switch or script may be stuck.
pub const TALK_LIMIT: Duration = Duration::from_secs(180);
pub const ONE_CALL: &str = "this gateway serves one call: stop it, and start it on the other";

impl Session {
    /// Makes `id` the call that the button talks on. A file or synthetic audio starts at once.
    pub fn choose(&mut self, cx: &mut Context, id: BranchId) {
        self.next_review = self.next_review.map(|_| cx.now);
        if self.is_kept_off_the_radio(id) {
            return;
        }
        if let Some(call) = self.calls.get_mut(&id) {
            (call.muted, call.is_unasked) = (false, false);
            // A spare call cannot be selected, so the microphone would open on another.
            if call.stage == CallStage::Spare {
                call.stage = CallStage::Wanted;
            }
        }
        self.update_sound(&cx.peer.status(cx.now));
        self.sound.iter().for_each(|sound| sound.talk().select(id));
        self.note_choice(id);
    }

    /// Has the button talk on `id` too, or no longer.
    pub fn choose_also(&mut self, cx: &mut Context, id: BranchId, is_on: bool) {
        self.next_review = self.next_review.map(|_| cx.now);
        self.sound.iter().for_each(|sound| sound.talk().set_also(id, is_on));
    }

    pub(super) fn open_microphone(
        &mut self,
        cx: &mut Context,
        id: BranchId,
    ) -> Result<(), Failure> {
        if self.audio == Audio::None {
            return Err(Reason::NotPossible.because("this peer was started with --audio none"));
        }
        if self.is_kept_off_the_radio(id) {
            return Err(Reason::NotPossible.because(ONE_CALL));
        }
        self.review_talk(cx);
        self.choose(cx, id);
        // A command or an urgent press names one call, and is for no other.
        for mut talk in self.sound.iter().map(|sound| sound.talk()) {
            talk.also().to_vec().into_iter().for_each(|other| talk.set_also(other, false));
            talk.open(cx.now);
        }
        self.begin_press(cx, id, cx.now);
        Ok(())
    }

    pub(super) fn mute(&mut self, id: BranchId) {
        self.calls.change(id, |call| call.muted = true);
        for mut talk in self.sound.iter().map(|sound| sound.talk()) {
            if talk.selected() == Some(id) {
                talk.mute();
            }
            talk.set_also(id, false);
        }
    }

    /// Ends a `talk` or an urgent press. A gateway has no button to be heard again by, so it goes on.
    pub(super) fn end_talk(&mut self, id: BranchId) {
        if self.is_gateway() {
            self.calls.change(id, |call| call.urgent_until = None);
            self.audience.dismiss(id, |it| matches!(it, Until::Muted(_)));
        } else {
            self.mute(id);
        }
    }

    pub(super) fn is_gateway(&self) -> bool {
        self.sound.as_ref().is_some_and(|it| it.talk().microphone() == Microphone::Unattended)
    }

    pub(super) fn has_radio(&self) -> bool {
        self.sound.as_ref().is_some_and(|sound| sound.has_radio())
    }

    /// Whether it is a saved call of a radio gateway that was started on another.
    fn is_kept_off_the_radio(&self, id: BranchId) -> bool {
        self.has_radio() && self.calls.get(&id).is_some_and(|call| call.is_unasked)
    }

    pub(super) fn update_sound(&self, statuses: &[CallStatus]) {
        let Some(sound) = &self.sound else { return };
        let call = |status| {
            let call = self.shown(status).filter(|call| !(call.muted && call.is_waiting()))?;
            Some((status, call.muted))
        };
        let calls = Vec::from_iter(statuses.iter().filter_map(call));
        // A file has no button to hold it back, so it is offered no muted call.
        let mut talk = sound.talk();
        let has_button = talk.microphone() != Microphone::Unattended;
        let offered = calls.iter().filter(|(_, muted)| !muted || has_button);
        offered
            .clone()
            .filter(|(_, muted)| *muted)
            .for_each(|(status, _)| talk.add(status.branch_id));
        talk.set_calls(&Vec::from_iter(offered.map(|(status, _)| status.branch_id)));
        let has_company = calls.iter().any(|(status, _)| {
            Some(status.branch_id) == talk.selected()
                && matches!(status.phase, Phase::Live | Phase::CutOff)
                && status.view.as_ref().is_some_and(|view| view.seats.len() > 1)
        });
        sound.handle_calls(!calls.is_empty() || self.is_sounding_an_order(), has_company);
        // No screen would show that the microphone is open there.
        if statuses.iter().any(|it| Some(it.branch_id) == talk.selected() && self.is_hidden(it)) {
            talk.mute();
        }
        statuses
            .iter()
            .filter(|it| self.is_hidden(it))
            .for_each(|it| talk.set_also(it.branch_id, false));
    }

    /// A screen's button has gone down, at `since`.
    pub fn press(&mut self, cx: &mut Context, id: BranchId, since: Time) {
        let also = self.sound.as_ref().map(|sound| sound.talk().also().to_vec());
        also.into_iter().flatten().chain([id]).for_each(|id| self.begin_press(cx, id, since));
        self.update_sound(&cx.peer.status(cx.now));
    }

    fn begin_press(&mut self, cx: &mut Context, id: BranchId, since: Time) {
        cx.peer.press(cx.now, id, since);
        self.next_review = self.next_review.map(|_| cx.now);
        if !self.is_gateway() {
            self.calls.change(id, |call| call.watch.handle_press(since));
        }
    }

    /// Closes a microphone that no `talk` still holds open, and lets go of each whose microphone has been closed.
    pub(super) fn review_talk(&mut self, cx: &Context) {
        let talks = self.audience.talks();
        for id in self.branches(talks.keys().copied().collect()) {
            let limits = &talks[&id.call_id()];
            if limits.iter().all(|it| it.is_some_and(|at| cx.now >= at)) {
                self.end_talk(id);
                let sound = self.sound.iter().filter(|_| !limits.is_empty());
                sound.for_each(|sound| sound.sound(Tone::Unheard));
            }
            if self.review_urgent(cx, id) {
                self.sound.iter().for_each(|sound| sound.clone().carry_urgent());
            }
            if !self.is_live(id) {
                self.audience.tell(id, Report::Microphone { open: false, call: id.to_string() });
            }
        }
    }

    pub(super) fn is_live(&self, id: BranchId) -> bool {
        self.calls.get(&id).is_some_and(|call| call.is_shown() && !call.muted)
            && self.sound.as_ref().is_none_or(|sound| sound.talk().target() == Some(id))
    }

    pub fn speak(&mut self, cx: &mut Context, id: BranchId, frame: &Frame, began: Time) {
        let urgent = self.review_urgent(cx, id);
        cx.peer.set_urgent(id, urgent);
        self.sound
            .iter()
            .for_each(|sound| sound.step(frame.sequence, cx.peer.bitrate_level(cx.now, id)));
        let spoken = cx.peer.speak(cx.now, id, frame, began);
        let is_on_air =
            self.calls.get(&id).is_some_and(|call| call.view.is_some() && !call.branch.held);
        self.keep_own_frame(cx, id, frame, is_on_air);
        if let Err(SpeakError::Stale(stale)) = spoken {
            self.sound.iter().for_each(|sound| sound.cut(stale.first));
        } else if spoken.is_ok() && is_on_air {
            self.log_frame(cx, (id, id), self.device, frame);
            if urgent {
                self.handle_urgent_sent(cx, id);
            }
        }
    }

    pub(super) fn speak_synthetic(&mut self, cx: &mut Context) {
        while let Some(beat) = &mut self.metronome
            && let Some(sequence) = beat.tick(cx.now)
        {
            let began = beat.began();
            let frame = Frame { sequence, payload: vec![sequence as u8; SYNTHETIC_FRAME] };
            let open = self.calls.iter().filter(|(_, call)| call.is_shown() && !call.muted);
            for id in Vec::from_iter(open.map(|(id, _)| *id)) {
                self.speak(cx, id, &frame, began);
            }
        }
    }

    /// The person's branch of each of these calls.
    fn branches(&self, calls: Vec<CallId>) -> Vec<BranchId> {
        calls.into_iter().filter_map(|call_id| self.call_of(call_id)).collect()
    }

    fn shown(&self, status: &CallStatus) -> Option<&ShownCall> {
        self.calls.get(&status.branch_id).filter(|call| call.is_shown())
    }
}
