//! A bar covers the guests whom its subject brings into a later call of the channel.
//!
//! No view says who invited whom. So while a call lists somebody whom this device bars, it asks each
//! member who has shown no card, and keeps its sound from that member until the answer.

use std::collections::BTreeMap;

use muster_base::{DeviceId, Incarnation, Retry, Time};
use muster_consensus::Step;
use muster_net::Net;

use super::Membership;
use crate::message::Message;
use crate::papers::Papers;
use crate::ticket::{IssuerMark, mark};
use crate::tuning::{FEW, GUEST_LIFE, PROBE_EVERY};
use crate::{Memento, View, ViewNumber};

#[derive(Default)]
pub(super) struct Hosts {
    /// Those whom an earlier call has barred, and this one lists.
    outcasts: Vec<DeviceId>,
    /// Who has invited each member, if anybody, and in which view we learnt that.
    told: BTreeMap<DeviceId, (Option<DeviceId>, ViewNumber)>,
    asking: BTreeMap<Incarnation, Retry>,
    /// The last of our person's tickets whose giver we have looked up.
    looked_up: Option<IssuerMark>,
    own: Option<DeviceId>,
}

impl Membership {
    /// Follows a change in the view or the bars. Whom this call has voted out invited in good standing.
    pub(in crate::membership) fn note_outcasts(&mut self) {
        let Some(view) = self.view().filter(|it| it.charter.channel.is_some()).cloned() else {
            return;
        };
        let is_listed = |it: &DeviceId| view.seat(it).is_some() || view.absentee(it).is_some();
        let bars = self.lasting_bars().iter().copied().filter(is_listed);
        self.barring.hosts.outcasts =
            bars.filter(|it| !self.barring.voted_here.contains(it)).collect();
        let has_left = |device: &DeviceId| view.absentee(device).is_some_and(|gone| !gone.dropped);
        self.barring.hosts.told.retain(|device, _| !has_left(device));
    }

    /// Those whom `step` seats by their cards need not be asked.
    pub(in crate::membership) fn note_passes(&mut self, step: &Step) {
        let nobody = (None, self.number());
        let carded = step.requests().filter(|request| request.pass.is_some());
        self.barring.hosts.told.extend(carded.map(|request| (request.claim.device, nobody)));
    }

    /// Nor need those whom we know from the `relative` that the person comes from.
    pub(in crate::membership) fn inherit_hosts(&mut self, relative: &Self) {
        let carded = relative.verified().into_iter().map(|it| (it.device, None));
        let told = relative.barring.hosts.told.iter().map(|(guest, (host, _))| (*guest, *host));
        for (member, host) in carded.chain(told) {
            self.barring.hosts.told.entry(member).or_insert((host, ViewNumber::default()));
        }
    }

    pub(super) fn may_be_their_guest(&self, device: &DeviceId) -> bool {
        let Hosts { outcasts, told, .. } = &self.barring.hosts;
        let mut line = [*device].into_iter().chain(hosts(device, |it| told.get(it)?.0));
        !outcasts.is_empty()
            && line.any(|it| {
                outcasts.contains(&it)
                    || !told.contains_key(&it) && self.may_be_guest(&it) && !self.shuts_out(&it)
            })
    }

    fn may_be_guest(&self, device: &DeviceId) -> bool {
        *device != self.me.0
            && (self.who.card.is_none() || self.has_shown_no_card(device))
            && self.view().is_some_and(|view| view.seat(device).is_some())
    }

    /// Whether one of the barred has invited `device`, or has invited whoever did.
    pub(super) fn is_guest_of_the_barred(&self, device: &DeviceId) -> bool {
        let host_of =
            |guest: &DeviceId| self.remembered_host(guest).filter(|_| *guest != self.me.0);
        hosts(device, host_of).any(|host| self.lasting_bars().contains(&host))
    }

    fn remembered_host(&self, guest: &DeviceId) -> Option<DeviceId> {
        self.remembered(|it| &it.hosts).iter().find(|it| it.0 == *guest).map(|(_, host)| *host)
    }

    pub(in crate::membership) fn ask_for_hosts(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
    ) {
        self.note_own_host();
        let asks_all = !self.barring.hosts.outcasts.is_empty();
        if !asks_all && self.remembered(|it| &it.hosts).is_empty()
            || view.seat_of(self.me).is_none()
        {
            return;
        }
        let mut asked = std::mem::take(&mut self.barring.hosts.asking);
        for seat in &view.seats {
            let told = self.barring.hosts.told.get(&seat.device);
            if told.is_none_or(|(_, when)| *when < seat.since)
                && (asks_all || self.remembered_host(&seat.device).is_some())
                && self.may_be_guest(&seat.device)
                && !self.shuts_out(&seat.device)
                && self.others_in_touch().any(|it| it.voice == seat.incarnation)
            {
                let mut retry = asked.remove(&seat.incarnation).unwrap_or_default();
                if retry.poll(
                    now,
                    PROBE_EVERY + self.presence.round_trip(),
                    GUEST_LIFE,
                    &mut self.random,
                ) {
                    self.send(now, net, seat.incarnation, Message::Papers(Papers::WhoseGuest));
                }
                self.wake_by(retry.due_at());
                self.barring.hosts.asking.insert(seat.incarnation, retry);
            }
        }
    }

    /// Who gave our person the ticket to a channel's call, if that is news. No record holds the ticket.
    fn note_own_host(&mut self) -> Option<DeviceId> {
        let inviter =
            self.tickets.inviter.filter(|it| self.barring.hosts.looked_up != Some(*it))?;
        let view = self.view().filter(|it| it.charter.channel.is_some())?;
        let gone = view.absent.iter().map(|gone| gone.device);
        let mut listed = view.seats.iter().map(|seat| seat.device).chain(gone);
        let host =
            listed.find(|it| self.tickets.keys().any(|key| mark(&key.device(), it) == inviter));
        (self.barring.hosts.looked_up, self.barring.hosts.own) = (Some(inviter), host);
        host.inspect(|_| self.remember(self.me.0, Memento::GuestOf(host)))
    }

    pub(in crate::membership) fn name_host(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        to: Incarnation,
    ) {
        if self.view().is_some() {
            let host = self
                .note_own_host()
                .or(self.barring.hosts.own)
                .or(self.remembered_host(&self.me.0));
            let host = host.filter(|_| self.post.is_none());
            self.send(now, net, to, Message::Papers(Papers::GuestOf(host)));
        }
    }

    pub(in crate::membership) fn handle_host(&mut self, member: DeviceId, host: Option<DeviceId>) {
        if !self.may_be_guest(&member) {
            return;
        }
        let number = self.number();
        let Hosts { outcasts, told, .. } = &mut self.barring.hosts;
        told.insert(member, (host, number));
        let is_theirs =
            |guest: &DeviceId| hosts(guest, |it| told.get(it)?.0).any(|it| outcasts.contains(&it));
        let theirs = told.iter().filter(|(guest, _)| is_theirs(guest));
        let mut news = Vec::from_iter(theirs.map(|(guest, (host, _))| (*guest, *host)));
        // It has come again, with somebody else's ticket.
        if !is_theirs(&member) && self.remembered_host(&member) != host {
            news.push((member, None));
        }
        news.into_iter().for_each(|(guest, host)| self.remember(guest, Memento::GuestOf(host)));
    }
}

/// Who has invited `guest`, who has invited that one, and so on. Two may have invited each other.
fn hosts(
    guest: &DeviceId,
    host_of: impl Fn(&DeviceId) -> Option<DeviceId>,
) -> impl Iterator<Item = DeviceId> {
    std::iter::successors(host_of(guest), host_of).take(4 * FEW)
}
