//! Playing a transmission again, here or to the call.

use std::sync::Arc;
use std::thread;

use muster_node::{Context, DeviceId};
use muster_voice::{Clip, Ears};

use super::{Message, Sound, ToPlay};
use crate::failure::{Failure, Reason};
use crate::session::Session;

impl Sound {
    /// Says that the speaker's next frame is of an urgent press.
    pub fn handle_urgent(&self, speaker: DeviceId) {
        let _ = self.inbox.try_send(ToPlay::Urgent(speaker));
    }

    /// Fails if a clip would be played to nobody.
    pub fn check_output(&self) -> Result<(), Failure> {
        let problem = "this device has nothing to play it on: no loudspeaker works, and no page";
        let is_heard = self.has_speaker() && !self.options.only_records();
        is_heard.then_some(()).ok_or_else(|| Reason::NoSound.because(problem))
    }

    /// Plays a clip, or stops one. [`Session::end_replay`] follows each clip.
    pub fn replay(&self, clip: Option<Arc<Clip>>) {
        let is_clip = clip.is_some();
        if self.inbox.try_send(ToPlay::Replay(clip)).is_err() && is_clip {
            self.session.get().inspect(|it| it.post(|session, _| session.end_replay(false)));
        }
    }

    /// Makes a message of a clip. That takes too long for the peer's thread, to which it then returns.
    pub fn decode(
        &self,
        clip: Arc<Clip>,
        then: impl FnOnce(&mut Session, &mut Context, Message) + Send + 'static,
    ) {
        let Some(session) = self.session.get().cloned() else { return };
        thread::spawn(move || {
            let message = Message::from_iter(clip.samples());
            session.post(|session, cx| then(session, cx, message));
        });
    }

    pub(super) fn tell_of_replays(&self, ears: &mut Ears) {
        while let Some(is_whole) = ears.poll_replayed() {
            self.session
                .get()
                .inspect(|it| it.post(move |session, _| session.end_replay(is_whole)));
        }
    }
}
