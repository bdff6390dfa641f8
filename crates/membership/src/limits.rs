//! Limits on what one peer keeps and sends.

/// Past this many addresses, a successor forgets those of devices that its view does not name.
pub(crate) const MAX_ADDRESSES: usize = 2 * crate::MAX_MEMBERS;

/// The most links to peers that hold no seat.
pub(crate) const MAX_GUESTS: usize = 256;
/// The most of those that go to incarnations of one device.
pub(crate) const GUESTS_OF_ONE_DEVICE: usize = 3;
/// The most requests that wait for a view.
pub(crate) const MAX_WISHES: usize = 256;
/// The most questions to the people, open or lately closed.
pub(crate) const MAX_POLLS: usize = 256;
/// With this many of those open, no more are asked about the bars of other calls.
pub(crate) const OLD_BARS_AT_ONCE: usize = 64;
/// The most messages that wait for an earlier view.
pub(crate) const MAX_EARLY: usize = 64;
/// The most commits that a laggard follows. Further behind, a new seat is quicker.
pub(crate) const MAX_COMMITS_BEHIND: u32 = 28;
/// The most messages in a parcel: the views, their keyings, and a seating.
pub(crate) const MAX_PARCEL: usize = MAX_COMMITS_BEHIND as usize + 4;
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
/// How much of the archive is read for one answer. Audio waits meanwhile.
pub const FAR_VIEWS: u32 = 128;
/// The most tickets of relatives that one cancel ends, newest first. A view must keep all of them as closed.
pub(crate) const MAX_GIVEN: usize = 256;
