//! What is particular to format 2: seat keys, signatures that add up, and tie-breakers.

use blst::min_pk::{PublicKey, Signature as Point};
use blst::{BLST_ERROR, MultiPoint};
use muster_base::{CallId, DeviceId, Digest, Incarnation, Signature, wire};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use crate::record::{Notes, Record};
use crate::types::{Charter, Format, Mandate, Query, Question, Seat, Step, View};

const SUITE: &[u8] = b"MUSTER_BLS12381G2_XMD:SHA-256_SSWU_RO_";
/// The most members whose signatures were listed one by one.
const MAX_UNSUMMED: usize = 8;
const WEIGHT_BITS: usize = 128;

#[derive(Clone)]
pub(crate) struct V2;

/// The round, the proposer's seat, and the name of the one restarted member that could answer.
type Ballot = (u32, u8, Option<[u8; 16]>);
/// Bit `i` stands for seat `i`.
type Seats = u128;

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

/// The vote of a restarted member, under a new key that its device had signed.
#[derive(Deserialize)]
pub(crate) struct Tie {
    seat: u8,
    key: DeviceId,
    by_device: Signature,
    vote: Signature,
}

#[derive(Deserialize)]
pub(crate) struct Certificate {
    ballot: Ballot,
    sure: Joint<()>,
    tie: Option<Tie>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "a successor has no use for some")]
pub(crate) enum Item {
    Base(View<V2>),
    Step(Step<V2>, Certificate),
    /// What was promised, and the last vote.
    Acceptor(Option<Ballot>, Option<(Ballot, Digest, Step<V2>, Vote)>),
    Notes(Notes),
    Trail(Vec<ClosedCall>),
    Relatives(Vec<CallId>),
    AwaitsPress(bool),
    Cancelled(Vec<DeviceId>),
    /// Those that were open, and those that had their majority.
    Expulsions(Vec<(Question, Option<bool>)>, Vec<Mandate>),
    RemoteAncestors(Vec<(CallId, u128)>),
    PossibleTwin(Incarnation),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
pub(crate) enum Vote {
    Sure(u8, Proof<Signature>),
    Tie(Tie),
}

/// The last steps of a call, and the closing that ended it.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
pub(crate) struct ClosedCall {
    charter: Charter<V2>,
    after: u32,
    steps: Vec<(Step<V2>, Certificate)>,
    closed: Digest,
    /// Each signer's seat, whether it was to have that, its memory and its unfinished vote.
    roll: Vec<(Seat<V2>, u8, Memory, Option<Digest>)>,
    unfinished: Vec<Step<V2>>,
    founder: DeviceId,
    ticket: DeviceId,
    keying: Digest,
    signatures: Vec<Signature>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only stepped over")]
enum Memory {
    Blank(Incarnation),
    Record,
    Sure,
}

impl Format for V2 {
    type Side = bool;
    /// Its Ed25519 half, and its BLS half.
    type SeatKey = (DeviceId, ByteArray<48>);
    /// What they say is which suspects they found silent.
    type Witnesses = Joint<u128>;
    type Certificate = Certificate;
    type Item = Item;

    fn is_side(side: &bool) -> bool {
        *side
    }

    fn testimony(witnesses: &Joint<u128>) -> impl Iterator<Item = u128> {
        witnesses.sayings().map(|(_, silent)| *silent)
    }

    fn have_signed(witnesses: &Joint<u128>, view: &View<Self>, query: &Query) -> bool {
        witnesses.is_signed(view, Digest::of("muster silence", &(view.charter.call, query)))
    }

    fn voters(Certificate { sure, tie, .. }: &Certificate) -> impl Iterator<Item = u8> {
        let tie = tie.as_ref().and_then(|tie| Seats::checked_shl(1, tie.seat.into()));
        each(sure.seats() | tie.unwrap_or(0))
    }

    /// A quorum was a majority, of which half the list signed with their seat keys.
    fn certifies(certificate: &Certificate, view: &View<Self>, next: &View<Self>) -> bool {
        let Certificate { ballot, sure, tie } = certificate;
        let topic = Digest::of("muster vote", &(next.hash(), ballot));
        let counts = |seat: &u8| !view.is_expelled(*seat, next);
        view.is_majority(Self::voters(certificate).filter(counts).count())
            && 2 * each(sure.seats()).filter(counts).count() >= view.seats.len()
            && tie.iter().all(|tie| tie.is_signed(view, ballot, topic))
            && sure.is_signed(view, topic)
    }

    fn replay(item: Item, record: &mut Record<Self>) -> Option<()> {
        match item {
            Item::Base(view) => record.enter(view),
            Item::Step(step, _) => record.take_step(&step)?,
            Item::Acceptor(_, accepted) => record.voted_for = accepted.map(|it| it.2),
            Item::Notes(notes) => record.notes = Some(notes),
            Item::Cancelled(tickets) => record.cancelled.extend(tickets),
            Item::AwaitsPress(awaits) => record.awaits_press = awaits,
            Item::Expulsions(_, decided) => {
                record.voted_out = decided.iter().map(|it| it.question.subject).collect();
            }
            Item::Trail(_)
            | Item::Relatives(_)
            | Item::RemoteAncestors(_)
            | Item::PossibleTwin(_) => {}
        }
        Some(())
    }
}

impl Tie {
    fn is_signed(&self, view: &View<V2>, (.., named): &Ballot, topic: Digest) -> bool {
        const PURPOSE: &str = "muster tie-breaker";
        let Self { seat, key, by_device, vote } = self;
        let has_chosen = |it: DeviceId| it.signed(PURPOSE, &(view.hash(), key), by_device);
        named.is_some_and(|name| Digest::of(PURPOSE, &(seat, key)).0.starts_with(&name))
            && view.device_at(*seat).is_some_and(has_chosen)
            && key.signed("muster seat", &topic, vote)
    }
}

impl<T: Ord + Serialize> Joint<T> {
    fn seats(&self) -> Seats {
        self.groups.iter().fold(0, |all, (_, seats)| all | seats)
    }

    fn sayings(&self) -> impl Iterator<Item = (u8, &T)> {
        self.groups.iter().flat_map(|(says, seats)| each(*seats).map(move |seat| (seat, says)))
    }

    /// Whether all the seats exist, none counts twice, and each signed what it is shown to say.
    fn is_signed(&self, view: &View<V2>, topic: Digest) -> bool {
        let count = each(self.seats()).filter_map(|seat| view.device_at(seat)).count();
        let is_sound = count > 0
            && self.sayings().count() == count
            && self.groups.iter().all(|(_, seats)| *seats != 0)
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
    fn check_sum(&self, view: &View<V2>, topic: Digest, sum: &[u8]) -> Option<BLST_ERROR> {
        let hash = view.hash();
        let key_of = |seat| {
            let key = PublicKey::uncompress(&view.seats[usize::from(seat)].key.1[..]).ok();
            key.filter(|key| *key != PublicKey::default())
        };
        let joined = |(_, seats): &(T, Seats)| {
            let weight = |seat| Digest::of("muster weight", &(hash, seats, seat)).0;
            let weights = each(*seats).flat_map(|it| weight(it).into_iter().take(WEIGHT_BITS / 8));
            let keys: Vec<_> = each(*seats).map(key_of).collect::<Option<_>>()?;
            Some(keys.mult(&Vec::from_iter(weights), WEIGHT_BITS).to_public_key())
        };
        let keys: Vec<_> = self.groups.iter().map(joined).collect::<Option<_>>()?;
        let said = Vec::from_iter(self.groups.iter().map(|(says, _)| wire::encode(&(topic, says))));
        let (said, keys) = (Vec::from_iter(said.iter().map(Vec::as_slice)), Vec::from_iter(&keys));
        Some(Point::uncompress(sum).ok()?.aggregate_verify(true, &said, SUITE, &keys, true))
    }
}

fn each(seats: Seats) -> impl Iterator<Item = u8> {
    (0..(Seats::BITS - seats.leading_zeros()) as u8).filter(move |seat| seats >> seat & 1 == 1)
}
