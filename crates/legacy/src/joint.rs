//! Many seats' signatures on one topic, as formats 2 and 3 had them: one by one, or added up.

use std::collections::BTreeSet;

use blst::min_pk::{PublicKey, Signature as Point};
use blst::{BLST_ERROR, MultiPoint};
use muster_base::{DeviceId, Digest, Signature, wire};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use crate::seats::Seats;
use crate::types::{Format, Query, View};

const SUITE: &[u8] = b"MUSTER_BLS12381G2_XMD:SHA-256_SSWU_RO_";
/// The most members whose signatures were listed one by one.
const MAX_UNSUMMED: usize = 8;
const WEIGHT_BITS: usize = 128;

/// Its Ed25519 half, and its BLS half.
pub(crate) type SeatKey = (DeviceId, ByteArray<48>);

/// Each thing that seats said on one topic, in rising order, and all their signatures.
#[derive(Serialize, Deserialize)]
pub(crate) struct Joint<T> {
    groups: Vec<(T, Seats)>,
    proof: Proof<Vec<Signature>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Proof<Single> {
    Ed25519(Single),
    Bls(ByteArray<96>),
}

impl<T: Ord + Serialize> Joint<T> {
    pub fn seats(&self) -> BTreeSet<u16> {
        self.sayings().map(|(seat, _)| seat).collect()
    }

    pub fn sayings(&self) -> impl Iterator<Item = (u16, &T)> {
        self.groups.iter().flat_map(|(says, seats)| seats.iter().map(move |seat| (seat, says)))
    }

    pub fn are_witnesses(
        &self,
        view: &View<impl Format<SeatKey = SeatKey>>,
        query: &Query,
    ) -> bool {
        self.is_signed(view, Digest::of("muster silence", &(view.charter.branch_id, query)))
    }

    /// Whether all the seats exist, none counts twice, and each signed what it is shown to say.
    pub fn is_signed(&self, view: &View<impl Format<SeatKey = SeatKey>>, topic: Digest) -> bool {
        let count = self.seats().into_iter().filter_map(|seat| view.device_at(seat)).count();
        let is_sound = count > 0
            && self.sayings().count() == count
            && self.groups.iter().all(|(_, seats)| seats.iter().next().is_some())
            && self.groups.is_sorted_by(|one, next| one.0 < next.0);
        match (&self.proof, view.seats.len() > MAX_UNSUMMED) {
            (Proof::Ed25519(signatures), false) if is_sound && signatures.len() == count => {
                self.sayings().zip(signatures).all(|((seat, says), signature)| {
                    let (key, _) = view.seats[usize::from(seat)].key;
                    key.signed("muster seat", &(topic, says), signature)
                })
            }
            (Proof::Bls(sum), true) if is_sound => {
                self.check_sum(view, topic, &sum[..]) == Some(BLST_ERROR::BLST_SUCCESS)
            }
            _ => false,
        }
    }

    /// Each key counts with a weight that hashes the view, and the seats that say the same.
    fn check_sum(
        &self,
        view: &View<impl Format<SeatKey = SeatKey>>,
        topic: Digest,
        sum: &[u8],
    ) -> Option<BLST_ERROR> {
        let hash = view.hash();
        let key_of = |seat| {
            let key = PublicKey::uncompress(&view.seats[usize::from(seat)].key.1[..]).ok();
            key.filter(|key| *key != PublicKey::default())
        };
        let joined = |(_, seats): &(T, Seats)| {
            let weight = |seat| Digest::of("muster weight", &(hash, seats, seat)).0;
            let weights = seats.iter().flat_map(|it| weight(it).into_iter().take(WEIGHT_BITS / 8));
            let keys: Vec<_> = seats.iter().map(key_of).collect::<Option<_>>()?;
            Some(keys.mult(&Vec::from_iter(weights), WEIGHT_BITS).to_public_key())
        };
        let keys: Vec<_> = self.groups.iter().map(joined).collect::<Option<_>>()?;
        let said = Vec::from_iter(self.groups.iter().map(|(says, _)| wire::encode(&(topic, says))));
        let (said, keys) = (Vec::from_iter(said.iter().map(Vec::as_slice)), Vec::from_iter(&keys));
        Some(Point::uncompress(sum).ok()?.aggregate_verify(true, &said, SUITE, &keys, true))
    }
}
