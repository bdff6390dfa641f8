//! The file of texts and alerts. It has the format of a record.

use std::io;

use super::format::{self, Unreadable};
use super::{Disk, Store, StoreError, disk, is_damage};
use crate::{Board, BranchId, DeviceId, Peer, Time, Write};

pub(crate) const NOTES: &str = "notes";
const VERSION: u32 = 5;
const DAMAGED: &str = "notes.damaged";
/// What the checks start from, so that no other file is taken for this one.
const ID: BranchId = BranchId(*b"muster's notes  ");

/// What can be read of a file of the notes of the device `me`.
pub(crate) fn read_notes(me: DeviceId, bytes: &[u8]) -> Board {
    let mut board = Board::new(me);
    match format::parse(ID, VERSION, bytes) {
        Ok((_, entries, _)) => _ = board.restore(Time::default(), &entries, true),
        Err(_) => board.salvage(Time::default(), bytes),
    }
    board
}

impl<D: Disk> Store<D> {
    /// Carries out an [`crate::Action::SaveNotes`]. The first write after a start or a failure replaces.
    pub fn save_notes(&mut self, write: &Write) -> io::Result<()> {
        self.notes = Some(match (write, self.notes.take()) {
            (Write::Append(entry), Some(tail)) => {
                super::append(&mut self.disk, NOTES, tail, entry)?
            }
            (Write::Append(_), None) => return Err(io::Error::other("the notes must be replaced")),
            (Write::Replace(entry), _) => {
                let (bytes, tail) = format::create(ID, VERSION, entry);
                self.disk.replace(NOTES, &bytes).map(|()| tail)?
            }
        });
        Ok(())
    }

    /// Deletes every text and alert, as when the home becomes another device's. What tells
    /// that old alerts are over stays if there is room, since it names nobody.
    pub fn forget_notes(&mut self) -> io::Result<()> {
        let rest = self.peek_notes(DeviceId([0; 32])).page_without_notes();
        let is_kept = rest.is_some_and(|it| self.save_notes(&Write::Replace(it)).is_ok());
        self.notes = None;
        for name in [NOTES, DAMAGED, &disk::draft_of(NOTES)].into_iter().skip(is_kept.into()) {
            disk::remove_if_present(&mut self.disk, name)?;
        }
        self.disk.sync_folder()
    }

    /// The saved notes of the device `me`, as far as they can be read, while no peer runs.
    pub fn peek_notes(&mut self, me: DeviceId) -> Board {
        read_notes(me, &self.disk.read(NOTES).unwrap_or_default())
    }

    /// Whether [`Self::restore`] has found the texts and alerts damaged, and set them aside.
    pub fn has_lost_notes(&self) -> bool {
        self.has_lost_notes
    }

    pub(super) fn restore_notes(&mut self, peer: &mut Peer, now: Time) -> Result<(), StoreError> {
        let bytes = match self.disk.read(NOTES) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            Err(error) if is_damage(&error) => Vec::new(),
            read => read.map_err(|error| StoreError::reading(NOTES, error))?,
        };
        self.has_lost_notes = match format::parse(ID, VERSION, &bytes) {
            Ok((_, entries, tail)) => {
                // A killed process may have left what is readable but not yet durable, and we are
                // about to say that we have saved it.
                let synced = match tail.is_marked() {
                    true => self.disk.sync(NOTES).and(self.disk.sync_folder()),
                    false => self.disk.replace(NOTES, &bytes),
                };
                !peer.board_mut().restore(now, &entries, synced.is_ok())
            }
            Err(Unreadable::Damaged) => {
                peer.board_mut().salvage(now, &bytes);
                true
            }
            Err(Unreadable::Version(found)) => {
                return Err(StoreError::Version { file: NOTES.to_owned(), found });
            }
        };
        if self.has_lost_notes {
            // If this fails, it is just found again. So it is until what was whole has been written afresh.
            let _ = match peer.board().all().next() {
                Some(_) => self.disk.replace(DAMAGED, &bytes),
                None => self.disk.rename(NOTES, DAMAGED),
            };
        }
        Ok(())
    }
}
