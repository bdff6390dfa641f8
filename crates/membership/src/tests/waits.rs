//! Waits that others must not be able to draw out.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use muster_base::{Time, ms, wire};
use muster_link::Links;
use muster_net::Role;

use super::chains::turn_over;
use super::dice;
use super::room::{Letter, Room, address, identity};
use crate::message::{Message, Paxos, Status};
use crate::presence::Presence;
use crate::tuning::SLOWEST_SOURCE;
use crate::{Ballot, Refusal};

/// The round trip that `device` reckons with beside a call of 0 and 1, when it is in touch only with
/// three guests who take 400 ms to answer.
fn round_trip_among_slow_guests(device: usize) -> Duration {
    let (view, mut dice, mut now) = (Room::of(2).newest(), dice(2), Time::default());
    let mut all = Vec::from_iter((0..4).map(|_| Links::new(dice.fork())));
    let (mut presence, me) =
        (Presence::default(), (identity(device).device(), all[0].incarnation()));
    for guest in 1..4 {
        let holder = (identity(10 + guest).device(), all[guest].incarnation());
        assert!(presence.meet(now, &mut all[0], holder, Some(address(guest))));
        all[guest].open(now, me.1, Role::Guest, Some(address(0)));
    }
    let mut under_way = VecDeque::new();
    for tick in 0..400 {
        now = now + ms(10);
        for guest in Vec::from_iter(all[0].peers().filter(|_| tick % 20 == 0)) {
            all[0].ask(now, &guest);
        }
        for (from, links) in all.iter_mut().enumerate() {
            links.handle_timeout(now);
            let sent = std::iter::from_fn(|| links.poll_transmit(now));
            under_way.extend(sent.map(|transmit| (now + ms(200), from, transmit)));
        }
        while let Some((_, from, mut sent)) = under_way.pop_front_if(|(at, ..)| now >= *at) {
            all[usize::from(sent.to.port())].handle_datagram(now, address(from), &mut sent.bytes);
        }
    }
    presence.survey(now, &mut all[0], &view, (me, Status::default()), &mut BTreeMap::new());
    presence.round_trip()
}

#[test]
fn slow_guests_lengthen_no_wait_of_a_member_but_are_all_that_a_newcomer_can_go_by() {
    let [member, newcomer] = [0, 9].map(round_trip_among_slow_guests);
    assert!(member < ms(100) && newcomer >= ms(400), "{member:?} and {newcomer:?}");
}

#[test]
fn a_laggard_fetches_though_parts_of_broadcasts_keep_coming() {
    let mut room = Room::of(12);
    let (fetched, laggard) = (Rc::new(Cell::new(false)), room.incarnation(2));
    let seen = fetched.clone();
    room.meddler = Some(Box::new(move |_, letter| {
        let is_fetch = matches!(wire::decode(&letter.1), Some(Message::Fetch(_)));
        seen.set(seen.get() || (is_fetch && letter.0 == laggard));
        vec![letter]
    }));
    let (all, ahead) =
        (Vec::from_iter((2..12).map(|it| room.incarnation(it))), room.incarnation(0));
    let (next, mut dice) = (room.newest().number.next(), dice(3));
    for tick in 0..60 {
        let (now, junk) = (room.now, [dice.bytes::<32>(); 200].concat());
        room.at(1).links().broadcast(now, &all, &junk);
        let mut shards = 0..;
        room.lose(|it| it.to == address(2) && it.bytes.len() > 500 && shards.next() > Some(0));
        if tick >= 10 {
            assert!(room.at(2).links().is_gathering(), "nothing is half there at tick {tick}");
            room.at(2).handle_sign(ahead, next);
        }
        room.advance(5);
    }
    assert!(fetched.get(), "no fetch in 250 ms");
}

const NEWCOMER: usize = 8;

/// A newcomer has the founder's first ticket. The founder, who alone can prove it, is too busy to:
/// it answers only every other fetch, by sending the newcomer on to the newest member.
fn sent_on_by_its_issuer() -> Room {
    sent_on_with_ticket().0
}

fn sent_on_with_ticket() -> (Room, crate::Ticket) {
    let mut room = Room::of(1);
    let (ticket, issuer, mut is_late) = (room.ticket(0), room.incarnation(0), true);
    room.meddler = Some(Box::new(move |to, letter| match wire::decode(&letter.1) {
        Some(Message::Page(last, _)) => vec![(letter.0, wire::encode(&Message::Page(last, None)))],
        Some(Message::Legs(..)) if to == NEWCOMER && letter.0 == issuer => {
            is_late = !is_late;
            let referral = (issuer, wire::encode(&Message::TryAt(address(NEWCOMER - 1))));
            Vec::from_iter((!is_late).then_some(referral))
        }
        _ if to == NEWCOMER && letter.0 == issuer => Vec::new(),
        _ => vec![letter],
    }));
    for peer in 1..NEWCOMER {
        room.join(peer, 0);
        room.settle(&Vec::from_iter(0..=peer));
    }
    let mut members = Vec::from_iter(0..NEWCOMER);
    let now = room.now;
    room.at(members.remove(1)).leave(now);
    room.settle(&members);
    room.join_with(NEWCOMER, &ticket);
    (room, ticket)
}

fn is_told_unproven(room: &mut Room, peer: usize) -> bool {
    let now = room.now;
    room.at(peer).status(now).refusal == Some(Refusal::Unproven)
}

fn gives_up(room: &mut Room) -> bool {
    is_told_unproven(room, NEWCOMER)
}

#[test]
fn a_newcomer_waits_for_a_busy_issuer_though_the_others_have_no_chain() {
    let mut room = sent_on_by_its_issuer();
    for _ in 0..1_000 {
        room.advance(10);
        assert!(!gives_up(&mut room) && room.at(NEWCOMER).view().is_none());
    }
    room.meddler = None;
    room.settle(&[0, 2, 3, 4, 5, 6, 7, NEWCOMER]);
}

#[test]
fn it_waits_for_one_that_has_stalled_but_not_for_one_that_has_gone() {
    for comes_back in [true, false] {
        let (mut room, ticket) = sent_on_with_ticket();
        let now = room.now;
        room.at(NEWCOMER).take_word_of(now, &ticket);
        room.advance(1_000);
        let issuer = room.peers.remove(&0).unwrap();
        for _ in 0..500 {
            room.advance(10);
            assert!(!gives_up(&mut room));
        }
        if comes_back {
            room.meddler = None;
            room.peers.insert(0, issuer);
            room.within(5_000, |room| room.at(NEWCOMER).has_voice());
        } else {
            room.within(5_000, gives_up);
        }
    }
}

#[test]
fn a_source_that_is_always_busy_does_not_hold_a_newcomer_for_ever() {
    sent_on_by_its_issuer().within(SLOWEST_SOURCE.as_millis() as u64 + 3_000, gives_up);
}

const RETURNER: usize = 3;
const KEEPER: usize = 10;

/// All whom a returner knew have been replaced, and it has asked the others in vain. One alone keeps
/// the chain, and is too busy to serve it: it answers each fetch by naming another member.
fn sent_on_by_the_only_keeper() -> Room {
    let mut room = Room::of(4);
    let disk = room.peers.remove(&RETURNER).unwrap().disk;
    room.settle(&[0, 1, 2]);
    let keeps_nothing = |to, letter: Letter| match wire::decode(&letter.1) {
        Some(Message::Page(last, _)) if to != KEEPER => {
            vec![(letter.0, wire::encode(&Message::Page(last, None)))]
        }
        _ => vec![letter],
    };
    room.meddler = Some(Box::new(keeps_nothing));
    turn_over(&mut room, &[0, 1, 2], KEEPER);
    room.advance(1_000);
    let keeper = room.incarnation(KEEPER);
    room.meddler = Some(Box::new(move |to, letter| match wire::decode(&letter.1) {
        Some(Message::Legs(..)) if to == RETURNER && letter.0 == keeper => {
            vec![(keeper, wire::encode(&Message::TryAt(address(KEEPER + 1))))]
        }
        _ if to == RETURNER && letter.0 == keeper => Vec::new(),
        _ => keeps_nothing(to, letter),
    }));
    room.restart(RETURNER, &disk);
    room
}

#[test]
fn a_returner_waits_for_a_busy_keeper_though_the_others_have_no_chain() {
    let mut room = sent_on_by_the_only_keeper();
    let view = room.at(RETURNER).view().cloned();
    for tick in 0..2_500 {
        room.advance(10);
        assert!(!is_told_unproven(&mut room, RETURNER), "it is told after {tick}0 ms");
        assert_eq!(room.at(RETURNER).view().cloned(), view);
    }
    room.meddler = None;
    room.settle(&[RETURNER, 10, 11, 12]);
}

#[test]
fn a_keeper_that_is_always_busy_does_not_keep_a_returner_untold_for_ever() {
    let limit = SLOWEST_SOURCE.as_millis() as u64 + 3_000;
    sent_on_by_the_only_keeper().within(limit, |room| is_told_unproven(room, RETURNER));
}

#[test]
fn a_leader_that_is_outbid_in_every_view_makes_one_idle_view_and_still_leads() {
    let mut room = Room::of(4);
    let (before, rival) = (room.newest(), room.incarnation(1));
    for round in 1..20 {
        let busy = Paxos::Busy(Ballot { round: 2 * round, ..Ballot::zero(1) });
        room.tell(rival, 0, &Message::Paxos(room.newest().number, busy));
        room.advance(200);
    }
    room.advance(30_000);
    assert_eq!((room.newest().number, room.newest().leader), (before.number.next(), before.leader));
    room.join(4, 2);
    room.settle(&[0, 1, 2, 3, 4]);
}

#[test]
fn a_member_whose_vote_is_overtaken_by_the_certificate_comes_to_rest() {
    let mut room = Room::of(4);
    room.hung_disk = Some(3);
    room.join(4, 0);
    room.advance(100);
    let now = room.now;
    room.hung_disk = None;
    room.at(3).handle_saved(now, true);
    room.settle(&[0, 1, 2, 3, 4]);
    room.advance(5_000);
    let mut wakes = Vec::from_iter((0..400).map(|_| {
        room.advance(5);
        room.at(3).poll_timeout()
    }));
    wakes.dedup();
    assert!(wakes.len() < 50, "{} wakes in 2 s", wakes.len());
}
