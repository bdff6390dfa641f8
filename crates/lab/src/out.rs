//! The folder that a run writes to. Only what an earlier run wrote is ever removed from it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// Marks a folder as the lab's, and is locked while a run uses it.
const MARK: &str = ".muster-lab";
/// Starts the name of all else that the lab puts in such a folder.
const PREFIXES: [&str; 2] = ["peer-", "lab-"];

/// A folder that this run alone writes to.
pub struct OutFolder {
    path: PathBuf,
    _lock: File,
}

impl OutFolder {
    /// Takes a folder that is missing, empty or the lab's.
    pub fn new(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let name = path.display();
        fs::create_dir_all(&path).with_context(|| format!("cannot make the folder {name}"))?;
        let ours = path.join(MARK).exists() || fs::read_dir(&path)?.next().is_none();
        ensure!(ours, "{name} holds files that the lab did not write: choose another folder");
        let lock = File::create(path.join(MARK));
        let lock = lock.with_context(|| format!("cannot write in {name}"))?;
        lock.try_lock().ok().with_context(|| format!("another run is using {name}"))?;
        Ok(Self { path, _lock: lock })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Removes what earlier runs wrote.
    pub fn clear(&self) -> Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let (name, path) = (entry.file_name(), entry.path());
            if PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
                let remove =
                    if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
                remove(&path).with_context(|| format!("cannot remove {}", path.display()))?;
            }
        }
        Ok(())
    }
}

/// Readies `folder` for a new `report.json`, so that a run that fails leaves no stale one.
pub fn remove_report(folder: &Path) -> Result<()> {
    let name = folder.display();
    fs::create_dir_all(folder).with_context(|| format!("cannot make the folder {name}"))?;
    let path = folder.join("report.json");
    let text = unless_absent(fs::read(&path).map(Some));
    let Some(text) = text.with_context(|| format!("cannot read {}", path.display()))? else {
        return Ok(());
    };
    let report = serde_json::from_slice::<serde_json::Value>(&text);
    let ours = text.is_empty() || report.is_ok_and(|report| report.get("violations").is_some());
    ensure!(ours, "the lab did not write {}: choose another folder", path.display());
    Ok(fs::remove_file(path)?)
}

/// Takes a missing file as an empty result.
pub fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_labs_own_files_are_removed() {
        let folder = tempfile::tempdir().unwrap();
        let claim = OutFolder::new(folder.path()).unwrap();
        let [record, notes, report] =
            ["peer-0.0", "notes.txt", "report.json"].map(|name| folder.path().join(name));
        for path in [&record, &notes, &report] {
            fs::write(path, "{}").unwrap();
        }
        claim.clear().unwrap();
        assert!(remove_report(folder.path()).is_err());
        assert!(!record.exists() && notes.exists() && report.exists());
    }

    #[test]
    fn a_folder_that_is_in_use_or_somebody_elses_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let inner = folder.path().join("inner");
        let _claim = OutFolder::new(&inner).unwrap();
        let refusal = |path| OutFolder::new(path).err().unwrap().to_string();
        assert!(refusal(&inner).contains("another run"));
        assert!(refusal(folder.path()).contains("did not write"));
    }
}
