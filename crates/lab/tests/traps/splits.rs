//! Calls that are cut apart, and what has changed by the time that they heal.

use muster_lab::sim::Incident;
use muster_node::{Event, Phase, Refusal, Trace};

use crate::{TAKING_TURNS, UNNOTICED, bars, call_by_hand, move_to_expel};

#[test]
fn an_outage_that_hid_everybody_from_everybody_drops_nobody() {
    let mut call = Incident::with_members(5);
    let seats = |call: &mut Incident| call.status(0).unwrap().view.unwrap().seats.clone();
    let before = seats(&mut call);
    call.split(&["0", "1", "2", "3", "4"]).advance(10_000);
    // A majority finds the access point again a second before the rest.
    call.split(&["0-2", "3", "4"]).advance(1_000).heal().becomes_call_of("0-4", 500).advance(3_000);
    assert_eq!(seats(&mut call), before);
    call.finish();
}

/// It takes a round trip more to learn that they hear us too.
#[test]
fn nobody_is_dropped_once_they_are_heard_again() {
    for split_ms in (1_700..2_300).step_by(40) {
        let mut call = Incident::with_members(5);
        call.step("do = 'network', delay_ms = 70").advance(3_000);
        call.split(&["0-2", "3,4"]).advance(split_ms).heal();
        call.within(500, |call| call.hears(0, 3) && call.hears(0, 4));
        call.take_traces();
        let drops = |(_, trace): &(_, Trace)| matches!(trace, Trace::Proposed(view) if view.seats.len() == 3);
        assert!(!call.advance(1_000).take_traces().iter().any(drops), "{split_ms} ms");
    }
}

#[test]
fn a_minority_talks_on_but_admits_and_releases_nobody() {
    let mut call = Incident::with_members(7);
    call.split(&["0-3", "4-7"]).listen().advance(3_000);
    call.step("do = 'join', who = '7', via = 4").make("6", "leave").advance(3_000);
    for waiting in [6, 7] {
        assert_eq!(call.status(waiting).unwrap().refusal, Some(Refusal::CutOff));
    }
    assert!(call.is_call_of("0-3") && call.are_apart("4,5", "6,7"));
    // The one that is seated again first says nothing to the other, until that has its seat too.
    let mut omitted_ms = [0; 2];
    call.heal();
    for _ in 0..2_000 {
        for (omitted, (listener, speaker)) in omitted_ms.iter_mut().zip([(4, 5), (5, 4)]) {
            let members = call.members(speaker);
            *omitted += u128::from(members.contains(&speaker) && !members.contains(&listener));
        }
        call.advance(1);
    }
    assert!(call.is_call_of("0-5,7") && call.longest_gap("0-3") <= UNNOTICED);
    assert!(call.gap(4, 5) <= omitted_ms[0] + UNNOTICED, "{omitted_ms:?}");
    assert!(call.gap(5, 4) <= omitted_ms[1] + UNNOTICED, "{omitted_ms:?}");
    call.finish();
}

#[test]
fn a_former_minority_stops_sending_to_one_who_was_expelled_meanwhile() {
    let mut call = call_by_hand(7);
    call.split(&["0-3", "4-6"]).advance(3_000);
    move_to_expel(&mut call, 0, 6);
    call.vote("1-3", true).within(500, |call| bars(call, 0, 6));
    assert!(call.all_hear("4-6"));

    // The expelled member is told nothing, so it goes on listening and talking.
    call.split(&["0-3", "6"]).listen().take_events();
    call.within(1_000, |call| (4..6).all(|peer| call.phase(peer) != Some(Phase::CutOff)));
    assert!(call.advance(220).are_apart("0-5", "6"));
    call.becomes_call_of("0-5", 1_000);
    assert!(call.are_apart("0-5", "6") && call.longest_gap("4,5") <= UNNOTICED);
}

#[test]
fn twenty_seven_who_were_dropped_return_though_an_expulsion_voided_the_ticket() {
    let mut call = Incident::with_settings(60, TAKING_TURNS);
    call.split(&["0-32", "33-59"]).within(4_000, |call| call.members(0).len() == 33);
    call.make("5", "expel").within(1_000, |call| bars(call, 0, 5));
    call.take_events();
    call.heal().within(2_000, |call| call.members(0).len() == 59);
    // The lab would hand a fresh ticket to any who were turned away.
    let turned_away = |(peer, event): &(usize, Event)| {
        *peer != 5 && matches!(event, Event::Ended(_) | Event::Refused(Refusal::Cancelled))
    };
    assert!(!call.take_events().iter().any(turned_away));
    call.finish();
}

#[test]
fn a_lost_tablet_can_be_barred_after_its_drop_and_a_regroup_keeps_the_bar() {
    let mut call = call_by_hand(5);
    call.make("4", "kill").becomes_call_of("0-3", 3_000);
    move_to_expel(&mut call, 1, 4);
    call.vote("2,3", true).within(500, |call| bars(call, 2, 4));

    call.make("0,1", "kill").advance(2_000);
    for member in [2, 3] {
        call.command(member, |peer, now, id| peer.regroup(now, id)).unwrap();
        call.advance(100);
    }
    call.becomes_call_of("2,3", 1_000);
    assert!(bars(&mut call, 3, 4));

    // Whoever found it even gets hold of a new ticket.
    let ticket = call.invite(2);
    call.restart("4", "intact").advance(1_000).join("4", &ticket).advance(2_000);
    assert!(call.take_events().iter().any(|it| matches!(it, (4, Event::Refused(Refusal::Barred)))));
    assert!(call.is_call_of("2,3") && call.are_apart("2,3", "4"));
}

/// Each such key costs both ends a key agreement, just when the heal doubles their audio.
#[test]
fn a_majority_asks_for_no_key_that_it_erased_during_a_split() {
    let mut call = Incident::with_members(21);
    call.split(&["0-10", "11-20"]).advance(8_000).take_traces();
    call.heal().becomes_call_of("0-20", 2_000).advance(1_000);
    let handed =
        |(peer, trace): &&(usize, Trace)| *peer <= 10 && matches!(trace, Trace::SpeakerSecret(..));
    assert_eq!(call.take_traces().iter().filter(handed).count(), 0);
    call.finish();
}

#[test]
fn tickets_that_are_given_again_and_again_put_off_no_refusal() {
    for (dead, due) in [("0-4", Refusal::Unreachable), ("2-4", Refusal::CutOff)] {
        let mut call = call_by_hand(5);
        let tickets = [0, 1].map(|host| call.invite(host));
        assert!(!tickets[0].addresses().eq(tickets[1].addresses()));
        // One who has restarted has no seat, and so gives no verdict.
        call.make("0-4", "kill").restart("0-4", "intact").make(dead, "kill");
        for ticket in tickets.iter().cycle().take(6) {
            call.join("5", ticket).advance(500);
        }
        assert_eq!(call.status(5).unwrap().refusal, Some(due));
    }
}
