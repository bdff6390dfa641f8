//! The committed views of one call, pieced together from what all its peers saw.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::digest::{SHA256, digest};
use muster_node::{Ballot, BranchId, DeviceId, Digest, Incarnation, View};

use super::findings::Findings;
use super::script::Script;
use super::witness::{Cast, CastIndex, Noted};
use super::{Micros, NEVER};
use crate::record::entry::{Note, ViewId};
use crate::report::Promise;

/// The views of a call and of its successors, each of which numbers its own.
#[derive(Default)]
pub struct Commits {
    /// In order of commit.
    pub commits: Vec<Commit>,
    /// When each device was first barred.
    pub barred: BTreeMap<DeviceId, Micros>,
    /// For a member of the view with this hash, when each voter first saved a vote that bars it.
    pub doubts: BTreeMap<(Digest, CastIndex), BTreeMap<CastIndex, Micros>>,
    /// For the view with this hash, the saved votes for a next one, in order of time.
    pub intents: BTreeMap<Digest, Vec<ListVote>>,
    numbered: BTreeMap<(BranchId, u32), usize>,
}

/// A vote for a list. Until its fate is known, a recovery must account for that list too.
pub struct ListVote {
    pub at: Micros,
    pub voter: CastIndex,
    pub list: Vec<(CastIndex, Incarnation)>,
}

/// A view that some peer took as committed.
pub struct Commit {
    pub branch_id: BranchId,
    pub id: ViewId,
    pub view: View,
    /// When it was first proposed.
    pub proposed: Micros,
    /// When a peer first knew that it had won, and which.
    pub at: Micros,
    pub by: CastIndex,
    /// The saved votes for it, in order of time.
    pub votes: Vec<(Micros, CastIndex, Ballot)>,
    /// The seats of the call's peers.
    pub seats: BTreeMap<CastIndex, SeatFacts>,
}

#[derive(Clone, Copy)]
pub struct SeatFacts {
    pub since: u32,
    /// The life whose incarnation is seated.
    pub life: usize,
    /// Whether the peer ever saved a view with this seat, or got its key.
    pub claimed: bool,
}

impl Commits {
    /// Also checks that the peers agree, and that each view follows from the one before.
    pub fn new(script: &Script, cast: &Cast, findings: &mut Findings) -> Self {
        let mut notes: Vec<(CastIndex, &Noted)> = Vec::new();
        for (who, witness) in cast.iter().enumerate() {
            notes.extend(witness.notes.iter().map(|noted| (who, noted)));
        }
        notes.sort_by_key(|(_, noted)| noted.at);
        let mut chain = Self::default();
        let contents = contents(cast);
        chain.agree(script, cast, &contents, &notes, findings);
        chain.add_doubts(cast, &contents, &notes);

        chain.add_ballots(&notes);
        chain.add_seats(cast, &notes);
        for commit in &chain.commits {
            findings.checked.views += 1;
            findings.views += u64::from(commit.at >= script.started);
            let follows = |before: &Commit| before.id.hash == commit.view.previous;
            if commit.id.number != 1 && !chain.before(commit).is_some_and(follows) {
                let (peer, at) = (cast[commit.by].peer, script.clock(commit.at));
                let detail = format!(
                    "view {}, which peer {peer} took at {at}, follows from no committed view",
                    commit.id.number
                );
                findings.violate(Promise::OneView, detail);
            }
            for device in commit.view.barred.iter() {
                chain.barred.entry(*device).or_insert(commit.at);
            }
        }
        chain
    }

    pub fn get(&self, branch_id: BranchId, number: u32) -> Option<&Commit> {
        self.numbered.get(&(branch_id, number)).map(|&at| &self.commits[at])
    }

    /// Only a recovery gives a first view a step.
    pub fn follows_recovery(&self, branch_id: BranchId) -> bool {
        self.get(branch_id, 1).is_some_and(|first| first.view.step.0 != [0; 32])
    }

    /// The view whose members decided `commit`.
    pub fn before(&self, commit: &Commit) -> Option<&Commit> {
        self.get(commit.branch_id, commit.id.number.checked_sub(1)?)
    }

    /// The newest view of `branch_id` that was committed by `time`.
    pub fn last(&self, branch_id: BranchId, time: Micros) -> Option<&Commit> {
        let past = &self.commits[..self.commits.partition_point(|commit| commit.at <= time)];
        past.iter().rfind(|commit| commit.branch_id == branch_id)
    }

    /// Whether the peer has a seat at `time`, and no winning proposal is yet out to take it away.
    pub fn keeps_seat(&self, who: CastIndex, branch_id: BranchId, time: Micros) -> bool {
        let Some(last) = self.last(branch_id, time) else { return false };
        let next = self.get(branch_id, last.id.number + 1).filter(|next| next.proposed <= time);
        [last].into_iter().chain(next).all(|view| view.seats.contains_key(&who))
    }

    fn position(&self, branch_id: BranchId, id: ViewId) -> Option<usize> {
        self.numbered.get(&(branch_id, id.number)).copied().filter(|&at| self.commits[at].id == id)
    }

    fn agree(
        &mut self,
        script: &Script,
        cast: &Cast,
        contents: &BTreeMap<Digest, View>,
        notes: &[(CastIndex, &Noted)],
        findings: &mut Findings,
    ) {
        let mut seen = BTreeSet::new();
        for &(by, &Noted { at, branch_id, note, .. }) in notes {
            findings.checked.installs += u64::from(matches!(note, Note::Installed(..)));
            let Some(id) = note.committed().filter(|id| seen.insert((branch_id, *id))) else {
                continue;
            };
            let took = || {
                let (peer, at) = (cast[by].peer, script.clock(at));
                format!("peer {peer} took {:.8} as view {} at {at}", id.hash, id.number)
            };
            let view = contents.get(&id.hash).cloned();
            let named =
                |view: &View| view.number.0 == id.number && view.charter.branch_id == branch_id;
            if let Some(first) = self.get(branch_id, id.number) {
                let (peer, at) = (cast[first.by].peer, script.clock(first.at));
                let detail =
                    format!("{}, but peer {peer} took {:.8} at {at}", took(), first.id.hash);
                findings.violate(Promise::OneView, detail);
            } else if let Some(view) = view.filter(named) {
                self.numbered.insert((branch_id, id.number), self.commits.len());
                let (votes, seats) = Default::default();
                self.commits.push(Commit {
                    branch_id,
                    id,
                    view,
                    proposed: NEVER,
                    at,
                    by,
                    votes,
                    seats,
                });
            } else {
                let detail = format!("{}, but nobody made such a view", took());
                findings.violate(Promise::OneView, detail);
            }
        }
    }

    fn add_doubts(
        &mut self,
        cast: &Cast,
        contents: &BTreeMap<Digest, View>,
        notes: &[(CastIndex, &Noted)],
    ) {
        for (voter, noted) in notes {
            // A proposer that is killed may have written its vote, and not lived to note that.
            let (Note::Voted(id, _) | Note::Proposed(id)) = noted.note else { continue };
            let Some(view) = contents.get(&id.hash) else { continue };
            let before = contents.get(&view.previous).filter(|_| noted.note != Note::Proposed(id));
            let seats = view.seats.iter();
            let list =
                seats.filter_map(|it| Some((cast.who(&it.device)?, it.incarnation))).collect();
            let intent = ListVote { at: noted.at, voter: *voter, list };
            self.intents.entry(view.previous).or_default().push(intent);
            let seated =
                |device: &&DeviceId| before.is_some_and(|before| before.seat(device).is_some());
            for who in view.barred.iter().filter(seated).filter_map(|device| cast.who(device)) {
                self.doubts
                    .entry((view.previous, who))
                    .or_default()
                    .entry(*voter)
                    .or_insert(noted.at);
            }
        }
    }

    fn add_ballots(&mut self, notes: &[(CastIndex, &Noted)]) {
        for &(who, &Noted { at, branch_id, note, .. }) in notes {
            let (Note::Proposed(id) | Note::Voted(id, _) | Note::Chosen(id)) = note else {
                continue;
            };
            let Some(position) = self.position(branch_id, id) else { continue };
            let commit = &mut self.commits[position];
            commit.proposed = commit.proposed.min(at);
            if let Note::Voted(_, ballot) = note {
                commit.votes.push((at, who, ballot));
            }
        }
        self.commits.iter_mut().for_each(|commit| commit.proposed = commit.proposed.min(commit.at));
    }

    /// An incarnation shows what life it is by saying so, by saving a view or by getting a key. One
    /// that never got so far is the life that ran when it was proposed, unless that one is another.
    fn add_seats(&mut self, cast: &Cast, notes: &[(CastIndex, &Noted)]) {
        let mut lives: BTreeMap<Incarnation, usize> = BTreeMap::new();
        let (mut claims, mut claimed) = (BTreeSet::new(), BTreeSet::new());
        for &(who, &Noted { life, branch_id, note, .. }) in notes {
            if let Note::Incarnation(incarnation) = note {
                lives.insert(incarnation, life);
                claims.insert((who, life, branch_id));
            }
            if let Note::Saved(id) | Note::Secret(id, _) = note
                && let Some(at) = self.position(branch_id, id)
                && let Some(seat) = self.commits[at].view.seat(&cast[who].device)
            {
                lives.entry(seat.incarnation).or_insert(life);
                claims.insert((who, life, branch_id));
                claimed.insert((seat.incarnation, seat.since));
            }
        }

        for commit in &mut self.commits {
            for seat in &commit.view.seats {
                let Some(who) = cast.who(&seat.device) else { continue };
                let life = *lives.entry(seat.incarnation).or_insert_with(|| {
                    let life = cast[who].part.life_at(commit.proposed);
                    life.saturating_sub(claims.contains(&(who, life, commit.branch_id)).into())
                });
                let claimed = claimed.contains(&(seat.incarnation, seat.since));
                commit.seats.insert(who, SeatFacts { since: seat.since.0, life, claimed });
            }
        }
    }
}

/// Every view that was proposed or installed, by the hash that the checker finds for it.
fn contents(cast: &Cast) -> BTreeMap<Digest, View> {
    let different: BTreeSet<_> = cast.views.iter().copied().collect();
    let decode = |encoded: &[u8]| {
        let hash = digest(&SHA256, &[b"muster view\0", encoded].concat());
        Some((Digest(hash.as_ref().try_into().ok()?), postcard::from_bytes(encoded).ok()?))
    };
    different.into_iter().filter_map(decode).collect()
}

impl Note {
    /// The view that the note takes as committed.
    pub(super) fn committed(&self) -> Option<ViewId> {
        match *self {
            Note::Chosen(id) | Note::Installed(id, _) | Note::Restored(id) | Note::Saved(id) => {
                Some(id)
            }
            _ => None,
        }
    }
}
