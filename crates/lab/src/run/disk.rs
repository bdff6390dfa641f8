//! A peer's real disk, with faults.
//!
//! A killed process cannot take its writes back, and the kernel would keep them. So the peer notes
//! in a ledger how to undo whatever it has not synced, and after a power loss the lab undoes a
//! random part of that in the real files.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;

use muster_node::{Disk, Folder};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::framed::{decode, encode};
use crate::dice::Dice;
use crate::orders::DiskSetting;
use crate::out::unless_absent;

/// Where one peer's files are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerFolder(pub PathBuf);

impl PeerFolder {
    /// Copies the disk, replacing the last snapshot.
    pub fn snapshot(&self) -> io::Result<()> {
        copy_folder(&self.calls(), &self.0.join("snapshot"))
    }

    /// Puts the snapshot in the disk's place.
    pub fn roll_back(&self) -> io::Result<()> {
        self.wipe()?;
        copy_folder(&self.0.join("snapshot"), &self.calls())
    }

    /// Empties the disk.
    pub fn wipe(&self) -> io::Result<()> {
        unless_absent(fs::remove_file(self.ledger()))?;
        unless_absent(fs::remove_dir_all(self.calls()))
    }

    /// Loses or tears what the peer, which must be dead, had not synced.
    pub fn lose_power(&self, dice: &mut Dice) -> io::Result<()> {
        let path = |name: &str| self.calls().join(name);
        let mut namings = Vec::new();
        for undo in self.unsynced()?.into_iter().rev() {
            match undo {
                Undo::Write(write) => unless_absent(write.tear(&path(&write.name), dice))?,
                Undo::Name(before) => namings.push(before),
            }
        }
        // Changes of name reach the disk in order, so the latest few are lost.
        namings.truncate(dice.random_range(0..=namings.len()));
        for (name, content) in namings.into_iter().flatten() {
            match content {
                Some(content) => fs::write(path(&name), content)?,
                None => unless_absent(fs::remove_file(path(&name)))?,
            }
        }
        unless_absent(fs::remove_file(self.ledger()))
    }

    fn unsynced(&self) -> io::Result<Vec<Undo>> {
        decode(&mut unless_absent(fs::read(self.ledger()))?)
    }

    fn calls(&self) -> PathBuf {
        self.0.join("calls")
    }

    fn ledger(&self) -> PathBuf {
        self.0.join("unsynced")
    }
}

/// The folder that a lab peer's store writes to.
pub struct FaultyDisk {
    folder: Folder,
    faults: Arc<Mutex<DiskSetting>>,
    /// Kept only in scenarios with a power loss.
    ledger: Option<(File, Vec<Undo>)>,
}

/// Noted before the change is made. A ledger that a kill cuts short only lets more data survive.
#[derive(Serialize, Deserialize)]
enum Undo {
    Write(Overwritten),
    /// What these names held before a creation, renaming or removal.
    Name(Vec<(String, Option<Vec<u8>>)>),
}

#[derive(Serialize, Deserialize)]
struct Overwritten {
    name: String,
    offset: u64,
    /// The bytes that were there, or zeros past the end.
    old: Vec<u8>,
    old_length: u64,
}

impl FaultyDisk {
    /// Opens the disk as the last life left it, with what that life had not synced.
    pub fn open(
        home: &PeerFolder,
        faults: Arc<Mutex<DiskSetting>>,
        may_lose_power: bool,
    ) -> io::Result<Self> {
        let mut disk = Self { folder: Folder::open(home.calls())?, faults, ledger: None };
        if may_lose_power {
            let file = File::options().append(true).create(true).open(home.ledger())?;
            disk.ledger = Some((file, home.unsynced()?));
            disk.amend(|_| true)?;
        }
        Ok(disk)
    }

    fn faults(&self) -> DiskSetting {
        *self.faults.lock().expect("nothing panics while it holds the faults")
    }

    fn note(&mut self, undo: impl FnOnce(&Path) -> io::Result<Undo>) -> io::Result<()> {
        let Some((file, unsynced)) = &mut self.ledger else { return Ok(()) };
        let undo = undo(self.folder.path())?;
        file.write_all(&encode(&undo))?;
        unsynced.push(undo);
        Ok(())
    }

    fn note_names(&mut self, names: &[&str]) -> io::Result<()> {
        self.note(|folder| {
            let before = |name: &&str| {
                Ok((name.to_string(), unless_absent(fs::read(folder.join(name)).map(Some))?))
            };
            names.iter().map(before).collect::<io::Result<_>>().map(Undo::Name)
        })
    }

    fn amend(&mut self, keep: impl FnMut(&mut Undo) -> bool) -> io::Result<()> {
        let Some((file, unsynced)) = &mut self.ledger else { return Ok(()) };
        unsynced.retain_mut(keep);
        file.set_len(0)?;
        file.write_all(&unsynced.iter().flat_map(encode).collect::<Vec<_>>())
    }

    fn forget_writes(&mut self, name: &str) -> io::Result<()> {
        self.amend(|undo| !matches!(undo, Undo::Write(write) if write.name == name))
    }
}

impl Disk for FaultyDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.folder.list()
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.folder.read(name)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.faults().full {
            return Err(ErrorKind::StorageFull.into());
        }
        if self.ledger.is_some() && !self.folder.path().join(name).exists() {
            self.note_names(&[name])?;
        }
        self.note(|folder| {
            let (mut old, mut old_length) = (vec![0; bytes.len()], 0);
            if let Some(file) = unless_absent(File::open(folder.join(name)).map(Some))? {
                old_length = file.metadata()?.len();
                let present = old.len().min(old_length.saturating_sub(offset) as usize);
                file.read_exact_at(&mut old[..present], offset)?;
            }
            Ok(Undo::Write(Overwritten { name: name.to_owned(), offset, old, old_length }))
        })?;
        self.folder.write(name, offset, bytes)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        thread::sleep(self.faults().sync);
        self.folder.sync(name)?;
        self.forget_writes(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.note_names(&[from, to])?;
        self.forget_writes(to)?;
        self.folder.rename(from, to)?;
        self.amend(|undo| {
            if let Undo::Write(write) = undo
                && write.name == from
            {
                write.name = to.to_owned();
            }
            true
        })
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.note_names(&[name])?;
        self.forget_writes(name)?;
        self.folder.remove(name)
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        thread::sleep(self.faults().sync);
        self.folder.sync_folder()?;
        self.amend(|undo| matches!(undo, Undo::Write(_)))
    }
}

impl Overwritten {
    /// The write survives, vanishes, stops part way, or leaves noise from part way on.
    fn tear(&self, path: &Path, dice: &mut Dice) -> io::Result<()> {
        let file = File::options().write(true).open(path)?;
        let part = dice.random_range(0..=self.old.len());
        let kept = match dice.random_range(0..4) {
            0 => return Ok(()),
            1 => 0,
            2 => part,
            _ => {
                let noise: Vec<u8> = (part..self.old.len()).map(|_| dice.random()).collect();
                return file.write_all_at(&noise, self.offset + part as u64);
            }
        };
        let end = self.offset + kept as u64;
        file.write_all_at(&self.old[kept..], end)?;
        file.set_len(self.old_length.max(end))
    }
}

/// A running peer may rename a file meanwhile.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    unless_absent(fs::remove_dir_all(to))?;
    fs::create_dir_all(to)?;
    for entry in unless_absent(fs::read_dir(from).map(Vec::from_iter))? {
        let entry = entry?;
        unless_absent(fs::copy(entry.path(), to.join(entry.file_name())))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::dice;

    /// What the file `a` can hold after `work` and a power loss.
    fn outcomes(work: impl Fn(&mut FaultyDisk) -> io::Result<()>) -> BTreeSet<Vec<u8>> {
        let outcome = |seed| {
            let folder = tempfile::tempdir()?;
            let home = PeerFolder(folder.path().to_owned());
            let mut disk = FaultyDisk::open(&home, Arc::default(), true)?;
            disk.replace("a", b"old")?;
            work(&mut disk)?;
            home.lose_power(&mut dice::new(seed, "test", 0))?;
            disk.read("a")
        };
        (0..30).map(|seed| outcome(seed).unwrap()).collect()
    }

    #[test]
    fn power_loss_tears_unsynced_bytes_and_no_others() {
        let outcomes = outcomes(|disk| disk.write("a", 3, b" and new"));
        assert!(outcomes.contains(&b"old"[..]) && outcomes.contains(&b"old and new"[..]));
        assert!(outcomes.len() > 4, "some writes are torn: {outcomes:?}");
        assert!(outcomes.iter().all(|content| content.starts_with(b"old")));
    }

    #[test]
    fn power_loss_keeps_what_was_synced() {
        let outcomes = outcomes(|disk| disk.write("a", 3, b"er").and_then(|()| disk.sync("a")));
        assert_eq!(outcomes, [b"older".to_vec()].into());
    }

    #[test]
    fn power_loss_may_undo_a_rename_whose_folder_was_not_synced() {
        let outcomes = outcomes(|disk| {
            disk.write("b", 0, b"new")?;
            disk.sync("b")?;
            disk.rename("b", "a")
        });
        assert_eq!(outcomes, [b"old".to_vec(), b"new".to_vec()].into());
    }
}
