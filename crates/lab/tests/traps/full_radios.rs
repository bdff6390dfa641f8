//! What used to fill a shared radio, or keep it full.

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;

const WIFI: &str = "kbit = 24000, packet_us = 200, multicast_kbit = 6000";
const HALOW: &str = "kbit = 2600, packet_us = 1500, multicast_kbit = 650";
const MULTICAST: u8 = 0x85;

/// A silent call of `members`, which forms at four joins a second.
fn call_on(members: usize, rates: &str, seed: u8) -> Incident {
    let settings = format!(
        "seed = {seed}
         network.jitter_ms = 10
         network.loss_percent = 1
         media = {{ talk = 'turns', talkers = 0, arrivals = 'listen', frame_bytes = 40 }}
         radio = [{{ name = 'r', members = '0-{}', multicast_loss_percent = 5, {rates} }}]",
        members - 1
    );
    Incident::with_settings(members, &settings)
}

/// Counts the unicasts that `sender` offers from now on, and loses all of its traffic.
fn cut_off(call: &mut Incident, sender: usize) -> Rc<Cell<usize>> {
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    call.drop_datagrams(move |from, to, bytes| {
        count.set(count.get() + usize::from(from == sender && bytes[0] != MULTICAST));
        from == sender || to == sender
    });
    sent
}

#[test]
fn thirty_who_come_faster_than_a_slow_radio_can_seat_them_all_get_in() {
    for seed in 1..=2 {
        call_on(30, HALOW, seed).finish();
    }
}

#[test]
fn a_member_out_of_range_sends_a_trickle_and_is_back_at_once() {
    let mut call = call_on(20, WIFI, 1);
    call.talk("3", true).advance(2_000);
    let sent = cut_off(&mut call, 15);
    call.advance(8_000);
    assert!(sent.get() <= 8 * 6, "{} unicasts in 8 s", sent.get());
    call.drop_nothing().within(500, |call| call.hears(15, 3));
}

#[test]
fn a_member_out_of_range_gets_back_though_multicast_has_stopped_meanwhile() {
    let mut call = call_on(20, WIFI, 1);
    call.talk("3", true).advance(2_000);
    cut_off(&mut call, 15);
    call.advance(4_000).step("do = 'radio', radio = 'r', multicast_kbit = 0").advance(4_000);
    call.drop_nothing().within(3_000, |call| call.hears(15, 3));
}

#[test]
fn a_view_is_chosen_though_all_who_would_vote_first_have_died() {
    let mut call = call_on(30, WIFI, 1);
    let before = call.advance(2_000).view_number(0);
    // Sixteen of the thirty are left, and some of those are spare voters whatever the turn.
    call.make("1-13,15", "kill").make("29", "leave");
    call.within(1_500, |call| call.view_number(0) > before);
}
