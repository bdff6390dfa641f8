//! A window for what is in flight through each place that may be narrow.
//!
//! Control that waits here is no later than if it waited in a router's queue, and here voice can pass
//! it. So across a backhaul, and anywhere once the air is short, only a window of it is on its way.
//! Some of its datagrams ask to be *timed*, and the reply to one makes room for all that left before
//! it. A queue holds the replies up too, so the sender slows down before anything has been estimated.
//!
//! The window doubles while replies are prompt, and otherwise shrinks to what would leave a short queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_base::{Incarnation, Time, ms};
use muster_net::{Past, Site};

use crate::Links;
use crate::datagram::MAX_DATAGRAM;
use crate::frame::LinkFrame;
use crate::table::Slot;
use crate::timers::{BUDDING_QUEUE, DEEP_QUEUE, LONG_QUEUE, SPARE_FOR};
use crate::uplink::NARROW_CAP;

/// A window's bytes, at first and at least. The first is a third of what a thin backhaul queues.
const WINDOW: [usize; 2] = [4_000, 1_200];
/// Both are for so many links, since a view has a copy for each.
const LINKS: usize = 16;
/// And for a round trip of this long at most.
const TRIP: Duration = ms(150);
/// So many datagrams of a window are timed.
const TIMED: usize = 4;

#[derive(Default)]
pub(super) struct Lanes {
    all: BTreeMap<Toward, Lane>,
    last_id: u8,
}

/// Those who are behind the same queues.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Toward {
    /// Only our own uplink or radio.
    Near,
    /// Another site, or all who share none.
    Abroad(Option<Site>),
}

#[derive(Default)]
struct Lane {
    window: usize,
    /// Oldest first.
    flights: VecDeque<Flight>,
    /// The bytes since the last that was timed.
    untimed: usize,
    /// The latest round trip, how much of it was a wait, and when it ended.
    trip: Duration,
    wait: Duration,
    timed_at: Time,
}

/// One datagram.
struct Flight {
    /// Who has yet to reply to it, and with which number.
    timed: Option<(Incarnation, u8)>,
    sent_at: Time,
    /// From then on it has arrived, or is taken for lost.
    until: Time,
    bytes: usize,
    /// All that was in flight with it.
    load: usize,
}

impl Lane {
    fn in_flight(&self, now: Time) -> impl Iterator<Item = &Flight> {
        self.flights.iter().filter(move |it| now < it.until)
    }

    fn load(&self, now: Time) -> usize {
        self.in_flight(now).map(|it| it.bytes).sum()
    }

    /// When it may have room with no reply, if it has none now.
    fn opens_at(&self, now: Time) -> Option<Time> {
        (self.load(now) >= self.window).then(|| self.in_flight(now).map(|it| it.until).min())?
    }

    /// What is left of the latest wait.
    fn queue(&self, now: Time) -> Duration {
        self.wait.saturating_sub((now - self.timed_at) / 2)
    }

    fn enter(&mut self, now: Time, bytes: usize, timed: Option<(Incarnation, u8)>, trip: Duration) {
        while self.flights.pop_front_if(|it| now - it.until > DEEP_QUEUE).is_some() {}
        self.untimed = if timed.is_some() { 0 } else { self.untimed + bytes };
        let (until, load) = (now + trip + self.queue(now) + LONG_QUEUE, self.load(now) + bytes);
        self.flights.push_back(Flight { timed, sent_at: now, until, bytes, load });
    }

    /// Takes the reply to the flight at `place`, and how long the two have waited, if that is known.
    fn land(&mut self, now: Time, place: usize, wait: Option<Duration>, links: usize) {
        let Flight { sent_at, load, .. } = self.flights[place];
        self.flights[place].timed = None;
        self.flights.range_mut(..=place).for_each(|it| it.until = it.until.min(now));
        let Some(wait) = wait else { return };
        (self.trip, self.wait, self.timed_at) = (now - sent_at, wait, now);
        let route = self.trip.saturating_sub(wait);
        if wait > BUDDING_QUEUE {
            let fits = load as f32 * (route + BUDDING_QUEUE).div_duration_f32(self.trip);
            self.window = (fits as usize).clamp(self.window / 2, self.window);
        } else if wait < BUDDING_QUEUE / 2 {
            self.window = self.window.max(2 * load);
        }
        self.window = self.window.max(scaled(WINDOW[1], links, route));
    }
}

fn scaled(window: usize, links: usize, trip: Duration) -> usize {
    (trip.max(TRIP).div_duration_f32(TRIP) * (window * links.max(LINKS) / LINKS) as f32) as usize
}

impl Links {
    /// Whether our control has just met a queue on the way to `peer`.
    pub fn is_queued_toward(&self, now: Time, peer: &Incarnation) -> bool {
        let lane = self.table.find(peer).and_then(|slot| self.lane(slot));
        lane.is_some_and(|lane| lane.queue(now) > BUDDING_QUEUE)
    }

    /// When something long may next leave for `slot`, if not now.
    pub(super) fn lane_opens_at(&self, now: Time, slot: Slot) -> Option<Time> {
        self.lane(slot)?.opens_at(now)
    }

    /// How long its window holds up so many `bytes` for `slot`.
    pub(super) fn lane_time(&self, slot: Slot, bytes: usize) -> Duration {
        let time = |lane: &Lane| lane.trip.mul_f32(bytes as f32 / lane.window as f32);
        self.lane(slot).map(time).unwrap_or_default()
    }

    /// The frame that has the next long datagram for `slot` timed, if that is due.
    pub(super) fn poll_timing(&mut self, slot: Slot) -> Option<LinkFrame<'static>> {
        let (toward, Lanes { all, last_id }) = (self.toward(slot)?, &mut self.outgoing.lanes);
        let is_due = |lane: &Lane| (lane.untimed + MAX_DATAGRAM) * TIMED >= lane.window;
        all.get(&toward).is_none_or(is_due).then(|| {
            *last_id = last_id.wrapping_add(1);
            LinkFrame::Timed(*last_id)
        })
    }

    /// Counts a datagram that leaves for `slot`, with what [`Self::poll_timing`] gave for it.
    pub(super) fn enter_lane(
        &mut self,
        now: Time,
        slot: Slot,
        bytes: usize,
        timing: Option<LinkFrame>,
    ) {
        let Some(toward) = self.toward(slot) else { return };
        let (link, Lanes { all, last_id }) = (&self.table[slot], &mut self.outgoing.lanes);
        all.retain(|_, lane| now - lane.timed_at < SPARE_FOR);
        let trip = link.least_trip(&self.common);
        let window = scaled(WINDOW[0], self.table.len(), trip);
        let lane =
            all.entry(toward).or_insert(Lane { window, trip, timed_at: now, ..Lane::default() });
        lane.enter(now, bytes, timing.map(|_| (link.peer, *last_id)), trip);
    }

    /// Replies at once, since the time of that is the measure. An ack that is owed goes along.
    pub(in crate::links) fn handle_timed(&mut self, now: Time, slot: Slot, id: u8) {
        let reply = self.table[slot].compose_came(now, id, &mut self.common);
        if let Some(reply) = reply.and_then(|(path, bytes)| self.address(now, slot, path, bytes)) {
            self.enqueue(now, super::Item::Sealed(reply));
        }
    }

    pub(in crate::links) fn handle_came(&mut self, now: Time, slot: Slot, id: u8) {
        let link = &mut self.table[slot];
        let timed = Some((link.peer, id));
        for lane in self.outgoing.lanes.all.values_mut() {
            if let Some(place) = lane.flights.iter().rposition(|it| it.timed == timed) {
                let wait = link.time_trip(now, now - lane.flights[place].sent_at, &self.common);
                lane.land(now, place, wait, self.common.uplink.links);
            }
        }
    }

    fn lane(&self, slot: Slot) -> Option<&Lane> {
        let all = &self.outgoing.lanes.all;
        (!all.is_empty()).then(|| all.get(&self.toward(slot)?))?
    }

    /// `None` where nothing seems narrow. A crowd's trees leave each member little to send.
    fn toward(&self, slot: Slot) -> Option<Toward> {
        let link = self.table.get(slot).filter(|_| !self.is_crowd())?;
        if self.crosses(slot) {
            return Some(Toward::Abroad(
                link.reception.site.filter(|_| self.shares_its_site(slot)),
            ));
        }
        let pressure = self.common.uplink.last_pressure();
        let is_thin = pressure.cap.is_some_and(|cap| cap.rate <= NARROW_CAP);
        // A large call's bursts measure a cap so well that pacing by it is enough.
        if self.table.len() > LINKS
            && !pressure.shared
            && pressure.cap.is_some_and(|cap| cap.measured)
        {
            return None;
        }
        (pressure.past == Past::Short || is_thin).then_some(Toward::Near)
    }
}
