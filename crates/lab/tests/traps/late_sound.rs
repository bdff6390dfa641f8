//! Sound that was still in a microphone or a pipe when the list changed.

use muster_lab::record::next_sequence;
use muster_lab::sim::Incident;
use muster_node::{Frame, Time};

/// Has peer 1 send, for `millis`, sound that began at `began`. Returns whether all was stale.
fn say(call: &mut Incident, began: Time, millis: u64) -> bool {
    let device = call.device(1);
    (0..millis / 20).fold(true, |stale, _| {
        stale
            & call.advance(20).command(1, |peer, now, id| {
                let frame = Frame { sequence: next_sequence(&device, now), payload: vec![7; 80] };
                peer.speak(now, id, &frame, began).is_err()
            })
    })
}

fn now(call: &mut Incident) -> Time {
    call.operate(1, |_, now| now)
}

fn join(call: &mut Incident, peer: usize) {
    call.make(&peer.to_string(), "join");
    call.within(1_000, |call| call.members(1).contains(&peer) && call.view_number(peer) > 0);
}

/// A call of four in which peer 1 is spoken for by hand, and when its sound began.
fn call_of_four() -> (Incident, Time) {
    let mut call = Incident::with_members(4);
    call.talk("1", false).advance(500);
    let began = now(&mut call);
    assert!(!say(&mut call, began, 100));
    (call, began)
}

#[test]
fn sound_from_before_a_seat_goes_to_the_earlier_listeners_alone() {
    let (mut call, before_both) = call_of_four();
    join(&mut call, 4);
    let between = now(call.advance(10));
    join(&mut call, 5);
    let listeners = |call: &mut Incident| [0, 2, 3, 4, 5].map(|listener| call.hears(listener, 1));
    assert!(say(&mut call, before_both, 300));
    assert_eq!(listeners(&mut call), [true, true, true, false, false]);
    assert!(say(&mut call, between, 300));
    assert_eq!(listeners(&mut call), [true, true, true, true, false]);
    let after = now(&mut call);
    assert!(!say(&mut call, after, 300));
    assert_eq!(listeners(&mut call), [true; 5]);
}

#[test]
fn nothing_is_sealed_under_an_old_key_once_somebody_has_gone() {
    let (mut call, began) = call_of_four();
    join(&mut call, 4);
    assert!(say(&mut call, began, 100) && call.speaks(1));
    call.make("2", "leave").within(500, |call| !call.members(1).contains(&2));
    say(&mut call, began, 220);
    let newest = call.view_number(1);
    assert!(call.sealed_in(1).iter().all(|view| *view == newest));
    assert!(!call.hears(2, 1) && !call.hears(4, 1));
}

#[test]
fn an_old_key_is_out_of_use_within_two_seconds() {
    let (mut call, began) = call_of_four();
    join(&mut call, 4);
    assert!(say(&mut call, began, 1_000) && call.speaks(1));
    assert_eq!(call.sealed_in(1), [call.view_number(1) - 1]);
    say(&mut call, began, 780);
    for _ in 0..50 {
        say(&mut call, began, 20);
        assert_eq!(call.sealed_in(1), [call.view_number(1)]);
        assert!(!call.hears(4, 1));
    }
}

#[test]
fn joins_in_quick_succession_do_not_interrupt_old_sound() {
    let (mut call, began) = call_of_four();
    join(&mut call, 4);
    say(&mut call, began, 2_000);
    call.listen();
    for order in ["leave", "join"].repeat(4) {
        call.make("4", order);
        say(&mut call, began, 240);
        assert!(!call.hears(4, 1));
    }
    assert!(call.gap(0, 1) < 200, "{}", call.gap(0, 1));
}
