//! Wall clocks that are wrong.
//!
//! The state machine is never told the date, but a library under it could ask the system: MLS key
//! packages have lifetimes. So this sets the whole process's clock off.

use std::time::{SystemTime, UNIX_EPOCH};

use muster_lab::offset_wall_clock;
use muster_lab::sim::Incident;

const YEAR: f64 = 365.0 * 24.0 * 3_600.0;

#[test]
fn clocks_that_are_off_by_minutes_or_a_year_or_say_1970_change_nothing() {
    let date = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let today = date().floor();
    let story = |offsets: [f64; 4]| {
        let mut call = Incident::with_members(3);
        for (joiner, offset) in (3..).zip(offsets) {
            let all = format!("0-{joiner}");
            // A request is made today and judged at that date, and then the other way round.
            call.make(&joiner.to_string(), "join").advance(5);
            offset_wall_clock(offset);
            assert!((date() - today - offset).abs() < 200.0);
            call.becomes_call_of(&all, 1_000).restart("1", "intact").advance(5);
            offset_wall_clock(0.0);
            call.becomes_call_of(&all, 1_000);
        }
        call.status(0).unwrap().view.unwrap().hash()
    };
    assert_eq!(story([300.0, YEAR, -YEAR, -today]), story([0.0; 4]));
}
