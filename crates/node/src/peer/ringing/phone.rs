//! The one ring that a person can be in the middle of, at either end.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Incarnation, Name, Random, Time, Turns, ms};
use muster_org::{Card, Credential};

use super::Direction::{self, Incoming, Outgoing};
use super::lines::{Line, LineState, Lines, gate};
use super::naming::{Fit, Known, fit, handles};
use super::search::CalleeSearch;
use super::{Miss, Ring, RingError, RingId, RingState};
use crate::{Action, Peer, Phase};

/// How long a caller looks for a name. With the exit, it is under 10 s.
const LOOK_FOR: Duration = ms(8_000);
const RING_FOR: Duration = ms(45_000);
const CONNECT_FOR: Duration = ms(10_000);
/// One device can cause this many unanswered rings in this time.
const MAX_RINGS: usize = 3;
const RINGS_RECALLED: Duration = ms(60_000);

pub struct Phone {
    card: Card,
    random: Random,
    doorbell: Lines,
    /// The lines of the last ring that was placed here.
    placed: Option<Lines>,
    current: Option<Current>,
    /// Who has rung lately, oldest first.
    callers: VecDeque<(DeviceId, Time)>,
    /// Those of all who have rung, and may be rung back. Each takes a card.
    pub callsigns: BTreeSet<Name>,
    /// As of when the last ring was placed, since a member may be dropped during the search.
    known: Known,
    rings: u32,
    turns: Turns,
}

struct Current {
    ring: Ring,
    /// When its state runs out.
    until: Time,
    with: With,
}

enum With {
    Nobody(CalleeSearch),
    Callee(Incarnation),
    Caller(Incarnation),
}

impl Phone {
    pub fn new(card: Card, mut random: Random) -> Self {
        let doorbell = doorbell(&card, &mut random);
        let (placed, current, callers, callsigns, known, rings, turns) = Default::default();
        Self { card, random, doorbell, placed, current, callers, callsigns, known, rings, turns }
    }

    pub fn ring(&self) -> Option<&Ring> {
        self.current.as_ref().map(|current| &current.ring)
    }

    pub fn lines(&mut self) -> impl Iterator<Item = &mut Lines> {
        self.placed.iter_mut().chain([&mut self.doorbell])
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let current = self.current.as_ref().map(|current| match &current.with {
            With::Nobody(search) => search.poll_timeout(),
            _ => current.until,
        });
        let lines = self.placed.iter().chain([&self.doorbell]).filter_map(Lines::poll_timeout);
        lines.chain(current).min()
    }

    pub fn place(&mut self, now: Time, peer: &mut Peer, name: Name) -> Result<RingId, RingError> {
        let known =
            Known::among(self.callsigns.iter().cloned().chain(peer.member_callsigns()), &name);
        match self.ring() {
            _ if fit(self.card.credential(), &name, known) == Some(Fit::Callsign) => {
                return Err(RingError::Yourself);
            }
            Some(Ring { direction: Incoming, who: Some(who), .. })
                if fit(who, &name, known) > Some(Fit::Part) =>
            {
                return self.answer(now, peer);
            }
            Some(_) => return Err(RingError::UnderWay),
            None => {}
        }
        self.known = known;
        self.placed = Some(Lines::new(Outgoing, self.card.clone(), self.random.fork()));
        let ring = self.new_ring(Outgoing, name, None, RingState::Looking);
        let id = ring.id;
        peer.actions.push_back(Action::Ring(ring.clone().into()));
        let with = With::Nobody(CalleeSearch::default());
        self.current = Some(Current { ring, until: now + LOOK_FOR, with });
        Ok(id)
    }

    /// The callee starts the call, so that nothing exists, or is saved, until it has answered.
    pub fn answer(&mut self, now: Time, peer: &mut Peer) -> Result<RingId, RingError> {
        let Some(Current {
            ring: Ring { id, who: Some(caller), state: RingState::Ringing | RingState::Looking, .. },
            with: With::Caller(_),
            ..
        }) = &self.current
        else {
            return Err(RingError::NotRinging);
        };
        let (id, branch_id) =
            (*id, peer.start_rung_call(now, title(caller, self.card.credential())));
        self.enter(now, peer, RingState::Connecting(branch_id));
        Ok(id)
    }

    pub fn give_up(&mut self, now: Time, peer: &mut Peer) -> Result<RingId, RingError> {
        let id = self.ring().ok_or(RingError::NotRinging)?.id;
        self.enter(now, peer, RingState::Missed(self.own_refusal()));
        Ok(id)
    }

    pub fn abandon(&mut self, now: Time, peer: &mut Peer) {
        let miss = self.ring().map(|ring| match ring.direction {
            Incoming => Miss::NoAnswer,
            _ => Miss::Cancelled,
        });
        miss.into_iter().for_each(|miss| self.enter(now, peer, RingState::Missed(miss)));
    }

    /// Does all that is due.
    pub fn advance(&mut self, now: Time, peer: &mut Peer) {
        let was_open = !self.doorbell.lines.is_empty();
        self.lines().for_each(|lines| lines.listen(now, peer.notices()));
        self.lines().for_each(|lines| lines.end_unplanned(now, peer.plan()));
        if was_open && self.doorbell.lines.is_empty() {
            // What was recorded of the last lines is now worthless, even to a thief of this device.
            self.doorbell = doorbell(&self.card, &mut self.random);
        }
        self.look(now, peer);
        while self.turns.take(now, "a ring")
            && let Some(state) = self.next_state(now, peer)
        {
            self.enter(now, peer, state);
        }
        self.turns.settle();
        let rings = |(line, _): &(&Line, _)| matches!(line.heard, LineState::Ring(_));
        let callers = self.doorbell.proven().filter(rings);
        for (line, who) in callers.map(|(line, who)| (line.peer, who.clone())).collect::<Vec<_>>() {
            self.take_ring(now, peer, line, who);
        }
        self.say_state(now, peer);
        self.end_spare_lines(now);
        self.lines().for_each(|lines| lines.speak(now, peer.notices()));
        self.placed.take_if(|lines| lines.lines.is_empty() && self.current.is_none());
    }

    /// A callsign is one person's. A name is trusted to be only when every neighbour has been asked.
    fn look(&mut self, now: Time, peer: &mut Peer) {
        let (Some(Current { ring, until, with }), Some(lines)) =
            (&mut self.current, &mut self.placed)
        else {
            return;
        };
        let With::Nobody(search) = with else { return };
        if lines.are_refused() {
            return self.enter(now, peer, RingState::Missed(Miss::Revoked));
        }
        let mut addresses = peer.neighbours().ranked().to_vec();
        addresses.retain(|address| lines.proven().all(|(line, _)| line.address != *address));
        for address in search.due(now, &addresses, peer.uplink(now)) {
            lines.knock(now, gate(&self.card, &Name::plain(ring.name.as_str())), address);
        }
        let me = self.card.credential().device;
        let mut found: Vec<_> = lines.proven().filter(|(_, who)| who.device != me).collect();
        let fit = |who: &Credential| fit(who, &ring.name, self.known);
        let best = found.iter().filter_map(|(_, who)| fit(who)).max();
        found.retain(|(_, who)| best.is_some() && fit(who) == best);
        let settled = search.is_thorough(now, &addresses)
            && lines.lines.iter().all(|line| line.who.is_some());
        if best != Some(Fit::Callsign) && now < *until && (found.is_empty() || !settled) {
            return;
        }
        found.sort_by_key(|(_, who)| (who.callsign.folded(), std::cmp::Reverse(who.issue)));
        // A walk-in replaces nobody's card, and may have been given another's callsign.
        found
            .dedup_by_key(|(_, who)| (who.callsign.folded(), who.vouched_by().map(|_| who.device)));
        let miss = match found[..] {
            [] => Miss::Unreachable { asked: search.asked() },
            [(line, who)] => {
                peer.remember(who.device, line.address);
                (ring.name, ring.who) = (who.name.clone(), Some(who.clone()));
                if best > Some(Fit::Word) {
                    (*with, *until) = (With::Callee(line.peer), now + LOOK_FOR);
                    return;
                }
                Miss::Ambiguous(vec![who.callsign.clone()])
            }
            _ => Miss::Ambiguous(found.iter().map(|(_, who)| who.callsign.clone()).collect()),
        };
        self.enter(now, peer, RingState::Missed(miss));
    }

    fn next_state(&mut self, now: Time, peer: &mut Peer) -> Option<RingState> {
        use RingState::*;
        let heard = self.line().map(|line| line.heard.clone());
        let Current { ring, until, with } = self.current.as_ref()?;
        let (placed_here, device) = (matches!(with, With::Callee(_)), ring.who.as_ref()?.device);
        if let Connecting(branch_id) = ring.state {
            let status = peer.status(now).into_iter().find(|status| status.branch_id == branch_id);
            let Some(status) = status.filter(|status| status.phase != Phase::Leaving) else {
                return Some(Missed(self.own_refusal()));
            };
            if status.view.is_some_and(|view| view.seat(&device).is_some()) {
                return Some(Answered(branch_id));
            } else if !placed_here && !status.writable {
                return Some(Missed(Miss::Unsaved));
            }
        }
        Some(match (heard, &ring.state) {
            (None, _) => Missed(Miss::Lost),
            (Some(LineState::Over(miss)), _) => Missed(miss),
            (Some(LineState::Ringing), Looking) if placed_here => Ringing,
            (Some(LineState::Answered(ticket)), Looking | Ringing) if placed_here => {
                // A real answer starts a new call. To give up on one of ours would hang that up.
                match peer.calls.of(ticket.branch_id()).is_some() {
                    true => Missed(Miss::Lost),
                    false => Connecting(peer.join(now, &ticket)),
                }
            }
            _ if now < *until => return None,
            (_, Ringing) => Missed(Miss::NoAnswer),
            _ => Missed(Miss::Lost),
        })
    }

    /// Decides what becomes of a caller who asks us to ring.
    fn take_ring(&mut self, now: Time, peer: &mut Peer, line: Incarnation, who: Credential) {
        let again = self.ring().and_then(|ring| ring.who.as_ref());
        let again = again.is_some_and(|other| other.device == who.device);
        let refusal = match &mut self.current {
            Some(Current { with: With::Caller(caller), .. }) if *caller == line => return,
            // Each rings the other, so both want the call. One answers for its person: the one that
            // has not rung yet, or else the lower device.
            Some(Current { ring, with: with @ (With::Nobody(_) | With::Callee(_)), .. })
                if again
                    || ring.who.is_none()
                        && fit(&who, &ring.name, self.known) > Some(Fit::Part) =>
            {
                if matches!(ring.state, RingState::Connecting(_)) {
                    Some(Miss::Cancelled)
                } else if again && who.device < self.card.credential().device {
                    return;
                } else {
                    (ring.name, ring.who, *with) =
                        (who.name.clone(), Some(who), With::Caller(line));
                    let _ = self.answer(now, peer);
                    return;
                }
            }
            _ => {
                if again {
                    // The caller's word that it gave up the last ring has not come.
                    self.enter(now, peer, RingState::Missed(Miss::Cancelled));
                }
                self.count_ring(now, who.device)
            }
        };
        let Some(open) = self.doorbell.get(&line) else { return };
        if refusal.is_some() {
            return open.end(now, refusal);
        }
        peer.remember(who.device, open.address);
        self.callsigns.insert(who.callsign.clone());
        let busy = self.current.is_some() || peer.is_in_rung_call(now);
        let state = if busy { RingState::Missed(Miss::Busy) } else { RingState::Ringing };
        let ring = self.new_ring(Incoming, who.name.clone(), Some(who), RingState::Ringing);
        // A ring that finds us busy is current only for as long as it takes to end it.
        let other = self.current.replace(Current { ring, until: now, with: With::Caller(line) });
        self.enter(now, peer, state);
        self.current = self.current.take().or(other);
    }

    fn count_ring(&mut self, now: Time, caller: DeviceId) -> Option<Miss> {
        self.callers.retain(|(_, at)| now < *at + RINGS_RECALLED);
        if self.callers.iter().filter(|(device, _)| *device == caller).count() >= MAX_RINGS {
            return Some(Miss::TooOften);
        }
        self.callers.push_back((caller, now));
        None
    }

    fn say_state(&mut self, now: Time, peer: &Peer) {
        let Some(Current { ring, with, .. }) = &self.current else { return };
        let (state, placed_here) = (ring.state.clone(), matches!(with, With::Callee(_)));
        let Some(line) = self.line() else { return };
        let word = match (state, &line.heard) {
            _ if placed_here => Some(LineState::Ring(line.address)),
            (RingState::Connecting(branch_id), LineState::Ring(here)) => {
                peer.invite_to(branch_id, *here).map(LineState::Answered)
            }
            _ => Some(LineState::Ringing),
        };
        word.into_iter().for_each(|word| line.say(now, word));
    }

    /// Moves the current ring on, and tells the person.
    fn enter(&mut self, now: Time, peer: &mut Peer, state: RingState) {
        let Some(Current { ring, until, .. }) = &mut self.current else { return };
        let before = std::mem::replace(&mut ring.state, state.clone());
        peer.actions.push_back(Action::Ring(ring.clone().into()));
        let miss = match state {
            RingState::Looking | RingState::Ringing => return *until = now + RING_FOR,
            RingState::Connecting(_) => return *until = now + CONNECT_FOR,
            RingState::Answered(_) => None,
            RingState::Missed(miss) => Some(miss),
        };
        let device = ring.who.as_ref().map(|who| who.device);
        match (&miss, before) {
            (None, _) => self.callers.retain(|(caller, _)| Some(*caller) != device),
            (Some(_), RingState::Connecting(branch_id)) => _ = peer.leave(now, branch_id),
            _ => {}
        }
        self.line().into_iter().for_each(|line| line.end(now, miss.clone()));
        self.current = None;
    }

    /// Lets go of those who answered to the name, once the search is over, unless we ring them.
    fn end_spare_lines(&mut self, now: Time) {
        let callee = match self.current.as_ref().map(|current| &current.with) {
            Some(With::Nobody(_)) => return,
            Some(With::Callee(callee)) => Some(*callee),
            _ => None,
        };
        let lines = self.placed.iter_mut().flat_map(|placed| &mut placed.lines);
        lines
            .filter(|line| Some(line.peer) != callee)
            .for_each(|line| line.end(now, Some(Miss::Cancelled)));
    }

    /// The current ring's line, while that is open.
    fn line(&mut self) -> Option<&mut Line> {
        match &self.current.as_ref()?.with {
            With::Nobody(_) => None,
            With::Callee(callee) => self.placed.as_mut()?.get(callee),
            With::Caller(caller) => self.doorbell.get(caller),
        }
    }

    fn own_refusal(&self) -> Miss {
        match self.ring() {
            Some(Ring { direction: Incoming, .. }) => Miss::Declined,
            _ => Miss::Cancelled,
        }
    }

    fn new_ring(
        &mut self,
        direction: Direction,
        name: Name,
        who: Option<Credential>,
        state: RingState,
    ) -> Ring {
        self.rings += 1;
        Ring { id: RingId(self.rings), direction, name, who, state }
    }

    /// The call that waits for its second member.
    pub fn connecting(&self) -> Option<BranchId> {
        match self.ring()?.state {
            RingState::Connecting(branch_id) => Some(branch_id),
            _ => None,
        }
    }
}

fn doorbell(card: &Card, random: &mut Random) -> Lines {
    let mut lines = Lines::new(Incoming, card.clone(), random.fork());
    let handles = handles(&card.credential().callsign, &card.credential().name);
    lines.links.set_gates(&Vec::from_iter(handles.iter().map(|handle| gate(card, handle))));
    lines
}

fn title(caller: &Credential, callee: &Credential) -> Name {
    let both = |one: &Name, other: &Name| format!("{one} and {other}").parse();
    let title = both(&caller.name, &callee.name).or(both(&caller.callsign, &callee.callsign));
    title.unwrap_or_else(|_| caller.name.clone())
}

#[cfg(test)]
mod tests;
