//! Sets of seats.
//!
//! A set is encoded as one varint of any length, in which bit `i` stands for seat `i`. So it costs a
//! byte for each seven seats up to its highest, and its bytes do not depend on [`MAX_MEMBERS`].

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};
use std::sync::Arc;

use muster_base::Incarnation;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MAX_MEMBERS, Seat, SeatIndex, View};

const WORD_BITS: usize = u128::BITS as usize;
/// Each byte of a varint carries so many bits, and has [`MORE`] unless it is the last.
const BYTE_BITS: usize = 7;
const MORE: u8 = 0x80;

/// Some seats of one view.
pub type Seats = SeatSet<{ MAX_MEMBERS.div_ceil(WORD_BITS) }>;

/// Some of the first `128 * WORDS` seats. A seat beyond those is in no view, and so in no set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeatSet<const WORDS: usize>([u128; WORDS]);

impl<const WORDS: usize> SeatSet<WORDS> {
    /// No seat.
    pub const NONE: Self = Self([0; WORDS]);

    /// The seats of `view` that pass `test`.
    pub fn matching(view: &View, test: impl Fn(&Seat) -> bool) -> Self {
        Self([u128::MAX; WORDS]).filter(view, test)
    }

    /// The seat of `peer` in `view`.
    pub fn index_of(view: &View, peer: &Incarnation) -> Option<SeatIndex> {
        view.seats.iter().position(|seat| seat.incarnation == *peer).map(|at| at as SeatIndex)
    }

    /// Those of these seats of `view` that pass `test`.
    pub fn filter(self, view: &View, test: impl Fn(&Seat) -> bool) -> Self {
        self.of(view).filter(|(_, seat)| test(seat)).map(|(index, _)| index).collect()
    }

    /// How many there are.
    pub fn len(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    /// Whether `seat` is among them.
    pub fn contains(self, seat: SeatIndex) -> bool {
        let (word, bit) = place(seat);
        self.0.get(word).is_some_and(|word| word & bit != 0)
    }

    /// Adds `seat`.
    pub fn insert(&mut self, seat: SeatIndex) {
        let (word, bit) = place(seat);
        if let Some(word) = self.0.get_mut(word) {
            *word |= bit;
        }
    }

    /// These, and `seat`.
    pub fn with(mut self, seat: SeatIndex) -> Self {
        self.insert(seat);
        self
    }

    /// These, but for `seat`.
    pub fn without(self, seat: SeatIndex) -> Self {
        self - Self::NONE.with(seat)
    }

    /// In rising order.
    pub fn iter(mut self) -> impl Iterator<Item = SeatIndex> {
        std::iter::from_fn(move || {
            let at = self.0.iter().position(|word| *word != 0)?;
            let bit = self.0[at].trailing_zeros() as usize;
            self.0[at] &= self.0[at] - 1;
            Some((at * WORD_BITS + bit) as SeatIndex)
        })
    }

    /// Those that `view` has.
    pub fn of(self, view: &View) -> impl Iterator<Item = (SeatIndex, &Arc<Seat>)> {
        self.iter().map_while(|index| Some((index, view.at(index)?)))
    }

    fn combine(self, other: Self, words: impl Fn(u128, u128) -> u128) -> Self {
        Self(std::array::from_fn(|at| words(self.0[at], other.0[at])))
    }
}

/// The word that has `seat`, and its bit there.
fn place(seat: SeatIndex) -> (usize, u128) {
    (usize::from(seat) / WORD_BITS, 1 << (usize::from(seat) % WORD_BITS))
}

impl<const WORDS: usize> Default for SeatSet<WORDS> {
    fn default() -> Self {
        Self::NONE
    }
}

impl<const WORDS: usize> FromIterator<SeatIndex> for SeatSet<WORDS> {
    fn from_iter<I: IntoIterator<Item = SeatIndex>>(seats: I) -> Self {
        seats.into_iter().fold(Self::NONE, Self::with)
    }
}

impl<const WORDS: usize> BitOr for SeatSet<WORDS> {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours | theirs)
    }
}

impl<const WORDS: usize> BitOrAssign for SeatSet<WORDS> {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl<const WORDS: usize> BitAnd for SeatSet<WORDS> {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours & theirs)
    }
}

impl<const WORDS: usize> Sub for SeatSet<WORDS> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, |ours, theirs| ours & !theirs)
    }
}

impl<const WORDS: usize> fmt::Debug for SeatSet<WORDS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

impl<const WORDS: usize> Serialize for SeatSet<WORDS> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let last = self.iter().last().map_or(0, |seat| usize::from(seat) / BYTE_BITS);
        let mut bytes = serializer.serialize_tuple(last + 1)?;
        let mut seats = self.iter().map(usize::from).peekable();
        for at in 0..=last {
            let mut byte = if at < last { MORE } else { 0 };
            while let Some(seat) = seats.next_if(|seat| seat / BYTE_BITS == at) {
                byte |= 1 << (seat % BYTE_BITS);
            }
            bytes.serialize_element(&byte)?;
        }
        bytes.end()
    }
}

impl<'de, const WORDS: usize> Deserialize<'de> for SeatSet<WORDS> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple((WORDS * WORD_BITS).div_ceil(BYTE_BITS), Varint)
    }
}

struct Varint<const WORDS: usize>;

impl<'de, const WORDS: usize> Visitor<'de> for Varint<WORDS> {
    type Value = SeatSet<WORDS>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a set of seats")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Self::Value, A::Error> {
        let too_high = || Error::custom("no view has such a seat");
        let (mut set, mut first) = (SeatSet::NONE, 0);
        while let Some(byte) = bytes.next_element::<u8>()? {
            for bit in (0..BYTE_BITS).filter(|bit| byte >> bit & 1 == 1) {
                if first + bit >= WORDS * WORD_BITS {
                    return Err(too_high());
                }
                set.insert((first + bit) as SeatIndex);
            }
            if byte & MORE == 0 {
                return Ok(set);
            }
            first += BYTE_BITS;
        }
        Err(too_high())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use muster_base::{Random, wire};

    use super::*;

    /// What [`Seats`] would be with a limit of 1,024.
    type Wide = SeatSet<8>;

    fn some_below(limit: usize, random: &mut Random) -> BTreeSet<SeatIndex> {
        (0..random.below(limit)).map(|_| random.below(limit) as SeatIndex).collect()
    }

    #[test]
    fn it_agrees_with_a_plain_set_up_to_1024_seats() {
        let mut random = Random::from_seed([1; 32]);
        for limit in 1..=1_024 {
            let [one, two] = [(); 2].map(|()| some_below(limit, &mut random));
            let [ours, theirs] = [&one, &two].map(|it| Wide::from_iter(it.iter().copied()));
            assert!((ours | theirs).iter().eq(&one | &two));
            assert!((ours & theirs).iter().eq(&one & &two));
            assert!((ours - theirs).iter().eq(&one - &two));
            assert!((0..1_100).all(|seat| ours.contains(seat) == one.contains(&seat)));
            assert_eq!((ours.len(), ours.is_empty()), (one.len(), one.is_empty()));
            assert_eq!(wire::decode(&wire::encode(&(ours, theirs))), Some((ours, theirs)));
        }
    }

    #[test]
    fn a_small_call_pays_for_a_plain_number_whatever_the_limit() {
        let mut random = Random::from_seed([2; 32]);
        for limit in 1..=128 {
            let seats = some_below(limit, &mut random);
            let number = wire::encode(&seats.iter().map(|seat| 1 << seat).sum::<u128>());
            assert_eq!(wire::encode(&Seats::from_iter(seats.clone())), number);
            assert_eq!(wire::encode(&Wide::from_iter(seats)), number);
        }
    }

    #[test]
    fn a_seat_past_the_limit_and_a_set_without_an_end_are_refused() {
        let narrow = |seat| wire::decode::<SeatSet<1>>(&wire::encode(&Wide::NONE.with(seat)));
        assert_eq!([127, 128, 1_023].map(|seat| narrow(seat).is_some()), [true, false, false]);
        for length in [0, 1, 19, 1_000] {
            assert_eq!(wire::decode::<Seats>(&vec![MORE; length]), None);
        }
    }
}
