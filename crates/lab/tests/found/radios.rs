//! Shared radios that the talkers fit.

found! {
    channel_collapse_halow: may_show("A radio can fill itself", [Gap], 1.0..=11.0);
    channel_collapse_wifi;
    channel_collapse_wifi_50;
    camp_returns: may_show("A radio can fill itself", [Gap, LateKey], 9.0..=35.0);
    camp_and_rest: may_show("A radio can fill itself", [Gap], 0.5..=2.5) up to 800;
    lease_in_a_throng;
    chorus_after_a_silence;
    repeats_fill_a_radio: shows("A radio can fill itself", [Gap], 2.0..=8.0);
    half_on_one_radio: may_show("A radio can fill itself", [Gap], 0.1..=2.5);
    too_many_half_on_one_radio: shows("A radio can fill itself", [Gap], 0.1..=7.0);
    multicast_stops_after_a_stall: shows("A radio can fill itself", [Gap], 1.9..=4.0);
    expel_no_multicast: shows("A radio can fill itself", [Gap], 4.4..=5.5) up to 1000 on seed 7;
    teams_no_multicast;
    teams_slow_multicast;
    radio_relay_search_move: may_show("A radio can fill itself", [Gap], 0.9..=5.5);
    radio_relay_search_split;
    radio_unseen_queue_rejoin: may_show("A radio can fill itself", [Gap], 1.9..=6.5);
    radio_unseen_queue_restart;
    forged_camp;
    sites_without_routers: shows("Thin links have gaps", [Gap], 0.9..=2.0) up to 920 on seed 3;
    site_moves;
    late_view_locks_out: may_show("Thin links have gaps", [Gap], 1.9..=6.5);
    relay_starves_own_voice: may_show("Thin links have gaps", [Gap], 0.9..=4.2);
    leader_cut_no_multicast;
    large_no_multicast;
    quiet_81_no_multicast:
        may_show("A radio can fill itself", [Gap, LateKey], 0.0..=30.0),
        shows("A radio can fill itself", [Dropped], 27.7..=28.7) on seed 6;
}

/// Only the recovery is judged. While multicast is out there are gaps, and somebody may be dropped.
#[test]
fn multicast_returns_behind_a_queue() {
    for seed in 1..=3 {
        let report = crate::play(crate::load("multicast_returns_behind_a_queue", Some(seed)));
        let air = &report.radios[0].air_by_second;
        assert!(air[4..].iter().all(|percent| *percent < 75.0), "seed {seed}: {air:?}");
    }
}

#[test]
fn busy_camp_stays_full() {
    muster_known::issue("A radio can fill itself", "is still full", || {
        let report = crate::play(crate::load("busy_camp_stays_full", None));
        let air = &report.radios[0].air_by_second;
        assert!(air[6] < 90.0, "the radio is still full: {air:?}");
    });
}

/// Most seeds show it, so it is mended only when its own and eight others hold.
#[test]
fn slow_site_is_outrun() {
    muster_known::issue("A radio can fill itself", "is still full", || {
        for seed in [None].into_iter().chain((1..=8).map(Some)) {
            let report = crate::play(crate::load("slow_site_is_outrun", seed));
            let air = &report.radios[0].air_by_second;
            assert!(air[8] < 90.0, "the radio is still full: {air:?}");
        }
    });
}
