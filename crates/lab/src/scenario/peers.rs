//! Sets of peers, as people write them: `3`, `0-49`, `0-9,20,30-39`.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::record::PeerIndex;

/// A set of peers that remembers the order in which they were written. No two runs overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peers(Vec<RangeInclusive<PeerIndex>>);

impl Peers {
    /// Peers 0 to `count - 1`.
    pub fn all(count: usize) -> Self {
        Self(count.checked_sub(1).map(|last| 0..=last).into_iter().collect())
    }

    /// In the order written.
    pub fn iter(&self) -> impl Iterator<Item = PeerIndex> + '_ {
        self.0.iter().cloned().flatten()
    }

    /// Whether `peer` is in the set.
    pub fn contains(&self, peer: PeerIndex) -> bool {
        self.0.iter().any(|run| run.contains(&peer))
    }

    /// Whether it holds nobody.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn highest(&self) -> Option<PeerIndex> {
        self.0.iter().map(|run| *run.end()).max()
    }

    pub(super) fn shared_with(&self, other: &Self) -> Option<PeerIndex> {
        let mut starts = self.0.iter().chain(&other.0).map(|run| *run.start());
        starts.find(|&peer| self.contains(peer) && other.contains(peer))
    }
}

/// The peers must be distinct.
impl FromIterator<PeerIndex> for Peers {
    fn from_iter<I: IntoIterator<Item = PeerIndex>>(peers: I) -> Self {
        let mut runs: Vec<RangeInclusive<PeerIndex>> = Vec::new();
        for peer in peers {
            match runs.last_mut() {
                Some(run) if run.end() + 1 == peer => *run = *run.start()..=peer,
                _ => runs.push(peer..=peer),
            }
        }
        Self(runs)
    }
}

impl FromStr for Peers {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut peers = Self::default();
        for part in text.split(',').map(str::trim) {
            let number = |text: &str| {
                text.trim().parse::<PeerIndex>().map_err(|_| {
                    format!("{part:?} is not a peer or a range: write a set like \"0-9,20\"")
                })
            };
            let (first, last) = part.split_once(['-', '–']).unwrap_or((part, part));
            let run = number(first)?..=number(last)?;
            if run.is_empty() {
                return Err(format!("the range {part:?} runs backwards"));
            }
            if let Some(peer) = peers.shared_with(&Self(vec![run.clone()])) {
                return Err(format!("peer {peer} is named twice"));
            }
            peers.0.push(run);
        }
        Ok(peers)
    }
}

impl fmt::Display for Peers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, run) in self.0.iter().enumerate() {
            write!(f, "{}{}", if at == 0 { "" } else { "," }, run.start())?;
            if run.start() != run.end() {
                write!(f, "-{}", run.end())?;
            }
        }
        Ok(())
    }
}
