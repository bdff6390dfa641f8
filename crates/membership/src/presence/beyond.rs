//! Noticing a member whom we hear, and who is beyond the hub's reach.

use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time};
use muster_net::Net;

use super::Presence;
use crate::View;
use crate::tuning::{BEAT, DROP_AFTER, PROBE_EVERY};

/// How long the two are given to find each other by themselves, at first and after each introduction.
const LEFT_ALONE: Duration = BEAT.saturating_mul(2);

impl Presence {
    /// A member whom the hub has long lacked, and our first hop toward the hub. A call with a quorum
    /// finds a seated bridge by itself.
    pub fn poll_introduction(
        &mut self,
        now: Time,
        net: &dyn Net,
        view: &View,
        has_room: bool,
    ) -> Option<[DeviceId; 2]> {
        let has_seat = self.hub.me().and_then(|me| view.seat_of((me, net.own().incarnation)));
        if self.is_quorate() && has_seat.is_some() || self.is_hub() || !self.is_informed(now) {
            return None;
        }
        let (hub, patience) = (self.hub()?, self.patience());
        let mut longest = None;
        for (reach, seat) in self.seats.iter().zip(&view.seats) {
            let Some(contact) = self.contacts.get_mut(&reach.voice) else { continue };
            let heard_at = reach.heard_at.filter(|at| now - *at < DROP_AFTER && seat.device != hub);
            let is_beyond = (heard_at.zip(self.words.get(&seat.incarnation)))
                .is_some_and(|(at, word)| word.touched_at.is_none_or(|it| at > it + patience));
            contact.beyond_since = is_beyond.then(|| contact.beyond_since.unwrap_or(now));
            longest = longest.into_iter().chain(contact.beyond_since.zip(Some(reach.voice))).min();
        }
        let is_due = has_room && now - self.introduced_at > PROBE_EVERY + self.round_trip;
        let (_, peer) = longest.filter(|(since, _)| is_due && now - *since > LEFT_ALONE)?;
        let voice = self.seats.iter().find(|seat| seat.device == hub)?.voice;
        let hop = self.contacts.get(&net.health(&voice)?.relay.unwrap_or(voice))?.device;
        let contact = self.contacts.get_mut(&peer)?;
        (self.introduced_at, contact.beyond_since) = (now, Some(now));
        Some([contact.device, hop]).filter(|[member, hop]| member != hop)
    }

    /// `peer` has greeted us through a bridge. It counts as heard, so that its link may take a relay.
    pub fn handle_greeting(&mut self, now: Time, peer: &Incarnation) {
        self.contacts.entry(*peer).and_modify(|contact| contact.greeted_at = Some(now));
    }
}
