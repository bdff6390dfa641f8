//! How a file is replaced in a folder that is the person's. The draft may hold the organisation's
//! key, so it must not be left lying there, and no name but a draft's is touched.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use data_encoding::HEXLOWER;
use muster_node::files::{create_new, open_to_sync};
use muster_node::{Digest, OrgId, fresh_random};
use muster_session::failure::Failure;

use super::files::{contents, unwritable};
use crate::signals::uninterrupted;

const PREFIX: &str = "muster-";
/// The hexadecimal digits in each half of a draft's name.
const DIGITS: usize = 16;

/// Replaces a file, or the one that a link leads to, with one that only its owner can read, and
/// waits for the disk. A crash leaves either, and perhaps a draft, which the organisation's next
/// replacement in that folder removes.
///
/// False, with nothing replaced, if the file no longer holds what was `seen`: another office has written it.
pub fn replace(
    organisation: OrgId,
    path: &Path,
    seen: Option<Digest>,
    bytes: &[u8],
) -> Result<bool, Failure> {
    let mut is_ours = false;
    let mut write = || {
        let path = if path.is_symlink() { path.canonicalize() } else { std::path::absolute(path) }?;
        let folder = path.parent().ok_or(ErrorKind::InvalidFilename)?;
        sweep(organisation, folder, &path);
        let nonce = HEXLOWER.encode(&fresh_random().bytes::<{ DIGITS / 2 }>());
        let draft = folder.join(name(organisation, &nonce));
        uninterrupted(|| {
            let mut file = create_new(&draft)?;
            // It waits only for a sweep's look. Where there are no locks, nothing is swept.
            let _ = file.lock();
            let written = file.write_all(bytes).and_then(|()| file.sync_all());
            let turn = open_to_sync(folder).inspect(take_turn);
            is_ours = contents(&path).is_ok_and(|now| now == seen);
            written
                .and_then(
                    |()| if is_ours { fs::rename(&draft, &path) } else { fs::remove_file(&draft) },
                )
                .inspect_err(|_| _ = fs::remove_file(&draft))?;
            turn?.sync_all()
        })
    };
    write().map(|()| is_ours).map_err(|error| unwritable(path, error))
}

/// Offices take turns from their look to the renaming, where a folder can be locked. A lock that lasts
/// is no office's turn: a peer holds one on its home.
fn take_turn(folder: &File) {
    let until = Instant::now() + Duration::from_secs(2);
    while matches!(folder.try_lock(), Err(fs::TryLockError::WouldBlock)) && Instant::now() < until {
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// The second half checks the first, so no person's file has such a name by chance. Nor has another
/// organisation's draft, which could be the last copy of its key.
fn name(organisation: OrgId, nonce: &str) -> String {
    let check = Digest::of("muster draft", &(organisation, nonce));
    format!("{PREFIX}{nonce}{}.new", HEXLOWER.encode(&check.0[..DIGITS / 2]))
}

/// Removes the drafts of commands that have died. A failure here must not prevent a backup.
fn sweep(organisation: OrgId, folder: &Path, spared: &Path) {
    let is_draft = |found: &str| {
        let nonce = found.strip_prefix(PREFIX).and_then(|rest| rest.get(..DIGITS));
        nonce.is_some_and(|nonce| found == name(organisation, nonce))
    };
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        // A draft is locked before its first byte, and for as long as its command lives.
        if entry.file_name().to_str().is_some_and(is_draft)
            && entry.path() != spared
            && entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
            && File::open(entry.path()).is_ok_and(|it| it.try_lock_shared().is_ok())
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}
