//! Who hears whom: a healthy list proves nothing if the call is deaf.

use std::time::Duration;

use muster_node::BranchId;

use super::Incident;
use crate::orders::{Chore, Order};
use crate::record::PeerIndex;
use crate::scenario::Peers;
use crate::sim::host::SimInput;

/// How long [`Incident::hears`] and [`Incident::speaks`] look back.
const LATELY: Duration = Duration::from_millis(200);

impl Incident {
    /// Whether `listener` has played a frame of `speaker` in the last 200 ms.
    pub fn hears(&mut self, listener: PeerIndex, speaker: PeerIndex) -> bool {
        let (now, speaker) = (self.sim.now, self.device(speaker));
        self.witness()
            .heard
            .get(&(listener, speaker))
            .is_some_and(|heard| now - heard.last < LATELY)
    }

    /// Whether `peer` has sealed a frame, for anybody, in the last 200 ms.
    pub fn speaks(&mut self, peer: PeerIndex) -> bool {
        !self.speaks_in(peer).is_empty()
    }

    /// The calls under whose keys it has done so.
    pub fn speaks_in(&mut self, peer: PeerIndex) -> Vec<BranchId> {
        let now = self.sim.now;
        let calls = self.witness().spoke.get(&peer).into_iter().flatten();
        calls.filter(|(_, spoke)| now - **spoke < LATELY).map(|(branch_id, _)| *branch_id).collect()
    }

    /// Those of them in which it has used a view's own key, which every member has.
    pub fn speaks_under_view_keys(&mut self, peer: PeerIndex) -> Vec<BranchId> {
        let (now, mut branch_ids) = (self.sim.now, self.speaks_in(peer));
        let used = &self.witness().used_view_key;
        branch_ids
            .retain(|branch_id| used.get(&(peer, *branch_id)).is_some_and(|at| now - *at < LATELY));
        branch_ids
    }

    /// The numbers of the views under whose keys, or drawn ones, it has done so.
    pub fn sealed_in(&mut self, peer: PeerIndex) -> Vec<u32> {
        let now = self.sim.now;
        let views = self.witness().sealed_in.get(&peer).into_iter().flatten();
        views.filter(|(_, at)| now - **at < LATELY).map(|(view, _)| view.0).collect()
    }

    /// The number of the last frame that `speaker` has sealed.
    pub fn last_sealed(&mut self, speaker: PeerIndex) -> u32 {
        self.witness().sealed[&speaker]
    }

    /// The number of the last frame of `speaker` that `listener` has played.
    pub fn last_played(&mut self, listener: PeerIndex, speaker: PeerIndex) -> u32 {
        self.last_played_if_any(listener, speaker).expect("it has played none")
    }

    /// The same, unless it has played none.
    pub fn last_played_if_any(&mut self, listener: PeerIndex, speaker: PeerIndex) -> Option<u32> {
        let pair = (listener, self.device(speaker));
        Some(self.witness().heard.get(&pair)?.sequence)
    }

    /// Whether each of these peers hears every other.
    pub fn all_hear(&mut self, peers: &str) -> bool {
        pairs(peers, peers).into_iter().all(|(a, b)| self.hears(a, b))
    }

    /// Whether nothing is heard between these two groups, either way.
    pub fn are_apart(&mut self, some: &str, others: &str) -> bool {
        pairs(some, others).into_iter().all(|(a, b)| !self.hears(a, b) && !self.hears(b, a))
    }

    /// Whether just these peers are the members of one view, which each has, and all hear all.
    pub fn is_call_of(&mut self, peers: &str) -> bool {
        let mut members: Vec<_> = parse(peers).iter().collect();
        members.sort_unstable();
        let hash = |call: &mut Self, peer| Some(call.status(peer)?.view?.hash());
        self.all_hear(peers)
            && self.members(members[0]) == members
            && members.iter().all(|&peer| hash(self, peer) == hash(self, members[0]))
    }

    /// Requires that [`Self::is_call_of`] holds within `millis`, by frames sent after it first did.
    #[track_caller]
    pub fn becomes_call_of(&mut self, peers: &str, millis: u64) -> &mut Self {
        self.within(millis, |call| {
            call.is_call_of(peers) && call.advance(LATELY.as_millis() as u64).is_call_of(peers)
        });
        self
    }

    /// Starts measuring gaps afresh.
    pub fn listen(&mut self) -> &mut Self {
        self.witness().listening_since = self.sim.now;
        self.witness().heard.values_mut().for_each(|heard| heard.longest_gap = Duration::ZERO);
        self
    }

    /// The longest that one of these peers has gone without a frame of another since
    /// [`Self::listen`], in milliseconds. Unbroken audio gives 20.
    pub fn longest_gap(&mut self, peers: &str) -> u128 {
        let gaps =
            pairs(peers, peers).into_iter().map(|(listener, speaker)| self.gap(listener, speaker));
        gaps.max().expect("two peers or more")
    }

    /// The same, for one listener of one speaker.
    pub fn gap(&mut self, listener: PeerIndex, speaker: PeerIndex) -> u128 {
        let (now, since) = (self.sim.now, self.witness().listening_since);
        let pair = (listener, self.device(speaker));
        self.witness().heard.get(&pair).copied().unwrap_or_default().gap(now, since).as_millis()
    }

    /// Has these peers start or stop talking, whatever the scenario says.
    pub fn talk(&mut self, peers: &str, talking: bool) -> &mut Self {
        for peer in parse(peers).iter() {
            self.sim.give(peer, SimInput::Order(Order::Call(0, Chore::Talk(talking))));
        }
        self
    }
}

pub(super) fn parse(peers: &str) -> Peers {
    peers.parse().unwrap()
}

fn pairs(some: &str, others: &str) -> Vec<(PeerIndex, PeerIndex)> {
    let (some, others) = (parse(some), parse(others));
    some.iter().flat_map(|a| others.iter().map(move |b| (a, b))).filter(|(a, b)| a != b).collect()
}
