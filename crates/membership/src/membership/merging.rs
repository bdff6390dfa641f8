//! A merge is a view: the branch that gives way votes where it goes.
//!
//! A member that has a seat in both branches proposes that, and is the *guide*. The view names a view of
//! the other branch, so whoever has it, however late, can tell that branch from a forgery.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Time, ms, wire};
use muster_consensus::{Act, Heading, MAX_BARRED, MAX_TICKETS, Voucher};
use muster_keys::Holder;
use muster_net::{Delivery, Door, Net};

use super::leaving::Intent;
use crate::campaign::Campaign;
use crate::doubts::welcome;
use crate::membership::Membership;
use crate::message::{Escort, Message};
use crate::tuning::REPEAT_EVERY;
use crate::{Lead, Output, Ticket, View};

/// How long each member of a camp leaves it to the one before it to ask for the move.
const GUIDE_TURN: Duration = ms(40);

/// Whether a branch bars all whom a relative bars.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bars {
    /// It does.
    United,
    /// Its people are being asked.
    Asking,
    /// Its people have said no.
    Declined,
    /// Its list has no room for them.
    TooMany,
}

impl Membership {
    /// Where this branch has voted to go.
    pub fn heading(&self) -> Option<&Heading> {
        self.merger.heading(&self.view()?.course)
    }

    /// Whether that vote leads to `relative`.
    pub fn is_headed_for(&self, relative: BranchId) -> bool {
        self.view().is_some_and(|view| self.merger.leads_to(&view.course, relative))
    }

    /// If this branch and `relative` have each voted to go into the other, voids the vote of the one that ranks
    /// first. Else their people would change places. True if that is this one.
    pub fn break_tie_with(&mut self, relative: &mut Self) -> bool {
        let voted = |it: &Self| Some(it.view()?.course.heading?.to);
        if (voted(self), voted(relative)) != (Some(relative.branch_id), Some(self.branch_id)) {
            return false;
        }
        let stays = relative.ranks_after(self);
        let first = if stays { self } else { relative };
        first.stirred |= first.heading().is_some();
        first.void_heading();
        stays
    }

    /// Whether this branch has voted to go, or we have asked it to. That request cannot be recalled.
    pub fn may_be_headed(&self) -> bool {
        self.heading().is_some() || self.acts.any(|act| matches!(act, Act::Head(_, Some(_))))
    }

    /// Whether our last vote is for a view that ends the vote to go, and may yet win. Those who choose such a view
    /// must stay to see it, or whoever has it would be left behind with no way to follow.
    pub fn may_stay_after_all(&self) -> bool {
        let Some((view, vote)) = self.view().zip(self.voter.acceptor().accepted()) else {
            return false;
        };
        let ends_it = |next: View| next.course.heading != view.course.heading;
        self.presence.is_quorate() && vote.step.apply(view).is_some_and(ends_it)
    }

    /// Whether others would come along, if this branch merged into another.
    pub fn has_followers(&self) -> bool {
        self.presence.is_quorate() && self.presence.seats().len() > 1
    }

    /// Asks for the view by which all go to `winner`, in which this peer has a seat and `ticket`.
    pub fn head_for(&mut self, now: Time, net: &mut dyn Net, winner: &Self, ticket: &Ticket) {
        let Some(view) = winner.view() else { return };
        let is_ours =
            |act: &Act| matches!(act, Act::Head(_, Some(it)) if it.to == winner.branch_id);
        // A camp gets its seats together, and one guide is enough.
        let rank = self.view().and_then(|view| view.index(&self.me.0)).unwrap_or_default();
        let seated_at = winner.presence.seats().iter().filter_map(|seat| seat.seated_at).min();
        let turn = seated_at.unwrap_or_default() + GUIDE_TURN * u32::from(rank);
        if now < turn && self.fellows(now, net) > 0 {
            self.wake_by(turn);
        } else if !self.acts.any(is_ours) {
            let (guide, incarnation) = winner.me;
            let anchor = (view.number, view.print());
            self.sign_heading(Some(Heading { to: winner.branch_id, guide, incarnation, anchor }));
            // The vouchers must be there before the certificate.
            self.show_way(now, net, winner, ticket);
        }
    }

    fn sign_heading(&mut self, heading: Option<Heading>) {
        self.acts.withdraw(|act| matches!(act, Act::Head(..)));
        let act = Act::Head(self.number(), heading);
        self.acts.sign(self.branch_id, act, &self.who.identity);
        self.stirred = true;
    }

    /// The peer has given up on `relative`. The person is told again of one that still answers.
    /// If it is the guide to that one, the vote has come to nothing.
    pub fn stay(&mut self, relative: BranchId) {
        if self.heading().is_some_and(|it| (it.to, it.guide) == (relative, self.me.0)) {
            self.void_heading();
        }
        self.acts.withdraw(|act| matches!(act, Act::Head(_, Some(_))));
        self.offers.clear();
    }

    /// Gives up a branch that is tried, but not yet its seat. An expulsion has cancelled every ticket, so
    /// after a leave there would be no way back under another guide.
    pub fn hold_back(&mut self, now: Time) {
        if self.intent.is_in() {
            self.set_intent(Intent::Withdrawing { since: now });
        }
    }

    /// The peer has come back from where the heading leads, and must not go to and fro.
    pub(super) fn void_heading(&mut self) {
        self.history.iter().for_each(|history| self.merger.give_up(&history.view().course));
    }

    /// Sets out once a view says where, and withdraws a heading that has come to nothing.
    pub(super) fn pursue_heading(&mut self, now: Time, view: &View) {
        let Some(heading) = &view.course.heading else { return };
        if self.merger.handle_course(now, &view.course) {
            // Those who go first can take no further key here, and a takeover would make them deaf to us.
            if let Campaign::Idle { until } = &mut self.round.campaign {
                *until = (*until).max(now + 2 * REPEAT_EVERY);
            }
            if heading.guide != self.me.0 {
                self.merger.handle_way_shown(now);
            }
            self.follow_heading(None, Lead::Headed);
        }
        let has_lapsed = self.merger.has_lapsed(now, self.presence.quorate_for(now));
        let is_asked = self.acts.any(|act| matches!(act, Act::Head(..)));
        if (self.heading().is_none() || has_lapsed && view.leader == self.me.0) && !is_asked {
            self.sign_heading(None);
        }
    }

    /// Leads where the view says, first through `address`. Nobody's word counts there but the guide's.
    pub fn follow_heading(
        &mut self,
        address: Option<SocketAddr>,
        lead: fn(Ticket, DeviceId) -> Lead,
    ) {
        let Some((view, heading)) = self.view().zip(self.heading()) else { return };
        let Heading { to, guide, incarnation, anchor } = *heading;
        let doors = address.into_iter().chain(self.notes.addresses.get(&guide).copied());
        let mut way = Ticket::new(to, Default::default(), (guide, incarnation), anchor, doors);
        way.asks = view.charter.ask;
        if self.disk.has_record() && !self.shuts_out(&guide) {
            self.outputs.push_back(Output::Lead(lead(way, guide)));
        }
    }

    /// Whether it is time to [show the way](Self::show_way) again.
    pub fn owes_the_way(&self, now: Time) -> bool {
        self.merger.owes_the_way(now) && self.others_in_touch().next().is_some()
    }

    /// Gives each member who has no seat in `winner` a voucher of its own. The secret of the `ticket`
    /// stays here: one of them may be a lost device that only the winner knows of.
    pub fn show_way(&mut self, now: Time, net: &mut dyn Net, winner: &Self, ticket: &Ticket) {
        self.merger.handle_way_shown(now);
        let (key, way) = (ticket.secret.key(), ticket.without_secret());
        // Before we have left, this only comes ahead of a vote, and must not pass for its result.
        let voted = self.view().and_then(|view| view.course.heading);
        let is_onward = self.retired && voted.is_some_and(|it| it.to != winner.branch_id);
        let is_there =
            |device| winner.presence.seats().iter().any(|it| it.device == device && it.in_touch);
        let welcome = self.view().zip(winner.view()).map(|(ours, theirs)| welcome(ours, theirs));
        for seat in self.others_in_touch() {
            let is_barred = winner.view().is_some_and(|view| view.barred.contains(&seat.device));
            if !(is_there(seat.device)
                || is_barred
                || self.revoked(&seat.device)
                || self.excludes(&seat.device))
            {
                let is_welcome = welcome.iter().any(|it| it.contains(&seat.device));
                let escort =
                    Escort { voucher: is_welcome.then(|| Voucher::new(&key, &seat.device)) };
                let word = match is_onward {
                    true => Message::Onward(way.clone(), escort),
                    false => Message::Merge(way.clone(), Some(escort)),
                };
                net.send(now, &[seat.voice], Delivery::Reliable, &wire::encode(&word));
            }
        }
    }

    /// Tells the members where the relative is that has refused `trial`. It may list one of them.
    pub fn share_lead(&mut self, now: Time, net: &mut dyn Net, trial: &Self) {
        if let Some(way) = trial.invitation.ticket().map(Ticket::without_secret) {
            self.send_to_members(now, net, &Message::Merge(way, None));
        }
    }

    /// Asks who is there at the door of `trial`, which was tried from the branch that this one has closed.
    /// Another member's answer would start its download again, so the spare knock goes there too.
    pub fn knock_after(&self, now: Time, net: &mut dyn Net, trial: &Self) {
        if let Some(door) = trial.invitation.ticket().and_then(|it| it.addresses().next()) {
            (0..2).for_each(|_| net.knock(now, self.family(), Door::Known(door), &Self::enquiry()));
        }
    }

    /// Takes a member's word of a relative.
    pub(super) fn handle_merge(
        &mut self,
        now: Time,
        view: &View,
        sender: Holder,
        way: Ticket,
        escort: Option<Escort>,
        is_onward: bool,
    ) {
        if view.seat_of(sender).is_none() || self.shuts_out(&sender.0) {
            return;
        }
        let is_ours = |it: &Escort| it.voucher.is_none_or(|it| it.is_for(&self.me.0));
        let Some(Escort { voucher }) = escort.filter(is_ours) else {
            self.finder.handle_rally(now);
            // Whoever answers there is judged like anybody else.
            return way.addresses().take(1).for_each(|at| self.knock_soon(now, at));
        };
        let new = voucher.filter(|it| self.notes.vouchers.of(&it.ticket).is_none());
        let lead = if new.is_some() { Lead::Headed } else { Lead::Merge };
        new.into_iter().for_each(|it| self.notes.vouchers.add(it));
        self.merger.handle_led(now);
        match self.heading().copied() {
            Some(heading) if heading.to == way.branch_id() => {
                self.follow_heading(way.addresses().next(), lead)
            }
            Some(heading)
                if is_onward
                    && heading.guide == sender.0
                    && let Some(is_news) = self.merger.handle_onward(now, way.branch_id()) =>
            {
                let lead = if is_news { Lead::Headed } else { lead };
                self.outputs.push_back(Output::Lead(lead(way, sender.0)));
            }
            _ => {}
        }
    }

    /// Asks this branch's people to expel those of `barred` that it does not bar yet. They are asked,
    /// not told: else anyone could evict a member by regrouping alone and coming back.
    pub fn unite_bars(&mut self, now: Time, barred: &[DeviceId]) -> Bars {
        let Some(view) = self.view().cloned() else { return Bars::Asking };
        let lacking = Vec::from_iter(barred.iter().filter(|device| !view.barred.contains(device)));
        if lacking.is_empty() {
            return Bars::United;
        } else if view.barred.len() + lacking.len() > MAX_BARRED {
            return Bars::TooMany;
        } else if lacking.iter().any(|device| self.polls.times_spared(device) > 0) {
            return Bars::Declined;
        }
        lacking.into_iter().rev().for_each(|device| _ = self.second_bar(now, &view, *device));
        Bars::Asking
    }

    /// A scout's person is not asked, and its seat must not stand in the way of a majority. So it says yes
    /// to a bar that it has, once the people have decided without it.
    pub fn follow_the_people(&mut self) {
        let Some(view) = self.view().filter(|_| self.tried_from.is_some()) else { return };
        for question in self.polls.held_up_by_scouts(view) {
            if self.remembered(|it| &it.barred).contains(&question.subject) {
                // An error only says that we have answered before.
                _ = self.answer_poll(question.id, true);
            }
        }
    }

    /// Asks for the tickets that `loser` has drawn since the two parted to be open here too, so that those which it
    /// has given out still admit. A cancel on either side has ended that.
    pub fn adopt_tickets(&mut self, loser: &Self) {
        let Some((ours, theirs)) = self.view().cloned().zip(loser.view()) else { return };
        let (shared, new): (Vec<_>, Vec<_>) =
            theirs.tickets.iter().partition(|it| ours.tickets.contains(it));
        for (beside, ticket) in
            shared.first().into_iter().cycle().zip(new).filter(|_| ours.tickets.len() < MAX_TICKETS)
        {
            self.stirred |= self.acts.sign(
                self.branch_id,
                Act::OpenTicket { ticket, beside: *beside },
                &self.who.identity,
            );
        }
    }

    /// Whether `winner` has room for all who are with us.
    pub fn fits_into(&self, winner: &Self) -> bool {
        let Some(winner) = winner.view() else { return false };
        let coming = self.others_in_touch().filter(|seat| winner.seat(&seat.device).is_none());
        winner.seats.len() + coming.count() <= self.who.probe.seats()
    }

    /// Whether `relative` has a ticket open that we have cancelled, or that a revoked device that is
    /// with us may hold.
    pub fn endangers(&self, relative: &View) -> bool {
        let listed = self.view().into_iter().flat_map(|view| view.tickets.iter().copied());
        let mut ours = listed.chain(self.tickets.keys().map(|key| key.device()));
        let revoked = self.revoked_listeners();
        let is_exposed = |ticket| revoked.iter().any(|it| !self.is_withheld(&(ticket, it.device)));
        ours.any(|it| relative.tickets.contains(&it) && is_exposed(it))
            || self.view().is_some_and(|view| {
                relative.tickets.iter().any(|it| view.lines.closed().contains(&it.into()))
            })
    }
}
