//! How a branch comes to be the person's without a crossing: they start it, ask at its door, or find it on disk.

use muster_base::BranchId;
use muster_membership::{CommandError, Event, Membership, Newborn, Opening, Post, Ticket};

use super::{Call, Cause, Context, Place};
use crate::peer::Action;
use crate::peer::branch::{Branch, Role};

impl Call {
    /// Takes a branch that nobody is shown yet.
    pub(super) fn add(&mut self, cx: &mut Context, newborn: Newborn) -> BranchId {
        let mut branch = (cx.equip)(newborn, cx.random.fork());
        let id = branch.id();
        self.erase(cx.actions, cx.keepsakes, |held| held.id() == id && held.is_over());
        self.branches.iter().for_each(|held| branch.membership.meet_parent(&held.membership));
        self.branches.push(branch);
        id
    }

    /// Puts the person in a new branch of a call that they are in no other branch of.
    pub fn begin(&mut self, cx: &mut Context, newborn: Newborn) -> BranchId {
        let id = self.add(cx, newborn);
        self.settle_in(id);
        id
    }

    /// A restart in the middle of a move finds the records of both branches. It does not go on in one that was
    /// hung up or only tried. It forgets one from
    /// which it had retired, or that it had closed. Or else it goes on in the one with more regroups behind it, and leaves
    /// the other, whose vote it keeps until then.
    pub fn restore(&mut self, cx: &mut Context, newborn: Newborn) {
        let old = self.own().filter(|it| it.is_shown());
        let (old, new) = (old.map(Branch::id), self.add(cx, newborn));
        let Some([old, new]) = old.and_then(|old| self.pair(old, new)) else {
            return self.settle_in(new);
        };
        let are_in = [&*old, &*new].map(|it| it.membership.is_off_hook());
        if are_in == [false; 2] {
            let new = new.id();
            return self.settle_in(new);
        }
        let depth = |it: &Branch| it.membership.view().map(|view| view.charter.ancestors.len());
        let deeper = depth(old) > depth(new) && !new.membership.descends_from(old.id());
        let keeps_old = match [&*old, &*new].map(|it| it.membership.was_retired()) {
            _ if are_in != [true; 2] => are_in[0],
            [old, new] if old != new => new,
            _ => deeper || old.membership.descends_from(new.id()),
        };
        let (kept, given_up) = if keeps_old { (old, new) } else { (new, old) };
        given_up.role = Role::Tried(None);
        kept.membership.inherit_addresses(&given_up.membership);
        kept.membership.take_book(cx.now, &given_up.membership, given_up.membership.is_off_hook());
        if given_up.membership.was_retired() || kept.membership.closes(&given_up.membership) {
            given_up.close(cx.actions);
        } else if given_up.membership.awaits_press() {
            kept.membership.set_awaits_press(true);
        }
        let kept = kept.id();
        self.settle_in(kept);
    }

    /// See [`crate::Peer::join`].
    pub fn join(&mut self, cx: &mut Context, ticket: &Ticket) -> BranchId {
        let to = ticket.branch_id();
        let shown = self.own().filter(|it| it.is_shown() && !it.is_over()).map(Branch::id);
        if let Some(own) = shown.and_then(|own| self.branch_mut(own)) {
            own.membership.take_old_ticket(ticket);
        }
        let own = self.own().filter(|it| it.is_shown() && it.membership.wants_in());
        let stays =
            |it: &Membership| it.is_off_hook() && it.is_member() || it.is_cut_off_heir_of(to);
        let own = own.map(|it| (it.id(), stays(&it.membership)));
        match own {
            Some((own, true)) if own != to => {
                self.needs_ticket = None;
                self.rebuffs.remove(&to);
                self.branch_mut(own).expect("it is our own").membership.keep_for_merge(ticket);
                self.cross(cx, own, ticket, Cause::Ticket);
            }
            Some(_) if self.own().is_some_and(|it| it.membership.was_led_by(cx.now, ticket)) => {}
            Some((own, _)) if own != to => self.redirect(cx, own, ticket, true),
            Some(_) => _ = self.enter(cx, ticket),
            None => self.ask_at(cx, ticket),
        }
        for branch in self.branches.iter_mut() {
            branch.membership.take_word_of(cx.now, ticket);
        }
        self.own().map_or(to, Branch::id)
    }

    /// See [`crate::Peer::join_channel`].
    pub fn tune_in(&mut self, cx: &mut Context, post: Post, opening: Opening) -> BranchId {
        let shown = || self.branches.iter().filter(|it| it.is_shown()).map(|it| &it.membership);
        let own = shown().find(|it| it.is_off_hook());
        let own = own.or_else(|| shown().find(|it| it.is_counted_on())).map(Membership::branch_id);
        let id = own.unwrap_or_else(|| {
            // One that has just hung up or moved on has the same id.
            self.branches.retain(|it| it.id() != post.gate());
            if let Some(own) = self.own().filter(|it| it.is_shown()).map(Branch::id) {
                self.hang_up(cx, own);
            }
            let mut stand_in =
                Membership::stand_in(cx.now, cx.who.clone(), cx.random.fork(), post.clone());
            let held = self.branches.iter().filter(|it| !it.is_over());
            held.for_each(|left| stand_in.0.note_hang_up(&left.membership));
            cx.keepsakes.remind(&mut stand_in.0);
            self.add(cx, stand_in)
        });
        if self.own().is_none_or(|own| own.id() != id) {
            self.settle_in(id);
        }
        let own = self.branch_mut(id).expect("it is our own");
        own.lend(|it, net| it.take_over_post(cx.now, net, Some(post)));
        own.membership.look_for_call(cx.now, opening);
        id
    }

    /// Hangs up, which ends a move that is under way too.
    pub fn leave(&mut self, cx: &mut Context, id: BranchId) -> Result<(), CommandError> {
        self.branch(id).filter(|it| it.is_shown()).ok_or(CommandError::NoSuchCall)?;
        self.hang_up(cx, id);
        Ok(())
    }

    fn hang_up(&mut self, cx: &mut Context, id: BranchId) {
        if self.trying(id).is_some() {
            (self.place, self.next) = (Place::In(id, cx.now), None);
        }
        for branch in self.branches.iter_mut().filter(|it| it.heard_as() == Some(id)) {
            match branch.role {
                Role::Own => branch.membership.leave(cx.now),
                _ => branch.let_go(cx.actions),
            }
        }
    }

    /// Asks at the branch of `ticket`, or asks there again with it. False if the peer had it already.
    pub(super) fn enter(&mut self, cx: &mut Context, ticket: &Ticket) -> bool {
        let id = ticket.branch_id();
        if let Some(branch) = self.branch_mut(id).filter(|it| it.membership.is_retired()) {
            branch.close(cx.actions);
        }
        match self.branch_mut(id).filter(|it| !it.is_over()) {
            Some(branch) => branch.lend(|it, net| it.rejoin(cx.now, net, ticket)),
            None => {
                self.erase(cx.actions, cx.keepsakes, |it| it.id() == id);
                let mut joining =
                    Membership::join(cx.now, cx.who.clone(), cx.random.fork(), ticket);
                cx.keepsakes.give(&mut joining.0);
                return self.add(cx, joining) == id;
            }
        }
        false
    }

    /// Puts the person at the door of the branch of `ticket`.
    fn ask_at(&mut self, cx: &mut Context, ticket: &Ticket) {
        let id = ticket.branch_id();
        // Its key may be long out of date, and must seal nothing that has been said since.
        if let Some(ended) = self.branch_mut(id).filter(|it| it.is_outdated() && !it.is_over()) {
            ended.close(cx.actions);
        }
        let is_new = self.enter(cx, ticket);
        // It may be one that we had tried, and given up.
        let unshown = self.branch(id).filter(|it| !is_new && !it.is_shown());
        cx.actions.extend(unshown.into_iter().flat_map(|it| it.standing(cx.now)));
        self.settle_in(id);
    }

    /// Puts the branch of `ticket` in the place of `own`, in which the person has no seat.
    pub(super) fn redirect(
        &mut self,
        cx: &mut Context,
        own: BranchId,
        ticket: &Ticket,
        verified: bool,
    ) {
        let old = self.branch_mut(own).expect("it is our own");
        let given = verified && !old.membership.awaits_press();
        old.membership.note_led_away();
        let post = old.membership.post();
        cx.actions.push_back(Action::Event(own, Event::Moved { successor: ticket.branch_id() }));
        if old.membership.is_off_hook() && post.is_some() && old.membership.may_be_seated_by_one() {
            // A channel's rivals all admit. The one that we asked may yet, and must get its seat back.
            old.let_go(cx.actions);
        } else if old.membership.is_off_hook() {
            old.close(cx.actions);
        } else {
            // Its leave has yet to be recorded, and until then it keeps its vote.
            old.membership.leave(cx.now);
            old.role = Role::Tried(None);
        }
        self.ask_at(cx, ticket);
        let [old, entered] = self.pair(own, ticket.branch_id()).expect("it was just entered");
        entered.membership.wait_on(&old.membership);
        entered.lend(|it, net| it.take_over_post(cx.now, net, post));
        if !given {
            entered.membership.set_awaits_press(true);
            self.shared.consent.revoke();
            self.shared.consent.warn(cx.now);
            cx.actions.push_back(Action::Event(ticket.branch_id(), Event::Unverified));
        }
    }

    /// Puts the successor of a recovery in the place of branch `closed`. False if we have been there before.
    pub(super) fn take_up_successor(
        &mut self,
        cx: &mut Context,
        closed: BranchId,
        heir: Newborn,
    ) -> bool {
        let (id, old) = (heir.0.branch_id(), self.branch_mut(closed).expect("it has just said so"));
        old.membership.suspect(true);
        let (is_shown, has_been) = (old.is_shown(), old.outlived == Some(id));
        // Word of it may have come first, and we have asked for another seat there. That request would
        // displace the heir, and if we have voted there we must not start again.
        if has_been || old.is_over() || self.branch(id).is_some_and(|it| !it.is_over()) {
            return false;
        }
        self.add(cx, heir);
        if is_shown {
            let tried = self.trying(closed);
            self.retire(cx, closed, id);
            // That ends the crossing, but its seat may be on the way. The successor judges that branch anew.
            if let Some([heir, trial]) = tried.and_then(|tried| self.pair(id, tried)) {
                heir.lend(|it, net| it.knock_after(cx.now, net, &trial.membership));
            }
            return true;
        }
        let mut fellows = None;
        if let Place::Crossing(crossing) = &mut self.place
            && crossing.to == closed
        {
            crossing.to = id;
            fellows = self.own().and_then(|own| own.membership.view().cloned());
        }
        let [heir, closed] = self.pair(id, closed).expect("both are held");
        heir.membership.take_over(&closed.membership);
        (heir.role, closed.role) = (Role::Tried(fellows), Role::Tried(None));
        closed.close(cx.actions);
        true
    }
}
