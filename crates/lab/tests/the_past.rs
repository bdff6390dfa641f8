//! A peer takes no sound that is older than its knowledge of a listener.

use muster_lab::sim::Incident;
use muster_node::{Frame, SpeakError, Time};

fn call_of(peers: &str) -> Incident {
    let mut call = Incident::by_hand(6);
    let ticket = call.start(0, false);
    call.join(&peers.replace("0-", "1-"), &ticket).becomes_call_of(peers, 3_000).advance(500);
    call
}

fn now(call: &mut Incident) -> Time {
    call.operate(0, |_, now| now)
}

/// Whether `speaker` takes a frame whose sound began then. A refusal's mark must serve.
fn takes(call: &mut Incident, speaker: usize, began: Time) -> bool {
    call.command(speaker, |peer, now, id| {
        let frame = Frame { sequence: (now.as_micros() / 20_000) as u32, payload: vec![0; 80] };
        let spoken = peer.speak(now, id, &frame, began);
        if let Err(SpeakError::Stale(stale)) = spoken {
            peer.speak(now, id, &frame, stale.mark).unwrap();
        }
        spoken.is_ok()
    })
}

#[test]
fn a_join_or_a_return_cuts_off_the_past_and_a_leave_does_not() {
    let mut call = call_of("0-3");
    let began = now(&mut call);
    call.command(3, |peer, now, id| peer.leave(now, id)).unwrap();
    assert!(takes(call.becomes_call_of("0-2", 3_000), 1, began));

    let ticket = call.invite(0);
    call.join("3", &ticket).becomes_call_of("0-3", 3_000).advance(500);
    assert!((0..4).all(|speaker| !takes(&mut call, speaker, began)));

    let began = now(&mut call);
    call.make("2", "kill").advance(100).restart("2", "intact").advance(3_000);
    assert!(call.is_call_of("0-3") && !takes(&mut call, 1, began));
}

#[test]
fn a_microphone_that_moves_takes_no_old_sound_along() {
    let mut call = call_of("0-4");
    call.split(&["0-2", "3,4"]).advance(3_000);
    for peer in [3, 4] {
        call.command(peer, |peer, now, id| peer.regroup(now, id)).unwrap();
        call.advance(1_000);
    }
    let began = now(call.becomes_call_of("3,4", 1_000).advance(20_000));
    assert!(takes(call.advance(100), 3, began));
    call.heal().becomes_call_of("0-4", 20_000);
    assert!((0..5).all(|speaker| !takes(&mut call, speaker, began)));
}

/// Has peer 0 say three seconds of sound from `began`, and gives the longest gap of each `listener`.
fn gaps_in_old_sound<const N: usize>(
    call: &mut Incident,
    began: Time,
    listeners: [usize; N],
) -> [u128; N] {
    call.fall_silent().advance(400).listen();
    for _ in 0..150 {
        call.command(0, |peer, now, id| {
            let frame = Frame { sequence: (now.as_micros() / 20_000) as u32, payload: vec![0; 80] };
            assert!(matches!(peer.speak(now, id, &frame, began), Err(SpeakError::Stale(_))));
        });
        call.advance(20);
    }
    listeners.map(|listener| call.gap(listener, 0))
}

#[test]
fn sound_that_comes_long_after_a_join_reaches_those_alone_who_were_there_and_stay() {
    for (wait, leaves) in [(0, false), (5_000, false), (0, true)] {
        let mut call = call_of("0-3");
        let (began, ticket) = (now(&mut call), call.invite(0));
        call.join("4", &ticket).becomes_call_of("0-4", 3_000).advance(wait);
        if leaves {
            call.command(3, |peer, now, id| peer.leave(now, id)).unwrap();
            call.becomes_call_of("0-2,4", 3_000);
        }
        let [one, three, newcomer] = gaps_in_old_sound(&mut call, began, [1, 3, 4]);
        assert!(one < 150 && newcomer >= 2_900, "{wait} {leaves}: {one} {newcomer}");
        assert!(if leaves { three >= 2_900 } else { three < 150 }, "{wait} {leaves}: {three}");
    }
}

#[test]
fn old_sound_reaches_those_who_stay_after_many_joins_and_after_its_speaker_s_return() {
    let mut call = call_of("0-3");
    let (began, ticket) = (now(&mut call), call.invite(1));
    for _ in 0..40 {
        call.join("4", &ticket).becomes_call_of("0-4", 3_000);
        call.command(4, |peer, now, id| peer.leave(now, id)).unwrap();
        call.becomes_call_of("0-3", 3_000);
    }
    call.join("4", &ticket).becomes_call_of("0-4", 3_000);
    call.split(&["0", "1-4"]).advance(4_000).heal().becomes_call_of("0-4", 5_000);
    let [stayer, newcomer] = gaps_in_old_sound(&mut call, began, [1, 4]);
    assert!(stayer < 150 && newcomer >= 2_900, "{stayer} {newcomer}");
}
