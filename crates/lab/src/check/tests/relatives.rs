//! Those who have no majority talk in a call with a new id.

use std::sync::Arc;

use muster_membership::{Charter, Content};
use muster_node::{Action, BranchId, Digest, EpochSecret, Event, Trace, View, ViewNumber};

use super::promises::split;
use super::story::{CALL, Change, Story, change, ms};
use crate::check::sframe::SframeKey;
use crate::record::{Deed, DiskState, PeerIndex, next_sequence};
use crate::report::Promise;

const SECRET: [u8; 32] = [9; 32];
pub const RELATIVE: BranchId = BranchId([9; 16]);

pub fn as_first(content: Content) -> Arc<View> {
    let number = ViewNumber(1);
    let seats =
        content.seats.iter().map(|seat| muster_node::Seat { since: number, ..(**seat).clone() });
    let seats = seats.map(Arc::new).collect();
    Arc::new(View::unchecked(Content { number, seats, ..content }))
}

/// The first of these `members` starts a relative with them at 3,000.
pub fn found_relative(story: &mut Story, members: &[PeerIndex], barred: &[PeerIndex]) -> Arc<View> {
    let draft =
        story.draft(&Change { barred: barred.into(), ..change(3000, &members[..1], members) });
    let ancestors = vec![(CALL, story.last().number.into())];
    let charter =
        Arc::new(Charter { branch_id: RELATIVE, ancestors, ..Charter::clone(&draft.charter) });
    let view = as_first(Content { charter, ..Content::clone(&draft) });
    story.act(3000, members[0], Action::Trace(RELATIVE, Trace::Installed(view.clone(), None)));
    view
}

/// Peer 0 seals a frame in a relative with these `members`, of whom the `keyed` have its secret.
fn talk_elsewhere(
    story: &mut Story,
    members: &[PeerIndex],
    barred: &[PeerIndex],
    keyed: &[PeerIndex],
) {
    members.iter().for_each(|&peer| story.regroup(2900, peer));
    let view = found_relative(story, members, barred);
    for &peer in keyed {
        let secret = EpochSecret(SECRET.into());
        story.act(3000, peer, Action::Trace(RELATIVE, Trace::Secret(view.clone(), secret)));
    }
    say(story, &view, 1, &Vec::from_iter(0..members.len() as u16));
}

/// Peer 0 seals a frame under a `view` of the relative, for the seats `to`.
fn say(story: &mut Story, view: &View, key_id: u64, to: &[u16]) {
    let sequence = next_sequence(&story.log.devices[0], ms(3100));
    let Action::Sealed(_, mut frame) = story.seal(0, view, sequence, 0) else { unreachable!() };
    let key = SframeKey::of_view(&SECRET, &view.hash(), key_id);
    frame.sframe = key.seal(key_id, 0, &story.frame(0, sequence).payload);
    frame.to = to.into();
    story.act(3120, 0, Action::Sealed(RELATIVE, frame));
}

/// Five expel peer 4. Peer 0 is cut off with it and with peer 1, and talks in a relative.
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
        story.act(2990, 0, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
        act(&mut story);
        talk_elsewhere(&mut story, &[0, 4], &[], &[0, 4]);
        story.check().violations.iter().any(|it| it.detail.contains("nobody had pressed"))
    };
    assert!(leaks(|_| ()));
    assert!(!leaks(|story| story.press(3050, 0, RELATIVE)));
    assert!(!leaks(|story| story.deed(2500, Deed::Leave(0, 0))));
    // Back in the old call, and heard there.
    assert!(leaks(|story| {
        story.deed(2000, Deed::Leave(0, 0));
        story.deed(2500, Deed::Join(0, 0));
    }));
}

#[test]
fn a_microphone_that_is_cut_off_may_follow_only_a_vote_that_it_has_seen() {
    let leaks = |to: Option<BranchId>, untold: &[PeerIndex]| {
        let mut story = Story::new(5, 4000);
        story.head(900, to, untold);
        story.press(1100, 0, CALL);
        story.deed(1200, split(&[0, 4], &[1, 2, 3]));
        story.expel(1400, 4, &[1, 2, 3]);
        story.commit(Change { barred: vec![4], ..change(1500, &[1, 2, 3], &[1, 2, 3]) });
        story.act(2990, 0, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
        talk_elsewhere(&mut story, &[0, 4], &[], &[0, 4]);
        story.check().violations.iter().any(|it| it.detail.contains("nobody had pressed"))
    };
    assert!(!leaks(Some(RELATIVE), &[]));
    assert!(leaks(None, &[]) && leaks(Some(RELATIVE), &[0]));
    assert!(leaks(Some(BranchId([8; 16])), &[]), "the quorum chose another call");
}

#[test]
fn a_view_that_seats_the_barred_may_name_only_a_drawn_key_that_is_kept_from_them() {
    let leaks = |draw: u64, to: &[u16], keyed: &[PeerIndex]| {
        let mut story = Story::new(5, 4000);
        let old = story.last();
        story.expel(1400, 4, &[0, 1, 2]);
        story.commit(Change { barred: vec![4], ..change(1500, &[0, 1, 2], &[0, 1, 2, 3]) });
        // Peer 0 knows of the bar by the time that it first has this view of a relative.
        let ancestors = vec![(CALL, old.number.into())];
        let charter =
            Arc::new(Charter { branch_id: RELATIVE, ancestors, ..Charter::clone(&old.charter) });
        let view = as_first(Content { charter, ..Content::clone(&old) });
        for &peer in keyed {
            story.act(3000, peer, Action::Trace(RELATIVE, Trace::Installed(view.clone(), None)));
            let key = Trace::SpeakerSecret(view.number, view.hash(), EpochSecret(SECRET.into()));
            story.act(3000, peer, Action::Trace(RELATIVE, key));
        }
        say(&mut story, &view, draw << 40 | 1, to);
        story.check().violations.iter().any(|it| it.detail.contains("knew to be barred"))
    };
    assert!(!leaks(1, &[1], &[0, 1]));
    assert!(leaks(0, &[1], &[0, 1]), "the view's own key");
    assert!(leaks(1, &[1, 4], &[0, 1]), "meant for the barred");
    assert!(leaks(1, &[1], &[0, 1, 4]), "handed to the barred");
}

#[test]
fn a_key_that_was_shared_with_the_barred_is_given_up_as_soon_as_the_bar_is_known() {
    let leaks = |barred_at: u64| {
        let mut story = Story::new(5, 4000);
        let old = story.last();
        let ancestors = vec![(CALL, old.number.into())];
        let charter =
            Arc::new(Charter { branch_id: RELATIVE, ancestors, ..Charter::clone(&old.charter) });
        let view = as_first(Content { charter, ..Content::clone(&old) });
        story.act(1200, 0, Action::Trace(RELATIVE, Trace::Installed(view.clone(), None)));
        story.expel(1400, 4, &[0, 1, 2]);
        story.commit(Change { barred: vec![4], ..change(barred_at, &[0, 1, 2], &[0, 1, 2, 3]) });
        say(&mut story, &view, 1, &[1]);
        story.check().violations.iter().any(|it| it.detail.contains("knew to be barred"))
    };
    assert!(leaks(3000) && !leaks(3200));
}

/// Peer 0 talks in a successor of the `closed` view, which seats a signer and then a follower.
fn leaks_in_a_successor(
    mut story: Story,
    step: u8,
    closed: u32,
    [signer, follower]: [PeerIndex; 2],
) -> bool {
    story.act(2990, 0, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
    let draft = story.draft(&change(3000, &[signer], &[signer, follower]));
    let ancestors = vec![(CALL, ViewNumber(closed).into())];
    let charter =
        Arc::new(Charter { branch_id: RELATIVE, ancestors, ..Charter::clone(&draft.charter) });
    let (step, seats) = (Digest([step; 32]), draft.seats[..1].to_vec());
    let first = as_first(Content { charter, step, seats, ..Content::clone(&draft) });
    let number = ViewNumber(2);
    let own = Arc::new(muster_node::Seat { since: number, ..(*draft.seats[1]).clone() });
    let seats = vec![first.seats[0].clone(), own];
    let second = Arc::new(View::unchecked(Content { number, seats, ..Content::clone(&first) }));
    story.act(2900, signer, Action::Trace(RELATIVE, Trace::Installed(first, None)));
    story.act(3000, 0, Action::Trace(RELATIVE, Trace::Installed(second.clone(), None)));
    say(&mut story, &second, 1, &[0]);
    story.check().violations.iter().any(|it| it.detail.contains("nobody had pressed"))
}

#[test]
fn a_signer_may_talk_to_a_newcomer_whose_bar_every_disk_has_lost() {
    let leaks = |untold: &[PeerIndex], seats: [PeerIndex; 2]| {
        let mut story = Story::new(5, 4000);
        let (old, bar) = (story.last(), change(1500, &[0, 1, 2], &[0, 1, 2, 3]));
        story.expel(1400, 4, &[0, 1, 2]);
        story.commit(Change { barred: vec![4], untold: untold.into(), ..bar });
        story.deed(1600, split(&[0, 4], &[1, 2, 3]));
        story.deed(1600, Deed::Restart(0, DiskState::Old));
        story.install(1700, 0, &old, None);
        story.press(1800, 0, CALL);
        leaks_in_a_successor(story, 1, 1, seats)
    };
    assert!(!leaks(&[1, 2, 3], [0, 4]));
    assert!(leaks(&[2, 3], [0, 4]), "peer 1 knows of the bar");
    assert!(leaks(&[1, 2, 3], [4, 0]), "no vote of its own call gave it that listener");
}

#[test]
fn a_bar_whose_holder_comes_only_after_that_newcomer_is_no_fault_of_the_signer() {
    let leaks = |comes_at: u64| {
        let mut story = Story::new(5, 4000);
        let (old, bar) = (story.last(), change(1500, &[0, 1, 2], &[0, 1, 2, 3]));
        story.expel(1400, 4, &[0, 1, 2]);
        story.commit(Change { barred: vec![4], untold: vec![1, 2, 3], ..bar });
        story.deed(1570, Deed::Join(5, 0));
        story.install(1580, 5, &story.last(), None);
        story.deed(1600, split(&[0, 4], &[1, 2, 3]));
        story.deed(1600, Deed::Restart(0, DiskState::Old));
        story.install(1700, 0, &old, None);
        story.press(1800, 0, CALL);
        let entry = change(comes_at, &[1, 2, 3], &[0, 1, 2, 3, 5]);
        story.commit(Change { untold: vec![0, 1, 2, 3], ..entry });
        leaks_in_a_successor(story, 1, 1, [0, 4])
    };
    assert!(leaks(2000), "peer 5 could have told the call");
    assert!(!leaks(3500));
}

#[test]
fn nor_is_one_whose_holder_was_dropped_before_it_was_voted() {
    let leaks = |seats: &[PeerIndex], dropped: &[PeerIndex]| {
        let mut story = Story::new(5, 4000);
        let (old, before) = (story.last(), [seats, &[4]].concat());
        story.commit(Change { dropped: dropped.into(), ..change(1200, &[0, 2, 3], &before) });
        story.expel(1400, 4, &[0, 2, 3]);
        let bar = change(1500, &[0, 2, 3], seats);
        story.commit(Change { barred: vec![4], untold: vec![2, 3], ..bar });
        story.install(1580, 1, &story.last(), None);
        story.deed(1600, split(&[0, 4], &[1, 2, 3]));
        story.deed(1600, Deed::Restart(0, DiskState::Old));
        story.install(1700, 0, &old, None);
        story.press(1800, 0, CALL);
        leaks_in_a_successor(story, 1, 1, [0, 4])
    };
    assert!(leaks(&[0, 1, 2, 3], &[]), "peer 1 could have told the call");
    assert!(!leaks(&[0, 2, 3], &[1]));
}

#[test]
fn a_recovery_leads_a_microphone_only_to_the_members_of_the_view_that_it_closed() {
    let leaks = |step: u8, closed: u32| {
        let mut story = Story::new(4, 4000);
        story.press(1050, 0, CALL);
        story.deed(1100, Deed::Join(4, 0));
        story.commit(change(1100, &[0, 1, 2], &[0, 1, 2, 3, 4]));
        story.deed(1200, split(&[0, 4], &[1, 2, 3]));
        story.commit(Change { dropped: vec![0, 4], ..change(1300, &[1, 2, 3], &[1, 2, 3]) });
        story.expel(1400, 4, &[1, 2, 3]);
        story.commit(Change { barred: vec![4], ..change(1500, &[1, 2, 3], &[1, 2, 3]) });
        leaks_in_a_successor(story, step, closed, [4, 0])
    };
    assert!(!leaks(1, 3));
    assert!(leaks(0, 3), "a regroup");
    assert!(leaks(1, 2), "the barred had no seat in that view");
    assert!(leaks(1, 4), "that view had dropped the barred");
}

#[test]
fn those_on_a_channel_who_have_no_quorum_must_get_to_talk_all_the_same() {
    let waits = |end: u64| {
        let mut story = Story::new(4, end);
        story.log.calls[0].channel = true;
        story.deed(2000, split(&[0, 1], &[2, 3]));
        story.deed(2500, Deed::Kill(1));
        story.restart(2600, 1);
        let violations = story.check().violations;
        violations
            .iter()
            .any(|it| it.promise == Promise::Progress && it.detail.contains("to regroup"))
    };
    assert!(!waits(11_000));
    assert!(waits(14_000));
}

#[test]
fn a_split_in_one_relative_does_not_excuse_a_bridged_pair_in_another() {
    let mut story = Story::new(3, 14_000);
    let draft = story.draft(&change(1500, &[3], &[3, 4]));
    let ancestors = vec![(CALL, story.last().number.into())];
    let charter =
        Arc::new(Charter { branch_id: RELATIVE, ancestors, ..Charter::clone(&draft.charter) });
    let relative = as_first(Content { charter, ..Content::clone(&draft) });
    for peer in [3, 4] {
        story.deed(1400, Deed::Join(peer, 0));
        story.act(1500, peer, Action::Trace(RELATIVE, Trace::Installed(relative.clone(), None)));
    }
    // Peer 2 is on no side, and could relay between 0 and 1. Nobody could between 3 and 4.
    story.deed(2000, split(&[0, 3], &[1, 4]));
    let violations = story.check().violations;
    let is_deaf =
        |detail: &str| detail.starts_with("peer 1 missed") && detail.contains("of peer 0");
    assert!(violations.iter().any(|it| it.promise == Promise::Progress && is_deaf(&it.detail)));
}

/// Peer 0 restarts beside a relative of peer 4 alone, and reaches nobody else.
#[test]
fn nobody_is_owed_a_seat_in_a_call_of_the_barred_alone() {
    let is_owed = |is_barred: bool| {
        let (mut story, gone) = (Story::new(5, 15_000), change(1500, &[0, 1, 2], &[0, 1, 2, 3]));
        if is_barred {
            story.expel(1400, 4, &[0, 1, 2]);
            story.commit(Change { barred: vec![4], ..gone });
        } else {
            story.commit(Change { dropped: vec![4], ..gone });
        }
        story.deed(2000, split(&[0, 4], &[1, 2, 3]));
        story.restart(2600, 0);
        story.regroup(2900, 4);
        found_relative(&mut story, &[4], &[]);
        story.check().violations.iter().any(|it| it.detail.starts_with("peer 0's restart"))
    };
    assert!(is_owed(false) && !is_owed(true));
}

/// Peer 4 is cut off and regroups alone. The rest drop it, and peer 3 takes three seconds over that view.
#[test]
fn a_relative_on_its_side_of_a_split_gives_nobody_a_way_to_the_new_key() {
    let is_late = |sides: Deed| {
        let mut story = Story::new(5, 7000);
        story.deed(2900, sides);
        story.regroup(2900, 4);
        found_relative(&mut story, &[4], &[]);
        let drop = change(3100, &[0, 1, 2], &[0, 1, 2, 3]);
        let proof = story.commit(Change { dropped: vec![4], untold: vec![3], ..drop });
        story.deed(6000, Deed::Heal);
        story.install(6100, 3, &story.last(), Some(proof));
        story.check().violations.iter().any(|it| it.detail.contains("peer 3 did not change"))
    };
    assert_eq!(
        [split(&[0, 1, 2, 3], &[4]), split(&[0, 1, 2], &[3, 4])].map(is_late),
        [true, false]
    );
}
