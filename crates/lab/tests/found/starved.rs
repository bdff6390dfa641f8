//! Peers that wait for a processor at each wake.

use muster_lab::report::RunReport;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

/// Three of ten talk, and each wake is up to so `late`. They keep every promise.
fn play(late: u16, loss_percent: u8, step: &str) -> RunReport {
    let text = format!(
        "duration_s = 10\npeers = 10\ncall = [{{ name = 'ops', members = '0-9' }}]\nstep = [{step}]
        network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = {loss_percent} }}
        media = {{ talk = 'turns', talkers = 3, spurt_s = 3, late_ms = 300, must_carry = 3 }}"
    );
    let options = Options { late_wakes: late, census: true, ..Options::default() };
    let report = Sim::new(Scenario::parse(&text, None).unwrap(), options).run().check();
    assert!(report.violations.is_empty() && report.failures.is_empty(), "{report}");
    report
}

fn sent(report: &RunReport, kinds: &[&str]) -> u64 {
    kinds.iter().filter_map(|it| report.census.get(*it)).map(|it| it.datagrams).sum()
}

#[test]
fn late_frames_are_not_taken_for_lost() {
    // Deadlines that ignore the processor give about 450 of each.
    let needless = sent(&play(30, 0, ""), &["Report", "Repair", "Lost", "Reaches"]);
    let searching = sent(&play(100, 0, ""), &["Lost", "Reaches"]);
    assert!(needless < 200 && searching < 200, "{needless} and {searching} datagrams");
}

#[test]
fn lost_frames_are_still_sent_again() {
    let report = play(30, 10, "");
    assert!(report.played_percent > Some(94.0), "{report}");
}

#[test]
fn a_cap_is_still_found() {
    let report = play(100, 1, "{ at_s = 3, do = 'network', who = '0-9', uplink_kbit = 300 }");
    assert!(sent(&report, &["Signed"]) > 1_000, "{:?}", report.census);
}

/// A call of up to 31 lists its votes whoever leads.
#[test]
fn only_a_starved_leader_spends_bytes_on_quicker_votes() {
    let text = "duration_s = 6\npeers = 44\ncall = [{ name = 'ops', members = '0-43' }]
        network = { delay_ms = 25 }
        step = [{ at_s = 4, do = 'leave', who = 23 }, { at_s = 5, do = 'leave', who = 22 }]";
    let [idle, starved] = [0, 8].map(|late_wakes| {
        let options = Options { late_wakes, census: true, ..Options::default() };
        let report = Sim::new(Scenario::parse(text, None).unwrap(), options).run().check();
        assert!(report.violations.is_empty() && report.views == 2, "{report}");
        report.census["Certified"].bytes / report.census["Certified"].datagrams
    });
    assert!(idle < 250 && starved > 12 * 64, "{idle} and {starved} bytes");
}

#[test]
fn a_slow_leader_with_a_core_to_itself_does_too_and_a_quick_one_does_not() {
    let text = "duration_s = 7\npeers = 44\ncall = [{ name = 'ops', members = '0-43' }]
        network = { delay_ms = 25 }
        step = [{ at_s = 3, do = 'leave', who = 23 }, { at_s = 4, do = 'leave', who = 22 },
                { at_s = 5, do = 'leave', who = 21 }, { at_s = 6, do = 'leave', who = 20 }]";
    let [quick, slow] = [1.0, 10.0].map(|computing| {
        let options = Options { computing, census: true, ..Options::default() };
        let report = Sim::new(Scenario::parse(text, None).unwrap(), options).run().check();
        assert!(report.violations.is_empty() && report.views == 4, "{report}");
        report.census["Certified"].bytes / report.census["Certified"].datagrams
    });
    assert!(quick < 250 && slow > 6 * 64, "{quick} and {slow} bytes");
}

#[test]
fn a_bridge_is_still_found() {
    let report = play(30, 1, "{ at_s = 3, do = 'split', sides = ['0-3', '4-8'] }");
    assert!(sent(&report, &["Reaches"]) > 0 && report.views == 0, "{report}");
}
