//! The way to an order's sender: the shortest route that a neighbour offers. A route names each device on it, so none
//! goes round in a circle.
//!
//! When a sender is lost, every route on offer is stale, and trying one after another would fill the air. So a route is
//! offered only to those who are told at once when it goes, and whoever loses theirs takes no longer one until
//! that news has had time to spread.

use std::time::Duration;

use muster_base::{Time, ms};

use super::Exchange;
use super::pen_pal::PenPal;
use crate::letter::Way;
use crate::{HeldOrder, OrderId, Shelf, Who};

/// The most devices on a route.
const MAX_ROUTE: usize = 32;
/// For how long no longer route is taken. It doubles with each loss, unless the last was [`CALM`] before.
const REST: [Duration; 2] = [ms(1_000), ms(4_000)];
const CALM: Duration = ms(30_000);
/// A watch with no route for this long is let go of.
const LAPSE: Duration = ms(60_000);

/// What is remembered of the routes to one sender.
pub(super) struct Course {
    /// That of the last which was taken.
    length: usize,
    /// That which is taken now, if any.
    route: Vec<Who>,
    /// When there last ceased to be one.
    lost_at: Time,
    rest: Duration,
}

impl<L: Copy + Ord> Exchange<L> {
    /// Whether an answer to that would get to its sender, as far as is known.
    pub fn leads_to(&self, shelf: &Shelf, held: &HeldOrder) -> bool {
        !self.route(shelf, held).is_empty()
    }

    /// Keeps each way that still leads to its order's sender, unless there is a shorter. With `only`, no other neighbour's word has changed.
    pub(super) fn find_ways(&mut self, now: Time, shelf: &mut Shelf, only: Option<L>) {
        let me = shelf.me();
        let wanted = shelf.live().filter(|it| it.is_answered() && it.order.sender() != me);
        let mut wanted = Vec::from_iter(wanted.map(|it| it.order.id()));
        wanted.sort_unstable();
        self.ways.retain(|id, _| wanted.binary_search(id).is_ok());
        self.courses.retain(|id, _| wanted.binary_search(id).is_ok());
        for id in wanted {
            let old = self.ways.get(&id).copied();
            let new =
                Course { length: MAX_ROUTE, route: Vec::new(), lost_at: now, rest: Duration::ZERO };
            let course = self.courses.entry(id).or_insert(new);
            let is_bound = old.is_some() || now < course.lost_at + course.rest;
            let longest = if is_bound { course.length } else { MAX_ROUTE };
            let rank = |link: L| {
                let route = offer(self.pals.get(&link)?, id)?;
                let is_fit = route.len() <= longest && !route.contains(&Who::of(&me));
                is_fit.then_some((route.len(), Some(link) != old, link))
            };
            let best = match only.filter(|it| Some(*it) != old || rank(*it).is_some()) {
                Some(link) => old.into_iter().chain([link]).filter_map(rank).min(),
                None => self.pals.keys().copied().filter_map(rank).min(),
            };
            let new = best.map(|(.., link)| link);
            match best {
                Some((length, ..)) => course.length = length,
                None if old.is_some() => course.lose(now),
                None => {}
            }
            // The next survey looks for a longer one.
            self.is_stale |= new.is_none() && is_bound;
            let route = new.and_then(|link| offer(&self.pals[&link], id)).unwrap_or_default();
            if new != old || route != course.route {
                course.route = route.to_vec();
                let relying = self.pals.iter().filter(|it| it.1.may_rely_on(id)).map(|it| it.0);
                self.owed.extend(self.chosen.iter().chain(&new).chain(relying));
            }
            if new != old {
                shelf.hand_afresh(id);
                self.ways.remove(&id);
                self.ways.extend(new.map(|link| (id, link)));
            }
        }
    }

    /// Lets go of the watches that have stopped, or whose senders are long gone.
    pub(super) fn drop_watches(&mut self, now: Time, shelf: &mut Shelf) {
        let has_lapsed = |id: &OrderId| {
            let is_offered = |pal: &PenPal| pal.holding(*id).is_some_and(|it| !it.route.is_empty());
            self.courses.get(id).is_some_and(|it| now - it.lost_at > LAPSE)
                && !self.ways.contains_key(id)
                && !self.pals.values().any(is_offered)
        };
        let watches = shelf.live().filter(|it| it.order.watch.is_some()).map(|it| it.order.id());
        Vec::from_iter(watches.filter(has_lapsed)).into_iter().for_each(|id| shelf.drop_watch(id));
    }

    /// What `link` is told of our way to that one's sender, and the route if it is offered.
    pub(super) fn way_for(&self, shelf: &Shelf, held: &HeldOrder, link: L) -> (Way, Vec<Who>) {
        let (route, pal) = (self.route(shelf, held), &self.pals[&link]);
        let asks = pal.holding(held.order.id()).is_some_and(|it| it.way != Way::Other);
        match () {
            _ if route.is_empty() => (Way::None, route),
            _ if route.contains(&Who::of(&pal.device)) => (Way::ByReader, Vec::new()),
            _ if asks || self.chosen.contains(&link) => (Way::Other, route),
            _ => (Way::Other, Vec::new()),
        }
    }

    /// The devices from this one to the order's sender, or none.
    fn route(&self, shelf: &Shelf, held: &HeldOrder) -> Vec<Who> {
        let id = held.order.id();
        let rest = match held.order.sender() == shelf.me() {
            true => held.is_answered().then_some(&[][..]),
            false => self.ways.get(&id).and_then(|link| offer(self.pals.get(link)?, id)),
        };
        rest.map(|rest| [&[Who::of(&shelf.me())], rest].concat()).unwrap_or_default()
    }
}

impl Course {
    fn lose(&mut self, now: Time) {
        let rest = if now - self.lost_at < CALM { self.rest * 2 } else { Duration::ZERO };
        (self.lost_at, self.rest) = (now, rest.clamp(REST[0], REST[1]));
    }
}

/// The route that a neighbour offers.
fn offer(pal: &PenPal, id: OrderId) -> Option<&[Who]> {
    let route = &pal.holding(id).filter(|_| pal.is_there())?.route;
    (1..MAX_ROUTE).contains(&route.len()).then_some(route)
}
