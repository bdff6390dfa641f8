//! Which calls one life of a device holds, and to which it has consent to go, note by note.

use std::collections::BTreeSet;

use muster_node::BranchId;

use super::quorum::{may_scout, was_voted};
use crate::check::witness::{CastIndex, Noted};
use crate::check::{Case, Micros, SECOND};
use crate::record::entry::{Act, Note};

/// Once its own call has had a quorum for this long, a Regroup or an Open leads to no further call.
const RECOVERED: Micros = 10 * SECOND;

/// One life, as far as it has been [played](Self::advance).
pub struct Consents<'a> {
    case: &'a Case<'a>,
    who: CastIndex,
    notes: &'a [Noted],
    played: usize,
    holdings: Holdings,
    /// The call that the person was last shown.
    shown: Option<BranchId>,
    has_voice: bool,
    standing: Vec<Consent>,
    /// Each may have left a request behind, and so covers one more seat, which nobody may use.
    spent: Vec<Consent>,
}

#[derive(Clone, Copy)]
struct Consent {
    to: BranchId,
    /// The call in which it was given. To enter any other spends it.
    given_in: BranchId,
    ground: Noted,
}

impl<'a> Consents<'a> {
    /// The life that wrote `notes`, at its start.
    pub fn new(case: &'a Case<'a>, who: CastIndex, notes: &'a [Noted]) -> Self {
        let (played, holdings, shown, has_voice, standing, spent) = Default::default();
        Self { case, who, notes, played, holdings, shown, has_voice, standing, spent }
    }

    /// The next note to play.
    pub fn next(&self) -> Option<Noted> {
        self.notes.get(self.played).copied()
    }

    /// The call that it holds, or the last that it entered of those.
    pub fn own(&self) -> Option<BranchId> {
        self.holdings.held.last().map(|own| own.branch_id)
    }

    /// Where the `next` note takes the person. Nobody goes with the recovery of a call that they have
    /// hung up, though their device signs it.
    pub fn destination(&self, next: &Noted) -> Option<BranchId> {
        let is_held = || self.holdings.held.iter().any(|it| it.branch_id == next.branch_id);
        match next.note {
            Note::Moved(to) if !is_held() && closes(self.case, next.branch_id, to) => None,
            _ => next.home(),
        }
    }

    /// Whether it may be in `branch_id`.
    pub fn cover(&self, branch_id: BranchId, at: Micros) -> bool {
        self.standing.iter().rev().any(|it| self.leads(it, branch_id, at))
    }

    /// Whether it may have a seat in `branch_id`, if only a silent one.
    pub fn cover_seat(&self, branch_id: BranchId, at: Micros) -> bool {
        self.standing.iter().rev().any(|it| self.seats(it, branch_id, at))
    }

    /// Whether its person has asked for a new call, if there is none to follow.
    pub fn may_open(&self, at: Micros) -> bool {
        self.standing.iter().any(|it| self.is_open_ended(it, at))
    }

    /// Uses up a request for a seat in `branch_id` that it had made with consent, if there is one.
    pub fn take_request(&mut self, branch_id: BranchId, at: Micros) -> bool {
        let spent = std::mem::take(&mut self.spent);
        self.spent = spent.iter().copied().filter(|it| !self.seats(it, branch_id, at)).collect();
        self.spent.len() < spent.len()
    }

    pub fn advance(&mut self) {
        let (noted, before) = (self.notes[self.played], self.own());
        let Noted { branch_id, note, at, .. } = noted;
        self.played += 1;
        if before.is_some_and(|own| own != branch_id) && is_found_hung_up(self.notes, &noted)
            || is_leftover(self.case, self.who, &noted)
        {
            return;
        }
        self.holdings.advance(self.notes, self.played - 1);
        let (own, shown) = (self.own(), self.shown.or(before));
        let is_theirs = [before, shown].contains(&Some(branch_id));
        if own == Some(branch_id) && matches!(note, Note::Live(_) | Note::Ended) {
            self.has_voice = note == Note::Live(true);
        }
        match note {
            Note::Live(_) => self.shown = Some(branch_id),
            Note::Moved(to) if own.is_none() || self.cover(to, at) => self.shown = Some(to),
            _ => {}
        }
        match note {
            // A signer may go back to a call that it has closed at a past view.
            Note::Live(true) if own != before => {
                let case = self.case;
                let has_first_seat =
                    case.chain.get(branch_id, 1).is_some_and(|it| it.seats.contains_key(&self.who));
                let is_closed = |it: &Consent| {
                    let has_asked =
                        matches!(it.ground.note, Note::Acted(Act::Ticket(_)) | Note::Moved(_));
                    (is_entry(it.ground.note) || has_asked && has_first_seat && it.to != branch_id)
                        && closes(case, it.to, branch_id)
                };
                self.spend(|it| it.given_in != branch_id && !is_closed(it));
            }
            // A hang-up ends what the person has asked for. What the quorum has chosen stands.
            Note::Leaving if is_theirs => self.spend(|it| {
                let is_vote = matches!(it.ground.note, Note::Scouts(_));
                (it.given_in == branch_id || is_entry(it.ground.note)) && !is_vote
            }),
            // The keys that a seat would need have gone.
            Note::Forgot => self.spent.retain(|it| it.to != branch_id),
            _ => {}
        }
        let consent = match note {
            Note::Restored(_) if before != Some(branch_id) => Some((branch_id, branch_id)),
            Note::Live(true) if own != before => Some((branch_id, branch_id)),
            Note::Live(false) | Note::Incarnation(_) if own.is_none() => {
                Some((branch_id, branch_id))
            }
            Note::Moved(to) if self.shown == Some(to) => Some((to, to)),
            Note::Acted(Act::Ticket(to) | Act::Regroup(to)) => Some((to, branch_id)),
            Note::Acted(Act::Open) => Some((branch_id, branch_id)),
            Note::Offered(to) if self.may_open(at) => Some((to, branch_id)),
            Note::Scouts(to) if is_theirs => Some((to, branch_id)),
            // One who cannot talk in their own call follows an offer by an ordinary press.
            Note::Pressed if own.is_none() || !self.has_voice => {
                shown.filter(|it| *it != branch_id).map(|shown| (branch_id, shown))
            }
            _ => None,
        };
        self.standing.extend(consent.map(|(to, given_in)| Consent { to, given_in, ground: noted }));
    }

    fn spend(&mut self, is_spent: impl Fn(&Consent) -> bool) {
        self.spent.extend(self.standing.extract_if(.., |it| is_spent(it)));
    }

    fn seats(&self, consent: &Consent, branch_id: BranchId, at: Micros) -> bool {
        let Consent { to, given_in, ground } = consent;
        // The vote that it set out on may since have been withdrawn.
        let is_scouting = || {
            may_scout(self.case, self.who, ground)
                || was_voted(self.case, self.notes, *given_in, *to, ground.at)
        };
        self.leads(consent, branch_id, at)
            || matches!(ground.note, Note::Scouts(_))
                && closes(self.case, *to, branch_id)
                && is_scouting()
    }

    /// Whether `consent` is to `branch_id`: by name, through recoveries, or as the call that its person opens.
    fn leads(&self, consent: &Consent, branch_id: BranchId, at: Micros) -> bool {
        let Self { case, who, .. } = *self;
        let is_named = closes(case, consent.to, branch_id);
        let is_founded = || {
            case.chain.get(branch_id, 1).is_some_and(|first| first.by == who)
                && !case.chain.follows_recovery(branch_id)
        };
        match consent.ground.note {
            Note::Scouts(_) => {
                is_named && was_voted(case, self.notes, consent.given_in, branch_id, at)
            }
            Note::Acted(Act::Regroup(_)) => {
                is_named || is_founded() && self.is_open_ended(consent, at)
            }
            // It asks for the channel, in whichever call.
            Note::Acted(Act::Open) => self.is_open_ended(consent, at),
            _ => is_named,
        }
    }

    fn is_open_ended(&self, Consent { ground, given_in, .. }: &Consent, at: Micros) -> bool {
        let Self { case, who, .. } = *self;
        matches!(ground.note, Note::Acted(Act::Regroup(_) | Act::Open))
            && case.world.time(ground.at..at, |it| it.peers[who].home == Some(*given_in))
                < RECOVERED
    }
}

/// Whether `to` is `from`, or follows from it by recoveries alone.
fn closes(case: &Case, from: BranchId, to: BranchId) -> bool {
    let closed = |branch_id: &BranchId| {
        let first =
            case.chain.get(*branch_id, 1).filter(|_| case.chain.follows_recovery(*branch_id))?;
        Some(first.view.charter.ancestors.first()?.0)
    };
    std::iter::successors(Some(to), closed).any(|it| it == from)
}

/// A move frees a life of no call, or it could go anywhere by dropping its record first.
#[derive(Default)]
struct Holdings {
    held: Vec<Noted>,
    moved: BTreeSet<BranchId>,
}

/// The note with which each call that the life holds last became its own, in that order.
pub fn held(notes: &[Noted]) -> Vec<Noted> {
    let mut holdings = Holdings::default();
    (0..notes.len()).for_each(|at| holdings.advance(notes, at));
    holdings.held
}

impl Holdings {
    fn advance(&mut self, notes: &[Noted], at: usize) {
        let (Self { held, moved }, noted) = (self, &notes[at]);
        let is_restored = |it: &Noted| matches!(it.note, Note::Restored(_));
        // Of two records that a restart finds, it shows one, and has moved on from the other.
        if matches!(noted.note, Note::Live(_) | Note::Moved(_))
            && held.iter().all(is_restored)
            && held.iter().any(|it| it.branch_id == noted.branch_id)
        {
            moved.extend(held.iter().map(|it| it.branch_id));
            moved.remove(&noted.branch_id);
            held.sort_by_key(|it| it.branch_id == noted.branch_id);
        }
        let is_own = held.last().is_some_and(|own| own.branch_id == noted.branch_id);
        match noted.note {
            Note::Restored(_) if is_found_beside(held.last(), notes, noted) => {
                held.insert(0, *noted);
            }
            note if is_entry(note) && !is_own => {
                held.retain(|it| it.branch_id != noted.branch_id);
                held.push(*noted);
                moved.remove(&noted.branch_id);
            }
            Note::Moved(_) => _ = moved.insert(noted.branch_id),
            Note::Leaving | Note::Ended if !moved.contains(&noted.branch_id) => {
                held.retain(|it| it.branch_id != noted.branch_id && !moved.contains(&it.branch_id));
                // A hang-up also ends any second record that a restart had found.
                if is_own && noted.note == Note::Leaving {
                    held.retain(|it| !is_restored(it));
                }
            }
            _ => {}
        }
    }
}

/// Whether `noted` is of a restart, and of a call that its person had hung up before. That one is shown
/// as left from the first, unlike one that they hang up as the device starts.
fn is_found_hung_up(notes: &[Noted], noted: &Noted) -> bool {
    let at_once = notes[notes.partition_point(|it| it.at < noted.at)..].iter();
    let mut its =
        at_once.take_while(|it| it.at == noted.at).filter(|it| it.branch_id == noted.branch_id);
    its.any(|it| matches!(it.note, Note::Restored(_)))
        && its.any(|it| matches!(it.note, Note::Live(_)))
        && its.next().is_some_and(|it| it.note == Note::Leaving)
}

/// Whether a restart has `found` a record that it does not show, of a call that an earlier life gave up.
/// An old disk goes by what was held when it was copied.
fn is_leftover(case: &Case, who: CastIndex, found: &Noted) -> bool {
    let (witness, notes) = (&case.cast[who], &case.cast[who].notes);
    let shows = |it: &Noted| {
        (it.life, it.branch_id, it.at) == (found.life, found.branch_id, found.at)
            && matches!(it.note, Note::Live(_))
    };
    let was_held = || {
        let until = case.script.snapshot_behind(witness.peer, found.life).unwrap_or(found.at);
        let next_life = found.life.min(witness.part.life_at(until) + 1);
        let last_life = notes.iter().filter(|it| it.life + 1 == next_life && it.at <= until);
        let heeded =
            last_life.filter(|it| it.branch_id != found.branch_id || !is_leftover(case, who, it));
        held(&Vec::from_iter(heeded.copied())).iter().any(|it| it.branch_id == found.branch_id)
    };
    matches!(found.note, Note::Restored(_)) && !notes.iter().any(shows) && !was_held()
}

/// Whether the restart that `found` this record shows `own` in its place.
fn is_found_beside(own: Option<&Noted>, notes: &[Noted], found: &Noted) -> bool {
    let shows = |branch_id| {
        let mut at_once = notes.iter().take_while(|it| it.at <= found.at);
        at_once.any(|it| it.branch_id == branch_id && matches!(it.note, Note::Live(_)))
    };
    own.is_some_and(|own| shows(own.branch_id)) && !shows(found.branch_id)
}

fn is_entry(note: Note) -> bool {
    matches!(note, Note::Restored(_) | Note::Live(true))
}
