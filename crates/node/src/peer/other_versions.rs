//! The neighbours that speak another wire format, for as long as they do.
//!
//! Each is hailed from time to time. Its answer shows that it is still there, or has been upgraded.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::Time;

/// How many are named at once.
const MAX_NAMED: usize = 8;
const HAIL_EVERY: Duration = Duration::from_secs(5);
/// One that lets so many hails go unanswered has gone.
const PATIENCE: u8 = 6;

#[derive(Default)]
pub struct OtherVersions {
    /// Each one's version, and the hails since it last answered.
    known: BTreeMap<SocketAddr, (u8, u8)>,
    hail_at: Time,
}

impl OtherVersions {
    pub fn list(&self) -> impl Iterator<Item = (SocketAddr, u8)> {
        self.known.iter().map(|(address, (version, _))| (*address, *version))
    }

    pub fn handle_mismatch(&mut self, from: SocketAddr, version: u8) {
        if self.known.len() < MAX_NAMED || self.known.contains_key(&from) {
            self.known.insert(from, (version, 0));
        }
    }

    pub fn handle_own_version(&mut self, from: SocketAddr) {
        self.known.remove(&from);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.known.is_empty()).then_some(self.hail_at)
    }

    /// Whom to hail now.
    pub fn poll_hails(&mut self, now: Time) -> Vec<SocketAddr> {
        if self.poll_timeout().is_none_or(|at| now < at) {
            return Vec::new();
        }
        self.hail_at = now + HAIL_EVERY;
        self.known.values_mut().for_each(|(_, hails)| *hails += 1);
        self.known.retain(|_, (_, hails)| *hails <= PATIENCE);
        self.known.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_answers_stays_and_one_that_is_silent_goes() {
        let [stays, goes] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let mut others = OtherVersions::default();
        others.handle_mismatch(goes, 3);
        for round in 0..2 * PATIENCE {
            others.handle_mismatch(stays, 3);
            let hailed = others.poll_hails(others.poll_timeout().unwrap());
            assert_eq!(hailed, if round < PATIENCE { vec![stays, goes] } else { vec![stays] });
        }
        others.handle_own_version(stays);
        assert_eq!((others.list().count(), others.poll_timeout()), (0, None));
    }
}
