//! A bar covers whoever its subject brings into a later call, however they come, and nobody else.

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::Peer;

use crate::{MED, bars, expel, follow, for_seeds, gather};

fn hang_up(site: &mut Incident, person: usize) -> &mut Incident {
    site.command(person, Peer::leave).unwrap();
    site.advance(5_000)
}

fn invite(site: &mut Incident, host: usize, guest: usize) -> &mut Incident {
    let ticket = site.advance(1_000).invite(host);
    site.join(&guest.to_string(), &ticket).advance(2_000)
}

/// Persons 0 to 4 have cards, and the first three are in a call.
fn shift(seed: u64) -> Incident {
    let mut site = Incident::by_hand_with(8, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    gather(site.issue_cards("0-4", &[MED]).show_lan("0-4", 0), "0-2");
    site
}

/// Persons 0 and 1 have expelled person 2 and gone. It is now in a call with persons 3 and 4.
fn next_shift(seed: u64) -> Incident {
    let mut site = shift(seed);
    expel(&mut site, &[0, 1], 2);
    hang_up(hang_up(site.advance(1_000), 0), 1);
    gather(site.join_channel("3", MED, Alone), "2-4");
    site
}

/// Person 0 comes back, and is heard by person 3 and the `welcome`, but never by the `covered`.
#[track_caller]
fn holder_returns(site: &mut Incident, welcome: &[usize], covered: &[usize]) {
    site.join_channel("0", MED, WithCompany).advance(5_000);
    for listener in welcome.iter().chain(&[3]) {
        assert!(site.hears(*listener, 0), "person {listener} does not hear");
    }
    for guest in covered {
        assert!(site.members(0).contains(guest), "person {guest} has no seat");
        assert_eq!(site.last_played_if_any(*guest, 0), None, "person {guest} has heard");
    }
}

#[test]
fn a_guest_of_the_expelled_is_not_cleared_by_its_own_guests_ticket() {
    for_seeds(0..3, |seed| {
        let mut site = next_shift(seed);
        invite(hang_up(invite(invite(&mut site, 2, 5), 5, 6), 5), 6, 5);
        holder_returns(&mut site, &[], &[5, 6]);
    });
}

#[test]
fn nor_before_the_eyes_of_whoever_has_the_bar() {
    let mut site = next_shift(1);
    holder_returns(invite(invite(&mut site, 2, 5), 5, 6), &[], &[5, 6]);
    holder_returns(invite(hang_up(&mut site, 5), 6, 5), &[], &[5, 6]);
}

#[test]
fn a_guests_guest_is_covered_though_its_host_has_left() {
    for_seeds(0..3, |seed| {
        let mut site = next_shift(seed);
        hang_up(invite(invite(&mut site, 2, 5), 5, 6), 5).restart("6", "intact").advance(2_000);
        holder_returns(&mut site, &[], &[6]);
    });
}

#[test]
fn so_is_one_who_never_met_its_host_but_not_the_guest_of_a_card_holder_who_has_left() {
    for_seeds(0..3, |seed| {
        let mut site = next_shift(seed);
        let tickets = [invite(&mut site, 2, 5).invite(5), site.invite(4)];
        hang_up(hang_up(&mut site, 5), 4).join("6", &tickets[0]).join("7", &tickets[1]);
        holder_returns(site.advance(3_000), &[7], &[6]);
    });
}

#[test]
fn guests_are_covered_in_a_call_that_no_longer_lists_the_expelled() {
    for_seeds(0..3, |seed| {
        let mut site = next_shift(seed);
        let ticket = invite(invite(&mut site, 2, 5), 3, 7).invite(2);
        hang_up(&mut site, 2).restart("3-5,7", "intact").advance(500);
        site.becomes_call_of("3-5,7", 10_000).join("6", &ticket).advance(5_000);
        holder_returns(&mut site, &[7], &[5, 6]);
    });
}

#[test]
fn and_in_one_that_has_expelled_it_again_for_either_cause() {
    for is_for_the_bar in [true, false] {
        let mut site = next_shift(1);
        invite(invite(&mut site, 2, 5), 3, 7);
        match is_for_the_bar {
            true => _ = site.join_channel("1", MED, WithCompany).advance(4_000).vote("3,4,7", true),
            false => expel(&mut site, &[3, 4, 7], 2),
        }
        assert!(bars(site.advance(2_000), 3, 2));
        holder_returns(&mut site, &[7], &[5]);
    }
}

#[test]
fn a_guest_from_before_the_bar_is_covered_once_the_expelled_invites_it_again() {
    let mut site = shift(1);
    expel(invite(&mut site, 2, 5), &[0, 1, 5], 2);
    hang_up(hang_up(hang_up(site.advance(1_000), 0), 1), 5);
    gather(site.join_channel("3", MED, Alone), "2-4");
    let heard = invite(&mut site, 2, 5).last_played_if_any(5, 0);
    assert!(site.join_channel("0", MED, WithCompany).advance(5_000).hears(3, 0));
    assert_eq!(site.last_played_if_any(5, 0), heard);
}

#[test]
fn a_guest_from_before_the_bar_hears_all_through_a_drop_a_blackout_and_newcomers() {
    for_seeds(0..3, |seed| {
        let mut site = shift(seed);
        invite(invite(&mut site, 2, 5), 2, 6).split(&["0-5", "6"]).advance(4_000);
        expel(&mut site, &[0, 1, 5], 2);
        site.advance(1_000).restart("0,1,5", "intact").advance(500);
        site.becomes_call_of("0,1,5", 10_000).join_channel("3", MED, WithCompany);
        site.becomes_call_of("0,1,3,5", 5_000);
        site.heal().becomes_call_of("0,1,3,5,6", 10_000).advance(2_000);
        site.restart("3,5", "intact").advance(500).becomes_call_of("0,1,3,5,6", 5_000);
    });
}

/// Person 3 is shown the bar by another call, and person 6 is invited after it.
#[test]
fn such_a_guest_and_its_own_need_one_tap_to_hear_somebody_who_had_the_bar_before_meeting_them() {
    let mut site = shift(1);
    expel(invite(&mut site, 2, 5), &[0, 1, 5], 2);
    hang_up(invite(&mut site, 5, 6), 1).split(&["0,5,6", "1,3"]);
    gather(site.join_channel("1", MED, Alone), "1,3");
    site.heal().within(20_000, |it| it.members(3).len() == 5 && it.all_hear("0,1,5,6"));
    assert_eq!((site.asked_about(3), site.last_played_if_any(5, 3)), (vec![5, 6], None));
    site.let_in(0, 5).becomes_call_of("0,1,3,5,6", 1_000);
}

/// The bar is older than the merge, and the other side still lists its subject.
#[test]
fn a_regroups_bar_does_not_cover_a_guest_from_before_the_split() {
    let mut site = shift(1);
    gather(&mut site, "0-4");
    invite(&mut site, 2, 5).split(&["0,1", "2-5"]).advance(6_000);
    site.command(0, Peer::regroup).unwrap();
    follow(&mut site, 1);
    expel(site.advance(2_000), &[0, 1], 2);
    site.heal().advance(10_000).vote("3-5", true).becomes_call_of("0,1,3-5", 10_000);
}

/// Person 4 has only been shown the first bar.
#[test]
fn a_second_expulsion_clears_no_guest_with_somebody_who_missed_the_first() {
    for_seeds(0..3, |seed| {
        let mut site = shift(seed);
        expel(&mut site, &[0, 1], 2);
        gather(site.advance(1_000).restart("0,1", "intact").advance(3_000), "0,1,4");
        [0, 1, 4].into_iter().for_each(|person| _ = hang_up(&mut site, person));
        gather(site.join_channel("3", MED, Alone), "2,3");
        expel(invite(&mut site, 2, 5), &[3, 5], 2);
        assert!(site.join_channel("4", MED, WithCompany).advance(5_000).hears(3, 4));
        assert_eq!(site.last_played_if_any(5, 4), None, "the guest has heard");
    });
}

/// Person 4 may have been shown the bar by another call, and cannot tell this expulsion from a second one.
#[test]
fn one_tap_at_most_lets_a_guest_who_outlasted_the_expulsion_hear_a_latecomer() {
    for_seeds(0..3, |seed| {
        let mut site = shift(seed);
        expel(invite(&mut site, 2, 5), &[0, 1, 5], 2);
        hang_up(site.advance(1_000), 1).split(&["0,5", "1-4"]);
        gather(site.join_channel("1", MED, Alone), "1,4");
        hang_up(hang_up(&mut site, 4), 1).heal().restart("4", "intact").show_lan("4", 0);
        site.join_channel("4", MED, WithCompany).within(5_000, |it| it.all_hear("0,4"));
        site.asked_about(4).into_iter().for_each(|it| _ = site.let_in(4, it));
        site.becomes_call_of("0,4,5", 1_000);
    });
}

/// Person 6 has the bar from a view that lists person 5, and meets it while trying the other call.
#[test]
fn nor_does_it_with_a_guest_who_has_joined_the_regroup() {
    for_seeds(0..3, |seed| {
        let mut site = shift(seed);
        gather(&mut site, "0-4");
        invite(&mut site, 2, 5).split(&["0,1,6", "2-5"]).advance(6_000);
        site.command(0, Peer::regroup).unwrap();
        follow(&mut site, 1);
        expel(site.advance(2_000), &[0, 1], 2);
        invite(&mut site, 0, 6).heal();
        invite(&mut site, 3, 6).advance(7_000).vote("3-5", true);
        site.becomes_call_of("0,1,3-6", 10_000);
    });
}

#[test]
fn a_covered_guest_is_cleared_where_it_sits_by_an_open_ticket_and_not_by_a_cancelled_one() {
    let mut site = next_shift(1);
    let cancelled = site.advance(1_000).invite(3);
    site.command(3, Peer::cancel_tickets).unwrap();
    holder_returns(invite(&mut site, 2, 5), &[], &[5]);
    holder_returns(site.join("5", &cancelled), &[], &[5]);
    holder_returns(site.restart("5", "intact"), &[], &[5]);
    holder_returns(invite(&mut site, 3, 5), &[5], &[]);
}

/// Those who vote the bar cannot tell whether the other side's guest came before it or after.
#[test]
fn one_from_between_the_split_and_the_bar_needs_one_tap() {
    let mut site = shift(1);
    gather(&mut site, "0-4");
    invite(site.split(&["0,1", "2-5"]).advance(6_000), 2, 5).command(0, Peer::regroup).unwrap();
    follow(&mut site, 1);
    expel(site.advance(2_000), &[0, 1], 2);
    site.heal().advance(10_000).vote("3-5", true).advance(10_000);
    assert!(site.hears(3, 0) && site.hears(5, 3));
    assert_eq!((site.last_played_if_any(5, 1).is_some(), site.asked_about(1)), (false, vec![5]));
    site.let_in(3, 5).becomes_call_of("0,1,3-5", 1_000);
}

#[test]
fn a_cancelled_ticket_does_not_clear_a_guest_who_starts_with_it() {
    let mut site = next_shift(1);
    let cancelled = site.advance(1_000).invite(3);
    site.command(3, Peer::cancel_tickets).unwrap();
    holder_returns(invite(&mut site, 2, 5), &[], &[5]);
    holder_returns(site.restart("5", "intact").join("5", &cancelled), &[], &[5]);
    let open = site.invite(3);
    holder_returns(site.restart("5", "intact").join("5", &open), &[5], &[]);
}

#[test]
fn a_ticket_given_in_a_dead_spot_is_judged_by_the_list_that_the_guest_comes_back_to() {
    for is_open in [true, false] {
        let mut site = next_shift(1);
        holder_returns(invite(&mut site, 2, 5), &[], &[5]);
        let cancelled = site.invite(3);
        site.split(&["0-4", "5"]).advance(4_000).command(3, Peer::cancel_tickets).unwrap();
        let ticket = if is_open { site.advance(1_000).invite(3) } else { cancelled };
        site.join("5", &ticket).advance(2_000).heal().advance(8_000);
        assert!(site.hears(5, 3));
        assert_eq!(site.last_played_if_any(5, 0).is_some(), is_open);
    }
}

/// Person 5 has been the guest of person 3. It loses touch at each step of coming on the expelled's ticket.
#[test]
fn a_former_guest_is_covered_though_its_ticket_is_cancelled_before_it_sees_its_seat() {
    let hears = |cut_after: &u64| {
        let mut site = next_shift(1);
        let ticket = hang_up(invite(&mut site, 3, 5), 5).invite(2);
        site.join("5", &ticket).advance(*cut_after).split(&["0-4", "5"]).advance(1_000);
        site.command(3, Peer::cancel_tickets).unwrap();
        holder_returns(site.advance(1_000).heal().advance(8_000), &[], &[]);
        site.last_played_if_any(5, 0).is_some()
    };
    let leaks = Vec::from_iter((0..150).step_by(10).filter(hears));
    assert!(leaks.is_empty(), "it hears if cut off after {leaks:?} ms");
}

/// The call still lists the guest, who has hung up in a dead spot and cannot know that.
#[test]
fn a_cancelled_ticket_does_not_clear_a_guest_whose_hang_up_was_not_heard() {
    let mut site = next_shift(1);
    let cancelled = site.advance(1_000).invite(3);
    site.command(3, Peer::cancel_tickets).unwrap();
    holder_returns(invite(&mut site, 2, 5), &[], &[5]);
    hang_up(site.split(&["0-4", "5"]).advance(4_000), 5).restart("5", "intact");
    site.join("5", &cancelled).heal().advance(10_000);
    assert_eq!(site.last_played_if_any(5, 0), None, "it has heard");
}

#[test]
fn nor_one_who_has_missed_a_recovery() {
    let mut site = next_shift(1);
    invite(&mut site, 2, 5).split(&["0-4", "5"]).advance(4_000);
    let cancelled = site.restart("2-4", "intact").advance(8_000).invite(3);
    site.command(3, Peer::cancel_tickets).unwrap();
    site.advance(1_000).restart("5", "intact").join("5", &cancelled).heal().advance(10_000);
    holder_returns(&mut site, &[], &[]);
    assert_eq!(site.last_played_if_any(5, 0), None, "it has heard");
}

/// Person 5 was killed as the guest of person 1, so its last view of the earlier shift still lists it.
#[test]
fn so_is_a_former_guest_who_never_hung_up() {
    let hears = |cut_after: &u64| {
        let mut site = shift(1);
        invite(&mut site, 1, 5).make("5", "kill").advance(34_000);
        expel(&mut site, &[0, 1], 2);
        hang_up(hang_up(site.advance(1_000), 0), 1);
        gather(site.join_channel("3", MED, Alone), "2-4");
        let (ticket, heard) = (site.advance(1_000).invite(2), site.last_played_if_any(5, 0));
        site.restart("5", "intact").join("5", &ticket).advance(*cut_after);
        site.split(&["0-4", "5"]).advance(1_000).command(3, Peer::cancel_tickets).unwrap();
        holder_returns(site.advance(1_000).heal().advance(8_000), &[], &[]);
        site.last_played_if_any(5, 0) > heard
    };
    let leaks = Vec::from_iter((0..80).step_by(10).filter(hears));
    assert!(leaks.is_empty(), "it hears if cut off after {leaks:?} ms");
}

/// Person 5 is out of range while its call goes into a larger one.
#[test]
fn a_cancelled_ticket_does_not_clear_a_guest_who_has_missed_a_merge() {
    let mut site = shift(1);
    site.issue_cards("6,7", &[MED]).show_lan("6,7", 0);
    expel(&mut site, &[0, 1], 2);
    hang_up(hang_up(site.advance(1_000), 0), 1).split(&["2,3,5", "0,1,4,6,7"]);
    gather(site.join_channel("3", MED, Alone), "2,3");
    gather(site.join_channel("4", MED, Alone), "4,6,7");
    let cancelled = site.advance(1_000).invite(4);
    site.command(4, Peer::cancel_tickets).unwrap();
    invite(&mut site, 2, 5).split(&["0-4,6,7", "5"]).becomes_call_of("2-4,6,7", 20_000);
    site.advance(2_000).restart("5", "intact").join("5", &cancelled).heal().advance(10_000);
    holder_returns(&mut site, &[], &[]);
    assert_eq!(site.last_played_if_any(5, 0), None, "it has heard");
}

#[test]
fn a_ticket_that_a_restart_has_lost_is_made_up_for_by_one_tap_which_outlasts_restarts() {
    let mut site = next_shift(1);
    holder_returns(invite(&mut site, 2, 5), &[], &[5]);
    let ticket = site.split(&["0-4", "5"]).advance(4_000).invite(3);
    site.join("5", &ticket).advance(2_000).restart("5", "intact").heal().advance(8_000);
    assert!(site.hears(5, 3));
    assert_eq!((site.last_played_if_any(5, 0), site.asked_about(0)), (None, vec![5]));
    holder_returns(
        site.let_in(0, 5).advance(500).restart("0,5", "intact").advance(5_000),
        &[5],
        &[],
    );
}
