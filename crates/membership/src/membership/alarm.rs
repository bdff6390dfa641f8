//! Noticing two certificates for one view number, which takes a seat key that signs against the rules.
//!
//! The call is not stopped, or whoever had such a key could stop any call. The person is told.

use std::sync::Arc;

use muster_base::{Digest, Time};
use muster_keys::Holder;
use muster_net::Net;

use super::Membership;
use crate::history::Chain;
use crate::message::Message;
use crate::{Event, ViewNumber};

/// How far back a parting is looked for.
const DEPTH: u32 = 32;

/// Enough of a view's hash to tell it from another.
pub(crate) fn mark(hash: Digest) -> [u8; 8] {
    *hash.0.first_chunk().expect("a digest is longer")
}

impl Membership {
    /// Shows `peer` how we came to view `number`, if it has another one and we ever shared a list.
    pub(super) fn compare_views(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        peer: Holder,
        number: ViewNumber,
        theirs: [u8; 8],
    ) {
        let Some(history) = &self.history else { return };
        if history.at(number).is_some_and(|ours| mark(ours.hash()) != theirs)
            && let Some(until) = history.departure(&peer.0).map(|last| last.min(number))
            && let Some(ours) = history.between(ViewNumber(until.0.saturating_sub(DEPTH)), until)
        {
            self.send(now, net, peer.1, Message::Rival(ours));
        }
    }

    /// Raises the alarm if `chain` parts from ours with a good certificate, and shows ours in return.
    pub(super) fn handle_rival(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        peer: Holder,
        chain: &Chain,
    ) {
        let Some(history) = self.history.as_ref().filter(|_| !self.forked) else { return };
        let numbers = (chain.after.0..u32::MAX).map(ViewNumber);
        let parting = numbers.zip(&chain.steps).find_map(|(number, theirs)| {
            let ours = history.between(number, number.next()).filter(|it| it.after == number)?;
            ours.steps.first().is_some_and(|it| it.step != theirs.step).then_some((ours, theirs))
        });
        let Some((ours, theirs)) = parting else { return };
        let Some(view) = history.at(ours.after).filter(|view| theirs.check(view).is_some()) else {
            return;
        };
        let both = theirs.certificate.signers_in_common(&ours.steps[0].certificate, view);
        let signers = both.iter().filter_map(|device| view.seat(device)).map(Arc::clone).collect();
        let (number, was_member) = (view.number.next(), view.seat(&peer.0).is_some());
        self.forked = true;
        self.set_awaits_press(true);
        self.emit(Event::Forked { view: number, signers });
        if was_member {
            self.send(now, net, peer.1, Message::Rival(ours));
        }
    }
}
