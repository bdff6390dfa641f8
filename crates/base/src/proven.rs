//! Signatures that have been found good, so that a thread need not check them again.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use serde_bytes::Bytes;

use crate::Digest;

/// How many Ed25519 signatures the peers of one thread remember.
const SHARED: usize = 1 << 16;
/// How many signatures on [evidence](crate::DeviceId::attested) one peer remembers: a request for each
/// seat of the largest call.
pub const EVIDENCE_KEPT: usize = 512;

thread_local!(static EVIDENCE: RefCell<Proven> = const { RefCell::new(Proven::new(EVIDENCE_KEPT)) });
thread_local!(static SIGNATURES: RefCell<Option<Proven>> = const { RefCell::new(None) });

/// The latest claims that have proved true. A claim is the hash of all that its check reads.
pub struct Proven {
    most: usize,
    /// The same claims, but only if they may be too many to look through. It takes more room than they do.
    index: BTreeSet<Digest>,
    oldest_first: VecDeque<Digest>,
}

impl Proven {
    /// Remembers the `most` recent claims.
    pub const fn new(most: usize) -> Self {
        Self { most, index: BTreeSet::new(), oldest_first: VecDeque::new() }
    }

    /// Whether `claim` is true. Unless it is known to be, `check` decides.
    pub fn holds(&mut self, claim: Digest, check: impl FnOnce() -> bool) -> bool {
        let holds = self.knows(&claim) || check();
        if holds {
            self.insert(claim);
        }
        holds
    }

    /// Remembers a true `claim`, and gives whether it is new.
    pub fn insert(&mut self, claim: Digest) -> bool {
        let is_new = !self.knows(&claim);
        if is_new {
            let excess = (self.oldest_first.len() + 1).saturating_sub(self.most);
            self.oldest_first.drain(..excess).for_each(|old| _ = self.index.remove(&old));
            self.oldest_first.push_back(claim);
            self.index.extend(self.is_indexed().then_some(claim));
        }
        is_new
    }

    fn is_indexed(&self) -> bool {
        self.most > EVIDENCE_KEPT
    }

    fn knows(&self, claim: &Digest) -> bool {
        if self.is_indexed() {
            self.index.contains(claim)
        } else {
            self.oldest_first.contains(claim)
        }
    }
}

// Saves the simulator about a third of its time. Off, because a real peer has a thread to itself and
// would only pay for the hashing. Turn it on where one thread runs many peers. See
// journal/a-quicker-lab.md.
/// From now on this thread checks no Ed25519 signature that it has lately made or found good.
pub fn share_signature_checks() {
    SIGNATURES.with_borrow_mut(|shared| _ = shared.get_or_insert(Proven::new(SHARED)));
}

/// What `check` says of an Ed25519 signature, unless [this thread knows](share_signature_checks).
pub fn is_good_signature(
    key: &[u8],
    message: &[u8],
    signature: &[u8],
    check: impl FnOnce() -> bool,
) -> bool {
    SIGNATURES.with_borrow_mut(|shared| match shared {
        Some(proven) => proven.holds(signature_claim(key, message, signature), check),
        None => check(),
    })
}

/// Names all that the check of an Ed25519 signature reads.
pub fn signature_claim(key: &[u8], message: &[u8], signature: &[u8]) -> Digest {
    Digest::of("muster signature", &[key, message, signature].map(Bytes::new))
}

/// Whether `claim`, about a signature on evidence, is true. Unless this thread knows so, `check` decides.
pub(crate) fn is_good_evidence(claim: Digest, check: impl FnOnce() -> bool) -> bool {
    EVIDENCE.with_borrow_mut(|proven| proven.holds(claim, check))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;

    #[test]
    fn only_the_latest_true_claims_go_unchecked() {
        for most in [2, EVIDENCE_KEPT + 1] {
            let (mut proven, claim) = (Proven::new(most), |it: usize| Digest::of("test", &it));
            assert!(!proven.holds(claim(0), || false));
            assert!((1..=most + 1).all(|it| proven.holds(claim(it), || true)));
            let known = [0, 1, 2, most + 1].map(|it| proven.holds(claim(it), || false));
            assert_eq!(known, [false, false, true, true]);
        }
    }

    #[test]
    fn remembered_evidence_vouches_for_no_other_key_value_or_signature() {
        let [ana, ben] = [1, 2].map(|it| Identity::from_seed(&[it; 32]));
        let (one, two) = (ana.attest("test", &1), ana.sign("test", &2));
        // The second time, whatever was remembered of the first is in play.
        for _ in 0..2 {
            assert!(ana.device().attested("test", &1, &one));
            assert!(ana.device().attested("test", &2, &two));
            assert!(!ben.device().attested("test", &1, &one));
            assert!(!ana.device().attested("other", &1, &one));
            assert!(!ana.device().attested("test", &2, &one));
            assert!(!ana.device().attested("test", &1, &two));
        }
    }

    #[test]
    fn a_shared_check_vouches_for_no_other_key_value_or_signature() {
        share_signature_checks();
        let [ana, ben] = [1, 2].map(|it| Identity::from_seed(&[it; 32]));
        let (one, two) = (ana.sign("test", &1), ana.sign("test", &2));
        assert!(ana.device().signed("test", &1, &one));
        assert!(!ben.device().signed("test", &1, &one));
        assert!(!ana.device().signed("other", &1, &one));
        assert!(!ana.device().signed("test", &1, &two));
    }
}
