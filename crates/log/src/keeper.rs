//! Keeping the log of a running peer. A thread of its own writes it, so audio never waits.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use muster_host::lock;
use muster_node::{
    BranchId, Deed, DeviceId, Event, Incarnation, Name, Note, NoteNews, Order, OrderNews, Out,
    Peer, Phase, Time, View,
};
use muster_session::ports::{LogPort, Recording};
use muster_session::report::{AlertChange, OrderCountReport};

use super::facts::{self, Facts};
use super::orders::{self, ORDERS};
use super::overdue::OverdueLog;
use super::papers::OutState;
use super::progress::Progress;
use super::provenance::PROMPT;
use super::writer::{LogNews, LogNote, LogWriter, Paper, ToWriter};
use super::{Frames, LogEntry, Moment, Speaker, call_name, deeds};

/// A silence this long ends a stretch of talk.
const PAUSE: Duration = Duration::from_secs(1);
/// Longer talk is written in parts.
const LONGEST_TALK: Duration = Duration::from_secs(60);
/// So long without a review means that the peer slept. It is then given as long to catch up.
const SLEEP: Duration = Duration::from_secs(3);
/// The frames that waited for it have been handled this long after it woke.
const BACKLOG: Duration = Duration::from_millis(300);
/// After so many notes, the writer is told again which the peer holds, and forgets the others.
const RECOUNT: usize = 500;
/// What may wait for a stalled disk. More is lost.
const QUEUE: usize = 4_096;

/// The log, as the peer's thread sees it.
pub struct LogKeeper {
    talking: BTreeMap<(BranchId, DeviceId), Stretch>,
    /// Those who have been [introduced](Self::introduce) since the last review.
    introduced: BTreeMap<(BranchId, DeviceId), Speaker>,
    /// Whether the writer was last told that there is any talk.
    told_of_talk: bool,
    cut_off: BTreeSet<BranchId>,
    /// The calls of which the writer has been given a view, and no end.
    known: BTreeSet<BranchId>,
    /// The calls whose views it learns of as they are made.
    live: BTreeSet<BranchId>,
    /// Since when there has been any.
    live_since: Option<Time>,
    /// The last review, and the last that ended a sleep.
    reviewed_at: Time,
    woke_at: Option<Time>,
    /// The papers that the writer has been given, and need not be given again.
    vetted: BTreeSet<(BranchId, DeviceId, Paper)>,
    /// Calls whose end found the queue full. The writer would repeat them in every file.
    unended: Vec<BranchId>,
    /// Whether anything has found it full since the last review.
    overflowed: bool,
    /// Whether a row has, and the writer has yet to be told.
    has_lost: bool,
    /// How many more notes may come before [`Self::recover_notes`] is due.
    recount_in: usize,
    trouble: Arc<Mutex<Option<String>>>,
    was_writable: bool,
    progress: Progress,
    unlogged: Receiver<BTreeSet<String>>,
    writer: Option<(SyncSender<ToWriter>, JoinHandle<()>)>,
    overdue: OverdueLog,
}

/// Talk with no pause.
struct Stretch {
    /// When it began, as the log has it.
    time: Moment,
    began: Time,
    last: Time,
    frames: Frames,
    late: bool,
    speaker: Option<Speaker>,
    take: Option<Box<dyn Recording>>,
}

impl LogPort for LogKeeper {
    fn resume(&mut self, peer: &Peer, saved: Vec<Arc<View>>) {
        let with_steps = |view: Arc<View>| (peer.recent_passages(view.branch_id()), view);
        self.send(ToWriter::Saved(saved.into_iter().map(with_steps).collect()));
    }

    fn handle_event(&mut self, peer: &Peer, branch_id: BranchId, event: &Event) {
        match event {
            Event::Phase(Phase::Live) => _ = self.live.insert(branch_id),
            Event::Phase(Phase::Leaving) => {}
            Event::Phase(_) => _ = self.live.remove(&branch_id),
            _ => {}
        }
        self.live_since =
            self.live.first().map(|_| self.live_since.unwrap_or_else(muster_node::now));
        let news = match event {
            Event::Committed(passage) => {
                let view = &passage.view;
                self.vet(peer, branch_id, view);
                // Whoever comes back has their papers written again.
                self.vetted.retain(|(of, device, kind)| {
                    *of != branch_id
                        || view.seat(device).is_some()
                        || *kind == Paper::Notice && view.barred.contains(device)
                        || matches!(kind, Paper::Out(_)) && view.absentee(device).is_some()
                });
                let time = Moment::ago(passage.age);
                let late = !peer.is_seated_by(view)
                    && (passage.is_fetched
                        || !self.live.contains(&branch_id)
                        || self.has_slept(muster_node::now(), SLEEP));
                let told =
                    self.note(time, branch_id, LogNews::View { passage: passage.clone(), late });
                self.known.extend(told.then_some(branch_id));
                return;
            }
            Event::FilledIn(passages) => {
                // A trail leads through calls that the device was never in.
                let of = passages.first().map_or(branch_id, |it| it.view.branch_id());
                self.note(Moment::now(), of, LogNews::Earlier(passages.clone()));
                return;
            }
            Event::Phase(Phase::CutOff) if self.cut_off.insert(branch_id) => {
                LogNews::Entry(LogEntry::CutOff)
            }
            Event::Phase(Phase::Live) if self.cut_off.remove(&branch_id) => {
                LogNews::Entry(LogEntry::InTouch)
            }
            Event::Moved { successor } => {
                LogNews::Entry(LogEntry::Moved { successor: successor.to_string() })
            }
            Event::Poll(poll) if poll.outcome == Some(false) => {
                LogNews::Entry(LogEntry::VoteFailed {
                    device: poll.subject.to_string(),
                    name: poll.name.clone(),
                    motion: poll.motion.into(),
                })
            }
            Event::LetIn { guest, name, by } => LogNews::Entry(LogEntry::LetIn {
                device: guest.to_string(),
                name: name.clone(),
                by: by.to_string(),
            }),
            Event::TurnedAway(name) => LogNews::Entry(LogEntry::TurnedAway { name: name.clone() }),
            Event::Ended(_) => return self.end(branch_id),
            _ => return,
        };
        self.note(Moment::now(), branch_id, news);
    }

    fn vet(&mut self, peer: &Peer, branch_id: BranchId, view: &View) {
        for device in peer.guests(view.branch_id()) {
            self.show(
                branch_id,
                device,
                Paper::Guest,
                LogEntry::Guest { device: device.to_string() },
            );
        }
        for credential in peer.verified(view.branch_id()) {
            self.show(branch_id, credential.device, Paper::Card, LogEntry::Card { credential });
        }
        let people = view.seats.iter().map(|seat| &seat.device).chain(view.barred.iter());
        // Whom the plan puts out is dropped, and not barred.
        let absent = view.absent.iter().map(|gone| &gone.device);
        for &device in people.chain(absent.filter(|it| peer.notices().get(it).is_none())) {
            let state = match (peer.out(&device), peer.notices().get(&device).cloned()) {
                (Some(Out::Noticed), Some(notice)) => {
                    self.show(branch_id, device, Paper::Notice, LogEntry::Revoked { notice });
                    continue;
                }
                (Some(Out::Revoked(_)), _) => OutState::Revoked,
                (Some(Out::Lapsed), _) => OutState::Lapsed,
                // An earlier run may have logged it as out.
                (None, _) if peer.plan().was_revoked(&device) => OutState::Back,
                // A guest has only a member's word for a notice.
                (Some(Out::Noticed), None) | (None, _) => continue,
            };
            let callsign = peer.plan().callsign_of(&device).cloned();
            let entry = LogEntry::Out { device: device.to_string(), callsign, state };
            self.show(branch_id, device, Paper::Out(state), entry)
        }
    }

    fn end(&mut self, branch_id: BranchId) {
        self.cut_off.remove(&branch_id);
        self.known.remove(&branch_id);
        self.live.remove(&branch_id);
        self.vetted.retain(|(of, ..)| *of != branch_id);
        self.end_talk(|(of, _), _| of == branch_id);
        if !self.note(Moment::now(), branch_id, LogNews::Entry(LogEntry::Ended)) {
            self.unended.push(branch_id);
        }
    }

    fn knows(&self, branch_id: BranchId) -> bool {
        self.known.contains(&branch_id)
    }

    fn introduce(&mut self, view: &View, device: DeviceId) {
        if let Entry::Vacant(place) = self.introduced.entry((view.branch_id(), device))
            && let Some(speaker) = Speaker::of(view, &device)
        {
            place.insert(speaker);
        }
    }

    fn handle_frame(
        &mut self,
        now: Time,
        talker: (BranchId, DeviceId),
        sequence: u32,
        incarnation: &dyn Fn() -> Option<Incarnation>,
    ) -> (jiff::Timestamp, &mut Option<Box<dyn Recording>>) {
        let frame = Frames { voice: None, first: sequence, last: sequence };
        let voice = || incarnation().map(voice);
        let has_restarted = |it: &Frames| sequence <= it.last && voice() != it.voice;
        // After a sleep, frames come before the review that would have ended it, and all at once.
        let ends = |it: &Stretch| {
            it.is_over(now) || it.frames.distance(&frame) > PAUSE || has_restarted(&it.frames)
        };
        if self.talking.get(&talker).is_some_and(ends) {
            self.end_talk(|of, _| of == talker);
        }
        let late = self.has_slept(now, BACKLOG);
        let fresh = || Stretch {
            time: Moment::now(),
            began: now,
            last: now,
            frames: Frames { voice: voice(), ..frame },
            late,
            speaker: self.introduced.get(&talker).cloned(),
            take: None,
        };
        let stretch = self.talking.entry(talker).or_insert_with(fresh);
        (stretch.last, stretch.frames) = (now, stretch.frames.with(&frame));
        // A returner is on the air before the view that seats it is chosen.
        stretch.frames.voice = stretch.frames.voice.or_else(voice);
        (stretch.time.time, &mut stretch.take)
    }

    fn handle_deeds(&mut self, peer: &Peer, new: &[Deed]) {
        // Whoever has only just come into reach is given all that they have missed.
        let has_waited = self.live_since.is_none_or(|it| muster_node::now() - it < PROMPT);
        let valid = new.iter().filter(|it| !peer.plan().is_void(it));
        let rows = valid.map(|it| deeds::fact(it, has_waited && it.by.deputy != peer.device()));
        let rows = Vec::from_iter(rows);
        if !rows.is_empty() {
            self.has_lost |= !self.send(ToWriter::Rows(Moment::now(), rows));
        }
    }

    fn handle_recording(&mut self) {
        self.tell_of_talk();
        self.send(ToWriter::Hurry);
    }

    fn handle_urgent(
        &mut self,
        branch_id: BranchId,
        speaker: DeviceId,
        first: Option<(Incarnation, u32)>,
    ) {
        let urgent = LogEntry::Urgent {
            late: false,
            alert: None,
            frames: first.map(|(by, first)| Frames { voice: Some(voice(by)), first, last: first }),
            device: speaker.to_string(),
            speaker: self.introduced.get(&(branch_id, speaker)).cloned(),
        };
        self.note(Moment::now(), branch_id, LogNews::Entry(urgent));
    }

    fn handle_press(&mut self, peer: &Peer, branch_id: BranchId, alert: &Note, late: bool) {
        let press = facts::press(alert, late, &name_of(peer, branch_id));
        self.note(Moment::now(), branch_id, LogNews::Entry(press));
    }

    fn handle_note(&mut self, peer: &Peer, branch_id: BranchId, news: &NoteNews) {
        let (note, state, by) = match news {
            NoteNews::Came(it) | NoteNews::Recalled(it) => (it, AlertChange::Raised, None),
            NoteNews::Answered(it, by, _) => (it, AlertChange::Acknowledged, Some(by.to_string())),
            NoteNews::Over(it) => (it, AlertChange::Cancelled, None),
            _ => return,
        };
        let (board, name, id) = (peer.board(), name_of(peer, branch_id), note.id());
        // A cancel ends the raisings that this one had replaced too, and no news tells of those.
        let replaced = note.ends.iter().copied().filter(|earlier| {
            state == AlertChange::Cancelled
                && board.ending(*earlier).is_some_and(|it| it.last == id)
        });
        let notes = replaced.chain([id]).filter_map(|id| board.get(id));
        let facts =
            notes.flat_map(|held| Facts::of(board, held, Some(peer.device())).entries(&name));
        let is_told = |fact: &LogEntry| match fact {
            LogEntry::Alert { state: its, note, .. } => (*its, &note.by_device) == (state, &by),
            _ => state == AlertChange::Raised,
        };
        let age = board.get(id).and_then(|it| it.age(muster_node::now()));
        // A restart on its way has lost its age, and its author's clock may be wrong.
        let seems_old =
            jiff::Timestamp::now().as_second().saturating_sub(note.stamp) > PROMPT.as_secs() as i64;
        let waited = match age {
            _ if state != AlertChange::Raised => None,
            Some(age) => (age >= PROMPT).then_some(age),
            None => seems_old.then_some(Duration::ZERO),
        };
        for mut fact in Vec::from_iter(facts.filter(is_told)) {
            if let LogEntry::Text { note, .. } | LogEntry::Alert { note, .. } = &mut fact {
                note.waited = waited.and_then(|it| it.as_secs().try_into().ok());
            }
            self.recount_in = self.recount_in.saturating_sub(1);
            self.note(Moment::now(), branch_id, LogNews::Entry(fact));
        }
    }

    fn handle_order(&mut self, peer: &Peer, news: &OrderNews) {
        let (OrderNews::Came(order) | OrderNews::Acknowledged(order) | OrderNews::Over(order, _)) =
            news
        else {
            return;
        };
        let held = peer.orders().get(order.id());
        // The writer passes over those that it has.
        for fact in
            held.into_iter().flat_map(|it| orders::facts(it, (peer.device(), &own_title(peer))))
        {
            self.note(Moment::now(), ORDERS, LogNews::Entry(fact));
        }
    }

    fn handle_order_count(&mut self, order: &Order, count: &OrderCountReport) {
        self.note(Moment::now(), ORDERS, LogNews::Entry(orders::count(order, count)));
    }

    fn recover_notes(&mut self, now: Time, peer: &mut Peer) {
        if self.recount_in == 0 {
            let calls =
                BTreeMap::from_iter(peer.newest_views().map(|it| (it.branch_id().call_id(), it)));
            let present =
                |call_id| calls.get(&call_id).map(|it| (it.branch_id(), it.charter.name.clone()));
            let notes = facts::recovered(peer.board(), Some(peer.device()), present);
            let orders = orders::recovered(peer.orders(), (peer.device(), &own_title(peer)));
            if self
                .send(ToWriter::Held(Box::new(notes.chain(orders).chain(deeds::recovered(peer)))))
            {
                self.recount_in = RECOUNT;
            }
        }
        let is_whole = self.was_writable && self.recount_in > 0 && !self.has_lost;
        let synced_until = self.progress.review(now, is_whole);
        peer.board_mut().keep_since(Some(synced_until));
    }

    fn poll_unlogged_alerts(&mut self) -> BTreeSet<String> {
        self.unlogged.try_recv().unwrap_or_default()
    }

    fn review(&mut self, now: Time) -> Option<Result<(), String>> {
        if now > std::mem::replace(&mut self.reviewed_at, now) + SLEEP {
            self.woke_at = Some(now);
        }
        std::mem::take(&mut self.unended).into_iter().for_each(|branch_id| self.end(branch_id));
        self.end_talk(|_, stretch| stretch.is_over(now));
        self.tell_of_talk();
        self.introduced.clear();
        self.has_lost = self.has_lost && !self.send(ToWriter::Overflowed);
        let stalled = std::mem::take(&mut self.overflowed).then(|| "the disk is too slow".into());
        let state = lock(&self.trouble).clone().or(stalled).map_or(Ok(()), Err);
        if state.is_ok() && !self.was_writable {
            self.recount_in = 0;
        }
        (std::mem::replace(&mut self.was_writable, state.is_ok()) != state.is_ok()).then_some(state)
    }
}

impl LogKeeper {
    /// Starts the thread that writes the log of this home.
    pub fn start(home: &Path) -> io::Result<Self> {
        let (notes, queue) = mpsc::sync_channel(QUEUE);
        let trouble = Arc::<Mutex<_>>::default();
        let mut writer = LogWriter::new(home, trouble.clone());
        let (progress, unlogged) = (Progress::of(writer.synced()), writer.unlogged());
        let thread =
            thread::Builder::new().name("muster-log".into()).spawn(|| writer.run(queue))?;
        Ok(Self {
            talking: BTreeMap::new(),
            introduced: BTreeMap::new(),
            told_of_talk: false,
            cut_off: BTreeSet::new(),
            known: BTreeSet::new(),
            live: BTreeSet::new(),
            live_since: None,
            reviewed_at: muster_node::now(),
            woke_at: None,
            vetted: BTreeSet::new(),
            unended: Vec::new(),
            overflowed: false,
            has_lost: false,
            recount_in: 0,
            trouble,
            was_writable: true,
            progress,
            unlogged,
            writer: Some((notes, thread)),
            overdue: OverdueLog::default(),
        })
    }

    /// Where its thread is left, if that has not ended soon after this is dropped.
    pub fn overdue(&self) -> OverdueLog {
        self.overdue.clone()
    }

    fn show(&mut self, branch_id: BranchId, device: DeviceId, kind: Paper, paper: LogEntry) {
        if self.vetted.contains(&(branch_id, device, kind)) {
            return;
        }
        // Whatever comes after a notice in the log is marked as revoked.
        self.end_talk(|of, _| {
            matches!(kind, Paper::Notice | Paper::Out(_)) && of == (branch_id, device)
        });
        if self.note(Moment::now(), branch_id, LogNews::Paper(device, kind, paper)) {
            kind.replaces().for_each(|other| _ = self.vetted.remove(&(branch_id, device, other)));
            self.vetted.insert((branch_id, device, kind));
        }
    }

    fn has_slept(&self, now: Time, within: Duration) -> bool {
        now > self.reviewed_at + SLEEP || self.woke_at.is_some_and(|at| now < at + within)
    }

    fn tell_of_talk(&mut self) {
        let talking = self.talking.iter();
        let talk = Vec::from_iter(
            talking.map(|((branch_id, who), it)| (it.time, *branch_id, it.entry(who))),
        );
        let any = !talk.is_empty();
        if (any || self.told_of_talk) && self.send(ToWriter::Talking(talk)) {
            self.told_of_talk = any;
        }
    }

    fn end_talk(&mut self, is_over: impl Fn((BranchId, DeviceId), &Stretch) -> bool) {
        let over = self.talking.extract_if(.., |talker, stretch| is_over(*talker, stretch));
        for ((branch_id, device), stretch) in Vec::from_iter(over) {
            self.note(stretch.time, branch_id, LogNews::Entry(stretch.entry(&device)));
        }
    }

    fn note(&mut self, time: Moment, branch_id: BranchId, news: LogNews) -> bool {
        let is_offered_again = matches!(news, LogNews::Paper(..) | LogNews::Entry(LogEntry::Ended));
        let sent = self.send(ToWriter::Note(LogNote(time, branch_id, news).into()));
        self.has_lost |= !sent && !is_offered_again;
        sent
    }

    /// Returns whether there was room.
    fn send(&mut self, message: ToWriter) -> bool {
        let sent = self.writer.as_ref().is_some_and(|(queue, _)| queue.try_send(message).is_ok());
        self.overflowed |= !sent;
        self.progress.sent += usize::from(sent);
        sent
    }
}

fn own_title(peer: &Peer) -> String {
    match peer.card().map(|card| card.credential()) {
        Some(it) => format!("{} ({})", it.name, it.callsign),
        None => format!("guest {}", peer.name()),
    }
}

/// What to call `branch_id`, should the log have no view of it.
fn name_of(peer: &Peer, branch_id: BranchId) -> Name {
    let view = peer.newest_views().find(|it| it.branch_id() == branch_id);
    let title =
        || call_name(peer.board().title(branch_id.call_id()).map_or("", |(_, title)| title));
    view.map_or_else(title, |it| it.charter.name.clone())
}

fn voice(Incarnation([a, b, c, d, ..]): Incarnation) -> u32 {
    u32::from_be_bytes([a, b, c, d])
}

impl Stretch {
    fn is_over(&self, now: Time) -> bool {
        now - self.last > PAUSE || now - self.began > LONGEST_TALK
    }

    fn entry(&self, speaker: &DeviceId) -> LogEntry {
        let ms = self.frames.length().as_millis() as u64;
        let recording = self.take.as_ref().map(|take| take.path().display().to_string());
        LogEntry::Spoke {
            device: speaker.to_string(),
            ms,
            frames: Some(self.frames),
            late: self.late,
            recording,
            speaker: self.speaker.clone(),
        }
    }
}

impl Drop for LogKeeper {
    fn drop(&mut self) {
        self.end_talk(|_, _| true);
        self.tell_of_talk();
        if let Some((notes, thread)) = self.writer.take() {
            drop(notes);
            self.overdue.join_or_keep(thread);
        }
    }
}

#[cfg(test)]
mod tests;
#[cfg(test)]
mod with_session;
