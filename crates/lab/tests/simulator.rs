//! The simulator repeats itself, carries out each step, and lets the checker catch sabotage.

use muster_lab::record::Deed;
use muster_lab::report::Promise;
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Aids, Incident, Options, Outcome, Sim};
use muster_node::{Sabotage, Trace};

const EVENTFUL: &str = "
    duration_s = 6
    peers = 7
    network = { delay_ms = 10, jitter_ms = 5, loss_percent = 1, duplicate_percent = 1 }
    call = [{ name = 'ops', members = '0-4' }]
    step = [
        { at_s = 0.2, do = 'disk', who = '0-6', sync_ms = 20 },
        { at_s = 0.5, do = 'join', who = 5 },
        { at_s = 0.5, do = 'join', who = 6, invite = 'invalid' },
        { at_s = 1.0, do = 'expel', who = 3 },
        { at_s = 2.0, do = 'power_loss', who = 1 },
        { at_s = 2.5, do = 'restart', who = 'last' },
        { at_s = 3.5, do = 'move', who = 2 },
        { at_s = 3.5, do = 'clock', who = 2, offset_s = -3600 },
        { at_s = 4.5, do = 'leave', who = 4 },
    ]";

fn play(text: &str, seed: u64, sabotage: Option<Sabotage>) -> Outcome {
    let scenario = Scenario::parse(text, Some(seed)).unwrap();
    Sim::new(scenario, Options { sabotage, ..Options::default() }).run()
}

#[test]
fn one_seed_gives_one_run() {
    let records = |seed| -> Vec<_> {
        play(EVENTFUL, seed, None).records.into_iter().map(|record| record.bytes).collect()
    };
    let first = records(1);
    assert!(first == records(1) && first != records(2));
}

#[test]
fn a_stated_cap_saves_what_a_limit_would_drop() {
    let text = "
        duration_s = 1
        peers = 6
        network = { delay_ms = 15, uplink_kbit = 160, burst_bytes = 20000, queue_ms = 0 }
        media = { talk = 'turns', talkers = 1, spurt_s = 1000, arrivals = 'listen' }
        call = [{ name = 'ops', members = '0-5' }]";
    let aids = Aids { stated_caps: true, ..Aids::default() };
    let sim =
        Sim::new(Scenario::parse(text, None).unwrap(), Options { aids, ..Options::default() });
    let report = serde_json::to_value(sim.run().check()).unwrap();
    assert_eq!(report["played_percent"], 100.0);
}

#[test]
fn telling_movers_changes_only_a_run_in_which_somebody_moves() {
    let is_changed = |text: &str| {
        let [plain, told] = [false, true].map(|told_moves| {
            let aids = Aids { told_moves, ..Aids::default() };
            let (scenario, options) =
                (Scenario::parse(text, None), Options { aids, ..Options::default() });
            let records = Sim::new(scenario.unwrap(), options).run().records;
            Vec::from_iter(records.into_iter().map(|record| record.bytes))
        });
        plain != told
    };
    assert!(is_changed(EVENTFUL));
    assert!(!is_changed(&EVENTFUL.replace("do = 'move'", "do = 'snapshot'")));
}

#[test]
fn computing_takes_time_in_step_with_slowness_and_a_run_still_repeats() {
    let join_ms = |computing| {
        let text = "
            duration_s = 1
            peers = 17
            network = { delay_ms = 5 }
            call = [{ name = 'ops', members = '0-15' }]
            step = [{ at_s = 0.2, do = 'join', who = 16 }]";
        let scenario = Scenario::parse(text, None).unwrap();
        let report = Sim::new(scenario, Options { computing, ..Options::default() }).run().check();
        assert_eq!(report.exit_status(), 0, "{report}");
        serde_json::to_value(report).unwrap()["join_ms"]["max"].as_f64().unwrap()
    };
    // The second run of a kind finds its signatures already checked by this thread.
    let [free, server, again, tablet] = [0.0, 1.0, 1.0, 4.0].map(join_ms);
    assert_eq!(server, again);
    assert!(
        free + 3.0 < server && 2.0 * (server - free) < tablet - free,
        "{free} {server} {tablet}"
    );
}

#[test]
fn each_sabotage_breaks_its_promise() {
    let honest = play(EVENTFUL, 1, None).check();
    assert_eq!(honest.exit_status(), 0, "{honest}");
    for (sabotage, promise) in [
        (Sabotage::SkipVote, Promise::OneView),
        (Sabotage::KeepOldKey, Promise::Secrecy),
        (Sabotage::ReuseCounter, Promise::Disk),
        (Sabotage::ReportSaveEarly, Promise::Disk),
    ] {
        let report = play(EVENTFUL, 1, Some(sabotage)).check();
        assert!(report.broke(promise), "{sabotage:?} went unnoticed:\n{report}");
    }
}

/// Kills the leader of seven at a moment of a join, and counts the others who had by then voted for
/// the joiner's view, and who knew that it was chosen.
fn kill_leader_when(moment: &str) -> (usize, usize) {
    let mut call = Incident::with_members(7);
    let leader = call.leader().unwrap();
    call.take_traces();
    call.step(&format!("do = 'kill', who = 'leader', when = '{moment}'")).make("7", "join");
    call.within(500, |call| call.leader().is_none());
    // What the leader sent arrives, and nobody has time to pass it on.
    let traces = call.advance(6).take_traces();
    let count = |test: fn(&Trace) -> bool| {
        traces.iter().filter(|(peer, trace)| *peer != leader && *peer < 7 && test(trace)).count()
    };
    let voted = count(|trace| matches!(trace, Trace::VoteSaved(..)));
    let told = count(|trace| matches!(trace, Trace::Installed(..)));
    call.within(3_000, |call| call.all_hear("1-7"));
    call.finish();
    (voted, told)
}

#[test]
fn a_step_can_wait_for_each_moment_of_a_ballot() {
    assert_eq!(kill_leader_when("proposed"), (3, 0));
    assert_eq!(kill_leader_when("chosen"), (6, 0));
    assert_eq!(kill_leader_when("announced"), (6, 3));
}

#[test]
fn a_step_that_never_fires_fails_the_run() {
    let quiet = "duration_s = 1\npeers = 3\ncall = [{ name = 'ops', members = '0-2' }]
        step = [{ at_s = 0, do = 'kill', who = 'leader', when = 'chosen' }]";
    assert_eq!(play(quiet, 1, None).check().failures, ["the step at line 4 never fired"]);
}

#[test]
fn an_expulsion_can_be_voted_down() {
    let mut call = Incident::with_members(5);
    call.step("do = 'expel', who = 4, vote_no = '0-1'").advance(2_000);
    assert_eq!(call.members(0), [0, 1, 2, 3, 4]);
    call.step("do = 'expel', who = 4, vote_no = 1").advance(1_000);
    assert_eq!(call.members(0), [0, 1, 2, 3]);
    assert!(call.finish().checked.decrypt_attempts_by_expelled > 0);
}

#[test]
fn churn_keeps_its_rate_and_spares_the_quorum_and_the_leader() {
    let text = "duration_s = 8\npeers = 9\nnetwork.delay_ms = 5\nmedia.talk = 'turns'
        call = [{ name = 'ops', members = '0-8' }]
        [[churn]]
        per_s = 4
        do = { kill = 1, pause = 1, cut = 1 }
        away_s = '0.1-0.9'
        spare_leader = true";
    let outcome = play(text, 1, None);
    let taken = outcome.log.steps.iter().filter_map(|step| match step.deed {
        Deed::Kill(peer) | Deed::Pause(peer) | Deed::Cut(peer) => Some(peer),
        _ => None,
    });
    let (taken, report) = (taken.collect::<Vec<_>>(), outcome.check());
    assert!((28..=32).contains(&taken.len()) && !taken.contains(&0), "{taken:?}");
    assert_eq!((report.exit_status(), report.timed.frozen_ms.count), (0, 0), "{report}");
}

#[test]
fn two_people_meets_its_bounds() {
    let report = play(include_str!("../../../scenarios/two_people.toml"), 1, None).check();
    assert_eq!(report.exit_status(), 0, "{report}");
}

#[test]
fn an_order_passes_by_the_shut_out_and_comes_back_to_a_sender_that_lost_its_disk() {
    let report = play(include_str!("../../../scenarios/orders/troubles.toml"), 1, None).check();
    assert_eq!(report.exit_status(), 0, "{report}");
}

#[test]
fn a_count_that_leaves_out_the_dropped_is_caught() {
    let text = include_str!("../../../scenarios/orders/troubles.toml");
    let report = play(text, 1, Some(Sabotage::ListOnlyTheSeated)).check();
    let says = |it: &str| it.contains("without peer 8, its team had answered");
    assert!(report.violations.iter().any(|it| says(&it.detail)), "{report}");
}

/// Plays a scenario that the search once invented.
fn assert_holds(text: &str) {
    let report = Sim::new(Scenario::parse(text, None).unwrap(), Options::default()).run().check();
    assert_eq!(report.exit_status(), 0, "{report}");
}

/// Plays `steps` in a call of three, with one peer to spare.
fn assert_recovers(steps: &str) {
    let text = format!(
        "duration_s = 9\npeers = 4\ncall = [{{ name = 'ops', members = '0-2' }}]\nstep = [{steps}]"
    );
    let report = play(&text, 1, None).check();
    assert_eq!(report.exit_status(), 0, "{report}");
}

#[test]
fn a_lone_member_that_restarts_six_times_is_still_found() {
    let restarts = (0..6).map(|n| format!("{{ at_s = 4.{n}, do = 'restart', who = 0 }},"));
    assert_recovers(&format!(
        "{{ at_s = 0, do = 'kill', who = 2 }}, {{ at_s = 3, do = 'leave', who = 1 }}, {}
        {{ at_s = 6, do = 'restart', who = 2 }}",
        restarts.collect::<String>()
    ));
}

#[test]
fn an_old_disk_finds_members_who_have_all_moved() {
    assert_recovers(
        "{ at_s = 0, do = 'snapshot', who = 2 }, { at_s = 1, do = 'move', who = 0 },
        { at_s = 3, do = 'move', who = 1 }, { at_s = 5, do = 'restart', who = 2, disk = 'old' }",
    );
}

#[test]
fn a_majority_that_was_no_quorum_talks_after_the_heal() {
    let text = "
        duration_s = 8
        peers = 5
        media = { talk = 'turns', talkers = 1, spurt_s = 1000 }
        call = [{ name = 'ops', members = '0-4' }]
        step = [
            { at_s = 1, do = 'split', sides = ['0-1', '2-4'] },
            { at_s = 1, do = 'restart', who = 4 },
            { at_s = 4, do = 'heal' },
        ]";
    let merges = play(text, 1, None).check().timed.merge_ms;
    assert!(merges.count >= 5 && merges.max < Some(1_000.0), "{merges:?}");
}

#[test]
fn a_run_waits_for_the_old_call_when_its_successor_has_died() {
    let text = "
        duration_s = 5
        peers = 5
        call = [{ name = 'ops', members = '0-4' }]
        step = [
            { at_s = 0, do = 'split', sides = ['0-3', '4'] },
            { at_s = 1, do = 'regroup', who = 4 },
            { at_s = 4, do = 'kill', who = 4 },
            { at_s = 4.9, do = 'kill', who = 3 },
        ]";
    let report = play(text, 1, None).check();
    assert_eq!((report.exit_status(), report.timed.drop_ms.count), (0, 2), "{report}");
}

#[test]
fn a_leftover_record_of_a_call_of_one_is_no_call() {
    // Power fails after a lone member has regrouped, and brings back the record that it deleted.
    assert_holds(include_str!("found/leftover_record.toml"));
}

#[test]
fn a_thin_leader_asks_itself_again_for_a_vote_that_it_could_not_save() {
    // In both, a lone member proposes a join while its disk is full.
    assert_holds(include_str!("found/unsaved_vote_1.toml"));
    assert_holds(include_str!("found/unsaved_vote_2.toml"));
}

#[test]
fn a_former_member_who_promises_a_seat_does_not_hide_the_successor() {
    assert_holds(include_str!("found/empty_promise.toml"));
}

#[test]
fn a_call_closes_though_one_has_retired_and_the_next_view_was_chosen() {
    assert_holds(include_str!("found/retired_signer.toml"));
}

#[test]
fn a_call_that_ends_as_it_opens_old_frames_plays_none_that_a_relative_has() {
    assert_holds(include_str!("found/last_frames.toml"));
}

#[test]
fn a_frame_that_is_sealed_between_two_views_of_one_instant_is_no_leak() {
    let report = play(include_str!("found/three_views_at_once.toml"), 600_870, None).check();
    assert!(!report.broke(Promise::Secrecy), "{report}");
}

#[test]
fn a_run_outlasts_the_limit_of_a_wait_that_began_on_a_slow_network() {
    let mut call = Incident::with_members(2);
    call.step("do = 'network', delay_ms = 200").drop_datagrams(|_, _, _| true);
    call.make("1", "leave").advance(100).step("do = 'network', delay_ms = 0");
    let report = call.report();
    assert!(report.broke(Promise::Progress) && report.failures.is_empty(), "{report}");
}

#[test]
fn a_disk_that_recovers_finishes_its_queue_after_one_more_slow_sync() {
    let mut call = Incident::by_hand(1);
    call.step("do = 'disk', who = '0', sync_ms = 800");
    let branch_ids = [(); 3].map(|()| call.start(0, false).branch_id());
    call.step("do = 'disk', who = '0', sync_ms = 0").advance(900);
    let statuses = call.operate(0, |peer, now| peer.status(now));
    assert_eq!(statuses.iter().filter(|status| status.view.is_some()).count(), branch_ids.len());
}

#[test]
fn two_who_came_on_the_air_in_different_relatives_are_owed_progress_but_not_time() {
    let mut call = Incident::with_members(3);
    call.split(&["0,1", "2"]).advance(3_000).make("2", "regroup").advance(1_000);
    call.step("do = 'network', who = '0-2', delay_ms = 100").make("0,1", "pause");
    call.advance(10)
        .heal()
        .restart("2", "intact")
        .advance(1)
        .make("0,1", "resume")
        .becomes_call_of("0-2", 5_000);
    let report = call.finish();
    assert!(report.timed.gap_ms.max > Some(500.0), "{report}");
}

#[test]
fn the_cut_off_are_handed_a_ticket_once_no_address_works() {
    let mut call = Incident::with_members(2);
    call.split(&["0", "1"]).advance(2_000).make("0,1", "move").advance(1_000);
    call.heal().becomes_call_of("0,1", 3_000);
    call.finish();
}

#[test]
fn an_old_disk_that_has_moved_is_handed_a_ticket_once_no_address_on_it_works() {
    let mut call = Incident::with_members(2);
    call.make("1", "snapshot").advance(100).make("0", "move").advance(5_000);
    call.make("1", "kill").make("1", "move").restart("1", "old").becomes_call_of("0,1", 4_000);
    call.finish();
}

#[test]
fn those_who_voted_against_a_bar_accept_it_in_a_merge() {
    let mut call = Incident::with_members(7);
    call.split(&["0-3", "4-6"]).advance(3_000).make("4", "regroup").advance(1_000);
    call.step("do = 'expel', who = '0', vote_no = '1-3'").advance(1_500);
    call.heal().becomes_call_of("1-6", 5_000);
}

#[test]
fn a_peer_that_is_told_to_get_a_relatives_ticket_is_handed_one() {
    let mut call = Incident::with_members(3);
    call.split(&["0,1", "2,3"]).advance(3_000).make("2", "regroup").advance(100);
    call.step("do = 'join', who = '3', via = 2").advance(500).make("2", "leave");
    call.command(0, |peer, now, id| peer.cancel_tickets(now, id)).unwrap();
    call.advance(1_000).heal().becomes_call_of("0,1,3", 3_000);
    call.finish();
}

#[test]
fn a_census_counts_the_mean_heal_less_steady_talk() {
    let steps = [(3, "split"), (9, "heal"), (12, "split"), (18, "heal")].map(|(at, deed)| {
        let sides = if deed == "split" { "sides = ['0', '1-4']" } else { "" };
        format!("[[step]]\nat_s = {at}\ndo = '{deed}'\n{sides}\n")
    });
    let call = "duration_s = 21\npeers = 5\n[[call]]\nname = 'crew'\nmembers = '0-4'\n";
    let scenario = Scenario::parse(&(call.to_owned() + &steps.concat()), Some(1)).unwrap();
    let options = Options { census: true, computing: 1.0, ..Options::default() };
    let work = Sim::new(scenario, options).run().check().heal_work;
    assert_eq!((work["MLS commits made"], work["MLS Welcomes opened"]), (1, 1), "{work:?}");
    assert!(work["sent Own"].abs() < 200, "2,000 are sent in steady talk: {work:?}");
    for what in ["CPU, µs", "datagrams besides voice", "syncs", "work Verify"] {
        assert!(work[what] > 0, "{what}: {work:?}");
    }
}

#[test]
fn a_census_names_what_is_sealed_and_changes_nothing() {
    let plain = play(EVENTFUL, 1, None).check();
    let scenario = Scenario::parse(EVENTFUL, Some(1)).unwrap();
    let counted = Sim::new(scenario, Options { census: true, ..Options::default() }).run().check();
    assert!(plain.census.is_empty() && plain.traffic == counted.traffic);
    for kind in ["Own", "Knock", "Probe", "Bulletin", "Propose", "Welcome"] {
        assert!(counted.census.contains_key(kind), "no {kind} in {:?}", counted.census);
    }
    let sent: u64 = counted.traffic.iter().map(|it| it.packets).sum();
    let named: u64 = counted.census.values().map(|it| it.datagrams).sum();
    assert!(named.abs_diff(sent) * 20 < sent, "{named} of {sent}");
}

/// Its own side hears a returner before it has a seat. One of them may get a seat only in a later view.
#[test]
fn a_returner_talks_until_its_own_side_has_heard_it_from_its_new_seat() {
    let four_heals = "
        duration_s = 28
        peers = 24
        network = { delay_ms = 25, jitter_ms = 10, loss_percent = 1 }
        media = { frame_bytes = 80, talk = 'turns', talkers = 1, spurt_s = 4.7 }
        calls = [{ name = 'net', count = 1, size = 24, from = '0-23' }]
        step = [
            { at_s = 1, do = 'split', sides = ['0-5', '6-23'] },
            { at_s = 5, do = 'heal' },
            { at_s = 7, do = 'split', sides = ['6-11', '0-5,12-23'] },
            { at_s = 11, do = 'heal' },
            { at_s = 13, do = 'split', sides = ['12-17', '0-11,18-23'] },
            { at_s = 17, do = 'heal' },
            { at_s = 19, do = 'split', sides = ['18-23', '0-17'] },
            { at_s = 23, do = 'heal' },
            { at_s = 0, do = 'network', who = '0,6,12,18', loss_percent = 5, loss_burst = 6 },
        ]";
    let scenario = Scenario::parse(four_heals, Some(71)).unwrap();
    let report = Sim::new(scenario, Options { computing: 1.0, ..Options::default() }).run().check();
    let waits = &report.timed.on_air_ms;
    assert!(waits.count == 24 && waits.max < Some(2_500.0), "{waits:?}");
}
