//! Two sites behind NATs that cannot be punched, and card holders in the open.

use muster_node::*;

use crate::introductions::{enrol, revoke, together, via};
use crate::lan::{Lan, address};

const BASES: [usize; 2] = [0, 1];
const TEAM: [usize; 6] = [2, 3, 4, 5, 6, 7];
/// One at each site.
const ANA: usize = 2;
const BEN: usize = 5;

/// The first `carriers` of the bases have agreed to carry.
fn sites(seed: u8, carriers: usize, channels: &[&str]) -> Lan {
    let mut lan = Lan::of(&[], seed);
    lan.loss = 1;
    for base in BASES {
        enrol(&mut lan, "Base", &[]);
        if base < carriers {
            assert!(lan.act(base, |peer, _| peer.carry()));
        }
    }
    for who in TEAM {
        enrol(&mut lan, "Ana", channels);
        lan.nats.insert(who, u8::from(who >= BEN));
        BASES.into_iter().for_each(|base| via(&mut lan, who, base));
    }
    lan
}

fn one_call(seed: u8, carriers: usize) -> Lan {
    let mut lan = sites(seed, carriers, &["MED"]);
    lan.within(10_000, |lan| together(lan, &TEAM));
    lan.advance(3_000);
    lan
}

/// The longest gap of any pair in the next while, in milliseconds.
fn longest_gap(lan: &mut Lan, fault: impl FnOnce(&mut Lan), millis: u64) -> u32 {
    lan.devices.iter_mut().for_each(|device| device.heard.clear());
    lan.advance(300);
    assert!(TEAM.iter().all(|who| lan.devices[*who].heard.len() == TEAM.len() - 1));
    fault(lan);
    lan.advance(millis);
    let spoken = (lan.now.as_micros() / 20_000) as u32;
    let pairs = TEAM.iter().flat_map(|who| lan.devices[*who].heard.values());
    pairs.map(|(last, gap)| 20 * (spoken - last).max(*gap)).max().unwrap()
}

fn route(lan: &Lan, from: usize, to: usize) -> Route {
    let (peer, other) = (&lan.devices[from].peer, lan.devices[to].peer.device());
    peer.routes(lan.branch_ids(from)[0]).into_iter().find(|it| it.device == other).unwrap()
}

fn carrier(lan: &Lan, from: usize, to: usize) -> Option<usize> {
    let carrier = lan.devices[from].peer.carrier_of(route(lan, from, to).health.address?)?;
    BASES.into_iter().find(|base| address(*base) == carrier)
}

fn is_apart(lan: &Lan, who: usize) -> bool {
    lan.branch_ids(who).iter().any(|branch_id| lan.devices[who].peer.is_apart(lan.now, *branch_id))
}

#[test]
fn two_sites_share_one_call_through_a_carrier_that_hears_nothing() {
    for seed in 0..8 {
        let mut lan = one_call(seed, 1);
        assert!(longest_gap(&mut lan, |_| {}, 2_000) <= 200, "seed {seed}");
        assert_eq!((carrier(&lan, ANA, BEN), carrier(&lan, ANA, ANA + 1)), (Some(0), None));
        assert_eq!(lan.devices[0].frames, 0);
        assert!(!TEAM.iter().any(|who| is_apart(&lan, *who)));
    }
}

#[test]
fn a_lost_packet_puts_nobody_of_one_site_on_the_carrier() {
    for seed in 0..4 {
        let mut lan = one_call(seed, 1);
        for _ in 0..500 {
            lan.advance(10);
            let pairs =
                TEAM.chunks(3).flat_map(|site| (0..3).map(|n| (site[n], site[(n + 1) % 3])));
            assert_eq!(pairs.filter_map(|(a, b)| carrier(&lan, a, b)).count(), 0, "seed {seed}");
        }
    }
}

#[test]
fn a_second_carrier_takes_over_within_half_a_second() {
    for seed in 0..8 {
        let mut lan = one_call(seed, 2);
        let seats = |lan: &Lan| {
            lan.devices[ANA].peer.status(lan.now)[0].view.clone().unwrap().seats.clone()
        };
        let (first, before) = (carrier(&lan, ANA, BEN).unwrap(), seats(&lan));
        let gap = longest_gap(&mut lan, |lan| _ = lan.unplugged.insert(first), 4_000);
        assert!(gap <= 400, "seed {seed}: {gap} ms");
        assert_eq!(carrier(&lan, ANA, BEN), Some(1 - first));
        assert_eq!(seats(&lan), before, "seed {seed}");
    }
}

#[test]
fn so_it_does_if_only_one_site_stops_hearing_the_first() {
    for seed in 0..8 {
        let mut lan = one_call(seed, 2);
        let first = carrier(&lan, ANA, BEN).unwrap();
        let cut = |lan: &mut Lan| lan.cuts.extend(TEAM[3..].iter().map(|who| (first, *who)));
        let gap = longest_gap(&mut lan, cut, 4_000);
        assert!(gap <= 500, "seed {seed}: {gap} ms");
    }
}

#[test]
fn a_site_whose_nat_gives_it_new_addresses_is_carried_again_before_anybody_is_dropped() {
    let gaps = Vec::from_iter((0..6).map(|seed| {
        let mut lan = one_call(seed, 1 + usize::from(seed % 2));
        longest_gap(&mut lan, |lan| _ = lan.ports.insert(1, 9_000), 3_000)
    }));
    assert!(gaps.iter().all(|gap| *gap <= 700), "{gaps:?} ms");
}

#[test]
fn a_direct_way_is_taken_when_it_opens_and_the_carrier_again_when_it_closes() {
    for seed in 0..8 {
        let mut lan = one_call(seed, 1);
        let gap = longest_gap(&mut lan, |lan| lan.can_punch = true, 20_000);
        assert!(gap <= 200, "seed {seed}: {gap} ms");
        let way = route(&lan, ANA, BEN).health;
        assert_eq!((way.direct, way.address), (true, Some(address(BEN))), "seed {seed}");
        let gap = longest_gap(&mut lan, |lan| lan.can_punch = false, 4_000);
        assert!(gap <= 500, "seed {seed}: {gap} ms");
        assert_eq!(carrier(&lan, ANA, BEN), Some(0), "seed {seed}");
    }
}

#[test]
fn with_no_carrier_both_sites_are_told_until_one_agrees() {
    for seed in 0..4 {
        let mut lan = sites(seed, 0, &["MED"]);
        lan.within(30_000, |lan| TEAM.iter().all(|who| is_apart(lan, *who)));
        assert!(together(&lan, &TEAM[..3]) && together(&lan, &TEAM[3..]));
        assert!(lan.sent.iter().all(|(.., bytes)| !PARCELS.contains(&bytes[0])));
        lan.act(0, |peer, _| peer.carry());
        lan.within(20_000, |lan| together(lan, &TEAM));
        lan.within(20_000, |lan| !TEAM.iter().any(|who| is_apart(lan, *who)));
    }
}

#[test]
fn nobody_is_told_of_a_member_who_has_died_or_of_newcomers() {
    let mut lan = sites(0, 0, &["MED"]);
    lan.nats.clear();
    lan.within(10_000, |lan| together(lan, &TEAM));
    lan.unplugged.insert(BEN);
    for tenth in 0..400 {
        if tenth % 100 == 0 {
            let newcomer = enrol(&mut lan, "Cy", &["MED"]);
            via(&mut lan, newcomer, 0);
        }
        lan.advance(100);
        assert!(!TEAM.iter().any(|who| *who != BEN && is_apart(&lan, *who)));
    }
}

/// The introducer that is lost can never take its word back.
#[test]
fn nor_of_one_who_was_apart_and_has_been_in_the_call_since() {
    for seed in 0..2 {
        let mut lan = sites(seed, 0, &["MED"]);
        lan.nats.clear();
        lan.within(10_000, |lan| together(lan, &TEAM));
        lan.cuts.extend(TEAM.iter().flat_map(|who| [(*who, BEN), (BEN, *who)]));
        lan.within(40_000, |lan| TEAM.iter().all(|who| is_apart(lan, *who)));
        lan.advance(15_000);
        lan.unplugged.insert(BASES[1]);
        lan.cuts.clear();
        lan.within(5_000, |lan| together(lan, &TEAM));
        lan.advance(2_000);
        for second in 0..40 {
            lan.unplugged.extend((second == 3).then_some(BEN));
            let is_told = |who: &usize| *who != BEN && is_apart(&lan, *who);
            assert!(!TEAM.iter().any(is_told), "seed {seed}, after {second} s");
            lan.advance(1_000);
        }
    }
}

#[test]
fn one_who_is_apart_once_more_is_told_of_again() {
    let mut lan = sites(0, 0, &["MED"]);
    lan.nats.clear();
    for _ in 0..2 {
        lan.within(10_000, |lan| together(lan, &TEAM) && !is_apart(lan, ANA));
        lan.cuts.extend(TEAM.iter().flat_map(|who| [(*who, BEN), (BEN, *who)]));
        lan.within(25_000, |lan| TEAM.iter().all(|who| is_apart(lan, *who)));
        lan.cuts.clear();
    }
}

#[test]
fn nor_of_a_frozen_call_and_its_successor_that_reach_each_other() {
    for seed in 0..3 {
        let mut lan = sites(seed, 0, &["MED"]);
        lan.nats.clear();
        lan.within(10_000, |lan| together(lan, &TEAM));
        let (near, far) = TEAM.split_at(3);
        lan.cuts.extend(near.iter().flat_map(|a| far.iter().flat_map(|b| [(*a, *b), (*b, *a)])));
        lan.advance(5_000);
        for who in near {
            let branch_id = lan.branch_ids(*who)[0];
            lan.act(*who, |peer, now| peer.regroup(now, branch_id)).unwrap();
            lan.advance(500);
        }
        lan.within(40_000, |lan| TEAM.iter().all(|who| is_apart(lan, *who)));
        lan.cuts.clear();
        lan.advance(10_000);
        for _ in 0..60 {
            lan.advance(500);
            assert!(!TEAM.iter().any(|who| is_apart(&lan, *who)), "seed {seed}");
        }
    }
}

#[test]
fn a_ring_crosses_two_nats() {
    for seed in 0..8 {
        let mut lan = sites(seed, 1, &[]);
        lan.advance(2_000);
        lan.ring_up(ANA, BEN);
        lan.answer(ANA, BEN);
    }
}

#[test]
fn nothing_is_carried_for_or_to_a_revoked_card() {
    let mut lan = one_call(0, 1);
    revoke(&mut lan, BEN, 0);
    lan.advance(100);
    let since = lan.sent.len();
    lan.advance(3_000);
    assert!(
        !lan.sent[since..].iter().any(|it| (it.0, it.1) == (0, BEN) && PARCELS.contains(&it.2[0]))
    );
}

#[test]
fn a_recorded_parcel_is_not_carried_again() {
    let mut lan = one_call(0, 1);
    lan.unplugged.extend(TEAM);
    lan.advance(100);
    let is_parcel = |it: &&(usize, usize, Vec<u8>)| it.0 == ANA && PARCELS.contains(&it.2[0]);
    let mut recorded = lan.sent.iter().filter(is_parcel).nth(20).unwrap().2.clone();
    let before = lan.bytes_from(0);
    lan.act(0, |peer, now| peer.handle_datagram(now, address(ANA), &mut recorded));
    lan.advance(1);
    assert_eq!(lan.bytes_from(0), before);
}

#[test]
fn one_client_gets_two_megabits_a_second_at_most() {
    let mut lan = one_call(0, 1);
    let (branch_id, since) = (lan.branch_ids(ANA)[0], lan.sent.len());
    lan.unplugged.extend([3, 4]);
    for sequence in 0..3_000 {
        let frame = Frame { sequence: 1 << 20 | sequence, payload: vec![0; 1_000] };
        lan.act(ANA, |peer, now| peer.speak(now, branch_id, &frame, now)).unwrap();
        lan.advance(1);
    }
    let long = |from| {
        let sent = lan.sent[since..].iter().filter(|it| it.0 == from && it.2.len() > 1_000);
        sent.filter(|it| PARCELS.contains(&it.2[0])).map(|it| it.2.len()).sum::<usize>()
    };
    assert!(
        long(ANA) > 1_500_000 && (250_000..1_000_000).contains(&long(0)),
        "{} {}",
        long(ANA),
        long(0)
    );
}

/// How long after an outage of `who` everybody hears everybody again. A carrier also restarts.
fn back_after(seed: u8, who: &[usize], seconds: u64) -> u128 {
    let mut lan = sites(seed, 1, &["MED"]);
    lan.unplugged.insert(BASES[1]);
    lan.within(10_000, |lan| together(lan, &TEAM));
    lan.unplugged.extend(who);
    lan.advance(1_000 * seconds + 130 * u64::from(seed));
    if who == [0] {
        restart_carrier(&mut lan);
    }
    lan.unplugged.retain(|it| *it == BASES[1]);
    lan.devices.iter_mut().for_each(|device| device.heard.clear());
    let hears_all = |lan: &Lan, who: &usize| lan.devices[*who].heard.len() == TEAM.len() - 1;
    lan.within(30_000, |lan| TEAM.iter().all(|who| hears_all(lan, who))).as_millis()
}

fn restart_carrier(lan: &mut Lan) {
    lan.add_stranger(lan.devices[0].card.clone());
    lan.devices.swap_remove(0);
    lan.act(0, |peer, _| peer.carry());
}

#[test]
fn the_way_through_a_carrier_is_back_within_two_seconds_of_a_long_outage() {
    for who in [&[BEN][..], &[0]] {
        let times = Vec::from_iter((0..6).map(|seed| back_after(seed, who, 5 + 12 * seed as u64)));
        println!("{who:?}: {times:?} ms");
        assert!(times.iter().all(|it| *it <= 2_000), "{who:?}: {times:?} ms");
    }
}

#[test]
fn a_carrier_that_has_long_been_silent_is_told_of_until_it_answers() {
    let mut lan = one_call(0, 1);
    let lost = |lan: &Lan| {
        Vec::from_iter(lan.devices[ANA].peer.carriers_lost(lan.now).iter().map(|it| it.0))
    };
    assert_eq!(lost(&lan), []);
    lan.unplugged.extend(BASES);
    lan.within(8_000, |lan| lost(lan) == [address(0)]);
    lan.unplugged.clear();
    lan.within(2_000, |lan| lost(lan).is_empty());
}

#[test]
fn an_idle_device_that_has_taken_another_way_can_be_rung_at_once() {
    let mut lan = sites(0, 1, &[]);
    lan.advance(2_000);
    lan.ports.insert(1, 9_000);
    lan.act(BEN, |peer, now| peer.handle_reached(now, address(0)));
    lan.advance(500);
    lan.ring_up(ANA, BEN);
}

#[test]
fn a_carrier_that_the_lan_shows_is_used_and_not_remembered() {
    let mut lan = Lan::of(&[], 0);
    let [base, ana, ben] = [&[][..], &["MED"], &["MED"]].map(|it| enrol(&mut lan, "Ana", it));
    lan.act(base, |peer, _| peer.carry());
    lan.nats.extend([(ana, 0), (ben, 1)]);
    via(&mut lan, ben, base);
    lan.act(ana, |peer, _| peer.set_nearby_carriers(vec![address(base)]));
    lan.within(10_000, |lan| together(lan, &[ana, ben]));
    assert_eq!(lan.devices[ana].peer.neighbours().introducers(), []);
}

#[test]
fn nobody_is_unanswered_in_a_sound_call_and_a_way_that_fails_outwards_is() {
    let mut lan = one_call(0, 1);
    lan.loss = 0;
    for _ in 0..100 {
        lan.advance(100);
        let unanswered = lan.act(ANA, Peer::unanswered);
        assert_eq!((unanswered.awaited, unanswered.knocked), (vec![], vec![]));
    }
    lan.cuts.insert((ANA, 0));
    lan.advance(1_200);
    assert_eq!(lan.act(ANA, Peer::unanswered).awaited[0], address(0));
}

#[test]
fn so_is_a_member_who_is_still_heard_whichever_of_the_two_leads() {
    for (mute, other) in [(0, 1), (1, 0)] {
        let mut lan = Lan::of(&[], 0);
        let pair = [(); 2].map(|()| enrol(&mut lan, "Ana", &["MED"]));
        lan.act(0, |peer, _| peer.set_nearby(vec![address(1)]));
        lan.within(10_000, |lan| together(lan, &pair));
        for _ in 0..300 {
            lan.advance(100);
            assert_eq!(lan.act(mute, Peer::unanswered).awaited, []);
        }
        lan.cuts.insert((mute, other));
        lan.advance(1_200);
        assert_eq!(lan.act(mute, Peer::unanswered).awaited, [address(other)], "{mute}");
    }
}

/// Prints what it costs a carrier that 2,000 clients wait for.
#[test]
#[ignore = "a measurement, which takes a minute"]
fn a_carrier_with_a_whole_region_restarts() {
    let mut lan = Lan::of(&[], 0);
    enrol(&mut lan, "Base", &[]);
    lan.act(0, |peer, _| peer.carry());
    let clients = Vec::from_iter((0..2_000).map(|_| enrol(&mut lan, "Ana", &[])));
    clients.iter().for_each(|who| via(&mut lan, *who, 0));
    let carried = |lan: &Lan| {
        clients.iter().filter(|who| !lan.devices[**who].peer.carriers().is_empty()).count()
    };
    let report = |lan: &mut Lan, text: &str, seconds: u64| {
        let (since, worked) = (lan.sent.len(), lan.devices[0].worked);
        lan.advance(1_000 * seconds);
        let [inward, outward] = [false, true].map(|is_out| {
            let sent = lan.sent[since..].iter().filter(|it| (it.0 == 0) == is_out);
            let bytes: usize = sent.clone().map(|it| it.2.len() + 28).sum();
            (sent.count() as u64 / seconds, bytes as u64 / 125 / seconds)
        });
        let (work, carried) = ((lan.devices[0].worked - worked) / seconds as u32, carried(lan));
        println!("{text}: packets and kbit a second, in {inward:?}, out {outward:?}");
        println!("    {work:?} of work a second, {carried} carried");
    };
    lan.advance(20_000);
    report(&mut lan, "idle", 20);
    lan.unplugged.insert(0);
    lan.advance(60_000);
    report(&mut lan, "off", 10);
    restart_carrier(&mut lan);
    lan.unplugged.clear();
    (1..=6).for_each(|second| report(&mut lan, &format!("second {second}"), 1));
    lan.within(120_000, |lan| carried(lan) == clients.len());
}
