//! Whom a merge takes along. A ticket can be used in one branch after another has cancelled it, and must
//! not lead from there into that other. But a cancel spares whoever had come by then, and whoever was
//! invited by somebody whom that other lists.

use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_net::Net;

use super::Membership;
use crate::message::Message;
use crate::ticket::Giver;
use crate::ticket_book::{Cancels, start_of};
use crate::{Memento, View};

impl Membership {
    /// Notes if a relative's ticket has led our person here. That relative may have cancelled it by then.
    pub(in crate::membership) fn note_old_ticket(&mut self) {
        if self.invitation.given().is_some_and(|it| it.call() != self.call)
            && !self.disk.has_record()
        {
            self.remember(self.me.0, Memento::LedTo(self.call));
        }
    }

    fn has_come_uninvited(&self) -> bool {
        self.remembered(|it| &it.led_to).contains(&self.call)
    }

    /// Takes that over from the branch that the person has `left`, unless a merge or a ticket has brought them.
    pub fn stay_uninvited(&mut self, left: &Self) {
        let has_ticket = left.finder.given().is_some_and(|it| it.call() == self.call);
        let has_merged = left.heading().is_some() && !self.descends_from(left.call);
        if left.has_come_uninvited() && !(has_ticket || has_merged) {
            self.remember(self.me.0, Memento::LedTo(self.call));
        }
    }

    /// Notes the time, if `view` seats somebody or cancels the tickets. Only a member who has just seen it
    /// proposed knows that they were open until now.
    pub(in crate::membership) fn time_tickets(&mut self, now: Time, view: &View) {
        // In the views that we have jumped, anybody may have hung up and used a ticket again.
        let has_jumped =
            self.tickets.entered_by.replace(view.number).is_some_and(|it| it.0 + 1 < view.number.0);
        let stays = |it: &DeviceId| !has_jumped && (view.seat(it).is_some() || view.dropped(it));
        self.tickets.entered_at.retain(|device, _| *device == self.me.0 || stays(device));
        view.seats
            .iter()
            .for_each(|it| _ = self.tickets.entered_at.entry(it.device).or_insert(now));
        let is_fresh = self.round.proposals.iter().any(|(it, _)| it.hash() == view.hash());
        if is_fresh && self.presence.is_quorate() && !self.seeker.is_knocking() {
            self.tickets.time_cancel(now, view);
        }
    }

    /// The tickets that this branch knows to be cancelled.
    pub(in crate::membership) fn cancels(&self, now: Time) -> Cancels {
        let told = self.tickets.told_cancelled.iter().flatten().copied();
        self.tickets.aged(now, self.tickets.cancelled().iter().map(start_of).chain(told))
    }

    /// Says that we cancel the open tickets only because `relative` has, and how long ago that was.
    /// Else the members would date the cancel from now.
    pub fn repeat_cancels(&mut self, now: Time, net: &mut dyn Net, relative: &Self) {
        let open = self.view().into_iter().flat_map(|view| &view.tickets);
        let repeated = open.filter(|it| {
            relative.tickets.cancelled().contains(it) && !self.tickets.repeated.contains(it)
        });
        let repeated =
            Vec::from_iter(repeated.map(|it| (*it, relative.tickets.age(now, &start_of(it)))));
        if !repeated.is_empty() && self.presence.is_quorate() {
            self.tickets.repeated = repeated.iter().map(|it| it.0).collect();
            self.tickets.repeated_from = Some(relative.call);
            self.tickets.handle_repeated(now, &repeated);
            self.send_to_members(now, net, &Message::Repeated(repeated));
        }
    }

    /// The cancels of `winner` that may bear on `member`, if we know them. We leave out any that we know
    /// to be later than its seat here, since a restart may have taken that knowledge from the member.
    /// With any that remain go the devices that we list and the winner does not.
    pub(in crate::membership) fn cancels_for(
        &self,
        now: Time,
        winner: &Self,
        member: &DeviceId,
    ) -> Option<Cancels> {
        let mut cancels = winner.tickets.known_cancels(now)?;
        cancels.retain(|_, age| !self.had_come(now, member, *age));
        for ticket in self.own_cancels_in(winner) {
            cancels.remove(&start_of(ticket));
        }
        let is_stranger = |it: &DeviceId| {
            winner.view().is_some_and(|view| view.seat(it).is_none() && !view.dropped(it))
        };
        if !cancels.is_empty() && is_stranger(member) {
            cancels.extend(self.listed().filter(is_stranger).map(|it| (start_of(&it), None)));
        }
        Some(cancels)
    }

    /// The tickets that `winner` has cancelled only because this branch had. Whatever their age, those
    /// cancels bear on nobody whom we list: our own door has enforced them.
    fn own_cancels_in<'a>(&self, winner: &'a Self) -> impl Iterator<Item = &'a DeviceId> {
        let view = self.view().filter(|_| winner.tickets.repeated_from == Some(self.call));
        let repeated = winner.tickets.repeated.iter();
        repeated.filter(move |it| view.is_some_and(|view| !view.tickets.contains(it)))
    }

    fn listed(&self) -> impl Iterator<Item = DeviceId> {
        self.view().into_iter().flat_map(|view| {
            view.seats.iter().map(|it| it.device).chain(view.absent.iter().map(|it| it.device))
        })
    }

    /// Whether `member` is known to have had a seat before a cancel of this `age`.
    fn had_come(&self, now: Time, member: &DeviceId, age: Option<u32>) -> bool {
        let stay = self.tickets.entered_at.get(member).map_or(Duration::ZERO, |at| now - *at);
        age.is_some_and(|age| ms(age.into()) + self.presence.round_trip() < stay)
    }

    /// Whether we may take a voucher for the branch that has made these `cancels`.
    pub(in crate::membership) fn may_go_along(&self, now: Time, cancels: Option<&Cancels>) -> bool {
        let was_good = |ticket: &DeviceId, cancels: &Cancels| {
            cancels.get(&start_of(ticket)).is_none_or(|age| self.had_come(now, &self.me.0, *age))
        };
        let Some(cancels) = cancels else { return !self.has_come_uninvited() };
        // After a restart it may have been anybody.
        let giver = self.own_giver();
        let mut givers =
            self.listed().filter(|it| *it != self.me.0 && (giver == Giver::NOBODY || giver.is(it)));
        let is_doubted =
            self.has_come_uninvited() || givers.any(|it| cancels.contains_key(&start_of(&it)));
        !is_doubted || self.notes.vouchers.all().iter().all(|it| was_good(&it.ticket, cancels))
    }
}
