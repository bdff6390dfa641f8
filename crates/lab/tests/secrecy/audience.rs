//! Notes go where voice goes.

use muster_lab::sim::Incident;
use muster_node::Body;

use crate::{call_of, move_to_expel, notes, write};

#[test]
fn one_who_has_hung_up_in_a_frozen_call_takes_no_note_and_is_not_counted() {
    let mut call = call_of(4, 4);
    let call_id = call.branch_ids(0)[0].call_id();
    call.split(&["0,3", "1-2"]).advance(3_000);
    call.command(3, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(1_000);
    for body in [Body::Text("a".repeat(900)), Body::ALERT, Body::RollCall] {
        write(&mut call, 0, body);
    }
    assert_eq!(notes(call.advance(8_000), 3, call_id), 0);
    assert!(call.operate(0, |peer, _| peer.board().notes(call_id).all(|it| it.got().is_empty())));
}

#[test]
fn an_alert_in_an_unverified_call_waits_for_a_press() {
    let mut call = call_of(4, 5);
    let ticket = call.advance(1_000).invite(0);
    call.split(&["0-2", "3", "4"]).becomes_call_of("0-2", 5_000);
    move_to_expel(&mut call, 0, 3);
    call.vote("1", true).advance(2_000);
    call.command(3, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.split(&["0-2", "3-4"]).join("4", &ticket).within(10_000, |it| it.hears(4, 3));
    write(&mut call, 4, Body::ALERT);
    assert_eq!(notes(call.advance(5_000), 3, ticket.branch_id().call_id()), 0);
    call.press("4").within(1_000, |it| notes(it, 3, ticket.branch_id().call_id()) == 1);
}

/// The checker looks at who could open each envelope.
#[test]
fn texts_from_either_side_of_a_join_share_no_envelope() {
    let mut call = Incident::with_members(6);
    call.step("do = 'disk', who = 5, sync_ms = 250").make("5", "text").make("7", "join");
    call.within(2_000, |it| it.members(5).contains(&7));
    call.split(&["5", "0-4,7"]).make("5", "text").advance(1_500).restart("5", "intact").heal();
    let call_id = call.becomes_call_of("0-5,7", 5_000).advance(3_000).branch_ids(0)[0].call_id();
    assert_eq!([0, 7].map(|peer| notes(&mut call, peer, call_id)), [2, 1]);
    call.finish();
}

#[test]
fn an_unverified_guest_gets_an_order_and_gives_none_until_a_press() {
    let mut call = Incident::from_scenario(
        "peers = 5\ndispatchers = 0\ncall = [{ name = 'ops', members = '0-3', channel = true }]",
    );
    let ticket = call.advance(1_000).invite(3);
    call.make("2-3", "kill")
        .advance(8_000)
        .make("0", "regroup")
        .advance(3_000)
        .make("1", "regroup");
    call.becomes_call_of("0-1", 5_000).join("4", &ticket);
    call.within(10_000, |it| it.hears(4, 1));
    let holds =
        |call: &mut Incident, who| call.operate(who, |it, _| it.orders().all().count() == 1);
    call.split(&["0,4", "1"]).make("0", "order").within(1_000, |it| holds(it, 4));
    call.make("0", "kill").advance(200).heal();
    assert!(!holds(call.advance(5_000), 1));
    call.press("4").within(3_000, |it| holds(it, 1));
}
