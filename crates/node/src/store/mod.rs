//! What a peer keeps on disk: one record for each call.

mod disk;
mod format;

use std::collections::BTreeMap;
use std::io;

use data_encoding::HEXLOWER;

pub use self::disk::{Disk, Folder};
use self::format::{Tail, Unreadable};
use crate::{CallId, Peer, Time, Write};

const RECORD: &str = "call";
const DAMAGED: &str = "damaged";

/// The records of one peer's calls. Every method waits for the disk.
pub struct Store<D> {
    disk: D,
    /// The records that can be appended to: all before each tail is known to be synced.
    tails: BTreeMap<CallId, Tail>,
}

/// One call's record, as it was found.
#[derive(Debug, PartialEq, Eq)]
pub struct Record {
    /// The call.
    pub call: CallId,
    /// Its entries, oldest first, or none if the record was damaged.
    pub entries: Option<Vec<Vec<u8>>>,
}

/// Why the saved calls cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A record is in another release's format. Nothing has been changed.
    #[error(
        "the saved call {file} has format {found}, and this version of Muster reads format {}: \
         run the version that wrote it, or use another home",
        format::VERSION
    )]
    Version {
        /// The record's file name.
        file: String,
        /// Its format.
        found: u32,
    },
    /// The disk refused.
    #[error("cannot read the saved calls: {0}")]
    Io(#[from] io::Error),
}

impl<D: Disk> Store<D> {
    /// A store over `disk`. Call [`Self::restore`] or [`Self::load`] before anything else.
    pub fn new(disk: D) -> Self {
        Self { disk, tails: BTreeMap::new() }
    }

    /// Returns `peer` to each saved call, and names the calls whose records were damaged.
    pub fn restore(&mut self, peer: &mut Peer, now: Time) -> Result<Vec<CallId>, StoreError> {
        let mut lost = Vec::new();
        for Record { call, entries } in self.load()? {
            if entries.is_none_or(|entries| peer.restore(now, call, &entries).is_err()) {
                self.set_aside(call);
                lost.push(call);
            }
        }
        Ok(lost)
    }

    /// Reads every record, in order of call id.
    pub fn load(&mut self) -> Result<Vec<Record>, StoreError> {
        let mut calls: Vec<_> = self.disk.list()?.iter().filter_map(|name| call_of(name)).collect();
        calls.sort();
        // A killed process may have left writes that are readable but not yet durable.
        let names_synced = calls.is_empty() || self.disk.sync_folder().is_ok();
        let mut records = Vec::new();
        for call in calls {
            let file = file_name(call, RECORD);
            let entries = match format::parse(call, &self.disk.read(&file)?) {
                Ok((entries, tail)) => {
                    if names_synced && self.disk.sync(&file).is_ok() {
                        self.tails.insert(call, tail);
                    }
                    Some(entries)
                }
                Err(Unreadable::Damaged) => None,
                Err(Unreadable::Version(found)) => return Err(StoreError::Version { file, found }),
            };
            records.push(Record { call, entries });
        }
        Ok(records)
    }

    /// Makes `write` durable. After a failure, only a replacement can succeed.
    pub fn save(&mut self, call: CallId, write: &Write) -> io::Result<()> {
        let tail = match (write, self.tails.remove(&call)) {
            (Write::Append(entry), Some(tail)) => self.append(call, tail, entry)?,
            (Write::Append(_), None) if self.disk.list()?.contains(&file_name(call, RECORD)) => {
                return Err(io::Error::other("the record must be replaced after a failed write"));
            }
            (Write::Append(entry) | Write::Replace(entry), _) => self.replace(call, entry)?,
        };
        self.tails.insert(call, tail);
        Ok(())
    }

    /// Deletes a call's record, if there is one.
    pub fn forget(&mut self, call: CallId) -> io::Result<()> {
        self.tails.remove(&call);
        let record = file_name(call, RECORD);
        for name in [disk::draft_of(&record), file_name(call, DAMAGED), record] {
            disk::remove_if_present(&mut self.disk, &name)?;
        }
        self.disk.sync_folder()
    }

    /// The disk underneath.
    pub fn disk(&mut self) -> &mut D {
        &mut self.disk
    }

    /// Gives the disk back.
    pub fn into_disk(self) -> D {
        self.disk
    }

    fn append(&mut self, call: CallId, mut tail: Tail, entry: &[u8]) -> io::Result<Tail> {
        let file = file_name(call, RECORD);
        let (at, bytes) = tail.append(entry);
        self.disk.write(&file, at, &bytes)?;
        self.disk.sync(&file)?;
        // The mark must never be ahead of the data, so it follows the sync. The entry is durable
        // whether or not the mark is written.
        let (at, mark) = tail.mark();
        let _ = self.disk.write(&file, at, &mark);
        Ok(tail)
    }

    fn replace(&mut self, call: CallId, entry: &[u8]) -> io::Result<Tail> {
        let (bytes, tail) = format::create(call, entry);
        self.disk.replace(&file_name(call, RECORD), &bytes)?;
        Ok(tail)
    }

    /// Keeps a damaged record for a person to look at. If that fails, it is just found again.
    fn set_aside(&mut self, call: CallId) {
        self.tails.remove(&call);
        let _ = self.disk.rename(&file_name(call, RECORD), &file_name(call, DAMAGED));
    }
}

fn file_name(call: CallId, kind: &str) -> String {
    format!("{call}.{kind}")
}

fn call_of(file_name: &str) -> Option<CallId> {
    let (hex, RECORD) = file_name.split_once('.')? else { return None };
    Some(CallId(HEXLOWER.decode(hex.as_bytes()).ok()?.try_into().ok()?))
}
