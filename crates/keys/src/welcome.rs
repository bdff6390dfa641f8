//! What an entrant downloads to get its first key.
//!
//! It has no use for the commit, and half of the tree repeats the list that it holds already. So the
//! commit is left out, and the tree is deflated with that list for a dictionary.

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use muster_base::Digest;
use serde::{Deserialize, Serialize};

use crate::{Holder, KeyError, Keying};

/// No tree of a call's size is longer.
const MAX_TREE: usize = 128 * 1024;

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
        inflate.set_dictionary(&dictionary(seats)).expect("a raw stream takes one");
        match inflate.decompress_vec(&self.tree, &mut tree, FlushDecompress::Finish) {
            Ok(Status::StreamEnd) => {
                Ok((Keying { commit: Vec::new(), welcome: self.message.clone() }, tree))
            }
            _ => Err(KeyError::Malformed),
        }
    }
}

fn deflate(tree: &[u8], seats: impl Iterator<Item = Holder>) -> Vec<u8> {
    let mut deflate = Compress::new(Compression::default(), false);
    let mut packed = Vec::with_capacity(tree.len() + tree.len() / 8 + 64);
    deflate.set_dictionary(&dictionary(seats)).expect("a raw stream takes one");
    deflate.compress_vec(tree, &mut packed, FlushCompress::Finish).expect("any bytes deflate");
    packed
}

fn digest(commit: Digest, welcome: &[u8]) -> Digest {
    Digest::of("muster keying", &(commit, serde_bytes::Bytes::new(welcome)))
}

/// Each seat as a leaf encodes it: the signature key, and a basic credential.
fn dictionary(seats: impl Iterator<Item = Holder>) -> Vec<u8> {
    let leaf = |(device, life): Holder| [&[32], &device.0[..], &[0, 1, 32], &life.0].concat();
    seats.flat_map(leaf).collect()
}
