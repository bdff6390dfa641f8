//! From a view to the next. Whether a step was allowed is not judged again: its voters did that.

use muster_base::{DeviceId, Digest};

use crate::types::{Absentee, Act, Change, Format, Seat, Step, View};

/// How many a view remembered of those who had left.
const MAX_LEFT: usize = 64;

impl<F: Format> Step<F> {
    pub fn apply(&self, view: &View<F>) -> Option<View<F>> {
        let mut next = view.clone();
        (next.number, next.previous) = (view.number.checked_add(1)?, view.hash());
        (next.leader, next.step) = (self.leader, Digest::of("muster step", self));
        self.changes.iter().for_each(|change| change.apply(view, &mut next));
        next.course = F::steer(self, view);
        self.ticket.into_iter().for_each(|ticket| F::open(&mut next.tickets, ticket));
        for (dropped, most) in [(true, F::most_dropped(next.seats.len())), (false, MAX_LEFT)] {
            let alike = |gone: &Absentee| gone.dropped == dropped;
            while next.absent.iter().filter(|gone| alike(gone)).count() > most {
                next.absent.remove(next.absent.iter().position(alike)?);
            }
        }
        next.is_sound().then_some(next)
    }
}

impl<F: Format> Change<F> {
    /// The devices whose seats it gives or takes.
    pub fn subjects(&self, view: &View<F>) -> Vec<DeviceId> {
        match self {
            Change::Seat(request, _) => vec![request.claim.device],
            Change::Notice(leaver, Act::Leave(_) | Act::StepOut(_), _) => vec![*leaver],
            Change::Notice(..) | Change::Ahead => Vec::new(),
            Change::Expel(mandate) => vec![mandate.question.subject],
            Change::Drop(query, witnesses) => {
                let answers = Vec::from_iter(F::testimony(witnesses).take(F::MAX_SEATS));
                let silent = |(suspect, bit): &(&DeviceId, usize)| {
                    let agree = answers.iter().filter(|silent| silent.contains(*bit));
                    view.position(suspect).is_some_and(|at| view.seats[at].since <= query.basis)
                        && view.is_majority(agree.count())
                };
                let fresh = view.number.checked_sub(query.basis).is_some_and(|age| age <= 32);
                let suspects = query.suspects.iter().zip(0..F::MAX_SEATS).filter(|_| fresh);
                suspects.filter(silent).map(|(suspect, _)| *suspect).collect()
            }
        }
    }

    pub fn cancels_tickets(&self) -> bool {
        matches!(self, Change::Expel(_) | Change::Notice(_, Act::CancelTickets(_), _))
    }

    fn apply(&self, view: &View<F>, next: &mut View<F>) {
        if self.cancels_tickets() {
            next.tickets.clear();
        }
        if let Change::Notice(_, Act::Strike(_, places), _) = self {
            let dropped = view.absent.iter().filter(|gone| gone.dropped).enumerate();
            for (_, struck) in dropped.filter(|(place, _)| places.contains(*place)) {
                let listed = next.absent.iter_mut().filter(|gone| gone.device == struck.device);
                listed.for_each(|gone| gone.dropped = false);
            }
        }
        for device in self.subjects(view) {
            next.absent.retain(|gone| gone.device != device);
            let at = next.position(&device);
            match (self, at.map(|at| next.seats.remove(at))) {
                (Change::Seat(request, _), _) => {
                    let (claim, since) = (&request.claim, next.number);
                    let (incarnation, name, kind) =
                        (claim.incarnation, claim.name.clone(), claim.kind.clone());
                    let seat =
                        Seat { device, incarnation, key: claim.key.clone(), name, kind, since };
                    next.seats.insert(at.unwrap_or(next.seats.len()), seat);
                }
                (Change::Expel(_), _) => next.barred.push(device),
                (_, Some(Seat { name, since, .. })) => {
                    let dropped = matches!(self, Change::Drop(..));
                    let since = if dropped { since } else { next.number };
                    next.absent.push(Absentee { device, name, since, dropped });
                }
                (_, None) => {}
            }
        }
    }
}
