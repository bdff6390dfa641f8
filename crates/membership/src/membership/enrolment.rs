//! What a card changes in a call: members are verified, notices spread, and the revoked are put out.
//!
//! A notice is an opinion, like a person's. It shuts this peer's door and casts its yes, and the
//! removal is still a majority's. So no view is valid or not by who holds what.
//!
//! A guest cannot tell whose word counts in an organisation. So on a member's warning it only keeps its
//! sound from the device, and leaves the vote to its person.

mod twin;

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_base::{DeviceId, Incarnation, Time, wire};
use muster_keys::Holder;
use muster_net::{CROWD, Delivery, Fact, Jam, Net, Work};
use muster_org::{Credential, Mark, Notice, Notices};

use self::twin::Twin;
use super::Membership;
use crate::message::Message;
use crate::papers::{Acquaintances, Papers, Showing};
use crate::tuning::{MOVE_AGAIN, SHOW_AFTER, SHOW_AGAIN, SHOW_EVERY};
use crate::{Motion, Output, Refusal, Standing, View, ViewNumber};

/// A paper is often the first word on its link, and with the proof of that counts as so many tries.
const PAPER_TRIES: u8 = 4;

pub(super) struct Enrolment {
    notices: Notices,
    /// Those of other organisations, with which members have warned us of a device in the call.
    warnings: Notices,
    /// The seats that have had those from us, or were there to have them from our source.
    passed_to: Vec<(Incarnation, ViewNumber)>,
    /// The notices about members that we have brought into the call, and have yet to tell its guests.
    news: Vec<Notice>,
    acquaintances: Acquaintances,
    twin: Twin,
    due: Time,
    /// Until then the device's budget allows no paper.
    rests_until: Time,
    /// When we last showed our credential to all at once, and the view whose members have had it so.
    introduced: (Option<Time>, ViewNumber),
}

impl Enrolment {
    pub fn new(me: Incarnation) -> Self {
        let (notices, warnings, passed_to, news, twin, due) = Default::default();
        Self {
            notices,
            warnings,
            passed_to,
            news,
            acquaintances: Acquaintances::new(me),
            twin,
            due,
            rests_until: due,
            introduced: Default::default(),
        }
    }
}

impl Membership {
    /// Says which notices the device holds.
    pub fn set_notices(&mut self, notices: &Notices) {
        let seats = self.view().into_iter().flat_map(|view| &view.seats);
        let new =
            seats.filter(|it| !self.revoked(&it.device)).filter_map(|it| notices.get(&it.device));
        let new: Vec<_> = new.cloned().collect();
        self.enrolment.news.extend(new);
        self.enrolment.notices = notices.clone();
        (self.enrolment.due, self.stirred) = (Time::default(), true);
    }

    /// Whether we hold a notice about `device`.
    pub(super) fn revoked(&self, device: &DeviceId) -> bool {
        self.enrolment.notices.revokes(device)
    }

    /// The notice about `device` that we hold, or have been warned with.
    pub(super) fn warning_of(&self, device: &DeviceId) -> Option<&Notice> {
        self.enrolment.notices.get(device).or_else(|| self.enrolment.warnings.get(device))
    }

    /// Heeds the warnings that we have had in a `relative` that gets the same microphone.
    pub fn inherit_warnings(&mut self, relative: &Self) {
        for notice in relative.enrolment.warnings.iter() {
            self.enrolment.warnings.insert(notice.clone());
        }
    }

    pub(super) fn notice_about(&self, device: &DeviceId) -> Option<Notice> {
        self.enrolment.notices.get(device).cloned()
    }

    /// The credentials of the seats that our organisation vouches for, under the names they show.
    pub fn verified(&self) -> Vec<Credential> {
        let own = self.who.card.as_ref().map(|card| card.credential());
        let seats = self.view().into_iter().flat_map(|view| &view.seats);
        let seats = seats.filter(|seat| !self.revoked(&seat.device));
        let credential = |seat: &Arc<crate::Seat>| {
            let shown = self.enrolment.acquaintances.verified.get(&seat.device);
            let own = own.filter(|own| own.device == seat.device);
            own.or(shown).filter(|credential| credential.name == seat.name).cloned()
        };
        seats.filter_map(credential).collect()
    }

    /// The seats that are known to have no card of our organisation under the names they show.
    /// Somebody who is neither this nor verified has not been checked yet.
    pub fn guests(&self) -> Vec<DeviceId> {
        let known = &self.enrolment.acquaintances;
        let seats = self.view().into_iter().flat_map(|view| &view.seats);
        let guests = seats.filter(|seat| match known.verified.get(&seat.device) {
            Some(credential) => credential.name != seat.name,
            None => known.guests.contains(&seat.device),
        });
        guests.map(|seat| seat.device).collect()
    }

    /// The notices about those who are still in the call: members, and any who were dropped with us.
    pub fn revoked_listeners(&self) -> Vec<Notice> {
        let Some(view) = self.view() else { return Vec::new() };
        let side = self.former_side.iter().flat_map(|(side, _)| &side.seats);
        let beside_us = side.filter(|seat| view.dropped(&seat.device) && view.dropped(&self.me.0));
        let listeners = view.seats.iter().chain(beside_us);
        listeners.filter_map(|seat| self.warning_of(&seat.device)).cloned().collect()
    }

    /// Does what a card calls for. Nothing here is urgent, so it looks only now and then.
    pub(super) fn tend_papers(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.pass_warnings_on(now, net, view);
        if self.who.card.is_some() && view.seat(&self.me.0).is_some() {
            if now >= self.enrolment.due {
                self.enrolment.due = now + SHOW_AFTER;
                self.tell_news(now, net, view);
                self.expel_revoked(now, view);
                self.introduce_ourselves(now, net, view);
                let is_rested =
                    now >= self.enrolment.rests_until || !self.papers_can_wait(now, net, view);
                if is_rested && self.has_voice() && net.pressure(now).jam == Jam::Clear {
                    self.exchange_papers(now, net, view);
                }
            }
            // A newcomer is heard by a revoked member until it is warned.
            let is_new = now - self.round.began_at < 2 * SHOW_AFTER;
            if is_new && self.seats_revoked(view) {
                self.enrolment.due = self.enrolment.due.min(now + SHOW_EVERY);
            }
            // In a settled call, beats and bulletins wake us often enough.
            if self.enrolment.due < now + SHOW_AFTER / 2 || is_new {
                self.wake_by(self.enrolment.due);
            }
        }
    }

    /// Shows a crowd our credential while we talk, unless all who are there have been shown it that way.
    fn introduce_ourselves(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let (at, number) = self.enrolment.introduced;
        let is_due = view.seats.len() > CROWD
            && net.own().voice.talking
            && at.is_none_or(|at| now - at >= SHOW_AGAIN)
            && view.seats.iter().any(|seat| seat.since > number);
        let Some(card) = self.who.card.as_ref().filter(|_| is_due) else { return };
        let showing = Showing {
            credential: Some(card.credential().clone()),
            summary: self.enrolment.notices.summary(),
            newest: None,
            misses_yours: false,
        };
        let others =
            self.presence.seats().iter().filter(|it| it.in_touch && !self.revoked(&it.device));
        let message = wire::encode(&Message::Papers(Papers::Show(showing.into())));
        net.send(now, &Vec::from_iter(others.map(|it| it.voice)), Delivery::Aloud, &message);
        // The newest may not have their key yet.
        let is_settled = now - self.round.began_at >= SHOW_AGAIN;
        self.enrolment.introduced = (Some(now), if is_settled { view.number } else { number });
    }

    /// Warns later comers as we were warned, since no card holder may be left to do it.
    fn pass_warnings_on(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let Enrolment { warnings, passed_to, .. } = &mut self.enrolment;
        if warnings.summary().count == 0 {
            return;
        }
        let seated =
            Vec::from_iter(view.seats.iter().filter_map(|it| warnings.get(&it.device).cloned()));
        passed_to.retain(|(life, _)| view.seats.iter().any(|seat| seat.incarnation == *life));
        let due = view.seats.iter().zip(self.presence.seats()).filter(|(seat, reach)| {
            reach.has_taken_seat
                && seat.device != self.me.0
                && !warnings.revokes(&seat.device)
                && !passed_to.contains(&(seat.incarnation, seat.since))
        });
        let due = Vec::from_iter(due.map(|(seat, _)| (seat.incarnation, seat.since)));
        passed_to.extend(&due);
        for (to, _) in due {
            for notice in &seated {
                self.send(now, net, to, Message::Papers(Papers::Warn(notice.clone().into())));
            }
        }
    }

    fn tell_news(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        for notice in std::mem::take(&mut self.enrolment.news) {
            for seat in &view.seats {
                let is_guest = !self.enrolment.acquaintances.verified.contains_key(&seat.device);
                if is_guest && seat.device != self.me.0 && !self.revoked(&seat.device) {
                    self.send(
                        now,
                        net,
                        seat.incarnation,
                        Message::Papers(Papers::Warn(notice.clone().into())),
                    );
                }
            }
        }
    }

    /// Says yes to expelling any revoked device, and asks if nobody has. One that has gone is
    /// barred too, or it could return through a member who has no notice, or with a ticket it kept.
    fn expel_revoked(&mut self, now: Time, view: &View) {
        let polls = self.polls.list().into_iter().filter(|poll| poll.mine.is_none());
        for poll in polls.filter(|poll| self.revoked(&poll.subject)).collect::<Vec<_>>() {
            let defended_at = self.polls.last_defended(&poll.subject);
            let is_spared = defended_at.is_some_and(|at| now - at < MOVE_AGAIN);
            // An error says that the question is about us, or finds no room.
            if poll.motion == Motion::Admit || self.polls.upholds(poll.id) {
                _ = self.answer_poll(poll.id, poll.motion == Motion::Expel);
            } else if poll.subject != self.me.0 && !is_spared {
                _ = self.move_to_expel(now, poll.subject, poll.name, true);
            }
        }
        let gone = view.absent.iter().map(|gone| gone.device);
        for device in view.seats.iter().map(|seat| seat.device).chain(gone) {
            if self.revoked(&device)
                && self.polls.expelling(&device).is_none()
                && self.polls.last_defended(&device).is_none_or(|at| now - at >= MOVE_AGAIN)
            {
                // A call that is cut off or too small is tried again.
                _ = self.expel(now, device);
            }
        }
    }

    /// Whether papers wait for the device's budget. All show them to all, which fills a shared radio
    /// or a thin uplink. But a revoked member listens until most hold its notice.
    fn papers_can_wait(&self, now: Time, net: &dyn Net, view: &View) -> bool {
        let pressure = net.pressure(now);
        (pressure.shared || pressure.cap.is_some() || pressure.is_laden())
            && !self.seats_revoked(view)
    }

    fn seats_revoked(&self, view: &View) -> bool {
        view.seats.iter().any(|seat| self.revoked(&seat.device))
    }

    fn exchange_papers(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let Enrolment { notices, acquaintances, due, .. } = &mut self.enrolment;
        let Some(card) = &self.who.card else { return };
        let others = self.presence.seats().iter().filter(|seat| seat.device != self.me.0);
        // One who has restarted is shown them once it has a seat again.
        let others = others.filter(|seat| seat.standing == Standing::Sure);
        let others: Vec<_> = others.filter(|seat| !notices.revokes(&seat.device)).collect();
        acquaintances.update(now, &others);
        // A member may have shown its credential before we had the view that seats it.
        let linked = BTreeSet::from_iter(self.presence.contacts().map(|(_, link)| link.device));
        acquaintances.verified.retain(|device, _| linked.contains(device) || view.dropped(device));
        let source = acquaintances.next_source(now, notices.summary());
        let want = source.map(|source| (source, Papers::Want(notices.page(Mark::default()))));
        let seated = Vec::from_iter(view.seats.iter().filter_map(|seat| notices.get(&seat.device)));
        let warning = acquaintances.next_warning(now, &others, &seated);
        let (showing, next) = acquaintances.next_showing(now, &others, card.credential(), notices);
        *due = next.map_or(*due, |next| next.min(*due));
        let show = showing.map(|(to, showing)| (to, Papers::Show(Box::new(showing))));
        for (to, papers) in warning.into_iter().chain(want).chain(show) {
            self.send(now, net, to, Message::Papers(papers));
            let can_wait = self.papers_can_wait(now, net, view);
            let until = if can_wait {
                net.note(now, Fact::Tried(PAPER_TRIES));
                now + net.pace(now, Work::Idle)
            } else {
                now
            };
            let Enrolment { due, rests_until, .. } = &mut self.enrolment;
            (*due, *rests_until) = (until.max(*due), until);
        }
    }

    pub(super) fn handle_papers(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (device, from): Holder,
        papers: Papers,
    ) {
        if let Papers::Out(notice) = papers {
            return self.handle_own_notice(*notice);
        } else if let Papers::Warn(notice) = papers {
            return self.handle_warning(&device, *notice);
        }
        self.note_guest(now, net, (device, from), &papers);
        let Some(card) = self.who.card.as_ref().filter(|_| !self.revoked(&device)) else { return };
        let acquaintances = &mut self.enrolment.acquaintances;
        if let Papers::Show(showing) = &papers
            && let Some(credential) = showing.credential.as_ref().filter(|it| it.device == device)
            && acquaintances.verified.get(&device) != Some(credential)
            && card.recognises(credential)
        {
            acquaintances.verified.insert(device, credential.clone());
        }
        if !acquaintances.verified.contains_key(&device) {
            return;
        }
        match papers {
            Papers::Show(showing) => {
                acquaintances.handle_showing(now, from, &showing);
                self.learn(showing.newest);
            }
            Papers::Want(page) => {
                let (notices, next) = self.enrolment.notices.missing_from(&page);
                if acquaintances.may_serve(now, from, notices.len()) {
                    self.send(now, net, from, Message::Papers(Papers::Give(notices, next)));
                }
            }
            Papers::Give(notices, next) if acquaintances.handle_page(now, from, next.is_some()) => {
                self.learn(notices);
                if let Some(page) = next.map(|next| self.enrolment.notices.page(next)) {
                    self.send(now, net, from, Message::Papers(Papers::Want(page)));
                }
            }
            Papers::Give(..) | Papers::Out(_) | Papers::Warn(_) | Papers::NoCard => {}
        }
    }

    /// Silence may be a card on its way, so a member says that it has none, and only that makes a guest.
    fn note_guest(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (device, from): Holder,
        papers: &Papers,
    ) {
        let Some(view) = self.view().filter(|it| it.seat(&device).is_some()).cloned() else {
            return;
        };
        let known = &mut self.enrolment.acquaintances;
        match (&self.who.card, papers) {
            (None, Papers::Show(_)) => self.send(now, net, from, Message::Papers(Papers::NoCard)),
            // A credential that is then found good goes before this.
            (Some(_), Papers::Show(showing)) if showing.credential.is_none() => {}
            (Some(_), Papers::Show(_) | Papers::NoCard) => {
                known
                    .guests
                    .retain(|it| !known.verified.contains_key(it) && view.seat(it).is_some());
                known.guests.insert(device);
            }
            _ => {}
        }
    }

    /// Takes a member's word that another is revoked. No stranger's notice counts against this device,
    /// or against one that our own organisation vouches for.
    fn handle_warning(&mut self, member: &DeviceId, notice: Notice) {
        let is_seated = |device| self.view().is_some_and(|view| view.seat(device).is_some());
        let subject = &notice.device;
        if !is_seated(member)
            || self.shuts_out(member)
            || !is_seated(subject)
            || *subject == self.me.0
        {
            return;
        }
        self.learn([notice.clone()]);
        if self.warning_of(subject).is_none()
            && !self.enrolment.acquaintances.verified.contains_key(subject)
            && notice.is_from(notice.organisation)
        {
            self.enrolment.warnings.insert(notice);
            let seats = self.view().into_iter().flat_map(|view| &view.seats);
            self.enrolment.passed_to = seats.map(|seat| (seat.incarnation, seat.since)).collect();
        }
    }

    /// Shows a revoked member its notice. No view will tell it, once the others have moved on.
    pub fn tell_revoked(&mut self, now: Time, net: &mut dyn Net, notice: &Notice) {
        let seat = self.presence.seats().iter().find(|seat| seat.device == notice.device);
        if let Some(voice) = seat.map(|seat| seat.voice) {
            self.send(now, net, voice, Message::Papers(Papers::Out(notice.clone().into())));
        }
    }

    /// The organisation's signature is enough, whoever brings it.
    pub(super) fn handle_own_notice(&mut self, notice: Notice) {
        self.learn(Some(notice).filter(|notice| notice.device == self.me.0));
        if self.revoked(&self.me.0) {
            self.put_out();
        }
    }

    pub(super) fn put_out(&mut self) {
        self.end_refused(Refusal::Revoked);
    }

    fn learn(&mut self, notices: impl IntoIterator<Item = Notice>) {
        for notice in notices {
            let ours = |card: &muster_org::Card| card.heeds(&notice);
            if !self.revoked(&notice.device)
                && self.who.card.as_ref().is_some_and(ours)
                && self.enrolment.notices.insert(notice.clone())
            {
                self.enrolment.due = Time::default();
                self.outputs.push_back(Output::Notice(notice));
            }
        }
    }
}
