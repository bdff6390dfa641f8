//! Each figure has the value that a small history gives by hand.

use muster_node::{Action, Event, Refusal, Sealed, Transmit};

use super::promises::{assert_holds, split};
use super::story::{CALL, Change, Story, change, ms};
use crate::record::{Deed, LinkSetting};
use crate::report::{Figure, RunReport};

/// Speakers are out of step, so a time that ends with a frame is known to within 20 ms.
#[track_caller]
fn assert_about(figure: Figure, count: u64, least: f64) {
    assert_eq!(figure.count, count, "{figure:?}");
    assert!((least..=least + 20.1).contains(&figure.max.unwrap()), "{figure:?}");
}

fn exactly(count: u64, ms: f64) -> Figure {
    Figure { count, p50: Some(ms), p99: Some(ms), max: Some(ms) }
}

#[test]
fn a_quiet_call_counts_frames_and_costs_within_its_duration() {
    let mut story = Story::new(3, 3000);
    story.lost.push((0, 1, 2000..2060));
    for at in [500, 1500, 2500, 3200] {
        let transmit = Transmit { to: ([127, 0, 0, 1], 9).into(), bytes: vec![0; 569] };
        story.act(at, 0, Action::Send(transmit));
    }
    (story.log.cpu_us, story.log.pss_kb) = (Some(2985), vec![1024, 4096, 2048]);
    let report = assert_holds(story);
    assert_eq!((report.frames_due, report.frames_played), (600, 597));
    assert_eq!(report.played_percent, Some(99.5));
    assert_eq!(report.timed.frame_delay_ms, exactly(597, 30.0));
    assert_eq!(report.timed.gap_ms, Figure { p50: Some(0.0), ..exactly(6, 60.0) });
    assert_eq!((report.cpu_us_per_frame, report.bytes_per_frame), (Some(5.0), Some(2.0)));
    assert_eq!(report.packets_per_frame, Some(2.0 / 597.0));
    assert_eq!((report.peer_pss_mb.p50, report.peer_pss_mb.max), (Some(2.0), Some(4.0)));
    assert_eq!(report.uplink_kbit.max, Some(4.776));
    assert_eq!((report.views, report.timed.on_air_ms), (0, Figure::default()));
    assert_eq!(report.by_call["ops"].gap_ms, report.timed.gap_ms);
}

#[test]
fn a_hole_is_over_100_ms_that_the_player_cannot_fill() {
    let holes = |lost: &[std::ops::Range<u64>]| {
        let mut story = Story::new(2, 5000);
        story.log.expect.at_most.insert("holes_per_100".into(), 1e3);
        story.lost.extend(lost.iter().map(|it| (0, 1, it.clone())));
        let report = story.check();
        (report.holes_per_100.unwrap(), report.transmissions_heard)
    };
    assert_eq!(holes(&[2000..2100, 3000..3060]), (0.0, 2));
    assert_eq!(holes(&[2000..2160, 3000..3060, 4000..4400]), (100.0, 2));
    assert_eq!(holes(&[900..1200, 4800..9000]), (100.0, 2));
}

#[test]
fn a_late_frame_is_not_played_and_a_slow_link_is_allowed_longer() {
    let played = |delay_ms| {
        let mut story = Story::new(2, 2000);
        story.log.calls[0].late_ms = 20.0;
        story.deed(0, Deed::Network(vec![1], LinkSetting { delay_ms, ..LinkSetting::default() }));
        story.deed(
            1500,
            Deed::Network(vec![1], LinkSetting { delay_ms: 4.0, ..LinkSetting::default() }),
        );
        story.check().frames_played
    };
    assert_eq!((played(5.0), played(4.9)), (50, 0));
}

#[test]
fn clock_offsets_are_taken_out() {
    let mut story = Story::new(3, 2000);
    story.clock_offsets[1] = 90_000;
    assert_eq!(assert_holds(story).timed.frame_delay_ms, exactly(300, 30.0));
}

#[test]
fn a_process_whose_clock_is_a_little_early_still_belongs_to_its_restart() {
    let mut story = Story::new(3, 4000);
    story.restart(2000, 2);
    story.commit(change(2100, &[0, 1], &[0, 1, 2]));
    story.clock_error_us = -200;
    assert_eq!(assert_holds(story).timed.merge_ms.count, 1);
}

#[test]
fn a_join_lasts_until_the_last_member_has_heard_and_been_heard() {
    let join = |lost| {
        let mut story = Story::new(3, 4000);
        story.deed(2000, Deed::Join(3, 0));
        story.commit(change(2050, &[0, 1], &[0, 1, 2, 3]));
        story.lost.extend(lost);
        assert_holds(story)
    };
    let report = join(None);
    assert_about(report.timed.join_ms, 1, 150.0);
    assert_eq!(report.timed.on_air_ms, report.on_air_by_kind["join"]);
    let stages = &report.on_air_stages;
    assert_eq!(
        [stages.proposed, stages.chosen, stages.saved],
        [50.0, 90.0, 120.0].map(|ms| exactly(1, ms))
    );
    let [seat] = &report.new_seats[..] else { panic!("{:?}", report.new_seats) };
    assert_eq!((seat.peer, seat.leader, seat.kind.as_str()), (3, 0, "join"));
    assert_eq!((seat.queued_ms, &seat.stages_ms[..3]), (0.0, &[50.0, 90.0, 120.0][..]));
    assert_eq!((report.timed.rekey_ms, report.views), (exactly(1, 50.0), 1));
    assert_about(join(Some((3, 1, 0..3000))).timed.join_ms, 1, 1030.0);
    let report = join(Some((1, 3, 0..3000)));
    assert_about(report.timed.join_ms, 1, 1030.0);
    assert!(report.slowest["on_air_ms"][0].detail.ends_with("peer 3 to hear peer 1"));
    assert_eq!(report.timed.gap_ms.max, Some(0.0));
}

#[test]
fn a_leave_lasts_until_the_last_frame_under_the_old_key() {
    let mut story = Story::new(3, 3000);
    story.deed(2000, Deed::Leave(2, 0));
    let old = story.last();
    story.commit(change(2030, &[0, 1], &[0, 1]));
    story.act(2300, 1, story.seal(1, &old, 114, 114));
    let report = assert_holds(story);
    assert_about(report.timed.remove_ms, 1, 300.0);
    assert_about(report.timed.rekey_ms, 1, 250.0);
    assert_eq!(report.played_percent, Some(100.0));
}

#[test]
fn an_old_key_that_is_taken_up_again_after_a_stay_does_not_stretch_a_leave_to_its_end() {
    let mut story = Story::new(4, 4000);
    story.deed(2000, Deed::Leave(3, 0));
    let old = story.last();
    story.commit(change(2030, &[0, 1, 2], &[0, 1, 2]));
    story.deed(3000, Deed::Cut(1));
    let Action::Sealed(branch_id, sealed) = story.seal(1, &old, 175, 175) else { unreachable!() };
    story.act(3520, 1, Action::Sealed(branch_id, Sealed { to: vec![2], ..sealed }));
    assert_eq!(story.check().timed.remove_ms, exactly(1, 100.0));
}

#[test]
fn an_expelled_peers_secrets_are_really_tried() {
    let mut story = Story::new(3, 3000);
    story.expel(2000, 2, &[0, 1]);
    story.commit(Change { barred: vec![2], ..change(2100, &[0, 1], &[0, 1]) });
    let report = assert_holds(story);
    assert_eq!(report.timed.remove_ms, exactly(1, 170.0));
    assert_eq!(report.checked.decrypt_attempts_by_expelled, 2);
    assert_eq!(report.checked.decrypted_by_outsiders, 0);
}

#[test]
fn a_death_is_timed_to_its_drop_and_a_restart_to_the_air() {
    let mut story = Story::new(3, 6000);
    story.deed(2000, Deed::Kill(2));
    story.commit(Change { dropped: vec![2], ..change(4000, &[0, 1], &[0, 1]) });
    story.restart(5000, 2);
    story.commit(change(5100, &[0, 1], &[0, 1, 2]));
    let report = assert_holds(story);
    assert_eq!((report.timed.drop_ms, report.false_evictions), (exactly(1, 2070.0), 0));
    assert_about(report.timed.merge_ms, 1, 200.0);
    assert_eq!(report.on_air_by_kind["restart"], report.timed.merge_ms);
}

#[test]
fn a_peer_that_is_dropped_for_nothing_breaks_time_and_still_stays() {
    let mut story = Story::new(3, 4000);
    story.commit(Change { dropped: vec![2], ..change(2000, &[0, 1], &[0, 1]) });
    story.commit(change(2300, &[0, 1], &[0, 1, 2]));
    let report = story.check();
    assert!(matches!(&report.violations[..], [it] if it.detail.ends_with("who was in reach")));
    assert_eq!((report.false_evictions, report.timed.drop_ms.count), (1, 0));
    assert!(report.timed.gap_ms.max >= Some(300.0), "{report}");
}

#[test]
fn a_split_counts_only_the_small_side_as_returning_and_leaves_out_its_wait() {
    let mut story = Story::new(5, 8000);
    story.deed(2000, split(&[0, 1, 2], &[3, 4, 5]));
    story.deed(3000, Deed::Join(5, 0));
    story.act(3100, 5, Action::Event(CALL, Event::Refused(Refusal::CutOff)));
    story.act(3200, 5, Action::Event(CALL, Event::Refused(Refusal::CutOff)));
    story.commit(Change { dropped: vec![3, 4], ..change(4000, &[0, 1, 2], &[0, 1, 2]) });
    story.deed(6000, Deed::Heal);
    story.commit(change(6200, &[0, 1], &[0, 1, 2, 3, 4, 5]));
    let report = assert_holds(story);
    assert_about(report.timed.merge_ms, 2, 300.0);
    assert_about(report.timed.join_ms, 1, 300.0);
    assert_eq!((report.timed.drop_ms, report.refused), (exactly(2, 2070.0), 1));
    assert_eq!((report.timed.frozen_ms.count, report.timed.gap_ms.max), (0, Some(0.0)));
}

#[test]
fn the_whole_wait_has_the_time_and_the_waits_that_the_headline_leaves_out() {
    let mut story = Story::new(4, 8000);
    story.deed(2000, split(&[0, 1], &[2, 3]));
    story.deed(3000, Deed::Join(4, 0));
    story.deed(3500, Deed::Join(5, 0));
    story.deed(4500, Deed::Kill(5));
    story.deed(6000, Deed::Heal);
    story.commit(change(6200, &[0, 1, 2], &[0, 1, 2, 3, 4]));
    let report = story.check();
    assert_about(report.timed.join_ms, 1, 300.0);
    assert_about(report.timed.whole_wait_ms, report.timed.on_air_ms.count + 1, 3300.0);
    let unended = &report.slowest["whole_wait_ms"][1];
    assert_eq!((unended.peer, unended.ms), (Some(5), 1000.0));
    assert_eq!(report.on_air_samples_ms.len() as u64, report.timed.on_air_ms.count);
    assert!(report.to_string().contains("1 never ended; the longest took 33"), "{report}");
}

#[test]
fn a_returner_that_the_newest_view_omits_is_not_yet_on_the_air() {
    let mut story = Story::new(3, 6000);
    story.deed(2000, Deed::Pause(2));
    let proof = story.commit(Change {
        dropped: vec![2],
        untold: vec![0, 1],
        ..change(4000, &[0, 1], &[0, 1])
    });
    story.deed(4050, Deed::Resume(2));
    (0..2).for_each(|peer| story.install(4200, peer, &story.last(), Some(proof.clone())));
    story.commit(change(4700, &[0, 1], &[0, 1, 2]));
    assert_about(assert_holds(story).timed.merge_ms, 1, 750.0);
}

#[test]
fn nor_is_one_whose_drop_is_already_being_voted_on() {
    let mut story = Story::new(3, 6000);
    story.deed(2000, Deed::Pause(2));
    story.deed(3950, Deed::Resume(2));
    story.commit(Change { dropped: vec![2], ..change(3975, &[0, 1], &[0, 1]) });
    story.commit(change(4700, &[0, 1], &[0, 1, 2]));
    assert_about(assert_holds(story).timed.merge_ms, 1, 850.0);
}

#[test]
fn a_member_on_no_side_keeps_the_call_whole() {
    let mut story = Story::new(3, 3000);
    story.deed(2000, split(&[0], &[1]));
    story.deed(2300, Deed::Heal);
    let report = assert_holds(story);
    assert_eq!((report.timed.merge_ms.count, report.timed.frozen_ms.count), (0, 0));
    assert_eq!((report.timed.gap_ms.max, report.played_percent), (Some(0.0), Some(100.0)));
}

#[test]
fn after_a_blackout_the_call_is_frozen_until_every_member_is_back() {
    let mut story = Story::new(3, 6000);
    (0..3).for_each(|peer| story.deed(2000, Deed::Kill(peer)));
    (0..3).for_each(|peer| story.restart(3000 + 500 * peer as u64, peer));
    assert_eq!(story.check().timed.frozen_ms, exactly(1, 2000.0));
}

#[test]
fn a_full_disk_takes_a_vote_away() {
    let mut story = Story::new(2, 4000);
    story.deed(2000, Deed::Disk { peer: 1, sync_ms: 0.0, full: true });
    story.deed(2700, Deed::Disk { peer: 1, sync_ms: 0.0, full: false });
    let report = assert_holds(story);
    assert_eq!((report.timed.frozen_ms, report.timed.merge_ms.count), (exactly(1, 700.0), 0));
}

#[test]
fn bounds_are_missed_by_a_wrong_value_or_by_none() {
    let mut story = Story::new(2, 2000);
    story.deed(1500, Deed::Other);
    story.log.steps.last_mut().unwrap().due = ms(1493);
    let at_most = [("join_ms.p99", 500.0), ("frozen_ms.count", 0.0), ("lab_lag_ms.max", 6.0)];
    let at_least = [("played_percent", 100.0), ("by_call.ops.frame_delay_ms.p50", 31.0)];
    story.log.expect.at_most = at_most.map(|(field, bound)| (field.into(), bound)).into();
    story.log.expect.at_least = at_least.map(|(field, bound)| (field.into(), bound)).into();
    let report = story.check();
    let missed: Vec<_> =
        report.missed.iter().map(|missed| (&*missed.field, missed.value)).collect();
    let delay = ("by_call.ops.frame_delay_ms.p50", Some(30.0));
    assert_eq!(missed, [("join_ms.p99", None), ("lab_lag_ms.max", Some(7.0)), delay]);
    assert_eq!(report.exit_status(), 3);
    assert!(RunReport::has_field("by_call.a.b.gap_ms.max", ["a.b"]));
    assert!(!RunReport::has_field("gap_ms", []) && !RunReport::has_field("gap_ms.p90", []));
}
