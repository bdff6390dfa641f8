//! A certificate's bytes and signatures, as `docs/reference/formats.md` specifies them.

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use blst::min_pk::{PublicKey, Signature};
use blst::{BLST_ERROR, MultiPoint};
use muster_node::{Ballot, Digest, View};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const SUITE: &[u8] = b"MUSTER_BLS12381G2_XMD:SHA-256_SSWU_RO_";

#[derive(Serialize, Deserialize)]
pub struct Certificate {
    pub ballot: Ballot,
    /// One set of seats.
    pub sure: Vec<Voters>,
    pub proof: Proof,
}

/// Seats in rising order. They are the bits of one varint, of any length.
pub struct Voters(pub Vec<usize>);

#[derive(Serialize, Deserialize)]
pub enum Proof {
    Each(Vec<Vec<u8>>),
    Sum(Vec<u8>),
}

fn bytes(purpose: &str, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, [purpose.as_bytes(), &[0]].concat()).expect("plain data")
}

fn hash(purpose: &str, value: &impl Serialize) -> [u8; 32] {
    digest(&SHA256, &bytes(purpose, value)).as_ref().try_into().expect("32 bytes")
}

/// What every voter for the view with hash `next` signs.
pub fn topic(next: Digest, ballot: Ballot) -> [u8; 32] {
    hash("muster vote", &(next, ballot))
}

fn signed(key: &[u8], purpose: &str, value: &impl Serialize, signature: &[u8]) -> bool {
    UnparsedPublicKey::new(&ED25519, key).verify(&bytes(purpose, value), signature).is_ok()
}

/// The Ed25519 and BLS halves of a seat's key.
fn seat_key(view: &View, seat: usize) -> ([u8; 32], Vec<u8>) {
    let encoded = postcard::to_stdvec(&view.seats[seat].key).expect("plain data");
    postcard::from_bytes(&encoded).expect("two keys")
}

fn is_sum(view: &View, all @ Voters(seats): &Voters, topic: &[u8], sum: &[u8]) -> Option<bool> {
    let keys = seats.iter().map(|seat| PublicKey::uncompress(&seat_key(view, *seat).1).ok());
    let weight = |at: &usize| hash("muster weight", &(view.hash(), all, *at))[..16].to_vec();
    let weights: Vec<_> = seats.iter().flat_map(weight).collect();
    let key = keys.collect::<Option<Vec<_>>>()?.mult(&weights, 128).to_public_key();
    let verdict = Signature::uncompress(sum).ok()?.verify(true, topic, SUITE, &[], &key, true);
    Some(verdict == BLST_ERROR::BLST_SUCCESS)
}

impl Certificate {
    /// The seats of `view` that have signed for `next`, or what is wrong with it.
    pub fn signers(&self, view: &View, next: Digest) -> Result<Vec<usize>, String> {
        let (sure, seats) = match &self.sure[..] {
            [sure @ Voters(seats)] if !seats.is_empty() => (sure, seats.clone()),
            _ => return Err("without one set of voters".into()),
        };
        if let Some(seat) = seats.iter().find(|seat| **seat >= view.seats.len()) {
            return Err(format!("with a vote too many from seat {seat}"));
        }
        let topic = topic(next, self.ballot);
        match &self.proof {
            Proof::Each(votes) if votes.len() == seats.len() => {
                for (seat, vote) in seats.iter().zip(votes) {
                    if !signed(&seat_key(view, *seat).0, "muster seat", &topic, vote) {
                        return Err(format!("with a bad signature from seat {seat}"));
                    }
                }
            }
            Proof::Sum(sum) if is_sum(view, sure, &topic, sum) == Some(true) => {}
            _ => return Err("with bad signatures".into()),
        }
        Ok(seats)
    }
}

impl Serialize for Voters {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = vec![0x80_u8; self.0.last().map_or(0, |highest| highest / 7)];
        bytes.push(0);
        self.0.iter().for_each(|seat| bytes[seat / 7] |= 1 << (seat % 7));
        let mut varint = serializer.serialize_tuple(bytes.len())?;
        bytes.iter().try_for_each(|byte| varint.serialize_element(byte))?;
        varint.end()
    }
}

impl<'de> Deserialize<'de> for Voters {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Voters {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a varint")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut bytes: A) -> Result<Self, A::Error> {
        for first in (0..).step_by(7) {
            let byte: u8 = bytes.next_element()?.ok_or_else(|| Error::custom("it has no end"))?;
            self.0.extend((0..7).filter(|bit| byte >> bit & 1 == 1).map(|bit| first + bit));
            if byte < 0x80 {
                break;
            }
        }
        Ok(self)
    }
}
