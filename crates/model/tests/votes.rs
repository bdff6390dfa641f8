//! No outage, regroup or merge makes fewer yeses do, and each weakening of that rule does.

use muster_model::votes::{Breach, Rule, search, witnesses};

fn holds(members: u8, acts: usize) {
    let findings = search(Rule::Built, members, acts);
    println!("{members} members, {acts} acts: {} states", findings.states);
    assert_eq!(findings.breach, None);
    assert!(findings.carries_in_a_regroup);
}

#[test]
fn it_takes_a_majority_of_all_who_were_asked() {
    holds(4, 5);
    holds(5, 5);
}

#[test]
#[ignore = "takes minutes"]
fn so_it_does_in_longer_histories() {
    holds(4, 6);
    holds(5, 6);
    holds(7, 5);
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::ForgetsTheDropped,
        Rule::MoversBringNoNames,
        Rule::MoversOmitTheSubject,
        Rule::NoesHangUp,
    ] {
        let breach = search(rule, 4, 5).breach;
        assert!(matches!(breach, Some((Breach::TooFew, ..))), "{rule:?}: {breach:?}");
    }
}

#[test]
fn no_word_that_comes_late_makes_fewer_do() {
    let (states, breach) = witnesses::search(witnesses::Rule::Built, 4, 8);
    println!("{states} states");
    assert_eq!(breach, None);
}

#[test]
fn and_each_rule_of_that_is_needed() {
    use witnesses::{Breach, Rule};
    for (rule, expected) in [
        (Rule::OnlySeenDrops, Breach::TooFew),
        (Rule::RestartIsSure, Breach::TooFew),
        (Rule::AnyWordWillDo, Breach::TooFew),
        (Rule::ObjectorsHangUp, Breach::TooFew),
        (Rule::NoWordWillDo, Breach::AwaitsTheLongGone),
    ] {
        let breach = witnesses::search(rule, 4, 8).1;
        assert_eq!(breach.as_ref().map(|it| it.0), Some(expected), "{rule:?}: {breach:?}");
    }
}
