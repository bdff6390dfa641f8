//! The first phase: asking for promises, and finding out what they allow.

use std::sync::Arc;

use muster_consensus::{Attempt, Licence, Promise, Step, Warrant, keying_digest, licence};
use muster_keys::Keying;
use muster_link::Time;

use crate::campaign::{Campaign, Canvass, Effort};
use crate::membership::Membership;
use crate::message::{Message, Paxos};
use crate::{Ballot, Standing, Trace, View, Voice, is_quorum};

impl Membership {
    pub(super) fn prepare(&mut self, now: Time, view: &View) {
        let promised = self.acceptor.promised().map_or(0, |ballot| ballot.round);
        self.round.highest = self.round.highest.max(promised).saturating_add(1);
        let proposer = view.index(&self.me.0).expect("listed");
        let ballot = Ballot {
            round: self.round.highest,
            proposer,
            nonce: u64::from_le_bytes(self.random.bytes()),
        };
        self.round.ours = Some(ballot);
        let restarted = self.presence.seats().iter().filter(|seat| seat.standing != Standing::Sure);
        let attempt = Attempt {
            ballot,
            proposer: self.me.1,
            roll: restarted.map(|seat| seat.voice).collect(),
        };
        self.trace(Trace::Rare("first phase"));
        self.show_vote(now, view, self.me.1);
        self.send_to_members(now, &Message::Paxos(view.number, Paxos::Prepare(attempt.clone())));
        self.round.campaign = Campaign::Preparing(Effort::new(now, attempt), Canvass::default());
        self.conclude_canvass(now, view);
    }

    pub(in crate::membership) fn count_promise(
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
}
