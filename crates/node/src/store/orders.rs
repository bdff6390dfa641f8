//! The file of orders. It has the format of a record, with one entry.

use std::io;

use muster_orders::PAGE_VERSION as VERSION;

use super::format::{self, Unreadable};
use super::{Disk, Store, StoreError, disk, is_damage};
use crate::{BranchId, DeviceId, Peer, Shelf};

const ORDERS: &str = "orders";
const DAMAGED: &str = "orders.damaged";
const ID: BranchId = BranchId(*b"muster's orders ");

impl<D: Disk> Store<D> {
    /// Carries out an [`crate::Action::SaveOrders`].
    pub fn save_orders(&mut self, page: &[u8]) -> io::Result<()> {
        self.disk.replace(ORDERS, &format::create(ID, VERSION, page).0)
    }

    /// Whether [`Self::restore`] has found the orders damaged, and set them aside. Other holders give them back.
    pub fn has_lost_orders(&self) -> bool {
        self.has_lost_orders
    }

    /// The saved orders of the device `me`, if they can be read, while no peer runs.
    pub fn peek_orders(&mut self, me: DeviceId) -> Shelf {
        let mut shelf = Shelf::new(me);
        _ = read(&self.disk.read(ORDERS).unwrap_or_default(), &mut shelf);
        shelf
    }

    pub(super) fn forget_orders(&mut self) -> io::Result<()> {
        let names = [ORDERS, DAMAGED, &disk::draft_of(ORDERS)];
        names.into_iter().try_for_each(|name| disk::remove_if_present(&mut self.disk, name))
    }

    pub(super) fn restore_orders(&mut self, peer: &mut Peer) -> Result<(), StoreError> {
        let bytes = match self.disk.read(ORDERS) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            Err(error) if is_damage(&error) => Vec::new(),
            read => read.map_err(|error| StoreError::reading(ORDERS, error))?,
        };
        self.has_lost_orders = !read(&bytes, peer.orders_mut())?;
        if self.has_lost_orders {
            // If this fails, it is just found again.
            let _ = self.disk.rename(ORDERS, DAMAGED);
        }
        Ok(())
    }
}

/// False if the `file` is damaged.
fn read(file: &[u8], shelf: &mut Shelf) -> Result<bool, StoreError> {
    match format::parse(ID, VERSION, file) {
        Ok((version, pages, _)) => Ok(pages.first().is_some_and(|it| shelf.restore(version, it))),
        Err(Unreadable::Damaged) => Ok(false),
        Err(Unreadable::Version(found)) => {
            Err(StoreError::Version { file: ORDERS.to_owned(), found })
        }
    }
}
