//! What a log's folder holds that has yet to become lines. Neither kind takes room on the disk.
//! Readers take it for lines, and the next peer writes those.

use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use jiff::Timestamp;
use muster_node::files::open_or_create;
use muster_node::{Bequest, CallId, Disk, Folder};

use super::{LogEntry, Moment, NOWHERE, recovery};

/// An empty file, which is there while rows are only in memory because the disk has refused them.
const BEHIND: &str = "behind";

/// One such file: that mark, or the notes of the home's last holder.
pub struct Arrears {
    pub file: PathBuf,
    /// When it was last written.
    pub at: Moment,
    /// The log may have some of them.
    pub rows: Vec<(CallId, LogEntry)>,
}

/// Oldest first.
pub fn read(folder: &Path) -> Vec<Arrears> {
    let read = |entry: fs::DirEntry| {
        let rows = if entry.file_name() == BEHIND {
            vec![(NOWHERE, LogEntry::Lost)]
        } else {
            let Bequest { holder, board } = Bequest::read(&entry.path())?;
            recovery::rows(&board, holder, |_| None)
        };
        let age = entry.metadata().ok()?.modified().ok()?.duration_since(UNIX_EPOCH);
        let time = Timestamp::UNIX_EPOCH.checked_add(age.unwrap_or_default()).unwrap_or_default();
        let steady = Some((0, time.as_microsecond().unsigned_abs()));
        Some(Arrears { file: entry.path(), at: Moment { time, steady }, rows })
    };
    let mut all =
        Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().filter_map(read));
    all.sort_by_key(|it| it.at.time);
    all
}

/// Notes that rows up to now are waiting for the disk. Gives the file to delete once it has them.
pub fn mark_behind(folder: &Path) -> PathBuf {
    let file = folder.join(BEHIND);
    let mark = || -> io::Result<()> {
        let mut folder = Folder::open(folder)?;
        open_or_create(&file)?.set_modified(SystemTime::now())?;
        folder.sync_folder()
    };
    // A disk that refuses even this can be told nothing.
    let _ = mark();
    file
}
