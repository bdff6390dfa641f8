//! The files that people hand to these commands, and get from them.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use muster_node::{Disk, Folder};

use crate::failure::{Failure, Reason};

/// Enough for a roster of 100,000, or the backup of one.
const MAX_MEGABYTES: u64 = 32;

/// A file's text: UTF-8, or what its byte-order mark says. Bytes that are neither become U+FFFD.
pub fn read(path: &Path, reason: Reason) -> Result<String, Failure> {
    let text = File::open(path).and_then(decode);
    text.map_err(|error| reason.because(format!("cannot read {path:?}: {error}")))
}

/// What the words of a command line stand for: standard input, files, or else themselves.
pub fn read_words(words: &[String], reason: Reason) -> Result<String, Failure> {
    let typed = words.join(" ");
    if typed == "-" {
        decode(io::stdin()).map_err(|error| reason.because(error))
    } else if words.iter().any(|word| Path::new(word).is_file()) || !holds_a_paper(&typed) {
        words.iter().map(|word| Ok(read(Path::new(word), reason)? + "\n")).collect()
    } else {
        Ok(typed)
    }
}

/// An error about a missing file repeats its name, and that must never be a card.
fn holds_a_paper(text: &str) -> bool {
    let letters = text.chars().filter(char::is_ascii_alphanumeric).count();
    letters > 100 || text.to_uppercase().starts_with("MUSTER") && !text.contains(['.', '/'])
}

fn decode(source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    match source.take((MAX_MEGABYTES << 20) + 1).read_to_end(&mut bytes)? as u64 {
        length if length > MAX_MEGABYTES << 20 => {
            Err(io::Error::other(format!("it is larger than {MAX_MEGABYTES} MB")))
        }
        _ => Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned()),
    }
}

/// Makes a file that only its owner can read, unless it holds `bytes` already. True if it wrote.
///
/// It does not wait for the disk. All that it writes can be made again, and is if it differs.
pub fn refresh(path: &Path, bytes: &[u8]) -> Result<bool, Failure> {
    if fs::read(path).is_ok_and(|held| held == bytes) {
        return Ok(false);
    }
    // A new file, so that neither an old mode nor a link planted under that name is followed.
    let _ = fs::remove_file(path);
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(bytes)).map_err(|error| unwritable(path, error))?;
    Ok(true)
}

/// Replaces a file that only its owner can read, and waits for the disk. A crash leaves either.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<(), Failure> {
    let write = || {
        let path = std::path::absolute(path)?;
        let name = path.file_name().and_then(|name| name.to_str());
        let (folder, name) = path.parent().zip(name).ok_or(io::ErrorKind::InvalidFilename)?;
        // A mistyped mount point must not become a new folder that looks like the drive.
        fs::metadata(folder)?;
        Folder::open(folder)?.replace(name, bytes)
    };
    write().map_err(|error| unwritable(path, error))
}

pub fn unwritable(path: &Path, error: io::Error) -> Failure {
    Reason::Other.because(format!("cannot write {path:?}: {error}"))
}
