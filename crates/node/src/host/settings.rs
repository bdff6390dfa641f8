//! A home's settings. Each is a file of text that ends in its own check.

use std::io;
use std::path::{Path, PathBuf};

use crate::{Disk, Folder};

const CHECK: &str = "check ";
/// Those that format 1 had. It wrote no checks.
const UNCHECKED: [&str; 3] = ["name", "port", "left-channels"];

/// A setting that is not what was written.
#[derive(Debug, thiserror::Error)]
#[error("{0} was damaged")]
pub struct DamagedSetting(pub PathBuf);

/// A setting of the home at `home`, or `None` if it was never saved. It takes no lock.
pub fn read_setting(home: &Path, name: &str) -> Result<Option<String>, DamagedSetting> {
    match std::fs::read_to_string(home.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => {
            let value = text.ok().and_then(|text| verified(&text).map(str::to_owned));
            value.map(Some).ok_or(DamagedSetting(home.join(name)))
        }
    }
}

/// Durably saves a setting of the home at `home`.
pub fn save_setting(home: &Path, name: &str, value: &str) -> io::Result<()> {
    if read_setting(home, name).is_ok_and(|saved| saved.as_deref() == Some(value)) {
        return Ok(());
    }
    Folder::open(home)?.replace(name, checked(value).as_bytes())
}

/// Gives the settings of format 1 their checks. It can be broken off and run again.
pub(super) fn upgrade(home: &Path) -> io::Result<()> {
    UNCHECKED.iter().try_for_each(|name| match std::fs::read_to_string(home.join(name)) {
        Ok(old) if verified(&old).is_none() => save_setting(home, name, old.trim()),
        _ => Ok(()),
    })
}

fn checked(value: &str) -> String {
    format!("{value}\n{CHECK}{:08x}\n", crc32fast::hash(value.as_bytes()))
}

fn verified(text: &str) -> Option<&str> {
    let (value, _) = text.trim_end().rsplit_once('\n')?;
    (checked(value) == text).then_some(value)
}
