//! Which texts and alerts have reached the log. A peer saves each before it is counted, and the log
//! a moment later. So after a crash or a failing disk, this tells which of the saved ones it lacks.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use muster_node::{Disk, Folder};

use super::files::FOLDER;

const NOTED: &str = "noted";

#[derive(Default)]
pub struct Noted {
    /// None if the folder does not say: it is an earlier release's, or the past has been deleted.
    synced: Option<BTreeSet<String>>,
    unsynced: BTreeSet<String>,
    is_saved: bool,
}

impl Noted {
    pub fn read(home: &Path) -> Self {
        let bytes = std::fs::read(home.join(FOLDER).join(NOTED)).ok();
        let synced = bytes.map(|it| String::from_utf8_lossy(&it).lines().map(Into::into).collect());
        Self { synced, unsynced: BTreeSet::new(), is_saved: true }
    }

    /// Takes the ids of all that the peer holds, and gives those that the log lacks.
    pub fn lacking(&mut self, held: BTreeSet<String>) -> BTreeSet<String> {
        let earlier = || held.difference(&self.unsynced).cloned().collect();
        let synced = self.synced.get_or_insert_with(earlier);
        synced.retain(|id| held.contains(id));
        held.into_iter().filter(|id| !synced.contains(id) && !self.unsynced.contains(id)).collect()
    }

    pub fn handle_line(&mut self, key: String) {
        self.unsynced.insert(key);
    }

    pub fn handle_lines_lost(&mut self) {
        self.unsynced.clear();
    }

    pub fn handle_lines_synced(&mut self) {
        if let Some(synced) = self.synced.as_mut().filter(|_| !self.unsynced.is_empty()) {
            synced.append(&mut self.unsynced);
            self.is_saved = false;
        }
    }

    /// The folder may be a new one.
    pub fn handle_file_opened(&mut self) {
        self.is_saved = false;
    }

    pub fn save(&mut self, home: &Path) -> io::Result<()> {
        if let Some(synced) = self.synced.as_ref().filter(|_| !self.is_saved) {
            let text = String::from_iter(synced.iter().flat_map(|id| [id.as_str(), "\n"]));
            Folder::open(home.join(FOLDER))?.refresh(NOTED, text.as_bytes())?;
            self.is_saved = true;
        }
        Ok(())
    }
}
