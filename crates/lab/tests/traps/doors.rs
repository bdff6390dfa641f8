//! Tickets, and questions to the people.

use muster_lab::sim::Incident;
use muster_node::{CommandError, Ending, Event, Refusal};

use crate::{TAKING_TURNS, UNNOTICED, bars, call_by_hand, churn_views, endings, move_to_expel};

#[test]
fn votes_to_expel_add_up_over_a_minute_of_changing_views() {
    let mut call = call_by_hand(7);
    move_to_expel(&mut call, 1, 6);
    for second in 1..=60 {
        // Seats shift, and the leader changes too.
        match second {
            10 => call.command(0, |peer, now, id| peer.leave(now, id)).unwrap(),
            15 => {
                let ticket = call.invite(1);
                call.join("7", &ticket);
            }
            20 => _ = call.vote("2", true),
            40 => _ = call.vote("7", true),
            _ => churn_views(&mut call, 3, 1),
        }
        assert!(call.advance(1_000).hears(6, 1));
    }
    call.listen().vote("4", true).becomes_call_of("1-5,7", 1_000);
    assert!(call.are_apart("1-5,7", "6") && call.longest_gap("1-5,7") <= UNNOTICED);
    assert_eq!(endings(&mut call, 6), [Ending::Expelled]);
}

#[test]
fn a_vote_to_expel_that_fails_changes_nothing() {
    let mut call = call_by_hand(5);
    let before = call.view_number(0);
    call.listen();
    move_to_expel(&mut call, 1, 4);
    call.vote("0", true).vote("2,3", false).advance(10_000);
    let failed = |(_, event): &&(usize, Event)| matches!(event, Event::Poll(poll) if poll.outcome == Some(false));
    assert_eq!(call.take_events().iter().filter(failed).count(), 5, "everybody is told, once");
    assert!(call.view_number(0) == before && call.longest_gap("0-4") <= UNNOTICED);

    // It can be asked again.
    move_to_expel(&mut call, 1, 4);
    call.vote("0,2", true).becomes_call_of("0-3", 1_000);
    assert!(bars(&mut call, 3, 4));
}

#[test]
fn a_call_of_two_cannot_expel() {
    let mut call = call_by_hand(2);
    let other = call.device(1);
    let result = call.command(0, |peer, now, id| peer.expel(now, id, other));
    assert_eq!(result, Err(CommandError::TooSmallToExpel));
}

/// A call of peers 0 to 2 that asks its people, and has just been asked about peer 3.
fn call_that_asks() -> Incident {
    let mut call = Incident::by_hand(4);
    let ticket = call.start(0, true);
    call.join("1", &ticket).advance(200).vote("0", true).becomes_call_of("0,1", 1_000);
    call.join("2", &ticket).advance(200).vote("0,1", true).becomes_call_of("0-2", 1_000);
    call.join("3", &ticket).advance(200);
    call
}

#[test]
fn a_call_that_asks_admits_on_a_majoritys_yes_and_not_before() {
    let mut call = call_that_asks();
    call.vote("1", true).vote("0", false).advance(30_000);
    assert!(call.is_call_of("0-2") && call.are_apart("0-2", "3"));
    assert_eq!(call.status(3).unwrap().refusal, Some(Refusal::Stalled));
    assert!((0..3).all(|member| call.status(member).unwrap().refusal.is_none()));
    call.vote("2", true).becomes_call_of("0-3", 500);

    // Coming back needs nobody's yes.
    call.make("3", "kill").becomes_call_of("0-2", 3_000);
    call.restart("3", "intact").becomes_call_of("0-3", 1_000);
}

#[test]
fn a_call_that_asks_tells_a_newcomer_whom_it_denies() {
    let mut call = call_that_asks();
    call.vote("0", true).vote("1,2", false).advance(1_000);
    assert_eq!(endings(&mut call, 3), [Ending::Refused(Refusal::Denied)]);
    assert!(call.is_call_of("0-2") && call.are_apart("0-2", "3"));
}

#[test]
fn a_newcomer_whom_too_few_answer_is_told_that_and_can_ask_again() {
    let mut call = call_that_asks();
    call.talk("0-2", false).vote("0", false).advance(305_000);
    assert_eq!(endings(&mut call, 3), [Ending::Refused(Refusal::Unanswered)]);
    let ticket = call.invite(0);
    call.join("3", &ticket).advance(500).vote("0,1", true).becomes_call_of("0-3", 1_000);
}

#[test]
fn a_newcomer_that_loses_its_link_while_the_people_think_is_asked_about_again() {
    let mut call = call_that_asks();
    call.split(&["0-2", "3"]).advance(15_000).heal().advance(2_000);
    assert_eq!(endings(&mut call, 3), [], "nobody said no");
    call.vote("0,1", true).becomes_call_of("0-3", 500);
}

#[test]
fn a_cancelled_ticket_is_refused_and_a_new_one_admits() {
    let mut call = call_by_hand(3);
    let old = call.invite(1);
    churn_views(&mut call, 2, 1);
    call.advance(200).join("3", &old).advance(500);
    assert_eq!(endings(&mut call, 3), [Ending::Refused(Refusal::Cancelled)]);
    assert!(call.is_call_of("0-2") && call.are_apart("0-2", "3"));
    let new = call.invite(1);
    call.join("3", &new).becomes_call_of("0-3", 500);
}

#[test]
fn a_ticket_still_admits_after_its_issuer_and_the_leader_have_left() {
    let mut call = call_by_hand(4);
    let ticket = call.invite(3);
    for leaver in [3, 0] {
        call.command(leaver, |peer, now, id| peer.leave(now, id)).unwrap();
    }
    call.becomes_call_of("1,2", 1_000).advance(10_000);
    call.join("4", &ticket).becomes_call_of("1,2,4", 500);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn a_full_call_says_so_and_admits_once_a_seat_is_free() {
    let mut call = Incident::full(128, TAKING_TURNS);
    call.make("128", "join");
    call.within(500, |call| call.status(128).is_some_and(|s| s.refusal == Some(Refusal::Full)));
    assert_eq!(call.members(0).len(), 128);
    call.make("5", "leave");
    call.within(1_000, |call| (0..128).all(|peer| peer == 5 || call.hears(peer, 128)));
}

#[test]
fn a_peer_in_two_calls_keeps_them_apart_and_returns_to_both() {
    let mut call = Incident::by_hand(5);
    let (north, south) = (call.start(0, false), call.start(3, false));
    call.join("1,2", &north).join("2,4", &south).advance(1_000);
    assert!(call.all_hear("0-2") && call.all_hear("2-4") && call.are_apart("0,1", "3,4"));

    call.make("2", "kill").advance(500).restart("2", "intact").advance(1_000);
    assert!(call.all_hear("0-2") && call.all_hear("2-4"));

    call.listen();
    move_to_expel(&mut call, 0, 2);
    call.vote("1", true).becomes_call_of("0,1", 1_000);
    assert!(call.are_apart("0,1", "2-4") && call.longest_gap("2-4") <= UNNOTICED);
    assert_eq!(call.branch_ids(2), [south.branch_id()]);
}

#[test]
fn two_expulsions_that_carry_together_do_not_freeze_the_call() {
    let mut call = call_by_hand(4);
    move_to_expel(&mut call, 0, 2);
    move_to_expel(&mut call, 0, 3);
    // Each subject votes the other out, and the last yes to both comes at one moment.
    call.step("do = 'disk', who = '0-3', sync_ms = 50");
    call.command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    for voter in [2, 3, 1] {
        for poll in call.status(voter).unwrap().polls {
            _ = call.command(voter, |peer, now, id| peer.vote(now, id, poll.id, true));
        }
    }
    call.becomes_call_of("0,1", 3_000);
    let ticket = call.invite(0);
    call.join("4", &ticket).becomes_call_of("0,1,4", 1_000);
}

/// A seat takes five trips of 30 ms, so each of them is heard and none learns of its seat.
#[test]
fn newcomers_who_die_as_the_first_takes_its_seat_do_not_freeze_the_call() {
    // In the second eight, the last requests come after the first seat has been given.
    for (seed, life_ms) in (1..=16).zip((2..50).step_by(6).cycle()) {
        let over_s = if seed <= 8 { 0.02 } else { 0.13 };
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = 14\nnetwork.delay_ms = 34\n\
             call = [{{ name = 'call', members = '0-4' }}]"
        ));
        call.advance(1_000).step(&format!("do = 'join', who = '5-12', over_s = {over_s}"));
        call.within(1_000, |call| (5..=12).any(|it| call.view_number(it) > 0));
        call.advance(life_ms).make("5-12", "kill").advance(3_000).make("13", "join");
        call.within(2_000, |call| call.all_hear("0-4,13"));
        call.finish();
    }
}

#[test]
fn newcomers_who_die_while_they_join_do_not_freeze_the_call() {
    for (seed, life_ms) in (1..=8).zip((70..).step_by(10)) {
        let mut call = Incident::from_scenario(&format!(
            "seed = {seed}\npeers = 12\nnetwork.delay_ms = 30\n\
             call = [{{ name = 'call', members = '0-2' }}]"
        ));
        call.advance(1_000).step("do = 'join', who = '3-10', over_s = 0.01").advance(life_ms);
        call.make("3-10", "kill").advance(3_000).make("11", "join");
        call.within(2_000, |call| call.all_hear("0-2,11"));
        call.finish();
    }
}

#[test]
fn the_question_about_a_newcomer_who_has_gone_stays_closed() {
    let mut call = Incident::by_hand(6);
    let ticket = call.start(0, true);
    for peer in 1..5 {
        call.join(&peer.to_string(), &ticket).advance(200).vote(&format!("0-{}", peer / 2), true);
        call.becomes_call_of(&format!("0-{peer}"), 1_000);
    }
    call.join("5", &ticket).advance(500).make("5", "kill").vote("0,1", true).advance(3_000);
    call.restart("4", "intact").advance(4_000);
    if !call.status(4).unwrap().polls.is_empty() {
        call.vote("4", true);
    }
    call.advance(30_000).take_events();
    let events = call.advance(30_000).take_events();
    assert!(!events.iter().any(|(_, event)| matches!(event, muster_node::Event::Poll(_))));
}
