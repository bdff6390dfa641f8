//! Who does not answer, for a host that can look for another way there. Asking changes nothing.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};

use super::Links;

/// A shorter silence is a lost packet or two.
const SILENCE: Duration = ms(300);
/// Whoever has been in touch with nobody for so long is alone.
const ALONE: Duration = ms(2_000);

impl Links {
    /// Where those are who have long not shown that they hear us. They may still be heard. Those with
    /// whom we beat come first, since a seat depends on them.
    pub fn awaited(&self, now: Time) -> Vec<SocketAddr> {
        let mut silent =
            Vec::from_iter(self.table.links().filter(|it| it.is_unheard(now, SILENCE)));
        silent.sort_by_key(|link| !link.beats());
        silent.iter().filter_map(|link| link.paths.address()).collect()
    }

    /// Where we have lately knocked with no answer, latest first, if we are alone. Anybody in another
    /// call ignores a knock, so it says little to those who have company.
    pub fn knocked_in_vain(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let is_alone = !self.table.links().any(|link| link.is_in_touch_within(now, ALONE));
        self.knocks.unanswered(now, SILENCE).take_while(move |_| is_alone)
    }

    /// A way to `address` has opened, so whoever is awaited there is asked at once.
    pub fn handle_reached(&mut self, now: Time, address: SocketAddr) {
        let there = self.links().filter(|(_, it)| it.paths.address() == Some(address));
        for slot in Vec::from_iter(there.filter(|(_, it)| it.is_failing(now)).map(|it| it.0)) {
            self.table[slot].probe(now, &self.common);
            self.settle(now, slot);
        }
    }
}
