//! What a person does in a call: invite, expel and answer questions.

use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{DeviceId, Time};
use muster_consensus::{Act, Cause, Link, MAX_BARRED, ViewNumber};
use muster_keys::Holder;
use muster_net::Net;

use super::Membership;
use crate::limits::MAX_GIVEN;
use crate::message::{Flag, Message};
use crate::presence::Reach;
use crate::ticket::TicketSecret;
use crate::tuning::{BUSY_TICK, FEW, PROBE_EVERY};
use crate::{CommandError, Event, Memento, Motion, Name, PollId, Ticket, Trace, View};

impl Membership {
    /// A ticket that leads to the leader, to us at `addresses`, and to other members if they fit.
    pub fn invite(&self, net: &dyn Net, addresses: &[SocketAddr]) -> Result<Ticket, CommandError> {
        // A call without a majority cancels nothing, and may need a ticket to get its members back.
        let is_closing =
            |view: &Arc<View>| self.has_quorum() && !self.revoked_ticket_holders(view).is_empty();
        match self.is_disowned() {
            true => Err(CommandError::Revoked),
            false if self.is_voted_out(&self.me.0) => Err(CommandError::VotedOut),
            false if self.view().is_some_and(is_closing) => Err(CommandError::NotSeated),
            false => self.open_ticket(net, addresses).ok_or(CommandError::NotSeated),
        }
    }

    pub(super) fn open_ticket(&self, net: &dyn Net, addresses: &[SocketAddr]) -> Option<Ticket> {
        let view = self.view().filter(|view| view.seat(&self.me.0).is_some())?;
        Some(self.ticket(net, view, self.tickets.open(view)?.clone(), addresses))
    }

    pub(super) fn ticket(
        &self,
        net: &dyn Net,
        view: &View,
        secret: TicketSecret,
        addresses: &[SocketAddr],
    ) -> Ticket {
        let (issued, contacts) = ((view.number, view.print()), self.contacts(net, view, addresses));
        let mut ticket = Ticket::new(self.branch_id, secret, self.me, issued, contacts);
        ticket.asks = view.charter.ask;
        ticket
    }

    /// Notes that the person has been given `ticket` to pass on, so that their cancel ends it in any relative.
    pub fn note_given(&mut self, ticket: &Ticket) {
        self.tickets.given.insert(ticket.secret.key().device());
    }

    /// What the device is to remember of those, as this branch ends or before a cancel. Every relative knows the first.
    pub fn given(&self) -> impl Iterator<Item = (DeviceId, Memento)> {
        let is_own = |it: &&DeviceId| self.view().is_some_and(|view| !view.is_first_ticket(it));
        self.tickets.given.iter().filter(is_own).map(|it| (*it, Memento::Given))
    }

    /// Asks, until a step holds our own act, for a view that cancels every open ticket, and all that we have given.
    pub fn cancel_tickets(&mut self) -> Result<(), CommandError> {
        let view = self.changeable_view()?;
        self.acts.insist_on_cancel();
        self.pursue_cancel(&view);
        self.stirred = true;
        Ok(())
    }

    /// First closes the tickets that we have given in relatives, since a cancel covers all that are closed.
    pub(super) fn pursue_cancel(&mut self, view: &View) {
        if !self.acts.insists_on_cancel() || view.seat(&self.me.0).is_none() {
            return;
        }
        let given = self.remembered(|it| &it.given).iter().rev().take(MAX_GIVEN);
        let given =
            Vec::from_iter(given.filter(|it| view.is_unaware_of(it)).take(4 * FEW).copied());
        if given.is_empty() {
            self.sign_close(view, Act::CancelTickets);
        }
        for ticket in given {
            self.acts.sign(self.branch_id, Act::CloseGiven(ticket), &self.who.identity);
        }
    }

    /// The view that did what [`Self::cancel_tickets`] last asked for.
    pub fn cancelled_in(&self) -> Option<ViewNumber> {
        self.acts.cancelled_in()
    }

    /// Asks for a view without the tickets that are open in ours, for a relative's sake.
    pub fn close_tickets(&mut self) -> Result<(), CommandError> {
        let view = self.changeable_view()?;
        self.sign_close(&view, Act::CloseTickets);
        self.stirred = true;
        Ok(())
    }

    /// A cancel does all that a mere closing would, and takes its place.
    pub(super) fn sign_close(&mut self, view: &View, act: fn(DeviceId) -> Act) {
        let ticket = *view.tickets.last().expect("a view has a ticket");
        if view.seat(&self.me.0).is_some() && !self.acts.any(|it| *it == Act::CancelTickets(ticket))
        {
            self.acts.withdraw(|it| matches!(it, Act::CloseTickets(_)) && *it != act(ticket));
            self.acts.sign(self.branch_id, act(ticket), &self.who.identity);
        }
    }

    /// Says that `guest` belongs in the call, however it has come. It then hears all who trust this device,
    /// and needs no ticket until the next cancel.
    pub fn let_in(&mut self, guest: DeviceId) -> Result<(), CommandError> {
        let seated = |view: &&Arc<View>| view.seat_of(self.me).is_some() && self.intent.is_in();
        let view = self.view().filter(seated).cloned().ok_or(CommandError::NotSeated)?;
        if self.is_disowned() {
            return Err(CommandError::Revoked);
        } else if guest == self.me.0 || self.shuts_out(&guest) {
            return Err(CommandError::NoSuchMember);
        } else if view.members().any(|it| it == guest) {
            // Our own sound waits for no vote.
            self.remember(guest, Memento::spare(view.lines.comer((&guest).into())));
        } else if !self.has_quorum() {
            return Err(CommandError::CutOff);
        }
        self.trace(Trace::LetsIn(guest));
        self.trace(Trace::Rare("let in"));
        let ticket = view.tickets.last().expect("a view has a ticket").into();
        let link = Link::new(ticket, Some((&self.me.0).into()));
        if view.lines.has((&guest).into(), link) {
            let name = self.doubts.name_of(&guest, &view);
            self.emit(Event::LetIn { guest, name, by: self.me.0 });
        }
        self.acts.sign(self.branch_id, Act::LetIn(guest, link), &self.who.identity);
        self.stirred = true;
        Ok(())
    }

    /// Tells the call of a ticket that the person has given, though we had a place.
    pub(super) fn show_new_ticket(&mut self, view: &View) {
        if self.has_quorum()
            && !self.seeker.is_knocking()
            && let Some(link) = self.way_in.take_new_link(view, &self.me.0)
        {
            self.acts.sign(self.branch_id, Act::LetIn(self.me.0, link), &self.who.identity);
            self.stirred = true;
        }
    }

    /// Asks the people to expel `subject`, and says yes. To ask again leaves out those who have long been away.
    pub fn expel(&mut self, now: Time, subject: DeviceId) -> Result<PollId, CommandError> {
        self.expel_as(now, subject, None)
    }

    /// The same. A device that this call does not list is asked about by `name`.
    pub fn expel_as(
        &mut self,
        now: Time,
        subject: DeviceId,
        name: Option<&Name>,
    ) -> Result<PollId, CommandError> {
        let view = self.changeable_view()?;
        let seat = view.seat(&subject).map(|seat| &seat.name);
        let name = seat
            .or(view.absentee(&subject).map(|gone| &gone.name))
            .or(name.filter(|_| !view.barred.contains(&subject)))
            .ok_or(CommandError::NoSuchMember)?;
        if subject == self.me.0 {
            return Err(CommandError::ExpelSelf);
        } else if self.is_disowned() {
            return Err(CommandError::Revoked);
        } else if seat.is_some() && view.seats.len() == 2 {
            return Err(CommandError::TooSmallToExpel);
        }
        self.polls.withdraw(now, &view, &subject, &self.me.0);
        let moved = self.move_to_expel(now, subject, name.clone(), self.revoked(&subject));
        moved.inspect(|id| self.polls.insist(now, *id))
    }

    pub(super) fn move_to_expel(
        &mut self,
        now: Time,
        subject: DeviceId,
        name: Name,
        upholds: bool,
    ) -> Result<PollId, CommandError> {
        let id = self.ask_to_expel(now, subject, name, upholds)?;
        // An error only says that we have answered this question before.
        _ = self.answer_poll(id, true);
        Ok(id)
    }

    pub(super) fn ask_to_expel(
        &mut self,
        now: Time,
        subject: DeviceId,
        name: Name,
        upholds: bool,
    ) -> Result<PollId, CommandError> {
        if self.view().is_some_and(|view| view.barred.len() >= MAX_BARRED) {
            return Err(CommandError::TooManyBars);
        }
        let cause = match upholds {
            false => Cause::Person,
            true if self.revoked(&subject) => Cause::Notice,
            true => Cause::Bar,
        };
        self.polls.ask_to_expel(now, subject, name, cause).ok_or(CommandError::TooManyPolls)
    }

    /// Answers a question. An answer cannot be changed.
    pub fn answer_poll(&mut self, id: PollId, yes: bool) -> Result<(), CommandError> {
        let question = self.polls.unanswered(id, &self.me.0).ok_or(CommandError::NoSuchPoll)?;
        if yes && self.is_disowned() {
            return Err(CommandError::Revoked);
        }
        let signature = question.answer(self.branch_id, yes, &self.who.identity);
        if yes && question.motion == Motion::Expel && self.finder.is_idle {
            self.trace(Trace::Agrees(question.subject));
        }
        self.polls.answer(id, self.me.0, (yes, signature));
        self.stirred = true;
        Ok(())
    }

    /// Asks for the secret of an open ticket, so that we can invite too, or learn whom it is kept from.
    pub(super) fn want_ticket(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let is_content = || {
            (self.tickets.is_briefed || self.revoked_ticket_holders(view).is_empty())
                && (!self.tickets.may_lack_one(view) || self.ticket_givers().is_empty())
        };
        if self.tickets.open(view).is_some() && is_content()
            || view.seat_of(self.me).is_none()
            || self.is_disowned()
        {
            return;
        }
        // All lack a new ticket at once, so in a large call they take turns.
        let place = view.index(&self.me.0).map_or(0, usize::from).saturating_sub(FEW);
        let enters =
            view.number.0 > 1 && view.seat(&self.me.0).is_some_and(|it| it.since == view.number);
        let place = if enters { 0 } else { place };
        let (wait, trip) = (BUSY_TICK * place as u32, self.presence.round_trip());
        let Some(tries) = self.tickets.ask(now, wait, trip) else {
            return self.wake_by(now + PROBE_EVERY);
        };
        // A secret is better than none, whoever has it.
        let mut holders = self.ticket_givers();
        if holders.is_empty() {
            holders.extend(self.others_in_touch().filter(|seat| !seat.status.is(Flag::NoTicket)));
            holders.retain(|_| self.tickets.open(view).is_none());
        }
        holders.sort_by_key(|seat| seat.device != view.leader);
        if let Some(holder) = holders.get(tries % holders.len().max(1)).map(|seat| seat.voice) {
            self.send(now, net, holder, Message::WantTicket);
        }
    }

    /// The members in good standing who have the secret of an open ticket.
    pub(super) fn ticket_givers(&self) -> Vec<&Reach> {
        let can_give = |it: &&Reach| !it.status.is(Flag::NoTicket) && !self.shuts_out(&it.device);
        self.others_in_touch().filter(can_give).collect()
    }

    pub(super) fn give_ticket(&mut self, now: Time, net: &mut dyn Net, view: &View, asker: Holder) {
        let withheld = self.withheld(view);
        let may_invite = view.seat_of(asker).is_some()
            && self.warning_of(&asker.0).is_none()
            && !self.excludes(&asker.0)
            && withheld.iter().all(|(_, device)| *device != asker.0);
        for secret in self.tickets.to_share(view).into_iter().filter(|_| may_invite) {
            self.send(now, net, asker.1, Message::Ticket(secret, withheld.clone()));
        }
    }

    fn changeable_view(&self) -> Result<Arc<View>, CommandError> {
        let seated = |view: &&Arc<View>| view.seat_of(self.me).is_some() && self.intent.is_in();
        let view = self.view().filter(seated).cloned().ok_or(CommandError::NotSeated)?;
        self.presence.is_quorate().then_some(view).ok_or(CommandError::CutOff)
    }
}
