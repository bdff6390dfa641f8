//! The log on disk: numbered files of JSON lines, of which the oldest are deleted.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use muster_node::Folder;
use serde::{Deserialize, Serialize};

use super::LogLine;
use crate::failure::{Failure, Reason};

const FOLDER: &str = "log";
pub const VERSION: u32 = 2;
/// Its links are of the first protocol, and its lines have no checks.
pub const FIRST_VERSION: u32 = 1;
/// Ends each line of a home's log, before eight digits of the CRC-32 of what precedes it.
const CHECK: &str = ",\"check\":\"";
/// A file is full at this size, and this many are kept.
const FILE_BYTES: u64 = 1 << 20;
const FILES: usize = 16;
/// No file is read that is larger. An export of the whole log is a quarter of this.
const MAX_READ: u64 = 64 << 20;

/// The first line of every file. An export has another wherever the version changes.
#[derive(Serialize, Deserialize)]
struct LogHeader {
    muster_log: u32,
}

/// The newest file, open for adding lines.
pub struct OpenLog {
    file: File,
    length: u64,
}

impl OpenLog {
    /// Goes on in the newest file if that is whole and has room, or else starts the next.
    pub fn open(home: &Path) -> io::Result<Self> {
        let folder = Folder::open(home.join(FOLDER))?.path().to_owned();
        let files = numbered(&folder)?;
        let mut number = files.last().map_or(1, |(number, _)| *number);
        let mut whole = Vec::new();
        if let Some((_, newest)) = files.last() {
            whole = fs::read(newest)?;
            // A crash may have torn the last line.
            whole.truncate(whole.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1));
            let ours = whole.is_empty() || whole.starts_with(header(VERSION).as_bytes());
            if !ours || whole.len() as u64 >= FILE_BYTES {
                (number, whole) = (number + 1, Vec::new());
                files.iter().rev().skip(FILES - 1).try_for_each(|(_, old)| fs::remove_file(old))?;
            }
        }
        let path = folder.join(format!("{number:08}.jsonl"));
        let file = File::options().append(true).create(true).mode(0o600).open(path)?;
        let mut tail = Self { file, length: whole.len() as u64 };
        tail.file.set_len(tail.length)?;
        if whole.is_empty() {
            tail.write(&header(VERSION))?;
        }
        Ok(tail)
    }

    pub fn add(&mut self, line: &LogLine) -> io::Result<()> {
        self.write(&checked(text(line).trim_end().strip_suffix('}').expect("an object")))
    }

    pub fn is_full(&self) -> bool {
        self.length >= FILE_BYTES
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn write(&mut self, text: &str) -> io::Result<()> {
        self.length += text.len() as u64;
        self.file.write_all(text.as_bytes())
    }
}

/// What was read of a log.
#[derive(Default)]
pub struct Reading {
    pub lines: Vec<LogLine>,
    /// Where the lines are that made no sense.
    pub damaged: Vec<String>,
}

impl Reading {
    pub fn of_home(home: &Path) -> Result<Self, Failure> {
        let mut reading = Self::default();
        match numbered(&home.join(FOLDER)) {
            Ok(files) => files.iter().try_for_each(|(_, file)| reading.read(file, true))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(Reason::BadHome.because(format!("{home:?}: {error}"))),
        }
        Ok(reading)
    }

    pub fn of_file(path: &Path) -> Result<Self, Failure> {
        let mut reading = Self::default();
        reading.read(path, false).map(|()| reading)
    }

    /// An export has no checks: its signatures are better ones.
    fn read(&mut self, path: &Path, has_checks: bool) -> Result<(), Failure> {
        let refuse = |problem: &dyn ToString| {
            Reason::BadLog.because(format!("cannot read {path:?}: {}", problem.to_string()))
        };
        let file = File::open(path).map_err(|error| refuse(&error))?;
        if file.metadata()?.len() > MAX_READ {
            return Err(refuse(&format!("a log has {} MB at most", MAX_READ >> 20)));
        }
        let text = encoding_rs_io::DecodeReaderBytes::new(file.take(MAX_READ));
        let lines: Vec<_> = BufReader::new(text)
            .split(b'\n')
            .collect::<Result<_, _>>()
            .map_err(|error| refuse(&error))?;
        let mut version = None;
        for (text, number) in lines.iter().map(|line| line.trim_ascii()).zip(1..) {
            match (serde_json::from_slice(text), version) {
                _ if text.is_empty() => {}
                (Ok(LogHeader { muster_log: known @ FIRST_VERSION..=VERSION }), _) => {
                    version = Some(known)
                }
                (Ok(_), _) => return Err(refuse(&"it was written by another version of Muster")),
                (Err(_), None) => return Err(refuse(&"it is not a log of Muster's")),
                (Err(_), Some(version)) => {
                    let whole = !has_checks || version == FIRST_VERSION || passes_check(text);
                    match serde_json::from_slice(text).ok().filter(LogLine::has_hex_ids) {
                        Some(line) if whole => self.lines.push(LogLine { version, ..line }),
                        _ => self.damaged.push(format!("line {number} of {path:?}")),
                    }
                }
            }
        }
        Ok(())
    }
}

/// Writes `lines` as [`Reading::of_file`] reads them.
pub fn export(lines: &[LogLine], out: &mut dyn Write) -> io::Result<()> {
    if lines.is_empty() {
        write!(out, "{}", header(VERSION))?;
    }
    lines.chunk_by(|one, next| one.version == next.version).try_for_each(|alike| {
        write!(out, "{}", header(alike[0].version))?;
        alike.iter().try_for_each(|line| write!(out, "{}", text(line)))
    })
}

fn header(muster_log: u32) -> String {
    text(&LogHeader { muster_log })
}

/// Ends a line whose object is still open.
fn checked(open: &str) -> String {
    format!("{open}{CHECK}{:08x}\"}}\n", crc32fast::hash(open.as_bytes()))
}

fn passes_check(line: &[u8]) -> bool {
    let open = str::from_utf8(line).ok().and_then(|line| line.rsplit_once(CHECK));
    open.is_some_and(|(open, _)| checked(open).trim_end().as_bytes() == line)
}

pub fn text(line: &impl Serialize) -> String {
    serde_json::to_string(line).expect("a line has only strings as keys") + "\n"
}

/// Oldest first.
fn numbered(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        let number =
            name.to_str().and_then(|name| name.strip_suffix(".jsonl")?.parse::<u32>().ok());
        files.extend(number.map(|number| (number.into(), entry.path())));
    }
    files.sort();
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::LogEntry;

    fn line(number: usize) -> LogLine {
        let entry = LogEntry::Link { link: "A".repeat(100_000) };
        LogLine {
            time: jiff::Timestamp::UNIX_EPOCH,
            call: number.to_string(),
            entry,
            version: VERSION,
        }
    }

    #[test]
    fn the_log_stays_bounded_and_keeps_the_newest() {
        let home = tempfile::tempdir().unwrap();
        for number in 0..300 {
            OpenLog::open(home.path()).unwrap().add(&line(number)).unwrap();
        }
        let files = numbered(&home.path().join(FOLDER)).unwrap();
        let bytes: u64 = files.iter().map(|(_, file)| file.metadata().unwrap().len()).sum();
        assert!(files.len() == FILES && bytes < 18 << 20, "{bytes}");
        let kept = Reading::of_home(home.path()).unwrap().lines;
        let numbers = kept.iter().map(|line| line.call.parse::<usize>().unwrap());
        assert!(kept.len() > 150 && numbers.eq(300 - kept.len()..300));
    }

    #[test]
    fn a_flipped_byte_is_noticed_or_harmless() {
        let home = tempfile::tempdir().unwrap();
        let spoke =
            LogLine { entry: LogEntry::Spoke { device: "ab".into(), ms: 1_234 }, ..line(1) };
        OpenLog::open(home.path()).unwrap().add(&spoke).unwrap();
        let (_, path) = numbered(&home.path().join(FOLDER)).unwrap().remove(0);
        let whole = fs::read(&path).unwrap();
        for bit in 0..8 * whole.len() {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, flipped).unwrap();
            let read = Reading::of_home(home.path()).ok().filter(|it| it.damaged.is_empty());
            assert!(read.is_none_or(|it| text(&it.lines) == text(&[&spoke])), "bit {bit}");
        }
    }

    /// A cut between two lines looks like a power loss, which takes the last lines too.
    #[test]
    fn a_cut_leaves_the_lines_before_it_and_a_line_that_it_tears_is_noticed() {
        let home = tempfile::tempdir().unwrap();
        let spoke = |ms| LogLine { entry: LogEntry::Spoke { device: "ab".into(), ms }, ..line(1) };
        let lines = [1_234, 5_678].map(spoke);
        lines.iter().for_each(|line| OpenLog::open(home.path()).unwrap().add(line).unwrap());
        let (_, path) = numbered(&home.path().join(FOLDER)).unwrap().remove(0);
        let whole = fs::read(&path).unwrap();
        for length in header(VERSION).len()..whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            let read = Reading::of_home(home.path()).unwrap();
            let kept = whole[..=length].iter().filter(|byte| **byte == b'\n').count() - 1;
            assert_eq!(text(&read.lines), text(&&lines[..kept]));
            let torn = !whole[length - 1..=length].contains(&b'\n');
            assert_eq!(read.damaged.len(), usize::from(torn), "{length} bytes");
        }
    }

    #[test]
    fn a_line_that_a_crash_tore_is_dropped() {
        let home = tempfile::tempdir().unwrap();
        let mut tail = OpenLog::open(home.path()).unwrap();
        tail.add(&line(1)).unwrap();
        tail.write("{\"time\":\"20").unwrap();
        OpenLog::open(home.path()).unwrap().add(&line(2)).unwrap();
        let Reading { lines, damaged } = Reading::of_home(home.path()).unwrap();
        assert_eq!((lines.len(), damaged.len()), (2, 0));
    }
}
