//! Homes that are copied, and how a restart is told from that.

use std::collections::{BTreeMap, BTreeSet};

use muster_lab::sim::Incident;
use muster_node::{Digest, Person, Phase, Random, Ticket, Trace};

/// A call of `members` who have cards, and as many tablets again that are not in use.
fn call_of(members: usize, seed: u64) -> (Incident, Ticket) {
    let network = format!("network = {{ delay_ms = {}, jitter_ms = 5 }}", 10 + seed % 3 * 20);
    let mut call = Incident::by_hand_with(2 * members, &format!("seed = {seed}\n{network}"));
    for member in 0..members {
        let name = || format!("P{member}").parse().unwrap();
        let person = Person { name: name(), callsign: name(), channels: Vec::new() };
        let card = call.authority().card(&person, 0);
        call.enrol(member, &card).enrol(members + member, &card);
    }
    let ticket = call.start(0, false);
    call.join(&format!("1-{}", members - 1), &ticket).advance(2_000 + 37 * (seed % 16));
    (call, ticket)
}

#[test]
fn a_split_call_of_two_with_a_copied_home_on_each_side_goes_on_on_neither() {
    let (mut call, ticket) = call_of(2, 0);
    call.split(&["0,3", "1,2"]).copy_home(0, 2).copy_home(1, 3).advance(10_000);
    for member in 0..2 {
        assert_eq!(
            (call.branch_ids(member), call.phase(member)),
            (vec![ticket.branch_id()], Some(Phase::CutOff))
        );
    }
}

#[test]
fn a_stranger_in_a_call_of_two_costs_one_regroup() {
    for seed in 0..24 {
        let (mut call, _) = call_of(2, seed);
        let [member, lost] = [[0, 1], [1, 0]][seed as usize % 2];
        let ticket = call.make(&lost.to_string(), "kill").invite(member);
        match seed / 2 % 2 {
            0 => call.copy_home(lost, 2 + lost),
            _ => call.join(&(2 + lost).to_string(), &ticket),
        };
        call.takes_one_regroup(member, 2 + lost);
    }
}

#[test]
fn a_stranger_signs_a_recovery_and_gets_its_seat_unasked_by_the_successors_vote() {
    for is_copy in [true, false] {
        let (mut call, _) = call_of(3, 0);
        // The issuer of this ticket will not be there to vouch for the successor.
        let ticket = call.invite(2);
        call.make("2", "kill").restart("0,1", "intact");
        if is_copy {
            call.copy_home(2, 5)
        } else {
            call.join("5", &ticket)
        };
        // For a moment the last words of peer 2 pass for those of its twin.
        call.within(3_000, |call| call.all_hear("0,1,5") && call.speaks(5));
        let (view, twin) = (call.status(5).unwrap().view.unwrap(), call.device(5));
        assert!(view.charter.ancestors.len() == 1 && view.seat(&twin).unwrap().since.0 > 1);
    }
}

/// With a stranger beside it, the call can close only if that member is still an owner.
#[test]
fn a_member_that_crashes_before_it_hears_of_its_new_seat_still_owns_it() {
    let (mut call, _) = call_of(3, 0);
    let before = call.view_number(0);
    call.step("do = 'disk', who = '1', sync_ms = 100").restart("1", "intact");
    call.within(1_000, |call| call.view_number(0) > before);
    call.make("1", "power_loss").advance(200).make("0,2", "kill");
    call.restart("0,1", "intact").copy_home(2, 5).within(3_000, |call| call.all_hear("0,1,5"));
}

#[test]
fn a_call_of_two_comes_back_unasked_whenever_a_second_crash_hits_its_recovery() {
    for (after, second) in (0..200).step_by(5).flat_map(|it| [(it, "0"), (it, "1"), (it, "0,1")]) {
        let (mut call, _) = call_of(2, 0);
        call.step("do = 'disk', who = '0,1', sync_ms = 25").restart("1", "intact").advance(after);
        call.make(second, "power_loss").restart(second, "intact").advance(4_000);
        assert!(call.all_hear("0,1"), "{second} crashed after {after} ms");
    }
}

/// Nobody regroups, so all views that are ever decided must lie on one line of recoveries. Gives how
/// many successors have decided any. The simulator itself sees to it that no number has two lists.
fn evening_with_twins(seed: u64) -> usize {
    let mut dice = Random::from_seed(Digest::of("twins", &seed).0);
    let members = [2, 3, 3, 3, 4, 5][dice.below(6)];
    let (mut call, mut ticket) = call_of(members, seed);
    call.fall_silent();
    for _ in 0..30 {
        let peer = dice.below(2 * members);
        let (name, twin) = (peer.to_string(), (peer + members) % (2 * members));
        let id = call.branch_ids(peer).first().copied();
        let issued = id.and_then(|id| call.operate(peer, |it, now| it.invite(now, id)).ok());
        ticket = issued.unwrap_or(ticket);
        match dice.below(12) {
            0 => _ = call.copy_home(peer % members, members + peer % members),
            1 => _ = call.join(&name, &ticket),
            2 => _ = id.map(|id| call.operate(peer, |it, now| it.leave(now, id))),
            3..=5 => _ = call.restart(&format!("{peer},{twin}"), "intact"),
            6 | 7 => _ = call.restart(&format!("0-{}", 2 * members - 1), "intact"),
            8 | 9 => {
                let swaps = Vec::from_iter((0..members).map(|_| dice.below(2)));
                let side = |side: usize| {
                    let tablets =
                        swaps.iter().enumerate().map(|(at, it)| at + (it ^ side) * members);
                    Vec::from_iter(tablets.map(|it| it.to_string())).join(",")
                };
                call.split(&[&side(0), &side(1)]);
            }
            _ => _ = call.heal(),
        }
        let longest = [50, 300, 1_000, 4_000][dice.below(4)];
        call.advance(dice.below(longest) as u64);
    }
    let (mut newest, mut went_on) = (BTreeMap::new(), BTreeSet::new());
    for (_, trace) in call.take_traces() {
        let Trace::Installed(view, _) = trace else { continue };
        let number = newest.entry(view.branch_id()).or_insert(view.number);
        *number = view.number.max(*number);
        let parent = view.charter.ancestors.first().filter(|_| view.number.0 > 1);
        went_on.extend(parent.map(|(parent, parting)| (*parent, parting.number, view.branch_id())));
    }
    for (parent, closed, _) in &went_on {
        let successors = went_on.iter().filter(|it| it.0 == *parent).count();
        assert!(successors == 1 && newest[parent] <= closed.next(), "two calls go on, seed {seed}");
    }
    went_on.len()
}

#[test]
fn amid_copies_spares_splits_and_blackouts_one_call_at_most_goes_on() {
    let seeds = std::env::var("MUSTER_EVENINGS").map_or(24, |it| it.parse().unwrap());
    let successors: usize = (0..seeds).map(evening_with_twins).sum();
    println!("{successors} successors have decided a view");
    assert!(successors > 0, "safe in vain");
}
