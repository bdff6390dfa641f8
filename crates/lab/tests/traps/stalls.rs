//! Stalls and gaps that the fault search found, each cut down to the steps that matter.

use muster_lab::scenario::Scenario;
use muster_lab::sim::{Incident, Options, Sim};
use muster_node::{Event, Refusal};

use crate::call_by_hand;

/// Plays `steps` in the call "ops" with a few seeds, and demands every promise.
fn holds(settings: &str, call: &str, steps: &[&str]) {
    for (seed, report) in (1..).zip(play(settings, call, steps)) {
        assert_eq!(report.exit_status(), 0, "seed {seed}\n{report}");
    }
}

fn play(settings: &str, call: &str, steps: &[&str]) -> [muster_lab::report::RunReport; 3] {
    let steps: Vec<_> = steps.iter().map(|step| format!("{{ at_s = {step} }}")).collect();
    let (call, steps) = (format!("call = [{{ name = 'ops', {call} }}]"), steps.join(", "));
    [1, 2, 3].map(|seed| {
        let text = format!("seed = {seed}\n{settings}\n{call}\nstep = [{steps}]");
        Sim::new(Scenario::parse(&text, None).unwrap(), Options::default()).run().check()
    })
}

#[test]
fn a_newcomer_to_a_channel_gives_up_on_a_sponsor_who_shows_it_no_view() {
    holds(
        "duration_s = 7\npeers = 5\nnetwork = { delay_ms = 40 }",
        "members = '0-2', channel = true",
        &[
            "0, do = 'split', sides = ['0', '1-2']",
            "0, do = 'snapshot', who = 0",
            "0.7, do = 'expel', who = 0",
            "2, do = 'steal', who = 0",
            "5.6, do = 'heal'",
            "5.6, do = 'network', who = '1-2', delay_ms = 220",
            "5.7, do = 'join', who = 4",
        ],
    );
}

#[test]
fn a_leaver_who_comes_back_hears_those_who_voted_to_release_it_before_the_call_froze() {
    let mut call = Incident::from_scenario(
        "peers = 6\nnetwork.delay_ms = 10\ncall = [{ name = 'ops', members = '0-5', channel = true }]",
    );
    call.split(&["0-2", "3-5"]).make("2", "leave").advance(100).make("2", "join");
    call.within(4_000, |call| call.all_hear("0-2"));
    call.finish();
}

#[test]
fn a_leave_is_not_taken_back_while_a_proposer_still_holds_it() {
    let reports = play(
        "duration_s = 11\npeers = 7\nnetwork = { delay_ms = 40, jitter_ms = 2 }\nmedia = { talk = 'all' }",
        "members = '0-6', channel = true",
        &[
            "6.4, do = 'split', sides = ['0,2-4', '1,5-6']",
            "7.03, do = 'leave', who = 6",
            "7.031, do = 'join', who = 6",
            "8.25, do = 'split', sides = ['2', '3-5']",
            "8.35, until_s = 9.5, do = 'kill', who = 'leader', when = 'chosen'",
        ],
    );
    reports.iter().for_each(|report| assert_eq!(report.exit_status(), 0, "{report}"));
}

#[test]
fn a_signer_who_shows_the_way_to_the_successor_is_no_quorum_in_the_closed_call() {
    holds(
        "duration_s = 7\npeers = 3\nnetwork = { delay_ms = 25 }\nmedia = { talk = 'all' }",
        "members = '0-1', channel = true",
        &[
            "0, until_s = 1, do = 'kill', who = 0, when = 'chosen'",
            "0.1, do = 'leave', who = 1",
            "0.3, do = 'join', who = 1",
            "3, do = 'restart', who = 0",
            "3, do = 'join', who = 2",
        ],
    );
}

#[test]
fn a_ticket_to_a_successor_that_is_only_on_offer_shows_it_as_the_persons_call() {
    let mut call = call_by_hand(5);
    call.split(&["0-1", "2-4"]).advance(3_000);
    let successor = call.command(0, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.within(2_000, |call| call.is_told(1));
    let ticket = call.advance(500).invite(0);
    call.take_events();
    let events = call.join("1", &ticket).advance(100).take_events();
    let shows = |event: &Event| matches!(event, Event::View(view) if view.branch_id() == successor);
    assert!(events.iter().any(|(peer, event)| *peer == 1 && shows(event)));
}

#[test]
fn a_thief_with_the_disk_of_a_tickets_issuer_cannot_keep_the_newcomer_from_the_others() {
    holds(
        "duration_s = 7\npeers = 5\nnetwork = { delay_ms = 70 }",
        "members = '0-3'",
        &[
            "0, do = 'split', sides = ['3', '0-2']",
            "0, do = 'snapshot', who = 0",
            "2, do = 'expel', who = 0",
            "3.5, do = 'steal', who = 0",
            "5.6, do = 'heal'",
            "5.6, do = 'join', who = 4, via = 3",
        ],
    );
}

#[test]
fn two_who_move_together_twice_find_each_other_again_at_once() {
    for second in [1.3, 1.45, 1.8] {
        holds(
            "duration_s = 3\npeers = 8\nnetwork = { delay_ms = 10 }\n\
             media = { talk = 'turns', talkers = 3, spurt_s = 1 }",
            "members = '0-7'",
            &["1, do = 'move', who = '3-6'", &format!("{second}, do = 'move', who = '3-6'")],
        );
    }
}

#[test]
fn a_former_members_multicast_does_not_hide_that_the_members_own_has_stopped() {
    holds(
        "duration_s = 12\npeers = 8\nnetwork = { delay_ms = 40 }\n\
         media = { talk = 'turns', talkers = 2, spurt_s = 1, arrivals = 'listen' }\n\
         radio = [{ name = 'camp', members = '0-7', kbit = 24000, packet_us = 200, multicast_kbit = 6000 }]",
        "members = '0-7'",
        &[
            "0, do = 'snapshot', who = 0",
            "0.5, do = 'leave', who = 0",
            "1.3, do = 'steal', who = 0",
            "3.3, do = 'radio', radio = 'camp', multicast_kbit = 0",
        ],
    );
}

#[test]
fn a_returner_that_can_be_shown_no_chain_takes_no_silent_seat_to_freeze_the_call_with() {
    holds(
        "duration_s = 11\npeers = 5\nnetwork = { delay_ms = 40, jitter_ms = 25 }",
        "members = '0-3'",
        &[
            "0, do = 'power_loss', who = 3",
            "0.25, do = 'join', who = 4",
            "0.5, do = 'leave', who = '1-2'",
            "2.3, do = 'leave', who = 0",
            "6.58, do = 'join', who = 0",
            "6.83, do = 'restart', who = 4, disk = 'empty'",
            "7.08, do = 'restart', who = 3",
            "8.6, do = 'leave', who = 4",
            "9.1, do = 'restart', who = 0",
        ],
    );
}

#[test]
fn two_who_hear_a_majority_that_cannot_hear_them_talk_on_when_it_drops_both() {
    holds(
        "duration_s = 6\npeers = 9\nnetwork = { delay_ms = 5 }\nmedia = { talk = 'turns', talkers = 0 }",
        "members = '0-8'",
        &["0.2, do = 'split', sides = ['5,8', '0-4,6-7'], one_way = true"],
    );
}

#[test]
fn a_relay_that_was_stopped_passes_on_no_old_sound() {
    let mut call = Incident::with_members(3);
    call.split(&["1", "2"]).advance(3_000);
    assert!(call.hears(2, 1));
    call.make("0", "pause").advance(1_500);
    let (before, said) = (call.last_played(2, 1), call.last_sealed(1));
    call.make("0", "resume");
    for _ in 0..1_000 {
        let played = call.advance(1).last_played(2, 1);
        assert!(played == before || played + 25 >= said, "frame {played}, after {said} was said");
    }
    call.within(3_000, |call| call.hears(2, 1));
}

#[test]
fn a_reply_that_has_waited_through_a_pause_holds_no_view_back() {
    for resumes_s in [5.4, 10.0] {
        let reports = play(
            "duration_s = 22\npeers = 4\nnetwork = { delay_ms = 25 }\nmedia = { talk = 'all' }",
            "members = '0-2'",
            &[
                // After a queue, long messages are timed for a minute.
                "1, do = 'network', delay_ms = 125",
                "2.2, do = 'network', delay_ms = 25",
                "4, do = 'pause', who = 0",
                &format!("{resumes_s}, do = 'resume', who = 0"),
                &format!("{}, do = 'join', who = 3", resumes_s + 0.2),
            ],
        );
        for report in reports {
            assert!(report.timed.on_air_ms.max.unwrap() < 600.0, "{resumes_s}\n{report}");
            assert_eq!(report.exit_status(), 0, "{report}");
        }
    }
}

#[test]
fn a_short_stall_during_a_join_tells_nobody_that_they_are_cut_off() {
    let is_told = |joins_after: u64| {
        let mut call = Incident::with_members(2);
        call.advance(3_000).take_events();
        call.make("1", "pause").advance(joins_after).make("2", "join").advance(600 - joins_after);
        call.make("1", "resume").becomes_call_of("0-2", 5_000);
        let is_cut_off = |it: &Event| matches!(it, Event::Refused(Refusal::CutOff));
        call.take_events().iter().any(|(peer, event)| *peer == 0 && is_cut_off(event))
    };
    let told = [0, 100, 200, 300].map(is_told);
    muster_known::issue("A short stall can read as a cut", "told of a cut", || {
        assert_eq!(told, [false; 4], "told of a cut");
    });
}

#[test]
fn the_views_come_to_rest_beside_a_member_who_sends_and_hears_nothing() {
    let mut call = Incident::with_members(5);
    call.advance(2_000).step("do = 'split', sides = ['0-3', '4'], one_way = true");
    let view = call.becomes_call_of("0-3", 10_000).advance(10_000).view_number(0);
    let more = call.advance(15_000).view_number(0) - view;
    muster_known::issue("A deaf member unsettles a call", "more views", || {
        assert_eq!(more, 0, "more views");
    });
}
