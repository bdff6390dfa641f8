//! Handing on a call's lore: each member answers for the next in touch, and the leader for newcomers.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_consensus::{Seat, View};
use muster_net::{Delivery, Work};

use super::giving::Members;
use super::pace::REPORTS;
use super::ring::STUCK;
use super::{Courier, Scope};
use crate::board::Fact;
use crate::envelope::Word;
use crate::{Body, NoteId};

/// How many facts go in the first envelope, whose reply mostly shows that no more are needed; and in others.
const BATCHES: [usize; 2] = [3, 10];
/// The least time between two envelopes for one member, which makes about 32 kbit/s.
const REST: Duration = ms(200);

/// What one incarnation of another member knows.
#[derive(Default)]
pub(super) struct Knowledge {
    prints: BTreeSet<NoteId>,
    rests_until: Time,
    whole: Option<Whole>,
}

/// A member knows all of our lore, or is owed the rest with the cancels that bear it.
struct Whole {
    revision: u64,
    /// Since when it had then been in touch.
    since: Time,
    bearers: Vec<NoteId>,
}

impl Whole {
    fn holds(&self, cx: &Scope, reader: &DeviceId, since: Time) -> bool {
        let bears = |id: &NoteId| cx.board.get(*id).is_some_and(|it| it.is_for(reader));
        self.revision == cx.board.lore_revision()
            && (self.bearers.is_empty() || self.since == since && self.bearers.iter().all(bears))
    }
}

impl Courier {
    pub(super) fn hand_on(&mut self, cx: &mut Scope, view: &View, members: &Members) {
        if cx.board.facts(cx.call_id).next().is_none() {
            return;
        }
        self.look_later(cx.now);
        let mut is_next = true;
        for (device, since) in self.ring(members) {
            let seat = members[&device].0;
            if is_next || view.leader == self.me.0 && seat.since == view.number {
                is_next &= !self.teach(cx, seat, since);
            }
        }
    }

    /// Sends a member what it may not know. Says whether it can be relied on to hand that on.
    fn teach(&mut self, cx: &mut Scope, seat: &Seat, since: Time) -> bool {
        let queue = (REPORTS, self.me.0);
        let knowledge = &mut self.contact(seat).knowledge;
        let unknown = || cx.board.latest_facts(cx.call_id, &knowledge.prints);
        let on_their_way = LazyCell::new(|| on_their_way(cx, &seat.device, since));
        let due = || unknown().filter(|it| !on_their_way.contains_key(&it.about));
        if let Some(whole) = knowledge.whole.as_ref().filter(|it| it.holds(cx, &seat.device, since))
        {
            debug_assert!(whole.bearers.is_empty() || due().next().is_none());
            return true;
        }
        let batch = BATCHES[usize::from(!knowledge.prints.is_empty())];
        let facts = Vec::from_iter(due().take(batch).cloned());
        if facts.is_empty() {
            let bearers = unknown().map(|it| on_their_way[&it.about]).collect();
            knowledge.whole = Some(Whole { revision: cx.board.lore_revision(), since, bearers });
            return true;
        }
        let free_at = (cx.now + cx.net.pace(cx.now, Work::Bulk)).max(knowledge.rests_until);
        let ids = facts.iter().map(Fact::print).collect();
        if cx.now < free_at {
            self.wake_by(free_at);
        } else if let Some(flight) = self.next_try(cx, (seat, Some(since)), queue, ids) {
            let delivery = if flight.tries == 0 { Delivery::Once } else { Delivery::Reliable };
            self.take_off(cx, seat, queue, flight);
            self.contact(seat).knowledge.rests_until = cx.now + REST;
            self.send(cx, &[seat], delivery, &[Word::Lore(facts)]);
        }
        self.flight(seat, queue).tries < STUCK
    }

    /// Gives the reply.
    pub(super) fn take_lore(&mut self, cx: &mut Scope, from: &Seat, facts: &[Fact]) -> Word {
        let facts = &facts[..facts.len().min(BATCHES[1])];
        let before = cx.board.lore_revision();
        cx.board.learn(cx.now, cx.call_id, facts);
        if cx.board.lore_revision() != before {
            cx.board.heed_lore(cx.now, cx.call_id);
        }
        let prints = Vec::from_iter(facts.iter().map(Fact::print));
        self.contact(from).knowledge.prints.extend(&prints);
        Word::Learnt(prints, cx.board.sum_of_facts(cx.call_id))
    }

    pub(super) fn take_learnt(&mut self, cx: &mut Scope, from: &Seat, some: &[NoteId], all: u64) {
        let is_same = all == cx.board.sum_of_facts(cx.call_id);
        let ours = cx.board.facts(cx.call_id).map(Fact::print);
        let prints = &mut self.contact(from).knowledge.prints;
        *prints = ours.filter(|it| is_same || some.contains(it) || prints.contains(it)).collect();
        cx.board.note_carried(cx.now, cx.call_id, from.device, prints);
    }
}

/// Those whose ending came while this reader of it was in touch, each with that ending. It bears the fact too.
fn on_their_way(cx: &Scope, reader: &DeviceId, since: Time) -> BTreeMap<NoteId, NoteId> {
    let ends = cx.board.notes(cx.call_id).filter(|it| it.note.body == Body::End);
    let ends = ends.rev().take_while(|it| since <= it.came_at).filter(|it| it.is_for(reader));
    ends.filter_map(|it| Some((*it.note.ends.first()?, it.note.id()))).collect()
}
