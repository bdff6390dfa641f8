//! Scenarios with `channel = true`: cards in place of tickets, and the time spent unheard.

use muster_lab::report::RunReport;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

fn play(steps: &str) -> RunReport {
    let text = format!(
        "duration_s = 6\npeers = 5\nnetwork.delay_ms = 40\n\
         call = [{{ name = 'ops', members = '0-2', channel = true }}]\n\
         expect.at_most = {{ 'mute_ms.max' = 3000, 'by_call.ops.mute_ms.p99' = 3000 }}\n\
         step = [{steps}]"
    );
    let report = Sim::new(Scenario::parse(&text, None).unwrap(), Options::default()).run().check();
    assert_eq!(report.exit_status(), 0, "{report}");
    report
}

#[test]
fn nobody_is_mute_to_those_who_are_out_of_reach_and_a_bound_then_holds() {
    let report =
        play("{ at_s = 1, do = 'kill', who = 2 }, { at_s = 4, do = 'split', sides = ['0', '1'] }");
    assert_eq!((report.timed.mute_ms.count, report.mute_percent), (0, Some(0.0)));
}

#[test]
fn a_newcomer_gets_in_by_its_card_and_its_wait_is_mute_time_both_ways() {
    let report = play(
        "{ at_s = 1, do = 'join', call = 'ops', who = 3 },
         { at_s = 1, do = 'join', call = 'ops', who = 4, invite = 'invalid' }",
    );
    let (joins, mute) = (report.timed.join_ms, report.timed.mute_ms);
    assert_eq!((joins.count, mute.count), (1, 6));
    assert!(mute.max <= joins.max && report.mute_percent > Some(0.0));
}

#[test]
fn a_card_holds_only_so_many_channels() {
    let text = "duration_s = 1\npeers = 2\n\
                calls = [{ name = 'team', count = 17, size = 2, channel = true }]";
    let error = Scenario::parse(text, None).unwrap_err().to_string();
    assert!(error.contains("peer 0 is on more than 16 channels"), "{error}");
}

#[test]
fn a_split_of_33_and_27_with_a_restart_meets_the_bounds_in_its_file() {
    let text = include_str!("../../../../scenarios/split_and_restart.toml");
    let report = Sim::new(Scenario::parse(text, None).unwrap(), Options::default()).run().check();
    assert!(report.missed.is_empty(), "{:?}", report.missed);
}
