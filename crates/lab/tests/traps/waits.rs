//! Joins that meet a fault, and must not sit out a timer that has nothing more to tell.

use muster_lab::sim::Incident;

#[test]
fn a_vote_that_an_outage_held_up_goes_on_at_the_heal() {
    for outage in [4_000, 4_300, 4_600, 4_900] {
        let mut call = Incident::with_members(2);
        call.step("do = 'join', who = '2', via = 0").split(&["0,2", "1"]).advance(outage);
        call.heal().becomes_call_of("0-2", 500);
        call.finish();
    }
}

#[test]
fn the_long_dead_do_not_hold_up_a_join_when_a_quorum_comes_back() {
    let mut call = Incident::with_members(3);
    call.make("2", "kill").make("1", "pause").advance(3_000);
    call.make("1", "resume").step("do = 'join', who = '3', via = 0");
    call.becomes_call_of("0,1,3", 600);
    call.finish();
}

#[test]
fn a_restarted_member_is_soon_asked_for_the_vote_that_a_death_has_made_necessary() {
    let mut call = Incident::with_members(4);
    call.make("3", "pause").restart("2", "intact");
    call.within(560, |call| call.all_hear("0-2"));
    call.make("3", "resume").becomes_call_of("0-3", 1_000);
    call.finish();
}

#[test]
fn votes_are_counted_by_the_time_that_a_dead_leader_is_suspected() {
    let mut call = Incident::with_members(7);
    call.step("do = 'kill', who = 'leader', when = 'chosen'");
    call.step("do = 'join', who = '7', via = 1").within(400, |call| call.all_hear("1-7"));
    call.becomes_call_of("1-7", 3_000);
    call.finish();
}

#[test]
fn talkers_in_a_settled_call_may_always_sleep_until_their_next_frame() {
    let mut call = Incident::with_members(4);
    call.talk("0-3", true).advance(3_000);
    for _ in 0..100 {
        call.advance(20);
        for member in 0..4 {
            let patience = call.operate(member, |peer, now| peer.patience(now));
            assert!(patience.as_millis() >= 20, "peer {member} may sleep for {patience:?}");
        }
    }
    call.finish();
}

#[test]
fn only_a_listener_to_several_in_a_settled_call_may_await_its_player() {
    let mut call = Incident::with_members(4);
    let mut may_wait = |talkers: &str| {
        call.talk("0-3", false).talk(talkers, true).advance(3_000);
        [0, 3].map(|member| call.operate(member, |peer, now| peer.may_await_player(now, false)))
    };
    assert_eq!([may_wait("0"), may_wait("0-2")], [[false, false], [false, true]]);
    call.finish();
}

/// Few members have the view that the founder's first ticket names.
#[test]
fn a_rush_with_an_old_ticket_does_not_queue_for_its_busy_issuer() {
    for seed in 0..3 {
        let network = "network = { delay_ms = 10, uplink_kbit = 1000 }";
        let mut call = Incident::by_hand_with(50, &format!("seed = {seed}\n{network}"));
        let ticket = call.fall_silent().start(0, false);
        for peer in 1..50 {
            call.join(&peer.to_string(), &ticket).advance(if peer < 20 { 300 } else { 20 });
        }
        call.within(1_600, |call| call.members(0).len() == 50);
    }
}
