//! The ticket with which a peer asks at one branch, and on whose word it has that.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{DeviceId, Random, Retry, Time, ms};

use crate::{Ticket, ViewNumber};

/// How many doors that tickets have named are kept in mind. Anybody can answer from a new address.
const MAX_NAMED: usize = 256;
/// The least time between two of a seeker's knocks where its branch is not known to be: at first, and in the end.
pub const RESTS: [Duration; 2] = [ms(500), ms(4_000)];

#[derive(Default)]
pub(crate) struct Invitation {
    ticket: Option<Ticket>,
    /// The person gave that ticket, and no peer.
    by_hand: bool,
    /// It leads to somebody who has shown a pass for our channel.
    by_pass: bool,
    /// The newest view that a ticket has dated our request by.
    basis: ViewNumber,
    /// Where tickets have led since we last had a seat.
    named: BTreeSet<SocketAddr>,
    /// The last that the person gave. It is a relative's, if answers to it have led us here.
    given: Option<Ticket>,
    /// When a newcomer next knocks where that leads.
    asking: Retry,
}

impl Invitation {
    pub fn ticket(&self) -> Option<&Ticket> {
        self.ticket.as_ref()
    }

    pub fn given(&self) -> Option<&Ticket> {
        self.given.as_ref()
    }

    pub fn basis(&self) -> ViewNumber {
        self.basis
    }

    pub fn is_by_hand(&self) -> bool {
        self.by_hand
    }

    /// Asks with `ticket` from now on, and gives the last one back.
    pub fn replace(&mut self, ticket: &Ticket) -> Option<Ticket> {
        if self.ticket() != Some(ticket) {
            (self.by_hand, self.by_pass) = (false, false);
        }
        self.basis = self.basis.max(ticket.issued);
        self.ticket.replace(ticket.clone())
    }

    /// Whether `ticket` leads anywhere that no earlier one did.
    pub fn names_a_new_door(&mut self, ticket: &Ticket) -> bool {
        if self.named.len() >= MAX_NAMED {
            self.named.clear();
        }
        let known = self.named.len();
        self.named.extend(ticket.addresses());
        self.named.len() > known
    }

    /// Takes a ticket from the person, for this branch or a relative.
    pub fn handle_given(&mut self, ticket: &Ticket) {
        self.by_hand |= self.ticket() == Some(ticket);
        self.given = Some(ticket.clone());
    }

    pub fn handle_pass(&mut self) {
        debug_assert!(self.ticket.is_some(), "a pass vouches for no ticket");
        self.by_pass = true;
    }

    pub fn inherit(&mut self, old: &Self) {
        self.given.clone_from(&old.given);
    }

    /// We have a seat and a quorum. Only one who `is_leaving` may need the ticket again.
    pub fn settle(&mut self, is_leaving: bool) {
        self.ticket.take_if(|_| !is_leaving);
        (self.basis, self.named, self.given) = Default::default();
    }

    /// The ticket whose issuer and view we would believe. One that only a peer has passed on serves a
    /// newcomer, and gives it its first view. A card holder's word serves until there is a record.
    pub fn anchor(&self, has_view: bool, has_record: bool) -> Option<&Ticket> {
        self.ticket().filter(|_| self.by_hand || !has_view || self.by_pass && !has_record)
    }

    /// Whether `device` gave the ticket that we ask with, or that has led a newcomer here.
    pub fn is_by(&self, device: &DeviceId, has_record: bool) -> bool {
        let given = self.given().filter(|_| !has_record);
        self.ticket().into_iter().chain(given).any(|it| it.is_by(device))
    }

    /// Whether the first knock of [`Self::poll_given`] is still out. The issuer may have had no chance before that.
    pub fn awaits_issuer(&self, now: Time) -> bool {
        self.asking.tries() == 1 && now < self.asking.due_at()
    }

    /// The person's ticket, if it is time to knock where that leads.
    pub fn poll_given(&mut self, now: Time, random: &mut Random) -> Option<&Ticket> {
        self.asking.poll(now, RESTS[0], RESTS[1], random).then_some(self.given.as_ref())?
    }
}
