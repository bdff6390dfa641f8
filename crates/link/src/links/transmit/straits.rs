//! A window for what is in flight through each *strait*: a place that may be narrow.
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
pub(super) struct Straits {
    all: BTreeMap<Toward, Strait>,
    last_id: u8,
}

/// Those who are behind the same queues.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Toward {
    /// Only our own uplink or wireless network.
    Near,
    /// Another site, or all who share none.
    Abroad(Option<Site>),
}

#[derive(Default)]
struct Strait {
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

impl Strait {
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

    /// No queue holds a reply for so long. One that comes even later has waited through a pause.
    fn forget_overdue(&mut self, now: Time) {
        while self.flights.pop_front_if(|it| now - it.until > DEEP_QUEUE).is_some() {}
    }

    fn enter(&mut self, now: Time, bytes: usize, timed: Option<(Incarnation, u8)>, trip: Duration) {
        self.forget_overdue(now);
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
        let strait = self.table.find(peer).and_then(|slot| self.strait(slot));
        strait.is_some_and(|strait| strait.queue(now) > BUDDING_QUEUE)
    }

    /// When something long may next leave for `slot`, if not now.
    pub(super) fn strait_opens_at(&self, now: Time, slot: Slot) -> Option<Time> {
        let strait = self.strait(slot)?;
        // A talker with no known cap may have room for little but its voice, so its own queue drains first.
        let excess = strait.queue(now).saturating_sub(LONG_QUEUE / 2);
        let drains = !excess.is_zero()
            && self.voice.talking
            && self.table.len() <= LINKS
            && self.pressure(now).cap.is_none()
            && self.toward(slot) == Some(Toward::Near);
        if drains { Some(now + BUDDING_QUEUE / 2) } else { strait.opens_at(now) }
    }

    /// How long its window holds up so many `bytes` for `slot`.
    pub(super) fn strait_time(&self, slot: Slot, bytes: usize) -> Duration {
        let time = |strait: &Strait| strait.trip.mul_f32(bytes as f32 / strait.window as f32);
        self.strait(slot).map(time).unwrap_or_default()
    }

    /// The frame that has the next long datagram for `slot` timed, if that is due.
    pub(super) fn poll_timing(&mut self, slot: Slot) -> Option<LinkFrame<'static>> {
        let (toward, Straits { all, last_id }) = (self.toward(slot)?, &mut self.outgoing.straits);
        let is_due = |strait: &Strait| (strait.untimed + MAX_DATAGRAM) * TIMED >= strait.window;
        all.get(&toward).is_none_or(is_due).then(|| {
            *last_id = last_id.wrapping_add(1);
            LinkFrame::Timed(*last_id)
        })
    }

    /// Counts a datagram that leaves for `slot`, with what [`Self::poll_timing`] gave for it.
    pub(super) fn enter_strait(
        &mut self,
        now: Time,
        slot: Slot,
        bytes: usize,
        timing: Option<LinkFrame>,
    ) {
        let Some(toward) = self.toward(slot) else { return };
        let (link, Straits { all, last_id }) = (&self.table[slot], &mut self.outgoing.straits);
        all.retain(|_, strait| now - strait.timed_at < SPARE_FOR);
        let trip = link.least_trip(&self.common);
        let window = scaled(WINDOW[0], self.table.len(), trip);
        let strait = all.entry(toward).or_insert(Strait {
            window,
            trip,
            timed_at: now,
            ..Strait::default()
        });
        strait.enter(now, bytes, timing.map(|_| (link.peer, *last_id)), trip);
    }

    /// Replies at once, since the time of that is the measure. An ack that is owed goes along.
    /// What has waited through our own pause gets none, or the pause would pass for a queue.
    pub(in crate::links) fn handle_timed(&mut self, now: Time, slot: Slot, id: u8) {
        if self.reads_backlog {
            return;
        }
        let reply = self.table[slot].compose_came(now, id, &mut self.common);
        if let Some(reply) = reply.and_then(|(path, bytes)| self.address(now, slot, path, bytes)) {
            self.enqueue(now, super::Item::Sealed(reply));
        }
    }

    pub(in crate::links) fn handle_came(&mut self, now: Time, slot: Slot, id: u8) {
        let link = &mut self.table[slot];
        let timed = Some((link.peer, id));
        for strait in self.outgoing.straits.all.values_mut() {
            strait.forget_overdue(now);
            if let Some(place) = strait.flights.iter().rposition(|it| it.timed == timed) {
                let trip = (!self.reads_backlog).then(|| now - strait.flights[place].sent_at);
                let wait = trip.and_then(|trip| link.time_trip(now, trip, &self.common));
                strait.land(now, place, wait, self.common.uplink.links);
            }
        }
    }

    fn strait(&self, slot: Slot) -> Option<&Strait> {
        let all = &self.outgoing.straits.all;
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
        // A lesser site of a large call mostly passes on what has come through a window already.
        let is_lesser = || self.table.members_at(self.site()).0 < self.table.len() / 2;
        if self.table.len() >= LINKS * 3 / 2 && pressure.shared && is_lesser() {
            return None;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends for 5 s through a link of so many `kbit`. Gives the percent of it that was used, and
    /// the longest wait of the last 4 s, in milliseconds.
    fn fill(kbit: u64, route: Duration) -> (u64, u128) {
        let mut strait = Strait { window: WINDOW[0], ..Strait::default() };
        let (mut replies, mut idle_at) = (VecDeque::new(), Time::default());
        let (mut passed, mut longest) = (0, Duration::ZERO);
        for millis in 0..5_000 {
            let now = Time::default() + ms(millis);
            while let Some((_, wait)) = replies.pop_front_if(|it: &mut (Time, _)| it.0 <= now) {
                let place = strait.flights.iter().position(|it| it.timed.is_some()).unwrap();
                strait.land(now, place, Some(wait), 8);
                (passed, longest) =
                    (passed + 1, if millis < 1_000 { wait } else { longest.max(wait) });
            }
            while strait.opens_at(now).is_none() {
                strait.enter(now, 1_000, Some((Incarnation([1; 32]), 0)), route);
                replies.push_back((idle_at.max(now) + route, idle_at - now));
                idle_at = idle_at.max(now) + Duration::from_micros(8_000_000 / kbit);
            }
        }
        (passed * 8 * 100 / 5 / kbit, longest.as_millis())
    }

    #[test]
    fn a_window_fills_any_link_and_queues_no_longer_than_a_round_trip_takes() {
        for (kbit, route) in [(250, 10), (500, 60), (500, 140), (3_000, 60), (20_000, 60)] {
            let (used, wait) = fill(kbit, ms(route));
            assert!(
                used >= 90 && wait <= u128::from(route + 20).max(90),
                "{used}% of {kbit}, behind {wait} ms"
            );
        }
    }

    #[test]
    fn what_the_dead_were_sent_is_soon_out_of_the_way() {
        let (mut strait, start) = (Strait { window: 1_000, ..Strait::default() }, Time::default());
        strait.enter(start, 1_000, Some((Incarnation([1; 32]), 0)), ms(60));
        let opens = [0, 199, 200].map(|at| strait.opens_at(start + ms(at)).is_none());
        assert_eq!(opens, [false, false, true]);
    }
}
