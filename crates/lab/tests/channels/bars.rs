//! A bar outlasts everything but a deliberate decision, and adds no yeses by being shown around.

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::Peer;

use crate::outcasts::{after_an_expulsion, never_hears};
use crate::{MED, bars, expel, follow, gather, open, site};

/// Has `voter` answer each open question about `subject`.
fn answer(site: &mut Incident, voter: usize, subject: usize, yes: bool) {
    let (subject, polls) = (site.device(subject), site.status(voter).unwrap().polls);
    let about = Vec::from_iter(polls.iter().filter(|poll| poll.subject == subject));
    assert!(!about.is_empty(), "person {voter} is not asked");
    for poll in about {
        site.command(voter, |peer, now, branch_id| peer.vote(now, branch_id, poll.id, yes))
            .unwrap();
    }
}

fn hang_up(site: &mut Incident, people: &[usize]) {
    for person in people {
        site.advance(1_000).command(*person, Peer::leave).unwrap();
    }
    site.advance(5_000);
}

#[test]
fn a_no_about_somebody_who_is_not_there_lifts_no_bar() {
    let mut site = after_an_expulsion(4, 1);
    open(&mut site, 3);
    site.join_channel("0", MED, WithCompany).advance(3_000).vote("3", false);
    hang_up(&mut site, &[0, 3]);
    open(&mut site, 0);
    assert!(bars(&mut site, 0, 2));
}

#[test]
fn the_noes_of_the_barred_lift_no_bar() {
    let mut site = site(6, 1);
    gather(&mut site, "0-4");
    hang_up(&mut site, &[2, 3, 4]);
    (2..5).for_each(|subject| expel(&mut site, &[0, 1], subject));
    hang_up(&mut site, &[0, 1]);
    gather(site.join_channel("5", MED, Alone), "2-5");
    site.join_channel("0", MED, WithCompany).advance(5_000);
    for (voter, subject) in [(2, 3), (2, 4), (3, 2), (3, 4), (4, 2), (4, 3)] {
        answer(&mut site, voter, subject, false);
    }
    (2..5).for_each(|barred| never_hears(&mut site, barred, &[0], 4_000));
    assert!(site.hears(5, 0));
}

/// Person 2 is expelled, enters a later call, and invites a guest, person 3. Person 0 has the bar.
fn with_the_expelled_and_its_guest() -> Incident {
    let mut site = Incident::by_hand(5);
    gather(site.issue_cards("0-2,4", &[MED]).show_lan("0-2,4", 0), "0-2");
    expel(&mut site, &[0, 1], 2);
    hang_up(&mut site, &[0, 1]);
    gather(site.join_channel("4", MED, Alone), "2,4");
    hang_up(site.join_channel("0", MED, WithCompany).advance(3_000), &[4]);
    let ticket = site.invite(2);
    site.join("3", &ticket).advance(3_000);
    site
}

#[test]
fn nor_do_the_noes_of_guests_on_a_channel() {
    never_hears(with_the_expelled_and_its_guest().vote("3", false), 2, &[0], 8_000);
}

#[test]
fn a_guest_of_the_expelled_hears_nobody_who_has_the_bar() {
    assert!(!with_the_expelled_and_its_guest().hears(3, 0), "its guest hears");
}

/// Person 3 is the guest of the expelled, person 5 is that guest's, and person 6 is person 4's.
#[test]
fn nor_does_one_who_was_there_first_until_somebody_else_invites_it() {
    let mut site = Incident::by_hand(7);
    gather(site.issue_cards("0-2,4", &[MED]).show_lan("0-2,4", 0), "0-2");
    expel(&mut site, &[0, 1], 2);
    hang_up(&mut site, &[0, 1]);
    gather(site.join_channel("4", MED, Alone), "2,4");
    for (host, guest) in [(2, "3"), (3, "5"), (4, "6")] {
        let ticket = site.advance(1_000).invite(host);
        site.join(guest, &ticket).advance(1_000).restart(guest, "intact").advance(1_000);
    }
    site.join_channel("0", MED, WithCompany).advance(3_000).vote("4-6", true).advance(2_000);
    site.restart("0", "intact").advance(3_000);
    assert!(bars(&mut site, 0, 2) && site.hears(4, 0) && site.hears(6, 0));
    assert_eq!([3, 5].map(|guest| site.last_played_if_any(guest, 0)), [None; 2]);
    hang_up(&mut site, &[3]);
    let ticket = site.invite(4);
    site.join("3", &ticket).within(3_000, |it| it.hears(3, 0));
}

#[test]
fn a_drop_during_the_vote_lifts_no_bar_and_the_returner_still_decides() {
    let mut site = after_an_expulsion(5, 1);
    gather(site.join_channel("3", MED, Alone), "2-4");
    site.join_channel("0,1", MED, WithCompany).advance(5_000).vote("3", false);
    never_hears(site.split(&["0-3", "4"]), 2, &[0, 1], 12_000);
    never_hears(site.heal(), 2, &[0, 1], 4_000);
    site.vote("4", true).becomes_call_of("0,1,3,4", 3_000);
}

#[test]
fn the_noes_that_have_lifted_a_bar_do_not_outlast_a_revocation() {
    let mut site = after_an_expulsion(5, 1);
    gather(site.join_channel("3", MED, Alone), "2-4");
    site.join_channel("0", MED, WithCompany).advance(5_000).vote("3,4", false);
    site.within(5_000, |it| it.hears(2, 0));
    let card = site.operate(2, |peer, _| peer.card().cloned()).unwrap();
    let notice = site.authority().revoke(card.credential());
    site.operate(0, |peer, _| peer.take_notices([notice]));
    let last = site.last_sealed(0);
    assert!(site.advance(4_000).last_played(2, 0) <= last && site.hears(3, 0));
}

/// Only the leader of a large call is sent every answer.
#[test]
fn the_noes_of_a_large_call_reach_whoever_holds_the_bar() {
    let mut site = after_an_expulsion(40, 1);
    site.fall_silent().join_channel("3", MED, Alone).advance(2_000);
    site.join_channel("2,4-39", MED, WithCompany).within(20_000, |it| it.members(3).len() == 38);
    site.join_channel("0", MED, WithCompany).advance(5_000).vote("3-24", false);
    site.within(10_000, |it| {
        it.command(0, |peer, _, branch_id| peer.barred_listeners(branch_id).is_empty())
    });
}

#[test]
fn an_outvoted_no_is_not_given_again_when_a_restart_asks_about_the_bar() {
    let mut site = site(5, 1);
    gather(&mut site, "0-4");
    let subject = site.device(4);
    site.command(1, |peer, now, branch_id| peer.expel(now, branch_id, subject)).unwrap();
    site.advance(200).vote("3", false).vote("2", true).advance(2_000);
    site.split(&["0,3", "1,2", "4"]).advance(4_000).vote("0", true).advance(4_000);
    site.split(&["0,3,4", "1,2"]).within(10_000, |it| it.members(0) == [0, 3, 4]);
    never_hears(site.advance(5_000).restart("0", "intact"), 4, &[0], 15_000);
    assert!(site.hears(3, 0));
}

#[test]
fn an_earlier_vote_does_not_hold_up_a_revocation() {
    for second_says_yes in [true, false] {
        let mut site = Incident::by_hand(5);
        let ticket = site.issue_cards("0-3", &[]).start(0, false);
        let subject = site.join("1-4", &ticket).becomes_call_of("0-4", 3_000).device(3);
        site.advance(5_000)
            .command(0, |peer, now, branch_id| peer.expel(now, branch_id, subject))
            .unwrap();
        site.advance(200).vote("1", second_says_yes).vote("2", false).advance(3_000);
        let lost = site.operate(3, |peer, _| peer.card().unwrap().credential().clone());
        let notice = site.authority().revoke(&lost);
        site.operate(0, |peer, _| peer.take_notices([notice]));
        site.within(10_000, |it| bars(it, 0, 3));
    }
}

#[test]
fn a_cancelled_ticket_stays_so_through_a_hang_up() {
    let mut site = Incident::by_hand(6);
    gather(site.issue_cards("0-4", &[MED]).show_lan("0-4", 0), "0-4");
    let ticket = site.advance(1_000).invite(3);
    site.split(&["0-2", "3-5"]).advance(5_000).command(0, Peer::cancel_tickets).unwrap();
    site.command(3, Peer::regroup).unwrap();
    follow(&mut site, 4);
    hang_up(&mut site, &[0, 1, 2]);
    site.restart("0-2", "intact").show_lan("0-4", 0).heal().join_channel("0-2", MED, WithCompany);
    site.becomes_call_of("0-4", 10_000).advance(2_000).join("5", &ticket).advance(8_000);
    assert_eq!(site.members(0), [0, 1, 2, 3, 4]);
}

#[test]
fn whoever_either_call_had_dropped_can_be_expelled_after_their_merge() {
    let mut site = site(6, 1);
    gather(site.split(&["0-2", "3-5"]), "0-2");
    gather(&mut site, "3-5");
    site.split(&["0,1", "2", "3,4", "5"]).advance(5_000).split(&["0,1,3,4", "2", "5"]);
    site.becomes_call_of("0,1,3,4", 30_000).advance(20_000);
    site.restart("0,1,3,4", "intact").becomes_call_of("0,1,3,4", 10_000);
    for (subject, voters) in [(2, &[0, 3, 4, 1][..]), (5, &[3, 0, 1])] {
        let device = site.device(subject);
        for &voter in voters {
            assert!(!bars(site.advance(1_000), 0, subject), "without the yes of {voter}");
            site.command(voter, |peer, now, id| peer.expel(now, id, device)).unwrap();
        }
        site.within(1_000, |it| bars(it, 0, subject));
    }
}

/// Person 3 regroups alone and expels person 0. Persons 4 to 7 join person 3, and then all meet.
fn newcomers_with_one_persons_bar() -> Incident {
    let mut site = site(8, 1);
    gather(&mut site, "0-3");
    site.split(&["0-2", "3-7"]).advance(6_000).command(3, Peer::regroup).unwrap();
    expel(site.advance(1_000), &[3], 0);
    site.join_channel("4-7", MED, WithCompany).becomes_call_of("3-7", 10_000);
    site.heal().advance(25_000);
    site
}

#[test]
fn devices_that_were_only_shown_a_bar_expel_nobody_until_the_people_have_said_yes() {
    let mut site = newcomers_with_one_persons_bar();
    assert!(!bars(&mut site, 1, 0) && site.all_hear("0-2"));
    assert!(!bars(site.vote("1,2,4", true).advance(10_000), 1, 0), "four of eight have expelled");
    site.vote("5", true).becomes_call_of("1-7", 10_000);
}

#[test]
fn nor_somebody_who_is_off_shift_and_whom_the_call_has_never_listed() {
    let mut site = site(8, 1);
    gather(&mut site, "0-3");
    site.split(&["0-2", "3-7"]).advance(6_000).command(3, Peer::regroup).unwrap();
    expel(site.advance(1_000), &[3], 0);
    hang_up(&mut site, &[0, 1, 2]);
    gather(&mut site, "1,2");
    site.join_channel("4-7", MED, WithCompany).becomes_call_of("3-7", 10_000);
    site.heal().advance(25_000).join_channel("0", MED, WithCompany);
    site.within(5_000, |it| it.all_hear("0-2"));
}

#[test]
fn newcomers_are_rid_of_one_persons_bar_by_joining_again_and_saying_no() {
    let mut site = newcomers_with_one_persons_bar();
    hang_up(&mut site, &[4, 5, 6, 7, 3]);
    site.join_channel("4-7", MED, WithCompany).advance(10_000);
    site.vote("1,2,4", false).becomes_call_of("0-2,4-7", 10_000);
}

/// Only person 0 knows of the bar, and is asking about it as the call closes.
#[test]
fn a_restart_forgets_nobody_who_was_named_as_barred_at_a_recovery() {
    let mut site = after_an_expulsion(6, 1);
    gather(&mut site, "3-5");
    let closed = site.join_channel("0", MED, WithCompany).advance(3_000).branch_ids(3);
    site.restart("0,5", "intact").becomes_call_of("0,3-5", 10_000).make("0", "kill");
    never_hears(site.join_channel("2", MED, WithCompany), 2, &[3], 8_000);
    assert!(site.branch_ids(3) != closed && site.members(3) == [2, 3, 4, 5]);
    never_hears(site.restart("3", "intact"), 2, &[3], 8_000);
    assert!(site.hears(4, 3) && site.press("3").advance(500).hears(2, 3));
    assert!(site.restart("3", "intact").advance(3_000).hears(2, 3));
}

#[test]
fn one_persons_bar_keeps_no_newcomers_from_the_channel() {
    let mut site = newcomers_with_one_persons_bar();
    assert!(site.all_hear("1,2,4-7") && site.hears(4, 0), "they are still apart");
    never_hears(site.vote("1,2", false), 0, &[3, 4, 5, 6, 7], 3_000);
    assert!(site.vote("4,5", false).advance(3_000).hears(0, 4), "the bar is not lifted");
}

#[test]
fn a_bar_outlasts_the_rollback_of_every_disk_that_held_it() {
    muster_known::issue("Old disks forget a bar", "the expelled hears", || {
        let mut site = site(3, 1);
        gather(&mut site, "0-2");
        site.advance(1_000).make("0,1", "snapshot").split(&["0,1", "2"]).advance(4_000);
        expel(&mut site, &[0, 1], 2);
        site.advance(1_000).restart("0,1", "old").heal().advance(10_000);
        assert!(!site.hears(2, 0), "the expelled hears");
    });
}

/// Person 6 regroups alone and expels person 0. The rest then have blackouts, which puts their call last.
#[test]
fn one_person_expels_nobody_by_ranking_first_in_a_merge() {
    let mut site = site(8, 1);
    gather(&mut site, "0-6");
    site.restart("0-6", "intact").advance(500).becomes_call_of("0-6", 10_000).advance(4_000);
    site.split(&["0-5", "6,7"]).advance(6_000).command(6, Peer::regroup).unwrap();
    expel(site.advance(1_000), &[6], 0);
    site.show_lan("0-7", 0).join_channel("7", MED, WithCompany).becomes_call_of("6,7", 10_000);
    for _ in 0..2 {
        site.restart("0-5", "intact").advance(500).becomes_call_of("0-5", 10_000).advance(4_000);
    }
    assert_eq!(site.show_lan("0-7", 0).heal().advance(30_000).members(0).len(), 8);
    site.vote("1-4", false).becomes_call_of("0-7", 3_000);
}
