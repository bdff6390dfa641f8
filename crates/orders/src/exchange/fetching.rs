//! Getting an order or its voice from somebody who holds it, a piece at a time. So nobody gets either twice, and
//! a slow link is never given more than it has just carried.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{Time, ms};

use super::pen_pal::{PenPal, Role};
use crate::letter::{OrderMessage, ROOM, Thing};
use crate::{MAX_VOICE, Order, OrderId, Shelf};

/// The first wait for a piece, and the longest.
const RETRY: [Duration; 2] = [ms(250), ms(8_000)];
/// A holder gives a piece of voice this often, which is about what two talkers send. A carrier gives one more for each so many clients.
const VOICE_GAP: Duration = ms(100);
const CLIENTS: usize = 20;
/// For so long only the gatherer of a call gets the voice from outside it.
const HEAD_START: Duration = ms(10_000);
/// Far more than all that a fortnight leaves to pass on.
const MAX_FETCHES: usize = 16_384;
/// So many requests may be unanswered before a cancel or a watch waits, and before an order does.
const WINDOW: [usize; 2] = [8, 40];
/// One that is unanswered for this long keeps no other waiting.
const OVERDUE: Duration = ms(1_000);

/// What is fetched first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Order,
    Cancel,
    Watch,
}

pub(super) struct Fetches<L> {
    open: BTreeMap<Thing, Fetch<L>>,
    /// When the next piece of voice would be given, if they all kept their distance.
    paced_until: Time,
    /// How many have been begun.
    opened: u64,
    /// When requests were last made, and whether any that was due found no place.
    worked_at: Time,
    is_waiting: bool,
}

struct Fetch<L> {
    /// They are asked for as they were offered, which is oldest first.
    turn: (Rank, u64),
    sources: BTreeSet<L>,
    bytes: Vec<u8>,
    since: Time,
    due: Time,
    /// When the request that is unanswered was made.
    asked_at: Option<Time>,
    /// The tries that have failed in all, which picks the source, and in a row.
    failed: usize,
    in_a_row: u32,
}

impl<L> Default for Fetches<L> {
    fn default() -> Self {
        let (open, paced_until, opened, worked_at, is_waiting) = Default::default();
        Self { open, paced_until, opened, worked_at, is_waiting }
    }
}

impl<L: Copy + Ord> Fetches<L> {
    /// `from` passes on that paper, and if it `has_voice` that too.
    pub fn note_source(
        &mut self,
        now: Time,
        shelf: &Shelf,
        from: L,
        (id, rank): (OrderId, Rank),
        has_voice: bool,
    ) {
        let things = [Thing::Order(id)].into_iter().chain(has_voice.then_some(Thing::Voice(id)));
        for thing in things.filter(|it| it.is_wanted(shelf)) {
            if self.open.len() < MAX_FETCHES || self.open.contains_key(&thing) {
                let (sources, bytes, failed, in_a_row, asked_at) = Default::default();
                self.opened += 1;
                let (turn, since, due) = ((rank, self.opened), now, now);
                let new = Fetch { turn, sources, bytes, since, due, asked_at, failed, in_a_row };
                let fetch = self.open.entry(thing).or_insert(new);
                if fetch.sources.insert(from) {
                    fetch.due = fetch.due.min(now + RETRY[0]);
                }
            }
        }
    }

    pub fn is_open(&self, id: OrderId) -> bool {
        self.open.contains_key(&Thing::Order(id))
    }

    /// False if an order that was given before this one is likely to come in a moment.
    pub fn is_next(&self, now: Time, order: &Order) -> bool {
        let mut earlier = order.follows().iter().filter_map(|id| self.open.get(&Thing::Order(*id)));
        earlier.all(|it| now - it.since >= OVERDUE)
    }

    /// That order has come. If it `is_over`, its voice is not wanted either.
    pub fn close(&mut self, id: OrderId, is_over: bool) {
        self.open.retain(|thing, _| thing.id() != id || !is_over && *thing == Thing::Voice(id));
    }

    /// What `from` has given was not that thing.
    pub fn distrust(&mut self, thing: Thing, from: &L) {
        self.open.get_mut(&thing).map(|fetch| fetch.sources.remove(from));
    }

    /// The requests that are due.
    pub fn ask(
        &mut self,
        now: Time,
        shelf: &Shelf,
        pals: &BTreeMap<L, PenPal>,
        gathers: bool,
        is_full: &dyn Fn() -> bool,
    ) -> Vec<(L, OrderMessage)> {
        let lapses = |it: &Fetch<L>| it.asked_at.map(|at| at + OVERDUE).filter(|at| now < *at);
        let mut on_the_way = self.open.values().filter_map(lapses).count();
        let due = self.open.iter().filter(|it| it.1.due <= now);
        let mut due =
            Vec::from_iter(due.map(|(thing, it)| ((it.turn.0, it.due, it.turn.1), *thing)));
        due.sort_unstable();
        let mut requests = Vec::new();
        self.is_waiting = false;
        for ((rank, ..), thing) in due {
            let Some(fetch) = self.open.get_mut(&thing) else { continue };
            let has_place = lapses(fetch).is_some();
            if !has_place && on_the_way >= WINDOW[usize::from(rank == Rank::Order)] {
                self.is_waiting = true;
                continue;
            }
            fetch.sources.retain(|it| pals.contains_key(it));
            let mut sources = Vec::from_iter(fetch.sources.iter().copied());
            if let Thing::Voice(id) = thing {
                let is_seat = |it: &L| matches!(pals[it].role, Role::Seat(_));
                let is_near = sources.iter().any(is_seat) && fetch.in_a_row < 4;
                if is_near || !gathers && now - fetch.since < HEAD_START {
                    sources.retain(is_seat);
                }
                if shelf.get(id).is_none() || is_full() {
                    sources.clear();
                }
            }
            let is_wanted = thing.is_wanted(shelf) && !fetch.sources.is_empty();
            fetch.due = now + (RETRY[0] * (1 << fetch.in_a_row.min(8))).min(RETRY[1]);
            if is_wanted && !sources.is_empty() {
                fetch.failed += usize::from(fetch.in_a_row > 0);
                (fetch.in_a_row, fetch.asked_at) = (fetch.in_a_row + 1, Some(now));
                on_the_way += usize::from(!has_place);
                let want = OrderMessage::Want(thing, (fetch.bytes.len() / ROOM) as u16);
                requests.push((sources[fetch.failed % sources.len()], want));
            }
            if !is_wanted {
                self.open.remove(&thing);
            }
        }
        self.worked_at = now;
        requests
    }

    /// Gives all the bytes, once the last piece has come.
    pub fn add_piece(
        &mut self,
        now: Time,
        thing: Thing,
        (index, is_last): (u16, bool),
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let fetch = self.open.get_mut(&thing)?;
        let is_next =
            usize::from(index) * ROOM == fetch.bytes.len() && (is_last || bytes.len() == ROOM);
        if !is_next || fetch.bytes.len() + bytes.len() > MAX_VOICE {
            return None;
        }
        fetch.bytes.extend(bytes);
        let rest = if matches!(thing, Thing::Voice(_)) { VOICE_GAP } else { Duration::ZERO };
        (fetch.due, fetch.in_a_row, fetch.asked_at) = (now + rest, 0, None);
        is_last.then(|| std::mem::take(&mut fetch.bytes))
    }

    pub fn serve(
        &mut self,
        now: Time,
        shelf: &Shelf,
        (thing, index): (Thing, u16),
        clients: usize,
        is_full: &dyn Fn() -> bool,
    ) -> Option<OrderMessage> {
        let whole = match thing {
            Thing::Order(id) => shelf.offer(id)?.signed().into(),
            Thing::Voice(_) if is_full() || self.paced_until > now + VOICE_GAP * 2 => return None,
            Thing::Voice(id) => {
                let gap = VOICE_GAP / (1 + clients / CLIENTS) as u32;
                self.paced_until = self.paced_until.max(now) + gap;
                shelf.get(id)?.voice.clone()?
            }
        };
        let bytes = whole.chunks(ROOM).nth(index.into())?.to_vec();
        let is_last = (usize::from(index) + 1) * ROOM >= whole.len();
        Some(OrderMessage::Piece { thing, index, is_last, bytes })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let lapses = self.open.values().filter_map(|it| Some(it.asked_at? + OVERDUE));
        let times = self.open.values().map(|it| it.due).chain(lapses.filter(|_| self.is_waiting));
        times.filter(|at| !self.is_waiting || self.worked_at < *at).min()
    }
}

impl Thing {
    pub fn id(self) -> OrderId {
        let (Self::Order(id) | Self::Voice(id)) = self;
        id
    }

    fn is_wanted(self, shelf: &Shelf) -> bool {
        match (self, shelf.get(self.id())) {
            (_, None) => shelf.wants(self.id()),
            (Self::Order(_), Some(_)) => false,
            (Self::Voice(_), Some(held)) => held.is_live() && held.voice.is_none(),
        }
    }
}
