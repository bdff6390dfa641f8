//! What the system has refused to do for a socket. None of it stops a peer, so it is only counted.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::Time;

/// The refusals of one kind.
#[derive(Debug)]
struct FaultCount {
    joining: bool,
    code: i32,
    count: u64,
    latest: (Time, SocketAddr),
}

/// One kind of refusal, and how often it has come.
#[derive(Debug)]
pub struct SocketFault {
    /// Whether a multicast group could not be joined. If not, a datagram could not be sent.
    pub joining: bool,
    /// What the system said.
    pub error: io::Error,
    /// Since the port was opened.
    pub count: u64,
    /// When the latest was, and its destination or group.
    pub latest: (Time, SocketAddr),
}

/// A socket's refusals, for any thread to read. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Faults(Arc<Mutex<Vec<FaultCount>>>);

impl Faults {
    /// Each kind, in the order in which they first came.
    pub fn list(&self) -> Vec<SocketFault> {
        let fault = |&FaultCount { joining, code, count, latest }: &FaultCount| SocketFault {
            joining,
            error: io::Error::from_raw_os_error(code),
            count,
            latest,
        };
        self.lock().iter().map(fault).collect()
    }

    /// Counts a refusal with the system's error `code`.
    pub fn count(&self, joining: bool, code: i32, latest: (Time, SocketAddr)) {
        let mut all = self.lock();
        match all.iter_mut().find(|one| (one.joining, one.code) == (joining, code)) {
            Some(tally) => (tally.count, tally.latest) = (tally.count + 1, latest),
            None => all.push(FaultCount { joining, code, count: 1, latest }),
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<FaultCount>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
