//! A home's `calls/`, with the spare copies of its lists kept beside that folder.
//!
//! Each copy of a list mends the other. So whoever puts back an older `calls/` brings back nobody who has been
//! barred or revoked since. See `journal/bugs/bar-lost-with-old-disks.md`.

use std::io;

use super::CALLS;
use crate::store::kept::{BARS, DEEDS, NOTICES};
use crate::store::remove_if_present;
use crate::{Disk, Folder, Location};

const SPARES: [&str; 3] = [NOTICES.files[0], BARS.files[0], DEEDS.files[0]];

/// What a home's [`crate::Store`] is on.
pub struct Calls {
    calls: Folder,
    home: Folder,
    /// Whether a spare's name may have yet to be synced. A killed process may have left one so.
    is_home_unsynced: bool,
}

impl Calls {
    pub(super) fn open(home: &Location) -> io::Result<Self> {
        let (calls, home) = (Folder::open(home.join(CALLS))?, Folder::open(home)?);
        Ok(Self { calls, home, is_home_unsynced: true })
    }

    /// The folder of that file, which is about to be changed.
    fn folder_for(&mut self, name: &str) -> &mut Folder {
        self.is_home_unsynced |= is_spare(name);
        if is_spare(name) { &mut self.home } else { &mut self.calls }
    }
}

/// Reads one of those files. Before format 10 the spares were in `calls/`.
pub(super) fn read(home: &Location, name: &str) -> io::Result<Vec<u8>> {
    let is_moved = is_spare(name) && home.join(name).look().is_ok();
    if is_moved { home.join(name) } else { home.join(CALLS).join(name) }.read()
}

/// Moves the spares out of `calls/`. That takes no room.
pub(super) fn move_spares(home: &Location) -> io::Result<()> {
    for name in SPARES {
        let (old, new) = (home.join(CALLS).join(name), home.join(name));
        if old.look().is_ok() && new.look().is_err() {
            home.files().rename(old.path(), new.path())?;
        }
    }
    Ok(())
}

/// Or the draft of one.
fn is_spare(name: &str) -> bool {
    SPARES.iter().any(|spare| name.starts_with(spare))
}

impl Disk for Calls {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.calls.list()
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        if is_spare(name) { self.home.read(name) } else { self.calls.read(name) }
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.folder_for(name).write(name, offset, bytes)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.folder_for(name).sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.folder_for(to).rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        if is_spare(name) {
            remove_if_present(&mut self.calls, name)?;
        }
        self.folder_for(name).remove(name)
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        if self.is_home_unsynced {
            self.home.sync_folder()?;
            self.is_home_unsynced = false;
        }
        self.calls.sync_folder()
    }
}
