//! A member whose disk is full goes wherever its call goes, and reports no view as saved meanwhile.

use muster_lab::sim::Incident;
use muster_node::{Event, Peer, Phase, Refusal, Ticket, Trace};

use crate::{PROMISED_GAP, call_by_hand, churn_views, move_to_expel};

/// Fills the disk of peer 1, and makes it notice.
fn fill(call: &mut Incident) -> &mut Incident {
    churn_views(call.step("do = 'disk', who = '1', full = true"), 0, 1);
    call.advance(1_000).take_events();
    call
}

/// Requires that peer 1 is on the air among `all` for good, and that it reports a view only once it can save.
#[track_caller]
fn talks_on_unsaved(call: &mut Incident, all: &str) {
    call.becomes_call_of(all, 10_000).listen().advance(20_000);
    assert!(call.is_call_of(all) && call.longest_gap(all) <= PROMISED_GAP);
    assert_eq!(call.phase(1), Some(Phase::Live));
    let reports = |call: &mut Incident| {
        call.take_events().iter().any(|it| it.0 == 1 && matches!(it.1, Event::View(_)))
    };
    assert!(!reports(call) && call.status(1).unwrap().saved_view().is_none());
    call.step("do = 'disk', who = '1', full = false").within(2_000, reports);
    let own = call.advance(1_000).branch_ids(1);
    call.restart("1", "intact");
    assert_eq!(call.advance(100).branch_ids(1), own);
    call.becomes_call_of(all, 5_000);
}

fn regroup(call: &mut Incident, people: &[usize]) {
    for &person in people {
        call.advance(500).command(person, Peer::regroup).unwrap();
    }
}

#[test]
fn it_talks_on_after_a_recovery() {
    let mut call = call_by_hand(3);
    fill(&mut call).restart("0,2", "intact").advance(500).becomes_call_of("0-2", 4_500);
    talks_on_unsaved(&mut call, "0-2");
}

#[test]
fn it_talks_on_after_its_own_restart() {
    for restarted in ["1", "0-2"] {
        let mut call = call_by_hand(3);
        talks_on_unsaved(fill(&mut call).restart(restarted, "intact").advance(500), "0-2");
    }
}

#[test]
fn it_follows_a_regroup() {
    let mut call = call_by_hand(7);
    regroup(fill(&mut call).make("3-6", "kill").advance(3_000), &[0, 2, 1]);
    talks_on_unsaved(&mut call, "0-2");
}

/// A call of two that asks its people, and so lets nobody past a full disk by itself.
pub fn asking_pair() -> Incident {
    let mut call = Incident::by_hand(12);
    let ticket = call.start(0, true);
    call.join("1", &ticket).advance(500).vote("0", true).becomes_call_of("0,1", 1_000);
    call
}

#[test]
fn it_follows_the_regroup_of_its_only_partner() {
    let mut call = asking_pair();
    let ticket = call.invite(0);
    call.step("do = 'disk', who = '1', full = true").join("2", &ticket).advance(500);
    call.vote("0,1", true).advance(4_500);
    regroup(&mut call, &[0]);
    call.advance(2_500).vote("0", true).advance(500).take_events();
    regroup(&mut call, &[1]);
    talks_on_unsaved(&mut call, "0-2");
}

#[test]
fn it_moves_with_a_merge() {
    let mut call = call_by_hand(7);
    regroup(call.split(&["0-2", "3-6"]).advance(3_000), &[0, 1, 2]);
    call.becomes_call_of("0-2", 3_000).advance(16_000);
    talks_on_unsaved(fill(&mut call).heal(), "0-6");
}

#[test]
fn it_comes_back_from_a_crash_though_it_could_save_neither_of_two_successors() {
    let mut call = call_by_hand(3);
    fill(&mut call);
    for _ in 0..2 {
        call.restart("0,2", "intact").advance(500).becomes_call_of("0-2", 5_000).advance(20_000);
    }
    call.make("1", "kill").step("do = 'disk', who = '1', full = false").restart("1", "intact");
    call.advance(500).becomes_call_of("0-2", 10_000);
}

#[test]
fn it_does_not_come_back_to_an_earlier_call_once_it_has_hung_up() {
    let mut call = call_by_hand(3);
    fill(&mut call).restart("0,2", "intact").advance(20_000).command(1, Peer::leave).unwrap();
    call.within(3_000, |call| call.branch_ids(1).is_empty());
    assert_eq!(call.advance(1_000).restart("1", "intact").advance(100).branch_ids(1), []);
}

#[test]
fn it_follows_a_regrouper_who_is_still_alone() {
    let mut call = call_by_hand(4);
    regroup(fill(&mut call).make("2,3", "kill").advance(3_000), &[0, 1]);
    assert!(call.advance(20_000).is_call_of("0,1"));
}

/// The first of them would freeze that call, and each further Regroup would leave somebody else out.
#[test]
fn all_who_follow_a_lone_regrouper_together_are_seated_though_two_have_full_disks() {
    for (followers, all) in [(&[1, 2][..], "0-2"), (&[1, 2, 3], "0-3")] {
        let mut call = call_by_hand(9);
        fill(call.step("do = 'disk', who = '2', full = true")).make("4-8", "kill").advance(3_000);
        regroup(&mut call, &[0]);
        regroup(&mut call, followers);
        call.advance(20_000).becomes_call_of(all, 0);
    }
}

/// Its partner restarts while their call asks whether to merge.
#[test]
fn it_makes_no_quorum_for_a_move_that_nobody_has_asked_for() {
    let moves = |after_ms: &u64| {
        let mut call = call_by_hand(5);
        regroup(call.split(&["0,1", "2-4"]).advance(3_000), &[0, 1]);
        let own = call.becomes_call_of("0,1", 3_000).advance(16_000).branch_ids(1);
        // It finds its disk full only when it tries to save its partner's new seat.
        call.step("do = 'disk', who = '1', full = true").make("0", "kill").heal();
        call.advance(*after_ms).restart("0", "intact").take_traces();
        (0..3_000).any(|_| {
            let was_full = call.status(1).is_some_and(|it| it.branch_id == own[0] && !it.writable);
            let traces = call.advance(1).take_traces();
            was_full && traces.iter().any(|it| matches!(it, (1, Trace::Scouts(_))))
        })
    };
    assert_eq!(Vec::from_iter((300..1_000).step_by(100).filter(moves)), [0; 0]);
}

/// Its seat takes that call's quorum. Nothing may then happen unasked, so both must act again.
#[test]
fn the_regrouper_whom_it_has_frozen_is_told_and_a_second_regroup_will_do() {
    let mut call = call_by_hand(4);
    regroup(fill(&mut call).make("2,3", "kill").advance(3_000), &[0, 1]);
    call.advance(3_000);
    assert_eq!([0, 1].map(|it| call.phase(it)), [Some(Phase::CutOff); 2]);
    regroup(call.restart("2,3", "intact").advance(4_000), &[2, 3]);
    let theirs = call.advance(3_000).branch_ids(2)[0];
    assert_eq!([0, 1].map(|it| call.status(it).unwrap().regroup_offer), [Some(theirs); 2]);
    assert!(call.advance(10_000).is_call_of("0,1") && call.is_call_of("2,3"));
    regroup(&mut call, &[0, 1]);
    call.becomes_call_of("0-3", 3_000);
}

/// Requires that peer 0's call lives on without `returner`, who is told why, once, and not otherwise.
#[track_caller]
fn holds_back(call: &mut Incident, returner: usize) {
    call.advance(3_000).take_events();
    let events = call.advance(20_000).take_events();
    assert!(!events.iter().any(|it| matches!(it.1, Event::Refused(_))), "{events:?}");
    assert_eq!(call.status(returner).unwrap().refusal, Some(Refusal::FullDisk));
    assert_eq!(call.phase(0), Some(Phase::Live));
    assert!(!call.members(0).contains(&returner));
}

#[test]
fn two_that_return_do_not_freeze_a_call_of_two() {
    let mut call = call_by_hand(4);
    call.split(&["0,2,3", "1"]).advance(4_000).split(&["0,2", "1,3"]).advance(4_000);
    call.step("do = 'disk', who = '1,3', full = true").heal().advance(1_000);
    let waits = if call.members(0).contains(&1) { 3 } else { 1 };
    holds_back(&mut call, waits);
    let ticket = call.invite(0);
    call.join("4", &ticket)
        .within(3_000, |call| call.all_hear("0-4") && call.members(0).len() == 5);
}

#[test]
fn one_that_returns_to_a_call_of_one_waits_for_room_or_for_a_third() {
    for (is_freed, restarts) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut call = call_by_hand(3);
        call.split(&["0,2", "1"]).advance(4_000).command(2, Peer::leave).unwrap();
        call.advance(2_000).step("do = 'disk', who = '1', full = true").heal();
        if restarts {
            call.restart("1", "intact");
        }
        holds_back(&mut call, 1);
        if is_freed {
            call.step("do = 'disk', who = '1', full = false").becomes_call_of("0,1", 3_000);
        } else {
            let ticket = call.invite(0);
            call.join("3", &ticket)
                .within(3_000, |call| call.all_hear("0,1,3") && call.members(0).len() == 3);
        }
        assert_eq!(call.status(1).unwrap().refusal, None);
    }
}

#[test]
fn three_that_return_one_after_another_do_not_freeze_a_call_of_three() {
    for (seed, delay) in (1..=4).flat_map(|seed| [(seed, 1), (seed, 10)]) {
        let mut call =
            Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = {delay}"));
        let ticket = call.start(0, false);
        call.join("1-5", &ticket).becomes_call_of("0-5", 3_000);
        call.split(&["0-3", "4,5"]).advance(4_000).split(&["0-2", "3-5"]).advance(4_000);
        call.step("do = 'disk', who = '3-5', full = true, sync_ms = 30").heal().advance(8_000);
        assert_eq!(call.phase(0), Some(Phase::Live), "seed {seed}, {delay} ms");
    }
}

#[test]
fn one_that_returns_does_not_freeze_a_call_of_one_that_restarts() {
    let mut call = call_by_hand(3);
    call.split(&["0,2", "1"]).advance(4_000).command(2, Peer::leave).unwrap();
    call.advance(2_000).step("do = 'disk', who = '1', full = true").heal().advance(3_000);
    call.restart("0", "intact").advance(10_000);
    assert_eq!(call.phase(0), Some(Phase::Live), "it is frozen");
}

#[test]
fn returners_who_enter_in_one_view_do_not_freeze_a_call() {
    let mut call = call_by_hand(6);
    call.split(&["0-3", "4,5"]).advance(4_000).make("4,5", "kill").heal();
    call.step("do = 'disk', who = '3-5', full = true");
    churn_views(&mut call, 0, 1);
    call.step("do = 'disk', who = '0-2', sync_ms = 100").advance(1_000);
    call.command(0, Peer::cancel_tickets).unwrap();
    call.restart("4,5", "intact").advance(8_000);
    assert_eq!(call.phase(0), Some(Phase::Live), "it is frozen");
    assert_eq!(call.members(0).len(), 5);
}

/// Its writes neither fail nor end.
#[test]
fn one_that_returns_with_a_disk_that_hangs_does_not_stall_a_call_of_one() {
    let mut call = call_by_hand(3);
    call.split(&["0,2", "1"]).advance(4_000).command(2, Peer::leave).unwrap();
    call.advance(2_000).step("do = 'disk', who = '1', sync_ms = 600000").heal().advance(3_000);
    let ticket = call.invite(0);
    call.join("3", &ticket).advance(10_000);
    assert!(call.members(0).contains(&3), "the newcomer has no seat");
}

/// A call in which the disk of peer 2 has just begun a write that neither fails nor ends.
fn beside_a_disk_that_hangs(members: usize) -> Incident {
    let mut call = call_by_hand(members);
    churn_views(call.step("do = 'disk', who = '2', sync_ms = 600000"), 0, 1);
    call.take_events();
    call
}

fn says_writable(call: &mut Incident) -> Vec<(usize, bool)> {
    let said = |(peer, event)| match event {
        Event::Writable(writable) => Some((peer, writable)),
        _ => None,
    };
    call.take_events().into_iter().filter_map(said).collect()
}

#[test]
fn a_disk_that_hangs_counts_as_failed_after_15_s_and_until_its_write_ends() {
    let mut call = beside_a_disk_that_hangs(3);
    assert_eq!(says_writable(call.listen().advance(14_000)), []);
    assert_eq!(says_writable(call.advance(6_000)), [(2, false)]);
    assert!(call.is_call_of("0-2") && call.longest_gap("0-2") <= PROMISED_GAP);
    // The record's write ends 600 s after it began. The cancel's own, which waits behind it, ends one slow sync from now.
    call.step("do = 'disk', who = '2', sync_ms = 0");
    assert_eq!(says_writable(call.advance(579_000)), []);
    assert_eq!(says_writable(call.advance(2_000)), [(2, true)]);
    assert_eq!(says_writable(call.advance(20_000)), [(2, false), (2, true)]);
    churn_views(call.make("1", "kill"), 0, 1);
}

#[test]
fn a_sleep_in_the_middle_of_a_write_is_not_taken_for_a_disk_that_hangs() {
    let mut call = beside_a_disk_that_hangs(3);
    call.fall_silent().make("2", "pause").advance(20_000).make("2", "resume");
    assert_eq!(says_writable(call.advance(3_000)), []);
}

#[test]
fn two_who_restart_beside_a_disk_that_hangs_are_told_and_can_regroup() {
    let mut call = beside_a_disk_that_hangs(5);
    call.restart("3,4", "intact").within(21_000, |call| call.is_told(3) && call.is_told(4));
    call.talk_by_regrouping("0,1,3,4", 5_000);
}

#[test]
fn they_are_told_within_3_s_though_it_has_only_just_begun_to_hang() {
    let mut call = beside_a_disk_that_hangs(5);
    call.restart("3,4", "intact").advance(3_000);
    let refusals = [0, 1, 3, 4].map(|person| call.status(person).unwrap().refusal);
    assert_eq!(refusals, [Some(muster_node::Refusal::Stalled); 4]);
    call.command(3, Peer::regroup).unwrap();
    call.talk_by_regrouping("0,1,3,4", 5_000);
}

/// Peers 0 and 2 say yes to expelling peer 1, once that disk has hung for so long. Then peer 3 asks to join.
fn expulsion_that_needs_that_disk(hung_for: u64) -> Incident {
    let mut call = beside_a_disk_that_hangs(3);
    move_to_expel(call.advance(hung_for), 0, 1);
    let ticket = call.vote("2", true).advance(4_000).invite(0);
    call.join("3", &ticket).advance(20_000);
    call
}

#[test]
fn an_expulsion_waits_for_a_disk_that_has_hung_and_a_newcomer_gets_in() {
    assert!(expulsion_that_needs_that_disk(16_000).members(0).contains(&3));
}

#[test]
fn one_that_comes_before_the_hang_is_noticed_does_not_freeze_the_call() {
    assert!(expulsion_that_needs_that_disk(4_000).members(0).contains(&3));
}

/// A call of two, and peer 2, who has come to it with a full disk.
fn with_a_newcomer_whose_disk_is_full() -> (Incident, Ticket) {
    let mut call = call_by_hand(2);
    let ticket = call.invite(0);
    call.step("do = 'disk', who = '2,3', full = true").join("2", &ticket).advance(5_000);
    (call, ticket)
}

#[test]
fn two_newcomers_whose_disks_are_full_do_not_freeze_a_call_of_two() {
    let (mut call, ticket) = with_a_newcomer_whose_disk_is_full();
    call.join("3", &ticket).advance(4_000).join("4", &ticket).advance(12_000);
    assert!(call.members(0).contains(&4), "the newcomer has no seat");
}

#[test]
fn the_second_of_them_is_told_and_gets_in_once_it_has_room() {
    let (mut call, ticket) = with_a_newcomer_whose_disk_is_full();
    call.join("3", &ticket).advance(2_000);
    assert_eq!(call.status(3).unwrap().refusal, Some(muster_node::Refusal::FullDisk));
    call.step("do = 'disk', who = '3', full = false").becomes_call_of("0-3", 2_000);
}

#[test]
fn nor_do_many_who_come_at_once() {
    let mut call = call_by_hand(3);
    let ticket = call.invite(0);
    call.step("do = 'disk', who = '3-7', full = true").join("3-7", &ticket).advance(4_000);
    call.join("8", &ticket).within(1_000, |call| call.members(0).contains(&8));
}

#[test]
fn a_newcomer_whose_disk_is_full_is_not_heard_while_it_is_shown_as_joining() {
    let (mut call, _) = with_a_newcomer_whose_disk_is_full();
    let is_joining = call.phase(2) == Some(Phase::Joining);
    assert!(!(is_joining && call.hears(0, 2)), "it is heard");
}
