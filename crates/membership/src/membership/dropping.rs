//! Dropping the silent. The proposer suspects, and a majority's fresh answers decide.

use std::collections::BTreeMap;

use muster_consensus::{Query, Silence, Testimony};
use muster_link::{DeviceId, Incarnation, Time, ms};

use super::Membership;
use crate::message::Message;
use crate::presence::Reach;
use crate::tuning::{BUSY_TICK, DROP_AFTER, DROP_TOGETHER, PROBE_EVERY};
use crate::{Trace, View};

/// A query of ours that is still fresh, and the answers so far.
pub(super) struct Inquiry {
    query: Query,
    asked_at: Time,
    answers: BTreeMap<DeviceId, Testimony>,
}

impl Membership {
    pub(super) fn inquire(&mut self, now: Time, view: &View) {
        let trip = self.presence.round_trip();
        let still_silent = |device: &DeviceId| {
            let reach = view.index(device).map(|seat| self.presence.reach(seat));
            reach.is_some_and(|it| !it.stirring && self.presence.misses(now, it, 0))
        };
        let answers = |seat: &&Reach| seat.in_touch && !still_silent(&seat.device);
        let in_touch = self.presence.seats().iter().filter(answers).count();
        let fruitless =
            |inquiry: &Inquiry| inquiry.answers.len() >= in_touch && self.finding(view).is_none();
        let is_over = |inquiry: &Inquiry| {
            let life = if fruitless(inquiry) { PROBE_EVERY + trip } else { ms(400) + 3 * trip };
            now - inquiry.asked_at > life || !inquiry.query.suspects.iter().all(still_silent)
        };
        if self.inquiry.as_ref().is_some_and(is_over) {
            self.inquiry = None;
        }
        if self.inquiry.is_some() || !self.round.campaign.is_ours() {
            return;
        }
        // A drop is quickly undone, so where the silent hold up a join or a leave they go sooner.
        let patience = self.presence.patience();
        let (first, rest) = (DROP_AFTER.max(patience + 2 * trip), DROP_TOGETHER.max(patience));
        let silent_for = |seat: &Reach| self.presence.silent_for(now, seat);
        let longest = self.presence.seats().iter().map(silent_for).max().unwrap_or_default();
        let is_suspect = |seat: &&Reach| match self.round.held_back {
            true => self.presence.misses(now, seat, 2),
            false => longest >= first && silent_for(seat) >= rest,
        };
        let suspects = self.presence.seats().iter().filter(is_suspect).map(|seat| seat.device);
        let suspects: Vec<_> = suspects.collect();
        if suspects.is_empty() {
            return self.wake_by(now + first.saturating_sub(longest).max(BUSY_TICK));
        }
        let query =
            Query { suspects, nonce: u64::from_le_bytes(self.random.bytes()), basis: view.number };
        if longest < DROP_AFTER {
            self.trace(Trace::Rare("hurried drop"));
        }
        self.broadcast(now, Message::Query(self.me.1, query.clone()));
        self.inquiry = Some(Inquiry { query, asked_at: now, answers: BTreeMap::new() });
    }

    pub(super) fn testify(&mut self, now: Time, asker: Incarnation, query: &Query) {
        // The asker may have had its quorum back for longer than we.
        let silent = |seat: &&Reach| self.presence.misses(now, seat, 1);
        let is_silent = |suspect: &DeviceId| {
            self.presence.seats().iter().filter(silent).any(|seat| seat.device == *suspect)
        };
        let testimony = query.testify(self.call, &self.who.identity, is_silent);
        self.send(now, asker, Message::Testimony(query.nonce, testimony));
    }

    pub(super) fn handle_testimony(&mut self, witness: DeviceId, nonce: u64, testimony: Testimony) {
        let inquiry = self.inquiry.as_mut().filter(|inquiry| inquiry.query.nonce == nonce);
        if let Some(inquiry) =
            inquiry.filter(|inquiry| inquiry.query.is_answered(self.call, &witness, &testimony))
        {
            inquiry.answers.insert(witness, testimony);
        }
    }

    /// The least evidence that drops all whom the answers so far can drop.
    pub(super) fn finding(&self, view: &View) -> Option<Silence> {
        let Inquiry { query, answers, .. } = self.inquiry.as_ref()?;
        let witnesses = view
            .seats
            .iter()
            .zip(0..)
            .filter_map(|(seat, index)| Some((index, *answers.get(&seat.device)?)));
        let whole = Silence { query: query.clone(), witnesses: witnesses.collect() };
        let dropped = Some(whole.dropped(view)).filter(|dropped| !dropped.is_empty())?;
        let mut least = whole.clone();
        least.witnesses.truncate(view.majority());
        Some(if least.dropped(view) == dropped { least } else { whole })
    }
}
