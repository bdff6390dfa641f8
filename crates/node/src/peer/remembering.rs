//! What must outlive a call's record, which a hang-up or a move deletes: one list on disk, for each
//! channel or family of calls.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{CallId, DeviceId, Time};
use muster_membership::{Ending, Motion, Name, View};
use serde::{Deserialize, Serialize};

use super::{Action, Branch, Call, Kept, Peer};

/// The most of each kind for one family, of which the oldest go. Bars have no limit: only people lift one.
const MAX_REMEMBERED: usize = 512;

/// A change in whom a channel keeps out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bar {
    gate: CallId,
    /// Or the public half of a ticket.
    device: DeviceId,
    fate: Fate,
}

/// Homes before format 6 have a `bool` in its place, whose bytes are those of the first two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Fate {
    Barred,
    Lifted,
    /// Barred by a vote in which this device had no part, or was outvoted.
    Hearsay,
    Cancelled,
    Missed(Name),
    Suspected,
    Cleared,
    /// The tickets that it may hold have been cancelled.
    Revoked,
}

impl Peer {
    /// Takes back what [`Action::Keep`] saved, in order, and before any record.
    pub fn restore_bars(&mut self, saved: impl IntoIterator<Item = Bar>) {
        saved.into_iter().for_each(|bar| _ = self.apply_bar(&bar));
    }

    /// Those who can be expelled from `call` though it does not list them: a relative did, or somebody
    /// has asked about them.
    pub fn unlisted(&self, now: Time, call: CallId) -> BTreeMap<DeviceId, Name> {
        let Some(own) = self.calls.branch(call).map(|it| &it.membership) else {
            return BTreeMap::new();
        };
        let polls = own.status(now).polls.into_iter().filter(|it| it.motion == Motion::Expel);
        let relatives = self.calls.branches().filter(|it| it.id().origin() == call.origin());
        let named = polls
            .map(|poll| (poll.subject, poll.name))
            .chain(own.remembered(|it| &it.missed).iter().cloned())
            .chain(relatives.filter_map(|it| it.membership.view()).flat_map(|it| listed(it)));
        named.filter(|(device, _)| own.view().is_some_and(|view| !knows(view, device))).collect()
    }

    /// The callsign on the card that a member of `call` has shown, even if it has lately gone.
    pub fn callsign(&self, call: CallId, device: &DeviceId) -> Option<&Name> {
        let own = self.card().map(|card| card.credential()).filter(|it| it.device == *device);
        own.map(|it| &it.callsign).or(self.calls.branch(call)?.membership.callsign(device))
    }

    /// Erases the branches that are over, and keeps what would go with their records. True if there was one.
    pub(super) fn sweep(&mut self, now: Time) -> bool {
        let ended = self.calls.branches().filter(|it| it.is_over() && it.membership.is_member());
        let estates = ended.map(|branch| {
            let cancelled = branch.membership.cancelled_tickets().iter();
            let missed = self.missed(now, branch).map(|(it, name)| (it, Fate::Missed(name)));
            let fates = cancelled.map(|it| (*it, Fate::Cancelled)).chain(missed);
            (branch.membership.family(), Vec::from_iter(fates))
        });
        for (gate, fates) in Vec::from_iter(estates) {
            self.remember_fates(gate, fates);
        }
        self.calls.sweep(&mut self.actions, &mut self.keepsakes)
    }

    /// Whom a branch that has `ended` lists, and the person may yet want to expel from another.
    fn missed(&self, now: Time, ended: &Branch) -> impl Iterator<Item = (DeviceId, Name)> {
        let own = self.calls.of(ended.id()).and_then(Call::own).filter(|it| !it.is_over());
        let next = own.and_then(|it| it.membership.view());
        let (in_touch, me) = (ended.membership.status(now).in_touch, self.who.identity.device());
        let is_missed = |view: &View, device: &DeviceId| match next {
            Some(next) => ended.heard_as().is_some() && !knows(next, device),
            // Only a channel has later calls that owe nothing to this one.
            None if view.charter.channel.is_none() || ended.ending != Some(Ending::Left) => false,
            None if view.seat(device).is_none() => view.dropped(device),
            None => view.seat(&me).is_some() && !in_touch.contains(device),
        };
        let views = ended.membership.view().into_iter();
        let missed = views.flat_map(|view| listed(view).filter(|(it, _)| is_missed(view, it)));
        Vec::from_iter(missed.filter(|(device, _)| *device != me)).into_iter()
    }

    /// Keeps the suspects of each branch that the person is in, for a restart.
    pub(super) fn remember_suspects(&mut self) {
        let mut news = Vec::new();
        for own in self.calls.iter_mut().filter_map(|call| call.own()).map(|it| &it.membership) {
            let (held, kept) = (own.suspects(), own.remembered(|it| &it.suspects));
            let new = held.iter().filter(|it| !kept.contains(it)).map(|it| (*it, Fate::Suspected));
            let gone = kept.iter().filter(|it| !held.contains(it)).map(|it| (*it, Fate::Cleared));
            let fates = Vec::from_iter(gone.chain(new.take(MAX_REMEMBERED - kept.len())));
            news.extend((!fates.is_empty()).then(|| (own.family(), fates)));
        }
        news.into_iter().for_each(|(gate, fates)| self.remember_fates(gate, fates));
    }

    /// Takes the tickets that a revoked device may hold for cancelled, so that each call that has one
    /// open is asked to cancel it, through any restart.
    pub(super) fn remember_ticket_holders(&mut self) {
        let mut news = Vec::new();
        for branch in self.calls.branches_mut().filter(|it| it.is_shown()) {
            let holders = branch.membership.take_revoked_ticket_holders();
            if let Some(view) = branch.membership.view().filter(|_| !holders.is_empty()) {
                let tickets = view.tickets.iter().map(|it| (*it, Fate::Cancelled));
                let fates = tickets.chain(holders.into_iter().map(|it| (it, Fate::Revoked)));
                news.push((branch.membership.family(), Vec::from_iter(fates)));
            }
        }
        news.into_iter().for_each(|(gate, fates)| self.remember_fates(gate, fates));
    }

    pub(super) fn remember_fates(&mut self, gate: CallId, fates: Vec<(DeviceId, Fate)>) {
        let bars = fates.into_iter().map(|(device, fate)| Bar { gate, device, fate });
        let new = Vec::from_iter(bars.filter(|bar| self.apply_bar(bar)).map(Kept::Bar));
        if !new.is_empty() {
            // Ahead of the record's own write or deletion, so that no crash keeps that without these.
            self.actions.push_front(Action::Keep(new));
            self.calls.branches_mut().for_each(|call| call.membership.set_channel_bars(&self.bars));
        }
    }

    /// False if it changes nothing.
    fn apply_bar(&mut self, Bar { gate, device, fate }: &Bar) -> bool {
        let nothing = Default::default();
        let held = self.bars.get(gate).unwrap_or(&nothing);
        let is_known = match fate {
            Fate::Barred => held.barred.contains(device) && !held.hearsay.contains(device),
            Fate::Lifted => !held.barred.contains(device),
            Fate::Hearsay => held.barred.contains(device),
            Fate::Cancelled => held.cancelled.contains(device),
            Fate::Missed(name) => held.missed.iter().any(|it| (&it.0, &it.1) == (device, name)),
            Fate::Suspected => held.suspects.contains(device),
            Fate::Cleared => !held.suspects.contains(device),
            Fate::Revoked => held.revoked.contains(device),
        };
        if is_known {
            return false;
        }
        let held = Arc::make_mut(&mut self.bars).entry(*gate).or_default();
        match fate {
            Fate::Barred | Fate::Lifted | Fate::Hearsay => {
                set(&mut held.barred, *device, !matches!(fate, Fate::Lifted));
                set(&mut held.hearsay, *device, matches!(fate, Fate::Hearsay));
            }
            Fate::Cancelled => add(&mut held.cancelled, *device),
            Fate::Missed(name) => add(&mut held.missed, (*device, name.clone())),
            Fate::Suspected => add(&mut held.suspects, *device),
            Fate::Cleared => set(&mut held.suspects, *device, false),
            Fate::Revoked => set(&mut held.revoked, *device, true),
        }
        true
    }
}

/// Makes `item` the newest of `list`, or takes it off.
fn set<T: PartialEq>(list: &mut Vec<T>, item: T, is_listed: bool) {
    list.retain(|other| *other != item);
    list.extend(is_listed.then_some(item));
}

/// Makes `item` the newest of a `list` that has a limit.
fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    set(list, item, true);
    list.drain(..list.len().saturating_sub(MAX_REMEMBERED));
}

fn listed(view: &View) -> impl Iterator<Item = (DeviceId, Name)> {
    let absent = view.absent.iter().map(|gone| (gone.device, gone.name.clone()));
    absent.chain(view.seats.iter().map(|seat| (seat.device, seat.name.clone())))
}

fn knows(view: &View, device: &DeviceId) -> bool {
    view.seat(device).is_some() || view.absentee(device).is_some() || view.barred.contains(device)
}
