//! Thieves, who have a copy of a former member's disk and a tape of what it sent and was sent.
//!
//! Each has an address of its own, from which it reaches everybody: no split protects a laggard.
//! It has also kept every key that the member held, and its multicast is in everybody's earshot.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use muster_node::{Action, BranchId, EpochSecret, Forger, Heckler, Trace, Transmit, View};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Sim, SimEvent};
use crate::dice::{self, Dice};
use crate::orders::Briefing;
use crate::record::PeerIndex;
use crate::scenario::{Scenario, StepAction};

const LAIR: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
/// How often they act, and how long their datagrams take.
const TICK: Duration = Duration::from_millis(10);
const TAPE_LENGTH: usize = 256;
const REPLAYS_PER_TICK: f64 = 0.3;
const HECKLES_PER_TICK: f64 = 0.5;

pub(super) struct Thieves {
    /// The port of each is one more than its position.
    gang: Vec<(PeerIndex, Vec<Forger>)>,
    /// A sample of each peer's datagrams, with their senders. Empty if no step will steal.
    tapes: Vec<Vec<(SocketAddr, Transmit)>>,
    /// Each peer's keys, likewise.
    keys: Vec<Vec<(Arc<View>, EpochSecret)>>,
    /// Views that a peer no longer holds, and by which it is taken for no newcomer all the same.
    pub once_held: Vec<(PeerIndex, Arc<View>)>,
    /// With the position of its thief.
    hecklers: Vec<(usize, Heckler)>,
    dice: Dice,
}

impl Thieves {
    pub fn new(scenario: &Scenario) -> Self {
        let steals = scenario.steps.iter().any(|step| step.deed == StepAction::Steal);
        let watched = (0..scenario.peers).filter(|_| steals);
        let (tapes, keys) = watched.map(|_| (Vec::new(), Vec::new())).unzip();
        let (gang, once_held, hecklers) = Default::default();
        Self {
            gang,
            tapes,
            keys,
            once_held,
            hecklers,
            dice: dice::new(scenario.seed, "thieves", 0),
        }
    }

    /// Keeps each key that a peer comes by.
    pub fn watch(&mut self, peer: PeerIndex, action: &Action) {
        if let (Some(keys), Action::Trace(_, Trace::Secret(view, secret))) =
            (self.keys.get_mut(peer), action)
        {
            keys.push((view.clone(), secret.clone()));
        }
    }
}

impl Sim {
    /// Sees a datagram as it arrives, and takes it if it is for a thief.
    pub(super) fn overhear(&mut self, from: SocketAddr, to: SocketAddr, bytes: &mut [u8]) {
        let (Thieves { gang, tapes, once_held, dice, .. }, now) = (&mut self.thieves, self.now);
        if let Some((_, forgers)) = thief_at(to).and_then(|at| gang.get_mut(at)) {
            let sender = super::peer_at(from).and_then(|at| self.hosts[at].peer());
            let calls = sender.into_iter().flat_map(|peer| peer.status(now));
            let earlier = once_held.iter().filter(|(peer, _)| super::peer_at(from) == Some(*peer));
            let earlier = earlier.map(|(_, view)| view.clone());
            let views = Vec::from_iter(calls.filter_map(|call| call.view).chain(earlier));
            return forgers.iter_mut().for_each(|it| it.handle_datagram(now, from, &views, bytes));
        }
        for end in [from, to].into_iter().filter_map(super::peer_at) {
            let Some(tape) = tapes.get_mut(end) else { continue };
            // The start is kept for long, since first contact is the most worth replaying.
            if tape.len() == TAPE_LENGTH && dice.random_bool(0.05) {
                tape.swap_remove(dice.random_range(0..TAPE_LENGTH));
            }
            if tape.len() < TAPE_LENGTH {
                tape.push((from, Transmit { to, bytes: bytes.to_vec() }));
            }
        }
    }

    /// Gives a thief the peer's snapshot, to use against these calls.
    pub(super) fn steal(&mut self, briefing: &Briefing, branch_ids: &[BranchId]) {
        let Thieves { gang, keys, hecklers, .. } = &mut self.thieves;
        let mut config = briefing.config(lair(gang.len()));
        let held = keys
            .get(briefing.peer)
            .into_iter()
            .flatten()
            .filter(|(view, _)| branch_ids.contains(&view.branch_id()));
        let heckler =
            Heckler::new(config.identity.clone(), held.cloned().collect(), config.random.fork());
        hecklers.extend(heckler.map(|heckler| (gang.len(), heckler)));
        let copy = self.hosts[briefing.peer].run_snapshot(self.now, config);
        let mut forgers = copy.into_forgers();
        forgers.retain(|forger| branch_ids.contains(&forger.branch_id()));
        gang.push((briefing.peer, forgers));
        if gang.len() == 1 {
            self.agenda.push(self.now, SimEvent::Thieves);
        }
    }

    pub(super) fn let_thieves_act(&mut self) {
        let (Thieves { gang, tapes, hecklers, dice, .. }, later) =
            (&mut self.thieves, self.now + TICK);
        for (at, heckler) in hecklers {
            let Some(bytes) = dice.random_bool(HECKLES_PER_TICK).then(|| heckler.heckle()) else {
                continue;
            };
            let posed = self.hosts.choose(dice).filter(|_| dice.random());
            let from = posed.map_or(lair(*at), |host| host.address);
            for to in self.hosts.iter().map(|host| host.address) {
                self.agenda.push(later, SimEvent::Datagram { from, to, bytes: bytes.clone() });
            }
        }
        for (at, (peer, forgers)) in gang.iter_mut().enumerate() {
            let mut send = |from, Transmit { to, bytes }| {
                self.agenda.push(later, SimEvent::Datagram { from, to, bytes });
            };
            forgers.iter_mut().flat_map(|it| it.act(self.now)).for_each(|it| send(lair(at), it));
            let replay = tapes.get(*peer).and_then(|tape| tape.choose(dice));
            if let Some((sender, datagram)) = replay.filter(|_| dice.random_bool(REPLAYS_PER_TICK))
            {
                let (to, bytes) = (datagram.to, datagram.bytes.clone());
                send(if dice.random() { *sender } else { lair(at) }, Transmit { to, bytes });
            }
        }
        self.agenda.push(later, SimEvent::Thieves);
    }
}

pub(super) fn thief_at(address: SocketAddr) -> Option<usize> {
    usize::from(address.port()).checked_sub(1).filter(|_| address.ip() == LAIR)
}

fn lair(thief: usize) -> SocketAddr {
    (LAIR, thief as u16 + 1).into()
}
