//! How far each file of the log has been synced. Without that, a lost end would pass for a power cut's.
//!
//! A note is written after the sync that it tells of, and is not synced itself. So it may be old or
//! missing, but never claims too much. A copy of the folder may take the note long after the file, so
//! the file's own header has the length too, and the lower counts for the file that is still growing.
//! Both lag, since a copy may take the file's size before its header.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use muster_node::files::{open_or_create, write_at};

/// The extension of a note, which stands beside its file.
pub const KIND: &str = "end";

/// With the wait for a sync, this makes the 5 s that a power cut may take unnoticed.
const LAG: Duration = Duration::from_secs(2);

/// The lengths at which an open file has lately been synced, each with when it is to be noted.
#[derive(Default)]
pub struct Unnoted(VecDeque<(Instant, u64)>);

impl Unnoted {
    pub fn push(&mut self, length: u64) {
        self.0.push_back((Instant::now() + LAG, length));
    }

    pub fn take_due(&mut self) -> Option<u64> {
        Some(std::iter::from_fn(|| self.0.pop_front_if(|it| it.0 <= Instant::now())).last()?.1)
    }

    pub fn next_due(&self) -> Option<Instant> {
        Some(self.0.front()?.0)
    }

    pub fn last(&self) -> Option<u64> {
        Some(self.0.back()?.1)
    }
}

pub fn note(file: &Path, length: u64) -> io::Result<()> {
    write_at(&open_or_create(&file.with_extension(KIND))?, 0, text(length).as_bytes())
}

/// Zero if it is not known.
pub fn read(file: &Path) -> u64 {
    let note = fs::read_to_string(file.with_extension(KIND)).unwrap_or_default();
    let length = note.split_once(' ').and_then(|(length, _)| length.parse().ok());
    length.filter(|length| note == text(*length)).unwrap_or(0)
}

/// The first line of a file. It is always as long, so that it can be written over.
pub fn header(version: u32, synced: u64) -> String {
    format!("{{\"muster_log\":{version},\"synced\":{synced:<12}}}\n")
}

/// Whether a file's `bytes` begin with such a line.
pub fn is_header(bytes: &[u8], version: u32) -> bool {
    let blank = header(version, 0);
    let (start, _) = blank.rsplit_once(':').expect("it has fields");
    bytes.starts_with(start.as_bytes()) && bytes.get(blank.len() - 1) == Some(&b'\n')
}

/// It is always as long, and has a check.
fn text(length: u64) -> String {
    format!("{length:020} {:08x}\n", crc32fast::hash(&length.to_le_bytes()))
}
