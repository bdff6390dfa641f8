//! A datagram on its way to or from a carrier, which can read no more of it than a router could.

use muster_base::{DeviceId, Window};
use muster_net::{Alias, PARCELS};
use muster_org::Card;
use serde::{Deserialize, Serialize};

use super::session::{Envelope, IntroSession, prefix};
use crate::peer::extras::Extra;

#[derive(Serialize, Deserialize)]
pub enum Parcel {
    /// To the carrier, `party` is whom it is for. From the carrier, it is who sent it.
    Datagram {
        party: Alias,
        wants_receipt: bool,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    Receipt,
    /// That party is no client of this carrier.
    Unknown(Alias),
    /// For the other end of the session itself.
    Extra(Extra),
}

impl Parcel {
    pub fn seal(&self, session: &IntroSession, number: u64, is_voice: bool) -> Vec<u8> {
        session.seal_as(PARCELS[usize::from(is_voice)], number, self)
    }

    /// What `envelope` holds, unless it has been `seen`.
    pub fn open(session: &IntroSession, envelope: &Envelope, seen: &mut Window) -> Option<Self> {
        let is_new = !seen.has_seen(envelope.number);
        is_new.then(|| session.open(envelope))?.inspect(|_| seen.insert(envelope.number))
    }
}

/// Only a card holder can tell whose it is.
pub fn alias(card: &Card, device: &DeviceId) -> Alias {
    Alias(prefix(card.secret().derive("muster alias", device)))
}
