//! The two drills that a relief network runs on a channel.

mod unattended;

use muster_node::Opening::WithCompany;
use muster_node::Phase;

use crate::{MED, PROMISED_GAP, follow, for_seeds, gather, site, site_with};

/// From a wired LAN to a lossy radio mesh.
fn network(seed: u64) -> &'static str {
    [
        "delay_ms = 1",
        "delay_ms = 10, jitter_ms = 5, loss_percent = 1",
        "delay_ms = 40, jitter_ms = 20, loss_percent = 3",
    ][seed as usize % 3]
}

#[test]
fn the_morning_after_a_blackout_five_others_are_in_one_call_within_ten_seconds() {
    for_seeds(0..12, |seed| {
        let mut site = site_with(9, seed, network(seed));
        let strangers = [0, 0, 0, 300][seed as usize % 4];
        gather(&mut site, "0-3");
        site.make("0-3", "power_loss").advance(5_000);

        site.show_lan("4-8", strangers).join_channel("4-8", MED, WithCompany);
        site.becomes_call_of("4-8", 10_000).listen();

        // Last night's people come back with their disks: one alone, then the rest together.
        for (late, all) in [("0", "0,4-8"), ("1-3", "0-8")] {
            site.restart(late, "intact").show_lan(late, strangers);
            site.join_channel(late, MED, WithCompany).talk_by_regrouping(all, 9_000);
            site.becomes_call_of(all, 1_000);
        }
        assert!(site.longest_gap("4-8") <= PROMISED_GAP, "{} ms", site.longest_gap("4-8"));
    });
}

#[test]
fn last_nights_frozen_call_is_not_in_the_way_of_this_mornings() {
    for_seeds(0..12, |seed| {
        let mut site = site_with(9, seed, network(seed));
        gather(&mut site, "0-3");
        site.make("0-3", "power_loss").advance(5_000);

        // Two of them are there first, and nobody has asked them for anything.
        site.restart("0,1", "intact").show_lan("0,1", 0).advance(3_000);
        site.join_channel("4-8", MED, WithCompany).talk_by_regrouping("0,1,4-8", 9_000);
        site.becomes_call_of("0,1,4-8", 1_000);
    });
}

#[test]
fn a_team_that_splits_regroups_and_grows_is_one_call_of_six_after_the_heal() {
    for_seeds(0..12, |seed| {
        let mut site = site_with(6, seed, network(seed));
        gather(&mut site, "0-3");
        site.split(&["0,1,4", "2,3,5"]);
        for (leader, other, half, newcomer) in [(0, 1, "0,1", "4"), (3, 2, "2,3", "5")] {
            site.within(3_000, |site| site.phase(leader) == Some(Phase::CutOff));
            site.command(leader, |peer, now, branch_id| peer.regroup(now, branch_id)).unwrap();
            follow(&mut site, other);
            site.becomes_call_of(half, 3_000).join_channel(newcomer, MED, WithCompany);
            site.becomes_call_of(&format!("{half},{newcomer}"), 3_000);
        }

        site.advance(seed % 4 * 3_000).heal().listen().becomes_call_of("0-5", 10_000);
        site.advance(5_000).becomes_call_of("0-5", 1_000);
        for half in ["0,1,4", "2,3,5"] {
            assert!(site.longest_gap(half) <= PROMISED_GAP, "{} ms", site.longest_gap(half));
        }
    });
}

#[test]
fn a_hang_up_takes_back_the_request_to_open_a_call() {
    let mut site = site(2, 1);
    gather(&mut site, "0,1");
    let frozen = site.advance(4_000).make("1", "kill").advance(3_000).branch_ids(0);
    site.join_channel("0", MED, muster_node::Opening::Alone);
    site.command(0, |peer, now, branch_id| peer.leave(now, branch_id)).unwrap();
    site.advance(200).join_channel("0", MED, WithCompany).advance(10_000);
    assert_eq!(site.branch_ids(0), frozen);
}
