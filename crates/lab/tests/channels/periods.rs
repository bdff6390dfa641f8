//! What a period did ends with it. `muster-org`'s model tries every short history: these play a few in calls.

use muster_lab::sim::Incident;
use muster_node::{Placing, PlanEdit};

use crate::MED;
use crate::seeds::for_seeds;

const DIV: &str = "DIV C";
const SOON: u64 = 10_000;

/// Six in one call, of whom the first two are deputies, and the last never hangs up.
fn site(seed: u64) -> Incident {
    let mut site = crate::site(6, seed);
    site.commission("0,1", &[]).make_heedless(5);
    site.show_lan("0-5", 0).go_up("0-5").becomes_call_of("0-5", SOON);
    site
}

fn close(site: &mut Incident, deputy: usize, keeps: &[&str]) {
    assert!(
        site.edit(deputy, PlanEdit::Close(keeps.iter().map(|it| it.parse().unwrap()).collect()))
    );
}

#[test]
fn whoever_was_lent_from_a_kept_channel_is_back_on_it() {
    for_seeds(0..4, |seed| {
        let mut site = site(seed);
        site.assign(0, "3,4", &[DIV], &[MED]).becomes_call_of("3,4", SOON);
        close(&mut site, 0, &[MED]);
        site.becomes_call_of("0-5", SOON);
    });
}

#[test]
fn a_closing_puts_back_those_of_whose_move_its_deputy_has_not_heard() {
    for_seeds(0..4, |seed| {
        let mut site = site(seed);
        site.split(&["0", "1-5"]);
        close(&mut site, 0, &[]);
        site.assign(1, "3,4", &[DIV], &[MED]).becomes_call_of("3,4", SOON);
        site.heal().becomes_call_of("0-5", 3 * SOON);
    });
}

#[test]
fn they_stay_back_when_the_office_revokes_that_deputy() {
    for_seeds(0..4, |seed| {
        let mut site = site(seed);
        site.assign(0, "3,4", &[DIV], &[MED]).becomes_call_of("3,4", SOON);
        close(&mut site, 1, &[]);
        site.becomes_call_of("0-5", SOON).make("1", "kill");
        let notice = muster_lab::cards::notice(seed, 1);
        site.operate(0, |it, _| it.take_notices([notice]));
        assert!(site.advance(SOON).is_call_of("0,2-5"));
    });
}

#[test]
fn whoever_was_only_taken_off_a_kept_channel_hears_nothing_until_a_closing_does_not_keep_it() {
    for_seeds(0..4, |seed| {
        let mut site = site(seed);
        site.assign(0, "5", &[], &[MED]).becomes_call_of("0-4", SOON);
        close(&mut site, 0, &[MED]);
        site.listen().advance(SOON);
        assert!(site.is_call_of("0-4") && site.gap(5, 0) >= u128::from(SOON) - 100);
        close(&mut site, 0, &[]);
        site.becomes_call_of("0-5", 3 * SOON);
    });
}

#[test]
fn only_takes_somebody_with_an_older_card_out_of_its_call_until_the_period_ends() {
    let mut site = crate::site(4, 0);
    site.issue_cards("3", &["SAR"]).commission("0", &[]).issue_cards("3", &[MED]);
    site.show_lan("0-3", 0).go_up("0-3").becomes_call_of("0-3", SOON);
    let on = vec![DIV.parse().unwrap()];
    site.edit(0, PlanEdit::Place(vec![Placing { who: "K3".into(), on, off: vec![], only: true }]));
    site.becomes_call_of("0-2", SOON);
    close(&mut site, 0, &[]);
    site.becomes_call_of("0-3", SOON);
}
