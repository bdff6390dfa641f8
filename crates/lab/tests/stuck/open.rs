//! Ways to be stuck that are still open.

use muster_lab::sim::Incident;

use crate::disks::set_disk;

const STUCK: &str = "Calls stay stuck or apart";

#[test]
fn a_call_of_one_that_has_seated_a_full_disk_admits_a_third() {
    muster_known::issue(STUCK, "the third has no seat", || {
        let mut call = Incident::by_hand(3);
        let ticket = call.start(0, false);
        set_disk(&mut call, "1", "full = true").join("1", &ticket).becomes_call_of("0,1", 3_000);
        assert!(call.join("2", &ticket).advance(10_000).hears(2, 0), "the third has no seat");
    });
}

#[test]
fn a_crowd_that_dies_does_not_freeze_a_call_that_has_just_formed() {
    muster_known::issue(STUCK, "the call is frozen", || {
        let mut call = Incident::by_hand(11);
        let ticket = call.start(0, false);
        call.join("1,2", &ticket).within(1_000, |call| call.members(0).len() == 3);
        call.advance(100).join("3-10", &ticket);
        call.within(1_000, |call| (3..11).any(|it| call.members(it).contains(&it)));
        call.advance(50).make("3-10", "kill").advance(10_000);
        assert!(call.is_call_of("0-2"), "the call is frozen");
    });
}

#[test]
fn one_who_was_away_learns_of_an_expulsion_between_two_closings() {
    muster_known::issue(STUCK, "it is not told", || {
        assert!(crate::closings::learns_of_its_expulsion(0, 1, 1), "it is not told");
    });
}
