//! What takes longer than every timer.

use muster_lab::orders::Briefing;
use muster_lab::sim::Incident;
use muster_node::{Peer, Phase};

use crate::{UNNOTICED, churn_views, took_path};

const HOUR: u64 = 3_600_000;

#[test]
fn a_split_that_lasts_an_hour_merges() {
    let mut call = Incident::with_members(5);
    call.talk("0-4", false).split(&["0-2,5-9", "3,4"]).advance(3_000);
    // Most of the majority is replaced, and it then makes more views than anybody keeps.
    call.make("5,6", "join").advance(1_000).make("0,1", "leave").advance(1_000).talk("5,6", false);
    churn_views(&mut call, 2, 600);
    call.advance(HOUR).take_traces();
    assert_eq!((call.members(2), call.phase(3)), (vec![2, 5, 6], Some(Phase::CutOff)));
    call.talk("2-6", true).advance(100).listen().heal().becomes_call_of("2-6", 3_000);
    assert!(call.longest_gap("3,4") <= UNNOTICED && took_path(&mut call, "far fetch"));
    call.finish();
}

#[test]
fn nothing_expires_or_piles_up_in_a_day_with_an_idle_member() {
    let memory_after = |hours| {
        let mut call = Incident::with_members(2);
        let ticket = call.invite(0);
        call.talk("0,1", false);
        for _ in 0..hours {
            call.advance(HOUR).talk("0", true).within(100, |call| call.hears(1, 0));
            call.talk("0", false);
        }
        call.talk("0,1", true).advance(100).listen().advance(1_000);
        assert!(call.longest_gap("0,1") <= UNNOTICED);
        assert_eq!(call.view_number(0), 2);
        assert!(call.largest_record() < 4_096);

        call.join("2", &ticket).within(500, |call| call.hears(2, 0) && call.hears(2, 1));
        memory(&mut call, 0) + memory(&mut call, 1)
    };
    let (early, late) = (memory_after(1), memory_after(24));
    assert!(early > 0 && late < early + early / 4, "from {early} bytes to {late}");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn the_record_stays_bounded_through_thousands_of_views() {
    let mut call = Incident::with_members(2);
    call.step("do = 'network', delay_ms = 0").listen();
    churn_views(&mut call, 0, 4_000);
    assert!(call.longest_gap("0,1") <= UNNOTICED);
    assert!(call.largest_record() < 1_400_000, "{} bytes", call.largest_record());
    call.restart("1", "intact").becomes_call_of("0,1", 1_000);
}

/// The bytes that `peer` holds, found by destroying it.
fn memory(call: &mut Incident, peer: usize) -> i64 {
    let blank = Peer::new(Briefing::default().config(([10, 0, 0, 0], 0).into()));
    let held = call.operate(peer, |peer, _| std::mem::replace(peer, blank));
    -allocation_counter::measure(|| drop(held)).bytes_current
}
