//! The way of the answers. Each member gives its own to the most senior that it can reach, who adds all whom
//! the call lists. From there they go by a [route](super::routing).

use std::collections::BTreeMap;

use muster_base::{DeviceId, Time};
use muster_org::{Channel, OrgId};

use super::Exchange;
use crate::letter::{OrderWord, ROOM, fill_datagram};
use crate::tally::Lines;
use crate::{Answer, HeldOrder, Shelf, Team, Who};

impl<L: Copy + Ord> Exchange<L> {
    /// The channels in whose calls this device gathers the answers.
    pub fn gathered(&self) -> impl Iterator<Item = &(OrgId, Channel)> {
        let teams = self.around.iter().flat_map(|it| &it.teams);
        teams.filter(|team| self.gathers(team)).filter_map(|team| team.channel.as_ref())
    }

    fn gathers(&self, team: &Team<L>) -> bool {
        !team.seats.iter().any(|it| self.gatherers.contains(&it.link))
    }

    /// What this device says in the team at that place of the survey, if the order is for that.
    pub(super) fn own_answer(&self, held: &HeldOrder, team: usize) -> Option<Answer> {
        let channel = self.around.as_ref()?.teams[team].channel.as_ref()?;
        self.answer(held).filter(|_| held.order.is_for(channel))
    }

    fn answer(&self, held: &HeldOrder) -> Option<Answer> {
        let around = self.around.as_ref().filter(|_| held.stands() && held.is_shown)?;
        Some(match around.is_person {
            _ if held.is_acknowledged => Answer::Acknowledged,
            true => Answer::Has,
            false => Answer::Unattended,
        })
    }

    /// This device's own line, if no call hands that in: it has been moved, has left, or is on no channel.
    fn lone_line(&self, held: &HeldOrder, me: &DeviceId) -> Option<Lines> {
        let around = self.around.as_ref()?;
        let mut channels = around.teams.iter().filter_map(|it| it.channel.as_ref());
        let answer = self.answer(held).filter(|_| !channels.any(|it| held.order.is_for(it)))?;
        let lines = vec![(Who::of(me), answer, Some(around.name.clone()))];
        Some(Lines { channel: None, length: 0, lines })
    }

    /// Adds a call to the tallies, if we are its gatherer or anybody takes us for that.
    pub(super) fn gather(&self, shelf: &mut Shelf) {
        let teams = self.around.iter().flat_map(|it| it.teams.iter().enumerate());
        let lone = |it: &HeldOrder| Some((it.order.id(), self.lone_line(it, &shelf.me())?));
        let mut sheets = Vec::from_iter(shelf.live().filter_map(lone));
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
                    Lines { channel: Some(channel.1.clone()), length: 0, lines: lines.collect() },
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
            if !fill_datagram(&words) || is_full() {
                return;
            }
            self.send_enclosure(now, link, words);
        }
    }

    pub(super) fn send_enclosure(&mut self, now: Time, link: L, words: Vec<OrderWord>) -> bool {
        let Some(pal) = self.pals.get_mut(&link) else { return false };
        self.counter += 1;
        let (enclosure, lost_at) = pal.enclose(now, self.counter, words);
        self.repeats.insert((lost_at, link));
        self.outbox.push_back((link, enclosure));
        true
    }
}
