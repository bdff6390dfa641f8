//! Where datagrams enter and leave carriers. To a call or a ring, an [`Alias`] is one more address.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};
use muster_link::Transmit;
use muster_net::Alias;

use super::parcel::{self, Parcel};
use super::session::Envelope;
use crate::{Action, Peer, StreamAddress};

/// A carrier that restarts is silent for less than this.
const LOST_AFTER: Duration = ms(6_000);

impl Peer {
    /// Agrees to pass datagrams between the card holders who ask this peer for introductions.
    /// Returns false if it has no card.
    pub fn carry(&mut self) -> bool {
        self.stir();
        self.introducing.iter().for_each(|_| self.upkeep.hails.serve_many());
        self.introducing.as_mut().map(|it| it.directory.carries = true).is_some()
    }

    /// The introducers who carry for this peer.
    pub fn carriers(&self) -> Vec<SocketAddr> {
        let clients = self.introducing.iter().flat_map(|it| &it.clients);
        clients.filter(|it| it.outside().is_some()).map(|it| it.address).collect()
    }

    /// The carriers that have long been silent, each with since when. If no introducer works, a typed
    /// address that has never answered counts too.
    pub fn carriers_lost(&self, now: Time) -> Vec<(SocketAddr, Time)> {
        let Some(it) = self.introducing.as_deref() else { return Vec::new() };
        let awaited = Vec::from_iter(it.awaited(now));
        let silent = it.clients.iter().filter(|client| awaited.contains(&client.address));
        let silent = silent.filter_map(|client| Some((client.address, client.silent_since()?)));
        silent.filter(|(_, since)| now - *since >= LOST_AFTER).collect()
    }

    /// The carrier by which datagrams go to `address`, if that is an alias.
    pub fn carrier_of(&self, address: SocketAddr) -> Option<SocketAddr> {
        self.introducing.as_ref()?.carriage.carrier_of(Alias::at(address)?)
    }

    /// Gives each member's link its alias, for when no other way works.
    pub(super) fn offer_carriage(&mut self, now: Time) {
        let Some(it) = self.introducing.as_deref_mut() else { return };
        // One on our own LAN sees no NAT, and one that is reached over TCP sees no port.
        let seen_at = it.clients.iter().filter_map(|client| client.outside());
        let outside =
            seen_at.min_by_key(|at| (StreamAddress::at(*at), self.addresses.contains(at)));
        let views = self.calls.branches().filter(|_| outside.is_some());
        let views = views.filter_map(|call| Some((call.id(), call.membership.view()?.number)));
        if outside == it.offered.0 && views.clone().eq(it.offered.1.iter().copied()) {
            return;
        }
        it.offered = (outside, views.collect());
        for call in self.calls.branches_mut() {
            let seats = call.membership.view().into_iter().flat_map(|view| view.seats.iter());
            let aliases = seats
                .filter(|_| outside.is_some())
                .map(|seat| (seat.incarnation, parcel::alias(&it.card, &seat.device).address()));
            call.links.set_carriage(now, outside, aliases);
        }
    }

    /// What goes onto the network for `transmit`. Nothing does for an alias that nobody carries to.
    pub(in crate::peer) fn dispatch(&mut self, now: Time, transmit: Transmit) -> Option<Transmit> {
        let Some(party) = Alias::at(transmit.to) else { return Some(transmit) };
        self.stir();
        let it = self.introducing.as_deref_mut()?;
        let working =
            it.clients.iter_mut().filter_map(|it| it.is_carrying(now).then_some(it.address));
        let mut working = Vec::from_iter(working);
        // If all seem to have failed, the fault may be ours, and brief.
        if working.is_empty() {
            working.extend(it.clients.iter().filter_map(|it| it.outside().and(Some(it.address))));
        }
        let carrier = it.carriage.choose(now, party, &working)?;
        it.parcels += 1;
        let client = it.clients.iter_mut().find(|client| client.address == carrier)?;
        client.wrap(now, it.parcels, party, transmit)
    }

    /// Returns whether it is a parcel of one of our sessions.
    pub(super) fn handle_parcel(
        &mut self,
        now: Time,
        from: SocketAddr,
        envelope: &Envelope,
    ) -> bool {
        let Some(it) = self.introducing.as_deref_mut() else { return false };
        let Some(client) = it.clients.iter_mut().find(|client| client.awaits(envelope)) else {
            let sends = match it.directory.unwrap(now, from, envelope, &self.notices) {
                Some((from, Parcel::Extra(extra))) => {
                    self.take_extra(now, from, extra);
                    return true;
                }
                Some((_, parcel)) => it.directory.carry(now, (envelope, parcel), &self.notices),
                None => None,
            };
            let is_taken = sends.is_some();
            self.actions.extend(sends.into_iter().flatten().flatten().map(Action::Send));
            return is_taken;
        };
        match client.unwrap(now, envelope) {
            // A parcel in a parcel would have a carrier's client carry in turn.
            Some(Parcel::Datagram { party, mut bytes, .. })
                if Envelope::parse(&bytes).is_none() =>
            {
                it.carriage.handle_datagram(now, (party, it.alias), client.address);
                self.handle_datagram(now, party.address(), &mut bytes);
            }
            Some(Parcel::Unknown(party)) => it.carriage.handle_unknown(now, party, client.address),
            Some(Parcel::Extra(extra)) => {
                if let Some(from) = client.contact(&self.notices) {
                    self.take_extra(now, from, extra);
                }
            }
            Some(_) => {}
            None => return false,
        }
        true
    }
}
