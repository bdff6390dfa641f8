//! Alerts from and to a member whose way in is doubted.

use muster_lab::sim::Incident;
use muster_node::{Body, Peer};

use super::{alerts, count, held, texts, write};

/// Persons 3 and 4 have cancelled, in a regroup, the ticket on which person 5 then joined the rest.
fn beside_a_doubted_guest() -> Incident {
    let mut call = Incident::by_hand(7);
    let ticket = call.start(0, false);
    call.join("1-4", &ticket).becomes_call_of("0-4", 3_000).split(&["3-4", "0-2,5-6"]);
    call.advance(4_000).command(3, Peer::regroup).unwrap();
    call.advance(1_000).command(4, Peer::regroup).unwrap();
    call.becomes_call_of("3-4", 5_000);
    call.command(3, Peer::cancel_tickets).unwrap();
    call.advance(2_000).join("5", &ticket).advance(2_000).heal().advance(15_000);
    assert_eq!((call.members(3), call.asked_about(3)), (vec![0, 1, 2, 3, 4, 5], vec![5]));
    call
}

#[test]
fn the_alert_of_a_doubted_member_is_shown_acknowledged_and_cancelled_and_its_text_waits() {
    let mut call = beside_a_doubted_guest();
    write(&mut call, 5, Body::ALERT);
    write(&mut call, 5, Body::Text("at the sluice".into()));
    call.within(500, |call| alerts(call, 3) == 1 && count(call, 5) == (5, 5));
    let id = held(&mut call, 3, |it| Some(it.note.id()))[0];
    call.operate(3, |peer, now| peer.answer_note(now, id));
    call.within(500, |call| held(call, 5, |it| Some(it.answers().len()))[0] == 1);
    call.command(5, |peer, now, id| peer.withdraw_note(now, id, (Body::ALERT, 0))).unwrap();
    call.within(500, |call| alerts(call, 3) == 0);
    assert_eq!(texts(call.advance(9_000), 3), [""; 0]);
    call.let_in(4, 5).within(9_000, |call| texts(call, 3).len() == 1);
}

#[test]
fn those_who_doubt_its_sender_pass_an_alert_on() {
    let mut call = beside_a_doubted_guest();
    write(call.make("4", "kill").advance(4_000), 5, Body::ALERT);
    call.advance(500).make("5", "kill").advance(4_000);
    for leaver in 0..3 {
        call.advance(1_000).command(leaver, Peer::leave).unwrap();
    }
    call.advance(2_000).restart("4", "intact").within(9_000, |call| alerts(call, 4) == 1);
}

#[test]
fn an_alert_reaches_a_member_who_is_let_in_after_its_sender_has_gone() {
    let mut call = beside_a_doubted_guest();
    write(&mut call, 3, Body::ALERT);
    call.advance(2_000).make("3", "kill").advance(4_000).restart("0-1", "intact").advance(9_000);
    assert_eq!(alerts(&mut call, 5), 0);
    call.let_in(4, 5).within(5_000, |call| alerts(call, 5) == 1);
}

/// The `giver` hands out the call's ticket and hangs up, and a recovery forgets it. Person 6 then joins.
fn join_by_a_forgotten_host(call: &mut Incident, giver: usize, rest: &str) {
    let ticket = call.invite(giver);
    call.command(giver, Peer::leave).unwrap();
    call.advance(3_000).restart(rest, "intact").advance(9_000).join("6", &ticket).advance(5_000);
    assert!(call.members(0).contains(&6));
}

#[test]
fn a_good_ticket_is_not_doubted_once_the_call_has_forgotten_its_giver() {
    for giver_is_new in [false, true] {
        let mut call = Incident::by_hand(7);
        let ticket = call.start(0, false);
        call.join("1-3", &ticket).becomes_call_of("0-3", 3_000);
        call.command(0, Peer::cancel_tickets).unwrap();
        let ticket = call.advance(2_000).invite(1);
        call.join("4", &ticket).becomes_call_of("0-4", 3_000).advance(1_000);
        let (giver, rest) = if giver_is_new { (4, "0-3") } else { (3, "0-2,4") };
        join_by_a_forgotten_host(&mut call, giver, rest);
        for member in (0..5).filter(|it| *it != giver) {
            assert_eq!(call.asked_about(member), [0; 0], "{member}");
            call.press(&member.to_string()).within(1_000, |call| call.hears(6, member));
        }
    }
}

#[test]
fn the_ticket_of_a_doubted_giver_is_doubted_though_the_call_has_forgotten_it() {
    for cancels_again in [false, true] {
        let mut call = beside_a_doubted_guest();
        cancels_again.then(|| call.command(0, Peer::cancel_tickets).unwrap());
        join_by_a_forgotten_host(call.advance(2_000), 5, "0-4");
        assert_eq!(call.asked_about(3), [6]);
    }
}
