//! Proof that a device has held a ticket.
//!
//! A voucher is of no use without its device's key, so it is no secret and may be saved. It lets a
//! peer that has restarted into every relative of its call that has the ticket open.

use muster_base::{DeviceId, Identity, Signature};
use serde::{Deserialize, Serialize};

use crate::View;
use crate::limits::{MAX_TICKETS, MAX_VOUCHERS};

const PURPOSE: &str = "muster voucher";

/// A ticket's signature on one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// The ticket's public half.
    pub ticket: DeviceId,
    /// Its signature on the device.
    pub signature: Signature,
}

/// This device's vouchers, newest last. Some are for tickets that only a relative has open.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouchers(Vec<Voucher>);

/// What an answer has room to say of the open tickets.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OpenTickets {
    /// How the public halves begin, of the first and of the newest.
    starts: [[u8; 4]; 8],
    /// A ticket may have closed for want of room.
    pub is_full: bool,
}

impl Voucher {
    /// Signs for `holder`.
    pub fn new(ticket: &Identity, holder: &DeviceId) -> Self {
        Self { ticket: ticket.device(), signature: ticket.attest(PURPOSE, holder) }
    }

    /// Whether the ticket signed for `holder`.
    pub fn is_for(&self, holder: &DeviceId) -> bool {
        self.ticket.attested(PURPOSE, holder, &self.signature)
    }
}

impl Vouchers {
    /// Keeps a voucher, and forgets the oldest if there are too many.
    pub fn add(&mut self, voucher: Voucher) {
        if self.of(&voucher.ticket).is_none() {
            self.0.drain(..self.0.len().saturating_sub(MAX_VOUCHERS - 1));
            self.0.push(voucher);
        }
    }

    /// The one for `ticket`.
    pub fn of(&self, ticket: &DeviceId) -> Option<Voucher> {
        self.0.iter().find(|voucher| voucher.ticket == *ticket).copied()
    }

    /// The newest that seems to be for one of `open`.
    pub fn like(&self, open: &OpenTickets) -> Option<Voucher> {
        let fits = |it: &&Voucher| open.starts.iter().any(|start| it.ticket.0.starts_with(start));
        self.0.iter().rfind(fits).copied()
    }

    /// All of them.
    pub fn all(&self) -> &[Voucher] {
        &self.0
    }
}

impl OpenTickets {
    /// Those of `view`.
    pub fn of(view: &View) -> Self {
        let mut named = view.tickets.first().into_iter().chain(view.tickets.iter().rev()).cycle();
        let start =
            |_| named.next().and_then(|key| key.0.first_chunk().copied()).unwrap_or_default();
        Self { starts: std::array::from_fn(start), is_full: view.tickets.len() == MAX_TICKETS }
    }
}
