//! Those who know whose answers count may be slow to say so, or may restart or hang up. Fewer yeses never do.

use muster_lab::sim::Incident;
use muster_node::{Opening, Peer};

use super::merges::rank_last;
use super::polls;
use crate::{call_of, move_to_expel};

fn is_barred(call: &mut Incident, member: usize) -> bool {
    !call.status(member).unwrap().view.unwrap().barred.is_empty()
}

/// These `askers` all say yes before any word can reach them.
fn expel_at_once<'a>(call: &'a mut Incident, askers: &[usize], subject: usize) -> &'a mut Incident {
    let subject = call.device(subject);
    for asker in askers {
        call.command(*asker, |peer, now, id| peer.expel(now, id, subject)).unwrap();
    }
    call
}

/// Peers 3 to 5 were away as peer 2 was dropped, and come back this long `after` that.
fn after_an_unseen_drop(after: u64) -> Incident {
    let mut call = call_of(6, 6);
    for sides in [
        &["0-4", "5"][..],
        &["0-3", "4", "5"],
        &["0-2", "3", "4", "5"],
        &["0,1", "2", "3", "4", "5"],
    ] {
        call.split(sides).becomes_call_of(sides[0], 5_000).advance(3_000);
    }
    call.advance(after).split(&["0,1,3-5", "2"]).becomes_call_of("0,1,3-5", 15_000);
    call
}

#[test]
fn returners_cannot_outrun_the_witness_of_a_drop() {
    for (subject, witness) in [(1, "0"), (0, "1")] {
        let mut call = after_an_unseen_drop(0);
        expel_at_once(call.make(witness, "pause"), &[3, 4, 5], subject).advance(8_000);
        assert!(!is_barred(&mut call, 3) && call.hears(subject, 3), "peer {subject} is out");
        assert_eq!(polls(&mut call, 4)[0].needed, 4);
    }
}

#[test]
fn nor_can_they_after_a_restart() {
    let mut call = after_an_unseen_drop(0);
    for returner in ["3", "4", "5"] {
        call.restart(returner, "intact").advance(500).becomes_call_of("0,1,3-5", 5_000);
    }
    expel_at_once(call.make("0", "pause"), &[3, 4, 5], 1).advance(8_000);
    assert!(!is_barred(&mut call, 3));
}

/// The subject's word will do for that.
#[test]
fn returners_wait_for_nobody_who_is_known_to_have_long_gone() {
    for (subject, paused) in [(1, None), (0, None), (0, Some("1"))] {
        let mut call = after_an_unseen_drop(31_000);
        paused.inspect(|it| _ = call.make(it, "pause"));
        expel_at_once(&mut call, &[3, 4, 5], subject).within(1_000, |call| is_barred(call, 3));
    }
}

#[test]
fn whoever_has_said_no_and_hung_up_counts_in_the_next_question() {
    for restarts in [&[][..], &["0", "1"], &["0,1,4"]] {
        let mut call = call_of(5, 5);
        move_to_expel(call.fall_silent(), 0, 4);
        call.vote("1", true).vote("2,3", false).advance(1_000);
        [2, 3].into_iter().for_each(|no| call.command(no, Peer::leave).unwrap());
        call.advance(2_000);
        restarts.iter().for_each(|peers| _ = call.restart(peers, "intact").advance(5_000));
        expel_at_once(&mut call, &[0, 1], 4).advance(5_000);
        assert!(!is_barred(&mut call, 0), "after {restarts:?}");
        expel_at_once(call.advance(301_000), &[0, 1], 4).within(2_000, |call| is_barred(call, 0));
    }
}

/// Peers 7 and 8 have dropped out of the call of peers 4 to 8, this long `before` it merges into the other.
fn after_a_merge(before: u64) -> Incident {
    let mut call = Incident::by_hand(9);
    call.issue_cards("0-8", &["MED"]).show_lan("0-8", 0).split(&["0-3", "4-8"]);
    for team in ["0-3", "4-8"] {
        call.join_channel(team, "MED", Opening::WithCompany).becomes_call_of(team, 5_000);
    }
    rank_last(&mut call, "4-8").show_lan("0-8", 0).split(&["0-3", "4-6", "7,8"]);
    let winner = call.branch_ids(0);
    call.becomes_call_of("4-6", 5_000).advance(before).split(&["0-6", "7,8"]);
    assert_eq!(call.becomes_call_of("0-6", 20_000).advance(1_000).branch_ids(0), winner);
    call
}

#[test]
fn a_restart_after_a_merge_does_not_forget_who_has_just_dropped_out() {
    let mut call = after_a_merge(0);
    for mover in ["4", "5"] {
        call.restart(mover, "intact").advance(500).becomes_call_of("0-6", 5_000);
    }
    assert!(!is_barred(expel_at_once(&mut call, &[0, 1, 4, 5], 6).advance(5_000), 0));
}

#[test]
fn the_winners_of_a_merge_cannot_outrun_the_movers() {
    for (before, carries) in [(0, false), (31_000, true)] {
        let mut call = after_a_merge(before);
        expel_at_once(&mut call, &[0, 1, 2, 3], 6).advance(2_000);
        assert_eq!(is_barred(&mut call, 0), carries);
    }
}

/// The yeses hang up one at a time, and their records go. Only the subject has stayed throughout.
#[test]
fn the_yeses_do_not_forget_the_noes_by_hanging_up() {
    for restarts in [false, true] {
        let mut call = call_of(5, 5);
        let ticket = call.advance(1_000).invite(4);
        move_to_expel(call.fall_silent(), 0, 4);
        call.vote("1", true).vote("2,3", false).advance(1_000);
        [2, 3].into_iter().for_each(|no| call.command(no, Peer::leave).unwrap());
        for (yes, name) in [(0, "0"), (1, "1")] {
            call.advance(2_000).command(yes, Peer::leave).unwrap();
            call.advance(2_000);
            if restarts {
                call.restart(name, "intact").advance(500);
            }
            call.join(name, &ticket).within(10_000, |call| call.members(yes) == [0, 1, 4]);
        }
        expel_at_once(call.advance(1_000), &[0, 1], 4).advance(5_000);
        assert!(!is_barred(&mut call, 0), "two of five have expelled");
        assert_eq!(polls(&mut call, 0)[0].needed, 3);
        expel_at_once(call.advance(301_000), &[0, 1], 4).within(2_000, |call| is_barred(call, 0));
    }
}

/// The same two come back on empty disks. The subject alone knows of the noes, and its word is not taken.
#[test]
fn nor_by_losing_their_disks() {
    let mut call = call_of(5, 5);
    let ticket = call.advance(1_000).invite(4);
    move_to_expel(call.fall_silent(), 0, 4);
    call.vote("1", true).vote("2,3", false).advance(1_000);
    [2, 3].into_iter().for_each(|no| call.command(no, Peer::leave).unwrap());
    for (yes, name) in [(0, "0"), (1, "1")] {
        call.advance(4_000).restart(name, "empty").advance(500);
        call.join(name, &ticket).within(10_000, |call| call.members(yes) == [0, 1, 4]);
    }
    expel_at_once(call.advance(1_000), &[0, 1], 4).advance(5_000);
    muster_known::issue("A lost vote can be forgotten", "have expelled", || {
        assert!(!is_barred(&mut call, 0), "two of five have expelled");
    });
}

/// Peers 4 to 6 go out of range together, and peer 4 is back this long `after` that.
fn after_a_straggler(after: u64) -> Incident {
    let mut call = call_of(7, 7);
    call.split(&["0-3", "4", "5,6"]).becomes_call_of("0-3", 5_000).make("5,6", "kill");
    call.advance(after).heal().becomes_call_of("0-4", 15_000).advance(1_000);
    call
}

#[test]
fn a_returner_awaits_those_who_went_with_it_only_if_that_was_lately() {
    for (after, carries) in [(3_000, false), (40_000, true)] {
        for paused in [None, Some("2")] {
            let mut call = after_a_straggler(after);
            paused.inspect(|it| _ = call.make(it, "pause"));
            expel_at_once(&mut call, &[4, 0, 1], 3).advance(5_000);
            assert_eq!(is_barred(&mut call, 0), carries, "{after} ms after the drop");
        }
    }
}
