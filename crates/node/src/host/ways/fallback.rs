//! The rule for a carrier that UDP does not reach: go over TCP, until UDP has proved itself.
//!
//! A carrier that stays silent is dialled. A connection that answers a hail stands by, while UDP has a
//! last chance, and is taken if the carrier is silent after that. So the end of an outage moves nothing,
//! and a firewall that passes only the first few packets of each flow does not keep a device out.
//! See journal/over-tcp.md.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::ms;
use muster_link::Hail;

use super::trials::Trials;
use crate::host::groups::SendFrom;
use crate::host::tcp::{DialId, addresses_of};
use crate::{Random, Time, Transmit};

/// A carrier is dialled once the peer has found it silent for so long, and then so often. If over two
/// are silent they share those turns.
const DIAL_AFTER: Duration = ms(600);
const DIAL_EVERY: Duration = ms(2_000);
/// A connection that has not opened is closed so long after it was dialled, and so is one that has
/// and is not taken.
const OPENS_WITHIN: Duration = ms(2_900);
const STANDS_BY: Duration = ms(8_000);
/// UDP's last chance lasts this long and three round trips, but no longer than the second.
const GRACE: [Duration; 2] = [ms(300), ms(900)];
/// A connection is given up after a silence of so long and two round trips. TCP would back off further.
const GIVE_UP: Duration = ms(1_800);
/// UDP is proved by so many replies to so many hails, one in each round. A proof that fails is tried
/// again after a rest.
const PROOF: (u8, u8) = (14, 24);
const REST: Duration = ms(10_000);
/// A carrier is forgotten after so long on UDP. Until then each relapse doubles the next stay on TCP.
const RELAPSE: Duration = ms(60_000);
const STAY: [Duration; 2] = [ms(4_000), ms(512_000)];
/// A move costs two round trips of voice. Where one is longer than this, it waits for a lull.
const SLOW: Duration = ms(120);
const LULL: Duration = ms(1_000);

/// What the host must do.
#[derive(Debug)]
pub enum Step {
    Dial(DialId, SendFrom, SocketAddr),
    Close(DialId),
    Send(DialId, Transmit),
    /// By the way that the trials have found.
    SendByUdp(Transmit),
    /// Tell the peer that this carrier is reached by another way than before.
    Reached(SocketAddr),
}

pub struct Fallback {
    random: Random,
    /// By the address that the peer knows.
    carriers: BTreeMap<SocketAddr, Carrier>,
    dialled: u64,
    steps: VecDeque<Step>,
}

#[derive(Default)]
struct Carrier {
    hail: Hail,
    silent_since: Option<Time>,
    /// When it was last silent, or reached over TCP.
    troubled_at: Time,
    dial_at: Time,
    turns: usize,
    attempts: Vec<Attempt>,
    taken: Option<Taken>,
    /// The least time on TCP, the next time.
    stay: Duration,
}

struct Attempt {
    id: DialId,
    port: u16,
    dialled_at: Time,
    hailed_at: Option<Time>,
    /// Its round trip, and when it may be taken.
    answer: Option<(Duration, Time)>,
}

struct Taken {
    id: DialId,
    port: u16,
    round_trip: Duration,
    voice_at: Time,
    /// When a proof may begin, and its hails and replies so far.
    prove_at: Time,
    hails: u8,
    replies: u8,
}

impl Fallback {
    pub fn new(random: Random) -> Self {
        Self { random, carriers: BTreeMap::new(), dialled: 0, steps: VecDeque::new() }
    }

    /// The carriers that are reached over TCP, each with its port.
    pub fn taken(&self) -> impl Iterator<Item = (SocketAddr, u16)> {
        self.carriers.iter().filter_map(|(at, it)| Some((*at, it.taken.as_ref()?.port)))
    }

    pub fn is_taken(&self, carrier: SocketAddr) -> bool {
        self.carriers.get(&carrier).is_some_and(|it| it.taken.is_some())
    }

    /// The connection for a datagram that leaves now, unless it goes by UDP.
    pub fn route(&mut self, now: Time, datagram: &Transmit) -> Option<DialId> {
        let taken = self.carriers.get_mut(&datagram.to)?.taken.as_mut()?;
        if datagram.is_voice() {
            taken.voice_at = now;
        }
        Some(taken.id)
    }

    /// Whether it needs its rounds even if nothing else wakes the driver.
    pub fn is_busy(&self) -> bool {
        self.carriers.values().any(|it| it.is_troubled() || !it.attempts.is_empty())
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    /// Takes the carriers that the peer finds `silent`. The `trials` have the sources to dial from, and go
    /// on looking for a way by UDP that `answers`.
    pub fn handle_round(
        &mut self,
        now: Time,
        silent: &[SocketAddr],
        trials: &Trials,
        answers: impl Fn(SocketAddr) -> bool,
    ) {
        for at in silent.iter().filter(|at| !at.ip().is_loopback()) {
            let hail = || Carrier { hail: Hail(self.random.bytes()), ..Carrier::default() };
            self.carriers.entry(*at).or_insert_with(hail).silent_since.get_or_insert(now);
        }
        for (at, carrier) in &mut self.carriers {
            carrier.silent_since.take_if(|_| !silent.contains(at));
            if carrier.is_troubled() {
                carrier.troubled_at = now;
            }
            carrier.review(now, *at, &mut self.steps);
            carrier.prove_udp(now, (*at, answers(*at)), &mut self.steps);
            if carrier.silence(now) >= DIAL_AFTER && now >= carrier.dial_at {
                carrier.dial_at = now + DIAL_EVERY * (silent.len() as u32).div_ceil(2);
                for from in trials.sources_toward(*at, carrier.turns) {
                    for to in addresses_of(*at) {
                        self.dialled += 1;
                        let (id, port) = (DialId(self.dialled), to.port());
                        let (dialled_at, hailed_at, answer) = (now, None, None);
                        carrier.attempts.push(Attempt { id, port, dialled_at, hailed_at, answer });
                        self.steps.push_back(Step::Dial(id, from, to));
                    }
                }
                carrier.turns += 1;
            }
        }
        self.carriers.retain(|_, it| now - it.troubled_at < RELAPSE || !it.attempts.is_empty());
    }

    /// TCP leads there, so the `trials` must find out now whether UDP does.
    pub fn handle_opened(&mut self, now: Time, id: DialId, trials: &mut Trials) {
        for (at, carrier) in &mut self.carriers {
            let is_first = carrier.attempts.iter().all(|it| it.hailed_at.is_none());
            let Some(attempt) = carrier.attempts.iter_mut().find(|it| it.id == id) else {
                continue;
            };
            attempt.hailed_at = Some(now);
            self.steps.push_back(Step::Send(id, carrier.hail.send(*at)));
            if is_first {
                trials.hurry(now, *at);
            }
        }
    }

    pub fn handle_closed(&mut self, id: DialId) {
        for (at, carrier) in &mut self.carriers {
            carrier.attempts.retain(|it| it.id != id);
            if carrier.taken.take_if(|it| it.id == id).is_some() {
                self.steps.push_back(Step::Reached(*at));
            }
        }
    }

    /// The carrier whose datagram this is, if the peer should have it.
    pub fn handle_by_tcp(&mut self, now: Time, id: DialId, bytes: &[u8]) -> Option<SocketAddr> {
        self.carriers.iter_mut().find_map(|(at, carrier)| {
            if let Some(attempt) = carrier.attempts.iter_mut().find(|it| it.id == id)
                && Hail::replied(bytes).is_some_and(|(hail, _)| hail == carrier.hail)
            {
                let trip = now - attempt.hailed_at?;
                attempt.answer.get_or_insert((trip, now + (GRACE[0] + 3 * trip).min(GRACE[1])));
            }
            let taken = carrier.taken.as_mut().filter(|it| it.id == id)?;
            if bytes.first() == Some(&crate::PARCELS[1]) {
                taken.voice_at = now;
            }
            Some(*at)
        })
    }

    /// Returns whether it is the reply to a hail of ours.
    pub fn handle_by_udp(&mut self, from: SocketAddr, bytes: &[u8]) -> bool {
        let is_ours = |it: &&mut Carrier| Hail::replied(bytes).is_some_and(|to| to.0 == it.hail);
        let Some(carrier) = self.carriers.get_mut(&from).filter(is_ours) else { return false };
        carrier.taken.iter_mut().for_each(|it| it.replies = (it.replies + 1).min(it.hails));
        true
    }
}

impl Carrier {
    fn is_troubled(&self) -> bool {
        self.silent_since.is_some() || self.taken.is_some()
    }

    fn silence(&self, now: Time) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Takes a connection, or gives one up.
    fn review(&mut self, now: Time, at: SocketAddr, steps: &mut VecDeque<Step>) {
        let silence = self.silence(now);
        let is_ready = |it: &Attempt| it.answer.is_some_and(|(_, from)| now >= from);
        let ready = self.attempts.iter().position(is_ready).filter(|_| self.silent_since.is_some());
        if let Some(Attempt { id, port, answer: Some((round_trip, _)), .. }) =
            ready.map(|at| self.attempts.remove(at))
        {
            let (voice_at, prove_at) = (now, now + self.stay);
            let new = Taken { id, port, round_trip, voice_at, prove_at, hails: 0, replies: 0 };
            steps.extend(self.taken.replace(new).map(|old| Step::Close(old.id)));
            steps.extend(self.attempts.drain(..).map(|it| Step::Close(it.id)));
            steps.push_back(Step::Reached(at));
            // The peer needs two round trips for a new session.
            self.dial_at = now + DIAL_AFTER + 3 * round_trip;
            self.silent_since = Some(now);
        } else if let Some(old) = self.taken.take_if(|it| silence > GIVE_UP + 2 * it.round_trip) {
            steps.extend([Step::Close(old.id), Step::Reached(at)]);
        }
        let is_over = |it: &mut Attempt| {
            now - it.dialled_at >= if it.hailed_at.is_some() { STANDS_BY } else { OPENS_WITHIN }
        };
        steps.extend(self.attempts.extract_if(.., is_over).map(|it| Step::Close(it.id)));
    }

    /// Begins once some way by UDP `answers`, and goes back to that if it passes.
    fn prove_udp(
        &mut self,
        now: Time,
        (at, answers): (SocketAddr, bool),
        steps: &mut VecDeque<Step>,
    ) {
        let Some(taken) = self.taken.as_mut().filter(|it| now >= it.prove_at) else { return };
        let may_move = taken.round_trip <= SLOW || now - taken.voice_at >= LULL;
        if taken.replies >= PROOF.0 && may_move {
            steps.extend([Step::Close(taken.id), Step::Reached(at)]);
            (self.taken, self.stay) = (None, (2 * self.stay).clamp(STAY[0], STAY[1]));
        } else if taken.hails == PROOF.1 {
            (taken.hails, taken.replies, taken.prove_at) = (0, 0, now + REST);
        } else if taken.hails > 0 || answers && may_move {
            taken.hails += 1;
            steps.push_back(Step::SendByUdp(self.hail.send(at)));
        }
    }
}

#[cfg(test)]
mod tests;
