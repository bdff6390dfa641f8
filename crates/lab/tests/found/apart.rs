//! Relatives that do not come together.

found! {
    closed_for_good;
    no_chain_in_a_frozen_call;
    no_chain_on_a_channel_1;
    no_chain_on_a_channel_2;
    overtaken_roll;
    stale_trail_1;
    stale_trail_2;
    stranger_relative;
    stale_heir;
    thief_takes_every_turn;
    thief_shuts_a_call;
    unproven_trial;
    only_the_barred_finds_it;
    bridged_returner;
    only_a_leaver_holds_it;
    rebuffed_too_soon;
    regroup_towards_a_thief;
    press_opens_a_call;
    bar_while_frames_wait;
    stale_regroup;
    retired_call_seats_the_barred: "A call that was left can give a barred device its key", "seed 181022904 is unsafe";
    thief_poses_as_a_remote_ancestor;
}
