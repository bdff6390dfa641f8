//! Cards and notices: who looks verified, how a notice spreads, and what it can and cannot do.

use muster_lab::sim::Incident;
use muster_node::{
    Authority, Digest, Ending, Event, Notice, Opening, Person, Phase, Random, Refusal,
};

use crate::{UNNOTICED, bars, endings};

fn organisation(seed: u8) -> Authority {
    Authority::new("Relief".parse().unwrap(), &[seed; 32])
}

fn person(peer: usize) -> Person {
    let (name, callsign) = ("Sam".parse().unwrap(), format!("C{peer}").parse().unwrap());
    Person { name, callsign, channels: Vec::new() }
}

fn notice_about(peer: usize) -> Notice {
    organisation(1).revoke(organisation(1).card(&person(peer), 0).credential())
}

/// Peers `0..enrolled` have cards, and two more have none. Nobody is in a call.
fn people(enrolled: usize) -> Incident {
    let mut all = Incident::by_hand(enrolled + 2);
    (0..enrolled).for_each(|peer| _ = all.enrol(peer, &organisation(1).card(&person(peer), 0)));
    all
}

/// A call of peers `0..members`.
fn gather(call: &mut Incident, members: usize) -> &mut Incident {
    let ticket = call.start(0, false);
    call.join(&format!("1-{}", members - 1), &ticket);
    call.becomes_call_of(&format!("0-{}", members - 1), 3_000).advance(1_000)
}

fn give(call: &mut Incident, peer: usize, notices: impl IntoIterator<Item = Notice>) {
    call.operate(peer, |peer, _| peer.take_notices(notices));
}

fn held(call: &mut Incident, peer: usize) -> usize {
    call.operate(peer, |peer, _| peer.notices().iter().count())
}

fn verified(call: &mut Incident, peer: usize) -> Vec<String> {
    let verified = call.command(peer, |peer, _, id| peer.verified(id));
    let mut callsigns: Vec<_> = verified.iter().map(|one| one.callsign.to_string()).collect();
    callsigns.sort();
    callsigns
}

fn overheard(call: &mut Incident, peer: usize) -> bool {
    call.command(peer, |peer, _, id| !peer.revoked_listeners(id).is_empty())
}

#[test]
fn only_ones_own_organisation_is_verified() {
    let mut call = people(3);
    call.enrol(3, &organisation(2).card(&person(1), 0));
    gather(&mut call, 5);
    (0..3).for_each(|peer| assert_eq!(verified(&mut call, peer), ["C0", "C1", "C2"]));
    assert_eq!(verified(&mut call, 3), ["C1"], "only itself");
    assert_eq!(verified(&mut call, 4), [""; 0]);

    call.make("1", "kill").restart("1", "intact").becomes_call_of("0-4", 2_000).advance(500);
    assert_eq!(verified(&mut call, 1), ["C0", "C1", "C2"]);
}

#[test]
fn one_members_notice_puts_a_device_out_and_keeps_it_out() {
    // The founder leads, so both a leader and a follower are lost.
    for lost in [0, 3] {
        let mut call = people(5);
        gather(&mut call, 5).listen();
        let rest = if lost == 0 { "1-4" } else { "0-2,4" };
        give(&mut call, 2, [notice_about(lost)]);
        call.becomes_call_of(rest, 1_000);
        assert!(bars(&mut call, 4, lost) && call.are_apart(rest, &lost.to_string()));
        assert!(call.longest_gap(rest) <= UNNOTICED && !overheard(&mut call, 4));
        assert_eq!(endings(&mut call, lost), [Ending::Expelled]);
    }
}

#[test]
fn a_notice_outlives_a_power_cut_and_shuts_the_door_of_another_call() {
    let mut call = people(4);
    gather(&mut call, 3);
    give(&mut call, 0, [notice_about(3)]);
    call.advance(500).command(2, |peer, now, id| peer.leave(now, id)).unwrap();
    call.advance(1_000).step("do = 'power_loss', who = '2'").restart("2", "intact").advance(10);
    let ticket = call.start(2, false);
    call.join("3", &ticket).advance(500);
    assert_eq!(endings(&mut call, 3), [Ending::Refused(Refusal::Revoked)]);
    assert_eq!(call.members(2), [2]);
}

#[test]
fn a_cut_off_side_sends_the_lost_device_nothing_and_warns_of_it_until_the_heal() {
    let mut call = people(7);
    gather(&mut call, 7).split(&["0-3", "4-6"]).becomes_call_of("0-3", 4_000);
    let frozen = call.view_number(4);
    give(&mut call, 4, [notice_about(6)]);
    // For longer than a question lives.
    call.advance(310_000);
    assert_eq!((call.phase(5), call.view_number(5)), (Some(Phase::CutOff), frozen));
    assert!(call.all_hear("4,5") && !call.hears(6, 4) && !call.hears(6, 5));
    assert!(overheard(&mut call, 4) && overheard(&mut call, 5));
    assert_eq!(held(&mut call, 0), 0);

    call.heal().within(3_000, |call| bars(call, 0, 6));
    call.becomes_call_of("0-5", 1_000);
    assert!(call.are_apart("0-5", "6") && !overheard(&mut call, 5));
}

#[test]
fn a_device_that_is_revoked_while_it_is_away_cannot_return() {
    let mut call = people(4);
    gather(&mut call, 4).make("3", "kill").becomes_call_of("0-2", 4_000);
    give(&mut call, 1, [notice_about(3)]);
    call.within(1_000, |call| bars(call, 0, 3));
    call.restart("3", "intact").advance(2_000);
    assert!(call.is_call_of("0-2") && call.are_apart("0-2", "3") && call.branch_ids(3).is_empty());
}

#[test]
fn holders_who_are_a_minority_remove_nobody_until_a_guest_agrees() {
    let mut call = people(3);
    gather(&mut call, 5);
    give(&mut call, 0, [notice_about(2)]);
    call.advance(5_000);
    let stays = |call: &mut Incident| {
        let hears = [0, 1, 3, 4].map(|speaker| call.hears(2, speaker));
        call.members(0).len() == 5 && call.all_hear("0,1,3,4") && hears == [false; 4]
    };
    assert!(stays(&mut call) && overheard(&mut call, 1));
    call.vote("3,4", false).advance(30_000);
    assert!(stays(&mut call) && call.status(3).unwrap().polls.is_empty());
    call.within(40_000, |call| !call.status(3).unwrap().polls.is_empty());
    call.advance(500).vote("3", true).becomes_call_of("0,1,3,4", 1_000);
}

#[test]
fn another_organisations_notice_does_nothing() {
    let mut call = people(4);
    gather(&mut call, 4);
    let forged = organisation(2).revoke(organisation(1).card(&person(3), 0).credential());
    let mut relabelled = forged.clone();
    relabelled.organisation = organisation(1).id();
    (0..3).for_each(|peer| give(&mut call, peer, [forged.clone(), relabelled.clone()]));
    assert!(call.advance(2_000).is_call_of("0-3") && held(&mut call, 0) == 0);
}

#[test]
fn a_backlog_of_notices_merges_under_loss_and_crosses_to_other_calls() {
    let mut call = people(7);
    give(&mut call, 1, (100..400).map(notice_about));
    give(&mut call, 2, (350..500).map(notice_about));
    give(&mut call, 6, [notice_about(99)]);
    let mut count = 0u32;
    call.drop_datagrams(move |_, _, _| {
        count = count.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        count >> 24 < 26
    });
    let ticket = call.start(0, false);
    call.join("1-4", &ticket).advance(2_000);
    let other = call.start(4, false);
    call.join("5,6", &other);
    call.within(20_000, |call| (0..7).all(|peer| held(call, peer) == 401));
}

#[test]
fn a_lost_tablet_neither_enters_a_channel_nor_draws_anybody_into_its_own_call() {
    let mut all = Incident::by_hand(4);
    all.issue_cards("0-3", &["MED-1"]).show_lan("0-3", 0);
    let lost = all.operate(3, |peer, _| peer.card().unwrap().credential().clone());
    let notice = all.authority().revoke(&lost);
    (0..3).for_each(|peer| give(&mut all, peer, [notice.clone()]));
    all.join_channel("3", "MED-1", Opening::Alone).advance(3_000);
    all.join_channel("0-2", "MED-1", Opening::WithCompany).becomes_call_of("0-2", 10_000);
    assert!(all.advance(10_000).is_call_of("0-2") && all.are_apart("0-2", "3"));

    all.restart("3", "empty").show_lan("3", 0).take_events();
    all.join_channel("3", "MED-1", Opening::WithCompany).advance(3_000);
    assert_eq!(endings(&mut all, 3).last(), Some(&Ending::Refused(Refusal::Revoked)));
}

#[test]
fn a_lost_tablet_is_put_out_whatever_else_goes_wrong() {
    // In the last two, the question fails while the call is down to two members.
    for seed in (0..20u32).chain([81, 343]) {
        let mut random = Random::from_seed(Digest::of("seed", &seed).0);
        let size = 3 + random.below(4);
        let network = "network = { delay_ms = 10, jitter_ms = 10, loss_percent = 3 }";
        let mut call = Incident::by_hand_with(size, &format!("seed = {seed}\n{network}"));
        (0..size).for_each(|peer| _ = call.enrol(peer, &organisation(1).card(&person(peer), 0)));
        gather(&mut call, size);
        let lost = random.below(size);
        let (holder, everybody) =
            ((lost + 1 + random.below(size - 1)) % size, format!("0-{}", size - 1));
        let faults = 1 + random.below(3);
        let given_before = random.below(faults);
        for fault in 0..faults {
            if fault == given_before {
                give(&mut call, holder, [notice_about(lost)]);
                call.advance(5 + random.below(60) as u64);
            }
            let cut = random.below(size - 1);
            let sides = [format!("0-{cut}"), format!("{}-{}", cut + 1, size - 1)];
            match random.below(4) {
                0 => call.split(&[&sides[0], &sides[1]]),
                1 => call.make(&everybody, "power_loss").restart(&everybody, "intact"),
                _ => call.restart(&random.below(size).to_string(), "intact"),
            };
            call.advance(random.below(4_000) as u64);
        }
        let rest: Vec<_> =
            (0..size).filter(|peer| *peer != lost).map(|it| it.to_string()).collect();
        println!("seed {seed}: {size} members, {lost} lost, {holder} told");
        call.heal().within(15_000, |call| bars(call, holder, lost));
        call.becomes_call_of(&rest.join(","), 5_000);
        // Frames that left before the removal may take 20 ms to arrive.
        assert!(call.advance(20).are_apart(&rest.join(","), &lost.to_string()));
    }
}

/// Peers 3 and 4 learn that they were dropped, from a member who cannot seat them.
#[test]
fn a_revoked_companion_hears_nothing_and_raises_no_alarm() {
    let mut call = people(5);
    gather(&mut call, 5).split(&["0-2", "3,4"]).becomes_call_of("0-2", 5_000);
    call.make("1,2", "kill").heal();
    assert!(call.advance(3_000).all_hear("3,4"));
    give(&mut call, 3, [notice_about(4)]);
    call.take_events();
    call.command(4, |peer, _, id| peer.set_urgent(id, true));
    assert!(call.advance(1_000).are_apart("3", "4"));
    assert!(!call.take_events().iter().any(|event| matches!(event, (3, Event::Urgent(..)))));
}

#[test]
fn a_revoked_member_that_cannot_be_put_out_is_sent_nothing() {
    let mut call = people(2);
    give(gather(&mut call, 2), 0, [notice_about(1)]);
    assert!(!call.advance(1_000).hears(1, 0) && overheard(&mut call, 0));
}

#[test]
fn a_device_that_learns_of_a_notice_gives_no_yes_to_a_persons_question() {
    let mut call = people(3);
    let subject = gather(&mut call, 5).device(2);
    let asked = call.command(3, |peer, now, id| peer.expel(now, id, subject)).unwrap();
    give(call.advance(100), 0, [notice_about(2)]);
    call.within(5_000, |call| bars(call, 3, 2));
    let answers_it = |(peer, event): &(usize, Event)| matches!(event, Event::Poll(it) if *peer < 2 && it.id == asked && it.mine.is_some());
    assert!(!call.take_events().iter().any(answers_it));
}
