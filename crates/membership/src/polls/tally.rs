//! The answers to one question, and what they decide.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Signature, Time};
use muster_book::{Count, Electorate};
use muster_consensus::{Cause, MAX_BARRED, Question};

use super::absences::whereabouts;
use super::{Asked, Asking};
use crate::tuning::{GUEST_LIFE, POLL_LIFE};
use crate::{Motion, Name, Poll, SeatIndex, View, ViewNumber};

/// A yes or a no, and its signature.
pub(crate) type Opinion = (bool, Signature);

pub(super) struct PollTally {
    pub question: Question,
    pub answers: BTreeMap<DeviceId, Opinion>,
    /// The life of each member that has shown that it knows its own answer.
    pub known_to: BTreeMap<DeviceId, Incarnation>,
    /// Those who have restarted since their yes, and have yet to repeat it. They may have said no since.
    pub unrepeated: BTreeSet<DeviceId>,
    /// What we have been told or have saved, besides the answers.
    pub asking: Asking,
    /// The members whose devices put the question, and leave the answer to the people. With each,
    /// whether it is a scout, whose person is not asked.
    pub askers: BTreeMap<DeviceId, bool>,
    pub opened_at: Time,
    /// The earliest that any member has given, so that no restart prolongs it.
    pub lapses_at: Time,
    /// When it was last asked by a member who hears the would-be joiner.
    pub asked_at: Time,
    /// A closed poll is remembered for a while, so that a late answer does not open it again.
    pub closed: Option<(Time, bool)>,
    /// See [`Self::end_early`]. It holds until the others have been told.
    pub has_ended_early: bool,
    /// See [`super::Polls::insist`].
    pub insisted_at: Option<Time>,
    pub condemnation: Condemnation,
    pub condemned_at: Time,
    /// The members then. Their noes have been outvoted.
    pub jury: Vec<DeviceId>,
    /// Whether we were stranded then, so that the call may have gone on, and lost the vote.
    pub is_provisional: bool,
    /// The most members, other than the subject, that have been asked at once.
    pub most_asked: usize,
    /// All who have been asked, each with the view that gave it the last seat that we have followed.
    pub were_asked: BTreeMap<DeviceId, ViewNumber>,
    /// The people have just refused a bar, and the cards that would make that count may be on their way.
    pub awaits_cards: bool,
    /// If this question about a bar has failed, that is only since a call of two expels nobody.
    pub lacked_voters: bool,
    pub repeated_at: Option<Time>,
    pub reported: Option<Poll>,
}

/// Whether a majority has said yes to an expulsion that the call could not carry out then. That
/// stands though the list changes, until the noes of newcomers undo it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Condemnation {
    None,
    Reached,
    /// The device keeps it as a bar, which outlasts the question.
    Kept,
    /// It has turned out to be none, and the device has yet to be told.
    Void,
}

impl PollTally {
    pub fn new(now: Time, question: Question) -> Self {
        Self {
            question,
            answers: BTreeMap::new(),
            known_to: BTreeMap::new(),
            unrepeated: BTreeSet::new(),
            asking: Asking::default(),
            askers: BTreeMap::new(),
            opened_at: now,
            lapses_at: now + POLL_LIFE,
            asked_at: now,
            closed: None,
            has_ended_early: false,
            insisted_at: None,
            condemnation: Condemnation::None,
            condemned_at: now,
            jury: Vec::new(),
            is_provisional: false,
            most_asked: 0,
            were_asked: BTreeMap::new(),
            awaits_cards: false,
            lacked_voters: false,
            repeated_at: None,
            reported: None,
        }
    }

    pub fn would_expel(&self, subject: &DeviceId) -> bool {
        (self.question.motion, &self.question.subject) == (Motion::Expel, subject)
    }

    pub fn answer_of(&self, member: &DeviceId) -> Option<bool> {
        self.answers.get(member).map(|(yes, _)| *yes)
    }

    /// The members of `view` who gave this answer. Those who have gone no longer count.
    pub fn said(&self, view: &View, answer: bool) -> impl Iterator<Item = (SeatIndex, Signature)> {
        view.seats.iter().zip(0..).filter_map(move |(seat, index)| {
            let (yes, signature) = self.answers.get(&seat.device)?;
            (*yes == answer).then_some((index, *signature))
        })
    }

    /// Closes it as lost, for a reason that the others cannot see in its answers.
    pub fn end_early(&mut self, at: Time) {
        (self.closed, self.has_ended_early) = (Some((at, false)), true);
    }

    /// When a person's question about an expulsion failed, unless its time just ran out.
    pub fn lost_at(&self) -> Option<Time> {
        let is_persons = self.question.motion == Motion::Expel && !self.question.upholds();
        let (at, carried) = self.closed.filter(|_| is_persons)?;
        (!carried && at < self.lapses_at).then_some(at)
    }

    pub fn withdraw_condemnation(&mut self, to: Condemnation) {
        if self.stands() {
            (self.condemnation, self.jury) = (to, Vec::new());
        }
    }

    pub fn stands(&self) -> bool {
        matches!(self.condemnation, Condemnation::Reached | Condemnation::Kept)
    }

    /// Whether the jury's yeses are no majority without those of the barred.
    pub fn rests_on_the_barred(&self, view: &View) -> bool {
        let yeses = self.jury.iter().filter(|it| self.answer_of(it) == Some(true));
        2 * yeses.filter(|it| !view.barred.contains(it)).count() <= self.jury.len()
    }

    pub fn condemns(&self, view: &View) -> bool {
        self.question.motion == Motion::Expel
            && (self.stands() || self.said(view, true).count() >= self.needed(view))
    }

    pub fn asks_people_to_expel(&self) -> bool {
        self.closed.is_none() && self.question.motion == Motion::Expel && !self.question.upholds()
    }

    /// What `view` does not show of it. Members speak for themselves.
    pub fn asking(&self, view: &View) -> Asking {
        let electorate = self.asking.electorate.only(|it| view.seat(it).is_none());
        Asking { electorate, ..self.asking }
    }

    pub fn to_save(&self, view: &View, me: &DeviceId) -> Asked {
        let (question, mut asking) = (self.question.clone(), self.asking(view));
        asking.electorate.noes.clone_from(&self.asking.electorate.noes);
        asking.electorate.objectors.clone_from(&self.asking.electorate.objectors);
        Asked { question, asking, ours: self.answer_of(me), among: view.seats.len() }
    }

    /// Nobody is awaited once the people have decided, or the organisation has.
    pub fn count(&self, view: &View) -> Count<DeviceId> {
        let is_decided = self.stands() || self.question.cause == Cause::Notice;
        let electorate = if is_decided { &Electorate::default() } else { &self.asking.electorate };
        let (seats, find) = (view.seats.iter().map(|it| it.device), |it: &_| whereabouts(view, it));
        electorate.count(&self.question.subject, seats, find, |it| self.answer_of(it))
    }

    /// How many yeses carry it.
    pub fn needed(&self, view: &View) -> usize {
        self.count(view).needed
    }

    /// The people's decision stands for as long as something holds it up.
    pub fn time_left(&self, now: Time, view: &View) -> Duration {
        if self.condemns(view) { POLL_LIFE } else { self.lapses_at - now }
    }

    /// Whether to lose it could cost a bar.
    pub fn guards_a_bar(&self) -> bool {
        self.question.upholds() || self.stands()
    }

    /// The members of `view` who may answer.
    pub fn asked(&self, view: &View) -> impl Iterator<Item = DeviceId> {
        view.seats.iter().map(|seat| seat.device).filter(|it| *it != self.question.subject)
    }

    /// Notes who is asked in `view`, and who is `awaited` there. Devices put their own questions again
    /// and again, so those await nobody else but the noes.
    pub fn follow(&mut self, view: &View, awaited: impl Iterator<Item = DeviceId>) {
        let electorate = &mut self.asking.electorate;
        if self.question.upholds() {
            electorate.asked.clear();
        }
        let members = view.seats.iter().map(|it| it.device).chain(awaited);
        electorate.follow(members, |it| whereabouts(view, it));
        self.most_asked = self.most_asked.max(self.asked(view).count());
        let asked = view.seats.iter().filter(|seat| seat.device != self.question.subject);
        for seat in asked {
            let is_reseated = self.were_asked.insert(seat.device, seat.since) != Some(seat.since);
            if is_reseated
                && self.known_to.get(&seat.device).is_some_and(|life| *life != seat.incarnation)
            {
                self.unrepeated.insert(seat.device);
            }
        }
    }

    /// Whether the noes, with those of members who have gone, left no majority in the longest list.
    pub fn was_defeated(&self) -> bool {
        let noes = self.answers.values().filter(|(yes, _)| !yes).count();
        noes > 0 && 2 * self.most_asked.saturating_sub(noes) <= self.most_asked + 1
    }

    /// The noes of `view` that count against a bar: not those of the outvoted, or of the `shut_out`.
    fn objections(&self, view: &View, shut_out: &[DeviceId]) -> usize {
        let noes = self.asked(view).filter(|it| self.answer_of(it) == Some(false));
        noes.filter(|it| !self.jury.contains(it) && !shut_out.contains(it)).count()
    }

    /// How many have had a say on a bar. One who drops out has not thereby said no.
    fn voters(&self, shut_out: &[DeviceId]) -> usize {
        let unheard = shut_out.iter().filter(|it| **it != self.question.subject);
        self.most_asked.saturating_sub(unheard.count())
    }

    /// Whether half of them have said no, or all have answered and their noes leave no majority.
    pub fn is_refused(&self, view: &View, shut_out: &[DeviceId]) -> bool {
        let (noes, voters) = (self.objections(view, shut_out), self.voters(shut_out));
        let all_have_answered = self.said(view, true).count() + noes >= voters;
        noes > 0 && 2 * noes + usize::from(all_have_answered) >= voters
    }

    /// The one way in which a vote lifts a bar: the people in good standing have refused it,
    /// when asked about that bar by the name of a device that is there.
    pub fn pardons(&self, view: &View, shut_out: &[DeviceId]) -> bool {
        let Question { subject, name, .. } = &self.question;
        self.guards_a_bar()
            && view.seat(subject).is_some_and(|seat| seat.name == *name)
            && self.is_refused(view, shut_out)
    }

    pub fn outcome(&self, now: Time, view: &View, shut_out: &[DeviceId]) -> Option<bool> {
        let done = is_done(&self.question, view);
        let failed = self.is_abandoned(now)
            || (self.question.motion == Motion::Expel && view.barred.len() >= MAX_BARRED)
            || self.is_defeated(view, shut_out)
            || self.time_left(now, view).is_zero();
        (done || failed).then_some(done)
    }

    fn is_defeated(&self, view: &View, shut_out: &[DeviceId]) -> bool {
        match self.objections(view, &[]) {
            1.. if self.guards_a_bar() => {
                self.said(view, true).count() < view.majority() && self.is_refused(view, shut_out)
            }
            _ if !(self.guards_a_bar() || self.asking.electorate.noes.is_empty()) => {
                self.count(view).is_lost
            }
            _ => {
                self.asked(view).count() < view.majority()
                    && view.absent.iter().all(|gone| !gone.dropped)
                    && self.count(view).is_lost
            }
        }
    }

    pub fn is_abandoned(&self, now: Time) -> bool {
        self.question.motion == Motion::Admit && now - self.asked_at > 2 * GUEST_LIFE
    }

    pub fn is_reported_closed(&self) -> bool {
        self.reported.as_ref().is_some_and(|poll| poll.outcome.is_some())
    }

    pub fn report(&self, view: &View, me: &DeviceId) -> Poll {
        let Question { id, motion, subject, name, .. } = self.question.clone();
        let Count { needed, away, .. } = self.count(view);
        let named = |device: DeviceId| {
            let absent = view.absentee(&device).map(|it| &it.name);
            let elsewhere = view.elsewhere.iter().find(|it| it.stay.device == device);
            let name = absent.or(elsewhere.map(|it| &it.name)).cloned();
            (device, name.unwrap_or_else(|| unnamed(&device)))
        };
        Poll {
            id,
            motion,
            subject,
            name,
            yes: self.said(view, true).count(),
            no: self.said(view, false).count(),
            needed,
            away: away.into_iter().map(named).collect(),
            mine: self.answer_of(me),
            outcome: self.closed.map(|(_, carried)| carried),
        }
    }
}

/// What stands for the name of a `device` that nobody lists.
pub(crate) fn unnamed(device: &DeviceId) -> Name {
    format!("{device:.8}").parse().expect("hex is a name")
}

/// Whether `view` has done what `question` asks.
pub(crate) fn is_done(question: &Question, view: &View) -> bool {
    match question.motion {
        Motion::Admit => view.seat(&question.subject).is_some(),
        Motion::Expel => view.barred.contains(&question.subject),
    }
}
