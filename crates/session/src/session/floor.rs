//! Being held back on a full network, and the urgent press that gets through one.

use std::time::Duration;

use muster_node::{BranchId, Context, DeviceId};
use muster_voice::Tone;

use super::Session;
use crate::names::label;
use crate::org::Vetting;
use crate::report::Report;

/// The longest that an urgent press lasts, and how long listeners see its speaker marked.
pub const URGENT_LIMIT: Duration = Duration::from_secs(30);

impl Session {
    pub(super) fn handle_held(&mut self, id: BranchId, held: bool) {
        let Some(call) = self.calls.get_mut(&id).filter(|call| call.is_shown()) else { return };
        call.branch.held = held;
        self.audience.tell(id, Report::Held { held, call: id.to_string() });
    }

    /// Makes urgent what the open microphone sends. A second press does not prolong the first.
    pub(super) fn press_urgent(&mut self, cx: &mut Context, id: BranchId) {
        let Some(call) = self.calls.get_mut(&id).filter(|it| it.urgent_until.is_none()) else {
            return;
        };
        (call.urgent_until, call.is_urgent_unsent) = (Some(cx.now + URGENT_LIMIT), true);
        // No frame may have come since the last press, to end it.
        cx.peer.set_urgent(id, false);
        // It fails only if the call has just ended.
        if let Some((_, alert)) = self.raise_alert(cx, id, (true, None)).iter().flatten().next() {
            self.log_own_press(cx, id, alert);
        }
    }

    /// Whether this peer's own urgent press is under way.
    pub fn is_urgent(&self) -> bool {
        self.calls.iter().any(|(id, call)| call.urgent_until.is_some() && self.is_live(*id))
    }

    /// A frame of this peer's urgent press has gone out. Only now is there a press to tell of.
    pub(super) fn handle_urgent_sent(&mut self, cx: &mut Context, id: BranchId) {
        if self.calls.get_mut(&id).is_some_and(|call| std::mem::take(&mut call.is_urgent_unsent)) {
            self.sound.iter().for_each(|sound| sound.sound(Tone::Urgent));
            self.report_urgent(cx, id, self.device);
        }
    }

    /// Ends a press whose microphone has closed or whose time is up, and says if one goes on.
    pub(super) fn review_urgent(&mut self, cx: &Context, id: BranchId) -> bool {
        let Some(until) = self.calls.get(&id).and_then(|call| call.urgent_until) else {
            return false;
        };
        if cx.now >= until {
            self.end_talk(id);
            self.sound.iter().for_each(|sound| sound.sound(Tone::Unheard));
        }
        let live = cx.now < until && self.is_live(id);
        self.calls.change(id, |call| call.urgent_until = live.then_some(until));
        live
    }

    pub(super) fn handle_urgent(
        &mut self,
        cx: &mut Context,
        id: BranchId,
        speaker: DeviceId,
        first: u32,
    ) {
        let Some((_, cited)) = self.cite(cx, id, speaker) else {
            // Frames are played before the first view is saved.
            return self
                .calls
                .get_mut(&id)
                .into_iter()
                .for_each(|call| _ = call.early_presses.insert(speaker, first));
        };
        let call = self.calls.get_mut(&id).filter(|call| call.is_shown());
        if call.is_some_and(|call| call.speakers.mark_urgent(cx.now, speaker, first, cited)) {
            self.raise_alarm(cx, id, speaker, Some(first));
        }
    }

    /// Tells of the presses that came before any view could name their speakers.
    pub(super) fn review_presses(&mut self, cx: &mut Context, id: BranchId) {
        let early = self.calls.get_mut(&id).map(|call| std::mem::take(&mut call.early_presses));
        for (speaker, first) in early.into_iter().flatten() {
            self.handle_urgent(cx, id, speaker, first);
        }
    }

    /// Somebody else has begun an urgent press, with the frame `first` if that tells it from their last.
    pub(super) fn raise_alarm(
        &mut self,
        cx: &mut Context,
        id: BranchId,
        speaker: DeviceId,
        first: Option<u32>,
    ) {
        if self.calls.get(&id).is_some_and(|call| call.is_played()) {
            self.sound_siren(cx.now);
        }
        if self.calls.view_of(id, &speaker).is_some() && !self.has_logged_press(cx.now, id, speaker)
        {
            let seated_in = self.logged_call(cx, id, speaker);
            self.log.iter_mut().for_each(|log| {
                log.handle_urgent(seated_in, speaker, cx.peer.voice_of(id, &speaker).zip(first))
            });
        }
        self.report_urgent(cx, id, speaker);
    }

    fn report_urgent(&mut self, cx: &mut Context, id: BranchId, speaker: DeviceId) {
        let Some((name, subject)) = self.cite(cx, id, speaker) else { return };
        let (device, call) = (speaker.to_string(), id.to_string());
        self.audience.tell(id, Report::Urgent { name, device, subject, late: false, call });
    }

    /// A speaker's label, and its name for a sentence.
    fn cite(&self, cx: &Context, id: BranchId, speaker: DeviceId) -> Option<(String, String)> {
        let view = self.calls.view_of(id, &speaker)?;
        let name = label(view, &speaker);
        let cited = Vetting::new(cx.peer, view.branch_id()).cite(&name, &speaker.to_string());
        Some((name, cited))
    }
}
