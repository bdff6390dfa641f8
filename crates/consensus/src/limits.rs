//! Limits that decide whether a view is valid. They must be the same on every peer.

/// The most members of one call. No encoding depends on it, on the wire or on disk.
pub const MAX_MEMBERS: usize = 512;
/// The most devices that one call can bar.
pub const MAX_BARRED: usize = 1_024;
/// The most dropped members that a view remembers: see [`most_dropped`].
pub const MAX_DROPPED: usize = MAX_MEMBERS;
/// How many of those who hung up a view remembers, to refuse replays of their requests.
pub const MAX_LEFT: usize = 64;
/// The most names that a view has only learnt. The oldest go.
pub const MAX_ELSEWHERE: usize = MAX_MEMBERS;
/// The most hang-ups in one lesson, and the most names.
pub const MAX_LESSON: usize = 16;
/// For how many views a lesson stays valid.
pub(crate) const LESSON_VIEWS: u32 = 32;
/// The most open tickets. Each blackout opens one more, since it wipes the secrets of the others.
pub const MAX_TICKETS: usize = 64;
/// The most vouchers that a peer keeps for one call and its relatives.
pub const MAX_VOUCHERS: usize = 2 * MAX_TICKETS;
/// For how many views the answers to a silence query stay valid.
pub const SILENCE_VIEWS: u32 = 32;
/// How many regroups back a call's members can still find it.
pub const MAX_ANCESTORS: usize = 4;
/// The most members whose signatures are listed one by one. Those of more are added up.
pub const MAX_UNSUMMED: usize = 8;
/// The most members whose leader may ask for votes that are listed all the same.
pub const MAX_LISTED: usize = 128;

/// How many dropped members a view of so many `seats` remembers: all for whom it has room, and 128 at
/// least. Anyone dropped before them needs a ticket.
pub(crate) fn most_dropped(seats: usize) -> usize {
    MAX_DROPPED.saturating_sub(seats).max(128)
}
