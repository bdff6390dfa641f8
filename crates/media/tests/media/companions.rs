//! Members who were dropped together are heard by each other until all are back. One that has a seat
//! speaks only to those who have one.

use std::collections::BTreeMap;
use std::ops::Range;

use muster_base::{Time, wire};
use muster_membership::KeyEvent;
use muster_net::Role;

use crate::call::Change::*;
use crate::call::{Call, device};

/// Peers 4 to 6 of seven were dropped, and have not been told.
fn split() -> Call {
    let mut call = Call::new(7, 7);
    call.commit((4..7).map(Drop));
    call.run(4_000);
    call
}

/// Whether `listener` played every one of `frames` in time.
fn hears_all(call: &Call, speaker: usize, listener: usize, frames: Range<u32>) -> bool {
    call.delays(speaker, listener, &frames).iter().all(|delay| delay.is_some_and(|it| it <= 220))
}

#[test]
fn a_minority_that_returns_over_several_views_loses_only_the_seated_to_the_unseated() {
    let mut call = split();
    let start = call.run(100).start;
    call.install(4..7, &call.view.clone());
    let mut seated_at = BTreeMap::new();
    for returner in 4..7 {
        seated_at.insert(returner, call.run(3_400).end);
        let view = call.commit([Join(returner)]);
        call.run(100);
        call.install(returner + 1..7, &view);
    }
    let together = call.listen(500);
    for (first, later) in [(4, 5), (4, 6), (5, 6)] {
        assert!(hears_all(&call, later, first, start..together.end));
        assert!(hears_all(&call, first, later, start..seated_at[&first]));
        assert_eq!(call.heard(first, later, &(seated_at[&first]..seated_at[&later])), 0);
        assert!(hears_all(&call, first, later, seated_at[&later]..together.end));
    }
    assert_eq!(call.gap_ms(0..7, &together), 0);
}

#[test]
fn two_who_are_dropped_leave_a_relay_of_the_majority() {
    let mut call = Call::new(12, 12);
    call.network.cut = Some([10, 11]);
    call.run(2_000);
    let dropped = [10, 11].map(|at| call.peers[at].links.incarnation());
    assert!(!call.peers[10].links.health(&dropped[1]).unwrap().direct);
    call.network.cut = None;
    let view = call.commit([Drop(10), Drop(11)]);
    for stayer in &mut call.peers[..10] {
        dropped.iter().for_each(|peer| stayer.links.open(call.now, *peer, Role::Guest, None));
    }
    call.install(10..12, &view);
    let frames = call.listen(1_000);
    assert_eq!(call.gap_ms(10..12, &frames), 0);
}

#[test]
fn a_new_seat_may_be_the_first_news_of_the_drop() {
    let mut call = split();
    call.commit([Join(4)]);
    let frames = call.listen(4_000);
    assert_eq!(call.gap_ms(5..7, &frames), 0);
    for out in 5..7 {
        assert!(hears_all(&call, out, 4, frames.clone()));
        assert_eq!(call.heard(4, out, &frames), 0);
    }
}

#[test]
fn a_member_of_a_minority_that_keeps_its_seat_hears_the_dropped_and_says_nothing_to_them() {
    let mut call = Call::new(7, 7);
    call.run(2_000);
    call.peers[5].media.set_quorate(call.now, false);
    let start = call.run(100).start;
    let view = call.commit([Drop(6)]);
    call.install([6], &view);
    // Nobody can be seated while the split lasts, so there is no time limit.
    let frames = call.listen(15_000);
    assert!(hears_all(&call, 6, 5, start..frames.end));
    assert_eq!(call.heard(5, 6, &frames), 0);
    assert_eq!((call.heard(0, 6, &frames), call.heard(6, 0, &frames)), (0, 0));
}

#[test]
fn a_newcomer_is_of_no_minority_and_keeps_nothing_for_the_dropped() {
    let mut call = Call::new(4, 5);
    call.peers[4].media.set_quorate(call.now, false);
    call.commit([Join(4)]);
    call.peers[4].media.set_quorate(call.now, true);
    call.run(1_500);
    call.commit([Drop(3)]);
    let frames = call.listen(500);
    assert_eq!((call.heard(4, 3, &frames), call.heard(3, 4, &frames)), (0, 0));
}

#[test]
fn companions_who_did_not_catch_up_alike_find_the_key_that_they_share() {
    let mut call = Call::new(7, 7);
    let start = call.run(2_000).end;
    let missed = call.decide([]);
    call.install(0..6, &missed);
    let view = call.commit((5..7).map(Drop));
    call.install(5..7, &view);
    let seated_at = call.run(5_000).end;
    let view = call.commit([Join(6)]);
    call.install([5], &view);
    let frames = call.listen(5_000);
    assert_eq!(call.gap_ms(5..7, &(start..seated_at)), 0);
    assert!(hears_all(&call, 5, 6, frames.clone()));
    assert_eq!(call.heard(6, 5, &frames), 0);
}

#[test]
fn what_was_said_with_a_seat_is_not_sent_to_older_companions_once_that_seat_is_lost() {
    let mut call = split();
    call.commit([Join(4)]);
    let seated = call.run(1_000);
    call.talk([]);
    let view = call.commit([Drop(4)]);
    call.install([4], &view);
    call.run(100);
    let stalled = wire::encode(&(3_u8, 0_u32, 0_u16, true, false));
    call.deliver(5, 4, &stalled);
    call.run(1_000);
    assert_eq!(call.heard(4, 5, &seated), 0);
}

#[test]
fn a_speaker_that_is_back_does_not_count_the_dropped_as_hearing_it() {
    let mut call = split();
    call.commit([Join(4)]);
    call.run(1_000);
    let back = &call.peers[4];
    let hearing = back.media.hearing(call.now, &back.links);
    assert_eq!(hearing.heard_by.unwrap() + hearing.not_following().count(), 4);
}

#[test]
fn a_companion_who_is_let_back_is_sent_no_repair_of_what_it_was_not_to_hear() {
    let mut call = split();
    call.install(4..7, &call.view.clone());
    call.run(1_000);
    call.peers[4].media.shut_out(call.now, |it| *it == device(5));
    let secret = call.run(200);
    call.peers[4].media.shut_out(call.now, |_| false);
    let later = call.listen(1_000);
    assert!(call.heard(4, 5, &later) > 0);
    assert_eq!(call.heard(4, 5, &secret), 0);
}

#[test]
fn a_minority_shuts_out_the_expelled_and_the_departed_at_once() {
    let mut call = split();
    let view = call.commit([Expel(5), Leave(6)]);
    call.install([4], &view);
    let frames = call.listen(500);
    for other in [0, 5, 6] {
        assert_eq!((call.heard(4, other, &frames), call.heard(other, 4, &frames)), (0, 0));
    }
}

#[test]
fn a_member_that_is_back_gives_up_the_old_key_at_once_and_its_companions_after_ten_seconds() {
    let mut call = split();
    let (old, back_at) = (call.peers[4].sealed[0].1.view, call.now);
    call.commit([Join(4)]);
    call.run(10_100);
    let frames = call.listen(500);
    assert!(call.last_sealed(4, old).unwrap() < back_at);
    assert_eq!((call.heard(4, 5, &frames), call.heard(5, 4, &frames)), (0, 0));
}

#[test]
fn a_member_that_is_back_does_not_use_the_old_key_for_the_dead() {
    let mut call = split();
    (5..7).for_each(|dead| call.peers[dead].running = false);
    call.run(2_000);
    let (old, back_at) = (call.peers[4].sealed[0].1.view, call.now);
    call.commit([Join(4)]);
    call.run(500);
    assert!(call.last_sealed(4, old).unwrap() < back_at);
}

#[test]
fn a_member_that_is_back_does_not_use_the_old_key_for_those_who_have_hung_up() {
    let mut call = split();
    call.talk([4]);
    (5..7).for_each(|gone| call.peers[gone].media.set_off_hook(false));
    call.run(2_000);
    let (old, back_at) = (call.peers[4].sealed[0].1.view, call.now);
    call.commit([Join(4)]);
    call.run(500);
    assert!(call.last_sealed(4, old).unwrap() < back_at);
}

#[test]
fn members_who_were_cut_off_separately_do_not_keep_the_old_key_in_use() {
    let mut call = split();
    call.network.ports[4].side = 1;
    call.run(2_000);
    call.network.ports[4].side = 0;
    call.run(400);
    let (old, back_at) = (call.peers[4].sealed[0].1.view, call.now);
    call.commit([Join(4)]);
    call.run(2_000);
    assert!(call.last_sealed(4, old).unwrap() < back_at);
}

#[test]
fn a_companion_that_leaves_and_joins_again_is_a_companion_no_more() {
    let mut call = split();
    let old = call.peers[4].sealed[0].1.view;
    call.commit((4..7).map(Join));
    let back_at = call.now;
    call.commit([Leave(5)]);
    let view = call.decide([Join(5)]);
    call.tell(4, KeyEvent::Certified(view.0));
    call.run(100);
    assert!(call.last_sealed(4, old).unwrap() < back_at);
}

#[test]
fn a_companion_that_is_back_and_is_dropped_again_does_not_revive_the_old_key() {
    let mut call = split();
    let old = call.peers[4].sealed[0].1.view;
    call.commit((4..7).map(Join));
    call.run(4_000);
    let (dropped_at, view) = (call.now, call.decide([Drop(5)]));
    call.install([0, 1, 2, 3, 4, 6], &view);
    call.run(500);
    assert!(call.last_sealed(4, old).unwrap() < dropped_at);
}

#[test]
fn a_key_that_nothing_replaces_lasts_for_a_day() {
    let mut call = Call::new(2, 2);
    call.commit([]);
    call.run(4_000);
    call.now = Time::from_micros(24 * 3_600 * 1_000_000);
    call.run(1_000);
    let frames = call.listen(200);
    assert_eq!(call.gap_ms(0..2, &frames), 0);
}

/// Frames are sealed anew for companions, and one who says that it has stalled is sent the last.
#[test]
fn a_companion_is_sent_nothing_that_was_said_before_its_seat() {
    let mut call = Call::silent(5, 6);
    call.talk([4]);
    let before = call.run(400);
    call.talk([]);
    let before = before.start..call.run(2_000).end;
    call.commit([Join(5)]);
    call.run(1_000);
    let view = call.commit([Drop(4), Drop(5)]);
    call.install(4..6, &view);
    call.run(100);
    let stalled = wire::encode(&(3_u8, 0_u32, 0_u16, true, false));
    call.deliver(5, 4, &stalled);
    call.run(1_000);
    assert_eq!(call.heard(4, 5, &before), 0);

    call.talk([4]);
    let after = call.listen(400);
    assert_eq!(call.heard(4, 5, &after), after.len());
}

#[test]
fn a_returner_that_has_a_seat_and_no_key_is_heard_however_long_it_was_out() {
    let mut call = split();
    call.install(4..7, &call.view.clone());
    call.run(11_000);
    let view = call.decide([Join(4)]);
    call.install(0..4, &view);
    call.tell(4, KeyEvent::Certified(view.0));
    call.run(200);
    let frames = call.listen(500);
    assert_eq!(call.heard(4, 0, &frames), frames.len());
}

/// Peers 5 and 6 are out of the majority's reach, but 5 has yet to find that out.
#[test]
fn a_member_that_the_leader_does_not_answer_listens_to_the_dropped() {
    let mut call = Call::new(7, 7);
    let start = call.run(2_000).end;
    let view = call.commit([Drop(6)]);
    (5..7).for_each(|cut_off| call.network.ports[cut_off].side = 1);
    call.install([6], &view);
    let end = call.listen(2_000).end;
    let missed = (end - start) as usize - call.heard(6, 5, &(start..end));
    assert!(missed * 20 <= 400, "{missed} frames");
}

/// Peer 6 is dropped, and then peer 5, which has sat in the view between for so many `millis`.
fn dropped_in_turn(millis: u32, has_key: bool, talks: bool) -> (Call, Range<u32>) {
    let mut call = Call::new(7, 7);
    call.run(2_000);
    call.talk((0..7).filter(|peer| talks || *peer != 5));
    let between = call.decide([Drop(6)]);
    call.install(0..5 + usize::from(has_key), &between);
    call.tell(5, KeyEvent::Certified(between.0));
    call.run(millis);
    let view = call.decide([Drop(5)]);
    call.install(0..7, &view);
    call.talk(0..7);
    let frames = call.listen(1_000);
    (call, frames)
}

#[test]
fn a_speaker_that_loses_its_seat_does_not_go_back_to_one_who_was_dropped_before() {
    for (has_key, talks) in [(true, true), (true, false), (false, true), (false, false)] {
        let (call, frames) = dropped_in_turn(1_000, has_key, talks);
        assert_eq!(call.heard(5, 6, &frames), 0);
        assert!(hears_all(&call, 6, 5, frames));
    }
}

#[test]
fn nor_if_it_only_catches_up_through_the_view_that_parts_them() {
    let (call, frames) = dropped_in_turn(0, false, true);
    assert_eq!(call.heard(5, 6, &frames), 0);
    assert!(hears_all(&call, 6, 5, frames));
}
