//! A text reaches whoever has stayed and no leaver, and each rule of a stay is needed for that.

use muster_model::stays::{Breach, Rule, check};

#[test]
fn no_leaver_reads_and_no_stayer_misses() {
    for many in [[2, 1, 1], [1, 2, 1], [1, 1, 2]] {
        let (states, breach) = check(Rule::Shipped, many);
        assert_eq!(breach, None);
        assert!(states > 10_000, "{states}");
    }
}

#[test]
#[ignore = "takes a gigabyte"]
fn nor_with_two_of_each_fault() {
    assert_eq!(check(Rule::Shipped, [2, 2, 2]).1, None);
}

#[test]
fn each_rule_is_needed() {
    for (rule, breach) in [
        (Rule::DiskIsProof, Breach::LeaverReads),
        (Rule::TakeBackKeepsTheStay, Breach::LeaverReads),
        (Rule::SeatIsProof, Breach::LeaverReads),
        (Rule::RegroupRevives, Breach::LeaverReads),
        (Rule::MoveIsProof, Breach::LeaverReads),
        (Rule::NoNewSeat, Breach::StayerMisses),
    ] {
        assert_eq!(check(rule, [1, 1, 2]).1.map(|it| it.0), Some(breach), "{rule:?}");
    }
}
