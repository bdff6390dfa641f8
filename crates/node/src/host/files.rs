//! The system's files: private to their owner, and durable, by the same calls everywhere.

#[cfg_attr(unix, path = "files/unix.rs")]
#[cfg_attr(windows, path = "files/windows.rs")]
mod system;

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

pub(crate) use self::system::is_bad_sector;
pub use self::system::{
    create_new, id_at, id_of, make_private, open_or_create, open_to_lock, open_to_sync, write_at,
};
use crate::{FileKind, Files, FolderLock, OpenFile, Place};

/// Tells a file from every other that exists at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    volume: u64,
    number: u64,
}

/// Whether `file` has been deleted, moved or replaced since it was opened at `path`. A file manager
/// deletes by renaming, so it is the name that counts.
pub fn has_left(file: &File, path: &Path) -> bool {
    match (id_at(path), id_of(file)) {
        (Ok(named), Ok(open)) => named != open,
        (Err(error), _) => error.kind() == io::ErrorKind::NotFound,
        _ => false,
    }
}

/// The disk of the system that this process runs on.
pub(super) struct SystemFiles;

impl Files for SystemFiles {
    fn make_folder(&self, path: &Path) -> io::Result<()> {
        system::make_folder(path)
    }

    fn sync_folder(&self, path: &Path) -> io::Result<()> {
        open_to_sync(path)?.sync_all()
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(path)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn look(&self, path: &Path) -> io::Result<FileKind> {
        Ok(match path.metadata()? {
            found if found.is_file() => FileKind::File(found.len()),
            found if found.is_dir() => FileKind::Folder,
            _ => FileKind::Other,
        })
    }

    fn reader(&self, path: &Path) -> io::Result<Box<dyn Read>> {
        Ok(Box::new(File::open(path)?))
    }

    fn writer(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(Writable(open_or_create(path)?)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn lock(&self, path: &Path) -> io::Result<Box<dyn FolderLock>> {
        let folder = open_to_lock(path)?;
        folder.try_lock()?;
        Ok(Box::new(Locked(folder)))
    }
}

struct Writable(File);

impl OpenFile for Writable {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        write_at(&self.0, offset, bytes)
    }

    fn set_len(&mut self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(id_at(path)? == id_of(&self.0)?)
    }
}

struct Locked(File);

impl FolderLock for Locked {
    fn place(&self) -> Place {
        place_on(&self.0, super::system::hardware())
    }
}

/// A child that another thread is starting shares the descriptor, so closing it is not enough.
impl Drop for Locked {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// What shows that a home is still where it was: the same folder, on the same hardware.
///
/// No copy of the files has the folder's number and birth time. An image of the disk does, so each mark
/// also holds a part of the `hardware`, which is not on the disk.
pub(super) fn place_on(folder: &File, hardware: Vec<Vec<u8>>) -> Place {
    // A file's number is used again, so without a birth time there is no telling.
    let folder = id_of(folder).and_then(|id| Ok((id.number, folder.metadata()?.created()?)));
    Place::new(folder.iter().flat_map(|folder| hardware.iter().map(move |part| (folder, part))))
}
