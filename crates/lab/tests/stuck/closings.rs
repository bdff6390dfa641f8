//! Another life of a member's device, such as an old tablet or a thief's copy, holds nobody up.

use muster_lab::sim::Incident;
use muster_node::{Peer, Person, Phase};

use crate::seeds::for_seeds;

const SILENT: &str = "media = { talk = 'turns', talkers = 0, arrivals = 'listen' }";

/// A quiet call. A thief has an old disk of peer 1, who has left and come back since.
fn beside_a_thief(members: usize, seed: u64) -> Incident {
    let mut call = Incident::with_settings(members, &format!("seed = {seed}\n{SILENT}"));
    call.make("1", "snapshot").make("1", "leave").advance(1_000).make("1", "steal");
    call.advance(500).make("1", "join").advance(5_000);
    call
}

fn are_live(call: &mut Incident, members: usize) -> bool {
    (0..members).all(|it| call.phase(it) == Some(Phase::Live) && call.members(it).len() == members)
}

#[test]
fn a_bare_quorum_drops_the_dead_though_a_thief_speaks_for_one_of_it() {
    for_seeds(0..6, |seed| {
        beside_a_thief(6, seed).make("4,5", "kill").within(4_000, |call| are_live(call, 4));
    });
}

#[test]
fn a_call_closes_though_a_thief_speaks_for_a_signer() {
    for_seeds(0..6, |seed| {
        let mut call = beside_a_thief(6, seed);
        call.step("do = 'network', delay_ms = 70").advance(3_000);
        call.restart("3-5", "intact").advance(100).within(6_000, |call| are_live(call, 6));
    });
}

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
