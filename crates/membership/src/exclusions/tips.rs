//! Guests hold no plan, so card holders tell them whom it keeps out of their call.
//!
//! As with a warning, a guest then keeps its sound from that device, and counts it as silent. A tip is saved, and
//! outlasts its teller. But a move can be undone, so the guest then asks each member, and takes any card holder's word. See
//! `journal/out-is-out.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms};
use muster_book::DevicePrint;
use muster_keys::Holder;
use muster_org::{OrgId, Out, Pass};
use serde::{Deserialize, Serialize};

use crate::{View, ViewNumber};

/// A guest that has not answered is told again after so long.
const REPEAT: Duration = ms(500);
const MAX_TIPS: usize = 2 * crate::MAX_MEMBERS;

/// A deputy, and a period.
pub(super) type Assignment = (DevicePrint, u16);

/// One device that the plan keeps out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub device: DeviceId,
    /// Whose plan that is.
    pub organisation: OrgId,
    /// The pass that it may not come by: an assignment, or else its card. Each such pass has a tip.
    pub assignment: Option<Assignment>,
    /// None if it is only off this channel.
    pub out: Option<Out>,
    /// What stands for it where a ticket is said to be kept from it.
    pub alias: DeviceId,
}

/// All of one teller's tips. Each list replaces those with lower numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TipList {
    pub number: u32,
    pub tips: Vec<Tip>,
    /// Whom guests have asked about, oldest first. It speaks only for those, and for those whom the view lists.
    pub judged: Vec<DeviceId>,
}

/// A teller and a guest, for as long as both keep their seats. Only so long does the one correct what it has told the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pair([(DeviceId, Option<ViewNumber>); 2]);

impl Pair {
    pub fn of(view: &View, both: [DeviceId; 2]) -> Self {
        Self(both.map(|it| (it, view.seat(&it).map(|seat| seat.since))))
    }

    fn lasts(self, view: &View) -> bool {
        self == Self::of(view, self.0.map(|it| it.0))
    }
}

/// The teller's part.
#[derive(Default)]
pub(crate) struct Telling {
    pub list: TipList,
    /// The list that each guest was last sent, and when unless it has answered.
    sent: BTreeMap<Incarnation, (u32, Option<Time>, Pair)>,
}

/// The guest's.
#[derive(Default)]
pub(crate) struct Tips {
    /// The last list of each teller.
    lists: BTreeMap<DeviceId, (Pair, TipList)>,
    /// See [`Self::keep`]. Oldest first.
    kept: Vec<Tip>,
    /// Who has been asked about those.
    asked: BTreeSet<Pair>,
}

impl Telling {
    /// Takes today's `tips`, and gives those of the `guests` who are to be sent the list now. Unless it `is_ours` to
    /// tell, that is only to correct what they have had from us.
    pub fn poll(
        &mut self,
        now: Time,
        tips: Vec<Tip>,
        mut guests: Vec<(Incarnation, Pair, bool)>,
        is_ours: bool,
    ) -> Vec<Incarnation> {
        if self.list.tips != tips {
            (self.list.number, self.list.tips) = (self.list.number + 1, tips);
        }
        self.sent.retain(|voice, sent| guests.iter().any(|it| (it.0, it.1) == (*voice, sent.2)));
        let number = self.list.number;
        guests.retain(|(voice, _, is_in_touch)| match self.sent.get(voice) {
            _ if !is_in_touch => false,
            Some((sent, at, _)) => *sent != number || at.is_some_and(|at| now - at >= REPEAT),
            None => is_ours && !self.list.tips.is_empty(),
        });
        self.sent
            .extend(guests.iter().map(|(voice, pair, _)| (*voice, (number, Some(now), *pair))));
        guests.into_iter().map(|(voice, ..)| voice).collect()
    }

    /// A guest wants our word `about` some devices, even if that is an empty list.
    pub fn handle_question(&mut self, from: Incarnation, pair: Pair, about: &[DeviceId]) {
        let TipList { number, judged, .. } = &mut self.list;
        for device in about.iter().take(MAX_TIPS) {
            if !judged.contains(device) {
                judged.push(*device);
                *number += 1;
            }
        }
        judged.drain(..judged.len().saturating_sub(MAX_TIPS));
        self.sent.insert(from, (0, None, pair));
    }

    pub fn handle_receipt(&mut self, from: Incarnation, number: u32) {
        self.sent.get_mut(&from).filter(|it| it.0 == number).into_iter().for_each(|it| it.1 = None);
    }
}

impl Tips {
    /// Takes a member's list, which replaces what its organisation's people have said of those whom it speaks for. One whom we shut out
    /// can only take back what it has said.
    pub fn take(
        &mut self,
        view: &View,
        (teller, me): (DeviceId, DeviceId),
        (organisation, mut list): (OrgId, TipList),
        is_believed: bool,
    ) {
        self.follow(view);
        let (_, held) =
            self.lists.entry(teller).or_insert((Pair::of(view, [teller, me]), TipList::default()));
        if held.number <= list.number {
            list.tips.retain(|it| it.device != teller && (is_believed || held.tips.contains(it)));
            list.tips.truncate(MAX_TIPS);
            list.judged.truncate(MAX_TIPS);
            let is_judged = |it: &Tip| {
                view.seat(&it.device).is_some()
                    || view.absentee(&it.device).is_some()
                    || list.judged.contains(&it.device)
            };
            self.kept
                .retain(|it| !(is_believed && it.organisation == organisation && is_judged(it)));
            let unjudged = Vec::from_iter(held.tips.extract_if(.., |it| !is_judged(it)));
            *held = list;
            self.keep(unjudged);
        }
    }

    /// Keeps `tips` that nobody is there to correct: from our disk, a relative or a teller who has gone.
    pub fn keep(&mut self, tips: impl IntoIterator<Item = Tip>) {
        for tip in tips {
            if !self.kept.contains(&tip) {
                self.kept.push(tip);
                self.asked.clear();
            }
        }
        self.kept.drain(..self.kept.len().saturating_sub(MAX_TIPS));
    }

    fn follow(&mut self, view: &View) {
        let ended = Vec::from_iter(self.lists.extract_if(.., |_, (pair, _)| !pair.lasts(view)));
        self.keep(ended.into_iter().flat_map(|(_, (_, list))| list.tips));
    }

    /// Those of the `members` who are now to be asked whether the kept tips still hold. Each is asked once for a seat.
    pub fn poll(
        &mut self,
        view: &View,
        me: DeviceId,
        members: impl Iterator<Item = Holder>,
    ) -> Vec<Incarnation> {
        self.follow(view);
        self.kept.retain(|it| self.lists.values().all(|(_, list)| !list.tips.contains(it)));
        if self.kept.is_empty() {
            return Vec::new();
        }
        self.asked.retain(|it| it.lasts(view));
        members.filter(|it| self.asked.insert(Pair::of(view, [it.0, me]))).map(|it| it.1).collect()
    }

    /// Whom they are asked about.
    pub fn in_doubt(&self) -> Vec<DeviceId> {
        Vec::from_iter(BTreeSet::from_iter(self.kept.iter().map(|it| it.device)))
    }

    pub fn all(&self) -> impl Iterator<Item = &Tip> {
        self.lists.values().flat_map(|(_, list)| &list.tips).chain(&self.kept)
    }

    /// The tip that keeps `device` out of `view`.
    pub fn about(&self, view: &View, device: &DeviceId) -> Option<&Tip> {
        let binds = |tip: &&Tip| {
            view.seat(device).is_none() || tip.binds(view.lines.assignment_of(device.into()))
        };
        self.all().filter(|it| it.device == *device).find(binds)
    }

    /// What each teller calls `device`. They may know of different causes.
    pub fn aliases(&self, device: DeviceId) -> impl Iterator<Item = DeviceId> {
        let mut last = None;
        let all = self.all().filter(move |it| it.device == device).map(|it| it.alias);
        all.filter(move |it| last.replace(*it) != Some(*it))
    }

    pub fn is_empty(&self) -> bool {
        self.all().next().is_none()
    }

    /// Whether `device` is to be refused a seat. Only card holders can judge a `pass` that it has not had before.
    pub fn refuse(&self, device: &DeviceId, pass: Option<&Pass>) -> bool {
        let shown = pass.map(|it| it.given_by().map(|(deputy, period)| ((&deputy).into(), period)));
        self.all().any(|it| it.device == *device && shown.is_none_or(|shown| it.binds(shown)))
    }
}

impl Tip {
    /// Whether it holds for a seat by this `assignment`.
    fn binds(&self, assignment: Option<Assignment>) -> bool {
        self.out.is_some() || assignment == self.assignment
    }
}
