//! The carrier's part: passing datagrams from one proven client to another.

use std::net::SocketAddr;

use muster_base::{Bucket, Time, Window};
use muster_link::Transmit;
use muster_org::Notices;

use super::super::parcel::Parcel;
use super::super::session::{Envelope, SessionId};
use super::{Directory, Listing};
use crate::{Contact, Way};

/// Bytes that one client may send: 2 Mbit/s, and a second of that at once.
type Cap = Bucket<250_000, 250_000>;
/// What each parcel counts for beside its contents.
const OVERHEAD: usize = 70;

pub(super) struct Account {
    cap: Cap,
    seen: Window,
    sent: u64,
}

impl Directory {
    /// What is in a fresh parcel of a client, and whose it is.
    pub fn unwrap(
        &mut self,
        now: Time,
        from: SocketAddr,
        envelope: &Envelope,
        notices: &Notices,
    ) -> Option<(Contact, Parcel)> {
        let is_client = |it: &&mut Listing| it.address == from && it.is_present(now, notices);
        let sender = self.clients.get_mut(&envelope.id).filter(is_client)?;
        let account = sender.account.get_or_insert_default();
        let parcel = Parcel::open(&sender.session, envelope, &mut account.seen)?;
        Some((sender.contact(), parcel))
    }

    pub fn contacts(&self, now: Time, notices: &Notices) -> impl Iterator<Item = Contact> {
        self.clients.values().filter(move |it| it.is_present(now, notices)).map(Listing::contact)
    }

    pub fn seal_for(
        &mut self,
        now: Time,
        id: &SessionId,
        parcel: &Parcel,
        notices: &Notices,
    ) -> Option<Transmit> {
        Some(self.clients.get_mut(id).filter(|it| it.is_present(now, notices))?.send(parcel, false))
    }

    /// Passes on the parcel that was in `envelope`, and gives a receipt if it asks. `None` if it is not to be carried.
    pub fn carry(
        &mut self,
        now: Time,
        (envelope, parcel): (&Envelope, Parcel),
        notices: &Notices,
    ) -> Option<[Option<Transmit>; 2]> {
        let sender = self.clients.get_mut(&envelope.id).filter(|_| self.carries)?;
        let account = sender.account.get_or_insert_default();
        let Parcel::Datagram { party, wants_receipt, bytes } = parcel else { return None };
        if !account.cap.take(now, bytes.len() + OVERHEAD) {
            return Some([None, None]);
        }
        let onward = Parcel::Datagram { party: sender.alias, wants_receipt: false, bytes };
        let receiver = self.sessions.get(&party).and_then(|id| self.clients.get_mut(id));
        let receiver = receiver.filter(|it| it.is_present(now, notices));
        let onward = receiver.map(|it| it.send(&onward, envelope.is_voice()));
        let reply = match onward {
            Some(_) => wants_receipt.then_some(Parcel::Receipt),
            None => Some(Parcel::Unknown(party)),
        };
        let sender = self.clients.get_mut(&envelope.id)?;
        Some([onward, reply.map(|reply| sender.send(&reply, false))])
    }
}

impl Listing {
    pub(super) fn contact(&self) -> Contact {
        Contact { device: self.device, way: Way::Client(self.session.id) }
    }

    /// No other listing has ever had this one's key, so its numbers can start from nothing.
    fn send(&mut self, parcel: &Parcel, is_voice: bool) -> Transmit {
        let account = self.account.get_or_insert_default();
        account.sent += 1;
        Transmit { to: self.address, bytes: parcel.seal(&self.session, account.sent, is_voice) }
    }
}

impl Account {
    /// The account of the same client's next session. The cap is the device's, and no new session refills it.
    pub fn carried_over(&self) -> Box<Self> {
        Box::new(Self { cap: self.cap, ..Self::default() })
    }
}

impl Default for Account {
    fn default() -> Self {
        Self { cap: Cap::default(), seen: Window::new(0), sent: 0 }
    }
}
