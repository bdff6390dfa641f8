//! Runs in which the lab demanded what no design can do.

use muster_lab::report::{Promise, Violation};

found! {
    lab_voted_out_is_owed_audio;
    lab_barred_listener_1;
    lab_barred_listener_2;
    lab_everybody_moved_2;
    lab_hangs_up;
    lab_everybody_moved_1;
    lab_muted_never_presses_1;
    lab_muted_never_presses_2;
    lab_released_member;
    lab_unsaved_successor;
    lab_full_disk_seconds;
    lab_second_record;
    lab_follows_before_its_seat;
    lab_seconds_before_it_is_live;
    lab_seconds_from_both_sides;
    lab_dropped_follow_a_closing;
    lab_regroups_too_soon;
    lab_tickets_of_a_vanished_call;
    lab_all_moved_since_a_closing;
    lab_bar_of_another_line;
    lab_resends_on_its_way_back;
    lab_moved_with_old_disks;
    lab_old_disk_lists_it_alone;
    lab_order_in_the_instant_of_a_notice;
}

/// It takes a minute, so it has one seed. Its radio is too full for `time` and `progress`.
#[test]
fn a_regroup_that_is_overtaken_among_68_raises_no_alarm_of_safety() {
    let report = crate::play(crate::load("regroup_overtaken", None));
    let is_late = |it: &Violation| matches!(it.promise, Promise::Time | Promise::Progress);
    assert!(report.failures.is_empty() && report.violations.iter().all(is_late), "{report}");
}
