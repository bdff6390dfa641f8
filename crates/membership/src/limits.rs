//! Limits. Those that decide whether a view is valid must be the same on every peer.

/// The most members of one call.
pub const MAX_MEMBERS: usize = 128;
/// The most devices that one call can bar.
pub(crate) const MAX_BARRED: usize = 1_024;
/// How many dropped members a view remembers. Anyone dropped before them needs a ticket.
pub(crate) const MAX_DROPPED: usize = 128;
/// How many of those who hung up a view remembers, to refuse replays of their requests.
pub(crate) const MAX_LEFT: usize = 64;
/// The most open tickets. Each blackout opens one more, since it wipes the secrets of the others.
pub(crate) const MAX_TICKETS: usize = 8;
/// The most vouchers that a peer keeps for one call and its relatives.
pub(crate) const MAX_VOUCHERS: usize = 2 * MAX_TICKETS;
/// How many incarnations a blank device remembers, in case a view is found to seat one.
pub(crate) const MAX_BLANK_LIVES: usize = 8;
/// For how many views the answers to a silence query stay valid.
pub(crate) const SILENCE_VIEWS: u32 = 32;
/// How many regroups back a call's tickets and members can still find it.
pub(crate) const MAX_ANCESTORS: usize = 4;
/// Past this many addresses, a successor forgets those of devices that its view does not name.
pub(crate) const MAX_ADDRESSES: usize = 256;

/// The most links to peers that hold no seat.
pub(crate) const MAX_GUESTS: usize = 256;
/// The most of those that go to incarnations of one device.
pub(crate) const GUESTS_OF_ONE_DEVICE: usize = 3;
/// The most requests that wait for a view.
pub(crate) const MAX_WISHES: usize = 256;
/// The most questions to the people, open or lately closed.
pub(crate) const MAX_POLLS: usize = 256;
/// The most messages that wait for an earlier view.
pub(crate) const MAX_EARLY: usize = 64;
/// The most commits that a laggard follows. Further behind, a new seat is quicker.
pub(crate) const MAX_COMMITS_BEHIND: u32 = 28;
/// The longest chain of views that is kept.
pub(crate) const HISTORY_VIEWS: usize = 512;
/// The most bytes of steps and certificates in that chain.
pub(crate) const HISTORY_BYTES: usize = 320 * 1024;
/// The most bytes of steps and certificates in one message.
pub(crate) const BATCH_BYTES: usize = 96 * 1024;
/// The most bytes of commits, Welcomes and trees kept for laggards.
pub(crate) const KEYING_BYTES: usize = 512 * 1024;
/// A record is rewritten once this much has been appended to it.
pub(crate) const RECORD_BYTES: usize = 1024 * 1024;
