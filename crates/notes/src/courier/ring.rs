//! Passing on another's note: each holder answers for the next member in touch who may lack it.

use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_consensus::View;
use muster_net::Delivery;

use super::giving::{Members, lane_of};
use super::{Courier, Scope};
use crate::Held;
use crate::board::tenure;
use crate::envelope::Word;

/// How long a reader leaves a note to an author who is in touch, and to one who is not.
const AUTHORS_TURN: [Duration; 2] = [ms(6_000), ms(1_000)];
/// Each reader in the ring waits this much longer than the one before.
const STAGGER: Duration = ms(10);
/// And this much longer for each reader that it looks past, up to a limit.
const PASSING: [Duration; 2] = [ms(200), ms(2_000)];
/// Whoever has not taken a note after so many tries cannot be relied on to pass it on.
pub(super) const STUCK: u32 = 3;
/// Whoever has been in touch with a majority for so long would know if it had been dropped.
const SETTLED: Duration = ms(3_000);
/// A member has the call's notices within this time of its seat.
const INFORMED: Duration = ms(1_500);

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
        if !(is_owed || is_alert)
            || !((cx.may_hear)(&author) || held.predates_bar(view, &self.me.0))
        {
            return Vec::new();
        }
        self.look_later(cx.now);
        let is_gone = members.get(&author).is_none_or(|(_, present)| present.is_none());
        // The whole ring must not set out at once.
        let place = members.range(..self.me.0).count() as u32;
        let is_due = |passed: u32, since: Time| {
            let passing = (PASSING[0] * passed).min(PASSING[1]);
            let wait = AUTHORS_TURN[usize::from(is_gone)] + STAGGER * place + passing;
            held.is_second_hand && passed == 0 && (is_gone || !is_alert)
                || cx.now >= held.came_at.max(since) + wait
        };
        let is_for_all = is_alert && cx.repeats && (cx.may_hear)(&author);
        let witness = is_for_all.then(|| self.witness(members, held)).flatten();
        let is_for_all = is_for_all && witness.is_none();
        let mut next = Vec::from_iter(witness.filter(|it| is_due(0, it.1)).map(|it| it.0));
        next.extend(self.gives_back(members, held).then_some(author));
        let reads = |(device, _): &(DeviceId, _)| {
            *device != author
                && (is_for_all && !held.marks.more.struck.contains(device) || held.is_for(device))
        };
        for (passed, (device, since)) in (0..).zip(self.ring(members).filter(reads)) {
            // One who has had it, and has been away since, may have lost it.
            let may_lack = since > held.came_at || !held.is_for(&device);
            if held.owed().contains(&device) || is_for_all && may_lack {
                next.extend(is_due(passed, since).then_some(device));
                if !self.is_dead_end(&device, held) {
                    break;
                }
            } else if !may_lack {
                break;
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
    pub(super) fn vouch(&mut self, cx: &mut Scope, view: &View) {
        let seat = tenure(view, &self.me.0);
        let first = self.audiences.iter().find(|it| tenure(&it.view, &self.me.0) == seat);
        let is_informed = first.is_some_and(|it| cx.now - it.since >= INFORMED);
        let is_open = |it: &&Held| {
            it.note.author != self.me.0
                && it.owed().iter().any(|it| view.seat(it).is_some() || view.dropped(it))
                && !it.predates_bar(view, &self.me.0)
        };
        for id in Vec::from_iter(cx.board.notes(cx.origin).filter(is_open).map(|it| it.note.id())) {
            self.look_later(cx.now);
            let Some(held) = cx.board.get_mut(id) else { continue };
            if (cx.may_hear)(&held.note.author) {
                held.trusted_in = seat.filter(|_| is_informed);
            } else if held.trusted_in == seat {
                held.vouched_in = seat;
            }
        }
    }

    /// What we vouch for is so for good, once a majority is seen not to have left us behind.
    pub(super) fn settle_vouches(&mut self, cx: &mut Scope, view: &View, members: &Members) {
        let is_settled = |held: &&Held| {
            let since = members.values().filter_map(|(_, since)| *since);
            let steady = since.filter(|since| *since <= held.came_at || cx.now - *since >= SETTLED);
            !held.marks.more.predates_bar
                && held.predates_bar(view, &self.me.0)
                && 2 * (steady.count() + 1) > view.seats.len()
        };
        let settled = cx.board.notes(cx.origin).filter(is_settled).map(|it| it.note.id());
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
    fn witness(&self, members: &Members, held: &Held) -> Option<(DeviceId, Time)> {
        let has_stayed =
            !held.is_second_hand && self.ring(members).any(|(_, since)| since <= held.came_at);
        let mut others = self.contacts.iter().filter(|(device, _)| **device != held.note.author);
        if has_stayed || others.any(|(_, it)| it.shows.contains(&held.note.id())) {
            return None;
        }
        let may_know = |(device, _): &(DeviceId, _)| {
            *device != held.note.author
                && !held.marks.more.struck.contains(device)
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
        self.contacts.get(device).is_some_and(|contact| {
            let flight = contact.flights.get(&(lane_of(&held.note), held.note.author));
            let has_it = contact.holds.contains(&held.note.id());
            contact.is_silent && held.stands()
                || !has_it && flight.is_some_and(|it| it.tries >= STUCK)
        })
    }
}
