//! Views that are proposed on top of each other, and votes that entrants count themselves.

use muster_lab::sim::Incident;

use crate::took_path;

/// Twenty on links of their own. Three more ask to come back, 15 ms apart, so three views are in flight.
fn three_ask() -> Incident {
    let mut call = Incident::from_scenario(
        "peers = 23
         network = { delay_ms = 30 }
         media = { talk = 'turns', talkers = 1, spurt_s = 30 }
         call = [{ name = 'ops', members = '0-22' }]",
    );
    call.make("20-22", "leave").advance(2_000).take_traces();
    for peer in ["20", "21", "22"] {
        call.make(peer, "join").advance(15);
    }
    call
}

fn are_seated(call: &mut Incident, peers: std::ops::Range<usize>) -> bool {
    peers.into_iter().all(|peer| {
        let members = call.members(peer);
        (20..23).all(|entrant| members.contains(&entrant))
    })
}

/// A knock, a proposal and a vote take 90 ms. A certificate or a view in flight would add 30 at least.
#[test]
fn an_entrant_waits_neither_for_a_certificate_nor_for_the_views_in_flight() {
    let mut call = three_ask();
    call.within(90, |call| call.members(22).contains(&22));
    assert!(took_path(&mut call, "ahead"));
    call.finish();
}

#[test]
fn the_views_in_flight_outlive_their_leader() {
    for millis in [0, 20, 50, 70] {
        let mut call = three_ask();
        call.advance(millis).make("0", "kill").within(400, |call| are_seated(call, 1..23));
        call.finish();
    }
}

#[test]
fn a_blackout_between_votes_ahead_ends_in_one_call() {
    for millis in [25, 40, 50, 65] {
        let mut call = three_ask();
        call.advance(millis).make("0-22", "power_loss").advance(500).restart("0-22", "intact");
        call.advance(3_000);
        let mut branch_ids =
            Vec::from_iter((0..20).map(|peer| call.status(peer).unwrap().branch_id));
        branch_ids.dedup();
        assert!(branch_ids.len() == 1 && call.members(0).len() >= 20, "{millis} ms");
        call.finish();
    }
}
