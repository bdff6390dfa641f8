//! Whom a speaker is shown as hearing it.

use muster_lab::sim::Incident;

/// The first byte of a datagram that carries sound.
const MEDIA: u8 = 0x80;

/// Those whom peer 0 is told cannot follow it, and how many it is told can.
fn shown(call: &mut Incident) -> (Vec<usize>, Option<usize>) {
    let deaf = call.command(0, |peer, now, id| peer.not_following(now, id));
    let deaf = (0..8).filter(|&peer| deaf.contains(&call.device(peer))).collect();
    (deaf, call.status(0).unwrap().heard_by)
}

#[test]
fn listeners_who_get_half_of_the_frames_are_marked_and_not_counted() {
    for seed in 0..4 {
        let mut call = Incident::with_settings(8, &format!("seed = {seed}"));
        call.talk("1-7", false).advance(1_000);
        assert_eq!(shown(&mut call), (vec![], Some(7)));

        // Every other half second is lost, repairs included.
        let mut count = 0;
        call.drop_datagrams(move |from, to, bytes| {
            let is_sound = bytes[0] == MEDIA;
            count += usize::from(from == 0 && to == 1 && is_sound);
            to >= 6 && is_sound && count % 50 < 25
        });
        call.advance(4_000);
        for _ in 0..10 {
            assert_eq!(shown(call.advance(300)), (vec![6, 7], Some(5)));
        }
        call.drop_nothing().within(6_000, |call| shown(call) == (vec![], Some(7)));
    }
}

/// A message waits until somebody can hear it, so no talk comes that would show the listener to be back.
#[test]
fn a_listener_who_was_cut_off_in_mid_talk_counts_again_before_the_next() {
    for (members, cut_ms) in [(2, 1_500), (2, 5_000), (3, 1_500), (3, 5_000)] {
        let (mut call, others) = (Incident::with_members(members), format!("1-{}", members - 1));
        let listeners = |call: &mut Incident| call.command(0, |it, now, id| it.listeners(now, id));
        call.talk(&others, false).advance(1_000).split(&["0", &others]).advance(cut_ms);
        assert!(listeners(&mut call).is_empty());
        call.talk("0", false).advance(100).heal();
        call.within(3_000, |call| listeners(call).len() == members - 1);
    }
}

#[test]
fn a_speaker_with_no_seat_does_not_count_the_dead() {
    let mut call = Incident::with_members(4);
    call.advance(1_000).split(&["0-2", "3"]).becomes_call_of("0-2", 5_000);
    call.make("1,2", "kill").advance(3_000).heal().advance(6_000);
    let listeners = |call: &mut Incident| call.command(3, |it, now, id| it.listeners(now, id));
    assert!(listeners(&mut call).keys().all(|it| *it == call.device(0)));
    call.make("0", "kill").advance(4_000);
    assert!(listeners(&mut call).is_empty());
}

#[test]
fn a_listener_whose_link_is_out_for_all_of_a_short_press_is_not_counted() {
    let mut call = crate::screens::quiet_call(3, 1);
    call.split(&["0,1", "2"]).talk("0", true).advance(700);
    assert_eq!(call.status(0).unwrap().heard_by, Some(1), "both are counted");
    assert_eq!(call.hearing(0).heard_by(), Some((1, 2)));
}

/// Who tells peer 0 within 2 s that it has lost words.
fn asked(call: &mut Incident, members: usize) -> Vec<usize> {
    let mut missed = Vec::new();
    for _ in 0..8 {
        call.advance(250);
        missed.extend(call.command(0, muster_node::Peer::ask_who_missed).iter().map(|it| it.0));
    }
    (0..members).filter(|peer| missed.contains(&call.device(*peer))).collect()
}

#[test]
fn whoever_has_lost_words_in_a_short_outage_says_so_afterwards_and_nobody_else() {
    let radio =
        "radio = [{ name = 'camp', members = '0-19', kbit = 24000, multicast_kbit = 6000 }]";
    for (members, settings) in [(3, ""), (20, "network.loss_percent = 3"), (20, radio)] {
        // All of a press, its start, its middle and its end.
        for (before, after) in [(0, 0), (0, 1_000), (1_000, 1_000), (1_000, 0)] {
            let mut call = Incident::with_settings(members, settings);
            let (others, last) = (format!("0-{}", members - 2), (members - 1).to_string());
            call.talk(&format!("0-{last}"), false).advance(6_000);
            call.talk("0", true).advance(1_000).talk("0", false);
            assert!(asked(&mut call, members).is_empty());
            call.talk("0", true).advance(before).split(&[&others, &last]).advance(600);
            call.talk("0", after > 0).advance(100).heal().advance(after).talk("0", false);
            assert_eq!(asked(&mut call, members), [members - 1], "{settings} {before} {after}");
        }
    }
}

#[test]
fn so_does_the_last_of_many_who_hear_through_others() {
    let mut call = Incident::with_settings(
        60,
        &format!("network.uplink_kbit = 1000\n{}", crate::TAKING_TURNS),
    );
    call.talk("0-59", false).advance(6_000).talk("0", true).advance(6_000);
    let last = *call.members(0).last().unwrap();
    let others = Vec::from_iter((0..60).filter(|it| *it != last).map(|it| it.to_string()));
    call.split(&[&others.join(","), &last.to_string()]).advance(600);
    call.talk("0", false).advance(100).heal();
    assert!([asked(&mut call, 60), asked(&mut call, 60)].concat().contains(&last));
}

/// The log tells copies of one transmission by it.
#[test]
fn a_returner_knows_its_voice_before_it_has_a_seat() {
    let mut call = Incident::with_members(3);
    call.split(&["0,1", "2"]).make("2", "kill").advance(100).restart("2", "intact").advance(500);
    let device = call.device(2);
    let voice = |call: &mut Incident, at| call.command(at, |it, _, id| it.voice_of(id, &device));
    let own = voice(&mut call, 2);
    call.heal().becomes_call_of("0-2", 5_000);
    assert_eq!(own, voice(&mut call, 0));
}
