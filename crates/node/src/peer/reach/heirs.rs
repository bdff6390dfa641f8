//! What relatives take over from each other, and which of them a restart goes on in.

use muster_base::{CallId, Time};
use muster_membership::{Estate, Membership};

use super::Part;
use crate::peer::{Action, Call, Peer};

impl Peer {
    /// Founds the successor of a call that an older format saved, unless this device no longer
    /// belonged there or already has a relative of it.
    pub(crate) fn carry_over(&mut self, now: Time, estate: Estate) -> Option<CallId> {
        let root = estate
            .legacy
            .charter
            .ancestors
            .last()
            .map_or(estate.legacy.charter.call, |(root, _)| *root);
        let belongs = estate.legacy.members.iter().any(|(it, _)| *it == self.who.identity.device());
        (belongs && self.calls.iter().all(|call| call.root() != Some(root))).then(|| {
            let successor = Membership::succeed(now, self.who.clone(), self.random.fork(), estate);
            self.add(successor)
        })
    }

    /// A restart in the middle of a move finds the records of both calls. The peer forgets one from
    /// which it had retired. Or else it goes on in the one with more regroups behind it, and leaves
    /// the other, whose vote it keeps until then.
    pub(in crate::peer) fn keep_one_relative(&mut self) {
        let Some((new, earlier)) = self.calls.split_last_mut() else { return };
        let Some((root, depth)) = new.descent() else { return };
        let related = |call: &&mut Call| call.descent().is_some_and(|(other, _)| other == root);
        if let Some(old) = earlier.iter_mut().find(related) {
            let deeper = old.descent() > Some((root, depth)) && !new.descends_from(old.id());
            let keeps_old = match [&*old, &*new].map(|call| call.membership.was_retired()) {
                [old, new] if old != new => new,
                _ => deeper || old.descends_from(new.id()),
            };
            let (kept, given_up) = if keeps_old { (old, new) } else { (new, old) };
            if !given_up.membership.was_retired() {
                kept.inherit_wait(given_up);
            }
            given_up.part = Part::Trial(None);
            if given_up.membership.was_retired() {
                given_up.close(&mut self.actions);
            }
        }
    }

    /// Gives a relative that we are entering what our own call knows. It must be in the first
    /// write: a restart may leave us only the new call.
    pub(super) fn prepare_relative(&mut self, now: Time, at: usize, own: usize) {
        self.take_over(at, own);
        let post = self.calls[own].membership.post();
        self.calls[at].lend(|it, net| it.take_over_post(now, net, post));
        if let Ok([trial, own]) = self.calls.get_disjoint_mut([at, own]) {
            trial.membership.spare_gate_of(now, &mut trial.links, &own.membership);
        }
    }

    /// A person who hung up in one call and joined its relative still knows where its people were.
    pub(in crate::peer) fn inherit_from_relatives(&mut self, at: usize) {
        let Some(root) = self.calls[at].root() else { return };
        for other in 0..self.calls.len() {
            if let Ok([heir, relative]) = self.calls.get_disjoint_mut([at, other])
                && relative.root() == Some(root)
            {
                heir.membership.inherit(&relative.membership);
            }
        }
    }

    /// Keeps the record of a call that has `ended` for as long as its successor has none, so that a
    /// restart still finds the way. Those that were kept for it go on with it, or go.
    pub(in crate::peer) fn bequeath_record(&mut self, ended: &Call) {
        let is_unsaved = |call: &CallId| {
            let held = self.position(*call).map(|at| &self.calls[at]);
            held.is_some_and(|it| it.is_shown() && !it.membership.has_saved())
        };
        let Some(successor) = ended.heard_as().filter(is_unsaved) else {
            return self.forget_superseded(ended.id());
        };
        self.actions.retain(|it| !matches!(it, Action::Forget(call) if *call == ended.id()));
        let earlier = self.superseded.iter_mut().filter(|(_, by)| *by == ended.id());
        earlier.for_each(|(_, by)| *by = successor);
        self.superseded.push((ended.id(), successor));
    }

    /// Deletes the records that stood in for that of `call`, but for any that the peer is back in.
    pub(in crate::peer) fn forget_superseded(&mut self, call: CallId) {
        for (old, _) in Vec::from_iter(self.superseded.extract_if(.., |(_, by)| *by == call)) {
            self.actions.extend(self.position(old).is_none().then_some(Action::Forget(old)));
        }
    }

    /// Gives the call at `heir` all that goes with the person from their `own`.
    pub(super) fn take_over(&mut self, heir: usize, own: usize) {
        if let Ok([heir, own]) = self.calls.get_disjoint_mut([heir, own]) {
            heir.membership.inherit(&own.membership);
            heir.membership.follow_on(&own.membership);
            heir.membership.inherit_suspects(&own.membership);
            heir.membership.inherit_warnings(&own.membership);
            heir.inherit_wait(own);
        }
    }
}

impl Call {
    /// For a call that the person is in: the original, and how many regroups ago that was.
    fn descent(&self) -> Option<(CallId, usize)> {
        let view =
            self.membership.view().filter(|_| self.is_shown() && self.membership.is_off_hook());
        self.root().zip(view.map(|view| view.charter.ancestors.len()))
    }
}
