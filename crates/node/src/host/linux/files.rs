//! Files that only their owner can open.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::errno::Errno;

use super::Linux;
use super::place::place_of;
use crate::{FileKind, Files, FolderLock, OpenFile, Place};

impl Files for Linux {
    fn make_folder(&self, path: &Path) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)
    }

    fn sync_folder(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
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
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        Ok(Box::new(Writable(file)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    /// Locking the folder itself leaves no lock file that somebody could tidy away.
    fn lock(&self, path: &Path) -> io::Result<Box<dyn FolderLock>> {
        let folder = File::open(path)?;
        folder.try_lock()?;
        Ok(Box::new(Locked(folder)))
    }
}

struct Writable(File);

impl OpenFile for Writable {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn set_len(&mut self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let (named, open) = (path.metadata()?, self.0.metadata()?);
        Ok((named.dev(), named.ino()) == (open.dev(), open.ino()))
    }
}

struct Locked(File);

impl FolderLock for Locked {
    fn place(&self) -> Place {
        place_of(&self.0)
    }
}

/// A child that another thread is starting shares the descriptor, so closing it is not enough.
impl Drop for Locked {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    let errno = error.raw_os_error().map(Errno::from_raw);
    matches!(errno, Some(Errno::EIO | Errno::EBADMSG | Errno::EUCLEAN))
}
