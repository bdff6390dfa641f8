//! Telling speakers of words that have come to this device, and reached nobody through it.

use std::time::Duration;

use muster_node::{BranchId, Context, DeviceId, FRAME_PERIOD, Time};

use super::Transmission;
use super::missed::ASKED_FOR;
use super::reach::{LOOK, SETTLED};
use crate::session::Session;

/// How often a speaker who is passed over is told so.
pub const TOLD_EVERY: Duration = Duration::from_millis(500);

impl Transmission {
    fn frame_at(&self, at: Time) -> Option<u32> {
        let first = self.clip.numbers().next()?;
        self.clip.numbers().take_while(|it| FRAME_PERIOD * (it - first) <= at - self.began).last()
    }
}

impl Session {
    /// Takes a frame that is not played, though this device counts as listening to the call.
    pub(in crate::session) fn pass_over(
        &mut self,
        cx: &mut Context,
        branch_id: BranchId,
        speaker: DeviceId,
        frame: u32,
    ) {
        let told = &mut self.transmissions.passed_over;
        told.retain(|_, at| cx.now - *at < TOLD_EVERY);
        told.entry((branch_id.call_id(), speaker)).or_insert_with(|| {
            cx.peer.tell_unaired(cx.now, branch_id, &speaker, frame, true);
            cx.now
        });
    }

    /// Tells `speaker` that the ears have given up its words from this frame on.
    pub fn tell_of_unplayed(&mut self, cx: &mut Context, speaker: DeviceId, frame: u32) {
        let all = self.transmissions.all.values();
        for it in all.filter(|it| it.speaker == speaker && cx.now - it.last < ASKED_FOR) {
            if let Some(branch_id) = self.call_of(it.call_id)
                && it.clip.numbers().any(|it| it == frame)
            {
                cx.peer.tell_unaired(cx.now, branch_id, &speaker, frame, true);
            }
        }
    }

    /// Tells those who have been played `since` then that the output may have lost them.
    pub fn tell_of_outage(&mut self, cx: &mut Context, since: Time) {
        self.tell_speakers(cx, since, true, |it| since <= it.last);
    }

    /// Tells those who were played at these `times` that the radio has not aired them.
    pub fn tell_of_unaired(&mut self, cx: &mut Context, times: &[Time]) {
        for at in times {
            self.tell_speakers(cx, *at, true, |it| (it.began..=it.last + LOOK).contains(at));
        }
    }

    /// Tells those who were played `since` then that the radio has yet to air them, unless they talk on
    /// and it `is_keying` in good time. They then know of the loss if this gateway goes.
    pub fn tell_of_waiting(&mut self, cx: &mut Context, since: Time, is_keying: bool) {
        let now = cx.now;
        self.tell_speakers(cx, since, false, |it| {
            since <= it.last + LOOK
                && (!is_keying || it.last + LOOK <= now || now - since > SETTLED / 2)
        });
    }

    /// Each is told its frame that was played `at` that time, or else the nearest.
    fn tell_speakers(
        &self,
        cx: &mut Context,
        at: Time,
        is_lost: bool,
        is_meant: impl Fn(&Transmission) -> bool,
    ) {
        for it in self.transmissions.all.values().filter(|it| it.reach.is_none() && is_meant(it)) {
            if let Some((branch_id, frame)) = self.call_of(it.call_id).zip(it.frame_at(at)) {
                cx.peer.tell_unaired(cx.now, branch_id, &it.speaker, frame, is_lost);
            }
        }
    }
}
