//! New seats on the small side of a split.

use muster_node::{Action, EpochSecret, Event, Phase, Trace};

use super::promises::{assert_breaks, split};
use super::relatives::{RELATIVE, found_relative};
use super::story::{CALL, Story};
use crate::record::{Deed, PeerIndex};
use crate::report::Promise;

/// Peers 0 and 1 are cut off from three others, and get the key of a relative. Some `act` first.
fn seated_elsewhere(act: &[PeerIndex]) -> Story {
    let mut story = Story::new(5, 4000);
    story.deed(2000, split(&[0, 1], &[2, 3, 4]));
    act.iter().for_each(|&peer| story.regroup(2900, peer));
    let view = found_relative(&mut story, &[0, 1], &[]);
    for peer in [0, 1] {
        let key = Trace::Secret(view.clone(), EpochSecret([9; 32].into()));
        story.act(3000, peer, Action::Trace(RELATIVE, key));
    }
    story
}

#[test]
fn each_member_of_a_minority_needs_an_act_of_its_own_for_a_seat_in_another_call() {
    assert!(!seated_elsewhere(&[0, 1]).check().broke(Promise::Minority));
    assert_breaks(seated_elsewhere(&[0]), Promise::Minority, "peer 1 was seated");
    assert_breaks(seated_elsewhere(&[1]), Promise::Minority, "peer 0 was seated");
}

#[test]
fn an_ordinary_press_moves_nobody_who_can_talk() {
    let mut story = seated_elsewhere(&[0]);
    story.act(2800, 1, Action::Event(CALL, Event::RegroupOffered { successor: RELATIVE }));
    story.press(2900, 1, RELATIVE);
    assert_breaks(story, Promise::Minority, "peer 1 was seated");
}

#[test]
fn a_newcomer_may_open_no_call_unasked_beside_a_frozen_one() {
    let opened = |sides: [&[PeerIndex]; 2]| {
        let mut story = Story::new(5, 4000);
        story.deed(500, split(sides[0], sides[1]));
        story.deed(500, Deed::Join(5, 0));
        let view = found_relative(&mut story, &[5], &[]);
        story.act(
            3000,
            5,
            Action::Trace(RELATIVE, Trace::Secret(view, EpochSecret([9; 32].into()))),
        );
        story
    };
    assert!(!opened([&[5], &[0, 1, 2, 3, 4]]).check().broke(Promise::Minority));
    assert_breaks(opened([&[0, 1, 5], &[2, 3, 4]]), Promise::Minority, "opened unasked beside");
}

#[test]
fn an_act_that_led_to_one_call_opens_no_other_after_a_hang_up() {
    let mut story = Story::new(5, 4000);
    story.deed(500, split(&[0, 1, 5], &[2, 3, 4]));
    story.deed(500, Deed::Join(5, 0));
    story.regroup(600, 5);
    for (at, phase) in [(700, Phase::Live), (800, Phase::Leaving)] {
        story.act(at, 5, Action::Event(CALL, Event::Phase(phase)));
    }
    let view = found_relative(&mut story, &[5], &[]);
    let key = Trace::Secret(view, EpochSecret([9; 32].into()));
    story.act(3000, 5, Action::Trace(RELATIVE, key));
    assert_breaks(story, Promise::Minority, "opened unasked beside");
}
