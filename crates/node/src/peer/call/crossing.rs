//! Getting a seat in another branch, while the person stays in their own.
//!
//! The seat is a silent one until the other branch bars all whom ours bars. If others are to come along,
//! our own branch must then vote for the move.

use std::time::Duration;

use muster_base::{BranchId, DeviceId, Time, ms};
use muster_membership::{
    Bars, CommandError, Ending, Event, Lead, Membership, Phase, Refusal, Regrouping, TELL_BY,
    Ticket, Trace,
};
use muster_net::Past;

use super::{Call, Context, Place};
use crate::peer::Action;
use crate::peer::branch::{Branch, Role};

/// How long the peer tries one branch, and how long it keeps one in which somebody stays behind.
pub(super) const PATIENCE: Duration = ms(15_000);
/// For how long a branch of one admits nobody, while the peer tries one relative. That may be a liar.
const GIVES_WAY_FOR: Duration = ms(3_000);
/// How long a merge rests when the peer could not get into the other branch.
const REST: Duration = ms(1_000);
/// How long a relative is let be that will not have us, has no room, or will not bar whom we bar.
const REBUFFED: Duration = ms(600_000);

#[derive(Clone, Copy)]
pub(super) struct Crossing {
    pub from: BranchId,
    pub to: BranchId,
    /// Where it set out for. A recovery may have put `to` in the place of that.
    pub aim: BranchId,
    pub cause: Cause,
    since: Time,
    until: Time,
    /// Whoever was asked for the seat has answered from another branch.
    is_astray: bool,
}

/// Why a peer crosses.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// Its whole branch is to move, on the word of this device.
    Merge(DeviceId),
    /// Its person has pressed, or would have returned there anyway. Or it has none, and follows one.
    Person,
    /// Its person has given a ticket. If they have company, the two branches merge.
    Ticket,
    /// Its person has asked to go on with whoever is in reach, in whichever branch that takes.
    Regroup,
}

/// How a crossing stands.
enum Outcome {
    Waiting,
    /// For people, who may take long.
    Asking,
    Arrived,
    /// The other branch comes to ours.
    Fetched,
    Failed,
    Rebuffed,
}

impl Call {
    /// See [`crate::Peer::regroup`].
    pub fn regroup(&mut self, cx: &mut Context, id: BranchId) -> Result<BranchId, CommandError> {
        match self.follow_or_found(cx, id, Cause::Regroup) {
            Err(CommandError::NotSeated) => self.regroup_from_held(cx),
            result => result,
        }
    }

    pub(super) fn follow_or_found(
        &mut self,
        cx: &mut Context,
        id: BranchId,
        cause: Cause,
    ) -> Result<BranchId, CommandError> {
        let own = self.branch_mut(id).filter(|it| it.is_shown()).ok_or(CommandError::NoSuchCall)?;
        match own.lend(|it, net| it.regroup(cx.now, net, cx.addresses))? {
            Regrouping::Found(successor) => Ok(self.go_on_in(cx, id, *successor)),
            Regrouping::Return => Ok(id),
            Regrouping::Follow(ticket) => {
                self.cross(cx, id, &ticket, cause);
                let [own, trial] =
                    self.pair(id, ticket.branch_id()).expect("an offer leads elsewhere");
                trial.membership.note_regroup(&own.membership);
                Ok(ticket.branch_id())
            }
        }
    }

    /// Starts to enter the branch of `ticket`, or asks there again.
    pub(super) fn cross(
        &mut self,
        cx: &mut Context,
        from: BranchId,
        ticket: &Ticket,
        cause: Cause,
    ) {
        let (now, to) = (cx.now, ticket.branch_id());
        assert!(to != from && to.call_id() == self.call_id, "a crossing leads to a relative");
        if matches!(cause, Cause::Merge(_)) && cx.who.probe.trace {
            cx.actions.push_back(Action::Trace(from, Trace::Scouts(to)));
        }
        self.branch_mut(to).into_iter().for_each(|it| it.lend(|it, net| it.resume(now, net)));
        self.enter(cx, ticket);
        let [own, trial] = self.pair(from, to).expect("both are held");
        if !matches!(trial.role, Role::Left { .. }) {
            trial.role = Role::Tried(own.membership.view().cloned());
        }
        // It must be in the first write: a restart may leave us only the new branch.
        trial.membership.take_over(&own.membership);
        trial.membership.bring_stay(&own.membership);
        trial.membership.come_with(own.membership.fellows(now, &own.links));
        trial.lend(|it, net| {
            it.take_over_post(now, net, own.membership.post());
            it.spare_gate_of(now, net, &own.membership);
        });
        self.tried = self.tried.filter(|(last, _)| *last == to).or(Some((to, now)));
        self.set_out(now, from, to, cause);
    }

    /// Sets out, unasked, for a branch that the person has left. False if that will not have us.
    pub(super) fn go_back(&mut self, now: Time, from: BranchId, to: BranchId) -> bool {
        if self.is_rebuffed(now, to) {
            return false;
        }
        self.branch_mut(to).into_iter().for_each(|it| it.lend(|it, net| it.resume(now, net)));
        self.set_out(now, from, to, Cause::Person);
        true
    }

    /// Only a person, or a vote, tries such a branch again.
    pub(super) fn is_rebuffed(&self, now: Time, relative: BranchId) -> bool {
        self.rebuffs.get(&relative) > Some(&now)
    }

    /// The one place where a crossing begins.
    fn set_out(&mut self, now: Time, from: BranchId, to: BranchId, cause: Cause) {
        let until = now + PATIENCE;
        let is_stronger = |old| match cause {
            Cause::Regroup => true,
            Cause::Ticket => old == Cause::Person,
            Cause::Merge(_) | Cause::Person => false,
        };
        self.place = Place::Crossing(match self.crossing().filter(|it| it.to == to) {
            Some(old) if is_stronger(old.cause) => Crossing { cause, ..old },
            Some(old) => old,
            None => Crossing { from, to, aim: to, cause, since: now, until, is_astray: false },
        });
    }

    /// The people of the branch that is being tried seem to have gone on. Our own asks them, and judges.
    pub(super) fn note_overtaken(&mut self, now: Time, way: &Ticket) -> bool {
        let Place::Crossing(crossing) = &mut self.place else { return false };
        crossing.is_astray = true;
        let from = crossing.from;
        let own = self.branch_mut(from).zip(way.addresses().next());
        own.map(|(own, address)| own.membership.knock_soon(now, address)).is_some()
    }

    /// Sets out for the relative that waits for its turn, if that has come.
    pub(super) fn try_next(&mut self, cx: &mut Context) -> bool {
        let Some((own, (next, _))) = self.own().zip(self.next.as_ref()) else { return false };
        // The branch may have lost its majority while this waited.
        if !(own.membership.may_scout() || own.membership.is_headed_for(next.branch_id())) {
            self.next = None;
            return false;
        }
        let (own, is_voted) = (own.id(), own.membership.may_be_headed());
        let is_due = match self.place {
            Place::In(_, rests_until) => cx.now >= rests_until,
            // Of rivals that merge at the same moment, the first that we try may be leaving for this one.
            // Nor is the same one asked anew through each of its members who answers.
            Place::Crossing(Crossing { to, is_astray, .. }) => {
                self.branch(to).map(|it| &it.membership).is_none_or(|trial| {
                    let goes_on = trial.heading().is_some() || is_astray && !trial.is_member();
                    trial.refusal().is_some() || goes_on && next.branch_id() != to && !is_voted
                })
            }
            Place::Gone => false,
        };
        let Some((ticket, guide)) = self.next.take_if(|_| is_due) else { return false };
        self.cross(cx, own, &ticket, Cause::Merge(guide));
        true
    }

    /// Whether a branch of one is to stay so while it gives way. Anybody can answer for an ancestor,
    /// and only on a channel does a branch's rank depend on its size.
    pub(super) fn holds_off_newcomers(&self, now: Time) -> bool {
        let Some((own, (to, since))) = self.own().zip(self.crossing().and(self.tried)) else {
            return false;
        };
        now - since < GIVES_WAY_FOR
            && (!own.membership.descends_from(to) || own.membership.channel().is_some())
    }

    /// True if the crossing has changed.
    pub(super) fn pursue_crossing(&mut self, cx: &mut Context) -> bool {
        let Some(mut crossing) = self.crossing() else { return false };
        let (now, Crossing { from, to, cause, .. }) = (cx.now, crossing);
        let Some(own) = self.branch(from).map(|it| &it.membership) else { return false };
        // Once their own branch is back, the person's act is no reason to start another.
        if cause == Cause::Regroup && own.has_recovered(now) {
            crossing.cause = Cause::Person;
        }
        // Of rival regroups, all but one end in a merge, perhaps before we get there.
        let is_overtaken = own.offers_other_than(to) && !self.has_voice(to);
        if crossing.cause == Cause::Regroup && is_overtaken && self.regroup(cx, from).is_ok() {
            return true;
        }
        self.report_refusal(cx, crossing);
        let outcome = match self.pair(from, to) {
            Some([own, trial]) => crossing.judge(cx, own, trial),
            None => Outcome::Failed,
        };
        match outcome {
            Outcome::Waiting | Outcome::Asking => {
                let is_asking = matches!(outcome, Outcome::Asking);
                crossing.until = if is_asking { now + PATIENCE } else { crossing.until };
                self.place = Place::Crossing(crossing);
                return false;
            }
            Outcome::Arrived => self.arrive(cx, from, to),
            Outcome::Fetched => {
                self.place = Place::In(from, now);
                self.wind_up(cx, to, from);
            }
            Outcome::Rebuffed => {
                self.rebuffs.retain(|_, until| now < *until);
                self.rebuffs.insert(to, now + REBUFFED);
                self.next.take_if(|(next, _)| next.branch_id() == to);
                self.give_up(crossing, now);
            }
            Outcome::Failed => {
                // A liar can end an attempt, and so must not make the next one wait.
                let is_turned_away = self.branch(to).is_none_or(|it| {
                    it.is_over() && it.membership.refusal() != Some(Refusal::Unproven)
                });
                let rests =
                    matches!(cause, Cause::Merge(_)) && (is_turned_away || now >= crossing.until);
                self.give_up(crossing, if rests { now + REST } else { now });
                // One act must do, so whoever finds nobody to follow starts a branch.
                if crossing.cause == Cause::Regroup {
                    _ = self.regroup(cx, from);
                }
            }
        }
        true
    }

    fn give_up(&mut self, Crossing { from: own, to, .. }: Crossing, rests_until: Time) {
        self.place = Place::In(own, rests_until);
        self.branch_mut(own).into_iter().for_each(|own| own.membership.stay(to));
    }

    fn arrive(&mut self, cx: &mut Context, from: BranchId, to: BranchId) {
        let [own, trial] = self.pair(from, to).expect("both are held");
        trial.membership.follow_heading(None, Lead::Headed);
        trial.membership.answer_again(cx.now, &own.membership);
        trial.membership.take_proof(&own.membership);
        self.retire(cx, from, to);
        cx.actions.extend(self.branch(to).into_iter().flat_map(|it| it.standing(cx.now)));
    }

    /// Tells the person if the trial has just met a refusal that they can mend.
    fn report_refusal(&mut self, cx: &mut Context, Crossing { from, to, cause, .. }: Crossing) {
        let is_news = self.needs_ticket != Some(to);
        let Some([own, trial]) = self.pair(from, to) else { return };
        // To try again would only take the seat back from the twin.
        let gives_way = Ending::Refused(Refusal::Twin);
        if cause == Cause::Person && trial.ending == Some(gives_way) {
            return own.end(gives_way, cx.actions);
        }
        // Whoever is shown the view that bars them needs no refusal.
        let is_expelled = matches!(cause, Cause::Merge(_))
            && trial.ending == Some(Ending::Expelled)
            && own.membership.channel().is_none();
        let refusal = trial.membership.refusal().or(is_expelled.then_some(Refusal::Barred));
        let Some(refusal) = refusal.filter(|it| trial.is_over() || *it == Refusal::Unproven) else {
            return;
        };
        let lacks_ticket =
            matches!(refusal, Refusal::Cancelled | Refusal::Unlisted | Refusal::Unproven);
        // Any other relative's bar is put to our own people, who may keep us.
        let binds = own.membership.descends_from(to)
            || own.membership.is_headed_for(to)
            || !own.membership.has_followers();
        // A merge is tried every second, and nobody has asked for it.
        if matches!(cause, Cause::Merge(_)) && !own.membership.is_alone_on_channel() {
            if refusal == Refusal::Barred || lacks_ticket && is_news && refusal != Refusal::Unproven
            {
                own.lend(|it, net| it.share_lead(cx.now, net, &trial.membership));
            }
            if lacks_ticket {
                self.ask_for_ticket(cx, to, Refusal::Apart);
            } else if refusal == Refusal::Barred && own.membership.channel().is_none() && binds {
                self.ask_for_ticket(cx, to, refusal);
            } else if matches!(refusal, Refusal::Denied | Refusal::Unanswered) {
                cx.actions.push_back(Action::Event(from, Event::Refused(refusal)));
            }
        } else if trial.is_over() || is_news {
            self.needs_ticket = lacks_ticket.then_some(to).or(self.needs_ticket);
            cx.actions.push_back(Action::Event(from, Event::Refused(refusal)));
        }
    }

    /// Tells the person once that only a ticket leads to `relative`, or that it bars them.
    pub(super) fn ask_for_ticket(&mut self, cx: &mut Context, relative: BranchId, why: Refusal) {
        if let Some(own) = self.own().map(Branch::id)
            && self.needs_ticket.replace(relative) != Some(relative)
        {
            let trace = cx.who.probe.trace.then_some(Action::Trace(own, Trace::Scouts(relative)));
            cx.actions.extend(trace.into_iter().chain([Action::Event(own, Event::Refused(why))]));
        }
    }
}

impl Crossing {
    fn judge(&self, cx: &mut Context, own: &mut Branch, trial: &mut Branch) -> Outcome {
        if let Some(outcome) = self.judge_refusal(cx, own, trial) {
            return outcome;
        }
        let is_merge = matches!(self.cause, Cause::Merge(_));
        if is_merge && own.membership.break_tie_with(&mut trial.membership) {
            return Outcome::Failed;
        }
        trial.lend(|it, net| it.renew_ticket(cx.now, net, &own.membership));
        trial.membership.note_disk_of(&own.membership);
        let status = trial.membership.status(cx.now);
        // Our own full disk may be what freezes it, and those whom we follow are there.
        let has_company = !status.writable && !is_merge && status.in_touch.len() > 1;
        let is_live = status.phase == Phase::Live && trial.membership.has_quorum()
            || (has_company || trial.membership.heading().is_some())
                && matches!(status.phase, Phase::Live | Phase::CutOff);
        let brings_others =
            is_merge || self.cause == Cause::Ticket && own.membership.has_followers();
        if !is_live || status.view.is_none() {
            Outcome::Waiting
        } else if !brings_others {
            // Bars keep out nobody who has asked to go: their microphone is withheld while one has a seat.
            let is_asked = match self.cause {
                Cause::Ticket => !own.membership.descends_from(self.to),
                cause => cause == Cause::Regroup,
            };
            unite(cx, own, trial, is_asked).unwrap_or(Outcome::Arrived)
        } else if self.gives_way(&own.membership, &trial.membership) {
            self.merge(cx, own, trial).unwrap_or(Outcome::Arrived)
        } else {
            self.merge(cx, trial, own).unwrap_or(Outcome::Fetched)
        }
    }

    /// Whether `own` is to go into `trial`, and not the other way round.
    fn gives_way(&self, own: &Membership, trial: &Membership) -> bool {
        let is_fetched = || own.would_be_overruled_by(trial);
        (matches!(self.cause, Cause::Merge(_)) || own.ranks_after(trial))
            && (own.may_be_headed() || !is_fetched())
    }

    /// How it ends, if the trial is getting nowhere.
    fn judge_refusal(&self, cx: &mut Context, own: &Branch, trial: &mut Branch) -> Option<Outcome> {
        let (own, now) = (&own.membership, cx.now);
        let lacks_majority = trial.membership.status(now).phase == Phase::CutOff;
        let refusal = trial.membership.refusal().or(lacks_majority.then_some(Refusal::CutOff));
        // A short stall must not void a person's act.
        // Where the air is short, another branch would only take more of it.
        let is_short =
            self.cause == Cause::Regroup && trial.links.pressure(now).past == Past::Short;
        let has_waited = now - self.since >= TELL_BY * if is_short { 2 } else { 1 };
        let is_hopeless = match (refusal, self.cause) {
            (Some(Refusal::Barred | Refusal::Revoked), _) if own.channel().is_some() => None,
            (Some(Refusal::Denied | Refusal::Unanswered), _) => None,
            (Some(Refusal::Unproven), _) => {
                // Its view would stand in the way of every further attempt, and of a new ticket's word.
                if matches!(trial.role, Role::Left { .. }) || !trial.membership.has_voice() {
                    trial.close(cx.actions);
                }
                Some(true)
            }
            _ if trial.is_over() || now >= self.until => Some(true),
            // It may have been expelled since.
            (_, Cause::Merge(guide)) if own.shuts_out(&guide) => {
                if matches!(trial.role, Role::Tried(_)) {
                    trial.membership.hold_back(now);
                }
                Some(true)
            }
            // Its own vote leads on from there.
            _ if trial.membership.heading().is_some() && trial.membership.has_voice() => {
                Some(false)
            }
            // It may have merged into a third. But one that we go back to seems cut off until it seats us.
            (Some(Refusal::NoCall | Refusal::CutOff), Cause::Merge(_)) => {
                let is_resumed = matches!(trial.role, Role::Left { .. });
                Some(has_waited || !(is_resumed || own.is_headed_for(self.to)))
            }
            // Anybody can answer for an ancestor, and a real one is merged with afterwards.
            (Some(Refusal::Stalled), Cause::Regroup) => Some(
                has_waited && (trial.membership.view().is_none() || own.descends_from(self.to)),
            ),
            (Some(_), Cause::Regroup) => Some(has_waited),
            // A channel may have another branch to offer by now.
            (Some(Refusal::NoCall | Refusal::CutOff), _) if own.channel().is_some() => {
                Some(has_waited || own.offers_other_than(self.to))
            }
            _ => Some(false),
        };
        match is_hopeless {
            None if self.cause != Cause::Regroup => Some(Outcome::Rebuffed),
            Some(false) => None,
            _ => Some(Outcome::Failed),
        }
    }

    /// Works toward the vote by which `loser` goes into `winner`. `None` once it has been won.
    fn merge(&self, cx: &mut Context, loser: &mut Branch, winner: &mut Branch) -> Option<Outcome> {
        let is_voted = super::consent::is_voted(&loser.membership, [self.aim, winner.id()]);
        if !is_voted {
            if loser.membership.is_stranded(cx.now) {
                return Some(Outcome::Failed);
            } else if winner.membership.heading().is_some() {
                // It stays after all, or its people answer from elsewhere. To leave and come again costs two views.
                return Some(Outcome::Waiting);
            } else if !loser.membership.fits_into(&winner.membership) {
                return Some(Outcome::Rebuffed);
            }
        }
        if let Some(outcome) = unite(cx, loser, winner, false) {
            return Some(outcome);
        } else if is_voted {
            return loser.membership.may_stay_after_all().then_some(Outcome::Waiting);
        }
        // One that is stalled would seat none of the others.
        if let Ok(ticket) = winner.membership.invite(&winner.links, cx.addresses)
            && !winner.membership.is_stalled()
        {
            loser.lend(|it, net| it.head_for(cx.now, net, &winner.membership, &ticket));
        }
        Some(Outcome::Waiting)
    }
}

/// Has `winner` shut out all whom `loser` does. `None` once it has, or if that is not waited for.
fn unite(cx: &mut Context, loser: &Branch, winner: &mut Branch, is_asked: bool) -> Option<Outcome> {
    let Some((ours, theirs)) = loser.membership.view().zip(winner.membership.view().cloned())
    else {
        return Some(Outcome::Waiting);
    };
    // First, since that voids the vouchers too.
    if loser.membership.endangers(&theirs) {
        _ = winner.membership.close_tickets();
        return Some(Outcome::Waiting);
    }
    winner.membership.adopt_tickets(&loser.membership);
    let bars = winner.membership.unite_bars(cx.now, &ours.barred);
    // Last night's bars are put to the people, but keep nobody out of this morning's call.
    let are_old = loser.membership.is_alone_on_channel()
        && ours.barred.iter().all(|device| theirs.seat(device).is_none());
    // Nor do those of a few keep the calls apart. Each device shuts those out until the people have answered.
    let may_follow = loser.membership.may_leave_its_bars_for(&theirs)
        || loser.membership.heading().is_some_and(|it| it.to == winner.id());
    let bars = if is_asked || are_old || may_follow && bars != Bars::TooMany {
        Bars::United
    } else {
        bars
    };
    winner.awaits_bars = bars != Bars::United;
    match bars {
        Bars::United => None,
        Bars::Asking => {
            winner.membership.follow_the_people();
            Some(Outcome::Asking)
        }
        Bars::Declined => Some(Outcome::Rebuffed),
        Bars::TooMany => {
            let own = if loser.is_shown() { loser.id() } else { winner.id() };
            cx.actions.push_back(Action::Event(own, Event::Refused(Refusal::TooManyBars)));
            Some(Outcome::Rebuffed)
        }
    }
}
