//! Sound that is lost on this device, where the network's own count of frames cannot see it.

use std::time::Duration;

use muster_node::{BranchId, Time, now};
use muster_voice::Ears;

use super::{Sound, lock};

/// A live microphone of which nothing is sent for this long has lost a word.
const WORD: Duration = Duration::from_millis(400);

/// The last block that was sent of the present press.
pub struct Sent {
    branch_id: BranchId,
    captured: Time,
    at: Time,
}

impl Sound {
    /// Takes the call and time of capture of each block of a press that is sent, and then none.
    pub(super) fn follow_press(&self, block: Option<(BranchId, Time)>) {
        let at = now();
        let next = block.map(|(branch_id, captured)| Sent { branch_id, captured, at });
        let Some(last) = std::mem::replace(&mut *lock(&self.sent), next) else { return };
        // Sound that is only late has no gap in its times of capture.
        let is_lost =
            at > last.at + WORD && block.is_none_or(|(_, it)| it > last.captured + WORD / 2);
        if let Some(session) = self.session.get().filter(|_| is_lost) {
            session.post(move |session, cx| session.handle_unsent(cx, last.branch_id));
        }
    }

    pub(super) fn tell_of_replays(&self, ears: &mut Ears) {
        while let Some(is_whole) = ears.poll_replayed() {
            self.session
                .get()
                .inspect(|it| it.post(move |session, _| session.end_replay(is_whole)));
        }
    }

    pub(super) fn tell_of_lost_words(&self, ears: &mut Ears) {
        for (speaker, frame) in ears.take_lost_words() {
            let session = self.session.get();
            session.inspect(|it| it.post(move |it, cx| it.tell_of_unplayed(cx, speaker, frame)));
        }
    }

    /// What has been played `since` then may have reached nobody.
    pub(super) fn doubt_output(&self, since: Time) {
        self.session.get().inspect(|it| it.post(move |it, cx| it.tell_of_outage(cx, since)));
    }
}
