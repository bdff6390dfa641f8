//! Former members, and the calls that have yet to learn that they are.

use muster_lab::report::Promise;
use muster_lab::sim::Incident;
use muster_node::{Event, Peer, Refusal, Trace};

use crate::{bars, call_by_hand, churn_views, move_to_expel, took_path};

/// Traffic is taped only where a step will steal. Its replays show the victims where to knock.
const TAPED: &str = "step = [{ at_s = 1e6, do = 'steal', who = 0 }]";

/// The successor still lists peer 2, and its people have long since closed their copy of the original.
#[test]
fn a_thief_cannot_pose_as_the_original_to_a_successor() {
    let mut call = Incident::with_settings(7, TAPED);
    call.make("2", "snapshot").split(&["0-4", "5,6"]).advance(3_000);
    call.make("2", "expel").within(2_000, |call| bars(call, 0, 2));
    call.make("5", "regroup").becomes_call_of("5,6", 3_000);
    call.advance(20_000).make("2", "steal").advance(20_000);
    call.heal().becomes_call_of("0,1,3-6", 20_000);
    call.finish();
}

/// Peer 0 has lost its disk, and so has a view of the closed call but no record.
#[test]
fn a_thief_cannot_revive_a_call_that_has_just_closed() {
    let mut call = Incident::with_settings(4, TAPED);
    call.make("0-3", "snapshot").make("3", "expel").within(2_000, |call| bars(call, 0, 3));
    call.advance(500).restart("1-3", "old").restart("0", "empty");
    call.within(10_000, |call| took_path(call, "closing"));
    call.make("3", "steal").advance(25_000);
    let mut violations = call.report().violations;
    violations.retain(|it| it.promise == Promise::OneView);
    assert!(violations.is_empty(), "{violations:?}");
}

/// A call of two cannot expel, so its founder would otherwise be silent there for good.
#[test]
fn a_recovery_gives_no_seat_to_somebody_whom_its_founder_knows_to_be_barred() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3", "4"]).advance(3_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1,2", true).within(500, |call| bars(call, 2, 4));
    call.command(3, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.advance(500).make("0,1", "kill").command(2, |peer, now, id| peer.leave(now, id)).unwrap();
    let ticket = call.advance(1_000).heal().invite(3);
    for peer in [2, 4] {
        call.join(&peer.to_string(), &ticket).within(3_000, |call| call.hears(peer, 3));
    }
    call.command(3, |peer, now, id| peer.leave(now, id)).unwrap();
    call.within(2_000, |call| call.members(4) == [2, 4]);
    call.advance(500).take_traces();
    let mut traces = call.restart("2,4", "intact").advance(3_000).take_traces().into_iter();
    let first = traces.find_map(|(_, trace)| match trace {
        Trace::Installed(view, _) if view.number.0 == 1 => Some(view),
        _ => None,
    });
    assert_eq!(first.unwrap().seats.len(), 1);
}

/// It learns of the bar and of its own leave at once.
#[test]
fn a_bar_is_kept_though_it_comes_with_the_view_that_ends_the_call() {
    let mut call = call_by_hand(7);
    move_to_expel(&mut call, 0, 6);
    call.drop_datagrams(|_, to, _| to == 5);
    call.vote("1-3", true).within(500, |call| bars(call, 0, 6));
    call.command(5, |peer, now, id| peer.leave(now, id)).unwrap();
    call.within(500, |call| call.members(0) == [0, 1, 2, 3, 4]);
    call.drop_nothing().within(5_000, |call| call.branch_ids(5).is_empty());
    let barred = call.advance(500).device(6);
    assert!(call.has_on_disk(5, &barred.0));
}

/// The regrouper tries the frozen call again on the thief's word. While it still has that call, it must not
/// answer there for the successor's ticket. Later it knows nothing of it, and must not wait for the thief.
#[test]
fn a_thief_who_answers_for_a_frozen_call_keeps_nobody_from_its_successor() {
    for later in [100, 20_000] {
        let mut call = Incident::with_settings(5, TAPED);
        call.make("4", "snapshot").make("4", "kill").advance(4_000);
        call.make("1-3", "kill").advance(3_000).make("0", "regroup").advance(later);
        call.make("4", "steal").take_traces();
        let tries = |call: &mut Incident| {
            call.take_traces().iter().any(|it| matches!(it, (0, Trace::Scouts(_))))
        };
        call.within(3_000, tries);
        call.restart("1", "empty").take_events();
        call.becomes_call_of("0,1", 500);
        assert!(!call.take_events().iter().any(|it| matches!(it, (1, Event::Moved { .. }))));
    }
}

/// A seat in a relative is no way past a cancel, since anybody with an old record can make one.
#[test]
fn a_former_member_who_regroups_beside_a_call_that_has_cancelled_needs_one_new_ticket() {
    let mut call = call_by_hand(3);
    call.make("2", "snapshot").command(2, Peer::leave).unwrap();
    churn_views(call.advance(1_000), 0, 1);
    call.split(&["0,1", "2"]).restart("2", "old").advance(3_000).command(2, Peer::regroup).unwrap();
    let events = call.heal().advance(30_000).take_events();
    assert!(events.iter().any(|it| matches!(it, (2, Event::Refused(Refusal::Apart)))));
    assert!(call.is_call_of("0,1") && call.are_apart("0,1", "2"));
    let ticket = call.invite(0);
    call.join("2", &ticket).becomes_call_of("0-2", 3_000);
}

/// A charter lists the original and the last three calls. Only the view at which we parted from an
/// earlier one tells its members from a thief, so each successor takes that on, and keeps it.
#[test]
fn the_parting_from_an_ancestor_that_fell_off_the_charter_outlasts_restarts() {
    let mut call = call_by_hand(2);
    call.make("1", "kill");
    let mut partings = Vec::new();
    for _ in 0..7 {
        call.advance(4_000).command(0, Peer::regroup).unwrap();
        call.advance(500).restart("1", "intact").advance(4_000);
        _ = call.command(1, Peer::regroup);
        call.becomes_call_of("0,1", 5_000);
        let view = call.advance(4_000).status(0).unwrap().view.unwrap();
        assert!(view.charter.ancestors.len() <= 4);
        partings.push(view.charter.ancestors[0].1);
        call.make("1", "kill").restart("0", "intact");
    }
    call.advance(1_000);
    for (at, parting) in partings.iter().enumerate() {
        assert!(
            call.has_on_disk(0, &postcard::to_stdvec(parting).unwrap()),
            "parting {at} is lost"
        );
    }
}

#[test]
fn a_thief_who_answers_for_a_closed_call_takes_nobody_s_regroup_away() {
    let mut call = Incident::with_settings(3, TAPED);
    call.make("2", "snapshot").make("2", "leave").advance(1_000);
    call.restart("1", "intact").advance(20_000).make("2", "steal").advance(1_000);
    let (frozen, ticket) = (call.branch_ids(0), call.invite(0));
    call.make("1", "kill").advance(200).command(0, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(3_000).join("0", &ticket).take_events();
    let events = call.advance(850).take_events();
    assert!(!events.iter().any(|it| matches!(it, (0, Event::Moved { .. }))));
    assert_eq!(call.branch_ids(0), frozen);
}

/// Peer 2 has been in a regroup, has hung up, and is now cut off in the original, which still lists peer 3.
#[test]
fn a_thief_cannot_offer_a_branch_that_its_follower_has_hung_up() {
    for restarts in [false, true] {
        let mut call = Incident::with_settings(7, TAPED);
        call.split(&["0,1,5,6", "2-4"]).advance(4_000).make("2", "regroup");
        call.becomes_call_of("2-4", 3_000).advance(4_000).make("3", "snapshot");
        let left = call.expose_to_thieves(2).status(2).unwrap().branch_id;
        call.make("3", "kill").advance(4_000).make("2", "leave").advance(4_000).make("4", "kill");
        restarts.then(|| call.restart("2", "intact"));
        call.heal().make("2", "join").becomes_call_of("0-2,5,6", 5_000).make("3", "steal");
        call.advance(2_000).split(&["0,1,5,6", "2"]).take_traces();
        let events = call.advance(10_000).take_events();
        let offer =
            |it: &_| matches!(it, (2, Event::RegroupOffered { successor }) if *successor == left);
        assert!(events.iter().any(offer), "no scene");
        let mut violations = call.report().violations;
        violations.retain(|it| it.promise == Promise::OneView);
        assert!(violations.is_empty(), "{violations:?}");
    }
}
