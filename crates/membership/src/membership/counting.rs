//! Entrants and talkers count the votes for a seat themselves, which spares them the certificate's trip.
//! So does the leader's heir, who then has no vote to finish if it must take over.
//!
//! A copy leaves with the vote, after the write, and any quorum of votes is a certificate. That is a
//! packet from each member to each who counts, so it is done only where there is room.

use std::sync::Arc;

use muster_base::Time;
use muster_consensus::{MAX_AHEAD, Tally};
use muster_keys::Holder;
use muster_net::{CROWD, Fact, Net};

use super::Membership;
use super::alarm::mark;
use crate::message::{Message, Proposed};
use crate::presence::Reach;
use crate::record::AfterWrite;
use crate::tuning::{DROP_AFTER, FEW};
use crate::{Ballot, Seat, Seats, View, ViewNumber, Vote};

/// If more would count, all wait for the certificate.
const MAX_COUNTERS: usize = 10;
/// So they do if more return. Those are a side, whose heal has made work enough for everybody.
const MAX_RETURNERS: usize = 3;

impl Membership {
    /// Whether to spend packets on saving an entrant a trip or two.
    pub(super) fn has_room_to_hurry(&self, now: Time, net: &dyn Net) -> bool {
        self.view().is_some_and(|view| has_room(now, net, view))
    }

    /// The same, for a proposer, who asks that of all.
    pub(super) fn all_have_room(&self, now: Time, net: &dyn Net) -> bool {
        self.has_room_to_hurry(now, net) && self.links_have_room(now, net)
    }

    /// A few may seem to share a site by chance, and a call that has only just formed has yet to find its limits.
    pub(super) fn links_have_room(&self, now: Time, net: &dyn Net) -> bool {
        let is_tight = |it: &&Reach| it.status.thin_kbit > 0 || net.way(now, &it.voice).abroad;
        let is_known = |it: &&Reach| it.seated_at.is_none_or(|at| now - at > DROP_AFTER);
        let seats = self.presence.seats();
        net.pressure(now).is_roomy()
            && seats.iter().filter(is_tight).count() <= FEW / 2
            && seats.iter().filter(is_known).count() > seats.len() / 3
    }

    /// Opens links to the members of `view`, whose votes for our seat may be copied to us. That costs
    /// no packet, and our first words need them anyway.
    pub(super) fn meet_voters(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if self.intent.is_in() && has_room(now, net, view) {
            let is_new = |it: &&Arc<Seat>| self.presence.contact(&it.incarnation).is_none();
            let others = view.seats.iter().filter(|seat| seat.device != self.me.0);
            for seat in Vec::from_iter(others.filter(is_new)) {
                self.presence.meet(now, net, (seat.device, seat.incarnation), None);
            }
        }
    }

    /// Whether `next` brings back too many of the dropped for those to count its votes.
    pub(super) fn seats_a_side(&self, next: &View) -> bool {
        let entrants = next.seats.iter().filter(|seat| seat.since == next.number);
        let returns = |seat: &&Arc<Seat>| self.view().is_some_and(|it| it.dropped(&seat.device));
        entrants.filter(returns).count() > MAX_RETURNERS
    }

    /// The seats of `next` that are to count its votes, if we propose it.
    pub(super) fn counters(&self, now: Time, net: &dyn Net, next: &View) -> Seats {
        if !self.all_have_room(now, net) {
            return Seats::NONE;
        }
        let those = |wanted: &dyn Fn(&Seat) -> bool| {
            let others = next.seats.iter().zip(0..).filter(|(seat, _)| seat.device != self.me.0);
            Seats::from_iter(others.filter(|(seat, _)| wanted(seat)).map(|(_, at)| at))
        };
        let entrants = those(&|seat| seat.since == next.number);
        let mut heirs =
            self.presence.heirs().iter().map(|it| those(&|seat| seat.incarnation == *it));
        let talks = |seat: &Seat| net.health(&seat.incarnation).is_some_and(|it| it.voice.talking);
        let waiting = Some(entrants | those(&talks));
        let pays = !(entrants.is_empty() || self.seats_a_side(next));
        let waiting = waiting.filter(|all| pays && all.len() < MAX_COUNTERS);
        waiting.unwrap_or_default() | heirs.find(|it| !it.is_empty()).unwrap_or_default()
    }

    /// Has our votes up to that for `next` copied to those who count it, once they are on disk.
    pub(super) fn copy_votes(&mut self, now: Time, net: &mut dyn Net, next: &View, of: &Proposed) {
        if of.counters.is_empty() || !self.has_room_to_hurry(now, net) {
            return;
        }
        let votes = self.voter.acceptor().accepted().into_iter().chain(self.voter.ahead().iter());
        let votes = votes.map(|it| (it.ballot, mark(it.view), it.vote));
        let copies = Message::Copies(self.number(), votes.collect());
        let me = self.me.0;
        for (at, seat) in of.counters.of(next).filter(|it| it.1.device != me).take(MAX_COUNTERS) {
            if let Some((_, address)) = of.addresses.iter().find(|(index, _)| *index == at) {
                net.note(now, Fact::Expected(seat.incarnation, *address));
                net.note(now, Fact::Knocked(seat.incarnation));
            }
            if let Some(record) = self.disk.record() {
                record.hold(AfterWrite::Send(seat.incarnation, copies.clone()));
            }
        }
    }

    /// Counts the sender's `votes` from view `first` on, each once we have its view and its step.
    pub(super) fn handle_copies(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        sender: Holder,
        first: ViewNumber,
        mut votes: Vec<(Ballot, [u8; 8], Vote)>,
    ) {
        votes.truncate(1 + MAX_AHEAD);
        let passed = self.number().0.checked_sub(first.0).map(|passed| passed as usize);
        let vote = passed.and_then(|passed| votes.get(passed)).copied();
        let is_counted = vote.and_then(|vote| self.count_copy(now, net, sender, vote)).is_some();
        if passed.is_none_or(|passed| passed + usize::from(is_counted) < votes.len()) {
            self.keep_waiting(sender, Message::Copies(first, votes));
        }
    }

    fn count_copy(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        sender: Holder,
        (ballot, of, vote): (Ballot, [u8; 8], Vote),
    ) -> Option<()> {
        let view = self.view().filter(|view| view.index(&sender.0) == Some(vote.seat()))?.clone();
        let (_, step) = self.round.proposals.iter().find(|(next, _)| mark(next.hash()) == of)?;
        if self.round.recount.as_ref().is_none_or(|tally| tally.ballot() != ballot) {
            self.round.recount = Tally::new(view, ballot, step.clone());
        }
        if let Some(chosen) = self.round.recount.as_mut()?.add(vote) {
            self.install(now, net, chosen);
            self.settle(now, net, &Vec::new());
        }
        Some(())
    }
}

fn has_room(now: Time, net: &dyn Net, view: &View) -> bool {
    view.allows_ahead() && view.seats.len() <= CROWD && net.pressure(now).is_roomy()
}
