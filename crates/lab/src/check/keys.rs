//! When one peer took up and put down the keys of each view.

use std::collections::BTreeMap;

use muster_node::{BranchId, DeviceId};

use super::chain::{Commit, Commits};
use super::witness::{SealedLane, Witness};
use super::{Micros, NEVER};
use crate::record::entry::Note;

pub struct KeyTimes<'a> {
    chain: &'a Commits,
    /// When it saved each view.
    saved: BTreeMap<(BranchId, u32), Micros>,
    /// When it first knew of each view while its disk was full, and so was excused from saving it.
    unsaved: BTreeMap<(BranchId, u32), Micros>,
    /// In order of view, each with the time of the last frame under that key or an older one.
    lanes: BTreeMap<BranchId, Vec<(&'a SealedLane<'a>, Micros)>>,
}

impl<'a> KeyTimes<'a> {
    pub fn new(witness: &'a Witness, chain: &'a Commits) -> Self {
        let (saved, unsaved, lanes) = Default::default();
        let (mut keys, full) = (Self { chain, saved, unsaved, lanes }, witness.part.full());
        for noted in &witness.notes {
            if let Note::Saved(id) = noted.note {
                keys.saved.entry((noted.branch_id, id.number)).or_insert(noted.at);
            } else if let Some((id, full)) =
                noted.note.committed().zip(full.within(noted.at..NEVER).next())
            {
                keys.unsaved
                    .entry((noted.branch_id, id.number))
                    .or_insert(full.start.max(noted.at));
            }
        }
        let mut lanes: Vec<_> = witness.lanes.iter().collect();
        lanes.sort_by_key(|lane| lane.view);
        for lane in lanes {
            let older = keys.lanes.entry(lane.branch_id).or_default();
            let last_use = older.last().map_or(0, |(_, at)| *at).max(lane.used.end);
            older.push((lane, last_use));
        }
        keys
    }

    /// When it had saved `view` or a later one, if it could, and had sent its last frame under an older key to
    /// a device that `counts`. What it began to send only after `until` is left out.
    pub fn switched(
        &self,
        view: &Commit,
        until: Micros,
        counts: impl Fn(&DeviceId) -> bool,
    ) -> Micros {
        let (branch_id, number) = (view.branch_id, view.id.number);
        let first = |times: &BTreeMap<_, Micros>| {
            times
                .range((branch_id, number)..=(branch_id, u32::MAX))
                .next()
                .map_or(NEVER, |(_, at)| *at)
        };
        let mut done = first(&self.saved).min(first(&self.unsaved));
        let lanes = self.lanes.get(&branch_id).map_or(&[][..], Vec::as_slice);
        let older = &lanes[..lanes.partition_point(|(lane, _)| lane.view < number)];
        for (lane, last_use) in older.iter().rev() {
            if *last_use <= done {
                break;
            }
            let Some(old) = self.chain.get(branch_id, lane.view) else { continue };
            let counted = |&seat: &u16| {
                old.view.seats.get(usize::from(seat)).is_none_or(|seat| counts(&seat.device))
            };
            let audiences = lane.audiences.iter().filter(|(seats, _)| seats.iter().any(counted));
            done = audiences
                .filter(|(_, used)| used.start <= until)
                .map(|(_, used)| used.end)
                .fold(done, Micros::max);
        }
        done
    }
}
