//! Two calls of one channel meet.

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::{Phase, Refusal};

use crate::{
    MED, UNNOTICED, bars, expel, follow, for_seeds, gather, open, refusal, site, site_with,
};

/// Two calls that know nothing of each other.
fn apart(people: usize, seed: u64, sides: [&str; 2]) -> Incident {
    let mut site = site(people, seed);
    site.split(&sides);
    sides.into_iter().for_each(|side| gather(&mut site, side));
    site
}

#[test]
fn two_calls_that_never_met_become_one_without_a_gap() {
    for_seeds(0..4, |seed| {
        let mut site = apart(7, seed, ["0-3", "4-6"]);
        site.advance(5_000).heal().listen().becomes_call_of("0-6", 3_000).advance(5_000);
        assert!(site.longest_gap("0-3").max(site.longest_gap("4-6")) <= UNNOTICED);
    });
}

/// Either may win, and the winner has never listed the other's dead.
#[test]
fn whoever_is_dead_as_they_merge_follows_unasked() {
    for_seeds(0..4, |seed| {
        let mut site = apart(7, seed, ["0-3", "4-6"]);
        site.advance(1_000).make("3,6", "kill").advance(seed % 2 * 3_000);
        site.heal().becomes_call_of("0-2,4,5", 6_000).advance(seed / 2 * 17_000);
        site.restart("3,6", "intact").becomes_call_of("0-6", 3_000);
    });
}

#[test]
fn people_who_each_open_a_call_at_once_end_up_in_one() {
    for_seeds(0..8, |seed| {
        let mut site = site(6, seed);
        site.join_channel("0-5", MED, Alone);
        for person in 0..6 {
            site.command(person, |peer, now, branch_id| peer.regroup(now, branch_id)).unwrap();
        }
        site.becomes_call_of("0-5", 5_000);
    });
}

/// Calls of two and three form on the way, and lose their quorums as their people move on.
#[test]
fn nobody_is_left_in_a_call_that_the_rest_only_passed_through() {
    for_seeds(0..6, |seed| {
        let mut site = site_with(16, seed, "delay_ms = 5, jitter_ms = 20");
        site.join_channel("0-15", MED, Alone);
        for person in 0..16 {
            site.command(person, |peer, now, branch_id| peer.regroup(now, branch_id)).unwrap();
        }
        site.within(10_000, |site| site.advance(99).is_call_of("0-15"));
    });
}

#[test]
fn one_person_never_draws_a_team_away() {
    for_seeds(0..6, |seed| {
        let mut site = site(4, seed);
        gather(&mut site, "0-2");
        let team = site.branch_ids(0);
        open(site.split(&["0-2", "3"]), 3);
        site.heal().becomes_call_of("0-3", 3_000);
        assert_eq!(site.branch_ids(3), team);
    });
}

#[test]
fn a_call_opened_beside_a_minority_gives_way_to_the_majority() {
    for_seeds(0..6, |seed| {
        let mut site = site(6, seed);
        gather(&mut site, "0-4");
        let original = site.branch_ids(0);
        site.split(&["0-2", "3-5"]).advance(3_000).listen();
        site.join_channel("5", MED, Alone);
        [3, 4].into_iter().for_each(|person| follow(&mut site, person));
        site.becomes_call_of("3-5", 5_000).advance(4_000);
        site.heal().becomes_call_of("0-5", 5_000);
        assert_eq!(site.branch_ids(5), original);
        assert!(site.longest_gap("0-2").max(site.longest_gap("3,4")) <= UNNOTICED);
    });
}

#[test]
fn the_bars_of_both_calls_hold_in_the_one() {
    for_seeds(0..4, |seed| {
        let mut site = apart(6, seed, ["0,1,4", "2,3,5"]);
        expel(&mut site, &[0, 1], 4);
        expel(&mut site, &[2, 3], 5);
        site.advance(2_000).heal().within(5_000, |site| {
            for person in 0..4 {
                for poll in site.status(person).unwrap().polls {
                    _ = site.command(person, |peer, now, branch_id| {
                        peer.vote(now, branch_id, poll.id, true)
                    });
                }
            }
            site.is_call_of("0-3")
        });
        assert!(bars(&mut site, 0, 4) && bars(&mut site, 0, 5));
    });
}

#[test]
fn last_nights_bar_is_put_to_the_people_and_keeps_nobody_waiting() {
    let mut site = site(6, 1);
    gather(&mut site, "0-3");
    expel(&mut site, &[0, 1, 2], 3);
    site.advance(500).make("0-2", "power_loss");
    gather(&mut site, "4,5");
    site.restart("0", "intact").show_lan("0", 0).join_channel("0", MED, WithCompany);
    follow(&mut site, 0);
    site.becomes_call_of("0,4,5", 2_000).vote("4", true);
    site.within(1_000, |site| bars(site, 5, 3));
}

#[test]
fn a_guest_comes_in_by_ticket_and_is_taken_along_in_a_merge() {
    for_seeds(0..4, |seed| {
        let mut site = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-3", &[MED]).show_lan("0-3", 0).split(&["0,1,4", "2,3,5"]);
        for (host, team, guest) in [(0, "0,1", "4"), (2, "2,3", "5")] {
            gather(&mut site, team);
            let ticket = site.invite(host);
            site.join(guest, &ticket).becomes_call_of(&format!("{team},{guest}"), 1_000);
        }
        site.heal().listen().becomes_call_of("0-5", 5_000).advance(5_000);
        assert!(site.longest_gap("0,1,4").max(site.longest_gap("2,3,5")) <= UNNOTICED);
    });
}

#[test]
fn a_call_of_sixty_and_a_call_of_two_become_one_whichever_goes_on() {
    for_seeds(0..2, |seed| {
        let mut site = site(62, seed);
        site.split(&["0-59", "60,61"]).join_channel("0-61", MED, WithCompany);
        site.within(8_000, |site| site.advance(99).is_call_of("0-59"));
        site.heal().listen().within(5_000, |site| site.advance(99).is_call_of("0-61"));
        assert!(site.advance(3_500).longest_gap("0-59") <= UNNOTICED);
    });
}

#[test]
fn somebody_with_last_nights_call_is_not_told_that_nobody_is_on_a_live_channel() {
    let mut site = site(6, 0);
    gather(&mut site, "0-2");
    site.make("0-2", "kill");
    gather(&mut site, "3-5");
    site.restart("0", "intact").show_lan("0", 0).join_channel("0", MED, WithCompany);
    for _ in 0..80 {
        assert_ne!(refusal(site.advance(100), 0), Some(Refusal::NoCall));
    }
    assert!(site.status(0).unwrap().regroup_offer.is_some());
}

#[test]
fn guests_who_have_regrouped_by_themselves_come_back_to_the_card_holders() {
    for (guests, all) in [("3", "0-3"), ("3,4", "0-4")] {
        let mut site = Incident::by_hand(5);
        site.issue_cards("0-2", &[MED]).show_lan("0-2", 0);
        gather(&mut site, "0-2");
        let ticket = site.invite(0);
        site.join(guests, &ticket).becomes_call_of(all, 2_000);
        site.split(&["0-2", guests]).advance(4_000);
        site.command(3, |peer, now, id| peer.regroup(now, id)).unwrap();
        if guests != "3" {
            follow(&mut site, 4);
        }
        site.becomes_call_of(guests, 3_000).advance(20_000).heal().becomes_call_of(all, 5_000);
    }
}

#[test]
fn a_ticket_from_the_loser_of_a_merge_leads_to_the_winner() {
    let mut site = Incident::by_hand(6);
    site.issue_cards("0-4", &[MED]).show_lan("0-4", 0);
    gather(&mut site, "0-4");
    site.split(&["0-2", "3,4"]).advance(3_000);
    site.command(3, |peer, now, id| peer.regroup(now, id)).unwrap();
    follow(site.advance(500), 4);
    let ticket = site.becomes_call_of("3,4", 3_000).invite(3);
    site.heal().becomes_call_of("0-4", 10_000).advance(20_000).join("5", &ticket);
    site.becomes_call_of("0-5", 5_000);
}

#[test]
fn a_ticket_for_the_successor_leaves_no_frozen_call_beside_it() {
    for_seeds(0..4, |seed| {
        let mut site = site(5, seed);
        gather(&mut site, "0-4");
        site.make("2-4", "kill").advance(3_000);
        site.command(0, |peer, now, branch_id| peer.regroup(now, branch_id)).unwrap();
        let ticket = site.advance(3_000).invite(0);
        site.join("1", &ticket).within(3_000, |site| site.branch_ids(1) == [ticket.branch_id()]);
        site.becomes_call_of("0,1", 1_000);
    });
}

/// Only peer 0 is shown the LAN, and peer 1 moves, so the other two know no address but its.
#[test]
fn a_call_that_knows_only_a_member_whom_it_bars_is_found_by_the_others() {
    for_seeds(0..8, |seed| {
        let mut site = Incident::by_hand_with(3, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        site.issue_cards("0-2", &[MED]).show_lan("0", 0);
        gather(&mut site, "0,1");
        site.split(&["0,2", "1"]).advance(4_000);
        for person in [0, 1] {
            site.command(person, muster_node::Peer::regroup).unwrap();
        }
        expel(site.advance(500), &[1], 0);
        site.join_channel("2", MED, WithCompany).becomes_call_of("0,2", 10_000);
        site.advance(16_000).make("1", "move").heal();
        site.within(10_000, |site| site.status(2).is_some_and(|it| !it.polls.is_empty()));
        site.vote("2", true).becomes_call_of("1,2", 5_000);
    });
}

/// Only neighbours are in range. The last to move can ask only one who has just moved itself, and so
/// lacks the view that their vote names.
#[test]
fn two_calls_in_a_line_become_one() {
    for_seeds(0..12, |seed| {
        let radio = "radio = [{ name = 'valley', members = '0-5', multicast_kbit = 6000 }]";
        let mut site = Incident::by_hand_with(6, &format!("seed = {seed}\n{radio}"));
        site.issue_cards("0-5", &[MED]).show_lan("0-5", 0);
        site.drop_datagrams(|from, to, _| from.abs_diff(to) > 1 || (from < 3) != (to < 3));
        for [first, others] in [["1", "0,2"], ["4", "3,5"]] {
            open(&mut site, first.parse().unwrap());
            site.join_channel(others, MED, WithCompany).advance(2_000);
        }
        site.drop_datagrams(|from, to, _| from.abs_diff(to) > 1);
        site.within(15_000, |site| {
            let branch_ids = [0, 5].map(|end| {
                site.status(end).filter(|it| it.phase == Phase::Live).map(|it| it.branch_id)
            });
            branch_ids[0].is_some() && branch_ids[0] == branch_ids[1]
        });
    });
}
