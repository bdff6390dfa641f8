//! The links of a log, and the signatures that they needed when they were made.

use muster_base::{DeviceId, Signature, wire};
use serde::{Deserialize, Serialize};

use crate::types::{Certified, Change, Mandate, Request, Standing, View};

#[derive(Deserialize)]
enum Link {
    Base(View),
    Step(Certified),
}

/// What a link shows.
pub struct Finding {
    /// The view that it leads to.
    pub view: View,
    /// Whose votes chose that. Nobody's, for a view that the log starts from.
    pub voters: Vec<DeviceId>,
    /// Each device that came or went, and whose people said yes to that.
    pub fates: Vec<(DeviceId, Fate, Vec<DeviceId>)>,
}

/// How a device came or went.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "these are the words that the log prints")]
pub enum Fate {
    Joined,
    Returned,
    Left,
    Dropped,
    Expelled,
}

/// What is wrong with a link.
#[derive(Debug)]
pub enum Flaw {
    /// It does not follow this view.
    Broken(u32),
    /// No quorum signed this view.
    Uncertified(u32),
    /// A change in this view is forged.
    Unsigned(u32),
}

impl Finding {
    /// What the link in `bytes` shows after `last`. Signatures are checked only with `verify`.
    pub fn of(last: Option<&View>, bytes: &[u8], verify: bool) -> Result<Self, Flaw> {
        let broken = || Flaw::Broken(last.map_or(0, |last| last.number));
        let (certified, last) = match (wire::decode(bytes), last) {
            (Some(Link::Base(view)), _) if view.is_sound() => {
                return Ok(Self { view, voters: Vec::new(), fates: Vec::new() });
            }
            (Some(Link::Step(certified)), Some(last)) => (certified, last),
            _ => return Err(broken()),
        };
        let Certified { step, votes, .. } = &certified;
        let view = step.apply(last).ok_or_else(broken)?;
        if verify && !certified.certifies(last, &view) {
            Err(Flaw::Uncertified(view.number))
        } else if verify && !step.changes.iter().all(|change| change.is_signed(last)) {
            Err(Flaw::Unsigned(view.number))
        } else {
            let voters = votes.iter().filter_map(|vote| last.device_at(vote.0)).collect();
            let fates = step.changes.iter().flat_map(|change| change.fates(last)).collect();
            Ok(Self { view, voters, fates })
        }
    }
}

impl Certified {
    /// A quorum was a majority, of which half the list had never restarted or which was everybody.
    fn certifies(&self, view: &View, next: &View) -> bool {
        let (hash, seats) = (next.hash(), view.seats.len());
        let signed = self.votes.iter().map(|(seat, standing, signature)| {
            (*seat, (next.previous, hash, self.ballot, *standing), signature)
        });
        let expelled = |seat| view.device_at(seat).is_some_and(|it| next.barred.contains(&it));
        let counted = || self.votes.iter().filter(|vote| !expelled(vote.0));
        let sure = counted().filter(|vote| vote.1 == Standing::Sure).count();
        let blank = self.votes.iter().filter(|vote| vote.1 == Standing::Blank).count();
        let everybody = seats > 1 && self.votes.len() == seats && !view.is_majority(blank);
        view.is_majority(counted().count())
            && (2 * sure >= seats || everybody)
            && view.all_signed("muster vote", signed)
    }
}

impl Change {
    fn is_signed(&self, view: &View) -> bool {
        let call = view.charter.call;
        match self {
            Change::Seat(request, mandate) => {
                request.is_signed(view) && mandate.iter().all(|it| it.is_signed(view))
            }
            Change::Notice(device, act, signature) => {
                device.signed("muster notice", &(call, act), signature)
            }
            Change::Drop(query, witnesses) => {
                let said = witnesses.iter().map(|it| (it.0, (call, query, it.1), &it.2));
                view.all_signed("muster silence", said)
            }
            Change::Expel(mandate) => mandate.is_signed(view),
        }
    }

    fn fates(&self, view: &View) -> Vec<(DeviceId, Fate, Vec<DeviceId>)> {
        let (fate, mandate) = match self {
            Change::Seat(request, _) if view.belonging().any(|it| it.0 == request.claim.device) => {
                (Fate::Returned, None)
            }
            Change::Seat(_, mandate) => (Fate::Joined, mandate.as_ref()),
            Change::Notice(..) => (Fate::Left, None),
            Change::Drop(..) => (Fate::Dropped, None),
            Change::Expel(mandate) => (Fate::Expelled, Some(mandate)),
        };
        let yeses =
            || mandate.iter().flat_map(|it| &it.yeses).filter_map(|it| view.device_at(it.0));
        self.subjects(view).into_iter().map(|device| (device, fate, yeses().collect())).collect()
    }
}

impl Request {
    fn is_signed(&self, View { charter, .. }: &View) -> bool {
        let device = &self.claim.device;
        let mut passes = self.pass.iter().zip(&charter.channel);
        device.signed("muster request", &(charter.call, &self.claim), &self.signature)
            && self.voucher.iter().all(|(ticket, by)| ticket.signed("muster voucher", device, by))
            && passes.all(|(pass, (org, channel))| pass.admits(*org, device, channel))
    }
}

impl Mandate {
    fn is_signed(&self, view: &View) -> bool {
        let yes = (view.charter.call, &self.question, true);
        view.is_majority(self.yeses.len())
            && self.yeses.iter().all(|it| view.device_at(it.0) != Some(self.question.subject))
            && view.all_signed("muster opinion", self.yeses.iter().map(|it| (it.0, yes, &it.1)))
    }
}

impl View {
    /// Whether each of these seats, in rising order, signed its statement.
    fn all_signed<'a>(
        &self,
        purpose: &str,
        mut statements: impl Iterator<Item = (u8, impl Serialize, &'a Signature)>,
    ) -> bool {
        let mut before = None;
        statements.all(|(seat, said, signature)| {
            before.replace(seat) < Some(seat)
                && self.device_at(seat).is_some_and(|by| by.signed(purpose, &said, signature))
        })
    }
}
