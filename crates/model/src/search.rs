//! Breadth-first search, so that a fork comes with a shortest schedule.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::iter::successors;

use foldhash::HashSet;
use foldhash::quality::FixedState;

use crate::Model;
use crate::cast::Cast;
use crate::state::{Act, State};

/// What a search found.
#[derive(Debug, Default)]
pub struct Report {
    /// Distinct states seen, up to the first fork.
    pub states: usize,
    /// The steps to a fork, each a seat and what it does. Without one, the search was exhaustive.
    pub fork: Option<Vec<(u8, Act)>>,
    /// Whether a successor was ever certified: a rule that never does so is safe in vain.
    pub decides: bool,
}

impl Model {
    /// Visits every reachable state, or stops at the first fork.
    pub fn check(&self) -> Report {
        let mut cast = Cast::new(self);
        let start = State::new(self, &mut cast);
        let fingerprint = |state: &State| FixedState::default().hash_one(state);
        let mut seen = HashSet::from_iter([fingerprint(&start)]);
        // Each step that led to a new state, with the place in this list of the step before.
        let mut trail: Vec<(Option<usize>, (u8, Act))> = Vec::new();
        let mut frontier = VecDeque::from([(None, start)]);
        let mut report = Report::default();
        while let Some((before, mut state)) = frontier.pop_front() {
            if state.count(self, &mut cast).is_err() {
                let back = successors(before, |&place: &usize| trail[place].0);
                let mut fork: Vec<_> = back.map(|place| trail[place].1).collect();
                fork.reverse();
                report.fork = Some(fork);
                break;
            }
            report.decides |= state.is_decided();
            for (step, next) in state.steps(self, &mut cast) {
                if seen.insert(fingerprint(&next)) {
                    frontier.push_back((Some(trail.len()), next));
                    trail.push((before, step));
                }
            }
        }
        Report { states: seen.len(), ..report }
    }
}
