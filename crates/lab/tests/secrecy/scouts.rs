//! Only a member of a quorum takes a seat in a relative unasked.

use muster_lab::sim::Incident;
use muster_node::{Peer, Trace};

use crate::call_of;

/// Persons 3 to 7 are in a regroup. Person 4 misses the joins of four. Then all but person 5 die.
#[test]
fn seats_that_a_laggard_has_only_just_heard_of_are_no_quorum_to_scout_for() {
    for offset in (0..1_000).step_by(100) {
        let mut call = call_of(5, 12);
        call.split(&["0-2", "3-11"]).advance(4_000).command(3, Peer::regroup).unwrap();
        call.advance(500).command(4, Peer::regroup).unwrap();
        let ticket = call.becomes_call_of("3,4", 2_000).invite(3);
        call.join("5-7", &ticket).becomes_call_of("3-7", 2_000).fall_silent().advance(2_000);
        call.split(&["0-2", "4", "3,5-11"]).join("8-11", &ticket);
        call.within(1_900, |it| it.members(5) == Vec::from_iter(3..12));
        call.make("3,6-11", "kill").advance(3_000).split(&["0-2,4", "5"]).advance(3_000 + offset);
        call.split(&["0-2", "5"]).take_traces();
        let traces = call.advance(3_000).take_traces();
        assert_eq!(call.members(4).len(), 9);
        assert!(!traces.iter().any(|it| matches!(it, (4, Trace::Scouts(_)))), "after {offset} ms");
    }
}

/// Persons 3 to 5 are in a regroup. On such links a silent member counts as in touch for over 2 s.
#[test]
fn nor_are_members_who_fell_silent_two_seconds_ago_on_slow_links() {
    for seed in 0..4 {
        let mut call = Incident::with_settings(7, &format!("seed = {seed}"));
        call.split(&["0-2,6", "3-5"]).advance(4_000).make("3", "regroup");
        call.becomes_call_of("3-5", 5_000).step("do = 'network', who = '4,5', delay_ms = 500");
        call.advance(20_000).split(&["0-2,6", "3", "4,5"]).advance(2_000).take_traces();
        let traces = call.split(&["0-3,6", "4,5"]).advance(3_000).take_traces();
        assert!(!traces.iter().any(|it| matches!(it, (3, Trace::Scouts(_)))), "seed {seed}");
        call.heal().becomes_call_of("0-6", 30_000);
    }
}
