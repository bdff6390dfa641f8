//! When a microphone may reach new listeners: by a vote of its own call, or by its person's act.

use muster_link::{CallId, Time};

use super::Cause;
use crate::Peer;

/// Whether the person's microphone may be heard in a call.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::peer) enum Consent {
    /// They asked for this call, or its own vote led here.
    Given,
    /// They were told at this time, and have not pressed since.
    Awaited(Time),
}

impl Peer {
    /// Takes a fresh press of the button on `call`, which `began` at that time.
    ///
    /// It answers what the person had been told by then. After [`crate::Event::Unverified`] or
    /// [`crate::Event::Forked`] the microphone reaches `call`. After
    /// [`crate::Event::RegroupOffered`] a peer that cannot talk in `call` follows; one that can
    /// follows only by [`Self::regroup`]. Never call it for a microphone that was already open, or for
    /// sound that has no person behind it. It overrules no bar.
    pub fn press(&mut self, now: Time, call: CallId, began: Time) {
        let Some(own) = self.calls.iter_mut().find(|held| held.id() == call) else { return };
        if matches!(own.consent, Consent::Awaited(told) if told <= began) {
            own.consent = Consent::Given;
        }
        let offer = own.membership.status(now).regroup_offer.filter(|_| own.offered_at <= began);
        if offer.is_some_and(|to| to == call || !own.membership.has_voice()) {
            // It fails only if the quorum has just come back.
            _ = self.regroup_for(now, call, Cause::Person);
        }
    }
}
