//! A folder in memory that does the worst that the store's [`Disk`] allows.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use muster_node::Disk;
use rand::RngExt;

use crate::dice::Dice;

type Names = BTreeMap<String, u64>;

#[derive(Clone, Default)]
pub(super) struct SimDisk {
    /// Whether writes fail.
    pub full: bool,
    /// The process dies after this many more changes.
    pub fuse: Option<usize>,
    names: Names,
    /// The names before each change since the folder was last synced.
    earlier_names: Vec<Names>,
    files: BTreeMap<u64, File>,
    files_made: u64,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// Oldest first.
    unsynced: Vec<Overwritten>,
}

#[derive(Clone)]
struct Overwritten {
    offset: usize,
    /// Zeros, past the file's old end.
    old: Vec<u8>,
    old_length: usize,
}

impl SimDisk {
    /// Loses or tears what was not synced.
    pub fn lose_power(&mut self, dice: &mut Dice) {
        let kept = dice.random_range(0..=self.earlier_names.len());
        if let Some(names) = self.earlier_names.drain(..).nth(kept) {
            self.names = names;
        }
        for file in self.files.values_mut() {
            while let Some(write) = file.unsynced.pop() {
                write.tear(&mut file.bytes, dice);
            }
        }
    }

    /// What a copy of the folder would hold.
    pub fn copy(&self) -> Self {
        let mut copy = Self { earlier_names: Vec::new(), ..self.clone() };
        copy.files.values_mut().for_each(|file| file.unsynced.clear());
        copy
    }

    fn change(&mut self) -> io::Result<()> {
        if let Some(fuse) = &mut self.fuse {
            *fuse = fuse.checked_sub(1).ok_or(ErrorKind::Interrupted)?;
        }
        Ok(())
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        Ok(self
            .names
            .get(name)
            .and_then(|file| self.files.get_mut(file))
            .ok_or(ErrorKind::NotFound)?)
    }

    fn unlink(&mut self, name: &str) -> io::Result<u64> {
        self.change()?;
        let before = self.names.clone();
        let file = self.names.remove(name).ok_or(ErrorKind::NotFound)?;
        self.earlier_names.push(before);
        Ok(file)
    }
}

impl Overwritten {
    fn tear(&self, bytes: &mut Vec<u8>, dice: &mut Dice) {
        let end = bytes.len().min(self.offset + self.old.len());
        let Some(written) = bytes.get_mut(self.offset..end) else { return };
        // Padding makes writes long, and the bytes that matter come first.
        let longest = written.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let cut = dice.random_range(0..=longest);
        match dice.random_range(0..6) {
            0 => {}
            1 => {
                written.copy_from_slice(&self.old[..written.len()]);
                bytes.truncate(self.old_length);
            }
            2 => written[cut..].copy_from_slice(&self.old[cut..end - self.offset]),
            3 => written[..cut].copy_from_slice(&self.old[..cut]),
            4 => dice.fill(&mut written[cut..]),
            _ => bytes.truncate(self.old_length.max(self.offset + cut)),
        }
    }
}

impl Disk for SimDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.names.keys().cloned().collect())
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.file(name)?.bytes.clone())
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change()?;
        if self.full {
            return Err(ErrorKind::StorageFull.into());
        }
        if !self.names.contains_key(name) {
            self.earlier_names.push(self.names.clone());
            self.files_made += 1;
            self.names.insert(name.to_owned(), self.files_made);
            self.files.insert(self.files_made, File::default());
        }
        let file = self.file(name)?;
        let (offset, old_length) = (offset as usize, file.bytes.len());
        file.bytes.resize(old_length.max(offset + bytes.len()), 0);
        let place = &mut file.bytes[offset..][..bytes.len()];
        file.unsynced.push(Overwritten { offset, old: place.to_vec(), old_length });
        place.copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.change()?;
        self.file(name)?.unsynced.clear();
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let file = self.unlink(from)?;
        self.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.unlink(name).map(drop)
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        self.change()?;
        self.earlier_names.clear();
        self.files.retain(|file, _| self.names.values().any(|named| named == file));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_power_loss_keeps_what_was_synced_and_does_many_things_to_the_rest() {
        let mut tails = BTreeSet::new();
        for seed in 0..50 {
            let mut disk = SimDisk::default();
            disk.replace("file", b"synced").unwrap();
            disk.write("file", 6, b" and not").unwrap();
            disk.lose_power(&mut crate::dice::new(seed, "test", 0));
            tails.insert(disk.read("file").unwrap().strip_prefix(b"synced").unwrap().to_vec());
        }
        assert!(tails.contains(&b""[..]) && tails.contains(&b" and not"[..]) && tails.len() > 10);
    }
}
