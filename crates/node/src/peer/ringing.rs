//! Ringing: finding one person of the organisation by name, and a call of two if they answer.
//!
//! `docs/guide/calls.md` tells the story.

mod lines;
mod naming;
mod phone;
mod ring;
mod search;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, Name, Random, Time, ms};
use muster_link::Links;
use muster_membership::{CallStatus, Membership, Ticket};
use muster_org::Card;

pub use self::naming::handles;
use self::phone::Phone;
pub use self::ring::{Direction, Miss, Ring, RingError, RingId, RingState};
use super::{Action, Peer};

/// How long the one who is left stays, so that the one who hung up learns that it was recorded.
const PARTING: Duration = ms(300);
/// How long a rung call outlives its last contact. Its microphone may be open, and must not come
/// back to life hours later.
const OUT_OF_TOUCH: Duration = ms(60_000);

pub(super) struct Ringing {
    /// Only with a card.
    phone: Option<Box<Phone>>,
    /// The rung calls in which there is nobody to talk with, and when each is to be hung up.
    deserted: BTreeMap<BranchId, Time>,
}

impl Ringing {
    pub fn new(card: Option<Card>, random: &mut Random) -> Self {
        let phone = card.map(|card| Box::new(Phone::new(card, random.fork())));
        Self { phone, deserted: BTreeMap::new() }
    }

    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8]) -> bool {
        self.links().any(|links| links.handle_datagram(now, from, datagram))
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.links().for_each(|links| links.handle_timeout(now));
    }

    pub fn ring(&self) -> Option<&Ring> {
        self.phone.as_ref()?.ring()
    }

    pub fn links(&mut self) -> impl Iterator<Item = &mut Links> {
        self.phone.iter_mut().flat_map(|phone| phone.lines()).map(|lines| &mut lines.links)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deserted
            .values()
            .copied()
            .chain(self.phone.as_ref().and_then(|p| p.poll_timeout()))
            .min()
    }
}

impl Peer {
    /// Says that this is somebody's callsign, so that [`Self::ring`] takes it for nobody's name.
    pub fn know_callsign(&mut self, callsign: Name) {
        self.stir();
        if let Some(phone) = &mut self.ringing.phone {
            phone.callsigns.insert(callsign);
        }
    }

    /// Rings the person with this callsign or name, in any letter case. [`Action::Ring`] follows
    /// with each change. If that person is ringing this device, it answers them.
    pub fn ring(&mut self, now: Time, name: Name) -> Result<RingId, RingError> {
        self.stir();
        self.with_phone(|phone, peer| phone.place(now, peer, name))?
    }

    /// Answers whoever is ringing.
    pub fn answer(&mut self, now: Time) -> Result<RingId, RingError> {
        self.stir();
        self.with_phone(|phone, peer| phone.answer(now, peer))?
    }

    /// Declines whoever is ringing, or cancels the ring that was placed here.
    pub fn end_ring(&mut self, now: Time) -> Result<RingId, RingError> {
        self.stir();
        self.with_phone(|phone, peer| phone.give_up(now, peer))?
    }

    /// The same for a peer that stops. Its person has not declined, so a caller gets no answer.
    pub fn abandon_ring(&mut self, now: Time) {
        self.stir();
        _ = self.with_phone(|phone, peer| phone.abandon(now, peer));
    }

    /// The ring that is under way. There is one at most.
    pub fn current_ring(&self) -> Option<&Ring> {
        self.ringing.ring()
    }

    /// Whether `branch_id` answers a ring. The peer hangs such a call up when nobody else is left in it.
    pub fn is_rung(&self, branch_id: BranchId) -> bool {
        self.calls.branch(branch_id).is_some_and(|it| is_rung(&it.membership))
    }

    /// Does what is due. True if that may have given a call more to do.
    pub(super) fn pursue_rings(&mut self, now: Time) -> bool {
        let _ = self.with_phone(|phone, peer| {
            phone.advance(now, peer);
            for lines in phone.lines() {
                let transmits = std::iter::from_fn(|| lines.links.poll_transmit(now));
                peer.actions.extend(transmits.map(Action::Send));
            }
        });
        self.end_deserted_calls(now)
    }

    /// A rung call is over when nobody else is left in it.
    fn end_deserted_calls(&mut self, now: Time) -> bool {
        let connecting = self.ringing.phone.as_ref().and_then(|phone| phone.connecting());
        let ends_at = |status: CallStatus| {
            let alone = status.view.is_some_and(|view| view.seats.len() == 1);
            let due = now + if alone { PARTING } else { OUT_OF_TOUCH };
            let due = self.ringing.deserted.get(&status.branch_id).map_or(due, |old| due.min(*old));
            (Some(status.branch_id) != connecting).then_some((status.branch_id, due))
        };
        let deserted = self.rung_calls().filter(|call| !self.can_talk_in(now, call));
        self.ringing.deserted = deserted.map(|call| call.status(now)).filter_map(ends_at).collect();
        let over: Vec<_> = self.ringing.deserted.extract_if(.., |_, due| *due <= now).collect();
        over.iter().for_each(|(branch_id, _)| _ = self.leave(now, *branch_id));
        !over.is_empty()
    }

    fn rung_calls(&self) -> impl Iterator<Item = &Membership> {
        let rung = |call: &&Membership| is_rung(call) && call.is_off_hook();
        let calls =
            self.calls.branches().filter(|call| call.is_shown()).map(|call| &call.membership);
        calls.filter(rung)
    }

    fn is_in_rung_call(&self, now: Time) -> bool {
        self.rung_calls().any(|call| self.can_talk_in(now, call))
    }

    /// Whether anybody is there to talk with. Two who were dropped together have no seats, and still hear
    /// each other.
    fn can_talk_in(&self, now: Time, call: &Membership) -> bool {
        call.has_company() || !self.listeners(now, call.branch_id()).is_empty()
    }

    /// Those of all who are verified in any call.
    fn member_callsigns(&self) -> impl Iterator<Item = Name> {
        self.calls
            .branches()
            .flat_map(|call| call.membership.verified())
            .map(|who| who.callsign.clone())
    }

    fn start_rung_call(&mut self, now: Time, name: Name) -> BranchId {
        let started = Membership::start_rung(now, self.who.clone(), self.random.fork(), name);
        self.begin(now, started)
    }

    /// A ticket that leads to this peer at the one address that is known to work.
    fn invite_to(&self, branch_id: BranchId, here: SocketAddr) -> Option<Ticket> {
        let call = self.calls.branch(branch_id)?;
        call.membership.invite(&call.links, &[here]).ok()
    }

    /// The lowest cap that any call has found on the uplink.
    pub(super) fn uplink(&self, now: Time) -> Option<u32> {
        self.calls.branches().filter_map(|call| Some(call.links.pressure(now).cap?.rate)).min()
    }

    fn with_phone<R>(
        &mut self,
        act: impl FnOnce(&mut Phone, &mut Self) -> R,
    ) -> Result<R, RingError> {
        let mut phone = self.ringing.phone.take().ok_or(RingError::NoCard)?;
        let result = act(&mut phone, self);
        self.ringing.phone = Some(phone);
        Ok(result)
    }
}

fn is_rung(call: &Membership) -> bool {
    call.view().is_some_and(|view| view.charter.rung)
}
