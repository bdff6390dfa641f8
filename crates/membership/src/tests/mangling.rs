//! Real messages, knocks and records, with faults put in.

use std::cell::Cell;
use std::rc::Rc;

use muster_base::{Incarnation, wire};

use super::room::{Room, identity};
use super::{dice, mangle};
use crate::ViewNumber;
use crate::history::{Chain, Leg};
use crate::message::Message;

/// Mangled copies of each message.
const COPIES: usize = 12;

/// Has mangled copies of each message arrive just before it, from `senders` or else its own sender.
/// Gives a count of those that still decode.
fn meddle(room: &mut Room, seed: u8, senders: Vec<Incarnation>) -> Rc<Cell<usize>> {
    let (mut dice, decoded) = (dice(seed), Rc::new(Cell::new(0)));
    let count = decoded.clone();
    room.meddler = Some(Box::new(move |_, (from, message)| {
        let mut letters = Vec::new();
        for copy in 0..COPIES {
            let mangled = mangle(&message, &mut dice);
            match wire::decode(&mangled) {
                // A newcomer has to believe its ticket's issuer about its first view.
                Some(Message::Legs(legs, _))
                    if senders.is_empty()
                        && matches!(legs[..], [Leg::Chain(Chain { base: Some(_), .. }), ..]) =>
                {
                    continue;
                }
                Some(_) => count.set(count.get() + 1),
                None => {}
            }
            letters
                .push((senders.get(copy % senders.len().max(1)).map_or(from, |&it| it), mangled));
        }
        letters.push((from, message));
        letters
    }));
    decoded
}

/// Takes a call of peers 0 to 3 through every kind of change. `pause` is told who should remain.
fn eventful_day(room: &mut Room, mut pause: impl FnMut(&mut Room, &[usize])) {
    room.join(6, 1);
    pause(room, &[0, 1, 2, 3, 6]);
    room.restart(2, &room.peers[&2].disk.clone());
    pause(room, &[0, 1, 2, 3, 6]);
    _ = room.at(0).cancel_tickets();
    room.advance(5);
    room.peers.remove(&0);
    pause(room, &[1, 2, 3, 6]);
    if room.peers[&1].membership.status(room.now).phase == crate::Phase::Live {
        room.move_to_expel(1, 3);
        pause(room, &[1, 2, 6]);
        let now = room.now;
        room.at(1).leave(now);
        pause(room, &[2, 6]);
    }
}

#[test]
fn mangled_messages_from_members_make_no_false_view() {
    for seed in 0..6 {
        let mut room = Room::of(4);
        let decoded = meddle(&mut room, seed, Vec::new());
        // Members are trusted not to stall the call, so only safety is asked. The room checks that.
        let grown =
            allocation_counter::measure(|| eventful_day(&mut room, |room, _| room.advance(2_500)));
        assert!(grown.bytes_max < 8_000_000, "seed {seed}: {} bytes", grown.bytes_max);
        assert!(decoded.get() > 200, "seed {seed}: only {} decoded", decoded.get());
        let invited = [0, 1, 2, 3, 6].map(|peer| identity(peer).device());
        let mut seats = room.views.values().flat_map(|view| &view.seats);
        assert!(seats.all(|seat| invited.contains(&seat.device)));
    }
}

#[test]
fn mangled_messages_from_a_guest_and_an_expelled_member_disturb_nothing() {
    for seed in 0..6 {
        let mut room = Room::of(6);
        room.move_to_expel(0, 4);
        let now = room.now;
        room.at(5).leave(now);
        room.settle(&[0, 1, 2, 3]);
        let (senders, knocks): (Vec<_>, Vec<_>) =
            [4, 5].map(|former| room.application(former, ViewNumber(1))).into_iter().unzip();
        let decoded = meddle(&mut room, seed, senders.clone());
        let mut keep_links = |room: &mut Room, members: &[usize]| {
            room.settle(members);
            for &member in members {
                knocks.iter().for_each(|knock| room.knock(0, member, knock));
                room.advance(10);
                assert!(
                    senders.iter().all(|guest| room.at(member).links().health(guest).is_some())
                );
            }
        };
        keep_links(&mut room, &[0, 1, 2, 3]);
        let grown = allocation_counter::measure(|| eventful_day(&mut room, &mut keep_links));
        assert!(grown.bytes_max < 2_000_000, "seed {seed}: {} bytes", grown.bytes_max);
        assert!(decoded.get() > 200 && room.is_call_of(&[2, 6]), "seed {seed}");
    }
}

#[test]
fn mangled_knocks_seat_nobody() {
    // Two rooms hold the same call, so a knock from one is still unused in the other.
    let (mut room, mut twin) = (Room::of(2), Room::of(2));
    twin.join(2, 0);
    twin.advance(5);
    let knock = twin.knocks.pop().unwrap();

    let (view, mut dice) = (room.newest(), dice(0));
    // What the knocker says that it lacks is no part of its request.
    let asked = |knock: &[u8]| {
        let application: Option<crate::message::Application> = muster_base::wire::decode(knock)?;
        application.map(|it| (it.request, it.key_package))
    };
    for socket in 0..2_000 {
        let mangled = mangle(&knock, &mut dice);
        if asked(&mangled) != asked(&knock) {
            room.knock(socket, 0, &mangled);
            room.advance(5);
        }
    }
    assert!(room.newest() == view && room.is_call_of(&[0, 1]));
    room.knock(0, 0, &knock);
    room.within(100, |room| room.newest().seats.len() == 3);
}

/// The store's checksums catch damage, so this is what a faulty release might have written.
#[test]
fn a_mangled_record_is_refused_or_runs_without_a_panic() {
    let mut room = Room::of(4);
    eventful_day(&mut room, Room::settle);
    let (disk, mut dice) = (room.peers[&6].disk.clone(), dice(0));
    room.peers.clear();
    let mut restored = 0;
    for _ in 0..1_500 {
        let mut disk = disk[..=dice.below(disk.len())].to_vec();
        let at = dice.below(disk.len());
        match dice.below(8) {
            0 => _ = disk.remove(at),
            1 => disk.push(disk[at].clone()),
            _ => disk[at] = mangle(&disk[at], &mut dice),
        }
        if room.restart(6, &disk) {
            restored += 1;
            room.advance(30);
            let status = room.peers.get(&6).map(|peer| peer.membership.status(room.now));
            assert!(
                status.is_none_or(|status| status.view.is_none()),
                "a disk alone gives no seat"
            );
        }
    }
    assert!((100..1_400).contains(&restored), "{restored} were restored");
}
