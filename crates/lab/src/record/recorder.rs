//! Turns what one life of one peer does into entries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use muster_node::{
    Action, Board, BranchId, CallId, Certificate, DeviceId, Digest, Event, Frame, Motion, NoteId,
    Phase, Sealed, Time, Trace, Transmit, View, Write,
};

use super::entry::{
    Act, CallSlot, DELAY_UNIT_US, Header, Note, RecordEntry, Shown, ViewId, fingerprint,
};
use super::memo::{Memo, notes_in};
use super::{CallIndex, PeerIndex, Sink, capture_time, frames};

/// Traffic is summed over this long, which is the most of it that a kill can hide.
const TRAFFIC_US: u64 = 100_000;
/// The first frame under each key is kept whole, and then one in this many.
const SAMPLE_EVERY: u32 = 128;
/// A view and its certificate are kept whole by those who made them, and by the members in this
/// many senior seats. The others keep their hashes.
const WITNESSES: u16 = 3;
/// How many lanes, and how many views already written, are remembered for each call.
const RECENT: usize = 8;

/// Records one life of one peer. It holds nothing back, except the last 100 ms of traffic counts.
///
/// Call [`Self::bind`] when the peer starts, joins or restores a call, and then pass every action
/// to [`Self::action`] before carrying it out.
pub struct Recorder<S> {
    out: RecordWriter<S>,
    device: DeviceId,
    /// The clock's number of the frame that this peer numbers 0.
    born: u32,
    calls: Vec<RecordedCall>,
    streams: usize,
    lanes: usize,
    traffic: Traffic,
    /// The write of the notes that is under way.
    page: Vec<u8>,
    /// What the screen said of each call at the last look.
    shown: BTreeMap<CallIndex, Shown>,
}

struct RecordWriter<S> {
    sink: S,
    clock: u64,
}

struct RecordedCall {
    id: BranchId,
    index: CallIndex,
    size: frames::FrameSize,
    streams: Vec<RecordedStream>,
    lanes: VecDeque<RecordedLane>,
    written: VecDeque<Digest>,
}

struct RecordedStream {
    speaker: DeviceId,
    id: usize,
    next: u32,
}

struct RecordedLane {
    key: (u32, u64),
    audience: Vec<u16>,
    id: usize,
    sequence: u32,
    counter: u64,
    frames: u32,
}

#[derive(Default)]
struct Traffic {
    last: Time,
    /// Packets and bytes, by first byte and whether they were multicast.
    kinds: BTreeMap<(u8, bool), (u64, u64)>,
}

impl<S: Sink> Recorder<S> {
    /// Starts the record of a life that begins now.
    pub fn new(sink: S, now: Time, peer: PeerIndex, device: DeviceId) -> Self {
        let mut out = RecordWriter { sink, clock: now.as_micros() };
        out.put(&RecordEntry::Born { peer, at: now.as_micros() });
        Self {
            out,
            device,
            born: 0,
            calls: Vec::new(),
            streams: 0,
            lanes: 0,
            traffic: Traffic::default(),
            page: Vec::new(),
            shown: BTreeMap::new(),
        }
    }

    /// From now on this peer counts its frames from 0, as a real one does when it starts.
    pub fn count_from(&mut self, now: Time) {
        self.born = frames::next_sequence(&self.device, now);
    }

    /// A frame of ours, which has the clock's number, as the peer counts it.
    pub fn counted(&self, frame: Frame) -> Frame {
        frames::counted(frame, self.born)
    }

    /// Says which of the scenario's calls `id` is. Successors are bound without being told.
    pub fn bind(&mut self, id: BranchId, index: CallIndex, size: frames::FrameSize) {
        if self.slot(id).is_none() {
            self.out.put(&RecordEntry::Bind(id, index));
            let (streams, lanes, written) = Default::default();
            self.calls.push(RecordedCall { id, index, size, streams, lanes, written });
        }
    }

    /// From frame `from` on this peer owes `call` every frame, or none, whether or not it finds the
    /// time to send them.
    pub fn talk(&mut self, call: CallIndex, from: u32, talking: bool) {
        self.out.put(&RecordEntry::Talk { call, from, talking });
    }

    /// From frame `from` on, this peer's frames in `call` have so many `bytes`.
    pub fn bitrate_level(&mut self, call: CallIndex, from: u32, bytes: usize) {
        self.out.put(&RecordEntry::BitrateLevel { call, from, bytes });
    }

    /// The person has looked at what their screen says of `call`. Gives that, if it has changed.
    pub(crate) fn shown(&mut self, now: Time, call: CallIndex, shown: Shown) -> Option<&Shown> {
        let is_news = self.shown.get(&call) != Some(&shown);
        self.out.put_at(now, &RecordEntry::Look(call, is_news.then(|| shown.clone())));
        is_news.then(|| &*self.shown.entry(call).insert_entry(shown).into_mut())
    }

    /// The person has chosen, by an act of their own, to be heard in `branch_id`.
    pub fn pressed(&mut self, now: Time, branch_id: BranchId) {
        if let Some(slot) = self.slot(branch_id) {
            self.note(now, slot, Note::Pressed);
        }
    }

    /// The person has acted to get into a call, and is in `branch_id` meanwhile.
    pub(crate) fn acted(&mut self, now: Time, branch_id: BranchId, act: Act) {
        if let Some(slot) = self.slot(branch_id) {
            self.note(now, slot, Note::Acted(act));
        }
    }

    /// The write of the last [`Action::Save`] is really synced, or has failed. Call this before
    /// telling the peer.
    pub fn write_done(&mut self, now: Time, branch_id: BranchId, synced: bool) {
        if let Some(slot) = self.slot(branch_id) {
            self.note(now, slot, Note::WriteDone { synced });
        }
    }

    /// The same for the last [`Action::SaveNotes`].
    pub(crate) fn notes_done(&mut self, now: Time, synced: bool) {
        let page = std::mem::take(&mut self.page);
        for call_id in self.call_ids().into_iter().filter(|_| synced) {
            notes_in(&page, call_id).for_each(|id| self.memo(now, call_id, id, Memo::Synced));
        }
    }

    /// Records the notes that this life has found on its disk.
    pub(crate) fn restored(&mut self, now: Time, board: &Board) {
        for held in self.call_ids().into_iter().flat_map(|call_id| board.notes(call_id)) {
            let answers = held.answers().iter().map(|(device, _)| *device).collect();
            let (stands, acknowledged) = (held.stands(), held.is_answered());
            let memo = Memo::Restored { stands, got: held.count().0, acknowledged, answers };
            self.memo(now, held.note.call_id, held.note.id(), memo);
            if matches!(held.note.body, muster_node::Body::Text(_)) {
                let memo = Memo::Offered(held.absent().map(|it| *it.0).collect());
                self.memo(now, held.note.call_id, held.note.id(), memo);
            }
        }
    }

    /// Records something about a note of the call of this origin.
    pub(crate) fn memo(&mut self, now: Time, call_id: CallId, id: NoteId, memo: Memo) {
        if let Some(call) = self.calls.iter().find(|call| call.id.call_id() == call_id) {
            self.out.put_at(now, &RecordEntry::Memo(call.index, id, memo));
        }
    }

    /// Records something about an order.
    pub(crate) fn order(
        &mut self,
        now: Time,
        id: muster_node::OrderId,
        memo: super::orders::OrderMemo,
    ) {
        self.out.put_at(now, &RecordEntry::Order(id, memo));
    }

    /// Records an action. Those of a call that is not bound are left out.
    pub fn action(&mut self, now: Time, action: &Action) {
        let branch_id = match action {
            Action::Send(transmit) => return self.sent(now, transmit),
            Action::Keep(kept) => return self.kept(now, kept),
            Action::Groups(_) | Action::Archive(..) | Action::TryDisk | Action::Ring(_) => return,
            Action::SaveOrders(_) | Action::Order(_) | Action::Plan(_) => return,
            Action::SaveNotes(Write::Append(page) | Write::Replace(page)) => {
                return self.page.clone_from(page);
            }
            Action::Note(call_id, news) => {
                let Some((id, memo)) = Memo::of(news) else { return };
                return self.memo(now, *call_id, id, memo);
            }
            Action::Save(branch_id, _)
            | Action::Forget(branch_id)
            | Action::Play(branch_id, ..)
            | Action::Event(branch_id, _)
            | Action::Trace(branch_id, _)
            | Action::Sealed(branch_id, _) => *branch_id,
        };
        let Some(slot) = self.slot(branch_id).or_else(|| self.bind_by_ancestors(action)) else {
            return;
        };
        match action {
            Action::Send(_)
            | Action::Groups(_)
            | Action::Archive(..)
            | Action::Keep(_)
            | Action::TryDisk
            | Action::SaveNotes(_)
            | Action::SaveOrders(_)
            | Action::Order(_)
            | Action::Note(..)
            | Action::Plan(_)
            | Action::Ring(_) => {}
            Action::Save(..) => self.note(now, slot, Note::WriteIssued),
            Action::Forget(..) => self.note(now, slot, Note::Forgot),
            Action::Play(_, speaker, frame) => self.played(now, slot, speaker, frame),
            Action::Event(_, event) => self.event(now, slot, event),
            Action::Trace(_, trace) => self.trace(now, slot, trace),
            Action::Sealed(_, sealed) => self.sealed(now, slot, sealed),
        }
    }

    /// Writes the traffic counts that are held back. For the end of a life, if there is time.
    pub fn flush(&mut self) {
        let Traffic { last, kinds } = &mut self.traffic;
        while let Some(((first_byte, multicast), (packets, bytes))) = kinds.pop_first() {
            self.out.put_at(*last, &RecordEntry::Traffic { first_byte, multicast, packets, bytes });
        }
    }

    /// What has been written so far.
    pub fn sink(&self) -> &S {
        &self.out.sink
    }

    /// Ends the record.
    pub fn finish(mut self) -> S {
        self.flush();
        self.out.sink
    }

    fn call_ids(&self) -> BTreeSet<CallId> {
        self.calls.iter().map(|call| call.id.call_id()).collect()
    }

    fn slot(&self, id: BranchId) -> Option<CallSlot> {
        self.calls.iter().rposition(|call| call.id == id)
    }

    fn bind_successor(&mut self, parent: CallSlot, successor: BranchId) {
        self.bind(successor, self.calls[parent].index, self.calls[parent].size);
    }

    /// A successor's first view may be traced before the peer says that it has moved.
    fn bind_by_ancestors(&mut self, action: &Action) -> Option<CallSlot> {
        let Action::Trace(branch_id, Trace::Installed(view, _) | Trace::Secret(view, _)) = action
        else {
            return None;
        };
        let parent = view.charter.ancestors.iter().find_map(|(id, _)| self.slot(*id))?;
        self.bind_successor(parent, *branch_id);
        self.slot(*branch_id)
    }

    fn note(&mut self, now: Time, slot: CallSlot, note: Note) {
        self.out.put_at(now, &RecordEntry::Note(slot, note));
    }

    fn sent(&mut self, now: Time, Transmit { to, bytes }: &Transmit) {
        if now.as_micros() / TRAFFIC_US != self.traffic.last.as_micros() / TRAFFIC_US {
            self.flush();
        }
        self.traffic.last = now;
        let kind = (bytes.first().copied().unwrap_or_default(), to.ip().is_multicast());
        let (packets, total) = self.traffic.kinds.entry(kind).or_default();
        *packets += 1;
        *total += bytes.len() as u64 + if to.is_ipv4() { 28 } else { 48 };
    }

    fn played(&mut self, now: Time, slot: CallSlot, speaker: &DeviceId, frame: &Frame) {
        let call = &mut self.calls[slot];
        let known = call.streams.binary_search_by(|stream| stream.speaker.cmp(speaker));
        let at = known.unwrap_or_else(|at| {
            self.out.put(&RecordEntry::Stream(call.index, *speaker));
            call.streams
                .insert(at, RecordedStream { speaker: *speaker, id: self.streams, next: 0 });
            self.streams += 1;
            at
        });
        let RecordedStream { id: stream, next, .. } = call.streams[at];
        let sequence = frames::clock_sequence(frame);
        if sequence != next {
            self.out.put(&RecordEntry::Skip { stream, by: sequence.wrapping_sub(next) as i32 });
        }
        call.streams[at].next = sequence.wrapping_add(1);
        self.out.put(&RecordEntry::Played { stream, delay: delay(now, speaker, sequence) });
        let bytes = call.size.expected(frame.payload.len());
        if !frames::is_intact(speaker, call.index, bytes, (sequence, &frame.payload)) {
            self.out.put(&RecordEntry::Garbled { stream });
        }
    }

    fn sealed(&mut self, now: Time, slot: CallSlot, sealed: &Sealed) {
        let Some(Header { key_id, counter, .. }) = Header::parse(&sealed.sframe) else {
            return self.note(now, slot, Note::Unreadable);
        };
        let view = sealed.view.0;
        let key = (view, key_id);
        let origin = frames::origin(self.born, self.calls[slot].size.bytes);
        let sequence = sealed.sequence.wrapping_add(origin);
        let lanes = &mut self.calls[slot].lanes;
        let at = lanes.iter().position(|lane| lane.key == key).unwrap_or_else(|| {
            self.out.put(&RecordEntry::Lane { slot, view, key_id });
            lanes.truncate(RECENT - 1);
            let (audience, sequence, counter, frames) = Default::default();
            lanes.push_front(RecordedLane {
                key,
                id: self.lanes,
                audience,
                sequence,
                counter,
                frames,
            });
            self.lanes += 1;
            0
        });
        let lane = &mut lanes[at];
        if lane.audience != sealed.to {
            lane.audience.clone_from(&sealed.to);
            self.out.put(&RecordEntry::Audience { lane: lane.id, seats: sealed.to.clone() });
        }
        self.out.put(&RecordEntry::Sealed {
            lane: lane.id,
            sequence: sequence.wrapping_sub(lane.sequence) as i32,
            counter: counter.wrapping_sub(lane.counter) as i64,
            delay: delay(now, &self.device, sequence),
        });
        if lane.frames.is_multiple_of(SAMPLE_EVERY) {
            self.out.put(&RecordEntry::Sample { lane: lane.id, sframe: &sealed.sframe });
        }
        (lane.sequence, lane.counter, lane.frames) = (sequence, counter, lane.frames + 1);
    }

    /// A notice holds in all of the scenario's calls.
    fn kept(&mut self, now: Time, kept: &[muster_node::Kept]) {
        let slots = self.calls.iter().enumerate().map(|(slot, call)| (call.index, slot));
        for slot in std::collections::BTreeMap::from_iter(slots).into_values() {
            for kept in kept {
                if let muster_node::Kept::Notice(notice) = kept {
                    self.note(now, slot, Note::Warned(notice.device));
                }
            }
        }
    }

    fn event(&mut self, now: Time, slot: CallSlot, event: &Event) {
        match event {
            Event::View(view) => self.note(now, slot, Note::Saved(id(view))),
            Event::Refused(refusal) => self.note(now, slot, Note::Refused(*refusal)),
            Event::Poll(poll) if poll.motion == Motion::Expel => {
                if poll.mine == Some(true) {
                    self.note(now, slot, Note::Agreed(poll.subject));
                }
                let stands = poll.outcome.unwrap_or(poll.yes >= poll.needed);
                if stands || (poll.outcome.is_some() && poll.no > 0) {
                    self.note(now, slot, Note::Condemned(poll.subject, stands));
                }
            }
            Event::Phase(phase) => {
                self.note(now, slot, Note::Live(matches!(phase, Phase::Live | Phase::CutOff)));
                if *phase == Phase::Leaving {
                    self.note(now, slot, Note::Leaving);
                }
            }
            Event::Held(held) => self.note(now, slot, Note::Held(*held)),
            Event::Ended(_) => self.note(now, slot, Note::Ended),
            Event::Forked { .. } => self.note(now, slot, Note::Forked),
            Event::Twin => self.note(now, slot, Note::Twin),
            Event::RegroupOffered { successor } => {
                self.bind_successor(slot, *successor);
                self.note(now, slot, Note::Offered(*successor));
            }
            Event::Moved { successor } => {
                self.bind_successor(slot, *successor);
                self.note(now, slot, Note::Moved(*successor));
            }
            _ => {}
        }
    }

    fn trace(&mut self, now: Time, slot: CallSlot, trace: &Trace) {
        let note = match trace {
            Trace::Proposed(view) => Note::Proposed(self.write_view(slot, view)),
            Trace::VoteSaved(view, ballot) => Note::Voted(id(view), *ballot),
            Trace::Chosen(view) => Note::Chosen(self.write_view(slot, view)),
            Trace::Installed(view, None) => Note::Installed(self.write_view(slot, view), None),
            Trace::Installed(view, Some(certificate)) => {
                Note::Installed(id(view), Some(self.certified(slot, view, certificate)))
            }
            Trace::Restored(view) => Note::Restored(self.write_view(slot, view)),
            Trace::Incarnation(incarnation) => Note::Incarnation(*incarnation),
            Trace::Scouts(branch_id) => Note::Scouts(*branch_id),
            Trace::Agrees(subject) => Note::Seconded(*subject),
            Trace::LetsIn(guest) => Note::LetIn(*guest),
            Trace::Secret(view, secret) => Note::Secret(id(view), *secret.0),
            Trace::SpeakerSecret(number, hash, secret) => {
                Note::SpeakerSecret(ViewId { number: number.0, hash: *hash }, *secret.0)
            }
            Trace::Rare(path) => return self.out.put(&RecordEntry::Rare(path)),
        };
        self.note(now, slot, note);
    }

    fn certified(&mut self, slot: CallSlot, view: &View, certificate: &Certificate) -> u64 {
        let encoded = postcard::to_stdvec(certificate).expect("a certificate has a known length");
        let witness = view.index(&self.device).is_some_and(|seat| seat < WITNESSES);
        if witness || self.calls[slot].written.contains(&view.hash()) {
            self.write_view(slot, view);
            self.out.put(&RecordEntry::Certificate(slot, view.hash(), &encoded));
        }
        fingerprint(&encoded)
    }

    fn write_view(&mut self, slot: CallSlot, view: &View) -> ViewId {
        let written = &mut self.calls[slot].written;
        if !written.contains(&view.hash()) {
            written.truncate(RECENT - 1);
            written.push_front(view.hash());
            let encoded = postcard::to_stdvec(view).expect("a view has a known length");
            self.out.put(&RecordEntry::View(slot, &encoded));
        }
        id(view)
    }
}

impl<S: Sink> RecordWriter<S> {
    fn put(&mut self, entry: &RecordEntry) {
        // Nearly all are a frame's few bytes.
        match postcard::to_slice(entry, &mut [0; 32]) {
            Ok(short) => self.sink.append(short),
            Err(_) => self.sink.append(&postcard::to_stdvec(entry).expect("it has a known length")),
        }
    }

    fn put_at(&mut self, now: Time, entry: &RecordEntry) {
        if now.as_micros() > self.clock {
            self.put(&RecordEntry::Clock(now.as_micros() - self.clock));
            self.clock = now.as_micros();
        }
        self.put(entry);
    }
}

fn id(view: &View) -> ViewId {
    ViewId { number: view.number.0, hash: view.hash() }
}

/// Negative if the speaker's host has a clock that is ahead of ours.
fn delay(now: Time, speaker: &DeviceId, sequence: u32) -> i32 {
    let micros = now.as_micros() as i64 - capture_time(speaker, sequence).as_micros() as i64;
    let units = (micros + DELAY_UNIT_US as i64 - 1).div_euclid(DELAY_UNIT_US as i64);
    units.clamp(i32::MIN.into(), i32::MAX.into()) as i32
}
