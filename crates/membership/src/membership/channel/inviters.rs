//! A guest traces its invitation back to a card holder as soon as it has a seat, and saves that line.
//! So the line outlasts all who are in it, and a later ticket can only add to the one of its giver.

use std::collections::BTreeSet;

use muster_base::{CallId, DeviceId, Incarnation, Retry, Time};
use muster_keys::Holder;
use muster_net::Net;

use super::Membership;
use super::hosts::Way;
use crate::message::Message;
use crate::papers::{Invited, MAX_NAMED, Papers};
use crate::ticket::Giver;
use crate::tuning::{GUEST_LIFE, PROBE_EVERY};
use crate::{MAX_MEMBERS, Memento, Ticket, View};

/// How many members are asked at a time about a host who is not there, and how many times at most.
const ASKED: usize = 4;

#[derive(Default)]
pub(super) struct Inviters {
    /// As far as we have traced it.
    line: Option<Invited>,
    is_final: bool,
    asking: Retry,
    /// Who has answered, and known no more.
    answered: BTreeSet<DeviceId>,
    /// Who waits for our line.
    askers: BTreeSet<Incarnation>,
    /// Whom this call has expelled for an earlier call's bar.
    pub barred_before: BTreeSet<DeviceId>,
}

impl Membership {
    pub(super) fn trace_inviters(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if !self.is_guest() || !self.weigh_new_ticket(view) {
            return;
        }
        let (giver, own) = (self.own_giver(), &self.barring.hosts.own);
        if own.line.as_ref().is_none_or(|it| it.giver != giver) {
            let saved = self.invited(&self.me.0).filter(|it| it.giver == giver).cloned();
            let line = saved.or_else(|| self.line_of_old_home(giver, view));
            let line = line.unwrap_or_else(|| self.line_from(giver, view));
            let own = &mut self.barring.hosts.own;
            (own.asking, own.answered) = Default::default();
            self.take_line(line);
        }
        if !self.barring.hosts.own.is_final {
            self.ask_for_line(now, net, giver, view);
        }
        let own = &mut self.barring.hosts.own;
        if let Some(line) = own.line.clone().filter(|_| own.is_final) {
            for asker in std::mem::take(&mut own.askers) {
                self.send(now, net, asker, Message::Papers(Papers::GuestOf(line.clone())));
            }
        }
    }

    /// Whether our last view has us seated or dropped, so that we may be let back in with no ticket.
    pub fn may_return_unasked(&self) -> bool {
        self.view().is_some_and(|it| it.seat(&self.me.0).is_some() || it.dropped(&self.me.0))
    }

    /// Notes that a seat proves `ticket` good, but in the calls that are `listing` us and their successors.
    pub fn rely_on(&mut self, ticket: &Ticket, listing: &[CallId]) {
        self.tickets.inviter_at_door = ticket.inviter().map(|it| (it, listing.to_vec()));
    }

    /// No door tests the ticket of a guest who is listed. So that one replaces a line only once we see it
    /// open while in touch with the call. False while we wait for that touch, and must name no line.
    fn weigh_new_ticket(&mut self, view: &View) -> bool {
        if let Some((giver, listing)) = self.tickets.inviter_at_door.take()
            && Some(giver) == self.tickets.inviter
            && !listing.iter().any(|it| *it == self.call || self.descends_from(*it))
        {
            self.tickets.unproven_inviter = None;
            return true;
        }
        let line = self.barring.hosts.own.line.as_ref().or_else(|| self.invited(&self.me.0));
        let Some(old) = line.map(|it| it.giver) else { return true };
        if let Some(given) = self.tickets.inviter.filter(|it| *it != old) {
            (self.tickets.inviter, self.tickets.unproven_inviter) = (Some(old), Some(given));
        }
        if !self.tickets.unproven_inviter.is_some_and(|it| it.is_open_in(view)) {
            return true;
        }
        if !self.presence.is_quorate() || self.seeker.is_knocking() {
            return false;
        }
        self.tickets.inviter = self.tickets.unproven_inviter.take();
        // Members ask only once for each seat.
        let own = &mut self.barring.hosts.own;
        if own.line.is_some() {
            let seats = view.seats.iter().map(|it| it.incarnation);
            own.askers.extend(seats.filter(|it| *it != self.me.1));
        }
        true
    }

    /// Adds to our line each host who was in good standing until we saw it barred.
    pub(super) fn note_outlasted(&mut self) {
        let saved = self.invited(&self.me.0).filter(|it| it.giver == self.own_giver());
        let Some((view, mut line)) = self.view().zip(saved.cloned()) else { return };
        let is_new = |host: &&DeviceId| {
            view.barred.contains(host)
                && self.was_here_before(host)
                && !self.barring.hosts.own.barred_before.contains(host)
                && line.outlasted.iter().all(|it| it.0 != **host)
        };
        let new = Vec::from_iter(line.hosts.iter().filter(is_new).map(|it| (*it, self.call)));
        line.outlasted.extend(&new);
        line.outlasted.truncate(MAX_NAMED);
        for own in self
            .barring
            .hosts
            .own
            .line
            .iter_mut()
            .filter(|it| it.giver == line.giver && it.hosts == line.hosts)
        {
            own.outlasted.clone_from(&line.outlasted);
        }
        if !new.is_empty() {
            self.remember(self.me.0, Memento::Invited(line));
        }
    }

    /// No record holds the ticket, and a home of format 7 has only the device that gave it.
    pub(in crate::membership) fn own_giver(&self) -> Giver {
        let saved = || Some(self.invited(&self.me.0)?.giver);
        let old = || Some(Giver::of_old_home(&self.remembered_host(&self.me.0)?));
        self.tickets.inviter.or_else(saved).or_else(old).unwrap_or(Giver::NOBODY)
    }

    /// The line of a guest from a home of format 7, if its host has gone: nobody has saved more of it.
    /// A bar of this call came after the invitation, or the ticket would have admitted nobody.
    fn line_of_old_home(&self, giver: Giver, view: &View) -> Option<Invited> {
        let has_gone = |it: &DeviceId| view.seat(it).is_none() && !view.dropped(it);
        let host =
            self.remembered_host(&self.me.0).filter(|it| giver.is_of_old_home() && has_gone(it))?;
        let outlasted = Vec::from_iter(view.barred.contains(&host).then_some((host, self.call)));
        Some(Invited { outlasted, is_whole: true, ..Invited::broken_off(giver, vec![host]) })
    }

    /// Asks the host and the most senior, until enough have answered. A seated host is waited for.
    fn ask_for_line(&mut self, now: Time, net: &mut dyn Net, giver: Giver, view: &View) {
        let (own, trip) = (&mut self.barring.hosts.own, PROBE_EVERY + self.presence.round_trip());
        let host = own.line.as_ref().and_then(|it| view.seat(it.hosts.first()?));
        let others = view.seats.iter().take(ASKED * ASKED).filter(|it| Some(*it) != host);
        let open = host.into_iter().chain(others);
        let open = open.filter(|it| it.device != self.me.0 && !own.answered.contains(&it.device));
        let open = Vec::from_iter(open.take(ASKED).map(|it| it.incarnation));
        own.is_final = open.is_empty();
        if !own.is_final {
            let is_due = own.asking.poll(now, trip, GUEST_LIFE, &mut self.random);
            for member in open.into_iter().filter(|_| is_due) {
                self.send(now, net, member, Message::Papers(Papers::WhoGave(giver)));
            }
            self.wake_by(self.barring.hosts.own.asking.due_at());
        }
    }

    fn take_line(&mut self, line: Invited) {
        self.remember(self.me.0, Memento::Invited(line.clone()));
        self.barring.hosts.own.is_final = line.is_whole;
        self.barring.hosts.own.line = Some(line);
    }

    /// As much as we know of the line of somebody whose ticket is from `giver`.
    fn line_from(&self, giver: Giver, view: &View) -> Invited {
        let gone = view.absent.iter().map(|gone| gone.device);
        let listed = view.seats.iter().map(|seat| seat.device).chain(gone);
        let guests = self.remembered(|it| &it.guests).iter().map(|it| it.0);
        let missed = self.remembered(|it| &it.missed).iter().map(|it| it.0);
        let Some(host) = listed.chain(guests).chain(missed).find(|it| giver.is(it)) else {
            return Invited::broken_off(giver, Vec::new());
        };
        let (further, has_card) = match self.way_of(&host) {
            _ if host == self.me.0 && !self.is_guest() => (None, true),
            _ if host == self.me.0 => (self.invited(&host), false),
            Some(Way::Card) => (None, true),
            // What we have saved may be of an earlier visit.
            None if view.seat(&host).is_some() => (None, false),
            _ => (self.invited(&host), self.had_card(&host)),
        };
        let mut line = Invited { is_whole: has_card, ..Invited::broken_off(giver, vec![host]) };
        if let Some(further) = further {
            line.hosts.extend(further.hosts.iter().filter(|it| **it != host));
            line.marks.extend(further.all_marks().take(MAX_NAMED));
            line.outlasted.clone_from(&further.outlasted);
            line.is_whole = further.is_whole && line.fits();
        }
        if !line.fits() {
            line.hosts.remove(MAX_NAMED / 2);
        }
        line
    }

    pub(in crate::membership) fn name_giver(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (guest, to): Holder,
        giver: Giver,
    ) {
        if let Some(view) = self.view().filter(|it| it.seat(&guest).is_some()) {
            self.send(now, net, to, Message::Papers(Papers::Gave(self.line_from(giver, view))));
        }
    }

    pub(in crate::membership) fn handle_giver(&mut self, member: DeviceId, line: Invited) {
        let is_member = self.view().is_some_and(|it| it.seat(&member).is_some());
        let own = &mut self.barring.hosts.own;
        let Some(ours) = own.line.as_ref().filter(|it| it.giver == line.giver) else { return };
        if is_member && !own.is_final && line.fits() {
            own.answered.insert(member);
            if line.is_whole || line.hosts.len() > ours.hosts.len() {
                self.take_line(line);
            }
        }
    }

    pub(in crate::membership) fn name_host(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        to: Incarnation,
    ) {
        match self.view().filter(|it| it.charter.channel.is_some()) {
            Some(view) if !self.is_guest() => {
                self.send(now, net, to, Message::Papers(Papers::Carded(self.carded(view))));
            }
            _ if self.barring.hosts.own.askers.len() < MAX_MEMBERS => {
                self.barring.hosts.own.askers.insert(to);
            }
            _ => {}
        }
    }
}
