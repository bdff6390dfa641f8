//! Known issues. Each test demands what is right, and is expected to fail.

mod answers;
mod board;
mod carriers;
mod handsets;
mod pipe;

use std::thread;
use std::time::{Duration, Instant};

/// For what a bug keeps from ever happening. A busy machine cannot make that happen.
const SOON: Duration = Duration::from_secs(5);

/// Whether something holds before the time is up.
fn within(time: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + time;
    while !holds() {
        if Instant::now() > deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(100));
    }
    true
}
