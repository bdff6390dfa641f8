//! What the removed played.

use muster_node::Action;

use super::promises::{assert_breaks, assert_holds};
use super::story::{CALL, Change, Story, change, ms};
use crate::record::{Deed, next_sequence};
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
