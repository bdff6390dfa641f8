//! Whom this device keeps its sound from for the way that they have come, until somebody lets them in.
//!
//! The verdicts follow from a view's lines and the device's own [`Trust`], so nobody is asked anything on the way
//! to the air. See `journal/own-tickets.md`.

mod forgotten;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, Name, Time, ms};
use muster_book::{Comer, DevicePrint, Link, Reader, Trust};

use crate::{Memento, Remembered, View};

/// For how long the person is asked about somebody whom a merge has left behind.
const ASKS_FOR: Duration = ms(300_000);

#[derive(Default)]
pub(crate) struct Doubts {
    /// Of the newest view's members, and its latest leavers.
    doubted: BTreeSet<DeviceId>,
    /// The view that we last judged as a member, and the hosts in it who were out then.
    judged: Option<(Arc<View>, BTreeSet<DevicePrint>)>,
    /// Whom we have spared, and the device has yet to keep.
    unkept: Vec<Comer>,
    /// Who had a seat beside us and could not come along, each with when to stop asking.
    left_behind: Vec<(DeviceId, Name, Time)>,
    /// Whom the person has been asked about.
    told: BTreeSet<DeviceId>,
}

impl Doubts {
    pub fn any(&self) -> bool {
        !(self.doubted.is_empty() && self.left_behind.is_empty())
    }

    pub fn has(&self, device: &DeviceId) -> bool {
        self.doubted.contains(device)
    }

    /// Spares whom we listed and did not doubt, as we learn that their host `is_out`. Gives what to keep of that.
    pub fn spare_guests(&mut self, is_out: impl Fn(&View, DevicePrint) -> bool) -> Option<Memento> {
        let (view, were_out) = self.judged.take()?;
        let mut new = &view.lines.inviters() - &were_out;
        new.retain(|it| is_out(&view, *it));
        let is_guest = |it: &DeviceId| {
            let mut hosts = view.lines.of(it.into()).iter().filter_map(Link::inviter);
            hosts.any(|host| new.contains(&host)) && !self.doubted.contains(it)
        };
        let guests = view.ticket_holders().filter(|it| !new.is_empty() && is_guest(it));
        let guests = Vec::from_iter(guests.map(|it| view.lines.comer((&it).into())));
        self.unkept.extend(&guests);
        (!guests.is_empty()).then(|| Memento::Spares(guests, Vec::new()))
    }

    /// Reads `view` with what device `me` has `kept`, and with the hosts who are `out`. Gives what it is to keep
    /// besides, if it `is_member`.
    pub fn judge(
        &mut self,
        view: &Arc<View>,
        (me, is_member): (DeviceId, bool),
        kept: &Remembered,
        out: BTreeSet<DevicePrint>,
    ) -> Vec<(DeviceId, Memento)> {
        self.judged = is_member.then(|| (view.clone(), out.clone()));
        let reader = Reader { out, ..kept.reader(me, view) };
        let (mut trust, mut news) = forgotten::spare_their_guests(view, kept, &reader);
        self.unkept.retain(|it| !kept.trust.spared().contains(it));
        self.unkept.iter().for_each(|it| trust.to_mut().set_spared(*it, true));
        let verdicts = trust.read(&view.lines, &view.barred, &reader);
        self.doubted = view.ticket_holders().filter(|it| !verdicts.is_good(it.into())).collect();
        self.left_behind.retain(|(device, ..)| {
            view.members().chain(view.barred.iter().copied()).all(|it| it != *device)
                && !view.lines.expects(device.into())
        });
        let spared = view.members().filter(|it| verdicts.is_to_be_spared(it.into()));
        news.extend(spared.map(|it| (it, Memento::spare(view.lines.comer((&it).into())))));
        news.extend(forgotten::watch(view, kept, &reader, &self.doubted, me));
        let is_new = |it: &&_| !kept.trust.has_cancelled(**it);
        let cancelled = Vec::from_iter(view.lines.cancelled().iter().filter(is_new).copied());
        if !cancelled.is_empty() || kept.is_from_an_old_home() {
            news.push((me, Memento::Cut(cancelled)));
        }
        if is_member { news } else { Vec::new() }
    }

    /// What `device` calls itself, if `view` or a question of ours names it.
    pub fn name_of(&self, device: &DeviceId, view: &View) -> Option<Name> {
        let mut missing = view.missing().map(|it| (it.stay.device, it.name));
        let behind = self.left_behind.iter().find(|it| it.0 == *device).map(|it| it.1.clone());
        let seated = view.seat(device).map(|it| it.name.clone());
        seated.or(behind).or_else(|| Some(missing.find(|it| it.0 == *device)?.1))
    }

    /// Those of the `questions` that are new.
    pub fn take_news(&mut self, mut questions: Vec<Doubted>) -> Vec<Doubted> {
        let told =
            std::mem::replace(&mut self.told, questions.iter().map(|it| it.device).collect());
        questions.retain(|it| !told.contains(&it.device));
        questions
    }

    /// Notes who of the branch that we have `left` needs a person's word to follow us to `winner`.
    pub fn leave_behind(&mut self, now: Time, left: &View, winner: &View) {
        let welcome = welcome(left, winner);
        let behind = left.seats.iter().filter(|it| !welcome.contains(&it.device));
        let behind = behind.filter(|it| !winner.barred.contains(&it.device));
        self.left_behind.extend(behind.map(|it| (it.device, it.name.clone(), now + ASKS_FOR)));
    }

    pub fn inherit(&mut self, earlier: &Self) {
        let is_new = |new: &&(DeviceId, _, _)| self.left_behind.iter().all(|it| it.0 != new.0);
        let new = Vec::from_iter(earlier.left_behind.iter().filter(is_new).cloned());
        self.left_behind.extend(new);
    }

    /// Whom the person is asked about: only devices that have had a seat beside ours, so no outsider raises a question.
    pub fn questions(&self, now: Time, view: &View) -> Vec<Doubted> {
        let seated = self.doubted.iter().filter_map(|it| view.seat(it));
        let seated =
            seated.map(|it| Doubted { device: it.device, name: it.name.clone(), is_seated: true });
        let behind = self.left_behind.iter().filter(|it| now < it.2).cloned();
        seated
            .chain(behind.map(|(device, name, _)| Doubted { device, name, is_seated: false }))
            .collect()
    }
}

/// Somebody who has come on a ticket that was cancelled elsewhere, or as the guest of a device that is shut out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubted {
    /// Who.
    pub device: DeviceId,
    /// What it calls itself.
    pub name: Name,
    /// It has a seat, and does not hear this device. Or else a merge has left it behind.
    pub is_seated: bool,
}

/// The members of `loser` whom a merge takes into `winner`: all but those whom its cancels and bars speak against.
pub(crate) fn welcome(loser: &View, winner: &View) -> BTreeSet<DeviceId> {
    let listed = BTreeSet::from_iter(winner.members());
    let trust = Trust::of(&winner.lines, listed.iter().map(Into::into));
    let barred = winner.barred.iter().filter(|it| !loser.barred.contains(it)).map(Into::into);
    let by_card = winner.charter.channel.is_some();
    let reader = Reader { barred: barred.collect(), by_card, ..Reader::default() };
    let verdicts = trust.read(&loser.lines, &loser.barred, &reader);
    loser.members().filter(|it| listed.contains(it) || verdicts.is_good(it.into())).collect()
}
