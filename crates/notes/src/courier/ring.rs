//! Passing on another's note. Each holder answers for every member in touch who may lack it, since nobody
//! else may reach that one. The nearest before it in a ring sets out first, and mostly spares the rest.

use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_consensus::View;
use muster_net::Delivery;

use super::giving::{Flight, Members, lane_of};
use super::{Contact, Courier, Scope};
use crate::board::tenure;
use crate::envelope::Word;
use crate::{Held, NoteId};

/// How long a reader leaves a note to an author who is in touch, and to one who is not.
const AUTHORS_TURN: [Duration; 2] = [ms(6_000), ms(1_000)];
/// The same for an alert or a cancel. The shorter also holds once the author has said who lacks it.
const URGENT_TURN: [Duration; 2] = [ms(3_000), ms(1_000)];
/// Each reader in the ring waits this much longer than the one before.
const STAGGER: Duration = ms(10);
/// And this much longer for each reader that it looks past, and who may have lost the note, up to a limit.
const PASSING: [Duration; 2] = [ms(200), ms(2_000)];
/// And for each that holds it. So that many never repeat it to one who takes nothing, a repeat waits as long.
const DEFERRING: Duration = ms(2_000);
/// An alert or a cancel cannot wait for that. Twice as many holders set out after each such time.
const DOUBLING: Duration = ms(250);
/// Whoever has not taken a note after so many tries cannot be relied on to pass it on.
pub(super) const STUCK: u32 = 3;
/// Whoever has been in touch with a majority for so long would know if it had been dropped.
const SETTLED: Duration = ms(3_000);
/// A member has the call's notices within this time of its seat.
const INFORMED: Duration = ms(1_500);

/// The members in touch who sit between us and a reader.
#[derive(Clone, Copy, Default)]
struct Passed {
    holders: u32,
    others: u32,
}

impl Courier {
    /// Those for whom we answer, if they may lack another's note and its author has had its turn.
    pub(super) fn next_readers(
        &mut self,
        cx: &Scope,
        view: &View,
        members: &Members,
        held: &Held,
    ) -> Vec<DeviceId> {
        let author = held.note.author;
        let is_alert = held.is_standing_alert();
        let is_owed = held.owed().iter().any(|it| members.contains_key(it));
        let is_trusted = cx.trusts(&author, &held.note.body);
        if !(is_owed || is_alert) || !(is_trusted || held.predates_bar(view, &self.me.0)) {
            return Vec::new();
        }
        self.look_later(cx.now);
        let is_gone = members.get(&author).is_none_or(|(_, present)| present.is_none());
        let is_for_all = is_alert && cx.repeats && is_trusted;
        let witness = is_for_all.then(|| self.witness(view, members, held)).flatten();
        let is_for_all = is_for_all && witness.is_none();
        let mut next = Vec::from_iter(self.gives_back(members, held).then_some(author));
        let mut turns = Vec::from_iter(witness.map(|it| (it, Passed::default())));
        let reads = |(device, _): &(DeviceId, _)| {
            *device != author
                && held.may_go_to(view, device)
                && (is_for_all && !held.is_kept_from(view, device) || held.is_for(device))
        };
        let mut passed = Passed::default();
        for (device, since) in self.ring(members).filter(reads) {
            let lacks = match is_for_all {
                true => !self.is_holder(members[&device].0, held),
                false => held.owed().contains(&device),
            };
            // Its disk is full, and the nearest holder asks it again.
            let is_unsaved = self.contacts.get(&device).is_some_and(|it| it.cannot_save(held));
            if lacks && !(is_unsaved && passed.holders > 0) {
                turns.push(((device, since), passed));
                if !is_unsaved && !self.is_dead_end(&device, held) {
                    break;
                }
            }
            // One who has had it, and has been away since, may have lost it.
            match is_unsaved || !lacks && since <= held.came_at {
                true => passed.holders += 1,
                false => passed.others += 1,
            }
        }
        // The whole ring must not set out at once.
        let stagger = STAGGER * members.range(..self.me.0).count() as u32;
        for ((device, since), passed) in turns {
            let (contact, seat) = (self.contacts.get(&device), members[&device].0);
            let mut since = held.came_at.max(since);
            let wait = if held.note.body.is_urgent() {
                let trip = cx.net.health(&seat.incarnation).map(|it| it.round_trip);
                let trips = 2 * (trip.unwrap_or_default() + cx.net.pressure(cx.now).wait.likely);
                let turn = match held.is_tallied {
                    _ if held.is_second_hand && is_gone => Duration::ZERO,
                    true => URGENT_TURN[1] + trips,
                    false => URGENT_TURN[usize::from(is_gone)] + stagger,
                };
                turn + DOUBLING.max(trips) * (passed.holders + passed.others + 1).ilog2()
            } else if held.is_second_hand && passed.holders + passed.others == 0 {
                Duration::ZERO
            } else {
                // A nearer holder may be working through a backlog.
                since = contact
                    .filter(|_| passed.holders > 0)
                    .map_or(since, |it| it.served_at.max(since));
                let passing = (PASSING[0] * passed.others).min(PASSING[1]);
                AUTHORS_TURN[usize::from(is_gone)] + stagger + passing + DEFERRING * passed.holders
            };
            let tried = contact.and_then(|it| it.flight_of(held)).filter(|_| passed.holders > 1);
            let repeats_at = tried.map(|it| it.due_at + DEFERRING * passed.holders.min(it.tries));
            match repeats_at.unwrap_or_default().max(since + wait) {
                due_at if cx.now < due_at => self.wake_by(due_at),
                _ => next.push(device),
            }
        }
        next
    }

    /// Whoever shows an alert or a roll call that is over is owed what ended it, however they came by it.
    /// Without that, it is told the fact. If that is in another call, or another has taken its place, its author says so instead.
    pub(super) fn owe_endings(&mut self, cx: &mut Scope, members: &Members) {
        let mut bare = Vec::new();
        for (device, contact) in &mut self.contacts {
            let is_over = |id: &_| cx.board.get(*id).is_none_or(|held| !held.stands());
            let over = Vec::from_iter(contact.shows.extract_if(.., is_over));
            for held in over.into_iter().filter_map(|id| cx.board.get(id)) {
                let id = held.note.id();
                let word = match (cx.board.ending_of(held, device), cx.board.cancel_of(id)) {
                    (Some(ending), _) => {
                        contact.wants.insert(ending.note.id());
                        None
                    }
                    (None, Some(fact)) => Some(Word::Lore(vec![fact])),
                    (None, None) if held.note.author != self.me.0 => None,
                    (None, None) if cx.board.may_tell_over(held, &contact.shows) => {
                        Some(Word::Over(id))
                    }
                    (None, None) => {
                        contact.shows.insert(id);
                        None
                    }
                };
                bare.extend(members.get(device).map(|it| it.0).zip(word));
            }
        }
        for (seat, word) in bare {
            self.send(cx, &[seat], Delivery::Reliable, &[word]);
        }
    }

    /// A revocation may come with no view. What we have held since before it is older, if we have kept our
    /// seat. One that is new proves nothing yet, since the notices follow it.
    pub(super) fn vouch(&mut self, cx: &mut Scope, view: &View, open: &[NoteId]) {
        let seat = tenure(view, &self.me.0);
        let first = self.audiences.iter().find(|it| tenure(&it.view, &self.me.0) == seat);
        let is_informed = first.is_some_and(|it| cx.now - it.since >= INFORMED);
        let is_open = |it: &&Held| {
            it.note.author != self.me.0
                && !it.owed().is_disjoint(&self.listed)
                && !it.predates_bar(view, &self.me.0)
        };
        for id in Vec::from_iter(cx.board.pick(open).filter(is_open).map(|it| it.note.id())) {
            self.look_later(cx.now);
            let is_trusted =
                cx.board.get(id).is_some_and(|it| cx.trusts(&it.note.author, &it.note.body));
            let Some(held) = cx.board.get_mut(id) else { continue };
            if is_trusted {
                held.trusted_in = seat.filter(|_| is_informed);
            } else if held.trusted_in == seat {
                held.vouched_in = seat;
            }
        }
    }

    /// What we vouch for is so for good, once a majority is seen not to have left us behind.
    pub(super) fn settle_vouches(
        &mut self,
        cx: &mut Scope,
        view: &View,
        members: &Members,
        open: &[NoteId],
    ) {
        let is_settled = |held: &&Held| {
            let since = members.values().filter_map(|(_, since)| *since);
            let steady = since.filter(|since| *since <= held.came_at || cx.now - *since >= SETTLED);
            !held.marks.more.predates_bar
                && held.predates_bar(view, &self.me.0)
                && 2 * (steady.count() + 1) > view.seats.len()
        };
        let settled = cx.board.pick(open).filter(is_settled).map(|it| it.note.id());
        for id in Vec::from_iter(settled) {
            cx.board.mark(cx.now, id, |marks| marks.more.predates_bar = true);
            cx.board.save_by(cx.now, id);
        }
    }

    /// The members in touch, from the one after us, each with since when.
    pub(super) fn ring<'a>(
        &self,
        members: &'a Members,
    ) -> impl Iterator<Item = (DeviceId, Time)> + use<'a> {
        let ring = members.range(self.me.0..).chain(members.range(..self.me.0));
        ring.filter_map(|(device, (_, since))| Some((*device, (*since)?)))
    }

    /// An alert may have been cancelled while we were away. So before it goes to anybody new, it goes
    /// to this member, who would know: a reader, or else the one who has been seated longest.
    fn witness(&self, view: &View, members: &Members, held: &Held) -> Option<(DeviceId, Time)> {
        let has_stayed =
            !held.is_second_hand && self.ring(members).any(|(_, since)| since <= held.came_at);
        let mut others = self.contacts.iter().filter(|(device, _)| **device != held.note.author);
        if has_stayed || others.any(|(_, it)| it.shows.contains(&held.note.id())) {
            return None;
        }
        let may_know = |(device, _): &(DeviceId, _)| {
            *device != held.note.author
                && !held.is_kept_from(view, device)
                && !self.is_dead_end(device, held)
        };
        let all = self.ring(members).filter(may_know);
        all.min_by_key(|(it, _)| (!held.is_for(it)).then(|| members[it].0.since))
    }

    /// An author that has restarted may have lost a text that a member still lacks, and would let
    /// its next one overtake that. The last holder before it in the ring gives it back.
    fn gives_back(&self, members: &Members, held: &Held) -> bool {
        let author = held.note.author;
        let has_restarted =
            members.get(&author).is_some_and(|(seat, _)| !held.note.is_by(&seat.incarnation));
        let holds = |it: &DeviceId| *it == author || held.is_for(it) && !held.owed().contains(it);
        has_restarted
            && held.note.body.length() > 0
            && self.ring(members).map(|it| it.0).find(holds) == Some(author)
    }

    fn is_dead_end(&self, device: &DeviceId, held: &Held) -> bool {
        let contact = self.contacts.get(device).filter(|it| !it.holds.contains(&held.note.id()));
        let flight =
            contact.and_then(|it| it.flights.get(&(lane_of(&held.note), held.note.author)));
        flight.is_some_and(|it| it.tries >= STUCK)
    }
}

impl Contact {
    pub(super) fn cannot_save(&self, held: &Held) -> bool {
        self.unsaved.0.contains(&held.note.id())
    }

    fn flight_of(&self, held: &Held) -> Option<&Flight> {
        let flight = self.flights.get(&(lane_of(&held.note), held.note.author));
        flight.filter(|it| it.bears(held.note.id()))
    }
}
