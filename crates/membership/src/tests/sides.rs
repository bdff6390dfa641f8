//! What a knock says of its side is not signed, and must hold nobody up for long.

use std::sync::Arc;

use muster_base::wire;
use muster_consensus::Voucher;

use super::room::{Room, identity};
use crate::message::Application;
use crate::side::Side;

/// Peers 7 and 8 have been dropped and stay away. Gives a knock of peer 7's that only peer 8 has seen.
fn with_a_caught_knock() -> (Room, Application) {
    let mut room = Room::of(20);
    let shared = room.newest();
    let [away, door] = [7, 8].map(|it| room.peers.remove(&it).unwrap());
    room.settle(&Vec::from_iter((0..7).chain(9..20)));
    let members = std::mem::replace(&mut room.peers, [(8, door)].into());
    room.knocks.clear();
    assert!(room.restart(7, &away.disk));
    let caught = |room: &Room| {
        let mut all = room.knocks.iter().filter_map(|it| wire::decode::<Option<Application>>(it)?);
        all.find(|it| it.request.claim.device == identity(7).device() && !it.key_package.is_empty())
    };
    room.within(2_000, |room| caught(room).is_some());
    room.lose(|_| true);
    room.peers = members;
    room.advance(3_000);
    let seats = (0..20).collect();
    let side = Side { view: shared.number, seats, is_roused: false };
    let knock = Application { side, ..caught(&room).unwrap() };
    (room, knock)
}

/// No device signs its voucher, so anybody can make one request look like ever new ones.
#[test]
fn a_replayed_knock_that_names_a_side_holds_up_no_leave() {
    for is_altered in [false, true] {
        let (mut room, knock) = with_a_caught_knock();
        let mut turns = 0..;
        let mut replay = |room: &mut Room| {
            let turn = turns.next().unwrap();
            let ticket = identity(100 + turn % 2 * usize::from(is_altered));
            let mut request = knock.request.clone();
            Arc::make_mut(&mut request).voucher =
                Some(Voucher::new(&ticket, &identity(7).device()));
            room.change_outsider();
            room.knock(
                turn % 50,
                0,
                &wire::encode(&Some(Application { request, ..knock.clone() })),
            );
            room.advance(25);
        };
        replay(&mut room);
        let now = room.now;
        room.at(6).leave(now);
        let waited = (0..400).position(|_| {
            replay(&mut room);
            room.newest().seat(&identity(6).device()).is_none()
        });
        assert!(
            waited.is_some_and(|it| it < 30),
            "{waited:?} turns of 25 ms; altered: {is_altered}"
        );
    }
}
