//! Nothing happens unasked beside a frozen call. Whoever is left out is told, and one act each gets
//! all who are in reach talking.

use muster_lab::report::{Promise, RunReport};
use muster_lab::scenario::{Peers, Scenario};
use muster_lab::sim::{Incident, Options, Sim};
use muster_node::Opening::{Alone, WithCompany};
use muster_node::{CommandError, Peer, Refusal, Sabotage, Trace};

use crate::{MED, UNNOTICED, expel, follow, for_seeds, gather, open, refusal, site, site_with};

/// The longest that anybody may be left out untold, and the time to be one call again.
const SOON: u64 = 3_000;
/// The same, with a second each for the person who regroups and for those who follow.
const BY_HAND: u64 = SOON + 2_000;

/// A call by ticket of peers `0..members`, with two more peers outside it.
fn by_ticket(members: usize, seed: u64) -> Incident {
    let settings = format!("seed = {seed}\nnetwork.delay_ms = 10");
    let mut call = Incident::by_hand_with(members + 2, &settings);
    let ticket = call.start(0, false);
    for peer in 1..members {
        call.join(&peer.to_string(), &ticket).within(1_000, |call| call.view_number(peer) > 0);
    }
    call.becomes_call_of(&format!("0-{}", members - 1), 1_000);
    call
}

/// Restarts these people as `muster up` does.
fn reboot(site: &mut Incident, people: &str) {
    site.restart(people, "intact").show_lan(people, 0).join_channel(people, MED, WithCompany);
}

/// Requires that all these people are told in time.
#[track_caller]
fn are_told<'a>(site: &'a mut Incident, people: &str) -> &'a mut Incident {
    let people: Peers = people.parse().unwrap();
    site.within(SOON, |site| people.iter().all(|person| site.is_told(person)));
    site
}

/// Requires that for ten seconds, in which everybody presses and nobody does more, the two groups
/// stay apart and no peer of theirs takes a new view or key.
#[track_caller]
fn stay_apart<'a>(site: &'a mut Incident, some: &str, others: &str) -> &'a mut Incident {
    let both = format!("{some},{others}");
    site.take_traces();
    for _ in 0..100 {
        assert!(site.press(&both).advance(100).are_apart(some, others));
    }
    let both: Peers = both.parse().unwrap();
    for (peer, trace) in site.take_traces().iter().filter(|(peer, _)| both.contains(*peer)) {
        assert!(!matches!(trace, Trace::Chosen(_) | Trace::Secret(..)), "{peer}: {trace:?}");
    }
    site
}

#[test]
fn four_who_walk_out_of_range_one_by_one_regroup_when_they_meet_in_the_field() {
    for_seeds(0..8, |seed| {
        let mut site = if seed % 2 == 0 { by_ticket(5, seed) } else { site(5, seed) };
        if seed % 2 == 1 {
            gather(&mut site, "0-4");
        }
        site.split(&["1", "0,2-4"]).advance(4_000).split(&["1", "2", "0,3,4"]).advance(4_000);
        site.split(&["1", "2", "3", "0,4"]).advance(4_000);
        site.split(&["1", "2", "3", "4", "0"]).advance(6_000);
        are_told(site.split(&["1-4", "0"]), "1-4").talk_by_regrouping("1-4", SOON).advance(5_000);
        site.heal().talk_by_regrouping("0-4", BY_HAND).becomes_call_of("0-4", SOON);
    });
}

#[test]
fn two_of_four_die_and_relief_arrives() {
    for_seeds(0..8, |seed| {
        let mut site = site(7, seed);
        gather(&mut site, "0-3");
        let frozen = site.make("0,1", "kill").advance(3_000).status(2).unwrap().view;
        assert!(!site.is_told(2) && !site.is_told(3));
        are_told(site.listen().join_channel("4-6", MED, WithCompany), "2-6");
        assert_eq!(stay_apart(&mut site, "2,3", "4-6").status(2).unwrap().view, frozen);
        assert!(site.are_apart("4-6", "4-6") && site.longest_gap("2,3") <= UNNOTICED);
        site.talk_by_regrouping("2-6", SOON).becomes_call_of("2-6", SOON);
    });
}

#[test]
fn newcomers_who_wait_for_minutes_beside_a_frozen_call_open_none_even_when_it_falls_silent() {
    for_seeds(0..4, |seed| {
        let mut site = site(4, seed);
        gather(&mut site, "0,1");
        site.make("0", "kill").advance(3_000).join_channel("2,3", MED, WithCompany);
        assert!(site.advance(200_000).members(2).is_empty() && site.members(3).is_empty());
        assert!(site.make("1", "kill").advance(30_000).are_apart("2", "3"));
        are_told(&mut site, "2,3").talk_by_regrouping("2,3", SOON);
    });
}

#[test]
fn a_member_is_told_of_somebody_who_is_left_out_only_while_they_are_there() {
    let mut site = site(3, 1);
    gather(&mut site, "0,1");
    site.make("0", "kill").advance(3_000).join_channel("2", MED, WithCompany);
    are_told(&mut site, "1,2").make("2", "kill").within(6_000, |site| !site.is_told(1));
}

#[test]
fn one_of_two_dies_and_the_night_shift_comes_even_after_the_spare_tablet_has_died_too() {
    for_seeds(0..8, |seed| {
        let mut site = site(4, seed);
        gather(&mut site, "0,1");
        site.make("0", "kill").advance(3_000).join_channel("2", MED, WithCompany);
        site.talk_by_regrouping("1,2", BY_HAND).make("2", "kill").advance(1_000);
        site.join_channel("3", MED, WithCompany).talk_by_regrouping("1,3", BY_HAND);
    });
}

#[test]
fn a_member_who_restarts_on_the_small_side_of_a_split_is_told_and_regroups() {
    for_seeds(0..8, |seed| {
        let mut call = by_ticket(7, seed);
        call.split(&["0-3", "4-8"]).advance(3_000).listen().restart("6", "intact");
        stay_apart(are_told(&mut call, "4-6"), "4,5", "6");
        assert!(call.longest_gap("4,5") <= UNNOTICED);
        call.talk_by_regrouping("4-6", SOON).advance(1_000);
        call.heal().becomes_call_of("0-6", SOON);
    });
}

#[test]
fn a_guest_cannot_regroup_so_the_members_are_told_of_it() {
    for_seeds(0..8, |seed| {
        let mut call = by_ticket(4, seed);
        let ticket = call.make("2,3", "kill").advance(3_000).invite(1);
        are_told(call.join("4", &ticket), "0,1,4");
        assert_eq!(
            stay_apart(&mut call, "0,1", "4").command(4, Peer::regroup),
            Err(CommandError::NotSeated)
        );
        call.command(0, Peer::regroup).unwrap();
        follow(&mut call, 1);
        call.within(SOON, |call| call.hears(4, 1));
        call.press("4").becomes_call_of("0,1,4", SOON);
    });
}

#[test]
fn people_who_are_up_on_a_channel_with_no_call_talk_in_the_morning_and_after_a_reboot() {
    for_seeds(0..8, |seed| {
        let mut site = site(4, seed);
        site.join_channel("0-3", MED, WithCompany).becomes_call_of("0-3", SOON);
        reboot(site.make("0-3", "power_loss").advance(1_000), "0,1");
        stay_apart(are_told(&mut site, "0,1"), "0", "1").talk_by_regrouping("0,1", SOON);
        reboot(&mut site, "2,3");
        are_told(&mut site, "2,3").talk_by_regrouping("0-3", SOON).becomes_call_of("0-3", SOON);
    });
}

#[test]
fn nobody_is_told_to_regroup_while_everybody_comes_back_from_a_blackout() {
    for_seeds(0..8, |seed| {
        let people = if seed % 2 == 0 { 4 } else { 24 };
        let (mut site, all) = (site(people, seed), format!("0-{}", people - 1));
        gather(&mut site, &all);
        reboot(site.make(&all, "power_loss").advance(1_000), &all);
        site.within(SOON, |site| {
            assert!((0..people).all(|person| !site.is_told(person)));
            site.is_call_of(&all)
        });
    });
}

#[test]
fn newcomers_open_no_call_beside_the_record_of_one() {
    for_seeds(0..8, |seed| {
        let mut site = site(5, seed);
        gather(&mut site, "0-2");
        reboot(site.make("0-2", "power_loss").advance(1_000), "0");
        are_told(site.join_channel("3,4", MED, WithCompany), "0,3,4");
        assert!(stay_apart(&mut site, "0", "3,4").are_apart("3", "4"));
        site.talk_by_regrouping("0,3,4", SOON);
    });
}

/// The sleeper answers the knocks that have waited for it before it finds that it has no quorum.
/// Both then regroup at once, and each has ten dead members to look for.
#[test]
fn a_member_who_has_slept_and_one_who_was_dropped_are_told_and_find_each_other() {
    for_seeds(0..8, |seed| {
        let mut call = by_ticket(12, seed);
        call.split(&["0,1,3-11", "2"]).advance(8_000).make("1", "pause").make("0,3-11", "kill");
        call.heal().advance(6_000).make("1", "resume").advance(100);
        are_told(&mut call, "1,2").talk_by_regrouping("1,2", SOON);
    });
}

/// Those who have moved still answer in the old call, so for a moment it seems to have its quorum.
#[test]
fn an_offer_that_was_made_at_a_heal_can_be_taken() {
    let is_taken = |seed: &u64| {
        let mut site = site_with(6, *seed, "delay_ms = 1");
        gather(&mut site, "0-5");
        site.split(&["0-2", "3-5"]).advance(3_000).command(0, Peer::regroup).unwrap();
        _ = [1, 2].map(|person| follow(site.advance(500), person));
        site.advance(20 * seed).heal();
        let mut offered = [false; 6];
        let withdrawn = (0..200).find_map(|_| {
            site.advance(5);
            (3..6).find(|&person| {
                let offer = site.status(person).unwrap().regroup_offer.is_some();
                std::mem::replace(&mut offered[person], offer) && !offer
            })
        });
        let standing = (3..6).find(|person| offered[*person]);
        let Some(person) = withdrawn.or(standing) else { return false };
        site.command(person, Peer::regroup).unwrap();
        site.talk_by_regrouping("0-5", BY_HAND);
        true
    };
    assert!((0..40).filter(is_taken).count() > 0);
}

#[test]
fn asking_to_open_again_and_again_does_not_put_it_off() {
    let mut site = site(3, 1);
    gather(&mut site, "0,1");
    site.make("0", "kill").advance(3_000);
    for _ in 0..6 {
        site.join_channel("2", MED, Alone).advance(500);
    }
    assert_eq!(site.members(2), [2]);
}

#[test]
fn the_last_member_restarts_and_one_whom_it_had_dropped_comes_back() {
    for_seeds(0..4, |seed| {
        let mut call = by_ticket(3, seed);
        call.split(&["0,1", "2"]).advance(4_000);
        call.command(1, |peer, now, id| peer.leave(now, id)).unwrap();
        call.advance(1_000).restart("0", "intact").advance(3_000);
        call.heal().becomes_call_of("0,2", SOON);
    });
}

#[test]
fn a_member_who_can_talk_follows_a_regroup_by_regrouping_and_never_by_a_press() {
    for_seeds(0..8, |seed| {
        let mut call = by_ticket(4, seed);
        call.split(&["0,1", "2", "3"]).advance(3_000).make("3", "kill");
        call.command(0, Peer::regroup).unwrap();
        follow(&mut call, 1);
        call.becomes_call_of("0,1", 1_000).advance(20_000);
        stay_apart(are_told(call.heal(), "2"), "0,1", "2");
        follow(&mut call, 2);
        call.becomes_call_of("0-2", 1_000);
    });
}

#[test]
fn a_member_who_cannot_talk_follows_by_a_press_that_began_after_the_offer() {
    let mut call = by_ticket(4, 1);
    call.make("2,3", "kill").advance(3_000).restart("1", "intact");
    let held_since = call.operate(1, |_, now| now);
    call.advance(100).command(0, Peer::regroup).unwrap();
    call.within(SOON, |call| call.status(1).unwrap().regroup_offer.is_some());
    call.command(1, |peer, now, id| peer.press(now, id, held_since));
    for _ in 0..50 {
        assert!(call.advance(100).are_apart("0", "1") && call.members(0) == [0]);
    }
    call.press("1").becomes_call_of("0,1", 1_000);
}

/// Nobody takes a seat in order to listen, so nobody gathers the views of a call that is not theirs.
#[test]
fn the_small_side_takes_no_seat_in_a_call_that_newcomers_opened_out_of_earshot() {
    for_seeds(0..8, |seed| {
        let mut site = site(8, seed);
        gather(&mut site, "0-4");
        gather(site.split(&["0-2", "3,4", "5-7"]), "5,6");
        are_told(site.advance(3_000).split(&["0-2", "3-7"]), "3,4");
        stay_apart(&mut site, "3,4", "5,6").join_channel("7", MED, WithCompany);
        site.becomes_call_of("5-7", SOON);
        assert!(site.take_traces().iter().all(|(peer, trace)| {
            ![3, 4].contains(peer) || !matches!(trace, Trace::Installed(..))
        }));
        site.talk_by_regrouping("3-7", SOON);
    });
}

#[test]
fn two_frozen_calls_of_one_channel_are_told_when_they_meet() {
    for_seeds(0..8, |seed| {
        let mut site = site(4, seed);
        gather(site.split(&["0,1", "2,3"]), "0,1");
        gather(&mut site, "2,3");
        are_told(site.make("1,3", "kill").advance(3_000).heal(), "0,2");
        stay_apart(&mut site, "0", "2").talk_by_regrouping("0,2", SOON);
    });
}

#[test]
fn a_cut_off_member_is_offered_a_call_that_somebody_has_opened_alone() {
    let mut site = site(3, 1);
    gather(&mut site, "0,1");
    open(site.split(&["0", "1", "2"]), 2);
    stay_apart(are_told(site.advance(3_000).split(&["0", "1,2"]), "1"), "1", "2");
    follow(&mut site, 1);
    site.becomes_call_of("1,2", 1_000);
}

#[test]
fn saved_calls_go_on_with_a_member_whose_disk_was_lost() {
    for_seeds(0..4, |seed| {
        let mut site = site(3, seed);
        gather(&mut site, "0-2");
        let first = site.status(0).unwrap().branch_id;
        reboot(site.make("0-2", "power_loss").advance(1_000), "0,1");
        site.advance(5_000).restart("2", "empty").show_lan("2", 0);
        site.join_channel("2", MED, WithCompany).becomes_call_of("0-2", SOON);
        assert_eq!(site.status(2).unwrap().view.unwrap().charter.ancestors[0].0, first);
    });
}

#[test]
fn two_regrouped_calls_that_meet_become_one() {
    for_seeds(0..8, |seed| {
        let mut call = by_ticket(9, seed);
        call.split(&["0-4", "5,6", "7,8"]).advance(3_000).restart("6,8", "intact");
        call.talk_by_regrouping("5,6", BY_HAND).talk_by_regrouping("7,8", BY_HAND);
        call.advance(1_000).split(&["0-4", "5-8"]).becomes_call_of("5-8", SOON);
    });
}

#[test]
fn whoever_follows_one_of_two_rival_regroups_ends_up_in_the_one_that_stays() {
    for_seeds(0..16, |seed| {
        let mut call = by_ticket(7, seed);
        call.make("3-6", "kill").advance(3_000);
        _ = [0, 1].map(|person| call.command(person, Peer::regroup).unwrap());
        follow(call.advance(50 * seed), 2);
        call.becomes_call_of("0-2", 800);
    });
}

/// Person 4 opens the call and knows of neither. Person 5 is barred, and person 6 revoked.
#[test]
fn a_bar_or_a_notice_that_anybody_present_knows_is_kept() {
    let mut site = site(7, 1);
    gather(&mut site, "0-2,5");
    expel(&mut site, &[0, 1, 2], 5);
    let lost = site.operate(6, |peer, _| peer.card().unwrap().credential().clone());
    let notice = site.authority().revoke(&lost);
    site.operate(0, |peer, _| peer.take_notices([notice]));
    site.advance(500).make("1,2", "kill").advance(3_000).join_channel("4", MED, WithCompany);
    are_told(&mut site, "0,4").command(4, Peer::regroup).unwrap();
    follow(&mut site, 0);
    site.within(1_000, |site| !site.status(4).unwrap().polls.is_empty());
    let poll = site.status(4).unwrap().polls[0].id;
    site.command(4, |peer, now, branch_id| peer.vote(now, branch_id, poll, true)).unwrap();
    site.becomes_call_of("0,4", SOON).advance(2_000).join_channel("5,6", MED, WithCompany);
    for _ in 0..80 {
        assert!(site.press("0,4-6").advance(100).are_apart("0,4", "5,6"));
    }
    assert!(site.all_hear("0,4"));
}

#[test]
fn a_minority_refuses_the_leave_and_the_join_and_the_member_hears_on() {
    for_seeds(0..8, |seed| {
        let mut site = if seed % 2 == 0 { by_ticket(4, seed) } else { site(4, seed) };
        if seed % 2 == 1 {
            gather(&mut site, "0-3");
        }
        let (ticket, person) = (site.invite(0), seed as usize / 2 % 2);
        let frozen = site.split(&["0,1", "2,3"]).advance(3_000).status(0).unwrap().view;
        site.command(person, Peer::leave).unwrap();
        assert_eq!(refusal(site.advance(3_000), person), Some(Refusal::CutOff));
        match seed % 2 {
            0 => site.join(&person.to_string(), &ticket),
            _ => site.join_channel(&person.to_string(), MED, WithCompany),
        };
        site.within(SOON, |site| site.all_hear("0,1"));
        assert!(site.listen().advance(5_000).longest_gap("0,1") <= UNNOTICED);
        assert_eq!(site.status(person).unwrap().view, frozen);
        site.heal().becomes_call_of("0-3", SOON);
    });
}

#[test]
fn a_cut_off_member_who_holds_a_bar_follows_and_is_heard_once_the_people_have_answered() {
    for expels in [true, false] {
        let mut site = site(5, 1);
        gather(&mut site, "0-3");
        expel(&mut site, &[0, 1, 2], 3);
        site.advance(500).make("1,2", "kill").restart("3", "empty").show_lan("3", 0);
        gather(site.split(&["0", "3,4"]), "3,4");
        follow(site.heal(), 0);
        site.within(1_000, |site| site.hears(0, 4));
        for _ in 0..200 {
            assert!(!site.press("0").advance(100).hears(3, 0));
        }
        assert_eq!(site.command(0, |peer, _, branch_id| peer.barred_listeners(branch_id).len()), 1);
        site.vote("4", expels).becomes_call_of(if expels { "0,4" } else { "0,3,4" }, 1_000);
    }
}

#[test]
fn whoever_regroups_towards_a_call_that_has_gone_starts_one() {
    for_seeds(0..4, |seed| {
        let mut call = if seed % 2 == 0 { by_ticket(5, seed) } else { site(5, seed) };
        if seed % 2 == 1 {
            gather(&mut call, "0-4");
        }
        call.make("2-4", "kill").advance(3_000).command(0, Peer::regroup).unwrap();
        follow(are_told(&mut call, "1").make("0", "kill"), 1);
        call.within(SOON + 500, |call| call.members(1) == [1]);
    });
}

#[test]
fn a_large_side_that_has_regrouped_is_back_soon_after_the_heal() {
    for_seeds(0..4, |seed| {
        let mut site = site(60, seed);
        gather(&mut site, "0-59");
        site.split(&["0-32", "33-59"]).advance(3_000).command(40, Peer::regroup).unwrap();
        (33..60).filter(|person| *person != 40).for_each(|person| follow(&mut site, person));
        site.becomes_call_of("33-59", SOON).advance(2_000).heal().becomes_call_of("0-59", SOON);
    });
}

#[test]
fn teams_adrift_are_mute_for_no_longer_than_their_bounds() {
    for_seeds(1..3, |seed| {
        let text = include_str!("../../../../scenarios/teams_adrift.toml")
            .replace("seed = 1", &format!("seed = {seed}"));
        let report = play(&text, None);
        assert_eq!(report.exit_status(), 0, "{report}");
    });
}

fn play(text: &str, sabotage: Option<Sabotage>) -> RunReport {
    let scenario = Scenario::parse(text, None).unwrap();
    Sim::new(scenario, Options { sabotage, ..Options::default() }).run().check()
}

/// `merge_ms` is over its bound: it lasts until all sixty have been heard, and they cannot all talk at once.
#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "is slow")]
fn a_split_of_33_and_27_with_a_restart_on_the_small_side_keeps_every_promise() {
    let report = play(include_str!("../../../../scenarios/split_and_restart.toml"), None);
    assert!(report.violations.is_empty() && report.failures.is_empty(), "{report}");
    assert!(report.timed.mute_ms.max <= Some(3_000.0), "{report}");
}

#[test]
fn the_check_of_minority_fails_if_a_regroup_forgets_a_bar() {
    let text = "duration_s = 8\npeers = 6\nnetwork.delay_ms = 10
        call = [{ name = 'ops', members = '0-5', channel = true }]
        step = [
          { at_s = 0, do = 'expel', who = 5 },
          { at_s = 1, do = 'split', sides = ['0-2,5', '3,4'] },
          { at_s = 2, do = 'restart', who = 4 },
          { at_s = 6, do = 'heal' },
        ]";
    let report = play(text, None);
    assert_eq!(report.exit_status(), 0, "{report}");
    let report = play(text, Some(Sabotage::ForgetBars));
    let mut broken = report.violations.iter().filter(|it| it.promise == Promise::Minority);
    assert!(broken.any(|it| it.detail.contains("without the bar")), "{report}");
}

/// Person 2 is led to a successor by somebody other than its ticket's issuer, and never presses.
#[test]
fn a_restart_is_no_fresh_press_in_a_call_that_an_old_ticket_was_led_to() {
    let mut call = by_ticket(2, 1);
    let ticket = call.invite(0);
    call.make("0", "kill").advance(3_000);
    call.command(1, |peer, now, id| peer.regroup(now, id)).unwrap();
    call.join("2", &ticket).within(SOON, |call| call.hears(2, 1));
    assert!(!call.advance(2_000).hears(1, 2));

    call.restart("2", "intact").advance(300).within(SOON, |call| call.hears(2, 1));
    assert!(!call.advance(1_000).hears(1, 2), "its open microphone is heard with no press");

    call.restart("1,2", "intact").advance(300).within(SOON, |call| call.hears(2, 1));
    call.restart("2", "intact").advance(300).within(SOON, |call| call.hears(2, 1));
    assert!(!call.advance(1_000).hears(1, 2), "nor is a closing a press");
    call.press("2").becomes_call_of("1,2", 500).restart("2", "intact").advance(300);
    call.becomes_call_of("1,2", SOON);
}

#[test]
fn a_press_follows_a_regroup_though_the_regrouper_stalls() {
    for stall_ms in [400, 600, 1_000, 2_000] {
        let mut site = site(4, 0);
        gather(&mut site, "0-3");
        site.make("2,3", "kill").make("1", "kill").advance(3_000);
        reboot(&mut site, "1");
        are_told(&mut site, "0,1").command(0, Peer::regroup).unwrap();
        site.within(SOON, |site| site.status(1).unwrap().regroup_offer.is_some());
        site.make("0", "pause").press("1").advance(stall_ms).make("0", "resume");
        site.within(1_000, |site| site.hears(0, 1));
    }
}

/// The request waits in the socket of a leader that is suspended.
#[test]
fn a_newcomer_who_has_regrouped_is_not_heard_in_the_call_that_seats_it_afterwards() {
    for_seeds(0..8, |seed| {
        let mut site = site(3, seed);
        open(&mut site, 0);
        let first = site.branch_ids(0);
        site.join_channel("1", MED, WithCompany).within(SOON, |site| site.branch_ids(1) == first);
        site.make("0", "pause").advance(SOON);
        site.command(1, |peer, now, branch_id| peer.regroup(now, branch_id)).unwrap();
        // The new call is frozen, so no vote takes peer 1 back.
        site.join_channel("2", MED, WithCompany).becomes_call_of("1,2", 2_000).make("2", "kill");
        site.make("0", "resume");
        let mut was_seated = false;
        for _ in 0..300 {
            assert!(!site.advance(10).hears(0, 1), "it is heard");
            was_seated |= site.members(0) == [0, 1];
        }
        assert!(was_seated, "the request was never granted");
    });
}
