//! What a log's folder holds that has yet to become lines. Neither kind takes room on the disk.
//! Readers take it for lines, and the next peer writes those. The folder may be on a disk of its own,
//! so what it refuses goes to the home.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use jiff::Timestamp;
use muster_node::files::open_or_create;
use muster_node::{Bequest, BranchId, Disk, Folder};

use super::files::FOLDER;
use super::{LogEntry, Moment, NOWHERE, facts};

/// An empty file, which is there while rows are only in memory because the disk has refused them.
const BEHIND: &str = "behind";
/// One that is kept ready to become that, since a disk may refuse new files.
const SPARE: &str = "spare";

/// One such file: that mark, or the notes of the home's last holder.
pub struct Arrears {
    pub file: PathBuf,
    /// When it was last written.
    pub at: Moment,
    /// The log may have some of them.
    pub rows: Vec<(BranchId, LogEntry)>,
}

/// Oldest first.
pub fn read(folder: &Path) -> Vec<Arrears> {
    let read = |entry: fs::DirEntry| {
        let rows = if entry.file_name() == BEHIND {
            vec![(NOWHERE, LogEntry::Lost)]
        } else {
            let Bequest { holder, board } = Bequest::read(&entry.path())?;
            facts::recovered(&board, holder, |_| None).collect()
        };
        let age = entry.metadata().ok()?.modified().ok()?.duration_since(UNIX_EPOCH);
        let time = Timestamp::UNIX_EPOCH.checked_add(age.unwrap_or_default()).unwrap_or_default();
        let steady = Some((0, time.as_microsecond().unsigned_abs()));
        Some(Arrears { file: entry.path(), at: Moment { time, steady }, rows })
    };
    let entries = places(folder).flat_map(fs::read_dir).flatten().flatten();
    let mut all = Vec::from_iter(entries.filter_map(read));
    all.sort_by_key(|it| it.at.time);
    all
}

/// Notes that rows up to now are waiting for the disk. Gives the files to delete once it has them.
pub fn mark_behind(folder: &Path) -> Vec<PathBuf> {
    let mark = |place: &Path| -> io::Result<()> {
        let (mut folder, open) = (Folder::open(place)?, || open_or_create(&place.join(BEHIND)));
        let file = open().or_else(|_| folder.rename(SPARE, BEHIND).and_then(|()| open()))?;
        file.set_modified(SystemTime::now())?;
        folder.sync_folder()
    };
    // A disk that refuses even this can be told nothing.
    let _ = places(folder).any(|place| mark(place).is_ok() || place.join(BEHIND).exists());
    places(folder).map(|place| place.join(BEHIND)).collect()
}

/// Call it while the disk works.
pub fn keep_spare(folder: &Path) {
    let _ = open_or_create(&folder.join(SPARE));
}

/// A log's folder, and its home if it is in one.
fn places(folder: &Path) -> impl Iterator<Item = &Path> {
    folder.ancestors().take(if folder.ends_with(FOLDER) { 2 } else { 1 })
}
