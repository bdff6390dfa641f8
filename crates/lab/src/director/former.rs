//! What is done with a device that has lost its seat.

use super::{Directive, Director};
use crate::orders::{Briefing, Chore};
use crate::record::{CallIndex, Deed, PeerIndex};

impl Director {
    /// Has `peer` open a call on the channel, as `muster join --open` does, though it be barred.
    pub(super) fn open(&mut self, call: CallIndex, peer: PeerIndex) {
        self.note(Deed::Other);
        if self.uses_card(call, peer) && self.cast.member(call, peer).wanted {
            self.order(call, peer, Chore::Open);
        }
    }

    /// Hands a thief the snapshot of `peer`, for those ids of `call` that no longer seat it. With
    /// the key of one who is still a member, it would be a member that runs altered code.
    pub(super) fn steal(&mut self, call: CallIndex, peer: PeerIndex) {
        self.note(Deed::Steal(peer));
        let lineups = self.cast.calls[call].lineups.values();
        let left: Vec<_> = lineups.filter(|it| !it.seats.contains(&peer)).map(|it| it.id).collect();
        let person = &self.cast.peers[peer];
        if person.snapshot_at.is_some() && !left.is_empty() {
            let (seed, channels) = (self.scenario.seed, person.channels.clone());
            // No life of the peer itself has drawn these dice.
            let life = u32::MAX - self.log.steps.len() as u32;
            let briefing = Briefing { seed, peer, life, channels, ..Briefing::default() };
            self.command(Directive::Steal(briefing, left));
        }
    }
}
