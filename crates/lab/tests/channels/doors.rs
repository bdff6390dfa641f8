//! Who gets onto a channel, and what those who find nobody are told.

use muster_node::Opening::{Alone, WithCompany};
use muster_node::{Authority, CommandError, Ending, Event, Person, Phase, Refusal};

use crate::{MED, bars, expel, for_seeds, gather, open, refusal, site, site_with};

#[test]
fn a_live_call_is_found_and_entered_by_the_vote() {
    let mut site = site(4, 1);
    gather(&mut site, "0-2");
    let (branch_id, before) = (site.branch_ids(0), site.view_number(0));
    site.join_channel("3", "med-1", WithCompany).within(200, |site| site.all_hear("0-3"));
    assert_eq!((site.branch_ids(3), site.view_number(3)), (branch_id, before + 1));
}

#[test]
fn one_person_is_told_that_there_is_no_call_and_a_second_opens_it() {
    let mut site = site(2, 1);
    site.join_channel("0", MED, WithCompany);
    site.within(2_000, |site| refusal(site, 0) == Some(Refusal::NoCall));
    assert_eq!(site.advance(20_000).view_number(0), 0, "no timer opens it");
    site.join_channel("1", MED, WithCompany).becomes_call_of("0,1", 1_000);
}

/// For some of these delays, peer 2 is shown a list and gets no seat.
#[test]
fn a_channel_opens_again_after_somebody_came_just_as_its_last_members_hung_up() {
    for_seeds(0..64, |seed| {
        let (mut site, returner) = (site(3, seed), seed % 2);
        gather(&mut site, "0,1");
        site.advance(1_000).join_channel("2", MED, WithCompany).advance(seed / 4 * 4);
        for leaver in if seed % 4 < 2 { [0, 1] } else { [1, 0] } {
            site.command(leaver, |peer, now, branch_id| peer.leave(now, branch_id)).unwrap();
            site.advance(seed % 3 * 5);
        }
        site.advance(2_000).join_channel(&returner.to_string(), MED, WithCompany);
        site.becomes_call_of(&format!("{returner},2"), 5_000);
    });
}

#[test]
fn a_person_who_stops_looking_is_not_drawn_in() {
    let mut site = site(2, 1);
    site.join_channel("0", MED, WithCompany).advance(100);
    site.command(0, |peer, now, branch_id| peer.leave(now, branch_id)).unwrap();
    open(&mut site, 1);
    assert_eq!(site.advance(3_000).branch_ids(0), []);
    site.join_channel("0", MED, WithCompany).becomes_call_of("0,1", 1_000);
}

#[test]
fn channels_and_organisations_stay_apart() {
    let mut site = site(5, 1);
    let rival = Authority::new("Relief".parse().unwrap(), &[7; 32]);
    let (name, callsign) = ("peer-4".parse().unwrap(), "K4".parse().unwrap());
    let card = rival.card(&Person { name, callsign, channels: vec![MED.parse().unwrap()] }, 0);
    site.issue_cards("2,3", &["LOG-1"]).enrol(4, &card).show_lan("2-4", 0);
    gather(&mut site, "0,1");
    site.join_channel("2,3", "LOG-1", WithCompany).join_channel("4", MED, Alone).advance(10_000);
    assert!(site.is_call_of("0,1") && site.is_call_of("2,3") && site.members(4) == [4]);

    let med = MED.parse().unwrap();
    let asked = site.operate(2, |peer, now| peer.join_channel(now, &med, Alone));
    assert_eq!(asked, Err(CommandError::NotOnCard));
}

#[test]
fn a_minority_admits_nobody_and_the_newcomer_enters_at_the_heal() {
    let mut site = site(7, 1);
    gather(&mut site, "0-4");
    site.split(&["0-2", "3-6"]).advance(3_000);
    let frozen = site.view_number(3);
    site.join_channel("5,6", MED, WithCompany).advance(15_000);
    assert_eq!([5, 6].map(|newcomer| refusal(&mut site, newcomer)), [Some(Refusal::CutOff); 2]);
    assert_eq!((site.view_number(3), site.phase(3)), (frozen, Some(Phase::CutOff)));
    let original = site.branch_ids(0);
    site.heal().becomes_call_of("0-6", 3_000);
    assert_eq!(site.branch_ids(5), original);
}

#[test]
fn an_expelled_device_is_refused_and_its_own_call_draws_nobody() {
    let mut site = site(3, 1);
    gather(&mut site, "0-2");
    expel(&mut site, &[0, 1], 2);
    site.advance(1_000).take_events();
    site.join_channel("2", MED, WithCompany).advance(1_000);
    let barred = |event: &_| matches!(event, (2, Event::Ended(Ending::Refused(Refusal::Barred))));
    assert!(site.take_events().iter().any(barred));

    site.split(&["0,1", "2"]);
    open(&mut site, 2);
    site.heal().advance(10_000);
    assert!(site.is_call_of("0,1") && bars(&mut site, 0, 2) && site.are_apart("0,1", "2"));
    let told = |event: &&_| matches!(event, (2, Event::Refused(Refusal::Barred)));
    assert_eq!(site.take_events().iter().filter(told).count(), 1);
}

#[test]
fn a_member_whose_disk_was_lost_is_back_in_a_call_of_two_by_one_regroup() {
    let mut site = site(2, 1);
    gather(&mut site, "0,1");
    let branch_id = site.branch_ids(0);
    site.restart("1", "empty").advance(3_000).show_lan("1", 0);
    // It could be a twin, so the two cannot close the call.
    site.join_channel("1", MED, WithCompany).takes_one_regroup(0, 1);
    let successor = site.status(1).unwrap().view.unwrap();
    assert_eq!([successor.charter.ancestors[0].0], branch_id[..]);
}

#[test]
fn a_newcomer_whose_first_contact_dies_gets_in_through_another() {
    let mut site = site(4, 1);
    gather(&mut site, "0-2");
    site.step("do = 'split', sides = ['0,1', '3']").join_channel("3", MED, WithCompany);
    site.advance(25).make("2", "kill").heal().becomes_call_of("0,1,3", 5_000);
}

#[test]
fn one_tablet_that_kept_its_power_does_not_hold_up_the_morning() {
    let mut site = site(6, 1);
    gather(&mut site, "0-2");
    site.make("1,2", "power_loss").advance(5_000);
    site.join_channel("3", MED, WithCompany).advance(10_000);
    assert_eq!(refusal(&mut site, 3), Some(Refusal::CutOff));
    site.join_channel("4,5", MED, WithCompany).talk_by_regrouping("0,3-5", 5_000);
    site.becomes_call_of("0,3-5", 1_000);
}

#[test]
fn somebody_who_hung_up_in_a_frozen_call_is_free_to_open_another() {
    let mut site = site(4, 1);
    gather(&mut site, "0-3");
    site.make("2,3", "power_loss").advance(3_000);
    site.command(0, |peer, now, branch_id| peer.leave(now, branch_id)).unwrap();
    site.advance(1_000).join_channel("0", MED, Alone).within(5_000, |site| site.all_hear("0,1"));
}

#[test]
fn a_distant_call_is_found_from_a_crowded_lan() {
    let mut site = site_with(3, 1, "delay_ms = 200");
    site.join_channel("0,1", MED, WithCompany).becomes_call_of("0,1", 10_000);
    let distant = site.operate(2, |peer, _| peer.neighbours().nearby().to_vec());
    site.show_lan("2", 900).operate(2, |peer, _| distant.iter().for_each(|it| peer.add_typed(*it)));
    site.join_channel("2", MED, WithCompany).becomes_call_of("0-2", 6_000);
}

#[test]
fn a_revoked_device_neither_enters_nor_leads_anybody_astray() {
    let mut site = site(4, 1);
    let lost = site.operate(3, |peer, _| peer.card().unwrap().credential().clone());
    let notice = site.authority().revoke(&lost);
    for person in 0..3 {
        site.operate(person, |peer, _| peer.take_notices([notice.clone()]));
    }
    open(&mut site, 3);
    site.join_channel("0-2", MED, WithCompany).becomes_call_of("0-2", 5_000);
    for _ in 0..25 {
        assert!(site.advance(200).are_apart("0-2", "3"));
    }
}

#[test]
fn somebody_who_hangs_up_can_come_straight_back() {
    let mut site = site(3, 1);
    gather(&mut site, "0-2");
    for pause in [0, 15, 40, 500] {
        site.command(2, |peer, now, branch_id| peer.leave(now, branch_id)).unwrap();
        site.advance(pause).join_channel("2", MED, WithCompany).advance(500);
        site.becomes_call_of("0-2", 2_000);
    }
}

/// Either side may win, so each has its turn at holding the tablet.
#[test]
fn a_merge_leaves_a_revoked_device_neither_audio_nor_a_ticket() {
    let mut told = Vec::new();
    for (tablet, warned, rest) in [(2, 3..6, "0,1,3-5"), (5, 0..3, "0-4")] {
        let mut site = site(6, 1);
        site.split(&["0-2", "3-5"]);
        gather(&mut site, "0-2");
        gather(&mut site, "3-5");
        let lost = site.operate(tablet, |peer, _| peer.card().unwrap().credential().clone());
        let notice = site.authority().revoke(&lost);
        for person in warned {
            site.operate(person, |peer, _| peer.take_notices([notice.clone()]));
        }
        site.advance(1_000).heal().becomes_call_of(rest, 8_000).advance(1_000);

        let ticket = site.status(0).unwrap().view.unwrap().tickets[0];
        for _ in 0..25 {
            assert!(site.advance(200).are_apart(rest, &tablet.to_string()));
        }
        assert!(!site.has_on_disk(tablet, &ticket.0));
        assert_eq!(site.branch_ids(tablet), []);
        let ended = site.take_events().into_iter().rev().find_map(|event| match event {
            (peer, Event::Ended(ending)) if peer == tablet => Some(ending),
            _ => None,
        });
        let has_notice = site.operate(tablet, |peer, _| peer.notices().revokes(&lost.device));
        told.push((ended.unwrap(), has_notice));
    }
    assert!(told.contains(&(Ending::Expelled, false)), "{told:?}");
    assert!(told.contains(&(Ending::Refused(Refusal::Revoked), true)), "{told:?}");
}
