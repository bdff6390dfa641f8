//! A small number for each seat, encoded in runs. A byte for each would not fit a datagram in a call of 1,024.
//!
//! It is a list of varints. An even one is twice a seat's number. An odd one, `2n + 1`, says that the
//! next `n` seats have the same. So no seat costs more than a byte while the numbers are below 64.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::MAX_MEMBERS;

/// The numbers, in order of seat.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Runs(pub Vec<u8>);

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let codes = self.0.chunk_by(u8::eq).flat_map(|run| {
            let repeats = (run.len() > 1).then(|| 2 * (run.len() - 1) + 1);
            [2 * usize::from(run[0])].into_iter().chain(repeats)
        });
        Vec::from_iter(codes).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Runs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        expand(&Vec::deserialize(deserializer)?).ok_or_else(|| Error::custom("no list of seats"))
    }
}

fn expand(codes: &[u16]) -> Option<Runs> {
    let mut numbers = Vec::new();
    for code in codes {
        let (number, count) = match code % 2 {
            0 => (u8::try_from(code / 2).ok()?, 1),
            _ => (*numbers.last()?, usize::from(code / 2)),
        };
        numbers.resize(Some(numbers.len() + count).filter(|it| *it <= MAX_MEMBERS)?, number);
    }
    Some(Runs(numbers))
}

#[cfg(test)]
mod tests {
    use muster_base::{Random, wire};

    use super::*;

    #[test]
    fn runs_come_back_whole_and_cost_no_more_than_a_byte_a_seat() {
        let mut random = Random::from_seed([1; 32]);
        for (seats, kinds) in (0..=MAX_MEMBERS).flat_map(|it| [1, 2, 64].map(|kinds| (it, kinds))) {
            let runs = Runs((0..seats).map(|_| random.below(kinds) as u8).collect());
            assert!(wire::encode(&runs).len() <= wire::encode(&runs.0).len());
            assert_eq!(wire::decode(&wire::encode(&runs)), Some(runs));
        }
        let few_differ = Runs((0..1_024).map(|seat| u8::from(seat % 32 == 0)).collect());
        assert!(wire::encode(&few_differ).len() < 100);
    }

    #[test]
    fn a_run_of_nothing_or_past_the_limit_is_refused() {
        for codes in [&[3][..], &[512], &[0, 2 * MAX_MEMBERS as u16 + 1]] {
            assert_eq!(expand(codes), None);
        }
    }
}
