//! Which paths drop long datagrams, for all of a device's calls.
//!
//! A path is tested when media too long for a narrow one first takes it, when a listener misses such
//! media, or when a link says that it is stuck: the peer hears it, and yet its messages do not arrive.
//! A long hail and a short one are sent. If only the short one is answered, long datagrams go there in
//! slices, until a later long hail is answered. So neither a dead peer nor a full queue, which lose
//! both, make anybody send more packets. A multicast is sliced if any of its listeners needs that.
//! Its listeners do not complain behind a queue, or of an envoy, so one after another is tested until one answers.
//!
//! Long media earns its tests, so a talker who sends little of it, as to one envoy, waits long for them.
//! But slices cost such a talker little, so from its second long bundle on it sends those, on
//! every path that has yet to answer.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::Bucket;
use muster_base::{Random, Time, ms};

use crate::datagram::DatagramKind;
use crate::group::claims_voice;
use crate::slices::{NARROW, cut};
use crate::{Hail, Transmit, is_media};

/// The least time between a path's first two tests. It doubles while they leave it narrow.
const FIRST_PAUSE: Duration = ms(250);
const MAX_DOUBLINGS: u8 = 8;
/// A path that has carried a long hail is left alone for this long.
const WIDE_PAUSE: Duration = ms(2_000);
/// Fewer tests that leave a path narrow may be bad luck.
const CONVINCING: u8 = 2;
/// Jitter lets the reply to a short hail come this much before the reply to a long one.
const OVERTAKEN: Duration = ms(20);
const MAX_PATHS: usize = 2_048;
/// A test for media's sake takes so many long datagrams of media to earn, and so many tests may be saved up.
const PRICE: usize = 8;
const MAX_SAVED: usize = 2;
/// For this long after a path was found narrow, every new one is tested. Until one is found wide, those
/// that wait for their test are taken to be narrow, if our own end may be the cause.
const ALIKE_FOR: Duration = ms(3_000);
/// A listener's loss may be due to length for this long after long media has left.
pub(crate) const LATELY: Duration = ms(1_000);
/// Long media is a talk's bundles, and not repairs, once it has run for the first with no pause of the second.
const RUN: [Duration; 2] = [ms(35), ms(140)];
/// A listener who leaves so many tests in a row unanswered has gone.
const GONE: u8 = 3;

/// The last stop of every datagram on its way out. Drain [`Self::poll_transmit`] after each call.
#[derive(Default)]
pub struct Widths {
    /// See [`Links::is_outpost`](crate::Links::is_outpost).
    pub is_outpost: bool,
    paths: BTreeMap<SocketAddr, Width>,
    ready: VecDeque<Transmit>,
    /// The paths whose test has been earned, and the datagrams that count toward the next.
    untested: Vec<SocketAddr>,
    credit: usize,
    /// The group for which a listener is to be tested, when one last was, and how many more may be.
    untested_group: Option<SocketAddr>,
    camp_tested_at: Option<Time>,
    camp_tests: Bucket<3, 1>,
    /// A mesh has as many paths as listeners, and each talker would test them all. So unless one has
    /// just been found narrow, few are tested: on a guess, and for a listener who misses something.
    guesses: Bucket<8, 1>,
    complaints: Bucket<8, 4>,
    /// The long media that may be sliced for want of a test. Whoever sends more soon earns one.
    precautions: Bucket<8, 50>,
    /// When the first and the latest of a run of long media left.
    long_run: Option<(Time, Time)>,
    /// When long media last went to each address, if lately.
    long_at: BTreeMap<SocketAddr, Time>,
    /// When a path was last found narrow, unless one has been found wide since. That may be the same
    /// one, whose short hail had only overtaken the long.
    narrow_at: Option<Time>,
}

struct Width {
    /// What its hails start with.
    secret: [u8; 6],
    /// The number of the latest test, and whether that is still to be answered.
    test: (u8, bool),
    /// How many tests in a row have had only their short hail answered.
    narrow: u8,
    /// Until then the long hail of the first of those may only have been overtaken.
    doubted_until: Time,
    /// Whether any was ever answered, and how many in a row have not been.
    has_answered: bool,
    unanswered: u8,
    /// Whether our multicast takes this path too.
    near: bool,
    rests_until: Time,
}

impl Widths {
    /// Takes an address from [`Links::poll_stuck`](crate::Links::poll_stuck), which is `near` if our
    /// multicast goes there.
    pub fn suspect(&mut self, now: Time, to: SocketAddr, near: bool, random: &mut Random) {
        if self.paths.len() == MAX_PATHS && !self.paths.contains_key(&to) {
            let idlest = self.paths.iter().min_by_key(|(_, it)| (it.narrow > 0, it.rests_until));
            idlest.map(|(at, _)| *at).map(|at| self.paths.remove(&at));
        }
        let path = self.paths.entry(to).or_insert_with(|| Width::new(random));
        self.ready.extend(path.test(now, to));
        path.near |= near;
    }

    /// Takes an address from [`Links::take_missed`](crate::Links::take_missed).
    pub fn handle_missed(&mut self, now: Time, to: SocketAddr) {
        let was_long = self.long_at.get(&to).is_some_and(|at| now - *at < LATELY);
        if was_long && self.may_test(now, to) && self.complaints.take(now, 1) {
            self.order_test(to);
        }
    }

    /// The next address whose path long media calls into question, for [`Self::suspect`].
    pub fn poll_untested(&mut self) -> Option<SocketAddr> {
        self.untested.pop()
    }

    /// The group to which long media goes, though no path to its listeners has answered a test.
    pub fn poll_untested_group(&mut self) -> Option<SocketAddr> {
        self.untested_group.take()
    }

    /// Gives the datagram back if it may leave as it is.
    pub fn fit(&mut self, now: Time, transmit: Transmit) -> Option<Transmit> {
        let Transmit { to, ref bytes } = transmit;
        if bytes.len() <= NARROW {
            // A path whose bundles are short loses only repairs.
            let is_bundle = is_media(bytes) && bytes.len() > NARROW / 4;
            self.long_run.take_if(|_| is_bundle && self.long_at.contains_key(&to));
            return Some(transmit);
        }
        if to.ip().is_multicast() && claims_voice(bytes) {
            self.await_camp_test(now, to);
        }
        let seems_narrow = match DatagramKind::of(bytes) {
            Some(DatagramKind::Media) => {
                self.await_test(now, to)
                    && (self.is_own_end_suspect() || self.takes_precaution(now, to))
            }
            Some(DatagramKind::Control) => self.is_own_end_suspect() && self.await_test(now, to),
            // A path that was tested before its peer had a camp is not known to be a listener's.
            Some(DatagramKind::Group) => !claims_voice(bytes) && self.is_own_end_suspect(),
            _ => false,
        };
        let narrow = match to.ip().is_multicast() {
            true => self.paths.iter_mut().find(|(_, path)| path.near && path.is_sliced(now)),
            false => self.paths.range_mut(to..=to).find(|(_, path)| path.is_sliced(now)),
        };
        if narrow.is_none() && !seems_narrow {
            return Some(transmit);
        }
        let hails = narrow.map(|(to, path)| path.test(now, *to)).unwrap_or_default();
        self.ready.extend(cut(&transmit).chain(hails));
        None
    }

    /// Counts a long datagram of media. Returns whether its path has yet to answer any test.
    fn await_test(&mut self, now: Time, to: SocketAddr) -> bool {
        self.credit = (self.credit + 1).min(MAX_SAVED * PRICE);
        let run = self.long_run.filter(|(_, latest)| now - *latest < RUN[1]);
        self.long_run = Some((run.map_or(now, |(since, _)| since), now));
        if self.long_at.insert(to, now).is_none() {
            self.long_at.retain(|_, at| now - *at < LATELY);
        }
        let is_new = self.paths.get(&to).is_none_or(|path| !path.has_answered);
        let is_due = is_new && self.may_test(now, to);
        if is_due && (self.expects_narrow(now) || self.guesses.take(now, 1)) {
            self.order_test(to);
        }
        is_new
    }

    fn await_camp_test(&mut self, now: Time, group: SocketAddr) {
        if !self.paths.values().any(|path| path.near && path.has_answered)
            && self.camp_tested_at.is_none_or(|at| now - at >= FIRST_PAUSE)
            && self.camp_tests.take(now, 1)
        {
            (self.untested_group, self.camp_tested_at) = (Some(group), Some(now));
        }
    }

    fn takes_precaution(&mut self, now: Time, to: SocketAddr) -> bool {
        self.is_outpost
            && self.long_run.is_some_and(|(since, _)| now - since >= RUN[0])
            && !to.ip().is_multicast()
            && self.precautions.take(now, 1)
    }

    fn may_test(&self, now: Time, to: SocketAddr) -> bool {
        let rests = self.paths.get(&to).is_some_and(|path| now < path.rests_until);
        self.credit >= PRICE && !rests && !self.untested.contains(&to)
    }

    fn order_test(&mut self, to: SocketAddr) {
        self.credit -= PRICE;
        self.untested.push(to);
    }

    /// One narrow path may be so at its far end, unless it lies within our own camp.
    fn is_own_end_suspect(&self) -> bool {
        let narrow = || self.paths.values().filter(|path| path.narrow > 0);
        self.narrow_at.is_some() && (narrow().count() > 1 || narrow().any(|path| path.near))
    }

    fn expects_narrow(&self, now: Time) -> bool {
        self.narrow_at.is_some_and(|at| now - at < ALIKE_FOR)
    }

    /// Takes the reply to any hail.
    pub fn handle_reply(&mut self, now: Time, Hail([secret @ .., test, long]): Hail) {
        let Some(path) = self.paths.values_mut().find(|path| path.secret == secret) else { return };
        (path.has_answered, path.unanswered) = (true, 0);
        if long == 1 {
            (path.narrow, path.test.1, path.rests_until) = (0, false, now + WIDE_PAUSE);
            self.narrow_at = None;
        } else if path.test == (test, true) {
            path.doubted_until = if path.narrow == 0 { now + OVERTAKEN } else { now };
            (path.narrow, path.test.1) = (path.narrow.saturating_add(1), false);
            self.narrow_at = (path.narrow >= CONVINCING).then_some(now).or(self.narrow_at);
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
    fn new(random: &mut Random) -> Self {
        let (test, narrow, has_answered, unanswered, near, rests_until) = Default::default();
        let (secret, doubted_until) = (random.bytes(), Time::default());
        Self { secret, test, narrow, doubted_until, has_answered, unanswered, near, rests_until }
    }

    fn is_sliced(&self, now: Time) -> bool {
        self.narrow > 0 && now >= self.doubted_until
    }

    /// The two hails, unless it is too soon. The long one is first, so its reply usually is too.
    fn test(&mut self, now: Time, to: SocketAddr) -> Vec<Transmit> {
        if now < self.rests_until {
            return Vec::new();
        }
        self.rests_until = now + FIRST_PAUSE * (1 << self.narrow.min(MAX_DOUBLINGS));
        self.unanswered = self.unanswered.saturating_add(self.test.1.into());
        self.near &= self.unanswered < GONE;
        // A test stands until it is answered, however long the round trip.
        self.test = (self.test.0.wrapping_add(u8::from(!self.test.1)), true);
        let [a, b, c, d, e, f] = self.secret;
        let hail = |long| Hail([a, b, c, d, e, f, self.test.0, long]);
        vec![hail(1).send_long(to), hail(0).send(to)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::datagram::DatagramKind;

    fn listener(index: u8) -> SocketAddr {
        SocketAddr::from(([10, 0, 0, index], 4000))
    }

    fn bundle(to: SocketAddr) -> Transmit {
        Transmit { to, bytes: vec![DatagramKind::Media as u8; NARROW + 1] }
    }

    fn reply(widths: &mut Widths, at: Time, to: SocketAddr, long: u8) {
        let Width { secret: [a, b, c, d, e, f], test: (test, _), .. } = widths.paths[&to];
        widths.handle_reply(at, Hail([a, b, c, d, e, f, test, long]));
    }

    #[test]
    fn a_large_mesh_tests_few_of_its_paths_however_many_complain() {
        let (mut widths, mut tests) = (Widths::default(), 0);
        for now in (0..=10).map(|turn| Time::default() + ms(100 * turn)) {
            for to in (0..80).map(listener) {
                widths.fit(now, bundle(to));
                widths.handle_missed(now, to);
                tests += std::iter::from_fn(|| widths.poll_untested()).count();
            }
        }
        assert!((8..=21).contains(&tests), "{tests} tests");
    }

    #[test]
    fn long_multicast_has_its_camp_tested_until_one_answers_though_nobody_complains() {
        let (mut widths, mut random) = (Widths::default(), Random::replayable([0; 32]));
        let (to, mut tested) = (SocketAddr::from(([239, 192, 0, 1], 7461)), 0);
        let whole = (0..50).map(|turn| Time::default() + ms(60 * turn)).filter(|&now| {
            let bytes = vec![DatagramKind::Group as u8; NARROW + 1];
            let is_whole = widths.fit(now, Transmit { to, bytes }).is_some();
            if widths.poll_untested_group().is_some() {
                tested += 1;
                widths.suspect(now, listener(tested), true, &mut random);
            }
            // The first test is lost, and the next listener answers all of its own.
            if tested > 1 {
                reply(&mut widths, now, listener(tested), 0);
            }
            is_whole
        });
        assert_eq!((whole.count(), tested), (6, 2));
    }

    #[test]
    fn a_device_whose_own_end_is_narrow_slices_the_messages_that_it_multicasts() {
        let (mut widths, mut random) = (Widths::default(), Random::replayable([0; 32]));
        let now = Time::default() + FIRST_PAUSE;
        let bytes = [vec![DatagramKind::Group as u8], vec![0; NARROW]].concat();
        let group = SocketAddr::from(([239, 192, 0, 1], 7461));
        let shard = || Transmit { to: group, bytes: bytes.clone() };
        for to in [0, 1].map(listener) {
            assert!(widths.fit(now, shard()).is_some());
            for at in [Time::default(), now] {
                widths.suspect(at, to, false, &mut random);
                reply(&mut widths, at, to, 0);
            }
        }
        assert!(widths.fit(now, shard()).is_none());
    }

    #[test]
    fn a_long_hail_that_was_overtaken_leaves_other_paths_unsliced() {
        let (mut widths, mut random) = (Widths::default(), Random::replayable([0; 32]));
        let now = Time::default() + FIRST_PAUSE;
        for to in [0, 1].map(listener) {
            assert!(widths.fit(now, bundle(listener(2))).is_some());
            for at in [Time::default(), now] {
                widths.suspect(at, to, false, &mut random);
                reply(&mut widths, at, to, 0);
            }
        }
        assert!(widths.fit(now, bundle(listener(2))).is_none());
        reply(&mut widths, now, listener(1), 1);
        assert!(widths.fit(now, bundle(listener(2))).is_some());
    }
}
