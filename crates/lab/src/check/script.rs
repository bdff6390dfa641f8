//! The director's log, sorted by whom each step concerns.

use std::collections::BTreeSet;

use muster_node::Time;

use super::spans::Spans;
use super::{MS, Micros, NEVER};
use crate::record::{Deed, DiskState, LinkSetting, Log, PeerIndex};

/// The promise of time is for peers within these bounds.
const SMOOTH_DELAY_MS: f64 = 100.0;
const SMOOTH_LOSS_PERCENT: f64 = 5.0;
const SMOOTH_SYNC_MS: f64 = 250.0;
/// A link that loses more than this, or cannot carry the packets that IPv4 guarantees, is neither up
/// nor down.
const USABLE_LOSS_PERCENT: f64 = 50.0;
const SMALLEST_MTU: u32 = 576;
/// A change takes two syncs in turn, for the vote and the view, and is allowed 10 s.
const STALLED_SYNC_MS: f64 = 5_000.0;

pub struct Script<'a> {
    pub log: &'a Log,
    pub started: Micros,
    pub ended: Micros,
    pub finished: Micros,
    pub peers: Vec<Treatment<'a>>,
    /// The peers that have a step in each call.
    pub casts: Vec<BTreeSet<PeerIndex>>,
    /// Each split or heal, with every peer's zone and whether it is one-way. Those in no zone reach all.
    pub splits: Vec<(Micros, Vec<Option<u16>>, bool)>,
}

/// What the director did to one peer.
#[derive(Default)]
pub struct Treatment<'a> {
    pub deeds: Vec<(Micros, &'a Deed)>,
    /// The start of each life after the first.
    pub restarts: Vec<(Micros, DiskState)>,
    /// Its conditions from each time on.
    conditions: Vec<(Micros, LinkSetting, f64)>,
}

impl<'a> Script<'a> {
    pub fn new(log: &'a Log) -> Self {
        let mut script = Self {
            log,
            started: micros(log.started),
            ended: micros(log.ended),
            finished: micros(log.finished),
            peers: log.devices.iter().map(|_| Treatment::default()).collect(),
            casts: vec![BTreeSet::new(); log.calls.len()],
            splits: Vec::new(),
        };
        let mut steps: Vec<_> = log.steps.iter().collect();
        steps.sort_by_key(|step| step.at);
        steps.into_iter().for_each(|step| script.add(micros(step.at), &step.deed));
        script
    }

    /// A time as the scenario would give it.
    pub fn clock(&self, time: Micros) -> String {
        format!("{:.3} s", self.seconds(time))
    }

    pub fn seconds(&self, time: Micros) -> f64 {
        (time - self.started) as f64 / 1e6
    }

    /// When the disk was copied with which `peer` began this `life`, if that is an old one.
    pub fn snapshot_behind(&self, peer: PeerIndex, life: usize) -> Option<Micros> {
        let (began, disk) = *self.peers[peer].restarts.get(life.checked_sub(1)?)?;
        let own = self.log.snapshots.iter().filter(|it| it.1 == peer && disk == DiskState::Old);
        own.map(|it| micros(it.0)).rfind(|at| *at <= began)
    }

    fn add(&mut self, at: Micros, deed: &'a Deed) {
        if let Some(peer) = deed.peer() {
            self.peers[peer].add(at, deed);
        }
        match deed {
            Deed::Found(peer, call)
            | Deed::Join(peer, call)
            | Deed::Intrude(peer, call)
            | Deed::Leave(peer, call)
            | Deed::Expel(peer, call, _)
            | Deed::Regroup(peer, call) => _ = self.casts[*call].insert(*peer),
            Deed::Network(peers, _) => {
                peers.iter().for_each(|&peer| self.peers[peer].add(at, deed))
            }
            Deed::Split { sides, one_way } => {
                // Reach is both ways, so a one-way split parts its first two sides in full.
                let parted = sides.iter().take(if *one_way { 2 } else { sides.len() });
                let mut zones = vec![None; self.peers.len()];
                for (zone, side) in parted.enumerate() {
                    side.iter().for_each(|&peer| zones[peer] = Some(zone as u16));
                }
                self.splits.push((at, zones, *one_way));
            }
            Deed::Heal => self.splits.push((at, vec![None; self.peers.len()], false)),
            _ => {}
        }
    }
}

impl<'a> Treatment<'a> {
    /// Which life, counting from 0, was the latest to start by `time`.
    pub fn life_at(&self, time: Micros) -> usize {
        self.restarts.partition_point(|(at, _)| *at <= time)
    }

    /// Its delay and its jitter.
    pub fn lag_at(&self, time: Micros) -> (Micros, Micros) {
        let (link, _) = self.conditions_at(time);
        (from_ms(link.delay_ms), from_ms(link.jitter_ms))
    }

    /// The times at which its conditions change.
    pub fn changes(&self) -> impl Iterator<Item = Micros> {
        self.conditions.iter().map(|(at, ..)| *at)
    }

    /// When its disk is full.
    pub fn full(&self) -> Spans {
        let settings = self.deeds.iter().filter_map(|(at, deed)| match deed {
            Deed::Disk { full, .. } => Some((*at, *full)),
            _ => None,
        });
        let ends = settings.clone().skip(1).map(|(at, _)| at).chain([NEVER]);
        settings.zip(ends).filter(|((_, full), _)| *full).map(|((at, _), end)| at..end).collect()
    }

    /// When the promise of time does not cover it.
    pub fn rough(&self) -> Spans {
        self.when(|link, sync_ms| {
            link.delay_ms + link.jitter_ms > SMOOTH_DELAY_MS
                || loss_percent(link) > SMOOTH_LOSS_PERCENT
                || sync_ms > SMOOTH_SYNC_MS
                || is_narrow(link)
        })
    }

    /// When its uplink has a cap.
    pub fn capped(&self) -> Spans {
        self.when(|link, _| link.uplink_kbit > 0.0)
    }

    /// When it can be neither relied on nor given up.
    pub fn doubtful(&self) -> Spans {
        self.when(|link, sync_ms| {
            let poor = loss_percent(link) > USABLE_LOSS_PERCENT || is_narrow(link);
            poor && !is_dead(link) || sync_ms >= STALLED_SYNC_MS
        })
    }

    /// A packet or a write that began under some conditions also ends under them, so they linger.
    fn when(&self, bad: impl Fn(&LinkSetting, f64) -> bool) -> Spans {
        let ends = self.changes().skip(1).chain([NEVER]);
        let spells =
            self.conditions.iter().zip(ends).filter(|((_, link, sync), _)| bad(link, *sync));
        let linger =
            |link: &LinkSetting, sync| from_ms(2.0 * (link.delay_ms + link.jitter_ms) + sync);
        spells.map(|((at, link, sync), end)| *at..end + linger(link, *sync)).collect()
    }

    fn conditions_at(&self, time: Micros) -> (LinkSetting, f64) {
        let past = &self.conditions[..self.conditions.partition_point(|(at, ..)| *at <= time)];
        past.last().map_or_else(Default::default, |(_, link, sync_ms)| (*link, *sync_ms))
    }

    fn add(&mut self, at: Micros, deed: &'a Deed) {
        self.deeds.push((at, deed));
        let (link, sync_ms) = self.conditions_at(at);
        match deed {
            Deed::Restart(_, disk) => self.restarts.push((at, *disk)),
            Deed::Network(_, link) => self.conditions.push((at, *link, sync_ms)),
            Deed::Disk { sync_ms, .. } => self.conditions.push((at, link, *sync_ms)),
            _ => {}
        }
    }
}

/// Whether nothing at all gets through.
pub fn is_dead(link: &LinkSetting) -> bool {
    link.loss_percent.max(link.corrupt_percent) >= 100.0
}

fn loss_percent(link: &LinkSetting) -> f64 {
    link.loss_percent + link.corrupt_percent * (1.0 - link.loss_percent / 100.0)
}

fn is_narrow(link: &LinkSetting) -> bool {
    (1..SMALLEST_MTU).contains(&link.mtu)
}

pub fn micros(time: Time) -> Micros {
    time.as_micros() as Micros
}

pub fn from_ms(ms: f64) -> Micros {
    (ms * MS as f64).round() as Micros
}
