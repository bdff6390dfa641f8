//! An alert or a roll call that takes the place of another, which it cannot name or follow.

use muster_lab::sim::Incident;
use muster_node::{Body, Held, NoteId, Peer};

use super::{alerts, held, write};

fn standing(call: &mut Incident, peer: usize) -> Vec<NoteId> {
    held(call, peer, |it| it.stands().then(|| it.note.id()))
}

/// Only person 4 has the first of person 3's two.
fn raised_again_on_an_empty_disk(what: &str) -> Incident {
    let mut call = Incident::with_members(7);
    call.split(&["0-2,5-6", "3-4"]).make("3", what).advance(1_000).restart("3", "empty");
    call.split(&["0-3,5-6", "4"]).becomes_call_of("0-3,5-6", 9_000).make("3", what).advance(1_500);
    call
}

#[test]
fn what_is_raised_on_an_empty_disk_takes_the_place_of_what_that_has_lost() {
    for what in ["alert", "roll_call"] {
        let mut call = raised_again_on_an_empty_disk(what);
        let later = standing(&mut call, 3);
        call.heal();
        for _ in 0..150 {
            assert!(alerts(call.advance(100), 4) > 0, "it has passed for a cancel");
        }
        (0..7).for_each(|it| assert_eq!(standing(&mut call, it), later, "{what} at {it}"));
        call.finish();
    }
}

#[test]
fn an_old_disks_alert_does_not_take_the_place_of_a_later_one() {
    let mut call = Incident::with_members(5);
    call.make("3", "alert").advance(1_000).make("3", "snapshot").restart("3", "empty");
    call.becomes_call_of("0-4", 9_000).make("3", "alert").advance(1_000);
    let later = *standing(&mut call, 3).last().unwrap();
    call.restart("3", "old").advance(15_000);
    // Nothing tells the session which is the later, so it raises one that names both.
    let carries_on = |it: &Held| it.note.id() == later || it.note.ends.contains(&later);
    for peer in 0..5 {
        let standing = held(&mut call, peer, |it| it.stands().then(|| carries_on(it)));
        assert_eq!(standing, [true], "at {peer}");
    }
    call.finish();
}

#[test]
fn a_roll_call_that_waits_for_a_press_does_not_end_the_one_before_it() {
    let mut call = Incident::by_hand(4);
    let ticket = call.start(0, false);
    call.join("1-3", &ticket).becomes_call_of("0-3", 3_000);
    write(&mut call, 3, Body::RollCall);
    call.advance(1_000).split(&["0", "1-2", "3"]).advance(4_000);
    [1, 2, 3].into_iter().for_each(|it| _ = call.advance(1_000).command(it, Peer::regroup));
    write(call.advance(1_000), 3, Body::RollCall);
    call.advance(500).command(3, Peer::leave).unwrap();
    call.advance(3_000).split(&["0", "1-3"]).join("3", &ticket);
    call.within(20_000, |call| call.members(1) == [1, 2, 3]);
    assert!(!call.advance(9_000).command(3, |peer, _, id| peer.has_consent(id)), "no scene");
    assert_eq!([1, 2].map(|it| alerts(&mut call, it)), [1; 2], "it has passed for ended");
    let later = standing(&mut call, 3);
    call.press("3").within(2_000, |call| [1, 2].iter().all(|it| standing(call, *it) == later));
}
