//! All that a link sends unasked. Most links send nothing.
//!
//! It beats if its owner says so. And it keeps its path open where that would close by itself:
//! through a NAT, which forgets, or a relay, which may have gone. Its questions, challenges and blind
//! resends are *tries*, which wait for the device's budget.

use std::time::Duration;

use muster_base::{Time, ms};

use super::punching::MAX_GAP;
use super::{Common, Link, Path};
use crate::frame::Pulse;

/// A NAT commonly keeps a hole open for 30 s.
const KEEP_ALIVE: Duration = ms(20_000);
/// How often the direct path is tried while a relay carries our media.
const IN_USE: Duration = ms(400);
/// The time between the first probes of different links, when all are tried. Where that would fill a
/// wireless network, they are no closer than those that will keep the paths open.
const STAGGER: Duration = ms(15);
/// A beat asks for a reply if the peer has sent no pulse for this long, since reports need one.
const REFRESH: Duration = ms(10_000);

impl Link {
    /// Starts, changes or stops the beats. The first is owed at once.
    pub fn set_beat(&mut self, now: Time, period: Option<Duration>) {
        if std::mem::replace(&mut self.beat, period) != period {
            self.beat_at = period.map(|_| now);
        }
    }

    /// Owes a pulse that asks for nothing.
    pub fn owe_pulse(&mut self) {
        self.pulse.get_or_insert(false);
    }

    /// Any pulse along the route stands for a beat. The jitter parts members who began together.
    pub(super) fn handle_pulsed(&mut self, now: Time, common: &mut Common) {
        let mut jitter = |period: Duration| period * common.random.below(16) as u32 / 256;
        let next = |it| common.uplink.common_beat(now, it).unwrap_or(now + (it - jitter(it)));
        (self.pulsed_at, self.beat_at) = (now, self.beat.map(next));
    }

    /// Whether a beat should ride on a datagram that leaves now.
    pub(super) fn is_beat_near(&self, now: Time) -> bool {
        self.beat.zip(self.beat_at).is_some_and(|(period, at)| at - now <= period / 2)
    }

    pub(super) fn owe_beat(&mut self, now: Time, common: &Common) {
        let stale = self.vitals.pulse_heard_at().is_none_or(|at| now - at > REFRESH);
        let curious = self.is_curious(common) && !self.paths.is_roundabout();
        self.pulse = Some(self.pulse == Some(true) || stale || curious || self.doubt.is_some());
        self.doubt.iter_mut().for_each(|doubt| doubt.renew(now));
        self.try_alternatives(now);
    }

    pub(super) fn keep_up(&mut self, now: Time, common: &mut Common) {
        let due = |at: Option<Time>| at.is_some_and(|at| now >= at);
        let (beats, keeps) = (due(self.beat_at), due(self.keep_alive_at(common)));
        if beats {
            self.owe_beat(now, common);
        }
        if keeps {
            self.await_reply(now, common).renew(now);
            self.ask_again(now);
        }
        if beats || keeps {
            self.handle_pulsed(now, common);
        }
    }

    /// Whether it has a signal that is more than a try. A beating link keeps a seat alive, so all of
    /// its signals are.
    pub fn has_debt(&self, now: Time, common: &Common) -> bool {
        let is_asked = self.vitals.flags & Pulse::ASK != 0
            && self.vitals.pulse_heard_at() > Some(self.pulsed_at);
        // A doubt counts from its first question, so that must not wait.
        let is_first = self.doubt.as_ref().is_some_and(|doubt| self.asked_at == Some(doubt.since));
        let routed = self.pulse.is_some_and(|asks| !asks || is_asked || is_first)
            || self.inbox.has_acks()
            || (self.has_fragment(now, false) && self.outbox.has_news());
        (self.beats() && self.has_signal(now))
            || (routed && self.paths.route().is_some())
            || self
                .errands
                .iter()
                .any(|(path, echo)| echo.is_some() || self.saves_air(now, *path, common))
    }

    /// Like [`Self::compose_signal`], but tries along other paths than the route stay behind.
    pub fn compose_debt(&mut self, now: Time, common: &mut Common) -> Option<(Path, Vec<u8>)> {
        let (route, beats) = (self.paths.route(), self.beats());
        let is_try = |&(path, echo): &(Path, Option<_>)| {
            !beats && echo.is_none() && Some(path) != route && !self.saves_air(now, path, common)
        };
        let (tries, debts): (Vec<_>, _) = self.errands.iter().copied().partition(is_try);
        self.errands = debts;
        let composed = self.compose_signal(now, common);
        self.errands.extend(tries);
        composed
    }

    /// Whether `path` would take our audio off a relay, where it costs our wireless network twice the air. That must
    /// not wait for the wireless network to have room.
    fn saves_air(&self, now: Time, path: Path, common: &Common) -> bool {
        matches!(path, Path::Direct(_))
            && self.paths.relay().is_some()
            && self.streamed_at.is_some_and(|at| now - at < IN_USE)
            && common.uplink.pressure(now).shared
    }

    pub fn beats(&self) -> bool {
        self.beat.is_some()
    }

    pub(super) fn upkeep_at(&self, common: &Common) -> Option<Time> {
        self.beat_at.into_iter().chain(self.keep_alive_at(common)).min()
    }

    fn keep_alive_at(&self, common: &Common) -> Option<Time> {
        let present_since = self.present_since.filter(|_| self.is_member())?;
        if self.paths.is_roundabout() {
            let asked_at = self.asked_at.unwrap_or(present_since).max(self.paths.relayed_since);
            let is_carried = self.paths.is_carried();
            let punching =
                (is_carried || common.nat_since.is_some()).then(|| self.punching_gap(common));
            if self.streamed_at > Some(asked_at) {
                let most = if is_carried { MAX_GAP } else { IN_USE };
                return Some(asked_at + punching.map_or(most, |gap| gap.min(most)));
            }
            let Some(gap) = punching.map(|gap| gap.min(KEEP_ALIVE)) else {
                return Some(asked_at + KEEP_ALIVE);
            };
            // One exchange serves both ends, so whoever was asked last leaves the next to the other.
            let was_asked =
                self.vitals.pulse_heard_at().filter(|_| self.vitals.flags & Pulse::ASK != 0);
            return Some((asked_at + gap).max(was_asked.map_or(asked_at, |at| at + gap + gap / 8)));
        }
        // With a NAT about, no path is known to work until it has been tried.
        let since = common.nat_since?.max(present_since);
        match self.known_at {
            Some(at) if common.whereabouts.is_own(at) => None,
            None if self.vitals.in_touch_at < Some(since) && self.pulsed_at <= since => {
                let turn = common.uplink.links as u32 * (self.seal.tag() % 256) / 256;
                let slow = KEEP_ALIVE / common.uplink.links as u32;
                Some(since + if common.has_many_pairs() { slow } else { STAGGER } * (turn + 1))
            }
            None => Some(self.pulsed_at + (self.pulsed_at - since).clamp(ms(1_000), KEEP_ALIVE)),
            Some(_) => Some(self.pulsed_at + KEEP_ALIVE),
        }
    }
}
