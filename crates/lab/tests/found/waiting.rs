//! People who wait for long on links that have room.

use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};

found! {
    leave_taken_back_too_late;
    queue_that_has_gone: may_show("Calls stay stuck or apart", [NoSeat, Unheard], 2.2..=4.5);
    returner_deaf_to_the_leader;
    only_the_barred_is_found;
    nobody_but_the_dropped_answers;
    co_movers_lose_their_third;
    newcomer_asks_knockers;
}

#[test]
fn a_leader_that_hears_only_in_bursts_holds_up_no_join() {
    let mut scenario = String::from(
        "duration_s = 30
        peers = 4
        network = { delay_ms = 50, jitter_ms = 2 }
        media = { talk = 'turns', talkers = 0 }
        [[call]]
        name = 'ops'
        members = '0-2'
        [[step]]
        at_s = 2
        do = 'join'
        who = 3
        via = 1",
    );
    for at in (0..39).map(|burst| f64::from(burst) * 0.75) {
        let heal = at + 0.7;
        scenario += &format!(
            "
            [[step]]
            at_s = {at}
            do = 'split'
            sides = ['1-3', '0']
            one_way = true
            [[step]]
            at_s = {heal:.2}
            do = 'heal'"
        );
    }
    for seed in 1..=8 {
        let scenario = Scenario::parse(&scenario, Some(seed)).unwrap();
        let report = Sim::new(scenario, Options::default()).run().check();
        assert!(!report.broke(Promise::Progress), "seed {seed}: {report}");
    }
}
