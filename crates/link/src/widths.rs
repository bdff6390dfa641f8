//! Which paths drop long datagrams, for all of a device's calls.
//!
//! Nothing is tested until a link says that it is stuck: the peer hears it, and yet its messages do
//! not arrive. Then a long hail and a short one are sent. If only the short one is answered, long
//! datagrams go there in slices, until a later long hail is answered. So neither a dead peer nor a
//! full queue, which lose both, make anybody send more packets.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use crate::slices::{NARROW, cut};
use crate::{Hail, Random, Time, Transmit, ms};

/// The least time between a path's first two tests. It doubles while they leave it narrow.
const FIRST_PAUSE: Duration = ms(250);
const MAX_DOUBLINGS: u8 = 8;
/// A path that has carried a long hail is left alone for this long.
const WIDE_PAUSE: Duration = ms(2_000);
/// Fewer tests that leave a path narrow may be bad luck.
const CONVINCING: u8 = 2;
const MAX_PATHS: usize = 512;

/// The last stop of every datagram on its way out. Drain [`Self::poll_transmit`] after each call.
#[derive(Default)]
pub struct Widths {
    paths: BTreeMap<SocketAddr, Width>,
    ready: VecDeque<Transmit>,
}

struct Width {
    /// What its hails start with.
    secret: [u8; 6],
    /// The number of the latest test, and whether that is still to be answered.
    test: (u8, bool),
    /// How many tests in a row have had only their short hail answered.
    narrow: u8,
    rests_until: Time,
}

impl Widths {
    /// Takes an address from [`Links::poll_stuck`](crate::Links::poll_stuck).
    pub fn suspect(&mut self, now: Time, to: SocketAddr, random: &mut Random) {
        if self.paths.len() == MAX_PATHS && !self.paths.contains_key(&to) {
            let idlest = self.paths.iter().min_by_key(|(_, it)| (it.narrow > 0, it.rests_until));
            idlest.map(|(at, _)| *at).map(|at| self.paths.remove(&at));
        }
        let (test, narrow, rests_until) = Default::default();
        let new = || Width { secret: random.bytes(), test, narrow, rests_until };
        self.ready.extend(self.paths.entry(to).or_insert_with(new).test(now, to));
    }

    /// Gives the datagram back if it may leave as it is.
    pub fn fit(&mut self, now: Time, transmit: Transmit) -> Option<Transmit> {
        let path = (transmit.bytes.len() > NARROW).then(|| self.paths.get_mut(&transmit.to));
        let Some(path) = path.flatten().filter(|path| path.narrow > 0) else {
            return Some(transmit);
        };
        self.ready.extend(cut(&transmit).chain(path.test(now, transmit.to)));
        None
    }

    /// Takes the reply to any hail.
    pub fn handle_reply(&mut self, now: Time, Hail([secret @ .., test, long]): Hail) {
        let Some(path) = self.paths.values_mut().find(|path| path.secret == secret) else { return };
        if long == 1 {
            (path.narrow, path.test.1, path.rests_until) = (0, false, now + WIDE_PAUSE);
        } else if path.test == (test, true) {
            (path.narrow, path.test.1) = (path.narrow.saturating_add(1), false);
        }
    }

    /// The next slice or hail.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.ready.pop_front()
    }

    /// Whether the path to this address has been shown to drop long datagrams.
    pub fn is_narrow(&self, to: SocketAddr) -> bool {
        self.paths.get(&to).is_some_and(|path| path.narrow >= CONVINCING)
    }
}

impl Width {
    /// The two hails, unless it is too soon. The long one is first, so its reply usually is too.
    fn test(&mut self, now: Time, to: SocketAddr) -> Vec<Transmit> {
        if now < self.rests_until {
            return Vec::new();
        }
        self.rests_until = now + FIRST_PAUSE * (1 << self.narrow.min(MAX_DOUBLINGS));
        // A test stands until it is answered, however long the round trip.
        self.test = (self.test.0.wrapping_add(u8::from(!self.test.1)), true);
        let [a, b, c, d, e, f] = self.secret;
        let hail = |long| Hail([a, b, c, d, e, f, self.test.0, long]);
        vec![hail(1).send_long(to), hail(0).send(to)]
    }
}
