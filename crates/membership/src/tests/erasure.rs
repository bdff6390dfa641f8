//! What a member that cannot follow the keys still holds, for a thief of its memory.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use muster_base::wire;

use super::room::Room;
use crate::ViewNumber;
use crate::message::{Message, Paxos};

/// Peer 4 learns of two more views, and gets no commit or Welcome. Gives how many public keys
/// it has asked to borrow with.
fn keyless_for_four_seconds() -> (Room, usize) {
    let mut room = Room::of(5);
    let publics = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = publics.clone();
    room.meddler = Some(Box::new(move |to, (from, bytes)| {
        let mut message = wire::decode(&bytes).unwrap();
        match &mut message {
            Message::Keys(..) | Message::Welcome(..) if to == 4 => return Vec::new(),
            Message::Paxos(_, Paxos::Propose(proposed)) if to == 4 => {
                Arc::make_mut(proposed).keying = None
            }
            Message::Borrow(public) => _ = seen.borrow_mut().insert(public.clone()),
            _ => {}
        }
        vec![(from, wire::encode(&message))]
    }));
    for _ in 0..2 {
        room.at(0).cancel_tickets().unwrap();
        room.advance(2_000);
    }
    let asked_with = publics.borrow().len();
    (room, asked_with)
}

#[test]
fn an_epoch_that_no_commit_follows_is_erased() {
    let (mut room, _) = keyless_for_four_seconds();
    assert_eq!(room.at(4).keyed(), ViewNumber::default());
    room.meddler = None;
    room.settle(&[0, 1, 2, 3, 4]);
}

#[test]
fn the_key_pair_that_opened_one_loan_is_not_kept_for_the_next() {
    let (_, asked_with) = keyless_for_four_seconds();
    assert!(asked_with >= 2, "it asked with {asked_with} key");
}
