//! At a merge, a majority's bar holds for both sides, and that of a few for neither.

use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Incident, Options, Sim};
use muster_node::{Ending, Event, Peer, Phase, Refusal};

use super::polls;
use crate::seeds::for_seeds;
use crate::{call_of, gather, move_to_expel};

fn bars(call: &mut Incident, member: usize, subject: usize) -> bool {
    let subject = call.device(subject);
    call.status(member).unwrap().view.unwrap().barred.contains(&subject)
}

/// Of a call of `members`, the `few` regroup, and the `rest` go on. A blackout has made each a successor.
fn parted(members: usize, rest: &str, few: &[usize]) -> Incident {
    let mut call = call_of(members, 10);
    call.advance(1_000).restart(&format!("0-{}", members - 1), "intact").advance(5_000);
    call.split(&[rest, &format!("{}-9", few[0])]).advance(6_000);
    for peer in few {
        call.command(*peer, Peer::regroup).unwrap();
        call.advance(1_000);
    }
    call
}

/// Gives `people` two blackouts, after which their call gives way to a regroup of the same parent.
pub(super) fn rank_last<'a>(call: &'a mut Incident, people: &str) -> &'a mut Incident {
    (0..2).for_each(|_| _ = call.restart(people, "intact").advance(5_000));
    call
}

#[test]
fn one_person_expels_nobody_from_a_call_of_three() {
    for yes in [false, true] {
        let mut call = parted(3, "0,1", &[2]);
        move_to_expel(&mut call, 2, 1);
        assert!(!bars(rank_last(&mut call, "0,1").heal().advance(20_000), 0, 1), "it is expelled");
        call.vote("0", yes).becomes_call_of(if yes { "0,2" } else { "0-2" }, 5_000);
    }
}

#[test]
fn nor_somebody_who_is_switched_off() {
    let mut call = parted(5, "0-3", &[4]);
    move_to_expel(call.make("3", "kill").advance(4_000), 4, 3);
    assert!(!bars(rank_last(&mut call, "0-2").heal().advance(20_000), 0, 3), "it is expelled");
    call.restart("3", "intact").within(10_000, |call| call.members(0).len() == 5);
    call.advance(3_000).vote("0,1", false).becomes_call_of("0-4", 5_000);
}

#[test]
fn nor_by_inviting_a_crowd_afterwards() {
    let mut call = parted(4, "0-2", &[3]);
    move_to_expel(&mut call, 3, 2);
    let ticket = call.advance(1_000).invite(3);
    call.join("4-8", &ticket).becomes_call_of("3-8", 5_000);
    assert!(!bars(rank_last(&mut call, "0-2").heal().advance(20_000), 0, 2), "it is expelled");
    call.vote("0,1,4,5", false).becomes_call_of("0-8", 5_000);
}

#[test]
fn two_who_regroup_and_expel_are_two_yeses_in_the_merged_call() {
    for yes in [false, true] {
        let mut call = parted(7, "0-4", &[5, 6]);
        move_to_expel(&mut call, 5, 4);
        rank_last(call.vote("6", true), "0-4").heal().advance(30_000);
        assert!(!bars(&mut call, 0, 4), "it is expelled");
        assert!((0..4).all(|peer| polls(&mut call, peer)[0].mine.is_none()));
        match yes {
            true => call.vote("0,1", true).becomes_call_of("0-3,5,6", 5_000),
            false => call.vote("0-2", false).becomes_call_of("0-6", 5_000),
        };
    }
}

/// Three of five expel peer 3 as the first step after a blackout, and two of them hang up.
#[test]
fn a_majority_s_bar_is_not_left_behind_by_its_last_voter() {
    let mut call = parted(5, "0-3", &[4]);
    rank_last(&mut call, "0-3").split(&["0-2", "3", "4-9"]);
    move_to_expel(&mut call, 0, 3);
    call.vote("1,2", true).becomes_call_of("0-2", 3_000);
    for voter in [1, 2] {
        call.advance(1_000).command(voter, Peer::leave).unwrap();
    }
    call.advance(3_000).split(&["0-2,4-9", "3"]).advance(20_000);
    assert_eq!(call.members(0), [0], "it has moved past the bar");
    call.vote("4", true).becomes_call_of("0,4", 5_000);
    assert!(call.heal().advance(10_000).is_call_of("0,4"));
}

/// Peers 5 to 7 are shown the bar of peers 3 and 4. All five then hang up, and join peers 0 and 2.
#[test]
fn no_device_that_was_shown_a_bar_answers_for_a_person_who_is_asked() {
    let mut call = parted(5, "0-2", &[3, 4]);
    move_to_expel(&mut call, 3, 2);
    let ticket = call.vote("4", true).advance(1_000).invite(3);
    call.join("5-7", &ticket).becomes_call_of("3-7", 5_000);
    for peer in [1, 7, 6, 5, 4, 3] {
        call.advance(1_000).command(peer, Peer::leave).unwrap();
    }
    call.advance(3_000).heal();
    for peer in ["5", "6", "7", "3", "4"] {
        let ticket = call.advance(1_000).invite(0);
        call.join(peer, &ticket);
    }
    assert!(!bars(call.advance(10_000), 0, 2), "it is expelled");
    // Peer 5 has come on a ticket that the expulsion had cancelled.
    call.let_in(0, 5).vote("0,5", true).becomes_call_of("0,3-7", 3_000);
}

#[test]
fn a_refusal_that_waits_for_a_card_lifts_no_bar_that_is_certified_meanwhile() {
    for seed in 0..12 {
        let scenario = Scenario::parse(include_str!("late_pardon.toml"), Some(seed)).unwrap();
        let report = Sim::new(scenario, Options::default()).run().check();
        assert!(report.failures.is_empty(), "{report}");
        assert!(
            report.violations.iter().all(|it| it.promise != Promise::Secrecy),
            "seed {seed}: {report}"
        );
    }
}

#[test]
fn a_follower_who_comes_back_after_a_recovery_counts_once() {
    let mut call = parted(7, "0-3", &[4, 5, 6]);
    call.make("6", "kill").advance(4_000).restart("5", "intact").advance(5_000);
    call.restart("6", "intact").becomes_call_of("4-6", 5_000);
    move_to_expel(&mut call, 4, 6);
    call.vote("5", true).becomes_call_of("4,5", 3_000);
    rank_last(rank_last(&mut call, "0-3"), "0-3").heal().advance(30_000);
    assert!(!bars(&mut call, 0, 6), "it is expelled");
}

/// Blackouts put the regroup of peer 3 first, and with its newcomers it is as large as the rest.
#[test]
fn one_persons_newcomers_do_not_count_toward_their_own_admission() {
    let mut call = Incident::by_hand(6);
    crate::gather(&mut call, 4, true);
    call.advance(1_000).restart("0-3", "intact").advance(5_000);
    call.split(&["0-2", "3-5"]).advance(6_000).command(3, Peer::regroup).unwrap();
    let ticket = call.advance(1_000).invite(3);
    for (newcomer, voters) in [("4", "3"), ("5", "3,4")] {
        call.join(newcomer, &ticket).advance(1_000).vote(voters, true).advance(1_000);
    }
    rank_last(&mut call, "0-2").heal().advance(10_000);
    assert_eq!([4, 5].map(|peer| call.last_played_if_any(peer, 0)), [None; 2]);
    for voter in (0..4).cycle().take(40) {
        for poll in polls(call.advance(250), voter).iter().filter(|it| it.mine.is_none()) {
            _ = call.command(voter, |peer, now, id| peer.vote(now, id, poll.id, true));
        }
    }
    call.becomes_call_of("0-5", 5_000);
}

/// Peer 2 still has its bar after the merge, and founds a call with it.
#[test]
fn one_person_expels_nobody_by_regrouping_a_second_time() {
    let mut call = parted(3, "0,1", &[2]);
    move_to_expel(&mut call, 2, 1);
    rank_last(&mut call, "0,1").heal().advance(20_000);
    call.split(&["0,1", "2-9"]).advance(6_000).command(2, Peer::regroup).unwrap();
    rank_last(&mut call, "0,1").heal().advance(20_000);
    assert!(!bars(&mut call, 0, 1), "it is expelled");
}

/// Peers 5 and 6 join two who have regrouped, and answer nothing as those and peer 7 expel peer 2.
#[test]
fn no_device_says_yes_for_a_person_who_only_saw_a_few_decide() {
    let mut call = parted(5, "0-2", &[3, 4]);
    let ticket = call.invite(3);
    call.join("5-7", &ticket).becomes_call_of("3-7", 5_000);
    move_to_expel(&mut call, 3, 2);
    call.vote("4,7", true);
    (3..8).for_each(|peer| call.advance(1_000).command(peer, Peer::leave).unwrap());
    call.advance(3_000).heal();
    for peer in ["5", "6", "7", "3", "4"] {
        let ticket = call.advance(1_000).invite(0);
        call.join(peer, &ticket);
    }
    assert!(!bars(call.advance(10_000), 0, 2), "it is expelled");
    call.vote("0,5", true).becomes_call_of("0,1,3-7", 3_000);
}

#[test]
fn whoever_has_regrouped_alone_is_told_once_of_their_expulsion() {
    let mut call = call_of(4, 4);
    call.split(&["0-2", "3"]).advance(4_000).command(3, Peer::regroup).unwrap();
    move_to_expel(&mut call, 0, 3);
    call.vote("1,2", true).advance(20_000).take_events();
    let events = call.heal().advance(40_000).take_events();
    let told = events.iter().filter(|it| matches!(it, (3, Event::Refused(Refusal::Barred))));
    assert_eq!(told.count(), 1);
}

/// Their expulsion cancels the tickets, and its subject is no member of theirs any more.
#[test]
fn half_who_have_expelled_do_not_fetch_the_rest_past_their_bar() {
    for_seeds(0..12, |seed| {
        let mut call = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        gather(&mut call, 6, seed % 2 == 1);
        call.advance(1_000).split(&["0-2", "3-5"]).advance(5_000);
        (0..6).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
        move_to_expel(call.advance(1_000), 0, 5);
        assert!(bars(call.vote("1,2", true).advance(2_000), 0, 5));
        call.heal();
        assert!((0..200).all(|_| !bars(call.advance(100), 3, 5)), "it is expelled");
        assert_eq!(call.members(3).len(), 6);
    });
}

/// On one seed in fifty, two of them each vote to go into the other.
#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn three_regroups_merge_though_one_has_expelled_the_dead() {
    for_seeds(0..150, |seed| {
        let mut call = Incident::by_hand_with(
            5,
            &format!("seed = {seed}\nnetwork.delay_ms = 40\nnetwork.jitter_ms = 5"),
        );
        gather(&mut call, 4, false);
        call.advance(1_000).split(&["0", "1,4", "2", "3"]).make("3", "kill").advance(5_000);
        (0..3).for_each(|peer| _ = call.advance(1_000).command(peer, Peer::regroup).unwrap());
        let ticket = call.advance(1_000).invite(1);
        call.join("4", &ticket).becomes_call_of("1,4", 5_000);
        move_to_expel(&mut call, 0, 3);
        call.advance(1_000 + seed * 37 % 1_000).heal();
        for peer in [1, 2, 4].repeat(10) {
            if polls(call.advance(400), peer).iter().any(|it| it.mine.is_none()) {
                call.vote(&peer.to_string(), true);
            }
        }
        for member in [0, 1, 2, 4] {
            assert_eq!(call.advance(2_500).phase(member), Some(Phase::Live), "person {member}");
            // Somebody may have entered the winner on a ticket that this one has seen cancelled.
            call.asked_about(member).into_iter().for_each(|guest| _ = call.let_in(member, guest));
        }
        let events = call.advance(2_000).take_events();
        let needs_ticket = |it: &usize| {
            let is_it =
                |(who, event): &_| who == it && matches!(event, Event::Refused(Refusal::Apart));
            events.iter().any(is_it)
        };
        // The next test has the one way in which they may stay apart.
        let has_stepped_out = |call: &mut Incident, (scout, member)| {
            let (device, view) = (call.device(scout), call.status(member).unwrap().view.unwrap());
            view.absentee(&device).is_some_and(|it| !it.dropped)
        };
        let scouts = [0, 1, 2, 4].into_iter().filter(needs_ticket);
        let mut pairs = scouts.flat_map(|scout| [0, 1, 2, 4].map(|member| (scout, member)));
        assert!(call.is_call_of("0-2,4") || pairs.any(|it| has_stepped_out(&mut call, it)));
    });
}

/// Person 3 gets a seat in the original, and gives it up since its own call has frozen.
#[test]
fn a_scout_that_has_given_up_its_seat_needs_no_ticket_after_a_cancel() {
    let mut call = Incident::by_hand_with(5, "network.delay_ms = 10");
    gather(&mut call, 5, false);
    call.advance(1_000).split(&["0-2", "3,4"]).advance(5_000);
    [3, 4].into_iter().for_each(|peer| _ = call.advance(500).command(peer, Peer::regroup).unwrap());
    call.becomes_call_of("3,4", 2_000).advance(5_000).make("4", "kill").heal();
    call.within(1_500, |call| call.members(0).contains(&3));
    call.within(10_000, |call| !call.members(0).contains(&3));
    call.split(&["0-2", "3"]).command(0, Peer::cancel_tickets).unwrap();
    call.advance(10_000).command(3, Peer::regroup).unwrap();
    let is_merged = call.advance(1_000).heal().advance(15_000).is_call_of("0-3");
    muster_known::issue("A merge that was given up can need a ticket", "apart", || {
        assert!(is_merged, "they stay apart");
    });
}

/// Person 0 has regrouped alone and barred 3, who has regrouped with the others.
fn barred_by_one(seed: u64) -> Incident {
    let mut call = Incident::by_hand_with(4, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    gather(&mut call, 4, false);
    call.advance(1_000).split(&["0", "1", "2", "3"]).advance(5_000);
    [0, 3].into_iter().for_each(|peer| _ = call.command(peer, Peer::regroup).unwrap());
    move_to_expel(call.advance(1_000), 0, 3);
    call.split(&["0", "1-3"]);
    for peer in [1, 2] {
        call.advance(2_000).command(peer, Peer::regroup).unwrap();
    }
    call.becomes_call_of("1-3", 10_000).advance(1_000).take_events();
    call
}

/// The order of the ids picks who scouts.
#[test]
fn whom_only_one_person_has_barred_is_not_told_of_an_expulsion() {
    let is_told = |seed| {
        let mut call = barred_by_one(seed);
        let events = call.heal().advance(8_000).vote("1,2", false).advance(10_000).take_events();
        assert!(call.members(1).contains(&3));
        events.iter().any(|it| matches!(it, (3, Event::Refused(Refusal::Barred))))
    };
    let told = Vec::from_iter((0..12).filter(|&seed| is_told(seed)));
    assert!(told.is_empty(), "it is told on seeds {told:?}");
}

/// The same, but the others agree. They may expel it first, or go where it is barred.
#[test]
fn it_is_told_once_its_own_people_have_upheld_that_bar() {
    for_seeds(0..12, |seed| {
        let mut call = barred_by_one(seed);
        let events = call.heal().advance(8_000).vote("1,2", true).advance(10_000).take_events();
        let is_told = |it: &_| {
            matches!(it, (3, Event::Refused(Refusal::Barred) | Event::Ended(Ending::Expelled)))
        };
        assert!(events.iter().any(is_told));
    });
}
