//! The successor that a Regroup would follow. Nothing proves it, so only a person may go there.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, Random, Retry, Time, ms};

use crate::Ticket;
use crate::tuning::REPEAT_EVERY;

/// How long an offer outlasts the last word of it, and after how long another may take its place.
const LIFE: Duration = ms(5_000);
const YIELDS_AFTER: Duration = ms(900);
/// How often a large side is told that an offer stands. It outlives the loss of two such words.
const PASS_ON_EVERY: Duration = ms(1_500);

#[derive(Default)]
pub(crate) struct Offers {
    best: Option<Offer>,
    /// When a device with no person may next ask there, and next set out.
    asking: Retry,
    following: Retry,
}

struct Offer {
    ticket: Ticket,
    heard_at: Time,
    /// When our side was last told of it, by us or by another.
    passed_on_at: Option<Time>,
    shown: bool,
    /// The person has been told of it, though it may be hidden again.
    told: bool,
}

impl Offers {
    pub fn ticket(&self) -> Option<&Ticket> {
        self.best.as_ref().map(|offer| &offer.ticket)
    }

    pub fn any(&self) -> bool {
        self.best.is_some()
    }

    /// What the person is being offered.
    pub fn shown(&self) -> Option<&Ticket> {
        self.best.as_ref().filter(|offer| offer.shown).map(|offer| &offer.ticket)
    }

    /// Where that is.
    pub fn shown_at(&self) -> Option<SocketAddr> {
        self.shown()?.addresses().next()
    }

    pub fn was_told(&self) -> bool {
        self.best.as_ref().is_some_and(|offer| offer.told)
    }

    /// Keeps the first branch on offer, for as long as it goes on answering and whoever showed the way
    /// is still in it.
    pub fn hear(&mut self, now: Time, ticket: Ticket) {
        match &mut self.best {
            Some(offer) if offer.ticket.branch_id() == ticket.branch_id() => {
                (offer.ticket, offer.heard_at) = (ticket, now)
            }
            Some(offer)
                if now - offer.heard_at < YIELDS_AFTER
                    && !offer.ticket.addresses().any(|at| ticket.leads_to(at)) => {}
            _ => {
                let (heard_at, passed_on_at) = (now, None);
                let best = Offer { ticket, heard_at, passed_on_at, shown: false, told: false };
                *self = Self { best: Some(best), ..Self::default() }
            }
        }
    }

    /// Withdraws the offer if it is of `branch`.
    pub fn take(&mut self, branch: BranchId) -> Option<Ticket> {
        Some(self.best.take_if(|offer| offer.ticket.branch_id() == branch)?.ticket)
    }

    pub fn clear(&mut self) {
        self.best = None;
    }

    pub fn expire(&mut self, now: Time) {
        self.best.take_if(|offer| now - offer.heard_at > LIFE);
    }

    /// Shows or hides it. Gives its branch if that is news to the person.
    pub fn set_shown(&mut self, shown: bool) -> Option<BranchId> {
        let offer = self.best.as_mut()?;
        offer.told |= shown;
        (!std::mem::replace(&mut offer.shown, shown) && shown).then(|| offer.ticket.branch_id())
    }

    /// The way to `branch`, if that has just been heard of and our side is due to be told.
    pub fn pass_on(&mut self, now: Time, branch: BranchId) -> Option<Ticket> {
        let offer = self.best.as_mut().filter(|offer| {
            (offer.ticket.branch_id(), offer.heard_at) == (branch, now)
                && offer.passed_on_at.is_none_or(|at| now - at >= PASS_ON_EVERY)
        })?;
        offer.passed_on_at = Some(now);
        Some(offer.ticket.without_secret())
    }

    /// Notes that another has told our side.
    pub fn handle_passed_on(&mut self, now: Time) {
        self.best.iter_mut().for_each(|offer| offer.passed_on_at = Some(now));
    }

    /// Where a device with no person is due to ask.
    pub fn poll_asking(&mut self, now: Time, random: &mut Random) -> Option<&Ticket> {
        let is_due = self.shown().is_some() && self.asking.poll(now, REPEAT_EVERY, LIFE, random);
        self.shown().filter(|_| is_due)
    }

    /// Whether it may set out again.
    pub fn poll_following(&mut self, now: Time, random: &mut Random) -> bool {
        self.following.poll(now, REPEAT_EVERY, LIFE, random)
    }
}
