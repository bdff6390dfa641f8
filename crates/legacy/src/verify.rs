//! The links of a log, and the signatures that they needed when they were made.

use muster_base::{BranchId, DeviceId, Digest, Name, Signature, wire};
use serde::{Deserialize, Serialize};

use crate::types::{Act, Change, Format, Mandate, Request, Step, View};
use crate::v1::V1;
use crate::v2::V2;
use crate::v3::V3;

/// The view that one call's links have led to so far.
#[derive(Default)]
pub struct Chain {
    first: Option<View<V1>>,
    second: Option<View<V2>>,
    third: Option<View<V3>>,
}

#[derive(Deserialize)]
#[serde(bound = "")]
enum Link<F: Format> {
    Base(View<F>),
    Step(Step<F>, F::Certificate),
}

/// What a link shows: the view that it leads to, and how that came about.
pub struct Finding {
    /// The call's id.
    pub branch_id: BranchId,
    /// What people called it.
    pub name: Name,
    /// The calls that it followed, nearest first.
    pub ancestors: Vec<BranchId>,
    /// The last known view of the nearest of those.
    pub parted_at: Option<u32>,
    /// The view's place in the call's sequence.
    pub number: u32,
    /// What its votes signed, and its safety code came from.
    pub hash: Digest,
    /// Who was seated, most senior first.
    pub seats: Vec<(DeviceId, Name)>,
    /// The former members that it still listed.
    pub absent: Vec<(DeviceId, Name)>,
    /// Whom it barred.
    pub barred: Vec<DeviceId>,
    /// Whose votes chose it. Nobody's, for a view that the log starts from.
    pub voters: Vec<DeviceId>,
    /// Each device that came or went, and who said yes to that.
    pub fates: Vec<(DeviceId, Fate, Vec<DeviceId>)>,
}

/// How a device came or went.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "these are the words that the log prints")]
pub enum Fate {
    Joined,
    Returned,
    Left,
    SteppedOut,
    Dropped,
    Expelled(Option<Cause>),
    Upheld,
}

/// Why a question was put, from format 3 on.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the words that the log prints")]
pub enum Cause {
    Person,
    Bar,
    Notice,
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

impl Chain {
    /// What the next `link`, of this `format`, shows. Signatures are checked only with `verify`.
    pub fn follow(&mut self, format: u32, link: &[u8], verify: bool) -> Result<Finding, Flaw> {
        match format {
            1 => follow(&mut self.first, link, verify),
            2 => follow(&mut self.second, link, verify),
            3 => follow(&mut self.third, link, verify),
            _ => Err(Flaw::Broken(0)),
        }
    }
}

fn follow<F: Format>(
    last: &mut Option<View<F>>,
    link: &[u8],
    verify: bool,
) -> Result<Finding, Flaw> {
    let broken = Flaw::Broken(last.as_ref().map_or(0, |last| last.number));
    let (view, voters, fates) = match (wire::decode::<Link<F>>(link), &*last) {
        (Some(Link::Base(view)), _) if view.is_sound() => (view, Vec::new(), Vec::new()),
        (Some(Link::Step(step, certificate)), Some(last)) => {
            let view = step.apply(last).ok_or(broken)?;
            if verify && !F::certifies(&certificate, last, &view) {
                return Err(Flaw::Uncertified(view.number));
            } else if verify && !step.changes.iter().all(|change| change.is_signed(last)) {
                return Err(Flaw::Unsigned(view.number));
            }
            let voters = F::voters(&certificate).filter_map(|seat| last.device_at(seat)).collect();
            (view, voters, step.changes.iter().flat_map(|change| change.fates(last)).collect())
        }
        _ => return Err(broken),
    };
    let (view, owned) = (last.insert(view), |(device, name): (_, &Name)| (device, name.clone()));
    Ok(Finding {
        branch_id: view.charter.branch_id,
        name: view.charter.name.clone(),
        ancestors: view.charter.ancestors.iter().map(|(branch_id, _)| *branch_id).collect(),
        parted_at: view.charter.ancestors.first().map(|(_, at)| F::parting(*at).0),
        number: view.number,
        hash: view.hash(),
        seats: view.members().map(owned).collect(),
        absent: view.absentees().map(owned).collect(),
        barred: view.barred.clone(),
        voters,
        fates,
    })
}

impl<F: Format> Change<F> {
    fn is_signed(&self, view: &View<F>) -> bool {
        let branch_id = view.charter.branch_id;
        match self {
            Change::Seat(request, mandate) => {
                request.is_signed(view) && mandate.iter().all(|it| it.is_signed(view))
            }
            Change::Notice(device, act, signature) => {
                device.signed("muster notice", &(branch_id, act), signature)
            }
            Change::Drop(query, witnesses) => F::have_signed(witnesses, view, query),
            Change::Expel(mandate) => mandate.is_signed(view),
            Change::Ahead => true,
        }
    }

    fn fates(&self, view: &View<F>) -> Vec<(DeviceId, Fate, Vec<DeviceId>)> {
        let (fate, mandate) = match self {
            Change::Seat(request, _) if view.belonging().any(|it| it.0 == request.claim.device) => {
                (Fate::Returned, None)
            }
            Change::Seat(_, mandate) => (Fate::Joined, mandate.as_ref()),
            Change::Notice(_, Act::StepOut(_), _) => (Fate::SteppedOut, None),
            Change::Notice(..) | Change::Ahead => (Fate::Left, None),
            Change::Drop(..) => (Fate::Dropped, None),
            Change::Expel(it) => match F::cause(&it.question) {
                None if it.question.id >> 32 == 0 => (Fate::Upheld, Some(it)),
                cause => (Fate::Expelled(cause), Some(it)),
            },
        };
        let yeses =
            || mandate.iter().flat_map(|it| &it.yeses).filter_map(|it| view.device_at(it.0));
        self.subjects(view).into_iter().map(|device| (device, fate, yeses().collect())).collect()
    }
}

impl<F: Format> Request<F> {
    fn is_signed(&self, View { charter, .. }: &View<F>) -> bool {
        let device = &self.claim.device;
        let mut passes = self.pass.iter().zip(&charter.channel);
        device.signed("muster request", &(charter.branch_id, &self.claim), &self.signature)
            && self.voucher.iter().all(|(ticket, by)| ticket.signed("muster voucher", device, by))
            && passes.all(|(pass, (org, channel))| pass.admits(*org, device, channel))
    }
}

impl<F: Format> Mandate<F> {
    fn is_signed(&self, view: &View<F>) -> bool {
        let yes = (view.charter.branch_id, &self.question, true);
        view.is_majority(self.yeses.len())
            && self.yeses.iter().all(|it| view.device_at(it.0) != Some(self.question.subject))
            && view.all_signed("muster opinion", self.yeses.iter().map(|it| (it.0, yes, &it.1)))
    }
}

impl<F: Format> View<F> {
    /// Whether each of these seats, in rising order, signed its statement.
    pub fn all_signed<'a>(
        &self,
        purpose: &str,
        mut statements: impl Iterator<Item = (u16, impl Serialize, &'a Signature)>,
    ) -> bool {
        let mut before = None;
        statements.all(|(seat, said, signature)| {
            before.replace(seat) < Some(seat)
                && self.device_at(seat).is_some_and(|by| by.signed(purpose, &said, signature))
        })
    }
}
