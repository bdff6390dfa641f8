//! A cancel closes every ticket that was given out before it.

use crate::call_by_hand;

#[test]
fn a_cancel_by_a_member_who_is_one_cancel_behind_closes_the_ticket_in_between() {
    let mut call = call_by_hand(3);
    call.split(&["0,2", "1"]).command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    let ticket = call.advance(300).invite(0);
    call.command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.advance(300).heal().advance(3_000).join("3", &ticket).advance(3_000);
    assert!(!call.members(0).contains(&3), "the ticket admits");
}

#[test]
fn a_cancel_by_a_member_who_is_dropped_before_it_is_heard_is_done_on_its_return() {
    let mut call = call_by_hand(3);
    let ticket = call.invite(0);
    call.split(&["0,2", "1"]).command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.within(20_000, |call| call.members(0).len() == 2);
    call.heal().becomes_call_of("0-2", 5_000);
    call.advance(1_000).join("3", &ticket).advance(3_000);
    assert!(!call.members(0).contains(&3), "the ticket admits");
}

#[test]
fn two_cancels_at_once_come_to_an_end() {
    let mut call = call_by_hand(3);
    let before = call.view_number(0);
    for member in [1, 2] {
        call.command(member, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    }
    assert!((before + 1..=before + 2).contains(&call.advance(5_000).view_number(0)));
    let ticket = call.invite(1);
    call.join("3", &ticket).becomes_call_of("0-3", 1_000);
}

#[test]
fn a_member_whose_disk_has_filled_up_shows_the_view_that_did_its_cancel() {
    let mut call = call_by_hand(5);
    call.step("do = 'disk', who = '1', full = true");
    let before = call.view_number(1);
    call.command(1, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    let status = call.advance(1_000).status(1).unwrap();
    assert_eq!((status.view.unwrap().number.0, status.saved), (before + 1, false));
}
