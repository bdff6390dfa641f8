//! Renewing each member's leaf key.
//!
//! Every commit is encrypted to the leaves, so a stolen leaf key and a former member's last epoch
//! open all the epochs between. Only a member's own commit replaces its leaf. So the leader lends
//! round 0 to a member whose leaf is old, and that member proposes a view that changes nothing.
//! One whose disk or uplink is not up to that asks for a new seat, which comes with a new leaf.

use std::sync::Arc;
use std::time::Duration;

use muster_base::{Digest, Time, ms};
use muster_consensus::{Step, Warrant};
use muster_keys::Holder;
use muster_net::{CROWD, Net};

use crate::campaign::Campaign;
use crate::membership::Membership;
use crate::membership::election::{Election, Handicap};
use crate::message::Flag;
use crate::{Trace, View, ViewNumber};

/// A leaf is old this long after the first departure that it has seen.
const LEAF_LIFE: Duration = ms(540_000);
/// The time between renewals, which lets a call of 128 finish within a minute.
const SPACING: Duration = ms(400);
/// A crowd begins this much sooner for each further member, so as to finish no later.
const CROWDS_TURN: Duration = ms(800);
/// A renewal waits for a moment when nothing else does, but no longer than this.
const PATIENCE: Duration = ms(5_000);

#[derive(Default)]
pub(in crate::membership) struct Renewal {
    /// The last view that we looked at.
    seen: Option<Arc<View>>,
    /// When somebody first lost a seat while we had our present leaf.
    exposed_at: Option<Time>,
    /// The view by which we last proposed to renew it.
    proposed: Option<(ViewNumber, Digest)>,
    /// We cannot renew it by a proposal of our own.
    unable: bool,
    /// As the leader: since when we have known of an old leaf, with no renewal.
    due_since: Option<Time>,
}

impl Membership {
    /// Whether our leaf should be renewed, by a commit of our own.
    pub(in crate::membership) fn has_old_leaf(&self, now: Time) -> bool {
        self.is_leaf_old(now) && !self.needs_new_leaf()
    }

    /// Whether only a new seat can give us the key, or a fresh leaf.
    pub(in crate::membership) fn needs_new_leaf(&self) -> bool {
        let still_wanted = |(view, seen): (&Arc<View>, &Arc<View>)| {
            view.leader != self.me.0 && leaf(view, self.me) == leaf(seen, self.me)
        };
        let views = self.view().zip(self.renewal.seen.as_ref()).filter(|_| self.renewal.unable);
        self.key.lost || (views.is_some_and(still_wanted) && self.intent.is_in())
    }

    fn is_leaf_old(&self, now: Time) -> bool {
        let seat = self.view().filter(|it| it.seats.len() > 1).and_then(|it| it.seat_of(self.me));
        let sooner = CROWDS_TURN * self.presence.seats().len().saturating_sub(CROWD) as u32;
        seat.is_some() && self.renewal.exposed_at.is_some_and(|at| now - at > LEAF_LIFE - sooner)
    }

    /// Uses round 0 for a renewal, if one is due. Returns whether it did.
    pub(super) fn renew_leaves(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &Arc<View>,
        election: &Election,
    ) -> bool {
        self.date_leaf(now, view);
        let troubled = self.status.is(Flag::DiskTrouble) || self.status.is(Flag::Choked);
        self.renewal.unable = self.is_leaf_old(now) && (self.renewal.unable || troubled);
        let Campaign::Ready(_, warrant) = &self.round.campaign else { return false };
        let lent = matches!(warrant, Warrant::Handover(_));
        if election.contested || !self.presence.is_quorate() || self.key.keyed() < view.number {
            return false;
        }
        if lent || !matches!(warrant, Warrant::Leader) {
            return lent && self.has_old_leaf(now) && self.propose_renewal(now, net, view);
        }
        let old = election.candidates.iter().copied().filter(|seat| {
            let reach = self.presence.reach(*seat);
            let fit = Handicap::of(reach, &[]).is_slight();
            reach.status.is(Flag::OldLeaf)
                && (reach.device == self.me.0 || (fit && reach.status.view == view.number))
        });
        let old: Vec<_> = old.collect();
        let since = self.renewal.due_since.take().filter(|_| !old.is_empty());
        let waited = now - since.unwrap_or(now);
        if waited < if self.agenda.is_empty() { SPACING } else { PATIENCE } {
            self.renewal.due_since = (!old.is_empty()).then(|| since.unwrap_or(now));
            self.renewal.due_since.inspect(|_| self.wake_by(now + SPACING / 4));
            return false;
        }
        let seat = old[self.random.below(old.len())];
        if self.presence.reach(seat).device == self.me.0 {
            return self.propose_renewal(now, net, view);
        }
        self.hand_over(now, net, view, seat);
        true
    }

    /// A leaf is new with its seat, and after a renewal that won.
    fn date_leaf(&mut self, now: Time, view: &Arc<View>) {
        let seen = self.renewal.seen.replace(view.clone());
        let Some(seen) = seen.filter(|seen| seen.number < view.number) else { return };
        let decided = self.renewal.proposed.take_if(|(number, _)| *number <= view.number);
        let won = |(number, hash)| {
            let chosen = self.history.as_ref().and_then(|history| history.get(number));
            chosen.is_some_and(|(chosen, _)| chosen.hash() == hash)
        };
        self.renewal.unable |= decided.is_some();
        if leaf(&seen, self.me) != leaf(view, self.me) || decided.is_some_and(won) {
            (self.renewal.exposed_at, self.renewal.unable) = (None, false);
        }
        let left = seen
            .seats
            .iter()
            .any(|seat| leaf(view, (seat.device, seat.incarnation)) != Some(seat.since));
        if left || seen.number.next() < view.number {
            self.renewal.exposed_at.get_or_insert(now);
        }
    }

    fn propose_renewal(&mut self, now: Time, net: &mut dyn Net, view: &Arc<View>) -> bool {
        let Campaign::Ready(ballot, warrant) = &self.round.campaign else { return false };
        let right = (*ballot, warrant.clone());
        let stay: Vec<_> = view.seats.iter().map(|seat| (seat.device, seat.incarnation)).collect();
        let Some(key) = self.key.commit(view, &stay, &[]) else { return false };
        let step = |keying| Step { changes: Vec::new(), leader: view.leader, ticket: None, keying };
        self.trace(Trace::Rare("leaf renewed"));
        let next = self.propose_keyed(now, net, view, right, key, step);
        self.renewal.proposed = next.map(|next| (next.number, next.hash()));
        true
    }
}

/// The view that gave `holder` its seat, and a leaf with it.
fn leaf(view: &View, holder: Holder) -> Option<ViewNumber> {
    view.seat_of(holder).map(|seat| seat.since)
}
