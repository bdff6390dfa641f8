//! Keeps a rig's key as it is wanted. No order is taken to last: the rig may restart, and an order
//! that went unanswered may yet arrive. So the key is read again and again, and set if it differs.

use std::fs::{File, TryLockError};
use std::io;
use std::time::{Duration, Instant};

use super::keyer::RigState;
use super::line::{Connection, Line};

/// How often the key is read. For up to a second `rigctld` answers from its memory of our order.
const CONFIRM: Duration = Duration::from_millis(1_200);

pub struct Rig<'a> {
    line: &'a Line,
    /// An earlier gateway's keyer may still be trying to let go, and must not cut our talk short.
    /// A full disk may have no room for it, and the radio must work even so.
    lock: Option<File>,
    has_lock: bool,
    open: Option<Open>,
    /// What was last ordered, on any connection.
    is_down: bool,
    /// An order went unanswered or unheeded, and no reading has agreed since.
    is_in_doubt: bool,
}

struct Open {
    connection: Connection,
    /// When the key was last set or read.
    at: Instant,
    /// Whether the last reading differed from the order.
    differs: bool,
}

impl<'a> Rig<'a> {
    pub fn new(line: &'a Line) -> Self {
        let lock = File::options().create(true).append(true).read(true).open(&line.lock).ok();
        Self { line, lock, has_lock: false, open: None, is_down: false, is_in_doubt: false }
    }

    pub fn may_be_down(&self) -> bool {
        self.is_down || self.is_in_doubt
    }

    /// After a failure it connects afresh, and first lets go: a crash may have left the key down.
    pub fn work(&mut self, is_wanted: bool) -> io::Result<RigState> {
        let is_taken = |file: &File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        if !self.has_lock && self.lock.as_ref().is_some_and(is_taken) {
            return Err(io::Error::other("the last gateway's keyer is still trying to let go"));
        }
        self.has_lock = true;
        let (mut open, mut order) = match self.open.take() {
            Some(open) => (open, (is_wanted != self.is_down).then_some(is_wanted)),
            None => {
                let connection = self.line.connect()?;
                (Open { connection, at: Instant::now(), differs: false }, Some(false))
            }
        };
        if order.is_none() && open.at.elapsed() >= CONFIRM {
            let found = open.connection.key()?;
            (open.at, open.differs) = (Instant::now(), found == Some(!is_wanted));
            self.is_in_doubt = open.differs;
            // A key that cannot be read is set again.
            order = (found != Some(is_wanted)).then_some(is_wanted);
        }
        if let Some(is_down) = order {
            let was_down = std::mem::replace(&mut self.is_down, is_down);
            let set = open.connection.set_key(is_down);
            set.inspect_err(|_| self.is_in_doubt |= is_down || was_down)?;
            open.at = Instant::now();
        }
        let state = RigState {
            is_keyed: self.is_down && !open.differs,
            is_open: self.line.is_squelch_open(&mut open.connection)?,
            trouble: open.differs.then(|| format!("{}: its key does not obey", self.line.port)),
        };
        self.open = Some(open);
        Ok(state)
    }
}
