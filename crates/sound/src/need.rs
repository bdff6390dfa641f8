//! Whether something is needed: it is for a while after each renewal. Threads sleep until it is.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use super::lock;

/// Longer than the time between renewals, and long enough for a last tone.
pub const LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Need {
    renewed_at: Mutex<Option<Instant>>,
    renewal: Condvar,
}

impl Need {
    pub fn renew(&self) {
        if !is_fresh(&lock(&self.renewed_at).replace(Instant::now())) {
            self.renewal.notify_all();
        }
    }

    pub fn holds(&self) -> bool {
        is_fresh(&lock(&self.renewed_at))
    }

    /// Returns once it holds.
    pub fn wait(&self) {
        let waited = self.renewal.wait_while(lock(&self.renewed_at), |at| !is_fresh(at));
        drop(waited.unwrap_or_else(PoisonError::into_inner));
    }

    /// Returns true once it holds, or false after `limit`.
    pub fn wait_for(&self, limit: Duration) -> bool {
        let stale = |at: &mut _| !is_fresh(at);
        let waited = self.renewal.wait_timeout_while(lock(&self.renewed_at), limit, stale);
        is_fresh(&waited.unwrap_or_else(PoisonError::into_inner).0)
    }
}

fn is_fresh(renewed_at: &Option<Instant>) -> bool {
    renewed_at.is_some_and(|at| at.elapsed() < LASTS)
}
