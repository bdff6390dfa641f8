//! A stretch of the chain of views, with every view at hand.

mod planning;

use std::collections::VecDeque;
use std::sync::Arc;

use muster_base::{BranchId, DeviceId, wire};
pub(crate) use muster_consensus::Certified;
use muster_consensus::{MAX_AHEAD, Step};
use muster_net::CROWD;
use serde::{Deserialize, Serialize};

pub(crate) use self::planning::{Leg, continues, is_endorsed};
use crate::limits::{HISTORY_BYTES, HISTORY_VIEWS, MAX_COMMITS_BEHIND};
use crate::{Passage, View, ViewNumber};

/// How many certificates go to a peer whose view we cannot look up. A certificate is a bare
/// quorum; four together hold the votes of nearly everyone.
const BLIND_STEPS: usize = 4;

/// Consecutive committed views. Never empty.
pub(crate) struct History {
    entries: VecDeque<HistoryEntry>,
    bytes: usize,
}

struct HistoryEntry {
    view: Arc<View>,
    /// What made the view. Only the oldest entry may lack it.
    made_by: Option<Arc<Certified>>,
    bytes: usize,
}

/// A stretch of the chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// The view that the first step applies to.
    pub after: ViewNumber,
    /// That view itself, for a peer that does not have it.
    pub base: Option<Arc<View>>,
    pub steps: Vec<Arc<Certified>>,
}

impl Chain {
    /// Its call, if it brings its base along.
    pub fn branch_id(&self) -> Option<BranchId> {
        self.base.as_ref().map(|base| base.branch_id())
    }

    /// The view that it leads to.
    pub fn last(&self) -> ViewNumber {
        ViewNumber(self.after.0.saturating_add(self.steps.len() as u32))
    }
}

impl History {
    pub fn new(base: Arc<View>) -> Self {
        Self { entries: [HistoryEntry { view: base, made_by: None, bytes: 0 }].into(), bytes: 0 }
    }

    /// The newest view.
    pub fn view(&self) -> &Arc<View> {
        &self.entries.back().expect("never empty").view
    }

    pub fn push(&mut self, view: Arc<View>, made_by: Arc<Certified>) {
        self.append(view, made_by);
        while self.entries.len() > HISTORY_VIEWS
            || (self.bytes > HISTORY_BYTES && self.entries.len() > BLIND_STEPS + MAX_AHEAD)
        {
            self.bytes -= self.entries.pop_front().expect("never empty").bytes;
        }
    }

    /// The views of `chain` from `first` up to `until`. No signature is checked.
    pub fn replay(chain: &Chain, first: ViewNumber, until: ViewNumber) -> Option<Self> {
        let base = chain.base.clone().filter(|base| base.number == chain.after);
        let mut history = Self::new(base?);
        history.extend(chain, first);
        let mut history = Self::new(history.at(first)?.clone());
        history.extend(chain, until);
        Some(history)
    }

    /// Goes on along `chain` up to `until`, and forgets nothing. False if that gets no further.
    pub fn extend(&mut self, chain: &Chain, until: ViewNumber) -> bool {
        let from = self.view().number;
        let Some(passed) = from.0.checked_sub(chain.after.0) else { return false };
        let steps = chain.steps.iter().skip(passed as usize);
        for certified in steps.take(until.0.saturating_sub(from.0) as usize) {
            let Some(next) = certified.step.apply(self.view()) else { break };
            self.append(Arc::new(next), certified.clone());
        }
        self.view().number > from
    }

    /// The oldest view's number.
    pub fn first(&self) -> ViewNumber {
        self.entries[0].view.number
    }

    pub fn at(&self, number: ViewNumber) -> Option<&Arc<View>> {
        Some(&self.entries[self.position(number)?].view)
    }

    /// A view and the step that made it.
    pub fn get(&self, number: ViewNumber) -> Option<(&Arc<View>, &Step)> {
        let entry = &self.entries[self.position(number)?];
        Some((&entry.view, &entry.made_by.as_ref()?.step))
    }

    /// Whether the newest view is known to differ from the one before in nothing but its key.
    pub fn ends_idle(&self) -> bool {
        let number = self.view().number;
        self.get(number).zip(self.at(ViewNumber(number.0 - 1))).is_some_and(
            |((_, step), before)| {
                step.changes.is_empty() && step.ticket.is_none() && step.leader == before.leader
            },
        )
    }

    /// Whether the commits from that of view `first` on are so long that a new seat is quicker. Each
    /// that removes anybody may have a secret for every member.
    pub fn is_too_long_to_follow(&self, first: ViewNumber) -> bool {
        let secrets = (first.0..=self.view().number.0).rev().map_while(|number| {
            let ((view, step), before) =
                (self.get(ViewNumber(number))?, self.at(ViewNumber(number - 1))?);
            let removes = before.seats.len() + step.requests().count() > view.seats.len();
            Some(view.seats.len() * usize::from(removes))
        });
        secrets.sum::<usize>() > MAX_COMMITS_BEHIND as usize * CROWD
    }

    /// The view after the last one in which `device` was seated or dropped: all that it may see
    /// once it has left or been expelled.
    pub fn departure(&self, device: &DeviceId) -> Option<ViewNumber> {
        let belongs =
            |entry: &&HistoryEntry| entry.view.seat(device).is_some() || entry.view.dropped(device);
        Some(self.entries.iter().rfind(belongs)?.view.number.next().min(self.view().number))
    }

    /// The steps that we have after view `after`, up to view `until`.
    pub fn between(&self, after: ViewNumber, until: ViewNumber) -> Option<Chain> {
        let (start, end) = (self.position(after.max(self.first()))?, self.position(until)?);
        (start < end).then(|| self.chain(start, end, false))
    }

    /// Each view after the oldest, with how it came about.
    pub fn passages(&self) -> impl Iterator<Item = Passage> {
        self.entries.iter().zip(self.entries.iter().skip(1)).map(|(before, it)| {
            Passage::new(it.view.clone(), Some(before.view.clone()).zip(it.made_by.clone()))
        })
    }

    /// All of it, for the disk.
    pub fn whole(&self) -> Chain {
        self.chain(0, self.entries.len() - 1, true)
    }

    fn append(&mut self, view: Arc<View>, made_by: Arc<Certified>) {
        assert_eq!(view.previous, self.view().hash(), "views are installed in order");
        let bytes = wire::encode(&made_by).len();
        self.entries.push_back(HistoryEntry { view, made_by: Some(made_by), bytes });
        self.bytes += bytes;
    }

    fn chain(&self, start: usize, end: usize, with_base: bool) -> Chain {
        let base = &self.entries[start].view;
        let steps = self.entries.range(start + 1..=end).filter_map(|entry| entry.made_by.clone());
        Chain { after: base.number, base: with_base.then(|| base.clone()), steps: steps.collect() }
    }

    fn position(&self, number: ViewNumber) -> Option<usize> {
        let at = number.0.checked_sub(self.first().0)? as usize;
        (at < self.entries.len()).then_some(at)
    }
}
