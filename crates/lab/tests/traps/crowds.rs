//! A call of over 128, in which nobody sends to all the others itself.

use std::cell::RefCell;
use std::rc::Rc;

use muster_lab::sim::Incident;

use super::{PROMISED_GAP, TAKING_TURNS};

const MEMBERS: usize = 136;

/// Counts the bytes that each peer sends from now on, and those that are sent to it.
fn meter(call: &mut Incident) -> Rc<RefCell<Vec<(usize, usize)>>> {
    let bytes = Rc::new(RefCell::new(vec![(0, 0); 2 * MEMBERS]));
    let counted = bytes.clone();
    call.drop_datagrams(move |from, to, datagram| {
        counted.borrow_mut()[from].0 += datagram.len();
        counted.borrow_mut()[to].1 += datagram.len();
        false
    });
    bytes
}

/// One story, because a crowd takes long to form.
#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn a_crowd_shares_the_work_of_a_change_and_outlives_its_leader() {
    let mut call = Incident::with_settings(MEMBERS, TAKING_TURNS);
    let all_list = |call: &mut Incident, first: usize, members: usize| {
        (first..130).all(|peer| call.members(peer).len() == members)
    };

    let bytes = meter(&mut call);
    call.make("133", "leave").within(1_000, |call| all_list(call, 0, MEMBERS - 1));
    let (commit, busiest) = (82 * MEMBERS, bytes.borrow().iter().map(|it| it.0).max().unwrap());
    assert!(busiest < MEMBERS * commit / 4, "somebody sent {busiest} bytes");

    call.advance(500);
    let bytes = meter(&mut call);
    call.make("133,140", "join").within(1_000, |call| {
        [0, 133, 140].iter().all(|&peer| call.members(peer).len() == MEMBERS + 1)
    });
    let [returner, newcomer] = [133, 140].map(|peer| bytes.borrow()[peer].1);
    assert!(3 * returner < newcomer, "they were sent {returner} and {newcomer} bytes");

    call.talk("1", true).advance(300).listen();
    call.make("0", "kill").within(4_000, |call| all_list(call, 1, MEMBERS));
    assert!((2..130).all(|listener| call.gap(listener, 1) < PROMISED_GAP));
}
