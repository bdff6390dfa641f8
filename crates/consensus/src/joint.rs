//! What many seats of one view say on one topic, with all their signatures.
//!
//! In a large view the signatures are one BLS sum. Each counts with a weight that hashes all the
//! keys that say the same (Boneh, Drijvers and Neven, 2018), so no key can be chosen to cancel the
//! others. Proofs of possession would not do: a laggard checks sums in views whose admissions it
//! never saw.

use std::cell::RefCell;
use std::collections::BTreeMap;

use blst::min_pk::Signature as Point;
use blst::{BLST_ERROR, MultiPoint};
use muster_base::{Digest, Proven, Signature, Work, wire};
use serde::{Deserialize, Serialize};

use crate::seat_key::{Form, SUITE, Share};
use crate::{SeatIndex, Seats, View};

const WEIGHT_BITS: usize = 128;
/// How many good sums are remembered.
const REMEMBERED: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Joint<T> {
    /// Each thing that is said, in rising order, and by whom.
    pub groups: Vec<(T, Seats)>,
    proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Proof {
    /// In order of group, and then of seat.
    Each(Vec<Signature>),
    Sum(#[serde(with = "serde_bytes")] [u8; 96]),
}

/// Signatures as they come in. Summable ones are checked together, and singly only if that fails.
#[derive(Clone, Debug)]
pub(crate) struct Pool<T> {
    topic: Digest,
    form: Form,
    entries: BTreeMap<SeatIndex, ShareEntry<T>>,
}

#[derive(Clone, Debug)]
struct ShareEntry<T> {
    says: T,
    share: Share,
    /// It is unpacked as it comes, so that little is left to do after the last.
    point: Option<Point>,
    checked: bool,
}

impl<T: Ord + Serialize> Joint<T> {
    pub fn seats(&self) -> Seats {
        self.groups.iter().fold(Seats::NONE, |all, (_, seats)| all | *seats)
    }

    /// Whether all the seats exist, none counts twice, and each signed what it is shown to say.
    pub fn is_signed(&self, view: &View, topic: Digest) -> bool {
        let count: usize = self.groups.iter().map(|(_, seats)| seats.len()).sum();
        let sound = count > 0
            && self.seats().of(view).count() == count
            && self.groups.iter().all(|(_, seats)| !seats.is_empty())
            && self.groups.is_sorted_by(|one, next| one.0 < next.0);
        match &self.proof {
            Proof::Each(signatures)
                if sound && Form::Listed.suits(view) && signatures.len() == count =>
            {
                self.sayings().zip(signatures).all(|((seat, says), signature)| {
                    view.seats[usize::from(seat)].key.single.signed((topic, says), signature)
                })
            }
            Proof::Sum(sum) if sound && Form::Summed.suits(view) => {
                let claim = Digest::of("muster sum", &(view.hash(), topic, self));
                Work::Pairing.note_once_for(claim, self.groups.len());
                Work::AddKey.note_once_for(claim, count);
                for seat in self.seats().iter() {
                    Work::UnpackKey.note_once_for(view.seats[usize::from(seat)].key.id(), 1);
                }
                remembering(claim, || {
                    self.check_sum(view, topic, sum) == Some(BLST_ERROR::BLST_SUCCESS)
                })
            }
            _ => false,
        }
    }

    fn sayings(&self) -> impl Iterator<Item = (SeatIndex, &T)> {
        self.groups.iter().flat_map(|(says, seats)| seats.iter().map(move |seat| (seat, says)))
    }

    fn check_sum(&self, view: &View, topic: Digest, sum: &[u8]) -> Option<BLST_ERROR> {
        let (mut keys, mut messages) = (Vec::new(), Vec::new());
        for (says, seats) in &self.groups {
            let points = seats.iter().map(|seat| view.seats[usize::from(seat)].key.point());
            let points: Vec<_> = points.collect::<Option<_>>()?;
            keys.push(points.mult(&weights(view, *seats), WEIGHT_BITS).to_public_key());
            messages.push(wire::encode(&(topic, says)));
        }
        let messages: Vec<_> = messages.iter().map(Vec::as_slice).collect();
        let keys: Vec<_> = keys.iter().collect();
        Some(Point::uncompress(sum).ok()?.aggregate_verify(true, &messages, SUITE, &keys, true))
    }
}

/// Were they fixed by the view alone, whoever made it up could see them first, and then search for
/// the set of its own seats whose weights cancel an honest one's.
fn weights(view: &View, seats: Seats) -> Vec<u8> {
    let weight = |seat| Digest::of("muster weight", &(view.hash(), seats, seat)).0;
    seats.iter().flat_map(|seat| weight(seat).into_iter().take(WEIGHT_BITS / 8)).collect()
}

/// A sum takes a millisecond or two to check, and is often seen again: in a proposal that is
/// repeated, in a chain, or by the next peer of a simulation.
fn remembering(claim: Digest, check: impl FnOnce() -> bool) -> bool {
    thread_local!(static GOOD: RefCell<Proven> = const { RefCell::new(Proven::new(REMEMBERED)) });
    GOOD.with_borrow_mut(|good| good.holds(claim, check))
}

impl<T: Clone + Ord + Serialize> Pool<T> {
    pub fn new(topic: Digest, form: Form) -> Self {
        Self { topic, form, entries: BTreeMap::new() }
    }

    /// Takes a seat's share. A forgery may get in, but cannot keep the real one out.
    pub fn add(&mut self, view: &View, seat: SeatIndex, says: T, share: Share) -> bool {
        let held = self.entries.get(&seat);
        let summable = self.form == Form::Summed;
        if view.at(seat).is_none()
            || share.form() != self.form
            || held.is_some_and(|held| held.says == says && (held.checked || held.share == share))
        {
            return false;
        }
        Work::UnpackShare.note(summable.into());
        let entry =
            ShareEntry { says, share, point: share.point(), checked: !summable || held.is_some() };
        let good = !entry.checked || entry.is_signed(view, seat, self.topic);
        if good {
            self.entries.insert(seat, entry);
        }
        good
    }

    pub fn sayings(&self) -> impl Iterator<Item = (SeatIndex, &T)> {
        self.entries.iter().map(|(seat, entry)| (*seat, &entry.says))
    }

    pub fn seats(&self) -> Seats {
        self.entries.keys().copied().collect()
    }

    /// Joins the shares of the seats that `choose` picks. Any that prove forged are thrown out,
    /// and it picks again.
    pub fn seal(
        &mut self,
        view: &View,
        choose: impl Fn(&Self) -> Option<Seats>,
    ) -> Option<Joint<T>> {
        loop {
            let joint = self.join(view, choose(self)? & self.seats());
            if let Some(joint) =
                joint.filter(|it| self.form == Form::Listed || it.is_signed(view, self.topic))
            {
                return Some(joint);
            }
            let before = self.entries.len();
            self.entries.retain(|seat, entry| {
                entry.checked = entry.checked || entry.is_signed(view, *seat, self.topic);
                entry.checked
            });
            if self.entries.len() == before {
                return None;
            }
        }
    }

    fn join(&self, view: &View, seats: Seats) -> Option<Joint<T>> {
        let mut groups = BTreeMap::<T, Seats>::new();
        for seat in seats.iter() {
            groups.entry(self.entries[&seat].says.clone()).or_default().insert(seat);
        }
        let share = |seat| self.entries[&seat].share;
        let signers = groups.values().flat_map(|seats| seats.iter());
        let proof = if self.form == Form::Summed && !seats.is_empty() {
            Work::AddShare.note(seats.len());
            let points: Vec<_> =
                signers.map(|it| self.entries[&it].point).collect::<Option<_>>()?;
            let weights: Vec<_> = groups.values().flat_map(|seats| weights(view, *seats)).collect();
            Proof::Sum(points.mult(&weights, WEIGHT_BITS).to_signature().compress())
        } else {
            Proof::Each(signers.map(|seat| share(seat).single()).collect::<Option<_>>()?)
        };
        Some(Joint { groups: groups.into_iter().collect(), proof })
    }
}

impl<T: Serialize> ShareEntry<T> {
    fn is_signed(&self, view: &View, seat: SeatIndex, topic: Digest) -> bool {
        let (key, statement) = (&view.seats[usize::from(seat)].key, (topic, &self.says));
        match self.share {
            Share::Single(signature) => key.single.signed(statement, &signature),
            Share::Summable(_) => {
                Work::Pairing.note(1);
                self.point.zip(key.point()).is_some_and(|(share, key)| {
                    share.verify(true, &wire::encode(&statement), SUITE, &[], &key, true)
                        == BLST_ERROR::BLST_SUCCESS
                })
            }
        }
    }
}

impl Share {
    fn single(self) -> Option<Signature> {
        if let Share::Single(signature) = self { Some(signature) } else { None }
    }

    fn point(self) -> Option<Point> {
        if let Share::Summable(bytes) = self { Point::uncompress(&bytes).ok() } else { None }
    }
}
