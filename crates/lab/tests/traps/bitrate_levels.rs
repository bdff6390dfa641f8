//! Speech steps down before it breaks up, or its speaker is held back.

use muster_lab::sim::Incident;
use muster_node::Event;

fn call(members: usize, network: &str) -> Incident {
    let media = "media = { talk = 'turns', talkers = 0, steps_down = true }";
    Incident::with_settings(members, &format!("{media}\n{network}"))
}

fn bitrate_level(call: &mut Incident, speaker: usize) -> usize {
    call.command(speaker, |peer, now, id| peer.bitrate_level(now, id))
}

#[test]
fn four_who_fit_only_on_a_lower_level_are_all_heard_and_step_up_when_there_is_room() {
    let mut call = call(12, "network.uplink_kbit = 230");
    // The lab is still muting those who spoke as the call formed.
    call.advance(200).talk("1-4", true).advance(4_000).take_events();
    for _ in 0..10 {
        call.advance(500);
        assert!(
            (1..=4).all(|speaker| bitrate_level(&mut call, speaker) < 80 && call.hears(9, speaker))
        );
    }
    assert!(!call.take_events().iter().any(|(_, event)| matches!(event, Event::Held(true))));
    call.step("do = 'network', uplink_kbit = 0");
    call.within(40_000, |call| (1..=4).all(|speaker| bitrate_level(call, speaker) == 80));
}

#[test]
fn loss_with_no_queue_is_no_reason_to_give_up_the_copy_in_each_frame() {
    let mut call = call(4, "network.loss_percent = 15\nnetwork.jitter_ms = 20");
    call.talk("1-2", true);
    for _ in 0..40 {
        assert_eq!(bitrate_level(call.advance(250), 1), 80);
    }
}
