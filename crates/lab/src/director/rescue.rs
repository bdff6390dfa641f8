//! A run does not end frozen while a person could do something about it.

use std::time::Duration;

use muster_node::Phase;

use super::Director;
use super::cast::Member;
use crate::orders::Chore;
use crate::record::{CallIndex, Deed, PeerIndex};

/// How long the next person waits to see what came of the last one's act.
const NEXT_PERSON: Duration = Duration::from_secs(3);
/// A peer that has just started refuses a Regroup, until it has looked for its call.
const LOOK: Duration = Duration::from_secs(3);

impl Director {
    /// Those who hold a call that has no quorum, if all who belong there are in reach and can save.
    /// Each has one act, at the end of the run.
    pub(super) fn rescuers(&self, call: CallIndex) -> Vec<PeerIndex> {
        let all = self.cast.present(call, Member::belongs);
        let is_able = |&peer: &PeerIndex| {
            !self.cast.peers[peer].disk.full
                && all.iter().all(|&other| other == peer || self.cast.network.connects(peer, other))
        };
        let holds = |member: &Member| member.belongs() && member.holds_a_call() && !member.rescued;
        if all.iter().all(is_able) { self.cast.present(call, holds) } else { Vec::new() }
    }

    /// Has the next person choose Regroup, if nobody is in a call that goes on. Says whether one did.
    pub(super) fn rescue(&mut self, call: CallIndex) -> bool {
        let is_live = |member: &Member| member.belongs() && member.phase == Some(Phase::Live);
        let state = &self.cast.calls[call];
        if state.rescued_at.is_some_and(|at| self.now < at + NEXT_PERSON)
            || !self.cast.present(call, is_live).is_empty()
        {
            return false;
        }
        let people = self.rescuers(call).into_iter().rev();
        let rank = |peer: &PeerIndex| (state.members[peer].has_key(), state.members[peer].view);
        let has_looked = |peer: &PeerIndex| self.now >= self.cast.peers[*peer].started_at + LOOK;
        let Some(peer) = people.max_by_key(rank).filter(has_looked) else { return false };
        self.cast.calls[call].rescued_at = Some(self.now);
        let member = self.cast.member(call, peer);
        (member.rescued, member.regrouping) = (true, true);
        self.note(Deed::Regroup(peer, call));
        self.order(call, peer, Chore::Regroup);
        true
    }
}
