//! A talker on a shared wireless network: when one packet serves everybody, and when it must not.

use std::ops::Range;

use muster_membership::KeyEvent;
use muster_net::Past;

use crate::call::Change::*;
use crate::call::{Call, device};

const MEMBERS: usize = 10;

/// Member 0 has been multicasting for a second.
fn talking() -> Call {
    let mut call = Call::camped(MEMBERS);
    call.talk([0]);
    call.run(1_000);
    call
}

/// Listens. Gives the frames, and who got any packet by unicast, and who by multicast.
fn listen(call: &mut Call, millis: u32) -> (Range<u32>, [Vec<usize>; 2]) {
    call.peers.iter_mut().for_each(|peer| peer.came = [0; 2]);
    let frames = call.listen(millis);
    (frames, [0, 1].map(|way| (1..MEMBERS).filter(|at| call.peers[*at].came[way] > 0).collect()))
}

fn all() -> Vec<usize> {
    (1..MEMBERS).collect()
}

#[test]
fn those_in_earshot_get_nothing_but_the_multicast() {
    let mut call = talking();
    let (frames, ways) = listen(&mut call, 3_000);
    assert_eq!((call.gap_ms(0..MEMBERS, &frames), ways), (0, [vec![], all()]));
}

#[test]
fn members_who_lack_the_newest_key_do_not_make_a_talker_give_multicast_up() {
    for keyed in [MEMBERS - 1, MEMBERS / 2, 2] {
        let mut call = talking();
        let view = call.decide([]);
        call.install(0..keyed, &view);
        let (frames, [unicast, _]) = listen(&mut call, 3_000);
        assert!(unicast.iter().all(|at| *at >= keyed), "{keyed} have the key: {unicast:?}");
        assert_eq!(call.gap_ms(0..keyed, &frames), 0);

        call.install(keyed..MEMBERS, &view);
        call.run(300);
        let (frames, ways) = listen(&mut call, 1_000);
        assert_eq!((call.gap_ms(0..MEMBERS, &frames), ways), (0, [vec![], all()]), "{keyed}");
    }
}

#[test]
fn a_member_who_lacks_the_newest_key_hears_the_talker_all_the_same() {
    let mut call = talking();
    let view = call.decide([]);
    call.install(0..MEMBERS - 1, &view);
    let frames = call.listen(3_000);
    let gap = call.gap_ms(0..MEMBERS, &frames);
    assert!(gap <= 500, "{gap} ms");
}

#[test]
fn an_excluded_device_forces_unicast_for_as_long_as_it_is_excluded() {
    let mut call = talking();
    let last = MEMBERS - 1;
    call.peers[0].media.exclude(&[device(last)]);
    let at_once = call.listen(100);
    let (frames, ways) = listen(&mut call, 2_000);
    assert_eq!(ways, [(1..last).collect(), vec![]]);
    let frames = at_once.start..frames.end;
    assert_eq!((call.gap_ms(0..last, &frames), call.heard(0, last, &frames)), (0, 0));

    call.peers[0].media.exclude(&[]);
    call.run(300);
    let (frames, ways) = listen(&mut call, 1_000);
    assert_eq!((call.gap_ms(0..MEMBERS, &frames), ways), (0, [vec![], all()]));
}

#[test]
fn the_expelled_hear_nothing_from_the_certificate_on_though_the_new_key_is_late() {
    let (mut call, last) = (talking(), MEMBERS - 1);
    let view = call.decide([Expel(last)]);
    call.tell(0, KeyEvent::Certified(view.0.clone()));
    let keyless = call.run(600);
    call.install(0..last, &view);
    let (frames, [_, multicast]) = listen(&mut call, 1_000);
    assert_eq!((call.gap_ms(0..last, &frames), multicast), (0, (1..last).collect()));
    assert_eq!(call.heard(0, last, &(keyless.start..frames.end)), 0);
}

#[test]
fn one_listener_who_gets_no_more_multicast_is_served_by_itself() {
    let gaps = [(1, 0), (4, 0), (5, 0), (9, 0), (6, 10), (7, 10)].map(|(deaf, loss)| {
        let mut call = talking();
        call.run(20);
        call.network.ports[deaf].loss_percent = loss;
        call.network.ports[deaf].gets_no_multicast = true;
        let frames = call.listen(5_000);
        call.gap_ms(0..MEMBERS, &frames)
    });
    assert!(gaps.iter().all(|gap| *gap <= 500), "{gaps:?} ms");
}

#[test]
fn a_talker_gives_up_multicast_that_stops_arriving_and_takes_it_up_again() {
    let mut call = talking();
    call.network.ports.iter_mut().for_each(|port| port.gets_no_multicast = true);
    let (first, frames) = (call.run(1_000), call.listen(2_000));
    let gap = call.gap_ms(0..MEMBERS, &first);
    assert!(gap <= 500, "{gap} ms");
    assert_eq!(call.gap_ms(0..MEMBERS, &frames), 0);

    call.network.ports.iter_mut().for_each(|port| port.gets_no_multicast = false);
    let meanwhile = call.run(6_000);
    let (frames, ways) = listen(&mut call, 1_000);
    let frames = meanwhile.start..frames.end;
    assert_eq!((call.gap_ms(0..MEMBERS, &frames), ways), (0, [vec![], all()]));
}

/// The longest gap in a press of one second by each of `talkers`.
fn presses(call: &mut Call, talkers: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let press = |talker| {
        call.talk([talker]);
        let frames = call.listen(1_000);
        let gap = call.gap_ms(0..call.peers.len(), &frames);
        call.talk([]);
        call.run(2_000);
        gap
    };
    talkers.into_iter().map(press).collect()
}

#[test]
fn a_listener_who_gets_no_multicast_misses_little_of_a_first_press_and_none_of_the_next() {
    for deaf in [0, 4, 9] {
        let mut call = Call::camped(MEMBERS);
        call.network.ports[deaf].gets_no_multicast = true;
        let gaps = presses(&mut call, [1, 2, 1, 2]);
        assert!(gaps.iter().all(|gap| *gap <= 300) && gaps[2..] == [0, 0], "{deaf}: {gaps:?} ms");
    }
}

#[test]
fn a_listener_who_gets_no_multicast_leaves_a_large_camp_and_draws_nobody_along() {
    for deaf in [0, 7, 19] {
        let mut call = Call::camped(20);
        call.network.ports[deaf].gets_no_multicast = true;
        call.run(8_000);
        assert_eq!(presses(&mut call, 1..6), [0; 5], "{deaf}");
        let camps: Vec<_> = call.peers.iter().map(|peer| peer.links.camp()).collect();
        assert!((0..20).all(|at| (camps[at] == camps[1]) == (at != deaf)), "{camps:?}");
    }
}

#[test]
fn two_lans_that_one_member_joins_into_a_camp_hear_each_other() {
    for members in [9, 25] {
        let mut call = Call::camped(members);
        for (at, port) in call.network.ports.iter_mut().enumerate() {
            port.lan = (at != members / 2).then_some(usize::from(at > members / 2));
        }
        let gaps = presses(&mut call, [0, 1, 2, members - 3, members - 2, members - 1, 1]);
        assert!(gaps.iter().all(|gap| *gap <= 500), "{members}: {gaps:?} ms");
    }
}

#[test]
fn multicast_that_stops_on_a_slow_path_is_given_up_at_the_first_complaints() {
    for phase in [0, 20, 40, 60] {
        let mut call = Call::camped(MEMBERS);
        call.network.ports.iter_mut().for_each(|port| port.delay_ms = 90);
        call.talk([0]);
        call.run(8_000 + phase);
        call.network.ports.iter_mut().for_each(|port| port.gets_no_multicast = true);
        let frames = call.listen(1_500);
        let gap = call.gap_ms(0..MEMBERS, &frames);
        assert!(gap <= 420, "{gap} ms");
    }
}

#[test]
fn a_listener_in_a_large_camp_who_has_just_lost_multicast_misses_little_of_a_press() {
    let gaps = [(20, 5), (20, 10), (20, 15), (60, 30)].map(|(members, deaf)| {
        let mut call = Call::camped(members);
        call.network.ports[deaf].gets_no_multicast = true;
        presses(&mut call, [1])[0]
    });
    assert!(gaps.iter().all(|gap| *gap <= 500), "the gaps are {gaps:?} ms");
}

#[test]
fn ten_who_all_talk_on_slow_paths_are_not_long_silent_when_multicast_stops_for_one_or_for_all() {
    let silences = [(0..1, 0), (4..5, 30), (0..MEMBERS, 0)].map(|(deaf, phase)| {
        let mut call = Call::camped(MEMBERS);
        call.network.ports.iter_mut().for_each(|port| port.delay_ms = 90);
        call.talk(0..MEMBERS);
        let before = call.run(3_000 + phase);
        call.network.ports[deaf].iter_mut().for_each(|port| port.gets_no_multicast = true);
        let frames = before.end - 20..call.listen(2_000).end;
        let silence = |speaker, listener| {
            let delays = (0..).zip(call.delays(speaker, listener, &frames));
            let mut came = Vec::from_iter(delays.filter_map(|(at, delay)| Some(20 * at + delay?)));
            came.sort_unstable();
            came.windows(2).map(|two| two[1] - two[0]).max().unwrap_or(u32::MAX)
        };
        let pairs = (0..MEMBERS).flat_map(|a| (0..a).flat_map(move |b| [(a, b), (b, a)]));
        pairs.map(|(speaker, listener)| silence(speaker, listener)).max().unwrap()
    });
    assert!(silences.iter().all(|silence| *silence <= 460), "{silences:?} ms");
}

#[test]
fn a_listener_in_a_large_camp_who_has_just_lost_multicast_misses_little_of_six_quick_presses() {
    let gap_of = |last| {
        let mut call = Call::camped(20);
        call.network.ports[15].gets_no_multicast = true;
        for talker in 1..last {
            call.talk([talker]);
            call.run(200);
        }
        presses(&mut call, [last])[0]
    };
    let gap = (2..=6).map(gap_of).max().unwrap();
    assert!(gap <= 500, "the gap is {gap} ms");
}

/// A camp of `members`, which has just had so many presses that it can afford no further roll.
fn weary(members: usize) -> Call {
    let mut call = Call::camped(members);
    for talker in 1..9 {
        call.talk([talker]);
        call.run(140);
    }
    call
}

#[test]
fn a_listener_who_loses_multicast_between_quick_presses_misses_little_of_the_next() {
    let gaps = [(20, 0), (20, 100), (20, 400), (60, 0), (60, 100)].map(|(members, pause)| {
        let mut call = weary(members);
        call.talk([]);
        call.run(pause);
        call.network.ports[members - 2].gets_no_multicast = true;
        presses(&mut call, [10])[0]
    });
    assert!(gaps.iter().all(|gap| *gap <= 500), "the gaps are {gaps:?} ms");
}

#[test]
fn a_listener_who_loses_multicast_in_one_talk_misses_little_of_another_that_joins_it() {
    let gaps = [(20, 0), (20, 100), (20, 600), (60, 0), (60, 600)].map(|(members, after)| {
        let mut call = weary(members);
        call.network.ports[members - 2].gets_no_multicast = true;
        call.run(after);
        call.talk([8, 10]);
        let frames = call.listen(2_000);
        call.gap_ms(0..members, &frames)
    });
    assert!(gaps.iter().all(|gap| *gap <= 500), "the gaps are {gaps:?} ms");
}

/// A camp of twenty, whose wireless network had a queue a few seconds ago.
fn after_a_queue() -> Call {
    let mut call = Call::camped(20);
    call.talk([0, 1, 2]);
    call.run(1_000);
    let usual = call.network.ports[0].delay_ms;
    for delay_ms in [usual + 40, usual + 80, usual + 120, usual + 60, usual] {
        call.network.ports.iter_mut().for_each(|port| port.delay_ms = delay_ms);
        call.run(200);
    }
    call.talk([]);
    call.run(4_000);
    assert!(call.peers.iter().all(|peer| peer.links.pressure(call.now).past > Past::Calm));
    call
}

/// Checks a press by `talkers` together, for each of three listeners who have just lost multicast.
fn press_after_a_queue(talkers: Range<usize>) {
    let gaps = [10, 15, 18].map(|deaf| {
        let mut call = after_a_queue();
        call.network.ports[deaf].gets_no_multicast = true;
        call.talk(talkers.clone());
        let frames = call.listen(3_000);
        call.gap_ms(0..20, &frames)
    });
    assert!(gaps.iter().all(|gap| *gap <= 500), "the gaps are {gaps:?} ms");
}

#[test]
fn a_listener_who_loses_multicast_after_a_queue_misses_little_of_a_press() {
    press_after_a_queue(3..4);
}

#[test]
fn a_listener_who_loses_multicast_after_a_queue_misses_little_of_four_who_press_together() {
    press_after_a_queue(3..7);
}

#[test]
fn a_listener_who_loses_multicast_after_a_queue_misses_little_of_six_who_press_together() {
    press_after_a_queue(3..9);
}

#[test]
fn a_starved_chorus_has_a_third_fewer_signatures_to_check() {
    let mut call = Call::camped(28);
    let devices = Vec::from_iter((0..28).map(|_| muster_link::Controller::default()));
    call.peers.iter_mut().zip(&devices).for_each(|(peer, device)| peer.links.share(device));
    call.talk(0..28);
    let [idle, starved] = [0, 10].map(|late| {
        let wakes = (0..10).flat_map(|_| &devices);
        wakes.for_each(|device| device.note_wake(call.now, muster_base::ms(late)));
        call.run(1_000);
        let (frames, _) = listen(&mut call, 1_000);
        assert_eq!(call.gap_ms(0..28, &frames), 0);
        call.peers[0].came[1]
    });
    assert!(starved * 10 < idle * 7, "{idle} {starved}");
}
