//! From a view to the next. Whether a step was allowed is not judged again: its voters did that.

use muster_base::{DeviceId, Digest};

use crate::types::{Absentee, Act, Change, Format, MAX_SEATS, Seat, Step, View};

const MAX_TICKETS: usize = 8;
/// How many a view remembered of those who were dropped, and of those who left.
const REMEMBERED: [(bool, usize); 2] = [(true, 128), (false, 64)];

impl<F: Format> Step<F> {
    pub fn apply(&self, view: &View<F>) -> Option<View<F>> {
        let mut next = view.clone();
        (next.number, next.previous) = (view.number.checked_add(1)?, view.hash());
        (next.leader, next.step) = (self.leader, Digest::of("muster step", self));
        self.changes.iter().for_each(|change| change.apply(view, &mut next));
        next.tickets.extend(self.ticket);
        next.tickets.drain(..next.tickets.len().saturating_sub(MAX_TICKETS));
        for (dropped, most) in REMEMBERED {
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
            Change::Notice(leaver, Act::Leave(_), _) => vec![*leaver],
            Change::Notice(..) => Vec::new(),
            Change::Expel(mandate) => vec![mandate.question.subject],
            Change::Drop(query, witnesses) => {
                let answers = Vec::from_iter(F::testimony(witnesses).take(MAX_SEATS));
                let silent = |(suspect, bit): &(&DeviceId, u32)| {
                    let agree = answers.iter().filter(|silent| *silent >> bit & 1 == 1);
                    view.position(suspect).is_some_and(|at| view.seats[at].since <= query.basis)
                        && view.is_majority(agree.count())
                };
                let fresh = view.number.checked_sub(query.basis).is_some_and(|age| age <= 32);
                let suspects = query.suspects.iter().zip(0..u128::BITS).filter(|_| fresh);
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
        for device in self.subjects(view) {
            next.absent.retain(|gone| gone.device != device);
            let at = next.position(&device);
            match (self, at.map(|at| next.seats.remove(at))) {
                (Change::Seat(request, _), _) => {
                    let (claim, since) = (&request.claim, next.number);
                    let (incarnation, name, kind) =
                        (claim.incarnation, claim.name.clone(), claim.kind);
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
