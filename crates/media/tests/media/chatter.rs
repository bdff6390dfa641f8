//! What media sends besides voice, counted on a network that loses nothing.

use std::ops::Range;

use muster_base::ms;
use muster_membership::KeyEvent;
use muster_net::Jam;

use crate::call::Change::*;
use crate::call::{Call, frame};

/// Those of fourteen who are cut off together.
const SIDE: Range<usize> = 9..14;

/// How many items of these `kinds` have come to `peers` since the last look.
fn came(call: &mut Call, peers: Range<usize>, kinds: &[&str]) -> usize {
    let all = call.peers[peers].iter_mut().flat_map(|peer| std::mem::take(&mut peer.items));
    all.filter(|kind| kinds.contains(&kind.as_str())).count()
}

/// The majority takes a new leader and then drops the side, which learns of both views at once.
fn drop_the_side() -> Call {
    let mut call = Call::new(14, 14);
    SIDE.for_each(|at| call.network.ports[at].side = 1);
    let between = call.decide([]);
    call.install(0..SIDE.start, &between);
    let view = call.commit(SIDE.map(Drop));
    call.run(3_000);
    came(&mut call, 0..14, &[]);
    SIDE.for_each(|at| call.tell(at, KeyEvent::Certified(between.0.clone())));
    call.install(SIDE, &view);
    call
}

#[test]
fn those_who_are_dropped_together_talk_on_and_ask_each_other_nothing() {
    let mut call = drop_the_side();
    let frames = call.listen(500);
    assert_eq!(call.gap_ms(SIDE, &frames), 0);
    assert_eq!(came(&mut call, SIDE, &["Hello", "Lacks", "Key", "Report", "Repair"]), 0);
    assert!((0..SIDE.start).all(|stayer| call.heard(9, stayer, &frames) == 0));
}

#[test]
fn a_companion_that_has_gone_is_soon_neither_counted_nor_sent_to() {
    let mut call = drop_the_side();
    call.peers[10].running = false;
    call.run(1_300);
    let speaker = &call.peers[9];
    assert_eq!(speaker.media.hearing(call.now, &speaker.links).heard_by, Some(3));
    let sealed = &speaker.sealed.last().unwrap().1;
    assert_eq!(sealed.to, [11, 12, 13]);
}

#[test]
fn those_who_stay_out_do_not_ask_for_the_voice_of_one_who_is_back() {
    let mut call = drop_the_side();
    call.run(300);
    call.commit([Join(9)]);
    came(&mut call, 0..14, &[]);
    let frames = call.listen(300);
    assert_eq!(came(&mut call, 9..10, &["Report"]), 0);
    assert!((10..14).all(|out| call.heard(9, out, &frames) == 0));
}

#[test]
fn nobody_asks_for_what_was_said_before_a_seat() {
    let mut call = Call::new(12, 18);
    call.run(2_000);
    came(&mut call, 0..18, &[]);
    call.commit((12..18).map(Join));
    let frames = call.listen(500);
    assert_eq!(call.gap_ms(0..18, &frames), 0);
    assert_eq!(came(&mut call, 0..18, &["Report", "Repair"]), 0);
}

#[test]
fn the_end_of_a_talk_is_not_taken_for_a_loss() {
    let mut call = Call::silent(8, 8);
    let mut asked = 0;
    for _ in 0..5 {
        call.talk([0]);
        call.run(3_000);
        came(&mut call, 0..8, &[]);
        call.talk([]);
        call.run(1_000);
        asked += came(&mut call, 0..8, &["Report"]);
    }
    assert!(asked <= 3, "{asked} of 35 listeners asked");
}

#[test]
fn the_frames_of_a_talk_are_forgotten_at_one_wake() {
    let mut call = Call::silent(2, 2);
    call.talk([0]);
    call.run(1_000);
    call.talk([]);
    call.run(200);
    let speaker = &mut call.peers[0];
    let at = speaker.media.poll_timeout().unwrap();
    speaker.media.handle_timeout(at, &mut speaker.links);
    assert_eq!(speaker.media.poll_timeout(), None);
}

#[test]
fn the_silent_are_asked_in_turn_until_one_of_them_answers() {
    let mut call = Call::silent(30, 30);
    call.peers[0].has_no_presence = true;
    (1..30).for_each(|at| call.peers[at].running = false);
    call.run(3_000);
    call.talk([0]);
    let before = call.network.packets;
    call.run(300);
    assert!(call.network.packets - before <= 8, "{}", call.network.packets - before);
    (1..30).for_each(|at| call.peers[at].running = true);
    call.run(300);
    let frames = call.listen(300);
    assert_eq!(call.gap_ms(0..30, &frames), 0);
}

#[test]
fn a_member_that_lacks_the_newest_key_is_not_asked_for_the_one_that_it_draws() {
    let mut call = Call::new(12, 12);
    call.run(1_000);
    let view = call.decide([]);
    call.install(1..12, &view);
    call.tell(0, KeyEvent::Certified(view.0.clone()));
    came(&mut call, 0..12, &[]);
    let frames = call.listen(500);
    for listener in 1..12 {
        let delays = call.delays(0, listener, &frames);
        assert!(delays.iter().all(Option::is_some), "{delays:?}");
    }
    assert_eq!(came(&mut call, 0..1, &["Lacks"]), 0);
}

#[test]
fn a_returner_whose_welcome_is_just_behind_the_talk_asks_nobody_for_a_key() {
    let mut call = drop_the_side();
    call.network.ports.iter_mut().for_each(|port| port.side = 0);
    (0..4).for_each(|_| _ = call.commit([]));
    let view = call.decide(SIDE.map(Join));
    call.install(0..13, &view);
    let frames = call.run(130);
    call.install([13], &view);
    call.run(200);
    assert_eq!(came(&mut call, 0..13, &["Lacks"]), 0);
    assert!((0..13).all(|speaker| call.heard(speaker, 13, &frames) == frames.len()));
}

#[test]
fn a_returner_that_has_a_seat_and_no_key_asks_few_speakers_and_hears_all() {
    let mut call = drop_the_side();
    call.network.ports.iter_mut().for_each(|port| port.side = 0);
    let view = call.decide(SIDE.map(Join));
    call.install(0..13, &view);
    call.tell(13, KeyEvent::Certified(view.0.clone()));
    let frames = call.listen(500);
    let asked = came(&mut call, 0..13, &["Lacks"]);
    assert!(asked <= 3, "{asked} were asked");
    assert!((0..13).all(|speaker| call.heard(speaker, 13, &frames) == frames.len()));
}

#[test]
fn a_returner_that_draws_a_key_is_not_asked_for_it_by_its_own_side() {
    let mut call = drop_the_side();
    call.network.ports.iter_mut().for_each(|port| port.side = 0);
    call.talk([13]);
    let view = call.decide(SIDE.map(Join));
    call.install(0..13, &view);
    call.tell(13, KeyEvent::Certified(view.0.clone()));
    let frames = call.listen(500);
    assert_eq!(came(&mut call, SIDE, &["Key"]), 0);
    assert!((0..13).all(|listener| call.heard(13, listener, &frames) == frames.len()));
}

#[test]
fn the_frames_of_a_late_wake_leave_in_that_wake_as_one_bundle() {
    let (mut call, processor) = (Call::silent(44, 44), muster_link::Controller::default());
    call.peers[0].links.share(&processor);
    call.talk([0]);
    call.run(1_005);
    call.talk([]);
    call.peers[0].running = false;
    for _ in 0..6 {
        let newest = call.run(160).end;
        let speaker = &mut call.peers[0];
        (0..16).for_each(|_| processor.note_wake(call.now, ms(180)));
        for sequence in newest - 3..=newest {
            speaker.media.speak(call.now, &mut speaker.links, &frame(0, sequence));
        }
        while let Some(transmit) = speaker.links.poll_transmit(call.now) {
            call.network.send(call.now, 0, transmit);
        }
        came(&mut call, 0..44, &[]);
        call.run(40);
        assert_eq!(call.heard(0, 1, &(newest - 3..newest + 1)), 4);
        assert_eq!(came(&mut call, 1..2, &["Own"]), 1);
    }
}

#[test]
fn a_talker_whose_uplink_has_shown_room_seldom_measures_it_again() {
    let mut call = Call::silent(30, 30);
    call.talk([0]);
    call.run(10_000);
    let others =
        |call: &Call| call.network.packets - call.peers.iter().map(|it| it.came[0]).sum::<usize>();
    let before = others(&call);
    call.run(10_000);
    let sent = others(&call) - before;
    assert!(sent <= 240, "{sent} datagrams besides voice");
}

#[test]
fn a_listener_that_lags_asks_for_fewer_repairs() {
    let reports = |late| {
        let (mut call, processor) = (Call::silent(12, 12), muster_link::Controller::default());
        call.peers[0].links.share(&processor);
        call.talk(1..12);
        call.run(1_000);
        // The talkers read what comes, but their frames are held up.
        call.network.ports[1..].iter_mut().for_each(|port| port.uplink_kbit = Some(1));
        for _ in 0..10 {
            (0..16).for_each(|_| processor.note_wake(call.now, ms(late)));
            call.run(100);
        }
        came(&mut call, 1..12, &["Report"])
    };
    let (prompt, lagging) = (reports(0), reports(150));
    assert!(lagging > 0 && 3 * lagging < prompt, "{lagging} against {prompt}");
}

#[test]
fn listeners_who_were_stopped_do_not_tell_the_talker_of_a_queue() {
    let is_told = |were_stopped| {
        let mut call = Call::silent(12, 12);
        call.talk([0]);
        call.run(3_000);
        call.peers[1..].iter_mut().for_each(|peer| peer.links.reads_backlog = were_stopped);
        call.network.ports[0].delay_ms = 600;
        call.run(60);
        call.talk([]);
        call.run(10);
        call.network.ports[0].delay_ms = 25;
        call.run(650);
        call.peers[0].links.pressure(call.now).jam > Jam::Clear
    };
    assert_eq!([false, true].map(is_told), [true, false]);
}
