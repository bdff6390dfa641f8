//! What a screen says again. No screen shows a message that waits, so it is said now or not at all.

use std::ops::Deref;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use muster_host::lock;
use muster_session::report::{MessageState, Report};

/// How long it may wait for a listener, for room, or for its turn.
const PATIENCE: Duration = Duration::from_secs(3);
const SHOWN_FOR: Duration = Duration::from_secs(15);
const UNSAID: &str = "That was not said again, since it could not be heard. Replay still has it.";

/// When one was last given up.
#[derive(Clone, Default)]
pub struct Repeats(Arc<Mutex<Option<Instant>>>);

impl Repeats {
    /// Keeps the message alive, which lasts only as long as somebody reads its `reports`.
    pub fn follow(&self, reports: impl Deref<Target = Receiver<Arc<Report>>> + Send + 'static) {
        let Self(given_up) = self.clone();
        *lock(&given_up) = None;
        std::thread::spawn(move || {
            if !is_said(&reports) {
                *lock(&given_up) = Some(Instant::now());
            }
        });
    }

    pub fn notice(&self) -> Option<String> {
        lock(&self.0).filter(|at| at.elapsed() < SHOWN_FOR).map(|_| UNSAID.into())
    }
}

fn is_said(reports: &Receiver<Arc<Report>>) -> bool {
    let mut last = MessageState::Queued;
    while last != MessageState::Said {
        match reports.recv_timeout(PATIENCE).as_deref() {
            Ok(Report::Message { state, .. }) => last = *state,
            Ok(_) => {}
            Err(RecvTimeoutError::Timeout) if last == MessageState::Playing => {}
            Err(_) => return false,
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn one_that_is_queued_behind_another_message_is_given_up() {
        let ((session, reports), (verdict, is_over)) = (channel(), channel());
        let (state, seconds, call) = (MessageState::Queued, 1.0, String::new());
        session.send(Arc::new(Report::Message { state, seconds, call })).unwrap();
        std::thread::spawn(move || verdict.send(is_said(&reports)));
        assert_eq!(is_over.recv_timeout(10 * PATIENCE), Ok(false));
    }
}
