//! A bar covers the guests whom its subject brings into a later call of the channel, and theirs.
//!
//! No view says who invited whom, so each guest is asked for its [`Invited`]. A device judges that once,
//! by the bars that it had before it met the guest, and saves the verdict. A member whom one of those
//! bars might cover gets no sound until it is known to have a card, or has been judged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_base::{CallId, DeviceId, Incarnation, Retry, Time};
use muster_consensus::{Cause, Change, Mandate, Step};
use muster_net::{Jam, Net};

use super::Membership;
use super::inviters::Inviters;
use crate::message::{Flag, Message};
use crate::papers::{Carded, Invited, MAX_NAMED, Papers};
use crate::presence::Reach;
use crate::tuning::{FEW, GUEST_LIFE, PROBE_EVERY, SHOW_AFTER};
use crate::{Memento, View, ViewNumber};

#[derive(Default)]
pub(super) struct Hosts {
    pub own: Inviters,
    /// Each bar, with the view that we held when the device gained it, if that was in this call.
    /// `None` until the device has said which it has.
    bars: Option<BTreeMap<DeviceId, Option<Arc<View>>>>,
    /// How each member has come, and in which view we learnt that.
    told: BTreeMap<DeviceId, (Way, ViewNumber)>,
    /// The card holders who have hung up, and whose tickets may yet be used.
    gone_with_cards: BTreeSet<DeviceId>,
    /// The members who are covered, or may be.
    withheld: BTreeSet<DeviceId>,
    /// A member's word that has come before its view.
    early: Option<(DeviceId, Carded)>,
    asking: BTreeMap<Incarnation, Retry>,
    asked_at: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    Card,
    /// With the subject of the bar that covers it, if one does.
    Guest(Option<DeviceId>),
}

impl Membership {
    /// Follows a change in what the device remembers.
    pub(super) fn note_outcasts(&mut self) {
        let known = self.barring.hosts.bars.replace(BTreeMap::new());
        let view = self.view().filter(|_| known.is_some()).cloned();
        self.date_bars(known.unwrap_or_default(), view);
        let me = self.me.0;
        let covered = self.remembered(|it| &it.hosts).iter().map(|(guest, _)| *guest);
        // Its bar is lifted, but there may be another.
        for guest in Vec::from_iter(covered.filter(|it| !self.is_guest_of_the_barred(it))) {
            if let Some(invited) = self.invited(&guest).filter(|_| guest != me) {
                let cover = self.cover(&guest, invited);
                self.barring.hosts.told.entry(guest).and_modify(|it| it.0 = Way::Guest(cover));
                self.remember(guest, Memento::GuestOf(cover));
            }
        }
        self.note_outlasted();
        self.list_withheld();
    }

    /// Whether we were in the call already when the device gained its bar on `subject`.
    pub(super) fn was_here_before(&self, subject: &DeviceId) -> bool {
        let then = self.barring.hosts.bars.as_ref().and_then(|bars| bars.get(subject)?.as_ref());
        then.is_some_and(|then| match then.seat(&self.me.0) {
            Some(seat) => {
                seat.since < then.number || !then.barred.contains(subject) || then.number.0 == 1
            }
            None => then.dropped(&self.me.0),
        })
    }

    /// Follows a change of view.
    pub(in crate::membership) fn note_guests(&mut self, view: &View) {
        if let Some(known) = self.barring.hosts.bars.take() {
            self.date_bars(known, None);
        }
        let has_left = |device: &DeviceId| view.absentee(device).is_some_and(|gone| !gone.dropped);
        let Hosts { told, gone_with_cards, .. } = &mut self.barring.hosts;
        let gone = told.extract_if(.., |device, _| has_left(device));
        gone_with_cards.extend(gone.filter(|(_, (way, _))| *way == Way::Card).map(|it| it.0));
        if let Some((member, carded)) = self.barring.hosts.early.take() {
            self.handle_carded(member, carded);
        }
        self.note_outlasted();
        self.list_withheld();
    }

    fn date_bars(
        &mut self,
        mut known: BTreeMap<DeviceId, Option<Arc<View>>>,
        view: Option<Arc<View>>,
    ) {
        let dated = |it: &DeviceId| (*it, known.remove(it).unwrap_or_else(|| view.clone()));
        let mut bars = BTreeMap::from_iter(self.lasting_bars().iter().map(dated));
        // Only its first view tells a guest whose bars apply, and it needs the dates then.
        bars.extend(known.into_iter().filter(|_| self.view().is_none()));
        self.barring.hosts.bars = Some(bars);
    }

    fn list_withheld(&mut self) {
        let Some(view) = self.view().filter(|it| it.charter.channel.is_some()) else { return };
        // They could hear us as companions.
        let dropped = self.barring.hosts.withheld.iter().filter(|it| view.dropped(it));
        let listed = view.seats.iter().map(|seat| &seat.device).chain(dropped);
        let withheld = listed.filter(|it| match self.way_of(it) {
            None => **it != self.me.0 && self.bars_before(it).next().is_some(),
            Some(Way::Guest(Some(host))) => self.lasting_bars().contains(&host),
            Some(_) => false,
        });
        self.barring.hosts.withheld = withheld.copied().collect();
    }

    /// The bars that the device had before it met `member`.
    fn bars_before(&self, member: &DeviceId) -> impl Iterator<Item = DeviceId> {
        let was_there = |then: &Arc<View>| match then.seat(member) {
            Some(seat) if self.view().and_then(|it| it.seat(member)) == Some(seat) => true,
            // One whom we have judged before has come anew.
            _ if self.invited(member).is_some() => false,
            seat => seat.is_some() || then.dropped(member),
        };
        let bars = self.barring.hosts.bars.iter().flatten();
        bars.filter(move |(_, then)| !then.iter().any(was_there)).map(|(subject, _)| *subject)
    }

    pub(super) fn way_of(&self, member: &DeviceId) -> Option<Way> {
        self.barring.hosts.told.get(member).map(|(way, _)| *way)
    }

    /// Whether somebody who has gone is known to have had a card.
    pub(super) fn had_card(&self, device: &DeviceId) -> bool {
        self.barring.hosts.gone_with_cards.contains(device) || self.callsign(device).is_some()
    }

    /// What the device has saved of `guest`.
    pub(super) fn invited(&self, guest: &DeviceId) -> Option<&Invited> {
        self.remembered(|it| &it.guests).iter().find(|it| it.0 == *guest).map(|it| &it.1)
    }

    /// Notes why `step` expels, and whom it seats by their cards. Those need not be asked.
    pub(in crate::membership) fn note_passes(&mut self, step: &Step) {
        let carded = step.requests().filter(|request| request.pass.is_some());
        carded.for_each(|request| self.note_way(request.claim.device, Way::Card));
        for change in step.changes.iter() {
            let Change::Expel(Mandate { question, .. }) = change else { continue };
            match question.cause {
                _ if self.view().is_none_or(|view| view.charter.channel.is_none()) => {}
                Cause::Person => self.remember(question.subject, Memento::ExpelledFrom(self.call)),
                Cause::Bar => _ = self.barring.hosts.own.barred_before.insert(question.subject),
                Cause::Notice => {}
            }
        }
    }

    /// Nor need those whom we know from the `relative` that the person comes from.
    pub(in crate::membership) fn inherit_hosts(&mut self, relative: &Self) {
        let (ours, theirs) = (&mut self.barring.hosts, &relative.barring.hosts);
        for (member, (way, _)) in &theirs.told {
            ours.told.entry(*member).or_insert((*way, ViewNumber::default()));
        }
        ours.gone_with_cards.extend(&theirs.gone_with_cards);
        for (subject, theirs) in theirs.bars.iter().flatten() {
            if let Some(bars) = &mut ours.bars {
                let then = bars.entry(*subject).or_default();
                *then = then.take().or_else(|| theirs.clone());
            }
        }
        self.list_withheld();
    }

    fn note_way(&mut self, member: DeviceId, way: Way) {
        self.barring.hosts.told.insert(member, (way, self.number()));
        match way {
            Way::Guest(Some(_)) => self.barring.hosts.withheld.insert(member),
            _ => self.barring.hosts.withheld.remove(&member),
        };
    }

    /// Whether `device` is kept from hearing us only until we are told who has invited it.
    pub fn awaits_host(&self, device: &DeviceId) -> bool {
        self.may_be_their_guest(device) && self.is_in_good_standing(device)
    }

    pub(super) fn may_be_their_guest(&self, device: &DeviceId) -> bool {
        self.barring.hosts.withheld.contains(device)
    }

    /// Whether a bar covers `device` as a guest.
    pub(super) fn is_guest_of_the_barred(&self, device: &DeviceId) -> bool {
        self.covered_for(device).any(|host| self.lasting_bars().contains(&host))
    }

    /// Whose bar we have found to cover `device`. Homes of format 7 name only the next host of each.
    fn covered_for(&self, device: &DeviceId) -> impl Iterator<Item = DeviceId> {
        let host_of =
            |guest: &DeviceId| self.remembered_host(guest).filter(|_| *guest != self.me.0);
        std::iter::successors(host_of(device), host_of).take(MAX_NAMED)
    }

    pub(super) fn remembered_host(&self, guest: &DeviceId) -> Option<DeviceId> {
        self.remembered(|it| &it.hosts).iter().find(|it| it.0 == *guest).map(|(_, host)| *host)
    }

    /// Asks a few of those who wait for our sound, the hub first, or else one guest.
    pub(in crate::membership) fn ask_for_hosts(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
    ) {
        if view.charter.channel.is_none() {
            return;
        }
        let has_card = |it: &&Reach| it.status.view.0 > 0 && !it.status.is(Flag::Guest);
        let carded = self.presence.seats().iter().filter(has_card).map(|it| it.device);
        for member in Vec::from_iter(carded.filter(|it| self.way_of(it).is_none())) {
            self.note_way(member, Way::Card);
        }
        if view.seat_of(self.me).is_none() {
            return;
        }
        self.trace_inviters(now, net, view);
        let is_unknown = |it: &&Reach| match self.barring.hosts.told.get(&it.device) {
            None => it.status.is(Flag::Guest) || self.may_be_their_guest(&it.device),
            Some((Way::Card, _)) if !it.status.is(Flag::Guest) => false,
            Some((_, when)) => view.seat(&it.device).is_some_and(|seat| *when < seat.since),
        };
        let unknown = self.others_in_touch().filter(is_unknown);
        let mut unknown =
            Vec::from_iter(unknown.filter(|it| !self.shuts_out(&it.device)).map(|it| {
                (!self.awaits_host(&it.device), Some(it.device) != self.presence.hub(), it.voice)
            }));
        unknown.sort_unstable();
        let (hosts, trip) = (&mut self.barring.hosts, PROBE_EVERY + self.presence.round_trip());
        hosts.asking.retain(|voice, _| unknown.iter().any(|it| it.2 == *voice));
        let (mut asked, mut due_at) = (Vec::new(), Vec::new());
        for (can_wait, _, voice) in unknown {
            let retry = hosts.asking.entry(voice).or_default();
            let (most, rest) = if can_wait { (1, SHOW_AFTER) } else { (FEW, PROBE_EVERY) };
            let has_room = || !can_wait || net.pressure(now).jam == Jam::Clear;
            if asked.len() < most
                && now >= hosts.asked_at + rest
                && has_room()
                && retry.poll(now, trip.max(rest), GUEST_LIFE, &mut self.random)
            {
                asked.push(voice);
            }
            due_at.extend((!can_wait).then(|| retry.due_at().max(now + PROBE_EVERY / 4)));
        }
        for voice in asked {
            self.barring.hosts.asked_at = now;
            self.send(now, net, voice, Message::Papers(Papers::WhoseGuest));
        }
        due_at.into_iter().for_each(|at| self.wake_by(at));
    }

    /// Which members of `view` we know to have come by their cards.
    pub(super) fn carded(&self, view: &View) -> Carded {
        let has_card = |it: &DeviceId| match *it == self.me.0 {
            true => !self.is_guest(),
            false => self.way_of(it) == Some(Way::Card),
        };
        let mut but =
            Vec::from_iter(view.seats.iter().map(|it| it.device).filter(|it| !has_card(it)));
        let fits = but.len() <= MAX_NAMED;
        but.retain(|it| fits || *it == self.me.0);
        let seated_by = if fits { view.number } else { ViewNumber::default() };
        let known = self.remembered(|it| &it.expulsions).iter().rev().map(|it| &it.0);
        let barred = known.filter(|it| view.barred.contains(it)).take(MAX_NAMED);
        let expulsions = barred.filter_map(|it| Some((*it, self.expelled_from(it).next()?)));
        Carded { seated_by, but, expulsions: expulsions.collect() }
    }

    /// The calls that are known to have expelled `subject` on a person's motion, the first first.
    fn expelled_from(&self, subject: &DeviceId) -> impl Iterator<Item = CallId> {
        let known = self.remembered(|it| &it.expulsions).iter();
        known.filter(move |it| it.0 == *subject).map(|it| it.1)
    }

    /// That, for an entrant who is likely to have a bar, so that its first words need not wait.
    pub(in crate::membership) fn cards_briefing(&self, view: &View) -> Option<Message> {
        let is_needed = view.charter.channel.is_some() && !self.lasting_bars().is_empty();
        is_needed.then(|| Message::Papers(Papers::Carded(self.carded(view))))
    }

    pub(in crate::membership) fn handle_carded(&mut self, member: DeviceId, carded: Carded) {
        let Some(view) = self.view().filter(|it| it.number >= carded.seated_by).cloned() else {
            self.barring.hosts.early = Some((member, carded));
            return;
        };
        if view.seat(&member).is_none() || !self.is_in_good_standing(&member) {
            return;
        }
        // Who is only shown a bar could not tell a later expulsion from the first.
        for (subject, call) in carded.expulsions.into_iter().take(MAX_NAMED) {
            if view.barred.contains(&subject) && self.expelled_from(&subject).next().is_none() {
                self.remember(subject, Memento::ExpelledFrom(call));
            }
        }
        for seat in view.seats.iter().filter(|it| !carded.but.contains(&it.device)) {
            let is_named = seat.since <= carded.seated_by && self.way_of(&seat.device).is_none();
            if is_named || seat.device == member {
                self.note_way(seat.device, Way::Card);
            }
        }
    }

    pub(in crate::membership) fn handle_host(&mut self, guest: DeviceId, invited: Invited) {
        let seats = |it: &Arc<View>| it.charter.channel.is_some() && it.seat(&guest).is_some();
        if !self.view().is_some_and(seats) || guest == self.me.0 || !invited.fits() {
            return;
        }
        let is_welcome = self.invited(&guest).is_some_and(|it| it.giver == invited.giver)
            && self.remembered_host(&guest).is_none();
        let cover = if is_welcome { None } else { self.cover(&guest, &invited) };
        self.note_way(guest, Way::Guest(cover));
        self.remember(guest, Memento::GuestOf(cover));
        self.remember(guest, Memento::Invited(invited));
    }

    /// The subject of a bar that covers `guest`. A line that breaks off may lead to any who are about.
    fn cover(&self, guest: &DeviceId, invited: &Invited) -> Option<DeviceId> {
        let is_about = |subject: &DeviceId| {
            let mut line = invited.hosts.iter().chain([guest]);
            line.any(|it| self.remembered_host(it) == Some(*subject))
                || self
                    .view()
                    .is_some_and(|it| it.seat(subject).is_some() || it.absentee(subject).is_some())
        };
        // Whoever was welcome with the invitation that it had then may invite in its turn.
        let was_welcome = |host: &DeviceId, subject: &DeviceId| match self.invited(host) {
            _ if *host == self.me.0 => true,
            Some(known) if known.all_marks().any(|it| invited.marks.contains(it)) => {
                self.remembered_host(host).is_none()
            }
            _ => self.bars_before(host).all(|it| it != *subject),
        };
        // The expulsion that it has outlasted is taken for the first, unless we know of another.
        let is_later = |subject: &DeviceId| {
            let is_first = |call| self.expelled_from(subject).all(|known| known == call);
            invited.outlasted.iter().any(|it| it.0 == *subject && is_first(it.1))
        };
        // Our verdict on this very invitation stands, unless we had only a part of its line.
        let is_judged = match self.invited(guest) {
            Some(known) => known.giver == invited.giver && known.is_whole,
            None => invited.giver.is_of_old_home(),
        };
        let verdict =
            self.covered_for(guest).find(|it| is_judged && self.lasting_bars().contains(it));
        let mut bars = self.bars_before(guest).filter(|it| it != guest && !is_later(it));
        verdict.or_else(|| {
            bars.find(|subject| {
                match invited.hosts.iter().find(|it| *it == subject || was_welcome(it, subject)) {
                    Some(host) => host == subject,
                    None => invited.giver.is(subject) || !invited.is_whole && is_about(subject),
                }
            })
        })
    }
}
