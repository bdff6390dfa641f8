//! What passes between a client and its introducer, and how it is sealed.
//!
//! The answer to a knock hands over a key, which only the knocker can read. Each end then signs
//! that knock, so that somebody with the organisation's secret cannot sit between them. The client
//! signs first, and says what it wants only once the introducer has.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use muster_base::{DeviceId, Digest, Signature, wire};
use muster_link::Aead;
use muster_net::{Alias, PARCELS};
use muster_org::{Card, Issuer, Notices, Pass, Summary};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of requests and replies.
const KIND: u8 = 0x8b;
/// The bytes of a number: enough for 890 years at 10,000 a second.
const NUMBER: usize = 6;
const PURPOSE: &str = "muster introduction";

/// Stands for a channel or a name. Only those who have a channel's secret can work out its tag.
pub type ListingTag = [u8; 8];
pub type SessionId = [u8; 8];
/// Tells the calls of one channel apart, and says nothing else.
pub type CallPrint = [u8; 4];

/// The answer to a knock.
#[derive(Clone, Serialize, Deserialize)]
pub struct SessionOffer {
    pub id: SessionId,
    pub key: [u8; 16],
}

#[derive(Serialize, Deserialize)]
pub enum IntroducerRequest {
    Prove(Box<CardProof>),
    /// Each end says which notices it holds.
    Ask(Lookup, Summary),
}

#[derive(Serialize, Deserialize)]
pub enum IntroducerReply {
    Prove(CardProof),
    Found { findings: Findings, again_in_s: u16, held: Summary },
}

/// The answer to a [`Lookup`].
#[derive(Serialize, Deserialize)]
pub struct Findings {
    pub addresses: Vec<SocketAddr>,
    /// Whether the introducer is on one of those channels itself.
    pub shares_channel: bool,
    pub apart: Vec<Sighting>,
    /// Present if it carries.
    pub carrier: Option<CarrierWord>,
}

/// Somebody who is on one of the asker's channels, and not in its call.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub channel: ListingTag,
    pub call: Option<CallPrint>,
    pub who: Alias,
    /// Since it last asked.
    pub age_ms: u32,
}

#[derive(Serialize, Deserialize)]
pub struct CarrierWord {
    /// Where the asker's datagrams come from.
    pub outside: SocketAddr,
    /// Those of the name that is sought.
    pub named: Vec<Alias>,
}

/// Under what a device wants to be listed, and whom it wants to find.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lookup {
    /// Each with its call there, if that has a quorum.
    pub channels: BTreeMap<ListingTag, Option<CallPrint>>,
    pub names: Vec<ListingTag>,
    pub sought: Option<ListingTag>,
}

impl Lookup {
    pub fn shares_channel(&self, other: &Self) -> bool {
        self.channels.keys().any(|tag| other.channels.contains_key(tag))
    }
}

#[derive(Clone, Copy, Serialize)]
pub enum End {
    Client,
    Introducer,
}

/// Shows that one end of a session holds a card, and not whose.
#[derive(Serialize, Deserialize)]
pub struct CardProof {
    device: DeviceId,
    pass: Pass,
    signature: Signature,
}

impl CardProof {
    pub fn issuer(&self) -> Issuer {
        self.pass.issuer()
    }
}

/// One end of a session. A request bears a new number, and its reply the same.
pub struct IntroSession {
    pub id: SessionId,
    end: End,
    key: Aead,
    binding: Digest,
}

/// A datagram of some session, still sealed.
pub struct Envelope<'a> {
    pub id: SessionId,
    pub number: u64,
    header: &'a [u8],
    sealed: &'a [u8],
}

impl IntroSession {
    pub fn new(end: End, offer: &SessionOffer, binding: Digest) -> Self {
        Self { id: offer.id, end, key: Aead::new(&offer.key), binding }
    }

    /// Each end may use a `number` once.
    pub fn seal(&self, number: u64, message: &impl Serialize) -> Vec<u8> {
        self.seal_as(KIND, number, message)
    }

    /// Each end may use a `number` once for each `kind`.
    pub fn seal_as(&self, kind: u8, number: u64, message: &impl Serialize) -> Vec<u8> {
        let mut datagram = [&[kind], &self.id[..], &number.to_le_bytes()[..NUMBER]].concat();
        self.key.seal(&nonce(self.end, kind, number), &wire::encode(message), &mut datagram);
        datagram
    }

    pub fn open<T: DeserializeOwned>(&self, envelope: &Envelope) -> Option<T> {
        let mut plain = vec![0; envelope.sealed.len().checked_sub(Aead::TAG)?];
        let nonce = nonce(self.other_end(), envelope.header[0], envelope.number);
        let opened = self.key.open(&nonce, envelope.header, envelope.sealed, &mut plain);
        opened.then(|| wire::decode(&plain))?
    }

    pub fn prove(&self, card: &Card) -> CardProof {
        let signature = card.identity().sign(PURPOSE, &(self.end, self.binding, self.id));
        CardProof { device: card.identity().device(), pass: card.credential().pass(), signature }
    }

    /// The device at the other end, if it is of our organisation and not revoked.
    pub fn check(&self, proof: &CardProof, card: &Card, notices: &Notices) -> Option<DeviceId> {
        let CardProof { device, pass, signature } = proof;
        let proven = !notices.revokes(device)
            && pass.is_signed(card.organisation(), device)
            && device.signed(PURPOSE, &(self.other_end(), self.binding, self.id), signature);
        proven.then_some(*device)
    }

    fn other_end(&self) -> End {
        match self.end {
            End::Client => End::Introducer,
            End::Introducer => End::Client,
        }
    }
}

impl<'a> Envelope<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (_, rest) =
            datagram.split_first().filter(|(it, _)| **it == KIND || PARCELS.contains(it))?;
        let (id, rest) = rest.split_first_chunk()?;
        let (short, sealed) = rest.split_first_chunk::<NUMBER>()?;
        let mut number = [0; 8];
        number[..NUMBER].copy_from_slice(short);
        let header = &datagram[..datagram.len() - sealed.len()];
        Some(Self { id: *id, number: u64::from_le_bytes(number), header, sealed })
    }

    pub fn is_parcel(&self) -> bool {
        self.header[0] != KIND
    }

    pub fn is_voice(&self) -> bool {
        self.header[0] == PARCELS[1]
    }
}

pub fn prefix<const N: usize>(digest: Digest) -> [u8; N] {
    *digest.0.first_chunk().expect("a digest is longer")
}

fn nonce(sender: End, kind: u8, number: u64) -> [u8; 12] {
    let mut nonce = [sender as u8; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    nonce[8] = kind;
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::notices::sample_card as card;

    #[test]
    fn a_proof_holds_for_one_card_one_knock_and_one_direction() {
        let session = |end, knock| {
            IntroSession::new(end, &SessionOffer { id: [0; 8], key: [0; 16] }, Digest([knock; 32]))
        };
        let (ana, ben, eve, foreign) =
            (card(1, "Ana"), card(1, "Ben"), card(1, "Eve"), card(2, "Ana"));
        let check = |proof| session(End::Introducer, 0).check(&proof, &ben, &Notices::default());
        let honest = |card| session(End::Client, 0).prove(card);
        assert_eq!(check(honest(&ana)), Some(ana.identity().device()));
        assert_eq!(check(honest(&foreign)), None);
        assert_eq!(check(CardProof { signature: honest(&eve).signature, ..honest(&ana) }), None);
        assert_eq!(
            check(session(End::Client, 1).prove(&ana)),
            None,
            "passed on from another knock"
        );
        assert_eq!(check(session(End::Introducer, 0).prove(&ben)), None, "reflected");
    }
}
