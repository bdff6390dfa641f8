//! Who is given a card for each call that has `channel = true`, or `guests`.

use std::collections::BTreeSet;

use muster_node::MAX_CHANNELS;

use super::fields::{Result, TomlTable};
use super::{CallIndex, CallSpec, PeerIndex, Scenario, StepAction, StepTarget};

impl CallSpec {
    fn has_card(&self, peer: PeerIndex) -> bool {
        self.guests.as_ref().map_or(self.channel, |guests| !guests.contains(peer))
    }

    /// Whether `peer` gets in by its card.
    pub fn is_channel_of(&self, peer: PeerIndex) -> bool {
        self.channel && self.has_card(peer)
    }
}

impl Scenario {
    /// For each peer, the channels that it starts on or that a step may make it join.
    pub fn cards(&self) -> Vec<Vec<CallIndex>> {
        let mut holders: Vec<BTreeSet<PeerIndex>> =
            self.calls.iter().map(|call| call.members.iter().copied().collect()).collect();
        // Whom "leader" and "last" will mean is not known yet, so these are all whom they may.
        let mut last = BTreeSet::new();
        for step in &self.steps {
            let hit = match &step.who {
                StepTarget::Peers(peers) => peers.iter().collect(),
                StepTarget::Leader => {
                    step.call.map(|call| holders[call].clone()).unwrap_or_default()
                }
                StepTarget::Last => last.clone(),
            };
            if let (StepAction::Join { invalid: false, .. }, Some(call)) = (&step.deed, step.call) {
                holders[call].extend(hit);
            } else if step.deed.sets_last() {
                last.extend(hit);
            }
        }
        let mut cards = vec![Vec::new(); self.peers];
        for (call, (holders, spec)) in holders.iter().zip(&self.calls).enumerate() {
            let carded = holders.iter().filter(|peer| spec.has_card(**peer));
            carded.for_each(|&peer| cards[peer].push(call));
        }
        cards
    }

    /// If anybody may give orders: who has a card for each call, where that is a channel.
    pub fn teams(&self) -> Vec<Vec<PeerIndex>> {
        if self.dispatchers.iter().next().is_none() {
            return Vec::new();
        }
        let mut teams = vec![Vec::new(); self.calls.len()];
        for (peer, card) in self.cards().into_iter().enumerate() {
            card.into_iter()
                .filter(|it| self.calls[*it].channel)
                .for_each(|it| teams[it].push(peer));
        }
        teams
    }

    pub(super) fn check_cards(self, root: TomlTable) -> Result<Self> {
        let cards = self.cards();
        if let Some(peer) =
            self.dispatchers.iter().chain(self.carrier).find(|it| cards[*it].is_empty())
        {
            return Err(root.error(format_args!("peer {peer} needs a card, and is on no channel")));
        }
        match cards.iter().position(|card| card.len() > MAX_CHANNELS) {
            None => Ok(self),
            Some(peer) => Err(root.error(format_args!(
                "peer {peer} is on more than {MAX_CHANNELS} channels, which is all that a card holds"
            ))),
        }
    }
}
