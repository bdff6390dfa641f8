//! The questions whether to let somebody in. One person's yes is enough, so they are no votes, but they are
//! numbered and answered as those are.

use std::collections::BTreeMap;

use muster_node::{CallId, CallStatus, DeviceId, Doubted};

use crate::names::tag;
use crate::report::DoubtReport;

/// The number of each open question, until the person says no.
#[derive(Default)]
pub struct Doubts(BTreeMap<(CallId, DeviceId), Option<u32>>);

impl Doubts {
    /// Gives a question the number after the `last`, unless it has had one.
    pub fn enter(&mut self, call: CallId, doubted: &Doubted, last: &mut u32) -> DoubtReport {
        self.0.entry((call, doubted.device)).or_insert_with(|| {
            *last += 1;
            Some(*last)
        });
        self.report(call, doubted)
    }

    /// Follows what the calls now ask.
    pub fn review(&mut self, statuses: &[CallStatus], last: &mut u32) {
        let asked = || statuses.iter().flat_map(|it| it.doubted.iter().map(|one| (it.call, one)));
        self.0.retain(|key, _| asked().any(|(call, one)| (call, one.device) == *key));
        asked().for_each(|(call, one)| _ = self.enter(call, one, last));
    }

    /// Whom the question with this `number` is about.
    pub fn find(&self, number: u32) -> Option<(CallId, DeviceId)> {
        self.0.iter().find(|(_, it)| **it == Some(number)).map(|(key, _)| *key)
    }

    /// Takes a no. The device stays doubted.
    pub fn dismiss(&mut self, call: CallId, device: DeviceId) {
        self.0.insert((call, device), None);
    }

    pub fn list(&self, status: &CallStatus) -> Vec<DoubtReport> {
        status.doubted.iter().map(|it| self.report(status.call, it)).collect()
    }

    fn report(&self, call: CallId, Doubted { device, name, is_seated }: &Doubted) -> DoubtReport {
        DoubtReport {
            number: self.0.get(&(call, *device)).copied().flatten(),
            name: name.to_string(),
            device: device.to_string(),
            subject: tag(name, device),
            seated: *is_seated,
            call: call.to_string(),
        }
    }
}
