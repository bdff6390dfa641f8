//! Asking another device to consult this one, so that deeds can pass between the two.
//!
//! A deputy asks all its neighbours, and a door whomever it turns away for the plan's sake. That is one knock, and
//! proves only the organisation's secret. So the other gives it little room, and little time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Retry, Time, ms, wire};
use muster_net::Alias;
use serde::{Deserialize, Serialize};

use super::client::{Client, Reason};
use super::{Introducing, StreamAddress};
use crate::{Contact, Peer};

/// A round has so many knocks at most, and there is one in this time.
const ROUND: (usize, Duration) = (10, ms(250));
/// The first and the longest wait before an address is beckoned again.
const AGAIN: [Duration; 2] = [ms(1_000), ms(60_000)];
/// How many of each kind a device consults, and how long one has to prove itself.
const ROOM: usize = 3;
const TO_PROVE: Duration = ms(2_500);
/// How long a door is consulted.
const AT_A_DOOR: Duration = ms(10_000);
/// The most who wait to be beckoned by a door.
const MAX_TURNED_AWAY: usize = 1_024;

/// Who asks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Beckon {
    Deputy,
    Door,
}

#[derive(Default)]
pub struct Beckoning {
    turned_away: BTreeSet<SocketAddr>,
    /// A door does not wait out the pause of a deputy that has been calling a dead address.
    asked: BTreeMap<(SocketAddr, Beckon), Retry>,
    round_at: Time,
}

impl Beckoning {
    pub fn poll_timeout(&self, is_deputy: bool) -> Option<Time> {
        (is_deputy || !self.turned_away.is_empty()).then_some(self.round_at)
    }
}

impl Client {
    /// Whether one that has beckoned has had its time.
    pub(super) fn has_beckoned_in_vain(&self, now: Time) -> bool {
        let Reason::Beckoned(beckon, at) = self.reason else { return false };
        now - at > TO_PROVE && self.device.is_none()
            || now - at > AT_A_DOOR && beckon == Beckon::Door
    }
}

impl Introducing {
    pub(super) fn handle_beckon(&mut self, now: Time, from: SocketAddr, beckon: Beckon) {
        let is_alike = |it: &&Client| matches!(it.reason, Reason::Beckoned(by, _) if by == beckon);
        let has_room = self.clients.iter().filter(is_alike).count() < ROOM;
        match self.clients.iter_mut().find(|it| it.address == from) {
            // It has restarted, or it would not ask.
            Some(known) if known.is_answered() => known.handle_new_way(now),
            Some(known) => known.ask_within(now, Duration::ZERO),
            None if has_room => self.clients.push(Client::new(from, Reason::Beckoned(beckon, now))),
            None => {}
        }
    }

    /// The introducers that are still answering.
    pub(in crate::peer) fn answering(&self) -> impl Iterator<Item = Contact> {
        let working = self.clients.iter().filter(|it| it.is_working());
        working.filter_map(|it| it.contact(&Default::default()))
    }

    /// Whether `contact` is an introducer that a person has named, or a carrier on the LAN.
    pub(in crate::peer) fn relies_on(&self, contact: &Contact) -> bool {
        let mut chosen = self.clients.iter().filter(|it| it.reason.is_own_choice());
        chosen.any(|it| it.contact(&Default::default()) == Some(*contact))
    }
}

impl Peer {
    pub(in crate::peer) fn beckon(&mut self, now: Time) {
        let Some(it) = self.introducing.as_deref_mut() else { return };
        let turned_away = self.calls.branches_mut().flat_map(|call| call.turned_away.drain(..));
        let room = MAX_TURNED_AWAY - it.beckoning.turned_away.len();
        it.beckoning.turned_away.extend(Vec::from_iter(turned_away).into_iter().take(room));
        if it.beckoning.poll_timeout(it.card.is_deputy()).is_none_or(|at| now < at) {
            return;
        }
        let Beckoning { turned_away, asked, round_at } = &mut it.beckoning;
        let answering = it.clients.iter().filter(|it| it.is_working()).map(|it| it.address);
        let in_session = BTreeSet::from_iter(it.directory.askers(now).chain(answering));
        asked.retain(|(at, _), retry| !in_session.contains(at) && now < retry.due_at() + AGAIN[1]);
        let neighbours = self.neighbours.ranked().iter().filter(|_| it.card.is_deputy());
        let all = std::mem::take(turned_away).into_iter().map(|at| (at, Beckon::Door));
        let all = all.chain(neighbours.map(|at| (*at, Beckon::Deputy)));
        let is_direct = |at: SocketAddr| Alias::at(at).is_none() && StreamAddress::at(at).is_none();
        // Whoever is turned away may have restarted since its session began.
        let needs_it = |at, by| by == Beckon::Door || !in_session.contains(&at);
        let mut all = Vec::from_iter(all.filter(|&(at, by)| is_direct(at) && needs_it(at, by)));
        all.sort_by_key(|it| (it.1 != Beckon::Door, asked.get(it).map_or(0, Retry::tries)));
        let is_due = |whom: &(SocketAddr, Beckon)| {
            asked.entry(*whom).or_default().poll(now, AGAIN[0], AGAIN[1], &mut it.random)
        };
        for (at, beckon) in all.into_iter().filter(is_due).take(ROUND.0) {
            it.links.knock(now, it.gate, at, &wire::encode(&beckon));
        }
        *round_at = now + ROUND.1;
    }
}
