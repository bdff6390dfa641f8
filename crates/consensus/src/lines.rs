//! What a step writes into a view's [`Lines`]: how an entrant has come, who is let in, and which tickets close.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_base::DeviceId;
use muster_book::{DevicePrint, Line, Lines, Link};
use muster_org::Pass;
use serde::{Deserialize, Serialize};

use crate::{Absentee, Content, Mandate, Request, View};

/// What a newcomer's seat rests on, besides its request. What is usual needs none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// For a call that asks its people.
    pub mandate: Option<Mandate>,
    /// The proposer's word. It counts only if it begins with the ticket that the request shows.
    pub line: Line,
}

impl Grounds {
    /// `None` if there is nothing to say.
    pub fn of(mandate: Option<Mandate>, line: Line) -> Option<Box<Self>> {
        Some(Self { mandate, line }).filter(|it| *it != Self::default()).map(Box::new)
    }
}

impl View {
    /// Whether a newcomer on `ticket` needs no line: every cancel and every bar of any branch takes that one.
    pub fn is_first_ticket(&self, ticket: &DeviceId) -> bool {
        self.tickets[0] == *ticket
            && self.charter.channel.is_none()
            && self.barred.is_empty()
            && self.lines.closed().is_empty()
    }

    /// Whether `ticket` is neither open nor closed here.
    pub fn is_unaware_of(&self, ticket: &DeviceId) -> bool {
        !(self.tickets.contains(ticket) || self.lines.closed().contains(&ticket.into()))
    }

    /// Whether `request` rests on a card.
    pub fn takes_card(&self, request: &Request) -> bool {
        request.pass.is_some() && self.charter.channel.is_some()
    }

    /// The line of a newcomer, of which the proposer has `said` that much.
    pub(crate) fn line_for(&self, request: &Request, said: Option<&Line>) -> Line {
        let Some(shown) = request.voucher.map(|it| it.ticket) else { return Line::default() };
        let link = Link::new((&shown).into(), None);
        match said.filter(|it| it.links().first().is_some_and(|it| it.ticket == link.ticket)) {
            Some(line) => line.clone(),
            None if self.is_first_ticket(&shown) => Line::default(),
            None => Line::new(link, &[]),
        }
    }

    /// Whether the word of `signer` that `guest` comes by `link` would change this view. The host lets a guest
    /// in, or a member says that it has been given a ticket.
    pub(crate) fn may_let_in(&self, signer: &DeviceId, guest: &DeviceId, link: Link) -> bool {
        let is_host = |it: &DeviceId| link.host == Some(it.into());
        (is_host(signer) || signer == guest && self.remembered().any(|it| is_host(&it)))
            && self.tickets.iter().any(|it| link.ticket == it.into())
            && !self.barred.contains(guest)
            && !self.lines.has(guest.into(), link)
    }
}

impl Content {
    /// The seated and the dropped: those who need no ticket.
    pub fn members(&self) -> impl Iterator<Item = DeviceId> {
        let dropped = self.absent.iter().filter(|gone| gone.dropped).map(|gone| gone.device);
        self.seats.iter().map(|seat| seat.device).chain(dropped)
    }

    /// Those, and whoever has left since the tickets were last closed. A guest of theirs may yet come.
    pub fn ticket_holders(&self) -> impl Iterator<Item = DeviceId> {
        let closed_in = self.lines.closed_in();
        let is_holder = move |gone: &&Arc<Absentee>| {
            gone.dropped || closed_in.is_some_and(|at| gone.since.0 > at)
        };
        let absent = self.absent.iter().filter(is_holder).map(|gone| gone.device);
        self.seats.iter().map(|seat| seat.device).chain(absent)
    }

    /// The members, and all who have lately left. Their lines are known, so they can be named as hosts.
    pub fn remembered(&self) -> impl Iterator<Item = DeviceId> {
        // A leaver with no view to its name may be one that only a relative has seated.
        let absent = self.absent.iter().filter(|gone| gone.dropped || gone.since.0 > 0);
        self.seats.iter().map(|seat| seat.device).chain(absent.map(|gone| gone.device))
    }

    /// The line of somebody who comes by `link`.
    pub fn through(&self, link: Link) -> Line {
        self.lines.through(link, self.barred.len())
    }

    /// Closes every open ticket. That is a cancel, unless it is done for a relative's sake.
    pub(crate) fn close_tickets(&mut self, is_cancel: bool) {
        let open = std::mem::take(&mut self.tickets);
        Arc::make_mut(&mut self.lines).close(open.iter().map(Into::into), is_cancel, self.number.0);
    }

    /// Closes a relative's `ticket`. The next cancel then covers it.
    pub(crate) fn close_given(&mut self, ticket: &DeviceId) {
        Arc::make_mut(&mut self.lines).close([ticket.into()], false, self.number.0);
    }

    /// Notes that the seat of `device` rests on `pass`, so that each member can tell when a deputy's has ended.
    pub fn enter_by(&mut self, device: &DeviceId, pass: &Pass) {
        self.enter(device, Line::of_pass(pass.given_by()));
    }

    pub(crate) fn enter(&mut self, device: &DeviceId, line: Line) {
        if !(line.links().is_empty() && *self.lines == Lines::default()) {
            Arc::make_mut(&mut self.lines).enter(device.into(), line);
        }
    }

    pub(crate) fn let_in(&mut self, guest: &DeviceId, link: Link) {
        let is_member = self.members().any(|it| it == *guest);
        let (line, lines) = (self.through(link), Arc::make_mut(&mut self.lines));
        if is_member { lines.let_in(guest.into(), line) } else { lines.expect(guest.into(), line) }
    }

    /// Forgets the lines of those who are no longer remembered.
    pub fn prune_lines(&mut self) {
        if !self.lines.rows().is_empty() {
            let known = BTreeSet::from_iter(self.remembered().map(|it| DevicePrint::from(&it)));
            let rows = || self.lines.rows().iter().filter(|it| known.contains(&it.0));
            if rows().count() < self.lines.rows().len() {
                self.lines = Arc::new(self.lines.with_rows(rows().cloned().collect()));
            }
        }
    }
}
