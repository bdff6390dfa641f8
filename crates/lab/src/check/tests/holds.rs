//! Which held frames are due.

use std::ops::Range;

use muster_node::{Action, Event};

use super::promises::assert_holds;
use super::story::{CALL, Story};
use crate::record::Deed;
use crate::report::{Promise, RunReport};

/// In a call of four, from 1 to 7 s, each of these speakers is held for that time.
fn with_holds(must_carry: Option<usize>, holds: &[(usize, Range<u64>)]) -> Story {
    let mut story = Story::new(4, 7000);
    story.log.calls[0].must_carry = must_carry;
    for (speaker, span) in holds {
        story.act(span.start, *speaker, Action::Event(CALL, Event::Held(true)));
        story.act(span.end, *speaker, Action::Event(CALL, Event::Held(false)));
        story.lost.extend((0..4).map(|listener| (*speaker, listener, span.clone())));
    }
    story
}

/// How many frames each listener missed.
fn missed(report: &RunReport) -> u64 {
    (report.frames_due - report.frames_played) / 3
}

#[test]
fn frames_that_are_rightly_held_are_not_due() {
    let report = assert_holds(with_holds(Some(3), &[(0, 2000..5000)]));
    assert_eq!((report.frames_due, missed(&report)), (3 * (4 * 300 - 150), 0));
    assert_eq!((report.held_percent, report.last_held_s), (12.5, 4.0));
}

#[test]
fn held_frames_are_due_without_the_key_or_with_too_few_carried() {
    for must_carry in [None, Some(4)] {
        let report = with_holds(must_carry, &[(0, 2000..5000)]).check();
        assert_eq!((missed(&report), report.held_percent), (150, 12.5));
        assert!(report.broke(Promise::Time));
    }
}

#[test]
fn a_held_or_absent_speaker_does_not_count_among_those_carried() {
    // From 4 to 5 s each of the two has only two others, and the second hold begins wrongly.
    assert_eq!(missed(&with_holds(Some(3), &[(0, 2000..5000), (1, 4000..6000)]).check()), 100);
    let mut story = with_holds(Some(3), &[(0, 2000..5000)]);
    story.deed(4600, Deed::Kill(3));
    assert_eq!(story.check().timed.gap_ms.max, Some(400.0));
}

#[test]
fn a_hold_or_a_release_lasts_at_least_a_second() {
    assert_eq!(missed(&with_holds(Some(3), &[(0, 2000..2900)]).check()), 45);
    assert_eq!(missed(&with_holds(Some(3), &[(0, 2000..3000), (0, 3200..5000)]).check()), 40);
    // Its reason ends after 100 ms, and it must go on for 900 more.
    let mut story = with_holds(Some(3), &[(0, 2000..3000)]);
    story.deed(2100, Deed::Kill(3));
    assert_eq!(story.check().timed.gap_ms.max, Some(0.0));
}

#[test]
fn a_hold_does_not_end_a_run_of_missed_frames() {
    let mut story = with_holds(Some(3), &[(0, 2000..5000)]);
    story.lost.extend([(0, 1, 1800..2000), (0, 1, 5000..5200)]);
    assert_eq!(assert_holds(story).timed.gap_ms.max, Some(400.0));
}
