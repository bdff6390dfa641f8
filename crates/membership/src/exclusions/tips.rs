//! Guests hold no plan, so card holders tell them whom it keeps out of their call.
//!
//! As with a warning, a guest then keeps its sound from that device, and counts it as silent. But a move can be undone
//! after the teller has gone, so a tip is about one seat, and is not saved. See `journal/out-is-out.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms};
use muster_book::Line;
use muster_keys::Holder;
use muster_org::{Out, Pass};
use serde::{Deserialize, Serialize};

use crate::{View, ViewNumber};

/// A guest that has not answered is told again after so long.
const REPEAT: Duration = ms(500);

/// One device that the plan keeps out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub device: DeviceId,
    /// The view that has seated it, unless it has no seat.
    pub since: Option<ViewNumber>,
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

/// The guest's: the last list of each teller, with the life that has sent it.
#[derive(Default)]
pub(crate) struct Tips(BTreeMap<DeviceId, ((Incarnation, Pair), TipList)>);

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
            self.list = TipList { number: self.list.number + 1, tips };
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

    pub fn handle_receipt(&mut self, from: Incarnation, number: u32) {
        self.sent.get_mut(&from).filter(|it| it.0 == number).into_iter().for_each(|it| it.1 = None);
    }
}

impl Tips {
    /// Takes a member's list. One whom we shut out can only take back what it has said.
    pub fn take(
        &mut self,
        view: &View,
        (teller, voice): Holder,
        me: DeviceId,
        mut list: TipList,
        is_believed: bool,
    ) {
        let source = (voice, Pair::of(view, [teller, me]));
        let (from, held) = self.0.entry(teller).or_insert((source, TipList::default()));
        if from.0 != voice || held.number <= list.number {
            list.tips.retain(|it| it.device != teller && (is_believed || held.tips.contains(it)));
            list.tips.truncate(2 * crate::MAX_MEMBERS);
            (*from, *held) = (source, list);
        }
        let is_listed = |it: &DeviceId| view.seat(it).is_some() || view.absentee(it).is_some();
        self.0.retain(|teller, (_, list)| {
            is_listed(teller) || list.tips.iter().any(|it| is_listed(&it.device))
        });
    }

    /// The tip that keeps `device` out of `view`. One who is out gets no other seat while its teller is there to say otherwise.
    pub fn about(&self, view: &View, device: &DeviceId) -> Option<&Tip> {
        self.0.iter().find_map(|(_, ((_, pair), list))| {
            let tip = list.tips.iter().find(|it| it.device == *device)?;
            let is_that_seat = match view.seat(device) {
                Some(seat) => Some(seat.since) == tip.since,
                None => view.dropped(device) || tip.out.is_some(),
            };
            (is_that_seat || tip.out.is_some() && pair.lasts(view)).then_some(tip)
        })
    }

    /// What each teller calls `device`. They may know of different causes.
    pub fn aliases(&self, device: DeviceId) -> impl Iterator<Item = DeviceId> {
        let tips = self.0.values().flat_map(|(_, list)| &list.tips);
        tips.filter(move |it| it.device == device).map(|it| it.alias)
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(|(_, list)| list.tips.is_empty())
    }

    /// Whether `device` is to be refused a seat. Only card holders can judge a `pass` that it has not had before.
    pub fn refuse(&self, view: &View, device: &DeviceId, pass: Option<&Pass>) -> bool {
        let is_new =
            |it: &Pass| Line::of_pass(it.given_by()).links() != view.lines.of(device.into());
        let tellers = self.0.iter().filter(|(_, ((_, pair), _))| pair.lasts(view));
        let mut tips = tellers.flat_map(|(_, (_, list))| &list.tips);
        tips.any(|it| it.device == *device && (it.out.is_some() || !pass.is_some_and(is_new)))
    }
}
