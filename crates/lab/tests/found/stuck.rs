//! A call whose members are in reach, and which does not go on.

found! {
    takeover_livelock_1;
    takeover_livelock_2;
    two_hubs_1;
    two_hubs_2;
    tie_breaker_astray;
    two_groups;
    no_address_1;
    no_address_2;
    moved_before_a_blackout;
    disk_stays_full;
    no_seat_after_a_heal;
    invalid_roll;
    left_out_by_a_regroup;
    thief_keeps_a_seat;
    thief_passes_for_a_restart;
    thief_beside_an_idle_link;
    all_move_twice;
    takeover_that_nobody_joins;
    newcomers_have_no_view;
    many_newcomers_have_no_view;
    only_an_early_leaver_stays_put;
    rejoins_with_ticket_after_ticket;
    invited_back;
    regrouper_and_all_move;
    expulsion_waits_for_the_dead;
    seated_with_no_chain;
    regroup_lost_in_a_merge;
    six_regroups_at_once:
        may_show("Calls stay stuck or apart", [NoSeat, Unheard], 33.0..=41.0),
        may_show("A radio can fill itself", [LateKey], 18.0..=42.0);
    blank_beside_a_thief;
    no_chain_beside_a_thief;
    strangers_beside_a_thief;
}

/// It is a whole scenario of the search, which has the thief beside a recovery on this seed.
#[test]
fn a_call_closes_though_a_thief_speaks_for_a_signer() {
    let report = crate::play(crate::load("thief_speaks_for_a_signer", None));
    assert!(
        report.violations.iter().all(|it| it.promise == muster_lab::report::Promise::Time),
        "{report}"
    );
}

/// A whole scenario too. A peer once never came back from one of its turns.
#[test]
fn somebody_who_takes_back_a_hang_up_can_void_a_heading() {
    let (done, end) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        crate::play(crate::load("rejoiner_voids_a_heading", None));
        done.send(())
    });
    end.recv_timeout(std::time::Duration::from_secs(600)).expect("the run ends");
}

/// About one seed in three shows it.
#[test]
fn nobody_is_dropped_once_multicast_has_returned() {
    muster_known::issue("Calls stay stuck or apart", "somebody in reach is dropped", || {
        for seed in 1..=24 {
            let report = crate::play(crate::load("multicast_returns_behind_a_queue", Some(seed)));
            assert!(report.false_evictions == 0, "seed {seed}: somebody in reach is dropped");
        }
    });
}

/// Nearly every seed of the scenario shows a wait that is too long, and none may be unsafe.
fn is_known_to_stick(name: &str) {
    use muster_lab::report::Promise::{Progress, Time};
    let seeds = (1..=3).flat_map(|seed| crate::play(crate::load(name, Some(seed))).violations);
    let broken = Vec::from_iter(seeds.map(|it| it.promise));
    assert!(broken.iter().all(|it| [Progress, Time].contains(it)), "{broken:?}");
    muster_known::issue("Calls stay stuck or apart", "waits too long", || {
        assert!(!broken.contains(&Progress), "somebody waits too long");
    });
}

#[test]
fn votes_ahead_forbid_no_recovery() {
    is_known_to_stick("recovery_refused_by_the_margin");
}

#[test]
fn a_card_holder_whom_nobody_has_a_chain_for_asks_again_at_once() {
    is_known_to_stick("unproven_rests_ten_seconds");
}

#[test]
fn a_leaver_beside_only_the_revoked_can_come_back() {
    is_known_to_stick("rejoin_beside_the_revoked");
}
