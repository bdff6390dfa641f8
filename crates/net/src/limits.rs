//! The sizes that both sides of a [`crate::Net`] go by.

/// The longest payload of a knock.
pub const MAX_KNOCK: usize = 1_100;
/// The longest payload of an answer. Knocks are padded so that no answer is longer.
pub const MAX_ANSWER: usize = 400;
/// The longest reliable message.
pub const MAX_MESSAGE: usize = 256 * 1024;
/// The longest status.
pub const MAX_STATUS: usize = 24;
/// The longest message that is sent [`crate::Delivery::Once`] or [`crate::Delivery::Aloud`].
pub const MAX_POST: usize = 1_100;
/// Nobody can pass on a longer one of those, since it would not fit inside two multicasts.
pub const MAX_RETOLD: usize = 897;
/// A longer reliable message takes long to mend from its parity, so it had better go as several.
pub const MAX_CODED_MESSAGE: usize = 34_100;
/// How many each peer of a circle passes its messages on to.
pub const BRANCHES: usize = 2;
/// A call of more members is a *crowd*, in which nobody sends to all the others itself.
pub const CROWD: usize = 128;
