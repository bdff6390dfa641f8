//! What another system calls an order: a sender, an identifier and a time, parted by commas.

use jiff::Timestamp;

/// Whether two sources are of one message, in whichever zones they give its time.
pub fn is_same(one: &str, other: &str) -> bool {
    parts(one) == parts(other)
}

/// Whether they have one sender and identifier. A sender should not use an identifier twice, but some do.
pub fn is_alike(one: &str, other: &str) -> bool {
    parts(one).0 == parts(other).0
}

/// Whether both give a time, and the first's is later.
pub fn is_later(one: &str, other: &str) -> bool {
    parts(one).1.zip(parts(other).1).is_some_and(|(one, other)| one > other)
}

pub(crate) fn parts(source: &str) -> (&str, Option<i64>) {
    let timed = source
        .rsplit_once(',')
        .and_then(|(name, time)| Some((name, Some(time.parse::<Timestamp>().ok()?.as_second()))));
    timed.unwrap_or((source, None))
}
