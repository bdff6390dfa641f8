//! The leaves that a returner has kept of an earlier tree, so that it is sent only the others.
//!
//! It names each by how its key begins. A leaf never changes without a new key, and MLS checks the
//! whole tree against the Welcome, so a wrong match can only cost a second download.

use mls_rs::group::Node;
use mls_rs::mls_rs_codec::byte_vec;
use serde::{Deserialize, Serialize};

use crate::KeyError;
use crate::shape::{MAX_LEAVES, read, vector};

/// Stands for a leaf that is left out. No node begins so: 0 is a blank, and 1 any other.
const KEPT: u8 = 2;
/// What a leaf's key follows: that there is a node, its kind, and the key's length.
const BEFORE_KEY: usize = 3;
/// So many leaves can be named in a knock.
const MAX_NAMED: usize = 96;

/// The encoded leaves of a tree, in their places. All of it is public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves(Vec<serde_bytes::ByteBuf>);

/// Two bytes for each place of some [`Leaves`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafPrints(Vec<[u8; 2]>);

impl Leaves {
    /// Those of an [exported](crate::Epoch::tree) tree.
    pub fn of(tree: &[u8]) -> Self {
        let leaves = nodes(tree).unwrap_or_default().into_iter().step_by(2).take(MAX_NAMED);
        Self(leaves.map(|leaf| leaf.to_vec().into()).collect())
    }

    /// What tells another member which they are.
    pub fn prints(&self) -> LeafPrints {
        LeafPrints(self.0.iter().map(|leaf| print(leaf).unwrap_or_default()).collect())
    }

    /// Puts them back into a tree that was [thinned](LeafPrints::thin).
    pub fn fill(&self, thinned: &[u8]) -> Result<Vec<u8>, KeyError> {
        let nodes = nodes(thinned).ok_or(KeyError::Malformed)?.into_iter().enumerate();
        let whole = nodes.map(|(at, node)| match node {
            [KEPT] => self.0.get(at / 2).map(|leaf| leaf.as_slice()),
            node => Some(node),
        });
        Ok(tree(&whole.collect::<Option<Vec<_>>>().ok_or(KeyError::Malformed)?))
    }
}

impl LeafPrints {
    /// Those that `other` names too.
    pub fn shared_with(&self, other: &Self) -> Self {
        let places = self.0.iter().zip(&other.0);
        Self(places.map(|(ours, theirs)| if ours == theirs { *ours } else { [0; 2] }).collect())
    }

    /// An exported tree without the leaves that these name.
    pub fn thin(&self, whole: &[u8]) -> Vec<u8> {
        let mut nodes = nodes(whole).unwrap_or_default();
        for (leaf, kept) in nodes.iter_mut().step_by(2).zip(&self.0) {
            if print(leaf) == Some(*kept) {
                *leaf = &[KEPT];
            }
        }
        tree(&nodes)
    }
}

/// `None` for a blank, and for a key that could be taken for one.
fn print(leaf: &[u8]) -> Option<[u8; 2]> {
    leaf.get(BEFORE_KEY..)?.first_chunk().copied().filter(|print| *print != [0; 2])
}

/// The encoding of each node. `None` if there are more than a call can have.
fn nodes(mut tree: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut rest, mut nodes) = (vector(&mut tree)?, Vec::new());
    while let Some(first) = rest.first().filter(|_| nodes.len() < 2 * MAX_LEAVES) {
        let from = rest;
        match *first {
            KEPT => rest = &rest[1..],
            _ => _ = read::<Option<Node>>(&mut rest)?,
        }
        nodes.push(&from[..from.len() - rest.len()]);
    }
    rest.is_empty().then_some(nodes)
}

fn tree(nodes: &[&[u8]]) -> Vec<u8> {
    let mut tree = Vec::new();
    byte_vec::mls_encode(&nodes.concat(), &mut tree).expect("a tree is far below a gigabyte");
    tree
}
