//! Radios and thin links that the talkers fit.

found! {
    channel_collapse_halow: "A radio can fill itself", "breaks progress";
    channel_collapse_wifi;
    channel_collapse_wifi_50: "A radio can fill itself", "breaks progress";
    camp_returns: "A radio can fill itself", "breaks time";
    camp_and_rest;
    expel_no_multicast: "A radio can fill itself", "breaks time";
    teams_no_multicast;
    teams_slow_multicast;
    radio_relay_search_move: "A radio can fill itself", "breaks time";
    radio_relay_search_split;
    radio_unseen_queue_rejoin: "A radio can fill itself", "breaks time";
    radio_unseen_queue_restart;
    backhaul_control: "Thin links have gaps", "breaks time";
    backhaul_control_two_camps: "Thin links have gaps", "breaks time";
    backhaul_voice: "Thin links have gaps", "breaks time";
    cap_not_found: "Thin links have gaps", "breaks time";
    cap_not_found_channel: "Thin links have gaps", "breaks time";
    deep_queue_12: "Thin links have gaps", "breaks time";
    deep_queue_40: "Thin links have gaps", "breaks time";
    first_word: "Thin links have gaps", "breaks time";
    forged_camp;
    late_view_locks_out;
    relay_starves_own_voice;
    too_many_talkers: "Thin links have gaps", "breaks time";
    token_bucket;
    token_bucket_deep;
    leader_cut_no_multicast: "A radio can fill itself", "breaks time";
    large_no_multicast;
}
