//! Sets of seats: one varint of any length, in which bit `i` stands for seat `i`.

use std::cmp::Ordering;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// No format had more.
const MOST: usize = 512;
const BITS: usize = 7;
const MORE: u8 = 0x80;

/// The varint's bytes.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Seats(Vec<u8>);

impl Seats {
    pub fn contains(&self, seat: usize) -> bool {
        self.0.get(seat / BITS).is_some_and(|byte| byte >> (seat % BITS) & 1 == 1)
    }

    /// In rising order.
    pub fn iter(&self) -> impl Iterator<Item = u16> {
        (0..self.0.len() * BITS).filter(|seat| self.contains(*seat)).map(|seat| seat as u16)
    }

    /// Sets were ordered as numbers of 128 bits each, those of the first seats first.
    fn words(&self) -> [u128; MOST / 128 + 1] {
        let mut words = [0; _];
        self.iter().for_each(|seat| words[usize::from(seat / 128)] |= 1 << (seat % 128));
        words
    }
}

impl Ord for Seats {
    fn cmp(&self, other: &Self) -> Ordering {
        self.words().cmp(&other.words())
    }
}

impl PartialOrd for Seats {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for Seats {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| bytes.serialize_element(byte))?;
        bytes.end()
    }
}

impl<'de> Deserialize<'de> for Seats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MOST.div_ceil(BITS), Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Seats {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a set of seats")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut bytes: A) -> Result<Self, A::Error> {
        while self.0.last().is_none_or(|byte| byte & MORE != 0) {
            self.0.push(bytes.next_element()?.ok_or_else(|| Error::custom("it has no end"))?);
        }
        Ok(self)
    }
}
