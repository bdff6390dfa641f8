//! No peer hangs: a loop that does not end is cut short and reported, and the other calls go on.

use muster_lab::sim::{Incident, Options};
use muster_node::Sabotage;

use crate::move_to_expel;

/// Three of seven recover a past view out of range, and expel one of themselves. The others refuse that ban.
#[test]
fn a_peer_that_is_rebuffed_by_the_branch_that_it_left_does_not_set_out_again_and_again() {
    for seed in 1..=4 {
        let mut call = Incident::by_hand_with(7, &format!("seed = {seed}"));
        let ticket = call.start(0, false);
        call.join("1,2", &ticket).becomes_call_of("0-2", 3_000).advance(1_500);
        call.make("0-2", "snapshot").join("3-6", &ticket).becomes_call_of("0-6", 3_000);
        call.advance(1_000).split(&["0-2", "3-6"]).make("0-2", "kill");
        call.becomes_call_of("3-6", 5_000).restart("0-2", "old").becomes_call_of("0-2", 20_000);
        move_to_expel(&mut call, 0, 2);
        call.vote("1", true).becomes_call_of("0,1", 3_000).heal();
        call.within(12_000, |it| {
            (3..7).all(|at| it.status(at).is_some_and(|it| !it.polls.is_empty()))
        });
        let other = if call.members(3).contains(&0) { "1" } else { "0" };
        call.make(other, "kill").vote("3-6", false).advance(12_000);
        assert_eq!(call.failures(), [""; 0]);
    }
}

#[test]
fn a_call_that_spins_is_reported_and_silences_no_other() {
    for (sabotage, name) in
        [(Sabotage::SpinInACall, "the peer"), (Sabotage::SpinInTheVote, "the vote")]
    {
        let options = Options { sabotage: Some(sabotage), ..Options::default() };
        let mut site = Incident::by_hand_under(4, "", options);
        let ticket = site.start(0, false);
        site.join("1,2", &ticket).becomes_call_of("0-2", 3_000).listen();
        assert_eq!(site.failures(), [""; 0]);
        site.start(0, true);
        site.join("3", &ticket).within(1_000, |it| it.hears(0, 3) && it.hears(3, 0));
        assert!(site.advance(1_000).longest_gap("0-2") < 100);
        let failures = site.failures();
        assert!(failures.len() == 1 && failures[0].contains(name), "{failures:?}");
    }
}
