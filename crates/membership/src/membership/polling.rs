//! How the people's answers travel, and how a member that has missed or forgotten some catches up.

use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Signature, Time, wire};
use muster_book::Electorate;
use muster_consensus::{Mandate, Question};
use muster_keys::Holder;
use muster_net::{Delivery, Net};
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::message::Message;
use crate::polls::{Asking, Occasion, Opinion, PollNews, Sending, is_done};
use crate::presence::{Reach, has_quorum};
use crate::tuning::{FEW, POLL_LIFE, POLL_REPEAT, REPEAT_EVERY};
use crate::{Event, MAX_MEMBERS, Memento, Motion, Seat, View, ViewNumber};

/// What a member says of a question.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PollWord {
    /// The newcomer whom it is about still knocks.
    Knocks,
    /// It is open. With the sender's answer, if it has one.
    Open(Standing, Option<Opinion>),
    /// The same, with the answer that the receiver has given, perhaps in an earlier life.
    Yours(Standing, Opinion),
    /// The expulsion failed this long ago. With the noes, if they may lift a bar or the sender is its subject.
    Lost(Duration, Vec<(DeviceId, Signature)>),
    /// The sender's no to an expulsion that it saw fail this long ago.
    Refused(Duration, Signature),
    /// The sender has the expulsion open, and has not answered.
    Undecided,
    /// As `Open` with no answer, from a scout: its person cannot be asked.
    Scouted(Duration),
    /// Is it open, from this occasion?
    Whether(Occasion),
    /// It is.
    Still(Standing),
    /// As `Whether`, and is it put aside? The sender has not seen it end.
    Kept(Occasion),
}

/// How an open question stands at a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The member's newest view.
    view: ViewNumber,
    /// It stays open for this long at most.
    left: Duration,
    asking: Asking,
}

impl Membership {
    pub(super) fn handle_poll(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        sender: Holder,
        question: &Question,
        word: PollWord,
    ) {
        let (id, admits) = (question.id, question.motion == Motion::Admit);
        self.follow_seat(view);
        self.recall_noes(now);
        match word {
            PollWord::Knocks => {
                if admits && self.polls.open(now, question) {
                    self.polls.renew(now, id);
                }
            }
            PollWord::Open(..) | PollWord::Scouted(_)
                if self.polls.long_lost_at(now, id).is_some() =>
            {
                if self.holds_the_tally(view) {
                    self.tell_of_loss(now, net, question, sender.1);
                }
            }
            PollWord::Undecided => self.tell_of_loss(now, net, question, sender.1),
            PollWord::Open(standing, answer) => {
                // The noes of a lost vote are repeated, and must not put it to whoever has come since.
                // And only a knock says that a newcomer is still there.
                let is_echo = admits || answer.is_some_and(|(yes, _)| !yes);
                let named =
                    (standing.view >= view.number).then(|| standing.asking.electorate.clone());
                if (!is_echo || self.polls.knows(id))
                    && self.take_standing(now, view, &sender.0, question, standing)
                {
                    named.iter().for_each(|it| {
                        self.name_the_absent(now, net, view, sender.1, question, it)
                    });
                    self.hear_member(question, sender, answer);
                }
            }
            PollWord::Scouted(left) => {
                if !admits && self.open_poll(now, question, left) {
                    self.hear_member(question, sender, None);
                    self.polls.note_asker(id, sender.0, true);
                }
            }
            PollWord::Whether(occasion) | PollWord::Kept(occasion) => {
                if matches!(word, PollWord::Kept(_)) && view.course.rump.lacks == 0 {
                    self.handle_kept(now, id, occasion);
                }
                if self.polls.is_open_from(id, occasion) {
                    let word = PollWord::Still(self.standing(now, view, question));
                    self.send(now, net, sender.1, Message::Poll(question.clone(), word));
                }
            }
            PollWord::Still(standing) => {
                if (!admits || self.polls.knows(id)) && !is_done(question, view) {
                    self.take_standing(now, view, &sender.0, question, standing);
                }
            }
            PollWord::Yours(standing, answer) => {
                if !is_done(question, view)
                    && self.take_standing(now, view, &sender.0, question, standing)
                {
                    self.count_answer(question, self.me.0, answer);
                }
            }
            PollWord::Refused(ago, no) => {
                let is_old = self.polls.is_insisted_on_after(id, before(now, ago));
                if is_old && !self.shuts_out(&sender.0) {
                    self.close_as_lost(now, net, question, ago, &sender.0);
                } else if self.polls.knows(id) && self.polls.open(now, question) {
                    self.hear_member(question, sender, Some((false, no)));
                }
            }
            PollWord::Lost(..) if admits || self.shuts_out(&sender.0) => {}
            PollWord::Lost(ago, noes) => {
                for (member, no) in noes.into_iter().take(MAX_MEMBERS) {
                    if view.seat(&member).is_some() || self.polls.was_asked(id, &member) {
                        self.count_answer(question, member, (false, no));
                    }
                }
                // The subject may be the last who knows, but must show the noes.
                if sender.0 != question.subject || self.polls.was_defeated(id) {
                    self.close_as_lost(now, net, question, ago, &sender.0);
                }
            }
        }
    }

    fn standing(&self, now: Time, view: &View, question: &Question) -> Standing {
        let left = self.polls.time_left(now, question.id, view);
        Standing { view: view.number, left, asking: self.polls.asking(question.id, view) }
    }

    /// Says whom a question awaits, if `member` has not `named` them all, or awaits some whom we have timed. It may
    /// have come since they dropped out, and those who saw that may never answer.
    fn name_the_absent(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        member: Incarnation,
        question: &Question,
        named: &Electorate<DeviceId>,
    ) {
        let (standing, seats) = (self.standing(now, view, question), view.seats.len());
        let ours = &standing.asking.electorate;
        let is_news = !named.untimed.is_subset(&ours.untimed)
            || question.subject != self.me.0 && !named.has_all_of(ours);
        if !is_news || question.upholds() || !self.polls.is_open(question.id) {
            return;
        }
        let message = Message::Poll(question.clone(), PollWord::Still(standing));
        if seats <= FEW {
            self.send_to_members(now, net, &message);
        } else if self.holds_the_tally(view) || self.random.below(seats) < FEW {
            let leader = self.others_in_touch().find(|it| it.device == view.leader);
            let to = Vec::from_iter(leader.map(|it| it.voice).into_iter().chain([member]));
            net.send(now, &to, Delivery::Reliable, &wire::encode(&message));
        }
    }

    /// Opens a question on the word of `member`. One who has yet to learn of its seat cannot know how it stands.
    fn take_standing(
        &mut self,
        now: Time,
        view: &View,
        member: &DeviceId,
        question: &Question,
        standing: Standing,
    ) -> bool {
        let is_open = view.seat(member).is_some_and(|seat| seat.since <= standing.view)
            && self.open_poll(now, question, standing.left);
        if is_open && standing.view >= view.number {
            self.polls.time_absences(question.id, &standing.asking.electorate);
        }
        if is_open && *member != question.subject && !self.shuts_out(member) {
            self.polls.note_asking(question.id, standing.asking);
        }
        is_open
    }

    fn close_as_lost(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        question: &Question,
        ago: Duration,
        witness: &DeviceId,
    ) {
        // Whoever came after an expulsion had failed has asked under the same id, and takes the next.
        if self.polls.close_as_lost(before(now, ago), question.id, witness) {
            // So do those to whom it has just put the old one.
            for voice in Vec::from_iter(self.others_in_touch().map(|seat| seat.voice)) {
                self.tell_of_loss(now, net, question, voice);
            }
            _ = self.expel_as(now, question.subject, Some(&question.name));
        }
    }

    /// Whoever has answered repeats that, and is told if the vote is over. The rest must ask.
    fn ask_if_lost(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let mut open = self.polls.open_expulsions(&self.me.0);
        open.retain(|(question, ours)| ours.is_none() && !question.upholds());
        if open.is_empty() || now >= self.recall.asks_at {
            self.recall.asks_at = now + POLL_REPEAT * (1 + view.seats.len() / FEW) as u32;
            for (question, _) in open {
                let others = Vec::from_iter(self.others_in_touch().map(|seat| seat.voice));
                if let Some(anybody) = others.get(self.random.below(others.len().max(1))) {
                    self.send(now, net, *anybody, Message::Poll(question, PollWord::Undecided));
                }
            }
        }
    }

    fn tell_of_loss(&mut self, now: Time, net: &mut dyn Net, question: &Question, to: Incarnation) {
        let Some(at) = self.polls.lost_at(question.id) else { return };
        let needs_noes = question.upholds() || question.subject == self.me.0;
        let noes = if needs_noes { self.polls.noes(question.id) } else { Vec::new() };
        self.send(now, net, to, Message::Poll(question.clone(), PollWord::Lost(now - at, noes)));
    }

    /// Whether we know that `member`, which may be this device, is revoked. Its yes then decides nothing.
    pub(super) fn has_no_say(&self, member: &DeviceId) -> bool {
        self.warning_of(member).is_some() || *member == self.me.0 && self.is_disowned()
    }

    /// Opens a question that has no more than this time `left`. False if it clashes or there is no room.
    pub(super) fn open_poll(&mut self, now: Time, question: &Question, left: Duration) -> bool {
        let is_open = self.polls.open(now, question);
        if is_open {
            self.polls.lapse_by(question.id, now + left.min(POLL_LIFE));
        }
        is_open
    }

    fn hear_member(&mut self, question: &Question, member: Holder, answer: Option<Opinion>) {
        // Our person is not asked twice for a yes. Their no was not about a bar, or has been outvoted.
        if question.upholds() && self.polls.would_expel(&question.subject, &self.me.0) {
            _ = self.answer_poll(question.id, true);
        }
        match answer {
            Some(answer) => {
                self.count_answer(question, member.0, answer);
                self.polls.note_memory(question.id, member, answer.0);
            }
            None => self.polls.note_asker(question.id, member.0, false),
        }
    }

    /// Whether we are one of those to whom every answer is sent.
    fn holds_the_tally(&self, view: &View) -> bool {
        view.seats.len() <= FEW || view.leader == self.me.0 || self.presence.is_hub()
    }

    /// Shows members the answers that we count for them, until each has repeated its own. No disk need
    /// have them. This goes ahead of our own answer, which would put the question to their person.
    fn hand_answers_back(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let forgotten = self.others_in_touch().flat_map(|seat| {
            self.polls.forgotten_by((seat.device, seat.voice)).map(|(question, answer)| {
                let word = PollWord::Yours(self.standing(now, view, question), answer);
                (seat.voice, Message::Poll(question.clone(), word))
            })
        });
        for (voice, message) in Vec::from_iter(forgotten) {
            self.recall.hands_back_at = now + REPEAT_EVERY;
            self.send(now, net, voice, message);
        }
    }

    pub(super) fn handle_mandate(&mut self, now: Time, view: &View, mandate: &Mandate) {
        let may_open =
            mandate.question.motion == Motion::Expel || self.polls.knows(mandate.question.id);
        if may_open
            && (view.majority()..=view.seats.len()).contains(&mandate.yeses.len())
            && self.polls.open(now, &mandate.question)
        {
            for (seat, yes) in &mandate.yeses {
                let Some(seat) = view.at(*seat) else { return };
                self.count_answer(&mandate.question, seat.device, (true, *yes));
            }
        }
    }

    fn count_answer(&mut self, question: &Question, member: DeviceId, answer: Opinion) {
        if self.polls.is_news(question.id, &member, answer.0)
            && !(answer.0 && self.has_no_say(&member))
            && question.is_answered(self.branch_id, &member, answer.0, &answer.1)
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

    /// See [`crate::polls::Polls::follow_seat`].
    fn follow_seat(&mut self, view: &View) {
        let unsure = self.polls.follow_seat(view, &self.me.0);
        self.shelve(unsure);
    }

    /// What the device must keep of the people's noes, if this record goes and no other takes them over.
    pub fn noes_to_keep(&self, now: Time) -> impl Iterator<Item = (DeviceId, Memento)> {
        self.polls.noes_to_keep(now)
    }

    /// See [`crate::polls::Polls::recall_noes`].
    fn recall_noes(&mut self, now: Time) {
        let kept = self.remembered(|it| &it.noes).to_vec();
        for (giver, memento) in self.polls.recall_noes(now, &kept) {
            self.remember(giver, memento);
        }
    }

    pub(super) fn update_polls(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let mut polls = std::mem::take(&mut self.polls);
        polls.strike_yeses(|member| self.has_no_say(member));
        self.polls = polls;
        self.follow_seat(view);
        self.recall_noes(now);
        let seats = self.presence.seats();
        // A few yeses may be a majority of a past view. Whoever is stranded cannot tell, and may regroup.
        let level = seats.iter().filter(|it| it.in_touch && it.status.view <= view.number);
        let is_newest = level.count() >= view.majority();
        if is_newest || self.is_stranded(now) {
            self.polls.note_condemnations(now, view, !is_newest, |it| {
                !has_quorum(seats, &[it], |_| true)
            });
        }
        let members = self.polls.is_a_bar_contested().then_some(&view.seats).into_iter().flatten();
        let (mut guests, shut_out): (Vec<_>, Vec<_>) =
            members.map(|it| it.device).partition(|it| self.is_in_good_standing(it));
        // On a channel, the barred can open a call and invite as many as they like.
        guests.retain(|it| view.charter.channel.is_some() && self.has_shown_no_card(it));
        let PollNews { changed, pardoned, lost, repeats } =
            self.polls.update(now, view, &self.me.0, [&shut_out, &guests]);
        self.barring.pardoned.extend(pardoned);
        self.ask_if_lost(now, net, view);
        for question in lost {
            // In a large call many may have seen an old one lost, and the leader tells the rest.
            let tells_all =
                view.seats.len() <= FEW || self.polls.long_lost_at(now, question.id).is_none();
            let told = self.others_in_touch().filter(|it| tells_all || it.device == view.leader);
            for voice in Vec::from_iter(told.map(|it| it.voice)) {
                self.tell_of_loss(now, net, &question, voice);
            }
        }
        changed.into_iter().for_each(|poll| self.emit(Event::Poll(poll)));
        if self.holds_the_tally(view) && (!repeats.is_empty() || now >= self.recall.hands_back_at) {
            self.hand_answers_back(now, net, view);
        }
        let seats = self.presence.seats();
        let has_come = |seat: &Seat| {
            seats.iter().any(|it| it.voice == seat.incarnation && it.in_touch && it.has_taken_seat)
        };
        for (question, returner) in self.polls.take_returners(view, &self.me.0, has_come) {
            self.tell_of_loss(now, net, &question, returner);
        }
        for (question, answer, sending) in repeats {
            let first = sending == Sending::Opens;
            if !first {
                self.show_mandate(now, net, view, &question);
            }
            let left = self.polls.time_left(now, question.id, view);
            let word = match self.polls.lost_at(question.id).zip(answer) {
                Some((at, (_, no))) => PollWord::Refused(now - at, no),
                None if answer.is_none() && self.tried_from.is_some() => PollWord::Scouted(left),
                None => PollWord::Open(self.standing(now, view, &question), answer),
            };
            let (message, seats) = (Message::Poll(question, word), view.seats.len());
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
            // A crowd's answers come together, and their view just behind. With no multicast, the two fill a wireless network.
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
}

/// That long `ago`, or else the start of the clock.
fn before(now: Time, ago: Duration) -> Time {
    Time::default() + (now - Time::default()).saturating_sub(ago)
}
