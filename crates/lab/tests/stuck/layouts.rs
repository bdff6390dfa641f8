//! Calls in which not everybody is in range of everybody: tunnels, lines and rings round a building.

use muster_lab::sim::Incident;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::seeds::for_seeds;

/// A radio with multicast that never fills.
const WIDE: &str = "kbit = 1000000, multicast_kbit = 1000000, packet_us = 1";
const SILENT: &str = "media = { talk = 'turns', talkers = 0, arrivals = 'listen' }";

/// The pairs who are in range of each other.
#[derive(Clone, Debug)]
struct Layout(usize, Vec<[usize; 2]>);

impl Layout {
    fn new(people: usize, mut in_range: impl FnMut(usize, usize) -> bool) -> Self {
        let pairs = (0..people).flat_map(|a| (a + 1..people).map(move |b| [a, b]));
        Self(people, pairs.filter(|&[a, b]| in_range(a, b)).collect())
    }

    /// Only the person at the `mouth` reaches both those before it and those after it.
    fn tunnel(people: usize, mouth: usize) -> Self {
        Self::new(people, |a, b| a >= mouth || b <= mouth)
    }

    /// One in which no pair needs more than two relays, and some pair needs two.
    fn random(seed: u64) -> Self {
        let mut dice = Xoshiro256PlusPlus::seed_from_u64(seed);
        let people = dice.random_range(5..=10);
        let mut layouts =
            std::iter::repeat_with(|| Self::new(people, |_, _| dice.random_bool(0.3)));
        layouts.find(|it| it.spans(3) && !it.spans(2)).unwrap()
    }

    fn reaches(&self, a: usize, b: usize, hops: usize) -> bool {
        let next = |&[x, y]: &[usize; 2]| (x == a).then_some(y).or((y == a).then_some(x));
        a == b || hops > 0 && self.1.iter().filter_map(next).any(|it| self.reaches(it, b, hops - 1))
    }

    fn spans(&self, hops: usize) -> bool {
        (0..self.0).all(|a| (0..a).all(|b| self.reaches(a, b, hops)))
    }

    /// The same shape with other people at its places, so that the leader may stand anywhere.
    fn turned(&self, by: u64) -> Self {
        Self(self.0, self.1.iter().map(|it| it.map(|at| (at + by as usize) % self.0)).collect())
    }

    fn all(&self) -> String {
        format!("0-{}", self.0 - 1)
    }

    /// A call that forms with all in range, and whose people then go to their places.
    fn call(&self, seed: u64, settings: &str) -> Incident {
        let (people, all, delay) = (self.0, self.all(), [0, 2, 10, 30][seed as usize % 4]);
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = {people}\nnetwork = {{ delay_ms = {delay}, jitter_ms = 2 }}\n\
             {settings}\ncall = [{{ name = 'c', members = '{all}' }}]"
        ));
        let layout = self.clone();
        call.advance(1_000).drop_datagrams(move |from, to, _| !layout.reaches(from, to, 1));
        call.advance(6_000);
        call
    }

    fn radio(&self) -> String {
        format!("radio = [{{ name = 'r', members = '{}', {WIDE} }}]", self.all())
    }

    #[track_caller]
    fn assert_audible(&self, call: &mut Incident) {
        let gap = call.listen().advance(3_000).longest_gap(&self.all());
        assert!(gap <= 500, "a gap of {gap} ms in {self:?}");
    }

    /// Everybody restarts, and the call must go on as the one successor that a recovery makes.
    #[track_caller]
    fn assert_outlives_a_blackout(&self, call: &mut Incident) {
        let all = self.all();
        call.make(&all, "kill").advance(500).take_traces();
        call.restart(&all, "intact").becomes_call_of(&all, 10_000);
        let regroups = |it: &_| matches!(it, (_, muster_node::Trace::Rare("regroup")));
        assert!(!call.take_traces().iter().any(regroups), "{self:?}");
    }
}

#[test]
fn five_round_a_building_and_one_inside_all_hear_each_other() {
    for_seeds(0..48, |seed| {
        let ring = Layout(6, vec![[0, 4], [4, 3], [3, 2], [2, 5], [5, 0], [1, 3]]).turned(seed / 4);
        ring.assert_audible(&mut ring.call(seed, ""));
    });
}

#[test]
fn all_hear_each_other_wherever_two_relays_are_enough() {
    for_seeds(0..48, |seed| {
        let layout = Layout::random(seed);
        let radio = if seed % 3 == 0 { layout.radio() } else { String::new() };
        layout.assert_audible(&mut layout.call(seed, &radio));
    });
}

#[test]
fn a_call_goes_on_when_the_only_bridge_between_its_halves_restarts() {
    for_seeds(0..16, |seed| {
        let tunnel = Layout::tunnel(15, 7).turned(seed);
        let bridge = ((7 + seed) % 15) as usize;
        let mut call = tunnel.call(seed, &format!("{SILENT}\n{}", tunnel.radio()));
        for away in [20, 300, 4_000] {
            call.make(&bridge.to_string(), "kill").advance(away);
            call.restart(&bridge.to_string(), "intact").within(10_000, |call| {
                let is_in = |it| call.phase(it) == Some(muster_node::Phase::Live);
                (0..15).all(is_in) && call.members(bridge).len() == 15
            });
            call.advance(4_000);
        }
    });
}

#[test]
fn a_call_through_a_tunnel_goes_on_after_a_blackout() {
    for_seeds(0..20, |seed| {
        let tunnel = Layout::tunnel(10, 5).turned(seed);
        let radio = if seed % 3 == 0 { tunnel.radio() } else { String::new() };
        tunnel.assert_outlives_a_blackout(&mut tunnel.call(seed, &radio));
    });
}

#[test]
fn so_do_four_in_a_line_of_whom_nobody_reaches_all() {
    for_seeds(0..16, |seed| {
        let line = Layout::new(4, |a, b| a + 1 == b).turned(seed / 4);
        line.assert_outlives_a_blackout(&mut line.call(seed, ""));
    });
}

#[test]
fn so_does_any_call_for_which_two_relays_are_enough() {
    for_seeds(0..24, |seed| {
        let layout = Layout::random(seed);
        layout.assert_outlives_a_blackout(&mut layout.call(seed, ""));
    });
}

/// Nothing long crosses the backhaul to peer 3, as if that were full.
#[test]
fn a_member_gets_the_view_that_it_lacks_from_the_newcomer_beside_it() {
    for_seeds(0..4, |seed| {
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = 5\nnetwork.delay_ms = 10
            call = [{{ name = 'ops', members = '0-3' }}]
            radio = [{{ name = 'base', members = '0-2', {WIDE} }}, {{ name = 'camp', members = '3,4', {WIDE} }}]"
        ));
        call.advance(2_000)
            .drop_datagrams(|from, to, bytes| from < 3 && to == 3 && bytes.len() > 250);
        call.step("do = 'join', who = '4', via = 0").within(1_400, |call| call.hears(3, 4));
    });
}
