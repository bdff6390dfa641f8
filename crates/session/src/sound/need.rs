//! Whether sound is needed at all. While it is not, the devices are closed and their threads sleep.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use super::lock;

/// Longer than the time between renewals, and long enough for a last tone.
const LASTS: Duration = Duration::from_secs(3);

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
}

fn is_fresh(renewed_at: &Option<Instant>) -> bool {
    renewed_at.is_some_and(|at| at.elapsed() < LASTS)
}
