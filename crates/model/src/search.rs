//! Breadth-first search, so that a fork comes with a shortest schedule.

use std::collections::VecDeque;
use std::iter::successors;

use foldhash::HashSet;

use crate::Model;
use crate::state::{State, Step};

/// What a search found.
#[derive(Debug, Default)]
pub struct Report {
    /// Distinct states seen, up to the first fork. Those that only swap devices count once.
    pub states: usize,
    /// The steps to a fork. Without one, the search was exhaustive.
    pub fork: Option<Vec<Step>>,
    /// Whether the last view ever certified a successor: a rule that never does is safe in vain.
    pub decides: bool,
}

impl Model {
    /// Visits every reachable state, or stops at the first fork.
    pub fn check(&self) -> Report {
        let start = State::new(self);
        let mut seen = HashSet::from_iter([start.fingerprint()]);
        // Each step that led to a new state, with the place in this list of the step before.
        let mut trail: Vec<(Option<u32>, Step)> = Vec::new();
        let mut frontier = VecDeque::from([(None, start)]);
        let mut report = Report::default();
        while let Some((before, state)) = frontier.pop_front() {
            report.decides |= state.is_decided(self.views.len() - 1);
            if state.forked {
                let back = successors(before, |&place: &u32| trail[place as usize].0);
                let mut fork: Vec<_> = back.map(|place| trail[place as usize].1).collect();
                fork.reverse();
                report.fork = Some(fork);
                break;
            }
            state.explore(self, |step, next| {
                if seen.insert(next.fingerprint()) {
                    let place = u32::try_from(trail.len()).expect("the model fits in memory");
                    trail.push((before, step));
                    frontier.push_back((Some(place), next));
                }
            });
        }
        Report { states: seen.len(), ..report }
    }
}
