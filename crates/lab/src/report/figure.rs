//! Percentiles of a set of times.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Times in milliseconds. Percentiles are by nearest rank, so each is one of the samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figure {
    /// How many samples there are. With none, the other fields are null.
    pub count: u64,
    /// The median.
    pub p50: Option<f64>,
    /// The smallest sample that 99% do not exceed.
    pub p99: Option<f64>,
    /// The largest.
    pub max: Option<f64>,
}

/// How often each number of microseconds was seen.
#[derive(Clone, Debug, Default)]
pub(crate) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn add(&mut self, micros: u64, times: u64) {
        if times > 0 {
            *self.0.entry(micros).or_default() += times;
        }
    }

    pub fn figure(&self) -> Figure {
        let count: u64 = self.0.values().sum();
        let percentile = |percent: u64| {
            let (rank, mut seen) = ((count * percent).div_ceil(100).max(1), 0);
            let (micros, _) = self.0.iter().find(|(_, times)| {
                seen += **times;
                seen >= rank
            })?;
            Some(*micros as f64 / 1000.0)
        };
        Figure { count, p50: percentile(50), p99: percentile(99), max: percentile(100) }
    }
}

impl FromIterator<u64> for Histogram {
    fn from_iter<I: IntoIterator<Item = u64>>(micros: I) -> Self {
        let mut samples = Self::default();
        micros.into_iter().for_each(|micros| samples.add(micros, 1));
        samples
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_round_up_to_a_real_sample() {
        let of = |count: u64| (1..=count).map(|ms| ms * 1000).collect::<Histogram>().figure();
        assert_eq!(of(0), Figure::default());
        assert_eq!(of(3), Figure { count: 3, p50: Some(2.0), p99: Some(3.0), max: Some(3.0) });
        assert_eq!((of(100).p99, of(101).p99), (Some(99.0), Some(100.0)));
    }
}
