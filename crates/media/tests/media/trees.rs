//! Trees on uplinks that carry only two copies of a talk.

use std::ops::Range;

use crate::call::Call;
use crate::call::Change::*;

const MEMBERS: usize = 48;
const TALKER: usize = 1;
const WIDE: usize = 20;
/// The player waits this long for a frame.
const WAIT_MS: u32 = 400;

/// All but the `wide` have 200 kbit/s, which only the talker knows. It has talked for six seconds.
fn thin(wide: &[usize]) -> Call {
    let mut call = Call::silent(MEMBERS, MEMBERS);
    for at in (0..MEMBERS).filter(|at| !wide.contains(at)) {
        call.network.ports[at].uplink_kbit = Some(200);
    }
    call.peers[TALKER].links.begin_talk(call.now, Some(200_000));
    call.talk([TALKER]);
    call.run(6_000);
    call
}

/// The share of the next two seconds' frames that the `listeners` play within so many `ms`, in percent.
fn percent_within(call: &mut Call, listeners: &[usize], ms: u32) -> usize {
    let frames = call.run(2_000);
    call.run(600);
    let delays = listeners.iter().flat_map(|&at| call.delays(TALKER, at, &frames)).flatten();
    delays.filter(|delay| *delay < ms).count() * 100 / (frames.len() * listeners.len())
}

/// The longest that any of the `listeners` has gone without one of `frames` that came in time.
fn gap_ms(call: &Call, listeners: &[usize], frames: &Range<u32>) -> usize {
    let gap = |&at: &usize| {
        let delays = call.delays(TALKER, at, frames);
        delays.split(|it| it.is_some_and(|ms| ms < WAIT_MS)).map(<[_]>::len).max()
    };
    20 * listeners.iter().filter_map(gap).max().unwrap()
}

fn all_but(absent: &[usize]) -> Vec<usize> {
    (0..MEMBERS).filter(|at| *at != TALKER && !absent.contains(at)).collect()
}

#[test]
fn a_tree_gets_as_deep_as_thin_uplinks_need() {
    let percent = percent_within(&mut thin(&[]), &all_but(&[]), WAIT_MS);
    assert!(percent >= 98, "{percent}%");
}

#[test]
fn forwarders_of_a_deep_tree_need_not_have_the_newest_view() {
    let mut call = thin(&[]);
    // Every later seat moves up by one.
    let (view, prompt) = (call.decide([Leave(2)]), [TALKER, 7, 19, 35, 46]);
    call.install(prompt, &view);
    let frames = call.run(300);
    call.run(400);
    assert_eq!((gap_ms(&call, &prompt[1..], &frames), call.heard(TALKER, 2, &frames)), (0, 0));
}

#[test]
fn a_wide_member_does_the_work() {
    let mut call = thin(&[WIDE]);
    let percent = percent_within(&mut call, &all_but(&[]), 160);
    assert!(percent >= 99, "{percent}%");
}

#[test]
fn the_thin_take_over_from_a_wide_member_who_dies() {
    let mut call = thin(&[WIDE]);
    call.peers[WIDE].running = false;
    let frames = call.run(4_000);
    call.run(600);
    let gap = gap_ms(&call, &all_but(&[WIDE]), &frames);
    assert!(gap <= 500, "{gap} ms");
}

#[test]
fn a_listener_whom_the_wide_member_cannot_reach_goes_on_hearing() {
    let mut call = thin(&[WIDE]);
    call.network.cut = Some([WIDE, 30]);
    let frames = call.run(6_000);
    call.run(600);
    let (gap, heard) = (gap_ms(&call, &[30], &frames), call.heard(TALKER, 30, &frames));
    assert!(gap <= 500 && heard * 100 >= frames.len() * 85, "{gap} ms, {heard} frames");
}
