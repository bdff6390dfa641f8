//! The little that the store needs of a file system.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// One flat folder of files.
///
/// A power loss may lose or garble any byte written since its file's last [`Self::sync`], and undo
/// any creation, renaming or removal since the last [`Self::sync_folder`]. It harms nothing else.
pub trait Disk {
    /// The names of the files.
    fn list(&mut self) -> io::Result<Vec<String>>;
    /// A whole file.
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>>;
    /// Writes into a file, creating or extending it as needed.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes a file's contents durable.
    fn sync(&mut self, name: &str) -> io::Result<()>;
    /// Renames a file in one step, replacing any of that name.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file. Fails with [`io::ErrorKind::NotFound`] if there is none.
    fn remove(&mut self, name: &str) -> io::Result<()>;
    /// Makes the folder's list of names durable.
    fn sync_folder(&mut self) -> io::Result<()>;

    /// Durably replaces a whole file. A crash leaves the old one or the new.
    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = draft_of(name);
        remove_if_present(self, &draft)?;
        self.write(&draft, 0, bytes)?;
        self.sync(&draft)?;
        self.rename(&draft, name)?;
        self.sync_folder()
    }
}

/// A real folder, private to its owner.
pub struct Folder {
    path: PathBuf,
    open: BTreeMap<String, File>,
}

impl Folder {
    /// Opens the folder, and makes it and its parents if they are missing.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        if !path.is_dir() {
            DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            File::open(path.join(".."))?.sync_all()?;
        }
        Ok(Self { path, open: BTreeMap::new() })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    fn file(&mut self, name: &str) -> io::Result<&File> {
        if !self.open.contains_key(name) {
            let mut options = File::options();
            options.write(true).create(true).truncate(false).mode(0o600);
            self.open.insert(name.to_owned(), options.open(self.path.join(name))?);
        }
        Ok(&self.open[name])
    }
}

impl Disk for Folder {
    fn list(&mut self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        fs::read(self.path.join(name))
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file(name)?.write_all_at(bytes, offset)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file(name)?.sync_data()
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.open.remove(from);
        self.open.remove(to);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        fs::remove_file(self.path.join(name))
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

pub(super) fn draft_of(name: &str) -> String {
    format!("{name}.new")
}

pub(super) fn remove_if_present(disk: &mut (impl Disk + ?Sized), name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
