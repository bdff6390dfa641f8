//! Runs in which the lab demanded what no design can do.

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
}
