//! Wall clocks that are wrong.
//!
//! The state machine is never told the date, but a library under it could ask the system: MLS key
//! packages have lifetimes. So this sets a whole process's clock off.

use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{env, thread};

use muster_lab::sim::Incident;
use muster_lab::{WallClockShim, offset_wall_clock};

const YEAR: f64 = 365.0 * 24.0 * 3_600.0;

#[test]
fn clocks_that_are_off_by_minutes_or_a_year_or_say_1970_change_nothing() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    let date = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let today = date().floor();
    let story = |offsets: [f64; 4]| {
        let mut call = Incident::with_members(3);
        for (joiner, offset) in (3..).zip(offsets) {
            let all = format!("0-{joiner}");
            // A request is made today and judged at that date, and then the other way round.
            call.make(&joiner.to_string(), "join").advance(5);
            offset_wall_clock(offset).unwrap();
            assert!((date() - today - offset).abs() < 200.0);
            call.becomes_call_of(&all, 1_000).restart("1", "intact").advance(5);
            offset_wall_clock(0.0).unwrap();
            call.becomes_call_of(&all, 1_000);
        }
        call.status(0).unwrap().view.unwrap().hash()
    };
    assert_eq!(story([300.0, YEAR, -YEAR, -today]), story([0.0; 4]));
}

#[test]
fn the_offset_moves_the_wall_clock_and_no_other() {
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    let (wall, boot) = (SystemTime::now(), muster_node::now());
    offset_wall_clock(-86_400.0).unwrap();
    let behind = wall.duration_since(SystemTime::now()).unwrap();
    assert!((86_000..=86_400).contains(&behind.as_secs()));
    assert!(muster_node::now() >= boot && (muster_node::now() - boot).as_secs() < 400);
}

/// Runs the calling test again, in a process whose clock can be set off. It is false in that one.
fn has_passed_in_a_process_of_its_own() -> bool {
    const MARK: &str = "MUSTER_TEST_HAS_SHIM";
    if env::var_os(MARK).is_some() {
        return false;
    }
    assert!(offset_wall_clock(YEAR).is_err(), "the shim is built into whatever uses the lab");
    let (shim, mut test) =
        (WallClockShim::new().unwrap(), Command::new(env::current_exe().unwrap()));
    shim.give_to(test.args(["--exact", thread::current().name().unwrap()]).env(MARK, "1"));
    let output = String::from_utf8(test.output().unwrap().stdout).unwrap();
    assert!(output.contains("ok. 1 passed"), "{output}");
    true
}
