//! Guests go with their host, whoever has put it out, and a cancel ends every ticket that its device gave.

use muster_lab::sim::Incident;
use muster_node::Opening::WithCompany;
use muster_node::{Ending, Event, Peer, PlanEdit, Refusal};

use crate::{MED, for_seeds, gather, open};

const LOST: usize = 4;

/// Persons 0 to 4 have cards, and the first is a deputy. Persons 5 and 6 have none.
fn site(seed: u64) -> Incident {
    let mut site = Incident::by_hand_with(7, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
    site.issue_cards("0-4", &[MED]).commission("0", &[]).show_lan("0-6", 0);
    site
}

fn give_notice(site: &mut Incident, holder: usize) -> &mut Incident {
    let card = site.operate(LOST, |peer, _| peer.card().cloned()).unwrap();
    let notice = site.authority().revoke(card.credential());
    site.operate(holder, |peer, _| peer.take_notices([notice]));
    site
}

fn revoke(site: &mut Incident, by_deputy: bool) -> &mut Incident {
    match by_deputy {
        true => assert!(site.edit(0, PlanEdit::Revoke(format!("K{LOST}")))),
        false => _ = give_notice(site, 0),
    }
    site.advance(3_000)
}

fn invite<'a>(site: &'a mut Incident, host: usize, guests: &str) -> &'a mut Incident {
    let ticket = site.advance(1_000).invite(host);
    site.join(guests, &ticket).advance(2_000)
}

fn hang_up<'a>(site: &'a mut Incident, people: &[usize]) -> &'a mut Incident {
    people.iter().for_each(|it| site.advance(1_000).command(*it, Peer::leave).unwrap());
    site.advance(5_000)
}

/// The base of persons 0 to 2 has never listed the lost device. It merges with the patrol's call, or joins that.
#[test]
fn a_lost_devices_later_guest_hears_nobody_who_knew() {
    for case in 0..8 {
        let [by_deputy, joins, is_gone] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut site = site(case);
        gather(site.split(&["0-2", "3-6"]), "0-2");
        hang_up(revoke(&mut site, by_deputy), if joins { &[0, 1, 2] } else { &[] });
        gather(&mut site, "3,4");
        invite(invite(&mut site, LOST, "5"), 3, "6");
        hang_up(&mut site, if is_gone { &[LOST] } else { &[] }).heal();
        if joins {
            site.join_channel("0-2", MED, WithCompany);
        }
        site.within(30_000, |site| site.all_hear("0-3,6"));
        site.advance(5_000);
        assert_eq!([0, 1, 2].map(|it| site.last_played_if_any(5, it)), [None; 3], "case {case}");
        let asked = (0..4).find(|it| site.asked_about(*it) == [5]).expect("nobody is asked");
        site.let_in(asked, 5).within(5_000, |site| site.all_hear("0-3,5,6"));
    }
}

#[test]
fn a_guest_who_was_there_at_the_revocation_hears_on_through_a_restart() {
    for by_deputy in [false, true] {
        let mut site = site(1);
        gather(&mut site, "0-4");
        revoke(invite(&mut site, LOST, "5").listen(), by_deputy).advance(3_000);
        assert!(site.gap(5, 1) < crate::PROMISED_GAP);
        site.restart("1", "intact").advance(3_000).within(3_000, |site| site.all_hear("0-3,5"));
    }
}

/// Person 0 has the notice, and a call of its own. Nobody there or here asks the other for a seat.
#[test]
fn guests_stop_talking_to_their_revoked_host_once_a_holder_of_the_notice_is_in_reach() {
    for_seeds(0..4, |seed| {
        for is_host_silent in [false, true] {
            let mut site = site(seed);
            open(site.split(&["0-3", "4-6"]), 0);
            open(revoke(&mut site, false), LOST);
            invite(&mut site, LOST, "5,6").becomes_call_of("4-6", 3_000).advance(2_000);
            if is_host_silent {
                site.drop_datagrams(|from, to, _| matches!((from, to), (0, LOST) | (LOST, 0)));
            }
            site.heal().within(15_000, |site| !site.hears(LOST, 5) && !site.hears(LOST, 6));
            let heard = [5, 6].map(|it| site.last_played_if_any(LOST, it));
            assert_eq!([5, 6].map(|it| site.advance(2_000).last_played_if_any(LOST, it)), heard);
            assert!(site.all_hear("5,6"));
        }
    });
}

#[test]
fn a_member_who_takes_its_own_notice_leaves_a_call_of_two_with_its_majority() {
    let mut site = site(1);
    gather(&mut site, "3,4");
    let events = give_notice(&mut site, LOST).advance(2_000).take_events();
    let how = Ending::Refused(Refusal::Revoked);
    assert!(events.iter().any(|it| matches!(it, (LOST, Event::Ended(ended)) if *ended == how)));
    assert_eq!(site.members(3), [3]);
}

/// Person 2 gives out a ticket beside persons 3 and 4, and then walks over to persons 0 and 1.
#[test]
fn a_cancel_ends_a_ticket_that_its_device_gave_in_another_call() {
    for restarts in [false, true] {
        let mut site = site(1);
        gather(site.split(&["0,1", "2-6"]), "0,1");
        gather(&mut site, "2-4");
        let ticket = site.advance(1_000).invite(2);
        hang_up(&mut site, &[2]).split(&["0-2", "3-6"]);
        if restarts {
            site.restart("2", "intact").show_lan("2", 0);
        }
        site.join_channel("2", MED, WithCompany).becomes_call_of("0-2", 5_000).advance(1_000);
        site.command(2, Peer::cancel_tickets).unwrap();
        site.advance(1_000).join("5", &ticket).becomes_call_of("3-5", 3_000);
        site.heal().within(30_000, |site| site.all_hear("0-4"));
        let events = site.advance(3_000).join("6", &ticket).advance(10_000).take_events();
        assert_eq!([0, 1, 2].map(|it| site.last_played_if_any(5, it)), [None; 3]);
        let how = Ending::Refused(Refusal::Cancelled);
        assert!(events.iter().any(|it| matches!(it, (6, Event::Ended(ended)) if *ended == how)));
    }
}

#[test]
fn a_ticket_that_nobody_has_cancelled_is_not_called_so() {
    let mut site = site(1);
    gather(site.split(&["0,1", "2-6"]), "0,1");
    gather(&mut site, "2,3");
    let tickets = [0, 2].map(|it| site.advance(1_000).invite(it));
    site.heal().becomes_call_of("0-3", 30_000).advance(20_000).take_events();
    let events = site.join("5", &tickets[0]).join("6", &tickets[1]).advance(15_000).take_events();
    let refusals = events.iter().filter_map(|(_, event)| match event {
        Event::Ended(Ending::Refused(why)) => Some(*why),
        _ => None,
    });
    assert_eq!(Vec::from_iter(refusals), [Refusal::Unlisted]);
}
