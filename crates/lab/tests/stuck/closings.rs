//! Another life of a member's device, such as a spare or an old tablet, holds nobody up.

use muster_lab::sim::Incident;
use muster_node::{Ending, Event, Peer, Person};

use crate::merges::expel;
use crate::seeds::for_seeds;

/// Only the leader has kept its address, and it cannot found the successor.
#[test]
fn a_call_closes_though_its_members_have_met_only_a_spare_tablet() {
    for_seeds(0..6, |seed| {
        let (mut call, _) = crate::disks::call_of(5, seed);
        call.make("0-4", "kill").make("1-4", "move").restart("0", "copied");
        call.restart("1-4", "intact").advance(500).becomes_call_of("0-4", 10_000);
    });
}

#[test]
fn a_hang_up_on_an_old_tablet_does_not_unseat_the_spare() {
    let mut call = Incident::by_hand(5);
    let name = || "Dee".parse().unwrap();
    let person = Person { name: name(), callsign: name(), channels: Vec::new() };
    let card = call.authority().card(&person, 0);
    let ticket = call.enrol(3, &card).enrol(4, &card).start(0, false);
    call.join("1-3", &ticket).advance(2_000).split(&["0-2,4", "3"]).advance(4_000);
    call.command(3, Peer::leave).unwrap();
    call.advance(500).make("3", "kill").join("4", &ticket).advance(3_000).heal();
    let view = call.view_number(0);
    call.listen().restart("3", "intact").advance(10_000);
    assert_eq!((call.view_number(0), call.calls(3)), (view, Vec::new()));
    assert!(call.gap(4, 0) <= 500 && call.gap(0, 4) <= 500);
}

/// Whether one of five learns that it was expelled while away, with so many closings `before` and `after` that.
pub fn learns_of_its_expulsion(seed: u64, before: usize, after: usize) -> bool {
    let (mut call, _) = crate::disks::call_of(5, seed);
    let (away, rest) = [(4, "0-3"), (0, "1-4")][seed as usize % 2];
    let black_out = |call: &mut Incident, times| {
        for _ in 0..times {
            call.restart(rest, "intact").advance(500).becomes_call_of(rest, 5_000).advance(1_000);
        }
    };
    black_out(call.split(&[rest, &away.to_string()]).advance(4_000), before);
    expel(&mut call, 1..4, away);
    black_out(call.advance(1_000), after);
    let events = call.advance(20_000).heal().advance(5_000).take_events();
    let is_told = |it: &(_, Event)| it.0 == away && matches!(it.1, Event::Ended(Ending::Expelled));
    events.iter().any(is_told) && call.calls(away).is_empty()
}

#[test]
fn one_who_was_away_learns_of_an_expulsion_before_or_after_a_closing() {
    for_seeds(0..8, |seed| {
        let (before, after) = [(0, 1), (0, 2), (1, 0), (2, 0)][seed as usize / 2 % 4];
        assert!(learns_of_its_expulsion(seed, before, after));
    });
}
