//! A step: the changes that turn one view into the next.
//!
//! Validity depends only on the view and the step. If it depended on anything local, a step that
//! half the call accepted and half refused could block the call for ever.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use muster_base::{BranchId, DeviceId, Digest};
use serde::{Deserialize, Serialize};

use crate::evidence::{Act, Admission, Mandate, Question, Request, SignedAct};
use crate::limits::{MAX_LEFT, MAX_TICKETS, MAX_UNSUMMED, most_dropped};
use crate::{
    Absentee, Cause, Content, Grounds, HangUp, Lesson, Listing, Motion, Seat, Silence, View,
};

/// How many views [`Step::apply_once`] can find again.
const REMEMBERED: usize = 32;

/// What a ballot decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The changes, in order.
    pub changes: Vec<Change>,
    /// Who leads the next view.
    pub leader: DeviceId,
    /// The public half of a ticket to open.
    pub ticket: Option<DeviceId>,
    /// The keying travels beside the step, so that chains and disks can do without it.
    pub keying: Digest,
}

/// One change, with its evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The grounds are for a newcomer.
    Seat(Arc<Request>, Option<Box<Grounds>>),
    /// A leave, the end of the open tickets, a guest who is let in, or a merge.
    Act(SignedAct),
    /// The silent lose their seats.
    Drop(Silence),
    /// A device is barred.
    Expel(Mandate),
    /// Hang-ups and names from a relative.
    Learn(Arc<Lesson>),
    /// Changes nothing, and comes last. Only a step that says so gets votes [ahead](crate::Ahead).
    Ahead,
}

impl Step {
    /// The next view, unless the step does not fit `view`. Signatures are not checked: a
    /// certificate vouches for them, and voters call [`Self::is_signed`].
    pub fn apply(&self, view: &View) -> Option<View> {
        let mut next = Content {
            number: view.number.next(),
            previous: view.hash(),
            leader: self.leader,
            step: Digest::of("muster step", self),
            ..Content::clone(view)
        };
        let mut subjects: Vec<_> =
            self.changes.iter().flat_map(|change| change.subjects(view)).collect();
        subjects.extend(self.changes.iter().filter_map(Change::restayer));
        subjects.sort_unstable();
        // The expelled count toward no majority, so two at once could leave none to be had.
        let expelled = self.expelled().filter(|device| view.seat(device).is_some()).count();
        if expelled > 1 || subjects.windows(2).any(|pair| pair[0] == pair[1]) {
            return None;
        }
        for change in &self.changes {
            change.apply(view, &mut next)?;
        }
        self.changes.iter().for_each(|change| change.close_tickets(&mut next));
        // The relative may seat whom this step bars, or be that one's forgery.
        if self.expelled().next().is_some() {
            (next.course.since, next.course.heading) = (next.number, None);
        }
        next.hang_ups =
            next.hang_ups.saturating_add(self.hang_ups(view.branch_id()).count() as u32);
        next.course.rump.follow(view, self);
        self.ticket.into_iter().for_each(|ticket| next.open_ticket(ticket));
        forget_oldest(&mut next.absent, true, most_dropped(next.seats.len()));
        forget_oldest(&mut next.absent, false, MAX_LEFT);
        next.prune_lines();
        View::check(next).ok()
    }

    /// Like [`Self::apply`], but gives the very view that this thread still holds, if it has made it
    /// before: for the proposal, say, or for another peer of a simulation. Making one hashes every seat.
    pub fn apply_once(&self, view: &View) -> Option<Arc<View>> {
        thread_local!(static MADE: RefCell<VecDeque<(Digest, Weak<View>)>> = RefCell::default());
        if view.seats.len() <= MAX_UNSUMMED {
            return self.apply(view).map(Arc::new);
        }
        let recipe = Digest::of("muster step applied", &(view.hash(), self));
        MADE.with_borrow_mut(|made| {
            made.iter().find(|it| it.0 == recipe).and_then(|it| it.1.upgrade()).or_else(|| {
                let next = Arc::new(self.apply(view)?);
                made.push_front((recipe, Arc::downgrade(&next)));
                made.truncate(REMEMBERED);
                Some(next)
            })
        })
    }

    /// Whether every change carries the signatures that it needs in `view`.
    pub fn is_signed(&self, view: &View) -> bool {
        self.changes.iter().all(|change| match change {
            Change::Seat(request, _) => {
                request.is_signed(&view.charter)
                    && change.mandate().is_none_or(|yes| yes.is_signed(view))
            }
            Change::Act(signed) => signed.is_signed(view.branch_id()),
            Change::Drop(silence) => silence.is_signed(view),
            Change::Expel(mandate) => mandate.is_signed(view),
            Change::Learn(lesson) => lesson.is_signed(view.branch_id()),
            Change::Ahead => true,
        })
    }

    /// The requests that it grants.
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.changes.iter().filter_map(|change| match change {
            Change::Seat(request, _) => Some(&**request),
            _ => None,
        })
    }

    /// The hang-ups that it records, in branch `branch_id`.
    pub fn hang_ups(&self, branch_id: BranchId) -> impl Iterator<Item = HangUp> {
        self.changes.iter().flat_map(move |change| match change {
            Change::Act(signed) => Vec::from_iter(HangUp::of(branch_id, signed)),
            Change::Learn(lesson) => lesson.hang_ups().to_vec(),
            _ => Vec::new(),
        })
    }

    /// Whom it bars.
    pub fn expelled(&self) -> impl Iterator<Item = DeviceId> {
        self.changes.iter().filter_map(|change| match change {
            Change::Expel(mandate) => Some(mandate.question.subject),
            _ => None,
        })
    }
}

impl Change {
    /// The devices whose seats it gives or takes. A step changes each device once at most.
    pub fn subjects(&self, view: &View) -> Vec<DeviceId> {
        match self {
            Change::Seat(request, _) => vec![request.claim.device],
            Change::Act(SignedAct { device, act, .. }) if act.gives_up_seat() => vec![*device],
            Change::Act(_) | Change::Learn(_) | Change::Ahead => vec![],
            Change::Drop(silence) => silence.dropped(view),
            Change::Expel(mandate) => vec![mandate.question.subject],
        }
    }

    /// The device that it leaves its seat to, in another stay. That counts as the device's one change.
    fn restayer(&self) -> Option<DeviceId> {
        match self {
            Change::Act(SignedAct { device, act: Act::Restay { .. }, .. }) => Some(*device),
            _ => None,
        }
    }

    /// The people's yes that it rests on.
    pub fn mandate(&self) -> Option<&Mandate> {
        match self {
            Change::Seat(_, grounds) => grounds.as_ref()?.mandate.as_ref(),
            Change::Expel(mandate) => Some(mandate),
            _ => None,
        }
    }

    /// Whether it closes every open ticket.
    pub fn closes_tickets(&self) -> bool {
        self.cancels_tickets()
            || matches!(
                self,
                Change::Expel(_) | Change::Act(SignedAct { act: Act::CloseTickets(_), .. })
            )
    }

    /// Whether that is this branch's own decision, and does not only repeat a relative's.
    pub fn cancels_tickets(&self) -> bool {
        match self {
            Change::Expel(mandate) => mandate.question.cause != Cause::Bar,
            Change::Act(signed) => matches!(signed.act, Act::CancelTickets(_)),
            _ => false,
        }
    }

    pub(crate) fn close_tickets(&self, next: &mut Content) {
        if self.closes_tickets() {
            next.close_tickets(self.cancels_tickets());
        }
    }

    fn apply(&self, view: &View, next: &mut Content) -> Option<()> {
        match self {
            Change::Seat(request, grounds) => {
                let claim = &request.claim;
                let is_newcomer = request.judge(view).ok()? == Admission::Newcomer;
                let asked =
                    self.mandate().is_some_and(|yes| yes.question == Question::admit(claim));
                if (is_newcomer && view.charter.ask) != asked {
                    return None;
                } else if view.takes_card(request) {
                    next.enter_by(&claim.device, request.pass.as_ref()?);
                } else if is_newcomer {
                    next.enter(
                        &claim.device,
                        view.line_for(request, grounds.as_ref().map(|it| &it.line)),
                    );
                }
                let seat = Arc::new(Seat {
                    device: claim.device,
                    stay: claim.stay(view),
                    incarnation: claim.incarnation,
                    key: claim.key.clone(),
                    name: claim.name.clone(),
                    kind: claim.kind,
                    since: next.number,
                });
                next.unlist(&claim.device);
                match next.seats.iter_mut().find(|old| old.device == claim.device) {
                    Some(old) => *old = seat,
                    None => next.seats.push(seat),
                }
            }
            Change::Act(signed) if signed.applies(view) => {
                self.subjects(view).iter().for_each(|leaver| unseat(next, leaver, false));
                match signed.act {
                    Act::Head(_, heading) => {
                        (next.course.since, next.course.heading) = (next.number, heading)
                    }
                    Act::StepOut(_) => next.list_elsewhere((&**view.seat(&signed.device)?).into()),
                    // The first and the last are those that members give out.
                    Act::OpenTicket { ticket, .. }
                        if !next.tickets.contains(&ticket) && next.tickets.len() < MAX_TICKETS =>
                    {
                        next.tickets.insert(1, ticket)
                    }
                    Act::OpenTicket { .. } => {}
                    Act::CloseGiven(ticket) => next.close_given(&ticket),
                    Act::LetIn(guest, link) => next.let_in(&guest, link),
                    Act::Restay { to, .. } => {
                        let seat = next.seats.iter_mut().find(|it| it.device == signed.device)?;
                        Arc::make_mut(seat).stay = to
                    }
                    Act::Leave { .. } | Act::CancelTickets(_) | Act::CloseTickets(_) => {}
                }
            }
            Change::Drop(silence) => {
                silence.dropped(view).iter().for_each(|silent| unseat(next, silent, true))
            }
            Change::Expel(Mandate {
                question: Question { motion: Motion::Expel, subject, .. },
                ..
            }) if !view.barred.contains(subject) => {
                next.seats.retain(|seat| seat.device != *subject);
                next.unlist(subject);
                Arc::make_mut(&mut next.barred).push(*subject);
            }
            Change::Learn(lesson) if lesson.applies(view) => lesson.apply(next),
            Change::Ahead => {}
            Change::Act(_) | Change::Expel(_) | Change::Learn(_) => return None,
        }
        Some(())
    }
}

fn unseat(next: &mut Content, device: &DeviceId, dropped: bool) {
    let Some(at) = next.seats.iter().position(|seat| seat.device == *device) else { return };
    let seat = next.seats.remove(at);
    // A cut-off member asks to return before it knows of its drop; a leaver knows of its leave.
    let since = if dropped { seat.since } else { next.number };
    next.absent.push(Listing::from(&*seat).absent(since, dropped));
}

/// Keeps the newest `keep` of those who were `dropped`, or of those who left.
pub(crate) fn forget_oldest(absent: &mut Vec<Arc<Absentee>>, dropped: bool, keep: usize) {
    let mut excess =
        absent.iter().filter(|gone| gone.dropped == dropped).count().saturating_sub(keep);
    absent.retain(|gone| {
        let forget = gone.dropped == dropped && excess > 0;
        excess -= usize::from(forget);
        !forget
    });
}
