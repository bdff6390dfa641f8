//! Members who were dropped together keep hearing each other until all are back.

use muster_link::{Time, ms, wire};
use muster_membership::KeyEvent;

use crate::call::Call;
use crate::call::Change::*;

/// Peers 4 to 6 of seven were dropped, and have not been told.
fn split() -> Call {
    let mut call = Call::new(7, 7);
    call.commit((4..7).map(Drop));
    call.run(4_000);
    call
}

#[test]
fn a_minority_never_loses_itself_while_it_returns_over_several_views() {
    let mut call = split();
    let start = call.run(100).start;
    call.install(4..7, &call.view.clone());
    for returner in 4..7 {
        call.run(3_400);
        let view = call.commit([Join(returner)]);
        call.run(100);
        call.install(returner + 1..7, &view);
    }
    let together = call.listen(500);
    assert_eq!(call.gap_ms(4..7, &(start..together.end)), 0);
    assert_eq!(call.gap_ms(0..7, &together), 0);
}

#[test]
fn a_new_seat_may_be_the_first_news_of_the_drop() {
    let mut call = split();
    call.commit([Join(4)]);
    let frames = call.listen(4_000);
    assert_eq!(call.gap_ms(4..7, &frames), 0);
}

#[test]
fn a_minority_hears_itself_though_only_some_of_it_was_dropped() {
    let mut call = Call::new(7, 7);
    call.run(2_000);
    call.peers[5].media.set_quorate(call.now, false);
    let start = call.run(100).start;
    let view = call.commit([Drop(6)]);
    call.install([6], &view);
    // Nobody can be seated while the split lasts, so the old key has no time limit.
    let frames = call.listen(15_000);
    assert_eq!(call.gap_ms(5..7, &(start..frames.end)), 0);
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
    call.run(5_000);
    let view = call.commit([Join(6)]);
    call.install([5], &view);
    let frames = call.listen(5_000);
    assert_eq!(call.gap_ms(5..7, &(start..frames.end)), 0);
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
fn a_member_that_is_back_gives_up_the_old_key_after_ten_seconds() {
    let mut call = split();
    let (old, back_at) = (call.peers[4].sealed[0].1.view, call.now);
    call.commit([Join(4)]);
    call.run(10_100);
    let frames = call.listen(500);
    assert!(call.last_sealed(4, old).unwrap() < back_at + ms(10_000));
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
