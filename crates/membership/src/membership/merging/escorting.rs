//! Whom a merge takes along. A ticket can be used in one branch after another has cancelled it, and must
//! not lead from there into that other. But a cancel spares whoever had come by then.

use std::time::Duration;

use muster_base::{DeviceId, Time, ms};

use super::Membership;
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

    /// Notes the time, if `view` seats us or cancels the tickets. Only a member who has just seen it
    /// proposed knows that they were open until now.
    pub(in crate::membership) fn time_tickets(&mut self, now: Time, view: &View) {
        if view.seat(&self.me.0).is_some() {
            self.tickets.entered_at.get_or_insert(now);
        }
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

    /// Those that a member has named to us, if one has. Our own list has the branch's that we come from too.
    pub(in crate::membership) fn told_cancels(&self, now: Time) -> Option<Cancels> {
        Some(self.tickets.aged(now, self.tickets.told_cancelled.as_ref()?.iter().copied()))
    }

    /// Whether we may take a voucher for the branch that has made these `cancels`.
    pub(in crate::membership) fn may_go_along(&self, now: Time, cancels: Option<&Cancels>) -> bool {
        let stay = self.tickets.entered_at.map_or(Duration::ZERO, |at| now - at);
        let is_later = |age: u32| ms(age.into()) + self.presence.round_trip() < stay;
        let was_good = |ticket: &DeviceId, cancels: &Cancels| {
            cancels.get(&start_of(ticket)).is_none_or(|age| age.is_some_and(is_later))
        };
        let mut ours = self.notes.vouchers.all().iter();
        !self.has_come_uninvited()
            || cancels.is_some_and(|cancels| ours.all(|it| was_good(&it.ticket, cancels)))
    }
}
