//! Files on Linux and macOS, where a mode makes them private.

use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use nix::errno::Errno;

use super::FileId;

const PRIVATE: u32 = 0o600;

pub(super) fn make_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Makes a file that only its owner can open. It fails if the name is taken.
pub fn create_new(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(PRIVATE).open(path)
}

/// Opens a file to write it, and keeps what it holds. A missing one is made private.
pub fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(PRIVATE).open(path)
}

/// Shuts everybody but its owner out of the open `file`, which has this path.
pub fn make_private(file: &File, _path: &Path) -> io::Result<()> {
    file.set_permissions(Permissions::from_mode(PRIVATE))
}

/// Opens a file or a folder so that it can be synced.
pub fn open_to_sync(path: &Path) -> io::Result<File> {
    File::open(path)
}

/// Opens what stands for a folder in a lock. It is the folder itself, which nobody tidies away.
pub fn open_to_lock(folder: &Path) -> io::Result<File> {
    File::open(folder)
}

/// Writes all of `bytes`, and extends the file as needed.
pub fn write_at(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

/// Which file is open.
pub fn id_of(file: &File) -> io::Result<FileId> {
    file.metadata().map(id)
}

/// Which file has this name.
pub fn id_at(path: &Path) -> io::Result<FileId> {
    path.metadata().map(id)
}

fn id(file: Metadata) -> FileId {
    FileId { volume: file.dev(), number: file.ino() }
}

pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    match error.raw_os_error().map(Errno::from_raw) {
        Some(Errno::EIO | Errno::EBADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::EUCLEAN) => true,
        _ => false,
    }
}
