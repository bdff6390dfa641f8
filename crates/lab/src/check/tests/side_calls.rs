//! Those who have no majority talk in a call with a new id, beside the one that is frozen for them.

use std::sync::Arc;

use muster_membership::{Charter, Content};
use muster_node::{Action, CallId, EpochSecret, Event, Trace, View, ViewNumber};

use super::promises::split;
use super::story::{CALL, Change, Story, change, ms};
use crate::check::sframe::Key;
use crate::record::{Deed, PeerIndex, next_sequence};
use crate::report::Promise;

const SECRET: [u8; 32] = [9; 32];
const SIDE: CallId = CallId([9; 16]);

/// Peer 0 seals a frame in a relative with these `members`, of whom the `keyed` have its secret.
fn talk_elsewhere(
    story: &mut Story,
    members: &[PeerIndex],
    barred: &[PeerIndex],
    keyed: &[PeerIndex],
) {
    let draft = story.draft(&Change { barred: barred.into(), ..change(3000, &[0], members) });
    let ancestors = vec![(CALL, story.last().number)];
    let charter = Arc::new(Charter { call: SIDE, ancestors, ..Charter::clone(&draft.charter) });
    let number = ViewNumber(1);
    let seats =
        draft.seats.iter().map(|seat| muster_node::Seat { since: number, ..(**seat).clone() });
    let seats = seats.map(Arc::new).collect();
    let view =
        Arc::new(View::unchecked(Content { charter, number, seats, ..Content::clone(&draft) }));
    story.act(3000, 0, Action::Trace(SIDE, Trace::Installed(view.clone(), None)));
    for &peer in keyed {
        let secret = EpochSecret(SECRET.into());
        story.act(3000, peer, Action::Trace(SIDE, Trace::Secret(view.clone(), secret)));
    }
    let sequence = next_sequence(&story.log.devices[0], ms(3100));
    let Action::Sealed(_, mut frame) = story.seal(0, &view, sequence, 0) else { unreachable!() };
    let key = Key::of_view(&SECRET, &view.hash(), 1);
    frame.sframe = key.seal(1, 0, &story.frame(0, sequence).payload);
    story.act(3120, 0, Action::Sealed(SIDE, frame));
}

/// Five expel peer 4. Peer 0 is cut off with it and with peer 1, and talks in a side call.
fn broken(members: &[PeerIndex], barred: &[PeerIndex], keyed: &[PeerIndex]) -> Vec<Promise> {
    let mut story = Story::new(5, 4000);
    story.expel(1400, 4, &[0, 1, 2]);
    story.commit(Change { barred: vec![4], ..change(1500, &[0, 1, 2], &[0, 1, 2, 3]) });
    story.deed(2000, split(&[0, 1, 4], &[2, 3]));

    talk_elsewhere(&mut story, members, barred, keyed);
    let report = story.check();
    [Promise::Secrecy, Promise::Minority].into_iter().filter(|it| report.broke(*it)).collect()
}

#[test]
fn one_that_keeps_every_bar_breaks_nothing() {
    assert_eq!(broken(&[0, 1], &[4], &[0, 1]), []);
}

#[test]
fn one_that_forgets_a_bar_breaks_minority_and_then_secrecy() {
    assert_eq!(broken(&[0, 1], &[], &[0, 1]), [Promise::Minority]);
    assert_eq!(broken(&[0, 4], &[], &[0, 4]), [Promise::Secrecy, Promise::Minority]);
}

#[test]
fn its_frames_are_tried_against_the_secrets_of_those_without_a_seat() {
    assert_eq!(broken(&[0, 1], &[4], &[0, 1, 2]), [Promise::Secrecy]);
}

#[test]
fn a_microphone_that_is_cut_off_reaches_the_barred_only_by_its_persons_act() {
    let leaks = |act: fn(&mut Story)| {
        let mut story = Story::new(5, 4000);
        story.press(1100, 0, CALL);
        story.deed(1200, split(&[0, 4], &[1, 2, 3]));
        story.expel(1400, 4, &[1, 2, 3]);
        story.commit(Change { barred: vec![4], ..change(1500, &[1, 2, 3], &[1, 2, 3]) });
        story.act(2990, 0, Action::Event(CALL, Event::Moved { successor: SIDE }));
        act(&mut story);
        talk_elsewhere(&mut story, &[0, 4], &[], &[0, 4]);
        story.check().violations.iter().any(|it| it.detail.contains("nobody had pressed"))
    };
    assert!(leaks(|_| ()));
    assert!(!leaks(|story| story.press(3050, 0, SIDE)));
    assert!(!leaks(|story| story.deed(2500, Deed::Leave(0, 0))));
    // Back in the old call, and heard there.
    assert!(leaks(|story| {
        story.deed(2000, Deed::Leave(0, 0));
        story.deed(2500, Deed::Join(0, 0));
    }));
}
