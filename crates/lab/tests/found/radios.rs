//! Shared radios that the talkers fit.

found! {
    channel_collapse_halow: may_show("A radio can fill itself", [Gap], 1.0..=11.0);
    channel_collapse_wifi;
    channel_collapse_wifi_50;
    camp_returns: may_show("A radio can fill itself", [Gap, LateKey], 9.0..=35.0);
    camp_and_rest;
    half_on_one_radio: may_show("A radio can fill itself", [Gap], 0.1..=2.5);
    too_many_half_on_one_radio: shows("A radio can fill itself", [Gap], 0.1..=7.0);
    multicast_stops_after_a_stall: shows("A radio can fill itself", [Gap], 1.9..=4.0);
    expel_no_multicast;
    teams_no_multicast;
    teams_slow_multicast;
    radio_relay_search_move: may_show("A radio can fill itself", [Gap], 0.9..=5.5);
    radio_relay_search_split;
    radio_unseen_queue_rejoin: may_show("A radio can fill itself", [Gap], 1.9..=6.5);
    radio_unseen_queue_restart;
    forged_camp;
    sites_without_routers;
    site_moves;
    late_view_locks_out: may_show("Thin links have gaps", [Gap], 1.9..=6.5);
    relay_starves_own_voice: may_show("Thin links have gaps", [Gap], 0.9..=4.2);
    leader_cut_no_multicast;
    large_no_multicast;
    quiet_81_no_multicast: may_show("A radio can fill itself", [Gap, LateKey], 0.0..=30.0);
}
