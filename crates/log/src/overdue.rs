//! The log's disk may hang while the home's is sound. That delays the end of the process, and nothing else.

use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use muster_host::lock;

/// How long a peer that stops keeps its home for the log's last rows.
const PATIENCE: Duration = Duration::from_secs(5);

/// The thread of a log whose last rows are still being written.
#[derive(Clone, Default)]
pub struct OverdueLog(Arc<Mutex<Option<JoinHandle<()>>>>);

impl OverdueLog {
    pub(crate) fn join_or_keep(&self, thread: JoinHandle<()>) {
        let until = Instant::now() + PATIENCE;
        while !thread.is_finished() && Instant::now() < until {
            thread::sleep(Duration::from_millis(2));
        }
        *lock(&self.0) = Some(thread).filter(|it| !it.is_finished());
    }

    /// Waits for it, if there is one, while holding what `guard` gives.
    pub fn join<T>(&self, guard: impl FnOnce() -> T) {
        if let Some(thread) = lock(&self.0).take() {
            let _guard = guard();
            let _ = thread.join();
        }
    }
}
