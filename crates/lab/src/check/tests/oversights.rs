//! Faults that leave no gap in a call that goes on, or that an exception could hide.

use muster_node::{Event, ViewNumber};

use super::promises::{assert_breaks, split};
use super::story::{CALL, Change, Story, change};
use crate::record::{Deed, LinkSetting};
use crate::report::Promise;

fn warned(event: Event, deed: Deed) -> Story {
    let mut story = Story::new(2, 3000);
    story.deed(1500, deed);
    story.act(2000, 1, muster_node::Action::Event(CALL, event));
    story
}

#[test]
fn an_alarm_needs_a_cause() {
    let fork = Event::Forked { view: ViewNumber(2), signers: Vec::new() };
    assert_breaks(warned(fork, Deed::Steal(1)), Promise::OneView, "a fork");
    assert_breaks(warned(Event::Twin, Deed::Steal(0)), Promise::Progress, "a twin");
    assert_eq!(warned(Event::Twin, Deed::Steal(1)).check().exit_status(), 0);
}

#[test]
fn a_call_that_stays_frozen_after_the_last_regroup_breaks_progress() {
    let mut story = Story::new(3, 4000);
    [1, 2].into_iter().for_each(|peer| story.deed(1500, Deed::Kill(peer)));
    story.deed(4000, Deed::Regroup(0, 0));
    assert_breaks(story, Promise::Progress, "peer 0 regrouped at the end");
}

#[test]
fn a_narrow_path_excuses_a_gap_only_below_576_bytes() {
    let has_gap = |mtu| {
        let mut story = Story::new(2, 4000);
        story.deed(1000, Deed::Network(vec![0], LinkSetting { mtu, ..LinkSetting::default() }));
        story.lost.push((0, 1, 2000..3000));
        story.check().broke(Promise::Time)
    };
    assert!(has_gap(576) && !has_gap(575));
}

#[test]
fn a_view_that_is_saved_late_excuses_no_gap_after_the_next_has_seated_the_listener() {
    let mut story = Story::new(3, 6000);
    story.deed(1100, split(&[0, 1], &[2]));
    story.commit(Change { dropped: vec![2], ..change(2500, &[0, 1], &[0, 1]) });
    let without = story.last();
    story.deed(2600, Deed::Heal);
    story.commit(change(2700, &[0, 1], &[0, 1, 2]));
    story.act(2900, 0, muster_node::Action::Event(CALL, Event::View(without)));
    story.lost.push((0, 2, 4000..5000));
    assert_breaks(story, Promise::Time, "peer 2 missed");
}
