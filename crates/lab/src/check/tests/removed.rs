//! What the removed played.

use muster_node::{Action, Event, Kept, Motion, Poll, PollId, Trace};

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

/// Shows peer 0 the question whether to expel peer 2, which takes two yeses.
fn show_poll(story: &mut Story, at: u64, outcome: Option<bool>) {
    let (id, subject, name) = (PollId(1), story.log.devices[2], "x".parse().unwrap());
    let (motion, mine) = (Motion::Expel, Some(true));
    let no = usize::from(outcome == Some(false));
    let poll =
        Poll { id, motion, subject, name, yes: 2, no, needed: 2, away: Vec::new(), mine, outcome };
    story.act(at, 0, Action::Event(CALL, Event::Poll(poll)));
}

/// How peer 0 comes to know, at 2 s, that peer 2 has been voted out.
type Learns = fn(&mut Story);
const IS_SHOWN: Learns = |story| show_poll(story, 2000, None);
const VOTES: Learns = |story| {
    let view = story.draft(&Change { barred: vec![2], ..change(2000, &[0, 1], &[0, 1]) });
    story.trace(1990, 1, Trace::Proposed(view.clone()));
    story.trace(2000, 0, Trace::VoteSaved(view, Default::default()));
};

/// The people who `agree` vote to expel peer 2, and peer 0 `learns` of a majority. No view follows, and
/// one pair is deaf from then on.
fn deaf_after_a_vote(
    agree: &[usize],
    learns: Learns,
    (speaker, listener): (usize, usize),
) -> Story {
    let mut story = Story::new(3, 16_000);
    story.expel(1900, 2, agree);
    learns(&mut story);
    story.lost.push((speaker, listener, 2000..17_000));
    story
}

#[test]
fn only_one_who_knows_of_a_real_majority_owes_no_audio_and_only_to_the_voted_out() {
    for learns in [IS_SHOWN, VOTES] {
        let mut in_time = deaf_after_a_vote(&[0, 1], learns, (0, 2));
        in_time.lost = vec![(0, 2, 2000..11_900)];
        assert_holds(in_time);
        assert_breaks(deaf_after_a_vote(&[0, 1], learns, (0, 2)), Promise::Time, "from 11.0");
        let no_majority = [(&[0][..], (0, 2)), (&[0, 2], (0, 2))];
        let other_pairs = [(1, 2), (0, 1), (2, 0)].map(|pair| (&[0, 1][..], pair));
        for (agree, pair) in no_majority.into_iter().chain(other_pairs) {
            for promise in [Promise::Time, Promise::Progress] {
                assert_breaks(deaf_after_a_vote(agree, learns, pair), promise, "missed");
            }
        }
    }
}

#[test]
fn audio_is_owed_before_a_vote_to_expel_and_once_the_people_have_said_no() {
    let mut early = deaf_after_a_vote(&[0, 1], IS_SHOWN, (0, 2));
    early.lost.push((0, 2, 1100..1800));
    assert_breaks(early, Promise::Time, "missed");
    let mut lapsed = deaf_after_a_vote(&[0, 1], IS_SHOWN, (0, 2));
    show_poll(&mut lapsed, 3000, Some(false));
    assert_breaks(lapsed, Promise::Progress, "missed");
    let mut overtaken = deaf_after_a_vote(&[0, 1], VOTES, (0, 2));
    overtaken.commit(change(3000, &[1, 2], &[0, 1, 2]));
    assert_breaks(overtaken, Promise::Progress, "missed");
}

/// Peer 4 is dropped, and then peer 3, which learns that at 3,100 and is back at 4,560.
pub fn dropped_in_turn(sits_between: bool) -> Story {
    let mut story = Story::new(5, 6000);
    let untold = if sits_between { Vec::new() } else { vec![3] };
    let first = Change { dropped: vec![4], untold, ..change(2000, &[0, 1, 2], &[0, 1, 2, 3]) };
    let proof = story.commit(first);
    if !sits_between {
        story.trace(3100, 3, Trace::Installed(story.last(), Some(proof)));
    }
    let proof =
        story.commit(Change { dropped: vec![3, 4], ..change(3000, &[0, 1, 2], &[0, 1, 2]) });
    story.trace(3100, 3, Trace::Installed(story.last(), Some(proof)));
    story.commit(change(4500, &[0, 1, 2], &[0, 1, 2, 3, 4]));
    story
}

#[test]
fn a_speaker_with_no_seat_goes_back_behind_no_view_that_it_sat_in() {
    let goes_back = |sits_between| {
        let mut story = dropped_in_turn(sits_between);
        let (speaker, shared) = (story.log.devices[3], story.views[story.views.len() - 4].clone());
        let sequence = next_sequence(&speaker, ms(3500));
        story.silent.push(3);
        story.act(3520, 3, story.seal(3, &shared, sequence, sequence));
        story.act(3600, 4, Action::Play(CALL, speaker, story.frame(3, sequence)));
        story.check().violations.iter().any(|it| it.detail.contains("gone back"))
    };
    assert!(goes_back(true) && goes_back(false));
}

/// Gives `peer` the notice about peer 2.
fn warn(story: &mut Story, at: u64, peer: usize) {
    let mut notice = crate::cards::notice(0, 2);
    notice.device = story.log.devices[2];
    story.act(at, peer, Action::Keep(vec![Kept::Notice(notice)]));
}

#[test]
fn a_yes_where_no_person_is_asked_counts_only_from_a_device_that_knew_of_a_cause() {
    let is_a_minoritys = |warned_at: Option<u64>, seconds: bool| {
        let mut story = Story::new(3, 3000);
        story.expel(1900, 2, &[0]);
        warned_at.into_iter().for_each(|at| warn(&mut story, at, 1));
        if seconds {
            story.trace(1950, 1, Trace::Agrees(story.log.devices[2]));
        }
        story.commit(Change { barred: vec![2], ..change(2000, &[0, 1], &[0, 1]) });
        story.check().violations.iter().any(|it| it.detail.contains("no majority voted"))
    };
    assert!(!is_a_minoritys(Some(1940), true));
    assert!(is_a_minoritys(None, true) && is_a_minoritys(Some(1960), true));
    assert!(is_a_minoritys(Some(1940), false));
}

/// Peer 0 wakes, and in one instant learns of the seat of peer 2 and of its revocation.
#[test]
fn a_frame_that_is_sealed_in_the_instant_of_a_notice_breaks_secrecy_only_if_it_came_second() {
    let leaks = |is_warned_first: bool, goes_on: bool| {
        let mut story = Story::new(3, 3000);
        let speaker = story.log.devices[0];
        let sequence = next_sequence(&speaker, ms(2000));
        story.silent.push(0);
        story.commit(Change { dropped: vec![2], ..change(1500, &[0, 1], &[0, 1]) });
        let proof = story.commit(Change { untold: vec![0], ..change(1800, &[1, 0], &[0, 1, 2]) });
        story.install(2100, 0, &story.last(), Some(proof));
        if is_warned_first {
            warn(&mut story, 2100, 0);
        }
        story.act(2100, 0, story.seal(0, &story.last(), sequence, sequence));
        warn(&mut story, 2100, 0);
        if goes_on {
            story.act(2100, 0, story.seal(0, &story.last(), sequence + 1, sequence + 1));
        }
        let played = story.frame(0, sequence + u32::from(goes_on));
        story.act(2130, 2, Action::Play(CALL, speaker, played));
        story.check().violations.iter().any(|it| it.detail.contains("peer 2 played 1 frames"))
    };
    assert_eq!([leaks(false, false), leaks(true, false), leaks(false, true)], [false, true, true]);
}
