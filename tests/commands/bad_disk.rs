//! A folder whose disk fails on demand. It needs no root: `bad_disk.c` stands before the C library.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::Preload;

pub struct BadDisk {
    folder: PathBuf,
    library: Preload,
}

#[derive(Clone, Copy)]
pub enum Fault {
    /// Writes wait.
    Stalled,
    /// `fsync` waits.
    SlowToSync,
    /// `fdatasync` waits, and with it each append to a call's record.
    SlowToAppend,
    /// Writes and new folders fail.
    Full,
    /// A look at a name fails.
    NoStat,
    /// `fsync` fails.
    NoSync,
    /// The log's writes seem to work and leave zeros, and only its syncs fail.
    LosesWrites,
    /// A socket can be made only once a file has been removed.
    NoInodes,
}

impl BadDisk {
    pub fn at(folder: &Path) -> Self {
        fs::create_dir_all(folder).unwrap();
        Self { folder: folder.canonicalize().unwrap(), library: Preload::of("bad_disk") }
    }

    pub fn path(&self, name: &str) -> String {
        self.folder.join(name).display().to_string()
    }

    /// Only such a command meets the faults.
    pub fn under(&self, mut command: Command) -> Command {
        command.env("BAD_DISK", &self.folder);
        self.library.under(command)
    }

    pub fn begin(&self, fault: Fault) {
        fs::write(self.flag(fault), "").unwrap();
    }

    pub fn end(&self, fault: Fault) {
        fs::remove_file(self.flag(fault)).unwrap();
    }

    fn flag(&self, fault: Fault) -> PathBuf {
        self.folder.join(match fault {
            Fault::Stalled => "stalled",
            Fault::SlowToSync => "slow-to-sync",
            Fault::SlowToAppend => "slow-to-append",
            Fault::Full => "full",
            Fault::NoStat => "no-stat",
            Fault::NoSync => "no-sync",
            Fault::LosesWrites => "loses-writes",
            Fault::NoInodes => "no-inodes",
        })
    }
}
