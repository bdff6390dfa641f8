//! Seat keys: what an incarnation votes with. One is never saved, so no disk can vote for a seat.
//!
//! Each has two halves. Ed25519 is quick, and signs what stands alone and all that a small call
//! says. BLS signatures add up, so that a large call's majority fits in one packet.

use std::fmt;
use std::sync::OnceLock;

use blst::min_pk::{PublicKey, SecretKey};
use muster_base::{DeviceId, Digest, Identity, Random, Signature, Work, wire};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::View;
use crate::limits::{MAX_LISTED, MAX_UNSUMMED};

const PURPOSE: &str = "muster seat";
pub(crate) const SUITE: &[u8] = b"MUSTER_BLS12381G2_XMD:SHA-256_SSWU_RO_";

/// The public half of a seat key. Nobody can sign for the default.
#[derive(Clone, Serialize, Deserialize)]
pub struct SeatKey {
    pub(crate) single: SingleKey,
    #[serde(with = "serde_bytes")]
    summable: [u8; 48],
    /// Views share their seats, so each key is unpacked once.
    #[serde(skip)]
    point: OnceLock<Option<PublicKey>>,
}

/// The Ed25519 half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SingleKey(DeviceId);

/// The secret half. It wipes itself, and has no encoding.
#[derive(Clone)]
pub(crate) struct SeatSecret {
    single: Identity,
    summable: SecretKey,
    pub key: SeatKey,
}

/// One seat's signature on something that many sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Share {
    Single(Signature),
    Summable(#[serde(with = "serde_bytes")] [u8; 96]),
}

/// How many seats' signatures are put together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    /// Ed25519, one by one: quick, and 64 bytes for each.
    Listed,
    /// BLS: slow, and 96 bytes for all.
    Summed,
}

/// What is signed: the hash of a purpose and an occasion, and what the signer says to that.
pub(crate) type Statement<'a, T> = (Digest, &'a T);

impl SeatSecret {
    pub fn new(random: &mut Random) -> Self {
        let mut seed = || Zeroizing::new(random.bytes::<32>());
        let single = Identity::from_seed(&seed());
        let summable = SecretKey::key_gen(&*seed(), &[]).expect("32 bytes are enough");
        let key = SeatKey {
            single: SingleKey(single.device()),
            summable: summable.sk_to_pk().compress(),
            point: OnceLock::new(),
        };
        Self { single, summable, key }
    }

    pub fn sign<T: Serialize>(&self, statement: Statement<T>) -> Signature {
        self.single.attest(PURPOSE, &statement)
    }

    /// Signs as many do together.
    pub fn share<T: Serialize>(&self, form: Form, statement: Statement<T>) -> Share {
        match form {
            Form::Summed => {
                Work::Share.note(1);
                Share::Summable(
                    self.summable.sign(&wire::encode(&statement), SUITE, &[]).compress(),
                )
            }
            Form::Listed => Share::Single(self.sign(statement)),
        }
    }
}

impl Form {
    /// What the members of `view` use unless they are asked for another.
    pub fn usual(view: &View) -> Self {
        if view.seats.len() > MAX_UNSUMMED { Self::Summed } else { Self::Listed }
    }

    /// Whether they may use this.
    pub fn suits(self, view: &View) -> bool {
        self == Self::usual(view) || (self == Self::Listed && view.seats.len() <= MAX_LISTED)
    }
}

impl Share {
    pub fn form(&self) -> Form {
        match self {
            Self::Single(_) => Form::Listed,
            Self::Summable(_) => Form::Summed,
        }
    }
}

impl SingleKey {
    pub fn signed<T: Serialize>(&self, statement: Statement<T>, signature: &Signature) -> bool {
        self.0.attested(PURPOSE, &statement, signature)
    }
}

impl SeatKey {
    pub(crate) fn id(&self) -> Digest {
        Digest(self.single.0.0)
    }

    /// The BLS half. Whether it is in the right subgroup is checked on the sum.
    pub(crate) fn point(&self) -> Option<PublicKey> {
        let is_finite = |point: &PublicKey| *point != PublicKey::default();
        *self.point.get_or_init(|| PublicKey::uncompress(&self.summable).ok().filter(is_finite))
    }
}

impl Default for SeatKey {
    fn default() -> Self {
        // Neither is a point of its curve.
        let single = SingleKey(DeviceId(std::array::from_fn(|at| if at == 0 { 2 } else { 0 })));
        Self { single, summable: [0; 48], point: OnceLock::new() }
    }
}

impl PartialEq for SeatKey {
    fn eq(&self, other: &Self) -> bool {
        self.single == other.single && self.summable == other.summable
    }
}

impl Eq for SeatKey {}

impl fmt::Debug for SeatKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SeatKey({:?})", self.single.0)
    }
}
