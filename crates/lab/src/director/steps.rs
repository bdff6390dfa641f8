//! When a step runs, and whom it hits.

use std::collections::VecDeque;

use muster_node::Time;

use super::{Cue, Directive, Director};
use crate::network::NetworkChange;
use crate::orders::{Chore, Order};
use crate::record::{CallIndex, PeerIndex};
use crate::scenario::{Moment, StepAction, StepTarget, TimedStep};

/// The steps whose time has come, but which have not run.
#[derive(Default)]
pub(super) struct DueSteps {
    /// Those that wait for a leader, or for a step before them. In the file's order.
    waiting: VecDeque<TimedStep>,
    /// Those that wait for a moment of the protocol.
    armed: Vec<TimedStep>,
    /// What `"last"` means.
    last: Vec<PeerIndex>,
}

impl Director {
    /// Runs a step that the scenario does not have, as though its time had come.
    pub fn perform(&mut self, now: Time, step: TimedStep) {
        (self.now, self.due) = (now, now);
        self.begin_step(step);
        self.run_waiting_steps();
    }

    pub(super) fn begin_step(&mut self, step: TimedStep) {
        if let Some(until) = step.until {
            self.cue(self.log.started + until, Cue::Expire);
        }
        match (step.when, step.call) {
            (Some(_), Some(call)) => {
                self.script.armed.push(step);
                self.rearm(call);
            }
            _ => self.script.waiting.push_back(step),
        }
    }

    pub(super) fn run_waiting_steps(&mut self) {
        let mut at = 0;
        while let Some(step) = self.script.waiting.get(at) {
            let mut earlier = self.script.waiting.range(..at);
            let follows = earlier.any(|earlier| {
                earlier.at == step.at || step.who == StepTarget::Last && earlier.deed.sets_last()
            });
            let leader = step.call.and_then(|call| self.cast.leader(call));
            match self.targets(step, leader).filter(|_| !follows) {
                Some(peers) => {
                    let step = self.script.waiting.remove(at).expect("it was just there");
                    self.run_step(&step, peers);
                    at = 0;
                }
                None => at += 1,
            }
        }
    }

    /// Runs the steps that were armed for the moment at which `proposer` now stands.
    pub(super) fn fire(&mut self, call: CallIndex, proposer: PeerIndex, moment: Moment) {
        let awaits = |step: &mut TimedStep| step.call == Some(call) && step.when == Some(moment);
        for step in self.script.armed.extract_if(.., awaits).collect::<Vec<_>>() {
            match self.targets(&step, Some(proposer)) {
                Some(peers) => self.run_step(&step, peers),
                None => self.script.armed.push(step),
            }
        }
        self.rearm(call);
        if self.cast.peers[proposer].is_up() {
            self.command(Directive::Order(proposer, Order::Thaw));
        }
    }

    pub(super) fn expire_steps(&mut self) {
        let elapsed = self.now - self.log.started;
        let is_stale = |step: &TimedStep| step.until.is_some_and(|until| until <= elapsed);
        self.script.waiting.retain(|step| !is_stale(step));
        let stale = self.script.armed.extract_if(.., |step| is_stale(step));
        for call in stale.filter_map(|step| step.call).collect::<Vec<_>>() {
            self.rearm(call);
        }
    }

    fn rearm(&mut self, call: CallIndex) {
        let moments = self.script.moments(call);
        for peer in self.cast.calls[call].members.keys().copied().collect::<Vec<_>>() {
            self.order(call, peer, Chore::Arm(moments.clone()));
        }
    }

    fn targets(&self, step: &TimedStep, leader: Option<PeerIndex>) -> Option<Vec<PeerIndex>> {
        match &step.who {
            StepTarget::Peers(peers) => Some(peers.iter().collect()),
            StepTarget::Leader => Some(vec![leader?]),
            StepTarget::Last => (!self.script.last.is_empty()).then(|| self.script.last.clone()),
        }
    }

    fn run_step(&mut self, step: &TimedStep, peers: Vec<PeerIndex>) {
        if step.deed.sets_last() {
            self.script.last.clone_from(&peers);
        }
        match &step.deed {
            StepAction::Split { sides, one_way } => self.split(sides, *one_way),
            StepAction::Heal => self.split(&[], false),
            StepAction::Radio(name, retune) => {
                self.note(crate::record::Deed::Other);
                self.command(Directive::Network(NetworkChange::Radio(name.clone(), *retune)));
            }
            StepAction::Network(patch) if step.over.is_zero() => {
                self.tune(peers.into_iter().collect(), *patch)
            }
            deed => {
                for (place, &peer) in peers.iter().enumerate() {
                    let delay = step.over * place as u32 / peers.len() as u32;
                    if delay.is_zero() {
                        self.apply(deed, step.call, peer);
                    } else {
                        self.cue(self.due + delay, Cue::Share(deed.clone(), step.call, peer));
                    }
                }
            }
        }
    }
}

impl DueSteps {
    /// The moments that steps are armed for in `call`.
    pub fn moments(&self, call: CallIndex) -> Vec<Moment> {
        let armed = self.armed.iter().filter(|step| step.call == Some(call));
        armed.filter_map(|step| step.when).collect()
    }

    pub fn unfired(&self) -> impl Iterator<Item = &TimedStep> {
        self.armed.iter().chain(&self.waiting)
    }
}
