//! What one member's word to follow it can do, and what it gives away.

use std::cell::RefCell;
use std::rc::Rc;

use muster_base::{CallId, Digest, wire};
use muster_consensus::Legacy;
use muster_net::LinkEvent;

use super::dice;
use super::member::Member;
use super::room::{Room, address, identity, who};
use crate::message::{Answer, Message, Verdict};
use crate::{Estate, Membership, Output, Ticket};

/// Five members of a call that has relatives, and the founder of some other call.
fn successor() -> (Room, Member) {
    let mut room = Room::of(1);
    let estate = Estate::from(Legacy::of(&room.newest()));
    *room.at(0) = Membership::succeed(room.now, who(0), dice(2), estate).into();
    room.views.clear();
    room.advance(100);
    for peer in 1..5 {
        room.join(peer, 0);
        room.settle(&Vec::from_iter(0..=peer));
    }
    let other = Membership::start(room.now, who(3), dice(3), "other".parse().unwrap(), false);
    (room, other.into())
}

#[test]
fn a_cut_off_member_follows_only_once_the_movers_make_a_majority_with_it() {
    let (mut room, other) = successor();
    let merge = wire::encode(&Message::Merge(other.invite(&[address(3)]).unwrap(), None));
    let movers = [3, 3, 2].map(|peer| room.incarnation(peer));
    room.peers.retain(|peer, _| *peer == 4);
    room.advance(3_000);
    let follows = movers.map(|mover| {
        let now = room.now;
        room.at(4).handle_link(now, LinkEvent::Message(mover, merge.clone()));
        let outputs = Vec::from_iter(std::iter::from_fn(|| room.at(4).poll_output(now)));
        outputs.iter().any(|output| matches!(output, Output::Merge(_) | Output::MustRegroup))
    });
    assert_eq!(follows, [false, false, true]);
}

#[test]
fn a_laggard_that_missed_an_expulsion_does_not_follow_the_expelled() {
    let (mut room, other) = successor();
    let merge = wire::encode(&Message::Merge(other.invite(&[address(3)]).unwrap(), None));
    let (expelled, before) = (room.incarnation(3), room.newest().number);
    room.move_to_expel(0, 3);
    let laggard = room.peers.remove(&4).unwrap();
    room.within(100, |room| room.newest().number > before);
    room.peers.insert(4, laggard);
    let now = room.now;
    room.at(4).handle_link(now, LinkEvent::Message(expelled, merge));
    room.advance(6_000);
    assert_eq!(room.merges, []);
}

/// With the mover and the laggard it is a majority, but has forgotten its vote.
#[test]
fn a_voter_with_an_old_disk_seconds_no_move_of_the_expelled() {
    let (mut room, other) = successor();
    let merge = Message::Merge(other.invite(&[address(3)]).unwrap(), None);
    let (expelled, before) = (room.incarnation(3), room.newest().number);
    let old_disk = room.peers[&2].disk.clone();
    room.move_to_expel(0, 3);
    let laggard = room.peers.remove(&4).unwrap();
    room.within(100, |room| room.newest().number > before);
    room.peers = [(4, laggard)].into();
    assert!(room.restart(2, &old_disk));
    room.advance(3_000);
    room.tell(expelled, 4, &merge);
    room.advance(3_000);
    assert_eq!(room.merges, []);
}

#[test]
fn a_move_that_was_agreed_leads_to_no_other_call_once_the_quorum_has_gone() {
    let (mut room, other) = successor();
    let mover = room.incarnation(3);
    room.tell(mover, 4, &Message::Merge(other.invite(&[address(3)]).unwrap(), None));
    room.within(100, |room| room.merges == [4]);
    room.peers.retain(|peer, _| *peer == 4);
    room.advance(3_000);

    let follows = [CallId([7; 16]), other.call()].map(|call| {
        let answer = Answer {
            call,
            device: identity(1).device(),
            quorate: true,
            ..other.plain_answer(room.now, Verdict::Wait)
        };
        let (now, binding) = (room.now, Digest([0; 32]));
        let payload = answer.seal(binding, &identity(1));
        room.at(4).handle_link(
            now,
            LinkEvent::Answer { from: address(1), knocked_at: None, binding, payload },
        );
        let mut outputs = std::iter::from_fn(|| room.at(4).poll_output(now));
        outputs.any(|output| matches!(output, Output::Merge(_)))
    });
    assert_eq!(follows, [false, true]);
}

#[test]
fn a_member_follows_one_whom_a_majority_does_not_doubt() {
    let (mut room, other) = successor();
    let merge = Message::Merge(other.invite(&[address(3)]).unwrap(), None);
    let mover = room.incarnation(3);
    room.tell(mover, 4, &merge);
    room.within(100, |room| room.merges == [4]);
}

#[test]
fn a_merge_gives_each_member_its_own_voucher_and_nobody_the_secret() {
    let (mut room, winner) = successor();
    let (view, ticket): (_, Ticket) =
        (winner.view().unwrap(), winner.invite(&[address(3)]).unwrap());
    let sent = Rc::new(RefCell::new(Vec::new()));
    let seen = sent.clone();
    room.meddler = Some(Box::new(move |to, letter| {
        if let Some(Message::Merge(way, voucher)) = wire::decode(&letter.1) {
            seen.borrow_mut().push((to, way, voucher.unwrap()));
        }
        vec![letter]
    }));
    let now = room.now;
    room.at(0).lead_to(now, view, &ticket);
    room.advance(100);
    assert_eq!(sent.borrow().len(), 4);
    for (to, way, voucher) in sent.borrow().iter() {
        assert!(way.call() == view.call() && way.secret == Default::default());
        let fits = (0..5).filter(|peer| voucher.is_for(&identity(*peer).device()));
        assert!(view.tickets.contains(&voucher.ticket) && fits.eq([*to]));
    }
}
