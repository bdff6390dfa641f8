//! What a screen says of hearing is true within 2 s. Each incident ends with the checker's verdict.

use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Incident, Options, Sim};
use muster_node::{Peer, Sabotage};
use muster_session::hearing::{Got, Press};

/// The first byte of a datagram that carries sound.
const MEDIA: u8 = 0x80;

/// A call in which nobody has talked for a while.
pub fn quiet_call(members: usize, seed: u64) -> Incident {
    let mut call = Incident::with_settings(members, &format!("seed = {seed}\nscreens = true"));
    call.talk(&format!("0-{}", members - 1), false).advance(12_000);
    call
}

#[track_caller]
fn assert_true(call: Incident) {
    let report = call.report();
    assert!(report.checked.screens > 0 && !report.broke(Promise::Hearing), "{report}");
}

#[test]
fn the_promise_breaks_if_the_silent_are_counted_or_listeners_vouch_blindly() {
    let text = "
        duration_s = 40
        peers = 4
        screens = true
        network = { delay_ms = 10 }
        media = { talk = 'turns', talkers = 1, spurt_s = 1 }
        call = [{ name = 'ops', members = '0-3' }]
        churn = [{ per_s = 0.5, do = { cut = 1 }, away_s = '0.5-0.7' }]
        step = [
            { at_s = 30, do = 'split', sides = ['0-1', '2-3'] },
            { at_s = 38, do = 'heal' },
        ]";
    let untruths = |sabotage, text: &str| {
        let play = |seed| {
            let scenario = Scenario::parse(text, Some(seed)).unwrap();
            Sim::new(scenario, Options { sabotage, ..Options::default() }).run().check().violations
        };
        let broken = (0..4).flat_map(play).filter(|it| it.promise == Promise::Hearing);
        Vec::from_iter(broken.map(|it| it.detail)).join("\n")
    };
    let all_talk = text.replace("talk = 'turns'", "talk = 'all'");
    assert_eq!([untruths(None, text), untruths(None, &all_talk)], [""; 2]);
    assert!(untruths(Some(Sabotage::CountTheSilent), &all_talk).contains("who played nothing"));
    assert!(untruths(Some(Sabotage::VouchBlindly), text).contains("had lost words"));
}

/// Its beats pass, so it is in touch, and none of its complaints gets back.
#[test]
fn a_listener_whom_no_sound_reaches_is_not_counted_and_is_again_once_it_does() {
    for (members, seed) in [(3, 0), (12, 1), (30, 2)] {
        let mut call = quiet_call(members, seed);
        call.talk("0", true).advance(3_000);
        assert_eq!(call.hearing(0).listeners(), members - 1);
        call.drop_datagrams(|from, to, bytes| (from == 1 || to == 1) && bytes[0] == MEDIA);
        call.within(2_000, |call| call.hearing(0).listeners() == members - 2);
        call.advance(4_000).drop_nothing();
        call.within(2_000, |call| call.hearing(0).listeners() == members - 1);
        assert_true(call);
    }
}

#[test]
fn somebody_who_hangs_up_in_mid_press_has_not_heard_all_of_it() {
    let mut call = quiet_call(3, 0);
    call.talk("0", true).advance(400).make("2", "leave").advance(600).talk("0", false);
    let Some(Press::Settled(got)) = call.advance(5_000).hearing(0).press else { panic!() };
    assert_eq!(got.iter().filter(|it| **it == Got::All).count(), 1, "{got:?}");
    assert_true(call);
}

/// The first hang-up is never recorded, so the peer holds that branch all along.
#[test]
fn a_branch_that_is_still_being_hung_up_casts_no_doubt_on_a_press_in_another() {
    let mut call = quiet_call(4, 0);
    call.split(&["0", "1-2", "3"]).advance(4_000).command(1, Peer::regroup).unwrap();
    call.advance(2_000).make("0", "leave").advance(500);
    let ticket = call.invite(1);
    call.make("3", "kill").heal().step("do = 'join', who = 0, via = 1").join("0", &ticket);
    call.within(10_000, |call| call.members(0) == [0, 1, 2]);
    call.advance(3_000).talk("0-2", false).advance(2_000);
    call.talk("0", true).advance(1_000).talk("0", false).advance(4_000);
    assert_eq!(call.hearing(0).press, Some(Press::Settled(vec![Got::All; 2])));
}

/// The talkers share the questions, so each gets round to a listener only every few seconds.
#[test]
fn a_listener_whom_no_sound_reaches_is_not_counted_while_thirty_talk() {
    let mut call = Incident::with_settings(30, "screens = true");
    call.advance(3_000)
        .drop_datagrams(|from, to, bytes| (from == 1 || to == 1) && bytes[0] == MEDIA);
    call.advance(5_000);
    muster_known::issue("The count of listeners can lag", "ms (limit 2000)", || {
        let mut untruths = call.report().violations;
        untruths.retain(|it| it.promise == Promise::Hearing);
        assert!(untruths.is_empty(), "{untruths:?}");
    });
}
