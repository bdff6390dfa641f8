//! The notes of a home's last holder. The log may lack some, so they go to its folder, and it deletes them.

use std::io;
use std::path::Path;

use data_encoding::HEXLOWER;

use super::CALLS;
use crate::store::notes::{NOTES, read_notes};
use crate::{Board, DeviceId, Disk, Folder, is_damage};

const KIND: &str = ".notes";
const NOBODY: DeviceId = DeviceId([0; 32]);

/// The notes that a home had when it changed hands.
pub struct Bequest {
    /// The device that it was, unless its key was damaged.
    pub holder: Option<DeviceId>,
    /// The notes.
    pub board: Board,
}

impl Bequest {
    /// The folder of a home in which they are left: that of its log. If that takes nothing, they stay beside it.
    pub const FOLDER: &str = "log";

    /// None if `file` is no such thing, or cannot be read at present.
    pub fn read(file: &Path) -> Option<Self> {
        let (holder, _) = file.file_name()?.to_str()?.strip_suffix(KIND)?.split_once('.')?;
        let holder = DeviceId(HEXLOWER.decode(holder.as_bytes()).ok()?.try_into().ok()?);
        let board = read_notes(holder, &crate::Location::from(file).read().ok()?);
        Some(Self { holder: Some(holder).filter(|it| *it != NOBODY), board })
    }
}

/// It works on a full disk, and can be broken off and run again.
pub(super) fn leave(home: &Folder, holder: Option<DeviceId>) -> io::Result<()> {
    let (notes, holder) = (home.location().join(CALLS).join(NOTES), holder.unwrap_or(NOBODY));
    let bytes = match notes.read() {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => return Ok(()),
        bytes => bytes?,
    };
    if read_notes(holder, &bytes).all().next().is_none() {
        return Ok(());
    }
    let name = format!("{holder}.{:08x}{KIND}", crc32fast::hash(&bytes));
    // A copy leaves the next holder what tells that old alerts are over. A move takes no room.
    let leave_in = |place| {
        let mut folder = Folder::open(place)?;
        folder.refresh(&name, &bytes).or_else(|_| {
            notes.files().rename(notes.path(), &folder.path().join(&name))?;
            folder.sync_folder()
        })
    };
    leave_in(home.location().join(Bequest::FOLDER)).or_else(|_| leave_in(home.location().clone()))
}
