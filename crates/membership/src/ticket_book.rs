//! The ticket secrets that one peer holds. Views list only their public halves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{CallId, DeviceId, Identity, Incarnation, Random, Retry, Time, ms};
use muster_consensus::MAX_TICKETS;

use crate::ticket::{Giver, TicketSecret};
use crate::tuning::PROBE_EVERY;
use crate::{View, ViewNumber};

/// The most cancelled tickets that are remembered.
const MAX_CANCELLED: usize = 8 * MAX_TICKETS;

/// The public half of a ticket, and a revoked device that has never been given its secret.
pub(crate) type Withheld = (DeviceId, DeviceId);

/// How the public half of a ticket begins.
type TicketStart = [u8; 6];
/// Cancelled tickets, each with the milliseconds since then, if that is known.
/// An escort adds the devices whose invitations a cancel covers.
pub(crate) type Cancels = BTreeMap<TicketStart, Option<u32>>;

#[derive(Default)]
pub(crate) struct TicketBook {
    /// In the order in which they were learned.
    held: Vec<(TicketSecret, Identity)>,
    /// Who gave the person their last ticket, in this call or a relative.
    pub inviter: Option<Giver>,
    /// Who gave a guest a later one, which it has yet to see open.
    pub unproven_inviter: Option<Giver>,
    /// Who gave the one that we have yet to get a seat with, and the calls that listed us then.
    pub inviter_at_door: Option<(Giver, Vec<CallId>)>,
    /// Those of our proposals for the next view.
    proposed: Vec<TicketSecret>,
    /// The public halves of those that the newest view has open.
    listed: Vec<DeviceId>,
    /// The same of those that this call, or a relative that we come from, has cancelled.
    cancelled: Vec<DeviceId>,
    /// Those that members of this call have named as cancelled, with a secret that they gave us.
    pub told_cancelled: Option<BTreeSet<TicketStart>>,
    /// For some of either: a time, and how old the cancel was then.
    cancel_ages: BTreeMap<TicketStart, (Time, Duration)>,
    /// Since when each member is known to have been listed, here or in a relative that we come from.
    pub entered_at: BTreeMap<DeviceId, Time>,
    /// The last view that has gone into that.
    pub entered_by: Option<ViewNumber>,
    /// Those whose cancel in a relative we have last announced here.
    pub repeated: Vec<DeviceId>,
    /// That relative.
    pub repeated_from: Option<CallId>,
    /// Those who have been given a seat since, and have yet to be told of them.
    entrants: Vec<Incarnation>,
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
        let seats = view.seats.iter().filter(|_| !self.cancelled.is_empty());
        let unbriefed =
            seats.filter(|it| it.since == view.number || self.entrants.contains(&it.incarnation));
        self.entrants = unbriefed.map(|seat| seat.incarnation).collect();
        let before = std::mem::replace(&mut self.listed, view.tickets.clone());
        if !before.iter().any(|ticket| view.tickets.contains(ticket)) {
            self.note_cancelled(&before);
        }
        if before != view.tickets {
            self.withheld.retain(|(ticket, _)| view.tickets.contains(ticket));
            self.asking.take_if(|_| self.is_briefed);
            self.is_briefed = false;
            self.forget_ages();
        }
        let is_open = |secret: &TicketSecret| view.tickets.contains(&secret.key().device());
        let drawn = std::mem::take(&mut self.proposed).into_iter().find(is_open)?;
        self.is_briefed = true;
        self.learn(drawn);
        self.newest().map(Identity::device)
    }

    pub fn cancelled(&self) -> &[DeviceId] {
        &self.cancelled
    }

    /// The entrants who are now to be told of the cancelled tickets, each once.
    pub fn take_entrants(&mut self, has_come: impl Fn(&Incarnation) -> bool) -> Vec<Incarnation> {
        self.entrants.extract_if(.., |it| has_come(it)).collect()
    }

    pub fn note_cancelled(&mut self, tickets: &[DeviceId]) {
        for ticket in tickets {
            if !self.cancelled.contains(ticket) {
                self.cancelled.push(*ticket);
            }
            // A relative parted either long ago or lately, so both ends are kept.
            if self.cancelled.len() > MAX_CANCELLED {
                self.cancelled.remove(MAX_CANCELLED / 2);
            }
        }
    }

    /// Notes that the tickets which `view` cancels, if any, were open until `now`.
    pub fn time_cancel(&mut self, now: Time, view: &View) {
        let closed = self.listed.iter().filter(|it| !view.tickets.contains(it));
        for ticket in closed.filter(|it| !self.cancelled.contains(it)) {
            self.cancel_ages.insert(start_of(ticket), (now, Duration::ZERO));
        }
    }

    pub fn handle_cancels(&mut self, now: Time, cancels: Cancels) {
        let cancels = cancels.iter().take(2 * MAX_CANCELLED);
        self.told_cancelled = Some(cancels.clone().map(|(ticket, _)| *ticket).collect());
        for (ticket, age) in cancels.filter_map(|(ticket, age)| Some((*ticket, (*age)?))) {
            self.cancel_ages.entry(ticket).or_insert((now, ms(age.into())));
        }
        self.forget_ages();
    }

    /// An age goes when its ticket does.
    fn forget_ages(&mut self) {
        let told = self.told_cancelled.iter().flatten().copied();
        let known = BTreeSet::from_iter(self.cancelled.iter().map(start_of).chain(told));
        self.cancel_ages.retain(|ticket, _| known.contains(ticket));
    }

    /// Takes word that a relative has cancelled these tickets, so long ago. The first cancel counts.
    pub fn handle_repeated(&mut self, now: Time, repeated: &[(DeviceId, Option<u32>)]) {
        for (ticket, age) in repeated.iter().take(MAX_TICKETS) {
            let start = start_of(ticket);
            let age = age.map(|age| age.max(self.age(now, &start).unwrap_or(0)));
            self.cancel_ages.remove(&start);
            self.cancel_ages.extend(age.map(|age| (start, (now, ms(age.into())))));
            self.note_cancelled(&[*ticket]);
        }
    }

    pub fn age(&self, now: Time, ticket: &TicketStart) -> Option<u32> {
        let (at, then) = self.cancel_ages.get(ticket)?;
        (now - *at + *then).as_millis().try_into().ok()
    }

    pub fn aged(&self, now: Time, tickets: impl Iterator<Item = TicketStart>) -> Cancels {
        tickets.map(|it| (it, self.age(now, &it))).collect()
    }

    /// Those of this call, if we know them: what we were told, and have seen since. Nobody tells the one who
    /// has drawn the open ticket, so that one goes by its own list, which has those of relatives too.
    pub fn known_cancels(&self, now: Time) -> Option<Cancels> {
        match &self.told_cancelled {
            Some(told) => Some(self.aged(now, told.iter().chain(self.cancel_ages.keys()).copied())),
            None => self.is_briefed.then(|| self.aged(now, self.cancelled.iter().map(start_of))),
        }
    }

    /// Whether `relative` has a ticket open that we know to be cancelled.
    pub fn is_reopened_by(&self, relative: &View) -> bool {
        relative.tickets.iter().any(|ticket| self.cancelled.contains(ticket))
    }

    /// The secret of a ticket that `view` has open. A successor hands out an inherited one, so that
    /// its newcomers can get into a relative too.
    pub fn open(&self, view: &View) -> Option<&TicketSecret> {
        let open = self.held.iter().filter(|(_, key)| view.tickets.contains(&key.device()));
        let mut open = open.map(|(secret, _)| secret);
        match view.charter.ancestors.is_empty() {
            true => open.next_back(),
            false => open.next(),
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Identity> {
        self.held.iter().map(|(_, key)| key)
    }

    /// Takes the secrets of an earlier call, as older than our own.
    pub fn inherit(&mut self, earlier: &Self) {
        self.note_cancelled(&earlier.cancelled);
        self.entered_at.extend(&earlier.entered_at);
        self.inviter = self.inviter.or(earlier.inviter);
        self.unproven_inviter = self.unproven_inviter.or(earlier.unproven_inviter);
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

pub(crate) fn start_of(ticket: &DeviceId) -> TicketStart {
    *ticket.0.first_chunk().expect("a key is longer")
}
