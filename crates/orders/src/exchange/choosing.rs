//! Whom to keep told. In a call that is one member for each length of prefix that its id shares with
//! ours, as in Kademlia. Those are few, change little as people come and go, and lead to everybody.
//! Where some cannot reach others they may not, so all the rest take turns as well.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_base::{DeviceId, Time, ms};

use super::Exchange;
use super::pen_pal::{PenPal, Role};
use crate::{Shelf, Survey};

/// The time between two turns, for each seat of the largest call. So a call takes ten a second in all.
const TURN: Duration = ms(100);

impl<L: Copy + Ord> Exchange<L> {
    /// Keeps what is known of those who are still around, and of nobody else.
    pub(super) fn meet(&mut self, shelf: &Shelf, survey: &Survey<L>) {
        let teams = survey.teams.iter().enumerate();
        let seats =
            teams.flat_map(|(at, team)| team.seats.iter().map(move |it| (it, Role::Seat(at))));
        let introducers = survey.introducers.iter().map(|it| (it, Role::Introducer));
        let clients = survey.clients.iter().map(|it| (it, Role::Client));
        let live = BTreeSet::from_iter(shelf.live().map(|it| it.order.id()));
        let open = shelf.all().filter(|it| it.ended_by.is_none()).map(|it| it.order.id());
        let (open, mut links) = (BTreeSet::from_iter(open), Vec::new());
        let (mut turned_up, last_epoch) = (BTreeSet::new(), self.counter);
        for (neighbour, role) in seats.chain(introducers).chain(clients) {
            let pal = self.pals.entry(neighbour.link).or_insert_with(|| {
                turned_up.insert(neighbour.device);
                self.counter += 1;
                PenPal::new(neighbour, role, self.counter)
            });
            (pal.role, pal.is_trusted) = (role, neighbour.is_trusted);
            pal.set_present(neighbour.is_present);
            pal.keep_told(|id| live.contains(&id));
            pal.keep_heard(|id| open.contains(&id) || self.fetches.is_open(id));
            links.push(neighbour.link);
        }
        let older = self.pals.values_mut().filter(|it| it.epoch <= last_epoch);
        older.filter(|it| turned_up.contains(&it.device)).for_each(PenPal::doubt);
        if links.len() < self.pals.len() {
            links.sort_unstable();
            self.pals.retain(|link, _| links.binary_search(link).is_ok());
        }
    }

    pub(super) fn choose(&mut self, now: Time, me: &DeviceId) {
        let Some(Survey { teams, .. }) = &self.around else { return };
        let is_kept_told = |pal: &PenPal| match pal.role {
            Role::Seat(_) => pal.depends && pal.is_there(),
            Role::Introducer | Role::Client => true,
        };
        self.chosen = self.pals.iter().filter(|it| is_kept_told(it.1)).map(|it| *it.0).collect();
        self.gatherers.clear();
        let takes_turn = now >= self.rounds.1;
        for team in teams.iter().filter(|it| !it.seats.is_empty()) {
            let mut nearest = BTreeMap::new();
            for seat in team.seats.iter().filter(|it| self.pals[&it.link].is_there()) {
                let this = (distance(me, &seat.device), seat.link);
                let best = nearest.entry(this.0.leading_zeros()).or_insert(this);
                *best = this.min(*best);
            }
            self.chosen.extend(nearest.into_values().map(|(_, link)| link));
            let mut seniors = team.seats[..team.seniors].iter().map(|it| it.link);
            self.gatherers.extend(seniors.find(|it| self.pals[it].is_there()));
            let next = team.seats[(team.seniors + self.rounds.0) % team.seats.len()];
            self.owed.extend(takes_turn.then_some(next.link));
        }
        self.chosen.extend(&self.gatherers);
        if takes_turn {
            let largest = teams.iter().map(|it| it.seats.len()).max().unwrap_or_default();
            self.rounds = (self.rounds.0 + 1, now + TURN * largest as u32);
        }
    }
}

fn distance(one: &DeviceId, other: &DeviceId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| one.0[at] ^ other.0[at]))
}
