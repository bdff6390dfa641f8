//! A text is for the stays that its author's view listed, whatever the views can record.

use muster_lab::sim::Incident;
use muster_node::Trace;

use super::{held, texts};

/// Whether the count of the `author`'s first text names `reader` as one to whom it is not on its way.
fn is_named(call: &mut Incident, author: usize, reader: usize) -> bool {
    let device = call.device(reader);
    held(call, author, |it| Some(it.absent().any(|it| *it.0 == device)))[0]
}

/// Person 0's text must miss `leaver`, until it is sent again.
fn is_only_offered(mut call: Incident, leaver: usize) {
    assert_eq!(texts(call.advance(12_000), leaver), [""; 0]);
    assert!(is_named(&mut call, 0, leaver));
    call.make("0", "resend").within(2_000, |call| texts(call, leaver).len() == 1);
}

#[test]
fn a_frozen_views_majority_proves_nothing_of_a_hang_up_that_it_could_not_record() {
    for writes_after_the_heal in [false, true] {
        let mut call = Incident::with_members(6);
        call.split(&["0-2", "3-5"]).advance(3_000).make("5", "leave").advance(4_000);
        call.make("5", "kill");
        writes_after_the_heal.then(|| call.heal().advance(700));
        call.make("0", "text").advance(1_000).heal().becomes_call_of("0-4", 9_000);
        call.advance(3_000).restart("5", "intact").make("5", "join").becomes_call_of("0-5", 9_000);
        is_only_offered(call, 5);
    }
}

#[test]
fn nor_of_one_that_a_regroup_has_recorded() {
    let mut call = Incident::with_members(5);
    call.split(&["0-1", "2-3", "4"]).advance(4_000).make("2", "regroup");
    call.becomes_call_of("2-3", 5_000).make("3", "leave").advance(4_000).make("3", "kill");
    call.advance(1_000).make("0", "text").advance(2_000).split(&["0-1,4", "2-3"]).advance(5_000);
    call.heal()
        .becomes_call_of("0-2,4", 20_000)
        .advance(8_000)
        .restart("3", "intact")
        .make("3", "join");
    is_only_offered(call, 3);
}

#[test]
fn whoever_takes_a_hang_up_back_gets_only_the_texts_from_after_that() {
    for author_is_beside in [false, true] {
        let mut call = Incident::with_members(4);
        call.split(&if author_is_beside { ["0,3", "1-2"] } else { ["0-1", "2-3"] }).advance(3_000);
        call.make("3", "leave").advance(5_000).make("0", "text").advance(2_000).make("3", "join");
        call.advance(6_000).make("0", "text").advance(3_000);
        assert_eq!(texts(&mut call, 3).len(), usize::from(author_is_beside));
        call.heal().becomes_call_of("0-3", 9_000).advance(9_000);
        let first = texts(&mut call, 0).remove(0);
        assert!(!texts(&mut call, 3).contains(&first) && is_named(&mut call, 0, 3));
    }
}

#[test]
fn a_hang_up_that_was_taken_back_costs_no_later_text() {
    for restarts in [false, true] {
        let mut call = Incident::with_members(4);
        call.split(&["0-1", "2-3"])
            .advance(3_000)
            .make("3", "leave")
            .advance(700)
            .make("3", "join");
        call.advance(6_000).heal().advance(5_000).split(&["0", "1-3"]).advance(4_000);
        call.make("0", "text").advance(2_000);
        restarts.then(|| call.restart("3", "intact"));
        call.advance(3_000).heal().within(9_000, |call| texts(call, 3).len() == 1);
        call.finish();
    }
}

/// The original lists person 6 as dropped, in the stay that it had ended unrecorded.
#[test]
fn a_relative_that_lists_a_reader_in_another_stay_does_not_take_it_off_a_text() {
    let mut call = Incident::with_members(7);
    call.split(&["0-3", "4-6"]).advance(4_000).make("6", "leave").advance(4_000).make("6", "kill");
    call.make("4", "regroup").becomes_call_of("4-5", 5_000).restart("6", "intact");
    let ticket = call.invite(4);
    call.join("6", &ticket).advance(20_000);
    assert_eq!(call.members(4), [4, 5, 6]);
    call.split(&["0-3", "4", "5-6"]).advance(4_000).make("4", "text").advance(2_000);
    call.split(&["0-4", "5-6"]).advance(4_000).make("4", "regroup").becomes_call_of("0-4", 9_000);
    call.advance(3_000).heal().within(20_000, |call| texts(call, 6).len() == 1);
}

#[test]
fn a_restart_and_a_regroup_cost_no_text() {
    let mut call = Incident::with_members(5);
    call.make("2-4", "kill").advance(4_000).make("0", "text").restart("2-3", "intact");
    call.advance(5_000).make("0", "regroup").becomes_call_of("0-3", 9_000);
    call.within(9_000, |call| [2, 3].map(|it| texts(call, it).len()) == [1; 2]);
    call.finish();
}

#[test]
fn a_leaver_whom_a_recovery_has_forgotten_stays_in_the_count() {
    let mut call = Incident::with_members(4);
    call.split(&["0", "1-3"]).advance(2_000).make("0", "text").advance(100).make("0", "kill");
    call.make("3", "leave").advance(1_000).make("1-2", "kill").heal().restart("0-2", "intact");
    call.becomes_call_of("0-2", 9_000).advance(3_000);
    assert_eq!(held(&mut call, 0, |it| Some(it.count().1 + it.absent().count())), [3]);
}

/// Each leader once made way for another, who could give it a new seat, and who then made way too.
#[test]
fn a_whole_call_that_takes_its_hang_ups_back_keeps_its_seats_and_its_leader() {
    let mut call = Incident::with_members(4);
    let view = |call: &mut Incident| call.status(0).unwrap().view.unwrap();
    let before = view(&mut call);
    call.split(&["0-1", "2-3"]).advance(3_000).make("0-3", "leave").advance(700);
    call.make("0-3", "join").advance(6_000).take_traces();
    call.heal().advance(4_000).becomes_call_of("0-3", 1_000);
    let after = view(&mut call);
    for (old, new) in before.seats.iter().zip(&after.seats) {
        assert!(old.since == new.since && old.stay != new.stay, "{old:?} became {new:?}");
    }
    assert!(!call.take_traces().iter().any(|it| matches!(it.1, Trace::Rare("handover"))));
    call.make("0", "text").within(1_000, |call| (1..4).all(|it| texts(call, it).len() == 1));
    call.finish();
}

/// Peer 4 hangs up, and peer 0 then writes in a dead spot. Peer 4 comes back beside it, on a disk from before.
fn written_before_an_old_disk() -> Incident {
    let mut call = Incident::with_members(5);
    call.make("4", "snapshot").split(&["0", "1-4"]).advance(4_000).make("4", "leave");
    call.advance(4_000).make("0", "text").advance(500).split(&["0,4", "1-3"]);
    call.make("4", "join").advance(100).restart("4", "old").advance(5_000);
    call
}

#[test]
fn a_text_from_a_dead_spot_misses_a_leaver_whose_disk_is_from_before_the_hang_up() {
    for order in [["0", "4"], ["4", "0"]] {
        let mut call = written_before_an_old_disk();
        order.iter().for_each(|it| _ = call.make(it, "regroup").advance(1_000));
        call.becomes_call_of("0,4", 9_000);
        is_only_offered(call, 4);
    }
}

/// The regroup seats it again after its restart, which proves nothing of the time before.
#[test]
fn so_it_does_if_the_leaver_restarts_in_its_regroup_before_the_text_comes() {
    let mut call = written_before_an_old_disk();
    call.split(&["0", "4", "1-3"]).make("4", "regroup").advance(1_000).restart("4", "intact");
    call.advance(3_000).split(&["0,4", "1-3"]).advance(5_000);
    call.make("0", "regroup").becomes_call_of("0,4", 9_000);
    is_only_offered(call, 4);
}

#[test]
fn whoever_has_moved_on_its_disk_s_word_gets_the_texts_of_later_dead_spots() {
    let mut call = Incident::with_members(7);
    call.split(&["0-2", "3-6"]).advance(4_000).restart("2", "intact").advance(5_000);
    call.make("0", "regroup").advance(1_000).make("1,2", "regroup").becomes_call_of("0-2", 9_000);
    call.advance(2_000).split(&["0", "1,2", "3-6"]).advance(4_000).make("0", "text").advance(500);
    call.restart("2", "intact").advance(3_000).split(&["0-2", "3-6"]);
    call.within(9_000, |call| texts(call, 2).len() == 1);
}

#[test]
fn a_dropped_member_who_restarts_and_follows_a_recovery_gets_its_text() {
    let mut call = Incident::with_members(4);
    call.split(&["0-2", "3"]).advance(1_500).make("0", "text").becomes_call_of("0-2", 5_000);
    call.advance(1_000).restart("0-3", "intact").advance(3_000).becomes_call_of("0-2", 5_000);
    call.heal().within(20_000, |call| texts(call, 3).len() == 1);
    call.finish();
}

/// Peer 0 has seen peer 4 hang up. Both then follow peer 6, who has not.
#[test]
fn a_text_reaches_a_member_whose_old_disk_has_revived_an_ended_stay() {
    let mut call = Incident::with_members(7);
    call.make("4", "snapshot").split(&["0-5", "6"]).advance(4_000).make("4", "leave");
    call.advance(2_000).split(&["0-3,5", "4,6"]).make("4", "join").advance(100);
    call.restart("4", "old").advance(5_000).make("6", "regroup").advance(1_000);
    call.make("4", "regroup").becomes_call_of("4,6", 9_000).advance(9_000);
    call.split(&["0,4,6", "1-3,5"]).advance(5_000).make("0", "regroup");
    call.becomes_call_of("0,4,6", 9_000).advance(500);
    call.make("4", "kill").advance(1_500).make("0", "text").restart("4", "intact").advance(12_000);
    muster_known::issue("A text can miss somebody on an old disk", "it is struck", || {
        assert!(texts(&mut call, 4).len() == 1, "it is struck");
    });
    assert!(is_named(&mut call, 0, 4));
}

/// Peers 0 and 1 are both running as the text is written. The third stays dead, so there is no recovery.
#[test]
fn a_bare_majority_that_regroups_after_a_blackout_gets_its_texts() {
    let mut call = Incident::with_members(3);
    call.make("0-2", "kill").restart("0,1", "intact").advance(6_000).make("0", "text");
    call.advance(2_000).make("0", "regroup").advance(1_000).make("1", "regroup");
    call.becomes_call_of("0,1", 9_000).advance(12_000);
    muster_known::issue("A text can miss somebody who has restarted", "it is declined", || {
        assert!(texts(&mut call, 1).len() == 1, "it is declined");
    });
    is_only_offered(call, 1);
}

/// The regroup of peers 6 to 10 merges into the original while peer 10 is away, and peer 9 in a dead spot.
#[test]
fn a_reader_who_restarts_through_a_merge_gets_its_text() {
    let gets_it = |restarts: bool| {
        let mut call = Incident::with_members(11);
        call.split(&["0-5", "6-10"]).advance(4_000).make("6", "regroup").advance(1_000);
        call.make("7-10", "regroup").becomes_call_of("6-10", 9_000).advance(9_000);
        call.split(&["0-5", "6-8,10", "9"]).becomes_call_of("6-8,10", 9_000).advance(2_000);
        call.make("9", "text").advance(500).split(&["0-5", "6-8", "9", "10"]);
        restarts.then(|| call.make("10", "kill"));
        call.becomes_call_of("6-8", 9_000).heal().split(&["0-8", "9", "10"]);
        call.becomes_call_of("0-8", 30_000).advance(3_000).heal().split(&["0-8,10", "9"]);
        restarts.then(|| call.restart("10", "intact"));
        call.becomes_call_of("0-8,10", 30_000).advance(2_000);
        call.heal().becomes_call_of("0-10", 30_000).advance(12_000);
        let has_it = texts(&mut call, 10).len() == 1;
        assert_ne!(has_it, is_named(&mut call, 9, 10));
        has_it
    };
    let [out_of_range, restarted] = [false, true].map(gets_it);
    assert!(out_of_range);
    muster_known::issue("A text can miss somebody who has restarted", "it is declined", || {
        assert!(restarted, "it is declined");
    });
}

/// The recovery lists peer 4 in the stay that it ends afterwards.
#[test]
fn a_text_misses_a_leaver_whose_disk_is_from_before_a_recovery() {
    let mut call = Incident::with_members(5);
    call.make("4", "snapshot").restart("0-4", "intact").advance(3_000);
    call.becomes_call_of("0-4", 9_000).advance(2_000).split(&["0", "1-4"]).advance(4_000);
    call.make("4", "leave").advance(4_000).make("0", "text").advance(500).split(&["0,4", "1-3"]);
    call.make("4", "join").advance(100).restart("4", "old").advance(8_000);
    call.make("0", "regroup").advance(1_000).make("4", "regroup").becomes_call_of("0,4", 9_000);
    is_only_offered(call, 4);
}

/// The recovery that has recorded the hang-up seats the leaver again, which proves nothing of the time between.
#[test]
fn a_recovery_s_seat_does_not_vouch_for_a_stay_that_has_ended_there() {
    for regroups in [false, true] {
        let mut call = Incident::with_members(5);
        call.make("4", "snapshot").restart("0-4", "intact").advance(3_000);
        call.becomes_call_of("0-4", 9_000).advance(2_000).split(&["0", "1-4"]).advance(4_000);
        call.make("4", "leave").advance(4_000).make("0", "text").advance(500);
        call.make("4", "join").restart("4", "old").becomes_call_of("1-4", 20_000);
        if regroups {
            call.split(&["0,4", "1-3"]).advance(8_000).make("0", "regroup").advance(1_000);
            call.make("4", "regroup").becomes_call_of("0,4", 9_000);
        } else {
            call.heal().becomes_call_of("0-4", 20_000);
        }
        assert!(texts(call.advance(12_000), 4).is_empty(), "{regroups}");
    }
}
