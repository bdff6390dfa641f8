//! Waits for a seat in which everybody who is needed is there.

use muster_lab::sim::Incident;
use muster_node::{Event, Phase};

use crate::TAKING_TURNS;

#[test]
fn a_joiner_hears_of_its_seat_though_the_leader_and_its_guide_have_gone() {
    for after in (120..200).step_by(20) {
        let mut call = Incident::from_scenario(&format!(
            "seed = {after}\npeers = 13\n{TAKING_TURNS}\nnetwork.delay_ms = 25\n\
             call = [{{ name = 'ops', members = '0-11' }}]"
        ));
        let ticket = call.invite(5);
        call.make("0", "kill").join("12", &ticket).advance(after).make("5", "kill");
        let is_live = |it: &(_, Event)| matches!(it, (12, Event::Phase(Phase::Live)));
        call.within(1_000, |call| call.take_events().iter().any(is_live));
    }
}

#[test]
fn a_crowd_that_dies_once_its_first_is_seated_freezes_nothing() {
    for (members, delay, lived) in [(3, 30, 0), (3, 1, 50), (2, 30, 50), (4, 150, 80)] {
        let (old, crowd) = (format!("0-{}", members - 1), "10-17");
        let mut call = Incident::from_scenario(&format!(
            "peers = 18\nnetwork.delay_ms = {delay}\ncall = [{{ name = 'ops', members = '{old}' }}]"
        ));
        call.advance(1_000).make(crowd, "join");
        call.within(2_000, |call| (10..18).any(|it| call.members(it).contains(&it)));
        call.advance(lived).make(crowd, "kill").advance(3_000).becomes_call_of(&old, 6_000);
        call.finish();
    }
}
