//! The fewest bytes that take a laggard forward, and that it can verify.
//!
//! A peer may jump to a view that a majority of its own has built on. Once half of a list has gone
//! nobody on it can speak for what came later, so a long way takes one jump for each turnover.
//!
//! No jump lands on a view that seats the laggard. It would show that view to its person, and its log
//! would lack the steps that say who came and went.

use std::sync::Arc;

use muster_base::wire;
use muster_consensus::MAX_AHEAD;
use muster_keys::Holder;
use serde::{Deserialize, Serialize};

use super::{BLIND_STEPS, Certified, Chain, History};
use crate::changes::ViewDiff;
use crate::limits::BATCH_BYTES;
use crate::{Seats, View, ViewNumber};

/// The most certificates that are gathered for one jump.
const PROOF_STEPS: usize = 16;
/// An answer ends once it has this many. Audio waits while they are checked, a millisecond or two each.
const BATCH_STEPS: usize = 48;

/// One part of the way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Leg {
    Chain(Chain),
    /// A later view, and steps on top of it.
    Jump(Box<ViewDiff>, Vec<Arc<Certified>>),
}

impl Leg {
    /// Whether `legs` are no more work than an answer that was planned here, with room to spare.
    pub fn are_one_answer(legs: &[Self]) -> bool {
        let steps = |(Leg::Chain(Chain { steps, .. }) | Leg::Jump(_, steps)): &Self| steps.len();
        legs.len() + legs.iter().map(steps).sum::<usize>() <= 4 * BATCH_STEPS
    }

    /// Turns a view that it brings along into the changes since `kept`, which its receiver has.
    pub fn tell_from(&mut self, kept: &View) {
        if let Leg::Chain(Chain { base: Some(base), steps, .. }) = self {
            *self = Leg::Jump(Box::new(ViewDiff::between(kept, base)), std::mem::take(steps));
        }
    }

    /// The view that its receiver must have, unless it brings one along.
    pub fn needs(&self) -> Option<ViewNumber> {
        match self {
            Leg::Chain(chain) => chain.base.is_none().then_some(chain.after),
            Leg::Jump(changes, _) => Some(changes.since),
        }
    }

    /// The view that it proves to a peer that believes `known`, and is to install none of it.
    pub fn follow(&self, known: &Arc<View>) -> Option<Arc<View>> {
        let (base, steps) = match self {
            Leg::Chain(chain) => (known.clone(), &chain.steps),
            Leg::Jump(changes, steps) => (Arc::new(changes.apply(known)?), steps),
        };
        if base != *known && !is_endorsed(&base, steps, known) {
            return None;
        }
        steps.iter().try_fold(base, |view, step| Some(step.check(&view)?.view().clone()))
    }

    /// The view that it leads to.
    pub fn last(&self) -> ViewNumber {
        match self {
            Leg::Chain(chain) => chain.last(),
            Leg::Jump(base, steps) => {
                ViewNumber(base.number().0.saturating_add(steps.len() as u32))
            }
        }
    }
}

/// Whether `later` could be a view of the call that `known` is one of.
pub(crate) fn continues(later: &View, known: &View) -> bool {
    later.charter == known.charter && later.barred.starts_with(&known.barred)
}

/// Whether a majority of `known` has voted on top of `base` in the first of `steps`. Anybody can make
/// a chain among keys of their own, so only a certificate that claims a new voter of ours is checked.
/// The first few may have been cast [ahead](muster_consensus::Ahead), with `base` not yet chosen.
pub(crate) fn is_endorsed(base: &View, steps: &[Arc<Certified>], known: &View) -> bool {
    let (mut reached, mut voters) = (None, Seats::NONE);
    let ahead = steps.iter().take(MAX_AHEAD).take_while(|it| it.step.is_ahead()).count();
    let steps = steps.iter().take(BATCH_STEPS).take_while(|_| continues(base, known));
    for (at, certified) in steps.enumerate() {
        let view = reached.as_ref().unwrap_or(base);
        let Some(next) = certified.step.apply(view) else { break };
        let new = match at < ahead {
            true => Seats::NONE,
            false => certified.certificate.endorsers(view, known) - voters,
        };
        if !new.is_empty() && !certified.certificate.certifies(view, &next) {
            break;
        }
        (reached, voters) = (Some(next), voters | new);
        if known.is_majority(voters) {
            return true;
        }
    }
    false
}

impl History {
    /// Takes `askers` from `known` toward `until`, for about one batch of bytes. No jump passes over a
    /// step from `needed` on. Empty if `known` is too far before this stretch.
    pub fn plan(
        &self,
        askers: &[Holder],
        known: &View,
        needed: Option<ViewNumber>,
        until: ViewNumber,
    ) -> Vec<Leg> {
        let (mut legs, mut known, mut bytes) = (Vec::new(), known, 0);
        let Some(end) = self.position(until) else { return legs };
        let mut checks = 0;
        while known.number < until && bytes < BATCH_BYTES && checks < BATCH_STEPS {
            let Some(leg) = self.leg(askers, known, self.last_base(needed, end), end) else {
                break;
            };
            let Some(reached) = self.at(leg.last()) else { break };
            (known, bytes) = (reached, bytes + wire::encode(&leg).len());
            // A jump may be two batches long, and has to fit in the message.
            if bytes > 2 * BATCH_BYTES && !legs.is_empty() {
                break;
            }
            let (Leg::Chain(Chain { steps, .. }) | Leg::Jump(_, steps)) = &leg;
            checks += steps.len();
            match (legs.last_mut(), leg) {
                (Some(Leg::Chain(Chain { steps, .. }) | Leg::Jump(_, steps)), Leg::Chain(more)) => {
                    steps.extend(more.steps)
                }
                (_, leg) => legs.push(leg),
            }
        }
        legs
    }

    /// A whole view for a peer that believes us, or for one whose view we cannot look up and which
    /// may find its majority in the steps that follow.
    pub fn plan_whole(
        &self,
        believed: bool,
        needed: Option<ViewNumber>,
        until: ViewNumber,
    ) -> Option<Chain> {
        let end = self.position(until)?;
        let ahead = self.steps_ahead(end.saturating_sub(BLIND_STEPS));
        let proof = if believed { 0 } else { BLIND_STEPS + ahead };
        let start = self.last_base(needed, end).min(end.saturating_sub(proof));
        Some(self.chain(start, self.batch_end(start, end), true))
    }

    fn leg(&self, askers: &[Holder], known: &View, last_base: usize, end: usize) -> Option<Leg> {
        let at = self.position(known.number);
        let proof = self.furthest_proof(askers, known, at.unwrap_or(0), end);
        let jump = proof.and_then(|(base, reach)| {
            let base = base.min(last_base);
            let changes = ViewDiff::between(known, &self.entries[base].view);
            // A jump is no use if the steps that it skips are shorter than what it must say.
            let pays =
                |at| at < base && self.bytes_between(at, base) > wire::encode(&changes).len();
            (at.is_none_or(pays) && self.bytes_between(base, reach) < 2 * BATCH_BYTES)
                .then(|| Leg::Jump(Box::new(changes), self.chain(base, reach, false).steps))
        });
        jump.or_else(|| Some(Leg::Chain(self.chain(at?, at? + 1, false))))
    }

    /// The last few steps after `start` whose voters are a majority of `known`: the positions of the
    /// view that they prove, which seats none of `askers`, and of the view that they lead to.
    fn furthest_proof(
        &self,
        askers: &[Holder],
        known: &View,
        start: usize,
        end: usize,
    ) -> Option<(usize, usize)> {
        let stays = |view: &View| {
            let staying =
                known.seats.iter().filter(|it| view.seat_of((it.device, it.incarnation)).is_some());
            staying.count() >= known.majority()
        };
        // Seats only ever go, so the views that hold such a majority come first.
        let able =
            self.entries.partition_point(|it| it.view.number <= known.number || stays(&it.view));
        let voters = |at: usize| {
            let made_by = self.entries[at + 1].made_by.as_ref();
            made_by
                .map_or(Seats::NONE, |it| it.certificate.endorsers(&self.entries[at].view, known))
        };
        let mut window = std::collections::VecDeque::new();
        for base in (start..able.min(end)).rev() {
            window.truncate(PROOF_STEPS - 1);
            window.push_front(voters(base));
            let mut gathered = Seats::NONE;
            let enough = window.iter().position(|voters| {
                gathered |= *voters;
                known.is_majority(gathered)
            });
            let is_seated = |asker: &Holder| self.entries[base].view.seat_of(*asker).is_some();
            if let Some(steps) = enough.filter(|_| !askers.iter().any(is_seated)) {
                let proven = base.checked_sub(self.steps_ahead(base)).filter(|it| *it >= start);
                return proven.zip(Some(base + steps + 1));
            }
        }
        None
    }

    /// How far before position `at` the newest view is that votes there show to be chosen.
    fn steps_ahead(&self, at: usize) -> usize {
        let made = self.entries.iter().take(at + 2).rev().take(MAX_AHEAD);
        made.take_while(|it| it.made_by.as_ref().is_some_and(|it| it.step.is_ahead())).count()
    }

    /// The last position from which steps lead through every view from `needed` on.
    fn last_base(&self, needed: Option<ViewNumber>, end: usize) -> usize {
        let before = |needed: ViewNumber| needed.0.saturating_sub(self.first().next().0) as usize;
        needed.map_or(end, before).min(end)
    }

    fn batch_end(&self, start: usize, end: usize) -> usize {
        (start..end).find(|at| self.bytes_between(start, *at) >= BATCH_BYTES).unwrap_or(end)
    }

    fn bytes_between(&self, start: usize, end: usize) -> usize {
        self.entries.range(start..=end).skip(1).map(|entry| entry.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use muster_consensus::{Change, Step, Tally, Warrant};

    use super::*;
    use crate::Ballot;
    use crate::tests::room::Room;

    #[test]
    fn votes_that_may_have_been_cast_ahead_prove_no_jump() {
        let mut room = Room::of(3);
        let base = room.newest();
        for (marks, fewest) in [([0, 1, 1], 1), ([1, 0, 1], 2), ([1, 1, 1], 3)] {
            let mut history = History::new(base.clone());
            for mark in marks {
                let view = history.view().clone();
                let (changes, leader) = (vec![Change::Ahead; mark], view.leader);
                let step = Arc::new(Step { changes, leader, ticket: None, keying: view.step });
                let mut voters = [0, 1].map(|peer| room.at(peer).stolen_voter(&view));
                let proposal = voters[0].propose(Ballot::zero(0), Warrant::Leader, step.clone());
                let proposal = proposal.unwrap().check(&view).unwrap();
                let mut tally = Tally::new(view, Ballot::zero(0), step).unwrap();
                let chosen =
                    voters.iter_mut().find_map(|it| tally.add(it.vote(&proposal)?)).unwrap();
                history.push(chosen.view().clone(), chosen.certified().clone());
            }
            let steps = history.whole().steps;
            assert_eq!((1..=3).find(|it| is_endorsed(&base, &steps[..*it], &base)), Some(fewest));
            assert!(history.steps_ahead(fewest - 1) < fewest);
        }
    }
}
