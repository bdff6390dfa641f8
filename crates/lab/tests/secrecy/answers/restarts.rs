//! An answer lasts as long as the question that it was given to, whoever restarts, and no longer.

use muster_lab::sim::Incident;
use muster_node::{Event, Peer, Poll};

use super::polls;
use crate::{call_of, move_to_expel};

fn restart(call: &mut Incident, peers: &[usize], together: bool) {
    for peer in peers {
        call.restart(&peer.to_string(), "intact").advance(if together { 0 } else { 3_000 });
    }
    call.advance(6_000);
}

#[test]
fn an_answer_outlasts_the_restart_of_all_the_others_while_its_giver_is_away() {
    for (together, yes) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut call = call_of(7, 7);
        move_to_expel(&mut call, 0, 6);
        call.vote("1", yes).advance(500).split(&["1", "0,2-6"]).advance(4_000);
        restart(&mut call, &[0, 2, 3, 4, 5, 6], together);
        let events = call.heal().advance(25_000).take_events();
        assert_eq!(polls(&mut call, 1)[0].mine, Some(yes));
        let poll = &polls(&mut call, 2)[0];
        assert_eq!((poll.yes, poll.no), if yes { (2, 0) } else { (1, 1) });
        let is_over = |it: &_| matches!(it, (_, Event::Poll(Poll { outcome: Some(_), .. })));
        assert!(!events.iter().any(is_over), "somebody was told that it is over");
    }
}

#[test]
fn so_does_that_of_the_asker_though_nobody_else_has_answered() {
    for together in [false, true] {
        let mut call = call_of(5, 5);
        move_to_expel(&mut call, 0, 4);
        restart(call.split(&["0", "1-4"]).advance(4_000), &[1, 2, 3, 4], together);
        call.heal().advance(15_000).vote("1,2", true).becomes_call_of("0-3", 3_000);
    }
}

/// The second question has the id of the first, since all who saw that lost have restarted.
#[test]
fn but_it_is_no_answer_to_a_later_question() {
    for together in [false, true] {
        let mut call = super::lost_behind_the_yeses();
        restart(&mut call, &[2, 3, 4], together);
        move_to_expel(&mut call, 2, 4);
        assert!(call.heal().advance(25_000).is_call_of("0-4"), "it is expelled");
        assert_eq!(polls(&mut call, 3)[0].yes, 1);
    }
}

#[test]
fn the_noes_that_are_away_still_count_when_the_rest_have_restarted() {
    for together in [false, true] {
        let mut call = call_of(7, 7);
        move_to_expel(&mut call, 0, 6);
        call.vote("1,2", true).vote("3,4", false).advance(500).split(&["3,4", "0-2,5,6"]);
        restart(call.advance(4_000), &[0, 1, 2, 5, 6], together);
        assert!(call.heal().advance(15_000).is_call_of("0-6"), "it is expelled");
        call.vote("5", true).becomes_call_of("0-5", 3_000);
    }
}

#[test]
fn a_yes_outlasts_a_regroup_that_is_too_small_to_count_it() {
    for (voter, restarts) in [("3", false), ("4", false), ("3", true), ("4", true)] {
        let mut call = call_of(5, 5);
        move_to_expel(&mut call, 0, 2);
        call.split(&["0-2", "3,4"]).advance(4_000).vote(voter, true);
        (3..5).for_each(|peer| _ = call.advance(500).command(peer, Peer::regroup).unwrap());
        restart(call.advance(20_000), if restarts { &[3, 4] } else { &[] }, true);
        call.heal().becomes_call_of("0-4", 15_000).advance(3_000);
        call.vote("1", true).becomes_call_of("0,1,3,4", 3_000);
    }
}

#[test]
fn nor_does_a_restart_make_it_count_there() {
    let mut call = call_of(7, 7);
    move_to_expel(&mut call, 5, 0);
    call.vote("6", true).split(&["0-4", "5,6"]).advance(4_000);
    (5..7).for_each(|peer| _ = call.advance(500).command(peer, Peer::regroup).unwrap());
    restart(call.advance(3_000), &[5, 6], true);
    assert_eq!(*call.status(5).unwrap().view.unwrap().barred, []);
}

/// The restart closes the call, and the newcomer knocks anew at its successor.
#[test]
fn an_answer_about_a_newcomer_outlasts_a_restart_in_a_call_of_two() {
    for (seed, restarted) in (0..8).flat_map(|seed| [(seed, "0"), (seed, "1")]) {
        let network = format!("network = {{ delay_ms = {}, jitter_ms = 5 }}", 1 + 10 * seed);
        let mut call = Incident::by_hand_with(3, &format!("seed = {seed}\n{network}"));
        let ticket = call.start(0, true);
        call.join("1", &ticket).advance(500).vote("0", true).becomes_call_of("0,1", 2_000);
        call.join("2", &ticket).advance(1_000).vote("0", true).advance(500);
        let asked = polls(call.restart(restarted, "intact").advance(8_000), 0);
        assert_eq!((asked[0].yes, asked[0].mine), (1, Some(true)), "{seed}, {restarted}");
        call.vote("1", true).becomes_call_of("0-2", 3_000);
    }
}
