//! Which views are believed, and what it takes to prove one to somebody far behind.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use muster_base::{DeviceId, Digest, wire};
use muster_consensus::{Certified, MAX_BARRED, MAX_TICKETS, Step};

use super::room::{Room, identity};
use crate::archive::{Archive, Pages};
use crate::changes::ViewDiff;
use crate::history::{Chain, History, Leg};
use crate::message::Message;
use crate::{Content, Refusal, View, ViewNumber};

const MB: usize = 1024 * 1024;

/// Each way to offer `base` without a vote, to a peer that has `known`.
fn offers(known: &View, base: View) -> [Message; 2] {
    let jump = Leg::Jump(Box::new(ViewDiff::between(known, &base)), Vec::new());
    let chain = Chain { after: base.number, base: Some(Arc::new(base)), steps: Vec::new() };
    [Message::Legs(vec![jump], Vec::new()), Message::Legs(vec![Leg::Chain(chain)], Vec::new())]
}

fn cancel_tickets(room: &mut Room, member: usize, views: usize) {
    for _ in 0..views {
        let before = room.newest();
        room.at(member).cancel_tickets().unwrap();
        room.within(100, |room| room.newest() != before);
    }
}

/// Replaces each of `members` by a newcomer, numbered from `first`, and gives those.
pub(super) fn turn_over(room: &mut Room, members: &[usize], first: usize) -> Vec<usize> {
    let mut now_in = members.to_vec();
    for (old, new) in members.iter().zip(first..) {
        room.join(new, *old);
        now_in.push(new);
        room.settle(&now_in);
        let now = room.now;
        room.at(now_in.remove(0)).leave(now);
        room.settle(&now_in);
    }
    now_in
}

#[test]
fn an_expelled_member_cannot_give_a_cut_off_peer_a_false_view() {
    let mut room = Room::of(5);
    let laggard = room.peers.remove(&4).unwrap();
    room.move_to_expel(0, 3);
    room.settle(&[0, 1, 2]);
    let (view, number) = (laggard.membership.view().unwrap().clone(), room.newest().number);
    let others = std::mem::replace(&mut room.peers, [(4, laggard)].into());
    room.advance(3_000);

    let (seats, leader) = (view.seats[3..].to_vec(), identity(3).device());
    let offers =
        offers(&view, View::unchecked(Content { number, seats, leader, ..Content::clone(&view) }));
    let (expelled, knock) = room.application(3, view.number);
    for _ in 0..200 {
        room.knock(0, 4, &knock);
        room.advance(100);
        offers.iter().for_each(|offer| room.tell(expelled, 4, offer));
    }
    assert_eq!(room.at(4).view(), Some(&view));

    // Nor do its lies keep the peer from the real call.
    room.peers.extend(others);
    room.within(2_000, |room| {
        offers.iter().for_each(|offer| room.tell(expelled, 4, offer));
        room.is_call_of(&[0, 1, 2, 4])
    });
}

#[test]
fn a_newcomer_believes_no_member_but_its_issuer_about_a_view_that_its_ticket_does_not_name() {
    let mut room = Room::of(3);
    let (ticket, view, member) = (room.ticket(0), room.newest(), room.incarnation(1));
    room.peers.remove(&0);
    room.meddler = Some(Box::new(|to, letter| Vec::from_iter((to != 3).then_some(letter))));
    room.join_with(3, &ticket);
    room.within(100, |room| room.at(3).links().health(&member).is_some());
    for number in (1..6).map(ViewNumber) {
        let seats = view.seats[1..].to_vec();
        let leader = identity(1).device();
        for offer in offers(
            &view,
            View::unchecked(Content { number, seats, leader, ..Content::clone(&view) }),
        ) {
            room.tell(member, 3, &offer);
        }
    }
    assert_eq!(room.at(3).view(), None);
    room.meddler = None;
    room.settle(&[1, 2, 3]);
}

#[test]
fn the_chain_outlives_everybody_who_saw_it_made() {
    let mut room = Room::of(4);
    let disk = room.peers.remove(&3).unwrap().disk;
    room.settle(&[0, 1, 2]);
    cancel_tickets(&mut room, 0, 700);
    room.settle(&[0, 1, 2]);
    let members = turn_over(&mut room, &[0, 1, 2], 10);
    let members = turn_over(&mut room, &members, 20);
    // The file is all that a restarted keeper has of what is older than its record.
    for &member in &members {
        let (disk, file) = (room.peers[&member].disk.clone(), room.peers[&member].archive.clone());
        room.restart(member, &disk);
        room.at(member).restore_archive(&file);
        room.meddler = Some(Box::new(|_, letter| match wire::decode(&letter.1) {
            Some(Message::Page(..)) => Vec::new(),
            _ => vec![letter],
        }));
        room.settle(&members);
    }
    room.restart(3, &disk);
    room.settle(&[3, 20, 21, 22]);
}

#[test]
fn an_old_ticket_admits_after_its_issuer_and_all_whom_it_knew_have_left() {
    let mut room = Room::of(3);
    let ticket = room.ticket(0);
    let mut members = turn_over(&mut room, &[0, 1, 2], 10);
    // Somebody else has the issuer's address by now.
    room.join(0, 10);
    members.push(0);
    room.settle(&members);
    room.join_with(5, &ticket);
    members.push(5);
    room.settle(&members);
}

#[test]
fn a_peer_for_which_nobody_has_a_chain_says_so_and_takes_no_seat_until_its_person_acts() {
    let mut room = Room::of(4);
    let disk = room.peers.remove(&3).unwrap().disk;
    room.settle(&[0, 1, 2]);
    room.meddler = Some(Box::new(|_, letter| match wire::decode(&letter.1) {
        Some(Message::Page(last, _)) => vec![(letter.0, wire::encode(&Message::Page(last, None)))],
        _ => vec![letter],
    }));
    let members = turn_over(&mut room, &[0, 1, 2], 10);
    room.advance(1_000);
    room.restart(3, &disk);
    let view = room.at(3).view().cloned();
    room.within(10_000, |room| {
        room.peers[&3].membership.status(room.now).refusal == Some(Refusal::Unproven)
    });
    room.settle(&members);
    let newest = room.newest();
    room.advance(20_000);
    assert!(room.newest() == newest && room.at(3).view().cloned() == view);

    // A ticket that only a peer has passed on is no reason to believe.
    let (ticket, now) = (room.ticket(11), room.now);
    room.at(3).rejoin(now, &ticket);
    room.advance(15_000);
    assert_eq!(room.at(3).view().cloned(), view);
    let now = room.now;
    room.at(3).take_word_of(now, &ticket);
    room.within(200, |room| room.is_call_of(&[3, 10, 11, 12]));
}

#[test]
fn a_returner_is_sent_what_has_changed_and_not_the_list() {
    let mut room = Room::of(24);
    let disk = room.peers.remove(&23).unwrap().disk;
    room.settle(&Vec::from_iter(0..23));
    cancel_tickets(&mut room, 0, 30);
    let (whole, jumps) = (wire::encode(&room.newest()).len(), Rc::new(Cell::new(0)));
    let seen = jumps.clone();
    room.meddler = Some(Box::new(move |_, letter| {
        if let Some(Message::Legs(legs, _)) = wire::decode(&letter.1) {
            for leg in legs {
                match leg {
                    Leg::Chain(chain) => assert!(chain.base.is_none() && chain.steps.len() < 5),
                    Leg::Jump(changes, _) => {
                        assert!(wire::encode(&changes).len() < whole / 4);
                        seen.set(seen.get() + 1);
                    }
                }
            }
        }
        vec![letter]
    }));
    room.restart(23, &disk);
    room.settle(&Vec::from_iter(0..24));
    assert_eq!(jumps.get(), 1);
}

/// A newcomer believes its issuer, whose views need only be well formed.
#[test]
fn no_first_view_aborts_a_newcomer() {
    let last = ViewNumber(u32::MAX / 2 - 1);
    let cases = [last, ViewNumber(100)].map(|number| (0..16).map(move |shape| (number, shape)));
    for (number, shape) in cases.into_iter().flatten() {
        let [alone, leads, crowded, regroups] = [1, 2, 4, 8].map(|bit| shape & bit > 0);
        let mut room = Room::of(2);
        room.meddler = Some(Box::new(|to, letter| Vec::from_iter((to != 2).then_some(letter))));
        room.join(2, 0);
        room.advance(100);
        let (real, issuer) = (room.newest(), room.incarnation(0));
        let mut content = Content { number, ..Content::clone(&real) };
        content.seats.drain(..if alone { 2 } else { 0 });
        content.leader = identity(if alone || leads { 2 } else { 0 }).device();
        if crowded {
            let device = |at: usize| DeviceId(Digest::of("stranger", &at).0);
            content.barred = Arc::new((0..MAX_BARRED).map(device).collect());
            content.tickets = (0..MAX_TICKETS).map(device).collect();
        }
        let base = Some(Arc::new(View::check(content).unwrap()));
        room.tell(
            issuer,
            2,
            &Message::Legs(
                vec![Leg::Chain(Chain { after: number, base, steps: Vec::new() })],
                Vec::new(),
            ),
        );
        assert!(room.at(2).view().is_some_and(|view| view.number >= number), "it is believed");
        room.peers.retain(|peer, _| *peer == 2);
        room.advance(2_000);
        let now = room.now;
        match regroups {
            true => _ = room.at(2).regroup(now, &[]),
            false => _ = room.at(2).cancel_tickets(),
        }
        room.advance(500);
    }
}

#[test]
fn past_8_mb_the_oldest_of_the_chain_goes_and_is_not_fetched_again() {
    let mut room = Room::of(3);
    cancel_tickets(&mut room, 0, 1);
    let mut view = room.at(0).view().unwrap().clone();
    let certificate = room.peers[&0].certificate.clone().unwrap();
    let step = Step { changes: vec![], leader: view.leader, ticket: None, keying: Digest([0; 32]) };
    let certified = Arc::new(Certified { step: Arc::new(step), certificate });
    let views = (20 * MB / wire::encode(&certified).len()) as u32;

    let (mut archive, mut file) = (Archive::default(), Vec::new());
    archive.resume(&History::new(view.clone()));
    for _ in 0..views {
        let next = Arc::new(certified.step.apply(&view).unwrap());
        let previous = std::mem::replace(&mut view, next.clone());
        archive.push(&previous, &next, certified.clone());
        if let Some(Pages { offset, bytes }) = archive.poll_write() {
            file.splice(offset as usize.., bytes);
        }
        assert!(file.len() < 11 * MB);
    }
    let mut restored = Archive::default();
    restored.restore(view.branch_id(), &file);
    restored.resume(&History::new(view.clone()));
    for archive in [&archive, &restored] {
        let holds = |megabytes: u32| {
            let from = ViewNumber(view.number.0 - views / 20 * megabytes);
            archive.read(from, 300).is_some_and(|read| read.view().number.0 == from.0 + 300)
        };
        assert!(holds(1) && holds(7) && !holds(9));
    }
    assert_eq!(archive.gap(), None);
}
