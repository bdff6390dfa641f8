//! The person on a standing channel, who runs `muster up` and has only the button.

use std::time::Duration;

use muster_node::{CallId, CallStatus, Opening, Peer, Phase, Time};

use super::Actor;
use crate::cards;
use crate::record::Sink;

const PRESS_EVERY: Duration = Duration::from_secs(1);

impl<S: Sink> Actor<S> {
    /// Does what `muster up` does for one channel.
    pub(super) fn stand_by(&mut self, now: Time, peer: &mut Peer, at: usize) {
        self.tune_in(now, peer, at, Opening::WithCompany);
    }

    /// Opens the channel's first call, before the scenario's clock starts.
    pub(super) fn open_channel(&mut self, now: Time, peer: &mut Peer, at: usize) {
        self.tune_in(now, peer, at, Opening::Alone);
        self.roles[at].id.inspect(|&stand_in| self.regroup(now, peer, at, stand_in));
    }

    /// Hangs up whatever else the product holds on the channel.
    pub(super) fn leave_channel(&mut self, now: Time, peer: &mut Peer, at: usize) {
        for status in self.calls_on_channel(now, peer, at) {
            if status.phase != Phase::Leaving && Some(status.call) != self.roles[at].id {
                let _ = peer.leave(now, status.call);
            }
        }
    }

    /// A person who talks presses afresh once a second.
    pub(super) fn press_if_due(&mut self, now: Time, peer: &mut Peer, at: usize) {
        let role = &mut self.roles[at];
        if let Some(id) = role.id.filter(|_| role.part.channel && now >= role.next_press) {
            role.next_press = now + PRESS_EVERY;
            self.press(now, peer, at, id);
        }
    }

    /// Presses on the call that the product has `chosen`, for all whom it shows as listening.
    pub(super) fn press(&mut self, now: Time, peer: &mut Peer, at: usize, chosen: CallId) {
        self.calls_on_channel(now, peer, at);
        for status in peer.status(now).iter().filter(|status| status.call == chosen) {
            for shown in status.beside.iter().map(|it| it.view.call()).chain(status.regroup_offer) {
                self.learn_id(at, shown);
                self.recorder.pressed(now, shown);
            }
        }
        peer.press(now, chosen, now);
        self.recorder.pressed(now, chosen);
    }

    /// Any number may be there at once, and the record must have them all.
    pub(super) fn calls_on_channel(
        &mut self,
        now: Time,
        peer: &Peer,
        at: usize,
    ) -> Vec<CallStatus> {
        let part = &self.roles[at].part;
        let Some(channel) = part.channel.then(|| cards::channel(part.call)) else {
            return Vec::new();
        };
        let mut calls = peer.status(now);
        calls.retain(|status| status.channel.as_ref() == Some(&channel));
        calls.iter().for_each(|status| self.learn_id(at, status.call));
        calls
    }

    pub(super) fn tune_in(&mut self, now: Time, peer: &mut Peer, at: usize, opening: Opening) {
        let role = &mut self.roles[at];
        role.hung_up = false;
        if let Ok(id) = peer.join_channel(now, &cards::channel(role.part.call), opening) {
            self.adopt(now, peer, at, id);
        }
    }
}
