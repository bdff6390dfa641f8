//! On thin uplinks, the member that a joiner has fetched from sends it all that follows, unasked.
//!
//! The leader has no room to do so, and a joiner that asked for each view would stay one behind.

use muster_link::{DeviceId, Incarnation, Time};

use super::Membership;
use crate::message::Message;
use crate::presence::Escort;
use crate::step::Step;
use crate::tuning::{CONGESTED, ESCORT_FOR};
use crate::{View, ViewNumber};

impl Membership {
    /// The leader escorts nobody. So a joiner that `source` has served fetches from another too, if
    /// that was the leader.
    pub(super) fn find_escort(&mut self, now: Time, source: DeviceId) {
        let Some(view) = self.view().filter(|view| view.leader == source) else { return };
        if view.seat_of(self.me).is_some() || self.links.uplink().is_none() || !self.intent.is_in()
        {
            return;
        }
        let members = self.presence.contacts().filter(|(peer, contact)| {
            contact.device != source && view.seat_of((contact.device, **peer)).is_some()
        });
        if let Some((&member, _)) = members.max_by_key(|(_, contact)| contact.met_at) {
            self.send(now, member, Message::Fetch { have: view.number, keyed: self.key.keyed() });
        }
    }

    /// Notes that `peer`, which waits for a seat, has been sent view `view`.
    pub(super) fn escort(&mut self, now: Time, peer: Incarnation, view: ViewNumber) {
        let thin = self.presence.is_thin() && self.view().is_some_and(|v| v.leader != self.me.0);
        if let Some(contact) = self.presence.contact_mut(&peer).filter(|_| thin) {
            let fresh = Escort { view, welcome: None, until: now + ESCORT_FOR };
            let escort = contact.escort.filter(|escort| now < escort.until).unwrap_or(fresh);
            contact.escort = Some(Escort { view, ..escort });
        }
    }

    /// Sends the Welcome and the tree of a proposed view to those of its entrants whom we escort.
    pub(super) fn welcome_escorted(&mut self, now: Time, next: &View, step: &Step) {
        for peer in step.requests().map(|request| request.claim.incarnation) {
            let escort = self.presence.contact_mut(&peer).and_then(|peer| peer.escort.as_mut());
            if let Some(escort) = escort.filter(|escort| now < escort.until)
                && let Some(shelved) = self.key.shelved(&step.keying)
                && shelved.tree.is_some()
                && self.links.congestion() < CONGESTED
            {
                escort.welcome = Some(next.number);
                let keys = Message::Keys(next.number, shelved.keying.clone(), shelved.tree.clone());
                self.send(now, peer, keys);
            }
        }
    }

    /// Answers the fetch that each whom we escort would make for `view`.
    pub(super) fn update_escorted(&mut self, now: Time, view: &View) {
        let escorted = self.presence.contacts().filter_map(|(peer, contact)| {
            let escort = contact.escort.filter(|escort| escort.view < view.number)?;
            Some(((contact.device, *peer), escort, contact.status.view))
        });
        for (peer, escort, has) in escorted.collect::<Vec<_>>() {
            if now < escort.until {
                let keyed = escort.welcome.unwrap_or_default();
                self.handle_fetch(now, view, peer, escort.view.max(has), keyed);
            }
            if let Some(contact) = self.presence.contact_mut(&peer.1) {
                contact.escort.take_if(|_| now >= escort.until || view.seat_of(peer).is_some());
            }
        }
    }
}
