//! Thin links that the talkers fit.

found! {
    backhaul_control: may_show("Thin links have gaps", [Gap], 1.9..=6.5);
    backhaul_control_two_camps: may_show("Thin links have gaps", [Gap], 1.9..=6.5);
    backhaul_stays_full;
    backhaul_shared: may_show("Thin links have gaps", [Gap], 0.2..=6.0);
    backhaul_voice;
    cap_not_found: may_show("Thin links have gaps", [Gap], 2.9..=6.0);
    cap_not_found_channel;
    deep_queue_12;
    deep_queue_40: shows("Thin links have gaps", [Gap], 1.4..=4.0);
    first_word: shows("Thin links have gaps", [Gap], 0.0..=0.6) up to 520 on seed 5;
    knocks_fill_the_uplink;
    narrow_after_a_queue;
    narrow_ten;
    text_tips_a_backhaul;
    too_many_talkers: shows("Thin links have gaps", [Gap], 0.0..=1.5);
    limit_with_no_queue: may_show("Thin links have gaps", [Gap], 0.0..=7.0);
    token_bucket;
    token_bucket_deep;
}

#[test]
fn newcomers_who_wait_for_earlier_downloads_seldom_fill_a_backhaul() {
    let reports = (1..=24).map(|seed| crate::play(crate::load("backhaul_shared", Some(seed))));
    let broken = reports.filter(|it| !it.violations.is_empty()).count();
    assert!(broken <= 6, "{broken} seeds of 24 break a promise");
}

#[test]
fn views_on_thin_uplinks() {
    muster_known::issue("Thin links have gaps", "is played", || {
        let report = crate::play(crate::load("views_on_thin_uplinks", None));
        assert!(report.played_percent > Some(90.0), "too little is played:\n{report}");
    });
}
