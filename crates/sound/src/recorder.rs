//! `--record DIR`: a file for each transmission. The peer's thread only queues frames. What the disk
//! has not taken stays in memory and is tried again, so a disk that was full for a while loses nothing.

mod label;
mod opening;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;
use std::{io, mem};

use muster_node::files::{has_left, open_or_create, open_to_sync, write_at};
use muster_node::{Frame, Time, now};
use muster_session::ports::{Label, Recording};
use muster_voice::{REORDER, Reel};

pub use self::label::fresh_nonce;
use self::opening::Opening;
use super::lock;

/// With the wait for late frames and a page that is not full, a crash loses under a second.
const WRITE_EVERY: Duration = Duration::from_millis(200);
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// A disk that has not answered for this long has stalled.
const STALLED: Duration = Duration::from_secs(10);
/// With so many frames waiting for the disk, no new transmission is taken: two hours, or 50 MB.
const MAX_HELD: usize = 360_000;
/// The most files that are open, while a backlog is written.
const MAX_OPEN: usize = 256;
/// A card is checked just after its holder is seated, so a label is renewed every so many frames.
const RELABEL: usize = 8;
/// The extension of a file until it holds sound.
const DRAFT: &str = "part";
const LOST: &str =
    "Some transmissions were not recorded, since two hours of talk were waiting for the disk";

/// The recordings of one peer.
pub struct Recorder {
    shared: Arc<Shared>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

struct Shared {
    folder: PathBuf,
    begun: Mutex<Vec<Arc<Mutex<Queue>>>>,
    /// The frames of all transmissions that are not yet whole on the disk.
    held: AtomicUsize,
    has_refused: AtomicBool,
    is_closing: AtomicBool,
    /// When the disk had last done all that it was asked, and how the last round failed.
    round: Mutex<(Time, Option<String>)>,
    writer: OnceLock<Thread>,
}

/// A transmission that is being recorded. It ends when this is dropped.
pub struct Take {
    shared: Arc<Shared>,
    queue: Arc<Mutex<Queue>>,
}

struct Queue {
    label: Label,
    /// Whether the label stays as it is.
    is_fixed: bool,
    began: Time,
    frames: Vec<(Time, Frame)>,
    count: usize,
}

/// A transmission on its way to the disk.
struct Job {
    queue: Arc<Mutex<Queue>>,
    path: PathBuf,
    /// None once the transmission has ended, and `whole` is its file.
    reel: Option<Reel>,
    whole: Vec<u8>,
    /// Until the file proper is begun.
    opening: Option<Opening>,
    open: Option<OpenFile>,
    /// Why the last try failed, until one has been synced.
    trouble: Option<io::Error>,
}

struct OpenFile {
    file: Arc<File>,
    written: usize,
    synced: usize,
    synced_at: Time,
    /// A sync that is under way, on a thread of its own, so that no write waits for it.
    syncing: Option<JoinHandle<io::Result<usize>>>,
}

impl Recorder {
    /// Makes the folder if it is missing.
    pub fn start(folder: &Path) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        match fs::create_dir_all(&folder) {
            // Room may come, and the first transmission tries again.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            made => made?,
        }
        let (begun, held, has_refused, is_closing, writer) = Default::default();
        let round = Mutex::new((now(), None));
        let shared =
            Arc::new(Shared { folder, begun, held, has_refused, is_closing, round, writer });
        let theirs = shared.clone();
        let writer = thread::Builder::new().name("muster-takes".into()).spawn(move || theirs.run());
        Ok(Self { shared, writer: Mutex::new(Some(writer?)) })
    }

    /// None if too much is waiting for the disk.
    pub fn begin(&self, began: Time, label: impl FnOnce() -> Label) -> Option<Take> {
        if self.shared.held.load(Ordering::Relaxed) >= MAX_HELD {
            self.shared.has_refused.store(true, Ordering::Relaxed);
            return None;
        }
        let queue = Queue { label: label(), is_fixed: false, began, frames: Vec::new(), count: 0 };
        let queue = Arc::new(Mutex::new(queue));
        lock(&self.shared.begun).push(queue.clone());
        Some(Take { shared: self.shared.clone(), queue })
    }

    /// Why talk is not reaching the disk at present.
    pub fn trouble(&self) -> Option<String> {
        let (at, failure) = lock(&self.shared.round).clone();
        let is_stalled = now() > at + STALLED && self.shared.held.load(Ordering::Relaxed) > 0;
        let cause = failure.or(is_stalled.then(|| "the disk has stalled".into()))?;
        Some(format!("Cannot record to {:?}: {cause}", self.shared.folder))
    }

    /// Says so if any transmission has been lost for good.
    pub fn loss(&self) -> Option<&'static str> {
        self.shared.has_refused.load(Ordering::Relaxed).then_some(LOST)
    }

    /// Ends every transmission, and leaves complete files on the disk.
    pub fn finish(&self) -> io::Result<()> {
        self.shared.is_closing.store(true, Ordering::Relaxed);
        let Some(writer) = lock(&self.writer).take() else { return Ok(()) };
        writer.thread().unpark();
        writer.join().expect("it does not panic")
    }
}

impl Recording for Take {
    fn add(&self, now: Time, frame: &Frame, label: &dyn Fn() -> Label) -> bool {
        let queue = &mut *lock(&self.queue);
        queue.frames.push((now, frame.clone()));
        queue.count += 1;
        self.shared.held.fetch_add(1, Ordering::Relaxed);
        if queue.count == 1 {
            self.shared.writer.get().into_iter().for_each(Thread::unpark);
        }
        if !queue.is_fixed && queue.count.is_multiple_of(RELABEL) && now < queue.began + REORDER {
            let before = label::path(&queue.label, &self.shared.folder);
            queue.label = Label { nonce: queue.label.nonce, ..label() };
            return label::path(&queue.label, &self.shared.folder) != before;
        }
        false
    }

    fn path(&self) -> PathBuf {
        label::path(&lock(&self.queue).label, &self.shared.folder)
    }
}

impl Shared {
    fn run(&self) -> io::Result<()> {
        self.writer.get_or_init(thread::current);
        let mut jobs = VecDeque::<Job>::new();
        loop {
            let (now, is_closing) = (now(), self.is_closing.load(Ordering::Relaxed));
            let begun = mem::take(&mut *lock(&self.begun));
            jobs.extend(begun.into_iter().map(Job::new));
            jobs.iter_mut().for_each(|job| job.take_frames(now, &self.folder, is_closing));
            // The first failure ends the round, and goes to the back, so that no one file holds up the rest.
            let failed = jobs.iter_mut().take(MAX_OPEN).position(|job| !job.write(now));
            let failed = failed.and_then(|at| jobs.remove(at));
            jobs.retain(|job| {
                let released = if job.is_done() { lock(&job.queue).count } else { 0 };
                self.held.fetch_sub(released, Ordering::Relaxed);
                !job.is_done()
            });
            match failed {
                Some(mut job) if is_closing => {
                    jobs.iter_mut().for_each(|job| _ = job.write(now));
                    return Err(job.trouble.take().expect("it has failed"));
                }
                None if is_closing && jobs.is_empty() => return Ok(()),
                failed => jobs.extend(failed),
            }
            let failure = jobs.iter().find_map(|job| job.trouble.as_ref());
            let syncing = jobs.iter().flat_map(|job| &job.open).filter(|it| it.syncing.is_some());
            let answered_at = syncing.map(|it| it.synced_at).min().unwrap_or_else(muster_node::now);
            *lock(&self.round) = (answered_at, failure.map(ToString::to_string));
            let rest = WRITE_EVERY.saturating_sub(muster_node::now() - now);
            thread::park_timeout(if is_closing { WRITE_EVERY / 20 } else { rest });
        }
    }
}

impl OpenFile {
    fn new(file: File, now: Time) -> Self {
        Self { file: file.into(), written: 0, synced: 0, synced_at: now, syncing: None }
    }

    /// Gives `path` to a new file that plays. One that is there is replaced only if it `is_ours`.
    fn put(path: &Path, is_ours: bool, bytes: &[u8], now: Time) -> io::Result<Self> {
        if !is_ours && path.exists() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        fs::create_dir_all(path.parent().expect("it is in a day's folder"))?;
        let draft = path.with_extension(DRAFT);
        Self::begin(&draft, bytes, now)
            .and_then(|open| fs::rename(&draft, path).map(|()| open))
            .inspect_err(|_| _ = fs::remove_file(&draft))
    }

    /// Writes the first sound, and waits for its sync until the round that began `now` is over.
    fn begin(path: &Path, bytes: &[u8], now: Time) -> io::Result<Self> {
        let open = Self::new(open_or_create(path)?, now);
        write_at(&open.file, 0, bytes)?;
        let (file, (busy, idle)) = (open.file.clone(), mpsc::channel::<()>());
        // Nothing counts as synced until the name is too.
        let sync = thread::Builder::new().spawn(move || (file.sync_all().map(|()| 0), busy).0)?;
        let _ = idle.recv_timeout(WRITE_EVERY.saturating_sub(muster_node::now() - now));
        Ok(Self { written: bytes.len(), syncing: Some(sync), ..open })
    }
}

impl Job {
    fn new(queue: Arc<Mutex<Queue>>) -> Self {
        let (path, reel, whole, open, trouble) = Default::default();
        Self { queue, path, reel, whole, opening: Some(Opening::default()), open, trouble }
    }

    fn take_frames(&mut self, now: Time, folder: &Path, is_closing: bool) {
        // Asked first, so that no frame can come after the last have been taken.
        let has_ended = is_closing || Arc::strong_count(&self.queue) == 1;
        let queue = &mut *lock(&self.queue);
        if !queue.is_fixed {
            queue.is_fixed = has_ended || queue.began + REORDER <= now;
            (self.path, self.reel) =
                (label::path(&queue.label, folder), Some(label::reel(&queue.label)));
        }
        let Some(reel) = &mut self.reel else { return };
        if let Some(opening) = self.opening.as_mut().filter(|_| !reel.has_sound()) {
            opening.follow(queue);
        }
        if queue.is_fixed {
            queue.frames.drain(..).for_each(|(arrived, frame)| reel.add(arrived, frame));
            reel.wind(now);
        }
        if let Some(reel) = self.reel.take_if(|_| has_ended) {
            self.whole = reel.finish();
        }
    }

    /// Says whether it worked. If not, the next try starts over, since a failed sync may have lost
    /// any part, and whoever makes room may take the folder away.
    fn write(&mut self, now: Time) -> bool {
        let Err(error) = self.try_to_write(now) else { return true };
        (self.open, self.trouble) = (None, Some(error));
        false
    }

    fn try_to_write(&mut self, now: Time) -> io::Result<()> {
        if self.reel.as_ref().is_some_and(|reel| !reel.has_sound()) {
            return self.opening.iter_mut().try_for_each(|it| it.write(&self.path, now));
        }
        let is_ours = self.opening.as_mut().map_or(Ok(true), |it| it.move_to(&self.path))?;
        let folder = self.path.parent().expect("it is in a day's folder");
        // All of it is still in memory, so a file that has been taken away is written anew.
        self.open.take_if(|open| has_left(&open.file, &self.path));
        let has_ended = self.reel.is_none();
        let bytes = self.reel.as_mut().map_or(&self.whole[..], |reel| reel.wind(now));
        let open = match &mut self.open {
            Some(open) => open,
            none if self.opening.is_none() && self.path.exists() => {
                none.insert(OpenFile::new(open_or_create(&self.path)?, now))
            }
            none => none.insert(OpenFile::put(&self.path, is_ours, bytes, now)?),
        };
        self.opening = None;
        if open.written < bytes.len() {
            write_at(&open.file, open.written as u64, &bytes[open.written..])?;
            open.written = bytes.len();
        }
        if let Some(sync) = open.syncing.take_if(|sync| sync.is_finished()) {
            open.synced = sync.join().expect("it does not panic")?;
            self.trouble = None;
        }
        let is_due = has_ended || open.synced == 0 || now >= open.synced_at + SYNC_EVERY;
        if is_due && open.synced < open.written && open.syncing.is_none() {
            let (file, length) = (open.file.clone(), open.written);
            let new = Vec::from_iter(
                folder.ancestors().take(2).filter(|_| open.synced == 0).map(Path::to_owned),
            );
            let sync = move || {
                file.sync_all()?;
                // A drop box cannot be opened, and that must not cost the recording.
                new.iter().flat_map(|it| open_to_sync(it)).for_each(|it| _ = it.sync_all());
                Ok(length)
            };
            (open.synced_at, open.syncing) = (now, Some(thread::Builder::new().spawn(sync)?));
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        self.reel.is_none() && self.open.as_ref().is_some_and(|it| it.synced == self.whole.len())
    }
}

#[cfg(test)]
mod tests;
