//! What a wake has to do, and what may wait for the next.

use muster_lab::sim::Incident;
use muster_node::{Body, UNHURRIED, begin_census, take_counts};

fn may_await_player(call: &mut Incident, member: usize, is_free: bool) -> bool {
    call.operate(member, |peer, now| peer.may_await_player(now, is_free))
}

/// A call of six in which `0-2` talk.
fn three_talk() -> Incident {
    let mut call = Incident::with_members(6);
    call.talk("3-5", false).advance(3_000);
    call
}

#[test]
fn steady_voice_takes_fewer_rounds_of_the_peer_than_it_has_beats() {
    begin_census();
    let mut call = Incident::with_members(4);
    call.advance(3_000);
    take_counts();
    call.advance(5_000);
    let each_second = take_counts()["rounds of the peer"] / 4 / 5;
    assert!(each_second < 50, "{each_second} rounds a second");
    call.finish();
}

#[test]
fn a_text_waits_for_no_timer_of_a_peer_that_rests() {
    let mut call = Incident::with_members(4);
    for texts in 1..=10 {
        call.advance(1_013);
        let body = (Body::Text("road closed".into()), 0);
        call.command(0, |peer, now, id| peer.write_note(now, id, body, None)).unwrap();
        call.within(40, |call| call.operate(1, |peer, _| peer.board().all().count() == texts));
    }
}

#[test]
fn a_talker_in_one_call_may_await_its_player_for_another() {
    let calls = "[{ name = 'net', members = '0,2' }, { name = 'crew', members = '0-1' }]";
    let mut call = Incident::from_scenario(&format!("peers = 3\ncall = {calls}"));
    call.talk("0", false).advance(3_000);
    assert!(call.operate(0, |peer, now| peer.patience(now)).is_zero());
    assert!(may_await_player(&mut call, 0, true));
}

#[test]
fn voice_waits_through_a_leave_but_the_vote_does_not() {
    let mut call = three_talk();
    let (before, mut is_prompt) = (call.view_number(3), false);
    assert_eq!(call.operate(3, |peer, now| peer.poll_prompt_timeout(now)), None);
    call.make("5", "leave");
    for _ in 0..30 {
        assert!(may_await_player(call.advance(10), 3, false));
        is_prompt |= call.operate(3, |peer, now| peer.poll_prompt_timeout(now)).is_some();
    }
    assert!(is_prompt && call.view_number(3) > before);
    call.finish();
}

#[test]
fn the_timers_of_those_who_are_cut_off_wait_for_no_beat() {
    let mut call = three_talk();
    call.split(&["0-1", "2-5"]).advance(8_000);
    for _ in 0..20 {
        assert!(call.advance(50).operate(0, |peer, now| peer.poll_prompt_timeout(now)).is_some());
    }
}

#[test]
fn a_newcomers_first_words_are_read_as_they_come() {
    let mut call = three_talk();
    call.step("do = 'join', who = '6', via = 1").within(1_000, |call| call.members(3).len() == 7);
    assert!(!may_await_player(&mut call, 3, true));
    assert!(may_await_player(call.advance(1_000), 3, false));
    call.finish();
}

#[test]
fn a_flood_ends_patience_and_a_few_strays_do_not() {
    let mut call = three_talk();
    let mut may_wait_after = |strays: usize| {
        (0..strays).for_each(|_| _ = call.inject(1, 3, &[UNHURRIED[0]; 100]));
        may_await_player(call.advance(30), 3, false)
    };
    assert_eq!([may_wait_after(10), may_wait_after(100)], [true, false]);
    assert!(may_await_player(call.advance(300), 3, false));
}
