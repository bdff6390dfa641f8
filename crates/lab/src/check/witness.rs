//! Reads the peers' records, one call at a time.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};

use muster_node::{BranchId, DeviceId, Digest, NoteId, Time};

use super::script::{Script, Treatment, from_ms, micros};
use super::spans::Spans;
use super::{Micros, NEVER};
use crate::record::entry::{DELAY_UNIT_US, Note, RecordEntry, Shown, entries};
use crate::record::memo::Memo;
use crate::record::{CallIndex, FRAME_US, LifeRecord, PeerIndex, capture_time, next_sequence};

/// A position in a [`Cast`].
pub type CastIndex = usize;

/// The peers that have to do with one call, and what they recorded of it.
pub struct Cast<'a> {
    pub call: CallIndex,
    pub late: Micros,
    /// Encoded views and certificates, with repeats.
    pub views: Vec<&'a [u8]>,
    pub certificates: Vec<(Digest, &'a [u8])>,
    witnesses: Vec<Witness<'a>>,
    by_device: BTreeMap<DeviceId, CastIndex>,
}

/// What one peer recorded of one call, in all its lives.
pub struct Witness<'a> {
    pub peer: PeerIndex,
    pub device: DeviceId,
    pub part: &'a Treatment<'a>,
    /// In order of time.
    pub notes: Vec<Noted>,
    /// The same, of alerts and texts.
    pub memos: Vec<Memoed>,
    /// What its screen said, in order of time.
    pub screens: Vec<Showing>,
    /// Each time that its [`Self::home`] changed.
    pub moves: Vec<(Micros, BranchId)>,
    /// The lives in which it had each call id.
    pub bound: Vec<(usize, BranchId)>,
    /// When each life's record ends.
    pub recorded_until: BTreeMap<usize, Micros>,
    /// What it decrypted from each speaker, in order of sequence.
    pub heard: Vec<Vec<Play>>,
    /// Frames that no peer of the call said.
    pub garbled: Vec<(Option<CastIndex>, u32)>,
    pub lanes: Vec<SealedLane<'a>>,
    /// When it owed frames.
    pub talk: Spans,
    /// When it was rightly held back, and so owed none.
    pub excused: Spans,
    /// When its conditions were outside the promise of time.
    pub rough: Spans,
    /// When it captured frame 0, on the director's clock.
    origin: Micros,
    offset: Micros,
}

#[derive(Clone, Copy)]
pub struct Noted {
    pub at: Micros,
    pub life: usize,
    pub branch_id: BranchId,
    pub note: Note,
}

pub struct Memoed {
    pub at: Micros,
    pub life: usize,
    /// How many of [`Witness::notes`] came before it.
    pub notes_before: usize,
    pub id: NoteId,
    pub memo: Memo,
}

/// One thing that a screen said at every look, from the first to the last.
pub struct Showing {
    pub during: Range<Micros>,
    pub life: usize,
    pub shown: Shown,
}

#[derive(Clone, Copy)]
pub struct Play {
    pub sequence: u32,
    delay: i32,
}

/// The frames that one life encrypted under one key.
pub struct SealedLane<'a> {
    pub life: usize,
    pub branch_id: BranchId,
    pub view: u32,
    pub key_id: u64,
    /// Each set of seats that it was for in turn, from their first frame to their last.
    pub audiences: Vec<(Vec<u16>, Range<Micros>)>,
    pub counters: Vec<u64>,
    /// Each frame's sequence number, and when it was encrypted.
    pub frames: Vec<(u32, Micros)>,
    /// From its first encryption to its last.
    pub used: Range<Micros>,
    /// How many of [`Witness::notes`] came before its last.
    pub notes_before: usize,
    /// Whole frames, with their sequence numbers.
    pub samples: Vec<(u32, &'a [u8])>,
    sequence: u32,
}

/// By another host's clock, a process can seem to be born this long before it was started.
pub const CLOCK_ERROR: Micros = 5_000;

/// A person looks at their screen more often than this, unless their process stands still.
pub const LOOKS_APART: Micros = 300_000;

/// One record, and which of its peer's lives it is.
pub struct Life<'a> {
    pub number: usize,
    pub record: &'a LifeRecord,
}

impl<'a> Life<'a> {
    /// Each peer's lives in order. A process that was killed before its first entry has none.
    pub fn by_peer(script: &Script, records: &'a [LifeRecord]) -> Vec<Vec<Self>> {
        let mut lives: Vec<Vec<Self>> = script.peers.iter().map(|_| Vec::new()).collect();
        for record in records {
            if let Some(RecordEntry::Born { peer, at }) = entries(&record.bytes).next()
                && let Some(part) = script.peers.get(peer)
            {
                let number = part.life_at(at as Micros + record.clock_offset_us + CLOCK_ERROR);
                lives[peer].push(Self { number, record });
            }
        }
        for lives in &mut lives {
            lives.sort_by_key(|life| life.number);
            // Of those born that close together, only the last is the one that runs from then on.
            for at in (1..lives.len()).rev() {
                lives[at - 1].number = lives[at - 1].number.min(lives[at].number.saturating_sub(1));
            }
        }
        lives
    }

    /// The entries, each with the record's clock as the director would read it.
    pub fn entries(&self) -> impl Iterator<Item = (Micros, RecordEntry<'a>)> + use<'a> {
        entries(&self.record.bytes).scan(self.record.clock_offset_us, |clock, entry| {
            if let RecordEntry::Born { at: step, .. } | RecordEntry::Clock(step) = entry {
                *clock += step as Micros;
            }
            Some((*clock, entry))
        })
    }
}

impl<'a> Cast<'a> {
    pub fn read(script: &'a Script, lives: &[Vec<Life<'a>>], call: CallIndex) -> Self {
        let peers = &script.casts[call];
        let witness = |&peer: &PeerIndex| {
            let offset = lives[peer].first().map_or(0, |life| life.record.clock_offset_us);
            Witness::new(script, peer, offset, peers.len())
        };
        let witnesses: Vec<_> = peers.iter().map(witness).collect();
        let mut cast = Self {
            call,
            late: from_ms(script.log.calls[call].late_ms),
            views: Vec::new(),
            certificates: Vec::new(),
            by_device: witnesses.iter().map(|witness| witness.device).zip(0..).collect(),
            witnesses,
        };
        for (who, &peer) in peers.iter().enumerate() {
            lives[peer].iter().for_each(|life| cast.read_life(who, life));
            let Witness { heard, notes, moves, .. } = &mut cast.witnesses[who];
            moves.extend(notes.iter().filter_map(|noted| Some((noted.at, noted.home()?))));
            moves.dedup_by_key(|(_, branch_id)| *branch_id);
            heard.iter_mut().for_each(|plays| plays.sort_by_key(|play| play.sequence));
        }
        cast
    }

    /// Takes the times in which each peer was rightly held back out of its talk.
    pub fn excuse(&mut self, excused: Vec<Spans>) {
        for (witness, excused) in self.witnesses.iter_mut().zip(excused) {
            (witness.talk, witness.excused) = (witness.talk.without(&excused), excused);
        }
    }

    pub fn who(&self, device: &DeviceId) -> Option<CastIndex> {
        self.by_device.get(device).copied()
    }

    /// How long a frame captured at `time` may take and still count as played.
    pub fn deadline(&self, speaker: CastIndex, listener: CastIndex, time: Micros) -> Micros {
        self.late + 2 * self.lag(speaker, listener, time)
    }

    /// The delay plus the jitter of their link.
    pub fn lag(&self, a: CastIndex, b: CastIndex, time: Micros) -> Micros {
        let (a, b) = (self[a].part.lag_at(time), self[b].part.lag_at(time));
        a.0.max(b.0) + a.1.max(b.1)
    }

    /// When `listener` first played a frame that `speaker` captured at or after `from`.
    pub fn first_heard(&self, speaker: CastIndex, listener: CastIndex, from: Micros) -> Micros {
        let mut first = NEVER;
        for play in self.plays_from(speaker, listener, self[speaker].next_sequence(from)) {
            let captured = self[speaker].captured(play.sequence);
            if captured >= first {
                break;
            }
            if play.delay() <= self.deadline(speaker, listener, captured) {
                first = first.min(captured + play.delay());
            }
        }
        first
    }

    pub fn plays_from(&self, speaker: CastIndex, listener: CastIndex, sequence: u32) -> &[Play] {
        let plays = &self[listener].heard[speaker];
        &plays[plays.partition_point(|play| play.sequence < sequence)..]
    }

    fn read_life(&mut self, who: CastIndex, life: &Life<'a>) {
        // What the record has opened so far; `None` where it belongs to another call.
        let mut slots: Vec<Option<BranchId>> = Vec::new();
        let mut streams: Vec<Option<(Option<CastIndex>, u32, i32)>> = Vec::new();
        let mut lanes: Vec<Option<usize>> = Vec::new();
        let offsets: Vec<_> = self.iter().map(|witness| witness.offset).collect();
        let me = &mut self.witnesses[who];
        let (mut talking_since, mut until) = (None, 0);
        for (at, entry) in life.entries() {
            until = at;
            let call_of = |slot: usize| slots.get(slot).copied().flatten();
            match entry {
                RecordEntry::Bind(id, call) => {
                    slots.push((call == self.call).then_some(id));
                    me.bound.extend((call == self.call).then_some((life.number, id)));
                }
                RecordEntry::Stream(call, device) => {
                    let speaker = self.by_device.get(&device).copied();
                    let skew = speaker.map_or(0, |speaker| me.offset - offsets[speaker]);
                    let skew = (skew / DELAY_UNIT_US as Micros) as i32;
                    streams.push((call == self.call).then_some((speaker, 0, skew)));
                }
                RecordEntry::Played { stream, delay } => {
                    let Some(Some((speaker, next, skew))) = streams.get_mut(stream) else {
                        continue;
                    };
                    let play = Play { sequence: *next, delay: delay.saturating_add(*skew) };
                    match speaker {
                        Some(speaker) => me.heard[*speaker].push(play),
                        None => me.garbled.push((None, *next)),
                    }
                    *next = next.wrapping_add(1);
                }
                RecordEntry::Skip { stream, by } => {
                    if let Some(Some((_, next, _))) = streams.get_mut(stream) {
                        *next = next.wrapping_add_signed(by);
                    }
                }
                RecordEntry::Garbled { stream } => {
                    if let Some(Some((speaker, next, _))) = streams.get(stream) {
                        me.garbled.push((*speaker, next.wrapping_sub(1)));
                    }
                }
                RecordEntry::Lane { slot, view, key_id } => {
                    lanes.push(call_of(slot).map(|_| me.lanes.len()));
                    me.lanes.extend(call_of(slot).map(|branch_id| SealedLane {
                        life: life.number,
                        branch_id,
                        view,
                        key_id,
                        audiences: Vec::new(),
                        counters: Vec::new(),
                        frames: Vec::new(),
                        used: Range { start: NEVER, end: 0 },
                        notes_before: 0,
                        samples: Vec::new(),
                        sequence: 0,
                    }));
                }
                RecordEntry::Sealed { lane, sequence, counter, delay } => {
                    if let Some(&Some(lane)) = lanes.get(lane) {
                        me.sealed(lane, sequence, counter, delay);
                    }
                }
                RecordEntry::Audience { lane, seats } => {
                    if let Some(&Some(lane)) = lanes.get(lane) {
                        me.lanes[lane].audiences.push((seats, Range { start: NEVER, end: 0 }));
                    }
                }
                RecordEntry::Sample { lane, sframe } => {
                    if let Some(&Some(lane)) = lanes.get(lane) {
                        let lane = &mut me.lanes[lane];
                        lane.samples.push((lane.sequence, sframe));
                    }
                }
                RecordEntry::Talk { call, from, talking } if call == self.call => {
                    let from = me.captured(from);
                    if talking {
                        talking_since.get_or_insert(from);
                    } else if let Some(since) = talking_since.take() {
                        me.talk.push(since..from);
                    }
                }
                RecordEntry::View(slot, view) => self.views.extend(call_of(slot).map(|_| view)),
                RecordEntry::Certificate(slot, hash, bytes) => {
                    self.certificates.extend(call_of(slot).map(|_| (hash, bytes)));
                }
                RecordEntry::Note(slot, note) => {
                    let noted = |branch_id| Noted { at, life: life.number, branch_id, note };
                    me.notes.extend(call_of(slot).map(noted));
                }
                RecordEntry::Look(call, news) if call == self.call => {
                    me.look(at, life.number, news)
                }
                RecordEntry::Memo(call, id, memo) if call == self.call => {
                    let notes_before = me.notes.len();
                    me.memos.push(Memoed { at, life: life.number, notes_before, id, memo });
                }
                _ => {}
            }
        }
        let reborn = me.part.restarts.get(life.number).map_or(NEVER, |(at, _)| *at);
        me.talk.push(talking_since.unwrap_or(NEVER)..reborn);
        me.recorded_until.insert(life.number, until);
    }
}

impl<'a> Deref for Cast<'a> {
    type Target = [Witness<'a>];

    fn deref(&self) -> &[Witness<'a>] {
        &self.witnesses
    }
}

impl<'a> Witness<'a> {
    fn new(script: &'a Script, peer: PeerIndex, offset: Micros, speakers: usize) -> Self {
        let (device, part) = (script.log.devices[peer], &script.peers[peer]);
        Self {
            peer,
            device,
            part,
            notes: Vec::new(),
            memos: Vec::new(),
            screens: Vec::new(),
            moves: Vec::new(),
            bound: Vec::new(),
            recorded_until: BTreeMap::new(),
            heard: vec![Vec::new(); speakers],
            garbled: Vec::new(),
            lanes: Vec::new(),
            talk: Spans::default(),
            excused: Spans::default(),
            rough: part.rough(),
            origin: micros(capture_time(&device, 0)) + offset,
            offset,
        }
    }

    pub fn captured(&self, sequence: u32) -> Micros {
        self.origin + Micros::from(sequence) * FRAME_US as Micros
    }

    /// The first frame that it captures at or after `time`.
    pub fn next_sequence(&self, time: Micros) -> u32 {
        next_sequence(&self.device, Time::from_micros((time - self.offset).max(0) as u64))
    }

    pub fn notes_from(&self, time: Micros) -> &[Noted] {
        &self.notes[self.notes.partition_point(|noted| noted.at < time)..]
    }

    /// Its notes up to and including `time`.
    pub fn notes_until(&self, time: Micros) -> &[Noted] {
        &self.notes[..self.notes.partition_point(|noted| noted.at <= time)]
    }

    /// The id of the call in which it had last been live by `time`, or to which it had moved.
    pub fn home(&self, time: Micros) -> Option<BranchId> {
        self.moves[..self.moves.partition_point(|(at, _)| *at <= time)].last().map(|it| it.1)
    }

    /// The first moment from `time` at which it says that it has a seat and a key in `branch_id`.
    pub fn live_from(&self, branch_id: BranchId, time: Micros) -> Option<Micros> {
        let live = |noted: &Noted| match noted.note {
            Note::Live(live) if noted.branch_id == branch_id => Some(live),
            _ => None,
        };
        let (life, past) = (self.part.life_at(time), self.notes_until(time).iter().rev());
        if past.take_while(|noted| noted.life == life).find_map(live) == Some(true) {
            return Some(time);
        }
        self.notes_from(time + 1)
            .iter()
            .find(|noted| live(noted) == Some(true))
            .map(|noted| noted.at)
    }

    fn look(&mut self, at: Micros, life: usize, news: Option<Shown>) {
        let shown = match (news, self.screens.last_mut()) {
            (Some(shown), _) => shown,
            (None, Some(last)) if at - last.during.end <= LOOKS_APART => {
                return last.during.end = at;
            }
            (None, Some(last)) => last.shown.clone(),
            (None, None) => return,
        };
        self.screens.push(Showing { during: at..at, life, shown });
    }

    fn sealed(&mut self, lane: usize, sequence: i32, counter: i64, delay: i32) {
        let sequence = self.lanes[lane].sequence.wrapping_add_signed(sequence);
        let at = self.captured(sequence) + Play { sequence, delay }.delay();
        let lane = &mut self.lanes[lane];
        lane.counters.push(lane.counters.last().unwrap_or(&0).wrapping_add_signed(counter));
        lane.frames.push((sequence, at));
        lane.notes_before = self.notes.len();
        (lane.sequence, lane.used) = (sequence, lane.used.start.min(at)..lane.used.end.max(at));
        if let Some((_, used)) = lane.audiences.last_mut() {
            *used = used.start.min(at)..used.end.max(at);
        }
    }
}

impl Noted {
    /// The call that this shows its peer to be in from now on.
    pub fn home(&self) -> Option<BranchId> {
        match self.note {
            Note::Moved(successor) => Some(successor),
            Note::Live(true) => Some(self.branch_id),
            _ => None,
        }
    }
}

impl Play {
    pub fn delay(&self) -> Micros {
        Micros::from(self.delay) * DELAY_UNIT_US as Micros
    }
}
