//! Records under power loss, full disks and rot.

mod failing;
mod notes;
mod saved;

use std::collections::BTreeMap;
use std::io;

use muster_node::{BranchId, Disk, Folder, FoundRecord, Random, Store, StoreError, Write};

const CALL: BranchId = BranchId([7; 16]);
/// `ERROR_CRC` or `EIO`.
const BAD_SECTOR: i32 = if cfg!(windows) { 23 } else { 5 };
/// `ERROR_TOO_MANY_OPEN_FILES` or `EMFILE`.
const NO_HANDLES: i32 = if cfg!(windows) { 4 } else { 24 };

#[test]
fn real_files_keep_appends_replacements_and_forgetting() {
    let folder = tempfile::tempdir().unwrap();
    let reopen = || {
        let mut store = Store::new(Folder::open(folder.path().join("calls")).unwrap());
        (entries(&mut store), store)
    };
    let (_, mut store) = reopen();
    let written = [vec![1; 10], Vec::new(), vec![0; 100_000]];
    written.iter().for_each(|entry| store.save(CALL, &Write::Append(entry.clone())).unwrap());
    drop(store);
    let (found, mut store) = reopen();
    assert_eq!(found.unwrap(), written);

    store.save(CALL, &Write::Replace(vec![4])).unwrap();
    store.save(CALL, &Write::Append(vec![5])).unwrap();
    assert_eq!(reopen().0.unwrap(), [[4], [5]]);

    store.forget(CALL).unwrap();
    assert!(store.disk().list().unwrap().is_empty() && store.load().unwrap().is_empty());
}

#[test]
fn power_loss_at_any_moment_keeps_every_acknowledged_entry() {
    let mut unacknowledged = [0; 2];
    for seed in 0..200 {
        let mut random = Random::from_seed([seed; 32]);
        let (mut store, mut saved) = (Store::new(Memory::default()), Vec::new());
        for _ in 0..8 {
            store.disk().steps_left = Some(random.below(25));
            let attempted = loop {
                let (write, after) = next_write(&mut random, &saved);
                match store.save(CALL, &write) {
                    Ok(()) => saved = after,
                    Err(_) => break after,
                }
            };
            let mut disk = store.into_disk();
            disk.steps_left = None;
            if random.below(3) == 0 {
                // The process was only killed. What it reads on restart must survive from then on.
                let mut restarted = Store::new(disk);
                let found = entries(&mut restarted).expect("a kill damages nothing");
                assert!(found == saved || found == attempted, "seed {seed}");
                (saved, disk) = (found, restarted.into_disk());
            }
            store = Store::new(disk.after_power_loss(&mut random));
            let found = entries(&mut store).expect("a power loss damages nothing");
            assert!(found == saved || found == attempted, "seed {seed}");
            unacknowledged[usize::from(found == attempted)] += 1;
            saved = found;
        }
    }
    assert!(unacknowledged.iter().all(|&count| count > 50), "{unacknowledged:?}");
}

#[test]
fn every_flipped_bit_is_noticed_or_harmless() {
    let (written, file) = sample();
    let marks = 16..40;
    let used = file.iter().rposition(|&byte| byte != 0).unwrap() + 1;
    for bit in 0..(used + 16) * 8 {
        let mut rotten = file.clone();
        rotten[bit / 8] ^= 1 << (bit % 8);
        let harmless = marks.contains(&(bit / 8)) || bit / 8 >= used;
        assert_eq!(entries(&mut holding(rotten)), harmless.then(|| written.clone()), "bit {bit}");
    }
}

#[test]
fn losing_any_synced_tail_is_noticed() {
    let (_, file) = sample();
    for length in 0..=file.iter().rposition(|&byte| byte != 0).unwrap() {
        let mut cut = file[..length].to_vec();
        assert_eq!(entries(&mut holding(cut.clone())), None, "cut to {length}");
        cut.resize(file.len(), 0);
        assert_eq!(entries(&mut holding(cut)), None, "zeros from {length}");
    }
}

#[test]
fn garbage_never_yields_an_entry_that_was_not_written() {
    let (written, file) = sample();
    let mut random = Random::from_seed([1; 32]);
    for _ in 0..2_000 {
        let mut rotten = file.clone();
        let at = random.below(200);
        let length = 1 + random.below(100);
        random.fill(&mut rotten[at..at + length]);
        assert!(entries(&mut holding(rotten)).is_none_or(|found| found == written));
    }
}

#[test]
fn a_record_under_another_calls_name_is_damaged() {
    let (mut disk, other) = (Memory::default(), BranchId([8; 16]));
    disk.replace(&format!("{other}.call"), &sample().1).unwrap();
    assert_eq!(
        Store::new(disk).load().unwrap(),
        [FoundRecord { branch_id: other, entries: None, outdated: None }]
    );
}

#[test]
fn another_format_is_refused_and_left_untouched() {
    let mut file = b"MUSTERCL\x63\0\0\0".to_vec();
    file.extend(crc32fast::hash(&file).to_le_bytes());
    let mut store = holding(file.clone());
    assert!(matches!(store.load(), Err(StoreError::Version { found: 99, .. })));
    assert_eq!(store.disk().read(&format!("{CALL}.call")).unwrap(), file);
}

#[test]
fn after_a_failed_write_only_a_replacement_succeeds() {
    let mut store = holding(sample().1);
    store.load().unwrap();
    store.disk().steps_left = Some(1);
    assert!(store.save(CALL, &Write::Append(vec![1])).is_err());
    store.disk().steps_left = None;
    assert!(store.save(CALL, &Write::Append(vec![2])).is_err());
    store.save(CALL, &Write::Replace(vec![3])).unwrap();
    assert_eq!(entries(&mut store).unwrap(), [[3]]);
}

/// None if the record is damaged, and no entries if there is no record.
fn entries(store: &mut Store<impl Disk>) -> Option<Vec<Vec<u8>>> {
    store.load().unwrap().pop().map_or(Some(Vec::new()), |record| record.entries)
}

/// A write, and the entries after it.
fn next_write(random: &mut Random, before: &[Vec<u8>]) -> (Write, Vec<Vec<u8>>) {
    let longest = if random.below(4) == 0 { 40_000 } else { 100 };
    let mut entry = vec![0; random.below(longest)];
    random.fill(&mut entry);
    match random.below(5) {
        0 => (Write::Replace(entry.clone()), vec![entry]),
        _ => (Write::Append(entry.clone()), [before, &[entry]].concat()),
    }
}

/// Three entries, and the file that holds them.
fn sample() -> (Vec<Vec<u8>>, Vec<u8>) {
    let written = vec![vec![1; 30], vec![2; 5], vec![3; 40]];
    let mut store = Store::new(Memory::default());
    written.iter().for_each(|entry| store.save(CALL, &Write::Append(entry.clone())).unwrap());
    (written, store.disk().read(&format!("{CALL}.call")).unwrap())
}

fn holding(file: Vec<u8>) -> Store<Memory> {
    let mut disk = Memory::default();
    disk.replace(&format!("{CALL}.call"), &file).unwrap();
    Store::new(disk)
}

/// A disk that keeps no more than [`Disk`] promises.
#[derive(Default)]
struct Memory {
    files: Vec<File>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// Changes fail once this reaches zero.
    steps_left: Option<usize>,
    /// No file can be made, or grow.
    full: bool,
    /// Reading this file fails with this error, until it is replaced.
    unreadable: Option<(String, i32)>,
    /// Syncs of the files whose names start so fail, and give up what they should have written.
    unsyncable: Option<String>,
}

#[derive(Default)]
struct File {
    bytes: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
}

impl Memory {
    fn after_power_loss(mut self, random: &mut Random) -> Self {
        for file in &mut self.files {
            for (at, mut bytes) in file.unsynced.drain(..) {
                let point = random.below(bytes.len());
                match random.below(4) {
                    0 => continue,
                    1 => bytes.truncate(point),
                    2 => random.fill(&mut bytes[point..]),
                    _ => {}
                }
                overwrite(&mut file.synced, at, &bytes);
            }
            file.bytes = file.synced.clone();
        }
        let names = if random.below(2) == 0 { self.names } else { self.synced_names };
        Self { files: self.files, synced_names: names.clone(), names, ..Self::default() }
    }

    fn step(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.steps_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        Ok(&mut self.files[*self.names.get(name).ok_or(io::ErrorKind::NotFound)?])
    }
}

impl Disk for Memory {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.names.keys().cloned().collect())
    }

    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        match &self.unreadable {
            Some((file, error)) if file == name => Err(io::Error::from_raw_os_error(*error)),
            _ => Ok(self.file(name)?.bytes.clone()),
        }
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.step()?;
        let end = offset as usize + bytes.len();
        if self.full && self.file(name).map_or(0, |file| file.bytes.len()) < end {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !self.names.contains_key(name) {
            self.names.insert(name.to_owned(), self.files.len());
            self.files.push(File::default());
        }
        let file = self.file(name)?;
        overwrite(&mut file.bytes, offset as usize, bytes);
        file.unsynced.push((offset as usize, bytes.to_vec()));
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.step()?;
        let fails = self.unsyncable.as_ref().is_some_and(|start| name.starts_with(start));
        let file = self.file(name)?;
        for (at, bytes) in std::mem::take(&mut file.unsynced) {
            if fails {
                return Err(io::Error::from_raw_os_error(BAD_SECTOR));
            }
            overwrite(&mut file.synced, at, &bytes);
        }
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.step()?;
        let file = self.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.unreadable.take_if(|(file, _)| file == to);
        self.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.step()?;
        self.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        self.step()?;
        self.synced_names = self.names.clone();
        Ok(())
    }
}

fn overwrite(file: &mut Vec<u8>, at: usize, bytes: &[u8]) {
    file.resize(file.len().max(at + bytes.len()), 0);
    file[at..at + bytes.len()].copy_from_slice(bytes);
}
