//! Nobody is taken to another branch on a ground that has lapsed, or that they were never shown.

use std::cell::RefCell;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::{Event, Phase, WIRE_VERSION};

use crate::call_by_hand;

/// The first byte of an answer to a knock.
const ANSWER: u8 = WIRE_VERSION << 4 | 3;

#[test]
fn a_regroup_follows_no_offer_before_it_is_shown() {
    let mut call = call_by_hand(4);
    call.make("0,1", "kill").make("3", "pause").advance(3_000);
    let successor = call.command(2, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.advance(500).make("3", "resume").take_events();
    let mut regroups = || call.advance(1).command(3, |peer, now, id| peer.regroup(now, id)).ok();
    assert_eq!((0..3_000).find_map(|_| regroups()), Some(successor));
    let is_offer = |it: &_| matches!(it, (3, Event::RegroupOffered { .. }));
    assert!(call.take_events().iter().any(is_offer));
}

#[test]
fn word_that_comes_as_a_leave_is_taken_back_leads_nobody_from_their_seat() {
    // Peer 3 hangs up in a frozen call and asks again. The successor's answers are held back.
    let asks_again = || {
        let mut call = call_by_hand(4);
        let ticket = call.invite(2);
        call.make("0,1", "kill").advance(2_000);
        call.command(3, |peer, now, id| peer.leave(now, id)).unwrap();
        call.command(2, |peer, now, id| peer.regroup(now, id)).unwrap();
        let held = Rc::new(RefCell::new(Vec::new()));
        let holder = held.clone();
        call.advance(20_000).drop_datagrams(move |sender, _, bytes| {
            holder.borrow_mut().extend((sender == 2 && bytes[0] == ANSWER).then(|| bytes.to_vec()));
            sender == 2
        });
        call.join("3", &ticket);
        (call, held)
    };
    let (mut call, _) = asks_again();
    let is_back = |_: &u64| call.advance(1).phase(3) == Some(Phase::CutOff);
    let just_before = (0..5_000).find(is_back).unwrap();

    let (mut call, held) = asks_again();
    let frozen = call.branch_ids(3);
    call.advance(just_before).drop_nothing();
    held.take().iter().rev().for_each(|bytes| _ = call.inject(2, 3, bytes));
    call.advance(1_000);
    assert_eq!(call.branch_ids(3), frozen);
    assert!(call.status(3).unwrap().regroup_offer.is_some());
}

/// Peers 5 to 8 have voted to go back to the original, which died when only peer 5 had got there.
fn voted_to_go_to_the_dead() -> Incident {
    let mut call = call_by_hand(9);
    let original = call.branch_ids(0);
    call.split(&["0-4", "5-8"]).advance(3_000);
    for person in [6, 5, 7, 8] {
        call.advance(200).command(person, |peer, now, id| peer.regroup(now, id)).unwrap();
    }
    call.becomes_call_of("5-8", 1_000).advance(4_000).split(&["0-4", "6-8"]);
    call.within(3_000, |call| call.branch_ids(5) == original);
    call.make("0-5", "kill").advance(100);
    call
}

#[test]
fn a_guide_who_has_come_back_and_regroups_takes_nobody_along_by_the_old_vote() {
    let mut call = voted_to_go_to_the_dead();
    let ticket = call.invite(6);
    call.restart("5", "empty").join("5", &ticket).becomes_call_of("5-8", 2_000);
    call.make("7,8", "kill");
    call.within(3_000, |call| call.command(5, |peer, now, id| peer.regroup(now, id)).is_ok());
    assert_eq!(call.advance(3_000).branch_ids(6), [ticket.branch_id()]);
}
