//! New seats on the small side of a split.

use std::sync::Arc;

use muster_membership::{Charter, Content};
use muster_node::{
    Action, CallId, Digest, Ending, EpochSecret, Event, Incarnation, Phase, Trace, View, ViewNumber,
};

use super::promises::{assert_breaks, split};
use super::relatives::{RELATIVE, as_first, found_relative};
use super::story::{CALL, Change, Story, change};
use crate::record::{Deed, PeerIndex};
use crate::report::Promise;

/// Peers 0 and 1 are cut off from three others, and get the key of a relative. Some `act` first.
fn seated_elsewhere(act: &[PeerIndex]) -> Story {
    let mut story = Story::new(5, 4000);
    story.deed(2000, split(&[0, 1], &[2, 3, 4]));
    act.iter().for_each(|&peer| story.regroup(2900, peer));
    let view = found_relative(&mut story, &[0, 1], &[]);
    for peer in [0, 1] {
        let key = Trace::Secret(view.clone(), EpochSecret([9; 32].into()));
        story.act(3000, peer, Action::Trace(RELATIVE, key));
    }
    story
}

#[test]
fn each_member_of_a_minority_needs_an_act_of_its_own_for_a_seat_in_another_call() {
    assert!(!seated_elsewhere(&[0, 1]).check().broke(Promise::Minority));
    assert_breaks(seated_elsewhere(&[0]), Promise::Minority, "peer 1 was seated");
    assert_breaks(seated_elsewhere(&[1]), Promise::Minority, "peer 0 was seated");
}

#[test]
fn an_ordinary_press_moves_nobody_who_can_talk() {
    let mut story = seated_elsewhere(&[0]);
    story.act(2800, 1, Action::Event(CALL, Event::RegroupOffered { successor: RELATIVE }));
    story.press(2900, 1, RELATIVE);
    assert_breaks(story, Promise::Minority, "peer 1 was seated");
}

#[test]
fn a_newcomer_may_open_no_call_unasked_beside_a_frozen_one() {
    let opened = |sides: [&[PeerIndex]; 2]| {
        let mut story = Story::new(5, 4000);
        story.deed(500, split(sides[0], sides[1]));
        story.deed(500, Deed::Join(5, 0));
        let view = found_relative(&mut story, &[5], &[]);
        story.act(
            3000,
            5,
            Action::Trace(RELATIVE, Trace::Secret(view, EpochSecret([9; 32].into()))),
        );
        story
    };
    assert!(!opened([&[5], &[0, 1, 2, 3, 4]]).check().broke(Promise::Minority));
    assert_breaks(opened([&[0, 1, 5], &[2, 3, 4]]), Promise::Minority, "opened unasked beside");
}

#[test]
fn an_act_that_led_to_one_call_opens_no_other_after_a_hang_up() {
    let mut story = Story::new(5, 4000);
    story.deed(500, split(&[0, 1, 5], &[2, 3, 4]));
    story.deed(500, Deed::Join(5, 0));
    story.regroup(600, 5);
    for (at, phase) in [(700, Phase::Live), (800, Phase::Leaving)] {
        story.act(at, 5, Action::Event(CALL, Event::Phase(phase)));
    }
    let view = found_relative(&mut story, &[5], &[]);
    let key = Trace::Secret(view, EpochSecret([9; 32].into()));
    story.act(3000, 5, Action::Trace(RELATIVE, key));
    assert_breaks(story, Promise::Minority, "opened unasked beside");
}

fn phase(story: &mut Story, at: u64, peer: PeerIndex, phase: Phase) {
    story.act(at, peer, Action::Event(CALL, Event::Phase(phase)));
}

/// Peer 0 regroups alone, and its second view seats `who`, who had first seen that call at `asked`.
fn seated_later(mut story: Story, who: PeerIndex, asked: u64) -> Story {
    story.deed(2000, split(&[0, 1, 5], &[2, 3, 4]));
    seat_in_relative(story, who, asked)
}

fn seat_in_relative(mut story: Story, who: PeerIndex, asked: u64) -> Story {
    story.regroup(2900, 0);
    let first = found_relative(&mut story, &[0], &[]);
    let (number, device) = (ViewNumber(2), story.log.devices[who]);
    let seat = story.draft(&change(3500, &[0], &[who])).seat(&device).unwrap().clone();
    let seat = Arc::new(muster_node::Seat { since: number, ..(*seat).clone() });
    story.act(asked, who, Action::Event(CALL, Event::RegroupOffered { successor: RELATIVE }));
    story.act(asked, who, Action::Trace(RELATIVE, Trace::Incarnation(seat.incarnation)));
    let seats = first.seats.iter().cloned().chain([seat]).collect();
    let content = Content { number, seats, previous: first.hash(), ..Content::clone(&first) };
    let view = Arc::new(View::unchecked(content));
    story.act(3500, 0, Action::Trace(RELATIVE, Trace::Chosen(view.clone())));
    let key = Trace::Secret(view, EpochSecret([8; 32].into()));
    story.act(3500, who, Action::Trace(RELATIVE, key));
    story
}

fn is_unasked(story: Story, peer: PeerIndex) -> bool {
    let words = format!("peer {peer} was seated");
    story.check().violations.iter().any(|it| it.detail.contains(&words))
}

#[test]
fn a_request_is_free_only_if_it_was_made_before_the_device_held_another_call() {
    let asked = |at| is_unasked(seated_later(Story::new(5, 4000), 1, at), 1);
    assert!(asked(3100) && !asked(160));
}

#[test]
fn a_call_that_is_entered_and_ended_at_once_is_held_unless_its_person_had_hung_up() {
    let led_on = |has_hung_up: bool, ends_at| {
        let mut story = Story::new(5, 4000);
        story.deed(1000, Deed::Join(5, 0));
        story.commit(Change { untold: vec![5], ..change(1100, &[0, 1, 2], &[0, 1, 2, 3, 4, 5]) });
        if has_hung_up {
            phase(&mut story, 1200, 5, Phase::Live);
            phase(&mut story, 1500, 5, Phase::Leaving);
        }
        phase(&mut story, 3050, 5, Phase::Live);
        story.act(ends_at, 5, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
        story.act(ends_at, 5, Action::Event(CALL, Event::Ended(Ending::Moved)));
        is_unasked(seated_later(story, 5, 3100), 5)
    };
    assert_eq!([led_on(true, 3050), led_on(true, 3051), led_on(false, 3050)], [false, true, true]);
}

#[test]
fn a_move_that_was_seconded_with_no_quorum_is_no_consent() {
    let seconded = |at| {
        let mut story = Story::new(5, 4000);
        story.trace(at, 1, Trace::Seconded(RELATIVE));
        is_unasked(seated_later(story, 1, 3100), 1)
    };
    assert!(seconded(3050) && !seconded(1900));
}

#[test]
fn a_device_that_is_barred_later_owed_an_act_before() {
    let mut story = seated_elsewhere(&[0]);
    story.expel(3200, 1, &[2, 3, 4]);
    story.commit(Change { barred: vec![1], ..change(3300, &[2, 3, 4], &[2, 3, 4]) });
    assert!(is_unasked(story, 1));
}

#[test]
fn a_member_that_is_cut_off_may_go_where_its_calls_quorum_has_just_chosen_to() {
    let follows = |other: PeerIndex, chosen: CallId, seconds: bool| {
        let mut story = Story::new(5, 4000);
        story.trace(2800, other, Trace::Seconded(chosen));
        if seconds {
            story.trace(3050, 1, Trace::Seconded(RELATIVE));
        }
        !is_unasked(seated_later(story, 1, 3100), 1)
    };
    assert!(follows(2, RELATIVE, true));
    assert!(!follows(0, RELATIVE, true), "peer 0 has no quorum either");
    assert!(!follows(2, CallId([8; 16]), true) && !follows(2, RELATIVE, false));
}

#[test]
fn a_full_disk_may_second_a_move_but_makes_no_minority_a_quorum() {
    let moves = |full: &[PeerIndex], parted: bool| {
        let mut story = Story::new(5, 4000);
        for &peer in full {
            story.deed(1500, Deed::Disk { peer, sync_ms: 0.0, full: true });
        }
        story.trace(3050, 1, Trace::Seconded(RELATIVE));
        let mut story = seated_later(story, 1, 3100);
        if !parted {
            story.deed(2100, Deed::Heal);
        }
        !is_unasked(story, 1)
    };
    assert!(moves(&[2, 3, 4], false));
    assert!(!moves(&[2, 3, 4], true) && !moves(&[0], true));
}

#[test]
fn a_restarted_member_between_two_sides_may_gather_its_seconds_from_both() {
    let moves = |sides: [&[PeerIndex]; 2], seconded: bool| {
        let mut story = Story::new(3, 4000);
        story.deed(2000, split(sides[0], sides[1]));
        story.restart(2100, 1);
        if seconded {
            story.trace(2800, 1, Trace::Seconded(RELATIVE));
        }
        !is_unasked(seat_in_relative(story, 1, 3100), 1)
    };
    assert!(moves([&[0], &[2]], true));
    assert!(!moves([&[0], &[2]], false) && !moves([&[0, 1], &[2]], true));
}

#[test]
fn the_members_of_a_closings_successor_may_agree_to_a_move_before_they_are_live() {
    const CLOSED_TO: CallId = CallId([8; 16]);
    let moves = |step: u8, members: &[PeerIndex]| {
        let mut story = Story::new(5, 4000);
        let draft = story.draft(&change(2500, &[1], members));
        let ancestors = vec![(CALL, story.last().number.into())];
        let charter =
            Arc::new(Charter { call: CLOSED_TO, ancestors, ..Charter::clone(&draft.charter) });
        let first =
            as_first(Content { charter, step: Digest([step; 32]), ..Content::clone(&draft) });
        story.act(2500, 1, Action::Event(CALL, Event::Moved { successor: CLOSED_TO }));
        story.act(2500, 1, Action::Trace(CLOSED_TO, Trace::Installed(first, None)));
        story.act(3050, 1, Action::Trace(CLOSED_TO, Trace::Seconded(RELATIVE)));
        !is_unasked(seated_later(story, 1, 3100), 1)
    };
    assert!(moves(1, &[1]));
    assert!(!moves(0, &[1]), "no closing led there");
    assert!(!moves(1, &[1, 2, 3]), "the successor has no quorum");
}

#[test]
fn a_regroup_that_was_chosen_just_before_a_first_seat_covers_only_the_call_that_it_follows() {
    let follows = |chosen: CallId, hangs_up: bool| {
        let mut story = Story::new(5, 4000);
        story.deed(1000, Deed::Join(5, 0));
        story.commit(Change { untold: vec![5], ..change(1100, &[0, 1, 2], &[0, 1, 2, 3, 4, 5]) });
        story.act(3010, 5, Action::Event(CALL, Event::RegroupOffered { successor: chosen }));
        story.regroup(3020, 5);
        story.press(3020, 5, chosen);
        if hangs_up {
            phase(&mut story, 3030, 5, Phase::Leaving);
        }
        phase(&mut story, 3050, 5, Phase::Live);
        !is_unasked(seated_later(story, 5, 3100), 5)
    };
    assert!(follows(RELATIVE, false));
    assert!(!follows(CallId([8; 16]), false) && !follows(RELATIVE, true));
}

#[test]
fn a_hang_up_frees_a_device_of_a_second_record_that_it_restarted_with() {
    const OTHER: CallId = CallId([8; 16]);
    let is_free = |hangs_up: bool| {
        let mut story = Story::new(5, 4000);
        story.restart(2200, 1);
        story.act(2200, 1, Action::Event(CALL, Event::RegroupOffered { successor: OTHER }));
        story.act(2300, 1, Action::Event(OTHER, Event::Phase(Phase::Live)));
        let end = if hangs_up { Event::Phase(Phase::Leaving) } else { Event::Ended(Ending::Left) };
        story.act(2400, 1, Action::Event(OTHER, end));
        !is_unasked(seated_later(story, 1, 3100), 1)
    };
    assert!(is_free(true) && !is_free(false));
}

#[test]
fn a_new_key_is_passed_over_only_in_a_seat_that_the_same_life_had_taken() {
    // Peer 1 is seated unasked in view 2 of a relative, and again in view 3.
    let reported = |takes_first: bool, second_life: u8| {
        let mut story = Story::new(5, 4000);
        story.deed(2000, split(&[0, 1], &[2, 3, 4]));
        story.regroup(2900, 0);
        let mut view = found_relative(&mut story, &[0], &[]);
        let seat = story.draft(&change(3500, &[0], &[1])).seats[0].clone();
        for (at, number, life, takes) in [(3500, 2, 7, takes_first), (3600, 3, second_life, true)] {
            let (number, incarnation) = (ViewNumber(number), Incarnation([life; 32]));
            let seat =
                Arc::new(muster_node::Seat { since: number, incarnation, ..(*seat).clone() });
            let (seats, previous) = (vec![view.seats[0].clone(), seat], view.hash());
            let content = Content { number, seats, previous, ..Content::clone(&view) };
            view = Arc::new(View::unchecked(content));
            story.act(at, 0, Action::Trace(RELATIVE, Trace::Chosen(view.clone())));
            if takes {
                let key = Trace::Secret(view.clone(), EpochSecret([number.0 as u8; 32].into()));
                story.act(at, 1, Action::Trace(RELATIVE, key));
            }
        }
        let violations = story.check().violations;
        let seatings = violations.iter().filter(|it| it.detail.contains("peer 1 was seated"));
        [2, 3].map(|n| seatings.clone().any(|it| it.detail.contains(&format!("in view {n} of"))))
    };
    assert_eq!(reported(true, 7), [true, false]);
    assert_eq!(reported(true, 8), [true, true], "another life has entered");
    assert_eq!(reported(false, 7), [false, true], "the first seat was not judged");
}
