//! The log on disk: numbered files of JSON lines, of which the oldest are deleted. What must outlast
//! those is [`kept`] in one more, which bears the number of the last file that it stands for.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use jiff::Timestamp;
use muster_node::files::{create_new, has_left, write_at};
use muster_node::{BranchId, DeviceId, Disk, Folder, Identity};
use muster_session::failure::{Failure, Reason};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::noted::Noted;
use super::seal::{Seal, Tally};
use super::{LogEntry, LogLine, Moment, NOWHERE, arrears, ends, kept, once};

pub const FOLDER: &str = muster_node::Bequest::FOLDER;
const KIND: &str = "jsonl";
const KEPT: &str = "kept.jsonl";
const KEPT_END: &str = "kept.end";
/// The talk that has not ended. It is replaced whole, so that long talk does not fill the log.
const TALKING: &str = "talking";
pub const VERSION: u32 = 5;
/// From this one on, the lines of notes are made from the notes alone, and bear their signatures.
pub const SIGNED_VERSION: u32 = 5;
/// From this one on, lines say which note or frames they tell of, and who is known to be a guest.
pub const EXACT_VERSION: u32 = 4;
/// Its links are of the first protocol, and its lines have no checks.
pub const FIRST_VERSION: u32 = 1;
/// Ends each line of a home's log, before eight digits of the CRC-32 of what precedes it.
const CHECK: &str = ",\"check\":\"";
/// A file is full at this size. This many are kept, not counting any that were given up early.
const FILE_BYTES: u64 = 1 << 20;
const FILES: usize = 16;
/// No file is read that is larger. An export of the whole log, with its texts, is smaller.
const MAX_READ: u64 = 128 << 20;

/// The first line of every file. An export has another wherever the version changes.
#[derive(Default, Serialize, Deserialize)]
struct LogHeader {
    muster_log: u32,
    /// At the top of an export, how many lines follow, less the headers. It shows a cut copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lines: Option<usize>,
    /// There too, unless the home had no key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seal: Option<Seal>,
    /// In a home, how far the file has been synced. See [`ends`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    synced: Option<u64>,
}

/// The newest file, open for adding lines.
pub struct OpenLog {
    file: File,
    path: PathBuf,
    length: u64,
    /// The end of the file, from the last sync that worked.
    unsynced: String,
    /// A sync has failed. The system may then count those lines as written, though they are not.
    is_in_doubt: bool,
    ends: ends::Unnoted,
}

impl OpenLog {
    /// Goes on in the newest file if that is sound and has room, or else starts the next.
    pub fn open(home: &Path, held: &[BranchId]) -> io::Result<Self> {
        let mut folder = Folder::open(home.join(FOLDER))?;
        let files = numbered(folder.path(), KIND)?;
        let ends = numbered(folder.path(), ends::KIND)?;
        let kept = numbered(folder.path(), KEPT)?;
        let last = files.iter().chain(&ends).chain(&kept).map(|(number, _)| *number).max();
        if let Some((_, newest)) = files.last().filter(|(number, _)| Some(*number) == last)
            && let Ok(Some(tail)) = Self::resume(newest)
        {
            return Ok(tail);
        }
        // One that cannot be deleted is no reason to stop logging. The next file tries again.
        let _ = turn_over(&mut folder, &files, held);
        let path = path_of(folder.path(), last.unwrap_or(0) + 1);
        let file = create_new(&path)?;
        folder.sync_folder()?;
        Ok(Self::new(file, path, 0))
    }

    fn new(file: File, path: PathBuf, length: u64) -> Self {
        Self {
            file,
            path,
            length,
            unsynced: String::new(),
            is_in_doubt: false,
            ends: Default::default(),
        }
    }

    /// None if the file is full, has lost its end, or is not known to be of this version.
    fn resume(path: &Path) -> io::Result<Option<Self>> {
        let file = File::options().read(true).write(true).open(path)?;
        let mut bytes = Vec::new();
        (&file).take(file.metadata()?.len().min(MAX_READ)).read_to_end(&mut bytes)?;
        let whole = without_torn_end(&bytes);
        let length = whole.len() as u64;
        if length < ends::read(path) {
            return Ok(None);
        } else if whole.len() < bytes.len() {
            file.set_len(length)?;
        }
        let ours = ends::is_header(whole, VERSION) && whole.ends_with(b"\n");
        let has_room = whole.is_empty() || ours && length < FILE_BYTES;
        Ok(has_room.then(|| Self::new(file, path.to_owned(), length)))
    }

    /// Adds all of these [`stored`] lines, or none.
    pub fn add(&mut self, lines: &str) -> io::Result<()> {
        let text = if self.length == 0 { ends::header(VERSION, 0) } else { String::new() } + lines;
        if let Err(error) = write_at(&self.file, self.length, text.as_bytes()) {
            return self.file.set_len(self.length).and(Err(error));
        }
        self.length += text.len() as u64;
        self.unsynced += &text;
        Ok(())
    }

    /// Whether it is full even without `discount` bytes.
    pub fn is_full(&self, discount: usize) -> bool {
        self.length >= FILE_BYTES + discount as u64
    }

    /// The lines that only [`Self::sync`] can still save, since one has failed.
    pub fn in_doubt(&self) -> &str {
        if self.is_in_doubt { &self.unsynced } else { "" }
    }

    pub fn unsynced(&self) -> &str {
        &self.unsynced
    }

    pub fn is_deleted(&self) -> bool {
        has_left(&self.file, &self.path)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_in_doubt, true) {
            let synced = self.length - self.unsynced.len() as u64;
            self.file.set_len(synced)?;
            write_at(&self.file, synced, self.unsynced.as_bytes())?;
        }
        self.file.sync_data()?;
        (self.unsynced, self.is_in_doubt) = (String::new(), false);
        self.ends.push(self.length);
        Ok(())
    }

    /// Notes how far it was synced a while ago. Gives when that is next due.
    pub fn note_end(&mut self) -> Option<Instant> {
        let due = self.ends.take_due();
        self.note(due);
        self.ends.next_due()
    }

    fn note(&self, length: Option<u64>) {
        // A note that stood alone would tell of a lost file.
        if let Some(length) = length.filter(|it| *it > 0 && !self.is_deleted()) {
            // With no note of its end, the file is only checked less.
            let _ = write_at(&self.file, 0, ends::header(VERSION, length).as_bytes());
            let _ = ends::note(&self.path, length);
        }
    }
}

impl Drop for OpenLog {
    fn drop(&mut self) {
        self.note(self.ends.last());
    }
}

/// Deletes the oldest of `files` to make room for another, once what outlasts them is on the disk.
fn turn_over(folder: &mut Folder, files: &[(u64, PathBuf)], held: &[BranchId]) -> io::Result<()> {
    // Only full files push others out, so no fault that starts new ones can erase the log.
    let is_full = |file: &PathBuf| file.metadata().is_ok_and(|it| it.len() >= FILE_BYTES);
    let full = Vec::from_iter(files.iter().rev().filter(|(_, file)| is_full(file)));
    let Some(through @ 1..) = full.get(FILES - 2).map(|it| it.0.saturating_sub(1)) else {
        return Ok(());
    };
    let parts = parts(folder.path())?;
    let name = format!("{through:08}.{KEPT}");
    if parts.range(..=through).any(|(_, file)| !file.ends_with(&name)) {
        // An error in reading may pass. It is waited out until the log is twice its size.
        let text = distilled(&parts, through, full.len() < 2 * FILES, held)?;
        muster_node::trim_memory();
        // Under one name, tries that fail leave one unfinished file between them.
        folder.replace(KEPT, &text)?;
        folder.rename(KEPT, &name)?;
        folder.sync_folder()?;
        let _ = ends::note(&folder.path().join(name), text.len() as u64);
    }
    let earlier = [(KEPT_END, through - 1), (KEPT, through - 1)];
    for (kind, last) in earlier.into_iter().chain([(ends::KIND, through), (KIND, through)]) {
        for (_, old) in numbered(folder.path(), kind)?.iter().filter(|it| it.0 <= last) {
            let _ = fs::remove_file(old);
        }
    }
    Ok(())
}

/// The file that is to stand for the `parts` up to number `through`. Rows of later ones may need it too.
fn distilled(
    parts: &BTreeMap<u64, PathBuf>,
    through: u64,
    can_wait: bool,
    held: &[BranchId],
) -> io::Result<Vec<u8>> {
    let (mut reading, mut doomed) = (Reading::default(), 0);
    for (number, file) in parts {
        let (damaged, before) = (reading.damaged.len(), reading.lines.len());
        if let Err(error) = reading.read(file, Source::Home) {
            let may_pass = error.raw_os_error().is_some() && file.is_file();
            if may_pass && *number <= through && can_wait {
                return Err(error);
            }
            reading.damaged.push(unreadable(file, &error));
        }
        if *number <= through && reading.damaged.len() > damaged {
            reading.lines.push(loss_in(file, reading.lines.last()));
        }
        if *number <= through {
            doomed = reading.lines.len();
        } else {
            let whole = reading.lines.split_off(before);
            reading.lines.extend(kept::outline(&whole));
        }
    }
    let mut text = Vec::new();
    let kept = kept::distil(&reading.lines, doomed, held);
    write_versions(&kept, stored, &mut text).map(|()| text)
}

/// The row that stands for the damage in a `file` that is to go. It follows the `last` sound line.
fn loss_in(file: &Path, last: Option<&LogLine>) -> LogLine {
    let (at, gaps) = last.map(|it| (it.at, it.gaps)).unwrap_or_default();
    let written = file.metadata().and_then(|it| it.modified()).ok();
    let time = written.and_then(|it| it.try_into().ok()).unwrap_or_else(Timestamp::now);
    let (at, call) = (Moment { time: time.max(at.time), steady: None }, NOWHERE.to_string());
    LogLine { at, call, entry: LogEntry::Lost, version: VERSION, gaps }
}

/// The files that make up the log, by number, with those that are known to be lost.
fn parts(folder: &Path) -> io::Result<BTreeMap<u64, PathBuf>> {
    // A note is deleted before its file, so one that stands alone tells of a lost file.
    let list = |kind, note| -> io::Result<BTreeMap<_, _>> {
        let noted = numbered(folder, note)?.into_iter();
        let noted = noted.map(|(number, end)| (number, end.with_extension(KIND)));
        Ok(noted.chain(numbered(folder, kind)?).collect())
    };
    let mut files = list(KIND, ends::KIND)?;
    // An earlier release wrote no notes. But only the oldest files are ever deleted.
    let newest = Vec::from_iter(files.keys().rev().take(FILES - 1).copied());
    for lost in newest.windows(2).filter(|it| it[0] > it[1] + 1).map(|it| it[1] + 1) {
        files.insert(lost, path_of(folder, lost));
    }
    // A crash may have left what it stands for.
    if let Some((through, kept)) = list(KEPT, KEPT_END)?.pop_last() {
        files = files.split_off(&through);
        files.insert(through, kept);
    } else if let Some((&first @ 2.., file)) = files.first_key_value()
        && !file.with_extension(ends::KIND).exists()
        && files.len() < FILES - 1
    {
        // And only once the log is full.
        files.insert(first - 1, path_of(folder, first - 1));
    }
    Ok(files)
}

/// Takes [`stored`] lines, in the place of the last ones.
pub fn save_unfinished_talk(home: &Path, lines: &str) -> io::Result<()> {
    Folder::open(home.join(FOLDER))?.replace(TALKING, (header(VERSION) + lines).as_bytes())
}

/// What can be read of the newest file that has any lines.
pub fn newest_lines(home: &Path) -> Vec<LogLine> {
    let read = |(_, file): (u64, PathBuf)| {
        let mut reading = Reading::default();
        reading.salvage(&file, Source::Newest);
        Some(reading.lines).filter(|lines| !lines.is_empty())
    };
    let files = numbered(&home.join(FOLDER), KIND).unwrap_or_default();
    files.into_iter().rev().find_map(read).unwrap_or_default()
}

/// What can be read of the talk that was going on when it was last saved.
pub fn unfinished_talk(home: &Path) -> Vec<LogLine> {
    Reading::of_unfinished_talk(&home.join(FOLDER)).lines
}

/// What was read of a log.
#[derive(Default)]
pub struct Reading {
    pub lines: Vec<LogLine>,
    /// What is wrong with each file or line that made no sense.
    pub damaged: Vec<String>,
    /// If its first files are gone, when the oldest of the others began.
    pub begins: Option<Timestamp>,
    /// Who has sealed an export, for each of those that the file strings together.
    pub sealers: Vec<Option<DeviceId>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// It has no checks: its signatures are better ones.
    Export,
    Home,
    /// The file of a home that is being added to, or was until a crash.
    Newest,
}

impl Reading {
    pub fn of_home(home: &Path) -> Result<Self, Failure> {
        Self::of_folder(&home.join(FOLDER))
    }

    /// That of a home's log, or a copy of it.
    pub fn of_folder(folder: &Path) -> Result<Self, Failure> {
        // First, because a running peer turns them into lines.
        let arrears = arrears::read(folder);
        let mut reading = Self::of_lines_in(folder)?;
        let mut notes =
            BTreeSet::from_iter(reading.lines.iter().filter_map(|it| it.entry.note_key()));
        let mut noted = Noted::read(folder).unwrap_or_else(|| Noted::of_lines(&reading.lines));
        for owed in arrears {
            for (branch_id, entry) in noted.lacking(owed.rows) {
                if entry.note_key().is_none_or(|key| notes.insert(key)) {
                    let (at, call) = (owed.at, branch_id.to_string());
                    reading.lines.push(LogLine { at, call, entry, version: VERSION, gaps: 0 });
                }
            }
        }
        Ok(reading)
    }

    /// The same without its [`arrears`].
    pub fn of_lines_in(folder: &Path) -> Result<Self, Failure> {
        // First, because a running peer moves talk from there to the other files.
        let talk = Self::of_unfinished_talk(folder);
        let files = match parts(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeMap::new(),
            files => {
                files.map_err(|error| Reason::BadHome.because(format!("{folder:?}: {error}")))?
            }
        };
        let mut reading = Self::default();
        let is_plain = |file: &Path| !file.to_string_lossy().ends_with(KEPT);
        let is_cut = files.first_key_value().is_some_and(|(at, file)| *at > 1 || !is_plain(file));
        for (at, file) in files.values().enumerate() {
            let before = reading.lines.len();
            reading
                .salvage(file, if at + 1 == files.len() { Source::Newest } else { Source::Home });
            let first = reading.lines.get(before).filter(|_| is_cut && is_plain(file));
            reading.begins = reading.begins.or(first.map(|line| line.at.time));
        }
        reading.lines.extend(talk.lines);
        reading.damaged.extend(talk.damaged);
        once::retain(&mut reading.lines);
        Ok(reading)
    }

    pub fn of_file(path: &Path) -> Result<Self, Failure> {
        let mut reading = Self::default();
        let read = reading.read(path, Source::Export);
        once::retain(&mut reading.lines);
        read.map(|()| reading).map_err(|error| Reason::BadLog.because(unreadable(path, &error)))
    }

    fn of_unfinished_talk(folder: &Path) -> Self {
        let (mut reading, path) = (Self::default(), folder.join(TALKING));
        if path.exists() {
            reading.salvage(&path, Source::Home);
        }
        reading
    }

    /// One bad file must not hide the others.
    fn salvage(&mut self, path: &Path, source: Source) {
        if let Err(error) = self.read(path, source) {
            self.damaged.push(unreadable(path, &error));
        }
    }

    fn read(&mut self, path: &Path, source: Source) -> io::Result<()> {
        let mut synced = if source == Source::Export { 0 } else { ends::read(path) };
        let file = File::open(path)?;
        if file.metadata()?.len() > MAX_READ {
            return Err(io::Error::other(format!("a log has {} MB at most", MAX_READ >> 20)));
        }
        let mut bytes = Vec::new();
        encoding_rs_io::DecodeReaderBytes::new(file.take(MAX_READ)).read_to_end(&mut bytes)?;
        let bytes = if source == Source::Newest { without_torn_end(&bytes) } else { &bytes };
        let lines = bytes.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii).zip(1..);
        // In a home, a line that passes its check needs no header to vouch for it.
        let mut version = (source != Source::Export).then_some(VERSION);
        let (mut owed, mut exports) = (0_usize, Vec::<Option<(Seal, Tally)>>::new());
        for (text, number) in lines.filter(|(text, _)| !text.is_empty()) {
            let header = serde_json::from_slice::<LogHeader>(text);
            let begins_export = number == 1 || header.as_ref().is_ok_and(|it| it.lines.is_some());
            if let Some(Some((_, tally))) = exports.last_mut().filter(|_| !begins_export) {
                *tally = tally.with(text);
            }
            match (header, version) {
                (Ok(it @ LogHeader { muster_log: FIRST_VERSION..=VERSION, .. }), _) => {
                    let count = it.lines.unwrap_or(0);
                    (version, owed) = (Some(it.muster_log), owed.saturating_add(count));
                    if begins_export {
                        exports.push(it.seal.map(|seal| (seal, Tally::new(it.muster_log, count))));
                    }
                    // A copy of the newest file may be older than the note beside it.
                    let own = it.synced.filter(|_| source == Source::Newest);
                    synced = own.map_or(synced, |own| own.min(synced));
                }
                (Ok(_), _) => {
                    return Err(io::Error::other("it was written by another version of Muster"));
                }
                (Err(_), None) => break,
                (Err(_), Some(version)) => {
                    owed = owed.saturating_sub(1);
                    // An export has no checks, and holds only what an audit can check.
                    let is_whole = |line: &LogLine| {
                        version == FIRST_VERSION
                            || source == Source::Export && line.entry.is_audited()
                            || passes_check(text)
                    };
                    match serde_json::from_slice(text).ok().filter(LogLine::has_hex_ids) {
                        Some(line) if is_whole(&line) => {
                            self.lines.push(LogLine { version, gaps: self.damaged.len(), ..line })
                        }
                        _ => self.damaged.push(format!("line {number} of {path:?} is damaged")),
                    }
                }
            }
        }
        if owed > 0 {
            self.damaged
                .push(format!("{path:?} lacks {owed} of its lines of views and cards, or more"));
        }
        for export in exports.into_iter().filter(|_| source == Source::Export) {
            let signer = export.map(|(seal, tally)| seal.signer(tally));
            let broken = || format!("{path:?} has been changed since it was exported");
            self.damaged.extend((signer == Some(None)).then(broken));
            self.sealers.push(signer.flatten());
        }
        if (bytes.len() as u64) < synced {
            return Err(io::Error::other("it has lost its end"));
        }
        version.map(drop).ok_or(io::Error::other("it is not a log of Muster's"))
    }
}

fn unreadable(path: &Path, error: &io::Error) -> String {
    format!("cannot read {path:?}: {error}")
}

/// Leaves out a last line that was begun and never finished. After a power cut it may end in zeros.
fn without_torn_end(bytes: &[u8]) -> &[u8] {
    let after = |found: Option<usize>| found.map_or(0, |at| at + 1);
    let written = &bytes[..after(bytes.iter().rposition(|byte| *byte != 0))];
    let (whole, last) = written.split_at(after(written.iter().rposition(|byte| *byte == b'\n')));
    let is_torn = serde_json::from_slice::<IgnoredAny>(last).is_err_and(|error| error.is_eof());
    if is_torn { whole } else { written }
}

/// Writes `lines` as [`Reading::of_file`] reads them. Those that its source was `lacking` are counted too.
pub fn export(
    lines: &[LogLine],
    lacking: usize,
    sealer: Option<&Identity>,
    out: &mut dyn Write,
) -> io::Result<()> {
    let mut whole = Vec::new();
    write_versions(lines, text, &mut whole)?;
    let muster_log = lines.first().map_or(VERSION, |it| it.version);
    let (rest, count) = (&whole[header(muster_log).len()..], lines.len().saturating_add(lacking));
    let all = rest.split_inclusive(|byte| *byte == b'\n');
    let seal = sealer.map(|it| Seal::new(it, all.fold(Tally::new(muster_log, count), Tally::with)));
    write!(out, "{}", text(&LogHeader { muster_log, lines: Some(count), seal, synced: None }))?;
    out.write_all(rest)
}

/// Writes each line in this `form`, under the header of its version.
fn write_versions(
    lines: &[LogLine],
    form: fn(&LogLine) -> String,
    out: &mut dyn Write,
) -> io::Result<()> {
    if lines.is_empty() {
        write!(out, "{}", header(VERSION))?;
    }
    lines.chunk_by(|one, next| one.version == next.version).try_for_each(|alike| {
        write!(out, "{}", header(alike[0].version))?;
        alike.iter().try_for_each(|line| write!(out, "{}", form(line)))
    })
}

fn header(muster_log: u32) -> String {
    text(&LogHeader { muster_log, ..LogHeader::default() })
}

/// A line as a home's files have it.
pub fn stored(line: &LogLine) -> String {
    checked(text(line).trim_end().strip_suffix('}').expect("an object"))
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

fn path_of(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:08}.{KIND}"))
}

/// Oldest first.
fn numbered(folder: &Path, kind: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        let number = name
            .to_str()
            .and_then(|name| name.strip_suffix(kind)?.strip_suffix('.')?.parse::<u32>().ok());
        files.extend(number.map(|number| (number.into(), entry.path())));
    }
    files.sort();
    Ok(files)
}

#[cfg(test)]
mod tests;
