//! What the other end of a line may say if it does not run the real program.

use std::net::SocketAddr;

use super::*;
use crate::{Authority, Config, Person};

const CALLER: usize = 0;
const CALLEE: usize = 1;

/// Two enrolled peers on a perfect network.
struct Pair {
    now: Time,
    peers: [Peer; 2],
    /// The datagrams under way, each with its receiver.
    sent: Vec<(usize, Vec<u8>)>,
}

fn address(index: usize) -> SocketAddr {
    ([10, 0, 0, index as u8], 7_400).into()
}

fn name(index: usize) -> Name {
    format!("K{index}").parse().unwrap()
}

impl Pair {
    fn new() -> Self {
        let authority = Authority::new(name(9), &[1; 32]);
        let peers = [CALLER, CALLEE].map(|index| {
            let person = Person { name: name(index), callsign: name(index), channels: Vec::new() };
            let card = authority.card(&person, 0);
            let mut peer = Peer::new(Config {
                identity: card.identity().clone(),
                card: Some(card),
                name: name(index),
                kind: Default::default(),
                random: Random::from_seed([index as u8; 32]),
                addresses: vec![address(index)],
                probe: Default::default(),
            });
            peer.set_nearby(vec![address(1 - index)]);
            peer
        });
        Self { now: Time::default(), peers, sent: Vec::new() }
    }

    fn advance(&mut self, millis: u64) {
        for _ in 0..millis / 10 {
            let now = self.now + ms(10);
            self.now = now;
            for (to, mut bytes) in std::mem::take(&mut self.sent) {
                self.peers[to].handle_datagram(now, address(1 - to), &mut bytes);
            }
            for (index, peer) in self.peers.iter_mut().enumerate() {
                peer.handle_timeout(now);
                while let Some(action) = peer.poll_action(now) {
                    match action {
                        Action::Send(transmit) => self.sent.push((1 - index, transmit.bytes)),
                        Action::Save(branch_id, _) => peer.handle_saved(now, branch_id, true),
                        _ => {}
                    }
                }
            }
        }
    }
}

/// Every former member of a call has a ticket with its id.
#[test]
fn an_answer_cannot_name_a_call_that_the_caller_is_in() {
    let mut pair = Pair::new();
    let group = pair.peers[CALLER].start_call(pair.now, name(7), false);
    pair.peers[CALLER].ring(pair.now, name(CALLEE)).unwrap();
    pair.advance(1_000);

    let ticket = pair.peers[CALLER].invite(pair.now, group).unwrap();
    let phone = pair.peers[CALLEE].ringing.phone.as_mut().unwrap();
    phone.line().unwrap().say(pair.now, LineState::Answered(ticket));
    pair.advance(15_000);
    let calls = pair.peers[CALLER].status(pair.now);
    assert_eq!(
        Vec::from_iter(calls.iter().map(|it| (it.branch_id, it.phase))),
        [(group, Phase::Live)]
    );
    assert_eq!(pair.peers[CALLER].current_ring(), None);
}
