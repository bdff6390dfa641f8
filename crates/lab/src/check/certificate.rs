//! The quorum rule and the check of certificates, written afresh from their specification.

pub mod format;

use std::collections::{BTreeMap, BTreeSet};

use muster_node::Digest;

use self::format::Certificate;
use super::Case;
use super::chain::Commit;
use super::findings::Findings;
use crate::record::entry::{Note, fingerprint};
use crate::report::Promise;

/// How far a member's memory can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has not restarted since it was seated.
    Sure,
    Restarted,
    /// It has lost its record since, or cannot show that its home held the seat.
    Blank,
}

/// Votes counted so far.
#[derive(Default)]
pub struct VoteCount {
    voters: usize,
    blank: usize,
    /// Those who count toward a majority.
    sure: usize,
}

impl VoteCount {
    pub fn add(&mut self, standing: Standing, expelled: bool) {
        self.voters += 1;
        self.blank += usize::from(standing == Standing::Blank);
        self.sure += usize::from(standing == Standing::Sure && !expelled);
    }

    /// A majority who are sure.
    pub fn is_quorum(&self, members: usize) -> bool {
        2 * self.sure > members
    }

    /// Everybody, unless half are blank. They decide no view, but can go on under a new id.
    pub fn can_close(&self, members: usize) -> bool {
        self.voters == members && 2 * self.blank < members
    }

    /// Everybody, unless most are blank. One of them would know if their list had decided anything.
    pub fn rules_out(&self, members: usize) -> bool {
        self.voters == members && 2 * self.blank <= members
    }
}

/// Verifies every different certificate of every view.
pub fn check(case: &Case, findings: &mut Findings) {
    let mut kept: BTreeMap<Digest, BTreeMap<u64, &[u8]>> = BTreeMap::new();
    for (hash, encoded) in &case.cast.certificates {
        kept.entry(*hash).or_default().insert(fingerprint(encoded), encoded);
    }
    let mut installed: BTreeMap<Digest, BTreeSet<u64>> = BTreeMap::new();
    for noted in case.cast.iter().flat_map(|witness| &witness.notes) {
        if let Note::Installed(id, certificate) = noted.note {
            installed.entry(id.hash).or_default().extend(certificate);
        }
    }
    for commit in &case.chain.commits {
        let Some(before) = case.chain.before(commit) else { continue };
        let view = || {
            let (peer, at) = (case.cast[commit.by].peer, case.script.clock(commit.at));
            format!("view {}, which peer {peer} took at {at},", commit.id.number)
        };
        let kept = kept.remove(&commit.id.hash).unwrap_or_default();
        for encoded in kept.values() {
            findings.checked.certificates += 1;
            if let Err(flaw) = verify(before, commit, encoded) {
                findings.violate(Promise::OneView, format!("{} has a certificate {flaw}", view()));
            }
        }
        // A peer may die between counting the votes and installing the view.
        let Some(used) = installed.get(&commit.id.hash) else { continue };
        if used.is_empty() {
            findings.violate(Promise::OneView, format!("{} has no certificate", view()));
        } else if kept.is_empty() {
            findings.fail(format!("{} cannot be checked: no record has its certificate", view()));
        }
    }
}

fn verify(before: &Commit, commit: &Commit, encoded: &[u8]) -> Result<(), String> {
    let certificate: Certificate =
        postcard::from_bytes(encoded).map_err(|_| "that cannot be read")?;
    let mut count = VoteCount::default();
    for seat in certificate.signers(&before.view, commit.id.hash)? {
        count.add(Standing::Sure, commit.view.barred.contains(&before.view.seats[seat].device));
    }
    let members = before.view.seats.len();
    let VoteCount { voters, sure, .. } = count;
    match count.is_quorum(members) {
        true => Ok(()),
        false => Err(format!("of {voters} votes ({sure} sure), no quorum of {members}")),
    }
}
