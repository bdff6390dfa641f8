//! The alternative to a hub, as in Rapid: each member is observed by its two neighbours in a ring.
//!
//! Everybody is taken to be in touch until an observer says otherwise, to all. The ring closes over
//! those who are lost. With no roster, a member tells all when its status brings news.

use std::collections::BTreeMap;

use muster_link::{DeviceId, Incarnation, Links, Time, wire};
use serde::{Deserialize, Serialize};

use super::Presence;
use super::roster::Word;
use super::survey::tell_links;
use crate::View;
use crate::message::{Message, Status};
use crate::tuning::{AUDIO_GRACE, BEAT, PROBE_EVERY};

/// Whether to use observers in place of the hub.
pub(crate) const OBSERVERS: bool = false;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Alert {
    /// The sender's neighbour has missed a beat and its probes.
    Lost(Incarnation),
    /// The sender is there, with this status.
    Here(Status),
}

#[derive(Default)]
pub(super) struct Ring {
    /// Our neighbours, and since when.
    neighbours: BTreeMap<Incarnation, Time>,
    /// Who is lost, and when it was last in touch.
    lost: BTreeMap<Incarnation, Time>,
    statuses: BTreeMap<Incarnation, Status>,
    /// Our own status as all were last told it.
    told: Option<Status>,
}

impl Presence {
    pub fn handle_alert(&mut self, now: Time, links: &mut Links, from: Incarnation, alert: Alert) {
        match alert {
            Alert::Lost(peer) if peer == links.incarnation() => self.ring.told = None,
            Alert::Lost(peer) => {
                let at = self.last_beat(now);
                self.ring.lost.entry(peer).or_insert(at);
            }
            Alert::Here(status) => {
                self.ring.lost.remove(&from);
                self.ring.statuses.insert(from, status);
                tell_links(links, &from, &status);
            }
        }
    }

    fn last_beat(&self, now: Time) -> Time {
        Time::from_micros(now.as_micros().saturating_sub(self.lately().as_micros() as u64))
    }

    /// Gives each seat the word that a roster would.
    pub(super) fn presume(&mut self, now: Time, view: &View) {
        let limit = self.patience() + AUDIO_GRACE;
        self.ring.lost.retain(|peer, _| view.seats.iter().any(|seat| seat.incarnation == *peer));
        for seat in &view.seats {
            let renewed = self.contacts.get(&seat.incarnation).and_then(|it| it.seated_at);
            let lost = self.ring.lost.get(&seat.incarnation).filter(|at| Some(**at) > renewed);
            let touched_at = lost.copied().unwrap_or(now);
            let mut told = self.ring.statuses.get(&seat.incarnation).copied().unwrap_or_default();
            told.view = view.number;
            let word = Word {
                device: seat.device,
                at: Time::default(),
                touched_at: Some(touched_at),
                status: told,
                restarted: false,
                present: now - touched_at < limit,
            };
            self.words.insert(seat.incarnation, word);
        }
    }

    /// Beats to our neighbours, and tells all of one that is lost. Returns when to come back.
    pub(super) fn observe(
        &mut self,
        now: Time,
        links: &mut Links,
        view: &View,
        me: DeviceId,
    ) -> Time {
        let Some(own) = view.index(&me).map(usize::from) else { return now + BEAT };
        let (mut ring, status) = (self.seats.clone(), self.seats[own].status);
        ring.rotate_left(own);
        ring.remove(0);
        for seat in ring.iter().filter(|seat| seat.own_silence < PROBE_EVERY) {
            self.ring.lost.remove(&seat.voice);
        }
        ring.retain(|seat| seat.silence < self.lately());
        let all: Vec<_> = ring.iter().map(|seat| seat.voice).collect();
        let tell =
            |links: &mut Links, alert| links.tell(now, &all, &wire::encode(&Message::Alert(alert)));
        if self.ring.told.replace(status).is_none_or(|old| old.news() != status.news()) {
            tell(links, Alert::Here(status));
        }
        let before = std::mem::take(&mut self.ring.neighbours);
        let mut next = now + self.beat();
        for seat in ring.first().into_iter().chain(ring.last()) {
            let since = before.get(&seat.voice).copied().unwrap_or(now);
            self.ring.neighbours.insert(seat.voice, since);
            links.set_beat(now, &seat.voice, Some(self.beat()));
            // A new neighbour must first show that it is there.
            let new = seat.own_silence > now - since;
            let wait = if new { None } else { self.overdue().checked_sub(seat.own_silence) };
            let Some(wait) = wait else {
                self.ask(now, links, &seat.voice, PROBE_EVERY);
                let chase = self.contacts.get(&seat.voice).map(|it| it.chase.unanswered(now));
                if chase > Some(self.round_trip + 3 * PROBE_EVERY) {
                    self.ring.lost.insert(seat.voice, self.last_beat(now));
                    tell(links, Alert::Lost(seat.voice));
                }
                next = next.min(now + PROBE_EVERY);
                continue;
            };
            next = next.min(now + wait.max(PROBE_EVERY));
        }
        let gone = before.keys().filter(|peer| !self.ring.neighbours.contains_key(peer));
        gone.for_each(|peer| links.set_beat(now, peer, None));
        next
    }

    /// The leader, or else the most senior member who is not lost.
    pub(super) fn first_in_line(&self) -> Option<DeviceId> {
        let there = self.seats.iter().filter(|seat| seat.silence < self.lately());
        there.min_by_key(|seat| Some(seat.device) != self.leader).map(|seat| seat.device)
    }
}
