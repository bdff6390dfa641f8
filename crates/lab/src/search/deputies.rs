//! A shift in which deputies change the plan through splits, restarts and old disks, and one of them may be lost.
//!
//! Everybody talks on all their channels. Some devices are *heedless*: they never hang up, so only the others' plans
//! keep sound from them. Each frame is judged by what its speaker held when it spoke.

mod orders;
mod rules;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use muster_node::{Channel, DeviceId, Frame, Peer, Placing, PlanEdit};
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::orders::Dispatch;
use self::rules::{Knowledge, Person};
use super::{FailedSeed, SearchResults};
use crate::cards;
use crate::dice::{self, Dice};
use crate::record::PeerIndex;
use crate::sim::{Incident, Options};

/// Everybody sends a frame in each of these milliseconds.
const TICK: u64 = 100;
/// So many pass before the first step, and at most after the last before all is to be well.
const FORMING: u64 = 30;
const SETTLING: u64 = 450;
/// So many pass after the last closing.
const CLOSING: u64 = 30;
/// A deed that a device has held for so many is on its disk.
const SAVED_AFTER: usize = 12;
const DEPUTIES: usize = 3;
/// The first two are the office's.
const CHANNELS: [&str; 4] = ["A", "B", "DIV C", "DIV D"];

struct Shift {
    site: Incident,
    dice: Dice,
    seed: u64,
    /// The last has no card at first.
    peers: usize,
    heedless: BTreeSet<PeerIndex>,
    /// The one whom all consult, if there is no LAN.
    introducer: Option<PeerIndex>,
    /// The deputy whom the office has revoked.
    lost: Option<PeerIndex>,
    /// All that any device has ever held.
    signed: Knowledge,
    /// For each frame: its speaker, its channel, and the devices that must not play it.
    frames: Vec<(PeerIndex, Channel, Vec<DeviceId>)>,
    /// The last tick in which each listener played each speaker on each channel.
    heard: BTreeMap<(PeerIndex, PeerIndex, Channel), u64>,
    /// For how many ticks each person has been told to regroup.
    told: BTreeMap<(PeerIndex, Channel), u64>,
    ticks: u64,
    counts: BTreeMap<&'static str, u64>,
    leak: Option<String>,
    /// What each device held in each of the last ticks since its start, oldest first.
    held: BTreeMap<PeerIndex, VecDeque<Knowledge>>,
    loss: Option<String>,
    /// Only the seeds of orders have any.
    dispatch: Option<Dispatch>,
}

/// Plays the shift of `seed`.
pub fn play(seed: u64, options: Options) -> SearchResults {
    let mut shift = Shift::new(seed, options);
    shift.pass(FORMING);
    for _ in 0..shift.dice.random_range(6..=16) {
        let steps =
            [Some(shift.step()), shift.dispatch(Dispatch::step), shift.dispatch(Dispatch::step)];
        for step in steps.into_iter().flatten() {
            if options.timeline.is_some() {
                crate::say::say!("tick {}: {step}", shift.ticks);
            }
            *shift.counts.entry(step).or_default() += 1;
        }
        let ticks = *[0, 1, 3, 10, 20, 40].choose(&mut shift.dice).expect("there are some");
        shift.pass(ticks);
    }
    let stall = shift.settle();
    let unordered = stall.is_none().then(|| shift.settle_orders()).flatten();
    let stranded = stall.is_none().then(|| shift.close()).flatten();
    let wrong = shift
        .leak
        .take()
        .map(|it| ("secrecy", it))
        .into_iter()
        .chain(shift.loss.take().map(|it| ("disk", it)))
        .chain(shift.dispatch.take().and_then(|it| it.wrong))
        .chain(unordered.map(|it| ("orders", it)))
        .chain(stranded.map(|it| ("stranded", it)))
        .chain(stall.map(|it| ("progress", it)));
    let wrong = Vec::from_iter(wrong.map(|(kind, detail)| (kind.to_owned(), detail)));
    let (kinds, peers) = (wrong.iter().map(|it| it.0.clone()).collect(), shift.peers);
    let failure = |(kind, detail)| {
        (
            seed,
            FailedSeed {
                kind,
                kinds,
                peers,
                regrouped: Some(shift.counts.contains_key("regroup")),
                detail,
            },
        )
    };
    SearchResults {
        seeds: 1,
        seconds: (shift.ticks * TICK) as f64 / 1e3,
        failures: wrong.into_iter().next().map(failure).into_iter().collect(),
        rare: shift.counts.iter().map(|(step, times)| (step.to_string(), (*times, 1))).collect(),
        ..SearchResults::default()
    }
}

impl Shift {
    fn new(seed: u64, options: Options) -> Self {
        let mut dice = dice::new(seed, "deputies", 0);
        let peers = dice.random_range(6..=12);
        let (delay, loss) = (dice.random_range(2..=40), [0, 0, 1, 3][dice.random_range(0..4)]);
        let network =
            format!("delay_ms = {delay}, jitter_ms = {}, loss_percent = {loss}", delay / 2);
        let settings = format!("seed = {seed}\nnetwork = {{ {network} }}");
        let mut site = Incident::by_hand_under(peers, &settings, options);
        site.fall_silent().take_plays();
        for peer in 0..peers - 1 {
            let own = [0..1, 0..1, 0..2, 1..2][dice.random_range(0..4)].clone();
            site.issue_cards(&peer.to_string(), &CHANNELS[own]);
        }
        site.commission(&format!("0-{}", DEPUTIES - 1), &[]);
        let introducer = dice.random_ratio(1, 3).then_some(DEPUTIES);
        let heedless =
            (0..dice.random_range(0..=2)).map(|_| dice.random_range(DEPUTIES + 1..peers));
        let heedless = BTreeSet::from_iter(heedless);
        heedless.iter().for_each(|peer| _ = site.make_heedless(*peer));
        let (lost, signed, frames, heard, told, ticks, counts, leak) = Default::default();
        let mut shift = Self {
            site,
            dice,
            seed,
            peers,
            heedless,
            introducer,
            lost,
            signed,
            frames,
            heard,
            told,
            ticks,
            counts,
            leak,
            held: BTreeMap::new(),
            loss: None,
            dispatch: super::invent::ORDER_SEEDS.contains(&seed).then(|| Dispatch::new(seed)),
        };
        (0..DEPUTIES).for_each(|deputy| _ = shift.dispatch(|it, shift| it.hand_out(shift, deputy)));
        (0..peers).for_each(|peer| shift.switch_on(peer));
        shift.site.make(&format!("0-{}", peers - 1), "snapshot");
        shift
    }

    fn switch_on(&mut self, peer: PeerIndex) {
        self.dispatch.iter_mut().for_each(|it| it.forget(peer));
        match self.introducer.map(|it| (it, self.site.address(it))) {
            Some((introducer, _)) if introducer == peer => {}
            Some((_, address)) => self.site.operate(peer, |it, _| it.add_typed(address)),
            None => _ = self.site.show_lan(&peer.to_string(), 0),
        }
        self.site.go_up(&peer.to_string());
    }

    /// Does one thing, and names it.
    fn step(&mut self) -> &'static str {
        let (deputy, peer) =
            (self.dice.random_range(0..DEPUTIES), self.dice.random_range(0..self.peers));
        let mut channels = |most| {
            let many = self.dice.random_range(0..=most);
            let some = CHANNELS.sample(&mut self.dice, many);
            Vec::from_iter(some.map(|it| it.parse::<Channel>().expect("plain names")))
        };
        let (on, off, who) = (channels(1), channels(2), peer.to_string());
        let (name, edit) = match self.dice.random_range(0..24) {
            0..10 => {
                let (only, many) = (self.dice.random_ratio(1, 4), self.dice.random_range(1..=4));
                let off = Vec::from_iter(off.into_iter().filter(|it| !on.contains(it)));
                let has_card = self.site.peer(self.peers - 1).is_some_and(|it| it.card().is_some());
                let people = (peer..self.peers - usize::from(!has_card))
                    .take(many)
                    .map(|peer| format!("K{peer}"));
                (
                    "move",
                    PlanEdit::Place(
                        people
                            .map(|who| Placing { who, on: on.clone(), off: off.clone(), only })
                            .collect(),
                    ),
                )
            }
            10 => ("revocation", PlanEdit::Revoke(format!("K{peer}"))),
            11 | 12 => ("closing", PlanEdit::Close(on)),
            13 | 14 => {
                let walk_in = self.peers - 1;
                if !self.site.vouch(deputy, walk_in, [on, off].concat()) {
                    return "refused";
                }
                self.site.make(&walk_in.to_string(), "snapshot");
                self.held.remove(&walk_in);
                self.switch_on(walk_in);
                return "walk-in";
            }
            15..18 => {
                let sides = (0..self.peers).partition::<Vec<_>, _>(|it| {
                    *it == peer || *it != (peer + 1) % self.peers && self.dice.random()
                });
                let [one, other] = [sides.0, sides.1]
                    .map(|it| Vec::from_iter(it.iter().map(ToString::to_string)).join(","));
                self.site.split(&[&one, &other]);
                return "split";
            }
            18 | 19 => {
                self.site.heal();
                return "heal";
            }
            20..23 => {
                let disk =
                    *["intact", "old", "empty"].choose(&mut self.dice).expect("there are some");
                self.site.restart(&who, disk).make(&deputy.to_string(), "snapshot");
                let held =
                    self.held.remove(&peer).filter(|it| it.len() > SAVED_AFTER && disk == "intact");
                if held.is_some_and(|it| !self.knowledge(peer).includes(&it[0])) {
                    self.loss = Some(format!(
                        "at tick {}, {peer} has lost a deed in a restart",
                        self.ticks
                    ));
                }
                self.switch_on(peer);
                return disk;
            }
            _ => {
                // The first deputy is never lost, and the office tells it in the end.
                let notice = cards::notice(self.seed, *self.lost.get_or_insert(deputy.max(1)));
                self.site.operate(peer, |it, _| it.take_notices([notice]));
                return "lost deputy";
            }
        };
        if self.site.edit(deputy, edit) { name } else { "refused" }
    }

    fn pass(&mut self, ticks: u64) {
        for _ in 0..ticks {
            self.ticks += 1;
            let held = Vec::from_iter((0..self.peers).map(|peer| self.knowledge(peer)));
            held.iter().for_each(|it| self.signed.add(it));
            let people = self.people();
            (0..self.peers).for_each(|peer| self.talk(peer, &held[peer], &people));
            for (peer, now) in held.into_iter().enumerate() {
                let all = self.held.entry(peer).or_default();
                all.drain(..all.len().saturating_sub(SAVED_AFTER));
                all.push_back(now);
            }
            self.dispatch(Dispatch::watch);
            for (listener, frame) in self.site.advance(TICK).take_plays() {
                let Some(number) = frame.payload.first_chunk().map(|it| u32::from_le_bytes(*it))
                else {
                    continue;
                };
                let (speaker, channel, barred) = &self.frames[number as usize];
                self.heard.insert((listener, *speaker, channel.clone()), self.ticks);
                if barred.contains(&self.site.device(listener)) {
                    let tick = self.ticks;
                    self.leak.get_or_insert(format!(
                        "at tick {tick}, {listener} hears {speaker} on {channel}"
                    ));
                }
            }
        }
    }

    fn talk(&mut self, peer: PeerIndex, held: &Knowledge, people: &[Person]) {
        for call in self.site.operate(peer, |it, now| it.status(now)) {
            let charter = call.view.as_ref().and_then(|view| view.charter.channel.as_ref());
            let Some(channel) = charter.map(|it| it.1.clone()).or(call.channel.clone()) else {
                continue;
            };
            let barred = people.iter().filter(|it| !held.may_be_on(it, &channel, &self.signed));
            let barred = Vec::from_iter(barred.map(|it| it.device));
            let is_tested =
                call.view.iter().flat_map(|it| &it.seats).any(|it| barred.contains(&it.device));
            if is_tested {
                *self.counts.entry("frame beside the excluded").or_default() += 1;
            }
            let payload = (self.frames.len() as u32).to_le_bytes().repeat(20);
            self.frames.push((peer, channel.clone(), barred));
            let frame = Frame { sequence: (self.ticks * TICK / 20) as u32, payload };
            let is_told = call.regroup_offer.is_some()
                || call.refusal.is_some_and(|it| it != muster_node::Refusal::NoCall);
            let told = self.told.entry((peer, channel)).or_default();
            *told = if is_told { *told + 1 } else { 0 };
            // People take their time, and each a different one.
            let regroups = *told > 0 && told.is_multiple_of(30 + 3 * peer as u64);
            let has_regrouped = self.site.operate(peer, |it, now| {
                it.press(now, call.branch_id, now);
                _ = it.speak(now, call.branch_id, &frame, now);
                regroups && it.regroup(now, call.branch_id).is_ok()
            });
            if has_regrouped {
                *self.counts.entry("regroup").or_default() += 1;
            }
        }
    }

    /// Heals all, and says what is still amiss when the time is up.
    fn settle(&mut self) -> Option<String> {
        self.site.heal();
        let notices = Vec::from_iter(self.lost.map(|it| cards::notice(self.seed, it)));
        self.site.operate(0, |it, _| it.take_notices(notices));
        // People whose only introducer has been revoked are given another's address.
        if self.introducer.is_some_and(|it| self.signed.revokes(&self.site.device(it))) {
            let address = self.site.address(0);
            (1..self.peers).for_each(|peer| self.site.operate(peer, |it, _| it.add_typed(address)));
        }
        let mut amiss = None;
        for _ in 0..SETTLING / 10 {
            self.pass(10);
            amiss = Some(self.amiss()?);
        }
        amiss
    }

    /// Ends the period, and says who is not back on the channels of their card by the time that they have heard.
    /// That asks nothing of [`rules`].
    fn close(&mut self) -> Option<String> {
        self.site.edit(0, PlanEdit::Close(Vec::new()));
        self.pass(CLOSING);
        let (plan, people) = (self.knowledge(0), self.people());
        let period = self.site.peer(0)?.plan().period();
        (0..self.peers).find_map(|peer| {
            let (it, person) = (self.site.peer(peer)?, &people[peer]);
            let is_gone = self.lost == Some(peer) || plan.revokes(&person.device);
            let on = it.card().filter(|_| !is_gone && it.plan().period() == period)?.channels();
            (on != person.on_card).then(|| format!("after a closing {peer} is on {on:?}"))
        })
    }

    /// All who heed the plan are to be where the first deputy's says, and to hear each other there.
    fn amiss(&mut self) -> Option<String> {
        let (plan, people) = (self.knowledge(0), self.people());
        let heeding =
            (0..self.peers).filter(|it| !self.heedless.contains(it) && self.lost != Some(*it));
        let heeding = Vec::from_iter(heeding.filter(|it| !plan.has_lapsed(&people[*it])));
        for deputy in heeding.iter().copied().filter(|it| *it < DEPUTIES) {
            if self.knowledge(deputy) != plan {
                return Some(format!("deputies 0 and {deputy} have different plans"));
            }
        }
        for channel in CHANNELS.map(|it| it.parse::<Channel>().expect("plain names")) {
            let is_on = |peer: &PeerIndex| plan.may_be_on(&people[*peer], &channel, &plan);
            for peer in &heeding {
                let card = self.site.peer(*peer).and_then(Peer::card);
                if card.is_some_and(|it| it.channels().contains(&channel)) != is_on(peer) {
                    return Some(format!("{peer} is wrong about whether it is on {channel}"));
                }
                for speaker in heeding.iter().filter(|it| *it != peer && is_on(it) && is_on(peer)) {
                    if self
                        .heard
                        .get(&(*peer, *speaker, channel.clone()))
                        .is_none_or(|at| at + 3 < self.ticks)
                    {
                        return Some(format!("{peer} does not hear {speaker} on {channel}"));
                    }
                }
            }
        }
        None
    }

    fn knowledge(&mut self, peer: PeerIndex) -> Knowledge {
        self.site.peer(peer).map(Knowledge::of).unwrap_or_default()
    }

    fn people(&mut self) -> Vec<Person> {
        (0..self.peers).map(|peer| Person::of(self.site.peer(peer).expect("all run"))).collect()
    }
}
