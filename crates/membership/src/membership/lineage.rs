//! The branches that this device has come through, what it brings from them, and for which it answers knocks.

use muster_base::{BranchId, DeviceId, Time};
use muster_consensus::{Act, MAX_ANCESTORS, Parting, Stay, StayId};
use muster_net::{Fact, Jam, Net, Work};

use super::Membership;
use crate::message::Message;
use crate::own_book::OwnStay;
use crate::ticket::ticket_gate;
use crate::tuning::DROP_AFTER;
use crate::{Listing, Memento, View, ViewNumber};

/// How many relatives a record names, and for how many of those a member answers knocks.
const MAX_RELATIVES: usize = 64;
const MERGED_GATES: usize = 4;

impl Membership {
    pub(super) fn ancestors(&self) -> impl Iterator<Item = &(BranchId, Parting)> {
        let listed = self.view().into_iter().flat_map(|view| &view.charter.ancestors);
        listed.chain(&self.notes.remote_ancestors)
    }

    /// What the device must keep of this branch and its ancestors as their record goes, so that nobody can give it
    /// another past of one. The branch that goes on `next` may know that already, and all know the original.
    pub fn partings(&self, next: Option<&Self>) -> Vec<(DeviceId, Memento)> {
        let own = self.view().map(|view| (self.branch_id, Parting::at(view)));
        let is_known = |branch_id: BranchId, number| {
            let mut known = next.into_iter().flat_map(Self::ancestors);
            branch_id == self.family()
                || next.is_some_and(|it| it.branch_id == branch_id)
                || known.any(|(it, at)| *it == branch_id && at.number >= number)
        };
        let all = own.into_iter().chain(self.ancestors().copied());
        all.filter(|(branch_id, at)| !is_known(*branch_id, at.number))
            .filter_map(|(branch_id, at)| {
                Some((self.me.0, Memento::Left(branch_id, at.number, at.print?)))
            })
            .collect()
    }

    /// Whether `ancestor` is among those that the charter lists.
    pub fn descends_from(&self, ancestor: BranchId) -> bool {
        self.view().is_some_and(|view| descends_from(view, &ancestor))
    }

    /// Whether this branch comes of a recovery of `parent`, which has not gone on since.
    pub fn closes(&self, parent: &Self) -> bool {
        self.trail.closes(parent.branch_id)
            && self.ancestors().any(|(branch_id, at)| {
                *branch_id == parent.branch_id && at.number >= parent.number()
            })
    }

    /// Notes that this device has, or has had, a record of `relative`.
    pub fn note_relative(&mut self, relative: BranchId) {
        let relatives = &mut self.notes.relatives;
        if !relatives.contains(&relative) {
            relatives.push(relative);
            relatives.drain(..relatives.len().saturating_sub(MAX_RELATIVES));
            self.save_notes();
            self.stirred = true;
        }
    }

    /// Leaves to `own`, in which the person stays for now, all who knock with its tickets.
    pub fn spare_gate_of(&mut self, now: Time, net: &mut dyn Net, own: &Self) {
        self.tried_from = Some(own.branch_id);
        self.view().cloned().inspect(|view| self.open_gates(now, net, view));
    }

    /// Leads to this call all the tickets that led to `old`, from which the person has come.
    pub fn take_over_gates(&mut self, now: Time, net: &mut dyn Net, old: &Self) {
        self.tried_from = None;
        let Some((ours, theirs)) = self.view().cloned().zip(old.view()) else { return };
        // Whichever call this device has come through must prove itself, though it is no ancestor here.
        let left = (old.branch_id, Parting::at(theirs));
        let mut remote = Vec::from_iter([left].into_iter().chain(old.ancestors().copied()));
        remote.retain(|(branch_id, _)| {
            *branch_id != self.branch_id && !descends_from(&ours, branch_id)
        });
        remote.truncate(MAX_RELATIVES);
        if !remote.is_empty() {
            self.notes.remote_ancestors = remote;
            self.save_notes();
        }
        let ancestors = theirs.charter.ancestors.iter().map(|(branch_id, _)| *branch_id);
        let gates = [old.branch_id].into_iter().chain(old.merged_gates(theirs)).chain(ancestors);
        for gate in Vec::from_iter(gates).into_iter().rev() {
            if gate != self.branch_id && !descends_from(&ours, &gate) {
                self.notes.relatives.retain(|it| *it != gate);
                self.note_relative(gate);
            }
        }
        self.open_gates(now, net, &ours);
    }

    /// Asks for a seat with the stay that the person has in their `own` branch.
    pub fn bring_stay(&mut self, own: &Self) {
        let stay = own.notes.stay.carried_to(self.branch_id, own.me.1, !own.intent.wants_in());
        if self.notes.stay.current() != stay.current() {
            self.notes.stay = stay;
            self.save_notes();
        }
    }

    pub(super) fn stay_to_carry(&self) -> OwnStay {
        self.notes.stay.carried(self.me.1, !self.intent.wants_in())
    }

    /// The stay that the person is in, unless they have hung up.
    pub fn own_stay(&self) -> Option<StayId> {
        self.is_off_hook().then(|| self.notes.stay.current())
    }

    /// Asks that our seat name that stay, if it names another.
    pub(super) fn mend_stay(&mut self, view: &View) {
        let seat = view.seat_of(self.me).filter(|_| !self.retired);
        let wanted = seat.zip(self.own_stay()).filter(|(seat, stay)| seat.stay != *stay);
        let act = wanted.map(|(seat, to)| Act::Restay { since: seat.since, from: seat.stay, to });
        self.acts.withdraw(|it| matches!(it, Act::Restay { .. }) && Some(*it) != act);
        if let Some(act) = act {
            self.acts.sign(self.branch_id, act, &self.who.identity);
        }
    }

    /// See [`OwnStay::vouches_for`].
    pub fn vouches_for(&self, written: Option<(BranchId, ViewNumber)>) -> bool {
        self.notes.stay.vouches_for(written)
    }

    /// See [`OwnStay::take_proof`].
    pub fn take_proof(&mut self, own: &Self) {
        if self.notes.stay.take_proof(&own.notes.stay) {
            self.save_notes();
        }
    }

    /// Whether `member` has just shown that its person is in this branch, in the stay of its seat.
    pub fn is_present(&self, now: Time, member: &DeviceId) -> bool {
        !self.has_slept(now) && self.presence.is_present(member)
    }

    /// Takes over the book of a branch that is given up for this one. Its roll comes too, if the person `was_in` it.
    pub fn take_book(&mut self, now: Time, earlier: &Self, was_in: bool) {
        let Some(view) = self.view().cloned() else { return };
        self.book.take_hang_ups(&view, &earlier.book);
        if let Some(last) = earlier.view().filter(|_| was_in) {
            self.book.take_names(now, &view, (&earlier.book, last));
        }
        self.stirred = true;
    }

    /// Whom the branches that we have left had on their rolls, until this one has learnt their names.
    pub fn left_behind(&self) -> impl Iterator<Item = &Listing> {
        self.book.left_behind()
    }

    /// Whether `device` is known to have hung up, here or in a relative, and not to have joined again.
    pub fn has_left(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| self.book.has_left(view, device))
    }

    /// Whether `stay` is known to have ended, here or in a relative.
    pub fn has_ended(&self, stay: Stay) -> bool {
        self.book.has_ended(stay)
    }

    /// Finds what `view` has to learn from our book, and fetches what that lacks.
    pub(super) fn keep_book(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let others = self.presence.seats().iter().filter(|it| it.device != self.me.0);
        let level = others.filter(|it| it.heard_at.is_some() && it.status.view == view.number);
        self.notes.stay.confirm_by(level, view.seats.len());
        let Some(seat) = view.index(&self.me.0).filter(|_| view.seat_of(self.me).is_some()) else {
            return;
        };
        let has_dropped_the_dead = self.presence.quorate_for(now) > 3 * DROP_AFTER;
        if let Some(at) = self.book.review(now, view, has_dropped_the_dead, &self.who.identity) {
            self.wake_by(at);
        }
        if self.book.is_fetching(seat)
            && self.has_followers()
            && net.pressure(now).jam == Jam::Clear
        {
            let due =
                self.book.fetch_at(now, self.round.began_at).max(now + net.pace(now, Work::Idle));
            let others = Vec::from_iter(self.others_in_touch().map(|it| it.voice));
            if now < due {
                self.wake_by(due);
            } else if let Some((member, want)) = self.book.want(now, &others) {
                self.send(now, net, member, Message::WantHangUps(want));
            }
        }
    }

    /// The last few relatives that we have been in, and that `view` does not descend from.
    fn merged_gates(&self, view: &View) -> Vec<BranchId> {
        let relatives = self.notes.relatives.iter().rev().copied();
        let is_merged = |it: &BranchId| !descends_from(view, it) && Some(*it) != self.tried_from;
        relatives.filter(is_merged).take(MERGED_GATES).collect()
    }

    pub(super) fn open_gates(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.take_post(now, view);
        let ancestors = view.charter.ancestors.iter().map(|(branch_id, _)| *branch_id);
        let gates = [self.branch_id].into_iter().chain(ancestors).chain(self.merged_gates(view));
        let mut gates = Vec::from_iter(gates);
        for closed in self.trail.gates() {
            gates.extend((!gates.contains(&closed)).then_some(closed));
        }
        let may_have_forgotten = view.charter.ancestors.len() == MAX_ANCESTORS;
        let of_tickets = view.tickets.iter().filter(|_| may_have_forgotten).map(ticket_gate);
        gates.extend(of_tickets);
        net.note(now, Fact::Gates(&gates));
    }
}

fn descends_from(view: &View, branch_id: &BranchId) -> bool {
    view.charter.ancestors.iter().any(|(ancestor, _)| ancestor == branch_id)
}
