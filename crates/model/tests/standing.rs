//! Who may be in a call: the design holds, and each weakened rule is caught.

use muster_model::standing::Act::*;
use muster_model::standing::{Act, Breach, Rule, Start};

fn start(rule: Rule, (members, devices, cards): (u8, u8, u8)) -> Start {
    Start { rule, members, devices, cards }
}

#[test]
fn nothing_breaks_in_any_short_history() {
    for cast in [(3, 5, 0), (3, 5, 2), (3, 5, 4)] {
        let found = start(Rule::Designed, cast).search_all(Start::EVERY_KIND, 2);
        assert!(found.breaches.is_empty() && found.states > 200, "{cast:?}: {found:?}");
    }
}

#[test]
fn nor_in_long_random_ones() {
    for cast in [(4, 7, 0), (5, 7, 2), (5, 7, 4)] {
        let found = start(Rule::Designed, cast).search(Start::EVERY_KIND, 30, 0..8);
        assert!(found.breaches.is_empty() && found.states > 200, "{cast:?}: {found:?}");
    }
}

#[test]
fn a_search_catches_each_weakened_rule() {
    let cases = [
        (Rule::WinnerIsAll, "reh", Breach::RollKeepsLeaver),
        (Rule::CancelsNotHeld, "rcj", Breach::CancelledTicketHears),
        (Rule::HangUpByDevice, "rhjd", Breach::RollLosesName),
        (Rule::RecoveryForgets, "rhb", Breach::RollKeepsLeaver),
        (Rule::RankAlone, "rx", Breach::BarLeftBehind),
        (Rule::DisksCannotForget, "oxr", Breach::BarLeftBehind),
        (Rule::UnsignedRows, "dxhf", Breach::CancelledTicketHears),
        (Rule::NoOwnRoot, "rcjh", Breach::AnswersFail),
        (Rule::NoLetIn, "rcj", Breach::AnswersFail),
    ];
    for (rule, kinds, breach) in cases {
        let found = start(rule, (3, 5, 0)).search_all(kinds, 4);
        assert!(found.breaches.contains_key(&breach), "{rule:?}: {found:?}");
    }
}

/// The story breaks the weakened rule, and not the design.
fn shows(rule: Rule, breach: Breach, cast: (u8, u8, u8), story: &[Act]) {
    let found = start(rule, cast).play(story);
    assert!(found.breaches.contains_key(&breach), "{found:?}");
    assert_eq!(start(Rule::Designed, cast).play(story).breaches, [].into());
}

#[test]
fn an_expelled_guest_under_a_new_key_enters_no_later_call_of_the_channel() {
    let night = [Join(5, 0, Some(0)), Expel(0, 5), HangUp(0), HangUp(1), HangUp(2)];
    let morning = [Open(3), Join(4, 1, None), NewKey(0), Enter(6, 1)];
    shows(
        Rule::AnyLineAdmits,
        Breach::ClosedTicketAdmits,
        (3, 6, 5),
        &[&night[..], &morning].concat(),
    );
}

#[test]
fn nor_its_own_call_once_the_cancel_is_forgotten() {
    let story =
        [Invite(1), Join(3, 0, Some(16)), Expel(0, 3), ForgetCancel(16), NewKey(16), Enter(5, 0)];
    shows(Rule::AnyLineAdmits, Breach::ClosedTicketAdmits, (3, 5, 0), &story);
}

#[test]
fn a_call_with_a_bar_goes_into_no_call_without_it_unasked() {
    shows(Rule::RankAlone, Breach::BarLeftBehind, (5, 7, 7), &[Expel(0, 4), Open(5), Merge(0, 1)]);
}

#[test]
fn a_voter_opens_the_channel_next_morning_with_the_bar() {
    let story = [Expel(0, 3), HangUp(0), HangUp(1), HangUp(2), Open(0)];
    shows(Rule::BarsLeftBehind, Breach::BarLeftBehind, (4, 5, 5), &story);
}

#[test]
fn so_does_one_who_has_moved_to_a_call_without_it_and_regroups() {
    let story = [Regroup(0), Drop(3), Expel(1, 3), Enter(0, 0), Regroup(0)];
    shows(Rule::BarsLeftBehind, Breach::BarLeftBehind, (4, 5, 0), &story);
}

#[test]
fn a_revoked_devices_ticket_closes() {
    let story = [Invite(1), Revoke(0, 1), Join(3, 0, Some(16))];
    shows(Rule::NoticeOnlyBars, Breach::RevokedDeviceActs, (2, 5, 2), &story);
}

#[test]
fn it_and_its_guest_expel_nobody() {
    let story = [Invite(1), Join(2, 0, Some(16)), Cancel(0), Revoke(0, 1), Expel(0, 0)];
    shows(Rule::NoticeOnlyBars, Breach::RevokedDeviceActs, (2, 5, 2), &story);
}

#[test]
fn the_expelled_raise_no_question_under_a_new_key() {
    let story = [Expel(0, 3), NewKey(0), LetIn(2, 5), Enter(5, 0)];
    shows(Rule::AskAboutAnybody, Breach::OutsiderRaisesQuestion, (4, 5, 0), &story);
}

#[test]
fn one_person_who_regroups_and_expels_does_not_part_the_calls_for_good() {
    let apart = [Regroup(0), Enter(1, 1), Enter(2, 1), Regroup(3), EmptyDisk(4)];
    let story = [&apart[..], &[Expel(2, 1), Refuse(1, 1), Merge(2, 1)]].concat();
    shows(Rule::RefusalKeepsApart, Breach::ApartAnswered, (5, 5, 0), &story);
}

#[test]
fn a_leavers_second_key_does_not_outlast_a_cancel_by_being_on_the_roll() {
    let story = [HangUp(2), NewKey(0), Name(0), Cancel(0), Enter(5, 0)];
    shows(Rule::NamesAreSpared, Breach::CancelledTicketHears, (3, 5, 0), &story);
}
