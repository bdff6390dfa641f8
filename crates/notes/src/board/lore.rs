//! What the members of a call hand on to whoever comes, so that it outlives all who saw it happen:
//! which alerts and roll calls have been ended, and who is on a roll call that does not name them.

mod facts;

use std::collections::{BTreeMap, BTreeSet};

use muster_base::{BranchId, CallId, DeviceId, Digest, Identity, Name, Signature, Time};
use muster_consensus::ViewNumber;
use serde::{Deserialize, Serialize};

use self::facts::Facts;
use super::{Board, Cancel};
use crate::note::{Note, NoteId};

/// The most cancels that are kept, of all calls, and the most other facts.
const MAX_FACTS: usize = 1_000;
const PURPOSE: &str = "muster cancel";

/// It means nothing to somebody who does not know what it is about.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Fact {
    /// The note that is over, or a [`line_id`].
    pub about: NoteId,
    /// By that note's author. It is checked once the note is at hand.
    proof: Proof,
    line: Option<Line>,
    /// Later facts rank higher, and the lowest is forgotten first.
    pub rank: i64,
}

/// Its first two are saved as releases up to 0.7 saved an optional signature.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Proof {
    None,
    /// Of the bare id.
    Bare(Signature),
    /// The rest of a [`Cancel`].
    Cancel(Signature, NoteId, i64),
}

/// A person on a roll call.
#[derive(Clone, Serialize, Deserialize)]
struct Line {
    device: DeviceId,
    name: Name,
    /// Always 0. Homes of formats 7 and 8 also have facts about seats, and there it is the view that gave one.
    since: ViewNumber,
}

#[derive(Default)]
pub(super) struct Lore(BTreeMap<CallId, Facts>);

impl Fact {
    /// Tells it from every other.
    pub fn print(&self) -> NoteId {
        match self.proof {
            Proof::None => self.about,
            Proof::Bare(it) | Proof::Cancel(it, ..) => {
                NoteId(*it.0.first_chunk().expect("it is longer"))
            }
        }
    }

    pub fn cancel(&self) -> Option<Cancel> {
        let Proof::Cancel(signature, last, stamp) = self.proof else { return None };
        Some(Cancel { alert: self.about, last, stamp, signature })
    }

    fn is_signed(&self) -> bool {
        !matches!(self.proof, Proof::None)
    }

    /// It has no rank until it is kept.
    fn bare(about: NoteId) -> Self {
        Self { about, proof: Proof::None, line: None, rank: 0 }
    }

    fn is_by(&self, author: &DeviceId) -> bool {
        match self.proof {
            Proof::Bare(signature) => author.signed(PURPOSE, &self.about, &signature),
            _ => self.cancel().is_some_and(|it| it.is_by(author)),
        }
    }
}

impl Lore {
    /// Whether it is new. The call that has most of its kind loses its oldest.
    pub fn insert(&mut self, call_id: CallId, fact: Fact) -> bool {
        let is_signed = fact.is_signed();
        let is_new = self.0.entry(call_id).or_default().insert(fact);
        if self.0.values().map(|it| it.count(is_signed)).sum::<usize>() > MAX_FACTS
            && let Some(most) = self.0.values_mut().max_by_key(|it| it.count(is_signed))
        {
            most.remove_oldest(is_signed);
            self.0.retain(|_, facts| !facts.is_empty());
        }
        is_new
    }

    pub fn all(&self) -> impl Iterator<Item = (CallId, &Fact)> {
        self.0.iter().flat_map(|(call_id, facts)| facts.all().map(|it| (*call_id, it)))
    }

    fn about(&self, id: NoteId) -> impl Iterator<Item = (CallId, &Fact)> {
        self.0.iter().flat_map(move |(call_id, facts)| facts.about(id).map(|it| (*call_id, it)))
    }
}

impl Board {
    pub(crate) fn facts(&self, call_id: CallId) -> impl Iterator<Item = &Fact> + Clone {
        self.lore.0.get(&call_id).into_iter().flat_map(Facts::all)
    }

    /// Those whose prints are not among the `known`, from the highest rank down.
    pub(crate) fn latest_facts<'a>(
        &'a self,
        call_id: CallId,
        known: &BTreeSet<NoteId>,
    ) -> impl Iterator<Item = &'a Fact> {
        self.lore.0.get(&call_id).into_iter().flat_map(|all| all.latest(|it| known.contains(it)))
    }

    /// Two who have the same facts of a call have the same sum.
    pub(crate) fn sum_of_facts(&self, call_id: CallId) -> u64 {
        self.lore.0.get(&call_id).map_or(0, Facts::sum)
    }

    /// How many facts have been learnt in this run.
    pub(crate) fn lore_revision(&self) -> u64 {
        self.lore_revision
    }

    /// Its author's word that a note which we hold has been ended.
    pub(crate) fn cancel_of(&self, id: NoteId) -> Option<Fact> {
        self.lore.about(id).next().map(|(_, fact)| fact.clone())
    }

    /// Takes what a member of this call has told us.
    pub(crate) fn learn(&mut self, now: Time, call_id: CallId, facts: &[Fact]) {
        let mut authors = BTreeSet::new();
        for fact in facts {
            let is_it = |(of, it): (CallId, &Fact)| of == call_id && it.print() == fact.print();
            match self.get(fact.about).map(|held| held.note.clone()) {
                _ if self.lore.about(fact.about).any(is_it) => {}
                None => self.keep(call_id, fact.clone()),
                Some(note) if fact.is_by(&note.author) => {
                    self.keep(call_id, fact.clone());
                    self.keep(note.call_id, fact.clone());
                    self.end(now, note.id());
                    self.save_by(now, note.id());
                    authors.insert(note.author);
                }
                Some(_) => {}
            }
        }
        authors.into_iter().for_each(|author| self.end_twins(now, author));
    }

    /// Whether a note that has just come is known to have been ended.
    pub(super) fn check_cancels(&mut self, note: &Note) -> bool {
        for facts in self.lore.0.values_mut() {
            if facts.remove_about(note.id(), |it| !it.is_by(&note.author)) {
                self.saving.start_afresh();
            }
        }
        self.cancel_of(note.id()).map(|fact| self.keep(note.call_id, fact)).is_some()
    }

    /// Signs that our note has been ended, unless we have: with the `last` one, at this date.
    pub(super) fn cancel(
        &mut self,
        identity: &Identity,
        call_id: CallId,
        id: NoteId,
        (last, stamp): (NoteId, i64),
    ) {
        if self.cancel_of(id).is_none() {
            let signature = Cancel::sign(identity, id, last, stamp).signature;
            let (proof, rank) = (Proof::Cancel(signature, last, stamp), self.next_rank(call_id));
            let fact = Fact { proof, rank: rank.max(stamp), ..Fact::bare(id) };
            for call_id in [vec![call_id], self.calls_to_tell(id)].concat() {
                self.keep(call_id, fact.clone());
            }
        }
    }

    /// Notes that somebody is on the roll of our `note`, unless that names them.
    pub(super) fn note_listed(&mut self, note: &Note, device: DeviceId, name: Name) {
        let about = line_id(note.id(), device);
        if !note.names(&device) && !self.knows(about) {
            let line = Some(Line { device, name, since: ViewNumber(0) });
            self.keep(note.call_id, Fact { line, ..Fact::bare(about) });
        }
    }

    /// Those who have been noted so.
    pub(super) fn listed(&self, note: &Note) -> Vec<(DeviceId, Name)> {
        let listed = self.facts(note.call_id).filter_map(|fact| {
            fact.line.clone().filter(|who| fact.about == line_id(note.id(), who.device))
        });
        listed.map(|who| (who.device, who.name)).collect()
    }

    /// Whom a home of format 7 or 8 knew to be missing from `branch_id`, though no view said so.
    pub fn missing_before_stays(&self, branch_id: BranchId) -> Vec<(DeviceId, Name)> {
        let id = |word, it: &Line| old_seat_id(word, branch_id, it.device, it.since);
        let is_open = |fact: &Fact, it: &Line| {
            fact.about == id(OldWord::Missing, it) && !self.knows(id(OldWord::Found, it))
        };
        let lines = self.facts(branch_id.call_id());
        let lines = lines.filter_map(|fact| fact.line.clone().filter(|it| is_open(fact, it)));
        lines.map(|it| (it.device, it.name)).collect()
    }

    /// Whether such a home knew the seat that view `since` gave `device` for a recorder's or a gateway's.
    pub fn was_machine_before_stays(
        &self,
        branch_id: BranchId,
        device: DeviceId,
        since: ViewNumber,
    ) -> bool {
        self.knows(old_seat_id(OldWord::Machine, branch_id, device, since))
    }

    fn knows(&self, about: NoteId) -> bool {
        self.lore.about(about).next().is_some()
    }

    fn next_rank(&self, call_id: CallId) -> i64 {
        self.latest_facts(call_id, &BTreeSet::new())
            .next()
            .map_or(0, |it| it.rank)
            .saturating_add(1)
    }

    pub(super) fn keep(&mut self, call_id: CallId, mut fact: Fact) {
        if fact.rank == 0 {
            fact.rank = self.next_rank(call_id);
        }
        if self.lore.insert(call_id, fact.clone()) {
            *self.revisions.entry(call_id).or_default() += 1;
            self.lore_revision += 1;
            self.saving.note_fact(call_id, fact);
        }
    }
}

fn line_id(roll_call: NoteId, device: DeviceId) -> NoteId {
    NoteId::of(Digest::of("muster roll's line", &(roll_call, device)))
}

/// What homes of formats 7 and 8 said of one seat. Only their conversion reads it.
#[derive(Serialize)]
enum OldWord {
    Machine,
    Missing,
    Found,
}

fn old_seat_id(word: OldWord, branch_id: BranchId, device: DeviceId, since: ViewNumber) -> NoteId {
    NoteId::of(Digest::of("muster seat's fact", &(word, branch_id, device, since)))
}
