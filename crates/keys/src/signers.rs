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
    use mls_rs::mls_rs_codec::MlsEncode;
    use muster_base::{Identity, Incarnation, Random, signature_claim};

    use super::*;
    use crate::Keyring;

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

    /// The forger's commit, Welcome and tree all agree, so only the leaf's signature gives it away.
    #[test]
    fn a_known_leaf_with_another_key_in_it_is_refused_in_a_commit_and_in_a_tree() {
        let identity = |it| Identity::from_seed(&[it; 32]);
        let [mut forger, mut member, mut victim] = [1, 2, 3].map(|it| {
            Keyring::new(&identity(it), Incarnation([it; 32]), Random::from_seed([it; 32]))
        });
        let genuine = victim.key_package();
        let (first, keying) = forger.found(&[&member.key_package(), &genuine]).unwrap();
        let epoch = member.join(&keying, &first.tree()).unwrap();
        let victim = identity(3).device();
        let (_, honest) = first.commit(&[victim], &[&genuine]).unwrap();
        epoch.follow(&honest).unwrap();

        // The leaf lies between the first key and the empty extensions. A signature takes 66 bytes.
        let (mut forged, leaf) = (genuine.clone(), 41..genuine.len() - 67);
        forged[leaf.start + 1] ^= 1;
        for (label, part) in [("KeyPackageTBS", &forged[4..]), ("LeafNodeTBS", &forged[leaf])] {
            let (content, signature) = part.split_at(part.len() - 66);
            let signed = (format!("MLS 1.0 {label}").into_bytes(), content.to_vec());
            let claim =
                signature_claim(&victim.0, &signed.mls_encode_to_vec().unwrap(), &signature[2..]);
            forger.suite.signers().holds(victim, claim, || true);
        }
        let (_, keying) = first.commit(&[victim], &[&forged]).unwrap();
        let followed = epoch.follow(&keying);
        let (other, keying) = forger.found(&[&member.key_package(), &forged]).unwrap();
        for refused in [followed, member.join(&keying, &other.tree())] {
            assert_eq!(format!("{refused:?}"), "Err(Refused(InvalidSignature))");
        }
    }
}
