//! The work of the peers by kind and by tenth of a second, and from that the work of a heal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use muster_node::{
    Action, Census, Counts, Digest, Done, EVIDENCE_KEPT, Proven, Time, Work, Write, count,
    take_counts, variant_name,
};

use crate::record::{Deed, Log};

const TENTH: Duration = Duration::from_millis(100);
/// The tenths for which a heal is watched, and steady talk before the first split.
const WATCHED: u64 = 20;
const VOICE: [&str; 2] = ["Own", "Signed"];

/// What was done in each tenth of a second of the run's clock.
#[derive(Default)]
pub(crate) struct Tenths(BTreeMap<u64, Counts>);

impl Tenths {
    pub fn add(&mut self, (tenth, counts): (u64, Counts)) {
        let sums = self.0.entry(tenth).or_default();
        counts.into_iter().for_each(|(what, times)| *sums.entry(what).or_default() += times);
    }

    /// What the mean heal added to steady talk. Empty unless a split was healed.
    pub fn heal_work(&self, log: &Log) -> BTreeMap<String, i64> {
        let times = |is: fn(&Deed) -> bool| {
            log.steps.iter().filter(move |step| is(&step.deed)).map(|step| tenth(step.at))
        };
        let heals = Vec::from_iter(times(|deed| *deed == Deed::Heal));
        let split = times(|deed| matches!(deed, Deed::Split { .. })).next();
        let Some(split) = split.filter(|_| !heals.is_empty()) else { return BTreeMap::new() };
        let mut work = BTreeMap::<String, f64>::new();
        let mut weigh = |tenths: Range<u64>, weight: f64| {
            for (what, times) in self.0.range(tenths).flat_map(|(_, counts)| counts) {
                *work.entry(what.clone()).or_default() += weight * *times as f64;
            }
        };
        heals.iter().for_each(|&heal| weigh(heal..heal + WATCHED, 1.0 / heals.len() as f64));
        let steady = split.saturating_sub(WATCHED).max(tenth(log.started))..split;
        let weight = -(WATCHED as f64) / (steady.end - steady.start) as f64;
        weigh(steady, weight);
        work.into_iter().map(|(what, times)| (what, times.round() as i64)).collect()
    }
}

/// Takes this thread's counts, a tenth at a time.
pub(crate) struct Taker {
    tenth: u64,
}

impl Taker {
    pub fn begin(now: Time) -> Self {
        muster_node::begin_census();
        Self { tenth: tenth(now) }
    }

    /// Whether the tenth that is being counted is over.
    pub fn is_due(&self, now: Time) -> bool {
        tenth(now) > self.tenth
    }

    pub fn take(&mut self, now: Time) -> (u64, Counts) {
        (std::mem::replace(&mut self.tenth, tenth(now)), take_counts())
    }
}

/// The results that one peer remembers, and so does not work out again.
pub(crate) struct Memory {
    evidence: Proven,
    others: BTreeSet<(Digest, u8)>,
}

impl Default for Memory {
    fn default() -> Self {
        Self { evidence: Proven::new(EVIDENCE_KEPT), others: BTreeSet::new() }
    }
}

impl Memory {
    /// Counts `done`, unless it is remembered, and gives how often it was really done.
    pub fn count(&mut self, Done { work, times, once_for }: Done) -> (Work, u32) {
        let is_new = once_for.is_none_or(|subject| match work {
            Work::Verify => self.evidence.insert(subject),
            _ => self.others.insert((subject, work as u8)),
        });
        let times = if is_new { times as u32 } else { 0 };
        count(format_args!("work {work:?}"), times.into());
        (work, times)
    }
}

/// Counts a datagram under the longest thing in it, and a write by its syncs.
pub(crate) fn count_action(action: &Action) {
    match action {
        Action::Send(transmit) => {
            let parts = Census::contents(&transmit.bytes);
            let kind = parts.into_iter().max_by_key(|it| it.bytes).map(|it| it.kind);
            let kind = kind.unwrap_or_default();
            count("datagrams besides voice", (!VOICE.contains(&&*kind)).into());
            count(format_args!("sent {kind}"), 1);
        }
        Action::Save(_, write) | Action::SaveNotes(write) => {
            count("syncs", 1 + u64::from(matches!(write, Write::Replace(_))));
        }
        Action::TryDisk | Action::SaveOrders(_) => count("syncs", 1),
        Action::Event(_, event) => count(format_args!("event {}", variant_name(event)), 1),
        _ => {}
    }
}

fn tenth(at: Time) -> u64 {
    at.as_micros() / TENTH.as_micros() as u64
}
