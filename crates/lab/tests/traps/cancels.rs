//! A cancel closes every ticket that was given out before it.

use crate::call_by_hand;

#[test]
fn a_cancel_by_a_member_who_is_one_cancel_behind_closes_the_ticket_in_between() {
    let mut call = call_by_hand(3);
    call.split(&["0,2", "1"]).command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    let ticket = call.advance(300).invite(0);
    call.command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.advance(300).heal().advance(3_000).join("3", &ticket).advance(3_000);
    muster_known::issue("A cancel can be lost", "the ticket admits", || {
        assert!(!call.members(0).contains(&3), "the ticket admits");
    });
}
