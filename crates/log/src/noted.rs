//! Which rows of texts and alerts have reached the log. A peer saves each note before it is counted, and
//! the log a moment later. So after a crash or a failing disk, this tells which of the saved ones it lacks.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use muster_node::{BranchId, Disk, Folder};
use muster_session::report::AlertChange;

use super::files::FOLDER;
use super::{LogEntry, LogLine};

/// It is in the log's folder, and again in the home, since that folder may be moved away or deleted.
const NOTED: &str = "noted";
/// Its first line. A list without it is an earlier release's, which had no acknowledgements or cancels.
const HEADER: &str = "every row\n";

#[derive(Default)]
pub struct Noted {
    synced: BTreeSet<String>,
    unsynced: BTreeSet<String>,
    /// Where there was no list: the rows that name no note, until they have been compared with the peer's.
    unnamed: Option<Vec<Words>>,
    is_saved: bool,
}

/// A line, and its call.
type Fact = (BranchId, LogEntry);

/// A row's author, and what it says.
type Words = (String, Option<AlertChange>, String);

impl Noted {
    /// That of the log in `folder`, if it has a list.
    pub fn read(folder: &Path) -> Option<Self> {
        let bytes = folder.ancestors().take(2).find_map(|it| std::fs::read(it.join(NOTED)).ok())?;
        let text = String::from_utf8_lossy(&bytes);
        let synced = text.strip_prefix(HEADER)?.lines().map(Into::into).collect();
        Some(Self { synced, is_saved: true, ..Self::default() })
    }

    /// That of a log which has none.
    pub fn of_lines(lines: &[LogLine]) -> Self {
        let entries = lines.iter().map(|line| &line.entry);
        let unnamed = entries.clone().filter(|it| it.note_key().is_none()).filter_map(words);
        let synced = entries.filter_map(LogEntry::note_key).collect();
        Self { synced, unnamed: Some(unnamed.collect()), is_saved: true, ..Self::default() }
    }

    /// Those of `rows` that the log lacks.
    pub fn lacking(&mut self, rows: impl IntoIterator<Item = Fact>) -> Vec<Fact> {
        let lacking = rows.into_iter().filter(|(_, row)| {
            let Some(key) = row.note_key() else { return true };
            if let Some(unnamed) = self.unnamed.as_mut().filter(|_| !self.synced.contains(&key))
                && let Some(at) =
                    words(row).and_then(|own| unnamed.iter().position(|it| *it == own))
            {
                unnamed.swap_remove(at);
                self.synced.insert(key.clone());
                self.is_saved = false;
            }
            !self.has(&key)
        });
        lacking.collect()
    }

    /// The same for the rows of all that the peer holds. It forgets any others.
    pub fn recount(&mut self, rows: impl IntoIterator<Item = Fact>) -> Vec<Fact> {
        let mut held = BTreeSet::new();
        let lacking = self.lacking(rows.into_iter().inspect(|it| held.extend(it.1.note_key())));
        self.synced.retain(|key| held.contains(key));
        self.unnamed = None;
        lacking
    }

    /// Whether that line is synced, or on its way.
    pub fn has(&self, key: &str) -> bool {
        self.synced.contains(key) || self.unsynced.contains(key)
    }

    pub fn handle_line(&mut self, key: String) {
        self.unsynced.insert(key);
    }

    pub fn handle_lines_lost(&mut self) {
        self.unsynced.clear();
    }

    pub fn handle_lines_synced(&mut self) {
        self.is_saved &= self.unsynced.is_empty();
        self.synced.append(&mut self.unsynced);
    }

    /// The folder may be a new one.
    pub fn handle_file_opened(&mut self) {
        self.is_saved = false;
    }

    pub fn save(&mut self, home: &Path) -> io::Result<()> {
        if !self.is_saved && self.unnamed.is_none() {
            let keys = self.synced.iter().flat_map(|key| [key.as_str(), "\n"]);
            let text = String::from_iter([HEADER].into_iter().chain(keys));
            for folder in [home, &home.join(FOLDER)] {
                Folder::open(folder)?.refresh(NOTED, text.as_bytes())?;
            }
            self.is_saved = true;
        }
        Ok(())
    }
}

fn words(row: &LogEntry) -> Option<Words> {
    match row {
        LogEntry::Text { device, text, .. } => Some((device.clone(), None, text.clone())),
        LogEntry::Alert { device, state, .. } => {
            Some((device.clone(), Some(*state), String::new()))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NOWHERE, Provenance};

    #[test]
    fn an_old_log_s_rows_each_stand_for_one_saved_note() {
        let dose = |id: Option<&str>| {
            let note = Provenance { id: id.map(Into::into), ..Provenance::default() };
            LogEntry::Text {
                device: "ab".into(),
                text: "Gave 10 mg".into(),
                note,
                speaker: None,
                proof: None,
            }
        };
        let (at, call) = Default::default();
        let mut noted =
            Noted::of_lines(&[LogLine { at, call, entry: dose(None), version: 3, gaps: 0 }]);
        for _ in 0..2 {
            let lacking = noted.recount(["1", "2"].map(|id| (NOWHERE, dose(Some(id)))));
            assert_eq!(Vec::from_iter(lacking.iter().flat_map(|it| it.1.note_key())), ["2"]);
        }
    }
}
