//! Keeps a device that is out of range from filling its wireless network.
//!
//! A wireless network tries each unanswered unicast four times, and one who hears nobody asks everybody. Where
//! multicast has been coming in, its return will show the heal. So until then only a trickle leaves,
//! in case that is the one thing which does not come back.

use std::time::Duration;

use muster_base::Time;

use crate::timers::{LONE_KNOCKS, LONE_SIGNALS, SOLITUDE};

/// So many peers are tried freely. One answer ends the solitude, as when only the hub has died.
const FREE: u8 = 4;

/// What has been heard, and what has been sent since.
#[derive(Default)]
pub(crate) struct Solitude {
    heard_at: Time,
    multicast_at: Option<Time>,
    tried: u8,
    /// When the last of the free ones should have answered.
    overdue_at: Option<Time>,
    signalled_at: Time,
    knocked_at: Time,
}

impl Solitude {
    /// Notes any datagram of the call, whether or not it could be opened.
    pub fn hear(&mut self, now: Time, multicast: bool) {
        (self.heard_at, self.tried, self.overdue_at) = (now, 0, None);
        self.multicast_at = multicast.then_some(now).or(self.multicast_at);
    }

    /// Whether anything but voice may leave for a peer that last got some at `tried_at`, and should
    /// answer within `timeout`. Those who have not been tried go first.
    pub fn may_signal(&mut self, now: Time, tried_at: Time, timeout: Duration) -> bool {
        let again = tried_at > self.heard_at;
        let gap = if again { 2 * LONE_SIGNALS } else { LONE_SIGNALS };
        let free = !again && self.tried < FREE;
        let may = free || !self.is_alone(now) || now - self.signalled_at >= gap;
        self.tried += u8::from(free);
        if self.tried == FREE {
            self.overdue_at.get_or_insert(now + timeout);
        }
        self.signalled_at = if may { now } else { self.signalled_at };
        may
    }

    /// Whether a knock may leave. A call of a `few` that lacks us may multicast hardly anything.
    pub fn may_knock(&mut self, now: Time, few: bool) -> bool {
        let gap = if self.is_alone(now) { LONE_KNOCKS[usize::from(few)] } else { Duration::ZERO };
        let may = now - self.knocked_at.max(self.heard_at + gap) >= gap;
        self.knocked_at = if may { now } else { self.knocked_at };
        may
    }

    /// Whether nothing comes, where multicast used to.
    pub fn is_alone(&self, now: Time) -> bool {
        let shared = self.multicast_at.is_some_and(|at| self.heard_at - at < SOLITUDE);
        shared && (now - self.heard_at > SOLITUDE || self.overdue_at.is_some_and(|at| now >= at))
    }
}
