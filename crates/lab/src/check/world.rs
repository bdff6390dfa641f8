//! How things really stood in one call at every moment: who ran, who reached whom, and who had a
//! quorum. Only the director knew this; the peers had to guess.

mod replay;

use std::ops::Range;

use muster_node::BranchId;

use self::replay::replay;
pub use self::replay::{expelled_at, voted_at};
use super::certificate::Standing;
use super::chain::Commits;
use super::script::Script;
use super::spans::{Spans, overlap};
use super::witness::{Cast, CastIndex};
use super::{Micros, SECOND};

const PATIENCE: Micros = 10 * SECOND;
const PATIENCE_ROUND_TRIPS: Micros = 50;

/// When a fault hit, and whom. A split hits everybody.
type Fault = (Micros, Option<CastIndex>);

pub struct World {
    /// From time zero to the end of the run, with no holes.
    pub epochs: Vec<Period>,
    pub faults: Vec<Fault>,
    round_trips: Vec<(Micros, Micros)>,
}

/// A stretch in which nothing changed.
#[derive(Clone, Default)]
pub struct Period {
    pub span: Range<Micros>,
    pub healthy: bool,
    /// Which of the call and its successors are, each with all who reach its quorum, in order.
    pub quorums: Vec<(BranchId, Vec<CastIndex>)>,
    /// The call has started, and its last member has not hung up.
    pub open: bool,
    /// A running member is in no zone, and so relays between all of them.
    pub bridged: bool,
    /// The split stops only what zone 0 sends to zone 1.
    pub one_way: bool,
    pub peers: Vec<PeerState>,
}

/// How things stand with one peer.
#[derive(Clone, Copy, Default)]
pub struct PeerState {
    pub life: u32,
    pub dead: bool,
    pub paused: bool,
    cut: bool,
    jammed: bool,
    pub full: bool,
    /// Its own link or disk is too poor to demand progress over.
    doubtful: bool,
    pub zone: Option<u16>,
    /// Its call has a member in no zone, though a relative of that call may have none.
    bridged_in: Option<BranchId>,
    /// The scenario has it in the call, and has asked it to join this many times.
    pub wanted: bool,
    pub joins: u32,

    /// The last view of a healthy call seats it.
    pub seated: bool,
    /// The id of a healthy call that it reaches, has a seat in and has not left for another.
    pub home: Option<BranchId>,
    /// The vote that it could give there.
    pub vote: Option<Standing>,
    /// It reaches a quorum.
    pub connected: bool,
    /// It runs, and a majority of the last view runs and reaches it.
    pub reachable: bool,
    /// It reaches a quorum that has room for it, and can write: its clocks run.
    pub served: bool,
    /// It is doubtful, is served only thanks to peers who are, or needs a seat that it cannot save.
    pub in_doubt: bool,
}

impl World {
    pub fn new(script: &Script, cast: &Cast, chain: &Commits) -> Self {
        let (epochs, faults) = replay(script, cast, chain);
        Self { epochs, faults, round_trips: round_trips(cast) }
    }

    pub fn at(&self, time: Micros) -> &Period {
        let later = self.epochs.partition_point(|epoch| epoch.span.start <= time);
        &self.epochs[later.max(1) - 1]
    }

    /// The epochs that share a moment with `window`.
    pub fn during(&self, window: Range<Micros>) -> &[Period] {
        let first = self.epochs.partition_point(|epoch| epoch.span.end <= window.start);
        let rest = &self.epochs[first..];
        &rest[..rest.partition_point(|epoch| epoch.span.start < window.end)]
    }

    /// The moments of `window` at which `holds` does.
    pub fn when(&self, window: Range<Micros>, holds: impl Fn(&Period) -> bool) -> Spans {
        let epochs = self.during(window.clone()).iter().filter(|epoch| holds(epoch));
        epochs.map(|epoch| overlap(&epoch.span, &window)).collect()
    }

    /// For how much of `window` `holds` does.
    pub fn time(&self, window: Range<Micros>, holds: impl Fn(&Period) -> bool) -> Micros {
        self.when(window, holds).length()
    }

    /// The length of `waited` and the promise of progress, if the first is beyond the second.
    pub fn overdue(&self, waited: &Spans) -> Option<(Micros, Micros)> {
        let window = waited.iter().next()?.start..waited.iter().next_back()?.end;
        let limit = PATIENCE.max(PATIENCE_ROUND_TRIPS * self.round_trip(window));
        let length = waited.length();
        (length > limit).then_some((length, limit))
    }

    /// Whether the run ended while `waited` was still being counted.
    pub fn cut_short(&self, waited: &Spans) -> bool {
        let end = self.epochs.last().map_or(0, |epoch| epoch.span.end);
        waited.around(end - 1).is_some()
    }

    /// The longest round trip in the call during `window`.
    pub fn round_trip(&self, window: Range<Micros>) -> Micros {
        let first = self.round_trips.partition_point(|(at, _)| *at <= window.start).max(1) - 1;
        let spells = self.round_trips[first..].iter().take_while(|(at, _)| *at <= window.end);
        spells.map(|(_, round_trip)| *round_trip).max().unwrap_or(0)
    }
}

impl Period {
    /// Whether both run, and reach each other both ways, directly or through one running member.
    pub fn reach(&self, a: CastIndex, b: CastIndex) -> bool {
        self.peers[a].is_up() && self.peers[b].is_up() && !self.parts(a, b)
    }

    pub fn is_healthy(&self, branch_id: BranchId) -> bool {
        self.quorums.iter().any(|(healthy, _)| *healthy == branch_id)
    }

    /// Whether `who` reaches the quorum of that very call, and not just a relative's.
    pub fn reaches_quorum_of(&self, who: CastIndex, branch_id: BranchId) -> bool {
        self.quorums.iter().any(|(id, near)| *id == branch_id && near.binary_search(&who).is_ok())
    }

    /// Whether a split keeps the two apart, with nobody to relay between them.
    pub fn parts(&self, a: CastIndex, b: CastIndex) -> bool {
        !self.bridges(a, b) && self.splits(a, b)
    }

    /// Whether some member could relay between the two, across any split.
    pub fn bridges(&self, a: CastIndex, b: CastIndex) -> bool {
        let branch_id = self.peers[a].bridged_in;
        self.bridged || (branch_id.is_some() && branch_id == self.peers[b].bridged_in)
    }

    /// Whether a split lets what `from` sends get to `to`, though nothing gets back.
    pub fn leaks(&self, from: CastIndex, to: CastIndex) -> bool {
        self.one_way && (self.peers[from].zone, self.peers[to].zone) == (Some(1), Some(0))
    }

    /// Whether the two are on different sides of a split.
    pub fn splits(&self, a: CastIndex, b: CastIndex) -> bool {
        self.peers[a].zone.zip(self.peers[b].zone).is_some_and(|(a, b)| a != b)
    }
}

impl PeerState {
    pub fn runs(&self) -> bool {
        !self.dead && !self.paused
    }

    pub fn is_isolated(&self) -> bool {
        self.cut || self.jammed
    }

    pub fn is_up(&self) -> bool {
        self.runs() && !self.is_isolated()
    }

    /// The scenario has it in the call, and has not taken it away.
    pub fn is_present(&self) -> bool {
        self.wanted && self.is_up()
    }

    /// Whether its change of keys is timed. That needs no room on its disk.
    pub fn must_rekey(&self) -> bool {
        self.served || self.connected && self.full
    }

    /// Whether the promise of progress holds for it.
    pub fn is_owed_progress(&self) -> bool {
        self.served && !self.in_doubt
    }
}

fn round_trips(cast: &Cast) -> Vec<(Micros, Micros)> {
    let mut changes: Vec<_> = cast.iter().flat_map(|witness| witness.part.changes()).collect();
    changes.sort_unstable();
    changes.dedup();
    let worst = |at: Micros| {
        let lags = cast.iter().map(|witness| witness.part.lag_at(at));
        let (delay, jitter) = lags.fold((0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        (at, 2 * (delay + jitter))
    };
    [0].into_iter().chain(changes).map(worst).collect()
}
