//! The newest stretch of the chain of views, and what of it a laggard needs.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use muster_consensus::Step;
use muster_link::{DeviceId, wire};
use serde::{Deserialize, Serialize};

use crate::limits::{BATCH_BYTES, HISTORY_BYTES, HISTORY_VIEWS};
use crate::{Certificate, View, ViewNumber};

/// How many certificates go to a peer whose view we cannot look up. A certificate is a bare
/// quorum; four together hold the votes of nearly everyone.
const BLIND_STEPS: usize = 4;
const SMALL_CALL: usize = 12;
const SPARE_BYTES: usize = 5_000;

/// Consecutive committed views. Never empty.
pub(crate) struct History {
    entries: VecDeque<Entry>,
    bytes: usize,
}

struct Entry {
    view: Arc<View>,
    /// What made the view. Only the oldest entry may lack it.
    made_by: Option<Arc<Certified>>,
    bytes: usize,
}

/// A step and the votes that chose it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Certified {
    pub step: Arc<Step>,
    pub certificate: Certificate,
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
    /// The view that it leads to.
    pub fn last(&self) -> ViewNumber {
        ViewNumber(self.after.0.saturating_add(self.steps.len() as u32))
    }
}

impl History {
    pub fn new(base: Arc<View>) -> Self {
        Self { entries: [Entry { view: base, made_by: None, bytes: 0 }].into(), bytes: 0 }
    }

    /// The newest view.
    pub fn view(&self) -> &Arc<View> {
        &self.entries.back().expect("never empty").view
    }

    pub fn push(&mut self, view: Arc<View>, made_by: Arc<Certified>) {
        assert_eq!(view.previous, self.view().hash(), "views are installed in order");
        let bytes = wire::encode(&made_by).len();
        self.entries.push_back(Entry { view, made_by: Some(made_by), bytes });
        self.bytes += bytes;
        while self.entries.len() > HISTORY_VIEWS
            || (self.bytes > HISTORY_BYTES && self.entries.len() > BLIND_STEPS)
        {
            self.bytes -= self.entries.pop_front().expect("never empty").bytes;
        }
    }

    /// A view and the step that made it.
    pub fn get(&self, number: ViewNumber) -> Option<(&Arc<View>, &Step)> {
        let entry = &self.entries[self.position(number)?];
        Some((&entry.view, &entry.made_by.as_ref()?.step))
    }

    /// The view after the last one in which `device` was seated or dropped: all that it may see
    /// once it has left or been expelled.
    pub fn departure(&self, device: &DeviceId) -> Option<ViewNumber> {
        let belongs =
            |entry: &&Entry| entry.view.seat(device).is_some() || entry.view.dropped(device);
        Some(self.entries.iter().rfind(belongs)?.view.number.next().min(self.view().number))
    }

    /// All of it, for the disk.
    pub fn whole(&self) -> Chain {
        self.chain(0, self.entries.len() - 1, true)
    }

    /// The shortest chain that takes a peer from its view `have` toward `until`, and that it can
    /// verify. It includes the steps from `needed` on, where we have them.
    ///
    /// The peer may jump to a base that a majority of its own view has built on, so the chain
    /// grows backward until its voters are such a majority, or it meets the peer's view.
    pub fn plan(
        &self,
        have: ViewNumber,
        needed: Option<ViewNumber>,
        until: ViewNumber,
    ) -> Option<Chain> {
        let end = self.position(until).filter(|_| until > have)?;
        let known = self.position(have);
        let mut endorsers = BTreeSet::new();
        let mut start = end;
        while start > known.unwrap_or(0) {
            let convinced = match known {
                Some(at) => is_endorsed(&self.entries[at].view, &endorsers),
                None if have == ViewNumber::default() => true,
                None => end - start >= BLIND_STEPS,
            };
            if convinced && needed.is_none_or(|needed| self.entries[start].view.number < needed) {
                break;
            }
            let certificate =
                &self.entries[start].made_by.as_ref().expect("not the oldest").certificate;
            start -= 1;
            endorsers.extend(certificate.voters(&self.entries[start].view));
        }
        // In a small call a few more steps cost little, and let the peer serve laggards in its turn.
        let mut spare = if self.view().seats.len() <= SMALL_CALL { SPARE_BYTES } else { 0 };
        while start > known.unwrap_or(0) && self.entries[start].bytes <= spare {
            spare -= self.entries[start].bytes;
            start -= 1;
        }
        // A jump is no use if the steps that it skips are shorter than its base.
        let skipped =
            |at| self.entries.range(at + 1..=start).map(|entry| entry.bytes).sum::<usize>();
        let base = || wire::encode(&self.entries[start].view).len();
        let start = known.filter(|&at| at < start && skipped(at) <= base()).unwrap_or(start);
        // A long chain goes in batches, and a jump must show its endorsers at once.
        let fits = |start: usize| {
            let mut bytes = 0;
            let steps = self.entries.range(start + 1..=end);
            steps
                .take_while(|entry| {
                    let room = bytes < BATCH_BYTES;
                    bytes += entry.bytes;
                    room
                })
                .count()
        };
        let start = known.filter(|_| start + fits(start) < end).unwrap_or(start);
        Some(self.chain(start, start + fits(start), Some(start) != known))
    }

    fn chain(&self, start: usize, end: usize, with_base: bool) -> Chain {
        let base = &self.entries[start].view;
        let steps = self.entries.range(start + 1..=end).filter_map(|entry| entry.made_by.clone());
        Chain { after: base.number, base: with_base.then(|| base.clone()), steps: steps.collect() }
    }

    fn position(&self, number: ViewNumber) -> Option<usize> {
        let at = number.0.checked_sub(self.entries[0].view.number.0)? as usize;
        (at < self.entries.len()).then_some(at)
    }
}

/// Whether `endorsers` include a majority of `view`.
pub(crate) fn is_endorsed(view: &View, endorsers: &BTreeSet<DeviceId>) -> bool {
    view.seats.iter().filter(|seat| endorsers.contains(&seat.device)).count() >= view.majority()
}
