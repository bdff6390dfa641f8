//! Random absences.

use muster_node::Time;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};

use super::cast::{Member, ProcessState};
use super::{Cue, Director};
use crate::dice::{self, Dice};
use crate::record::{CallIndex, DiskState, PeerIndex};
use crate::scenario::{Absence, Churn, StepAction};

/// How many calls a step tries for somebody to take, before it is skipped.
const TRIES: usize = 8;

/// The state of one `[[churn]]` table.
pub(super) struct Churner {
    calls: WeightedIndex<f64>,
    /// Each step falls at a random time after the last, such that all are uniform over the span.
    steps_left: u64,
    /// The same seed gives the same times, whatever the peers do.
    times: Dice,
    choices: Dice,
}

impl Director {
    pub(super) fn start_churn(&mut self) {
        let scenario = self.scenario.clone();
        for (index, plan) in scenario.churn.iter().enumerate() {
            let weights = (1..=plan.calls.len()).map(|rank| (rank as f64).powf(-plan.skew));
            self.churners.push(Churner {
                calls: WeightedIndex::new(weights).expect("the first call has weight 1"),
                steps_left: (plan.per_second * (plan.to - plan.from).as_secs_f64()).round() as u64,
                times: dice::new(scenario.seed, "churn times", index as u64),
                choices: dice::new(scenario.seed, "churn choices", index as u64),
            });
            self.cue_churn(index, self.now + plan.from);
        }
    }

    fn cue_churn(&mut self, index: usize, last: Time) {
        let churner = &mut self.churners[index];
        if churner.steps_left > 0 {
            let span = self.log.started + self.scenario.churn[index].to - last;
            let earliest =
                1.0 - churner.times.random::<f64>().powf(1.0 / churner.steps_left as f64);
            churner.steps_left -= 1;
            self.cue(last + span.mul_f64(earliest), Cue::Churn(index));
        }
    }

    pub(super) fn churn(&mut self, index: usize) {
        self.cue_churn(index, self.due);
        let scenario = self.scenario.clone();
        let plan = &scenario.churn[index];
        let times = &mut self.churners[index].times;
        let away = times.random_range(plan.away.clone());
        let &(absence, _) =
            plan.weights.choose_weighted(times, |w| w.1).expect("weights are positive");
        let Some((call, peer)) = (0..TRIES).find_map(|_| self.victim(index, plan, absence)) else {
            return;
        };
        self.cast.peers[peer].absence = Some((absence, call, self.now));
        self.cue(self.now + away, Cue::Return(peer, self.now));
        match absence {
            Absence::Leave => self.leave(call, peer),
            Absence::Kill | Absence::PowerLoss => self.kill(peer, absence == Absence::PowerLoss),
            Absence::Pause => self.pause(peer),
            Absence::Cut => self.set_cut(peer, true),
        }
    }

    pub(super) fn end_absence(&mut self, peer: PeerIndex, since: Time) {
        match self.cast.peers[peer].absence.take_if(|absence| absence.2 == since) {
            Some((Absence::Leave, call, _)) => self.join(call, peer, None, false),
            Some((Absence::Kill | Absence::PowerLoss, ..)) => self.restart(peer, DiskState::Intact),
            Some((Absence::Pause, ..)) => self.resume(peer),
            Some((Absence::Cut, ..)) => self.set_cut(peer, false),
            None => {}
        }
    }

    /// A step of the file has the last word over a peer that churn meant to bring back.
    pub(super) fn cancel_return(
        &mut self,
        deed: &StepAction,
        call: Option<CallIndex>,
        peer: PeerIndex,
    ) {
        let person = &mut self.cast.peers[peer];
        let is_down = person.process == ProcessState::Down;
        person.absence.take_if(|(absence, left, _)| match deed {
            StepAction::Join { .. } | StepAction::Leave => {
                *absence == Absence::Leave && call == Some(*left)
            }
            StepAction::Pause | StepAction::Resume => *absence == Absence::Pause && !is_down,
            StepAction::Restart { only_dead: true, .. } if !is_down => false,
            StepAction::Kill | StepAction::PowerLoss | StepAction::Restart { .. } => {
                matches!(absence, Absence::Kill | Absence::PowerLoss | Absence::Pause)
            }
            _ => false,
        });
    }

    fn victim(
        &mut self,
        index: usize,
        plan: &Churn,
        absence: Absence,
    ) -> Option<(CallIndex, PeerIndex)> {
        let churner = &mut self.churners[index];
        let call = plan.calls[churner.choices.sample(&churner.calls)];
        let mut on_air = self.cast.present(call, Member::is_on_air);
        if absence == Absence::Leave && on_air.len() < 2 {
            return None;
        }
        on_air.shuffle(&mut churner.choices);
        let may_go = |&peer: &PeerIndex| {
            let person = &self.cast.peers[peer];
            let hit = if absence == Absence::Leave { &[call] } else { &person.calls[..] };
            person.absence.is_none()
                && hit.iter().all(|&call| self.can_spare(plan, call, peer, absence))
        };
        Some((call, on_air.into_iter().find(may_go)?))
    }

    fn can_spare(&self, plan: &Churn, call: CallIndex, peer: PeerIndex, absence: Absence) -> bool {
        let state = &self.cast.calls[call];
        if !state.members[&peer].belongs() && !state.seats().contains(&peer) {
            return true;
        }
        if plan.spare_leader && state.lineup().is_some_and(|lineup| lineup.leader == peer) {
            return false;
        }
        // The view that those on their way out will leave behind must have a quorum too.
        let gone = (absence != Absence::Leave).then_some(peer);
        let mut remaining = state.seats().to_vec();
        remaining.retain(|seat| {
            let leaves = *seat == peer && gone.is_none() || state.expulsions.contains(seat);
            !leaves && state.members.get(seat).is_some_and(Member::belongs)
        });
        plan.allow_minority
            || [state.seats(), &remaining]
                .iter()
                .all(|seats| self.cast.has_quorum(call, seats, gone))
    }
}
