//! An outage does not make fewer yeses do.

use muster_lab::sim::Incident;
use muster_node::Peer;

use super::polls;
use crate::{call_of, gather, move_to_expel};

/// Peers 0 and 1 would expel peer 4. Peers 2 and 3 have not answered, and have just been dropped.
fn two_of_five() -> Incident {
    let mut call = call_of(5, 5);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).advance(2_000).split(&["0,1,4", "2,3"]);
    call.within(4_000, |call| !call.members(0).contains(&2));
    call
}

fn bars(call: &mut Incident) -> usize {
    call.status(0).unwrap().view.unwrap().barred.len()
}

#[test]
fn two_yeses_of_five_expel_nobody_while_the_undecided_are_away() {
    let mut call = two_of_five();
    assert_eq!(bars(call.advance(3_000)), 0);
    let (poll, mut away) = (polls(&mut call, 1).remove(0), [call.device(2), call.device(3)]);
    away.sort();
    let named = Vec::from_iter(poll.away.iter().map(|(device, _)| *device));
    assert_eq!((poll.yes, poll.needed, &named[..]), (2, 3, &away[..]));
    assert!(call.heal().advance(40_000).is_call_of("0-4"));
    assert_eq!(polls(&mut call, 1)[0].away, []);
    call.vote("3", true).becomes_call_of("0-3", 3_000);
}

/// Peer 0 asks again, and the other `yeses` agree.
fn ask_again<'a>(call: &'a mut Incident, subject: usize, yeses: &str) -> &'a mut Incident {
    move_to_expel(call, 0, subject);
    call.vote(yeses, true).advance(1_000)
}

#[test]
fn they_do_if_asked_again_once_those_have_been_away_for_half_a_minute() {
    let mut call = two_of_five();
    move_to_expel(call.advance(28_000), 0, 4);
    assert_eq!((polls(call.advance(60_000), 1)[0].yes, bars(&mut call)), (2, 0));
    assert_eq!(bars(ask_again(&mut call, 4, "1")), 1);
    assert!((0..4).all(|peer| polls(call.heal().advance(5_000), peer).is_empty()));
}

#[test]
fn and_at_once_if_those_hang_up() {
    let mut call = two_of_five();
    call.heal().becomes_call_of("0-4", 5_000);
    (2..4).for_each(|peer| call.command(peer, Peer::leave).unwrap());
    call.becomes_call_of("0,1", 2_000);
}

#[test]
fn two_absences_do_not_add_up() {
    let mut call = two_of_five();
    call.advance(20_000).heal().becomes_call_of("0-4", 5_000).split(&["0,1,4", "2,3"]);
    assert_eq!(bars(call.advance(25_000)), 0);
}

#[test]
fn a_restart_of_a_voter_makes_it_no_sooner() {
    for restarted in ["0", "1", "0,1,4"] {
        let mut call = two_of_five();
        assert_eq!(bars(call.advance(1_000).restart(restarted, "intact").advance(25_000)), 0);
        move_to_expel(&mut call, 0, 4);
        assert_eq!((polls(call.advance(12_000), 1)[0].yes, bars(&mut call)), (2, 0));
        assert_eq!(bars(ask_again(&mut call, 4, "1")), 1);
    }
}

#[test]
fn half_expel_nobody_while_the_subject_is_away() {
    let mut call = call_of(4, 4);
    move_to_expel(&mut call, 0, 3);
    call.vote("1", true).advance(500).split(&["0-2", "3"]).advance(6_000);
    assert!(call.heal().advance(4_000).is_call_of("0-3"));
    assert_eq!(bars(call.make("3", "kill").advance(35_000)), 0);
    assert_eq!(bars(ask_again(&mut call, 3, "1")), 1);
}

#[test]
fn nor_do_two_of_five_admit_anybody() {
    let mut call = Incident::by_hand(6);
    gather(&mut call, 5, true);
    let ticket = call.advance(1_000).invite(0);
    call.join("5", &ticket).advance(500).vote("0,1", true).split(&["0-2,5", "3,4"]);
    assert_eq!(call.advance(6_000).members(0), [0, 1, 2]);
    call.vote("2", true).becomes_call_of("0-2,5", 2_000);
}

/// Of seven, peer 0 and the `yeses` would expel peer 6. After a blackout the first `back` regroup, this far apart.
fn regroup_after_a_blackout(yeses: &str, back: usize, apart_ms: u64) -> Incident {
    let mut call = call_of(7, 7);
    move_to_expel(&mut call, 0, 6);
    let returners = format!("0-{}", back - 1);
    call.vote(yeses, true).advance(2_000).make("0-6", "kill").restart(&returners, "intact");
    call.advance(4_000);
    (0..back).for_each(|peer| _ = call.advance(apart_ms).command(peer, Peer::regroup).unwrap());
    call.becomes_call_of(&returners, 3_000);
    call
}

#[test]
fn a_vote_outlasts_a_blackout_after_which_a_bare_majority_regroup() {
    for apart_ms in [500, 20_000] {
        let mut call = regroup_after_a_blackout("1", 4, apart_ms);
        call.advance(20_000);
        for peer in 0..4 {
            assert_eq!(polls(&mut call, peer).first().map(|it| it.yes), Some(2), "at peer {peer}");
        }
        call.vote("2,3", true).within(2_000, |call| bars(call) == 1);
    }
}

#[test]
fn three_yeses_of_seven_wait_for_those_who_have_yet_to_follow_a_regroup() {
    for back in [4, 5] {
        let mut call = regroup_after_a_blackout("1,2", back, 500);
        assert_eq!(bars(call.advance(40_000)), 0, "among {back}");
        assert_eq!(bars(ask_again(&mut call, 6, "1,2")), 1, "among {back}");
    }
}
