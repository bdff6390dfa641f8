//! What a branch learns from a relative: who has hung up there, and who is missing there.
//!
//! A hang-up names a [stay](Stay), which is the same in every branch. So it ends the right one wherever and
//! whenever it is shown, and nobody has to know whether it came before or after a seat.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Identity, Name, Signature};
use muster_book::{Stay, StayId};
use serde::{Deserialize, Serialize};

use crate::limits::{LESSON_VIEWS, MAX_ELSEWHERE, MAX_LESSON};
use crate::{Absentee, Act, Content, Seat, SignedAct, View, ViewNumber};

const PURPOSE: &str = "muster lesson";

/// Somebody on a roll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Who, and since which join.
    pub stay: Stay,
    /// What it calls itself.
    pub name: Name,
    /// False for a recorder or a gateway, whom no roll call is for.
    pub is_person: bool,
}

/// A device's own word that it has hung up. It holds in every branch of the call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HangUp {
    /// The branch in which it signed.
    branch_id: BranchId,
    leave: SignedAct,
}

/// What one member brings from its own book. It takes no seat, and gives no right to one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lesson {
    teacher: DeviceId,
    basis: ViewNumber,
    hang_ups: Vec<HangUp>,
    names: Vec<Listing>,
    signature: Signature,
}

impl From<&Seat> for Listing {
    fn from(seat: &Seat) -> Self {
        let stay = Stay { device: seat.device, id: seat.stay };
        Self { stay, name: seat.name.clone(), is_person: seat.kind.is_person() }
    }
}

impl From<&Absentee> for Listing {
    fn from(gone: &Absentee) -> Self {
        let stay = Stay { device: gone.device, id: gone.stay };
        Self { stay, name: gone.name.clone(), is_person: gone.is_person }
    }
}

impl Listing {
    /// The same, as a former member that was `dropped` or else left.
    pub fn absent(self, since: ViewNumber, dropped: bool) -> Arc<Absentee> {
        let Self { stay: Stay { device, id: stay }, name, is_person } = self;
        Arc::new(Absentee { device, stay, name, is_person, since, dropped })
    }
}

impl HangUp {
    /// The hang-up in what was signed for branch `branch_id`, if that is one.
    pub fn of(branch_id: BranchId, signed: &SignedAct) -> Option<Self> {
        matches!(signed.act, Act::Leave { .. }).then(|| Self { branch_id, leave: signed.clone() })
    }

    /// Who has hung up.
    pub fn device(&self) -> DeviceId {
        self.leave.device
    }

    /// The stays that it ends.
    pub fn stays(&self) -> impl Iterator<Item = Stay> + use<> {
        let device = self.device();
        let ids = match self.leave.act {
            Act::Leave { stay, former, .. } => [Some(stay), former],
            _ => [None; 2],
        };
        ids.into_iter().flatten().map(move |id| Stay { device, id })
    }

    /// Whether its device signed it, in branch `branch_id` or a relative.
    pub fn is_signed(&self, branch_id: BranchId) -> bool {
        self.branch_id.call_id() == branch_id.call_id() && self.leave.is_signed(self.branch_id)
    }
}

impl Lesson {
    /// Signs, as a member of `view`.
    pub fn new(view: &View, hang_ups: Vec<HangUp>, names: Vec<Listing>, by: &Identity) -> Self {
        let signature = by.attest(PURPOSE, &(view.branch_id(), view.number, &hang_ups, &names));
        Self { teacher: by.device(), basis: view.number, hang_ups, names, signature }
    }

    /// Who has signed it.
    pub fn teacher(&self) -> DeviceId {
        self.teacher
    }

    /// The hang-ups in it.
    pub fn hang_ups(&self) -> &[HangUp] {
        &self.hang_ups
    }

    /// Whether it holds just these.
    pub fn says(&self, hang_ups: &[HangUp], names: &[Listing]) -> bool {
        self.hang_ups == hang_ups && self.names == names
    }

    /// Whether it is a member's, is recent, and would change `view`.
    pub fn applies(&self, view: &View) -> bool {
        let ends_one = || view.missing().any(|it| self.ends(it.stay));
        view.seat(&self.teacher).is_some()
            && view.number.0.checked_sub(self.basis.0).is_some_and(|age| age <= LESSON_VIEWS)
            && self.hang_ups.len().max(self.names.len()) <= MAX_LESSON
            && (ends_one() || self.names.iter().any(|it| view.lacks(it)))
    }

    /// Whether its teacher signed it for `branch_id`, and each leaver its own hang-up.
    pub fn is_signed(&self, branch_id: BranchId) -> bool {
        let said = (branch_id, self.basis, &self.hang_ups, &self.names);
        self.teacher.attested(PURPOSE, &said, &self.signature)
            && self.hang_ups.iter().all(|it| it.is_signed(branch_id))
    }

    pub(crate) fn apply(&self, next: &mut Content) {
        for name in Vec::from_iter(next.elsewhere.extract_if(.., |it| self.ends(it.stay))) {
            if next.absent.iter().all(|gone| gone.device != name.stay.device) {
                next.absent.push(Arc::unwrap_or_clone(name).absent(ViewNumber::default(), false));
            }
        }
        for gone in next.absent.iter_mut().filter(|it| it.dropped) {
            if self.ends(Listing::from(&**gone).stay) {
                // One who has joined again in the relative has not left the call.
                *gone = match self.names.iter().find(|it| it.stay.device == gone.device) {
                    Some(again) => again.clone().absent(gone.since, true),
                    None => Listing::from(&**gone).absent(gone.since, false),
                };
            }
        }
        for name in &self.names {
            if next.lacks(name) {
                next.list_elsewhere(name.clone());
            }
        }
    }

    fn ends(&self, stay: Stay) -> bool {
        self.hang_ups.iter().flat_map(HangUp::stays).any(|it| it == stay)
    }
}

impl Content {
    /// Who is on the roll, and has no seat: the dropped, and those who are elsewhere.
    pub fn missing(&self) -> impl Iterator<Item = Listing> {
        let dropped = self.absent.iter().filter(|it| it.dropped).map(|it| Listing::from(&**it));
        dropped.chain(self.elsewhere.iter().map(|it| Listing::clone(it)))
    }

    /// The stay of `device`, if it is seated or missing.
    pub fn stay_of(&self, device: &DeviceId) -> Option<StayId> {
        let seated = self.seats.iter().find(|it| it.device == *device).map(|it| it.stay);
        let dropped = || self.absent.iter().find(|it| it.device == *device && it.dropped);
        let elsewhere = || self.elsewhere.iter().find(|it| it.stay.device == *device);
        seated.or_else(|| dropped().map(|it| it.stay)).or_else(|| elsewhere().map(|it| it.stay.id))
    }

    /// Whether `name` is a person's whom the roll lacks, and who is not known to have gone.
    pub fn lacks(&self, name: &Listing) -> bool {
        let Stay { device, id } = name.stay;
        name.is_person
            && self.stay_of(&device).is_none()
            && !self.barred.contains(&device)
            && self.absent.iter().all(|it| (it.device, it.stay) != (device, id))
    }

    /// Whether `device` is among [`Self::elsewhere`].
    pub fn is_elsewhere(&self, device: &DeviceId) -> bool {
        self.elsewhere.iter().any(|it| it.stay.device == *device)
    }

    /// Takes `device` off the lists of those who have no seat.
    pub fn unlist(&mut self, device: &DeviceId) {
        self.absent.retain(|gone| gone.device != *device);
        self.elsewhere.retain(|it| it.stay.device != *device);
    }

    pub(crate) fn list_elsewhere(&mut self, name: Listing) {
        self.elsewhere.extend(name.is_person.then(|| Arc::new(name)));
        self.elsewhere.drain(..self.elsewhere.len().saturating_sub(MAX_ELSEWHERE));
    }
}
