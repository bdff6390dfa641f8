//! Lists that must never get shorter unnoticed, since they say whom to keep out.
//!
//! Each is kept twice, in the format of a record, which tells a torn append from damage. One whole
//! copy mends the other, and two that have gone different ways are joined. With none, the list is
//! refused: to go on without it would open the door.

use std::io;

use muster_base::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::disk::is_damage;
use super::format::{self, Tail, Unreadable};
use super::{Disk, StoreError};
use crate::{BranchId, Digest};

/// A shorter list is read before each write, which mends any damage at once. A longer one is read once in a run.
const LONG: usize = 4_096;

/// A list of `T` in two files.
pub(crate) struct MirroredList<T> {
    /// The spare comes first, and is written first. So the other never has today's format alone.
    pub files: [&'static str; 2],
    /// What it is written as. Rises whenever the layout of `T` changes.
    pub version: u32,
    /// Reads the other as format 1 wrote it, if there is no spare.
    pub first_format: fn(&[u8]) -> Option<Vec<T>>,
    /// How many have ever been added.
    pub count: fn(&[T]) -> usize,
    /// A much shorter list that says the same and has the same count, if there is one.
    pub condense: Option<Condense<T>>,
    /// Whether condensing never drops it.
    pub lasts: fn(&T) -> bool,
}

type Condense<T> = fn(&[T]) -> Option<Vec<T>>;

/// What has yet to be done to a list.
pub(super) struct Backlog<T> {
    /// In neither file.
    pub new: Vec<T>,
    /// Whether both files are known to be alike, and durable.
    settled: bool,
    /// Where their next appends go, if the list is [`LONG`] and nothing has failed since it was read.
    tails: Option<[Tail; 2]>,
}

/// For each file that is known to hold the whole list durably, where its next append goes.
type Tails = [Option<Tail>; 2];

/// What reading one file gave.
enum Found {
    Missing,
    Unreadable,
    Bytes(Vec<u8>),
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { new: Vec::new(), settled: false, tails: None }
    }
}

impl<T: Serialize + DeserializeOwned + Clone> MirroredList<T> {
    /// The list, from files that `read` gives. It changes nothing, so a peer may be running.
    pub fn peek(
        &self,
        read: impl FnMut(&str) -> io::Result<Vec<u8>>,
    ) -> Result<Vec<T>, StoreError> {
        Ok(self.read(read)?.0)
    }

    /// Makes the list durable in both files, with all that is new. It mends a copy that is damaged
    /// or behind. After a failure, some of what is new may be listed twice.
    pub(super) fn settle(&self, disk: &mut impl Disk, backlog: &mut Backlog<T>) -> io::Result<()> {
        if backlog.settled && backlog.new.is_empty() {
            return Ok(());
        }
        backlog.settled = false;
        if let Some(tails) = backlog.tails.take() {
            backlog.tails = Some(self.write(disk, &[], tails.map(Some), &mut backlog.new)?);
            backlog.settled = true;
            return Ok(());
        }
        let (held, tails) = self.read(|name| disk.read(name)).map_err(io::Error::other)?;
        let shorter = self.condense.and_then(|it| it(&[&held[..], &backlog.new].concat()));
        if !(held.is_empty() && backlog.new.is_empty()) {
            let tails = self.write(disk, &held, tails, &mut backlog.new)?;
            backlog.tails = (held.len() >= LONG && self.condense.is_none()).then_some(tails);
        }
        backlog.settled = true;
        if let Some(all) = shorter {
            // Whichever form a failure or a crash leaves in each file, it says the same.
            let _ = self.files.iter().try_for_each(|file| self.rewrite(disk, file, &all).map(drop));
        }
        Ok(())
    }

    /// Makes the files even of an empty list. Their padding is room that a full disk cannot take.
    pub fn reserve(&self, disk: &mut impl Disk) -> io::Result<()> {
        match self.read(|name| disk.read(name)).map_err(io::Error::other)? {
            (_, [Some(_), Some(_)]) => Ok(()),
            (held, tails) => self.write(disk, &held, tails, &mut Vec::new()).map(drop),
        }
    }

    /// Empties `new` if either file takes it: that one can then mend the other.
    fn write(
        &self,
        disk: &mut impl Disk,
        held: &[T],
        [spare, main]: Tails,
        new: &mut Vec<T>,
    ) -> io::Result<[Tail; 2]> {
        let mut write = |file, tail| match tail {
            Some(tail) if new.is_empty() => Ok(tail),
            Some(tail) => super::append(disk, file, tail, &wire::encode(new)),
            None => self.rewrite(disk, file, &[held, new].concat()),
        };
        let spare = match write(self.files[0], spare) {
            Err(error) if main.is_none() => return Err(error),
            spare => spare,
        };
        let main = write(self.files[1], main);
        if spare.is_ok() || main.is_ok() {
            new.clear();
        }
        // A killed process may have left the files' names unsynced.
        let synced = disk.sync_folder();
        let tails = [spare?, main?];
        synced.map(|()| tails)
    }

    fn rewrite(&self, disk: &mut impl Disk, file: &str, all: &[T]) -> io::Result<Tail> {
        let (bytes, tail) = format::create(self.id(), self.version, &wire::encode(all));
        disk.replace(file, &bytes).map(|()| tail)
    }

    fn read(
        &self,
        mut read: impl FnMut(&str) -> io::Result<Vec<u8>>,
    ) -> Result<(Vec<T>, Tails), StoreError> {
        let [spare, main] = self.files.map(|name| match read(name) {
            Ok(bytes) => Ok(Found::Bytes(bytes)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Found::Missing),
            Err(error) if is_damage(&error) => Ok(Found::Unreadable),
            Err(error) => Err(StoreError::reading(name, error)),
        });
        let files = [spare?, main?];
        let copies = [self.parse(0, &files[0])?, self.parse(1, &files[1])?];
        let longest =
            copies.iter().flatten().map(|(items, _)| items).max_by_key(|it| (self.count)(it));
        if let ([Some((spare, _)), Some((main, _))], Some(longest)) = (&copies, longest)
            && [spare, main].iter().any(|it| self.beyond(longest, it).iter().any(self.lasts))
        {
            // The spare stays as it is when a backup is put back, so what the other has gained is later.
            return Ok(([spare, self.beyond(spare, main)].concat(), [None, None]));
        }
        let held = longest.cloned().or_else(|| match &files {
            [Found::Missing, Found::Missing] => Some(Vec::new()),
            [Found::Missing, Found::Bytes(old)] => (self.first_format)(old),
            _ => None,
        });
        let held = held.ok_or(StoreError::Damaged(self.files[1]))?;
        let is_whole = |(items, tail): &(Vec<T>, Tail)| {
            (self.count)(items) == (self.count)(&held) && tail.is_marked()
        };
        let tails = copies.map(|copy| copy.filter(is_whole).map(|(_, tail)| tail));
        Ok((held, tails))
    }

    /// The end of `other`, after the last of its lasting items that `list` has in the same order.
    fn beyond<'a>(&self, list: &[T], other: &'a [T]) -> &'a [T] {
        let mut list = list.iter().map(wire::encode);
        let lasting = other.iter().enumerate().filter(|(_, item)| (self.lasts)(item));
        let shared = lasting.take_while(|(_, item)| {
            let item = wire::encode(item);
            list.any(|it| it == item)
        });
        &other[shared.last().map_or(0, |(at, _)| at + 1)..]
    }

    fn parse(&self, at: usize, file: &Found) -> Result<Option<(Vec<T>, Tail)>, StoreError> {
        let Found::Bytes(file) = file else { return Ok(None) };
        match format::parse(self.id(), self.version, file) {
            Ok((_, entries, tail)) => {
                let entries = entries.iter().map(|entry| wire::decode::<Vec<T>>(entry));
                Ok(entries.collect::<Option<Vec<_>>>().map(|all| (all.concat(), tail)))
            }
            Err(Unreadable::Version(found)) => {
                Err(StoreError::Version { file: self.files[at].to_owned(), found })
            }
            Err(Unreadable::Damaged) => Ok(None),
        }
    }

    /// What the checks start from, so that one list's file is never taken for another's.
    fn id(&self) -> BranchId {
        BranchId(*Digest::of("muster ledger", self.files[1]).0.first_chunk().expect("32 bytes"))
    }
}
