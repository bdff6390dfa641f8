//! A path, together with the machine that it is on.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{FileKind, Files, Machine, OpenFile};

/// Where a file or a folder is. A plain path converts to one on this system.
#[derive(Clone)]
pub struct Location {
    machine: Arc<dyn Machine>,
    path: PathBuf,
}

impl Location {
    /// That of `path` on `machine`.
    pub fn new(machine: Arc<dyn Machine>, path: impl Into<PathBuf>) -> Self {
        Self { machine, path: path.into() }
    }

    /// That of another path on the same machine.
    pub fn with_path(&self, path: impl Into<PathBuf>) -> Self {
        Self::new(self.machine.clone(), path)
    }

    /// That of `name` in this folder.
    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        self.with_path(self.path.join(name))
    }

    /// The machine.
    pub fn machine(&self) -> &Arc<dyn Machine> {
        &self.machine
    }

    /// The path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The names in the folder.
    pub fn list(&self) -> io::Result<Vec<String>> {
        self.files().list(&self.path)
    }

    /// What is there.
    pub fn look(&self) -> io::Result<FileKind> {
        self.files().look(&self.path)
    }

    /// Opens the file to read it.
    pub fn reader(&self) -> io::Result<Box<dyn Read>> {
        self.files().reader(&self.path)
    }

    /// The whole file.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.reader()?.read_to_end(&mut bytes).map(|_| bytes)
    }

    /// The whole file, which must be UTF-8.
    pub fn read_text(&self) -> io::Result<String> {
        io::read_to_string(self.reader()?)
    }

    /// Opens the file to write it, and makes it if it is missing.
    pub fn writer(&self) -> io::Result<Box<dyn OpenFile>> {
        self.files().writer(&self.path)
    }

    /// Removes the file.
    pub fn remove(&self) -> io::Result<()> {
        self.files().remove(&self.path)
    }

    pub(crate) fn files(&self) -> &dyn Files {
        self.machine.files()
    }
}

impl From<&Self> for Location {
    fn from(location: &Self) -> Self {
        location.clone()
    }
}
