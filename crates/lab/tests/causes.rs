//! A gap in a report names its likely cause.

use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

/// The longest gap in a call of three, on links of 60 ms, who all talk.
fn longest_gap(steps: &str, radio: &str) -> String {
    let scenario = format!(
        "duration_s = 4
        peers = 3
        network = {{ delay_ms = 60 }}
        call = [{{ name = 'ops', members = '0-2' }}]
        radio = [{radio}]
        step = [{steps}]"
    );
    let report =
        Sim::new(Scenario::parse(&scenario, None).unwrap(), Options::default()).run().check();
    report.slowest["gap_ms"][0].detail.clone()
}

#[test]
fn each_fault_is_named_as_the_cause_of_its_gap() {
    let camp = "{ name = 'camp', members = '0-1' }";
    for (step, radio, cause) in [
        ("do = 'radio', radio = 'camp', kbit = 50", camp, "at the air of \"camp\""),
        ("do = 'radio', radio = 'camp', backhaul_kbit = 30", camp, "at the backhaul of \"camp\""),
        ("do = 'network', who = 1, uplink_kbit = 30", "", "at the uplink of peer 1"),
        ("do = 'move', who = '0-1'", "", "changed address"),
        ("do = 'network', who = 1, loss_percent = 80", "", "frames were lost on the way"),
    ] {
        let gap = longest_gap(&format!("{{ at_s = 1, {step} }}"), radio);
        assert!(gap.contains("; likely cause: ") && gap.contains(cause), "{step}: {gap}");
    }
}
