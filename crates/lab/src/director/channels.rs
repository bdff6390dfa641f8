//! Calls that are standing channels. People are told where their colleagues are, and nothing more.

use muster_node::BranchId;

use super::Director;
use super::cast::CallCast;
use crate::orders::Chore;
use crate::record::{CallIndex, PeerIndex};

impl Director {
    /// Whether `peer` gets into `call` by its card. An intruder has only a counterfeit ticket.
    pub(super) fn uses_card(&self, call: CallIndex, peer: PeerIndex) -> bool {
        let member = self.cast.calls[call].members.get(&peer);
        self.scenario.calls[call].is_channel_of(peer)
            && member.is_some_and(|member| !member.intruder)
    }

    /// Has `peer` wait on the channel, if the scenario wants it there.
    pub(super) fn stand_by(&mut self, call: CallIndex, peer: PeerIndex) {
        let member = self.cast.member(call, peer);
        if member.wanted {
            member.asking.iter_mut().for_each(|asking| asking.handed = true);
            self.introduce(call, peer);
            self.order(call, peer, Chore::StandBy);
        }
    }

    /// Tells `peer` where the channel's other card holders are.
    pub(super) fn introduce(&mut self, call: CallIndex, peer: PeerIndex) {
        if !self.uses_card(call, peer) {
            return;
        }
        let others = self.cast.calls[call].card_holders.iter().filter(|&&other| other != peer);
        let others = others.map(|&other| &self.cast.peers[other]);
        let known = others.filter_map(|other| Some((other.device, other.address?))).collect();
        self.order(call, peer, Chore::Meet(known));
        let carrier = self.scenario.carrier.filter(|it| *it != peer);
        if let Some(address) = carrier.and_then(|it| self.cast.peers[it].address) {
            self.order(call, peer, Chore::Via(address));
        }
    }

    /// A `regroup` step has everybody in reach follow, also those who press no button.
    pub(super) fn lead_channel(&mut self, call: CallIndex, peer: PeerIndex, successor: BranchId) {
        if self.uses_card(call, peer) && self.cast.member(call, peer).regrouping {
            for other in self.cast.present(call, |member| member.belongs()) {
                self.order(call, other, Chore::Follow(successor));
            }
        }
    }

    /// A channel may have several calls at once. Its name means the one that most people are in.
    pub(super) fn review_channel(&mut self, call: CallIndex) {
        if !self.scenario.calls[call].channel {
            return;
        }
        let CallCast { lineups, id, .. } = &self.cast.calls[call];
        let people = |of: BranchId| self.cast.present(call, |it| it.listens() && it.id == Some(of));
        let rank = |&of: &BranchId| (people(of).len(), Some(of) == *id);
        self.cast.calls[call].id = lineups.keys().copied().max_by_key(rank).or(*id);
    }
}
