//! What one neighbour has said, what it has confirmed, and the one letter that is on its way there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{DeviceId, Time, ms};
use muster_org::OrgId;

use super::window::{Enclosure, Window};
use crate::letter::{Holding, OrderMessage, OrderWord, Way, fill_datagram};
use crate::{Neighbour, OrderId};

/// The least and the most that the first try of a letter waits for its answer, and the most that any does.
const PATIENCE: [Duration; 3] = [ms(200), ms(3_000), ms(20_000)];
/// One that has not answered so many tries is silent.
const TRIES: u32 = 3;
/// One that we count on is asked this often whether it is still there.
const CHECK_EVERY: Duration = ms(20_000);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    /// In the team at this place of the survey.
    Seat(usize),
    Introducer,
    Client,
}

pub(super) struct PenPal {
    pub device: DeviceId,
    pub organisation: OrgId,
    pub role: Role,
    pub epoch: u64,
    /// Whether it hands its answers to us.
    pub depends: bool,
    /// See [`Neighbour::is_trusted`].
    pub is_trusted: bool,
    is_present: bool,
    /// Its epoch, and the number of its last letter.
    theirs: Option<(u64, u64)>,
    holds: BTreeMap<OrderId, Holding>,
    /// What it has confirmed of ours. None if a letter may have changed that.
    told: BTreeMap<OrderId, Option<Holding>>,
    /// The watches that we have let go of, while it may think that we have a way to their senders.
    pub misled: BTreeSet<OrderId>,
    /// The number up to which it has been told of our cancels.
    pub cancels_told: u64,
    /// What we last gave it to stand for them all.
    pub cancels_said: [u8; 8],
    flight: Option<Flight>,
    pub window: Window,
    /// The tries since it was last heard.
    unanswered: u32,
    /// From when it is asked whether it is still there, if we count on it.
    check_at: Time,
    patience: Duration,
}

struct Flight {
    number: u64,
    words: Vec<OrderWord>,
    sent_at: Time,
    again_at: Time,
}

impl PenPal {
    pub fn new<L>(neighbour: &Neighbour<L>, role: Role, epoch: u64) -> Self {
        let Neighbour { device, organisation, is_present, is_trusted, .. } = *neighbour;
        let (depends, theirs, holds, told, flight, unanswered) = Default::default();
        Self {
            device,
            organisation,
            role,
            epoch,
            depends,
            is_trusted,
            is_present,
            theirs,
            holds,
            told,
            misled: BTreeSet::new(),
            cancels_told: 0,
            cancels_said: [0; 8],
            flight,
            window: Window::default(),
            unanswered,
            check_at: Time::default() + CHECK_EVERY,
            patience: PATIENCE[0],
        }
    }

    pub fn set_present(&mut self, is_present: bool) {
        if is_present && !self.is_present {
            self.try_afresh();
        }
        self.is_present = is_present;
    }

    /// Whether a letter would probably reach it.
    pub fn is_there(&self) -> bool {
        self.is_present && self.unanswered <= TRIES
    }

    /// Whether no letter has had to be repeated since it was last heard.
    pub fn is_answering(&self) -> bool {
        self.unanswered <= 1
    }

    /// Its device has turned up on another link, so it may have restarted.
    pub fn doubt(&mut self) {
        self.check_at = Time::default();
    }

    /// Notes a message in this epoch. False if it has forgotten what it was told.
    pub fn hear(&mut self, now: Time, epoch: u64) -> bool {
        if self.unanswered > TRIES {
            self.try_afresh();
        }
        (self.check_at, self.unanswered) = (now + CHECK_EVERY, 0);
        let remembers = self.theirs.get_or_insert((epoch, 0)).0 >= epoch;
        if !remembers {
            (self.theirs, self.flight, self.window) = (Some((epoch, 0)), None, Window::default());
            self.told.clear();
            self.cancels_told = 0;
        }
        remembers
    }

    /// Notes a letter's number. False if a later one has overtaken it.
    pub fn is_in_order(&mut self, number: u64) -> bool {
        let theirs = self.theirs.as_mut().filter(|(_, last)| number >= *last);
        theirs.map(|(_, last)| *last = number).is_some()
    }

    pub fn holding(&self, id: OrderId) -> Option<&Holding> {
        self.holds.get(&id)
    }

    pub fn note_holding(&mut self, id: OrderId, holding: Holding) {
        self.depends |= holding.answer.is_some();
        self.holds.insert(id, holding);
    }

    /// Whether it has ever written or answered.
    pub fn is_known(&self) -> bool {
        self.theirs.is_some()
    }

    /// Whether it may have a route of ours to that one's sender.
    pub fn may_rely_on(&self, id: OrderId) -> bool {
        self.told.get(&id).is_some_and(|told| told.as_ref().is_none_or(|it| !it.route.is_empty()))
    }

    /// Whether anything has been said of that one, either way.
    pub fn has_heard_of(&self, id: OrderId) -> bool {
        self.told.contains_key(&id) || self.holds.contains_key(&id)
    }

    pub fn knows(&self, id: OrderId, holding: &Holding) -> bool {
        self.told.get(&id).is_some_and(|told| told.as_ref() == Some(holding))
    }

    /// Whether it has neither said that it holds this order, nor been told of it.
    pub fn may_lack(&self, id: OrderId) -> bool {
        self.holding(id).is_none() && self.told.get(&id).is_none_or(Option::is_none)
    }

    pub fn keep_told(&mut self, is_live: impl Fn(OrderId) -> bool) {
        for (id, told) in self.told.extract_if(.., |id, _| !is_live(*id)) {
            let is_misled = told.is_none_or(|it| it.is_watch && it.way != Way::None);
            self.misled.extend(is_misled.then_some(id));
        }
        self.misled.retain(|id| !is_live(*id));
    }

    pub fn keep_heard(&mut self, matters: impl Fn(OrderId) -> bool) {
        self.holds.retain(|id, _| matters(*id));
    }

    pub fn may_write(&self, now: Time) -> bool {
        self.flight.as_ref().is_none_or(|it| it.again_at <= now)
    }

    /// The letter with these `words`, and when to try again. With none it goes only to see whether one that
    /// `is_counted_on`, or is silent, is there. Unless we `insist`, a silent one gets a single try.
    pub fn write(
        &mut self,
        now: Time,
        counter: &mut u64,
        (words, cancels): (Vec<OrderWord>, impl FnOnce() -> [u8; 8]),
        (is_counted_on, insists): (bool, bool),
    ) -> Option<(OrderMessage, Time)> {
        let last = self.flight.take();
        let is_checked = self.unanswered > 0 || is_counted_on && now >= self.check_at;
        if words.is_empty() && !is_checked || last.is_some() && !insists && !self.is_there() {
            return None;
        }
        // On a slow link the answer to an earlier try may yet come.
        let (number, sent_at) = match last.filter(|it| it.words == words) {
            Some(same) => (same.number, same.sent_at),
            None => (*counter + 1, now),
        };
        *counter = number.max(*counter);
        for word in &words {
            if let OrderWord::Holds(id, _) = word {
                self.told.insert(*id, None);
            }
        }
        let again_at = now + (self.patience * (1 << self.unanswered.min(8))).min(PATIENCE[2]);
        self.unanswered = self.unanswered.saturating_add(1);
        self.cancels_said = cancels();
        self.flight = Some(Flight { number, words: words.clone(), sent_at, again_at });
        Some((
            OrderMessage::Letter { epoch: self.epoch, number, cancels: self.cancels_said, words },
            again_at,
        ))
    }

    /// The enclosure with these `words`, and when it counts as lost.
    pub fn enclose(
        &mut self,
        now: Time,
        number: u64,
        words: Vec<OrderWord>,
    ) -> (OrderMessage, Time) {
        let lost_at = now + self.patience;
        self.window.add(Enclosure { number, words: words.clone(), sent_at: now, lost_at });
        (OrderMessage::Enclosure { epoch: self.epoch, number, words }, lost_at)
    }

    /// Those of the letter and the enclosures that are on their way.
    pub fn unconfirmed(&self) -> impl Iterator<Item = &OrderWord> {
        self.flight.iter().flat_map(|it| &it.words).chain(self.window.words())
    }

    /// Takes the answer to a letter or an enclosure, and gives when that was first sent, and its words.
    pub fn confirm(&mut self, now: Time, number: u64) -> (Time, Vec<OrderWord>) {
        if let Some(Enclosure { words, sent_at, .. }) = self.window.take(number) {
            self.window.note_answer(now - sent_at, fill_datagram(&words));
            return (sent_at, words);
        }
        let Some(flight) = self.flight.take_if(|it| it.number == number) else {
            // It answers, but later than we wait.
            self.patience = (self.patience * 2).min(PATIENCE[1]);
            return (now, Vec::new());
        };
        self.window.note_answer(now - flight.sent_at, fill_datagram(&flight.words));
        self.patience = ((now - flight.sent_at) * 2).clamp(PATIENCE[0], PATIENCE[1]);
        for word in &flight.words {
            match word {
                OrderWord::Holds(id, holding) => {
                    self.told.insert(*id, Some(holding.clone()));
                    self.misled.remove(id);
                }
                OrderWord::Cancels(_, last) => self.cancels_told = self.cancels_told.max(*last),
                _ => {}
            }
        }
        (flight.sent_at, flight.words)
    }

    fn try_afresh(&mut self) {
        self.unanswered = 0;
        self.flight.iter_mut().for_each(|it| it.again_at = Time::default());
    }
}
