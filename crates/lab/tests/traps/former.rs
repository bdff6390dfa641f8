//! Former members, and the calls that have yet to learn that they are.

use muster_lab::report::Promise;
use muster_lab::sim::Incident;
use muster_node::Trace;

use crate::{bars, call_by_hand, move_to_expel, took_path};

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
fn a_closing_gives_no_seat_to_somebody_whom_its_founder_knows_to_be_barred() {
    let mut call = call_by_hand(5);
    call.split(&["0-2", "3", "4"]).advance(3_000);
    move_to_expel(&mut call, 0, 4);
    call.vote("1", true).within(500, |call| bars(call, 2, 4));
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
    call.drop_nothing().within(5_000, |call| call.calls(5).is_empty());
    let barred = call.advance(500).device(6);
    assert!(call.has_on_disk(5, &barred.0));
}
