//! Each check fires on its violation, and is silent where the contract exempts.

use muster_node::{Action, EpochSecret, Event, Sealed, Trace, ViewNumber};

use super::story::{CALL, Change, Story, change, recode};
use crate::check::certificate::format;
use crate::record::{Deed, DiskState, LinkSetting};
use crate::report::{Promise, RunReport};

#[track_caller]
pub fn assert_breaks(story: Story, promise: Promise, words: &str) {
    let report = story.check();
    let mut violations = report.violations.iter();
    assert!(violations.any(|v| v.promise == promise && v.detail.contains(words)), "{report}");
    assert_eq!(report.exit_status(), 1);
}

#[track_caller]
pub fn assert_holds(story: Story) -> RunReport {
    let report = story.check();
    assert_eq!(report.exit_status(), 0, "{report}");
    report
}

pub fn split(first: &[usize], second: &[usize]) -> Deed {
    Deed::Split { sides: vec![first.into(), second.into()], one_way: false }
}

/// A call of three that peer 3 asks to join at 2 s.
fn joining(end: u64) -> Story {
    let mut story = Story::new(3, end);
    story.deed(2000, Deed::Join(3, 0));
    story
}

#[test]
fn two_lists_for_one_number_break_one_view() {
    let mut story = joining(3000);
    let fork = story.draft(&change(2000, &[2], &[2, 3]));
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    story.trace(2500, 2, Trace::Installed(fork, None));
    assert_breaks(story, Promise::OneView, "as view 3 at 1.500 s, but peer 0 took");
}

#[test]
fn a_certificate_needs_a_majority_of_seat_keys() {
    for (members, voters, restarted, holds) in [
        (3, &[0][..], &[][..], false),
        (3, &[0, 1], &[], true),
        (3, &[0, 1], &[1], false),
        (3, &[0, 1, 2], &[0, 1, 2], false),
        (3, &[0, 1, 2], &[1, 2], false),
        (3, &[0, 1, 2], &[2], false),
        (3, &[0, 0], &[], false),
        (4, &[0, 1], &[], false),
        (4, &[0, 1, 2], &[2], false),
        (4, &[0, 1, 2], &[], true),
    ] {
        let mut story = if members == 3 { joining(3000) } else { Story::new(4, 3000) };
        story.commit(Change { restarted: restarted.into(), ..change(2000, voters, &[0, 1, 2, 3]) });
        assert_eq!(!story.check().broke(Promise::OneView), holds, "{voters:?} {restarted:?}");
    }
}

#[test]
fn the_expelled_is_no_part_of_the_majority() {
    let mut story = Story::new(3, 3000);
    story.expel(2000, 2, &[0, 1]);
    story.commit(Change { barred: vec![2], ..change(2000, &[0, 2], &[0, 1]) });
    assert_breaks(story, Promise::OneView, "no quorum of 3");
}

#[test]
fn one_peers_forged_certificate_breaks_one_view() {
    let mut story = joining(3000);
    let real = story.commit(Change { untold: vec![2], ..change(2000, &[0, 1], &[0, 1, 2, 3]) });
    let mut forged: format::Certificate = recode(&real);
    let format::Proof::Each(votes) = &mut forged.proof else { panic!("the call is small") };
    votes[1][0] ^= 1;
    let forged = recode(&forged);
    story.install(2060, 2, &story.last(), Some(forged));
    assert_breaks(story, Promise::OneView, "bad signature from seat 1");
}

#[test]
fn a_view_that_nobody_certified_breaks_one_view() {
    let mut story = joining(3000);
    let view = story.draft(&change(2000, &[0], &[0, 1, 2, 3]));
    story.install(2000, 0, &view, None);
    assert_breaks(story, Promise::OneView, "has no certificate");
}

#[test]
fn a_kept_secret_lets_the_departed_listen_and_the_newcomer_hear_the_past() {
    let mut story = Story::new(3, 3000);
    story.stale_keys.push(3);
    story.deed(2000, Deed::Leave(2, 0));
    story.commit(change(2000, &[0, 1], &[0, 1]));
    assert_breaks(story, Promise::Secrecy, "peer 2, which has no seat, opens peer 0's frame");

    let mut story = joining(3000);
    story.stale_keys.push(3);
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    assert_breaks(story, Promise::Secrecy, "under view 2 with its secret of view 3");
}

#[test]
fn a_leaked_secret_breaks_secrecy() {
    let mut story = Story::new(3, 3000);
    story.deed(2000, Deed::Leave(2, 0));
    story.commit(change(2000, &[0, 1], &[0, 1]));
    let secret = EpochSecret(story.secret(&story.last()).into());
    story.trace(2010, 2, Trace::Secret(story.last(), secret));
    assert_breaks(story, Promise::Secrecy, "peer 2, which has no seat");
}

#[test]
fn frames_that_no_member_can_open_make_the_run_uncheckable() {
    let mut story = Story::new(2, 2000);
    let sealed = Sealed { view: ViewNumber(2), sequence: 70, to: vec![1], sframe: vec![0; 40] };
    story.act(1400, 0, Action::Sealed(CALL, sealed));
    let report = story.check();
    assert_eq!(report.exit_status(), 2);
    assert!(report.failures[0].contains("no secret opens peer 0's frame"), "{report}");
}

#[test]
fn a_view_reported_before_its_sync_breaks_disk() {
    let mut story = joining(3000);
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    story.act(2065, 1, Action::Event(CALL, Event::View(story.last())));
    assert_breaks(story, Promise::Disk, "peer 1 reported view 3 saved, but had synced view 2");
}

#[test]
fn a_write_from_before_a_call_was_forgotten_saves_nothing_of_its_next_record() {
    let mut story = joining(3000);
    story.act(1990, 3, Action::Save(CALL, muster_node::Write::Append(Vec::new())));
    story.act(1995, 3, Action::Forget(CALL));
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    assert_breaks(story, Promise::Disk, "peer 3 reported view 3 saved, but had synced view 0");
}

#[test]
fn a_counter_used_twice_breaks_disk_even_across_a_restart() {
    for restarts in [false, true] {
        let mut story = Story::new(3, 3000);
        if restarts {
            story.restart(2000, 1);
        }
        story.act(2400, 1, story.seal(1, &story.last(), 120, 60));
        assert_breaks(story, Promise::Disk, "counter 60 was used twice");
    }
}

#[test]
fn only_an_old_disk_may_give_back_an_old_view_and_it_must_not_be_shown() {
    let restarted = |disk| {
        let mut story = joining(3000);
        story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
        story.deed(2500, Deed::Restart(1, disk));
        story.trace(2500, 1, Trace::Restored(story.views[1].clone()));
        story.commit(change(2600, &[0, 2, 3], &[0, 1, 2, 3]));
        story
    };
    assert_holds(restarted(DiskState::Old));
    assert_breaks(restarted(DiskState::Intact), Promise::Disk, "restarted in view 2");
    let mut story = restarted(DiskState::Old);
    story.act(2510, 1, Action::Event(CALL, Event::View(story.views[1].clone())));
    assert_breaks(story, Promise::Disk, "went back to view 2");
}

#[test]
fn a_commit_on_the_small_side_breaks_minority() {
    let mut story = joining(3000);
    story.deed(1500, split(&[0, 3], &[1, 2]));
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    assert_breaks(story, Promise::Minority, "reached 1 of 3 members");
}

#[test]
fn across_a_one_way_split_only_votes_that_could_arrive_count() {
    let breaks = |mute: &[usize], deaf: &[usize], voters: &[usize]| {
        let mut story = joining(3000);
        story.deed(1500, Deed::Split { sides: vec![mute.into(), deaf.into()], one_way: true });
        story.commit(change(2000, voters, &[0, 1, 2, 3]));
        story.check().broke(Promise::Minority)
    };
    assert!(!breaks(&[0, 3], &[1, 2], &[0, 1]));
    assert!(breaks(&[0, 3], &[1, 2], &[0]), "those whom it hears did not vote");
    assert!(breaks(&[1, 2], &[0, 3], &[0, 1]), "it hears nobody");
}

#[test]
fn a_dropped_member_on_neither_side_carries_only_votes_that_were_cast() {
    let breaks = |dropped: &[usize], far: &[usize], voters: &[usize]| {
        let mut story = Story::new(4, 3000);
        story.commit(Change { dropped: dropped.into(), ..change(1200, &[0, 1, 2], &[0, 1, 2]) });
        story.deed(1500, split(&[0], far));
        story.commit(change(2000, voters, &[0, 1]));
        story.check().violations.iter().any(|it| it.detail.contains("which reached"))
    };
    assert!(!breaks(&[3], &[1, 2], &[0, 1]));
    assert!(breaks(&[3], &[1, 2], &[0]), "nobody across the split voted");
    assert!(breaks(&[3], &[1, 2, 3], &[0, 1]), "it is on one side");
    assert!(breaks(&[], &[1, 2], &[0, 1]), "the view does not list it");
}

#[test]
fn a_view_just_after_the_run_is_judged_by_how_things_last_stood() {
    let mut story = Story::new(3, 3000);
    story.commit(change(3500, &[0, 1], &[0, 1]));
    let report = story.check();
    assert!(!report.broke(Promise::Minority));
    assert_eq!(report.false_evictions, 0);

    let mut story = Story::new(3, 3000);
    story.deed(1500, split(&[0], &[1, 2]));
    story.commit(change(3500, &[0, 1], &[0, 1]));
    assert!(story.check().broke(Promise::Minority));
}

#[test]
fn the_uninvited_and_the_barred_stay_out() {
    let mut story = Story::new(3, 3000);
    story.deed(2000, Deed::Intrude(3, 0));
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    assert_breaks(story, Promise::Minority, "peer 3, which nobody invited");

    let mut story = Story::new(3, 3000);
    story.expel(1500, 2, &[0, 1]);
    story.commit(Change { barred: vec![2], ..change(1500, &[0, 1], &[0, 1]) });
    story.commit(change(2000, &[0, 1], &[0, 1, 2]));
    assert_breaks(story, Promise::Minority, "peer 2, which is barred");
}

#[test]
fn an_expulsion_that_was_voted_down_bars_nobody() {
    let mut story = Story::new(3, 3000);
    story.expel(1500, 2, &[0]);
    story.commit(Change { barred: vec![2], ..change(1500, &[0, 1], &[0, 1]) });
    assert_breaks(story, Promise::Minority, "no majority voted");
}

#[test]
fn a_gap_over_500_ms_breaks_time_unless_a_link_is_rough() {
    let deaf = |until| {
        let mut story = Story::new(3, 4000);
        story.lost.push((0, 1, 2000..until));
        story
    };
    assert_holds(deaf(2500));
    assert_breaks(deaf(2520), Promise::Time, "peer 1 missed 520 ms of peer 0");
    let mut story = deaf(3000);
    story.deed(
        1500,
        Deed::Network(vec![1], LinkSetting { loss_percent: 6.0, ..LinkSetting::default() }),
    );
    assert_eq!(assert_holds(story).timed.gap_ms.max, Some(1000.0));
}

#[test]
fn a_dropped_member_is_owed_audio_until_the_speaker_knows_and_is_still_to_be_heard() {
    let dropped = |lost: Option<_>| {
        let mut story = Story::new(3, 4000);
        story.commit(Change { dropped: vec![2], ..change(2000, &[0, 1], &[0, 1]) });
        story.lost.extend(lost);
        let mut report = story.check();
        report.violations.retain(|it| it.detail.contains("missed"));
        report
    };
    let report = dropped(None);
    assert!(!report.broke(Promise::Time) && report.timed.gap_ms.max > Some(1900.0), "{report}");
    assert!(dropped(Some((0, 2, 1400..2000))).broke(Promise::Time));
    assert!(dropped(Some((2, 0, 2500..3500))).broke(Promise::Time));
}

#[test]
fn one_who_regroups_is_owed_audio_even_if_the_old_call_goes_on() {
    let regrouped = |goes_on: bool| {
        let mut story = Story::new(3, 4000);
        let moved = Event::Moved { successor: muster_node::BranchId([8; 16]) };
        story.act(2000, 2, Action::Event(CALL, moved));
        story.lost.push((0, 2, 2000..3000));
        if goes_on {
            story.commit(Change { untold: vec![2], ..change(2100, &[0, 1], &[0, 1, 2]) });
        }
        story.check()
    };
    assert!(regrouped(false).broke(Promise::Time));
    assert!(regrouped(true).broke(Promise::Time));
}

#[test]
fn a_rekey_over_2_s_breaks_time_unless_a_fault_hits_that_peer_meanwhile() {
    let late = |fault: Option<Deed>| {
        let mut story = Story::new(3, 5000);
        story.deed(2000, Deed::Leave(2, 0));
        let proof = story.commit(Change { untold: vec![1], ..change(2000, &[0, 1], &[0, 1]) });
        story.install(4500, 1, &story.last(), Some(proof));
        fault.into_iter().for_each(|fault| story.deed(3000, fault));
        let report = story.check();
        assert_eq!(report.timed.rekey_ms.max, Some(2490.0));
        report.violations.iter().any(|violation| violation.detail.contains("view 3's key for 2490"))
    };
    assert!(late(None) && late(Some(Deed::Move(0))));
    assert!(!late(Some(Deed::Move(1))));
}

#[test]
fn a_changed_or_repeated_frame_breaks_integrity() {
    for (garbled, words) in [(true, "not what a member said"), (false, "twice")] {
        let mut story = Story::new(2, 2000);
        let mut frame = story.frame(0, 70);
        frame.payload[19] ^= u8::from(garbled);
        story.act(1500, 1, Action::Play(CALL, story.log.devices[0], frame));
        assert_breaks(story, Promise::Integrity, words);
    }
}

#[test]
fn a_join_leave_return_or_drop_that_never_completes_breaks_progress() {
    assert_breaks(joining(12_000), Promise::Progress, "peer 3's join at 1.000 s waited for a seat");
    for (deed, words) in [
        (Deed::Leave(2, 0), "waited to be recorded"),
        (Deed::Kill(2), "waited to be dropped"),
        (Deed::Restart(2, DiskState::Intact), "peer 2's restart"),
    ] {
        let mut story = Story::new(3, 12_000);
        story.deed(2000, deed);
        assert_breaks(story, Promise::Progress, words);
    }
}

#[test]
fn progress_allows_50_round_trips_and_a_run_that_stops_sooner_is_no_pass() {
    let mut story = joining(12_000);
    story
        .deed(0, Deed::Network(vec![0], LinkSetting { delay_ms: 300.0, ..LinkSetting::default() }));
    let report = story.check();
    assert_eq!(report.exit_status(), 2, "{report}");
    assert_eq!(report.unfinished_ms.count, 1);
}

#[test]
fn a_pair_that_a_member_could_relay_between_must_come_to_hear_each_other() {
    let mut story = Story::new(3, 13_000);
    story.deed(2000, split(&[0], &[1]));
    let report = story.check();
    assert!(report.broke(Promise::Progress) && report.broke(Promise::Time), "{report}");
}

#[test]
fn nothing_is_demanded_of_a_call_without_a_quorum() {
    let mut story = joining(13_000);
    [1, 2].into_iter().for_each(|peer| story.deed(1500, Deed::Kill(peer)));
    assert_eq!(assert_holds(story).refused, 1);
}

#[test]
fn a_device_that_never_learned_of_its_first_seat_is_blank_after_a_restart() {
    let restarted = |untold: Vec<usize>| {
        let mut story = Story::new(1, 14_000);
        [1, 2].into_iter().for_each(|peer| story.deed(1000, Deed::Join(peer, 0)));
        story.commit(Change { untold, ..change(1000, &[0], &[0, 1, 2]) });
        [1, 2].into_iter().for_each(|peer| story.restart(1500, peer));
        // The restarted are told if they are left out.
        let told = || Action::Event(CALL, Event::Refused(muster_node::Refusal::CutOff));
        [1, 2].into_iter().for_each(|peer| story.act(2500, peer, told()));
        story.check().broke(Promise::Progress)
    };
    assert!(restarted(vec![1]), "one blank of three leaves a quorum");
    assert!(!restarted(vec![1, 2]));
}

#[test]
fn a_view_that_died_with_its_chooser_needs_the_quorum_before_it() {
    let mut story = Story::new(5, 14_000);
    [3, 4].into_iter().for_each(|peer| story.deed(1100, Deed::Kill(peer)));
    let drop = change(3000, &[0, 1, 2], &[0, 1, 2]);
    story.commit(Change { dropped: vec![3, 4], untold: vec![0, 1, 2], ..drop });
    story.deed(3041, Deed::Kill(0));
    assert_eq!(assert_holds(story).timed.frozen_ms.count, 1);
}

#[test]
fn a_run_must_end_in_one_view_with_all_hearing_each_other() {
    let mut story = Story::new(2, 3000);
    story.lost.push((0, 1, 2800..4000));
    assert_breaks(story, Promise::Progress, "to the end");

    let mut story = Story::new(3, 5000);
    story.commit(Change { untold: vec![2], ..change(2000, &[0, 1], &[0, 1, 2]) });
    assert_breaks(story, Promise::Progress, "peer 2 ended in view 2");
}

#[test]
fn an_old_key_for_a_companion_breaks_time_once_the_companion_is_seated_again() {
    let returned = |members: &[usize]| {
        let mut story = Story::new(5, 7000);
        let old = story.last();
        story.deed(1500, split(&[0, 1, 2], &[3, 4]));
        story.commit(Change { dropped: vec![3, 4], ..change(2000, &[0, 1, 2], &[0, 1, 2]) });
        story.deed(3000, Deed::Heal);
        story.commit(change(3000, &[0, 1], members));
        let Action::Sealed(_, sealed) = story.seal(3, &old, 300, 300) else { unreachable!() };
        story.act(6020, 3, Action::Sealed(CALL, Sealed { to: vec![4], ..sealed }));
        story
    };
    assert_breaks(
        returned(&[0, 1, 2, 3, 4]),
        Promise::Time,
        "peer 3 did not change to view 4's key",
    );
    assert_eq!(returned(&[0, 1, 2, 3]).check().timed.rekey_ms.max, Some(50.0));
}

#[test]
fn a_link_that_loses_most_packets_excuses_only_what_depends_on_it() {
    let lossy = |peers: &[usize]| {
        let mut story = joining(13_000);
        let link = LinkSetting { loss_percent: 80.0, ..LinkSetting::default() };
        story.deed(1500, Deed::Network(peers.into(), link));
        story
    };
    assert_breaks(lossy(&[2]), Promise::Progress, "peer 3's join");
    assert_holds(lossy(&[3]));
    assert_holds(lossy(&[1, 2]));
    let mut story = lossy(&[2]);
    story.commit(change(2000, &[0, 1], &[0, 1, 2, 3]));
    story.lost.extend([(3, 2, 0..14_000), (2, 0, 2000..14_000)]);
    assert_holds(story);
}

#[test]
fn a_slow_disk_can_write_but_two_syncs_must_fit_the_limit_of_progress() {
    let slow = |sync_ms| {
        let mut story = joining(13_000);
        (0..3).for_each(|peer| story.deed(1500, Deed::Disk { peer, sync_ms, full: false }));
        story
    };
    assert_breaks(slow(3000.0), Promise::Progress, "peer 3's join");
    assert_eq!(assert_holds(slow(5000.0)).timed.frozen_ms.count, 0);
}

#[test]
fn a_fault_that_hits_a_waiter_does_not_restart_the_clock_of_progress() {
    let mut story = joining(17_000);
    story.deed(8000, Deed::Pause(3));
    story.deed(9000, Deed::Resume(3));
    story.commit(change(16_000, &[0, 1], &[0, 1, 2, 3]));
    assert_breaks(story, Promise::Progress, "peer 3's resume at 8.000 s");
}

#[test]
fn a_vote_to_expel_freezes_only_those_who_hold_it_and_cannot_rule_out_that_it_won() {
    let demanded = |members: usize, voters: &[usize]| {
        let mut story = Story::new(members, 13_000);
        story.expel(1500, 2, &[0, 1]);
        let view = story.draft(&Change { barred: vec![2], ..change(1500, &[0], &[0, 1]) });
        story.trace(1500, 0, Trace::Proposed(view.clone()));
        for &voter in voters {
            story.trace(1520, voter, Trace::VoteSaved(view.clone(), Default::default()));
        }
        story.deed(1530, Deed::Kill(0));
        story.check().broke(Promise::Progress)
    };
    assert!(!demanded(3, &[0, 1]));
    assert!(demanded(3, &[0]) && demanded(4, &[0, 1]));
}

#[test]
fn a_view_whose_votes_are_all_at_hand_needs_no_quorum_before_it() {
    let mut story = Story::new(5, 14_000);
    let old = story.last();
    [3, 4].into_iter().for_each(|peer| story.deed(1100, Deed::Kill(peer)));
    let drop = change(3000, &[0, 1, 2], &[0, 1, 2]);
    story.commit(Change { dropped: vec![3, 4], untold: vec![0, 1, 2], ..drop });
    story.deed(3041, Deed::Restart(0, DiskState::Intact));
    story.trace(3041, 0, Trace::Restored(old));
    assert_breaks(story, Promise::Progress, "peer 0's restart");
}

#[test]
fn a_drop_excuses_no_gap_between_two_who_have_not_learned_of_it() {
    let mut story = Story::new(5, 4000);
    story.deed(1500, split(&[0, 1, 2], &[3, 4]));
    story.commit(Change {
        dropped: vec![4],
        untold: vec![3],
        ..change(2000, &[0, 1, 2], &[0, 1, 2, 3])
    });
    story.lost.push((3, 4, 2500..3500));
    assert_breaks(story, Promise::Time, "peer 4 missed 1000 ms of peer 3");
}

#[test]
fn a_leaver_counts_toward_a_quorum_unless_a_restart_took_all_that_it_knew() {
    let leaving = || {
        let mut story = Story::new(2, 13_000);
        story.deed(2000, Deed::Leave(1, 0));
        story
    };
    let mut kept = leaving();
    kept.restart(2010, 1);
    assert_breaks(kept, Promise::Progress, "peer 1's leave");

    let mut wiped = leaving();
    wiped.deed(2010, Deed::Restart(1, DiskState::Empty));
    assert!(!wiped.check().broke(Promise::Progress));
}

#[test]
fn members_that_forget_a_call_in_which_they_are_seated_do_not_excuse_it() {
    let mut story = joining(13_000);
    let ended = Event::Ended(muster_node::Ending::Left);
    [1, 2].into_iter().for_each(|peer| story.act(1500, peer, Action::Event(CALL, ended.clone())));
    assert_breaks(story, Promise::Progress, "peer 3's join");
}
