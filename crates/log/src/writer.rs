//! The thread that turns the keeper's notes into lines, and gets those onto the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use data_encoding::BASE64;
use muster_host::lock;
use muster_node::{BranchId, CROWD, ChainLink, DeviceId, Passage, View, ViewNumber};

use super::chain::Auditor;
use super::files::{self, FOLDER, OpenLog, Reading, VERSION};
use super::noted::Noted;
use super::papers::OutState;
use super::{LogEntry, LogLine, Moment, NOWHERE, arrears};

/// How long a line may wait to be synced. Votes share the disk, and must not queue behind it.
const SYNC_WITHIN: Duration = Duration::from_secs(3);
/// The same for a text, an alert, and the row of a recording.
const SYNC_SOON: Duration = Duration::from_millis(200);
/// The bytes that may wait for a disk that fails. More is lost.
const MAX_UNWRITTEN: usize = 4 << 20;
/// So many bytes of spare views and proofs do not count towards filling a file.
const MAX_SPARED: usize = 3 << 20;
/// A crowd's views are so long that only one in this many is a spare.
const CROWD_SPARE_EVERY: u32 = 32;

pub struct LogNote(pub Moment, pub BranchId, pub LogNews);

pub enum LogNews {
    Entry(LogEntry),
    /// The papers of those whom it does not seat are no longer repeated.
    View {
        passage: Passage,
        late: bool,
    },
    /// Views in a row that the log has passed over.
    Earlier(Vec<Passage>),
    Paper(DeviceId, Paper, LogEntry),
}

/// What a file needs to know about a device, to be read without those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Paper {
    Card,
    Notice,
    Out(OutState),
    Guest,
}

impl Paper {
    /// The papers about the same device that this one outdates.
    pub fn replaces(self) -> impl Iterator<Item = Self> {
        let all = [OutState::Revoked, OutState::Lapsed, OutState::Back].map(Self::Out);
        all.into_iter().filter(move |it| matches!(self, Self::Out(_)) && *it != self)
    }
}

pub enum ToWriter {
    Note(Box<LogNote>),
    /// All the talk that has not ended, as far as it has got.
    Talking(Vec<(Moment, BranchId, LogEntry)>),
    /// A recording has begun, and its row is among that talk.
    Hurry,
    /// The rows of all the notes that the peer holds, to be written if the log lacks them.
    Held(Box<dyn Iterator<Item = (BranchId, LogEntry)> + Send>),
    /// Rows that have come together.
    Rows(Moment, Vec<(BranchId, LogEntry)>),
    /// Some notes found the queue full.
    Overflowed,
    /// The last steps of each call that an earlier life has saved, and the view that they lead to.
    Saved(Vec<(Vec<Passage>, Arc<View>)>),
}

pub struct LogWriter {
    home: PathBuf,
    tail: Option<OpenLog>,
    /// Whole lines that the disk has yet to take. With no `tail`, they can start a file.
    unwritten: String,
    /// How much of the file repeats earlier ones. It does not count towards filling it.
    repeated: usize,
    /// Nor do its spare views, and its proofs.
    spared: usize,
    /// The talk that has not ended, if the disk has yet to take it.
    talking: Option<String>,
    context: Context,
    /// What that was before the first line that is not synced, and that line's time.
    opening: Option<(Moment, Context)>,
    /// The view of each saved call of which this life has written nothing.
    saved: BTreeMap<BranchId, Arc<View>>,
    noted: Noted,
    /// The files of [`arrears`], which are deleted once all that waits is synced.
    arrears: BTreeSet<PathBuf>,
    /// The texts, alerts and presses that are not synced. No amount of other lines pushes them out.
    precious: Vec<(Moment, BranchId, LogEntry)>,
    /// Why the last try to save failed.
    trouble: Arc<Mutex<Option<String>>>,
    /// How many messages it has taken, and how many it had by the last sync.
    taken: usize,
    synced: Arc<AtomicUsize>,
    unlogged: Option<Sender<BTreeSet<String>>>,
}

/// All that it takes to read the next line without those before it.
#[derive(Clone, Default)]
struct Context {
    /// The last view of each call that goes on.
    views: BTreeMap<BranchId, Arc<View>>,
    papers: BTreeMap<(BranchId, DeviceId, Paper), LogEntry>,
}

impl Context {
    fn lines(&self, time: Moment) -> String {
        let bases = self.views.iter().map(|(of, it)| (*of, whole(it)));
        let papers = self.papers.iter().map(|((of, ..), paper)| (*of, paper.clone()));
        papers.chain(bases).map(|(of, it)| line(time, of, it)).collect()
    }
}

impl LogWriter {
    pub fn new(home: &Path, trouble: Arc<Mutex<Option<String>>>) -> Self {
        Self {
            home: home.to_owned(),
            tail: None,
            unwritten: String::new(),
            repeated: 0,
            spared: 0,
            talking: None,
            context: Context::default(),
            opening: None,
            saved: BTreeMap::new(),
            noted: Noted::default(),
            arrears: BTreeSet::new(),
            precious: Vec::new(),
            trouble,
            taken: 0,
            synced: Arc::default(),
            unlogged: None,
        }
    }

    /// Gives, once, the ids of the saved alerts whose raisings or cancels the log has lacked at the start.
    pub fn unlogged(&mut self) -> Receiver<BTreeSet<String>> {
        let (sender, receiver) = mpsc::channel();
        self.unlogged = Some(sender);
        receiver
    }

    pub fn synced(&self) -> Arc<AtomicUsize> {
        self.synced.clone()
    }

    pub fn run(mut self, queue: Receiver<ToWriter>) {
        let folder = self.home.join(FOLDER);
        self.noted = Noted::read(&folder).unwrap_or_else(|| {
            Noted::of_lines(&Reading::of_lines_in(&folder).unwrap_or_default().lines)
        });
        // Talk that a crash cut short goes into the log proper.
        self.unwritten = files::unfinished_talk(&self.home).iter().map(files::stored).collect();
        self.talking = (!self.unwritten.is_empty()).then(String::new);
        for owed in arrears::read(&folder) {
            let lacking = self.noted.lacking(owed.rows);
            self.add_all(Moment::now(), lacking);
            self.arrears.insert(owed.file);
        }
        // Writing that talk may push out old files. The first message says which calls go on.
        if self.talking.is_some()
            && let Ok(saved) = queue.recv()
        {
            self.take(saved);
        }
        let mut due = (self.talking.is_some() || !self.arrears.is_empty()).then(Instant::now);
        loop {
            let wake = self.tail.as_mut().and_then(OpenLog::note_end).into_iter().chain(due).min();
            let left =
                wake.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            match queue.recv_timeout(left) {
                Ok(message) => {
                    let is_pressing = message.is_pressing() && lock(&self.trouble).is_none();
                    self.take(message);
                    let by = Instant::now() + if is_pressing { SYNC_SOON } else { SYNC_WITHIN };
                    due = Some(due.map_or(by, |due| due.min(by)));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            if due.is_some_and(|due| due <= Instant::now()) {
                due = (!self.save()).then(|| Instant::now() + SYNC_WITHIN);
            }
        }
        if let Some(Err(cause)) = due.map(|_| self.sync()) {
            let _ = writeln!(io::stderr(), "muster: the log may lack its last rows: {cause}");
        }
    }

    fn take(&mut self, message: ToWriter) {
        self.taken += 1;
        match message {
            ToWriter::Talking(talk) => {
                let talk =
                    talk.into_iter().filter(|(_, branch_id, it)| self.can_tell(branch_id, it));
                self.talking =
                    Some(talk.map(|(time, branch_id, it)| line(time, branch_id, it)).collect());
            }
            ToWriter::Saved(calls) => self.take_up(calls),
            ToWriter::Note(note) => self.add(*note),
            ToWriter::Rows(time, rows) => self.add_all(time, rows),
            ToWriter::Hurry => {}
            ToWriter::Held(rows) => {
                let lacking = self.noted.recount(rows);
                let alerts = lacking.iter().filter_map(|(_, entry)| match entry {
                    LogEntry::Alert { note, .. } if note.by_device.is_none() => note.id.clone(),
                    _ => None,
                });
                let _ = self.unlogged.take().map(|keeper| keeper.send(alerts.collect()));
                self.add_all(Moment::now(), lacking);
                let _ = self.write();
            }
            ToWriter::Overflowed => self.admit_loss(Moment::now()),
        }
    }

    /// A call's record is synced before its log. So it has the steps that a power cut took from that.
    fn take_up(&mut self, calls: Vec<(Vec<Passage>, Arc<View>)>) {
        let logged = if calls.is_empty() { BTreeMap::new() } else { last_views(&self.home) };
        let mut owed = Vec::new();
        for (mut steps, view) in calls {
            let last = logged.get(&view.branch_id());
            steps.retain(|it| last.is_some_and(|last| it.view.number > *last));
            owed.extend((!steps.is_empty()).then(|| (view.branch_id(), steps)));
            self.saved.insert(view.branch_id(), view);
        }
        for (branch_id, steps) in owed {
            self.add(LogNote(Moment::now(), branch_id, LogNews::Earlier(steps)));
        }
    }

    fn add_all(&mut self, time: Moment, rows: Vec<(BranchId, LogEntry)>) {
        for (branch_id, entry) in rows {
            self.add(LogNote(time, branch_id, LogNews::Entry(entry)));
        }
    }

    fn add(&mut self, LogNote(time, branch_id, news): LogNote) {
        if matches!(&news, LogNews::Entry(it) if it.note_key().is_some_and(|it| self.noted.has(&it)))
        {
            return;
        }
        let in_doubt = self.tail.as_ref().map_or(0, |tail| tail.in_doubt().len());
        if self.unwritten.len() + in_doubt > self.repeated + MAX_UNWRITTEN {
            self.shed(time);
        }
        self.make_room(time);
        self.opening.get_or_insert_with(|| (time, self.context.clone()));
        let base = self.resume(branch_id, &news);
        for entry in base.into_iter().chain(self.entries(branch_id, news)) {
            entry.note_key().into_iter().for_each(|key| self.noted.handle_line(key));
            let alone = entry.standing_alone(self.context.views.get(&branch_id).map(Arc::as_ref));
            self.spared += entry.proof().map_or(0, String::len);
            self.precious.extend(alone.map(|it| (time, branch_id, it)));
            self.unwritten += &line(time, branch_id, entry);
        }
        // What fails stays in `unwritten`, for `save` to try again and to report.
        if self.write().is_err() && self.arrears.is_empty() {
            self.mark_behind();
        }
    }

    /// So that the log tells of their loss, if the lines that wait die with the process.
    fn mark_behind(&mut self) {
        if self.opening.is_some() || self.talking.as_ref().is_some_and(|it| !it.is_empty()) {
            self.arrears.extend(arrears::mark_behind(&self.home.join(FOLDER)));
        }
    }

    /// Gives up all that waits, but for as many of the newest precious lines as fill half of the room.
    fn shed(&mut self, now: Moment) {
        (self.tail, self.opening, self.unwritten) = (None, None, String::new());
        self.noted.handle_lines_lost();
        let (mut used, mut precious) = (0, std::mem::take(&mut self.precious));
        let length = |it: &(Moment, BranchId, LogEntry)| line(it.0, it.1, it.2.clone()).len();
        // A text is worth more than the proofs of others.
        if precious.iter().map(length).sum::<usize>() > MAX_UNWRITTEN / 2 {
            precious = precious.into_iter().map(|it| (it.0, it.1, it.2.without_proof())).collect();
        }
        let newest = precious.into_iter().rev().take_while(|it| {
            used += length(it);
            used <= MAX_UNWRITTEN / 2
        });
        self.make_room(now);
        for (time, branch_id, entry) in Vec::from_iter(newest).into_iter().rev() {
            self.add(LogNote(time, branch_id, LogNews::Entry(entry)));
        }
        self.admit_loss(now);
    }

    fn admit_loss(&mut self, time: Moment) {
        let none = self.context.views.is_empty().then_some(NOWHERE);
        for branch_id in Vec::from_iter(self.context.views.keys().copied().chain(none)) {
            self.add(LogNote(time, branch_id, LogNews::Entry(LogEntry::Lost)));
        }
    }

    /// Starts a new file if one is needed, with all that it takes to read it by itself.
    fn make_room(&mut self, time: Moment) {
        self.leave_deleted_file();
        let is_full = |tail: &OpenLog| tail.is_full(self.repeated + self.spared.min(MAX_SPARED));
        let is_due = |tail: &OpenLog| is_full(tail) && tail.in_doubt().is_empty();
        if self.unwritten.is_empty() && self.tail.as_ref().is_none_or(is_due) {
            if let Some(Err(error)) = self.tail.as_mut().map(OpenLog::sync) {
                *lock(&self.trouble) = Some(error.to_string());
            }
            if self.tail.as_ref().is_some_and(|tail| !tail.in_doubt().is_empty()) {
                return;
            }
            (self.tail, self.opening, self.unwritten) = (None, None, self.context.lines(time));
            (self.repeated, self.spared) = (self.unwritten.len(), 0);
        }
    }

    /// Whoever has taken the file away has what was written to it. The rest goes to the next.
    fn leave_deleted_file(&mut self) {
        match self.tail.as_ref().filter(|tail| tail.is_deleted()) {
            Some(gone) if self.unwritten.is_empty() && gone.in_doubt().is_empty() => {
                self.tail = None
            }
            Some(_) => self.start_over(),
            None => {}
        }
    }

    /// Has all since the last sync written to another file.
    fn start_over(&mut self) {
        self.tail.take().inspect(|gone| self.unwritten.insert_str(0, gone.unsynced()));
        if let Some((time, context)) = &self.opening {
            self.unwritten.insert_str(0, &context.lines(*time));
        }
    }

    /// A saved call may move or end with no further view. The log may lack the one that it has.
    fn resume(&mut self, branch_id: BranchId, news: &LogNews) -> Option<LogEntry> {
        if matches!(news, LogNews::Paper(..) | LogNews::Earlier(_)) {
            return None;
        }
        let view =
            self.saved.remove(&branch_id).filter(|_| !matches!(news, LogNews::View { .. }))?;
        self.context.views.insert(branch_id, view.clone());
        Some(link(&ChainLink::base(view), None, true))
    }

    fn entries(&mut self, branch_id: BranchId, news: LogNews) -> Vec<LogEntry> {
        match news {
            LogNews::View { passage, late } => {
                let is_seated = |device| passage.view.seat(&device).is_some();
                self.context
                    .papers
                    .retain(|(of, device, _), _| *of != branch_id || is_seated(*device));
                let last = self.context.views.insert(branch_id, passage.view.clone());
                self.links(&passage, last.as_deref(), late)
            }
            LogNews::Earlier(passages) => {
                let (mut entries, mut last) = (Vec::new(), None);
                for passage in passages.iter().filter(|it| it.is_signed()) {
                    entries.extend(self.links(passage, last.replace(&*passage.view), true));
                }
                let own = self.context.views.get(&branch_id).cloned();
                entries.extend(own.map(|it| link(&ChainLink::base(it), None, true)));
                entries
            }
            LogNews::Paper(device, kind, paper) => {
                for other in kind.replaces() {
                    self.context.papers.remove(&(branch_id, device, other));
                }
                self.context.papers.insert((branch_id, device, kind), paper.clone());
                vec![paper]
            }
            LogNews::Entry(LogEntry::Ended) => {
                self.context.papers.retain(|(of, ..), _| *of != branch_id);
                Vec::from_iter(self.context.views.remove(&branch_id).map(|_| LogEntry::Ended))
            }
            LogNews::Entry(other) => {
                Vec::from_iter(self.can_tell(&branch_id, &other).then_some(other))
            }
        }
    }

    fn links(&mut self, passage: &Passage, last: Option<&View>, late: bool) -> Vec<LogEntry> {
        let links = passage.links(last);
        let (newest, earlier) = links.split_last().expect("a passage has a link");
        let spare = passage
            .previous()
            .filter(|it| it.seats.len() <= CROWD || it.number.0.is_multiple_of(CROWD_SPARE_EVERY));
        let spare = spare.map(|it| text(&ChainLink::base(it.clone())));
        self.spared += spare.as_ref().map_or(0, String::len);
        let earlier = earlier.iter().map(|it| link(it, None, true));
        earlier.chain([link(newest, spare, late)]).collect()
    }

    /// A join that came to nothing is no part of any call's story, unless somebody was heard there.
    fn can_tell(&self, branch_id: &BranchId, entry: &LogEntry) -> bool {
        self.context.views.contains_key(branch_id)
            || entry.speaker().is_some()
            || *branch_id == NOWHERE
    }

    fn write(&mut self) -> io::Result<()> {
        self.leave_deleted_file();
        while !self.unwritten.is_empty() {
            let held =
                || Vec::from_iter(self.saved.keys().chain(self.context.views.keys()).copied());
            let tail = match &mut self.tail {
                Some(tail) => tail,
                none => {
                    self.noted.handle_file_opened();
                    none.insert(OpenLog::open(&self.home, &held())?)
                }
            };
            tail.add(&self.unwritten)?;
            self.unwritten = String::new();
            if tail.is_deleted() {
                self.start_over();
            }
        }
        // The next sync tries again, and reports it.
        let _ = self.noted.save(&self.home);
        Ok(())
    }

    /// Returns whether all is on the disk. A full disk must not keep anybody from talking.
    fn save(&mut self) -> bool {
        let saved = self.sync();
        *lock(&self.trouble) = saved.as_ref().err().map(ToString::to_string);
        saved.is_ok()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.try_to_sync().inspect_err(|_| self.mark_behind())
    }

    fn try_to_sync(&mut self) -> io::Result<()> {
        self.write()?;
        self.tail.iter_mut().try_for_each(OpenLog::sync)?;
        self.opening = None;
        self.precious.clear();
        self.synced.store(self.taken, Ordering::Relaxed);
        self.noted.handle_lines_synced();
        self.arrears.retain(|file| std::fs::remove_file(file).is_err() && file.exists());
        arrears::keep_spare(&self.home.join(FOLDER));
        self.noted.save(&self.home)?;
        // Only now, since talk that has ended must be in one file or the other.
        if let Some(talking) = &self.talking {
            files::save_unfinished_talk(&self.home, talking)?;
        }
        self.talking = None;
        Ok(())
    }
}

impl ToWriter {
    fn is_pressing(&self) -> bool {
        match self {
            Self::Note(note) => matches!(&note.2, LogNews::Entry(it) if it.note_key().is_some()),
            other => matches!(other, Self::Hurry | Self::Rows(..)),
        }
    }
}

/// The number of each call's highest view in the newest file. That file repeats every call that goes on.
fn last_views(home: &Path) -> BTreeMap<BranchId, ViewNumber> {
    let (mut chains, mut last) = (BTreeMap::<String, Auditor>::new(), BTreeMap::new());
    for LogLine { call, entry, version, .. } in files::newest_lines(home) {
        if let LogEntry::Link { link, .. } = entry
            && let Ok(link) = BASE64.decode(link.as_bytes())
            && let Ok(view) = chains.entry(call).or_default().follow(version, &link, false)
        {
            last.entry(view.branch_id)
                .and_modify(|it| *it = view.number.max(*it))
                .or_insert(view.number);
        }
    }
    last
}

fn line(time: Moment, branch_id: BranchId, entry: LogEntry) -> String {
    files::stored(&LogLine {
        at: time,
        call: branch_id.to_string(),
        entry,
        version: VERSION,
        gaps: 0,
    })
}

fn text(link: &ChainLink) -> String {
    BASE64.encode(&link.encode())
}

fn link(link: &ChainLink, spare: Option<String>, late: bool) -> LogEntry {
    LogEntry::Link { link: text(link), spare, late }
}

fn whole(view: &Arc<View>) -> LogEntry {
    link(&ChainLink::base(view.clone()), None, false)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn syncs_that_keep_failing_do_not_fill_the_log_with_repeats() {
        let home = tempfile::tempdir().unwrap();
        std::fs::create_dir(home.path().join("log")).unwrap();
        // It takes every write, and fails every sync.
        std::os::unix::fs::symlink("/dev/null", home.path().join("log/00000001.jsonl")).unwrap();
        let mut writer = LogWriter::new(home.path(), Arc::default());
        let starts_afresh = |number: &u8| {
            let paper = LogNews::Paper(DeviceId([*number; 32]), Paper::Card, LogEntry::InTouch);
            writer.take(ToWriter::Note(LogNote(Moment::now(), BranchId([0; 16]), paper).into()));
            assert!(!writer.save());
            writer.tail.is_none()
        };
        assert_eq!(Vec::from_iter((0..10).filter(starts_afresh)), [0; 0]);
    }
}
