//! Random evenings on a channel. The promises hold throughout, and afterwards there is one call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::{BranchId, Digest, Event, Phase, Random, Trace, View, ViewNumber};

use crate::{MED, PROMISED_GAP, for_seeds, site_with};

const NETWORKS: [&str; 4] = [
    "delay_ms = 1",
    "delay_ms = 10, jitter_ms = 5",
    "delay_ms = 30, jitter_ms = 20, loss_percent = 2",
    "delay_ms = 80, jitter_ms = 20, loss_percent = 5, duplicate_percent = 2",
];
/// What can happen, and how often.
const EPISODES: [(&str, usize); 14] = [
    ("join", 6),
    ("open", 2),
    ("open at once", 2),
    ("press", 1),
    ("leave", 2),
    ("regroup", 3),
    ("expel", 2),
    ("split", 4),
    ("one way", 1),
    ("heal", 2),
    ("move", 1),
    ("power_loss", 2),
    ("restart", 3),
    ("swap", 2),
];

#[test]
fn any_evening_keeps_the_promises_and_ends_in_one_call() {
    for_seeds(0..16, |seed| {
        let mut evening = Evening::new(seed);
        for _ in 0..4 + evening.dice.below(16) {
            evening.episode();
            let pause = [0, 10, 50, 200, 1_000, 3_000][evening.dice.below(6)];
            evening.site.advance((pause + evening.dice.below(pause + 1)) as u64);
            evening.check();
        }
        evening.put_right();
        evening.check();
    });
}

struct Evening {
    site: Incident,
    dice: Random,
    /// Who runs.
    alive: Vec<bool>,
    /// Only this peer's disk goes back in time, because several could fork a call after a blackout.
    old_disk: usize,
    /// Whether the last person may have been expelled, and so need not end up in the call.
    has_outcast: bool,
    /// Every view that anybody has taken as committed.
    views: BTreeMap<Digest, Arc<View>>,
    /// The newest view that each peer has reported as saved, since its disk was last swapped.
    saved: BTreeMap<(usize, BranchId), ViewNumber>,
}

impl Evening {
    fn new(seed: u64) -> Self {
        let mut dice = Random::from_seed(Digest::of("evening", &seed).0);
        let people = 2 + dice.below(7);
        let mut site = site_with(people, seed, NETWORKS[dice.below(NETWORKS.len())]);
        let (old_disk, (views, saved)) = (dice.below(people), Default::default());
        site.make(&old_disk.to_string(), "snapshot");
        Self { site, dice, alive: vec![true; people], old_disk, has_outcast: false, views, saved }
    }

    /// One thing befalls some of the people at once.
    fn episode(&mut self) {
        let kinds: Vec<_> = EPISODES.iter().flat_map(|(kind, odds)| vec![*kind; *odds]).collect();
        let (kind, share) = (kinds[self.dice.below(kinds.len())], 1 + self.dice.below(4));
        let (some, others): (Vec<_>, Vec<_>) =
            (0..self.alive.len()).partition(|_| self.dice.below(4) < share);
        println!("{kind} {some:?}");
        match kind {
            "split" | "one way" if !some.is_empty() && !others.is_empty() => {
                let (sides, one_way) = ([list(&some), list(&others)], kind == "one way");
                self.site.step(&format!("do = 'split', sides = {sides:?}, one_way = {one_way}"));
            }
            "split" | "one way" | "heal" => _ = self.site.heal(),
            "expel" => self.expel(),
            "swap" => self.swap_disk(),
            _ => some.into_iter().for_each(|person| self.befall(person, kind)),
        }
    }

    fn befall(&mut self, person: usize, kind: &str) {
        let who = &person.to_string();
        match kind {
            "restart" => return self.restart(person, "intact"),
            _ if !self.alive[person] => return,
            "power_loss" => self.alive[person] = false,
            "move" => return self.relocate(person),
            "join" => _ = self.site.join_channel(who, MED, WithCompany),
            "press" => _ = self.site.press(who),
            "open" | "open at once" => _ = self.site.join_channel(who, MED, Alone),
            _ => {}
        }
        for branch_id in self.site.branch_ids(person) {
            self.site.operate(person, |peer, now| match kind {
                "leave" => _ = peer.leave(now, branch_id),
                "regroup" | "open at once" => _ = peer.regroup(now, branch_id),
                _ => {}
            });
        }
        if kind == "power_loss" {
            self.site.make(who, kind);
        }
    }

    fn relocate(&mut self, person: usize) {
        self.site.make(&person.to_string(), "move");
        for other in (0..self.alive.len()).filter(|other| self.alive[*other]) {
            self.site.show_lan(&other.to_string(), 0);
        }
    }

    /// In a large enough team, everybody wants the last person out of whatever call they share.
    fn expel(&mut self) {
        let Some(outcast) = self.alive.len().checked_sub(1).filter(|last| *last >= 3) else {
            return;
        };
        let device = self.site.device(outcast);
        for person in 0..outcast {
            for branch_id in self.site.branch_ids(person) {
                let asked =
                    self.site.operate(person, |peer, now| peer.expel(now, branch_id, device));
                self.has_outcast |= asked.is_ok();
            }
        }
    }

    /// A merge asks the people about the other call's bar.
    fn say_yes(&mut self, people: usize) {
        for person in 0..people {
            self.site.operate(person, |peer, now| {
                for status in peer.status(now) {
                    status
                        .polls
                        .iter()
                        .for_each(|it| _ = peer.vote(now, status.branch_id, it.id, true));
                }
            });
        }
    }

    fn swap_disk(&mut self) {
        let person = self.old_disk;
        match ["snapshot", "old", "empty"][self.dice.below(3)] {
            "snapshot" => _ = self.site.make(&person.to_string(), "snapshot"),
            disk => {
                self.saved.retain(|(other, _), _| *other != person);
                self.restart(person, disk);
            }
        }
    }

    fn restart(&mut self, person: usize, disk: &str) {
        self.site.restart(&person.to_string(), disk).show_lan(&person.to_string(), 0);
        self.alive[person] = true;
    }

    /// The link heals, and everybody starts on the channel. Nobody regroups, but each takes
    /// the offer of a call that has its majority.
    fn put_right(&mut self) {
        println!("put right");
        let people = self.alive.len();
        let all = &format!("0-{}", people - 1);
        for person in (0..people).filter(|person| !self.alive[*person]).collect::<Vec<_>>() {
            self.restart(person, "intact");
        }
        self.site.heal().join_channel(all, MED, WithCompany);
        let people = people - usize::from(self.has_outcast);
        let all = &format!("0-{}", people - 1);
        let together = |site: &mut Incident| {
            let views = BTreeSet::from_iter((0..people).map(|person| live_view(site, person)));
            let full = views.first().unwrap().is_some_and(|(seats, _)| seats >= people);
            views.len() == 1 && full && site.all_hear(all)
        };
        for _ in 0..150 {
            self.say_yes(people);
            for person in 0..people {
                self.site.operate(person, |peer, now| {
                    let offered =
                        peer.status(now).into_iter().filter(|it| it.regroup_offer.is_some());
                    offered.for_each(|it| _ = peer.regroup(now, it.branch_id));
                });
            }
            if together(self.site.advance(100)) && together(self.site.advance(1_000)) {
                let gap = self.site.listen().advance(4_000).longest_gap(all);
                return assert!(gap <= PROMISED_GAP, "a gap of {gap} ms in the one call");
            }
        }
        for person in 0..self.alive.len() {
            for it in self.site.operate(person, |peer, now| peer.status(now)) {
                let view = it.view.map(|view| (view.number, view.seats.len()));
                println!("{person}: {:?} {:?} {:?} {view:?}", it.branch_id, it.phase, it.refusal);
            }
        }
        panic!("no one call within 15 s");
    }

    /// The simulator itself stops at a second list under one view number.
    fn check(&mut self) {
        for (person, trace) in self.site.take_traces() {
            let device = self.site.device(person);
            match trace {
                Trace::Installed(view, certificate) => {
                    if let Some((votes, before)) = certificate.zip(self.views.get(&view.previous)) {
                        let voters = BTreeSet::from_iter(votes.voters(before));
                        assert!(voters.len() >= before.majority(), "a minority changed a call");
                    }
                    self.views.insert(view.hash(), view);
                }
                Trace::Secret(view, _) => assert!(view.seat(&device).is_some(), "a stolen key"),
                Trace::Restored(view) => {
                    let saved = self.saved.get(&(person, view.branch_id()));
                    assert!(Some(&view.number) >= saved, "peer {person} fell back a view");
                }
                _ => {}
            }
        }
        for (person, event) in self.site.take_events() {
            if let Event::View(view) = event {
                self.saved.insert((person, view.branch_id()), view.number);
            }
        }
    }
}

/// The size and hash of the view in which `person` is on the air, if that is in just one call.
fn live_view(site: &mut Incident, person: usize) -> Option<(usize, Digest)> {
    let mut calls = site.operate(person, |peer, now| peer.status(now));
    calls.retain(|call| call.phase != Phase::Leaving);
    let [only] = &calls[..] else { return None };
    only.view.as_ref().filter(|_| only.phase == Phase::Live).map(|it| (it.seats.len(), it.hash()))
}

fn list(people: &[usize]) -> String {
    people.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}
