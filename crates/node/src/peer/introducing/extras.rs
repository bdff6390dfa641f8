//! Optional messages between a client and its introducer, either way, whether or not that carries.

use muster_base::Time;
use muster_link::Transmit;
use muster_org::{Issuer, Notices};

use super::Introducing;
use super::parcel::Parcel;
use crate::peer::extras::{Contact, Extra, Way};

impl Introducing {
    pub(in crate::peer) fn is_carrier(&self) -> bool {
        self.directory.carries
    }

    pub(in crate::peer) fn contacts(
        &self,
        now: Time,
        notices: &Notices,
    ) -> impl Iterator<Item = Contact> {
        let introducers = self.clients.iter().filter_map(|it| it.contact(notices));
        introducers.chain(self.directory.contacts(now, notices))
    }

    /// No fewer than its [`Self::contacts`].
    pub(in crate::peer) fn sessions(&self) -> usize {
        self.clients.len() + self.directory.len()
    }

    /// Who has signed the card that `contact` has shown in its session.
    pub(in crate::peer) fn issuer(&self, contact: &Contact) -> Option<Issuer> {
        match &contact.way {
            Way::Client(id) => self.directory.issuer(id),
            Way::Introducer(_) => {
                Some(self.clients.iter().find(|it| it.device == Some(contact.device))?.issuer)
            }
            Way::Seat(..) => None,
        }
    }

    pub(in crate::peer) fn seal_extra(
        &mut self,
        now: Time,
        to: &Contact,
        extra: Extra,
        notices: &Notices,
    ) -> Option<Transmit> {
        let parcel = Parcel::Extra(extra);
        if let Way::Client(id) = &to.way {
            return self.directory.seal_for(now, id, &parcel, notices);
        }
        let client = self.clients.iter().find(|it| it.contact(notices) == Some(*to))?;
        self.parcels += 1;
        client.seal(self.parcels, &parcel, false)
    }
}
