//! No multicast, and everybody knows one address.

use muster_node::*;

use crate::lan::{Lan, address, card_for, name};

const BASE: usize = 0;

/// The introducer, on a channel of its own, with a tenth of all datagrams lost.
fn camp(seed: u8) -> Lan {
    let mut lan = Lan::of(&[], seed);
    lan.loss = 10;
    enrol(&mut lan, "Base", &["HQ"]);
    lan
}

/// Somebody who waits on these channels, and knows no address.
pub fn enrol(lan: &mut Lan, person: &str, channels: &[&str]) -> usize {
    let callsign = format!("MED-{}", lan.devices.len());
    let card = card_for(&lan.authority, person, &callsign, channels);
    start(lan, card)
}

pub fn start(lan: &mut Lan, card: Card) -> usize {
    let who = lan.add_stranger(card.clone());
    for channel in card.channels() {
        lan.act(who, |peer, now| peer.join_channel(now, channel, Opening::WithCompany)).unwrap();
    }
    who
}

pub fn via(lan: &mut Lan, who: usize, other: usize) {
    lan.act(who, |peer, _| peer.add_typed(address(other)));
}

fn arrive(lan: &mut Lan, person: &str, channels: &[&str]) -> usize {
    let who = enrol(lan, person, channels);
    via(lan, who, BASE);
    who
}

fn knows(lan: &Lan, who: usize, other: usize) -> bool {
    lan.devices[who].peer.neighbours().ranked().contains(&address(other))
}

pub fn together(lan: &Lan, team: &[usize]) -> bool {
    team.iter().all(|who| {
        let calls = lan.devices[*who].peer.status(lan.now);
        calls.iter().any(|call| call.in_touch.len() == team.len())
    })
}

pub fn revoke(lan: &mut Lan, lost: usize, told: usize) {
    let notice = lan.authority.revoke(lan.devices[lost].card.credential());
    lan.act(told, |peer, _| peer.take_notices([notice]));
}

#[test]
fn two_teams_find_their_own_people_and_the_introducer_hears_nobody() {
    for seed in 0..10 {
        let mut lan = camp(seed);
        let [med, log] = ["MED", "LOG"].map(|it| [(); 3].map(|_| arrive(&mut lan, "Ana", &[it])));
        lan.within(10_000, |lan| together(lan, &med) && together(lan, &log));
        lan.talk(med[0], med[2]);
        assert!(med.iter().all(|one| log.iter().all(|other| !knows(&lan, *one, *other))));
        let mut to_base = lan.sent.iter().filter(|(_, to, _)| *to == BASE);
        assert!(!to_base.any(|(.., bytes)| UNHURRIED.contains(&bytes[0])));
    }
}

#[test]
fn channels_stop_knocking_at_the_introducer_and_still_find_it_when_it_joins_one() {
    let mut lan = Lan::of(&[], 0);
    lan.add_stranger(card_for(&lan.authority, "Base", "BASE", &["MED"]));
    let [log, med] = ["LOG", "MED"].map(|it| [(); 3].map(|_| arrive(&mut lan, "Ana", &[it])));
    lan.within(10_000, |lan| together(lan, &med) && together(lan, &log));
    let since = lan.sent.len();
    lan.advance(30_000);
    let to_base = Vec::from_iter(lan.sent[since..].iter().filter(|(_, to, _)| *to == BASE));
    assert!(to_base.len() < 40 && to_base.iter().all(|(.., bytes)| bytes[0] == 0x8b));

    let channel = "MED".parse().unwrap();
    lan.act(BASE, |peer, now| peer.join_channel(now, &channel, Opening::WithCompany)).unwrap();
    lan.within(2_000, |lan| together(lan, &[BASE, med[0], med[1], med[2]]));
}

#[test]
fn a_ring_finds_a_name_and_knows_when_two_have_it() {
    for seed in 0..10 {
        let mut lan = camp(seed);
        let [ana, ben, _] = ["Ana", "Ben Okafor", "Ben Lund"].map(|it| arrive(&mut lan, it, &[]));
        lan.advance(5_000);
        assert!(!knows(&lan, ana, ben));
        lan.ring(ana, "ben");
        lan.misses(ana, Miss::Ambiguous(vec![name("MED-2"), name("MED-3")]), 4_000);
        lan.ring_up(ana, ben);
        lan.answer(ana, ben);
        assert_eq!(lan.devices[BASE].frames, 0);
    }
}

#[test]
fn it_does_not_matter_who_was_given_whose_address() {
    let mut lan = camp(0);
    let team = [(); 2].map(|_| enrol(&mut lan, "Ana", &["MED"]));
    team.iter().for_each(|who| via(&mut lan, BASE, *who));
    lan.within(10_000, |lan| together(lan, &team));
}

#[test]
fn an_introducer_that_comes_late_or_restarts_is_found_unaided() {
    let mut lan = camp(0);
    lan.loss = 0;
    lan.unplugged.insert(BASE);
    let [ana, ben] = ["Ana", "Ben"].map(|it| arrive(&mut lan, it, &["MED"]));
    let cy = arrive(&mut lan, "Cy", &[]);
    lan.advance(100_000);
    lan.unplugged.clear();
    lan.within(30_000, |lan| together(lan, &[ana, ben]));

    let card = lan.devices[BASE].card.clone();
    lan.add_stranger(card);
    lan.devices.swap_remove(BASE);
    lan.advance(20_000);
    lan.ring_up(ana, cy);
}

#[test]
fn outsiders_and_revoked_cards_are_told_nothing_and_named_to_nobody() {
    let mut lan = camp(0);
    lan.loss = 0;
    let lost_earlier = arrive(&mut lan, "Dee", &["MED"]);
    lan.advance(1_000);
    let foreign = Authority::new(name("Relief"), &[9; 32]);
    let outsider = start(&mut lan, card_for(&foreign, "Eve", "EVE", &["MED"]));
    via(&mut lan, outsider, BASE);
    let thief = arrive(&mut lan, "Flo", &["LOG"]);
    [lost_earlier, thief].into_iter().for_each(|lost| revoke(&mut lan, lost, BASE));
    let since = lan.sent.len();
    let ana = arrive(&mut lan, "Ana", &["LOG", "MED"]);
    lan.advance(40_000);
    for other in [lost_earlier, outsider, thief] {
        assert!(!knows(&lan, ana, other) && !knows(&lan, other, ana));
        let replies = lan.sent[since..].iter().filter(|sent| (sent.0, sent.1) == (BASE, other));
        // A hail's reply, a knock at another channel's gate, and an answer that holds only a key.
        let allowed: &[u8] = if other == outsider { &[0x8f] } else { &[0x8f, 0x82, 0x83] };
        let kinds = replies.map(|(.., bytes)| bytes[0]).filter(|kind| !allowed.contains(kind));
        assert_eq!((other, Vec::from_iter(kinds)), (other, Vec::new()));
    }
}

#[test]
fn a_revoked_introducer_is_told_no_channel_or_name() {
    let mut lan = camp(0);
    let team = [(); 2].map(|_| arrive(&mut lan, "Ana", &["MED"]));
    team.iter().for_each(|who| revoke(&mut lan, BASE, *who));
    let unaware = arrive(&mut lan, "Cy", &["MED"]);
    lan.advance(20_000);
    assert!(!knows(&lan, unaware, team[0]) && !knows(&lan, team[0], team[1]));
}

#[test]
fn a_notice_reaches_the_introducer_and_its_other_clients() {
    let mut lan = camp(0);
    let [ana, ben] = ["MED", "LOG"].map(|channel| arrive(&mut lan, "Ana", &[channel]));
    let lost = enrol(&mut lan, "Cy", &[]);
    revoke(&mut lan, lost, ana);
    lan.within(20_000, |lan| lan.devices[ben].peer.notices().summary().count == 1);
}

#[test]
fn a_recorded_request_earns_no_reply_from_anywhere() {
    let mut lan = camp(0);
    let [ana, eve] = [arrive(&mut lan, "Ana", &[]), enrol(&mut lan, "Eve", &[])];
    lan.loss = 0;
    lan.advance(2_000);
    let requests = lan.sent.iter().filter(|(from, _, bytes)| *from == ana && bytes[0] == 0x8b);
    let requests: Vec<_> = requests.map(|(.., bytes)| bytes.clone()).collect();
    assert!(requests.len() >= 2);
    let before = lan.bytes_from(BASE);
    for request in requests {
        [ana, eve].into_iter().for_each(|from| lan.send(from, BASE, request.clone()));
    }
    lan.advance(500);
    assert_eq!(lan.bytes_from(BASE), before);
}

/// The introducer's packets a second, both ways, once so many idle devices have settled.
fn load(devices: usize, seconds: u64) -> f64 {
    let mut lan = camp(0);
    lan.loss = 1;
    let all = Vec::from_iter((0..devices).map(|_| arrive(&mut lan, "Ana", &[])));
    lan.advance(seconds * 1_000);
    let before = lan.sent.len();
    lan.advance(seconds * 1_000);
    let rate = (lan.sent.len() - before) as f64 / seconds as f64;
    let bytes: usize = lan.sent[before..].iter().map(|(.., bytes)| bytes.len() + 28).sum();
    println!("{devices}: {rate:.1} packets/s, {:.1} kbit/s", bytes as f64 / 125.0 / seconds as f64);
    lan.ring_up(all[0], all[devices - 1]);
    rate
}

#[test]
fn the_load_stops_growing_with_the_organisation() {
    assert!(load(10, 30) < 3.0);
    assert!(load(500, 20) < 60.0);
}

#[test]
#[ignore = "takes minutes"]
fn load_of_a_whole_organisation() {
    assert!(load(6_000, 300) < 60.0);
}
