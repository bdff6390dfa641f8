//! Telling a deputy who has their moves. Word of that goes back the way that each move has come.
//!
//! It is sent once. If it is lost, the deputy is told only that the person is not known to have the move.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_org::DeedId;

use crate::Contact;

/// No command waits as long.
const WORTH_TELLING: Duration = ms(10_000);

#[derive(Default)]
pub struct Receipts {
    awaited: BTreeMap<DeviceId, Awaited>,
    owed: BTreeMap<Contact, Vec<DeedId>>,
}

struct Awaited {
    /// Those that are not known to have arrived, each with the edition that it made, and its source.
    moves: Vec<(DeedId, u32, Option<Contact>)>,
    until: Time,
}

impl Receipts {
    /// Notes a move of `device`.
    pub fn expect(&mut self, now: Time, device: DeviceId, it: (DeedId, u32, Option<Contact>)) {
        let awaited =
            self.awaited.entry(device).or_insert(Awaited { moves: Vec::new(), until: now });
        awaited.moves.push(it);
        awaited.until = now + WORTH_TELLING;
    }

    /// Notes that `device` has those of its moves of whose id and edition that is true.
    pub fn confirm(&mut self, device: &DeviceId, has: impl Fn(&DeedId, u32) -> bool) {
        let Some(Awaited { moves, .. }) = self.awaited.get_mut(device) else { return };
        for (id, _, source) in moves.extract_if(.., |(id, edition, _)| has(id, *edition)) {
            source.into_iter().for_each(|it| self.owed.entry(it).or_default().push(id));
        }
    }

    pub fn forget_the_old(&mut self, now: Time) {
        self.awaited.retain(|_, it| now < it.until);
    }

    /// Those who have lately been moved, and have all those moves.
    pub fn reached(&self) -> impl Iterator<Item = DeviceId> {
        self.awaited.iter().filter(|(_, it)| it.moves.is_empty()).map(|(device, _)| *device)
    }

    pub fn take_owed(&mut self) -> BTreeMap<Contact, Vec<DeedId>> {
        std::mem::take(&mut self.owed)
    }
}
