//! Where the excuses for a pair with no common key end.

use std::ops::Range;

use muster_node::{Action, Event};

use super::relatives::RELATIVE;
use super::removed::dropped_in_turn;
use super::story::{CALL, Change, Story, change};
use crate::record::{Deed, PeerIndex};
use crate::report::Promise;

/// Whether `time` is broken for the pair, if the frames that are spoken in `lost` do not pass.
fn is_gap(mut story: Story, speaker: PeerIndex, listener: PeerIndex, lost: Range<u64>) -> bool {
    story.lost.push((speaker, listener, lost));
    let (missed, of) = (format!("peer {listener} missed"), format!("of peer {speaker},"));
    let violations = story.check().violations;
    let mut gaps = violations.iter().filter(|it| it.promise == Promise::Time);
    gaps.any(|it| it.detail.starts_with(&missed) && it.detail.contains(&of))
}

/// Peer 3 hangs up and asks to come back. It is out of the list all the same, from 2,500 to 4,000.
fn out_for_a_while(how: fn(Change) -> Change) -> Story {
    let mut story = Story::new(4, 6000);
    story.deed(2000, Deed::Leave(3, 0));
    story.deed(2010, Deed::Join(3, 0));
    story.commit(how(change(2500, &[0, 1, 2], &[0, 1, 2])));
    story.commit(change(4000, &[0, 1, 2], &[0, 1, 2, 3]));
    story
}

fn left(change: Change) -> Change {
    Change { left: vec![3], ..change }
}

#[test]
fn a_speaker_whose_leave_was_voted_is_excused_only_until_it_has_a_seat_again() {
    assert!(!is_gap(out_for_a_while(left), 3, 0, 2600..4000));
    assert!(is_gap(out_for_a_while(left), 3, 0, 2600..4700));
}

#[test]
fn a_speaker_who_was_dropped_is_not_excused_as_one_who_left() {
    let dropped = |change| Change { dropped: vec![3], ..change };
    assert!(is_gap(out_for_a_while(dropped), 3, 0, 2600..4000));
}

#[test]
fn a_leave_excuses_nothing_to_a_listener_who_has_not_heard_of_it_and_no_other_speaker() {
    let untold = |change| Change { untold: vec![2], ..left(change) };
    assert!(is_gap(out_for_a_while(untold), 3, 2, 2600..4000));
    assert!(is_gap(out_for_a_while(left), 1, 0, 2600..4000));
}

/// Peer 3 is dropped at 2,500, and has a seat again from 3,000. Peer 2 moves to a relative at `moved`,
/// and is told of no view after that.
fn back_behind_a_mover(moved: u64) -> Story {
    let mut story = Story::new(4, 6000);
    let untold = |at| if at > moved { vec![2] } else { Vec::new() };
    story.commit(Change { dropped: vec![3], ..change(2500, &[0, 1, 2], &[0, 1, 2]) });
    story.commit(Change { untold: untold(3000), ..change(3000, &[0, 1], &[0, 1, 2, 3]) });
    story.act(moved, 2, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
    story
}

#[test]
fn a_speaker_who_has_moved_on_owes_nothing_only_to_those_who_were_seated_after_that() {
    assert!(!is_gap(back_behind_a_mover(2800), 2, 3, 3500..5000));
    assert!(is_gap(back_behind_a_mover(3200), 2, 3, 3500..5000), "it was shown that seat");
    assert!(is_gap(back_behind_a_mover(2800), 2, 1, 3500..5000), "that one sat there before");
}

#[test]
fn whoever_was_seated_after_a_member_moved_on_still_owes_it_audio() {
    assert!(is_gap(back_behind_a_mover(2800), 3, 2, 3500..5000));
}

#[test]
fn a_dropped_speaker_owes_nothing_behind_the_last_view_that_it_sat_in_until_it_is_back() {
    assert!(!is_gap(dropped_in_turn(true), 3, 4, 2060..4560));
    assert!(is_gap(dropped_in_turn(true), 3, 4, 2060..5200));
    assert!(!is_gap(dropped_in_turn(false), 3, 4, 3100..4560));
    assert!(is_gap(dropped_in_turn(false), 3, 4, 3100..5200));
}

/// Peer 2 is dropped and moves to a relative. At 4,000 it has a seat here again, which it never uses.
#[test]
fn that_an_earlier_life_was_on_the_air_shows_no_key_in_common() {
    let is_owed = |restarts: bool| {
        let mut story = Story::new(4, 6000);
        let untold = |change| Change { untold: vec![2], ..change };
        if restarts {
            story.restart(2600, 2);
        }
        story.act(2800, 2, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
        story.commit(Change { dropped: vec![2], ..untold(change(3000, &[0, 1, 3], &[0, 1, 3])) });
        story.commit(untold(change(4000, &[0, 1], &[0, 1, 3, 2])));
        is_gap(story, 3, 2, 4100..5500)
    };
    assert!(is_owed(false) && !is_owed(true));
}
