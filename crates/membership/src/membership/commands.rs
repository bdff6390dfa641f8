//! What a person does in a call: invite, expel and answer questions.

use std::net::SocketAddr;
use std::sync::Arc;

use muster_base::{DeviceId, Incarnation, Signature, Time, wire};
use muster_consensus::{Act, Cause, MAX_BARRED, Mandate, Question, ViewNumber};
use muster_keys::Holder;
use muster_net::{Delivery, Net};

use super::Membership;
use crate::message::{Flag, Message};
use crate::polls::Sending;
use crate::presence::{Reach, has_quorum};
use crate::ticket::TicketSecret;
use crate::tuning::{BUSY_TICK, FEW, PROBE_EVERY};
use crate::{CommandError, Event, Motion, Name, PollId, Ticket, View};

/// How many members tell an entrant of the cancelled tickets.
const BRIEFERS: usize = 2;

impl Membership {
    /// A ticket that leads to the leader, to us at `addresses`, and to other members if they fit.
    pub fn invite(&self, net: &dyn Net, addresses: &[SocketAddr]) -> Result<Ticket, CommandError> {
        let view = self
            .view()
            .filter(|view| view.seat(&self.me.0).is_some())
            .ok_or(CommandError::NotSeated)?;
        let secret = self.tickets.open(view).ok_or(CommandError::NotSeated)?;
        Ok(self.ticket(net, view, secret.clone(), addresses))
    }

    pub(super) fn ticket(
        &self,
        net: &dyn Net,
        view: &View,
        secret: TicketSecret,
        addresses: &[SocketAddr],
    ) -> Ticket {
        let (issued, contacts) = ((view.number, view.print()), self.contacts(net, view, addresses));
        let mut ticket = Ticket::new(self.call, secret, self.me, issued, contacts);
        ticket.asks = view.charter.ask;
        ticket
    }

    /// Asks, until a step holds our own act, for a view that cancels every open ticket.
    pub fn cancel_tickets(&mut self) -> Result<(), CommandError> {
        self.cancel_known_tickets()?;
        self.acts.insist_on_cancel();
        Ok(())
    }

    /// The view that did what [`Self::cancel_tickets`] last asked for.
    pub fn cancelled_in(&self) -> Option<ViewNumber> {
        self.acts.cancelled_in()
    }

    /// Asks for a view without the tickets that are open in ours. Anybody's cancel will do.
    pub fn cancel_known_tickets(&mut self) -> Result<(), CommandError> {
        let view = self.changeable_view()?;
        self.sign_cancel(&view).ok_or(CommandError::NotSeated)?;
        self.stirred = true;
        Ok(())
    }

    pub(super) fn sign_cancel(&mut self, view: &View) -> Option<()> {
        view.seat(&self.me.0)?;
        let act = Act::CancelTickets(*view.tickets.last()?);
        self.acts.sign(self.call, act, &self.who.identity);
        Some(())
    }

    /// Asks the people to expel `subject`, and says yes.
    pub fn expel(&mut self, now: Time, subject: DeviceId) -> Result<PollId, CommandError> {
        let view = self.changeable_view()?;
        let seat = view.seat(&subject).map(|seat| &seat.name);
        let name = seat
            .or(view.absentee(&subject).map(|gone| &gone.name))
            .ok_or(CommandError::NoSuchMember)?;
        if subject == self.me.0 {
            return Err(CommandError::ExpelSelf);
        } else if seat.is_some() && view.seats.len() == 2 {
            return Err(CommandError::TooSmallToExpel);
        }
        let moved = self.move_to_expel(now, subject, name.clone(), self.revoked(&subject));
        moved.inspect(|id| self.polls.insist(*id))
    }

    pub(super) fn move_to_expel(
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
        let id = self.polls.ask_to_expel(now, subject, name, cause);
        let id = id.ok_or(CommandError::TooManyPolls)?;
        // An error only says that we have answered this question before.
        _ = self.answer_poll(id, true);
        Ok(id)
    }

    /// Answers a question. An answer cannot be changed.
    pub fn answer_poll(&mut self, id: PollId, yes: bool) -> Result<(), CommandError> {
        let question = self.polls.unanswered(id, &self.me.0).ok_or(CommandError::NoSuchPoll)?;
        let signature = question.answer(self.call, yes, &self.who.identity);
        self.polls.answer(id, self.me.0, (yes, signature));
        self.stirred = true;
        Ok(())
    }

    pub(super) fn handle_poll(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (member, voice): Holder,
        question: &Question,
        answer: Option<(bool, Signature)>,
    ) {
        // Whoever came after an expulsion had failed asks again under the same id. It is sent the
        // question back with no answer, and takes the next id.
        if question.motion == Motion::Expel && answer.is_none() {
            if self.polls.close_as_lost(now, question.id, &member) {
                _ = self.expel(now, question.subject);
            }
            return;
        } else if self.polls.is_long_lost(now, question.id) && answer.is_some_and(|it| it.0) {
            return self.send(now, net, voice, Message::Poll(question.clone(), None));
        }
        // The noes of a lost vote are repeated, and must not put it to whoever has come since. And only
        // a knock says that a newcomer is still there.
        let is_echo = answer.is_some_and(|it| !it.0 || question.motion == Motion::Admit);
        if (is_echo && !self.polls.knows(question.id)) || !self.polls.open(now, question) {
            return;
        }
        // Our person is not asked twice.
        if let Some(yes) =
            self.polls.opinion(&question.subject, &self.me.0).filter(|_| question.upholds())
        {
            _ = self.answer_poll(question.id, yes);
        }
        match answer {
            Some(answer) => self.count_answer(question, member, answer),
            None => _ = self.polls.renew(now, question.id),
        }
    }

    pub(super) fn handle_mandate(&mut self, now: Time, view: &View, mandate: &Mandate) {
        let may_open =
            mandate.question.motion == Motion::Expel || self.polls.knows(mandate.question.id);
        if may_open
            && mandate.yeses.len() == view.majority()
            && self.polls.open(now, &mandate.question)
        {
            for (seat, yes) in &mandate.yeses {
                let Some(seat) = view.at(*seat) else { return };
                self.count_answer(&mandate.question, seat.device, (true, *yes));
            }
        }
    }

    fn count_answer(&mut self, question: &Question, member: DeviceId, answer: (bool, Signature)) {
        if self.polls.unanswered(question.id, &member).is_some()
            && question.is_answered(self.call, &member, answer.0, &answer.1)
        {
            self.polls.answer(question.id, member, answer);
        }
    }

    /// Members repeat only their own answers, and those may die or forget them. So some may lack one.
    fn show_mandate(&mut self, now: Time, net: &mut dyn Net, view: &View, question: &Question) {
        let mandate = self.polls.mandates(view).into_iter().find(|it| it.question == *question);
        let Some(message) = mandate.map(|it| Message::Mandate(view.number, it)) else { return };
        let leader = view.seat(&view.leader).filter(|it| it.device != self.me.0);
        if view.seats.len() <= FEW {
            self.send_to_members(now, net, &message);
        } else if !self.has_quorum() {
            // No leader will act on it, so each must keep the condemnation for itself.
            let present = self.presence.seats().iter().filter(|it| it.in_touch);
            let mut to = Vec::from_iter(present.map(|it| it.voice));
            self.random.shuffle(&mut to);
            to.truncate(if to.len() <= FEW { FEW } else { 2 });
            net.send(now, &to, Delivery::Reliable, &wire::encode(&message));
        } else if let Some(leader) = leader.filter(|_| self.random.below(view.seats.len()) < FEW) {
            self.send(now, net, leader.incarnation, message);
        }
    }

    pub(super) fn update_polls(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let seats = self.presence.seats();
        self.polls.follow_seat(view, &self.me.0);
        // A few yeses may be a majority of a past view. Whoever is stranded cannot tell, and may regroup.
        let level = seats.iter().filter(|it| it.in_touch && it.status.view <= view.number);
        let is_newest = level.count() >= view.majority();
        if is_newest || self.is_stranded(now) {
            self.polls
                .note_condemnations(view, !is_newest, |it| !has_quorum(seats, &[it], |_| true));
        }
        let (changed, repeats) = self.polls.update(now, view, &self.me.0);
        changed.into_iter().for_each(|poll| self.emit(Event::Poll(poll)));
        for (question, answer, sending) in repeats {
            let first = sending == Sending::Opens;
            if !first {
                self.show_mandate(now, net, view, &question);
            }
            let (message, seats) = (Message::Poll(question, Some(answer)), view.seats.len());
            if seats <= FEW {
                self.send_to_members(now, net, &message);
                continue;
            }
            // The leader acts on the answers. The rest only show them, and are reminded in turns.
            let present = self.presence.seats().iter().filter(|seat| seat.in_touch);
            let (leaders, rest): (Vec<&Reach>, _) = present.partition(|seat| {
                seat.device == view.leader || self.presence.hub() == Some(seat.device)
            });
            let message = wire::encode(&message);
            net.send(
                now,
                &Vec::from_iter(leaders.iter().map(|it| it.voice)),
                Delivery::Reliable,
                &message,
            );
            // A crowd's answers come together, and their view just behind. With no multicast, the two fill a radio.
            let waits = sending == Sending::Answers && seats > 4 * FEW && !net.own().in_camp;
            if first || (!waits && self.random.below(seats * seats) < 4 * FEW * FEW) {
                net.send(
                    now,
                    &rest.iter().map(|it| it.voice).collect::<Vec<_>>(),
                    Delivery::Aloud,
                    &message,
                );
            }
        }
    }

    /// Asks for the secret of an open ticket, so that we can invite too.
    pub(super) fn want_ticket(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if self.tickets.open(view).is_some() || view.seat_of(self.me).is_none() {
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
        let others =
            self.presence.seats().iter().filter(|seat| seat.in_touch && seat.device != self.me.0);
        let mut holders: Vec<_> = others.filter(|seat| !seat.status.is(Flag::NoTicket)).collect();
        holders.sort_by_key(|seat| seat.device != view.leader);
        if let Some(holder) = holders.get(tries % holders.len().max(1)).map(|seat| seat.voice) {
            self.send(now, net, holder, Message::WantTicket);
        }
    }

    pub(super) fn give_ticket(&mut self, now: Time, net: &mut dyn Net, view: &View, asker: Holder) {
        if let Some(secret) = self.tickets.open(view).filter(|_| view.seat_of(asker).is_some()) {
            self.send(now, net, asker.1, Message::Ticket(secret.clone()));
        }
    }

    /// No view says which tickets were cancelled, and an entrant may be the one who leads a merge. So
    /// the most senior members tell it.
    pub(super) fn brief_entrants(&mut self, now: Time, net: &mut dyn Net) {
        let seats = self.presence.seats();
        let has_come = |entrant: &Incarnation| {
            seats.iter().any(|it| it.voice == *entrant && it.in_touch && it.has_taken_seat)
        };
        let come = self.tickets.take_entrants(has_come);
        let mut seniors = seats.iter().filter(|it| it.in_touch).take(BRIEFERS);
        if !come.is_empty() && seniors.any(|it| it.device == self.me.0) {
            for entrant in come {
                self.send(now, net, entrant, Message::Cancelled(self.tickets.cancelled().to_vec()));
            }
        }
    }

    fn changeable_view(&self) -> Result<Arc<View>, CommandError> {
        let seated = |view: &&Arc<View>| view.seat_of(self.me).is_some() && self.intent.is_in();
        let view = self.view().filter(seated).cloned().ok_or(CommandError::NotSeated)?;
        self.presence.is_quorate().then_some(view).ok_or(CommandError::CutOff)
    }
}
