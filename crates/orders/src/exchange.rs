//! Keeps a few neighbours told of what is on the shelf.
//!
//! Nothing here counts on any one message. The exchange works out what each neighbour should know, and
//! writes until that one has confirmed it. So a restart, a split and a newcomer are all the same to it.
//! It sends nothing until it holds an order, and once all are told only a rare check of those that it counts on.

mod choosing;
mod fetching;
mod pen_pal;
mod reporting;
mod routing;
#[cfg(test)]
mod tests;
mod window;
mod writing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{Time, ms, wire};
use muster_org::{OrgId, Warrant};

use self::fetching::{Fetches, Rank};
use self::pen_pal::PenPal;
use self::routing::Course;
use crate::letter::{OrderMessage, OrderWord, Thing, Way};
use crate::{Order, OrderId, Shelf, Survey};

/// How often it looks at who is around, and how soon again if a stranger writes or a view has changed.
const SURVEY: [Duration; 2] = [ms(500), ms(50)];
/// Letters go to all neighbours in a second, but at this rate at least, and so many at once.
const LEAST_RATE: u32 = 100;
const BURST: u32 = 16;

/// One device's part in passing orders on. Its owner passes on what arrives, and after that, any change of the shelf,
/// and at [`Self::poll_timeout`]: gives it a survey if it wants one, calls [`Self::work`], and sends all that comes of it.
pub struct Exchange<L> {
    around: Option<Survey<L>>,
    surveyed_at: Time,
    /// Whether anything has happened since then, and whether that calls for haste.
    is_stale: bool,
    is_urgent: bool,
    pals: BTreeMap<L, PenPal>,
    /// Those who are told of every change. Any other is told when it writes, or when its turn comes.
    chosen: BTreeSet<L>,
    /// Who gathers the answers in each call, unless we do.
    gatherers: BTreeSet<L>,
    /// The turns that have been taken, and when the next is.
    rounds: (usize, Time),
    /// For each order that stands, the neighbour that is nearest its sender.
    ways: BTreeMap<OrderId, L>,
    courses: BTreeMap<OrderId, Course>,
    /// Those who may be owed a letter, and when each letter is next repeated.
    owed: BTreeSet<L>,
    repeats: BTreeSet<(Time, L)>,
    /// When the next letter would leave, if they all kept their distance.
    paced_until: Time,
    /// When posts that rest may go on.
    posts_at: Option<Time>,
    came_at: BTreeMap<OrderId, Time>,
    /// The number of the latest cancel, and when that came.
    last_cancel: (u64, Time),
    fetches: Fetches<L>,
    /// Numbers letters and epochs.
    counter: u64,
    /// The shelf's, when we last worked.
    revision: u64,
    inbox: Vec<(L, OrderMessage)>,
    outbox: VecDeque<(L, OrderMessage)>,
}

impl<L> Default for Exchange<L> {
    fn default() -> Self {
        let (around, surveyed_at, is_stale, is_urgent, pals, chosen, gatherers) =
            Default::default();
        let (rounds, ways, owed, repeats, paced_until, came_at, fetches) = Default::default();
        let (counter, revision, inbox, outbox) = Default::default();
        Self {
            around,
            surveyed_at,
            is_stale,
            is_urgent,
            pals,
            chosen,
            gatherers,
            rounds,
            ways,
            courses: BTreeMap::new(),
            owed,
            repeats,
            paced_until,
            posts_at: None,
            came_at,
            last_cancel: Default::default(),
            fetches,
            counter,
            revision,
            inbox,
            outbox,
        }
    }
}

impl<L: Copy + Ord> Exchange<L> {
    /// Takes what a neighbour has sent.
    pub fn handle(&mut self, from: L, bytes: &[u8]) {
        self.is_urgent |= !self.pals.contains_key(&from);
        self.inbox.extend(wire::decode(bytes).map(|message| (from, message)));
    }

    /// Says that a view has changed.
    pub fn handle_change(&mut self) {
        self.is_urgent = true;
    }

    /// Whether it has had nothing to do with any order, so that nothing else need be called.
    pub fn is_idle(&self, shelf: &Shelf) -> bool {
        self.around.is_none() && self.inbox.is_empty() && shelf.is_empty()
    }

    /// Whether [`Self::survey`] is due.
    pub fn wants_survey(&mut self, now: Time) -> bool {
        self.is_stale |= now > self.surveyed_at;
        self.around.is_none() || self.survey_due().is_some_and(|due| due <= now)
    }

    /// Takes who is around.
    pub fn survey(&mut self, now: Time, shelf: &mut Shelf, survey: Survey<L>) {
        // Somebody may have answered and left.
        self.gather(shelf);
        self.drop_watches(now, shelf);
        self.meet(shelf, &survey);
        self.around = Some(survey);
        (self.surveyed_at, self.is_stale, self.is_urgent) = (now, false, false);
        self.choose(now, &shelf.me());
        self.show(now, shelf);
        self.gather(shelf);
        self.find_ways(now, shelf, None);
        self.owed.extend(self.chosen.iter().chain(self.ways.values()));
    }

    /// Reads what has come, and writes what is due. Voice waits while the network `is_full`.
    /// `is_out` says whether a signer is revoked, if this device can tell.
    pub fn work(
        &mut self,
        now: Time,
        shelf: &mut Shelf,
        is_out: &dyn Fn(&Warrant) -> Option<bool>,
        is_full: &dyn Fn() -> bool,
    ) {
        shelf.disown(is_out);
        // There may be many, and they matter only when something is said.
        if !self.inbox.is_empty() || !self.owed.is_empty() || self.revision != shelf.revision() {
            shelf.disown_cancels(is_out);
        }
        for (from, message) in std::mem::take(&mut self.inbox) {
            self.read(now, shelf, from, message, is_out, is_full);
        }
        if std::mem::replace(&mut self.revision, shelf.revision()) != shelf.revision() {
            self.show(now, shelf);
            let came_at = |id| (id, self.came_at.get(&id).copied().unwrap_or(now));
            self.came_at = shelf.live().map(|it| came_at(it.order.id())).collect();
            if self.last_cancel.0 != shelf.ledger().latest() {
                self.last_cancel = (shelf.ledger().latest(), now);
            }
            self.find_ways(now, shelf, None);
            self.owed.extend(&self.chosen);
            self.is_stale = true;
        }
        let gathers = self.gatherers.is_empty();
        self.outbox.extend(self.fetches.ask(now, shelf, &self.pals, gathers, is_full));
        while let Some((_, link)) = self.repeats.first().copied().filter(|it| it.0 <= now) {
            self.repeats.pop_first();
            self.owed.insert(link);
        }
        let posts =
            self.ways.iter().filter_map(|(id, link)| Some((shelf.get(*id)?.posts.due()?, *link)));
        self.posts_at = posts.clone().map(|it| it.0).filter(|due| now < *due).min();
        self.owed.extend(posts.filter(|it| it.0 <= now).map(|it| it.1));
        let gap = self.gap();
        while self.paced_until <= now + gap * BURST
            && let Some(link) = self.owed.pop_first()
        {
            if self.write(now, shelf, link) || !is_full() && self.enclose_posts(now, shelf, link) {
                self.paced_until = self.paced_until.max(now) + gap;
            }
        }
    }

    /// The next datagram's worth to send.
    pub fn poll_message(&mut self) -> Option<(L, Vec<u8>)> {
        self.outbox.pop_front().map(|(to, message)| (to, wire::encode(&message)))
    }

    /// When it next has work.
    pub fn poll_timeout(&self) -> Option<Time> {
        let ahead = self.paced_until - (Time::default() + self.gap() * (BURST / 2));
        let paced = (!self.owed.is_empty()).then(|| Time::default() + ahead);
        let repeat = self.repeats.first().map(|it| it.0);
        [paced, repeat, self.posts_at, self.survey_due(), self.fetches.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    fn survey_due(&self) -> Option<Time> {
        self.is_stale.then(|| self.surveyed_at + SURVEY[usize::from(self.is_urgent)])
    }

    fn gap(&self) -> Duration {
        Duration::from_secs(1) / LEAST_RATE.max(self.pals.len() as u32)
    }

    fn show(&self, now: Time, shelf: &mut Shelf) {
        let Some(Survey { teams, posted, .. }) = &self.around else { return };
        let channels = || teams.iter().filter_map(|it| it.channel.as_ref()).chain(posted);
        shelf.show(|it| {
            (it.to.is_empty() || channels().any(|of| it.is_for(of)))
                && self.fetches.is_next(now, it)
        });
    }

    fn read(
        &mut self,
        now: Time,
        shelf: &mut Shelf,
        from: L,
        message: OrderMessage,
        is_out: &dyn Fn(&Warrant) -> Option<bool>,
        is_full: &dyn Fn() -> bool,
    ) {
        let clients = self.around.as_ref().map_or(0, |it| it.clients.len());
        let Some(pal) = self.pals.get_mut(&from) else { return };
        let (organisation, ours, is_trusted) = (pal.organisation, pal.epoch, pal.is_trusted);
        if let OrderMessage::Letter { epoch, .. }
        | OrderMessage::Got { epoch, .. }
        | OrderMessage::Enclosure { epoch, .. } = message
        {
            if !pal.hear(now, epoch) {
                let ways = self.ways.iter().filter(|(_, link)| **link == from);
                ways.for_each(|(id, _)| shelf.hand_afresh(*id));
            }
            self.owed.insert(from);
        }
        let theirs = match message {
            OrderMessage::Letter { cancels, .. } | OrderMessage::Got { cancels, .. } => {
                Some(cancels)
            }
            _ => None,
        };
        let (mut arrived, mut got) = (Vec::new(), None);
        match message {
            OrderMessage::Letter { number, .. } if !pal.is_in_order(number) => {}
            OrderMessage::Letter { number, words, .. }
            | OrderMessage::Enclosure { number, words, .. } => {
                got = Some(number);
                for word in words {
                    match word {
                        OrderWord::Order(id, bytes) => arrived.push((Thing::Order(id), bytes)),
                        OrderWord::Holds(id, holding) => {
                            let rank = if holding.is_watch { Rank::Watch } else { Rank::Order };
                            // A watch is of no use without a way to its sender.
                            if !holding.is_watch || holding.way != Way::None {
                                self.fetches.note_source(
                                    now,
                                    shelf,
                                    from,
                                    (id, rank),
                                    holding.has_voice,
                                );
                            }
                            pal.note_holding(id, holding);
                            shelf.note_held(id);
                        }
                        OrderWord::Cancels(ids, _) => ids.into_iter().for_each(|id| {
                            shelf.note_held(id);
                            self.fetches.note_source(now, shelf, from, (id, Rank::Cancel), false)
                        }),
                        OrderWord::Lines(id, lines) if holds_for(shelf, id, organisation) => {
                            pal.depends = true;
                            shelf.count(id, |tally| tally.merge(lines));
                            self.owed.extend(self.ways.get(&id));
                        }
                        OrderWord::Posts(id, posts) if holds_for(shelf, id, organisation) => {
                            pal.depends = true;
                            let held = shelf.get_mut(id).filter(|it| it.is_answered());
                            held.into_iter().for_each(|it| {
                                posts.iter().for_each(|news| it.posts.take(now, news.clone()))
                            });
                        }
                        OrderWord::Lines(..) | OrderWord::Posts(..) => {}
                    }
                }
                self.chosen.extend(pal.depends.then_some(from));
                self.find_ways(now, shelf, Some(from));
            }
            OrderMessage::Got { number, .. } => {
                let (sent_at, words) = pal.confirm(now, number);
                for word in words {
                    shelf.note_taken(&word);
                    let (OrderWord::Lines(id, _) | OrderWord::Posts(id, _)) = word else {
                        continue;
                    };
                    match (shelf.get_mut(id).filter(|_| self.ways.get(&id) == Some(&from)), word) {
                        (Some(held), OrderWord::Lines(_, lines)) => held.tally.note_handed(&lines),
                        (Some(held), OrderWord::Posts(_, posts)) => {
                            posts.iter().for_each(|it| held.posts.note_handed(sent_at, it))
                        }
                        _ => {}
                    }
                }
                self.enclose(now, shelf, from, is_full);
            }
            OrderMessage::Want(..) if !is_trusted => {}
            OrderMessage::Want(thing, index) if holds_for(shelf, thing.id(), organisation) => {
                let piece = self.fetches.serve(now, shelf, (thing, index), clients, is_full);
                self.outbox.extend(piece.map(|piece| (from, piece)));
            }
            OrderMessage::Want(thing, _) => {
                self.outbox.push_back((from, OrderMessage::Gone(thing)))
            }
            OrderMessage::Gone(thing) => self.fetches.distrust(thing, &from),
            OrderMessage::Piece { thing, index, is_last, bytes } => {
                let whole = self.fetches.add_piece(now, thing, (index, is_last), &bytes);
                arrived.extend(whole.map(|bytes| (thing, bytes)));
            }
        }
        for (thing, bytes) in arrived {
            let is_taken = match thing {
                Thing::Order(id) if shelf.wants(id) => Order::read(&bytes, organisation)
                    .filter(|it| it.id() == id && is_out(&it.warrant) != Some(true))
                    .map(|order| shelf.take(order))
                    .is_some(),
                Thing::Order(_) => true,
                Thing::Voice(id) => shelf.take_voice(id, &bytes),
            };
            match thing {
                _ if !is_taken => self.fetches.distrust(thing, &from),
                Thing::Order(id) => self.fetches.close(id, shelf.get(id).is_none()),
                Thing::Voice(_) => {}
            }
        }
        let cancels = shelf.ledger().print(organisation);
        let Some(pal) = self.pals.get_mut(&from) else { return };
        if let Some(number) = got {
            self.outbox.push_back((from, OrderMessage::Got { epoch: ours, number, cancels }));
            pal.cancels_said = cancels;
        }
        if theirs == Some(cancels) {
            // Whoever signed the last may be waiting to hear that we have it.
            if pal.cancels_said == cancels {
                pal.cancels_told = shelf.ledger().latest();
            }
            shelf.note_cancels_held(organisation);
        }
    }
}

/// Whether we pass that order on, and it is of this organisation.
fn holds_for(shelf: &Shelf, id: OrderId, organisation: OrgId) -> bool {
    shelf.offer(id).is_some_and(|it| it.warrant.organisation == organisation)
}
