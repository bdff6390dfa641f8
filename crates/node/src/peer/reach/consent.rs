//! When a microphone may reach new listeners: by a vote of its own call, or by its person's act.
//!
//! A move takes one or the other. Where the peer is in a call on somebody's bare word, or has seen it
//! fork, the microphone waits for a press. The call's record says so, and so does that of every
//! relative that the peer enters meanwhile, so neither a move nor a restart ends the wait.

use muster_base::{CallId, Time};
use muster_membership::Event;

use super::Cause;
use crate::peer::{Action, Call, Peer};

impl Peer {
    /// Takes a fresh press of the button on `call`, which `began` at that time.
    ///
    /// It answers what the person had been told by then. After [`crate::Event::Unverified`] or
    /// [`crate::Event::Forked`] the microphone reaches `call`. After
    /// [`crate::Event::RegroupOffered`] a peer that cannot talk in `call` follows; one that can
    /// follows only by [`Self::regroup`]. Never call it for a microphone that was already open, or for
    /// sound that has no person behind it. It overrules no bar.
    pub fn press(&mut self, now: Time, call: CallId, began: Time) {
        let Some(own) = self.calls.iter().find(|it| it.id() == call && it.is_shown()) else {
            return;
        };
        let offer = own.membership.status(now).regroup_offer.filter(|_| own.offered_at <= began);
        let follows = offer.is_some_and(|to| to == call || !own.membership.has_voice());
        let is_since_move = own.has_heard_since(began);
        if own.warned_at.is_some_and(|at| at <= began) {
            let trial = self.calls.iter().map(Call::id).find(|it| own.moves_to(*it));
            for held in &mut self.calls {
                if held.heard_as() == Some(call) || Some(held.id()) == trial {
                    held.membership.set_awaits_press(false);
                    held.warned_at = None;
                }
            }
        }
        if is_since_move {
            self.clear_suspects(call, |_| true);
        }
        if follows {
            // It fails only if the quorum has just come back.
            _ = self.regroup_for(now, call, Cause::Person);
        }
    }

    /// Lets a gateway follow a member's regroup even while it has no key, though that member cannot hear it then.
    pub fn follow_without_key(&mut self) {
        self.follows_without_key = true;
    }

    /// Whether the microphone may be heard in the person's `call`, and in those that they have left for it.
    pub fn has_consent(&self, call: CallId) -> bool {
        self.position(call).is_some_and(|at| !self.calls[at].membership.awaits_press())
    }
}

impl Call {
    /// Makes the microphone wait here, if it waits in `relative`.
    pub(super) fn inherit_wait(&mut self, relative: &Self) {
        if relative.membership.awaits_press() && !self.membership.awaits_press() {
            self.membership.set_awaits_press(true);
            self.warned_at = relative.warned_at;
        }
    }

    /// Tells the person that their microphone waits, unless they have been told.
    pub fn poll_warning(&mut self, now: Time) -> Option<Action> {
        let is_due = self.membership.awaits_press() && self.warned_at.is_none() && self.is_shown();
        is_due.then(|| {
            self.warned_at = Some(now);
            Action::Event(self.id(), Event::Unverified)
        })
    }
}
