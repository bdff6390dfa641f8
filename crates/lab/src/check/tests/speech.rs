//! Muted arrivals, real silences, late drops and full disks, on small histories.

use muster_node::{Action, Trace, Transmit};

use super::promises::assert_holds;
use super::story::{CALL, Change, Story, change};
use crate::record::Deed;
use crate::report::Promise;

/// Peer 3 asks at 1,500 to join a call of three. It has saved its view at 2,070.
fn muted_join(silent: &[usize], peer_2_is_told: u64) -> Story {
    let mut story = Story::new(3, 4000);
    (story.log.calls[0].muted_arrivals, story.silent) = (true, silent.into());
    story.deed(1500, Deed::Join(3, 0));
    let proof = story.commit(Change { untold: vec![2], ..change(2000, &[0, 1], &[0, 1, 2, 3]) });
    story.install(peer_2_is_told, 2, &story.last(), Some(proof));
    story
}

#[test]
fn a_muted_newcomer_is_on_the_air_once_it_has_saved_a_view_whose_key_all_hold() {
    let waited = |told| assert_holds(muted_join(&[0, 1, 2, 3], told)).timed.join_ms.max;
    assert_eq!((waited(2060), waited(2400)), (Some(570.0), Some(900.0)));
}

#[test]
fn a_muted_newcomer_must_still_hear_those_who_talk() {
    let mut story = muted_join(&[1, 2, 3], 2060);
    story.lost.push((0, 3, 0..2500));
    let waited = assert_holds(story).timed.join_ms.max.unwrap();
    assert!((1030.0..=1050.1).contains(&waited), "{waited}");
}

#[test]
fn a_silence_lasts_from_one_played_frame_to_the_next() {
    let mut story = Story::new(2, 3000);
    // Five frames come in one burst, all in time, and so make no gap.
    story.lost.push((0, 1, 2000..2100));
    let device = story.log.devices[0];
    let first = crate::record::next_sequence(&device, super::story::ms(2000));
    for sequence in first..first + 5 {
        story.act(2150, 1, Action::Play(CALL, device, story.frame(0, sequence)));
    }
    let timed = assert_holds(story).timed;
    assert_eq!(timed.gap_ms.max, Some(0.0));
    assert!((119.9..=120.1).contains(&timed.silence_ms.max.unwrap()), "{timed:?}");
}

#[test]
fn packets_are_counted_by_their_first_byte_and_a_multicast_counts_once() {
    let mut story = Story::new(3, 3000);
    for (to, first) in
        [([10, 0, 0, 1], 5), ([10, 0, 0, 2], 5), ([239, 192, 0, 1], 5), ([10, 0, 0, 1], 6)]
    {
        story.act(1500, 0, Action::Send(Transmit { to: (to, 9).into(), bytes: vec![first; 72] }));
    }
    let report = assert_holds(story);
    let kinds = report.traffic.iter().map(|it| (it.first_byte, it.multicast, it.bytes));
    assert!(kinds.eq([(5, false, 200), (5, true, 100), (6, false, 100)]));
    assert_eq!((report.packets_per_s, report.air_percent), (Some(2.0), None));
}

#[test]
fn a_drop_that_got_a_vote_while_its_peer_was_away_is_late_and_not_false() {
    let counts = |voted| {
        let mut story = Story::new(3, 6000);
        story.deed(1200, Deed::Pause(2));
        story.deed(2000, Deed::Resume(2));
        let drop = Change { dropped: vec![2], ..change(3500, &[0, 1], &[0, 1]) };
        let vote = Trace::VoteSaved(story.draft(&drop), Default::default());
        story.trace(voted, 0, vote);
        story.commit(drop);
        story.commit(change(3700, &[0, 1], &[0, 1, 2]));
        let report = story.check();
        (report.late_drops, report.false_evictions)
    };
    assert_eq!((counts(1900), counts(2100)), ((1, 0), (0, 1)));
}

#[test]
fn so_is_one_that_was_proposed_within_500_ms_of_a_heal() {
    let counts = |proposed| {
        let mut story = Story::new(3, 6000);
        story.deed(1200, super::promises::split(&[0, 1], &[2]));
        story.deed(2000, Deed::Heal);
        let drop = Change { dropped: vec![2], ..change(3500, &[0, 1], &[0, 1]) };
        story.trace(proposed, 0, Trace::Proposed(story.draft(&drop)));
        story.commit(drop);
        story.commit(change(3700, &[0, 1], &[0, 1, 2]));
        let report = story.check();
        (report.late_drops, report.false_evictions)
    };
    assert_eq!((counts(2400), counts(2600)), ((1, 0), (0, 1)));
}

#[test]
fn a_member_with_a_full_disk_stays() {
    let mut story = Story::new(3, 4000);
    story.deed(1500, Deed::Disk { peer: 2, sync_ms: 0.0, full: true });
    story.lost.push((2, 0, 2000..2600));
    assert!(story.check().broke(Promise::Time));
}

#[test]
fn a_member_has_changed_keys_once_it_has_saved_the_view_unless_its_disk_is_full() {
    let rekey = |full| {
        let mut story = Story::new(4, 4000);
        story.silent = vec![0, 1, 2, 3];
        story.log.calls[0].muted_arrivals = true;
        story.deed(1500, Deed::Disk { peer: 2, sync_ms: 0.0, full });
        story.deed(1900, Deed::Leave(3, 0));
        // The votes are on disk at 2,020. Peer 2 is told at 2,300, and saves at 3,010.
        let proof =
            story.commit(Change { untold: vec![2], ..change(2000, &[0, 1, 3], &[0, 1, 2]) });
        story.trace(2300, 2, Trace::Installed(story.last(), Some(proof.clone())));
        story.deed(2900, Deed::Disk { peer: 2, sync_ms: 0.0, full: false });
        story.install(3000, 2, &story.last(), Some(proof));
        assert_holds(story).timed.rekey_ms.max
    };
    assert_eq!((rekey(false), rekey(true)), (Some(990.0), Some(280.0)));
}
