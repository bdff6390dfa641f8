//! Votes to expel that outlive a restart or a recovery.
//!
//! A saved answer has no age. Its vote may have been lost while the device was off, and a later one
//! may have the same id. So it is given again only on the leader's word that the question was open in one view:
//! all its members recall that, or a majority who had not said no. While some member still has the question
//! open, the [shelf] needs none of that.

mod shelf;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, Digest, Time};
use muster_consensus::{Change, Mandate, Parting, Question, Step};
use muster_keys::Holder;
use muster_net::Net;

use super::Membership;
use crate::limits::MAX_POLLS;
use crate::message::Message;
use crate::polls::{Asked, Asking, is_done};
use crate::record::Expulsions;
use crate::tuning::{GUEST_LIFE, POLL_LIFE, POLL_REPEAT, REPEAT_EVERY};
use crate::{Motion, Poll, PollId, SeatKey, View};

/// How often a peer that has its seat asks about the votes that it recalls, before it forgets them.
const TRIES: u32 = 10;

/// The votes that were open before this life in the call began.
#[derive(Default)]
pub(super) struct Recall {
    asked: Vec<(Question, Option<bool>)>,
    /// Their majorities, which count only for the recovery of that very view.
    decided: Vec<Mandate>,
    /// The hash of the view in which they were open.
    basis: Option<Digest>,
    /// Its members. Any of them may have said no, or have seen a vote end.
    members: Vec<DeviceId>,
    /// Those of them who signed its recovery in another home, and so can recall nothing.
    strangers: Vec<DeviceId>,
    /// Those of them who ran until then, and so would have seen a vote lapse.
    survivors: Vec<DeviceId>,
    /// The questions about newcomers that a recovery has cut short, and until when their knocks here are that try.
    newcomers: (Vec<Poll>, Time),
    /// Who recalls each in each view, as far as they have told us, and whether they could still say yes.
    recalled_by: BTreeMap<(PollId, Digest), BTreeMap<DeviceId, bool>>,
    tries: u32,
    due: Time,
    shelf: shelf::Shelf,
    /// When others are next shown the answers that they may have forgotten.
    pub hands_back_at: Time,
    /// When we next ask whether the votes that our person has not answered are over.
    pub asks_at: Time,
}

impl Recall {
    fn new(asked: Vec<(Question, Option<bool>)>, view: &View) -> Self {
        let members = view.seats.iter().map(|it| it.device).collect();
        Self { asked, basis: Some(view.hash()), members, ..Self::default() }
    }

    /// Whether our person said yes to expelling `subject`.
    pub fn would_expel(&self, subject: &DeviceId) -> bool {
        let mut agreed = self.asked.iter().filter(|(_, ours)| *ours == Some(true));
        agreed.any(|(question, _)| question.subject == *subject && !question.upholds())
    }

    fn find(&self, id: PollId) -> Option<&(Question, Option<bool>)> {
        self.asked.iter().find(|(question, _)| question.id == id)
    }
}

impl Membership {
    /// Takes up what the record says of `view`, its newest.
    pub(super) fn recall_expulsions(&mut self, now: Time, view: &View) {
        self.polls.restore(now, view, &self.notes.bygones);
        let Expulsions { asked, decided } = self.notes.expulsions.clone();
        // A record from before homes of format 8 has these alone.
        let of_people = asked.iter().filter(|(question, _)| !question.upholds()).cloned();
        let bare = of_people.map(|(question, ours)| Asked {
            question,
            ours,
            asking: Default::default(),
            among: view.seats.len(),
        });
        let votes = bare.chain(self.notes.asked.clone()).map(|it| it.leaving(view)).collect();
        self.recall = Recall { decided, ..Recall::new(asked, view) };
        self.shelve(votes);
    }

    /// Gives again the answers to expulsions that are still open in the call that we come from.
    pub fn answer_again(&mut self, now: Time, earlier: &Self) {
        let Some(view) = earlier.view() else { return };
        self.inherit_polls(now, earlier, view);
        let mut asked = earlier.open_expulsions(view);
        asked.retain(|(question, _)| !self.may_have_ended(question.id, earlier));
        self.recall = Recall::new(asked, view);
        let seats = earlier.presence.seats().iter();
        let running = seats.filter(|it| view.seat_of((it.device, it.voice)).is_some());
        self.recall.survivors = running.map(|it| it.device).collect();
        self.shelve(earlier.all_asked().into_iter().map(|it| it.leaving(view)).collect());
        let is_merge = !self.recoveries.is_heir && !self.descends_from(earlier.branch_id);
        if self.recoveries.is_heir {
            let cut_short =
                earlier.polls.list().into_iter().filter(|it| it.motion == Motion::Admit);
            self.recall.newcomers = (cut_short.collect(), now + 2 * GUEST_LIFE);
        }
        let has_signed =
            self.view().and_then(|it| it.seat(&self.me.0)).is_some_and(|it| it.since.0 == 1);
        // Like a founder, those who follow open no question on their own word.
        let follows =
            self.descends_from(earlier.branch_id) && earlier.heading().is_none() && !has_signed;
        self.recall.shelf.is_kept = follows || is_merge && view.course.rump.lacks > 0;
        if self.has_witness_for(view) {
            self.take_up_from(now, earlier);
        }
        // That call went on without us, and those who saw how its votes ended have restarted.
        let has_missed = |(branch_id, at): &(_, Parting)| {
            *branch_id == earlier.branch_id && at.number > earlier.polls.last_seated_in()
        };
        if !has_signed && self.ancestors().any(has_missed) {
            return;
        } else if !is_merge {
            self.note_lapses(now, earlier);
        }
        for (question, answer) in earlier.polls.open_expulsions(&self.me.0) {
            let left = earlier.polls.time_left(now, question.id, view);
            if let Some(yes) = answer
                && (!follows || question.upholds())
                && !self.may_have_ended(question.id, earlier)
                && self.take_up(now, &question, left)
            {
                // An error only says that we have answered here before.
                _ = self.answer_poll(question.id, yes);
            }
        }
    }

    fn inherit_polls(&mut self, now: Time, earlier: &Self, view: &View) {
        let ours = self.view().cloned();
        self.polls.inherit(now, &earlier.polls, view, ours.as_deref());
    }

    /// Whether a `rump` has taken this question away from people who are here, and nobody could tell us of its end.
    fn may_have_ended(&self, id: PollId, rump: &Self) -> bool {
        let Some(view) = rump.view().filter(|it| it.course.rump.lacks > 0) else { return false };
        let left = view.charter.ancestors.iter().map(|(branch_id, _)| *branch_id);
        let mut shared = left.filter(|it| *it == self.branch_id || self.descends_from(*it));
        shared.any(|branch_id| rump.polls.was_put_in(id, branch_id))
            && !(self.has_witness_for(view) || self.descends_from(rump.branch_id))
    }

    /// Whether a member has had its seat in this very call since `successor` parted from it.
    fn has_witness_for(&self, successor: &View) -> bool {
        let parting =
            successor.charter.ancestors.iter().find(|(branch_id, _)| *branch_id == self.branch_id);
        let both = self.view().zip(parting);
        both.is_some_and(|(view, (_, at))| view.seats.iter().any(|it| it.since <= at.number))
    }

    /// Takes up each question that a recovery has cut short, once its newcomer has knocked here.
    fn answer_about_newcomers(&mut self, now: Time) {
        let (mut newcomers, until) = std::mem::take(&mut self.recall.newcomers);
        newcomers.retain(|Poll { subject, name, mine, away, .. }| {
            let Some(id) = self.polls.admitting(subject, name).filter(|_| now < until) else {
                return now < until;
            };
            let mut asking = Asking::default();
            asking.electorate.asked.extend(away.iter().map(|it| it.0));
            self.polls.note_asking(id, asking);
            // An error only says that we have answered here before.
            _ = mine.map(|yes| self.answer_poll(id, yes));
            false
        });
        self.recall.newcomers = (newcomers, until);
    }

    pub(super) fn pursue_recall(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.tend_shelf(now, net, view);
        self.answer_about_newcomers(now);
        let recall = &mut self.recall;
        recall.asked.retain(|(question, _)| {
            !self.polls.has_failed(question.id) && !view.barred.contains(&question.subject)
        });
        let Some(basis) = recall.basis else { return };
        if view.number.0 == 1 && !recall.asked.is_empty() {
            let keyless = view.seats.iter().filter(|seat| seat.key == SeatKey::default());
            recall.strangers = keyless.map(|seat| seat.device).collect();
        }
        if recall.asked.is_empty() || view.seat_of(self.me).is_none() || now < recall.due {
            return;
        } else if recall.tries == TRIES {
            (recall.asked, recall.decided, recall.basis) = Default::default();
            return;
        }
        recall.tries += 1;
        // The leader may not have entered a successor yet.
        recall.due = now + if recall.tries == 1 { REPEAT_EVERY } else { POLL_REPEAT };
        let leader = view.seat(&view.leader).expect("a leader is listed").incarnation;
        let majority = (recall.members.len() / 2 + 1) as u16;
        for (question, ours) in recall.asked.clone() {
            let enough = (ours != Some(false) && question.subject != self.me.0).then_some(majority);
            self.send(now, net, leader, Message::Recall(question.id, basis, enough));
        }
    }

    pub(super) fn handle_recall(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        member: Holder,
        (id, basis, enough): (PollId, Digest, Option<u16>),
    ) {
        if view.seat_of(member).is_none() {
            return;
        }
        let is_ours = self.recall.basis == Some(basis);
        let subject =
            self.recall.find(id).filter(|_| is_ours).map(|(question, _)| question.subject);
        let Recall { members, strangers, survivors, recalled_by, .. } = &mut self.recall;
        if recalled_by.len() > MAX_POLLS {
            recalled_by.clear();
        }
        let recalled_by = recalled_by.entry((id, basis)).or_default();
        if recalled_by.insert(member.0, enough.is_some()).is_some() {
            return;
        }
        let mut witnesses =
            members.iter().filter(|it| Some(**it) != subject && !strangers.contains(it));
        let willing = recalled_by.values().filter(|it| **it).count();
        let enough = enough.map(usize::from).or(is_ours.then_some(members.len() / 2 + 1));
        let is_current = survivors.iter().all(|it| recalled_by.contains_key(it));
        if is_current && enough.is_some_and(|enough| willing >= enough)
            || subject.is_some() && witnesses.all(|it| recalled_by.contains_key(it))
        {
            let is_told = |it: &DeviceId| {
                *it == member.0 || recalled_by.contains_key(it) && !self.polls.knows(id)
            };
            for seat in Vec::from_iter(view.seats.iter().filter(|seat| is_told(&seat.device))) {
                self.send(now, net, seat.incarnation, Message::StillOpen(id));
            }
        }
    }

    pub(super) fn handle_still_open(&mut self, now: Time, id: PollId) {
        if let Some((question, answer)) = self.recall.find(id).cloned()
            && self.take_up(now, &question, POLL_LIFE)
        {
            // An error only says that we have answered here before.
            _ = answer.map(|yes| self.answer_poll(id, yes));
        }
    }

    /// Opens a question from before, unless it has been carried out or finds no room.
    fn take_up(&mut self, now: Time, question: &Question, left: Duration) -> bool {
        let is_open = self.view().is_none_or(|view| !is_done(question, view))
            && self.open_poll(now, question, left);
        if is_open {
            self.unshelve(question.id);
        }
        is_open
    }

    pub(super) fn save_expulsions(&mut self) {
        self.save_asked();
        let Some(view) = self.view() else { return };
        let (asked, decided) = (self.open_expulsions(view), self.decided(view).collect());
        let expulsions = Expulsions { asked, decided };
        if self.notes.expulsions != expulsions {
            self.notes.expulsions = expulsions;
            self.save_decision();
        }
    }

    /// The next view and its step, had an expulsion that has its majority been put to the vote. A
    /// signer names it as its unfinished vote, so that the recovery bars the subject.
    pub(super) fn held_up_expulsion(&self, view: &View) -> Option<(Digest, Arc<Step>)> {
        let mandate = self.decided(view).find(|it| view.seat(&it.question.subject).is_some())?;
        let leader = view.seats.iter().find(|it| it.device != mandate.question.subject)?.device;
        // A recovery takes only the bar from it.
        let (changes, ticket) = (vec![Change::Expel(mandate)], view.tickets.last().copied());
        let step = Step { changes, leader, ticket, keying: Digest([0; 32]) };
        Some((step.apply(view)?.hash(), Arc::new(step)))
    }

    /// The votes about devices that `view` lists, as we follow them or else as we recall them. An old
    /// bar is put to the people again anyway.
    pub(super) fn open_expulsions(&self, view: &View) -> Vec<(Question, Option<bool>)> {
        let mut open = self.polls.open_expulsions(&self.me.0);
        // Only a recovery that seats all the members leaves no time in which a vote could have ended.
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
