//! A pipe's source, on a simulated clock.

use std::time::Duration;

use muster_node::Time;
use muster_voice::{BLOCK, Intake};

/// Each silent block is captured in its own 10 ms, and none arrives during the stall.
#[test]
fn a_stall_of_over_a_minute_adds_no_lasting_delay() {
    let at = |tick: u64| Time::from_micros(1_000_000 + 10_000 * tick);
    let (mut intake, stall, mut read) = (Intake::new(at(0)), 300..7_300, 0);
    let mut delay = Duration::ZERO;
    for tick in 1..20_000 {
        while read < tick && !stall.contains(&tick) && intake.has_room() {
            intake.push(at(tick), [0.0; BLOCK]);
            read += 1;
        }
        delay = intake.pop().map_or(delay, |(captured, _)| at(tick) - captured);
    }
    muster_known::issue("A pipe stays late after a long stall", "late by", || {
        assert!(delay < Duration::from_secs(1), "late by {delay:?}");
    });
}
