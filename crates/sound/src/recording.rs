//! The files of `--speaker FILE`. They are the call in the clear, and there is no other copy of it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::RangeFrom;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender, TrySendError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use muster_node::files::{has_left, make_private, open_or_create, open_to_sync};
use muster_voice::file::Writer;
use muster_voice::{BLOCK, Block};

use super::lock;

/// A sync that has taken this long has stalled.
const STALLED: Duration = Duration::from_secs(60);
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// The length of a WAV with no sound.
const HEADER: u64 = 44;
/// The blocks that may wait for a disk that stalls: a minute.
const QUEUE: usize = 6_000;
const SILENCE: Block = [0.0; BLOCK];

/// WAVs that are written and synced as they grow, by two threads, so that no sound waits for the
/// disk and no write for a sync. Each block has its place, and a place that gets none is silent.
pub struct Recording {
    /// Dropping it has the threads write the rest, sync once more, and end.
    blocks: SyncSender<(u64, Block)>,
    writer: JoinHandle<io::Result<()>>,
    syncing_since: Arc<Mutex<Option<Instant>>>,
}

/// What has become of a block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Taken {
    Queued,
    /// It is queued, but a sync has hung for so long that a power cut would take much.
    Unsynced,
    /// The disk has stalled for too long.
    Dropped,
    /// Nothing more can be written, and [`Recording::finish`] says why.
    Refused,
}

impl Recording {
    /// Records to `wanted`, or beside it if that holds anything, and goes on in a new file whenever
    /// one has `capacity` samples or is taken away. `announce` is given the path of each.
    pub fn start(
        wanted: &Path,
        rate: u32,
        capacity: u32,
        announce: impl Fn(&Path) + Send + 'static,
    ) -> io::Result<Self> {
        let (wanted, mut numbers, (opened, to_sync)) = (wanted.to_owned(), 1.., mpsc::channel());
        let mut next_file = move || {
            let (file, path) = claim(&wanted, &mut numbers)?;
            // A drop box cannot be opened, and that must not cost the recording.
            let folder = path.canonicalize().and_then(|it| open_to_sync(&it.with_file_name(".")));
            folder.into_iter().chain([file.try_clone()?]).for_each(|it| drop(opened.send(it)));
            announce(&path);
            io::Result::Ok((file, path))
        };
        let (mut file, mut path) = next_file()?;
        let mut wav = Writer::wav(file.try_clone()?, rate)?;
        let write = move |block: Option<&Block>| {
            let Some(block) = block else { return wav.flush() };
            if wav.samples() >= capacity || has_left(&file, &path) {
                // A file is synced for the last time once the next has been opened.
                wav.flush()?;
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                (file, path) = next_file()?;
                wav.go_on_in(file.try_clone()?, rate)?;
            }
            wav.write(block)
        };
        let mut files = Vec::new();
        let sync = move || {
            files.drain(..files.len().saturating_sub(1));
            files.extend(to_sync.try_iter());
            files.iter().try_for_each(sync)
        };
        Self::new(write, sync)
    }

    /// `write` is given each block, and then none.
    fn new(
        mut write: impl FnMut(Option<&Block>) -> io::Result<()> + Send + 'static,
        mut sync: impl FnMut() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (going_on, stop) = mpsc::channel::<()>();
        let syncing_since = Arc::<Mutex<_>>::default();
        let since = syncing_since.clone();
        let syncer = thread::Builder::new().name("muster-sync".into()).spawn(move || {
            while stop.recv_timeout(SYNC_EVERY) == Err(RecvTimeoutError::Timeout) {
                *lock(&since) = Some(Instant::now());
                sync()?;
                *lock(&since) = None;
            }
            sync()
        })?;
        let (blocks, queue) = mpsc::sync_channel(QUEUE);
        let writer = thread::Builder::new().name("muster-record".into()).spawn(move || {
            let mut next = 0;
            let filled = queue.into_iter().flat_map(|(place, block)| {
                (std::mem::replace(&mut next, place + 1)..place).map(|_| SILENCE).chain([block])
            });
            let mut wanted = filled.take_while(|_| !syncer.is_finished());
            let written = wanted.try_for_each(|block| write(Some(&block))).and(write(None));
            drop((wanted, going_on));
            written.and(syncer.join().expect("it does not panic"))
        })?;
        Ok(Self { blocks, writer, syncing_since })
    }

    /// Takes the block for `place`, which counts blocks from the start.
    pub fn write(&self, place: u64, block: &Block) -> Taken {
        match self.blocks.try_send((place, *block)) {
            Ok(()) if lock(&self.syncing_since).is_some_and(|it| it.elapsed() > STALLED) => {
                Taken::Unsynced
            }
            Ok(()) => Taken::Queued,
            Err(TrySendError::Full(_)) => Taken::Dropped,
            Err(TrySendError::Disconnected(_)) => Taken::Refused,
        }
    }

    /// Leaves complete files on the disk.
    pub fn finish(self) -> io::Result<()> {
        drop(self.blocks);
        self.writer.join().expect("it does not panic")
    }
}

fn sync(file: &File) -> io::Result<()> {
    match file.sync_all() {
        // There is nothing to sync, as on /dev/null.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        result => result,
    }
}

/// The first of `call.wav`, `call-2.wav` and so on that holds nothing, and is no other recorder's.
/// It uses up `numbers`, so that files stay in order though earlier ones are taken away.
fn claim(wanted: &Path, numbers: &mut RangeFrom<u32>) -> io::Result<(File, PathBuf)> {
    let numbered = |number: u32| {
        let mut name = wanted.file_stem().unwrap_or_default().to_owned();
        name.push(format!("-{number}"));
        wanted.with_file_name(name).with_added_extension(wanted.extension().unwrap_or_default())
    };
    while let Some(number) = numbers.next() {
        let path = if number == 1 { wanted.to_owned() } else { numbered(number) };
        if holds_something(&path) {
            continue;
        }
        let file = open_or_create(&path)?;
        if !file.metadata()?.is_file() {
            // A device is never full, and no file belongs beside it.
            numbers.start -= 1;
            return Ok((file, path));
        }
        if !matches!(file.try_lock(), Err(TryLockError::WouldBlock)) && !holds_something(&path) {
            // It may have been there already. A stick may have no modes.
            let _ = make_private(&file, &path);
            return Ok((file, path));
        }
    }
    unreachable!("no folder holds so many files")
}

/// A start that failed leaves a WAV with no sound, which is nothing.
fn holds_something(path: &Path) -> bool {
    let is_bare = |wav: Vec<u8>| wav.starts_with(b"RIFF") && wav.ends_with(b"data\0\0\0\0");
    path.metadata().is_ok_and(|file| match file.len() {
        HEADER => !fs::read(path).is_ok_and(is_bare),
        length => file.is_file() && length > 0,
    })
}

#[cfg(test)]
mod tests {
    use muster_voice::BLOCK_TIME;

    use super::*;

    /// Records so many blocks of a rising ramp, and gives the files that hold them.
    fn record(wanted: &Path, capacity: u32, blocks: u64) -> Vec<PathBuf> {
        let (taken, paths) = mpsc::channel();
        let announce = move |path: &Path| taken.send(path.to_owned()).unwrap();
        let recording = Recording::start(wanted, 44_100, capacity, announce).unwrap();
        (0..blocks).for_each(|at| _ = recording.write(at, &[at as f32 / 500.0; BLOCK]));
        recording.finish().unwrap();
        paths.into_iter().collect()
    }

    #[test]
    fn a_full_file_is_followed_by_a_new_one_with_no_sample_lost() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        fs::write(path("day-2.wav"), "somebody else's").unwrap();
        let parts = record(&path("day.wav"), 44_100, 250);
        assert_eq!(parts, ["day.wav", "day-3.wav", "day-4.wav"].map(path));
        let samples = |paths: &[PathBuf]| -> Vec<i16> {
            let wavs = paths.iter().map(|path| hound::WavReader::open(path).unwrap());
            wavs.flat_map(hound::WavReader::into_samples).map(Result::unwrap).collect()
        };
        let whole = samples(&record(&path("whole.wav"), u32::MAX, 250));
        assert!(whole.len() > 110_000 && samples(&parts) == whole);
    }

    #[test]
    #[cfg_attr(windows, ignore = "Windows deletes no folder that holds an open file")]
    fn a_recording_whose_folder_is_taken_away_goes_on_in_a_new_file() {
        let top = tempfile::tempdir().unwrap();
        let path = |name: &str| top.path().join("day").join(name);
        fs::create_dir(path("")).unwrap();
        let recording = Recording::start(&path("call.wav"), 48_000, u32::MAX, |_| {}).unwrap();
        fs::remove_dir_all(path("")).unwrap();
        (0..100).for_each(|at| _ = recording.write(at, &[0.5; BLOCK]));
        recording.finish().unwrap();
        assert!(hound::WavReader::open(path("call-2.wav")).unwrap().len() > 47_900);
    }

    #[test]
    fn a_sync_that_hangs_is_reported() {
        let (began, begins) = mpsc::sync_channel(0);
        let hanging = move || Ok(_ = began.send(()).and_then(|()| began.send(())));
        let recording = Recording::new(|_| Ok(()), hanging).unwrap();
        begins.recv().unwrap();
        assert_eq!(recording.write(0, &SILENCE), Taken::Queued);
        *lock(&recording.syncing_since).as_mut().unwrap() -= STALLED;
        assert_eq!(recording.write(1, &SILENCE), Taken::Unsynced);
    }

    #[test]
    fn a_sync_that_fails_ends_the_recording_and_is_reported() {
        let failing = || Recording::new(|_| Ok(()), || Err(ErrorKind::StorageFull.into())).unwrap();
        assert_eq!(failing().finish().unwrap_err().kind(), ErrorKind::StorageFull);
        let recording = failing();
        let mut writes = (0..4_500).inspect(|_| thread::sleep(BLOCK_TIME));
        assert!(
            writes.any(|at| recording.write(at, &SILENCE) == Taken::Refused),
            "it is never synced"
        );
        assert_eq!(recording.finish().unwrap_err().kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn a_minute_of_a_disk_s_stall_is_written_afterwards_and_what_follows_it_keeps_its_place() {
        let (disk, written) = mpsc::sync_channel(0);
        let write =
            move |block: Option<&Block>| disk.send(block.map(|it| it[0])).map_err(io::Error::other);
        let recording = Recording::new(write, || Ok(())).unwrap();
        let is_queued =
            |at: usize| recording.write(at as u64, &[at as f32; BLOCK]) == Taken::Queued;
        assert!((0..QUEUE).all(is_queued));
        let kept = Vec::from_iter((QUEUE..2 * QUEUE).filter(|at| is_queued(*at)));
        assert!(kept.len() <= 1, "only the block that is being written makes room");
        let reader = thread::spawn(|| Vec::from_iter(written.into_iter().flatten()));
        while !is_queued(2 * QUEUE) {
            thread::yield_now();
        }
        recording.finish().unwrap();
        let is_lost = |at| (QUEUE..2 * QUEUE).contains(&at) && !kept.contains(&at);
        let expected = (0..=2 * QUEUE).map(|at| if is_lost(at) { 0.0 } else { at as f32 });
        assert!(reader.join().unwrap().into_iter().eq(expected));
    }

    #[test]
    #[cfg(unix)]
    fn a_file_that_a_failed_start_left_is_used_and_made_private() {
        use std::fs::Permissions;
        use std::os::unix::fs::PermissionsExt;

        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("call.wav");
        Writer::create(&path, 48_000).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert_eq!(record(&path, u32::MAX, 0), [path.as_path()]);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let theirs = folder.path().join("theirs.wav");
        fs::write(&theirs, [b'x'; HEADER as usize]).unwrap();
        assert_ne!(claim(&theirs, &mut (1..)).unwrap().1, theirs);
    }

    #[test]
    fn two_recorders_never_share_a_file_and_a_device_or_an_empty_file_is_used() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("call");
        File::create(&path).unwrap();
        let [first, second] = [(); 2].map(|()| claim(&path, &mut (1..)).unwrap());
        assert_eq!([first.1, second.1], [path.clone(), path.with_file_name("call-2")]);
        #[cfg(unix)]
        assert_eq!(record(Path::new("/dev/null"), u32::MAX, 1), [Path::new("/dev/null")]);
    }
}
