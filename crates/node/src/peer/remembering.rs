//! What must outlive a call's record, which a hang-up or a move deletes: one list on disk, for each
//! channel or family of calls.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_base::{CallId, DeviceId, Time};
use muster_membership::{Ending, Memento, Motion, Name, View};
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
    memento: Memento,
}

impl Peer {
    /// Takes back what [`Action::Keep`] saved, in order, and before any record.
    pub fn restore_bars(&mut self, saved: impl IntoIterator<Item = Bar>) {
        saved.into_iter().for_each(|bar| _ = self.apply_bar(&bar));
    }

    /// The last views of `call` with their steps, oldest first. Its record has them too.
    pub fn recent_passages(&self, call: CallId) -> Vec<crate::Passage> {
        self.calls.branch(call).map_or(Vec::new(), |it| it.membership.recent_passages())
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
            // The first closes only with all the others.
            let first = branch.membership.view().map(|view| Memento::Holds(view.tickets[0]));
            let missed = self.missed(now, branch).flat_map(|(device, name)| {
                first.clone().into_iter().chain([Memento::Missed(name)]).map(move |it| (device, it))
            });
            let mementos = cancelled.map(|it| (*it, Memento::Cancelled)).chain(missed);
            (
                branch.membership.family(),
                Vec::from_iter(mementos.chain(branch.membership.way_back())),
            )
        });
        for (gate, mementos) in Vec::from_iter(estates) {
            self.remember_mementos(gate, mementos);
        }
        self.calls.sweep(&mut self.actions, &mut self.keepsakes)
    }

    /// Whom a branch that has `ended` lists, and the person may yet want to expel from another.
    fn missed(&self, now: Time, ended: &Branch) -> impl Iterator<Item = (DeviceId, Name)> {
        let own = self.calls.of(ended.id()).and_then(Call::own).filter(|it| !it.is_over());
        let next = own.and_then(|it| it.membership.view());
        let (in_touch, me) = (ended.membership.status(now).in_touch, self.who.identity.device());
        let is_missed = |view: &View, device: &DeviceId| match next {
            Some(next) => {
                (ended.heard_as().is_some() || ended.membership.was_retired())
                    && !knows(next, device)
            }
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
            let new =
                held.iter().filter(|it| !kept.contains(it)).map(|it| (*it, Memento::Suspected));
            let gone =
                kept.iter().filter(|it| !held.contains(it)).map(|it| (*it, Memento::Cleared));
            let mementos = Vec::from_iter(gone.chain(new.take(MAX_REMEMBERED - kept.len())));
            news.extend((!mementos.is_empty()).then(|| (own.family(), mementos)));
        }
        news.into_iter().for_each(|(gate, mementos)| self.remember_mementos(gate, mementos));
    }

    /// See [`muster_membership::Membership::take_mementos`].
    pub(super) fn gather_mementos(&mut self) {
        let held = self.calls.branches_mut().map(|it| &mut it.membership);
        let news = held.map(|it| (it.family(), it.take_mementos())).filter(|it| !it.1.is_empty());
        Vec::from_iter(news)
            .into_iter()
            .for_each(|(gate, mementos)| self.remember_mementos(gate, mementos));
    }

    pub(super) fn remember_mementos(&mut self, gate: CallId, mementos: Vec<(DeviceId, Memento)>) {
        let bars = mementos.into_iter().map(|(device, memento)| Bar { gate, device, memento });
        let new = Vec::from_iter(bars.filter(|bar| self.apply_bar(bar)).map(Kept::Bar));
        if !new.is_empty() {
            // Ahead of the record's own write or deletion, so that no crash keeps that without these.
            self.actions.push_front(Action::Keep(new));
            self.calls.branches_mut().for_each(|call| call.membership.set_channel_bars(&self.bars));
        }
    }

    /// False if it changes nothing.
    fn apply_bar(&mut self, Bar { gate, device, memento }: &Bar) -> bool {
        let nothing = Default::default();
        let held = self.bars.get(gate).unwrap_or(&nothing);
        let is_known = match memento {
            Memento::Barred => held.barred.contains(device) && !held.hearsay.contains(device),
            Memento::Lifted => !held.barred.contains(device),
            Memento::Hearsay => held.barred.contains(device),
            Memento::Cancelled => held.cancelled.contains(device),
            Memento::Missed(name) => held.missed.iter().any(|it| (&it.0, &it.1) == (device, name)),
            Memento::Suspected => held.suspects.contains(device),
            Memento::Cleared => !held.suspects.contains(device),
            Memento::Revoked | Memento::HungUp(..) => true,
            Memento::LedTo(call) => held.led_to.contains(call),
            Memento::GuestOf(host) => held.host_of(device) == *host,
            Memento::Invited(how) => held.guests.iter().any(|it| (&it.0, &it.1) == (device, how)),
            Memento::ExpelledFrom(call) => held.expulsions.contains(&(*device, *call)),
            Memento::LeftGuests(call, at, print) => {
                held.left_guests.contains(&(*call, *at, *print))
            }
            Memento::Holds(ticket) => held.holders.contains(&(*ticket, *device)),
            Memento::Lacks(ticket) => held.withheld.contains(&(*ticket, *device)),
        };
        if is_known {
            return false;
        }
        let held = Arc::make_mut(&mut self.bars).entry(*gate).or_default();
        match memento {
            Memento::Barred | Memento::Lifted | Memento::Hearsay => {
                set(&mut held.barred, *device, !matches!(memento, Memento::Lifted));
                held.expulsions.retain(|it| it.0 != *device || held.barred.contains(device));
                set(&mut held.hearsay, *device, matches!(memento, Memento::Hearsay));
            }
            Memento::Cancelled => add(&mut held.cancelled, *device),
            Memento::Missed(name) => add(&mut held.missed, (*device, name.clone())),
            Memento::Suspected => add(&mut held.suspects, *device),
            Memento::Cleared => set(&mut held.suspects, *device, false),
            Memento::Revoked | Memento::HungUp(..) => {}
            Memento::LedTo(call) => add(&mut held.led_to, *call),
            Memento::GuestOf(host) => {
                held.hosts.retain(|(guest, _)| guest != device);
                host.iter().for_each(|host| add(&mut held.hosts, (*device, *host)));
            }
            Memento::Invited(how) => {
                held.guests.retain(|(guest, _)| guest != device);
                add(&mut held.guests, (*device, how.clone()));
            }
            Memento::ExpelledFrom(call) => add(&mut held.expulsions, (*device, *call)),
            Memento::LeftGuests(call, at, print) => {
                held.left_guests.retain(|it| it.0 != *call);
                add(&mut held.left_guests, (*call, *at, *print));
            }
            Memento::Holds(ticket) => add(&mut held.holders, (*ticket, *device)),
            Memento::Lacks(ticket) => add(&mut held.withheld, (*ticket, *device)),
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
    let elsewhere = view.elsewhere.iter().map(|it| (it.stay.device, it.name.clone()));
    absent.chain(elsewhere).chain(view.seats.iter().map(|seat| (seat.device, seat.name.clone())))
}

fn knows(view: &View, device: &DeviceId) -> bool {
    view.seat(device).is_some() || view.absentee(device).is_some() || view.barred.contains(device)
}
