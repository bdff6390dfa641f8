//! The moves of a plan, filed so that no question costs more as periods pass.
//!
//! A move is *over* once no closing, notice or further move that this device holds can make it count. The rest are
//! *live*. Only the live are read, and only they travel to those who do not keep the record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::DeviceId;

use crate::{Channel, Deed, DeedId, Period};

pub(super) type ById = BTreeMap<DeedId, Arc<Deed>>;

/// Each call holds a copy of the plan. So what is over is shared between the copies, and is never copied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Moves {
    pub periods: BTreeMap<Period, Arc<Shelf>>,
    pub people: BTreeMap<DeviceId, Arc<Dossier>>,
    pub live: ById,
    /// Whom a live move takes off each channel.
    pub off: BTreeMap<Channel, Arc<BTreeSet<DeviceId>>>,
}

/// Those of one period.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Shelf {
    pub deeds: ById,
    /// To which they assign.
    pub channels: BTreeSet<Channel>,
}

/// Those of one device, by period and id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Dossier {
    pub all: Vec<Filed>,
    /// How many of the first are over.
    over: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Filed {
    pub period: Period,
    pub id: DeedId,
    pub deed: Arc<Deed>,
}

/// For each period before the current one, the channels that all its closings keep.
pub(super) type KeptByPeriod = [BTreeSet<Channel>];

impl Moves {
    /// The live ones of `device`.
    pub fn of(&self, device: &DeviceId) -> &[Filed] {
        self.people.get(device).map_or(&[], |it| it.live())
    }

    pub fn get(&self, id: &DeedId) -> Option<&Arc<Deed>> {
        self.periods.values().rev().find_map(|shelf| shelf.deeds.get(id))
    }

    pub fn insert(&mut self, device: DeviceId, filed: Filed, kept: &KeptByPeriod) {
        let shelf = Arc::make_mut(self.periods.entry(filed.period).or_default());
        shelf.deeds.insert(filed.id, filed.deed.clone());
        shelf.channels.extend(filed.deed.act.assignment().map(|(_, on)| on.channel.clone()));
        let it = Arc::make_mut(self.people.entry(device).or_default());
        let at = it.all.partition_point(|it| (it.period, it.id) < (filed.period, filed.id));
        let is_late = usize::from(filed.period) < kept.len();
        it.all.insert(at, filed.clone());
        if at < it.over {
            it.over += 1;
        } else {
            self.revive(device, &filed);
        }
        if is_late {
            self.settle(device, kept);
        }
    }

    /// Call this after a closing.
    pub fn settle_all(&mut self, kept: &KeptByPeriod) {
        let moved = self.people.iter().filter(|(_, it)| !it.live().is_empty());
        for device in Vec::from_iter(moved.map(|(device, _)| *device)) {
            self.settle(device, kept);
        }
    }

    fn settle(&mut self, device: DeviceId, kept: &KeptByPeriod) {
        let dossier = self.people.get_mut(&device).expect("it has a move");
        let (was, over) = (dossier.over, dossier.count_over(kept));
        if was == over {
            return;
        }
        Arc::make_mut(dossier).over = over;
        let dossier = dossier.clone();
        for filed in dossier.all.iter().take(over).skip(was) {
            self.live.remove(&filed.id);
            for channel in filed.deed.act.off() {
                let Some(off) = self.off.get_mut(channel) else { continue };
                Arc::make_mut(off).remove(&device);
                if off.is_empty() {
                    self.off.remove(channel);
                }
            }
        }
        dossier.live().iter().for_each(|filed| self.revive(device, filed));
    }

    fn revive(&mut self, device: DeviceId, filed: &Filed) {
        self.live.insert(filed.id, filed.deed.clone());
        for channel in filed.deed.act.off() {
            Arc::make_mut(self.off.entry(channel.clone()).or_default()).insert(device);
        }
    }
}

impl Dossier {
    pub fn live(&self) -> &[Filed] {
        &self.all[self.over..]
    }

    /// A closing that keeps no channel which the live moves name ends them all. That asks nothing of the notices, and
    /// a further move can only make more of them live. So whoever holds fewer calls none live that we would withhold.
    fn count_over(&self, kept: &KeptByPeriod) -> usize {
        let (mut over, mut period) = (0, 0);
        while let Some(first) = self.all.get(over) {
            period = first.period.max(period);
            let Some(keeps) = kept.get(usize::from(period)) else { break };
            let open = &self.all[over..self.all.partition_point(|it| it.period <= period)];
            if !open.iter().flat_map(|it| it.deed.act.channels()).any(|it| keeps.contains(it)) {
                over += open.len();
            }
            period += 1;
        }
        over
    }
}
