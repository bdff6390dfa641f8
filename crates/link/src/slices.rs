//! A long datagram as a few short ones, for a path that drops it without a word.
//!
//! Slices carry no seal of their own: the whole is checked as if it had come in one piece.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Time, ms};

use crate::datagram::MAX_DATAGRAM;
use crate::{Transmit, WIRE_VERSION};

/// What every path is taken to carry: 576 bytes, less the IPv6 and UDP headers.
pub(crate) const NARROW: usize = 528;
const SLICE: u8 = WIRE_VERSION << 4 | 0xd;
/// The kind, the id, the slice's number and how many there are.
const HEADER: usize = 1 + size_of::<Id>() + 2;
const MAX_SLICES: usize = MAX_DATAGRAM.div_ceil(NARROW - HEADER);
/// Slices leave back to back, so few datagrams are ever in pieces at once, and not for long.
const MAX_UNFINISHED: usize = 64;
const LIFETIME: Duration = ms(1_000);

/// The datagram's last bytes. They belong to its seal, so only those who see it can spoil it.
type Id = [u8; 4];

/// The slices of a datagram that is longer than [`NARROW`].
pub(crate) fn cut(whole: &Transmit) -> impl Iterator<Item = Transmit> {
    let Transmit { to, bytes } = whole;
    let id: &Id = bytes.last_chunk().expect("a long datagram");
    let count = bytes.len().div_ceil(NARROW - HEADER);
    (0..).zip(bytes.chunks(bytes.len().div_ceil(count))).map(move |(number, part)| Transmit {
        to: *to,
        bytes: [&[SLICE], &id[..], &[number, count as u8], part].concat(),
    })
}

/// A sealed datagram as any path carries it. This is for a path that no link tests.
pub fn fit_any_path(whole: Transmit) -> Vec<Transmit> {
    if whole.bytes.len() > NARROW { cut(&whole).collect() } else { vec![whole] }
}

/// Whether [`Slices::join`] is for this datagram.
pub fn is_slice(datagram: &[u8]) -> bool {
    datagram.first() == Some(&SLICE)
}

/// The datagrams of which some slices have come, oldest first.
#[derive(Default)]
pub struct Slices(VecDeque<Unfinished>);

struct Unfinished {
    name: (SocketAddr, Id, u8),
    began_at: Time,
    parts: [Option<Vec<u8>>; MAX_SLICES],
}

impl Slices {
    /// The datagram that `slice` completes.
    pub fn join(&mut self, now: Time, from: SocketAddr, slice: &[u8]) -> Option<Vec<u8>> {
        let (&[SLICE, id @ .., number, count], part) = slice.split_first_chunk::<HEADER>()? else {
            return None;
        };
        if number >= count || usize::from(count) > MAX_SLICES || slice.len() > NARROW {
            return None;
        }
        while self.0.pop_front_if(|old| now - old.began_at > LIFETIME).is_some() {}
        let name = (from, id, count);
        let place = self.0.iter().position(|one| one.name == name).unwrap_or_else(|| {
            if self.0.len() == MAX_UNFINISHED {
                self.0.pop_front();
            }
            self.0.push_back(Unfinished { name, began_at: now, parts: Default::default() });
            self.0.len() - 1
        });
        let parts = &mut self.0[place].parts[..count.into()];
        parts[usize::from(number)].get_or_insert_with(|| part.to_vec());
        let whole = parts.iter().map(Option::as_deref).collect::<Option<Vec<_>>>()?.concat();
        self.0.remove(place);
        Some(whole)
    }
}

#[cfg(test)]
mod tests {
    use muster_base::Random;

    use super::*;

    #[test]
    fn slices_of_every_length_join_in_any_order_among_junk() {
        let (now, to) = (Time::default(), "192.0.2.1:7460".parse().unwrap());
        let (mut random, mut slices) = (Random::from_seed([3; 32]), Slices::default());
        for length in NARROW + 1..=MAX_DATAGRAM {
            let mut whole = Transmit { to, bytes: vec![0; length] };
            random.fill(&mut whole.bytes);
            let mut parts: Vec<_> = cut(&whole).map(|slice| slice.bytes).collect();
            random.shuffle(&mut parts);
            let last = parts.pop().unwrap();
            for part in parts.iter().chain(&parts) {
                assert!(part.len() <= NARROW && slices.join(now, to, part).is_none());
                let mut junk = vec![0; 1 + random.below(2 * NARROW)];
                random.fill(&mut junk);
                junk[0] = SLICE;
                junk.iter_mut().skip(HEADER - 2).take(2).for_each(|byte| *byte %= 5);
                slices.join(now, to, &junk);
            }
            assert_eq!(slices.join(now, to, &last), Some(whole.bytes));
            assert!(slices.0.len() <= MAX_UNFINISHED);
        }
    }
}
