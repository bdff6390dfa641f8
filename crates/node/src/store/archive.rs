//! Each call's long chain. It is never synced: members hand on whatever a crash takes.

use std::io;

use super::{Disk, Store, disk, file_name};
use crate::{BranchId, Pages, Peer};

pub(super) const CHAIN: &str = "chain";

impl<D: Disk> Store<D> {
    /// Carries out an [`crate::Action::Archive`].
    pub fn archive(&mut self, branch_id: BranchId, pages: &Pages) -> io::Result<()> {
        let file = file_name(branch_id, CHAIN);
        if pages.offset == 0 {
            disk::remove_if_present(&mut self.disk, &file)?;
        }
        self.disk.write(&file, pages.offset, &pages.bytes)
    }

    pub(super) fn restore_archive(&mut self, peer: &mut Peer, branch_id: BranchId) {
        peer.restore_archive(
            branch_id,
            &self.disk.read(&file_name(branch_id, CHAIN)).unwrap_or_default(),
        );
    }
}
