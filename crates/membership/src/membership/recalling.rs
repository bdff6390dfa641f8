//! Votes to expel that outlive a restart or a closing.
//!
//! A saved answer has no age. Its vote may have been lost while the device was off, and a later one
//! may have the same id. So it is given again only on the leader's word: that it still counts that
//! very answer, or that every member of one view recalls the question as open there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::{DeviceId, Digest, Time};
use muster_consensus::{Change, Mandate, Question, Step};
use muster_keys::Holder;
use muster_net::Net;

use super::Membership;
use crate::message::Message;
use crate::record::Expulsions;
use crate::tuning::{POLL_REPEAT, REPEAT_EVERY};
use crate::{PollId, View};

/// How often a peer that has its seat asks about the votes that it recalls, before it forgets them.
const TRIES: u32 = 10;

/// The votes that were open before this life in the call began.
#[derive(Default)]
pub(super) struct Recall {
    asked: Vec<(Question, Option<bool>)>,
    /// Their majorities, which count only for the closing of that very view.
    decided: Vec<Mandate>,
    /// The hash of the view in which they were open.
    basis: Option<Digest>,
    /// Its members. Any of them may have said no, or have seen a vote end.
    members: Vec<DeviceId>,
    /// Who recalls each, as far as they have told us.
    recalled_by: BTreeMap<PollId, BTreeSet<DeviceId>>,
    tries: u32,
    due: Time,
}

impl Recall {
    fn new(asked: Vec<(Question, Option<bool>)>, view: &View) -> Self {
        let members = view.seats.iter().map(|it| it.device).collect();
        Self { asked, basis: Some(view.hash()), members, ..Self::default() }
    }

    fn find(&self, id: PollId) -> Option<&(Question, Option<bool>)> {
        self.asked.iter().find(|(question, _)| question.id == id)
    }
}

impl Membership {
    /// Takes up what the record says of `view`, its newest.
    pub(super) fn recall_expulsions(&mut self, view: &View) {
        let Expulsions { asked, decided } = self.notes.expulsions.clone();
        self.recall = Recall { decided, ..Recall::new(asked, view) };
    }

    /// Gives again the answers to expulsions that are still open in the call that we come from.
    pub fn answer_again(&mut self, now: Time, earlier: &Self) {
        let Some(view) = earlier.view() else { return };
        self.recall = Recall::new(earlier.open_expulsions(view), view);
        for (question, answer) in earlier.polls.open_expulsions(&self.me.0) {
            if answer.is_some() {
                self.take_up(now, &question, answer);
            }
        }
    }

    pub(super) fn pursue_recall(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let recall = &mut self.recall;
        recall.asked.retain(|(question, _)| {
            !self.polls.has_failed(question.id) && !view.barred.contains(&question.subject)
        });
        let Some(basis) = recall.basis else { return };
        if recall.asked.is_empty() || view.seat_of(self.me).is_none() || now < recall.due {
            return;
        } else if recall.tries == TRIES {
            return *recall = Recall::default();
        }
        recall.tries += 1;
        // The leader may not have entered a successor yet.
        recall.due = now + if recall.tries == 1 { REPEAT_EVERY } else { POLL_REPEAT };
        let leader = view.seat(&view.leader).expect("a leader is listed").incarnation;
        for (question, answer) in recall.asked.clone() {
            self.send(now, net, leader, Message::Recall(question.id, basis, answer));
        }
    }

    pub(super) fn handle_recall(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        member: Holder,
        (id, basis, answer): (PollId, Digest, Option<bool>),
    ) {
        if view.seat_of(member).is_none() {
            return;
        } else if answer.is_some() && self.polls.answer_of(id, &member.0) == answer {
            self.send(now, net, member.1, Message::StillOpen(id));
        }
        let ours = self.recall.find(id).filter(|_| self.recall.basis == Some(basis));
        let Some(subject) = ours.map(|(question, _)| question.subject) else { return };
        let Recall { members, recalled_by, .. } = &mut self.recall;
        let recalled_by = recalled_by.entry(id).or_default();
        let is_news = member.0 != subject && recalled_by.insert(member.0);
        if is_news && members.iter().all(|it| *it == subject || recalled_by.contains(it)) {
            let told = view.seats.iter().filter(|seat| recalled_by.contains(&seat.device));
            for seat in Vec::from_iter(told) {
                self.send(now, net, seat.incarnation, Message::StillOpen(id));
            }
        }
    }

    pub(super) fn handle_still_open(&mut self, now: Time, id: PollId) {
        if let Some((question, answer)) = self.recall.find(id).cloned() {
            self.take_up(now, &question, answer);
        }
    }

    fn take_up(&mut self, now: Time, question: &Question, answer: Option<bool>) {
        let is_done = self.view().is_some_and(|view| view.barred.contains(&question.subject));
        if !is_done && self.polls.open(now, question) {
            // An error only says that we have answered here before.
            _ = answer.map(|yes| self.answer_poll(question.id, yes));
        }
    }

    pub(super) fn save_expulsions(&mut self) {
        let Some(view) = self.view() else { return };
        let (asked, decided) = (self.open_expulsions(view), self.decided(view).collect());
        let expulsions = Expulsions { asked, decided };
        if self.notes.expulsions != expulsions {
            self.notes.expulsions = expulsions;
            self.save_notes();
        }
    }

    /// The next view and its step, had an expulsion that has its majority been put to the vote. A
    /// signer names it as its unfinished vote, so that the closing bars the subject.
    pub(super) fn held_up_expulsion(&self, view: &View) -> Option<(Digest, Arc<Step>)> {
        let mandate = self.decided(view).find(|it| view.seat(&it.question.subject).is_some())?;
        let leader = view.seats.iter().find(|it| it.device != mandate.question.subject)?.device;
        // A closing takes only the bar from it.
        let (changes, ticket) = (vec![Change::Expel(mandate)], view.tickets.last().copied());
        let step = Step { changes, leader, ticket, keying: Digest([0; 32]) };
        Some((step.apply(view)?.hash(), Arc::new(step)))
    }

    /// The votes about devices that `view` lists, as we follow them or else as we recall them. An old
    /// bar is put to the people again anyway.
    pub(super) fn open_expulsions(&self, view: &View) -> Vec<(Question, Option<bool>)> {
        let mut open = self.polls.open_expulsions(&self.me.0);
        // Only a closing that seats all the members leaves no time in which a vote could have ended.
        let follows_at_once =
            || view.number.0 == 1 && self.recall.members.iter().all(|it| view.seat(it).is_some());
        let are_current = || self.recall.basis == Some(view.hash()) || follows_at_once();
        for (question, answer) in self.recall.asked.iter().filter(|_| are_current()) {
            match open.iter_mut().find(|(open, _)| open == question) {
                Some((_, ours)) => *ours = ours.or(*answer),
                None => open.push((question.clone(), *answer)),
            }
        }
        open.retain(|(question, _)| is_listed(view, question));
        open
    }

    fn decided(&self, view: &View) -> impl Iterator<Item = Mandate> {
        let recalled =
            self.recall.decided.iter().filter(|_| self.recall.basis == Some(view.hash()));
        let mandates = self.polls.mandates(view).into_iter();
        let standing = mandates.filter(|it| self.polls.has_condemnation(it.question.id));
        recalled.cloned().chain(standing).filter(|it| is_listed(view, &it.question))
    }
}

fn is_listed(view: &View, Question { subject, .. }: &Question) -> bool {
    view.seat(subject).is_some() || view.absentee(subject).is_some()
}
