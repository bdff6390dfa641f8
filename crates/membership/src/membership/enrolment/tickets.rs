//! Closing the tickets whose secrets a revoked device may know. With altered code, whoever it gives
//! one to need not say who did.
//!
//! A ticket is safe from a device only if it was drawn by a member who knew of the revocation. That
//! word travels with the secret, so whoever comes later asks for it before cancelling anything.

use muster_base::{DeviceId, Time, ms};
use muster_keys::Holder;

use super::Enrolment;
use crate::membership::Membership;
use crate::ticket::TicketSecret;
use crate::ticket_book::Withheld;
use crate::{Memento, TELL_BY, View};

impl Membership {
    /// Each open ticket, with each revoked device that has been where it was open. One whom the plan excludes goes
    /// by a stand-in, so that nothing is held against it once it is moved back.
    fn exposures(&self, view: &View) -> Vec<Withheld> {
        let Enrolment { notices, warnings, exclusions, .. } = &self.enrolment;
        if !exclusions.are_possible(notices) && warnings.count() == 0 && exclusions.tips.is_empty()
        {
            return Vec::new();
        }
        let is_revoked =
            |device: &DeviceId| *device != self.me.0 && self.warning_of(device).is_some();
        let gone = view.absent.iter().map(|gone| gone.device);
        let listed = view.seats.iter().map(|seat| seat.device).chain(gone);
        let excluded = |device| exclusions.of_listed(self.plan_setting()?, &device);
        // A guest who leads must be able to say that its ticket is kept from them, or card holders cancel each.
        let is_away = |device: &DeviceId| view.seat(device).is_none() || self.excludes(device);
        let tipped = |device| exclusions.tips.aliases(device).filter(move |_| is_away(&device));
        let listed = listed.filter(|it| *it != self.me.0).flat_map(|it| match is_revoked(&it) {
            true => vec![it],
            false => excluded(it).into_iter().chain(tipped(it)).collect(),
        });
        let here = listed.flat_map(|device| view.tickets.iter().map(move |open| (*open, device)));
        let before = self.remembered(|it| &it.holders).iter().copied();
        here.chain(
            before.filter(|(ticket, device)| is_revoked(device) && view.tickets.contains(ticket)),
        )
        .collect()
    }

    /// The revoked devices that may know the secret of an open ticket.
    pub(in crate::membership) fn revoked_ticket_holders(&self, view: &View) -> Vec<DeviceId> {
        let is_exposed = |pair: &Withheld| !self.is_withheld(pair);
        self.exposures(view).into_iter().filter(is_exposed).map(|(_, device)| device).collect()
    }

    pub(in crate::membership) fn is_withheld(&self, pair: &Withheld) -> bool {
        self.tickets.withheld.contains(pair) || self.remembered(|it| &it.withheld).contains(pair)
    }

    /// What we know to be withheld, of the tickets that `view` has open.
    pub(in crate::membership) fn withheld(&self, view: &View) -> Vec<Withheld> {
        let saved = self.remembered(|it| &it.withheld).iter();
        let saved =
            saved.filter(|it| view.tickets.contains(&it.0) && !self.tickets.withheld.contains(it));
        self.tickets.withheld.iter().chain(saved).copied().collect()
    }

    /// Notes that `view` opens a `ticket` whose secret has yet to leave this device.
    pub(in crate::membership) fn note_drawn(&mut self, view: &View, ticket: DeviceId) {
        self.tickets.first_drawn = (view.number.0 == 1).then_some(ticket);
        self.withhold(self.exposures(view).into_iter().filter(|(open, _)| *open == ticket));
    }

    /// A founder draws its ticket before the device has said what it knows.
    pub(in crate::membership) fn note_first_drawn(&mut self) {
        if let Some((view, ticket)) = self.view().cloned().zip(self.tickets.first_drawn) {
            self.note_drawn(&view, ticket);
        }
        self.tickets.first_drawn = None;
    }

    pub(in crate::membership) fn handle_ticket(
        &mut self,
        view: &View,
        (giver, _): Holder,
        secret: TicketSecret,
        withheld: Vec<Withheld>,
    ) {
        let is_believed = view.seat(&giver).is_some() && !self.shuts_out(&giver);
        if self.tickets.learn_if_open(secret, view) && is_believed {
            self.tickets.is_briefed = true;
            let counts =
                |(ticket, device): &Withheld| *device != giver && view.tickets.contains(ticket);
            self.withhold(withheld.into_iter().filter(counts));
        }
    }

    fn withhold(&mut self, pairs: impl Iterator<Item = Withheld>) {
        for (ticket, device) in pairs {
            self.tickets.withheld.insert((ticket, device));
            self.remember(device, Memento::Lacks(ticket));
        }
    }

    /// Takes such tickets for cancelled, so that each call that has one open is asked to cancel it,
    /// through any restart. If the next is drawn by one who does not know, that is done ever less often, until another leads.
    pub(super) fn close_exposed_tickets(&mut self, now: Time, view: &View) {
        for (_, device) in self.exposures(view) {
            if !self.kept().revoked.contains(&device) {
                self.remember(device, Memento::RevokedHost);
            }
        }
        // An expulsion cancels the tickets, and card holders vote for it unasked.
        let is_going = |device: &DeviceId| {
            self.polls.expelling(device).is_some() && self.verified().len() >= view.majority()
        };
        let is_doomed = |open: &DeviceId| self.kept().trust.has_cancelled(open.into());
        // Whoever has drawn a new one may not have said so yet.
        let may_learn = || {
            now - self.round.began_at < TELL_BY
                && view.leader != self.me.0
                && !self.shuts_out(&view.leader)
        };
        let can_ask =
            || !self.tickets.is_briefed && (may_learn() || !self.ticket_givers().is_empty());
        if self.revoked_ticket_holders(view).iter().all(is_going) {
            (self.enrolment.cancelling, self.enrolment.vain_draws) = Default::default();
        } else if view.seat_of(self.me).is_some() && !can_ask() {
            let cancels = !(self.tried_from.is_some()
                || self.is_disowned()
                || view.tickets.iter().all(is_doomed));
            if let Some(ticket) = view.tickets.last().filter(|_| view.leader != self.me.0) {
                self.enrolment.vain_draws.note(now, view.leader, *ticket);
            }
            if cancels {
                self.cancel_if_due(now, view);
            }
        }
        self.enrolment.vain_draws.expire(now).into_iter().for_each(|at| self.wake_by(at));
    }

    fn cancel_if_due(&mut self, now: Time, view: &View) {
        if self.enrolment.cancelling.poll(now, ms(300), ms(600_000), &mut self.random) {
            self.remember(self.me.0, Memento::Cut(view.tickets.iter().map(Into::into).collect()));
        }
        self.wake_by(self.enrolment.cancelling.due_at());
    }
}
