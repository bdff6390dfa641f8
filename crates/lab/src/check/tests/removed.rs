//! What the removed played.

use muster_node::{Action, Trace};

use super::promises::{assert_breaks, assert_holds};
use super::story::{CALL, Change, Story, change, ms};
use crate::record::{Deed, capture_time, next_sequence};
use crate::report::Promise;

/// Peer 2 is removed by a view that peer 0 installs at 2,060, and plays what peer 0 said at `said`.
fn overheard(removal: Change, said: u64) -> Story {
    let mut story = Story::new(3, 3000);
    story.expel(1900, 2, if removal.barred.is_empty() { &[] } else { &[0, 1] });
    story.deed(1900, Deed::Leave(2, 0));
    story.commit(removal);
    let speaker = story.log.devices[0];
    let frame = story.frame(0, next_sequence(&speaker, ms(said)));
    story.act(said + 100, 2, Action::Play(CALL, speaker, frame));
    story
}

#[test]
fn a_frame_from_after_its_speakers_newest_view_omits_the_listener_breaks_secrecy() {
    let removal = change(2000, &[0, 1], &[0, 1]);
    assert_holds(overheard(removal.clone(), 2030));
    assert_breaks(overheard(removal, 2070), Promise::Secrecy, "whose newest view omits it");
}

#[test]
fn a_frame_from_after_its_speaker_knows_of_a_bar_breaks_secrecy() {
    let removal = Change { barred: vec![2], ..change(2000, &[0, 1], &[0, 1]) };
    assert_holds(overheard(removal.clone(), 2010));
    assert_breaks(overheard(removal, 2070), Promise::Secrecy, "who knew it to be barred");
}

#[test]
fn a_speaker_with_no_seat_is_heard_only_within_the_view_whose_key_it_uses() {
    let mut story = Story::new(3, 3000);
    story.deed(1000, Deed::Join(3, 0));
    let drop = Change { dropped: vec![2], untold: vec![2], ..change(2000, &[0, 1], &[0, 1]) };
    let proof = story.commit(drop);
    story.trace(2100, 2, Trace::Installed(story.last(), Some(proof)));
    let speaker = story.log.devices[2];
    let frame = story.frame(2, next_sequence(&speaker, ms(2500)));
    story.act(2600, 3, Action::Play(CALL, speaker, frame));
    assert_breaks(story, Promise::Secrecy, "under a view that omits it");
}

#[test]
fn a_view_of_a_few_milliseconds_forbids_the_frames_that_were_sealed_in_them() {
    let overheard = |omitted_ms: u64| {
        let mut story = Story::new(3, 3000);
        let speaker = story.log.devices[0];
        let sequence = next_sequence(&speaker, ms(2100));
        let said = capture_time(&speaker, sequence).as_micros() / 1000;
        story.commit(Change { dropped: vec![2], ..change(said - 63, &[0, 1], &[0, 1]) });
        story.commit(change(said - 63 + omitted_ms, &[0, 1], &[0, 1, 2]));
        story.lost.push((0, 2, said..said + 1));
        story.act(said + 100, 2, Action::Play(CALL, speaker, story.frame(0, sequence)));
        story.check().violations.iter().any(|it| it.detail.contains("whose newest view omits it"))
    };
    assert!(overheard(5) && !overheard(2));
}
