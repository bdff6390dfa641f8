//! Ways to go deaf under a healthy list.

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::{Peer, Trace};

use crate::{PROMISED_GAP, UNNOTICED, bars, churn_views, move_to_expel, took_path};

#[test]
fn everybody_hears_everybody_though_one_member_misses_each_of_ten_joins() {
    let mut call = Incident::with_members(3);
    call.listen();
    for joiner in 3..13 {
        let unlucky = 1 + joiner % (joiner - 1).min(5);
        call.drop_datagrams(move |_, to, _| to == unlucky);
        call.step(&format!("do = 'join', who = '{joiner}', via = 0"));
        call.within(250, |call| call.view_number(joiner) > 0);
        assert!(call.advance(50).view_number(unlucky) < call.view_number(0));
        call.drop_nothing().becomes_call_of(&format!("0-{joiner}"), 1_000);
    }
    assert!(call.longest_gap("0-2") <= PROMISED_GAP);
    call.finish();
}

#[test]
fn audio_outlives_the_erasing_of_the_old_keys() {
    let mut call = Incident::with_members(4);
    call.make("4", "join").advance(300).make("1", "leave").restart("2", "intact");
    call.becomes_call_of("0,2-4", 2_000);
    churn_views(&mut call, 0, 3);
    // Old keys are kept for seconds, and for a former minority for ten.
    call.listen().advance(30_000);
    assert!(call.longest_gap("0,2-4") <= UNNOTICED);
    call.finish();
}

#[test]
fn a_call_that_shrinks_to_one_grows_again() {
    let mut call = Incident::with_members(3);
    for (leavers, last) in [("1,2", 0), ("0,1", 2), ("0,2", 1)] {
        call.make(leavers, "leave").within(2_000, |call| call.members(last) == [last]);
        call.advance(15_000).make(leavers, "join").becomes_call_of("0-2", 1_000);
    }
    call.finish();
}

#[test]
fn hundreds_of_frames_that_come_before_their_view_trip_no_limit() {
    let mut call = Incident::with_members(8);
    call.make("8", "join").becomes_call_of("0-8", 1_000);
    // Frames get through, but nothing as long as a proposal or a certificate.
    let is_media = |bytes: &[u8]| bytes[0] == muster_node::UNHURRIED[0];
    call.drop_datagrams(move |_, to, bytes| to == 7 && bytes.len() > 220 && !is_media(bytes));
    churn_views(&mut call, 0, 1);
    call.advance(2_500);
    assert!(call.view_number(7) < call.view_number(0) && call.hears(7, 0));
    // Now not even a handed key does.
    let is_key = move |bytes: &[u8]| is_media(bytes) && (130..200).contains(&bytes.len());
    let bundles = Rc::new(Cell::new(0));
    let counted = bundles.clone();
    call.drop_datagrams(move |_, to, it| {
        counted.set(counted.get() + usize::from(to == 7 && is_media(it) && it.len() > 220));
        to == 7 && (is_key(it) || it.len() > 220 && !is_media(it))
    });
    churn_views(&mut call, 0, 1);
    call.advance(2_500);
    assert!(call.view_number(7) < call.view_number(0) && !call.hears(7, 0));
    assert!(bundles.get() >= 200, "only {} bundles came", bundles.get());

    call.drop_nothing().becomes_call_of("0-8", 1_500).listen().advance(12_000);
    assert!(call.longest_gap("0-8") <= UNNOTICED);
}

#[test]
fn a_laggard_takes_a_commit_from_the_member_whom_it_removes() {
    let mut call = Incident::with_members(7);
    call.split(&["0-4", "5,6"]).make("4", "leave");
    call.within(200, |call| call.members(0).len() == 6);
    call.advance(10).split(&["0-3", "4-6"]).listen().advance(3_000);
    assert_eq!(call.view_number(5), call.view_number(0) - 1);
    assert!(call.longest_gap("5,6") <= UNNOTICED);
    call.heal().becomes_call_of("0-3,5,6", 1_000);
    call.finish();
}

#[test]
fn a_laggard_that_meets_only_a_newcomer_borrows_the_key() {
    let mut call = Incident::with_members(5);
    call.split(&["0-2,4,5", "3"]);
    churn_views(&mut call, 0, 3);
    call.make("5", "join").within(500, |call| call.view_number(5) > 0);
    // The newcomer has none of the commits before its own, and the two are no quorum.
    let mut borrowed = false;
    call.split(&["0-2,4", "3,5"]).within(1_500, |call| {
        borrowed |= took_path(call, "key borrowed");
        borrowed && call.all_hear("3,5")
    });
    assert!(call.listen().advance(5_000).longest_gap("3,5") <= UNNOTICED);
    call.heal().becomes_call_of("0-5", 1_000);
}

#[test]
fn a_laggard_asks_the_one_member_who_hears_it_before_the_many_who_do_not() {
    let mut call = Incident::with_members(10);
    call.step("do = 'network', delay_ms = 70").advance(3_000);
    call.step("do = 'split', sides = ['9', '0-8'], one_way = true").advance(1_000);
    let before = call.view_number(0);
    call.step("do = 'join', who = '10', via = 9");
    call.within(1_000, |call| call.view_number(10) > before);
    call.within(1_000, |call| call.view_number(9) > before);
}

#[test]
fn a_mute_member_finds_the_one_who_hears_it_though_that_one_had_left() {
    for seed in 0..4 {
        let mut call = Incident::with_settings(12, &format!("seed = {seed}"));
        call.make("11", "leave").becomes_call_of("0-10", 1_000).advance(6_000);
        // The other newcomers send it as many packets that it cannot open, but do not hear it.
        call.step("do = 'split', sides = ['1', '0,2-10,12-19'], one_way = true").advance(1_000);
        call.step("do = 'join', who = '11-19', via = 0");
        call.within(900, |call| call.members(1).contains(&11));
    }
}

#[test]
fn a_member_with_a_full_disk_is_heard_and_never_goes_back() {
    let mut call = Incident::with_members(3);
    call.step("do = 'disk', who = '2', full = true").listen();
    call.make("3", "join").advance(4_000);
    assert!(call.all_hear("0-3"));
    assert!(call.longest_gap("0-2") <= UNNOTICED);
    call.restart("2", "intact").step("do = 'disk', who = '2', full = false");
    call.becomes_call_of("0-3", 2_000);
    call.finish();
}

#[test]
fn every_member_renews_its_leaf_within_ten_minutes_of_a_leave_and_nobody_notices() {
    let mut call = Incident::with_members(6);
    call.make("5", "leave").talk("0-4", false).advance(535_000).talk("0-4", true).advance(1_000);
    let (before, _) = (call.view_number(0), call.take_traces());
    call.listen().advance(15_000);
    let traces = call.take_traces().into_iter();
    let renewed = traces.filter(|(_, trace)| matches!(trace, Trace::Rare("leaf renewed")));
    let mut renewed: Vec<_> = renewed.map(|(peer, _)| peer).collect();
    renewed.sort_unstable();
    assert_eq!(renewed, [0, 1, 2, 3, 4]);
    assert_eq!((call.view_number(0), call.leader()), (before + 5, Some(0)));
    assert!(call.longest_gap("0-4") <= UNNOTICED);
}

#[test]
fn a_member_that_cannot_propose_renews_its_leaf_by_a_new_seat() {
    for full_disk in [true, false] {
        let mut call = Incident::with_members(6);
        call.make("5", "leave")
            .talk("0-4", false)
            .advance(535_000)
            .talk("0-4", true)
            .advance(1_000);
        if full_disk {
            call.step("do = 'disk', who = '3', full = true");
        } else {
            call.drop_datagrams(|from, _, bytes| from == 3 && bytes.len() > 250);
        }
        let (before, device) = (call.view_number(0), call.device(3));
        call.listen().advance(10_000).drop_nothing().advance(5_000);
        let view = call.status(0).unwrap().view.unwrap();
        assert!(view.seat(&device).unwrap().since.0 > before, "{full_disk}");
        assert!(call.longest_gap("0-4") <= UNNOTICED);
        assert_eq!(call.advance(5_000).view_number(0), view.number.0);
    }
}

/// Peers 11 to 20 share a radio, and have regrouped. The rest have expelled peer 20 meanwhile, and only
/// peer 11 comes into their reach.
#[test]
fn frames_that_wait_for_a_key_are_not_multicast_to_somebody_who_is_barred_meanwhile() {
    const CONTROL: u8 = 0x81;
    const SPEAKER: usize = 11;
    /// A datagram of this length holds a step, but not its commit.
    const STEP: usize = 500;
    let radio = "radio = [{ name = 'r', members = '11-20', kbit = 24000, multicast_kbit = 6000 }]";
    let mut call = Incident::by_hand_with(21, &format!("network.delay_ms = 10\n{radio}"));
    let ticket = call.start(0, false);
    // They all talk, which is more than the radio carries until they are split.
    call.join("1-20", &ticket)
        .within(10_000, |call| (0..21).all(|it| call.members(it).len() == 21));
    move_to_expel(call.advance(1_000).split(&["0-10", "11-20"]).advance(4_000), 0, 20);
    call.vote("1-10", true).within(1_000, |call| bars(call, 0, 20));
    for person in (11..=20).rev().cycle().skip(1).take(10) {
        call.advance(300).command(person, Peer::regroup).unwrap();
    }
    call.becomes_call_of("11-20", 5_000).advance(4_000);

    // It may knock, but is shown no view as yet.
    let apart = |from: usize, to: usize| (from < SPEAKER) != (to < SPEAKER);
    let unreached = move |from, to| apart(from, to) && from != SPEAKER && to != SPEAKER;
    let unshown = move |from, to, it: &[u8]| apart(from, to) && to == SPEAKER && it[0] == CONTROL;
    let keyless = move |from, to, it: &[u8]| !apart(from, to) && to == SPEAKER && it.len() > STEP;
    call.heal().drop_datagrams(move |from, to, it| unreached(from, to) || unshown(from, to, it));
    let scouts = |it: &(usize, Trace)| matches!(it, (SPEAKER, Trace::Scouts(_)));
    call.within(30_000, |call| call.take_traces().iter().any(scouts));

    // It learns of its call's next view, then of the bar, and last of that view's key.
    call.drop_datagrams(move |from, to, it| {
        unreached(from, to) || unshown(from, to, it) || keyless(from, to, it)
    });
    let before = call.view_number(SPEAKER);
    call.command(19, Peer::cancel_tickets).unwrap();
    call.within(2_000, |call| call.view_number(SPEAKER) > before);
    // A borrowed key is short, and could outrun the resend that brings the bar.
    let unlent = move |from, to, it: &[u8]| !apart(from, to) && to == SPEAKER && it[0] == CONTROL;
    call.advance(40).drop_datagrams(move |from, to, it| {
        unreached(from, to) || keyless(from, to, it) || unlent(from, to, it)
    });
    call.within(200, |call| !call.command(SPEAKER, |it, _, id| it.barred_listeners(id)).is_empty());
    let own = call.branch_ids(SPEAKER)[0];
    let is_key = |it: &(usize, Trace)| matches!(it, (SPEAKER, Trace::Secret(view, _)) if view.branch_id() == own);
    assert!(!call.take_traces().iter().any(is_key), "the key came too soon");
    let sealed = call.last_sealed(SPEAKER);
    call.drop_datagrams(move |from, to, _| apart(from, to));
    call.within(1_000, |call| call.take_traces().iter().any(is_key));
    assert!(call.advance(300).last_played(20, SPEAKER) <= sealed, "it played a frame that waited");
}
