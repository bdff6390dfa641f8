//! Leaving the old branch after a move, without a gap in the audio or on the disk.
//!
//! For a few seconds the peer is in both. It speaks in the old one to all who have not moved
//! too, and keeps its seat there, so that it can go back at once if that one wins after all.

use std::collections::VecDeque;
use std::time::Duration;

use muster_base::{BranchId, ms};
use muster_membership::{Event, Keepsakes};

use super::consent::is_voted;
use super::crossing::PATIENCE;
use super::{Call, Context, Place};
use crate::peer::Action;
use crate::peer::branch::{Branch, Role};

/// How long the old branch is kept at least. While somebody stays behind there, it is [`PATIENCE`].
const OVERLAP: Duration = ms(3_000);

/// What the disk still holds or does for branches that have ended.
#[derive(Default)]
pub(in crate::peer) struct Remains {
    /// Writes under way. Their results must not be credited to a later life in the same branch.
    orphaned: Vec<BranchId>,
    /// Each with the successor until whose first write its record stays.
    superseded: Vec<(BranchId, BranchId)>,
}

impl Remains {
    pub(super) fn is_empty(&self) -> bool {
        self.orphaned.is_empty() && self.superseded.is_empty()
    }
}

impl Call {
    /// Takes the person from branch `from` to `to`.
    pub(super) fn retire(&mut self, cx: &mut Context, from: BranchId, to: BranchId) {
        let is_own = self.own().is_some_and(|own| own.id() == from);
        let [old, next] = self.pair(from, to).expect("the successor is entered first");
        next.membership.take_over(&old.membership);
        next.membership.take_book(cx.now, &old.membership, true);
        next.lend(|it, net| it.take_over_gates(cx.now, net, &old.membership));
        next.membership.leave_behind(cx.now, &old.membership);
        next.membership.keep_vote_of(&old.membership);
        old.audience.leave(&cx.who.identity.device(), old.membership.view());
        (next.listening, next.role) = (old.listening, Role::Own);
        if let Some(press) = old.media.press() {
            next.media.carry_press(press);
            next.media.set_urgent(true);
        }
        self.wind_up(cx, from, to);
        if is_own {
            self.settle_in(to);
        }
        cx.actions.push_back(Action::Event(from, Event::Moved { successor: to }));
        // It may yet be seated, and must then give that seat back, or a call of one would freeze.
        if let Some(old) = self.branch_mut(from).filter(|it| !it.membership.is_retired()) {
            old.let_go(cx.actions);
        }
    }

    /// Stops taking part in branch `old`, whose sound from now on is that of `successor`.
    pub(super) fn wind_up(&mut self, cx: &mut Context, old: BranchId, successor: BranchId) {
        let aim = self.crossing().filter(|it| it.to == successor).map_or(successor, |it| it.aim);
        let [left, next] = self.pair(old, successor).expect("both are held");
        let view = next.membership.view().map(|view| view.number).unwrap_or_default();
        let is_voted = is_voted(&left.membership, [aim, successor]);
        if !left.membership.awaits_first_seat() {
            left.retire(cx.now);
        }
        left.role = Role::Left { successor, since: (cx.now, view), leads: is_voted };
        let is_closed = next.membership.closes(&left.membership);
        for earlier in &mut self.branches {
            if let Role::Left { successor: next, leads, .. } = &mut earlier.role
                && *next == old
            {
                (*next, *leads) = (successor, *leads && (is_voted || is_closed));
            }
        }
    }

    /// Does what is due in a branch that is not the person's. True if that has changed it.
    pub(super) fn wind_down(&mut self, cx: &mut Context, at: usize) -> bool {
        let (now, id, crossing) = (cx.now, self.branches[at].id(), self.crossing());
        let is_sought = crossing.is_some_and(|it| it.to == id);
        let (successor, (since, from_view), leads) = match self.branches[at].role {
            _ if self.branches[at].is_over() => return false,
            Role::Own => return false,
            Role::Tried(_) => {
                let is_elsewhere = self.own().is_some_and(|own| own.membership.wants_in());
                return !is_sought && self.branches[at].membership.withdraw(now, is_elsewhere);
            }
            Role::Left { successor, since, leads } => (successor, since, leads),
        };
        let is_free = crossing.is_none() && self.own().is_some_and(|own| own.id() == successor);
        let Some([old, next]) = self.pair(id, successor).filter(|[_, next]| next.is_shown()) else {
            self.branches[at].let_go(cx.actions);
            return true;
        };
        old.tell_revoked(now);
        // Its notice may have come only after the move.
        if next.membership.view().is_some_and(|view| old.membership.endangers(view)) {
            _ = next.membership.close_tickets();
        } else if leads && old.membership.owes_the_way(now) && !next.membership.is_stranded(now) {
            let ticket = next.membership.invite(&next.links, cx.addresses);
            ticket
                .iter()
                .for_each(|to| old.lend(|it, net| it.show_way(now, net, &next.membership, to)));
        }
        let (here, there) = (old.membership.status(now).in_touch, next.membership.status(now));
        let gone = there.view.iter().flat_map(|view| &view.absent);
        let left = gone.filter(|it| !it.dropped && it.since > from_view).map(|it| it.device);
        // Whoever still takes part in the old branch is listening there, whatever the new one records.
        // So is a scout, who has a seat in the new one and plays nothing of it.
        let scouts = Vec::from_iter(next.media.hearing(now, &next.links).not_following());
        let come = there.in_touch.iter().copied().filter(|it| !scouts.contains(it));
        let moved = Vec::from_iter(come.chain(left).filter(|it| !here.contains(it)));
        old.media.exclude(&moved);
        // Whoever has gone on to another relative is heard only here, until the two merge.
        let astray = Vec::from_iter(old.membership.movers().filter(|it| !moved.contains(it)));
        let needed = there.view.is_none()
            || here.iter().copied().chain(astray).any(|it| !old.membership.shuts_out(&it));
        let due = since + if needed { PATIENCE } else { OVERLAP };
        let is_due = now >= due;
        old.given_up_at = (!is_due).then_some(due);
        if is_sought {
            return false;
        } else if is_due {
            old.let_go(cx.actions);
        } else if old.membership.has_outlived_recovery()
            && !old.is_forsaken
            && is_free
            && !next.membership.has_quorum()
        {
            // We closed a past view. To go back is the return that we had asked for.
            return self.go_back(now, successor, id);
        } else {
            return false;
        }
        true
    }

    /// See [`crate::Peer::handle_saved`].
    pub fn handle_saved(&mut self, cx: &mut Context, id: BranchId, saved: bool) {
        if let Some(at) = self.remains.orphaned.iter().position(|orphan| *orphan == id) {
            self.remains.orphaned.remove(at);
        } else if let Some(branch) = self.branch_mut(id) {
            branch.handle_saved(cx.now, saved);
            let parent = branch.membership.parent().filter(|_| saved);
            if let Some([parent, successor]) = parent.and_then(|parent| self.pair(parent, id)) {
                parent.membership.note_successor(&successor.membership);
            }
            if saved {
                self.forget_superseded(cx.actions, id);
            }
        }
    }

    /// Erases the branches that are `due`, keys and all. True if there was one.
    pub(super) fn erase(
        &mut self,
        actions: &mut VecDeque<Action>,
        keepsakes: &mut Keepsakes,
        due: impl Fn(&Branch) -> bool,
    ) -> bool {
        let mut erased = false;
        while let Some(at) = self.branches.iter().position(&due) {
            if self.own().is_some_and(|own| own.id() == self.branches[at].id()) {
                (self.place, self.next) = (Place::Gone, None);
            }
            let ended = self.branches.remove(at);
            keepsakes.keep(&ended.membership);
            self.bequeath_record(actions, &ended);
            self.remains.orphaned.extend(ended.is_writing().then_some(ended.id()));
            let is_past_its_start = ended.membership.view().is_some_and(|view| view.number.0 > 1);
            let parent = ended.membership.parent().filter(|_| is_past_its_start);
            if let Some(parent) = parent.and_then(|parent| self.branch_mut(parent)) {
                parent.outlived = Some(ended.id());
            }
            erased = true;
        }
        erased
    }

    /// Keeps the record of a branch that has `ended` for as long as its successor has none, so that a
    /// restart still finds the way. Those that were kept for it go on with it, or go.
    fn bequeath_record(&mut self, actions: &mut VecDeque<Action>, ended: &Branch) {
        let is_unsaved = |id: &BranchId| {
            self.branch(*id).is_some_and(|it| it.is_shown() && !it.membership.has_saved())
        };
        let Some(successor) = ended.heard_as().filter(is_unsaved) else {
            return self.forget_superseded(actions, ended.id());
        };
        actions.retain(|it| !matches!(it, Action::Forget(id) if *id == ended.id()));
        let earlier = self.remains.superseded.iter_mut().filter(|(_, by)| *by == ended.id());
        earlier.for_each(|(_, by)| *by = successor);
        self.remains.superseded.push((ended.id(), successor));
    }

    /// Deletes the records that stood in for that of branch `id`, but for any that the peer is back in.
    fn forget_superseded(&mut self, actions: &mut VecDeque<Action>, id: BranchId) {
        for (old, _) in Vec::from_iter(self.remains.superseded.extract_if(.., |(_, by)| *by == id))
        {
            actions.extend(self.branch(old).is_none().then_some(Action::Forget(old)));
        }
    }
}
