//! The leaves that a returner has kept of an earlier tree, so that it is sent only the others.
//!
//! It names each by how its key begins. A leaf never changes without a new key, and MLS checks the
//! whole tree against the Welcome, so a wrong match can only cost a second download.
//!
//! A crowd's would not fit a knock. So it names their view instead, which stands for each leaf that was
//! seated by then and is still the one from its key package.

use std::borrow::Borrow;

use mls_rs::group::{LeafNodeSource, Node};
use mls_rs::mls_rs_codec::byte_vec;
use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

use crate::KeyError;
use crate::shape::{CROWD, MAX_LEAVES, read, vector};

/// Stands for a leaf that is left out. No node begins so: 0 is a blank, and 1 any other.
const KEPT: u8 = 2;
/// What a leaf's key follows: that there is a node, its kind, and the key's length.
const BEFORE_KEY: usize = 3;
/// So many leaves can be named in a knock.
const MAX_NAMED: usize = 96;

/// The encoded leaves of a tree, in their places. All of it is public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves {
    leaves: Vec<serde_bytes::ByteBuf>,
    view: u32,
}

/// Two bytes for each place of some [`Leaves`]. Or the number of their view, and then a blank, in which
/// no tree ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafPrints(Vec<[u8; 2]>);

impl Leaves {
    /// Those of an [exported](crate::Epoch::tree) tree, which is that of `view`.
    pub fn of(tree: &[u8], view: u32) -> Self {
        let leaves = nodes(tree).unwrap_or_default().into_iter().step_by(2);
        let most = if leaves.len() > CROWD { MAX_LEAVES } else { MAX_NAMED };
        Self { leaves: leaves.take(most).map(|leaf| leaf.to_vec().into()).collect(), view }
    }

    /// What tells another member which they are.
    pub fn prints(&self) -> LeafPrints {
        if self.leaves.len() > MAX_NAMED {
            let [a, b, c, d] = self.view.to_be_bytes();
            return LeafPrints(vec![[a, b], [c, d], [0; 2]]);
        }
        LeafPrints(self.leaves.iter().map(|leaf| print(leaf).unwrap_or_default()).collect())
    }

    /// Puts them back into a tree that was [thinned](LeafPrints::thin).
    pub fn fill(&self, thinned: &[u8]) -> Result<Vec<u8>, KeyError> {
        let nodes = nodes(thinned).ok_or(KeyError::Malformed)?.into_iter().enumerate();
        let whole = nodes.map(|(at, node)| match node {
            [KEPT] => self.leaves.get(at / 2).map(|leaf| leaf.as_slice()),
            node => Some(node),
        });
        Ok(tree(&whole.collect::<Option<Vec<_>>>().ok_or(KeyError::Malformed)?))
    }
}

impl LeafPrints {
    /// Those that `other` names too.
    pub fn shared_with(&self, other: &Self) -> Self {
        if self.view().or(other.view()).is_some() {
            let older = std::cmp::min_by_key(self, other, |it| it.view());
            return older.view().map_or_else(Self::default, |_| older.clone());
        }
        let places = self.0.iter().zip(&other.0);
        Self(places.map(|(ours, theirs)| if ours == theirs { *ours } else { [0; 2] }).collect())
    }

    /// An exported tree without the leaves that these name. `since` gives the view that seated a device.
    pub fn thin(&self, whole: &[u8], since: impl Fn(&DeviceId) -> Option<u32>) -> Vec<u8> {
        let mut nodes = nodes(whole).unwrap_or_default();
        let view = self.view().filter(|_| nodes.len() > 2 * CROWD);
        for (place, leaf) in nodes.iter_mut().step_by(2).enumerate() {
            let is_kept = match view {
                Some(view) => {
                    unrenewed(leaf).and_then(|it| since(&it)).is_some_and(|it| it <= view)
                }
                None => self.0.get(place).is_some_and(|kept| print(leaf) == Some(*kept)),
            };
            if is_kept {
                *leaf = &[KEPT];
            }
        }
        tree(&nodes)
    }

    fn view(&self) -> Option<u32> {
        let [[a, b], [c, d], [0, 0]] = self.0[..] else { return None };
        Some(u32::from_be_bytes([a, b, c, d]))
    }
}

/// The device of a leaf that is still the one from its key package.
fn unrenewed(mut leaf: &[u8]) -> Option<DeviceId> {
    let Some(Node::Leaf(leaf)) = read(&mut leaf)? else { return None };
    let key = leaf.signing_identity.signature_key.as_bytes().try_into().ok()?;
    matches!(leaf.leaf_node_source, LeafNodeSource::KeyPackage(_)).then_some(DeviceId(key))
}

/// `None` for a blank, and for a key that could be taken for one.
fn print(leaf: &[u8]) -> Option<[u8; 2]> {
    leaf.get(BEFORE_KEY..)?.first_chunk().copied().filter(|print| *print != [0; 2])
}

/// The encoding of each node. `None` if there are more than a call can have.
pub(crate) fn nodes(mut tree: &[u8]) -> Option<Vec<&[u8]>> {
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

pub(crate) fn tree(nodes: &[impl Borrow<[u8]>]) -> Vec<u8> {
    let mut tree = Vec::new();
    byte_vec::mls_encode(&nodes.concat(), &mut tree).expect("a tree is far below a gigabyte");
    tree
}
