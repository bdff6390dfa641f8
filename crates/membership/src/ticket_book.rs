//! The ticket secrets that one peer holds. Views list only their public halves.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_base::{DeviceId, Identity, Random, Retry, Time};
use muster_consensus::MAX_TICKETS;

use crate::View;
use crate::ticket::TicketSecret;
use crate::tuning::PROBE_EVERY;

/// The public half of a ticket, and a revoked device that has never been given its secret.
pub(crate) type Withheld = (DeviceId, DeviceId);

#[derive(Default)]
pub(crate) struct TicketBook {
    /// In the order in which they were learned.
    held: Vec<(TicketSecret, Identity)>,
    /// Those of our proposals for the next view.
    proposed: Vec<TicketSecret>,
    /// The public halves of those that the newest view has open.
    listed: Vec<DeviceId>,
    /// Those that the person has been given to pass on. After a restart, that may be any that was open.
    pub given: BTreeSet<DeviceId>,
    /// What we have been told of the open ones, or know from drawing one.
    pub withheld: BTreeSet<Withheld>,
    /// Whether we have drawn one, or a member has given us one, since they last changed.
    pub is_briefed: bool,
    /// The one that we have drawn for the call's first view, until the device has said what it knows.
    pub first_drawn: Option<DeviceId>,
    /// When to ask a member for a secret, and how often we have.
    asking: Option<(Time, usize)>,
}

impl TicketBook {
    pub fn learn(&mut self, secret: TicketSecret) {
        if secret == TicketSecret::default() {
            return;
        }
        self.asking.take_if(|_| self.held.iter().all(|(held, _)| *held != secret));
        self.held.retain(|(held, _)| *held != secret);
        self.held.drain(..self.held.len().saturating_sub(MAX_TICKETS));
        self.held.push((secret.clone(), secret.key()));
    }

    pub fn learn_if_open(&mut self, secret: TicketSecret, view: &View) -> bool {
        let is_open = view.tickets.contains(&secret.key().device());
        if is_open {
            self.learn(secret);
        }
        is_open
    }

    /// Draws a ticket for a proposal, and gives its public half.
    pub fn propose(&mut self, random: &mut Random) -> DeviceId {
        let secret = TicketSecret::new(random);
        let public = secret.key().device();
        self.proposed.push(secret);
        public
    }

    /// Gives the ticket that `view` opens, if we have drawn it.
    pub fn handle_view(&mut self, view: &View) -> Option<DeviceId> {
        let before = std::mem::replace(&mut self.listed, view.tickets.clone());
        if before != view.tickets {
            self.withheld.retain(|(ticket, _)| view.tickets.contains(ticket));
            self.asking.take_if(|_| self.is_briefed);
            self.is_briefed = false;
        }
        let is_open = |secret: &TicketSecret| view.tickets.contains(&secret.key().device());
        let drawn = std::mem::take(&mut self.proposed).into_iter().find(is_open)?;
        self.is_briefed = true;
        self.learn(drawn);
        self.newest().map(Identity::device)
    }

    /// The secrets of the tickets that `view` has open, oldest first.
    fn all_open(&self, view: &View) -> impl DoubleEndedIterator<Item = &TicketSecret> {
        let held = |open: &DeviceId| self.held.iter().find(|(_, key)| key.device() == *open);
        view.tickets.iter().filter_map(held).map(|(secret, _)| secret)
    }

    /// The one to give out: the newest. No relative can have cancelled one that was drawn after they parted.
    pub fn open(&self, view: &View) -> Option<&TicketSecret> {
        self.all_open(view).next_back()
    }

    /// Those that a member is given: that, and the oldest, by which it can get into a relative.
    pub fn to_share(&self, view: &View) -> Vec<TicketSecret> {
        let mut open = self.all_open(view);
        open.next_back().into_iter().chain(open.next()).cloned().collect()
    }

    /// Whether a member may have one of those that we lack.
    pub fn may_lack_one(&self, view: &View) -> bool {
        let lacks = |open: &DeviceId| self.keys().all(|key| key.device() != *open);
        !(self.is_briefed || view.charter.ancestors.is_empty())
            && view.tickets.first().into_iter().chain(view.tickets.last()).any(lacks)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Identity> {
        self.held.iter().map(|(_, key)| key)
    }

    /// Takes the secrets of an earlier call, as older than our own.
    pub fn inherit(&mut self, earlier: &Self) {
        let own = std::mem::replace(&mut self.held, earlier.held.clone());
        own.into_iter().for_each(|(secret, _)| self.learn(secret));
    }

    /// The key that is most likely to be open in a view that we have not seen.
    pub fn newest(&self) -> Option<&Identity> {
        self.held.last().map(|(_, key)| key)
    }

    /// If it is time to ask for a secret, how often we have before. The first time is after `wait`.
    pub fn ask(&mut self, now: Time, wait: Duration, round_trip: Duration) -> Option<usize> {
        let (due, tries) = *self.asking.get_or_insert((now + wait, 0));
        (now >= due).then(|| {
            let again = Retry::wait(round_trip + PROBE_EVERY, tries.min(4) as u32);
            self.asking = Some((now + again, tries + 1));
            tries
        })
    }
}
