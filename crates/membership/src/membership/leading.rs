//! The proposer's side of the vote: winning the right to propose, and counting the votes.

mod composing;

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_keys::Keying;
use muster_link::{DeviceId, Digest, Incarnation, Signature, Time, ms, wire};

use super::Membership;
use super::election::Election;
use crate::history::{Certified, Chain};
use crate::message::{Flag, Message, Paxos};
use crate::presence::Reach;
use crate::proposal::{
    Attempt, Licence, Promise, Proposal, Warrant, hand_over, is_handed_over, licence,
};
use crate::step::{Step, keying_digest};
use crate::tuning::{REPEAT_EVERY, THIN_FOLLOWERS};
use crate::{
    Ballot, Certificate, Sabotage, SeatIndex, Standing, Trace, View, Voice, Vote, is_quorum,
};

/// How far our own ballot has come.
pub(super) enum Campaign {
    /// We have no ballot, and start none before this time.
    Idle {
        until: Time,
    },
    Preparing(Effort, Canvass),
    /// We may propose whatever we like, once.
    Ready(Attempt, Warrant),
    Proposing(Effort, Count),
    /// We gave round 0 to this heir, and start no ballot before this time.
    HandedOver(Incarnation, Time),
}

/// What both phases keep.
pub(super) struct Effort {
    attempt: Attempt,
    began_at: Time,
    sent_at: Time,
    outbid_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Canvass {
    promises: BTreeMap<SeatIndex, Promise>,
    /// The steps that the promises report, by the hash of their view.
    reported: BTreeMap<Digest, Arc<Step>>,
    asked_ourselves: bool,
}

pub(super) struct Count {
    proposal: Arc<Proposal>,
    next: Arc<View>,
    certificate: Certificate,
}

impl Campaign {
    pub fn by_right(seat: SeatIndex, me: Incarnation) -> Self {
        Campaign::Ready(Attempt::zero(seat, me), Warrant::Leader)
    }

    pub fn is_under_way(&self) -> bool {
        !matches!(self, Campaign::Idle { .. } | Campaign::Ready(_, Warrant::Leader))
    }

    /// Whether the next view is ours to compose.
    pub fn is_ours(&self) -> bool {
        !matches!(self, Campaign::Idle { .. } | Campaign::HandedOver(..))
    }
}

impl Attempt {
    fn zero(seat: SeatIndex, proposer: Incarnation) -> Self {
        Self { ballot: Ballot::zero(seat), proposer, roll: Vec::new() }
    }

    fn includes(&self, seat: &Reach) -> bool {
        seat.standing == Standing::Sure || self.roll.contains(&seat.voice)
    }
}

impl Canvass {
    /// Those whom a reported step expels. Whoever an earlier step expels casts no doubt itself, so
    /// two members who each voted to expel the other do not cancel out.
    fn doubted(&self, view: &View) -> Vec<DeviceId> {
        let mut promises: Vec<_> = self.promises.values().collect();
        promises.sort_by_key(|promise| promise.rank());
        let mut doubted = Vec::new();
        for promise in promises {
            if let Some((_, hash)) =
                promise.accepted.filter(|_| !doubted.contains(&promise.device(view)))
            {
                doubted.extend(self.reported[&hash].expelled());
            }
        }
        doubted.sort_unstable();
        doubted.dedup();
        doubted
    }
}

impl Effort {
    fn new(now: Time, attempt: Attempt) -> Self {
        Self { attempt, began_at: now, sent_at: now, outbid_at: None }
    }
}

impl Membership {
    pub(super) fn lead(&mut self, now: Time, view: &Arc<View>, election: &Election) {
        if self.must_give_up(now, view, election) {
            self.round.campaign = Campaign::Idle { until: now };
        }
        match &self.round.campaign {
            Campaign::Idle { until } | Campaign::HandedOver(_, until) => {
                let due = now >= *until && election.our_turn.is_some_and(|turn| now >= turn);
                // The ballot of a rival whom we still hear is given time to finish.
                let fresh =
                    self.round.answered_at.is_some_and(|at| now - at < self.ballot_patience());
                if due && !(fresh && self.rival(election).is_some()) {
                    self.prepare(now, view);
                }
            }
            Campaign::Ready(_, Warrant::Leader)
                if election.contested && !election.expels_leader && self.has_heir(election) =>
            {
                self.hand_over(now, view, election.candidates[0])
            }
            Campaign::Ready(..) if self.presence.is_quorate() => {
                self.propose_changes(now, view, election)
            }
            Campaign::Ready(..) => {}
            Campaign::Preparing(..) | Campaign::Proposing(..) => self.repeat(now, view),
        }
    }

    /// Another member, still in touch, whose first phase we have answered.
    fn rival(&self, election: &Election) -> Option<&Reach> {
        let ballot = self.acceptor.promised().filter(|ballot| ballot.round > 0)?;
        let seat = election.candidates.contains(&ballot.proposer).then_some(ballot.proposer)?;
        Some(self.presence.reach(seat)).filter(|rival| rival.device != self.me.0)
    }

    fn has_heir(&self, election: &Election) -> bool {
        let heir = self.presence.reach(election.candidates[0]);
        heir.standing == Standing::Sure && !heir.status.is(Flag::Keyless)
    }

    /// Whether our ballot cannot win, or is no longer called for.
    fn must_give_up(&self, now: Time, view: &View, election: &Election) -> bool {
        let (attempt, effort) = match &self.round.campaign {
            Campaign::Idle { .. } | Campaign::HandedOver(..) => return false,
            Campaign::Ready(attempt, _) => (attempt, None),
            Campaign::Preparing(effort, _) | Campaign::Proposing(effort, _) => {
                (&effort.attempt, Some(effort))
            }
        };
        let patience = self.ballot_patience();
        let overlooks =
            self.presence.seats().iter().any(|seat| seat.in_touch && !attempt.includes(seat));
        let slow = effort.is_some_and(|effort| now - effort.began_at > patience);
        let short = self.presence.is_quorate()
            && overlooks
            && (slow || !self.presence.has_quorum(|seat| attempt.includes(seat)));
        let outbid = match effort {
            Some(effort) => effort.outbid_at.is_some_and(|at| now - at > patience / 2),
            None => self.acceptor.promised().is_some_and(|promised| promised > attempt.ballot),
        };
        // Once somebody has promised, the ballot has outbid the leader and must be finished.
        let unanswered = matches!(&self.round.campaign, Campaign::Preparing(_, canvass) if canvass.promises.is_empty());
        let needless = unanswered && slow && view.leader != self.me.0 && !election.contested;
        short || outbid || needless
    }

    fn prepare(&mut self, now: Time, view: &View) {
        let promised = self.acceptor.promised().map_or(0, |ballot| ballot.round);
        self.round.highest = self.round.highest.max(promised).saturating_add(1);
        let proposer = view.index(&self.me.0).expect("listed");
        let ballot = Ballot {
            round: self.round.highest,
            proposer,
            nonce: u64::from_le_bytes(self.random.bytes()),
        };
        let restarted = self.presence.seats().iter().filter(|seat| seat.standing != Standing::Sure);
        let attempt = Attempt {
            ballot,
            proposer: self.me.1,
            roll: restarted.map(|seat| seat.voice).collect(),
        };
        self.trace(Trace::Rare("first phase"));
        self.send_to_members(now, &Message::Paxos(view.number, Paxos::Prepare(attempt.clone())));
        self.round.campaign = Campaign::Preparing(Effort::new(now, attempt), Canvass::default());
        self.conclude_canvass(now, view);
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
                let voters = count.certificate.votes.iter().map(|vote| vote.seat);
                (effort, ms(1_000), Paxos::Propose(count.proposal.clone()), voters.collect())
            }
            _ => return,
        };
        if now - effort.sent_at < every + 2 * trip {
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
        for voice in missing.map(|(seat, _)| seat.voice).collect::<Vec<_>>() {
            self.send(now, voice, message.clone());
        }
    }

    pub(super) fn handle_busy(&mut self, now: Time, promised: Ballot) {
        self.round.highest = self.round.highest.max(promised.round);
        match &mut self.round.campaign {
            Campaign::Preparing(effort, _) | Campaign::Proposing(effort, _)
                if promised > effort.attempt.ballot =>
            {
                effort.outbid_at.get_or_insert(now);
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
        if proposer != self.me.1 && self.presence.is_quorate() {
            for wish in self.agenda.pass_on(now, proposer, false, self.links.uplink()) {
                self.send(now, proposer, Message::Wish(wish));
            }
        }
    }

    pub(super) fn count_promise(
        &mut self,
        now: Time,
        view: &View,
        ballot: Ballot,
        promise: Promise,
        accepted: Option<(Arc<Step>, Option<Arc<Keying>>)>,
    ) {
        let Campaign::Preparing(effort, canvass) = &mut self.round.campaign else { return };
        if ballot != effort.attempt.ballot
            || !promise.is_signed(&promise.device(view), view, ballot)
        {
            return;
        }
        if let Some((_, hash)) = promise.accepted {
            let Some((step, keying)) = accepted else { return };
            let is_valid = |step: &Step| {
                step.apply(view).is_some_and(|next| next.hash() == hash) && step.is_signed(view)
            };
            if !canvass.reported.contains_key(&hash) && !is_valid(&step) {
                return;
            }
            let step = canvass.reported.entry(hash).or_insert(step);
            if let Some(keying) = keying.filter(|keying| keying_digest(keying) == step.keying) {
                self.key.shelve(now, view.number.next(), keying, None);
            }
        }
        canvass.promises.insert(promise.seat, promise);
        self.conclude_canvass(now, view);
    }

    fn conclude_canvass(&mut self, now: Time, view: &View) {
        let Campaign::Preparing(effort, canvass) = &mut self.round.campaign else { return };
        let attempt = effort.attempt.clone();
        let promises: Vec<_> = canvass.promises.values().copied().collect();
        let doubted = canvass.doubted(view);
        match licence(view, &promises, &doubted) {
            Some(Licence::Anything) => {
                self.round.campaign = Campaign::Ready(attempt, Warrant::Promises(promises, doubted))
            }
            Some(Licence::Only(hash)) => {
                let step = canvass.reported[&hash].clone();
                let next = Arc::new(step.apply(view).expect("checked when it was reported"));
                self.trace(Trace::Rare("adoption"));
                self.stage(now, &next, &step);
                self.propose(now, attempt, Warrant::Promises(promises, doubted), step, next);
            }
            // Our own promise comes last: a takeover that nobody agrees to must not cost our vote.
            None => {
                let standings = promises
                    .iter()
                    .map(|promise| promise.standing)
                    .chain([self.presence.reach(attempt.ballot.proposer).standing]);
                let enough = is_quorum(
                    view.seats.len(),
                    standings.map(|standing| Voice { standing, doubted: false }),
                );
                if (enough || view.leader == self.me.0)
                    && !std::mem::replace(&mut canvass.asked_ourselves, true)
                {
                    self.promise(now, view, &attempt);
                }
            }
        }
    }

    fn propose(
        &mut self,
        now: Time,
        attempt: Attempt,
        warrant: Warrant,
        step: Arc<Step>,
        next: Arc<View>,
    ) {
        self.trace(Trace::Proposed(next.clone()));
        let shelved = self
            .key
            .shelved(&step.keying)
            .map(|shelved| (shelved.keying.clone(), shelved.tree.clone()));
        let proposal = Arc::new(Proposal {
            signature: Proposal::sign(&attempt, &next, &self.who.identity),
            attempt: attempt.clone(),
            warrant,
            keying: shelved.clone().map(|(keying, _)| keying),
            addresses: self.hints(&next, |seat| seat.since == next.number),
            step: step.clone(),
        });
        let message = Message::Paxos(self.number(), Paxos::Propose(proposal.clone()));
        self.broadcast(now, &message);
        self.send(now, self.me.1, message);
        // The Welcome and the tree are large, so they travel while the members vote. On a thin
        // uplink several entrants get them sooner by asking the other members.
        let affordable = !self.presence.is_thin() || step.requests().count() == 1;
        if let Some((keying, tree @ Some(_))) = shelved.filter(|_| affordable) {
            let keys = Message::Keys(next.number, keying, tree);
            step.requests()
                .for_each(|request| self.send(now, request.claim.incarnation, keys.clone()));
        }
        let certificate = Certificate { ballot: attempt.ballot, votes: Vec::new() };
        self.round.campaign =
            Campaign::Proposing(Effort::new(now, attempt), Count { proposal, next, certificate });
    }

    pub(super) fn count_vote(&mut self, now: Time, view: &View, ballot: Ballot, vote: Vote) {
        let Campaign::Proposing(_, Count { proposal, next, certificate }) =
            &mut self.round.campaign
        else {
            return;
        };
        let Err(at) = certificate.votes.binary_search_by_key(&vote.seat, |counted| counted.seat)
        else {
            return;
        };
        if ballot != certificate.ballot
            || !vote.is_signed(&view.seats[usize::from(vote.seat)].device, next, ballot)
        {
            return;
        }
        certificate.votes.insert(at, vote);
        if certificate.is_quorum(view, next) || self.who.probe.breaks(Sabotage::SkipVote) {
            let certified =
                Certified { step: proposal.step.clone(), certificate: certificate.clone() };
            let next = next.clone();
            self.announce(now, view, next, Arc::new(certified));
        }
    }

    fn announce(&mut self, now: Time, view: &View, next: Arc<View>, certified: Arc<Certified>) {
        self.trace(Trace::Chosen(next.clone()));
        self.broadcast(
            now,
            &Message::Paxos(
                view.number,
                Paxos::Certified(next.hash(), certified.certificate.clone()),
            ),
        );
        // Those who wait for a seat follow the chain, so that nothing is missing when theirs comes.
        let waiting = self.agenda.applications().map(|application| &*application.request);
        let mut followers: Vec<_> = waiting
            .filter(|request| self.is_admitted(view, request))
            .chain(certified.step.requests())
            .map(|request| request.claim.incarnation)
            .collect();
        followers.sort_unstable();
        followers.dedup();
        if self.presence.is_thin() && followers.len() > THIN_FOLLOWERS {
            followers =
                certified.step.requests().map(|request| request.claim.incarnation).collect();
            let told = followers.split_off(followers.len().min(THIN_FOLLOWERS));
            told.iter().for_each(|entrant| self.links.probe(now, entrant));
        }
        let chain = Chain { after: view.number, base: None, steps: vec![certified.clone()] };
        let chain = wire::encode(&Message::Chain(
            chain,
            self.hints(&next, |seat| seat.since == next.number),
        ));
        followers.iter().for_each(|follower| self.links.send(now, follower, &chain));
        self.install(now, next, certified);
        self.settle(now, &Vec::new());
    }

    /// Sends the other members something that proves its own origin.
    fn broadcast(&mut self, now: Time, message: &Message) {
        let others =
            self.presence.seats().iter().map(|seat| seat.voice).filter(|voice| *voice != self.me.1);
        self.links.broadcast(now, &others.collect::<Vec<_>>(), &wire::encode(message));
    }
}
