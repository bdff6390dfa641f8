//! A sound device that cannot be used, and how soon to try it again while sound is being lost.

use std::io;
use std::time::Duration;

/// Less than a word.
const SOON: Duration = Duration::from_millis(200);

pub struct Outage {
    pub error: io::Error,
    pub retry: Duration,
}

impl Outage {
    /// It did not open.
    pub fn missing(error: io::Error) -> Self {
        Self { error, retry: SOON }
    }

    /// It opened and then failed, so each try is reported.
    pub fn broken(error: io::Error) -> Self {
        Self { error, retry: super::RETRY }
    }
}
