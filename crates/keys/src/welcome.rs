//! What an entrant downloads to get its first key.
//!
//! It has no use for the commit, and half of the tree repeats the list that it holds already. So the
//! commit is left out, and the tree is deflated with that list for a dictionary. A crowd's list is
//! beyond the reach of that, so there each leaf gives the number of its seat instead.

use std::collections::BTreeMap;

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use muster_base::{DeviceId, Digest, Incarnation};
use serde::{Deserialize, Serialize};

use crate::leaves;
use crate::shape::CROWD;
use crate::{Holder, KeyError, Keying};

/// No tree of a call's size is longer.
const MAX_TREE: usize = 512 * 1024;
/// Where a leaf has its holder.
const HOLDER: std::ops::Range<usize> = 35..103;

/// A keying's Welcome, and the tree that goes with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    commit: Digest,
    #[serde(with = "serde_bytes")]
    message: Vec<u8>,
    #[serde(with = "serde_bytes")]
    tree: Vec<u8>,
}

impl Keying {
    /// How a step names it. That can be checked from a [`Welcome`] too.
    pub fn digest(&self) -> Digest {
        digest(self.commit_digest(), &self.welcome)
    }

    /// For an entrant who will know the `seats`, which need not be exactly the leaves of `tree`.
    pub fn for_entrants(&self, tree: &[u8], seats: impl Iterator<Item = Holder>) -> Welcome {
        let (commit, message) = (self.commit_digest(), self.welcome.clone());
        Welcome { commit, message, tree: deflate(tree, seats) }
    }

    fn commit_digest(&self) -> Digest {
        Digest::of("muster commit", serde_bytes::Bytes::new(&self.commit))
    }
}

impl Welcome {
    /// That of its keying. It does not cover the tree, which MLS checks against the Welcome.
    pub fn digest(&self) -> Digest {
        digest(self.commit, &self.message)
    }

    /// The same for another entrant, who needs another part of the tree.
    pub fn with_tree(&self, tree: &[u8], seats: impl Iterator<Item = Holder>) -> Self {
        Self { commit: self.commit, message: self.message.clone(), tree: deflate(tree, seats) }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.message.len() + self.tree.len()
    }

    /// What [`crate::Keyring::join`] takes.
    pub fn unpack(
        &self,
        seats: impl Iterator<Item = Holder>,
    ) -> Result<(Keying, Vec<u8>), KeyError> {
        let (mut inflate, mut tree) = (Decompress::new(false), Vec::with_capacity(MAX_TREE));
        let seats = Vec::from_iter(seats.map(as_in_leaf));
        inflate.set_dictionary(&seats.concat()).expect("a raw stream takes one");
        match inflate.decompress_vec(&self.tree, &mut tree, FlushDecompress::Finish) {
            Ok(Status::StreamEnd) => {
                let tree = replace_holders(tree, (0..seats.len()).map(stand_in).zip(seats));
                Ok((Keying { commit: Vec::new(), welcome: self.message.clone() }, tree))
            }
            _ => Err(KeyError::Malformed),
        }
    }
}

fn deflate(tree: &[u8], seats: impl Iterator<Item = Holder>) -> Vec<u8> {
    let mut deflate = Compress::new(Compression::default(), false);
    let mut packed = Vec::with_capacity(tree.len() + tree.len() / 8 + 64);
    let seats = Vec::from_iter(seats.map(as_in_leaf));
    deflate.set_dictionary(&seats.concat()).expect("a raw stream takes one");
    let stand_ins = (0..seats.len()).map(stand_in);
    let tree = replace_holders(tree.to_vec(), seats.into_iter().zip(stand_ins));
    deflate.compress_vec(&tree, &mut packed, FlushCompress::Finish).expect("any bytes deflate");
    packed
}

fn digest(commit: Digest, welcome: &[u8]) -> Digest {
    Digest::of("muster keying", &(commit, serde_bytes::Bytes::new(welcome)))
}

/// A seat as a leaf encodes it: the signature key, and a basic credential.
fn as_in_leaf((device, life): Holder) -> Vec<u8> {
    [&[32], &device.0[..], &[0, 1, 32], &life.0].concat()
}

/// The holder that stands for `seat`. It is mostly zeros, which deflate to nothing.
fn stand_in(seat: usize) -> Vec<u8> {
    let mut device = DeviceId([0; 32]);
    device.0[..2].copy_from_slice(&(seat as u16).to_le_bytes());
    as_in_leaf((device, Incarnation([0; 32])))
}

/// In a crowd's tree, puts the second holder of each pair in the place of the first.
fn replace_holders(
    tree: Vec<u8>,
    pairs: impl ExactSizeIterator<Item = (Vec<u8>, Vec<u8>)>,
) -> Vec<u8> {
    let Some(nodes) = (pairs.len() > CROWD).then(|| leaves::nodes(&tree)).flatten() else {
        return tree;
    };
    let pairs = BTreeMap::from_iter(pairs);
    let mut nodes = Vec::from_iter(nodes.into_iter().map(<[u8]>::to_vec));
    for holder in nodes.iter_mut().step_by(2).filter_map(|leaf| leaf.get_mut(HOLDER)) {
        pairs.get(&*holder).inspect(|other| holder.copy_from_slice(other));
    }
    leaves::tree(&nodes)
}
