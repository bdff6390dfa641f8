//! How things really stood in one call at every moment: who ran, who reached whom, and who had a
//! quorum. Only the director knew this; the peers had to guess.

use std::collections::BTreeMap;
use std::ops::Range;

use muster_node::{CallId, Standing};

use super::certificate::Count;
use super::chain::{Chain, Commit};
use super::script::{Script, is_dead};
use super::spans::{Spans, overlap};
use super::witness::{Cast, Who, Witness};
use super::{Micros, NEVER, SECOND};
use crate::record::entry::Note;
use crate::record::{Deed, DiskState};

/// A disk that takes longer than this to sync is stalled: its peer cannot write.
const STALLED_MS: f64 = 2000.0;
const MOST_SEATS: usize = 128;
const PATIENCE: Micros = 10 * SECOND;
const PATIENCE_ROUND_TRIPS: Micros = 50;

pub struct World {
    /// From time zero to the end of the run, with no holes.
    pub epochs: Vec<Epoch>,
    /// When a fault hit any of the call's peers.
    pub faults: Vec<Micros>,
    /// When some link was too poor to demand progress over.
    doubtful: Spans,
    round_trips: Vec<(Micros, Micros)>,
}

/// A stretch in which nothing changed.
#[derive(Clone, Default)]
pub struct Epoch {
    pub span: Range<Micros>,
    pub healthy: bool,
    /// The call has started, and its last member has not hung up.
    pub open: bool,
    /// A running member is in no zone, and so relays between all of them.
    pub bridged: bool,
    pub peers: Vec<State>,
}

/// How things stand with one peer.
#[derive(Clone, Copy, Default)]
pub struct State {
    pub life: u32,
    pub dead: bool,
    pub paused: bool,
    cut: bool,
    jammed: bool,
    pub full: bool,
    stalled: bool,
    pub zone: Option<u16>,
    /// The scenario has it in the call, and has asked it to join this many times.
    pub wanted: bool,
    pub joins: u32,

    /// The last view of a healthy call seats it.
    pub seated: bool,
    /// The id of a healthy call that it reaches, has a seat in and has not left for another.
    pub home: Option<CallId>,
    /// It reaches a quorum.
    pub connected: bool,
    /// It runs, and a majority of the last view runs and reaches it.
    pub reachable: bool,
    /// It reaches a quorum that has room for it, and can write: its clocks run.
    pub served: bool,
}

/// Something that changes the world.
enum Turn<'a> {
    Deed(Who, &'a Deed),
    Split(&'a [Option<u16>]),
    Commit(&'a Commit),
    /// The peer is, or is no longer, in the call with this id.
    Gone(Who, CallId, bool),
}

struct Builder<'a> {
    cast: &'a Cast<'a>,
    chain: &'a Chain,
    now: Epoch,
    last: BTreeMap<CallId, &'a Commit>,
    gone: BTreeMap<(Who, CallId), bool>,
}

impl World {
    pub fn new(script: &Script, cast: &Cast, chain: &Chain) -> Self {
        let turns = turns(script, cast, chain);
        let faults = turns.iter().filter(|(_, turn)| turn.is_fault()).map(|(at, _)| *at).collect();
        let now = Epoch { peers: vec![State::default(); cast.len()], ..Epoch::default() };
        let mut builder =
            Builder { cast, chain, now, last: BTreeMap::new(), gone: BTreeMap::new() };
        let (mut turns, mut epochs, mut at) = (turns.into_iter().peekable(), Vec::new(), 0);
        while at <= script.finished {
            while let Some((at, turn)) = turns.next_if(|(time, _)| *time <= at) {
                builder.apply(at, turn);
            }
            let news = builder.assess(at);
            let until = turns.peek().map_or(NEVER, |(time, _)| *time).min(news);
            epochs.push(Epoch { span: at..until.min(script.finished + 1), ..builder.now.clone() });
            at = until;
        }
        let doubtful: Vec<_> = cast.iter().map(|witness| witness.part.doubtful()).collect();
        let doubtful = doubtful.iter().flat_map(Spans::iter).collect();
        Self { epochs, faults, doubtful, round_trips: round_trips(cast) }
    }

    pub fn at(&self, time: Micros) -> &Epoch {
        let later = self.epochs.partition_point(|epoch| epoch.span.start <= time);
        &self.epochs[later.max(1) - 1]
    }

    /// The epochs that share a moment with `window`.
    pub fn during(&self, window: Range<Micros>) -> &[Epoch] {
        let first = self.epochs.partition_point(|epoch| epoch.span.end <= window.start);
        let rest = &self.epochs[first..];
        &rest[..rest.partition_point(|epoch| epoch.span.start < window.end)]
    }

    /// The moments of `window` at which `holds` does.
    pub fn when(&self, window: Range<Micros>, holds: impl Fn(&Epoch) -> bool) -> Spans {
        let epochs = self.during(window.clone()).iter().filter(|epoch| holds(epoch));
        epochs.map(|epoch| overlap(&epoch.span, &window)).collect()
    }

    /// For how much of `window` `holds` does.
    pub fn time(&self, window: Range<Micros>, holds: impl Fn(&Epoch) -> bool) -> Micros {
        self.when(window, holds).length()
    }

    /// The length of `waited` and the promise of progress, if the first is beyond the second.
    pub fn overdue(&self, waited: &Spans) -> Option<(Micros, Micros)> {
        let window = waited.iter().next()?.start..waited.iter().next_back()?.end;
        let limit = PATIENCE.max(PATIENCE_ROUND_TRIPS * self.round_trip(window));
        let length = waited.without(&self.doubtful).length();
        (length > limit).then_some((length, limit))
    }

    /// Whether the run ended while `waited` was still being counted.
    pub fn cut_short(&self, waited: &Spans) -> bool {
        let end = self.epochs.last().map_or(0, |epoch| epoch.span.end);
        waited.without(&self.doubtful).around(end - 1).is_some()
    }

    /// The longest round trip in the call during `window`.
    pub fn round_trip(&self, window: Range<Micros>) -> Micros {
        let first = self.round_trips.partition_point(|(at, _)| *at <= window.start).max(1) - 1;
        let spells = self.round_trips[first..].iter().take_while(|(at, _)| *at <= window.end);
        spells.map(|(_, round_trip)| *round_trip).max().unwrap_or(0)
    }
}

impl Epoch {
    /// Whether both run, and reach each other both ways, directly or through one running member.
    pub fn reach(&self, a: Who, b: Who) -> bool {
        self.peers[a].is_up() && self.peers[b].is_up() && !self.parts(a, b)
    }

    /// Whether a split keeps the two apart.
    pub fn parts(&self, a: Who, b: Who) -> bool {
        let zones = self.peers[a].zone.zip(self.peers[b].zone);
        !self.bridged && zones.is_some_and(|(a, b)| a != b)
    }
}

impl State {
    pub fn runs(&self) -> bool {
        !self.dead && !self.paused
    }

    pub fn is_isolated(&self) -> bool {
        self.cut || self.jammed
    }

    pub fn is_up(&self) -> bool {
        self.runs() && !self.is_isolated()
    }

    /// The scenario has it in the call, and has neither taken it away nor filled its disk.
    pub fn is_present(&self) -> bool {
        self.wanted && self.is_up() && !self.full
    }

    fn writes(&self) -> bool {
        !self.full && !self.stalled
    }
}

impl<'a> Builder<'a> {
    fn apply(&mut self, at: Micros, turn: Turn<'a>) {
        match turn {
            Turn::Deed(who, deed) => self.suffer(at, who, deed),
            Turn::Split(zones) => {
                let peers = self.now.peers.iter_mut().zip(self.cast.iter());
                peers.for_each(|(state, witness)| state.zone = zones[witness.peer]);
            }
            Turn::Commit(commit) => _ = self.last.insert(commit.call, commit),
            Turn::Gone(who, call, gone) => _ = self.gone.insert((who, call), gone),
        }
    }

    fn suffer(&mut self, at: Micros, who: Who, deed: &Deed) {
        let (state, witness) = (&mut self.now.peers[who], &self.cast[who]);
        let expelled = || expelled_at(self.cast, self.chain, who) <= at;
        match *deed {
            Deed::Found(_, call) | Deed::Join(_, call) if call == self.cast.call && !expelled() => {
                (state.wanted, state.joins) = (true, state.joins + u32::from(!state.wanted));
            }
            Deed::Leave(_, call) if call == self.cast.call => state.wanted = false,
            Deed::Expel(_, call, _) if call == self.cast.call && expelled() => state.wanted = false,
            Deed::Kill(_) | Deed::Blackout(_) => state.dead = true,
            Deed::Restart(..) => {
                (state.dead, state.paused) = (false, false);
                state.life = witness.part.life_at(at) as u32;
            }
            Deed::Pause(_) => state.paused = true,
            Deed::Resume(_) => state.paused = false,
            Deed::Cut(_) => state.cut = true,
            Deed::Mend(_) => state.cut = false,
            Deed::Network(_, link) => state.jammed = is_dead(&link),
            Deed::Disk { sync_ms, full, .. } => {
                (state.full, state.stalled) = (full, sync_ms > STALLED_MS);
            }
            _ => {}
        }
    }

    /// Works out who has a quorum. Returns when that may next change by news spreading.
    fn assess(&mut self, at: Micros) -> Micros {
        for state in &mut self.now.peers {
            (state.seated, state.connected, state.reachable, state.served) = Default::default();
            state.home = None;
        }
        let views: Vec<_> = self.last.values().map(|last| (*last, self.members(last))).collect();
        let relays = |&who: &Who| self.now.peers[who].is_up() && self.now.peers[who].zone.is_none();
        self.now.bridged = views.iter().flat_map(|(_, members)| members).any(relays);
        self.now.open = views.iter().any(|(_, members)| !members.is_empty());
        self.now.healthy = false;
        let mut news = NEVER;
        for (last, mut members) in views {
            members.retain(|&who| self.now.peers[who].runs());
            // With no bridge the members fall into sets that reach each other and nobody else.
            while let Some(&first) = members.first() {
                let group: Vec<_> = members
                    .extract_if(.., |who| *who == first || self.now.reach(first, *who))
                    .collect();
                news = news.min(self.assess_group(at, last, &group));
            }
        }
        news
    }

    fn assess_group(&mut self, at: Micros, last: &Commit, group: &[Who]) -> Micros {
        if 2 * group.len() <= last.view.seats.len() {
            return NEVER;
        }
        let near = |who: Who| who == group[0] || self.now.reach(group[0], who);
        let near: Vec<Who> = (0..self.cast.len()).filter(|&who| near(who)).collect();
        // Those who have not learned of a view must decide it again, with the quorum before it.
        let known = |&who: &Who| newest_known(&self.cast[who], last.call, at);
        let known = match near.iter().any(|who| known(who) >= last.id.number) {
            true => last.id.number,
            false => near.iter().map(known).max().unwrap_or(0).max(1),
        };
        let mut views = (known..=last.id.number).filter_map(|n| self.chain.get(last.call, n));
        let healthy = views.all(|view| self.has_quorum(view, &near));
        self.now.healthy |= healthy;
        for &who in &near {
            let state = &mut self.now.peers[who];
            let room = last.seats.contains_key(&who) || last.view.seats.len() < MOST_SEATS;
            state.reachable = true;
            state.connected |= healthy;
            state.served |= healthy && room && state.writes();
        }
        if healthy {
            last.seats.keys().for_each(|&who| self.now.peers[who].seated = true);
            group.iter().for_each(|&who| self.now.peers[who].home = Some(last.call));
        }
        let learns = |&who: &Who| {
            let mut notes = self.cast[who].notes_from(at + 1).iter();
            notes.find(|noted| noted.note.committed().is_some()).map(|noted| noted.at)
        };
        let behind = near.iter().filter(|_| known < last.id.number);
        behind.filter_map(learns).min().unwrap_or(NEVER)
    }

    /// Those whom `view` seats, less those who went on in a successor or ended the call.
    fn members(&self, view: &Commit) -> Vec<Who> {
        let gone = |who: Who| self.gone.get(&(who, view.call)) == Some(&true);
        view.seats.keys().copied().filter(|&who| !gone(who)).collect()
    }

    fn has_quorum(&self, view: &Commit, near: &[Who]) -> bool {
        let mut count = Count::default();
        for who in self.members(view) {
            let (state, witness) = (&self.now.peers[who], &self.cast[who]);
            let standing = standing(witness, view, who, state.life as usize);
            // One who has hung up and then lost its record is told of the call by nobody.
            let unaware = standing == Standing::Blank && !state.wanted;
            if near.binary_search(&who).is_ok() && state.writes() && !unaware {
                count.add(standing, false);
            }
        }
        count.is_quorum(view.view.seats.len())
    }
}

impl Turn<'_> {
    fn is_fault(&self) -> bool {
        use Deed::*;
        match self {
            Turn::Deed(_, deed) => matches!(
                deed,
                Kill(_)
                    | Blackout(_)
                    | Restart(..)
                    | Pause(_)
                    | Cut(_)
                    | Move(_)
                    | Network(..)
                    | Disk { .. }
            ),
            Turn::Split(zones) => zones.iter().any(Option::is_some),
            _ => false,
        }
    }
}

/// How far the vote of a member of `view` can be trusted in one of its lives.
pub fn standing(witness: &Witness, view: &Commit, who: Who, life: usize) -> Standing {
    let lost_record = |life: usize| {
        let (born, disk) = witness.part.restarts[life - 1];
        let mut notes = witness.notes_from(born).iter().take_while(|noted| noted.life <= life);
        let restored =
            notes.any(|noted| noted.call == view.call && matches!(noted.note, Note::Restored(_)));
        disk == DiskState::Empty || (witness.recorded_until.contains_key(&life) && !restored)
    };
    let mut since_seated = view.seats[&who].life + 1..=life;
    match since_seated.is_empty() {
        true => Standing::Sure,
        false if since_seated.any(lost_record) => Standing::Blank,
        false => Standing::Restarted,
    }
}

/// When the step was applied that got the peer barred. An expulsion that fails takes nobody away.
pub fn expelled_at(cast: &Cast, chain: &Chain, who: Who) -> Micros {
    let Some(&barred) = chain.barred.get(&cast[who].device) else { return NEVER };
    let step = cast[who].part.deeds.iter().rfind(|(at, deed)| {
        *at <= barred && matches!(deed, Deed::Expel(_, call, _) if *call == cast.call)
    });
    step.map_or(barred, |(at, _)| *at)
}

/// The newest view of `call` that the life running at `time` knows to be committed, or 0.
fn newest_known(witness: &Witness, call: CallId, time: Micros) -> u32 {
    let life = witness.part.life_at(time);
    let notes = witness.notes_until(time).iter().rev().take_while(|noted| noted.life == life);
    let learned = |note: Note| note.committed().filter(|_| !matches!(note, Note::Saved(_)));
    let mut ids = notes.filter(|noted| noted.call == call).filter_map(|noted| learned(noted.note));
    ids.next().map_or(0, |id| id.number)
}

fn turns<'a>(script: &'a Script, cast: &'a Cast, chain: &'a Chain) -> Vec<(Micros, Turn<'a>)> {
    let mut turns: Vec<_> =
        chain.commits.iter().map(|view| (view.at, Turn::Commit(view))).collect();
    turns.extend(script.splits.iter().map(|(at, zones)| (*at, Turn::Split(zones))));
    for (who, witness) in cast.iter().enumerate() {
        turns.extend(witness.part.deeds.iter().map(|(at, deed)| (*at, Turn::Deed(who, deed))));
        let mut left = Vec::new();
        for noted in &witness.notes {
            let alone =
                || chain.last(noted.call, noted.at).is_some_and(|last| last.seats.len() == 1);
            let (gone, back) = match noted.note {
                Note::Moved(successor) => (true, Some(successor)),
                Note::Ended => (alone(), None),
                Note::Restored(_) => (false, Some(noted.call)),
                _ => continue,
            };
            if gone {
                left.push(noted.call);
                turns.push((noted.at, Turn::Gone(who, noted.call, true)));
            }
            let back = back.filter(|call| left.contains(call));
            turns.extend(back.map(|call| (noted.at, Turn::Gone(who, call, false))));
        }
    }
    turns.sort_by_key(|(at, _)| *at);
    turns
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
