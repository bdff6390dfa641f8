//! Optional messages: a kind and bytes. A peer skips a kind that it does not know, so a release can add
//! one and still share calls with the last. Nothing that touches votes or keys may travel so.
//!
//! Each is one datagram, sealed for one [`Contact`], and nothing repeats it. So none is ever on its
//! way to somebody who has been shut out since.

use muster_base::{BranchId, DeviceId, Incarnation, Time, wire};
use muster_net::{Delivery, Net};
use serde::{Deserialize, Serialize};

use super::notices::NOTICES;
use super::planning::{CANCELS, PLAN};
use super::{Branch, Peer};

/// The most bytes in one.
pub const MAX_EXTRA: usize = 1_000;
/// Their first byte in a call. No message of membership's begins with it, nor any envelope of notes.
pub(super) const TAG: u8 = 0x7e;

#[derive(Serialize, Deserialize)]
pub(super) struct Extra {
    pub kind: u16,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// A proven device at the other end of a link. After a restart of either it is another contact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contact {
    /// Who it is.
    pub device: DeviceId,
    /// How it is reached.
    pub way: Way,
}

/// The link to a [`Contact`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// It has a seat in this call of ours. It may be a guest.
    Seat(BranchId, Incarnation),
    /// It is an introducer of ours, in the session with this id. It has a card of our organisation.
    Introducer([u8; 8]),
    /// We are its introducer, likewise.
    Client([u8; 8]),
}

impl Peer {
    /// All who may be sent an optional message now. None is shut out or revoked.
    pub fn contacts(&self, now: Time) -> impl Iterator<Item = Contact> {
        let sessions = self.introducing.iter().flat_map(move |it| it.contacts(now, &self.notices));
        let sessions = sessions.filter(|it| !self.disowns(it));
        self.calls.branches().flat_map(|call| call.contacts(self.device())).chain(sessions)
    }

    /// Sends one, unless it is longer than [`MAX_EXTRA`] or `to` is no longer among the [`Self::contacts`].
    pub fn send_extra(&mut self, now: Time, to: &Contact, kind: u16, bytes: Vec<u8>) -> bool {
        self.stir();
        if bytes.len() > MAX_EXTRA || !self.may_pass(to, kind) {
            return false;
        }
        let extra = Extra { kind, bytes };
        let Way::Seat(branch_id, incarnation) = to.way else {
            let introducing = self.introducing.as_deref_mut();
            let sealed = introducing.and_then(|it| it.seal_extra(now, to, extra, &self.notices));
            let slices =
                sealed.map(|it| muster_link::fit_any_path(it).into_iter().map(super::Action::Send));
            return slices.map(|it| self.actions.extend(it)).is_some();
        };
        let call = self
            .calls
            .branch_mut(branch_id)
            .filter(|it| it.contact(&incarnation, kind) == Some(*to));
        let message = wire::encode(&(TAG, extra));
        call.map(|it| Net::send(&mut it.links, now, &[incarnation], Delivery::Once, &message))
            .is_some()
    }

    /// How many it has skipped, as of a kind that it does not know.
    pub fn skipped_extras(&self) -> u64 {
        self.skipped_extras
    }

    /// Takes those that have come in calls. True if there were any.
    pub(super) fn gather_extras(&mut self, now: Time) -> bool {
        let mut arrived = Vec::new();
        for call in self.calls.branches_mut() {
            for (from, message) in std::mem::take(&mut call.extras) {
                let extra = wire::decode::<(u8, Extra)>(&message);
                arrived.extend(extra.and_then(|it| Some((call.contact(&from, it.1.kind)?, it))));
            }
        }
        let any = !arrived.is_empty();
        arrived.into_iter().for_each(|(from, (_, extra))| self.take_extra(now, from, extra));
        any
    }

    pub(super) fn take_extra(&mut self, now: Time, from: Contact, extra: Extra) {
        match extra.kind {
            kind if !self.may_pass(&from, kind) => {}
            PLAN => _ = self.handle_plan_word(now, from, &extra.bytes),
            CANCELS => self.handle_cancel(now, from, &extra.bytes),
            NOTICES => self.handle_notice_word(now, from, &extra.bytes),
            super::orders::KIND => self.orders.exchange.handle(from, &extra.bytes),
            _ => self.skipped_extras += 1,
        }
    }

    /// One who is out is to be told why, and nothing else.
    fn may_pass(&self, other: &Contact, kind: u16) -> bool {
        kind == PLAN || kind == NOTICES || !self.disowns(other)
    }
}

impl Branch {
    pub(super) fn contacts(&self, me: DeviceId) -> impl Iterator<Item = Contact> {
        let seats = self.membership.view().into_iter().flat_map(|view| &view.seats);
        seats.filter(move |seat| seat.device != me).filter_map(|seat| self.contact_at(seat))
    }

    /// Those with whom deeds pass. The excluded are among them, since that is how they learn of it.
    pub(super) fn card_holders(&self, me: DeviceId) -> impl Iterator<Item = Contact> {
        let seats = self.membership.view().into_iter().flat_map(|view| &view.seats);
        seats.filter(move |seat| seat.device != me).filter_map(|seat| self.card_holder_at(seat))
    }

    fn contact(&self, incarnation: &Incarnation, kind: u16) -> Option<Contact> {
        let seat =
            self.membership.view()?.seats.iter().find(|it| it.incarnation == *incarnation)?;
        if kind == PLAN { self.card_holder_at(seat) } else { self.contact_at(seat) }
    }

    fn card_holder_at(&self, seat: &crate::Seat) -> Option<Contact> {
        let (it, device) = (&self.membership, seat.device);
        let contact = Contact { device, way: Way::Seat(self.id(), seat.incarnation) };
        (self.is_shown() && it.has_card(&device) && !it.would_bar(&device)).then_some(contact)
    }

    fn contact_at(&self, seat: &crate::Seat) -> Option<Contact> {
        let contact = Contact { device: seat.device, way: Way::Seat(self.id(), seat.incarnation) };
        (self.is_shown() && self.line().may_answer(&seat.device)).then_some(contact)
    }
}
