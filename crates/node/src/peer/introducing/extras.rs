//! Optional messages between a client and its introducer, either way, whether or not that carries.

use muster_base::{DeviceId, Time};
use muster_link::Transmit;
use muster_org::{Notices, Period};

use super::Introducing;
use super::parcel::Parcel;
use crate::peer::extras::{Contact, Extra, Way};

impl Introducing {
    pub(in crate::peer) fn contacts(
        &self,
        now: Time,
        notices: &Notices,
    ) -> impl Iterator<Item = Contact> {
        let introducers = self.clients.iter().filter_map(|it| it.contact(notices));
        introducers.chain(self.directory.contacts(now, notices))
    }

    /// Which deputy has given `contact` its card, and for which period, if that is a walk-in's.
    pub(in crate::peer) fn given_by(&self, contact: &Contact) -> Option<(DeviceId, Period)> {
        match &contact.way {
            Way::Client(id) => self.directory.given_by(id),
            Way::Introducer(_) => {
                self.clients.iter().find(|it| it.device == Some(contact.device))?.given_by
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
