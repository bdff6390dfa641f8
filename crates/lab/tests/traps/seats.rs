//! Waits for a seat in which everybody who is needed is there.

use muster_lab::sim::Incident;
use muster_node::Phase;

#[test]
fn a_joiner_hears_of_its_seat_though_the_leader_and_its_guide_have_gone() {
    for after in (120..200).step_by(20) {
        let mut call = Incident::by_hand_with(13, "network.delay_ms = 25");
        let ticket = call.start(0, false);
        for peer in 1..12 {
            call.join(&peer.to_string(), &ticket).advance(300);
        }
        let ticket = call.becomes_call_of("0-11", 2_000).invite(5);
        call.make("0", "kill").join("12", &ticket).advance(after).make("5", "kill");
        call.within(1_000, |call| call.phase(12) == Some(Phase::Live));
    }
}
