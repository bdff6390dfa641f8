//! The bytes of a record.
//!
//! ```text
//! "MUSTERCL" version check | mark check | mark check | length check entry | ... | zeros
//! ```
//!
//! A checksum alone cannot tell a torn append from a saved entry that has since rotted or been cut
//! off. A mark can: it is a length up to which the file was synced, so a bad entry before it is
//! damage, and one after it was never acknowledged. The two marks are written in turn, so a power
//! loss spoils one at most. Numbers are little-endian, and checks are CRC-32.

use crate::BranchId;

/// All from this one on have had the same layout. Each kind of file has a version of its own, which
/// rises whenever the meaning of its entries changes.
const FIRST_VERSION: u32 = 1;

const MAGIC: &[u8; 8] = b"MUSTERCL";
/// The same in every version, so that another version is never mistaken for damage.
const LABEL: usize = 16;
const MARK: usize = 12;
const HEADER: usize = LABEL + 2 * MARK;
/// Files grow in steps of zeros. An append inside a step changes no metadata, so its sync need not
/// wait for the file system's journal.
const STEP: usize = 64 * 1024;

/// Where a record's next append goes.
pub struct Tail {
    end: usize,
    file_length: usize,
    /// The check of the last entry. Each covers the one before, and the first the call's id, so an
    /// entry counts only in its own place.
    chain: u32,
    /// The older of the two marks.
    next_mark: usize,
    /// The greater of them.
    marked: u64,
}

/// Why some bytes are not a record.
#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    Version(u32),
}

/// A whole file that holds one entry.
pub fn create(branch_id: BranchId, version: u32, entry: &[u8]) -> (Vec<u8>, Tail) {
    let mut tail = Tail::first(branch_id, 0, 0);
    let (_, body) = tail.append(entry);
    let label = checked([MAGIC.as_slice(), &version.to_le_bytes()].concat());
    ([label, tail.mark().1, tail.mark().1, body].concat(), tail)
}

/// The version of a file, which is `newest` at most, and its entries.
pub fn parse(
    branch_id: BranchId,
    newest: u32,
    file: &[u8],
) -> Result<(u32, Vec<Vec<u8>>, Tail), Unreadable> {
    let version = file.get(..LABEL).and_then(verified).and_then(|label| label.strip_prefix(MAGIC));
    let version = match version.and_then(|bytes| bytes.try_into().ok()).map(u32::from_le_bytes) {
        Some(known) if (FIRST_VERSION..=newest).contains(&known) => known,
        Some(other) => return Err(Unreadable::Version(other)),
        None => return Err(Unreadable::Damaged),
    };
    let marks = [LABEL, LABEL + MARK]
        .map(|at| Some(u64::from_le_bytes(verified(file.get(at..at + MARK)?)?.try_into().ok()?)));
    let synced = marks[0].max(marks[1]).ok_or(Unreadable::Damaged)?;
    let mut tail = Tail::first(branch_id, file.len(), usize::from(marks[1] < marks[0]));
    let entries: Vec<_> = std::iter::from_fn(|| tail.read(file)).map(<[u8]>::to_vec).collect();
    if (tail.end as u64) < synced {
        return Err(Unreadable::Damaged);
    }
    Ok((version, entries, Tail { marked: synced, ..tail }))
}

impl Tail {
    fn first(branch_id: BranchId, file_length: usize, next_mark: usize) -> Self {
        Self {
            end: HEADER,
            file_length,
            chain: crc32fast::hash(&branch_id.0),
            next_mark,
            marked: 0,
        }
    }

    /// Whether a mark vouches for every entry. One beyond the marks may be what a failed sync left:
    /// readable, not on the disk, and passed over by every later sync.
    pub fn is_marked(&self) -> bool {
        self.end as u64 == self.marked
    }

    /// What to write, and where, to add `entry`.
    pub fn append(&mut self, entry: &[u8]) -> (u64, Vec<u8>) {
        let at = self.end;
        self.chain = self.check(entry);
        let length = u32::try_from(entry.len()).expect("entries are bounded");
        let mut bytes = [&length.to_le_bytes(), &self.chain.to_le_bytes(), entry].concat();
        self.end += bytes.len();
        if self.end > self.file_length {
            self.file_length = self.end.next_multiple_of(STEP);
            bytes.resize(self.file_length - at, 0);
        }
        (at as u64, bytes)
    }

    /// What to write, and where, once all before the tail is synced.
    pub fn mark(&mut self) -> (u64, Vec<u8>) {
        let at = LABEL + self.next_mark * MARK;
        self.next_mark ^= 1;
        self.marked = self.end as u64;
        (at as u64, checked(self.marked.to_le_bytes().to_vec()))
    }

    /// Steps over the entry at the tail, if a whole one is there.
    fn read<'a>(&mut self, file: &'a [u8]) -> Option<&'a [u8]> {
        let (length, rest) = file.get(self.end..)?.split_first_chunk()?;
        let (check, rest) = rest.split_first_chunk()?;
        let entry = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let expected = self.check(entry);
        (expected == u32::from_le_bytes(*check)).then(|| {
            self.chain = expected;
            self.end += length.len() + check.len() + entry.len();
            entry
        })
    }

    /// Never zero, so that padding is no entry.
    fn check(&self, entry: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.chain);
        hasher.update(&(entry.len() as u64).to_le_bytes());
        hasher.update(entry);
        hasher.finalize().max(1)
    }
}

fn checked(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn verified(bytes: &[u8]) -> Option<&[u8]> {
    let (body, check) = bytes.split_last_chunk()?;
    (crc32fast::hash(body) == u32::from_le_bytes(*check)).then_some(body)
}
