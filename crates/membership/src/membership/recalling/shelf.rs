//! Votes of which we cannot tell whether they are still open: after a restart, a move or an absence.
//!
//! Each waits on a shelf, until a member shows that it has the question open from the same occasion.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::Time;
use muster_consensus::Question;
use muster_net::Net;

use super::{Membership, Recall, TRIES};
use crate::membership::PollWord;
use crate::message::Message;
use crate::polls::{Asked, Occasion, is_done};
use crate::record::RecordItem;
use crate::tuning::{POLL_REPEAT, REPEAT_EVERY};
use crate::{Event, Poll, PollId, View};

#[derive(Default)]
pub(super) struct Shelf {
    votes: Vec<Asked>,
    /// When they lapse, if they were open as we put them aside.
    lapses: BTreeMap<PollId, Time>,
    /// Whether we have brought them from a rump by a merge, or to a regroup.
    pub is_kept: bool,
    tries: u32,
    due: Time,
}

impl Shelf {
    /// Those that were open as we put them aside, each with the time that it has left.
    fn unlapsed(&self, now: Time) -> impl Iterator<Item = (&Asked, Duration)> {
        self.votes.iter().filter_map(move |vote| {
            Some((vote, *self.lapses.get(&vote.question.id).filter(|at| now < **at)? - now))
        })
    }
}

impl Membership {
    pub(in crate::membership) fn shelve(&mut self, votes: Vec<Asked>) {
        let shelf = &mut self.recall.shelf;
        for vote in votes {
            shelf.votes.retain(|it| it.question.id != vote.question.id);
            shelf.votes.push(vote);
            shelf.tries = 0;
        }
    }

    /// Shelves the votes of the `parent` that we leave to found this call. Open here, they would decide
    /// nothing, and outlast their end there.
    pub(in crate::membership) fn put_aside(&mut self, now: Time, parent: &Self) {
        let Some(view) = parent.view() else { return };
        self.inherit_polls(now, parent, view);
        self.recall = Recall::new(parent.open_expulsions(view), view);
        self.shelve(parent.all_asked().into_iter().map(|it| it.leaving(view)).collect());
        self.note_lapses(now, parent);
    }

    /// Notes which votes were open as we left `parent` for this successor.
    pub(super) fn note_lapses(&mut self, now: Time, parent: &Self) {
        let Some(view) = parent.view() else { return };
        let open = parent.polls.asked(view, &self.me.0).map(|it| it.question.id);
        let open = open.map(|id| (id, now + parent.polls.time_left(now, id, view)));
        let aside =
            parent.recall.shelf.unlapsed(now).map(|(it, left)| (it.question.id, now + left));
        self.recall.shelf.lapses = aside.chain(open).collect();
    }

    /// Opens those that we had answered and put aside in `rump`.
    pub(super) fn take_up_from(&mut self, now: Time, rump: &Self) {
        for (vote, left) in rump.recall.shelf.unlapsed(now).filter(|(it, _)| it.ours.is_some()) {
            self.take_up(now, &vote.question, left);
        }
    }

    /// Opens a vote that we have put aside, since an entrant has kept it too, and most of the old list are here.
    pub(in crate::membership) fn handle_kept(&mut self, now: Time, id: PollId, occasion: Occasion) {
        let is_same = |it: &Asked| it.question.id == id && it.asking.occasion == Some(occasion);
        let ours = self.recall.shelf.unlapsed(now).find(|(it, _)| is_same(it));
        if let Some((question, left)) = ours.map(|(it, left)| (it.question.clone(), left)) {
            self.take_up(now, &question, left);
        }
    }

    /// The votes that are open here, or may be.
    pub(super) fn all_asked(&self) -> Vec<Asked> {
        let open = self.view().into_iter().flat_map(|view| self.polls.asked(view, &self.me.0));
        self.recall.shelf.votes.iter().cloned().chain(open).collect()
    }

    /// Takes a vote that has turned out to be open off the shelf.
    pub(super) fn unshelve(&mut self, id: PollId) {
        for vote in
            Vec::from_iter(self.recall.shelf.votes.extract_if(.., |it| it.question.id == id))
        {
            self.polls.note_asking(id, vote.asking);
            // An error only says that we have answered here before.
            _ = vote.ours.map(|yes| self.answer_poll(id, yes));
        }
    }

    pub(super) fn tend_shelf(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        for Asked { question, asking, .. } in self.recall.shelf.votes.clone() {
            let id = question.id;
            if asking.occasion.is_some_and(|it| self.polls.is_open_from(id, it)) {
                self.unshelve(id);
            } else if self.polls.has_failed(id) || is_done(&question, view) {
                self.recall.shelf.votes.retain(|it| it.question.id != id);
            }
        }
        let shelf = &mut self.recall.shelf;
        // A few cannot tell that a vote is over, so they keep some tries for the rest.
        let is_short = view.course.rump.lacks > 0
            && shelf.votes.iter().any(|it| 2 * view.seats.len() <= it.among);
        let rests = now < shelf.due || is_short && shelf.tries >= TRIES / 2;
        if shelf.votes.is_empty() || view.seat_of(self.me).is_none() || rests {
            return;
        } else if shelf.tries == TRIES {
            return self.clear_shelf(view);
        }
        let turn = shelf.tries as usize;
        shelf.tries += 1;
        shelf.due = now + if turn == 0 { REPEAT_EVERY } else { POLL_REPEAT };
        // Later, those who have ended the vote may be what has made the list long.
        let word = if shelf.is_kept && shelf.tries <= TRIES / 2 {
            PollWord::Kept
        } else {
            PollWord::Whether
        };
        for Asked { question, asking, .. } in shelf.votes.clone() {
            let others = self.others_in_touch().filter(|it| it.device != question.subject);
            let others = Vec::from_iter(others.map(|it| it.voice));
            if let Some((member, occasion)) = others.iter().cycle().nth(turn).zip(asking.occasion) {
                self.send(now, net, *member, Message::Poll(question, word(occasion)));
            }
        }
    }

    /// Tells the person of each vote that has not come back.
    fn clear_shelf(&mut self, view: &View) {
        for Asked { question, ours: mine, .. } in std::mem::take(&mut self.recall.shelf).votes {
            let Question { id, motion, subject, name, .. } = question;
            if !self.polls.knows(id) {
                let (yes, no, needed, outcome) = (0, 0, view.majority(), Some(false));
                let away = Vec::new();
                let poll = Poll { id, motion, subject, name, yes, no, needed, away, mine, outcome };
                self.emit(Event::Poll(poll));
            }
        }
    }

    pub(super) fn save_asked(&mut self) {
        let asked = self.all_asked();
        if self.notes.asked != asked {
            self.notes.asked.clone_from(&asked);
            self.save(RecordItem::Asked(asked), None);
        }
        let bygones = self.polls.bygones();
        if self.notes.bygones != bygones {
            self.notes.bygones.clone_from(&bygones);
            self.save(RecordItem::Bygones(bygones), None);
        }
    }
}
