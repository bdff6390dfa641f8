//! Leaders that fail in awkward ways, and changes that could leave a list unable to vote.

use muster_lab::sim::Incident;
use muster_node::{Phase, Trace};

use crate::{TAKING_TURNS, UNNOTICED, churn_views, took_path};

#[test]
fn a_leader_that_is_heard_but_hears_nobody_is_replaced() {
    let mut call = Incident::with_members(5);
    call.step("do = 'split', sides = ['1-9', '0'], one_way = true").listen();
    call.step("do = 'join', who = '5', via = 1").within(2_000, |call| call.all_hear("1-5"));
    assert_ne!(call.leader(), Some(0));
    call.becomes_call_of("1-5", 3_000);
    assert!(call.longest_gap("1-4") <= UNNOTICED);
    call.heal().becomes_call_of("0-5", 1_000);
    call.finish();
}

#[test]
fn a_leader_whose_disk_is_stalled_or_full_is_replaced() {
    for trouble in ["sync_ms = 8000", "full = true"] {
        let mut call = Incident::with_members(5);
        call.step(&format!("do = 'disk', who = '0', {trouble}")).listen();
        call.make("5", "join").within(2_000, |call| call.all_hear("1-5"));
        call.within(2_000, |call| call.leader().is_some_and(|leader| leader != 0));
        call.make("6", "join").within(500, |call| call.all_hear("1-6"));
        assert!(call.longest_gap("1-4") <= UNNOTICED, "{trouble}");
        call.step("do = 'disk', who = '0', sync_ms = 0, full = false");
        call.becomes_call_of("0-6", 20_000);
        call.finish();
    }
}

#[test]
fn hanging_up_just_after_a_death_does_not_freeze_the_last_member() {
    for (dead, leaver, last) in [(2, 1, 0), (2, 0, 1), (0, 1, 2), (0, 2, 1)] {
        let mut call = Incident::with_members(3);
        call.make(&dead.to_string(), "kill").advance(15).make(&leaver.to_string(), "leave");
        call.within(3_000, |call| call.members(last) == [last] && call.status(leaver).is_none());
        assert_eq!(call.phase(last), Some(Phase::Live));
        call.make("3", "join").becomes_call_of(&format!("{last},3"), 1_000);
        call.finish();
    }
}

#[test]
fn two_of_four_carry_on_when_the_leader_dies_holding_a_leave() {
    // The leaver either never learns of the certificate, or is the only one that does.
    for leaver_is_told in [false, true] {
        let mut call = Incident::with_members(4);
        call.take_traces();
        call.make("3", "leave").within(500, |call| {
            call.take_traces().iter().any(|trace| matches!(trace, (1, Trace::VoteSaved(..))))
        });
        call.drop_datagrams(move |from, to, _| from == 0 && !(to == 3 && leaver_is_told));
        call.advance(50);
        assert_eq!((call.members(0), call.members(1)), (vec![0, 1, 2], vec![0, 1, 2, 3]));
        call.make("0", "kill").drop_nothing().listen().becomes_call_of("1,2", 4_000);
        assert!(call.status(3).is_none() && call.longest_gap("1,2") <= UNNOTICED);
        call.make("4", "join").becomes_call_of("1,2,4", 1_000);
        call.finish();
    }
}

#[test]
fn a_stalled_leader_gets_the_key_of_its_own_proposal_that_another_finished() {
    let mut call = Incident::with_members(5);
    let seat = |call: &mut Incident| call.status(0).unwrap().view.unwrap().seats[0].clone();
    let before = seat(&mut call);
    call.step("do = 'pause', who = 'leader', when = 'proposed'").make("5", "join");
    call.within(1_500, |call| call.all_hear("1-5"));
    assert!(took_path(&mut call, "adoption"));
    call.make("0", "resume").becomes_call_of("0-5", 500);
    assert_eq!(seat(&mut call), before, "it needed no new seat");
    call.finish();
}

#[test]
fn a_joiner_whose_first_welcome_lost_enters_by_the_winning_one() {
    let mut call = Incident::with_members(5);
    let next = call.view_number(0) + 1;
    call.take_traces();
    // The proposal reaches no voter. Its Welcome reaches the joiner.
    call.drop_datagrams(|from, to, _| from == 0 && to != 5);
    call.step("do = 'join', who = '5', via = 1").advance(150).make("0", "kill").drop_nothing();
    call.within(1_500, |call| call.all_hear("1-5"));

    let seats_joiner = |(_, trace)| match trace {
        Trace::Proposed(view) if view.number.0 >= next && view.seats.len() == 6 => {
            Some(view.hash())
        }
        _ => None,
    };
    let proposed: Vec<_> = call.take_traces().into_iter().filter_map(seats_joiner).collect();
    assert!(proposed.len() >= 2 && proposed[0] != proposed[1], "two rival Welcomes");
    assert_eq!(call.status(5).unwrap().view.unwrap().seats[5].since.0, next, "at the first try");
    call.becomes_call_of("1-5", 3_000);
    call.finish();
}

#[test]
fn a_listed_member_that_is_far_behind_catches_up_and_votes() {
    for behind in [3, 300] {
        // So quick a network makes all those views before the laggard is dropped.
        let mut call = Incident::with_members(3);
        call.step("do = 'network', delay_ms = 0").advance(2_000).split(&["0,1", "2"]);
        churn_views(&mut call, 0, behind);
        assert_eq!(call.view_number(0) - call.view_number(2), behind);
        assert_eq!(call.members(0), [0, 1, 2]);

        call.make("1", "kill").heal().make("3", "join").becomes_call_of("0,2,3", 4_000);
        call.finish();
    }
}

#[test]
fn most_of_a_large_call_can_hang_up_together() {
    for (leavers, rest) in [("16-39", "0-15"), ("0-23", "24-39")] {
        let mut call = Incident::with_settings(40, TAKING_TURNS);
        call.advance(100).make(leavers, "leave").talk(rest, true).becomes_call_of(rest, 1_500);
        assert_eq!(call.finish().timed.frozen_ms.count, 0);
    }
}

#[test]
fn a_call_of_two_takes_fifty_requests_at_once() {
    let mut call = Incident::with_settings(2, TAKING_TURNS);
    call.make("2-51", "join").within(1_500, |call| call.members(0).len() == 52);
    // Ending the run has every member talk until all have heard it.
    assert_eq!(call.finish().timed.join_ms.count, 50);
}

#[test]
fn newcomers_who_vanish_at_once_leave_no_ghosts_and_freeze_nothing() {
    for (members, all, joiners) in [(2, "0,1", "10"), (2, "0,1", "10-19"), (5, "0-4", "10-19")] {
        let mut call = Incident::with_members(members);
        let before = call.view_number(0);
        call.make(joiners, "join").advance(15).make(joiners, "kill").listen().advance(500);
        assert!(call.view_number(0) > before, "their knocks had arrived");
        call.advance(3_000).becomes_call_of(all, 3_000);
        assert!(call.longest_gap(all) <= UNNOTICED);
        call.make("9", "join").becomes_call_of(&format!("{all},9"), 1_000);
        call.finish();
    }
}

#[test]
fn a_first_phase_that_overlooked_a_restart_is_started_again_at_once() {
    // Every vote is needed. Two who have the key start together, and neither knows of all restarts.
    for seed in 0..12 {
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = 9\nnetwork.delay_ms = 70\n\
             call = [{{ name = 'call', members = '0-8' }}]"
        ));
        call.restart("0,1,6,8", "intact").advance(500).restart("0-2,4", "intact");
        call.within(1_800, |call| call.is_call_of("0-8"));
        call.finish();
    }
}

#[test]
fn a_leaver_that_restarts_is_let_go_though_it_has_links_to_only_a_few() {
    let mut call = Incident::with_members(12);
    call.split(&["0-10", "11"]).make("11", "leave").advance(50).make("11", "kill").heal();
    call.restart("11", "intact").within(1_000, |call| call.members(0).len() == 11);
    call.finish();
}

#[test]
fn a_takeover_that_needs_a_disk_of_four_seconds_is_left_to_finish() {
    let mut call = Incident::with_members(3);
    call.step("do = 'disk', who = '2', sync_ms = 4000").restart("0", "intact");
    call.within(13_000, |call| call.phase(0) == Some(Phase::Live));
    let began = |(_, trace): &&(usize, Trace)| matches!(trace, Trace::Rare("first phase"));
    assert!(call.take_traces().iter().filter(began).count() <= 2);
}

#[test]
fn a_promise_to_a_ballot_that_died_with_its_proposer_delays_nobody() {
    let mut call = Incident::with_members(2);
    // Peer 1 promises its own ballot, and that outlives it.
    call.make("0", "pause").advance(500).restart("1", "intact").advance(100);
    call.make("0", "resume").within(250, |call| call.phase(1) == Some(Phase::Live));
    call.becomes_call_of("0,1", 500);
    call.finish();
}

#[test]
fn a_view_that_was_chosen_is_recovered_from_its_votes_though_its_voters_restarted() {
    let mut call = Incident::with_members(5);
    call.split(&["0-3,5", "4"]).step("do = 'kill', who = 'leader', when = 'chosen'");
    call.make("5", "join").advance(100).restart("1,2", "intact").take_traces();
    // One sure vote of five is no quorum, so no ballot can be held. But the old votes were sure.
    call.within(1_500, |call| call.members(3).contains(&5));
    assert!(took_path(&mut call, "recount"));
    call.heal().restart("0", "intact").becomes_call_of("0-5", 2_000);
    call.finish();
}

#[test]
fn the_subject_of_a_half_voted_expulsion_lets_the_restarted_finish_it() {
    let mut call = Incident::with_members(3);
    call.step("do = 'kill', who = '0,1', when = 'proposed'").make("2", "expel").advance(1_000);
    // Every vote is needed, and only the subject still has the key.
    call.restart("0,1", "intact").becomes_call_of("0,1", 3_000);
}

#[test]
fn a_leader_whose_path_takes_only_short_packets_is_replaced() {
    // It gets no request for a seat. It does get a leave, and then nobody gets its proposal.
    for leave_first in [false, true] {
        let mut call = Incident::with_members(5);
        call.step("do = 'network', who = '0', mtu = 600").advance(100).listen();
        if leave_first {
            call.make("4", "leave").within(3_000, |call| !call.members(1).contains(&4));
        }
        call.make("5", "join").within(3_000, |call| call.all_hear("1-3,5"));
        call.make("6", "join").within(500, |call| call.all_hear("1-3,5,6"));
        let settled = call.advance(3_000).view_number(1);
        assert_eq!(call.advance(6_000).view_number(1), settled, "its successor is left in peace");
        assert!(call.longest_gap("1-3") <= UNNOTICED);
        call.step("do = 'network', who = '0', mtu = 1500");
        call.within(3_000, |call| call.all_hear("0-3,5,6"));
    }
}

#[test]
fn the_last_member_who_hangs_up_and_thinks_better_of_it_is_not_put_out_later() {
    let mut call = Incident::with_members(2);
    call.make("0,1", "leave").within(200, |call| call.members(0) == [0] || call.members(1) == [1]);
    let last = usize::from(call.members(1) == [1]);
    call.make(&last.to_string(), "join").within(500, |call| call.phase(last) == Some(Phase::Live));
    call.make("2,3", "join").within(500, |call| call.members(last).len() == 3);
    let seat = |call: &mut Incident| call.status(last).unwrap().view.unwrap().seats[0].clone();
    let before = seat(&mut call);
    // It hands over, with every wish that it holds.
    call.step(&format!("do = 'disk', who = '{last}', sync_ms = 700"));
    call.make("4", "join").advance(4_000);
    assert_eq!(seat(&mut call), before);
}

#[test]
fn a_leader_who_dies_as_it_announces_on_a_quiet_radio_holds_up_no_join_for_long() {
    for seed in 1..=3 {
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = 31\nnetwork = {{ delay_ms = 25, jitter_ms = 10 }}\n\
             media = {{ talk = 'turns', talkers = 0, arrivals = 'listen' }}\n\
             radio = [{{ name = 'camp', members = '0-30', kbit = 24000, packet_us = 200, multicast_kbit = 6000 }}]\n\
             call = [{{ name = 'call', members = '0-29' }}]\n\
             step = [{{ at_s = 2, do = 'kill', who = 'leader', when = 'announced' }}, {{ at_s = 2.1, do = 'join', who = 30 }}]\n\
             expect.at_most = {{ 'join_ms.max' = 900, 'drop_ms.max' = 2600 }}"
        ));
        call.advance(6_000);
        call.finish();
    }
}

/// A call of 30 that has formed on links of this delay.
fn quiet_thirty(delay_ms: u32) -> Incident {
    Incident::from_scenario(&format!(
        "peers = 30\nnetwork.delay_ms = {delay_ms}\n{TAKING_TURNS}\n\
         call = [{{ name = 'call', members = '0-29' }}]"
    ))
}

/// Six hang up each second, and each is off the list in two. The program waits only 2.7 s for that, and
/// were most to go unrecorded, the rest would be frozen.
fn hang_up_in_turn(call: &mut Incident, order: &[usize], stays: usize) {
    for turn in 0..order.len() + 12 {
        order.get(turn).inspect(|it| _ = call.make(&it.to_string(), "leave"));
        let members = call.advance(166).members(stays);
        let due = &order[..turn.saturating_sub(11)];
        assert!(due.iter().all(|it| !members.contains(it)), "a leave is overdue in {members:?}");
    }
}

#[test]
fn a_shift_that_hangs_up_in_order_has_each_leave_recorded_in_time() {
    hang_up_in_turn(quiet_thirty(100).advance(2_000), &Vec::from_iter(0..24), 29);
    let newest_first = Vec::from_iter([0].into_iter().chain((7..30).rev()));
    hang_up_in_turn(quiet_thirty(100).advance(2_000), &newest_first, 1);
}

#[test]
fn so_has_one_whose_links_have_just_become_slow() {
    muster_known::issue("Calls stay stuck or apart", "a leave is overdue", || {
        let mut call = quiet_thirty(10);
        call.step("do = 'network', delay_ms = 100").advance(5_000);
        hang_up_in_turn(&mut call, &Vec::from_iter(0..24), 29);
    });
}
