//! Signed statements: the opinions that a view's changes rest on.
//!
//! Each names its call and the seat or view that it is about, so a replay changes nothing. Judging
//! one needs only the view, never a clock, a secret or a local opinion.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Name, Signature};
use muster_org::Pass;
use serde::{Deserialize, Serialize};

use crate::voucher::Voucher;
use crate::{Charter, Heading, Link, MAX_TICKETS, SeatIndex, SeatKey, StayId, View, ViewNumber};

/// A device asks for a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// What the device has signed.
    pub claim: Claim,
    signature: Signature,
    /// Its proof of a ticket.
    pub voucher: Option<Voucher>,
    /// For a channel's call: the organisation's word that the device may enter.
    pub pass: Option<Pass>,
}

/// What a device says of the seat that it asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Who signs.
    pub device: DeviceId,
    /// Its present life.
    pub incarnation: Incarnation,
    /// What the incarnation will vote with.
    pub key: SeatKey,
    /// What the device calls itself.
    pub name: Name,
    /// What it says it is.
    pub kind: crate::Kind,
    /// A view that the device has heard of. Any later seat or leave of the device voids the claim.
    pub basis: ViewNumber,
    /// The hash of its MLS key package.
    pub key_package: Digest,
    /// Why it asks.
    pub purpose: Purpose,
}

/// Why a device asks for a seat, and so which stay that is part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To go on with the stay that the view lists.
    Return,
    /// The same, even if this incarnation has a seat, because it lacks the key.
    Rekey,
    /// To begin this incarnation's first stay.
    Join,
    /// To go on with this stay from a relative, or to begin it after a hang-up.
    Bring(StayId),
}

impl Claim {
    /// The stay of the seat that it would get after `view`.
    pub(crate) fn stay(&self, view: &View) -> StayId {
        let afresh = || StayId::of(&(self.incarnation, view.number));
        match self.purpose {
            Purpose::Return | Purpose::Rekey => view.stay_of(&self.device).unwrap_or_else(afresh),
            Purpose::Join => StayId::first_of(self.incarnation),
            Purpose::Bring(stay) => stay,
        }
    }
}

/// What a valid request would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Replace the device's seat.
    Reseat,
    /// Bring back a dropped member.
    Return,
    /// Admit the holder of a ticket or a pass.
    Newcomer,
}

/// Why a request can do nothing in some view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It was expelled.
    Barred,
    /// It already has what it asks for.
    Seated,
    /// Its basis is newer than the view.
    Early,
    /// The device has had a seat, or left, since its basis.
    Stale,
    /// It is a newcomer with no open ticket.
    NoTicket,
}

impl Request {
    /// Signs `claim`.
    pub fn new(
        branch_id: BranchId,
        claim: Claim,
        identity: &Identity,
        voucher: Option<Voucher>,
    ) -> Self {
        let signature = identity.attest("muster request", &(branch_id, &claim));
        Self { signature, voucher, pass: None, claim }
    }

    /// Checks all but the signatures, which cost more.
    pub fn judge(&self, view: &View) -> Result<Admission, Objection> {
        let Claim { device, incarnation, basis, purpose, .. } = self.claim;
        let seat = view.seat(&device);
        let rekey = purpose == Purpose::Rekey;
        let since = seat.map(|seat| seat.since).or(view.absentee(&device).map(|gone| gone.since));
        if view.barred.contains(&device) {
            Err(Objection::Barred)
        } else if basis > view.number {
            Err(Objection::Early)
        } else if seat
            .is_some_and(|seat| seat.incarnation == incarnation && !(rekey && basis >= seat.since))
        {
            Err(Objection::Seated)
        } else if since.is_some_and(|since| basis < since) {
            Err(Objection::Stale)
        } else if seat.is_some() {
            Ok(Admission::Reseat)
        } else if view.dropped(&device) {
            Ok(Admission::Return)
        } else if self.is_invited(view) {
            Ok(Admission::Newcomer)
        } else {
            Err(Objection::NoTicket)
        }
    }

    /// Whether it shows an open ticket, or a pass at a channel's call, or a member has let it in.
    pub fn is_invited(&self, view: &View) -> bool {
        view.takes_card(self)
            || view.lines.expects((&self.claim.device).into())
            || self.voucher.is_some_and(|voucher| view.tickets.contains(&voucher.ticket))
    }

    /// The same, for a step after `view`. A voucher decides nothing there unless it admits a newcomer, and
    /// would cost every member its bytes and its check.
    pub fn for_step(self: &Arc<Self>, view: &View) -> Arc<Self> {
        let is_needed = self.judge(view) == Ok(Admission::Newcomer) && !view.takes_card(self);
        match self.voucher.is_some() && !is_needed {
            true => Arc::new(Self { voucher: None, ..Self::clone(self) }),
            false => self.clone(),
        }
    }

    /// Whether the claim, and any voucher or pass, are well signed.
    pub fn is_signed(&self, charter: &Charter) -> bool {
        let branch_id = charter.branch_id;
        let passes = self.pass.as_ref().zip(charter.channel.as_ref());
        let device = &self.claim.device;
        device.attested("muster request", &(branch_id, &self.claim), &self.signature)
            && self.voucher.is_none_or(|voucher| voucher.is_for(device))
            && passes
                .is_none_or(|(pass, (org, channel))| pass.admits(*org, &self.claim.device, channel))
    }
}

/// How a claim names a key package.
pub fn key_package_digest(key_package: &[u8]) -> Digest {
    Digest::of("muster key package", serde_bytes::Bytes::new(key_package))
}

/// What one member may decide alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Hang up.
    Leave {
        /// The view that gave the seat.
        since: ViewNumber,
        /// The seat's stay.
        stay: StayId,
        /// One that this has replaced with no hang-up, as after the loss of a disk. A relative may still list it.
        former: Option<StayId>,
    },
    /// Cancel this ticket and all that are open with it.
    CancelTickets(DeviceId),
    /// Merge into a relative, or no longer. The member has judged that by the bars of this view.
    Head(ViewNumber, Option<Heading>),
    /// Give up the seat that this view gave. Nobody has hung up: the person is in a relative.
    StepOut(ViewNumber),
    /// Close this ticket and all that are open with it, because a relative has cancelled one. Only those who
    /// have seen that cancel can tell whom it spares, so this is none.
    CloseTickets(DeviceId),
    /// This device counts as if it had come by this link. It needs no ticket then.
    LetIn(DeviceId, Link),
    /// Open a ticket of a relative that is merging into this branch. Both have the other ticket open, so neither
    /// has cancelled anything since they parted.
    OpenTicket {
        /// The relative's.
        ticket: DeviceId,
        /// The one that they share.
        beside: DeviceId,
    },
    /// Close a ticket that is not open here: its signer has given it out in a relative, and is about to cancel.
    CloseGiven(DeviceId),
    /// Keep the seat, its leaf and its vote, in another stay. Unlike a new seat, a leader can propose its own.
    Restay {
        /// The view that gave the seat.
        since: ViewNumber,
        /// The stay that the seat names.
        from: StayId,
        /// The one that the person is in.
        to: StayId,
    },
}

impl Act {
    /// Whether its signer goes.
    pub fn gives_up_seat(&self) -> bool {
        matches!(self, Self::Leave { .. } | Self::StepOut(_))
    }
}

/// An act, signed by the member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedAct {
    /// Who signs.
    pub device: DeviceId,
    /// What it does.
    pub act: Act,
    signature: Signature,
}

impl SignedAct {
    /// Signs `act`.
    pub fn new(branch_id: BranchId, act: Act, identity: &Identity) -> Self {
        Self {
            device: identity.device(),
            act,
            signature: identity.attest("muster notice", &(branch_id, act)),
        }
    }

    /// Whether it would change `view`.
    pub fn applies(&self, view: &View) -> bool {
        view.seat(&self.device).is_some_and(|seat| match self.act {
            Act::Leave { since, stay, .. } => (seat.since, seat.stay) == (since, stay),
            Act::StepOut(since) => seat.since == since,
            Act::Restay { since, from, to } => {
                (seat.since, seat.stay) == (since, from) && from != to
            }
            Act::CancelTickets(ticket) | Act::CloseTickets(ticket) => {
                view.tickets.contains(&ticket)
            }
            Act::OpenTicket { ticket, beside } => {
                view.tickets.contains(&beside)
                    && !view.tickets.contains(&ticket)
                    && view.tickets.len() < MAX_TICKETS
            }
            Act::CloseGiven(ticket) => view.is_unaware_of(&ticket),
            Act::LetIn(guest, link) => view.may_let_in(&self.device, &guest, link),
            Act::Head(basis, heading) => {
                (view.course.since..=view.number).contains(&basis)
                    && heading.map(|it| it.to) != view.course.heading.map(|it| it.to)
                    && heading.is_none_or(|it| {
                        it.guide == self.device
                            && it.to != view.branch_id()
                            && it.to.call_id() == view.branch_id().call_id()
                    })
            }
        })
    }

    /// Whether its device signed it, for `branch_id`.
    pub fn is_signed(&self, branch_id: BranchId) -> bool {
        self.device.attested("muster notice", &(branch_id, self.act), &self.signature)
    }
}

/// Names one question put to the people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PollId(pub u64);

/// What the people are asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion {
    /// Let the subject in.
    Admit,
    /// Remove and bar the subject.
    Expel,
}

/// Why a question is put.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A person has asked, and only people answer.
    Person,
    /// A device knows that a related call has expelled the subject.
    Bar,
    /// A device holds the notice that revokes the subject.
    Notice,
}

/// A question to the people. It names no view, so answers add up while views change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Its id.
    pub id: PollId,
    /// What is asked.
    pub motion: Motion,
    /// Why. Each answer signs it, so a log need not guess.
    pub cause: Cause,
    /// About whom.
    pub subject: DeviceId,
    /// What the device calls itself.
    pub name: Name,
}

/// A question and a majority's yes, in order of seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The question.
    pub question: Question,
    /// Each signed by the seat's device.
    pub yeses: Vec<(SeatIndex, Signature)>,
}

impl Question {
    /// Every member that is knocked at derives the same question, and it admits one incarnation.
    pub fn admit(claim: &Claim) -> Self {
        Self::new(
            Motion::Admit,
            Cause::Person,
            claim.device,
            claim.name.clone(),
            &claim.incarnation,
        )
    }

    /// Members who ask at the same moment ask the same question, so their answers do not split.
    pub fn expel(subject: DeviceId, name: Name, failed_before: usize) -> Self {
        Self::expel_for(Cause::Person, subject, name, failed_before)
    }

    /// The same, for any cause.
    pub fn expel_for(cause: Cause, subject: DeviceId, name: Name, failed_before: usize) -> Self {
        Self::new(Motion::Expel, cause, subject, name, &failed_before)
    }

    /// Whether devices say yes to it without asking their people.
    pub fn upholds(&self) -> bool {
        self.cause != Cause::Person
    }

    fn new(
        motion: Motion,
        cause: Cause,
        subject: DeviceId,
        name: Name,
        occasion: &impl Serialize,
    ) -> Self {
        let hash = Digest::of("muster question", &(motion, cause, subject, &name, occasion));
        let id = PollId(u64::from_le_bytes(*hash.0.first_chunk().expect("a digest is longer")));
        Self { id, motion, cause, subject, name }
    }

    /// Signs a person's yes or no.
    pub fn answer(&self, branch_id: BranchId, yes: bool, identity: &Identity) -> Signature {
        identity.attest("muster opinion", &(branch_id, self, yes))
    }

    /// Whether `member`, who is not the subject, gave this answer.
    pub fn is_answered(
        &self,
        branch_id: BranchId,
        member: &DeviceId,
        yes: bool,
        signature: &Signature,
    ) -> bool {
        *member != self.subject
            && member.attested("muster opinion", &(branch_id, self, yes), signature)
    }
}

impl Mandate {
    /// Whether a majority of `view` said yes. The seats strictly rise, so that none counts twice.
    pub fn is_signed(&self, view: &View) -> bool {
        self.yeses.len() >= view.majority()
            && self.yeses.is_sorted_by(|one, next| one.0 < next.0)
            && self.yeses.iter().all(|(index, yes)| {
                view.at(*index).is_some_and(|seat| {
                    self.question.is_answered(view.branch_id(), &seat.device, true, yes)
                })
            })
    }
}
