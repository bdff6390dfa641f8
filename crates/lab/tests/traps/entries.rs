//! What it takes to be seated: in trips, in views and in bytes.

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::Phase;

use crate::{TAKING_TURNS, call_by_hand};

const CONTROL: u8 = 0x81;
const CAMP: &str = "multicast_kbit = 6000, multicast_loss_percent = 5";

/// Twenty-six on these radios, of whom the last ten have been cut off and dropped.
fn ten_are_dropped(radios: &str) -> Incident {
    let settings = format!("{TAKING_TURNS}\nradio = [{radios}]");
    let mut call = Incident::with_settings(26, &settings);
    call.advance(2_000).split(&["0-15", "16-25"]).advance(6_000);
    assert_eq!(call.members(0).len(), 16);
    call
}

/// Heals the split, and requires that all are live in one list within `millis`.
fn are_back(call: &mut Incident, millis: u64) {
    let is_back = |call: &mut Incident, peer| {
        call.view_number(peer) == call.view_number(0) && call.phase(peer) == Some(Phase::Live)
    };
    call.heal().within(millis, |call| {
        call.members(0).len() == 26 && (0..26).all(|peer| is_back(call, peer))
    });
}

fn two_camps() -> String {
    format!(
        "{{ name = 'a', members = '0-15', {CAMP} }}, {{ name = 'b', members = '16-25', {CAMP} }}"
    )
}

/// Counts the bytes of the long control datagrams between those who pass `is_counted`.
fn count_bulk(call: &mut Incident, is_counted: fn(usize, usize) -> bool) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let count = total.clone();
    call.drop_datagrams(move |from, to, bytes| {
        let counts = is_counted(from, to) && bytes[0] == CONTROL && bytes.len() > 600;
        count.set(count.get() + if counts { bytes.len() } else { 0 });
        false
    });
    total
}

#[test]
fn a_side_of_one_camp_returns_in_one_view() {
    let mut call = ten_are_dropped(&format!("{{ name = 'a', members = '0-25', {CAMP} }}"));
    let before = call.view_number(0);
    are_back(&mut call, 600);
    assert_eq!(call.view_number(0), before + 1);
}

#[test]
fn one_download_crosses_to_a_camp_that_returns() {
    let mut call = ten_are_dropped(&two_camps());
    let crossed = count_bulk(&mut call, |from, to| from < 16 && to >= 16);
    are_back(&mut call, 600);
    // The step alone has 4 KB, so ten copies of it would be more.
    assert!(crossed.get() < 30_000, "{} bytes", crossed.get());
}

#[test]
fn a_camp_whose_shared_download_is_lost_fetches_for_itself() {
    let mut call = ten_are_dropped(&two_camps());
    call.drop_datagrams(|from, to, bytes| from == 0 && to >= 16 && bytes.len() > 600);
    are_back(&mut call, 3_000);
    call.drop_nothing();
    call.finish();
}

/// Has peer 7 hang up, and waits until it has forgotten the call.
fn seven_has_left(call: &mut Incident) {
    call.command(7, |peer, now, id| peer.leave(now, id)).unwrap();
    call.within(2_000, |call| call.branch_ids(7).is_empty());
}

#[test]
fn one_who_has_hung_up_is_sent_less_than_half_of_what_a_newcomer_is() {
    let mut call = call_by_hand(20);
    seven_has_left(&mut call);
    let ticket = call.invite(0);
    let returner = count_bulk(&mut call, |_, to| to == 7);
    call.join("7", &ticket).becomes_call_of("0-19", 1_000);
    let newcomer = count_bulk(&mut call, |_, to| to == 20);
    call.join("20", &ticket).becomes_call_of("0-20", 1_000);
    assert!(2 * returner.get() < newcomer.get(), "{returner:?} and {newcomer:?} bytes");
}

#[test]
fn a_ticket_from_before_a_leave_is_as_quick_as_a_fresh_one() {
    let [old, fresh] = [true, false].map(|is_old| {
        let mut call = call_by_hand(20);
        let old = call.invite(0);
        seven_has_left(&mut call);
        let ticket = if is_old { old } else { call.invite(0) };
        call.advance(1_000).join("7", &ticket);
        call.within(1_000, |call| call.members(0).contains(&7))
    });
    assert!(old <= fresh * 5 / 4, "{old:?} and {fresh:?}");
}

#[test]
fn nobody_repeats_for_a_listener_who_has_missed_only_the_end_of_a_talk() {
    const MULTICAST: u8 = 0x85;
    const REPEAT: u8 = 0x86;
    let mut call = Incident::from_scenario(&format!(
        "peers = 34
         network = {{ delay_ms = 30 }}
         media = {{ talk = 'turns', talkers = 0, arrivals = 'listen' }}
         radio = [{{ name = 'r', members = '0-33', {CAMP} }}]
         call = [{{ name = 'c', members = '0-33' }}]"
    ));
    let repeats = Rc::new(Cell::new(0));
    for (talker, millis) in [(3, 20), (4, 40), (6, 60)] {
        call.talk(&talker.to_string(), true).advance(1_000);
        let count = repeats.clone();
        call.drop_datagrams(move |from, to, bytes| {
            count.set(count.get() + usize::from(bytes[0] == REPEAT));
            (from, to, bytes[0]) == (talker, 5, MULTICAST)
        });
        call.advance(millis).talk(&talker.to_string(), false);
        call.advance(2_000);
    }
    assert_eq!(repeats.get(), 0);
}
