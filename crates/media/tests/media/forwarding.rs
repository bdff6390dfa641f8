//! The choice of routes, and what listeners notice when a forwarder fails.

use std::ops::Range;

use crate::call::Change::*;
use crate::call::{Call, device, frame};
use crate::frames::packet;
use crate::network::Port;

const MEMBERS: usize = 36;
/// One hop takes less, and two take at least this long.
const TWO_HOPS_MS: u32 = 50;

fn crowd() -> Call {
    let mut call = Call::new(MEMBERS, MEMBERS + 1);
    call.run(800);
    call
}

/// Peer 1 talks, and nobody's uplink carries a mesh.
fn thin_unawares() -> Call {
    let mut call = Call::silent(MEMBERS, MEMBERS);
    call.network.ports.iter_mut().for_each(|port| port.uplink_kbit = Some(700));
    call.talk([1]);
    call
}

/// The same, and the links have been told, as a leader tells them.
fn thin() -> Call {
    let mut call = thin_unawares();
    call.peers.iter_mut().for_each(|peer| peer.links.begin_talk(call.now, Some(700_000)));
    call
}

/// Those who got the last frame of each bundle straight from `speaker`.
fn served_directly(call: &Call, speaker: usize, frames: &Range<u32>) -> Vec<usize> {
    let direct = |&listener: &usize| {
        let delays = call.delays(speaker, listener, frames).into_iter().flatten();
        delays.filter(|&delay| delay < TWO_HOPS_MS).count() * 4 >= frames.len()
    };
    (0..call.peers.len()).filter(direct).collect()
}

fn all_but(absent: usize) -> impl Iterator<Item = usize> {
    (0..MEMBERS).filter(move |&at| at != absent)
}

#[test]
fn few_talkers_on_wide_links_use_the_mesh() {
    let mut call = Call::silent(MEMBERS, MEMBERS);
    call.talk([3, 20]);
    let first = call.run(60);
    let frames = call.listen(1_000);
    for frames in [&first, &frames] {
        assert_eq!(served_directly(&call, 3, frames).len(), MEMBERS - 1);
    }
    assert_eq!(call.gap_ms(0..MEMBERS, &(first.start..frames.end)), 0);
}

#[test]
fn a_crowd_shares_packets() {
    let mut call = crowd();
    let before = call.network.packets;
    let frames = call.run(1_000);
    let packets = call.network.packets - before;
    call.run(200);
    assert_eq!(call.gap_ms(0..MEMBERS, &frames), 0);
    assert!(packets * 10 < frames.len() * MEMBERS * (MEMBERS - 1) * 4, "{packets} packets");
}

#[test]
fn a_crowd_loses_nothing_to_a_dead_forwarder() {
    let mut call = crowd();
    call.peers[8].running = false;
    let frames = call.listen(1_500);
    assert_eq!(call.gap_ms(all_but(8), &frames), 0);
}

#[test]
fn both_sides_of_a_split_crowd_go_on_hearing_themselves() {
    let mut call = crowd();
    call.network.ports[..15].iter_mut().for_each(|port| port.side = 1);
    let frames = call.listen(3_000);
    assert!(call.gap_ms(0..15, &frames).max(call.gap_ms(15..MEMBERS, &frames)) <= 20);
}

#[test]
fn a_crowd_mends_lost_frames() {
    let mut call = crowd();
    call.network.ports.iter_mut().for_each(|port| port.loss_percent = 2);
    let frames = call.listen(2_000);
    let heard: usize = all_but(5).map(|listener| call.heard(5, listener, &frames)).sum();
    assert!(heard * 100 >= frames.len() * (MEMBERS - 1) * 99, "{heard} frames");
}

#[test]
fn a_slow_lossy_or_capped_member_stops_being_a_forwarder() {
    let faults: [fn(&mut Port); 3] = [
        |port| port.delay_ms = 200,
        |port| port.loss_percent = 40,
        |port| port.uplink_kbit = Some(500),
    ];
    for fault in faults {
        let mut call = crowd();
        fault(&mut call.network.ports[8]);
        let onset = call.run(2_000);
        let frames = call.listen(2_000);
        assert!(call.gap_ms(all_but(8), &onset) <= 100);
        for (speaker, listener) in [(6, 2), (9, 14), (11, 32)] {
            let delays = call.delays(speaker, listener, &frames);
            assert!(delays.iter().all(|delay| delay.is_some_and(|ms| ms < 100)), "{delays:?}");
        }
    }
}

#[test]
fn a_crowd_switches_keys_without_a_gap_when_a_forwarder_leaves_and_another_lags() {
    let mut call = crowd();
    let view = call.decide([Leave(8)]);
    call.install(all_but(15), &view);
    let lagging = call.run(400);
    call.install([15], &view);
    let end = call.listen(500).end;
    assert_eq!(call.gap_ms(all_but(8), &(lagging.start..end)), 0);
    assert_eq!(call.heard(0, 8, &(lagging.start..end)), 0);
}

#[test]
fn a_newcomer_to_a_crowd_hears_and_is_heard_after_one_hop() {
    let mut call = crowd();
    call.commit([Join(MEMBERS)]);
    let first = call.listen(40);
    assert_eq!(served_directly(&call, MEMBERS, &first).len(), MEMBERS);
    assert!((0..MEMBERS).all(|speaker| served_directly(&call, speaker, &first).contains(&MEMBERS)));
}

#[test]
fn a_thin_uplink_that_is_known_loses_no_frame() {
    let mut call = thin();
    let frames = call.listen(3_000);
    assert_eq!(call.gap_ms(0..MEMBERS, &frames), 0);
    assert!(served_directly(&call, 1, &frames).len() <= 8);
}

#[test]
fn a_thin_uplink_that_is_not_known_loses_no_frame() {
    let mut call = thin_unawares();
    let (first, frames) = (call.run(400), call.listen(2_600));
    assert_eq!(call.gap_ms(0..MEMBERS, &(first.start..frames.end)), 0);
    assert!(served_directly(&call, 1, &frames).len() <= 8);
}

#[test]
fn a_pause_or_a_longer_route_is_not_taken_for_a_thin_uplink() {
    let mut call = Call::silent(MEMBERS, MEMBERS);
    call.talk([1]);
    call.run(1_000);
    call.peers[1].running = false;
    call.run(300);
    call.peers[1].running = true;
    let resumed = call.listen(500);
    assert_eq!(call.gap_ms(0..MEMBERS, &resumed), 0);
    assert_eq!(served_directly(&call, 1, &resumed).len(), MEMBERS - 1);

    call.network.ports[1].delay_ms = 150;
    let slow = call.listen(1_000);
    assert_eq!(
        (
            call.gap_ms(0..MEMBERS, &slow),
            call.peers[1].links.pressure(call.now).cap.map(|cap| cap.rate)
        ),
        (0, None)
    );
}

#[test]
fn a_newcomer_is_heard_at_once_though_packets_are_lost() {
    let mut call = Call::silent(MEMBERS, MEMBERS + 1);
    call.network.ports[MEMBERS].loss_percent = 20;
    call.commit([Join(MEMBERS)]);
    call.talk([MEMBERS]);
    let first = call.listen(60);
    let heard: usize = (0..MEMBERS).map(|listener| call.heard(MEMBERS, listener, &first)).sum();
    assert!(heard * 100 >= first.len() * MEMBERS * 92, "{heard} frames");
}

#[test]
fn a_tree_survives_the_death_of_any_forwarder() {
    for forwarder in all_but(1) {
        let mut call = thin();
        call.run(1_000);
        call.peers[forwarder].running = false;
        let frames = call.listen(1_500);
        assert!(call.gap_ms(all_but(forwarder), &frames) <= 60);
    }
}

#[test]
fn a_tree_does_not_keep_a_forwarder_that_was_dead_before_the_first_word() {
    let forwarders = [2, 3, 7, 8, 20, 35];
    let mut call = thin();
    forwarders.iter().for_each(|&dead| call.peers[dead].running = false);
    call.run(800);
    let frames = call.listen(500);
    assert_eq!(call.gap_ms((0..MEMBERS).filter(|at| !forwarders.contains(at)), &frames), 0);
}

#[test]
fn a_tree_finds_the_few_who_are_left_when_the_first_word_follows_a_split() {
    let mut call = thin();
    call.talk([]);
    call.run(3_000);
    let with_us = |at: &usize| at % 7 == 1;
    (0..MEMBERS).filter(with_us).for_each(|at| call.network.ports[at].side = 1);
    call.talk([1]);
    let frames = call.listen(1_000);
    let gap = call.gap_ms((0..MEMBERS).filter(with_us), &frames);
    assert!(gap <= 300, "{gap} ms");
}

#[test]
fn an_uplink_that_shrinks_in_mid_sentence_is_noticed_and_so_is_its_recovery() {
    let mut call = Call::silent(MEMBERS, MEMBERS);
    call.talk([1]);
    call.run(1_000);
    call.network.ports[1].uplink_kbit = Some(900);
    let frames = call.listen(3_000);
    assert!(call.gap_ms(0..MEMBERS, &frames) <= 500);
    assert_eq!(call.gap_ms(0..MEMBERS, &(frames.start + 50..frames.end)), 0);

    call.network.ports[1].uplink_kbit = None;
    // The links forget a cap after a minute.
    call.run(65_000);
    let frames = call.listen(200);
    assert_eq!(served_directly(&call, 1, &frames).len(), MEMBERS - 1);
}

#[test]
fn a_forwarder_removed_without_our_knowledge_cannot_mute_a_speaker() {
    for talked in [false, true] {
        let mut call = Call::silent(3, 3);
        call.talk(talked.then_some(1));
        call.run(200);
        call.deliver(2, 0, &packet(&call.view, 1, &frame(1, u32::MAX)));
        call.talk([1]);
        let frames = call.listen(500);
        assert_eq!(call.gap_ms(0..2, &frames), 0);
    }
}

#[test]
fn a_speaker_learns_how_many_really_hear_it() {
    let mut call = Call::silent(5, 5);
    call.talk([0]);
    call.run(200);
    let hearing =
        |call: &Call, at: usize| call.peers[at].media.hearing(call.now, &call.peers[at].links);
    assert_eq!((hearing(&call, 0).heard_by, hearing(&call, 1).heard_by), (Some(4), None));
    assert_eq!(hearing(&call, 1).speakers, [device(0)]);

    call.network.ports[4].side = 1;
    call.run(1_300);
    assert_eq!((hearing(&call, 0).heard_by, hearing(&call, 4).speakers), (Some(3), vec![]));
}

#[test]
fn a_listener_whose_last_direct_frame_was_long_delayed_still_hears_the_forwarded_ones() {
    let mut call = thin();
    call.run(1_000);
    let before = call.listen(200);
    let direct = served_directly(&call, 1, &before);
    let late = all_but(1).find(|listener| !direct.contains(listener)).unwrap();
    // As if it had lain in the socket of a listener that was asleep.
    let mut call = thin();
    call.talk([]);
    call.run(2_000);
    call.deliver(1, late, &packet(&call.view, 1, &frame(1, 0)));
    call.run(1_000);
    call.talk([1]);
    call.network.ports[late].loss_percent = 100;
    call.run(100);
    call.network.ports[late].loss_percent = 0;
    call.run(400);
    let frames = call.listen(2_000);
    assert_eq!(call.heard(1, late, &frames), frames.len());
}

#[test]
fn members_take_turns_to_forward_where_no_uplink_carries_a_column() {
    let mut call = Call::silent(60, 60);
    call.network.ports.iter_mut().for_each(|port| port.uplink_kbit = Some(500));
    call.peers.iter_mut().for_each(|peer| peer.links.begin_talk(call.now, Some(500_000)));
    call.talk([1]);
    call.run(1_000);
    let frames = call.listen(1_000);
    let heard: usize = (0..60).map(|listener| call.heard(1, listener, &frames)).sum();
    assert!(heard * 100 >= frames.len() * 59 * 98, "{heard} frames");
    assert!(call.gap_ms(0..60, &frames) <= 60);
}

#[test]
fn the_silence_of_a_dropped_speaker_is_not_taken_for_a_thin_uplink() {
    let mut call = Call::new(7, 7);
    call.run(2_000);
    call.peers[5].media.set_quorate(call.now, false);
    let view = call.commit([Drop(6)]);
    call.install([6], &view);
    call.run(1_000);
    assert_eq!(call.peers[6].links.pressure(call.now).cap.map(|cap| cap.rate), None);
}

#[test]
fn forwarders_who_lack_the_newest_view_pass_its_frames_on() {
    let mut call = thin();
    call.run(2_000);
    // Every later seat moves up by one.
    let view = call.decide([Leave(2)]);
    let prompt = [1, 7, 19, 35];
    call.install(prompt, &view);
    let frames = call.listen(400);
    assert_eq!(call.gap_ms(prompt, &frames), 0);
    assert_eq!(call.heard(1, 2, &frames), 0);
}

#[test]
fn a_talker_that_keeps_waking_late_bundles_its_frames() {
    let (mut call, device) = (Call::silent(8, 8), muster_link::Controller::default());
    call.peers[1].links.share(&device);
    call.talk([1]);
    call.run(1_000);
    let mut packets_after = |wakes: &[u64]| {
        wakes.iter().for_each(|&late| device.note_wake(call.now, muster_base::ms(late)));
        let before = call.network.packets;
        let frames = call.listen(2_000);
        assert_eq!(call.gap_ms(0..8, &frames), 0);
        call.network.packets - before
    };
    let idle = packets_after(&[1; 50]);
    let paused = packets_after(&[5_000]);
    let starved = packets_after(&[4; 20]);
    assert!(paused * 10 > idle * 9 && starved * 10 < idle * 7, "{idle} {paused} {starved}");
}
