//! Keeping everybody in a call, guests too, aware of the revoked devices that it lists.
//!
//! A guest cannot tell whose word counts in an organisation. So on a member's warning it only keeps its
//! sound from the device, and leaves the vote to its person.
//!
//! A warning is state, not news. Each device saves it, and owes it to every member until that one says
//! that it has it. That holds while the subject is away too, since it can return on its own signature.
//! An entrant is given the warnings with its first view, so it has them before it has a key.
//!
//! Nobody who holds a notice enters a channel's call that the revoked device hosts, or is asked for a seat from there.
//! So they knock with the notice itself. The charter names the organisation, so even a guest can check it, whoever brings it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Incarnation, Time, ms, wire};
use muster_keys::Holder;
use muster_net::{Door, Jam, Net};
use muster_org::{Notice, Notices};

use super::Enrolment;
use crate::endorsement::Endorsement;
use crate::membership::Membership;
use crate::message::{Answer, Application, Message};
use crate::papers::Papers;
use crate::ticket::mark;
use crate::tuning::{FEW, GUEST_LIFE, LINGER_FOR};
use crate::way_in::Came;
use crate::{Output, Refusal, View, ViewNumber};

/// The most notices in one message.
const AT_ONCE: usize = 64;
/// A member repeats a warning to one other in this time.
const REPEAT: Duration = ms(1_000);

#[derive(Default)]
pub(super) struct Warnings {
    /// The notices of other organisations than ours, with which members have warned this device.
    pub held: Notices,
    /// The one about this device. It keeps its seat, since its removal may take its vote.
    own: Option<Notice>,
    /// What has come from devices that our view does not seat yet.
    early: Vec<(Holder, Vec<Notice>)>,
    /// The subjects of whom we have just heard from a member, who tells the others too.
    pub hearsay: BTreeSet<DeviceId>,
    /// What we owe each member, by its subject.
    debts: BTreeMap<(Incarnation, DeviceId), Debt>,
    /// The view, and the numbers of notices, proposals and movers, for which those were drawn up.
    basis: (ViewNumber, u16, usize, usize),
    repeated_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Debt {
    Due,
    /// We sent it then, or somebody else is thought to have.
    Sent(Time),
    Known,
}

impl Warnings {
    pub fn count(&self) -> u16 {
        self.held.summary().count
    }
}

/// The least time between two questions to guests about their host.
const ASK_EVERY: Duration = ms(2_000);

#[derive(Default)]
pub(super) struct Outcasts {
    /// When we next ask guests of another call whose it is.
    asks_at: Time,
    /// Since when this device has been hanging up, because it is revoked.
    going_since: Option<Time>,
}

impl Membership {
    /// Says which warnings the device holds.
    pub fn set_warnings(&mut self, warnings: &Notices) {
        (self.enrolment.warnings.held, self.stirred) = (warnings.clone(), true);
        self.judge_lines();
    }

    /// The notice about `device` that we hold, or have been warned with. No stranger's notice counts
    /// against one whom our own organisation vouches for.
    pub fn warning_of(&self, device: &DeviceId) -> Option<&Notice> {
        let is_verified = || self.enrolment.acquaintances.verified.contains_key(device);
        let warning = || self.enrolment.warnings.held.get(device).filter(|_| !is_verified());
        self.enrolment.notices.get(device).or_else(warning)
    }

    /// Whether a member has shown this device that it is revoked.
    pub fn is_disowned(&self) -> bool {
        self.enrolment.warnings.own.is_some() || self.revoked(&self.me.0)
    }

    /// Whether `application` rests on nothing but a ticket from a device that is revoked, or voted out.
    pub(in crate::membership) fn is_invited_by_the_revoked(
        &self,
        view: &View,
        Application { request, came, .. }: &Application,
    ) -> bool {
        let device = &request.claim.device;
        let needs_ticket =
            view.seat(device).is_none() && !view.dropped(device) && !view.takes_card(request);
        let shown = request.voucher.map(|it| it.ticket).filter(|it| view.tickets.contains(it));
        let (Came::Invited(inviter), Some(shown), true) = (came, shown, needs_ticket) else {
            return false;
        };
        let Enrolment { notices, warnings, .. } = &self.enrolment;
        // A successor keeps the tickets of somebody whom it no longer lists.
        let revoked = notices.iter().chain(warnings.held.iter()).map(|it| &it.device);
        let voted_out = view.seats.iter().map(|it| &it.device).filter(|it| self.is_voted_out(it));
        revoked.chain(voted_out).any(|it| mark(&shown, it) == *inviter)
    }

    /// What somebody must know before it talks in `view`.
    pub(in crate::membership) fn briefing(&self, view: &View) -> Vec<Message> {
        let notices = Vec::from_iter(self.listed_warnings(view).take(AT_ONCE).cloned());
        Vec::from_iter((!notices.is_empty()).then_some(Message::Papers(Papers::Warn(notices))))
    }

    /// Those who are only proposed count too, so that the warning is there before their seat.
    fn listed_warnings(&self, view: &View) -> impl Iterator<Item = &Notice> {
        let absent = view.absent.iter().rev().map(|gone| gone.device);
        let asking = self.round.proposals.iter().flat_map(|(_, step)| step.requests());
        let is_new = |it: &DeviceId| view.seat(it).is_none() && view.absentee(it).is_none();
        let proposed = asking.map(|request| request.claim.device).filter(is_new);
        view.seats.iter().map(|seat| seat.device).chain(proposed).chain(absent).filter_map(
            |device| {
                let own = self.enrolment.warnings.own.as_ref().filter(|_| device == self.me.0);
                self.warning_of(&device).or(own)
            },
        )
    }

    pub(super) fn handle_warnings(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        (member, voice): Holder,
        mut notices: Vec<Notice>,
    ) {
        notices.truncate(AT_ONCE);
        if self.view().is_none_or(|view| view.seat(&member).is_none()) {
            let early = &mut self.enrolment.warnings.early;
            early.retain(|(sender, _)| sender.0 != member);
            early.drain(..early.len().saturating_sub(FEW));
            return early.push(((member, voice), notices));
        }
        let subjects = Vec::from_iter(notices.iter().map(|notice| notice.device));
        if !self.shuts_out(&member) {
            notices.into_iter().for_each(|notice| self.take_warning(notice));
        }
        self.handle_warned(voice, &subjects);
        self.send(now, net, voice, Message::Papers(Papers::Warned(subjects)));
    }

    pub(super) fn take_warning(&mut self, notice: Notice) {
        let (subject, card) = (notice.device, self.who.card.as_ref());
        if subject == self.me.0 {
            if card.is_some_and(|card| card.heeds(&notice)) {
                self.enrolment.warnings.hearsay.insert(subject);
                self.enrolment.warnings.own = Some(notice);
            }
        } else if card.is_some_and(|card| card.organisation() == notice.organisation) {
            self.learn([notice]);
        } else if self.warning_of(&subject).is_none()
            && !self.enrolment.acquaintances.verified.contains_key(&subject)
            && notice.is_from(notice.organisation)
        {
            self.enrolment.warnings.hearsay.insert(subject);
            self.enrolment.warnings.held.insert_foreign(notice.clone());
            self.outputs.push_back(Output::Notice(notice));
        }
    }

    /// Notes that a member knows of these `subjects`.
    pub(super) fn handle_warned(&mut self, voice: Incarnation, subjects: &[DeviceId]) {
        if self.presence.seats().iter().any(|seat| seat.voice == voice) {
            for subject in subjects.iter().take(AT_ONCE) {
                if *subject == self.me.0 || self.warning_of(subject).is_some() {
                    self.enrolment.warnings.debts.insert((voice, *subject), Debt::Known);
                }
            }
        }
    }

    /// Takes the warnings whose view has come, and sends those that are owed.
    pub(in crate::membership) fn tend_warnings(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
    ) {
        for (sender, notices) in std::mem::take(&mut self.enrolment.warnings.early) {
            self.handle_warnings(now, net, sender, notices);
        }
        if view.seat_of(self.me).is_none() {
            return;
        }
        let movers = Vec::from_iter(self.movers());
        self.draw_up_debts(view, &movers);
        let Warnings { debts, repeated_at, .. } = &mut self.enrolment.warnings;
        let repeats = now - *repeated_at >= REPEAT;
        *repeated_at = if repeats { now } else { *repeated_at };
        let reach = |voice| self.presence.seats().iter().find(|seat| seat.voice == voice);
        let is_verified = |device| self.enrolment.acquaintances.verified.contains_key(device);
        let overdue = debts.iter().filter(|&(&(voice, subject), debt)| {
            repeats
                && *debt != Debt::Known
                && reach(voice).is_some_and(|it| {
                    let has_no_papers = self.retired || !is_verified(&it.device);
                    it.in_touch && (it.device == subject || has_no_papers)
                        || movers.contains(&it.device)
                })
        });
        let oldest = overdue.min_by_key(|(_, debt)| **debt).map(|((voice, _), _)| *voice);
        let oldest = oldest.filter(|_| net.pressure(now).jam == Jam::Clear);
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for (&(voice, subject), debt) in debts.iter_mut().filter(|it| *it.1 != Debt::Known) {
            let is_new = *debt == Debt::Due && reach(voice).is_some_and(|it| it.has_taken_seat);
            if is_new || Some(voice) == oldest {
                *debt = Debt::Sent(now);
                due.entry(voice).or_default().push(subject);
            }
        }
        for (voice, subjects) in due {
            let notices = self.listed_warnings(view).filter(|it| subjects.contains(&it.device));
            for notices in Vec::from_iter(notices.cloned()).chunks(AT_ONCE) {
                self.send(now, net, voice, Message::Papers(Papers::Warn(notices.to_vec())));
            }
        }
    }

    /// Our own organisation's people get all its notices with their papers, and are owed no warning. But
    /// papers stop at a move, and the mover is heard here for some seconds more.
    fn draw_up_debts(&mut self, view: &View, movers: &[DeviceId]) {
        let Warnings { held, own, basis, .. } = &mut self.enrolment.warnings;
        let count = self.enrolment.notices.summary().count
            + held.summary().count
            + u16::from(own.is_some());
        let before = std::mem::replace(
            basis,
            (view.number, count, self.round.proposals.len(), movers.len()),
        );
        if count == 0 || before == *basis {
            return;
        }
        let subjects = Vec::from_iter(self.listed_warnings(view).map(|notice| notice.device));
        let Warnings { debts, hearsay, .. } = &mut self.enrolment.warnings;
        let (old, hearsay) = (std::mem::take(debts), std::mem::take(hearsay));
        let has_entered = view.seat(&self.me.0).is_some_and(|seat| seat.since > before.0);
        for subject in subjects {
            // All telling all at once would fill a large call's wireless network.
            let can_wait = view.seats.len() > FEW && (has_entered || hearsay.contains(&subject));
            for seat in view.seats.iter().filter(|seat| seat.device != self.me.0) {
                let is_verified = self.enrolment.acquaintances.verified.contains_key(&seat.device);
                if seat.device == subject
                    || !is_verified
                    || self.retired
                    || movers.contains(&seat.device)
                {
                    let key = (seat.incarnation, subject);
                    // Each member has an order of its own, so that a warning fans out.
                    let mut turn =
                        || Debt::Sent(Time::from_micros(self.random.below(1_000) as u64));
                    let new = || if can_wait { turn() } else { Debt::Due };
                    debts.insert(key, old.get(&key).copied().unwrap_or_else(new));
                }
            }
        }
    }

    /// Looks for a revoked host behind an `answer` from another call of our channel. It may never answer
    /// itself, so guests are asked whose endorsement they hold.
    pub(in crate::membership) fn look_for_outcast(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        from: SocketAddr,
        answer: &Answer,
    ) {
        let has_notices = self.enrolment.notices.summary().count > 0;
        if self.post.is_none() || !has_notices || answer.branch_id == self.branch_id {
            return;
        }
        self.show_notice(now, net, from, &answer.device);
        // One who has no call asks that anyway.
        let asks = answer.bearer.is_none() && !self.is_stand_in();
        if asks && now >= self.enrolment.outcasts.asks_at {
            self.enrolment.outcasts.asks_at = now + ASK_EVERY;
            net.knock(now, self.family(), Door::Known(from), &Endorsement::request());
        }
    }

    /// Knocks at `door` with the notice about `host`, if we hold one.
    pub(in crate::membership) fn show_notice(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        door: SocketAddr,
        host: &DeviceId,
    ) {
        if let Some(notice) = self.notice_about(host).filter(|_| self.post.is_some()) {
            net.knock(now, self.family(), Door::Known(door), &wire::encode(&notice));
        }
    }

    /// Takes such a knock. Only a new notice about somebody whom we list costs a check.
    pub(in crate::membership) fn handle_shown_notice(&mut self, payload: &[u8]) {
        let Some((view, notice)) = self.view().zip(wire::decode::<Notice>(payload)) else { return };
        let is_ours = view.charter.channel.as_ref().is_some_and(|it| it.0 == notice.organisation);
        if is_ours && view.remembered().any(|it| it == notice.device) {
            match notice.device == self.me.0 {
                true => self.learn([notice]),
                false => self.take_warning(notice),
            }
            self.stirred = true;
        }
    }

    /// Takes our own notice from the door of a branch. One that is not ours leaves our seat as it was.
    pub(in crate::membership) fn handle_notice_at_door(
        &mut self,
        now: Time,
        branch_id: BranchId,
        notice: Notice,
    ) {
        if branch_id == self.branch_id {
            return self.handle_own_notice(notice);
        }
        self.learn(Some(notice).filter(|notice| notice.device == self.me.0));
        if self.revoked(&self.me.0) {
            self.bow_out(now);
        }
    }

    /// Whether we are to hang up, because we hold our own notice.
    pub(in crate::membership) fn is_outcast(&self) -> bool {
        self.enrolment.outcasts.going_since.is_some()
            || self.post.is_some() && self.revoked(&self.me.0)
    }

    /// Hangs up, as an outcast. Just to stop would freeze a small call or its recovery, and leave its guests
    /// unwarned. But the person is not kept waiting for members who do not answer.
    pub(in crate::membership) fn bow_out(&mut self, now: Time) {
        let is_needed = self.is_member() && self.is_listed_with_others() && !self.retired;
        let patience =
            if self.others_in_touch().next().is_some() { LINGER_FOR } else { GUEST_LIFE };
        let going_since = &mut self.enrolment.outcasts.going_since;
        *going_since = going_since.or(is_needed.then_some(now));
        match going_since.map(|since| since + patience).filter(|until| now < *until) {
            Some(until) => {
                self.leave(now);
                self.wake_by(until);
            }
            None => self.end_refused(Refusal::Revoked),
        }
    }
}
