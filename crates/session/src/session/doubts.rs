//! The questions whether to let somebody in. One person's yes is enough, so they are no votes, but they are
//! numbered and answered as those are.

use std::collections::BTreeMap;

use muster_node::{BranchId, CallStatus, DeviceId, Doubted};

use crate::names::tag;
use crate::report::DoubtReport;

/// The number of each open question, until the person says no.
#[derive(Default)]
pub struct Doubts(BTreeMap<(BranchId, DeviceId), Option<u32>>);

impl Doubts {
    /// Gives a question the number after the `last`, unless it has had one.
    pub fn enter(&mut self, branch_id: BranchId, doubted: &Doubted, last: &mut u32) -> DoubtReport {
        self.0.entry((branch_id, doubted.device)).or_insert_with(|| {
            *last += 1;
            Some(*last)
        });
        self.report(branch_id, doubted)
    }

    /// Follows what the calls now ask.
    pub fn review(&mut self, statuses: &[CallStatus], last: &mut u32) {
        let asked =
            || statuses.iter().flat_map(|it| it.doubted.iter().map(|one| (it.branch_id, one)));
        self.0.retain(|key, _| asked().any(|(branch_id, one)| (branch_id, one.device) == *key));
        asked().for_each(|(branch_id, one)| _ = self.enter(branch_id, one, last));
    }

    /// Whom the question with this `number` is about.
    pub fn find(&self, number: u32) -> Option<(BranchId, DeviceId)> {
        self.0.iter().find(|(_, it)| **it == Some(number)).map(|(key, _)| *key)
    }

    /// Takes a no. The device stays doubted.
    pub fn dismiss(&mut self, branch_id: BranchId, device: DeviceId) {
        self.0.insert((branch_id, device), None);
    }

    pub fn list(&self, status: &CallStatus) -> Vec<DoubtReport> {
        status.doubted.iter().map(|it| self.report(status.branch_id, it)).collect()
    }

    fn report(
        &self,
        branch_id: BranchId,
        Doubted { device, name, is_seated }: &Doubted,
    ) -> DoubtReport {
        DoubtReport {
            number: self.0.get(&(branch_id, *device)).copied().flatten(),
            name: name.to_string(),
            device: device.to_string(),
            subject: tag(name, device),
            seated: *is_seated,
            call: branch_id.to_string(),
        }
    }
}
