//! This device's own book of one call: the hang-ups that it knows of, and the names that it has yet to bring.
//!
//! It goes along from branch to branch. Whenever a view lists as missing a stay that has ended here, or lacks a
//! name, the device asks for a view that [learns](Lesson) so. A view only counts its hang-ups, so that nobody
//! waits for them on the way to the air.

mod fetching;
mod stays;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Digest, Identity, Time, ms};
use muster_book::Book;
use muster_consensus::{HangUp, Lesson, Listing, MAX_ELSEWHERE, MAX_LESSON, Stay};
use serde::{Deserialize, Serialize};

use self::fetching::{Fetching, Gap};
pub(crate) use self::fetching::{Page, Want};
pub use self::stays::OwnStay;
pub(crate) use self::stays::Returns;
use crate::View;

/// The most hang-ups that are kept. The oldest go.
const MAX_HANG_UPS: usize = 512;
/// Whoever had a seat beside us has this long to follow a move, before we bring its name.
const FOLLOWING: Duration = ms(10_000);

/// How many hang-ups the branch had recorded when a row came into it, and the stay that it ends.
type Place = (u32, Stay);

#[derive(Default)]
pub(crate) struct OwnBook {
    /// It has cut the stays of `proofs`, and no others.
    book: Book,
    /// No signature is checked until it matters.
    proofs: BTreeMap<Place, HangUp>,
    /// Whom the branches that we have left had on their rolls, each with when to say so.
    left_behind: Vec<(Listing, Time)>,
    fetching: Fetching,
    /// The view for which `lesson` holds, whether that had settled, and until when.
    reviewed: Option<((Digest, bool), Option<Time>)>,
    lesson: Option<Arc<Lesson>>,
    unsaved: Option<SavedBook>,
}

/// Part of a record. Replaying these in order gives the book.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedBook {
    /// The rows of all earlier ones are void.
    starts_afresh: bool,
    rows: Vec<(u32, HangUp)>,
    /// These two replace the earlier ones.
    left_behind: Vec<Listing>,
    gap: Option<Gap>,
}

impl OwnBook {
    /// Takes the hang-ups that the step to `view` has recorded.
    pub fn record(&mut self, view: &View, hang_ups: impl IntoIterator<Item = HangUp>) {
        hang_ups.into_iter().for_each(|it| self.insert(view.hang_ups, it));
    }

    /// Notes that we have come to `view` without its steps, from one that had recorded so `many` hang-ups.
    pub fn jump(&mut self, many: u32, view: &View) {
        if self.fetching.skip(many, view.hang_ups) {
            self.touch();
        }
    }

    /// Goes on with the book of `parent`, in the successor that we start from its newest view.
    pub fn succeed(&mut self, parent: &Self) {
        parent.proofs.iter().for_each(|((count, _), it)| self.insert(*count, it.clone()));
        self.left_behind.clone_from(&parent.left_behind);
        if self.fetching.gap() != parent.fetching.gap() || !self.left_behind.is_empty() {
            self.fetching = Fetching::of(parent.fetching.gap());
            self.touch();
        }
    }

    /// Takes the hang-ups that we knew of in a relative, into the branch of `view`.
    pub fn take_hang_ups(&mut self, view: &View, earlier: &Self) {
        let new = earlier.proofs.iter().filter(|((_, stay), _)| !self.book.is_cut(*stay));
        self.record(view, Vec::from_iter(new.map(|(_, it)| it.clone())));
    }

    /// Takes the names on the roll of the branch that we have left at view `last`, into the branch of `view`.
    pub fn take_names(&mut self, now: Time, view: &View, (earlier, last): (&Self, &View)) {
        // A list that the new branch stems from leaves nobody behind: whom that lacks has hung up since.
        let is_news = |branch_id, number| view.moves_since(branch_id, number).is_none();
        let is_inherited = |it: &Listing| {
            last.absentee(&it.stay.device).is_some_and(|it| it.dropped && it.since.0 == 0)
        };
        let mut parent = last.charter.ancestors.iter().take(1).filter(|it| it.1.print.is_some());
        let has_old_list = parent.any(|(branch_id, parting)| !is_news(*branch_id, parting.number));
        let missing = last.missing().filter(|it| !(has_old_list && is_inherited(it)));
        let seated = last.seats.iter().map(|seat| (Listing::from(&**seat), now + FOLLOWING));
        let roll = missing.map(|it| (it, now)).chain(seated);
        let roll = roll.filter(|_| is_news(last.branch_id(), last.number));
        self.add_names(earlier.left_behind.iter().cloned().chain(roll));
    }

    /// Takes names that are to be on the roll, each with when to say so.
    pub fn add_names(&mut self, names: impl IntoIterator<Item = (Listing, Time)>) {
        for name in names {
            self.left_behind.retain(|(it, _)| it.stay.device != name.0.stay.device);
            self.left_behind.push(name);
            self.touch();
        }
        self.left_behind.drain(..self.left_behind.len().saturating_sub(2 * MAX_ELSEWHERE));
    }

    /// Those who are on the roll by our word, though no view may say so yet.
    pub fn left_behind(&self) -> impl Iterator<Item = &Listing> {
        self.left_behind.iter().map(|(name, _)| name).filter(|it| !self.book.is_cut(it.stay))
    }

    pub fn has_ended(&self, stay: Stay) -> bool {
        self.book.is_cut(stay)
    }

    /// Whether `device` has hung up, and is on no roll since: neither that of `view`, nor one that we have left.
    pub fn has_left(&self, view: &View, device: &DeviceId) -> bool {
        view.stay_of(device).is_none()
            && self.left_behind().all(|it| it.stay.device != *device)
            && self.proofs.values().any(|it| it.device() == *device)
    }

    /// What we ask `view` to learn.
    pub fn lesson(&self) -> Option<&Arc<Lesson>> {
        self.lesson.as_ref()
    }

    /// Compares the book with a `view` that seats us, and `has_dropped_the_dead`. Gives the time at which to do so again.
    pub fn review(
        &mut self,
        now: Time,
        view: &View,
        has_dropped_the_dead: bool,
        identity: &Identity,
    ) -> Option<Time> {
        let state = (view.hash(), has_dropped_the_dead);
        let holds = |it: &(_, Option<Time>)| it.0 == state && it.1.is_none_or(|at| now < at);
        if let Some((_, until)) = self.reviewed.filter(holds) {
            return until;
        }
        // An old disk has brought that stay back. Its person is here, and must be missed if it drops out.
        let is_seated = |it: Stay| view.seat(&it.device).is_some_and(|seat| seat.stay == it.id);
        self.forget(|it| has_dropped_the_dead && it.stays().any(is_seated));
        let ended = view.missing().filter_map(|it| self.proof(view.branch_id(), it.stay));
        let hang_ups = Vec::from_iter(ended.cloned());
        let is_back = |name: &Listing| hang_ups.iter().any(|it| it.device() == name.stay.device);
        let mut names = self.left_behind.clone();
        names.retain(|(it, _)| view.lacks(it) || is_back(it));
        names.retain(|(it, _)| self.proof(view.branch_id(), it.stay).is_none());
        if names.len() < self.left_behind.len() {
            self.left_behind.clone_from(&names);
            self.touch();
        }
        let until = names.iter().map(|(_, due)| *due).filter(|due| now < *due).min();
        self.reviewed = Some((state, until));

        let hang_ups = Vec::from_iter(hang_ups.iter().take(MAX_LESSON).cloned());
        // A device's new stay goes with the end of its last, or it would lose its place in between.
        let is_back = |name: &Listing| hang_ups.iter().any(|it| it.device() == name.stay.device);
        names.retain(|(it, due)| is_back(it) || *due <= now && view.lacks(it));
        names.sort_by_key(|(it, _)| !is_back(it));
        let names = Vec::from_iter(names.into_iter().take(MAX_LESSON).map(|(name, _)| name));
        if hang_ups.is_empty() && names.is_empty() {
            self.lesson = None;
        } else if self
            .lesson
            .as_ref()
            .is_none_or(|it| !it.applies(view) || !it.says(&hang_ups, &names))
        {
            self.lesson = Some(Arc::new(Lesson::new(view, hang_ups, names, identity)));
        }
        until
    }

    /// What has changed since this was last asked.
    pub fn poll_unsaved(&mut self) -> Option<SavedBook> {
        let SavedBook { starts_afresh, rows, .. } = self.unsaved.take()?;
        Some(if starts_afresh { self.whole() } else { self.saved_with(false, rows) })
    }

    /// All of it, for the disk.
    pub fn whole(&self) -> SavedBook {
        self.saved_with(true, self.proofs.iter().map(|(at, it)| (at.0, it.clone())).collect())
    }

    /// Replays one part of a record.
    pub fn restore(&mut self, SavedBook { starts_afresh, rows, left_behind, gap }: SavedBook) {
        self.forget(|_| starts_afresh);
        rows.into_iter().for_each(|(count, it)| self.insert(count, it));
        self.left_behind = left_behind.into_iter().map(|it| (it, Time::default())).collect();
        (self.fetching, self.unsaved) = (Fetching::of(gap), None);
    }

    fn saved_with(&self, starts_afresh: bool, rows: Vec<(u32, HangUp)>) -> SavedBook {
        let left_behind = self.left_behind.iter().map(|(name, _)| name.clone()).collect();
        SavedBook { starts_afresh, rows, left_behind, gap: self.fetching.gap() }
    }

    /// The hang-up that has ended `stay`, if it is well signed for `branch_id`.
    fn proof(&self, branch_id: BranchId, stay: Stay) -> Option<&HangUp> {
        let ends = |it: &&HangUp| it.stays().any(|it| it == stay) && it.is_signed(branch_id);
        self.book.is_cut(stay).then(|| self.proofs.values().find(ends))?
    }

    fn insert(&mut self, count: u32, hang_up: HangUp) {
        let Some(stay) = hang_up.stays().next() else { return };
        if self.proofs.get(&(count, stay)) == Some(&hang_up) {
            return;
        } else if self.book.is_cut(stay) {
            self.proofs.retain(|_, it| *it != hang_up);
        }
        hang_up.stays().for_each(|it| self.book.hang_up(it));
        self.touch().rows.push((count, hang_up.clone()));
        let replaced = self.proofs.insert((count, stay), hang_up);
        let oldest = (self.proofs.len() > MAX_HANG_UPS).then(|| self.proofs.pop_first()).flatten();
        replaced.into_iter().chain(oldest.map(|(_, it)| it)).for_each(|it| self.uncut(&it));
    }

    fn forget(&mut self, test: impl Fn(&HangUp) -> bool) {
        for (_, hang_up) in Vec::from_iter(self.proofs.extract_if(.., |_, it| test(it))) {
            self.uncut(&hang_up);
            self.touch().starts_afresh = true;
        }
    }

    /// Brings the book into line with the loss of a proof.
    fn uncut(&mut self, lost: &HangUp) {
        for stay in lost.stays() {
            if !self.proofs.values().flat_map(HangUp::stays).any(|it| it == stay) {
                self.book.forget_hang_up(stay);
            }
        }
    }

    /// Notes that something is about to change.
    fn touch(&mut self) -> &mut SavedBook {
        self.reviewed = None;
        self.unsaved.get_or_insert_default()
    }
}
