//! A record on disk that a SIGKILL cannot cut short, at one system call for every 8 KB.
//!
//! The file starts with a shared mapping that holds the record's length and its newest bytes. Each
//! time that those fill a chunk, the chunk is appended to the file. The kernel keeps what a dead
//! process wrote to the mapping, and the mapping is too small to weigh on the peer's memory figure.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

use memmap2::MmapMut;

use super::{LifeRecord, Sink};

const HEAD: usize = 8192;
const LENGTH: usize = 8;
const CHUNK: usize = HEAD - LENGTH;

/// The [`Sink`] of a real peer.
pub struct RecordFile {
    file: File,
    head: MmapMut,
    length: usize,
}

impl RecordFile {
    /// Creates the file, which must not exist yet.
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = File::create_new(path)?;
        file.set_len(HEAD as u64)?;
        file.seek(SeekFrom::End(0))?;
        // SAFETY: the file is new and is this process's alone. It only grows, and only the mapping
        // writes to the mapped part.
        #[allow(unsafe_code)]
        let head = unsafe { MmapMut::map_mut(&file)? };
        Ok(Self { file, head, length: 0 })
    }

    /// Reads the record of a peer that has stopped, in whatever way.
    pub fn read(path: &Path) -> io::Result<LifeRecord> {
        let mut bytes = fs::read(path)?;
        if bytes.len() < HEAD {
            return Ok(LifeRecord::default());
        }
        let head: Vec<u8> = bytes.drain(..HEAD).collect();
        let (length, newest) = head.split_first_chunk().expect("the head starts with the length");
        let length = u64::from_le_bytes(*length) as usize;
        // After a real power loss the head may be newer than the chunks before it, or older.
        if bytes.len() / CHUNK == length / CHUNK {
            bytes.truncate(length / CHUNK * CHUNK);
            bytes.extend_from_slice(&newest[..length % CHUNK]);
        }
        Ok(bytes.into())
    }
}

impl Sink for RecordFile {
    /// # Panics
    /// If the file cannot be written: a run with a hole in its records would be judged wrongly.
    fn append(&mut self, mut entry: &[u8]) {
        while !entry.is_empty() {
            let free = &mut self.head[LENGTH + self.length % CHUNK..];
            let (part, rest) = entry.split_at(entry.len().min(free.len()));
            free[..part.len()].copy_from_slice(part);
            self.length += part.len();
            entry = rest;
            if self.length.is_multiple_of(CHUNK) {
                self.file.write_all(&self.head[LENGTH..]).expect("the record can be written");
            }
        }
        // A kill may fall between any two instructions, so the length must follow the bytes.
        compiler_fence(Ordering::Release);
        self.head[..LENGTH].copy_from_slice(&(self.length as u64).to_le_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_entry_is_readable_as_soon_as_it_is_appended() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record");
        let (mut file, mut written) = (RecordFile::create(&path).unwrap(), Vec::new());
        for (fill, length) in [5, CHUNK - 5, 1, 3 * CHUNK, 700, CHUNK].into_iter().enumerate() {
            let entry = vec![fill as u8 + 1; length];
            file.append(&entry);
            written.extend(entry);
            assert_eq!(RecordFile::read(&path).unwrap().bytes, written);
        }
    }
}
