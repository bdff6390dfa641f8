//! The proposer's side of the vote: when to start a ballot, give one up, or step down.

mod canvassing;
mod choking;
mod composing;
mod proposing;
mod recounting;
mod relieving;

use std::sync::Arc;

use muster_consensus::{Attempt, Warrant, hand_over, is_handed_over};
use muster_link::{DeviceId, Signature, Time, ms, wire};

use super::Membership;
use super::election::Election;
use crate::campaign::{Campaign, Effort};
use crate::message::{Flag, Message, Paxos};
use crate::presence::Reach;
use crate::tuning::{CONGESTED, PROBE_EVERY, REPEAT_EVERY};
use crate::{Ballot, SeatIndex, Trace, View};

/// Up to this round, a ballot that cannot win is given up at once.
const QUICK_ROUNDS: u32 = 2;

impl Membership {
    pub(super) fn lead(&mut self, now: Time, view: &Arc<View>, election: &Election) {
        self.volunteer_vote(now, view, election);
        self.notice_choking(now);
        // Whoever shares our vote to expel us promises us nothing, so we could only outbid them.
        if self.acceptor.doubted().contains(&self.me.0) && !self.is_proposing() {
            self.round.campaign = Campaign::Idle { until: now };
            return;
        }
        if self.must_give_up(now, view, election) {
            self.round.campaign = Campaign::Idle { until: now };
        } else if self.overlooks_voters(now) {
            // Those who have answered wait for us, so it is our turn whatever our rank.
            self.round.campaign = Campaign::Idle { until: now };
            if self.rival(election).is_none() {
                self.prepare(now, view);
            }
        }
        match &self.round.campaign {
            Campaign::Idle { until } | Campaign::HandedOver(_, until) => {
                let due = now >= *until && election.our_turn.is_some_and(|turn| now >= turn);
                // The ballot of a rival whom we still hear gets time, unless only we have the key.
                // One that says it has no quorum gets only the time for that word to be out of date.
                let patience = |rival: &Reach| match rival.status.is(Flag::NoQuorum) {
                    true => self.rival_patience().min(2 * self.presence.patience()),
                    false => self.rival_patience(),
                };
                let fresh =
                    |rival| self.round.answered_at.is_some_and(|at| now - at < patience(rival));
                let able = |rival: &Reach| rival.holds_key() || !self.has_key();
                if due && !self.rival(election).is_some_and(|it| fresh(it) && able(it)) {
                    self.prepare(now, view);
                }
            }
            Campaign::Ready(_, Warrant::Leader)
                if election.contested
                    && !election.expels_leader
                    && self.presence.reach(election.candidates[0]).holds_key() =>
            {
                self.hand_over(now, view, election.candidates[0])
            }
            Campaign::Ready(_, Warrant::Leader)
                if !election.contested
                    && !election.expels_leader
                    && let Some(heir) = self.relief(now, view, election) =>
            {
                self.hand_over(now, view, heir)
            }
            Campaign::Ready(..) if self.presence.is_quorate() => {
                self.propose_changes(now, view, election)
            }
            Campaign::Ready(..) => {}
            Campaign::Preparing(..) | Campaign::Proposing(..) => self.repeat(now, view),
        }
    }

    fn is_proposing(&self) -> bool {
        matches!(self.round.campaign, Campaign::Proposing(..))
    }

    /// Another member whose first phase we have answered and not outbid, and who is still at it.
    fn rival(&self, election: &Election) -> Option<&Reach> {
        let ballot =
            self.acceptor.promised().filter(|it| it.round > 0 && Some(*it) > self.round.ours)?;
        let seat = election.candidates.contains(&ballot.proposer).then_some(ballot.proposer)?;
        Some(self.presence.reach(seat))
            .filter(|rival| rival.device != self.me.0 && rival.status.is(Flag::Campaigning))
    }

    /// Whether our ballot fails to name restarted members whose votes it needs.
    fn overlooks_voters(&self, now: Time) -> bool {
        let Some((attempt, effort)) = self.round.campaign.attempt() else { return false };
        let slow = effort.is_some_and(|effort| now - effort.began_at > self.ballot_patience());
        // By then every voter who lives has at least acknowledged it.
        let trip = self.presence.round_trip();
        let asked_at = effort.map(|it| it.began_at).filter(|at| now - *at > PROBE_EVERY + 2 * trip);
        let may_vote = |seat: &Reach| {
            seat.may_answer(attempt)
                && asked_at.is_none_or(|at| seat.heard_at > Some(at + trip / 2))
        };
        self.presence.is_quorate()
            && self.presence.seats().iter().any(|seat| seat.in_touch && !seat.may_answer(attempt))
            && (slow || !self.presence.has_quorum(may_vote))
    }

    /// Whether our ballot is outbid, or no longer called for.
    fn must_give_up(&self, now: Time, view: &View, election: &Election) -> bool {
        let Some((attempt, effort)) = self.round.campaign.attempt() else { return false };
        let patience = self.ballot_patience();
        let slow = effort.is_some_and(|effort| now - effort.began_at > patience);
        let lost = |effort: &Effort| {
            let Some(outbid_at) = effort.outbid_at else { return false };
            // The higher ballot may be long dead. If not, its first phase is here within a trip.
            // In later rounds it may be that of a rival who cannot reach us, and needs time.
            let doomed = attempt.ballot.round <= QUICK_ROUNDS
                && !self.presence.has_quorum(|seat| !effort.refusers.contains(&seat.device));
            now - outbid_at > if doomed { self.presence.round_trip() / 2 } else { patience / 2 }
        };
        let outbid = effort.is_some_and(lost)
            || (self.acceptor.promised().is_some_and(|promised| promised > attempt.ballot)
                && !self.is_proposing());
        // Once somebody has promised, the ballot has outbid the leader and must be finished.
        let unanswered = matches!(&self.round.campaign, Campaign::Preparing(_, canvass) if canvass.promises.is_empty());
        let needless = unanswered
            && slow
            && view.leader != self.me.0
            && !election.contested
            && !self.needs_slow_disks();
        outbid || needless
    }

    /// Asks again those who have not answered: they may have been behind, or unable to write.
    fn repeat(&mut self, now: Time, view: &View) {
        let trip = self.presence.round_trip();
        let (effort, every, paxos, answered): (_, _, _, Vec<_>) = match &mut self.round.campaign {
            Campaign::Preparing(effort, canvass) => {
                let paxos = Paxos::Prepare(effort.attempt.clone());
                (effort, REPEAT_EVERY, paxos, canvass.promises.keys().copied().collect())
            }
            Campaign::Proposing(effort, count) => {
                let voters = count.tally.certificate.votes.iter().map(|vote| vote.seat);
                // A proposal that was spread has had no acknowledgement, and no resend.
                let every = if self.presence.is_thin() { REPEAT_EVERY } else { ms(1_000) };
                (effort, every, Paxos::Propose(count.proposal.clone()), voters.collect())
            }
            _ => return,
        };
        // A second copy behind the first would only hold up the certificate.
        if self.links.congestion() > CONGESTED / 4 {
            effort.sent_at = now;
        }
        // The links give up on what an outage has held for long.
        let waited = now - effort.sent_at;
        let healed = self.presence.is_quorate() && self.presence.quorate_for(now) < waited;
        if waited < every + 2 * trip && !healed {
            return;
        }
        effort.sent_at = now;
        let message = Message::Paxos(view.number, paxos);
        let missing = self
            .presence
            .seats()
            .iter()
            .zip(0..)
            .filter(|(seat, index)| seat.in_touch && !answered.contains(index));
        let missing: Vec<_> = missing.map(|(seat, _)| seat.voice).collect();
        if self.presence.is_thin() && message.proves_its_origin() {
            self.links.broadcast(now, &missing, &wire::encode(&message));
            // No link leads to ourselves.
            if missing.contains(&self.me.1) {
                self.send(now, self.me.1, message);
            }
        } else {
            missing.into_iter().for_each(|voice| self.send(now, voice, message.clone()));
        }
    }

    pub(super) fn handle_busy(&mut self, now: Time, refuser: DeviceId, promised: Ballot) {
        self.round.highest = self.round.highest.max(promised.round);
        match &mut self.round.campaign {
            Campaign::Preparing(effort, _) | Campaign::Proposing(effort, _)
                if promised > effort.attempt.ballot =>
            {
                effort.outbid_at.get_or_insert(now);
                effort.refusers.insert(refuser);
            }
            Campaign::Ready(attempt, _) if promised > attempt.ballot => {
                self.round.campaign = Campaign::Idle { until: now }
            }
            _ => {}
        }
    }

    /// Round 0 needs no first phase, so giving it away unused is the quickest way to step down.
    fn hand_over(&mut self, now: Time, view: &View, heir: SeatIndex) {
        let voice = self.presence.reach(heir).voice;
        self.trace(Trace::Rare("handover"));
        self.round.campaign = Campaign::HandedOver(voice, now + self.ballot_patience());
        for wish in self.agenda.pass_on(now, voice, true, self.links.uplink()) {
            self.send(now, voice, Message::Wish(wish));
        }
        self.send(
            now,
            voice,
            Message::Paxos(view.number, Paxos::Handover(hand_over(view, heir, &self.who.identity))),
        );
    }

    pub(super) fn handle_handover(&mut self, view: &View, signature: Signature) {
        let unused = matches!(self.round.campaign, Campaign::Idle { .. })
            && self.round.highest == 0
            && !self.round.inherited;
        let seat = view.index(&self.me.0).filter(|_| unused && view.seat_of(self.me).is_some());
        if let Some(seat) = seat.filter(|seat| is_handed_over(view, *seat, &signature)) {
            self.round.inherited = true;
            self.round.campaign =
                Campaign::Ready(Attempt::zero(seat, self.me.1), Warrant::Handover(signature));
        }
    }

    /// Sends the wishes that we sponsor to whoever is likely to compose the next view.
    pub(super) fn pass_wishes(&mut self, now: Time, election: &Election) {
        let proposer = match self.round.campaign {
            Campaign::HandedOver(heir, _) => heir,
            _ => self.rival(election).unwrap_or(self.presence.reach(election.candidates[0])).voice,
        };
        // A restarted leaver has links to only a few, but one to a proposer with a quorum will do.
        let quorate = |seat: &Reach| seat.voice == proposer && !seat.status.is(Flag::NoQuorum);
        let worthwhile = self.presence.is_quorate() || self.presence.seats().iter().any(quorate);
        if proposer != self.me.1 && worthwhile {
            let due = self.agenda.pass_on(now, proposer, false, self.links.uplink());
            if !due.is_empty() {
                self.report_overdue(now, proposer);
            }
            for wish in due {
                self.send(now, proposer, Message::Wish(wish));
            }
        }
    }
}
