//! A certificate's bytes and signatures, as `docs/formats.md` specifies them.

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use blst::min_pk::{PublicKey, Signature};
use blst::{BLST_ERROR, MultiPoint};
use muster_node::{Ballot, Digest, View};
use serde::{Deserialize, Serialize};

const SUITE: &[u8] = b"MUSTER_BLS12381G2_XMD:SHA-256_SSWU_RO_";

#[derive(Serialize, Deserialize)]
pub struct Certificate {
    pub ballot: Ballot,
    /// One set of seats, as bits.
    pub sure: Vec<u128>,
    pub proof: Proof,
}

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

fn is_sum(view: &View, seats: &[usize], topic: &[u8], sum: &[u8]) -> Option<bool> {
    let keys = seats.iter().map(|seat| PublicKey::uncompress(&seat_key(view, *seat).1).ok());
    let all: u128 = seats.iter().map(|seat| 1 << seat).sum();
    let weight = |at: &usize| hash("muster weight", &(view.hash(), all, *at as u8))[..16].to_vec();
    let weights: Vec<_> = seats.iter().flat_map(weight).collect();
    let key = keys.collect::<Option<Vec<_>>>()?.mult(&weights, 128).to_public_key();
    let verdict = Signature::uncompress(sum).ok()?.verify(true, topic, SUITE, &[], &key, true);
    Some(verdict == BLST_ERROR::BLST_SUCCESS)
}

impl Certificate {
    /// The seats of `view` that have signed for `next`, or what is wrong with it.
    pub fn signers(&self, view: &View, next: Digest) -> Result<Vec<usize>, String> {
        let [sure @ (1..)] = self.sure[..] else { return Err("without one set of voters".into()) };
        let seats: Vec<usize> = (0..128).filter(|seat| sure >> seat & 1 == 1).collect();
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
            Proof::Sum(sum) if is_sum(view, &seats, &topic, sum) == Some(true) => {}
            _ => return Err("with bad signatures".into()),
        }
        Ok(seats)
    }
}
