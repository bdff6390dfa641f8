//! Asking every neighbour for one name, at a pace that leaves room for audio.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};

/// Knocks a second, unless the uplink is known to be capped: about 1.6 Mbit/s.
const RATE: u32 = 500;
/// A knock's size on the wire, and the share of a capped uplink that knocks may take.
const KNOCK_BITS: u32 = 4_000;
const SHARE: u32 = 3;
/// Knocks leave in small batches, to save wakes.
const TICK: Duration = ms(10);
/// An address that has been asked this often, this far apart, is taken not to have the name.
const THOROUGH: u32 = 3;
const SOON: Duration = ms(100);
/// How long after the last of those its answer is waited for. It is asked on meanwhile, if the pace
/// allows, since three losses in a row would hide a namesake.
const ANSWER: Duration = ms(400);
/// After that, the asking goes on at this fraction of the pace.
const EASING: u32 = 3;

#[derive(Default)]
pub struct CalleeSearch {
    /// How often each address has been asked, and when last.
    asked: BTreeMap<SocketAddr, (u32, Time)>,
    /// When the wait for each address's answer ends.
    settles_at: BTreeMap<SocketAddr, Time>,
    next_at: Time,
}

impl CalleeSearch {
    /// Whom to ask now: those who have been asked least often, in the order of `addresses`.
    pub fn due(
        &mut self,
        now: Time,
        addresses: &[SocketAddr],
        uplink: Option<u32>,
    ) -> Vec<SocketAddr> {
        if now < self.next_at {
            return Vec::new();
        }
        let rate = uplink.map_or(RATE, |bits| (bits / SHARE / KNOCK_BITS).clamp(1, RATE));
        let gap = Duration::from_secs(1) / rate;
        let later = ANSWER.max(gap * EASING * addresses.len() as u32);
        let rest = |address| if self.is_settled(now, address) { later } else { SOON };
        let times = |address: &SocketAddr| match self.asked.get(address) {
            Some((_, at)) if now < *at + rest(*address) => None,
            asked => Some((asked.map_or(0, |(times, _)| *times), *address)),
        };
        let mut due: Vec<_> = addresses.iter().filter_map(times).collect();
        due.sort_by_key(|(times, _)| *times);
        due.truncate(TICK.as_micros().div_ceil(gap.as_micros()) as usize);
        self.next_at = now + TICK.max(gap * due.len() as u32);
        self.asked.extend(due.iter().map(|(times, address)| (*address, (times + 1, now))));
        let thorough = due.iter().filter(|(times, _)| times + 1 == THOROUGH);
        self.settles_at.extend(thorough.map(|(_, address)| (*address, now + ANSWER)));
        due.into_iter().map(|(_, address)| address).collect()
    }

    /// Whether every one of `addresses` that has the name would have answered by now.
    pub fn is_thorough(&self, now: Time, addresses: &[SocketAddr]) -> bool {
        addresses.iter().all(|address| self.is_settled(now, *address))
    }

    fn is_settled(&self, now: Time, address: SocketAddr) -> bool {
        self.settles_at.get(&address).is_some_and(|at| now >= *at)
    }

    pub fn asked(&self) -> usize {
        self.asked.len()
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_at
    }
}
