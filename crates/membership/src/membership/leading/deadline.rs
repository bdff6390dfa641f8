//! One deadline for the oldest work that waits on a proposer.
//!
//! A silent leader is found by probes. This is for one that answers them and gets nowhere, as when
//! it has been outbid unawares, or its path carries no long message. Whoever's work is past the
//! deadline tells it so, ever less often. If that does not help, it ranks itself below the others,
//! and its voters stop waiting for it.

use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms};
use muster_net::{Delivery, Net};

use crate::campaign::Campaign;
use crate::membership::Membership;
use crate::message::{Flag, Message, Paxos};
use crate::tuning::{REPEAT_EVERY, SLOWEST_BALLOT};
use crate::{Ballot, View};

impl Membership {
    /// How long a ballot should take. It grows with each round, so that slow disks and
    /// thin links end a duel too.
    pub(in crate::membership) fn ballot_patience(&self) -> Duration {
        (ms(250) + 3 * self.presence.round_trip()) * (2 + self.round.highest.min(12)) / 2
    }

    /// How long anything is left to a proposer who is still there.
    pub(in crate::membership) fn deadline(&self) -> Duration {
        2 * self.ballot_patience()
            + if self.needs_slow_disks() { SLOWEST_BALLOT } else { Duration::ZERO }
    }

    /// Whether no ballot can win without a member whose disk is in trouble.
    pub(in crate::membership) fn needs_slow_disks(&self) -> bool {
        !self.presence.has_quorum(|seat| !seat.status.is(Flag::DiskTrouble))
    }

    /// For how long a ballot that we answered has been open. It may have been chosen, so it must
    /// not be left so.
    pub(in crate::membership) fn open_for(&mut self, now: Time) -> Duration {
        // An answer is awaited only from when it has left our disk.
        if self.disk.holds_answer(|_| true) {
            self.round.answered_at = Some(now);
        }
        if self.may_stay_open() {
            let patience = self.ballot_patience();
            self.round.answered_at.take_if(|at| now - *at > patience);
        } else if self.voter.acceptor().promised().is_some() {
            self.round.answered_at.get_or_insert(now);
        } else {
            // What is on its way to the disk, if anything, is a vote for the view that we now have.
            self.round.answered_at = None;
        }
        now - self.round.answered_at.unwrap_or(now)
    }

    /// Whether all that we have given is a promise to the leader of an idle view. It makes no second
    /// one, and keeps its promises in place of round 0 until there is something to change.
    fn may_stay_open(&self) -> bool {
        let (acceptor, leader) =
            (self.voter.acceptor(), self.view().and_then(|it| it.index(&it.leader)));
        acceptor.promised().is_some_and(|ballot| Some(ballot.proposer) == leader)
            && acceptor.accepted().is_none()
            && self.is_view_idle()
    }

    /// Tells `proposer` of an open ballot, or of another's request that it should have had long ago.
    pub(super) fn report_overdue(&mut self, now: Time, net: &mut dyn Net, proposer: Incarnation) {
        let late = self.open_for(now) > self.ballot_patience();
        let ballot = self.voter.acceptor().promised().filter(|ballot| {
            // A promise that was read from a faulty record may name no seat.
            let owner = self.presence.seats().get(usize::from(ballot.proposer));
            late || (ballot.round > 0 && owner.is_none_or(|seat| !seat.in_touch))
        });
        let applicant = self.agenda.oldest_applicant(&self.me.0);
        let applicant =
            applicant.filter(|it| now - it.0.max(self.round.began_at) > self.deadline());
        if (ballot.is_some() || applicant.is_some())
            && self.round.complaint.poll(now, REPEAT_EVERY, 4 * REPEAT_EVERY, &mut self.random)
        {
            let overdue = Paxos::Overdue(ballot, applicant.map(|it| it.1));
            let message = muster_base::wire::encode(&Message::Paxos(self.number(), overdue));
            net.send(now, &[proposer], Delivery::Once, &message);
        }
    }

    /// Tells the leader of a takeover of ours that nobody joins. We send our wishes elsewhere for as
    /// long as that is open, and the leader, who has not promised, does not know that it is outbid.
    pub(in crate::membership) fn appeal_to_leader(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
    ) {
        let Campaign::Preparing(effort, _) = &self.round.campaign else { return };
        let ballot = effort.ballot;
        let leader = *self.presence.reach(view.index(&view.leader).expect("listed"));
        let waited = self.open_for(now).min(self.presence.quorate_for(now));
        if leader.in_touch
            && leader.device != self.me.0
            && waited > 2 * self.deadline()
            && self.round.complaint.poll(now, REPEAT_EVERY, 4 * REPEAT_EVERY, &mut self.random)
        {
            let overdue = Message::Paxos(view.number, Paxos::Overdue(Some(ballot), None));
            net.send(now, &[leader.voice], Delivery::Once, &muster_base::wire::encode(&overdue));
        }
    }

    pub(in crate::membership) fn handle_overdue(
        &mut self,
        now: Time,
        sender: DeviceId,
        ballot: Option<Ballot>,
        applicant: Option<DeviceId>,
    ) {
        ballot.into_iter().for_each(|ballot| self.handle_busy(now, sender, ballot));
        // A request that we hold back is no sign of a bad path. One that goes on not coming is.
        if let Some(device) = applicant {
            let held = self.agenda.applications().any(|it| it.request.claim.device == device);
            let since = self.round.missed_since.unwrap_or(now);
            self.round.missed_since =
                (!held && !self.revoked(&device) && !self.excludes(&device)).then_some(since);
            self.round.choked |= self.round.missed_since.is_some() && now - since > self.deadline();
        }
    }

    /// So is a proposal that nobody answers, though a quorum has been there to do so.
    pub(super) fn notice_choking(&mut self, now: Time) {
        if let Campaign::Proposing(effort, _, tally) = &self.round.campaign {
            let waited = (now - effort.began_at).min(self.presence.quorate_for(now));
            let ignored = tally.answered().len() <= 1 && effort.refusers.is_empty();
            self.round.choked |= ignored && waited > 2 * self.deadline();
        }
    }
}
