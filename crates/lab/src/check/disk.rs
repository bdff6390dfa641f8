//! The promise about the disk, less the nonces, which need the keys and are checked with them.

use std::collections::{BTreeMap, VecDeque};

use muster_node::BranchId;

use super::findings::Findings;
use super::witness::{Noted, Witness};
use super::{Case, Micros};
use crate::record::entry::Note;
use crate::report::Promise;

/// One peer's record of one call id. Writes are opaque, so each is taken to hold the newest view
/// that the peer had installed when it issued the write.
#[derive(Default)]
struct DiskCheck {
    life: usize,
    installed: u32,
    /// The writes under way, oldest first: when each was issued, and the view in it. One of a record
    /// that has since been forgotten can be ahead of the new record's first.
    writing: VecDeque<(Micros, u32)>,
    synced: u32,
    /// The newest view ever reported saved, and when.
    reported: (u32, Micros),
    /// The newest view that an intact disk must give back.
    owed: u32,
}

pub fn check(case: &Case, findings: &mut Findings) {
    for witness in case.cast.iter() {
        let mut disks: BTreeMap<BranchId, DiskCheck> = BTreeMap::new();
        for noted in &witness.notes {
            findings.checked.saves += u64::from(matches!(noted.note, Note::Saved(_)));
            if let Err(flaw) =
                disks.entry(noted.branch_id).or_default().follow(case, witness, noted)
            {
                let at = case.script.clock(noted.at);
                findings.violate(Promise::Disk, format!("at {at} peer {} {flaw}", witness.peer));
            }
        }
        check_lanes(case, witness, findings);
    }
}

impl DiskCheck {
    fn follow(&mut self, case: &Case, witness: &Witness, noted: &Noted) -> Result<(), String> {
        if noted.life != self.life {
            let restarts = &witness.part.restarts[self.life..noted.life];
            let intact = restarts.iter().all(|(_, disk)| disk.is_whole());
            let owed = if intact { self.owed } else { 0 };
            *self = Self { life: noted.life, reported: self.reported, owed, ..Self::default() };
        }
        match noted.note {
            Note::Restored(id) if id.number < self.owed => {
                let owed = std::mem::take(&mut self.owed);
                return Err(format!("restarted in view {}, but had saved view {owed}", id.number));
            }
            Note::Restored(id) => (self.installed, self.synced) = (id.number, id.number),
            Note::Installed(id, _) if self.installed == 0 && self.owed > 0 => {
                let owed = std::mem::take(&mut self.owed);
                self.installed = id.number;
                return Err(format!("had no record on its intact disk, but had saved view {owed}"));
            }
            Note::Installed(id, _) => {
                self.installed = id.number;
                // The actions of one instant may come in any order.
                if let Some((_, view)) = self.writing.back_mut().filter(|(at, _)| *at == noted.at) {
                    *view = id.number;
                }
            }
            Note::WriteIssued => self.writing.push_back((noted.at, self.installed)),
            Note::WriteDone { synced } => {
                let written = self.writing.pop_front().filter(|_| synced);
                self.synced = written.map_or(self.synced, |(_, view)| view);
            }
            Note::Forgot => {
                (self.synced, self.owed) = (0, 0);
                self.writing.iter_mut().for_each(|(_, view)| *view = 0);
            }
            Note::Saved(id) => return self.saved(case, id.number, noted.at),
            _ => {}
        }
        Ok(())
    }

    fn saved(&mut self, case: &Case, number: u32, at: Micros) -> Result<(), String> {
        let (newest, when) = self.reported;
        if number < newest {
            let when = case.script.clock(when);
            return Err(format!("went back to view {number}, from view {newest} at {when}"));
        }
        (self.reported, self.owed) = ((number, at), number);
        match self.synced >= number {
            true => Ok(()),
            false => {
                Err(format!("reported view {number} saved, but had synced view {}", self.synced))
            }
        }
    }
}

/// A restarted peer must not speak under a view that an earlier life had left behind.
fn check_lanes(case: &Case, witness: &Witness, findings: &mut Findings) {
    for lane in witness.lanes.iter().filter(|lane| lane.life > 0) {
        let earlier =
            &witness.notes[..witness.notes.partition_point(|noted| noted.life < lane.life)];
        let saved = earlier.iter().rev().find_map(|noted| match noted.note {
            Note::Saved(id) if noted.branch_id == lane.branch_id => Some(id.number),
            _ => None,
        });
        if let Some(saved) = saved.filter(|saved| *saved > lane.view) {
            let (peer, view, at) = (witness.peer, lane.view, case.script.clock(lane.used.start));
            let detail =
                format!("at {at} peer {peer} spoke under view {view}, but had saved view {saved}");
            findings.violate(Promise::Disk, detail);
        }
    }
}
