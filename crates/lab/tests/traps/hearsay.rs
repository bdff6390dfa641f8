//! What outsiders can say in the clear.

use muster_node::{BranchId, Digest};

use crate::call_by_hand;

/// Seems to be a multicast of `branch_id`, from behind the longest queue that can be claimed.
fn claim_of_a_queue(branch_id: BranchId) -> Vec<u8> {
    let tag = &Digest::of("muster group", &branch_id).0[3..5];
    [&[0x85], tag, &[0, 0, u8::MAX], &[0; 120]].concat()
}

/// One who is alone in a call believes such claims, and all of a device's calls share their pacing.
#[test]
fn a_queue_that_is_claimed_in_one_call_holds_up_no_join_in_another() {
    let mut call = call_by_hand(20);
    let ticket = call.invite(0);
    let claim = claim_of_a_queue(call.start(0, false).branch_id());
    for _ in 0..60 {
        call.inject(25, 0, &claim).advance(100);
    }
    call.join("20", &ticket);
    for _ in 0..10 {
        call.inject(25, 0, &claim).advance(50);
    }
    assert!(call.hears(20, 1) && call.hears(1, 20));
}

/// An entrant has no key, and so reads the radio's queue from such claims. What it loses on the way
/// in would be sent again only after a multiple of that.
#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn a_queue_that_is_claimed_to_an_entrant_does_not_hold_up_its_join() {
    let join = |loss, is_forged| {
        let mut call = call_by_hand(20);
        let ticket = call.invite(0);
        let claim = if is_forged { claim_of_a_queue(ticket.branch_id()) } else { vec![0] };
        call.step(&format!("do = 'network', who = 20, loss_percent = {loss}")).join("20", &ticket);
        let waits = |_: &u32| !call.inject(25, 20, &claim).advance(5).all_hear("0-20");
        5 * (0..2_000).take_while(waits).count()
    };
    let [usual, forged]: [usize; 2] =
        [false, true].map(|it| (10..40).map(|loss| join(loss, it)).sum());
    assert!(forged < 3 * usual, "thirty joins took {forged} ms, and not {usual}");
}
