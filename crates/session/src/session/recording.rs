//! Logging each frame that is heard or sent, and recording it where its row will point.

use muster_node::{BranchId, Context, DeviceId, Frame};
use muster_voice::Reel;

use super::Session;
use crate::names::{label, tag};
use crate::ports::Label;

impl Session {
    /// Takes a frame of call `id`, whose speaker is `seated_in` that or a relative.
    pub(super) fn log_frame(
        &mut self,
        cx: &Context,
        (id, seated_in): (BranchId, BranchId),
        speaker: DeviceId,
        frame: &Frame,
    ) {
        let recorder = self.sound.as_ref().filter(|sound| sound.records());
        let view = recorder.and_then(|_| self.calls.view_of(id, &speaker).cloned());
        let (Some(call), Some(log)) = (self.calls.get(&id), &mut self.log) else { return };
        let (talker, voice) = ((seated_in, speaker), || cx.peer.voice_of(id, &speaker));
        let Some(recorder) = recorder.filter(|_| call.is_played() && Reel::takes(frame)) else {
            log.handle_frame(cx.now, talker, frame.sequence, &voice);
            return;
        };
        let (time, take) = log.handle_frame(cx.now, talker, frame.sequence, &voice);
        let describe = || {
            let seats = view.as_deref().filter(|view| view.seat(&speaker).is_some());
            let view = seats.or_else(|| cx.peer.heard_through(id, &speaker));
            let card = cx.peer.verified(seated_in).into_iter().find(|it| it.device == speaker);
            Label {
                time,
                branch_id: seated_in,
                channel: view.map_or(call.title(), |it| it.charter.name.as_str()).to_owned(),
                device: speaker,
                name: view.map_or_else(|| tag("", speaker), |view| label(view, &speaker)),
                callsign: card.map(|it| it.callsign.to_string()),
                nonce: 0,
            }
        };
        let is_new = take.is_none();
        if is_new {
            *take = recorder.record(cx.now, &describe);
        }
        if take.as_ref().is_some_and(|take| take.add(cx.now, frame, &describe) || is_new) {
            log.handle_recording();
        }
    }
}
