//! Floods: they get nobody in, keep nobody out, and leave little behind.

use std::sync::Arc;

use muster_keys::Keying;
use muster_link::Incarnation;

use super::room::Room;
use crate::message::{Message, Paxos};
use crate::{Ballot, ViewNumber};

/// Requires that peer 9 gets in promptly although `flood` is called every 5 ms, and that the whole
/// room's memory grows by less than `bytes` meanwhile.
fn join_during(room: &mut Room, bytes: i64, mut flood: impl FnMut(&mut Room, usize)) {
    let grown = allocation_counter::measure(|| {
        for turn in 0..800 {
            flood(room, turn);
            room.advance(5);
        }
    });
    assert!(grown.bytes_current < bytes, "grew by {} bytes", grown.bytes_current);
    let members: Vec<_> = room.peers.keys().copied().chain([9]).collect();
    room.join(9, 0);
    let mut turns = 800..;
    room.within(200, |room| {
        flood(room, turns.next().unwrap());
        room.is_call_of(&members)
    });
}

/// A call of peers 0 and 1, which has expelled peer 2.
fn after_an_expulsion() -> Room {
    let mut room = Room::of(3);
    room.move_to_expel(0, 2);
    room.settle(&[0, 1]);
    room
}

#[test]
fn strangers_without_a_ticket_get_no_link() {
    let mut room = Room::of(2);
    join_during(&mut room, 400_000, |room, turn| {
        // Some claim to know of a newer view.
        let (stranger, knock) = room.application(100 + turn, ViewNumber(turn as u32 % 5));
        (0..2).for_each(|member| room.knock(turn % 50, member, &knock));
        room.advance(5);
        assert!(room.at(0).links().health(&stranger).is_none());
    });
}

#[test]
fn an_expelled_member_cannot_crowd_out_a_joiner_by_knocking() {
    let mut room = after_an_expulsion();
    join_during(&mut room, 400_000, |room, turn| {
        let (_, knock) = room.application(2, ViewNumber(3));
        (0..2).for_each(|member| room.knock(turn % 50, member, &knock));
    });
    assert!(room.at(0).links().peers().count() < 10);
}

#[test]
fn an_expelled_member_cannot_fill_a_member_with_what_is_to_come() {
    let mut room = after_an_expulsion();
    let (expelled, knock): (Incarnation, _) = room.application(2, ViewNumber(u32::MAX));
    join_during(&mut room, 100_000, |room, turn| {
        let commit = [&turn.to_le_bytes()[..], &[0; 20_000]].concat();
        let keying = Arc::new(Keying { commit, welcome: Vec::new() });
        let future = ViewNumber([room.newest().number.0 + 1, u32::MAX][turn % 2]);
        for member in 0..2 {
            room.knock(0, member, &knock);
            room.tell(expelled, member, &Message::Keys(future, keying.clone()));
            room.tell(expelled, member, &Message::Paxos(future, Paxos::Busy(Ballot::default())));
        }
    });
    assert!(room.at(0).links().health(&expelled).is_some(), "its messages were let in");
}

#[test]
fn memory_stops_growing_once_the_history_is_full() {
    let mut room = Room::of(2);
    let mut churn = |views| {
        for _ in 0..views {
            let before = room.newest();
            room.at(0).cancel_tickets().unwrap();
            room.within(100, |room| room.newest() != before);
        }
        room.forget_the_past();
    };
    churn(1_100);
    let grown = allocation_counter::measure(|| churn(1_100));
    assert!(grown.bytes_current < 20_000, "grew by {} bytes", grown.bytes_current);
}
