//! Runs in which the lab demanded what no design can do.

found! {
    lab_barred_listener_1;
    lab_barred_listener_2: "The lab can demand too much", "breaks time";
    lab_everybody_moved_2: "The lab can demand too much", "breaks time";
    lab_hangs_up: "The lab can demand too much", "breaks time";
    lab_everybody_moved_1: "The lab can demand too much", "breaks progress";
    lab_muted_never_presses_1;
    lab_muted_never_presses_2;
    lab_released_member: "The lab can demand too much", "ends unchecked";
}
