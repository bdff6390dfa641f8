//! The rule for an address that has gone silent: hail it by the other ways, and keep one that answers.
//!
//! A way is left only if another answers twice while it answers none of three, so the end of an outage
//! moves nothing. Each hail is random, and counts only if its reply comes back by the same way from the
//! address that was hailed. So a copied packet moves nothing either. The peer's own port is taken
//! again whenever it answers, since that is where others look for it.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use muster_base::ms;
use muster_link::Hail;
use muster_net::is_link_local;

use crate::host::groups::SendFrom;
use crate::host::interface::sources_among;
use crate::{Interface, Random, Time, Transmit, Unanswered};

/// How often the peer is asked who is silent, and the time between an address's first turns.
const ROUND: Duration = ms(150);
/// The time between later turns, where there is another address to try at either end.
const SEEKING: Duration = ms(750);
/// The same where there is only a new port. A spare port is new for so long: one that was tried
/// while a router started may be as dead as the peer's own.
const FRESH_FOR: Duration = ms(2_000);
/// A reply may take so long.
const PATIENCE: Duration = ms(3_000);
/// The hails that a way gets before it is left, and how far their replies may lag the other way's.
const LAST_CHANCES: usize = 3;
const GRACE: Duration = ms(60);
/// An address that has answered is left alone for so long: if more is awaited of it, and if it only
/// ignores our knocks, as anybody in another call does.
const VOUCHED_FOR: [Duration; 2] = [ms(2_000), ms(60_000)];
/// The first and the longest wait before the peer's own port is tried again. A router forgets a
/// dead flow only after 30 s without a packet.
const RETURN_AFTER: [Duration; 2] = [ms(4_000), ms(64_000)];
/// One that falls silent after so long starts again with the first turn.
const ENDED: Duration = ms(20_000);
/// An address that is neither silent nor sent to is forgotten after so long.
const UNUSED: Duration = ms(120_000);
/// The most source addresses of one turn, and the most who try a way that has just served another.
const MAX_SOURCES: usize = 2;
const MAX_FOLLOWERS: usize = 64;
const MAX_ADDRESSES: usize = 2_048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpareId(u64);

/// The port by which a datagram leaves or comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Own,
    Spare(SpareId),
}

/// What the host must do.
#[derive(Debug)]
pub enum Step {
    Open(SpareId, SendFrom),
    Close(SpareId),
    Send(Way, Transmit),
    /// Let the system choose the source of what the peer's own port sends there.
    ReleaseSource(SocketAddr),
    /// Have the peer's own port send by the interface at which that address reaches it. A NAT there
    /// may let in nothing else.
    TieSource(SocketAddr),
    /// Tell the peer that this address answers now, or by another way than before.
    Reached(SocketAddr),
    /// Tell the peer of this other address of a silent neighbour, which answers.
    Found(SocketAddr),
}

pub struct Trials {
    /// Of the peer's own port.
    bound: IpAddr,
    /// The addresses of ours that may lead to other hosts, best first.
    sources: Vec<SendFrom>,
    random: Random,
    silences: BTreeMap<SocketAddr, Silence>,
    detours: BTreeMap<SocketAddr, Detour>,
    contests: BTreeMap<SocketAddr, Contest>,
    hails: VecDeque<Probe>,
    /// Oldest first, each with when it was opened.
    spares: Vec<(SpareId, SendFrom, Time)>,
    opened: u64,
    /// The spare port that has last been taken. It is likely to serve the next who is silent.
    winner: Option<SpareId>,
    /// Who has last sent to a port by which we do not answer it.
    caller: Option<(SocketAddr, Way)>,
    gathered_at: Time,
    round_at: Time,
    /// When anybody but the first of the silent may next have a turn.
    others_at: Time,
    is_busy: bool,
    steps: VecDeque<Step>,
}

#[derive(Default)]
struct Silence {
    turns: usize,
    due: Time,
    named_at: Time,
    answered_at: Option<Time>,
}

struct Detour {
    spare: SpareId,
    used_at: Time,
    /// When the peer's own port was last tried, and the wait for the next try.
    tried_at: Time,
    wait: Duration,
}

/// Another way has answered, and the one in use has its last chance.
struct Contest {
    rival: SpareId,
    ends_at: Time,
    is_confirmed: bool,
}

struct Probe {
    hail: Hail,
    to: SocketAddr,
    way: Way,
    sent_at: Time,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Try,
    /// It left after the last chances of the way in use.
    Confirm,
    /// It goes to another address of a silent neighbour.
    Elsewhere,
}

impl Trials {
    pub fn new(bound: IpAddr, random: Random) -> Self {
        let (sources, silences, detours, contests, hails, spares) = Default::default();
        let (opened, winner, caller, round_at, others_at, is_busy, steps) = Default::default();
        Self {
            bound,
            sources,
            random,
            silences,
            detours,
            contests,
            hails,
            spares,
            opened,
            winner,
            caller,
            gathered_at: round_at,
            round_at,
            others_at,
            is_busy,
            steps,
        }
    }

    /// On another network all that has been learnt is in doubt.
    pub fn set_interfaces(&mut self, now: Time, interfaces: &[Interface]) {
        self.sources = sources_among(interfaces);
        let is_gone = |from: &SendFrom| from.interface != 0 && !self.sources.contains(from);
        let gone = Vec::from_iter(self.spares.iter().filter(|it| is_gone(&it.1)).map(|it| it.0));
        self.detours.retain(|_, detour| !gone.contains(&detour.spare));
        self.contests.retain(|_, contest| !gone.contains(&contest.rival));
        self.hails.retain(|it| gone.iter().all(|spare| it.way != Way::Spare(*spare)));
        self.detours.values_mut().for_each(|detour| detour.wait = Duration::ZERO);
        self.silences.clear();
        (self.round_at, self.others_at) = (now, now);
    }

    /// The way for a datagram that leaves now.
    pub fn route(&mut self, now: Time, to: SocketAddr) -> Way {
        self.detours.get_mut(&to).into_iter().for_each(|detour| detour.used_at = now);
        self.way_to(to)
    }

    /// Who is reached by a spare port, and by which.
    pub fn detours(&self) -> impl Iterator<Item = (SocketAddr, SpareId)> {
        self.detours.iter().map(|(to, detour)| (*to, detour.spare))
    }

    /// Notes any datagram. Returns whether it is the reply to a hail of ours.
    pub fn handle_datagram(&mut self, now: Time, way: Way, from: SocketAddr, bytes: &[u8]) -> bool {
        let answered = || {
            let (hail, _) = Hail::replied(bytes)?;
            self.hails.iter().position(|it| (it.hail, it.to, it.way) == (hail, from, way))
        };
        let Some(probe) = answered().and_then(|at| self.hails.remove(at)) else {
            if way != self.way_to(from) {
                self.caller = Some((from, way));
            }
            return false;
        };
        match way {
            _ if probe.purpose == Purpose::Elsewhere => self.steps.push_back(Step::Found(from)),
            Way::Spare(rival) if way != self.way_to(from) => self.challenge(now, rival, &probe),
            _ => self.settle(now, from, way),
        }
        true
    }

    /// Whether some way has lately answered there.
    pub fn answers(&self, to: SocketAddr) -> bool {
        self.silences.get(&to).is_some_and(|silence| silence.answered_at.is_some())
    }

    /// Gives a silent address a turn at once, and one that tries other ways.
    pub fn hurry(&mut self, now: Time, to: SocketAddr) {
        if let Some(silence) = self.silences.get_mut(&to) {
            (silence.turns, silence.due) = (silence.turns.max(1), now);
            (self.round_at, self.others_at) = (now, now);
        }
    }

    /// The system's choice of source. Where there are several, also those whose `turn` it is.
    pub fn sources_toward(&self, to: SocketAddr, turn: usize) -> Vec<SendFrom> {
        let any = SendFrom { ip: self.any_source(to), interface: 0 };
        let own = Vec::from_iter(self.sources.iter().filter(|it| fits(it, to)));
        match own.len() {
            0 | 1 => vec![any; own.len()],
            count => {
                let by_turns = own.into_iter().cycle().skip(turn * MAX_SOURCES % count);
                [any].into_iter().chain(by_turns.take(MAX_SOURCES).copied()).collect()
            }
        }
    }

    /// When the next round is due.
    pub fn round_at(&self) -> Time {
        self.round_at
    }

    /// Whether [`Self::handle_round`] is due.
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.round_at
    }

    /// While all is well it needs no wake of its own: a peer that waits for somebody has timers.
    pub fn poll_timeout(&self) -> Option<Time> {
        Some(self.round_at).filter(|_| self.is_busy)
    }

    /// `elsewhere` gives the other addresses of the neighbour who has one.
    pub fn handle_round<'a>(
        &mut self,
        now: Time,
        unanswered: &Unanswered,
        elsewhere: impl Fn(SocketAddr) -> &'a [SocketAddr],
    ) {
        for (to, contest) in Vec::from_iter(self.contests.extract_if(.., |_, it| now >= it.ends_at))
        {
            if contest.is_confirmed {
                self.settle(now, to, Way::Spare(contest.rival));
            }
        }
        let silent = self.gather(now, unanswered);
        self.take_turns(now, &silent, elsewhere);
        self.try_own_port(now);
        self.tidy(now);
        let decision = self.contests.values().map(|contest| contest.ends_at).min();
        self.round_at = decision.map_or(now + ROUND, |at| at.min(now + ROUND));
        self.is_busy = !silent.is_empty() || !self.spares.is_empty();
    }

    pub fn poll_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    fn way_to(&self, to: SocketAddr) -> Way {
        self.detours.get(&to).map_or(Way::Own, |detour| Way::Spare(detour.spare))
    }

    /// Those who are worth a hail, in the peer's order.
    fn gather(&mut self, now: Time, unanswered: &Unanswered) -> Vec<SocketAddr> {
        let (mut silent, last_round) = (Vec::new(), std::mem::replace(&mut self.gathered_at, now));
        for (all, vouched_for) in [&unanswered.awaited, &unanswered.knocked].iter().zip(VOUCHED_FOR)
        {
            for to in all.iter().filter(|to| !to.ip().is_loopback()) {
                if self.silences.len() >= MAX_ADDRESSES && !self.silences.contains_key(to) {
                    continue;
                }
                let silence = self.silences.entry(*to).or_default();
                // A reply that is missed anew is no longer explained by the last silence.
                let is_anew = vouched_for == VOUCHED_FOR[0] && silence.named_at < last_round;
                silence.answered_at.take_if(|at| is_anew || now - *at >= vouched_for);
                if now - silence.named_at > ENDED {
                    silence.turns = 0;
                }
                let is_new = std::mem::replace(&mut silence.named_at, now) != now;
                silent.extend((is_new && silence.answered_at.is_none()).then_some(*to));
            }
        }
        silent
    }

    /// The first has every turn, and the rest share as many. So the cost does not grow with the call.
    fn take_turns<'a>(
        &mut self,
        now: Time,
        silent: &[SocketAddr],
        elsewhere: impl Fn(SocketAddr) -> &'a [SocketAddr],
    ) {
        let due = |to: &&SocketAddr| self.silences[*to].due <= now;
        let first = silent.first().filter(due).copied();
        let others = || silent.iter().skip(1).filter(due);
        let is_untried = |to: &&SocketAddr| self.winner.is_some() && self.silences[*to].turns == 0;
        let followers = Vec::from_iter(others().filter(is_untried).take(MAX_FOLLOWERS).copied());
        let other = others().filter(|to| !is_untried(to)).min_by_key(|to| self.silences[*to].due);
        let other = other.filter(|_| now >= self.others_at).copied();
        for to in first.into_iter().chain(followers) {
            self.take_turn(now, to, elsewhere(to));
        }
        if let Some(to) = other {
            self.others_at = self.take_turn(now, to, elsewhere(to));
        }
    }

    /// First the way in use, then the system's choice of source and the neighbour's other addresses,
    /// then each source of ours. Returns when the next turn is due.
    fn take_turn(&mut self, now: Time, to: SocketAddr, elsewhere: &[SocketAddr]) -> Time {
        let fits = |it: &SendFrom| fits(it, to);
        let sources = self.sources_toward(to, self.silences[&to].turns.saturating_sub(2));
        let winner = self.spares.iter().find(|it| Some(it.0) == self.winner && fits(&it.1));
        let (winner, in_use) = (winner.map(|it| Way::Spare(it.0)), self.way_to(to));
        let silence = self.silences.entry(to).or_default();
        let turn = silence.turns;
        let gap = match turn {
            _ if sources.len() <= 1 && elsewhere.is_empty() => FRESH_FOR,
            0 | 1 => ROUND,
            _ => SEEKING,
        };
        (silence.turns, silence.due) = (turn + 1, now + gap);

        let mut ways = Vec::from_iter((turn == 0).then_some(in_use));
        ways.extend((in_use != Way::Own).then_some(Way::Own));
        ways.extend(winner.filter(|winner| *winner != in_use));
        if turn >= 1 {
            elsewhere.iter().for_each(|to| self.hail(now, *to, Way::Own, Purpose::Elsewhere));
            ways.extend(sources.first().map(|any| self.fresh_spare(now, *any)));
        }
        if turn >= 2 && sources.len() > 1 {
            self.steps.push_back(Step::TieSource(to));
            ways.extend(sources[1..].iter().map(|source| self.fresh_spare(now, *source)));
        }
        ways.into_iter().for_each(|way| self.hail(now, to, way, Purpose::Try));
        now + gap
    }

    /// `rival` has answered, and is not in use.
    fn challenge(
        &mut self,
        now: Time,
        rival: SpareId,
        &Probe { to, purpose, sent_at, .. }: &Probe,
    ) {
        if let Some(contest) = self.contests.get_mut(&to) {
            if contest.rival == rival && purpose == Purpose::Confirm {
                (contest.ends_at, contest.is_confirmed) = (now + GRACE, true);
                self.round_at = self.round_at.min(now + GRACE);
            }
            return;
        }
        // The system's choice of source leads there, so the peer's own port may do if it takes that.
        if self.spares.iter().any(|(id, from, _)| *id == rival && from.interface == 0) {
            self.steps.push_back(Step::ReleaseSource(to));
        }
        (0..LAST_CHANCES).for_each(|_| self.hail(now, to, self.way_to(to), Purpose::Try));
        self.hail(now, to, Way::Spare(rival), Purpose::Confirm);
        // If the rival's second reply is lost, it starts again with its next turn.
        let ends_at = now + 2 * (now - sent_at) + ROUND;
        self.contests.insert(to, Contest { rival, ends_at, is_confirmed: false });
    }

    /// `way` leads to `to`, and is taken or kept.
    fn settle(&mut self, now: Time, to: SocketAddr, way: Way) {
        let has_moved = way != self.way_to(to);
        match way {
            Way::Own => _ = self.detours.remove(&to),
            Way::Spare(spare) if has_moved => {
                let detour = Detour { spare, used_at: now, tried_at: now, wait: RETURN_AFTER[0] };
                self.detours.insert(to, detour);
                if self.winner.replace(spare) != Some(spare) {
                    self.silences.values_mut().for_each(|it| (it.turns, it.due) = (0, now));
                }
            }
            Way::Spare(_) => {}
        }
        self.contests.remove(&to);
        // A late reply by a spare port must not start all that again.
        self.hails.retain(|it| it.to != to || it.way == Way::Own);
        let was_lost = self.silences.get(&to).is_some_and(|silence| silence.turns > 1);
        self.steps.extend((has_moved || was_lost).then_some(Step::Reached(to)));
        if let Some(silence) = self.silences.get_mut(&to) {
            (silence.turns, silence.due, silence.answered_at) = (0, now, Some(now));
        }
    }

    /// Hails those who are reached by a spare port, and whoever has sent to the wrong one.
    fn try_own_port(&mut self, now: Time) {
        let mut due = Vec::new();
        for (to, detour) in &mut self.detours {
            let has_called = self.caller == Some((*to, Way::Own));
            if now - detour.tried_at >= if has_called { FRESH_FOR } else { detour.wait } {
                detour.tried_at = now;
                detour.wait = (2 * detour.wait).clamp(RETURN_AFTER[0], RETURN_AFTER[1]);
                due.push(*to);
            }
        }
        for to in due {
            self.steps.push_back(Step::ReleaseSource(to));
            self.hail(now, to, Way::Own, Purpose::Try);
        }
        // A third member may have told it of that port, and its NAT then lets in nothing else.
        if let Some((from, way @ Way::Spare(spare))) = self.caller.take()
            && self.detours.values().any(|detour| detour.spare == spare)
            && self.detours.len() < MAX_ADDRESSES
        {
            self.hail(now, from, way, Purpose::Try);
        }
    }

    fn tidy(&mut self, now: Time) {
        while self.hails.pop_front_if(|it| now - it.sent_at > PATIENCE).is_some() {}
        self.silences.retain(|_, silence| now - silence.named_at < UNUSED);
        self.detours.retain(|_, detour| now - detour.used_at < UNUSED);
        let is_taken = |id: SpareId| self.detours.values().any(|detour| detour.spare == id);
        self.winner.take_if(|winner| !is_taken(*winner));
        let is_idle = |&mut (id, ..): &mut (SpareId, SendFrom, Time)| {
            !is_taken(id)
                && self.hails.iter().all(|it| it.way != Way::Spare(id))
                && self.contests.values().all(|contest| contest.rival != id)
        };
        self.steps.extend(self.spares.extract_if(.., is_idle).map(|(id, ..)| Step::Close(id)));
    }

    fn hail(&mut self, now: Time, to: SocketAddr, way: Way, purpose: Purpose) {
        let hail = Hail(self.random.bytes());
        self.hails.push_back(Probe { hail, to, way, sent_at: now, purpose });
        self.steps.push_back(Step::Send(way, hail.send(to)));
    }

    fn fresh_spare(&mut self, now: Time, source: SendFrom) -> Way {
        let fresh = self.spares.iter().find(|it| it.1 == source && now - it.2 < FRESH_FOR);
        Way::Spare(fresh.map(|it| it.0).unwrap_or_else(|| {
            self.opened += 1;
            let id = SpareId(self.opened);
            self.spares.push((id, source, now));
            self.steps.push_back(Step::Open(id, source));
            id
        }))
    }

    /// A peer that was given one address keeps to it.
    fn any_source(&self, to: SocketAddr) -> IpAddr {
        match to {
            _ if !self.bound.is_unspecified() => self.bound,
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        }
    }
}

/// The socket tries a link-local address on every interface by itself.
fn fits(source: &SendFrom, to: SocketAddr) -> bool {
    source.ip.is_ipv4() == to.is_ipv4() && !is_link_local(to.ip())
}

#[cfg(test)]
mod tests;
