//! Where to knock next, and when.
//!
//! The first turn goes to all who are likely to lead. After that each turn is one knock, at one of
//! those and at one of everybody else by turns, so a heal is noticed within a turn or two whatever
//! the size of the call.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_link::{Incarnation, Time};

use crate::tuning::{PROBE_EVERY, REPEAT_EVERY, knock_every};

/// One stretch of knocking.
pub(crate) struct Bout {
    began_at: Time,
    next_at: Time,
    turn: usize,
    /// Peers that knock together start at different members.
    offset: usize,
    /// Who has answered, and when to knock there again.
    answered: BTreeMap<SocketAddr, Time>,
    answered_at: Option<Time>,
    followed_at: Time,
    /// Until when a member with a quorum is looking after us, so that others need not be asked.
    pub sponsored_until: Time,
}

/// The addresses to choose from.
pub(crate) struct Doors {
    /// The leader, and those whom a ticket names.
    pub likely: Vec<SocketAddr>,
    pub others: Vec<SocketAddr>,
    /// Once sponsored, keep to one of the others: on thin uplinks, the first few to answer could
    /// not look after a whole crowd.
    pub spare_the_rest: bool,
}

impl Bout {
    pub fn new(now: Time, me: Incarnation) -> Self {
        let (turn, answered, answered_at, sponsored_until) = Default::default();
        Self {
            began_at: now,
            next_at: now,
            turn,
            offset: usize::from(me.0[0]),
            answered,
            answered_at,
            followed_at: now,
            sponsored_until,
        }
    }

    pub fn next_at(&self) -> Time {
        self.next_at
    }

    pub fn is_due(&self, now: Time) -> bool {
        now >= self.next_at
    }

    pub fn is_sponsored(&self, now: Time) -> bool {
        now < self.sponsored_until
    }

    pub fn unanswered_for(&self, now: Time) -> Duration {
        now - self.answered_at.unwrap_or(self.began_at)
    }

    /// For how long no member with a quorum has taken our request.
    pub fn unsponsored_for(&self, now: Time) -> Duration {
        now - self.sponsored_until.max(self.began_at)
    }

    /// Whether it is time to try where a stray datagram came from. That is kept rare, because its
    /// source can be forged.
    pub fn may_follow_stray(&mut self, now: Time) -> bool {
        let due = self.unsponsored_for(now).min(now - self.followed_at) > REPEAT_EVERY;
        if due {
            self.followed_at = now;
        }
        due
    }

    /// Notes an answer, after which `from` is left alone for `rest`.
    pub fn handle_answer(&mut self, now: Time, from: SocketAddr, rest: Duration) {
        self.answered_at = Some(now);
        self.answered.insert(from, now + rest);
    }

    /// The addresses to knock at now.
    pub fn take_turn(&mut self, now: Time, doors: Doors, round_trip: Duration) -> Vec<SocketAddr> {
        let Doors { mut likely, mut others, spare_the_rest } = doors;
        let pick = |from: &[SocketAddr], turn: usize| from.get(turn % from.len().max(1)).copied();
        let due =
            |address: &SocketAddr| self.answered.get(address).is_none_or(|again| now >= *again);
        let sole = pick(&others, self.offset).filter(|_| spare_the_rest);
        let looks_after = |address: &SocketAddr| {
            sole.map_or(self.answered.contains_key(address), |sole| sole == *address)
        };
        others.retain(|address| due(address) && (!self.is_sponsored(now) || looks_after(address)));
        likely.retain(due);

        let (round, other) = (self.turn / 2, self.offset + self.turn / 2);
        let targets = match self.turn {
            0 => likely.iter().copied().chain(pick(&others, other)).collect(),
            turn if turn % 2 == 1 => {
                Vec::from_iter(pick(&likely, round).or(pick(&others, other + others.len() / 2)))
            }
            _ => Vec::from_iter(pick(&others, other)),
        };
        for target in &targets {
            // One that has answered before gets time to answer again.
            self.answered
                .entry(*target)
                .and_modify(|again| *again = now + PROBE_EVERY + round_trip);
        }
        self.turn += 1;
        // Queues lengthen the round trip, and knocks must not feed them.
        self.next_at = now + knock_every(now - self.began_at).max(round_trip / 4);
        targets
    }
}
