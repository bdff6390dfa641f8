//! New seats on the small side of a split.

use std::sync::Arc;

use muster_membership::{Charter, Content};
use muster_node::{
    Action, BranchId, Digest, Ending, EpochSecret, Event, Incarnation, Phase, Trace, View,
    ViewNumber,
};

use super::promises::{assert_breaks, split};
use super::relatives::{RELATIVE, as_first, found_relative};
use super::story::{CALL, Change, Story, change, ms};
use crate::record::entry::Act;
use crate::record::{Deed, DiskState, PeerIndex, next_sequence};
use crate::report::Promise;

const OTHER: BranchId = BranchId([8; 16]);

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
fn nor_beside_a_guest_unless_no_card_holder_in_reach_has_ever_met_it() {
    let opened = |guests: &[PeerIndex], deed| {
        let mut story = Story::new(5, 4000);
        story.deed(700, deed);
        (story.log.calls[0].channel, story.log.calls[0].guests) = (true, guests.into());
        story.deed(500, split(&[0, 1, 5], &[2, 3, 4]));
        story.deed(500, Deed::Join(5, 0));
        // Peer 1 holds no call, so that only what it knows of peer 0 counts.
        story.act(600, 1, Action::Event(CALL, Event::Phase(Phase::Leaving)));
        let view = found_relative(&mut story, &[5], &[]);
        let key = Trace::Secret(view, EpochSecret([9; 32].into()));
        story.act(3000, 5, Action::Trace(RELATIVE, key));
        story
    };
    assert!(!opened(&[0, 1], Deed::Move(4)).check().broke(Promise::Minority));
    assert!(
        !opened(&[0], Deed::Move(0)).check().broke(Promise::Minority),
        "its address is out of date"
    );
    let wiped = |peer| opened(&[0], Deed::Restart(peer, DiskState::Empty));
    assert!(!wiped(1).check().broke(Promise::Minority), "nobody recalls it");
    assert_breaks(wiped(4), Promise::Minority, "opened unasked beside peer 0");
    assert_breaks(opened(&[0], Deed::Move(4)), Promise::Minority, "opened unasked beside peer 0");
    assert_breaks(opened(&[1], Deed::Move(0)), Promise::Minority, "opened unasked beside peer 0");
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
    // Only so does its record know of that call.
    story.act(
        asked.min(2300),
        who,
        Action::Event(CALL, Event::RegroupOffered { successor: RELATIVE }),
    );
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
fn a_call_that_is_entered_and_ended_at_once_is_held() {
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
    assert_eq!([led_on(true, 3050), led_on(true, 3051), led_on(false, 3050)], [true; 3]);
}

#[test]
fn a_device_that_is_barred_later_owed_an_act_before() {
    let mut story = seated_elsewhere(&[0]);
    story.expel(3200, 1, &[2, 3, 4]);
    story.commit(Change { barred: vec![1], ..change(3300, &[2, 3, 4], &[2, 3, 4]) });
    assert!(is_unasked(story, 1));
}

#[test]
fn the_members_of_a_recoverys_successor_may_scout_before_they_are_live() {
    const CLOSED_TO: BranchId = BranchId([8; 16]);
    let moves = |step: u8, members: &[PeerIndex]| {
        let mut story = Story::new(5, 4000);
        story.deed(1000, split(&[0, 1, 5], &[2, 3, 4]));
        let draft = story.draft(&change(2500, &[1], members));
        let ancestors = vec![(CALL, story.last().number.into())];
        let charter =
            Arc::new(Charter { branch_id: CLOSED_TO, ancestors, ..Charter::clone(&draft.charter) });
        let first =
            as_first(Content { charter, step: Digest([step; 32]), ..Content::clone(&draft) });
        story.act(2500, 1, Action::Event(CALL, Event::Moved { successor: CLOSED_TO }));
        story.act(2500, 1, Action::Trace(CLOSED_TO, Trace::Installed(first, None)));
        story.act(3050, 1, Action::Trace(CLOSED_TO, Trace::Scouts(RELATIVE)));
        !is_unasked(seated_later(story, 1, 3100), 1)
    };
    assert!(moves(1, &[1]));
    assert!(!moves(0, &[1]), "no closing led there");
    assert!(!moves(1, &[1, 2, 3]), "the successor has no quorum");
}

#[test]
fn a_regroup_that_was_chosen_just_before_a_first_seat_covers_only_the_call_that_it_follows() {
    let follows = |chosen: BranchId, hangs_up: bool| {
        let mut story = Story::new(5, 4000);
        story.deed(1000, Deed::Join(5, 0));
        story.commit(Change { untold: vec![5], ..change(1100, &[0, 1, 2], &[0, 1, 2, 3, 4, 5]) });
        story.act(3010, 5, Action::Event(CALL, Event::RegroupOffered { successor: chosen }));
        story.choose(3020, 5, Act::Regroup(chosen));
        story.press(3020, 5, chosen);
        if hangs_up {
            phase(&mut story, 3030, 5, Phase::Leaving);
        }
        phase(&mut story, 3050, 5, Phase::Live);
        story.act(3600, 5, Action::Event(RELATIVE, Event::Phase(Phase::Live)));
        !seated_later(story, 5, 3100).check().broke(Promise::Minority)
    };
    assert!(follows(RELATIVE, false));
    assert!(!follows(BranchId([8; 16]), false) && !follows(RELATIVE, true));
}

#[test]
fn a_hang_up_frees_a_device_of_a_second_record_that_it_restarted_with() {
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
fn records_that_are_found_after_the_one_that_is_shown_do_not_take_its_place() {
    const LEFT: BranchId = BranchId([6; 16]);
    let is_free = |hangs_up: bool, has_third: bool| {
        may_be_seated(|story| {
            story.restart(2200, 1);
            phase(story, 2200, 1, Phase::Returning);
            offer(story, 2200, LEFT);
            story.act(2200, 1, Action::Trace(LEFT, Trace::Restored(story.last())));
            story.act(2200, 1, Action::Event(LEFT, Event::Phase(Phase::Leaving)));
            if has_third {
                offer(story, 2200, OTHER);
                story.act(2200, 1, Action::Trace(OTHER, Trace::Restored(story.last())));
            }
            if hangs_up {
                phase(story, 2400, 1, Phase::Leaving);
            }
        })
    };
    for has_third in [false, true] {
        assert!(is_free(true, has_third) && !is_free(false, has_third), "{has_third}");
    }
}

#[test]
fn a_second_record_is_the_persons_if_it_was_shown_before_they_hung_it_up() {
    let is_lawful = |phases: &[Phase]| {
        let mut story = Story::new(5, 4000);
        story.restart(2200, 1);
        offer(&mut story, 2200, OTHER);
        story.act(2200, 1, Action::Trace(OTHER, Trace::Restored(story.last())));
        phases.iter().for_each(|it| story.act(2200, 1, Action::Event(OTHER, Event::Phase(*it))));
        story.act(2300, 1, Action::Event(OTHER, Event::Phase(Phase::Joining)));
        close(&mut story, 2500, OTHER, RELATIVE);
        !went_unasked(story)
    };
    assert!(is_lawful(&[Phase::Returning, Phase::Leaving]) && !is_lawful(&[Phase::Leaving]));
}

#[test]
fn a_second_record_that_was_never_shown_is_not_held_once_the_first_call_has_ended() {
    let is_free = |ends: bool| {
        may_be_seated(|story| {
            story.restart(2200, 1);
            offer(story, 2200, OTHER);
            story.act(2200, 1, Action::Trace(OTHER, Trace::Restored(story.last())));
            phase(story, 2200, 1, Phase::Returning);
            if ends {
                story.act(2400, 1, Action::Event(CALL, Event::Ended(Ending::Left)));
            }
        })
    };
    assert!(is_free(true) && !is_free(false));
}

#[test]
fn a_record_that_a_restart_does_not_show_is_held_unless_it_was_given_up_before() {
    let is_free = |has_hung_up: bool, restarts: u64| {
        may_be_seated(|story| {
            if has_hung_up {
                phase(story, 2100, 1, Phase::Leaving);
            }
            (0..restarts).for_each(|it| story.restart(2200 + 100 * it, 1));
        })
    };
    for restarts in 1..=3 {
        assert!(is_free(true, restarts) && !is_free(false, restarts), "{restarts} restarts");
    }
}

#[test]
fn on_an_old_disk_it_is_held_unless_it_was_given_up_before_the_copy() {
    let is_free = |copied_at| {
        may_be_seated(|story| {
            phase(story, 2100, 1, Phase::Leaving);
            story.log.snapshots.push((ms(copied_at), 1));
            story.deed(2300, Deed::Restart(1, DiskState::Old));
            story.trace(2300, 1, Trace::Restored(story.last()));
        })
    };
    assert!(is_free(2200) && !is_free(2000));
}

#[test]
fn a_new_key_is_passed_over_only_in_a_seat_that_the_same_life_had_taken() {
    // Peer 1 is seated unasked in view 2 of a relative, and again in view 3.
    let after = |mut story: Story, takes_first: bool, second_life: u8| {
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
    let reported = |takes_first, second_life| after(Story::new(5, 4000), takes_first, second_life);
    assert_eq!(reported(true, 7), [true, false]);
    assert_eq!(reported(true, 8), [true, true], "another life has entered");
    assert_eq!(reported(false, 7), [false, true], "the first seat was not judged");
    // It had asked for the first seat, and has given that call up since.
    let asked = || {
        let mut story = Story::new(5, 4000);
        story.regroup(3100, 1);
        offer(&mut story, 3100, RELATIVE);
        close(&mut story, 3520, CALL, OTHER);
        story.act(3530, 1, Action::Forget(RELATIVE));
        story
    };
    assert_eq!([7, 8].map(|life| after(asked(), false, life)), [[false, false], [false, true]]);
}

/// Whether peer 1, cut off at 2,000, may have its seat in the relative after what `happens`.
fn may_be_seated(happens: impl FnOnce(&mut Story)) -> bool {
    let mut story = Story::new(5, 4000);
    happens(&mut story);
    !is_unasked(seated_later(story, 1, 3100), 1)
}

fn offer(story: &mut Story, at: u64, successor: BranchId) {
    story.act(at, 1, Action::Event(CALL, Event::RegroupOffered { successor }));
}

#[test]
fn a_ticket_or_a_regroup_is_consent_only_to_the_call_that_it_names() {
    for act in [Act::Ticket, Act::Regroup] {
        let is_seated = |named| may_be_seated(|story| story.choose(3050, 1, act(named)));
        assert!(is_seated(RELATIVE) && !is_seated(OTHER));
    }
}

#[test]
fn a_regroup_goes_on_to_a_later_offer_though_its_own_call_has_given_it_a_voice() {
    let mut story = Story::new(5, 4000);
    story.deed(1000, Deed::Join(5, 0));
    story.commit(Change { untold: vec![5], ..change(1100, &[0, 1, 2], &[0, 1, 2, 3, 4, 5]) });
    story.choose(2500, 5, Act::Regroup(OTHER));
    phase(&mut story, 2520, 5, Phase::CutOff);
    story.act(3050, 5, Action::Event(CALL, Event::RegroupOffered { successor: RELATIVE }));
    assert!(!is_unasked(seated_later(story, 5, 3100), 5));
}

#[test]
fn a_ticket_opens_no_call_beside_a_frozen_one() {
    let opens = |act| {
        let mut story = Story::new(5, 4000);
        story.deed(500, split(&[0, 1, 5], &[2, 3, 4]));
        story.deed(500, Deed::Join(5, 0));
        story.choose(2900, 5, act);
        found_relative(&mut story, &[5], &[]);
        !is_unasked(story, 5)
    };
    assert!(opens(Act::Open) && opens(Act::Regroup(RELATIVE)) && !opens(Act::Ticket(CALL)));
}

#[test]
fn a_press_with_no_voice_follows_only_the_call_on_offer() {
    let follows = |offered| {
        may_be_seated(|story| {
            story.restart(2200, 1);
            offer(story, 2800, offered);
            story.press(2900, 1, offered);
        })
    };
    assert!(follows(RELATIVE) && !follows(OTHER));
}

/// A recovery of `closed` gives peer 1 its only seat in `heir`, and takes it there.
fn close(story: &mut Story, at: u64, closed: BranchId, heir: BranchId) {
    sign_recovery(story, at, closed, heir);
    story.act(at, 1, Action::Event(heir, Event::Phase(Phase::Live)));
}

fn sign_recovery(story: &mut Story, at: u64, closed: BranchId, heir: BranchId) {
    learn_recovery(story, at, closed, heir, 1);
}

fn learn_recovery(story: &mut Story, at: u64, closed: BranchId, heir: BranchId, signer: PeerIndex) {
    let draft = story.draft(&change(at, &[signer], &[signer]));
    let ancestors = vec![(closed, story.last().number.into())];
    let charter =
        Arc::new(Charter { branch_id: heir, ancestors, ..Charter::clone(&draft.charter) });
    let first = as_first(Content { charter, step: Digest([1; 32]), ..Content::clone(&draft) });
    story.act(at, 1, Action::Event(CALL, Event::Moved { successor: heir }));
    story.act(at, 1, Action::Trace(heir, Trace::Installed(first.clone(), None)));
    story.act(at, 1, Action::Trace(heir, Trace::Secret(first, EpochSecret([6; 32].into()))));
}

#[test]
fn a_recovery_is_consent_only_for_those_who_were_bound_for_the_closed_call() {
    let recovery_of = |closed| {
        let mut story = Story::new(5, 4000);
        close(&mut story, 2500, closed, RELATIVE);
        story
    };
    assert!(!recovery_of(CALL).check().broke(Promise::Minority));
    assert_breaks(recovery_of(OTHER), Promise::Minority, "peer 1 went to");
}

fn went_unasked(mut story: Story) -> bool {
    story.act(3600, 1, Action::Event(RELATIVE, Event::Phase(Phase::Live)));
    story.check().violations.iter().any(|it| it.detail.contains("peer 1 went to 0909"))
}

#[test]
fn a_ticket_outlasts_the_recovery_of_its_call_only_for_a_signer() {
    let goes_back = |signer, hangs_up: bool| {
        let mut story = Story::new(5, 4000);
        story.choose(2500, 1, Act::Ticket(RELATIVE));
        if hangs_up {
            phase(&mut story, 2600, 1, Phase::Leaving);
        }
        learn_recovery(&mut story, 3050, RELATIVE, OTHER, signer);
        story.act(3050, 1, Action::Event(OTHER, Event::Phase(Phase::Live)));
        !went_unasked(seated_later(story, 1, 3100))
    };
    assert_eq!(
        [goes_back(1, false), goes_back(2, false), goes_back(1, true)],
        [true, false, false]
    );
}

#[test]
fn so_does_the_answer_that_has_led_a_seeker_to_that_call() {
    let goes_back = |signer, was_led: bool| {
        let mut story = Story::new(5, 4000);
        phase(&mut story, 2400, 1, Phase::Leaving);
        if was_led {
            story.act(2500, 1, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
        }
        learn_recovery(&mut story, 3050, RELATIVE, OTHER, signer);
        story.act(3050, 1, Action::Event(OTHER, Event::Phase(Phase::Live)));
        !went_unasked(seated_later(story, 1, 3100))
    };
    assert_eq!([goes_back(1, true), goes_back(2, true), goes_back(1, false)], [true, false, false]);
}

#[test]
fn a_request_from_before_a_recovery_may_be_granted_but_moves_nobody() {
    let granted = |is_forgotten: bool| {
        let mut story = Story::new(5, 4000);
        story.restart(2200, 1);
        offer(&mut story, 3010, RELATIVE);
        story.press(3020, 1, RELATIVE);
        close(&mut story, 3050, CALL, OTHER);
        if is_forgotten {
            story.act(3060, 1, Action::Forget(RELATIVE));
        }
        seated_later(story, 1, 3100)
    };
    assert!(!is_unasked(granted(false), 1) && went_unasked(granted(false)));
    assert!(is_unasked(granted(true), 1), "it must have asked again");
}

#[test]
fn the_recovery_of_a_call_that_was_hung_up_may_not_bring_its_person_back() {
    let is_lawful = |then: Phase| {
        let mut story = Story::new(5, 4000);
        phase(&mut story, 2200, 1, Phase::Leaving);
        offer(&mut story, 2300, OTHER);
        story.act(2300, 1, Action::Event(OTHER, Event::Phase(Phase::Live)));
        sign_recovery(&mut story, 2500, CALL, RELATIVE);
        story.act(2500, 1, Action::Event(RELATIVE, Event::Phase(then)));
        !story.check().broke(Promise::Minority)
    };
    assert!(is_lawful(Phase::Leaving) && !is_lawful(Phase::Live));
}

#[test]
fn a_hang_up_that_is_taken_back_ends_a_persons_act_but_not_a_quorums_choice() {
    let moves = |consent: fn(&mut Story), hangs_up: bool| {
        let mut story = Story::new(5, 4000);
        consent(&mut story);
        if hangs_up {
            phase(&mut story, 2600, 1, Phase::Leaving);
            phase(&mut story, 2700, 1, Phase::CutOff);
        }
        !went_unasked(seated_later(story, 1, 3100))
    };
    let regroups = |story: &mut Story| story.regroup(2500, 1);
    assert!(moves(regroups, false) && !moves(regroups, true));
    let votes = |story: &mut Story| {
        story.head(1800, Some(RELATIVE), &[]);
        story.trace(1900, 1, Trace::Scouts(RELATIVE));
    };
    assert!(moves(votes, true));
}

#[test]
fn a_call_that_a_person_has_left_gains_no_listener_for_their_microphone() {
    let leaks = |speaker: PeerIndex, members: &[PeerIndex], comes_back: bool| {
        let mut story = Story::new(3, 4000);
        story.silent.push(speaker);
        story.deed(1500, Deed::Join(3, 0));
        story.act(2000, speaker, Action::Event(CALL, Event::Moved { successor: RELATIVE }));
        story.commit(Change { untold: vec![speaker], ..change(2500, &[0, 2], members) });
        if comes_back {
            phase(&mut story, 2900, speaker, Phase::Live);
        }
        let sequence = next_sequence(&story.log.devices[speaker], ms(3000));
        story.act(3020, speaker, story.seal(speaker, &story.last(), sequence, 0));
        story.check().violations.iter().any(|it| it.detail.contains("which it had left"))
    };
    assert!(leaks(1, &[0, 1, 2, 3], false));
    assert!(!leaks(1, &[0, 1, 2], false) && !leaks(1, &[0, 1, 2, 3], true));
    assert!(leaks(3, &[0, 1, 2, 3], false), "it left before its seat came");
}

#[test]
fn only_a_member_that_has_lately_reached_a_majority_may_take_a_silent_seat() {
    let scouts = |cut_at, relative| {
        let mut story = Story::new(5, 4000);
        story.deed(cut_at, split(&[0, 1, 5], &[2, 3, 4]));
        story.trace(3050, 1, Trace::Scouts(relative));
        !is_unasked(seat_in_relative(story, 1, 3100), 1)
    };
    assert!(scouts(2000, RELATIVE) && !scouts(1000, RELATIVE) && !scouts(2000, OTHER));
}

/// Whether peer 1 may go to the relative, after these votes, each with those who miss it.
fn may_go(votes: &[(Option<BranchId>, &[PeerIndex])]) -> bool {
    let mut story = Story::new(5, 4000);
    for (at, (to, untold)) in (1200..).step_by(200).zip(votes) {
        story.head(at, *to, untold);
    }
    story.trace(3050, 1, Trace::Scouts(RELATIVE));
    !went_unasked(seat_in_relative(story, 1, 3100))
}

#[test]
fn a_whole_quorum_in_reach_is_no_consent_to_a_move_that_it_has_not_voted() {
    assert!(may_go(&[(Some(RELATIVE), &[])]));
    assert!(!may_go(&[]) && !may_go(&[(Some(OTHER), &[])]));
}

#[test]
fn a_member_goes_by_the_newest_view_that_it_has() {
    assert!(!may_go(&[(Some(RELATIVE), &[1])]), "it has not learnt of the vote");
    assert!(!may_go(&[(Some(RELATIVE), &[]), (None, &[])]), "the vote was withdrawn");
    assert!(may_go(&[(Some(RELATIVE), &[]), (None, &[1])]));
}
