//! What a card changes in a call: members are verified, notices spread, and the revoked are put out.
//!
//! A notice is an opinion, like a person's. It shuts this peer's door and casts its yes, and the
//! removal is still a majority's. So no view is valid or not by who holds what.

mod draws;
mod sharing;
mod tickets;
mod twin;
mod warning;

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_base::{DeviceId, Incarnation, Retry, Time, wire};
use muster_book::DevicePrint;
use muster_keys::Holder;
use muster_net::{CROWD, Delivery, Fact, Jam, Net, Work};
use muster_org::{Card, Credential, Issuer, Notice, NoticeList, Notices, OrgId, Out, Pass, Plan};

use self::draws::VainDraws;
use self::sharing::Sharing;
use self::twin::Twin;
use self::warning::Outcasts;
use self::warning::Warnings;
use super::Membership;
use crate::exclusions::{Exclusions, Pair, Setting, Tip, TipList};
use crate::message::Message;
use crate::papers::{Acquaintances, PAGE_BYTES, Papers, Showing};
use crate::record::{Callsigns, RecordItem};
use crate::tuning::{FEW, MOVE_AGAIN, SHOW_AFTER, SHOW_AGAIN};
use crate::{Motion, Output, Refusal, Standing, View, ViewNumber};

/// A paper is often the first word on its link, and with the proof of that counts as so many tries.
const PAPER_TRIES: u8 = 4;

pub(super) struct Enrolment {
    notices: Notices,
    warnings: Warnings,
    pub exclusions: Exclusions,
    acquaintances: Acquaintances,
    twin: Twin,
    sharing: Sharing,
    outcasts: Outcasts,
    /// See [`Membership::close_exposed_tickets`].
    cancelling: Retry,
    pub vain_draws: VainDraws,
    due: Time,
    /// Until then the device's budget allows no paper.
    rests_until: Time,
    /// When we last showed our credential to all at once, and the view whose members have had it so.
    introduced: (Option<Time>, ViewNumber),
}

impl Enrolment {
    pub fn new(me: Incarnation) -> Self {
        let (notices, warnings, twin, sharing, cancelling, due) = Default::default();
        Self {
            notices,
            warnings,
            exclusions: Exclusions::default(),
            acquaintances: Acquaintances::new(me),
            twin,
            sharing,
            outcasts: Outcasts::default(),
            cancelling,
            vain_draws: VainDraws::default(),
            due,
            rests_until: due,
            introduced: Default::default(),
        }
    }
}

impl Membership {
    /// Says which notices the device holds.
    pub fn set_notices(&mut self, notices: &Notices) {
        self.enrolment.notices = notices.clone();
        self.judge_lines();
        (self.enrolment.due, self.stirred) = (Time::default(), true);
    }

    /// Says which deeds the device holds, and what its `card` is under them.
    pub fn set_plan(&mut self, plan: &Plan, card: &Card) {
        self.enrolment.exclusions.set_plan(plan);
        self.post.iter_mut().for_each(|post| post.renew(card));
        self.who.card = Some(card.clone());
        self.judge_lines();
        (self.enrolment.due, self.stirred) = (Time::default(), true);
    }

    /// What to read the plan with, unless it can exclude nobody.
    fn plan_setting(&self) -> Option<Setting<'_>> {
        let Enrolment { notices, exclusions, .. } = &self.enrolment;
        let ours = self.who.card.as_ref().filter(|_| exclusions.are_possible(notices))?;
        let view = self.view().map(|it| &**it);
        let chartered = view.and_then(|it| it.charter.channel.as_ref());
        let chartered = chartered.filter(|(of, _)| *of == ours.organisation()).map(|(_, it)| it);
        let cards = (ours.credential(), &self.enrolment.acquaintances.verified);
        Some(Setting { notices, channel: chartered.or(self.channel()), view, cards })
    }

    /// Why `device` is out of its organisation, if we know that it is.
    pub fn out(&self, device: &DeviceId) -> Option<Out> {
        let warned = self.warning_of(device).map(|_| Out::Noticed);
        let planned = || self.enrolment.exclusions.out(self.plan_setting()?, device);
        warned.or_else(planned).or_else(|| self.tip_about(device)?.out)
    }

    /// What another organisation's card holder has told us of `device`.
    fn tip_about(&self, device: &DeviceId) -> Option<&Tip> {
        let tip = self.enrolment.exclusions.tips.about(self.view()?, device)?;
        (*device != self.me.0 && !self.has_card(device)).then_some(tip)
    }

    /// Tells the guests whom the plan keeps out. In a large call the first few card holders do.
    fn give_tips(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let Some((setting, card)) = self.plan_setting().zip(self.who.card.as_ref()) else { return };
        let organisation = card.organisation();
        let tips = self.enrolment.exclusions.tips_for(setting, organisation, view);
        if tips.is_empty() && self.enrolment.exclusions.telling.list.number == 0 {
            return;
        }
        let others = self.presence.seats().iter().filter(|seat| seat.device != self.me.0);
        let guests =
            others.filter(|seat| !self.has_card(&seat.device) && !self.shuts_out(&seat.device));
        let guests = guests
            .map(|seat| (seat.voice, Pair::of(view, [self.me.0, seat.device]), seat.in_touch))
            .collect();
        let seniors = self.presence.seats().iter().take_while(|seat| seat.device != self.me.0);
        let tells = |it: &&crate::presence::Reach| {
            it.in_touch && self.has_card(&it.device) && !self.shuts_out(&it.device)
        };
        let is_ours = seniors.filter(tells).nth(FEW / 2).is_none();
        for guest in self.enrolment.exclusions.telling.poll(now, tips, guests, is_ours) {
            let list = self.enrolment.exclusions.telling.list.clone();
            self.send(now, net, guest, Message::Papers(Papers::Tips(organisation, list)));
        }
    }

    fn handle_tips(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        teller: Holder,
        list: (OrgId, TipList),
    ) {
        let Some(view) = self.view().filter(|it| it.seat_of(teller).is_some()).cloned() else {
            return;
        };
        let (number, is_believed) = (list.1.number, !self.shuts_out(&teller.0));
        self.enrolment.exclusions.tips.take(&view, (teller.0, self.me.0), list, is_believed);
        self.save_tips();
        self.stirred = true;
        self.send(now, net, teller.1, Message::Papers(Papers::Tipped(number)));
    }

    /// Asks the members whether tips still hold whose teller has gone.
    fn ask_for_tips(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        if self.enrolment.exclusions.tips.is_empty() || view.seat_of(self.me).is_none() {
            return;
        }
        let others = self.presence.seats().iter().filter(|it| it.device != self.me.0);
        let others = others.filter(|it| it.in_touch && it.status.view == view.number);
        let members = others.map(|it| (it.device, it.voice));
        for member in self.enrolment.exclusions.tips.poll(view, self.me.0, members) {
            let about = self.enrolment.exclusions.tips.in_doubt();
            self.send(now, net, member, Message::Papers(Papers::AnyTips(about)));
        }
    }

    /// Takes over the `tips` of our disk or of a relative.
    pub(super) fn keep_tips(&mut self, tips: Vec<Tip>) {
        self.enrolment.exclusions.tips.keep(tips);
        self.save_tips();
    }

    fn save_tips(&mut self) {
        let tips = Vec::from_iter(self.enrolment.exclusions.tips.all().cloned());
        if self.notes.tips != tips {
            self.notes.tips.clone_from(&tips);
            self.save(RecordItem::Tips(tips), None);
        }
    }

    /// The same for a host, of whom a line has only the start of the id.
    pub(super) fn is_host_out(&self, view: &View, host: DevicePrint) -> bool {
        let Enrolment { notices, warnings, exclusions, .. } = &self.enrolment;
        if !exclusions.are_possible(notices) && warnings.count() == 0 {
            return false;
        }
        match view.remembered().find(|it| host == it.into()) {
            Some(device) => self.out(&device).is_some(),
            None => {
                warnings.held.revokes_start(host.as_ref())
                    || self.plan_setting().is_some_and(|it| exclusions.is_out_by_start(it, host))
            }
        }
    }

    /// Who has signed the card that `device` has shown here.
    pub fn issuer(&self, device: &DeviceId) -> Issuer {
        self.enrolment
            .acquaintances
            .verified
            .get(device)
            .map_or(Issuer::Unknown, Credential::issuer)
    }

    /// Whether the deputies' plan keeps `device` out of this call.
    pub fn excludes(&self, device: &DeviceId) -> bool {
        self.plan_setting().is_some_and(|it| self.enrolment.exclusions.has(it, device))
            || self.tip_about(device).is_some()
    }

    /// Whether any device may be [warned of](Self::warning_of) or [excluded](Self::excludes).
    pub(super) fn knows_of_anybody_out(&self) -> bool {
        let Enrolment { notices, warnings, exclusions, .. } = &self.enrolment;
        exclusions.are_possible(notices)
            || warnings.held.summary().count > 0
            || !exclusions.tips.is_empty()
    }

    /// Whether it would still do so, if `device` were given a seat for this `pass`.
    pub(super) fn plan_refuses(&self, device: &DeviceId, pass: Option<&Pass>) -> bool {
        self.plan_setting().is_some_and(|it| self.enrolment.exclusions.refuses(it, device, pass))
            || self.enrolment.exclusions.tips.refuse(device, pass)
                && (self.tip_about(device).is_some()
                    || pass.is_some() && *device != self.me.0 && !self.has_card(device))
    }

    /// Guests cannot tell that our card counts again, so we show the assignment that has put us back. Gives whether
    /// that is a change.
    pub(super) fn show_pass_back(&mut self) -> bool {
        let exclusions = &self.enrolment.exclusions;
        let pass = self.plan_setting().and_then(|it| exclusions.pass_back(it, &self.me.0));
        let change = self.post.as_mut().zip(pass).filter(|(post, pass)| post.pass != *pass);
        change.map(|(post, pass)| post.pass = pass).is_some()
    }

    /// Whether the plan leaves this device no place here, so that it is to hang up.
    pub fn is_off_the_plan(&self) -> bool {
        let ours = self.who.card.as_ref().zip(self.plan_setting().and_then(|it| it.channel));
        ours.is_some_and(|(card, channel)| card.is_taken_off(channel))
            || self.plan_refuses(&self.me.0, self.post.as_ref().map(|post| &post.pass))
    }

    /// Whether our seat rests on an assignment that has ended, and we have another pass to show.
    pub(super) fn has_newer_pass(&self) -> bool {
        self.excludes(&self.me.0) && !self.is_off_the_plan()
    }

    /// Whether `member` has, or has had, a card of our organisation. On a channel its line says so at once.
    pub fn has_card(&self, member: &DeviceId) -> bool {
        let by_pass = |view: &Arc<View>| {
            view.lines.of(member.into()).first().is_none_or(|link| link.assignment().is_some())
        };
        self.enrolment.acquaintances.verified.contains_key(member)
            || self.post.is_some() && self.view().is_some_and(by_pass)
    }

    /// Whether we hold a notice about `device`.
    pub(super) fn revoked(&self, device: &DeviceId) -> bool {
        self.enrolment.notices.revokes(device)
    }

    pub(super) fn notice_about(&self, device: &DeviceId) -> Option<Notice> {
        self.enrolment.notices.get(device).cloned()
    }

    /// The credentials of the seats that our organisation vouches for, under the names they show.
    pub fn verified(&self) -> Vec<Credential> {
        let own = self.who.card.as_ref().map(|card| card.credential());
        let seats = self.view().into_iter().flat_map(|view| &view.seats);
        let seats = seats.filter(|seat| self.out(&seat.device).is_none());
        let credential = |seat: &Arc<crate::Seat>| {
            let shown = self.enrolment.acquaintances.verified.get(&seat.device);
            let own = own.filter(|own| own.device == seat.device);
            own.or(shown).filter(|it| it.name == seat.name).cloned()
        };
        seats.filter_map(credential).collect()
    }

    /// The callsign on the credential that `device` has shown here, even if it has gone since.
    pub fn callsign(&self, device: &DeviceId) -> Option<&crate::Name> {
        let shown = self.enrolment.acquaintances.verified.get(device);
        shown.map(|it| &it.callsign).or(self.notes.callsigns.get(device))
    }

    /// Has the write of `view` hold the callsigns that are new, for those who are away at our next start.
    pub(super) fn save_callsigns(&mut self, view: &View) {
        let is_listed = |it: &DeviceId| view.seat(it).is_some() || view.absentee(it).is_some();
        let saved = &mut self.notes.callsigns;
        saved.retain(|device, _| is_listed(device));
        let shown = self.enrolment.acquaintances.verified.values();
        let new = shown.filter(|it| !saved.contains_key(&it.device) && is_listed(&it.device));
        let new = Callsigns::from_iter(new.map(|it| (it.device, it.callsign.clone())));
        if !new.is_empty() {
            saved.extend(new.clone());
            self.save(RecordItem::Callsigns(new), None);
        }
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

    /// Whether we could check a card of `member`, and have been shown none so far.
    pub(super) fn has_shown_no_card(&self, member: &DeviceId) -> bool {
        self.who.card.is_some()
            && *member != self.me.0
            && !self.enrolment.acquaintances.verified.contains_key(member)
    }

    /// Those who are still in the call: members, and any who were dropped with us.
    pub fn listening_seats(&self) -> impl Iterator<Item = &Arc<crate::Seat>> {
        self.view().into_iter().flat_map(|view| {
            let side = self.former_side.iter().flat_map(|(side, _)| &side.seats);
            let beside_us =
                side.filter(|seat| view.dropped(&seat.device) && view.dropped(&self.me.0));
            view.seats.iter().chain(beside_us)
        })
    }

    /// The notices about those.
    pub fn revoked_listeners(&self) -> Vec<Notice> {
        self.listening_seats().filter_map(|seat| self.warning_of(&seat.device)).cloned().collect()
    }

    /// Does what a card calls for. Nothing here is urgent, so it looks only now and then.
    pub(super) fn tend_papers(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        self.tend_warnings(now, net, view);
        self.ask_for_tips(now, net, view);
        if self.who.card.is_some() && view.seat(&self.me.0).is_some() {
            if now >= self.enrolment.due {
                self.enrolment.due = now + SHOW_AFTER;
                self.expel_revoked(now, view);
                let seated = view.seats.iter().map(|seat| seat.device);
                let excluded = seated.filter(|it| *it != self.me.0 && self.excludes(it)).collect();
                self.enrolment.exclusions.review(now, excluded);
                self.give_tips(now, net, view);
                self.introduce_ourselves(now, net, view);
                let is_rested =
                    now >= self.enrolment.rests_until || !self.papers_can_wait(now, net, view);
                if is_rested && self.has_voice() && net.pressure(now).jam == Jam::Clear {
                    self.exchange_papers(now, net, view);
                }
            }
            let is_new = now - self.round.began_at < 2 * SHOW_AFTER;
            // In a settled call, beats and bulletins wake us often enough.
            if self.enrolment.due < now + SHOW_AFTER / 2 || is_new {
                self.wake_by(self.enrolment.due);
            }
        }
        self.offer_notices(now, net, view);
        self.close_exposed_tickets(now, view);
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
                && self.polls.expelling(&device).is_none_or(|id| !self.polls.upholds(id))
                && self.polls.last_defended(&device).is_none_or(|at| now - at >= MOVE_AGAIN)
            {
                // A call that is cut off or too small is tried again.
                _ = self.expel(now, device);
            }
        }
    }

    /// Whether papers wait for the device's budget. All show them to all, which fills a shared wireless network
    /// or a thin uplink. But a revoked member listens until most hold its notice.
    fn papers_can_wait(&self, now: Time, net: &dyn Net, view: &View) -> bool {
        let pressure = net.pressure(now);
        (pressure.shared || pressure.cap.is_some() || pressure.is_laden())
            && !self.lists_revoked(view)
    }

    fn lists_revoked(&self, view: &View) -> bool {
        view.seats.iter().any(|seat| self.revoked(&seat.device))
            || view.absent.iter().any(|gone| gone.dropped && self.revoked(&gone.device))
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
        acquaintances
            .verified
            .retain(|device, _| linked.contains(device) || view.absentee(device).is_some());
        let source = acquaintances.next_source(now, notices.summary());
        let want = source.map(|source| (source, Papers::Want(notices.page(NoticeList::default()))));
        let (showing, next) = acquaintances.next_showing(now, &others, card.credential(), notices);
        *due = next.map_or(*due, |next| next.min(*due));
        let show = showing.map(|(to, showing)| (to, Papers::Show(Box::new(showing))));
        for (to, papers) in want.into_iter().chain(show) {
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
        match papers {
            Papers::Out(notice) => return self.handle_own_notice(*notice),
            Papers::Warn(notices) => {
                return self.handle_warnings(now, net, (device, from), notices);
            }
            Papers::Warned(subjects) => return self.handle_warned(from, &subjects),
            Papers::Tips(of, list) => {
                return self.handle_tips(now, net, (device, from), (of, list));
            }
            Papers::AnyTips(about) => {
                let view = self.view().filter(|view| view.seat(&device).is_some());
                let pair = view.map(|view| Pair::of(view, [self.me.0, device]));
                let telling = &mut self.enrolment.exclusions.telling;
                return pair.into_iter().for_each(|it| telling.handle_question(from, it, &about));
            }
            Papers::Tipped(number) => {
                return self.enrolment.exclusions.telling.handle_receipt(from, number);
            }
            Papers::Share(share) => return self.handle_share(now, net, (device, from), share),
            Papers::Shared(summary, wanted) => {
                return self.handle_shared(now, net, from, (summary, wanted));
            }
            _ => {}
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
            self.enrolment.exclusions.judge_again(&device);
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
                let (notices, next) = self.enrolment.notices.missing_from(&page, PAGE_BYTES);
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
            Papers::Give(..)
            | Papers::Out(_)
            | Papers::Warn(_)
            | Papers::Warned(_)
            | Papers::Share(_)
            | Papers::Shared(..)
            | Papers::Tips(..)
            | Papers::AnyTips(_)
            | Papers::Tipped(_)
            | Papers::NoCard => {}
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
            self.end_refused(Refusal::Revoked);
        }
    }

    fn learn(&mut self, notices: impl IntoIterator<Item = Notice>) {
        for notice in notices {
            let ours = |card: &muster_org::Card| card.heeds(&notice);
            if !self.revoked(&notice.device)
                && self.who.card.as_ref().is_some_and(ours)
                && self.enrolment.notices.insert(notice.clone())
            {
                self.enrolment.due = Time::default();
                self.enrolment.warnings.hearsay.insert(notice.device);
                self.outputs.push_back(Output::Notice(notice));
            }
        }
    }
}
