//! Another life of a member's device, such as a spare or an old tablet, holds nobody up.

use muster_lab::sim::Incident;
use muster_node::{Ending, Event, Peer, Person, Ticket};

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
    assert_eq!((call.view_number(0), call.branch_ids(3)), (view, Vec::new()));
    assert!(call.gap(4, 0) <= 500 && call.gap(0, 4) <= 500);
}

/// Whether one of five learns that it was expelled while away, with so many recoveries `before` and `after` that.
fn learns_of_its_expulsion(seed: u64, before: usize, after: usize) -> bool {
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
    events.iter().any(is_told) && call.branch_ids(away).is_empty()
}

#[test]
fn one_who_was_away_learns_of_an_expulsion_before_or_after_a_recovery() {
    for_seeds(0..8, |seed| {
        let (before, after) = [(0, 1), (0, 2), (1, 0), (2, 0)][seed as usize / 2 % 4];
        assert!(learns_of_its_expulsion(seed, before, after));
    });
}

#[test]
fn one_who_was_away_learns_of_an_expulsion_between_two_recoveries() {
    for_seeds(0..8, |seed| {
        let (before, after) = [(1, 1), (1, 2), (2, 1), (2, 2)][seed as usize / 2 % 4];
        assert!(learns_of_its_expulsion(seed, before, after), "it is not told");
    });
}

/// A call of two that has been closed once, and a ticket from before that.
fn closed_pair(seed: u64) -> (Incident, Ticket) {
    let (mut call, old) = crate::disks::call_of(2, seed);
    call.restart("1", "intact").advance(500).becomes_call_of("0,1", 3_000).advance(16_000);
    (call, old)
}

#[test]
fn one_who_hangs_up_in_a_frozen_call_and_gives_an_old_ticket_can_regroup() {
    let (mut call, old) = closed_pair(1);
    call.make("1", "kill").advance(3_000).command(0, Peer::leave).unwrap();
    call.advance(1_000).join("0", &old).advance(5_000);
    let mut shown = call.branch_ids(0).into_iter();
    let regroups = |id| call.operate(0, |peer, now| peer.regroup(now, id)).is_ok();
    assert!(shown.any(regroups), "the Regroup is refused");
}

#[test]
fn two_who_hang_up_apart_and_give_an_old_ticket_are_in_their_call_again() {
    for_seeds(0..8, |seed| {
        let (mut call, old) = closed_pair(seed);
        call.split(&["0", "1"]).advance(3_000);
        (0..2).for_each(|person| call.command(person, Peer::leave).unwrap());
        if seed % 2 == 1 {
            call.advance(500).restart("0,1", "intact");
        }
        call.advance(1_000).join("0,1", &old).advance(seed / 2 * 500);
        call.heal().advance(5_000).becomes_call_of("0,1", 5_000);
    });
}

/// Peer 2 can show peer 0 the way as far as a view of peer 0 alone, and is quicker than peer 1.
#[test]
fn one_who_hangs_up_on_an_old_disk_does_not_take_itself_for_the_last_member() {
    for_seeds(0..8, |seed| {
        let (mut call, _) = crate::disks::call_of(3, seed);
        call.make("0", "snapshot").split(&["0,2", "1"]).advance(4_000);
        call.command(2, Peer::leave).unwrap();
        call.within(1_000, |call| call.members(0) == [0]);
        call.advance(15).make("2", "kill").heal().becomes_call_of("0,1", 3_000).advance(500);
        call.drop_datagrams(|from, _, bytes| from == 1 && bytes.len() > 400);
        call.split(&["1", "2"]).restart("2", "intact").restart("0", "old");
        call.command(0, Peer::leave).unwrap();
        call.advance(1_500).drop_nothing().within(5_000, |call| call.members(1) == [1]);
    });
}

/// The quorum may not shrink for a stranger, and in a call of even size it would.
#[test]
fn a_call_closes_though_a_revoked_member_is_back_on_a_copy_of_its_disk() {
    for_seeds(0..8, |seed| {
        let lost = 2 + seed as usize % 4;
        let (all, rest) = (format!("0-{lost}"), format!("0-{}", lost - 1));
        let mut call = Incident::by_hand_with(lost + 1, &format!("seed = {seed}"));
        let ticket = call.issue_cards(&all, &[]).start(0, false);
        call.join(&format!("1-{lost}"), &ticket).becomes_call_of(&all, 3_000).advance(3_000);
        let card = call.operate(lost, |peer, _| peer.card().cloned()).unwrap();
        let notice = call.authority().revoke(card.credential());
        call.make(&all, "kill").restart(&rest, "intact");
        (0..lost).for_each(|it| call.operate(it, |peer, _| peer.take_notices([notice.clone()])));
        let overheard = |call: &mut Incident| {
            Vec::from_iter((0..lost).map(|speaker| call.last_played_if_any(lost, speaker)))
        };
        let before = overheard(call.restart(&lost.to_string(), "copied"));
        call.advance(500).becomes_call_of(&rest, 4_000);
        assert_eq!(overheard(call.advance(3_000)), before);
        assert!(call.is_call_of(&rest));
    });
}

#[test]
fn a_call_closes_though_two_copies_of_one_member_take_turns_to_be_heard() {
    for_seeds(0..6, |seed| {
        let mut call = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 100"));
        let ticket = call.issue_cards("0-4", &[]).start(0, false);
        call.join("1-4", &ticket).becomes_call_of("0-4", 5_000).advance(1_000);
        call.make("0-4", "kill").restart("0-3", "intact").restart("4", "copied").copy_home(4, 5);
        call.advance(500).within(4_000, |call| call.all_hear("0-3"));
    });
}

/// Whoever has signed a roll as having left can have no vote in any successor of that view.
#[test]
fn a_leader_who_has_signed_as_having_left_and_asks_again_founds_no_call_that_needs_its_vote() {
    for_seeds(0..6, |seed| {
        let (mut call, ticket) = crate::disks::call_of(2, seed);
        call.make("0,1", "kill").restart("0", "intact").command(0, Peer::leave).unwrap();
        let closed = call.make("1", "snapshot").restart("1", "intact").branch_ids(1);
        call.within(3_000, |call| call.branch_ids(1) != closed);
        call.drop_datagrams(|_, _, _| true).restart("0", "intact").restart("1", "old");
        call.advance(100).join("0", &ticket);
        call.advance(3_000).drop_nothing().becomes_call_of("0,1", 5_000);
    });
}

/// Peer 3 hung up just before, and is the only one who has kept its address.
#[test]
fn a_call_closes_though_its_members_meet_only_somebody_who_waits_for_a_seat() {
    for_seeds(0..6, |seed| {
        let (mut call, ticket) = crate::disks::call_of(4, seed);
        call.command(3, Peer::leave).unwrap();
        call.within(1_000, |call| call.members(0) == [0, 1, 2]);
        call.advance(15).make("0-2", "kill").join("3", &ticket).make("0-2", "move");
        call.restart("0-2", "intact").advance(500);
        call.within(6_000, |call| call.all_hear("0-2") && call.hears(3, 0));
    });
}

/// Peer 3 first tells the others of the address that the leader had before.
#[test]
fn and_though_the_leader_is_the_last_to_reach_that_one() {
    for_seeds(0..4, |seed| {
        let (mut call, ticket) = crate::disks::call_of(4, seed);
        call.command(3, Peer::leave).unwrap();
        call.within(1_000, |call| call.members(0) == [0, 1, 2]);
        call.advance(15).make("0-2", "kill").join("3", &ticket).make("0-2", "move");
        call.restart("1-2", "intact").advance(4_000).restart("0", "intact");
        call.within(6_000, |call| call.all_hear("0-2") && call.hears(3, 0));
    });
}

#[test]
fn nor_do_many_such_members_keep_the_one_who_can_found_it_waiting() {
    for_seeds(0..3, |seed| {
        let (mut call, ticket) = crate::disks::call_of(10, seed);
        let ticket =
            call.join("10,11", &ticket).becomes_call_of("0-11", 2_000).advance(1_000).invite(11);
        call.make("0-11", "kill").restart("1-11", "intact");
        (1..10).for_each(|person| call.command(person, Peer::leave).unwrap());
        let closed = call.restart("0", "intact").branch_ids(0);
        call.within(10_000, |call| call.branch_ids(0) != closed);
        call.drop_datagrams(|_, _, _| true).restart("1-11", "intact").restart("0", "empty");
        call.advance(100).join("0-9", &ticket);
        call.advance(3_000).drop_nothing().becomes_call_of("0-11", 8_000);
    });
}

#[test]
fn a_revoked_member_who_has_lost_its_disk_signs_and_gets_no_seat() {
    let mut call = Incident::by_hand(3);
    let ticket = call.issue_cards("0-2", &["MED"]).start(0, false);
    call.join("1,2", &ticket).becomes_call_of("0-2", 2_000);
    let card = call.advance(3_000).operate(2, |peer, _| peer.card().cloned()).unwrap();
    let notice = call.authority().revoke(card.credential());
    call.make("0-2", "kill").restart("0,1", "intact");
    (0..2).for_each(|it| call.operate(it, |peer, _| peer.take_notices([notice.clone()])));
    call.advance(1_000).restart("2", "empty").join("2", &ticket).becomes_call_of("0,1", 5_000);
    assert!(call.advance(3_000).are_apart("0,1", "2") && call.members(0) == [0, 1]);
}

/// Nobody can make a ticket after the blackout, so the newcomer asks with an older one.
#[test]
fn the_newcomer_of_an_unfinished_vote_signs_though_it_asks_with_a_cancelled_ticket() {
    let (mut call, cancelled) = crate::disks::call_of(2, 1);
    call.command(0, Peer::cancel_tickets).unwrap();
    let ticket = call.advance(2_000).invite(0);
    call.split(&["0,2", "1"]).join("2", &ticket).advance(200).make("0-2", "kill").heal();
    assert!(!call.restart("0-2", "intact").advance(3_000).is_call_of("0,1"), "no scene");
    call.join("2", &cancelled).becomes_call_of("0,1", 5_000);
    assert!(call.advance(3_000).are_apart("0,1", "2"));
}
