//! What must outlive a call's record, which a hang-up or a move deletes: one list on disk, for each
//! channel or family of calls.

mod condensing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::{BranchId, DeviceId, Time};
use muster_membership::{Ending, KeptNo, Membership, Memento, Motion, Name, View};
use serde::{Deserialize, Serialize};

use super::{Action, Branch, Call, Kept, Peer};

/// The most of each kind for one family, of which the oldest go. Bars have no limit: only people lift one.
const MAX_REMEMBERED: usize = 512;

/// A change in whom a channel keeps out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bar {
    gate: BranchId,
    /// Or the public half of a ticket.
    device: DeviceId,
    memento: Memento,
}

impl Peer {
    /// Takes back what [`Action::Keep`] saved, in order, and before any record.
    pub fn restore_bars(&mut self, saved: impl IntoIterator<Item = Bar>) {
        self.stir();
        saved.into_iter().for_each(|bar| _ = self.apply_bar(&bar));
    }

    /// The last views of `branch_id` with their steps, oldest first. Its record has them too.
    pub fn recent_passages(&self, branch_id: BranchId) -> Vec<crate::Passage> {
        self.calls.branch(branch_id).map_or(Vec::new(), |it| it.membership.recent_passages())
    }

    /// Those who can be expelled from `branch_id` though it does not list them: a relative did, or somebody
    /// has asked about them.
    pub fn unlisted(&self, now: Time, branch_id: BranchId) -> BTreeMap<DeviceId, Name> {
        let Some(own) = self.calls.branch(branch_id).map(|it| &it.membership) else {
            return BTreeMap::new();
        };
        let polls = own.status(now).polls.into_iter().filter(|it| it.motion == Motion::Expel);
        let relatives = self.calls.branches().filter(|it| it.id().call_id() == branch_id.call_id());
        let named = polls
            .map(|poll| (poll.subject, poll.name))
            .chain(own.remembered(|it| &it.missed).iter().cloned())
            .chain(relatives.filter_map(|it| it.membership.view()).flat_map(|it| listed(it)));
        named.filter(|(device, _)| own.view().is_some_and(|view| !knows(view, device))).collect()
    }

    /// Whether `device` is known to have hung up in `branch_id`, though its list may no longer say so.
    pub fn has_left(&self, branch_id: BranchId, device: &DeviceId) -> bool {
        self.calls.branch(branch_id).is_some_and(|it| it.membership.has_left(device))
    }

    /// The callsign on the card that a member of `branch_id` has shown, even if it has lately gone.
    pub fn callsign(&self, branch_id: BranchId, device: &DeviceId) -> Option<&Name> {
        let own = self.card().map(|card| card.credential()).filter(|it| it.device == *device);
        own.map(|it| &it.callsign).or(self.calls.branch(branch_id)?.membership.callsign(device))
    }

    /// Erases the branches that are over, and keeps what would go with their records. True if there was one.
    pub(super) fn sweep(&mut self, now: Time) -> bool {
        let ended = self.calls.branches().filter(|it| it.is_over() && it.membership.is_member());
        let estates = ended.map(|branch| {
            // The first closes only with all the others.
            let first = branch.membership.view().map(|view| Memento::Holds(view.tickets[0]));
            let missed = self.missed(now, branch).flat_map(|(device, name)| {
                first.clone().into_iter().chain([Memento::Missed(name)]).map(move |it| (device, it))
            });
            let next = self.going_on(branch);
            let noes = branch.membership.noes_to_keep(now).filter(|_| next.is_none());
            let partings = branch.membership.partings(next).into_iter().chain(noes);
            (
                branch.membership.family(),
                Vec::from_iter(missed.chain(partings).chain(branch.membership.given())),
            )
        });
        for (gate, mementos) in Vec::from_iter(estates) {
            self.remember_mementos(gate, mementos);
        }
        self.calls.sweep(&mut self.actions, &mut self.keepsakes)
    }

    /// Has `branch_id` know of the tickets that were given out in its relatives which are still held.
    pub(super) fn remember_given(&mut self, branch_id: BranchId) {
        let Some(gate) = self.calls.branch(branch_id).map(|it| it.membership.family()) else {
            return;
        };
        let others =
            self.calls.branches().filter(|it| it.id() != branch_id).map(|it| &it.membership);
        let given = others.filter(|it| it.family() == gate).flat_map(Membership::given).collect();
        self.remember_mementos(gate, given);
    }

    /// The branch that the person is in, now that a relative has `ended`.
    fn going_on(&self, ended: &Branch) -> Option<&Membership> {
        let own = self.calls.of(ended.id()).and_then(Call::own).filter(|it| !it.is_over());
        own.map(|it| &it.membership)
    }

    /// Whom a branch that has `ended` lists, and the person may yet want to expel from another.
    fn missed(&self, now: Time, ended: &Branch) -> impl Iterator<Item = (DeviceId, Name)> {
        let next = self.going_on(ended).and_then(Membership::view);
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

    pub(super) fn remember_mementos(&mut self, gate: BranchId, mementos: Vec<(DeviceId, Memento)>) {
        let mementos = self.sparing(gate, &mementos).into_iter().chain(mementos);
        let bars = mementos.map(|(device, memento)| Bar { gate, device, memento });
        let new = Vec::from_iter(bars.filter(|bar| self.apply_bar(bar)));
        if !new.is_empty() {
            // Ahead of the record's own write or deletion, so that no crash keeps that without these. But a
            // cancel can be read from that write again, so no seat waits for it.
            let can_wait = new.iter().all(|it| {
                matches!(
                    it.memento,
                    Memento::Cut(_) | Memento::Spares(..) | Memento::Watched(_, true)
                )
            });
            let keep = Action::Keep(new.into_iter().map(Kept::Bar).collect());
            self.actions.insert(if can_wait { self.actions.len() } else { 0 }, keep);
            self.calls.branches_mut().for_each(|call| call.membership.set_channel_bars(&self.bars));
        }
    }

    /// Whom to spare, if `news` has a cancel or a bar: all whom this device lists and does not doubt, and nobody
    /// else. Whoever's bar the people have lifted is spared too.
    fn sparing(&self, gate: BranchId, news: &[(DeviceId, Memento)]) -> Option<(DeviceId, Memento)> {
        let held = self.calls.branches().map(|it| &it.membership).filter(|_| !news.is_empty());
        let held = Vec::from_iter(held.filter(|it| it.family() == gate && it.view().is_some()));
        let (kept, views) = (held.first()?.kept(), || held.iter().filter_map(|it| it.view()));
        let is_new = |(device, memento): &(DeviceId, Memento)| match memento {
            Memento::Barred | Memento::Hearsay => !kept.barred.contains(device),
            Memento::RevokedHost => !kept.revoked.contains(device),
            Memento::Cut(tickets) => {
                kept.is_from_an_old_home()
                    || tickets.iter().any(|it| !kept.trust.has_cancelled(*it))
            }
            Memento::Spares(..) => kept.trust.spared().len() > 4 * MAX_REMEMBERED,
            _ => false,
        };
        let memento = if news.iter().any(is_new) {
            let is_own = |it: &&Branch| it.is_shown() && it.membership.family() == gate;
            let own = self.calls.branches().find(is_own).map(|it| &it.membership);
            let new =
                BTreeSet::from_iter(held.iter().flat_map(|it| it.undoubted(own.unwrap_or(it))));
            let old = kept.trust.spared();
            Memento::Spares(
                new.difference(old).copied().collect(),
                old.difference(&new).copied().collect(),
            )
        } else {
            let (lifted, _) = news.iter().find(|it| matches!(it.1, Memento::Lifted))?;
            let views = views().filter(|it| it.seat(lifted).is_some());
            Memento::Spares(views.map(|it| it.lines.comer(lifted.into())).collect(), Vec::new())
        };
        Some((self.who.identity.device(), memento))
    }

    /// False if it changes nothing.
    fn apply_bar(&mut self, Bar { gate, device, memento }: &Bar) -> bool {
        let nothing = Default::default();
        let held = self.bars.get(gate).unwrap_or(&nothing);
        let is_no = |it: &KeptNo, subject: &DeviceId| (it.subject, it.giver) == (*subject, *device);
        let is_known = match memento {
            Memento::SaidNo(subject, at) => {
                held.noes.iter().any(|it| is_no(it, subject) && it.at >= *at)
            }
            Memento::NoHasLapsed(subject) => !held.noes.iter().any(|it| is_no(it, subject)),
            Memento::Barred => held.barred.contains(device) && !held.hearsay.contains(device),
            Memento::Lifted => !held.barred.contains(device),
            Memento::Hearsay => held.barred.contains(device),
            Memento::Cancelled => held.trust.has_cancelled(device.into()),
            Memento::Cut(tickets) => tickets.iter().all(|it| held.trust.has_cancelled(*it)),
            Memento::Spares(spared, no_longer) => {
                held.has_spared
                    && no_longer.is_empty()
                    && spared.iter().all(|it| held.trust.spared().contains(it))
            }
            Memento::RevokedHost => held.revoked.contains(device),
            Memento::Given => {
                held.given.contains(device) || held.trust.has_cancelled(device.into())
            }
            Memento::Missed(name) => held.missed.iter().any(|it| (&it.0, &it.1) == (device, name)),
            Memento::Suspected => held.suspects.contains(device),
            Memento::Cleared => !held.suspects.contains(device),
            Memento::Watched(ticket, is) => held.watched.contains(ticket) == *is,
            Memento::Revoked
            | Memento::HungUp(..)
            | Memento::LedTo(_)
            | Memento::Invited(_)
            | Memento::Omitted(_)
            | Memento::ExpelledFrom(_) => true,
            Memento::GuestOf(host) => held.host_of(device) == *host,
            Memento::Left(branch_id, at, _) => {
                held.last_view_of(*branch_id).is_some_and(|it| it.0 >= *at)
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
                set(&mut held.hearsay, *device, matches!(memento, Memento::Hearsay));
            }
            Memento::Cancelled => held.trust.cancel(device.into()),
            Memento::Cut(tickets) => {
                tickets.iter().for_each(|it| held.trust.cancel(*it));
                held.given.retain(|it| !held.trust.has_cancelled(it.into()));
            }
            Memento::Given => add(&mut held.given, *device),
            Memento::SaidNo(subject, at) => {
                held.noes.retain(|it| !is_no(it, subject));
                add(&mut held.noes, KeptNo { subject: *subject, giver: *device, at: *at });
            }
            Memento::NoHasLapsed(subject) => held.noes.retain(|it| !is_no(it, subject)),
            Memento::Spares(spared, no_longer) => {
                held.has_spared = true;
                spared.iter().for_each(|it| held.trust.set_spared(*it, true));
                no_longer.iter().for_each(|it| held.trust.set_spared(*it, false));
            }
            Memento::RevokedHost => add(&mut held.revoked, *device),
            Memento::Missed(name) => add(&mut held.missed, (*device, name.clone())),
            Memento::Suspected => add(&mut held.suspects, *device),
            Memento::Cleared => set(&mut held.suspects, *device, false),
            Memento::Watched(ticket, true) => add(&mut held.watched, *ticket),
            Memento::Watched(ticket, false) => set(&mut held.watched, *ticket, false),
            Memento::Revoked
            | Memento::HungUp(..)
            | Memento::LedTo(_)
            | Memento::Invited(_)
            | Memento::Omitted(_)
            | Memento::ExpelledFrom(_) => {}
            Memento::GuestOf(host) => {
                held.hosts.retain(|(guest, _)| guest != device);
                host.iter().for_each(|host| add(&mut held.hosts, (*device, *host)));
            }
            Memento::Left(branch_id, at, print) => {
                held.left.retain(|it| it.0 != *branch_id);
                add(&mut held.left, (*branch_id, *at, *print));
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
