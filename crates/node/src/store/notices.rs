//! The notices that a device holds: a file of text that only grows.
//!
//! Each notice has its own checksum, so a torn write loses only itself, and other members give
//! that one back.

use std::io;

use super::{Disk, Store};
use crate::Notice;

pub(crate) const FILE: &str = "notices";

impl<D: Disk> Store<D> {
    /// Makes notices durable, and any that an earlier call could not.
    pub fn keep(&mut self, notices: &[Notice]) -> io::Result<()> {
        self.unkept.extend(notices.iter().map(|notice| format!("\n{}", notice.text())));
        if !self.unkept.is_empty() {
            let end = self.notices_file()?.len() as u64;
            self.disk.write(FILE, end, self.unkept.as_bytes())?;
            self.disk.sync(FILE)?;
            self.disk.sync_folder()?;
            self.unkept.clear();
        }
        Ok(())
    }

    pub(super) fn notices_file(&mut self) -> io::Result<Vec<u8>> {
        match self.disk.read(FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            file => file,
        }
    }
}

pub(crate) fn parse(file: &[u8]) -> Vec<Notice> {
    Notice::find_all(&String::from_utf8_lossy(file)).into_iter().flatten().collect()
}
