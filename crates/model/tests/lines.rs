//! The rules of who hears whom hold, and each weakening of them breaks a named property.

use muster_model::lines::{Breach, Rule, search};

#[test]
fn nothing_breaks_by_ticket_or_on_a_channel() {
    for cards in [0, 3] {
        assert_eq!(search(Rule::Built, cards, 150, 0..100), [], "{cards} cards");
    }
}

#[test]
#[ignore = "takes minutes"]
fn nor_in_many_more_histories() {
    for cards in [0, 2, 4] {
        assert_eq!(search(Rule::Built, cards, 200, 1_000..6_000), [], "{cards} cards");
    }
}

#[test]
fn each_rule_is_needed() {
    for (rule, cards, breach) in [
        (Rule::WinnerIsAll, 0, Breach::StrangerHears),
        (Rule::SparesTheDoubted, 0, Breach::StrangerHears),
        (Rule::SparesNobody, 0, Breach::DoubtedAtHome),
        (Rule::MoversLoseTheirLines, 0, Breach::StrangerHears),
        (Rule::OnlyOneLink, 1, Breach::StrangerHears),
    ] {
        let found = search(rule, cards, 150, 0..200);
        assert!(found.iter().any(|it| it.0 == breach), "{rule:?}: {found:?}");
    }
}
