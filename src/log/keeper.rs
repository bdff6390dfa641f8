//! Keeping the log of a running peer. A thread of its own writes it, so audio never waits.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use data_encoding::BASE64;
use jiff::Timestamp;
use muster_node::{CallId, ChainLink, DeviceId, Event, Passage, Peer, Phase, Time, View};

use super::files::{OpenLog, VERSION};
use super::{LogEntry, LogLine};

/// A silence this long ends a stretch of talk.
const PAUSE: Duration = Duration::from_secs(1);
/// Longer talk is written in parts, so that a crash loses little.
const LONGEST_TALK: Duration = Duration::from_secs(60);
const FRAME: Duration = Duration::from_millis(20);
/// How long a line may wait to be synced. Votes share the disk, and must not queue behind it.
const SYNC_WITHIN: Duration = Duration::from_secs(5);
/// What may wait for a stalled disk. More is lost.
const QUEUE: usize = 1_024;

/// The log, as the peer's thread sees it.
pub struct LogKeeper {
    /// When each stretch of talk began, and its last frame.
    talking: BTreeMap<(CallId, DeviceId), (Time, Time)>,
    cut_off: BTreeSet<CallId>,
    /// Whose papers have been written in each call, and whether that was a notice.
    vetted: BTreeSet<(CallId, DeviceId, bool)>,
    writer: Option<(SyncSender<LogNote>, JoinHandle<()>)>,
}

struct LogNote(Timestamp, CallId, LogNews);

enum LogNews {
    Entry(LogEntry),
    View(Passage),
}

struct LogWriter {
    home: PathBuf,
    tail: Option<OpenLog>,
    /// The last view of each call that goes on.
    views: BTreeMap<CallId, Arc<View>>,
    /// The papers of the calls that go on, for each new file.
    papers: Vec<(CallId, LogEntry)>,
}

impl LogKeeper {
    pub fn start(home: &Path) -> io::Result<Self> {
        let (notes, queue) = mpsc::sync_channel(QUEUE);
        let writer = LogWriter {
            home: home.to_owned(),
            tail: None,
            views: BTreeMap::new(),
            papers: Vec::new(),
        };
        let thread =
            thread::Builder::new().name("muster-log".into()).spawn(|| writer.run(queue))?;
        Ok(Self {
            talking: BTreeMap::new(),
            cut_off: BTreeSet::new(),
            vetted: BTreeSet::new(),
            writer: Some((notes, thread)),
        })
    }

    pub fn handle_event(&mut self, peer: &Peer, call: CallId, event: &Event) {
        let news = match event {
            Event::Committed(passage) => {
                self.vet(peer, call, &passage.view);
                LogNews::View(passage.clone())
            }
            Event::Phase(Phase::CutOff) if self.cut_off.insert(call) => {
                LogNews::Entry(LogEntry::CutOff)
            }
            Event::Phase(Phase::Live) if self.cut_off.remove(&call) => {
                LogNews::Entry(LogEntry::InTouch)
            }
            Event::Moved { successor } => {
                LogNews::Entry(LogEntry::Moved { successor: successor.to_string() })
            }
            Event::Ended(_) => return self.end(call),
            _ => return,
        };
        self.note(LogNote(Timestamp::now(), call, news));
    }

    /// Writes what is newly known of the people of `view`. Call it about once a second.
    pub fn vet(&mut self, peer: &Peer, call: CallId, view: &View) {
        let people = view.seats.iter().map(|seat| &seat.device).chain(view.barred.iter());
        let notices = people.filter_map(|device| peer.notices().get(device));
        let notices = notices.map(|it| (it.device, true, LogEntry::Revoked { notice: it.clone() }));
        let cards = peer.verified(view.call()).into_iter();
        let cards =
            cards.map(|credential| (credential.device, false, LogEntry::Card { credential }));
        for (device, is_notice, entry) in cards.chain(notices) {
            if self.vetted.insert((call, device, is_notice)) {
                self.note(LogNote(Timestamp::now(), call, LogNews::Entry(entry)));
            }
        }
    }

    /// The call is over for this device, whether or not the others have recorded that.
    pub fn end(&mut self, call: CallId) {
        self.cut_off.remove(&call);
        self.vetted.retain(|(of, ..)| *of != call);
        self.end_talk(|of, _, _| of == call);
        self.note(LogNote(Timestamp::now(), call, LogNews::Entry(LogEntry::Ended)));
    }

    /// Takes each frame that is played or sent.
    pub fn handle_frame(&mut self, now: Time, call: CallId, speaker: DeviceId) {
        self.talking.entry((call, speaker)).or_insert((now, now)).1 = now;
    }

    pub fn handle_urgent(&self, call: CallId, speaker: DeviceId) {
        let urgent = LogEntry::Urgent { device: speaker.to_string() };
        self.note(LogNote(Timestamp::now(), call, LogNews::Entry(urgent)));
    }

    /// Writes the talk that has ended. Call it about once a second.
    pub fn review(&mut self, now: Time) {
        self.end_talk(|_, began, last| now - last > PAUSE || now - began > LONGEST_TALK);
    }

    fn end_talk(&mut self, is_over: impl Fn(CallId, Time, Time) -> bool) {
        let over =
            self.talking.extract_if(.., |(call, _), (began, last)| is_over(*call, *began, *last));
        for ((call, device), (began, last)) in Vec::from_iter(over) {
            let ms = (last - began + FRAME).as_millis() as u64;
            let spoke = LogEntry::Spoke { device: device.to_string(), ms };
            self.note(LogNote(
                Timestamp::now() - (muster_node::now() - began),
                call,
                LogNews::Entry(spoke),
            ));
        }
    }

    fn note(&self, note: LogNote) {
        self.writer.iter().zip([note]).for_each(|((notes, _), note)| drop(notes.try_send(note)));
    }
}

impl Drop for LogKeeper {
    fn drop(&mut self) {
        self.end_talk(|_, _, _| true);
        if let Some((notes, thread)) = self.writer.take() {
            drop(notes);
            let _ = thread.join();
        }
    }
}

impl LogWriter {
    fn run(mut self, queue: Receiver<LogNote>) {
        while let Ok(first) = queue.recv() {
            let due = Instant::now() + SYNC_WITHIN;
            let mut next: Result<_, RecvTimeoutError> = Ok(first);
            while let Ok(note) = next {
                // A full disk must not keep anybody from talking. The next line tries afresh.
                self.tail = self.write(note).ok();
                next = due
                    .checked_duration_since(Instant::now())
                    .ok_or(RecvTimeoutError::Timeout)
                    .and_then(|left| queue.recv_timeout(left));
            }
            let _ = self.tail.as_ref().map(OpenLog::sync);
        }
    }

    fn write(&mut self, LogNote(time, call, news): LogNote) -> io::Result<OpenLog> {
        let line = |call: &CallId, entry| LogLine {
            time,
            call: call.to_string(),
            entry,
            version: VERSION,
        };
        let link = |link: ChainLink| LogEntry::Link { link: BASE64.encode(&link.encode()) };
        let earlier = self.views.clone();
        let entries = match news {
            LogNews::View(passage) => {
                let last = self.views.insert(call, passage.view.clone());
                passage.links(last.as_deref()).into_iter().map(link).collect()
            }
            LogNews::Entry(paper) if paper.is_paper() => {
                self.papers.push((call, paper.clone()));
                vec![paper]
            }
            LogNews::Entry(LogEntry::Ended) => {
                self.papers.retain(|(of, _)| *of != call);
                Vec::from_iter(self.views.remove(&call).map(|_| LogEntry::Ended))
            }
            // A join that came to nothing is no part of any call's story.
            LogNews::Entry(_) if !self.views.contains_key(&call) => Vec::new(),
            LogNews::Entry(entry) => vec![entry],
        };
        let mut tail = match self.tail.take() {
            Some(tail) if !tail.is_full() => tail,
            full => {
                full.as_ref().map(OpenLog::sync).transpose()?;
                // Each file can be read without those before it.
                let mut tail = OpenLog::open(&self.home)?;
                for (call, view) in earlier {
                    tail.add(&line(&call, link(ChainLink::base(view))))?;
                }
                self.papers
                    .iter()
                    .try_for_each(|(call, paper)| tail.add(&line(call, paper.clone())))?;
                tail
            }
        };
        entries.into_iter().try_for_each(|entry| tail.add(&line(&call, entry)))?;
        Ok(tail)
    }
}
