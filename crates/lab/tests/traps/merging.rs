//! What looking for a relative, and merging with it, must not give away.

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::{Event, Phase, Refusal, Trace};

use crate::{bars, call_by_hand, churn_views, move_to_expel};

fn regroup(call: &mut Incident, people: &[usize]) {
    for &person in people {
        call.advance(100).command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
}

/// With that ticket it could come back as a new device.
#[test]
fn a_merge_gives_no_ticket_to_somebody_whom_the_winner_bars() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3,4"]).advance(3_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", true).within(500, |call| bars(call, 0, 4));
    regroup(&mut call, &[3, 4]);
    call.becomes_call_of("3,4", 1_000).advance(1_000).heal();

    // Whoever learns a ticket's secret saves a voucher, which names the ticket.
    let fresh = call.status(0).unwrap().view.unwrap().tickets[0];
    for _ in 0..100 {
        assert!(!call.advance(50).has_on_disk(4, &fresh.0));
    }
    assert!(call.is_call_of("0-3") && call.has_on_disk(3, &fresh.0));
}

#[test]
fn one_forged_datagram_draws_one_knock_at_most_from_a_successor() {
    const BYSTANDER: usize = 9;
    let mut call = call_by_hand(2);
    call.make("0", "kill").advance(2_000);
    regroup(&mut call, &[1]);
    let drawn = Rc::new(Cell::new(0));
    let count = drawn.clone();
    call.advance(20_000).drop_datagrams(move |_, to, _| {
        count.set(count.get() + usize::from(to == BYSTANDER));
        false
    });
    call.inject(BYSTANDER, 1, &[0]).advance(60_000);
    assert!(drawn.get() <= 1, "{} knocks", drawn.get());
}

#[test]
fn calls_stay_apart_if_the_winners_people_spare_somebody_whom_the_other_bars() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3,4"]).advance(3_000);
    regroup(&mut call, &[3, 4]);
    call.becomes_call_of("3,4", 1_000);
    move_to_expel(&mut call, 3, 2);
    call.vote("4", true).within(500, |call| bars(call, 3, 2));

    let mut asked = false;
    call.heal();
    for _ in 0..200 {
        assert!(!call.advance(100).hears(2, 3) && !call.hears(2, 4));
        for person in 0..2 {
            for poll in call.status(person).unwrap().polls {
                asked = true;
                _ = call.command(person, |peer, now, id| peer.vote(now, id, poll.id, false));
            }
        }
    }
    assert!(asked && call.is_call_of("0-2") && call.is_call_of("3,4"));
    assert!(call.are_apart("0-2", "3,4"));
}

/// Peer 2 has seen the bar, and then follows into a successor that was founded without it.
#[test]
fn a_bar_from_one_relative_holds_in_another_in_a_call_by_ticket() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3,4"]).advance(3_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", true).within(500, |call| bars(call, 2, 4));
    regroup(&mut call, &[3, 4]);
    call.becomes_call_of("3,4", 1_000).advance(500).make("0,1", "kill");
    call.command(2, |peer, now, id| peer.leave(now, id)).unwrap();
    let ticket = call.advance(1_000).heal().invite(3);
    call.join("2", &ticket).within(3_000, |call| call.hears(2, 3));
    for _ in 0..30 {
        assert!(!call.press("2").advance(100).hears(4, 2));
    }
}

/// Peer 7 stalls, and so stays behind. Not to address a frame to peer 8 is not enough: it has the key
/// of the old call, and anybody can take a packet off the air.
#[test]
fn whoever_has_moved_to_a_call_with_a_bar_seals_nothing_under_a_key_of_the_barred() {
    let mut call = call_by_hand(9);
    call.split(&["0-4", "5-8"]).advance(3_000);
    move_to_expel(&mut call, 0, 8);
    call.vote("1-4", true).within(500, |call| bars(call, 0, 8));
    regroup(&mut call, &[5, 6, 7, 8]);
    call.becomes_call_of("5-8", 2_000).advance(1_000).make("7", "pause").heal();
    call.within(5_000, |call| bars(call, 5, 8) && call.hears(0, 5));

    let own = call.advance(200).status(5).unwrap().branch_id;
    for _ in 0..40 {
        assert_eq!(call.advance(50).speaks_under_view_keys(5), [own]);
        assert!(!call.hears(8, 5));
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn relatives_that_are_too_large_for_one_call_both_stay_whole() {
    let mut call = Incident::by_hand_with_seats(131, 128);
    let ticket = call.fall_silent().start(0, false);
    call.join("1,100", &ticket).within(1_000, |call| call.members(100).len() == 3);
    call.split(&["0-99", "100-130"]).advance(3_000);
    regroup(&mut call, &[100]);
    let tickets = [0, 100].map(|host| call.advance(100).invite(host));
    call.join("2-99", &tickets[0]).join("101-130", &tickets[1]).advance(5_000);
    let sizes = |call: &mut Incident| [0, 100, 130].map(|peer| call.members(peer).len());
    assert_eq!(sizes(&mut call), [100, 31, 31]);
    assert_eq!(sizes(call.heal().advance(30_000)), [100, 31, 31]);
}

/// Peer 2 has only just regrouped, so it goes back as the life that it was, and is seated again.
#[test]
fn a_mover_that_is_cut_off_on_its_way_back_keeps_its_vote_in_the_call_that_it_had_left() {
    let scouts = |(_, trace): &(_, Trace)| matches!(trace, Trace::Scouts(_));
    let fails = |healed_ms: &u64| {
        let mut call = call_by_hand(3);
        call.split(&["0,1", "2"]).advance(3_000);
        call.command(1, |peer, now, id| peer.leave(now, id)).unwrap();
        churn_views(call.advance(500), 0, 1);
        regroup(&mut call, &[2]);
        call.heal().within(2_000, |call| call.take_traces().iter().any(scouts));
        call.advance(*healed_ms).split(&["0", "2"]).advance(20_000).heal();
        !(0..200).any(|_| call.advance(100).is_call_of("0,2"))
    };
    assert_eq!(Vec::from_iter((0..100).step_by(5).filter(fails)), [0; 0]);
}

/// Peer 1's successor lists peer 0 as having left, and has no ticket in common with the one that it is in.
#[test]
fn a_successor_is_told_of_a_relative_of_strangers_and_merges_by_one_ticket() {
    let mut call = call_by_hand(3);
    call.split(&["0", "1", "2"]).advance(3_000);
    regroup(&mut call, &[1, 2]);
    // The recovery makes it the one that gives way.
    call.advance(5_000).restart("0", "empty").restart("1", "intact").advance(500);
    for (host, sides, leaver) in [(1, ["0,1", "2"], 0), (2, ["0,2", "1"], 2)] {
        let ticket = call.split(&sides).invite(host);
        call.join("0", &ticket).becomes_call_of(sides[0], 2_000).advance(1_000);
        call.command(leaver, |peer, now, id| peer.leave(now, id)).unwrap();
        call.within(2_000, |call| call.branch_ids(leaver).is_empty());
    }
    [0, 1].into_iter().for_each(|member| churn_views(&mut call, member, 1));
    let is_told = |it: &(_, Event)| matches!(it, (1, Event::Refused(Refusal::Apart)));
    call.advance(20_000).heal().within(6_000, |call| call.take_events().iter().any(is_told));
    assert!(call.advance(3_000).are_apart("0", "1"));
    let ticket = call.invite(0);
    // Peer 1 has cancelled the tickets since it saw peer 0 hang up.
    call.join("1", &ticket).within(3_000, |call| call.asked_about(1) == [0]);
    call.let_in(1, 0).becomes_call_of("0,1", 1_000);
}

/// Peers 1 and 2 are the original's only quorum, and peer 1 still has its seat there.
#[test]
fn a_call_that_needs_a_regroupers_vote_does_not_flap_after_the_heal() {
    let flaps = |&(delay_ms, healed_ms): &(u64, u64)| {
        let mut call = Incident::by_hand_with(4, &format!("network.delay_ms = {delay_ms}"));
        let ticket = call.start(0, false);
        call.join("1", &ticket).becomes_call_of("0,1", 2_000);
        call.join("2", &ticket).becomes_call_of("0-2", 2_000);
        call.split(&["0,2", "1,3"]).advance(500).make("0", "kill").advance(3_000);
        regroup(call.restart("0", "intact").advance(1_200), &[1]);
        let ticket = call.invite(1);
        call.join("3", &ticket).becomes_call_of("1,3", 2_000).advance(healed_ms).take_events();
        let events = call.heal().advance(8_000).take_events();
        let cuts =
            events.iter().filter(|it| matches!(it, (2, Event::Phase(Phase::CutOff)))).count();
        call.talk_by_regrouping("0-3", 5_000);
        cuts > 2
    };
    let cases =
        [10, 20, 40].into_iter().flat_map(|delay| [0, 400, 800, 1_200].map(|it| (delay, it)));
    assert_eq!(Vec::from_iter(cases.filter(flaps)), []);
}

/// The `away` are cut off from peers 0 and 1, who have a blackout and hand over to peers 5 and 6.
/// Those have never held a ticket that the others know.
fn hand_over_to_strangers(away: &[usize], regroups: bool) -> Incident {
    let mut call = call_by_hand(3);
    let first = away[0].to_string();
    let side = Vec::from_iter(away.iter().map(usize::to_string)).join(",");
    call.split(&["0,1,5,6", &side]).advance(4_000);
    if regroups {
        regroup(&mut call, &away[..1]);
        let ticket = call.becomes_call_of(&first, 1_000).invite(away[0]);
        away[1..].iter().for_each(|peer| _ = call.join(&peer.to_string(), &ticket));
    }
    let ticket = call.restart("0,1", "intact").becomes_call_of("0,1", 5_000).invite(0);
    call.join("5,6", &ticket).becomes_call_of("0,1,5,6", 2_000).advance(1_000);
    for leaver in [0, 1] {
        call.command(leaver, |peer, now, id| peer.leave(now, id)).unwrap();
        call.within(3_000, |call| call.branch_ids(leaver).is_empty());
    }
    call.advance(17_000);
    call
}

fn is_told_apart(call: &mut Incident, person: usize) -> bool {
    let mut events = call.take_events().into_iter();
    events.any(|(who, event)| who == person && matches!(event, Event::Refused(Refusal::Apart)))
}

#[test]
fn a_regrouper_is_told_that_strangers_carry_the_call_on() {
    let mut call = hand_over_to_strangers(&[2], true);
    call.heal().within(10_000, |call| is_told_apart(call, 2));
    let ticket = call.invite(5);
    call.join("2", &ticket).becomes_call_of("2,5,6", 3_000);
}

#[test]
fn somebody_who_is_cut_off_is_told_that_strangers_have_regrouped() {
    let mut call = hand_over_to_strangers(&[2], false);
    regroup(call.make("6", "kill").advance(3_000), &[5]);
    call.heal().within(10_000, |call| is_told_apart(call, 2));
    let ticket = call.invite(5);
    call.join("2", &ticket).becomes_call_of("2,5", 3_000);
}

#[test]
fn a_ticket_for_an_unknown_relative_leaves_one_call_which_a_restart_keeps() {
    for (away, all) in [(&[2][..], "2,5,6"), (&[2, 3], "2,3,5,6")] {
        let mut call = hand_over_to_strangers(away, true);
        let ticket = call.heal().invite(5);
        call.join("2", &ticket).advance(2_000);
        assert_eq!(call.branch_ids(2), [ticket.branch_id()]);
        call.becomes_call_of(all, 1_000).restart("2", "intact").advance(8_000);
        assert!(call.is_call_of(all));
    }
}

/// The winner parted from the original, and never knew the call that the ticket names.
#[test]
fn a_ticket_still_admits_after_its_call_has_regrouped_and_then_merged() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3,4"]).advance(3_000);
    regroup(&mut call, &[3, 4]);
    let ticket = call.becomes_call_of("3,4", 1_000).invite(3);
    regroup(call.make("4", "kill").advance(3_000), &[3]);
    call.heal().becomes_call_of("0-3", 5_000).advance(5_000);
    call.join("5", &ticket).becomes_call_of("0-3,5", 5_000);
}

/// Peer 5 knows only the loser, and the winner has cancelled its ticket.
#[test]
fn a_regroup_that_the_call_on_offer_turns_away_starts_a_call_and_asks_for_a_ticket() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3-5"]).advance(3_000);
    regroup(&mut call, &[3, 4]);
    let ticket = call.becomes_call_of("3,4", 1_000).invite(3);
    call.join("5", &ticket).becomes_call_of("3-5", 2_000).make("5", "kill");
    churn_views(&mut call, 0, 1);
    call.heal().becomes_call_of("0-4", 5_000).advance(17_000).restart("5", "intact");
    call.within(5_000, |call| call.status(5).is_some_and(|it| it.regroup_offer.is_some()));
    regroup(&mut call, &[5]);
    call.becomes_call_of("5", 1_000).within(3_000, |call| is_told_apart(call, 5));
    let ticket = call.invite(0);
    call.join("5", &ticket).becomes_call_of("0-5", 3_000);
}

#[test]
fn whoever_was_told_to_get_a_ticket_gets_in_with_one_whose_issuer_has_hung_up() {
    let mut call = hand_over_to_strangers(&[2], true);
    let ticket = call.invite(5);
    call.command(5, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(2_000).heal().within(10_000, |call| is_told_apart(call, 2));
    call.join("2", &ticket).becomes_call_of("2,6", 3_000);
    assert_eq!(call.advance(1_000).branch_ids(2), [ticket.branch_id()]);
}

#[test]
fn one_ticket_whose_issuer_has_hung_up_brings_along_all_who_were_told() {
    let mut call = hand_over_to_strangers(&[2, 3, 4], true);
    let ticket = call.invite(5);
    call.command(5, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(2_000).heal().within(10_000, |call| is_told_apart(call, 2));
    call.join("2", &ticket).becomes_call_of("2-4,6", 3_000);
}

/// The original gives way to nobody, so no merge would ever use the ticket.
#[test]
fn a_ticket_works_for_one_who_was_told_to_get_it_while_the_original_was_frozen() {
    let mut call = call_by_hand(3);
    call.split(&["0,1", "2,5,6"]).advance(4_000);
    regroup(&mut call, &[2]);
    churn_views(call.becomes_call_of("2", 1_000), 2, 1);
    let ticket = call.invite(2);
    call.join("5", &ticket).becomes_call_of("2,5", 2_000).advance(1_000);
    call.command(2, |peer, now, id| peer.leave(now, id)).unwrap();
    churn_views(&mut call, 0, 1);
    call.advance(17_000).split(&["0,5", "1"]).within(15_000, |call| is_told_apart(call, 0));
    call.split(&["0,1", "5"]).becomes_call_of("0,1", 3_000).advance(1_000);
    let ticket = call.heal().invite(5);
    call.join("0", &ticket).within(3_000, |call| call.members(5).contains(&0));
}

#[test]
fn all_of_a_large_frozen_call_are_offered_its_successor_and_the_offer_stands() {
    let mut call = Incident::by_hand(42);
    let ticket = call.fall_silent().start(0, false);
    call.join("1-41", &ticket)
        .within(20_000, |call| (0..42).all(|it| call.members(it).len() == 42));
    call.advance(1_000).make("0-41", "kill").split(&["40", "0-39,41"]).advance(1_000);
    call.restart("0-41", "intact").advance(5_000);
    regroup(&mut call, &[40]);
    call.advance(1_000).heal().advance(5_000);
    let mut lacking = || {
        call.advance(500);
        (0..40).filter(|it| call.status(*it).is_none_or(|it| it.regroup_offer.is_none())).count()
    };
    let most = (0..20).map(|_| lacking()).max();
    assert!(most == Some(0), "{most:?} have no offer");
}

#[test]
fn a_regroup_starts_a_call_if_the_one_on_offer_has_expelled_the_person_unseen() {
    let mut call = call_by_hand(5);
    call.make("4", "kill").advance(500);
    move_to_expel(&mut call, 0, 4);
    call.vote("1-3", true).within(3_000, |call| bars(call, 0, 4));
    call.make("2,3", "kill").advance(3_000);
    regroup(&mut call, &[0, 1]);
    call.becomes_call_of("0,1", 2_000).advance(17_000).restart("4", "intact");
    call.within(5_000, |call| call.status(4).is_some_and(|it| it.regroup_offer.is_some()));
    regroup(&mut call, &[4]);
    call.becomes_call_of("4", 1_000);
    assert!(call.advance(3_000).are_apart("0,1", "4"));
}

#[test]
fn a_newcomer_who_is_seated_just_before_a_merge_goes_along() {
    let is_left_behind = |after: &u64| {
        let mut call = call_by_hand(3);
        regroup(call.split(&["0,1", "2,3"]).advance(4_000), &[2]);
        let ticket = call.advance(1_000).invite(2);
        call.heal().advance(*after).join("3", &ticket).advance(30);
        call.split(&["0-2", "3"]).advance(400).heal();
        !call.advance(8_000).is_call_of("0-3")
    };
    let behind = Vec::from_iter((0..600).step_by(100).filter(is_left_behind));
    assert!(behind.is_empty(), "left behind after {behind:?} ms");
}

#[test]
fn whoever_regroups_just_before_a_heal_is_told_of_the_views_that_it_missed() {
    let mut call = call_by_hand(4);
    call.split(&["0-2,4", "3"]).becomes_call_of("0-2", 10_000);
    let ticket = call.invite(0);
    call.join("4", &ticket).becomes_call_of("0-2,4", 2_000);
    regroup(&mut call, &[3]);
    call.becomes_call_of("3", 1_000).take_events();
    call.heal().becomes_call_of("0-4", 5_000).advance(1_000);
    let newest = call.status(3).unwrap().view.unwrap().hash();
    let is_told = |it: &(usize, Event)| matches!(it, (3, Event::Committed(passage)) if passage.view.hash() == newest);
    assert!(call.take_events().iter().any(is_told));
}

#[test]
fn a_member_who_is_killed_in_mid_merge_goes_along_unasked() {
    let stays_behind = |&(killed_ms, dead_ms): &(u64, u64)| {
        let mut call = call_by_hand(7);
        regroup(call.split(&["0-3", "4-6"]).advance(3_000), &[4, 5, 6]);
        call.becomes_call_of("4-6", 1_000).advance(4_000).heal();
        call.advance(killed_ms).make("6", "kill").advance(dead_ms).restart("6", "intact");
        !(0..30).any(|_| call.advance(100).is_call_of("0-6"))
    };
    let cases = [0, 60, 120, 200].into_iter().flat_map(|at| [(at, 500), (at, 17_000)]);
    assert_eq!(Vec::from_iter(cases.filter(stays_behind)), []);
}

#[test]
fn a_regroup_towards_a_call_that_has_just_merged_away_goes_straight_to_the_winner() {
    for (first, second) in [(0, 1), (1, 0)] {
        let mut call = call_by_hand(7);
        call.make("3-6", "kill")
            .split(&[&format!("{first},2"), &second.to_string()])
            .advance(3_000);
        regroup(&mut call, &[first, second]);
        call.advance(500).split(&["0,1", "2"]).becomes_call_of("0,1", 3_000);
        call.heal().command(2, |peer, now, id| peer.regroup(now, id)).unwrap();
        call.becomes_call_of("0-2", 1_000);
    }
}

/// The mover's trail of recoveries does not go along into the winner.
#[test]
fn whoever_has_missed_a_recovery_and_then_a_merge_follows_unasked() {
    let mut call = call_by_hand(8);
    call.make("6,7", "kill").split(&["0,1", "2-5"]).advance(4_000);
    regroup(&mut call, &[0, 1, 2, 3, 4, 5]);
    call.becomes_call_of("2-5", 5_000).advance(4_000).make("5", "kill");
    call.becomes_call_of("2-4", 5_000).restart("2-4", "intact").advance(7_000);
    call.heal().becomes_call_of("0-4", 20_000).advance(20_000).restart("5", "intact");
    let is_back = call.advance(10_000).is_call_of("0-5");
    muster_known::issue("A returner can be told that a live call is cut off", "it is out", || {
        assert!(is_back, "it is out");
    });
}
