//! Somebody who is shut out has a seat, and so the view's key. They hear nothing, and the others miss nothing.

use std::cell::Cell;
use std::rc::Rc;

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::{Authority, Frame, Peer, Person};

use crate::{MED, PROMISED_GAP, UNNOTICED, expel, for_seeds, gather, site};

const MULTICAST: u8 = 0x85;

/// Like [`site`], on one Wi-Fi that carries multicast.
fn camp(people: usize, seed: u64) -> Incident {
    let all = format!("0-{}", people - 1);
    let wifi = "kbit = 24000, packet_us = 200, multicast_kbit = 6000, multicast_loss_percent = 2";
    let radio = format!("radio = [{{ name = 'camp', members = '{all}', {wifi} }}]");
    let mut camp =
        Incident::by_hand_with(people, &format!("seed = {seed}\nnetwork.delay_ms = 1\n{radio}"));
    camp.issue_cards(&all, &[MED]).show_lan(&all, 0);
    camp
}

/// Gives `holder` the notice about `lost`.
fn revoke(site: &mut Incident, holder: usize, lost: usize) {
    let lost = site.operate(lost, |peer, _| peer.card().unwrap().credential().clone());
    let notice = site.authority().revoke(&lost);
    site.operate(holder, |peer, _| peer.take_notices([notice]));
}

/// Lets time pass, in which `listener` plays no frame of `speakers`.
#[track_caller]
fn is_deaf_to(site: &mut Incident, listener: usize, speakers: &[usize], ms: u64) {
    let played = |site: &mut Incident| {
        Vec::from_iter(speakers.iter().map(|it| site.last_played_if_any(listener, *it)))
    };
    let before = played(site);
    assert_eq!(played(site.advance(ms)), before, "the last frames that {listener} has played");
}

/// How many datagrams from `speaker` reach `listener` in a second by multicast.
fn multicasts(site: &mut Incident, speaker: usize, listener: usize) -> usize {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    site.drop_datagrams(move |from, to, bytes| {
        count.update(|it| it + usize::from((from, to, bytes[0]) == (speaker, listener, MULTICAST)));
        false
    });
    site.advance(1_000).drop_nothing();
    counted.get()
}

/// Persons 0 and 1 vote person 2 out, beside a full disk. Person 1 hangs up, and a call of two expels nobody.
#[test]
fn a_voter_is_heard_while_its_verdict_is_put_to_the_people_again() {
    for_seeds(0..4, |seed| {
        let mut site = site(4, seed);
        gather(&mut site, "0-2");
        site.step("do = 'disk', who = '1', full = true").command(0, Peer::cancel_tickets).unwrap();
        let subject = site.advance(3_000).device(2);
        site.command(0, |peer, now, branch_id| peer.expel(now, branch_id, subject)).unwrap();
        site.advance(100).vote("1", true).advance(3_000).command(1, Peer::leave).unwrap();
        site.advance(5_000).join_channel("3", MED, WithCompany).advance(3_000);
        assert_eq!(site.members(0), [0, 2, 3]);
        is_deaf_to(site.listen(), 2, &[0], 5_000);
        assert!(site.gap(3, 0) <= UNNOTICED, "the newcomer misses {} ms", site.gap(3, 0));
    });
}

#[test]
fn whoever_remembers_a_bar_multicasts_to_all_but_its_subject_until_the_people_spare_them() {
    for_seeds(0..4, |seed| {
        let mut camp = camp(9, seed);
        gather(&mut camp, "0-2");
        expel(&mut camp, &[0, 1], 2);
        for person in [0, 1] {
            camp.advance(1_000).command(person, Peer::leave).unwrap();
        }
        gather(camp.advance(5_000).join_channel("3", MED, Alone), "2-8");
        is_deaf_to(camp.join_channel("0", MED, WithCompany), 2, &[0], 5_000);
        assert!(camp.all_hear("0,3-8") && multicasts(&mut camp, 0, 3) > 10);
        camp.listen().vote("3-6", false).becomes_call_of("0,2-8", 2_000);
        assert!(camp.longest_gap("0,3-8") <= 2 * UNNOTICED);
    });
}

#[test]
fn nobody_passes_an_alert_to_somebody_whom_only_its_author_shuts_out() {
    let mut site = site(5, 0);
    gather(&mut site, "0-2");
    expel(&mut site, &[0, 1], 2);
    for person in [0, 1] {
        site.advance(1_000).command(person, Peer::leave).unwrap();
    }
    gather(site.advance(5_000).join_channel("3", MED, Alone), "2-4");
    site.join_channel("0", MED, WithCompany).advance(3_000);
    let alert = (muster_node::Body::ALERT, 0);
    site.command(0, |peer, now, branch_id| peer.write_note(now, branch_id, alert, None)).unwrap();
    assert!(site.advance(9_000).members(3).contains(&2));
    let held = [2, 3, 4].map(|it| site.operate(it, |peer, _| peer.board().all().count()));
    assert_eq!(held, [0, 1, 1]);
}

#[test]
fn a_revoked_member_of_a_frozen_call_opens_no_multicast() {
    for_seeds(0..4, |seed| {
        let mut camp = camp(12, seed);
        gather(&mut camp, "0-11");
        revoke(camp.advance(3_000).make("6-11", "kill").advance(70_000).listen(), 0, 5);
        is_deaf_to(camp.advance(500), 5, &[0, 1, 2, 3, 4], 5_000);
        assert!(camp.longest_gap("0-4") <= 2 * UNNOTICED && multicasts(&mut camp, 0, 1) > 10);
    });
}

/// Most of the call die during the vote, so its last yeses make a verdict and no view.
#[test]
fn whoever_is_voted_out_of_a_frozen_call_opens_no_multicast_before_or_after_a_regroup() {
    for_seeds(0..4, |seed| {
        let mut camp = camp(12, seed);
        gather(&mut camp, "0-11");
        let subject = camp.advance(70_000).device(4);
        camp.command(0, |peer, now, branch_id| peer.expel(now, branch_id, subject)).unwrap();
        camp.advance(500).vote("5-7", true).advance(2_000).make("5-11", "kill").advance(3_000);
        camp.vote("1-3", true);
        is_deaf_to(camp.advance(2_000).listen(), 4, &[0, 1, 2, 3], 3_000);
        for person in 0..4 {
            camp.command(person, Peer::regroup).unwrap();
            is_deaf_to(&mut camp, 4, &[0, 1, 2, 3], 1_000);
        }
        assert!(camp.longest_gap("0-3") <= PROMISED_GAP, "{} ms", camp.longest_gap("0-3"));
    });
}

/// Most are guests, who do not answer, so the revoked device keeps its seat.
#[test]
fn a_camp_of_sixty_keeps_time_as_twenty_talkers_draw_keys() {
    for_seeds(0..2, |seed| {
        let talkers: [usize; 20] = std::array::from_fn(|at| 3 * at);
        let wifi = "kbit = 24000, packet_us = 200, multicast_kbit = 6000";
        let radio = format!("radio = [{{ name = 'camp', members = '0-60', {wifi} }}]");
        let mut camp =
            Incident::by_hand_with(61, &format!("seed = {seed}\nnetwork.delay_ms = 1\n{radio}"));
        let ticket = camp.issue_cards("0-19", &[]).fall_silent().start(0, false);
        for person in 1..60 {
            camp.join(&person.to_string(), &ticket).advance(250);
        }
        let mut sequences = 1..;
        let mut talk = |camp: &mut Incident, ms: usize| {
            for sequence in sequences.by_ref().take(ms / 20) {
                let frame = Frame { sequence, payload: vec![0; 80] };
                for talker in talkers {
                    camp.command(talker, |peer, now, branch_id| {
                        _ = peer.speak(now, branch_id, &frame, now)
                    });
                    camp.advance(1);
                }
            }
            talkers.map(|talker| camp.last_played(19, talker))
        };
        talk(camp.advance(10_000), 3_000);
        assert!(talkers.iter().all(|it| camp.hears(19, *it)));
        revoke(camp.listen(), 5, 19);
        let overheard = talk(&mut camp, 1_000);
        // A new view, for which each draws again.
        let ticket = camp.invite(0);
        assert_eq!(talk(camp.join("60", &ticket), 3_000), overheard);
        assert_eq!(camp.members(0).len(), 61);
        let pairs = talkers.into_iter().flat_map(|talker| (0..60).map(move |it| (it, talker)));
        let pairs = pairs.filter(|(listener, talker)| listener != talker && *listener != 19);
        let gap = pairs.map(|(listener, talker)| camp.gap(listener, talker)).max().unwrap();
        println!("seed {seed}: the longest gap is {gap} ms");
        assert!(gap <= PROMISED_GAP);
    });
}

/// Person 3 has no card, and person 4 another organisation's. Person 5 comes later.
#[test]
fn guests_are_warned_of_a_revoked_member_and_not_heard_by_it_whatever_they_answer() {
    for_seeds(0..4, |seed| {
        let mut call = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        let (name, callsign) = ("Sam".parse().unwrap(), "S1".parse().unwrap());
        let others = Authority::new("Others".parse().unwrap(), &[9; 32]);
        call.enrol(4, &others.card(&Person { name, callsign, channels: Vec::new() }, 0));
        let ticket = call.issue_cards("0-2", &[]).start(0, false);
        call.join("1-4", &ticket).becomes_call_of("0-4", 3_000).advance(20_000).listen();
        let is_warned = |call: &mut Incident, guest| {
            call.command(guest, |peer, _, id| peer.revoked_listeners(id).len() == 1)
        };

        revoke(&mut call, 0, 2);
        is_deaf_to(call.advance(200), 2, &[0, 1, 3, 4], 2_000);
        is_deaf_to(call.vote("3,4", false), 2, &[0, 1, 3, 4], 2_000);
        assert!(is_warned(&mut call, 3) && is_warned(&mut call, 4));
        assert!(call.longest_gap("0,1,3,4") <= UNNOTICED);
        assert_eq!(call.operate(3, |peer, _| peer.notices().iter().count()), 0);

        let ticket = call.invite(0);
        call.restart("3", "intact").join("5", &ticket).within(2_000, |it| it.all_hear("0,1,3-5"));
        is_deaf_to(call.advance(100), 2, &[3, 5], 2_000);
        assert!(is_warned(&mut call, 3) && is_warned(&mut call, 5));
    });
}

#[test]
fn guests_warn_a_later_guest_when_no_card_holder_is_left() {
    for_seeds(0..4, |seed| {
        let mut call = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork.delay_ms = 10"));
        let ticket = call.issue_cards("0-1", &[]).start(0, false);
        call.join("1-4", &ticket).becomes_call_of("0-4", 3_000).advance(5_000).listen();
        revoke(&mut call, 0, 1);
        call.advance(1_000).command(0, Peer::leave).unwrap();
        let ticket = call.advance(3_000).command(2, |peer, now, id| peer.invite(now, id)).unwrap();
        call.join("5", &ticket).within(2_000, |it| it.all_hear("2-5"));
        is_deaf_to(call.advance(100), 1, &[2, 3, 4, 5], 2_000);
        call.restart("3", "intact").within(2_000, |it| it.all_hear("2-5"));
        is_deaf_to(call.advance(100), 1, &[2, 3, 4, 5], 2_000);
    });
}

/// Only person 0 knows of the bar, and has asked in vain. Its disk is lost, and persons 2 and 3 are dropped
/// before the call closes.
#[test]
fn no_microphone_follows_a_recovery_to_somebody_whom_a_member_has_named_as_barred() {
    for_seeds(0..4, |seed| {
        let mut site = site(6, seed);
        gather(&mut site, "0-2");
        expel(&mut site, &[0, 1], 2);
        for person in [0, 1] {
            site.advance(1_000).command(person, Peer::leave).unwrap();
        }
        gather(site.advance(5_000).join_channel("3", MED, Alone), "2-5");
        site.join_channel("0", MED, WithCompany).advance(3_000);
        site.split(&["0,4,5", "2", "3"]).becomes_call_of("0,4,5", 5_000);
        let closed = site.make("0,4,5", "kill").restart("4,5", "intact").branch_ids(3);
        site.restart("0", "empty").show_lan("0", 0).join_channel("0", MED, WithCompany);
        site.becomes_call_of("0,4,5", 10_000).split(&["0,3-5", "2"]);
        is_deaf_to(site.becomes_call_of("0,3-5", 10_000).heal(), 2, &[3, 4, 5], 10_000);
        assert!(site.branch_ids(3) != closed && site.members(3) == [0, 2, 3, 4, 5]);
        assert!(site.all_hear("0,3-5"));
        assert_eq!(site.command(3, |peer, _, branch_id| peer.barred_listeners(branch_id).len()), 1);
        assert!(site.press("3").advance(500).hears(2, 3));
    });
}
