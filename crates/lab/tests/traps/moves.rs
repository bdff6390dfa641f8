//! Who hears what while a person moves to a successor.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::{Action, Trace, UNHURRIED};

use crate::{call_by_hand, move_to_expel};

/// Only peer 1 gets the proposal to expel peer 4, and the successor is founded by one who did not.
#[test]
fn whoever_has_voted_to_expel_a_member_is_not_heard_by_it_in_anothers_successor() {
    let mut call = call_by_hand(5);
    move_to_expel(&mut call, 0, 4);
    call.vote("2", true).advance(100).split(&["0,1", "2-4"]).take_traces();
    let votes = |(peer, trace): &(_, Trace)| *peer == 1 && matches!(trace, Trace::VoteSaved(..));
    call.vote("1", true).within(500, |call| call.take_traces().iter().any(votes));
    call.make("0,3", "kill").advance(3_000);
    for person in [2, 4] {
        call.advance(100).command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
    call.becomes_call_of("2,4", 2_000).advance(20_000).heal();
    call.within(10_000, |call| call.status(1).unwrap().regroup_offer.is_some());
    call.command(1, |peer, now, id| peer.regroup(now, id)).unwrap();
    assert!((0..100).all(|_| !call.advance(50).hears(4, 1)));
    assert_eq!(call.branch_ids(1), call.branch_ids(2));
}

/// Peer 6 stays behind, so the old call is kept. Peer 5's audio from it is held back during its move.
#[test]
fn a_frame_that_comes_through_two_calls_plays_once_however_late_the_second_copy_is() {
    let mut call = call_by_hand(7);
    call.split(&["0-3", "4-6"]).advance(3_000);
    let (socket, speaker) = (Rc::new(RefCell::new(Vec::new())), call.device(4));
    let inlet = socket.clone();
    call.drop_datagrams(move |from, to, bytes| {
        let is_audio = (from, to, bytes[0]) == (4, 5, UNHURRIED[0]) && bytes.len() > 100;
        inlet.borrow_mut().extend(is_audio.then(|| bytes.to_vec()));
        is_audio
    });
    let mut played = BTreeSet::new();
    let mut deliver = |call: &mut Incident, mut bytes: Vec<u8>| {
        call.operate(5, |peer, now| {
            peer.handle_datagram(now, SocketAddr::from(([10, 0, 0, 5], 4_000)), &mut bytes);
            while let Some(Action::Play(_, from, frame)) = peer.poll_frame(now) {
                assert!(from != speaker || played.insert(frame.sequence), "played twice");
            }
        })
    };
    call.command(4, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.advance(20);
    // Each call's link has its own tag.
    let old_tag = socket.borrow()[0][1..5].to_vec();
    let (mut held, mut moves) = (Vec::new(), false);
    for _ in 0..1_200 {
        if !moves && call.status(5).unwrap().regroup_offer.is_some() {
            moves = call.command(5, |peer, now, id| peer.regroup(now, id)).is_ok();
        }
        call.advance(5);
        for bytes in socket.take() {
            match moves && bytes[1..5] == old_tag {
                true => held.push(bytes),
                false => deliver(&mut call, bytes),
            }
        }
    }
    assert!(call.members(5) == [4, 5] && !held.is_empty());
    held.into_iter().for_each(|late| deliver(&mut call, late));
}

/// A speaker counts its frames from 0 at each start. Peer 2's second life talks through a recovery, so
/// peer 0 remembers those numbers when the third begins.
#[test]
fn a_member_who_restarts_again_after_a_recovery_is_heard_as_soon_as_it_is_seated() {
    let mut call = call_by_hand(3);
    call.make("1,2", "restart").becomes_call_of("0-2", 5_000).advance(1_000);
    call.make("2", "restart").advance(300).listen().advance(4_000);
    assert!(call.longest_gap("0-2") < 500, "{} ms", call.longest_gap("0-2"));
}

/// The checker leaves such pairs out of `time`, so the gap is measured here. Only peer 23 reaches both sides.
#[test]
fn two_sides_that_one_member_bridges_on_slow_links_lose_at_most_500_ms() {
    let settings = "network = { delay_ms = 70, jitter_ms = 25, loss_percent = 1 }";
    let mut call = Incident::by_hand_with(24, settings);
    let ticket = call.start(0, false);
    call.join("1-23", &ticket).becomes_call_of("0-23", 10_000).advance(2_000);
    assert!(call.listen().advance(1_000).longest_gap("0-23") <= 500, "before the split");
    let gap = call.listen().split(&["0-9", "10-22"]).advance(5_000).longest_gap("0-23");
    assert!(gap <= 500, "a gap of {gap} ms");
}
