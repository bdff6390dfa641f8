//! A text reaches whoever has stayed and no leaver, and each rule of a stay is needed for that.

use muster_model::stays::{Breach, Rule, check};

#[test]
fn no_leaver_reads_and_no_stayer_misses() {
    let (states, breach) = check(Rule::Shipped, [2, 2, 2]);
    assert_eq!(breach, None);
    assert!(states > 10_000, "{states}");
    println!("{states} states");
}

#[test]
fn each_rule_is_needed() {
    for (rule, breach) in [
        (Rule::DiskIsProof, Breach::LeaverReads),
        (Rule::TakeBackKeepsTheStay, Breach::LeaverReads),
        (Rule::SeatIsProof, Breach::LeaverReads),
        (Rule::RegroupRevives, Breach::LeaverReads),
        (Rule::NoNewSeat, Breach::StayerMisses),
    ] {
        assert_eq!(check(rule, [1, 1, 1]).1.map(|it| it.0), Some(breach), "{rule:?}");
    }
}
