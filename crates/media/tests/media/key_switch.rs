//! Members go from one view's key to the next.

use muster_link::ms;
use muster_membership::KeyEvent;

use crate::call::Change::*;
use crate::call::{Call, Keyed, frame};
use crate::frames::packet;

#[test]
fn a_switch_waits_for_nobody_and_loses_nothing() {
    let mut call = Call::new(5, 5);
    call.peers[4].running = false;
    let (old, new) = (call.view.0.number, call.decide([]));
    call.stage(0..4, &new);
    let switched_at = call.now;
    call.install([0], &new);
    let before = call.run(300);
    call.install(1..4, &new);
    let after = call.listen(300);
    assert!(call.last_sealed(0, old).unwrap() < switched_at);
    assert_eq!(call.gap_ms(0..4, &(before.start..after.end)), 0);
    assert!(call.peers[1].behind > 0, "a staged key in use means that a certificate is missing");
}

#[test]
fn audio_goes_on_after_a_storm_of_views_when_the_old_keys_are_erased() {
    let mut call = Call::new(4, 4);
    let (first, start) = (call.view.clone(), call.run(20).start);
    for _ in 0..300 {
        call.commit([]);
        call.run(20);
    }
    let end = call.listen(4_000).end;
    assert_eq!(call.gap_ms(0..4, &(start..end)), 0);

    call.talk([]);
    let unspoken = call.run(100);
    call.deliver(1, 0, &packet(&first, 1, &frame(1, unspoken.start)));
    call.run(1);
    assert_eq!(call.heard(1, 0, &unspoken), 0);
}

#[test]
fn a_laggard_is_served_under_its_key_until_it_catches_up() {
    let mut call = Call::new(3, 3);
    let (old, new) = (call.view.0.number, call.decide([]));
    call.install(0..2, &new);
    let lagging = call.run(600);
    call.install([2], &new);
    let caught_up_at = call.now;
    let end = call.listen(500).end;
    assert_eq!(call.gap_ms(0..3, &(lagging.start..end)), 0);
    assert!(call.last_sealed(0, old).unwrap() < caught_up_at + ms(80));
    assert!((5..=13).contains(&call.peers[2].behind));
}

#[test]
fn a_request_that_comes_after_its_withdrawal_keeps_the_old_key_for_one_round_trip() {
    const HOLDS: u8 = 1;
    let mut call = Call::new(2, 2);
    let (old, asked_at) = (call.view.0.number, call.now);
    call.commit([]);
    call.deliver(1, 0, &[HOLDS, old.0 as u8]);
    call.run(500);
    assert!((asked_at..asked_at + ms(90)).contains(&call.last_sealed(0, old).unwrap()));
}

#[test]
fn a_laggard_holds_the_old_key_in_use_for_one_second_at_most() {
    let mut call = Call::new(3, 3);
    let (old, new, saved_at) = (call.view.0.number, call.decide([]), call.now);
    call.install(0..2, &new);
    call.run(2_000);
    assert!((ms(900)..ms(1_000)).contains(&(call.last_sealed(0, old).unwrap() - saved_at)));
}

#[test]
fn a_listener_back_from_silence_does_not_revive_an_old_key() {
    let mut call = Call::new(3, 3);
    call.peers[2].running = false;
    let (old, new, saved_at) = (call.view.0.number, call.decide([]), call.now);
    call.install(0..2, &new);
    call.run(600);
    call.peers[2].running = true;
    call.run(300);
    assert!(call.last_sealed(0, old).unwrap() < saved_at);
}

#[test]
fn the_removed_get_nothing_more_and_cannot_ask_for_the_old_key() {
    let mut call = Call::new(3, 3);
    let (old, certified_at) = (call.view.0.number, call.now);
    let new = call.commit([Expel(2)]);
    call.deliver(0, 2, &packet(&new, 0, &frame(0, 0)));
    let frames = call.listen(500);
    assert!(call.last_sealed(0, old).unwrap() < certified_at);
    assert_eq!(call.heard(0, 2, &frames), 0);
}

#[test]
fn a_speaker_that_cannot_save_talks_on_briefly_to_those_still_seated() {
    let mut call = Call::new(4, 4);
    let new = call.decide([Leave(3)]);
    call.install(1..3, &new);
    let Keyed(view, secret) = new;
    call.tell(0, KeyEvent::Certified(view.clone()));
    call.tell(0, KeyEvent::Keyed(view.clone(), secret));
    let frames = call.listen(2_500);
    assert_eq!((call.heard(0, 1, &frames), call.heard(0, 3, &frames)), (75, 0));
    assert_eq!(call.last_sealed(0, view.number), None);
    assert_eq!(call.heard(1, 0, &frames), frames.len());

    call.tell(0, KeyEvent::Saved(view.number));
    let frames = call.listen(300);
    assert_eq!(call.gap_ms(0..3, &frames), 0);
}

#[test]
fn hundreds_of_frames_wait_for_their_view() {
    let mut call = Call::new(6, 7);
    let before = call.run(200);
    let new = call.decide([Join(6)]);
    call.install(0..6, &new);
    let waiting = call.run(1_800);
    call.install([6], &new);
    call.run(100);
    for speaker in 0..6 {
        assert_eq!(call.heard(speaker, 6, &waiting), waiting.len());
        assert_eq!(call.heard(speaker, 6, &before), 0);
    }
}

#[test]
fn the_winner_among_staged_keys_is_used_but_a_joiner_waits_for_the_certificate() {
    let mut call = Call::new(2, 3);
    let (early, late, winner) = (call.propose([]), call.propose([Join(2)]), call.decide([Join(2)]));
    for view in [&early, &winner, &late] {
        call.stage([0], view);
    }
    call.install(1..3, &winner);
    let frames = call.listen(200);
    assert_eq!((call.heard(1, 0, &frames), call.heard(2, 0, &frames)), (frames.len(), 0));
    call.install([0], &winner);
    call.run(1);
    assert_eq!(call.heard(2, 0, &frames), frames.len());
}

#[test]
fn excluded_devices_get_none_of_our_frames() {
    let mut call = Call::new(3, 3);
    call.peers[0].media.exclude(&[crate::call::device(2)]);
    let frames = call.listen(200);
    assert_eq!((call.heard(0, 1, &frames), call.heard(0, 2, &frames)), (frames.len(), 0));
}

#[test]
fn members_without_a_quorum_talk_on_when_nobody_has_the_newest_key() {
    let mut call = Call::new(3, 3);
    let view = call.decide([Leave(2)]);
    (0..2).for_each(|at| call.tell(at, KeyEvent::Certified(view.0.clone())));
    (0..2).for_each(|at| call.tell(at, KeyEvent::Saved(view.0.number)));
    call.run(500);
    (0..2).for_each(|at| call.peers[at].media.set_quorate(call.now, false));
    let frozen = call.listen(10_000);
    assert_eq!((call.gap_ms(0..2, &frozen), call.heard(0, 2, &frozen)), (0, 0));

    // A quorum can make a new key, and has the usual time for it.
    (0..2).for_each(|at| call.peers[at].media.set_quorate(call.now, true));
    let thawed = call.listen(1_000);
    assert_eq!(call.gap_ms(0..2, &thawed), 0);
    call.run(600);
    let late = call.listen(200);
    assert_eq!(call.heard(0, 1, &late), 0);
}
