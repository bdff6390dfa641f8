//! What one member's word to follow it can do, and what it gives away.

use std::cell::RefCell;
use std::rc::Rc;

use muster_base::{BranchId, Digest, wire};
use muster_consensus::{Act, Heading, Legacy, SignedAct, Voucher};
use muster_net::LinkEvent;

use super::dice;
use super::member::Member;
use super::room::{Room, address, identity, who};
use crate::message::{Answer, Message, Verdict, Wish};
use crate::{Estate, Lead, Membership, Output, Ticket};

const GUIDE: usize = 3;

/// Five members of a branch, and the life of one of them in a relative, with a ticket for that.
fn successor() -> (Room, Member, Ticket) {
    let mut room = Room::of(1);
    let (original, now) = (room.newest(), room.now);
    let succeed = |peer: usize| -> Member {
        let estate = Estate::from(Legacy::of(&original));
        Membership::succeed(now, who(peer), dice(2 + peer as u8), estate).into()
    };
    *room.at(0) = succeed(0);
    room.views.clear();
    room.advance(100);
    for peer in 1..5 {
        room.join(peer, 0);
        room.settle(&Vec::from_iter(0..=peer));
    }
    let other = succeed(GUIDE);
    let ticket = other.invite(&[address(GUIDE)]).unwrap();
    (room, other, ticket)
}

/// What the guide would send to peer 4 along with its proposal.
fn word(ticket: &Ticket) -> Message {
    let voucher = Voucher::new(&ticket.secret.key(), &identity(4).device());
    Message::Merge(ticket.clone(), Some(crate::message::Escort { voucher: Some(voucher) }))
}

fn vote_to_go(room: &mut Room, other: &Member, ticket: &Ticket) {
    let now = room.now;
    room.at(GUIDE).head_for(now, other, ticket);
    room.within(200, |room| (0..5).all(|peer| room.merges.iter().any(|it| it.0 == peer)));
}

#[test]
fn no_number_of_members_moves_anybody_without_a_view() {
    let (mut room, _, ticket) = successor();
    for mover in 0..4 {
        let (mover, word) = (room.incarnation(mover), word(&ticket));
        room.tell(mover, 4, &word);
    }
    room.advance(3_000);
    assert_eq!(room.merges, []);
}

#[test]
fn the_view_leads_every_member_to_the_relative_that_it_names() {
    let (mut room, other, ticket) = successor();
    vote_to_go(&mut room, &other, &ticket);
    let proves =
        |way: &Ticket| way.branch_id() == other.branch_id() && way.names(other.view().unwrap());
    assert!(room.merges.iter().all(|(_, way)| proves(way)));
}

#[test]
fn a_laggard_that_missed_an_expulsion_does_not_follow_the_expelled() {
    let (mut room, other, ticket) = successor();
    let (expelled, before, word) = (room.incarnation(GUIDE), room.newest(), word(&ticket));
    let old_disk = room.peers[&2].disk.clone();
    room.move_to_expel(0, GUIDE);
    let laggard = room.peers.remove(&4).unwrap();
    room.within(100, |room| room.newest().number > before.number);
    // With the expelled and a voter who has forgotten its vote, it is a majority of its view.
    room.peers = [(4, laggard)].into();
    assert!(room.restart(2, &old_disk));
    let (guide, anchor) = (identity(GUIDE).device(), Default::default());
    let heading = Heading { to: other.branch_id(), guide, incarnation: expelled, anchor };
    let act = SignedAct::new(
        before.branch_id(),
        Act::Head(before.number, Some(heading)),
        &identity(GUIDE),
    );
    for _ in 0..6 {
        room.tell(expelled, 4, &word);
        room.tell(expelled, 4, &Message::Wish(Wish::Act(act.clone())));
        room.advance(1_000);
    }
    assert_eq!(room.merges, []);
}

#[test]
fn a_heading_from_before_an_expulsion_is_void() {
    let (mut room, other, ticket) = successor();
    vote_to_go(&mut room, &other, &ticket);
    let before = room.newest();
    room.move_to_expel(0, 4);
    room.within(200, |room| !room.newest().barred.is_empty());
    assert_eq!(room.newest().course.heading, None);
    let again = |basis| Act::Head(basis, before.course.heading);
    let applies = [before.number, room.newest().number].map(|basis| {
        SignedAct::new(before.branch_id(), again(basis), &identity(GUIDE)).applies(&room.newest())
    });
    assert_eq!(applies, [false, true]);
}

#[test]
fn a_heading_that_comes_to_nothing_is_withdrawn() {
    let (mut room, other, ticket) = successor();
    vote_to_go(&mut room, &other, &ticket);
    room.within(17_000, |room| room.newest().course.heading.is_none());
}

#[test]
fn a_vote_leads_to_no_other_call_once_the_quorum_has_gone_and_takes_no_answerers_word() {
    let (mut room, other, ticket) = successor();
    vote_to_go(&mut room, &other, &ticket);
    room.peers.retain(|peer, _| *peer == 4);
    room.advance(30_000);

    let third = other.branch_id().call_id().branch(BranchId([7; 16]));
    let follows = [third, other.branch_id()].map(|branch_id| {
        let answer = Answer {
            branch_id,
            device: identity(1).device(),
            print: [9; 10],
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
        outputs.find_map(|output| match output {
            Output::Lead(Lead::Merge(way, _)) => Some(way.names(other.view().unwrap())),
            _ => None,
        })
    });
    assert_eq!(follows, [None, Some(true)]);
}

#[test]
fn a_merge_gives_each_member_its_own_voucher_and_nobody_the_secret() {
    let (mut room, winner, ticket) = successor();
    let view = winner.view().unwrap();
    let sent = Rc::new(RefCell::new(Vec::new()));
    let seen = sent.clone();
    room.meddler = Some(Box::new(move |to, letter| {
        if let Some(Message::Merge(way, escort)) = wire::decode(&letter.1) {
            let voucher = escort.and_then(|it| it.voucher);
            seen.borrow_mut().push((to, way, voucher.unwrap()));
        }
        vec![letter]
    }));
    let now = room.now;
    room.at(GUIDE).head_for(now, &winner, &ticket);
    room.advance(100);
    assert_eq!(sent.borrow().len(), 4);
    for (to, way, voucher) in sent.borrow().iter() {
        assert!(way.branch_id() == view.branch_id() && way.secret == Default::default());
        let fits = (0..5).filter(|peer| voucher.is_for(&identity(*peer).device()));
        assert!(view.tickets.contains(&voucher.ticket) && fits.eq([*to]));
    }
}

/// The members take their guide's word of another relative to mean that the one they voted for has gone there.
#[test]
fn a_guide_that_asks_for_another_relative_leads_nobody_there_before_the_vote() {
    let (mut room, other, ticket) = successor();
    let original = Room::of(1).newest();
    let estate = Estate::from(Legacy::of(&original));
    let third: Member = Membership::succeed(room.now, who(GUIDE), dice(99), estate).into();
    let way = third.invite(&[address(GUIDE)]).unwrap();
    vote_to_go(&mut room, &other, &ticket);
    room.meddler = Some(Box::new(|_, letter| match wire::decode(&letter.1) {
        Some(Message::Paxos(..)) => Vec::new(),
        _ => vec![letter],
    }));
    let now = room.now;
    room.at(GUIDE).stay(other.branch_id());
    room.at(GUIDE).head_for(now, &third, &way);
    room.advance(500);
    let led = |room: &mut Room| {
        room.merges.iter().filter(|it| it.1.branch_id() == way.branch_id()).count()
    };
    assert_eq!(room.newest().course.heading.unwrap().to, other.branch_id());
    assert_eq!(led(&mut room), 0);
    room.meddler = None;
    room.within(2_000, |room| led(room) >= 5);
}
