//! The way of the answers. Each member gives its own to the most senior that it can reach, who adds all whom
//! the call lists. From there they go by the shortest route that a neighbour offers. A route names each device on it,
//! so none goes round in a circle.

use std::collections::BTreeMap;

use muster_base::Time;
use muster_org::{Channel, OrgId};

use super::Exchange;
use crate::letter::{OrderWord, ROOM, fill_datagram};
use crate::tally::Lines;
use crate::{Answer, HeldOrder, OrderId, Shelf, Team, Who};

/// The most devices on a route.
const MAX_ROUTE: usize = 32;

impl<L: Copy + Ord> Exchange<L> {
    /// The channels in whose calls this device gathers the answers.
    pub fn gathered(&self) -> impl Iterator<Item = &(OrgId, Channel)> {
        let teams = self.around.iter().flat_map(|it| &it.teams);
        teams.filter(|team| self.gathers(team)).filter_map(|team| team.channel.as_ref())
    }

    /// Whether an answer to that would get to its sender, as far as is known.
    pub fn leads_to(&self, shelf: &Shelf, held: &HeldOrder) -> bool {
        !self.route(shelf, held).is_empty()
    }

    fn gathers(&self, team: &Team<L>) -> bool {
        !team.seats.iter().any(|it| self.gatherers.contains(&it.link))
    }

    /// What this device says in the team at that place of the survey, if the order is for that.
    pub(super) fn own_answer(&self, held: &HeldOrder, team: usize) -> Option<Answer> {
        let around = self.around.as_ref().filter(|_| held.stands() && held.is_shown)?;
        let channel = around.teams[team].channel.as_ref().filter(|it| held.order.is_for(it))?;
        let has_card = around.carded.contains(channel);
        match around.is_person {
            true if held.is_acknowledged => Some(Answer::Acknowledged { has_card }),
            true => Some(Answer::Has),
            false => has_card.then_some(Answer::Unattended),
        }
    }

    /// Adds a call to the tallies, if we are its gatherer or anybody takes us for that.
    pub(super) fn gather(&self, shelf: &mut Shelf) {
        let teams = self.around.iter().flat_map(|it| it.teams.iter().enumerate());
        let mut sheets = Vec::new();
        for (at, team) in teams {
            let Some(channel) = &team.channel else { continue };
            let gathers = self.gathers(team);
            for held in shelf.live().filter(|it| it.stands() && it.order.is_for(channel)) {
                let id = held.order.id();
                let given = team.seats.iter().filter_map(|it| {
                    Some((it.device, self.pals.get(&it.link)?.holding(id)?.answer?))
                });
                let mut answers = BTreeMap::from_iter(given);
                if answers.is_empty() && !gathers && held.order.sender() != shelf.me() {
                    continue;
                }
                answers.extend(self.own_answer(held, at).map(|it| (shelf.me(), it)));
                let lines = team.members.iter().filter_map(|it| {
                    let answer = answers.get(&it.device).copied();
                    let answer = answer.or(it.is_person.then_some(Answer::Lacks))?;
                    Some((Who::of(&it.device), answer, Some(it.name.clone())))
                });
                sheets.push((
                    id,
                    Lines { channel: channel.1.clone(), length: 0, lines: lines.collect() },
                ));
            }
        }
        for (id, lines) in sheets.into_iter().filter(|it| !it.1.lines.is_empty()) {
            shelf.count(id, |tally| tally.merge(lines));
        }
    }

    /// The lines that are due to `link`, as far as they fit the `room`. A team that is in any of the words `on_the_way` waits for those.
    pub(super) fn lines<'a>(
        &self,
        shelf: &Shelf,
        link: L,
        on_the_way: impl Iterator<Item = &'a OrderWord>,
        room: &mut usize,
    ) -> Vec<OrderWord> {
        let (on_the_way, mut words) = (Vec::from_iter(on_the_way), Vec::new());
        for held in shelf.live().filter(|it| self.ways.get(&it.order.id()) == Some(&link)) {
            let id = held.order.id();
            let teams = on_the_way.iter().filter_map(|word| match word {
                OrderWord::Lines(of, lines) if *of == id => Some(&lines.channel),
                _ => None,
            });
            let part = held.tally.next_part(room, &teams.collect());
            words.extend(part.into_iter().map(|lines| OrderWord::Lines(id, lines)));
        }
        words
    }

    /// `link` has answered. If many lines are due to it, one enclosure takes the place of what it has got, and one more may widen the window.
    pub(super) fn enclose(
        &mut self,
        now: Time,
        shelf: &Shelf,
        link: L,
        is_full: &dyn Fn() -> bool,
    ) {
        for _ in 0..2 {
            let Some(pal) = self.pals.get(&link).filter(|it| it.window.has_room()) else { return };
            let words = self.lines(shelf, link, pal.unconfirmed(), &mut { ROOM });
            let is_due = fill_datagram(&words) && !is_full();
            let Some(pal) = self.pals.get_mut(&link).filter(|_| is_due) else { return };
            self.counter += 1;
            let (enclosure, lost_at) = pal.enclose(now, self.counter, words);
            self.repeats.insert((lost_at, link));
            self.outbox.push_back((link, enclosure));
        }
    }

    /// Keeps each way that still leads to its order's sender, unless there is a shorter. With `only`, no other neighbour's word has changed.
    pub(super) fn find_ways(&mut self, shelf: &mut Shelf, only: Option<L>) {
        let me = shelf.me();
        let wanted = shelf.live().filter(|it| it.is_answered() && it.order.sender() != me);
        let wanted = Vec::from_iter(wanted.map(|it| it.order.id()));
        self.ways.retain(|id, _| wanted.contains(id));
        for id in wanted {
            let old = self.ways.get(&id).copied();
            let rank = |link: L| {
                let route = self.route_by(id, &link).filter(|it| !it.contains(&Who::of(&me)))?;
                Some((route.len(), Some(link) != old, link))
            };
            let best = match only.filter(|it| Some(*it) != old || rank(*it).is_some()) {
                Some(link) => old.into_iter().chain([link]).filter_map(rank).min(),
                None => self.pals.keys().copied().filter_map(rank).min(),
            };
            let new = best.map(|(.., link)| link);
            if new != old {
                shelf.hand_afresh(id);
                self.ways.remove(&id);
                self.ways.extend(new.map(|link| (id, link)));
                self.owed.extend(self.chosen.iter().chain(&new));
            }
        }
    }

    /// The devices from this one to the order's sender, or none.
    pub(super) fn route(&self, shelf: &Shelf, held: &HeldOrder) -> Vec<Who> {
        let id = held.order.id();
        let rest = match held.order.sender() == shelf.me() {
            true => held.is_answered().then_some(&[][..]),
            false => self.ways.get(&id).and_then(|link| self.route_by(id, link)),
        };
        rest.map(|rest| [&[Who::of(&shelf.me())], rest].concat()).unwrap_or_default()
    }

    fn route_by(&self, id: OrderId, link: &L) -> Option<&[Who]> {
        let route = &self.pals.get(link).filter(|it| it.is_there())?.holding(id)?.route;
        (1..MAX_ROUTE).contains(&route.len()).then_some(route)
    }
}
