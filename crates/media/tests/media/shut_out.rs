//! Member 0 talks, and shuts out member 9, who has the view's key.

use muster_membership::KeyEvent;

use crate::call::{Call, device};

const OUT: usize = 9;

fn shut_out(call: &mut Call, members: &[usize]) {
    let devices = Vec::from_iter(members.iter().copied().map(device));
    call.peers[0].media.shut_out(call.now, |it| devices.contains(it));
}

fn multicasting() -> Call {
    let mut call = Call::camped(OUT + 1);
    call.talk([0]);
    call.run(1_000);
    call.peers.iter_mut().for_each(|peer| peer.came = [0; 2]);
    call
}

#[test]
fn a_drawn_key_goes_by_multicast_and_lasts_through_long_pauses() {
    let mut call = multicasting();
    call.talk([]);
    call.run(1_000);
    shut_out(&mut call, &[OUT]);
    for talk in 0..3 {
        call.talk([0]);
        let frames = call.listen(1_000);
        assert_eq!((call.gap_ms(0..OUT, &frames), call.heard(0, OUT, &frames)), (0, 0));
        let came = call.peers[1..OUT].iter_mut().map(|peer| std::mem::take(&mut peer.came));
        // A listener whose first frame outruns the key asks for it.
        let asked = came.filter(|[unicast, _]| *unicast > 0).count();
        assert!(asked <= if talk == 0 { OUT / 2 } else { 0 }, "{asked} got unicast in talk {talk}");
        call.talk([]);
        call.run(10_000);
    }
    assert!(call.peers[OUT].secrets.is_empty() && call.peers[OUT].came[1] > 60);
}

#[test]
fn a_listener_who_misses_the_drawn_key_asks_for_it() {
    let mut call = multicasting();
    shut_out(&mut call, &[OUT]);
    call.network.cut = Some([0, 4]);
    call.run(20);
    call.network.cut = None;
    let frames = call.listen(1_000);
    assert_eq!((call.gap_ms(0..OUT, &frames), call.heard(0, OUT, &frames)), (0, 0));
}

#[test]
fn nobody_has_a_key_that_was_in_use_while_they_were_shut_out() {
    let mut call = multicasting();
    let turns = [&[OUT][..], &[8, OUT], &[8], &[]];
    for out in turns {
        shut_out(&mut call, out);
        let frames = call.listen(500);
        let deaf = (1..=OUT).filter(|listener| call.heard(0, *listener, &frames) == 0);
        assert_eq!(Vec::from_iter(deaf), out);
    }
    assert_eq!(call.peers[0].secrets.len(), 3);
    for (secret, out) in call.peers[0].secrets.iter().zip(turns) {
        let lacking = (1..=OUT).filter(|listener| !call.peers[*listener].secrets.contains(secret));
        assert_eq!(Vec::from_iter(lacking), out);
    }
}

#[test]
fn frames_that_wait_for_a_key_do_not_reach_whoever_is_let_back_meanwhile() {
    let mut call = multicasting();
    shut_out(&mut call, &[OUT]);
    let view = call.decide([]);
    call.install(1..=OUT, &view);
    call.tell(0, KeyEvent::Certified(view.0.clone()));
    let waiting = call.run(40);
    shut_out(&mut call, &[]);
    call.install([0], &view);
    let later = call.listen(500);
    assert_eq!((call.heard(0, OUT, &waiting), call.gap_ms(0..OUT + 1, &later)), (0, 0));
}

#[test]
fn frames_that_wait_for_a_key_reach_all_but_whoever_is_shut_out_meanwhile() {
    let mut call = multicasting();
    let view = call.decide([]);
    call.install(1..=OUT, &view);
    call.tell(0, KeyEvent::Certified(view.0.clone()));
    let waiting = call.run(40);
    shut_out(&mut call, &[OUT]);
    call.install([0], &view);
    call.run(500);
    assert_eq!([1, OUT].map(|listener| call.heard(0, listener, &waiting)), [2, 0]);
}
