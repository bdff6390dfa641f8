//! Long splits in which the majority is replaced again and again, so that only the chain can merge them.
//!
//! `MUSTER_TURNOVERS` makes them longer. 12,600 is an hour of seven changes a second: more than is kept.

use muster_lab::sim::Incident;
use muster_node::Opening::WithCompany;
use muster_node::{Event, Phase, Refusal};

use crate::{UNNOTICED, bars, call_by_hand, churn_views, move_to_expel, took_path};

/// Peers 7 and 8 are cut off, after peer 9 was expelled. Meanwhile the others but the first `stayers`
/// take turns to leave and join as newcomers. Gives them all, most senior first.
fn long_apart(stayers: usize, turnovers: usize) -> (Incident, Vec<usize>) {
    let mut call = call_by_hand(10);
    move_to_expel(&mut call, 0, 9);
    call.vote("1-5", true).within(500, |call| bars(call, 7, 9) && bars(call, 8, 9));
    call.talk("0-9", false).split(&["0-6", "7,8"]).advance(3_000);
    let mut members = call.members(0);
    let turnovers = std::env::var("MUSTER_TURNOVERS").map_or(turnovers, |it| it.parse().unwrap());
    for _ in 0..turnovers {
        let senior = members[stayers];
        call.command(senior, |peer, now, id| peer.leave(now, id)).unwrap();
        call.within(2_000, |call| call.branch_ids(senior).is_empty());
        let ticket = call.invite(members[stayers + 1]);
        call.join(&senior.to_string(), &ticket).within(2_000, |call| call.view_number(senior) > 0);
        members[stayers..].rotate_left(1);
        call.advance(150).take_traces();
        call.take_events();
    }
    call.advance(5_000);
    assert_eq!(call.phase(7), Some(Phase::CutOff));
    call.talk("0-8", true).advance(100).listen();
    (call, members)
}

fn list(peers: &[usize]) -> String {
    Vec::from_iter(peers.iter().map(usize::to_string)).join(",")
}

fn merges(stayers: usize) {
    let (mut call, _) = long_apart(stayers, 30);
    let took = call.heal().within(30_000, |call| call.is_call_of("0-8"));
    println!(
        "merged in {took:?}, at view {}, gap {} ms",
        call.view_number(7),
        call.longest_gap("7,8")
    );
    assert!(took.as_secs() < 3 && call.longest_gap("7,8") <= UNNOTICED);
    assert!(took_path(&mut call, "jump"));
}

/// The log reads who came and went from the steps.
#[test]
fn whoever_misses_some_views_is_sent_the_step_of_each_that_seats_it() {
    for (members, away, millis) in [(9, 1, 300), (9, 1, 4_000), (9, 2, 4_000), (24, 6, 4_000)] {
        let (mut call, first) = (call_by_hand(members), members - away);
        let all = format!("0-{}", members - 1);
        call.split(&[&format!("0-{}", first - 1), &format!("{first}-{}", members - 1)]);
        let left_at = call.view_number(first);
        churn_views(&mut call, 0, 3);
        assert_eq!(call.members(0).len(), members);
        call.advance(millis).take_events();
        let events = call.heal().becomes_call_of(&all, 5_000).take_events();
        for peer in first..members {
            let steps = events.iter().filter_map(|(at, event)| match event {
                Event::Committed(it) if *at == peer => Some(it.previous()?.number.0 - left_at),
                _ => None,
            });
            assert_eq!(
                Vec::from_iter(steps.take(3)),
                [0, 1, 2],
                "{away} of {members}, for {millis} ms"
            );
        }
    }
}

#[test]
fn a_split_merges_by_the_chain_of_one_who_stayed() {
    merges(1);
}

#[test]
fn a_split_merges_though_everybody_who_saw_it_begin_has_forgotten_the_call() {
    merges(0);
}

#[test]
fn in_a_small_call_the_recent_chain_outlives_its_three_keepers() {
    let (mut call, members) = long_apart(0, 30);
    let (keepers, rest) = (list(&members[..3]), list(&members[3..]));
    call.make(&keepers, "kill").becomes_call_of(&rest, 4_000).heal();
    call.becomes_call_of(&format!("7,8,{rest}"), 3_000);
}

#[test]
fn with_every_keeper_gone_a_minority_talks_on_and_reaches_nobody_else_until_its_people_act() {
    let (mut call, members) = long_apart(0, 100);
    let (keepers, rest) = (list(&members[..3]), list(&members[3..]));
    let before = call.view_number(7);
    call.make(&keepers, "kill").becomes_call_of(&rest, 4_000).heal();
    let is_told = |call: &mut Incident| call.status(7).unwrap().refusal == Some(Refusal::Unproven);
    call.within(10_000, is_told);
    call.advance(20_000).becomes_call_of(&rest, 1_000);
    assert!(is_told(&mut call) && call.view_number(7) == before && call.are_apart("7,8", &rest));
    assert!(call.longest_gap("7,8") <= UNNOTICED);

    call.press("7");
    call.becomes_call_of(&format!("7,{rest}"), 2_000);
    assert!(bars(&mut call, 7, 9) && call.view_number(8) == before);

    let ticket = call.invite(members[3]);
    call.join("8", &ticket).becomes_call_of(&format!("7,8,{rest}"), 1_000);
    assert!(bars(&mut call, 8, 9));
}

#[test]
fn with_every_keeper_gone_a_successor_asks_for_one_ticket_and_then_merges() {
    let (mut call, members) = long_apart(0, 100);
    for person in [7, 8] {
        call.advance(100).command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
    let (keepers, rest) = (list(&members[..3]), list(&members[3..]));
    call.make(&keepers, "kill").becomes_call_of(&rest, 4_000).advance(20_000).heal();
    let is_told = |(peer, event): &(usize, Event)| {
        matches!((peer, event), (7, Event::Refused(Refusal::Apart)))
    };
    call.within(15_000, |call| call.take_events().iter().any(is_told));
    assert!(call.advance(5_000).is_call_of("7,8") && call.are_apart("7,8", &rest));

    let ticket = call.invite(members[3]);
    call.join("7", &ticket).becomes_call_of(&format!("7,8,{rest}"), 5_000);
}

#[test]
fn a_successor_merges_by_the_chain_from_where_it_parted() {
    let (mut call, _) = long_apart(0, 30);
    for person in [7, 8] {
        call.advance(100).command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
    call.advance(20_000).heal().becomes_call_of("0-8", 3_000);
}

/// The second blackout leaves the first call's chain in no memory, and its own file is gone.
#[test]
fn a_minority_follows_two_recoveries_though_the_majority_was_replaced_before_them() {
    let (mut call, _) = long_apart(0, 100);
    for _ in 0..2 {
        call.restart("0-6", "intact").becomes_call_of("0-6", 2_000).advance(20_000);
    }
    call.heal().becomes_call_of("0-8", 5_000);
}

#[test]
fn the_trail_of_a_recovery_outlives_its_signers() {
    let mut call = call_by_hand(4);
    churn_views(call.split(&["0-2,4-6", "3"]).advance(3_000), 0, 20);
    call.advance(200).restart("0-2", "intact").becomes_call_of("0-2", 2_000);
    let ticket = call.advance(500).invite(0);
    call.join("4-6", &ticket).becomes_call_of("0-2,4-6", 2_000);
    for signer in 0..3 {
        call.advance(3_000).command(signer, |peer, now, id| peer.leave(now, id)).unwrap();
    }
    call.becomes_call_of("4-6", 2_000).advance(3_000).heal().becomes_call_of("3-6", 10_000);
}

fn is_unproven(call: &mut Incident, peer: usize) -> bool {
    call.status(peer).unwrap().refusal == Some(Refusal::Unproven)
}

/// Peer 1 has forgotten the call and joined again, and its recovery needs peer 0, whose disk is old.
#[test]
fn a_regroup_brings_together_a_frozen_call_and_a_member_for_whom_it_has_no_chain() {
    let mut call = call_by_hand(2);
    call.advance(500)
        .make("0", "snapshot")
        .command(1, |peer, now, id| peer.leave(now, id))
        .unwrap();
    churn_views(call.advance(1_000), 0, 3);
    let ticket = call.invite(0);
    call.join("1", &ticket).within(500, |call| call.view_number(1) > 0);
    call.restart("0", "old").restart("1", "intact").within(5_000, |call| is_unproven(call, 0));
    call.command(0, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.within(3_000, |call| call.status(1).unwrap().regroup_offer.is_some());
    call.press("1").becomes_call_of("0,1", 1_000);
}

#[test]
fn the_last_keepers_hand_on_the_chain_though_they_all_hang_up_at_once() {
    let mut call = call_by_hand(4);
    call.split(&["0-2,4-7", "3"]).becomes_call_of("0-2", 4_000);
    // With new seat keys they can no longer speak for the view that peer 3 has.
    for keeper in ["0", "1", "2"] {
        call.restart(keeper, "intact").becomes_call_of("0-2", 3_000);
    }
    churn_views(&mut call, 0, 1_000);
    let ticket = call.advance(500).invite(0);
    call.join("4-7", &ticket).becomes_call_of("0-2,4-7", 3_000).advance(3_000);
    for keeper in 0..3 {
        call.command(keeper, |peer, now, id| peer.leave(now, id)).unwrap();
    }
    call.within(500, |call| call.members(4) == [4, 5, 6, 7]);
    call.within(5_000, |call| (0..3).all(|keeper| call.branch_ids(keeper).is_empty()));
    call.heal().becomes_call_of("3-7", 3_000);
}

/// The three who saw the split begin die together, and the rest were handed only the last pages.
#[test]
fn on_a_channel_one_regroup_brings_back_somebody_for_whom_nobody_has_a_chain() {
    for apart in ["0", "0,1"] {
        let mut site = Incident::by_hand(9);
        site.issue_cards("0-8", &["OPS"]).show_lan("0-8", 0);
        let (first, all) = (format!("{apart},2-4"), format!("{apart},5-8"));
        site.join_channel(&first, "OPS", WithCompany).becomes_call_of(&first, 5_000);
        site.split(&[apart, "2-8"]).becomes_call_of("2-4", 5_000);
        for keeper in ["2", "3", "4"] {
            site.restart(keeper, "intact").becomes_call_of("2-4", 3_000);
        }
        churn_views(&mut site, 2, 400);
        site.join_channel("5-8", "OPS", WithCompany).becomes_call_of("2-8", 5_000);
        site.make("2-4", "kill").becomes_call_of("5-8", 4_000);
        site.heal().within(3_000, |site| is_unproven(site, 0));
        site.advance(1_000).command(0, |peer, now, id| peer.regroup(now, id)).unwrap();
        if apart != "0" {
            site.advance(200).command(1, |peer, now, id| peer.regroup(now, id)).unwrap();
        }
        site.becomes_call_of(&all, 3_000);
    }
}

/// Peers 3 and 4 are cut off. For each `t` in `plan` the most senior of the other three is replaced,
/// and for each `c` they restart and close. Gives the last three.
fn apart_through(call: &mut Incident, plan: &str) -> String {
    call.split(&["0-2,5-14", "3,4"]).becomes_call_of("0-2", 4_000);
    let (mut members, mut spare) = (vec![0, 1, 2], 5..);
    for step in plan.chars() {
        if step == 't' {
            let (ticket, newcomer) = (call.invite(members[2]), spare.next().unwrap());
            members.push(newcomer);
            call.join(&newcomer.to_string(), &ticket).becomes_call_of(&list(&members), 2_000);
            let senior = members.remove(0);
            call.advance(2_000).command(senior, |peer, now, id| peer.leave(now, id)).unwrap();
        } else {
            call.restart(&list(&members), "intact");
        }
        call.becomes_call_of(&list(&members), 3_000).advance(2_000);
    }
    list(&members)
}

#[test]
fn a_minority_follows_a_recovery_though_the_majority_was_replaced_before_and_after_it() {
    for plan in ["tttcttt", "ttcttt", "tcttt", "tttctttcttt"] {
        let mut call = call_by_hand(5);
        let rest = apart_through(&mut call, plan);
        call.heal().becomes_call_of(&format!("3,4,{rest}"), 10_000);
    }
}

#[test]
fn a_trail_that_is_longer_than_a_stretch_outlives_its_signers() {
    let mut call = call_by_hand(5);
    call.split(&["0-2,5-14", "3,4"]).becomes_call_of("0-2", 4_000);
    churn_views(&mut call, 0, 400);
    let rest = apart_through(&mut call, "cttt");
    call.heal().becomes_call_of(&format!("3,4,{rest}"), 15_000);
}

/// The steps since the split are more than a trail holds, and the earlier ones went with the signers.
#[test]
fn a_minority_whom_no_trail_reaches_is_told_to_get_a_ticket() {
    let mut call = call_by_hand(5);
    call.split(&["0-2,5-14", "3,4"]).becomes_call_of("0-2", 4_000);
    churn_views(&mut call, 0, 400);
    apart_through(&mut call, "c");
    // The newcomers are too junior to have been handed those, and the signers die together.
    let (ticket, rest) = (call.invite(0), "5-8");
    call.join(rest, &ticket).becomes_call_of("0-2,5-8", 3_000).advance(2_000);
    call.make("0-2", "kill").becomes_call_of(rest, 5_000);
    let mut untold = vec![3, 4];
    call.heal().within(15_000, |call| {
        for (peer, event) in call.take_events() {
            untold.retain(|it| *it != peer || !matches!(event, Event::Refused(Refusal::Apart)));
        }
        untold.is_empty()
    });
    let ticket = call.invite(7);
    call.join("3,4", &ticket).becomes_call_of(&format!("3,4,{rest}"), 5_000);
}

/// Whether `peer` has been told of the step after each of these views.
fn has_every_step(events: &[(usize, Event)], peer: usize, mut views: std::ops::Range<u32>) -> bool {
    let passages = events.iter().filter(|it| it.0 == peer).flat_map(|(_, event)| match event {
        Event::Committed(passage) => std::slice::from_ref(passage),
        Event::FilledIn(passages) => passages,
        _ => &[],
    });
    let told = Vec::from_iter(passages.filter_map(|it| Some(it.previous()?.number.0)));
    views.all(|number| told.contains(&number))
}

/// Nine of twenty have missed sixty views, of which this is the first.
fn healed_by_a_jump(settings: &str) -> (Incident, u32) {
    let mut call = Incident::with_settings(20, &format!("{settings}\n{}", crate::TAKING_TURNS));
    let first = call.view_number(19);
    call.split(&["0-10", "11-19"]).within(5_000, |call| call.members(0).len() == 11);
    churn_views(&mut call, 0, 60);
    call.heal().within(5_000, |call| (11..20).all(|it| call.view_number(it) > first + 60));
    assert!(took_path(&mut call, "jump"));
    (call, first)
}

#[test]
fn one_of_many_who_hangs_up_straight_after_a_jump_has_every_step() {
    assert!(leaver_has_every_step(""), "steps are missing");
}

#[test]
fn and_so_does_one_on_a_shared_radio() {
    let radio = "radio = [{ name = 'camp', members = '0-19', kbit = 6000, multicast_kbit = 2000 }]";
    let has_them = leaver_has_every_step(radio);
    muster_known::issue("One log can be partial", "steps are missing", || {
        assert!(has_them, "steps are missing")
    });
}

fn leaver_has_every_step(settings: &str) -> bool {
    let (mut call, first) = healed_by_a_jump(settings);
    let last = call.view_number(19);
    has_every_step(&call.make("19", "leave").advance(10_000).take_events(), 19, first..last)
}

#[test]
fn a_side_that_has_jumped_fetches_the_steps_afterwards_and_nobody_hears_a_gap() {
    let radio = "radio = [{ name = 'camp', members = '0-19', kbit = 6000, multicast_kbit = 2000 }]";
    for settings in ["network.uplink_kbit = 1000", radio] {
        let (mut call, first) = healed_by_a_jump(settings);
        call.talk("1-19", false).talk("0", true).advance(1_500).listen().advance(100_000);
        let gaps = Vec::from_iter((1..20).map(|listener| call.gap(listener, 0)));
        assert!(gaps.iter().all(|it| *it <= 2 * UNNOTICED), "{gaps:?} ms with {settings}");
        let events = call.take_events();
        let lacking =
            (11..20).filter(|it| !has_every_step(&events, *it, first..call.view_number(*it)));
        assert_eq!(Vec::from_iter(lacking), [0; 0], "{settings}");
    }
}

#[test]
fn so_does_one_that_restarts_before_it_has_them() {
    let (mut call, _) = long_apart(1, 30);
    let first = call.view_number(7);
    call.heal().becomes_call_of("0-8", 5_000).advance(300);
    call.make("7", "kill").advance(100).restart("7", "intact").advance(15_000);
    let events = call.take_events();
    assert!(has_every_step(&events, 7, first..call.view_number(7)));
}
