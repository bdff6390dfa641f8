//! Urgent presses, where more people talk than the uplinks can carry.

use std::collections::BTreeSet;

use muster_lab::sim::Incident;
use muster_node::Event;

const MEMBERS: usize = 24;

/// A call in which everybody talks, and what its people have been told.
struct Crowd {
    call: Incident,
    held: BTreeSet<usize>,
    /// Each listener who was told of an urgent press.
    alerted: BTreeSet<usize>,
}

impl Crowd {
    fn new() -> Self {
        let call = Incident::from_scenario(&format!(
            "peers = {MEMBERS}
             network = {{ delay_ms = 25, jitter_ms = 10, loss_percent = 1, uplink_kbit = 500 }}
             media = {{ talk = 'all', must_carry = 2 }}
             call = [{{ name = 'ops', members = '0-{}' }}]",
            MEMBERS - 1
        ));
        let mut crowd = Self { call, held: BTreeSet::new(), alerted: BTreeSet::new() };
        crowd.advance(6_000);
        assert!(crowd.held.len() > MEMBERS / 2, "only {:?} are held", crowd.held);
        crowd
    }

    fn advance(&mut self, millis: u64) {
        for (peer, event) in self.call.advance(millis).take_events() {
            match event {
                Event::Held(true) => self.held.insert(peer),
                Event::Held(false) => self.held.remove(&peer),
                Event::Urgent(..) => self.alerted.insert(peer),
                _ => false,
            };
        }
    }

    fn press(&mut self, peer: usize) {
        self.call.command(peer, |peer, _, branch_id| peer.set_urgent(branch_id, true));
    }

    fn carried(&self) -> BTreeSet<usize> {
        (0..MEMBERS).filter(|peer| !self.held.contains(peer)).collect()
    }

    fn all_hear(&mut self, speaker: usize) -> bool {
        (0..MEMBERS).all(|listener| listener == speaker || self.call.hears(listener, speaker))
    }
}

#[test]
fn an_urgent_press_displaces_ordinary_talk() {
    let mut crowd = Crowd::new();
    let (before, speaker) = (crowd.carried(), *crowd.held.last().unwrap());
    crowd.press(speaker);
    crowd.advance(40);
    assert!(!crowd.held.contains(&speaker));
    crowd.advance(960);
    assert!(crowd.all_hear(speaker));
    assert_eq!(crowd.alerted.len(), MEMBERS - 1);
    assert!(before.iter().any(|peer| crowd.held.contains(peer)), "nobody made room");
}

#[test]
fn among_urgent_presses_that_do_not_fit_the_earliest_win() {
    let mut crowd = Crowd::new();
    // Against the order of seats, and last of all those whose ordinary talk was being carried.
    let order = Vec::from_iter(crowd.held.iter().rev().take(8).copied().chain(crowd.carried()));
    for peer in &order {
        crowd.press(*peer);
        crowd.advance(400);
    }
    crowd.advance(500);
    // The room is probed from time to time, so later presses get a try.
    let mut heard = [0; MEMBERS];
    for _ in 0..50 {
        crowd.advance(100);
        assert!(!crowd.held.contains(&order[0]) && !crowd.held.contains(&order[1]));
        for speaker in crowd.carried() {
            heard[speaker] += (0..MEMBERS).filter(|at| crowd.call.hears(*at, speaker)).count();
        }
    }
    let percent = Vec::from_iter(order.iter().map(|peer| heard[*peer] * 2 / (MEMBERS - 1)));
    assert!(percent[..2].iter().all(|share| *share >= 95), "{percent:?}");
    assert!(percent[6..].iter().all(|share| *share <= 10), "{percent:?}");
}

#[test]
fn a_press_and_a_missing_loudspeaker_outlast_a_regroup() {
    let mut call = crate::call_by_hand(2);
    call.command(0, |peer, _, id| (peer.set_urgent(id, true), peer.set_listening(id, false)));
    call.make("1", "kill").advance(3_000).command(0, muster_node::Peer::regroup).unwrap();
    let (ticket, presser) = (call.advance(3_000).invite(0), call.device(0));
    let mut events = call.join("2", &ticket).advance(3_000).take_events().into_iter();
    assert!(events.any(|(peer, event)| peer == 2 && matches!(event, Event::Urgent(..))));
    assert!(call.command(0, |peer, now, id| peer.not_following(now, id)).contains(&presser));
}
