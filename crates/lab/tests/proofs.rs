//! The cryptography of a heal, by count.

use std::collections::BTreeMap;

use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

/// The work of the return of one of so many `members`.
fn heal(members: usize) -> impl Fn(&str) -> i64 {
    let last = members - 1;
    let text = format!(
        "duration_s = 12\npeers = {members}\nnetwork.delay_ms = 20
        call = [{{ name = 'ops', members = '0-{last}' }}]
        step = [{{ at_s = 3, do = 'split', sides = ['0-{}', '{last}'] }}, {{ at_s = 9, do = 'heal' }}]",
        last - 1
    );
    let options = Options { census: true, computing: 1.0, ..Options::default() };
    let report = Sim::new(Scenario::parse(&text, Some(1)).unwrap(), options).run().check();
    assert_eq!(report.exit_status(), 0, "{report}");
    let work: BTreeMap<_, _> = report.heal_work;
    assert_eq!(work["MLS Welcomes opened"], 1, "{work:?}");
    move |what| work.get(what).copied().unwrap_or_default()
}

#[test]
fn a_crew_checks_a_returners_voucher_only_at_its_doors() {
    let work = heal(5);
    // Each answer is a knock's, and a door looks at a request twice.
    assert!(work("shown muster voucher") <= 2 * work("checked muster answer"));
    // Each checks a proposal, a request, a commit, a key package, its leaf and three votes, or less.
    assert!(
        work("work Verify") <= 5 * 8 + 2 * work("checked muster answer"),
        "{}",
        work("work Verify")
    );
}

#[test]
fn a_call_whose_listed_votes_fit_a_datagram_makes_no_sums() {
    for members in [10, 31] {
        assert_eq!(["work Share", "work Pairing"].map(heal(members)), [0, 0], "of {members}");
    }
    assert!(heal(33)("work Share") > 0);
}
