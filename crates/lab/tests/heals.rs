//! What a heal costs, in views, datagrams and syncs.

use std::collections::BTreeMap;

use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

/// The work of the heal, in a call of so many `members` from which `side` was cut off for a while.
/// `steps` may do more.
fn work(members: usize, side: &str, rest: &str, steps: &str, seed: u64) -> BTreeMap<String, i64> {
    let last = members - 1;
    let text = format!(
        "duration_s = 11
        peers = {members}
        network = {{ delay_ms = 25, jitter_ms = 10 }}
        media = {{ talk = 'turns', talkers = 1, spurt_s = 1e4 }}
        call = [{{ name = 'net', members = '0-{last}' }}]
        step = [
            {{ at_s = 3, do = 'split', sides = ['{side}', '{rest}'] }},
            {{ at_s = 9, do = 'heal' }},
            {steps}
        ]"
    );
    let scenario = Scenario::parse(&text, Some(seed)).unwrap();
    let report = Sim::new(scenario, Options { census: true, ..Options::default() }).run().check();
    assert!(report.violations.is_empty() && report.failures.is_empty(), "{report:?}");
    report.heal_work
}

fn count(work: &BTreeMap<String, i64>, what: &str) -> i64 {
    work.get(what).copied().unwrap_or_default()
}

#[test]
fn a_side_returns_in_one_view_with_one_download_and_one_sync_each() {
    for seed in 1..=2 {
        let work = work(36, "10-13", "0-9,14-35", "", seed);
        assert_eq!(count(&work, "MLS commits made"), 1, "{work:?}");
        let extras = ["sent Copies", "sent Legs"].map(|it| count(&work, it));
        assert!(extras.iter().all(|it| *it <= 0), "{work:?}");
        assert!(count(&work, "syncs") <= 2 * 32 + 4, "{work:?}");
    }
}

#[test]
fn so_does_one_that_took_the_leader_with_it() {
    for seed in 1..=2 {
        let work = work(36, "0-3", "4-35", "", seed);
        assert_eq!(count(&work, "MLS commits made"), 1, "{work:?}");
    }
}

#[test]
fn a_large_side_knocks_at_two_doors_and_each_downloads_once() {
    let all = Vec::from_iter((1..=4).map(|seed| work(36, "0-13", "14-35", "", seed)));
    let sum = |what| all.iter().map(|work| count(work, what)).sum::<i64>();
    assert_eq!(sum("MLS commits made"), 4);
    // A download that holds no Welcome is a second one, or was sent before the proposal.
    assert!(sum("sent Legs") < 4 * 30 && sum("sent Wish") < 4 * 40, "{all:?}");
}

#[test]
fn a_side_whose_last_member_dies_at_the_heal_comes_without_it() {
    let work = work(36, "10-13", "0-9,14-35", "{ at_s = 8.99, do = 'kill', who = 13 }", 1);
    let seated = (count(&work, "MLS commits made"), count(&work, "MLS Welcomes opened"));
    assert_eq!(seated, (1, 3), "{work:?}");
}

#[test]
fn one_who_was_cut_off_alone_does_not_wait_for_a_side_that_went_at_the_same_time() {
    let text = "duration_s = 11
        peers = 24
        network = { delay_ms = 30 }
        media = { talk = 'turns', talkers = 1, spurt_s = 1e4 }
        call = [{ name = 'net', members = '0-23' }]
        step = [
            { at_s = 3, do = 'split', sides = ['0-18', '19', '20-23'] },
            { at_s = 6, do = 'leave', who = 18 },
            { at_s = 7, do = 'split', sides = ['0-19', '20-23'] },
            { at_s = 9, do = 'heal' },
        ]";
    let scenario = Scenario::parse(text, Some(1)).unwrap();
    let seats = Sim::new(scenario, Options::default()).run().check().new_seats;
    let proposed_after = seats.iter().find(|it| it.peer == 19).unwrap().stages_ms[0];
    // On the simulated clock: its next knock, that one's trip, and the wait for others who are alone.
    assert!(proposed_after <= 50.0 + 30.0 + 35.0, "{proposed_after}");
}
