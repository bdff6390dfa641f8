//! Faults that leave no gap in a call that goes on, or that an exception could hide.

use muster_node::{Ending, Event, Trace, ViewNumber};

use super::promises::{assert_breaks, split};
use super::story::{CALL, Change, Story, change};
use crate::record::entry::Act;
use crate::record::{Deed, DiskState, LinkSetting};
use crate::report::{Promise, Violation};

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

#[test]
fn a_newcomer_must_come_to_be_heard_by_a_seated_member_whose_disk_is_full() {
    let mut story = Story::new(3, 14_000);
    story.deed(2000, Deed::Join(3, 0));
    story.commit(change(2100, &[0, 1], &[0, 1, 2, 3]));
    story.deed(2172, Deed::Disk { peer: 2, sync_ms: 0.0, full: true });
    story.lost.push((3, 2, 0..15_000));
    assert_breaks(story, Promise::Progress, "peer 3's join");
}

#[test]
fn a_bar_excuses_no_gap_of_a_speaker_whose_view_does_not_seat_the_barred() {
    let mut story = Story::new(3, 5000);
    story.expel(1900, 2, &[0, 1]);
    story.commit(Change { barred: vec![2], ..change(2000, &[0, 1], &[0, 1]) });
    story.lost.push((0, 1, 2100..3000));
    assert_breaks(story, Promise::Time, "peer 1 missed");
}

#[test]
fn a_rekey_waits_for_an_address_only_if_every_member_has_moved() {
    let is_late = |movers: &[usize]| {
        let mut story = Story::new(3, 5000);
        movers.iter().for_each(|&peer| story.deed(1900, Deed::Move(peer)));
        story.lost.extend([(0, 1), (1, 0), (1, 2), (2, 1)].map(|(a, b)| (a, b, 1800..6000)));
        story.deed(2000, Deed::Leave(2, 0));
        let proof = story.commit(Change { untold: vec![1], ..change(2000, &[0, 2], &[0, 1]) });
        story.install(4500, 1, &story.last(), Some(proof));
        story.check().violations.iter().any(|it| it.detail.contains("view 3's key for"))
    };
    assert!(is_late(&[1, 2]) && !is_late(&[0, 1, 2]));
}

/// All five move before their votes are counted. Peer 1 is soon handed a ticket, and `more` with it.
#[test]
fn a_vote_that_nobody_has_counted_waits_only_until_a_majority_has_an_address() {
    let is_late = |more: &[usize], counted_at: u64| {
        let mut story = Story::new(5, 7000);
        let pairs = (0..5).flat_map(|a| (0..5).map(move |b| (a, b)));
        story.lost.extend(pairs.map(|(a, b)| (a, b, 1800..8000)));
        let all = [0, 1, 2, 3, 4];
        let proof = story.commit(Change { untold: vec![1], ..change(counted_at, &all, &all) });
        story.trace(2000, 0, Trace::Proposed(story.last()));
        for peer in all {
            story.trace(2020, peer, Trace::VoteSaved(story.last(), proof.ballot()));
            story.deed(2030, Deed::Move(peer));
        }
        [1].iter().chain(more).for_each(|&peer| story.choose(2500, peer, Act::Ticket(CALL)));
        story.install(5600, 1, &story.last(), Some(proof));
        let is_ours = |it: &Violation| it.detail.contains("peer 1 did not change to view 3's key");
        story.check().violations.iter().any(is_ours)
    };
    assert!(!is_late(&[], 5500) && !is_late(&[2], 5500));
    assert!(is_late(&[2, 3], 5500), "three could finish the vote");
    assert!(is_late(&[], 2800), "one member could show it the certificate");
}

#[test]
fn damage_to_where_a_frames_count_began_breaks_integrity() {
    let mut story = Story::new(2, 2000);
    let mut frame = story.frame(0, 70);
    frame.payload[0] ^= 1;
    story.act(1500, 1, muster_node::Action::Play(CALL, story.log.devices[0], frame));
    assert_breaks(story, Promise::Integrity, "not what a member said");
}

/// Peer 0 hangs up, restarts on an old disk, and forgets the call. Peer 2 then waits for a seat in vain.
#[test]
fn a_leaver_that_forgets_the_call_is_excused_its_vote_only_if_its_disk_listed_it_alone() {
    let is_owed_a_seat = |number: usize| {
        let mut story = Story::new(2, 16_000);
        story.deed(1500, Deed::Leave(0, 0));
        story.deed(1500, Deed::Restart(0, DiskState::Old));
        story.trace(1500, 0, Trace::Restored(story.views[number - 1].clone()));
        story.act(1501, 0, muster_node::Action::Event(CALL, Event::Ended(Ending::Left)));
        story.deed(2000, Deed::Join(2, 0));
        story.check().violations.iter().any(|it| it.detail.contains("peer 2's join"))
    };
    assert!(is_owed_a_seat(2) && !is_owed_a_seat(1));
}
