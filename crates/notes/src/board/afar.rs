//! Cancels for readers who no longer share the alert's call with its author, as after a deputy's move.
//!
//! A cancel proves itself, and tells nothing to somebody who lacks its alert. So it may go by any way.

use muster_base::{DeviceId, Time, wire};

use super::Board;
use super::lore::Fact;

/// The most raisings that are cancelled in one piece, which is to fit a datagram with its readers.
const AT_ONCE: usize = 3;

impl Board {
    /// Our cancels, encoded, each with those who lack it and to whom its own call cannot take it.
    pub fn cancels_for_the_absent(&mut self) -> Vec<(Vec<u8>, Vec<DeviceId>)> {
        let ends = self.sift(|it| &mut it.own_ends);
        let mut all = Vec::new();
        for end in self.pick(&ends) {
            let view = self.companies.get(&end.note.call_id).map(|it| &it.view);
            let is_absent = |device: &&DeviceId| view.is_none_or(|it| it.seat(device).is_none());
            let absent = Vec::from_iter(end.owed().iter().filter(is_absent).copied());
            let facts = end.note.ends.iter().filter_map(|id| self.cancel_of(*id));
            let facts = Vec::from_iter(facts.filter(|_| !absent.is_empty()));
            all.extend(facts.chunks(AT_ONCE).map(|it| (wire::encode(it), absent.clone())));
        }
        all
    }

    /// Takes one of those from anybody. It counts only for a note that we hold, and whose author `is_heeded`.
    pub fn take_cancel(&mut self, now: Time, bytes: &[u8], is_heeded: impl Fn(&DeviceId) -> bool) {
        for fact in wire::decode::<Vec<Fact>>(bytes).into_iter().flatten().take(AT_ONCE) {
            let held = self.get(fact.about).filter(|it| it.stands() && is_heeded(&it.note.author));
            if let Some(call_id) = held.map(|it| it.note.call_id) {
                self.learn(now, call_id, &[fact]);
            }
        }
    }
}
