//! Lists that must never get shorter unnoticed, since they say whom to keep out.
//!
//! Each is kept twice, in the format of a record, which tells a torn append from damage. One whole
//! copy mends the other. With none, the list is refused: to go on without it would open the door.

use std::io;

use muster_link::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::format::{self, Tail, Unreadable};
use super::{Disk, StoreError};
use crate::{CallId, Digest};

/// A list of `T` in two files.
pub(crate) struct MirroredList<T> {
    /// The spare comes first, and is written first. So the other never has today's format alone.
    pub files: [&'static str; 2],
    /// Reads the other as format 1 wrote it, if there is no spare.
    pub first_format: fn(&[u8]) -> Option<Vec<T>>,
}

/// For each file that holds the whole list, where its next append goes.
type Tails = [Option<Tail>; 2];

impl<T: Serialize + DeserializeOwned + Clone> MirroredList<T> {
    /// The list, from files that `read` gives. It changes nothing, so a peer may be running.
    pub fn peek(
        &self,
        read: impl FnMut(&str) -> io::Result<Vec<u8>>,
    ) -> Result<Vec<T>, StoreError> {
        Ok(self.read(read)?.0)
    }

    /// The list. A copy that is damaged or behind is written again, if the disk allows.
    pub fn load(&self, disk: &mut impl Disk) -> Result<Vec<T>, StoreError> {
        let (held, tails) = self.read(|name| disk.read(name))?;
        let stale = self.files.iter().zip(tails).filter(|(_, tail)| tail.is_none());
        let mut stale = stale.filter(|_| !held.is_empty());
        _ = stale.try_for_each(|(file, _)| self.rewrite(disk, file, &held));
        Ok(held)
    }

    /// Moves `new` into the list. After a failure, some of it may be in both.
    pub fn add(&self, disk: &mut impl Disk, new: &mut Vec<T>) -> io::Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        let (held, tails) = self.read(|name| disk.read(name)).map_err(io::Error::other)?;
        self.files.iter().zip(tails).try_for_each(|(file, tail)| match tail {
            Some(tail) => {
                super::append(disk, file, tail, &wire::encode(new))?;
                // A killed process may have left the file's name unsynced.
                disk.sync_folder()
            }
            None => self.rewrite(disk, file, &[&held[..], new].concat()),
        })?;
        new.clear();
        Ok(())
    }

    fn rewrite(&self, disk: &mut impl Disk, file: &str, all: &[T]) -> io::Result<()> {
        disk.replace(file, &format::create(self.id(), &wire::encode(all)).0)
    }

    fn read(
        &self,
        mut read: impl FnMut(&str) -> io::Result<Vec<u8>>,
    ) -> Result<(Vec<T>, Tails), StoreError> {
        let [spare, main] = self.files.map(|name| match read(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        });
        let files = [spare?, main?];
        let copies = [self.parse(0, &files[0])?, self.parse(1, &files[1])?];
        let longest = copies.iter().flatten().map(|(items, _)| items).max_by_key(|it| it.len());
        let held = longest.cloned().or_else(|| match &files {
            [None, None] => Some(Vec::new()),
            [None, Some(old)] => (self.first_format)(old),
            [Some(_), _] => None,
        });
        let held = held.ok_or(StoreError::Damaged(self.files[1]))?;
        let tails = copies.map(|it| it.filter(|it| it.0.len() == held.len()).map(|it| it.1));
        Ok((held, tails))
    }

    fn parse(
        &self,
        at: usize,
        file: &Option<Vec<u8>>,
    ) -> Result<Option<(Vec<T>, Tail)>, StoreError> {
        match file.as_ref().map(|file| format::parse(self.id(), file)) {
            Some(Ok((_, entries, tail))) => {
                let entries = entries.iter().map(|entry| wire::decode::<Vec<T>>(entry));
                Ok(entries.collect::<Option<Vec<_>>>().map(|all| (all.concat(), tail)))
            }
            Some(Err(Unreadable::Version(found))) => {
                Err(StoreError::Version { file: self.files[at].to_owned(), found })
            }
            Some(Err(Unreadable::Damaged)) | None => Ok(None),
        }
    }

    /// What the checks start from, so that one list's file is never taken for another's.
    fn id(&self) -> CallId {
        CallId(*Digest::of("muster ledger", self.files[1]).0.first_chunk().expect("32 bytes"))
    }
}
