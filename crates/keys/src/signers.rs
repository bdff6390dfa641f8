//! The signatures that MLS has lately asked about and been told are good.
//!
//! It asks about a key package at the door and again in the commit, and about every leaf whenever we are
//! welcomed, though a returner has seen nearly all of them enter the tree. A leaf may be hours old by
//! then, so the memory is by signer: no amount of what others sign pushes it out.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Digest};

use crate::shape::MAX_LEAVES;

/// A key package has two signatures, and a commit with a path two more.
const EACH: usize = 4;

/// Each signer's latest [claims](muster_base::signature_claim) that have proved true, newest first.
#[derive(Default)]
pub(crate) struct Signers(BTreeMap<DeviceId, Vec<Digest>>);

impl Signers {
    /// Whether `claim`, about a signature by `signer`, is true. Unless it is known to be, `check` decides.
    pub fn holds(&mut self, signer: DeviceId, claim: Digest, check: impl FnOnce() -> bool) -> bool {
        let holds = self.0.get(&signer).is_some_and(|known| known.contains(&claim)) || check();
        if holds && (self.0.len() < MAX_LEAVES || self.0.contains_key(&signer)) {
            let known = self.0.entry(signer).or_default();
            known.retain(|it| *it != claim);
            known.truncate(EACH - 1);
            known.insert(0, claim);
        }
        holds
    }

    /// Forgets all but the `holders` of our tree, once the others are as many as they. Until then an
    /// applicant's key package is still known when its commit comes.
    pub fn keep(&mut self, holders: &[DeviceId]) {
        if self.0.len() >= (2 * holders.len() + 16).min(MAX_LEAVES) {
            self.0.retain(|signer, _| holders.contains(signer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signer(number: usize) -> DeviceId {
        DeviceId(Digest::of("signer", &number).0)
    }

    #[test]
    fn a_false_claim_is_not_kept_and_a_flood_of_true_ones_pushes_out_no_holder() {
        let (mut signers, leaf) = (Signers::default(), Digest([0; 32]));
        assert!(!signers.holds(signer(0), leaf, || false));
        assert!(!signers.holds(signer(0), leaf, || false));
        assert!(signers.holds(signer(0), leaf, || true));
        assert!((1..3 * MAX_LEAVES).all(|it| signers.holds(signer(it), leaf, || true)));
        assert_eq!(signers.0.len(), MAX_LEAVES);
        signers.keep(&[signer(0)]);
        assert_eq!([0, 1].map(|it| signers.holds(signer(it), leaf, || false)), [true, false]);
    }
}
