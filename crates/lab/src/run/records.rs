//! The files that a run leaves in `records/`, and their checking.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use muster_node::Time;
use serde::{Deserialize, Serialize};

use super::layout::Layout;
use super::outside::Outside;
use crate::check::check_and_listen;
use crate::record::{LifeRecord, Log, PeerIndex, RecordFile};
use crate::report::RunReport;

/// The name of the folder of records, inside a run's folder.
pub const RECORDS: &str = "records";
const ACCOUNT: &str = "lab-log.json";
const PULSE: &str = "lab-alive";

/// What the first host leaves besides its peers' records.
#[derive(Serialize, Deserialize)]
pub struct HostSummary {
    /// What the director did.
    pub log: Log,
    /// Where the peers ran.
    pub layout: Layout,
    /// The first host's wall clock when the run's clock showed zero, in seconds since 1970.
    pub epoch_unix_s: f64,
}

impl HostSummary {
    /// Writes it into a folder of records.
    pub fn write(&self, records: &Path) -> Result<()> {
        Ok(fs::write(records.join(ACCOUNT), serde_json::to_vec(self)?)?)
    }
}

/// Checks the records in the folders of one run, and writes the report into the first host's.
pub fn check_folders(folders: &[PathBuf], outside: Option<&Path>) -> Result<RunReport> {
    let of_records: Vec<_> = folders.iter().map(|folder| folder.join(RECORDS)).collect();
    for (folder, records) in folders.iter().zip(&of_records) {
        ensure!(records.is_dir(), "{} holds no records of `muster lab run`", folder.display());
    }
    let mut firsts = folders.iter().filter(|folder| folder.join(RECORDS).join(ACCOUNT).exists());
    let first = firsts.next().context(
        "no folder has the run's log: add the first host's folder, or let its run finish",
    )?;
    ensure!(firsts.next().is_none(), "the folders are of more than one run");
    let path = first.join(RECORDS).join(ACCOUNT);
    let account = serde_json::from_slice(&fs::read(&path)?);
    let mut account: HostSummary =
        account.with_context(|| format!("{} is damaged", path.display()))?;
    if let Some(outside) = outside {
        Outside::load(outside)?.add_to(&mut account)?;
    }

    let records = read(&of_records)?;
    // Without a peer's record, the views that it made would look like forks.
    let is_unrecorded = |&peer: &PeerIndex| !records.contains_key(&RecordName { peer, life: 0 });
    if let Some(peer) = (0..account.log.devices.len()).find(is_unrecorded) {
        let host = account.layout.host(peer);
        let advice = "give every host's folder to `muster lab check`";
        let why = account.log.failures.first().map_or(advice, String::as_str);
        bail!("there is no record of peer {peer}, of host {host}: {why}");
    }
    let report = check_and_listen(&account.log, &records.into_values().collect::<Vec<_>>());
    let heal_work = super::census::read(&of_records)?.heal_work(&account.log);
    let report = RunReport { heal_work, ..report };
    report.write(first).with_context(|| format!("cannot write in {}", first.display()))?;
    Ok(report)
}

/// The records in these folders. One that was copied to the first host is read once.
pub fn read(folders: &[PathBuf]) -> Result<BTreeMap<RecordName, LifeRecord>> {
    let mut paths = BTreeMap::new();
    for folder in folders {
        paths.extend(list(folder)?.into_iter().map(|name| (name, name.path(folder))));
    }
    let read = |(name, path): (RecordName, PathBuf)| {
        let record = RecordFile::read(&path);
        Ok((name, record.with_context(|| format!("cannot read {}", path.display()))?))
    };
    paths.into_iter().map(read).collect()
}

/// The names of the records in a folder.
pub fn list(folder: &Path) -> io::Result<Vec<RecordName>> {
    let parse = |name: &str| {
        let (peer, life) = name.strip_prefix("peer-")?.split_once('.')?;
        Some(RecordName { peer: peer.parse().ok()?, life: life.parse().ok()? })
    };
    let entries: Vec<_> = fs::read_dir(folder)?.collect::<io::Result<_>>()?;
    Ok(entries.iter().filter_map(|entry| parse(entry.file_name().to_str()?)).collect())
}

/// Names the record of one life of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordName {
    /// The peer.
    pub peer: PeerIndex,
    /// How many lives it had before.
    pub life: u32,
}

impl RecordName {
    /// Its file in a folder of records.
    pub fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("peer-{}.{}", self.peer, self.life))
    }
}

/// A file that says when its host last ran, and so dates a power loss.
pub struct LastSign(File);

impl LastSign {
    /// Opens the file in a folder of records, and reads what the last process left there.
    pub fn open(records: &Path) -> io::Result<(Self, Time)> {
        let path = records.join(PULSE);
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut micros = [0; 8];
        file.read_at(&mut micros, 0)?;
        Ok((Self(file), Time::from_micros(u64::from_le_bytes(micros))))
    }

    /// Notes that the host runs.
    pub fn beat(&self, now: Time) -> io::Result<()> {
        self.0.write_all_at(&now.as_micros().to_le_bytes(), 0)
    }
}
