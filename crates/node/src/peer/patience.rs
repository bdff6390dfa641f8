//! What a driver that wants to save wakes may leave waiting. See journal/wakes-on-the-beat.md.

use std::time::Duration;

use muster_base::{Bucket, Time, ms};

use super::Peer;

/// How long a flood of datagrams that no call takes keeps the peer from being patient.
const WARY_FOR: Duration = ms(250);

/// Fewer packets a second, with the pulses and timers between them, cost no more wakes than a player's 50 turns.
const WORTH_WAITING: usize = 30;

/// Junk that is left unread could crowd audio out of the socket's buffer.
#[derive(Default)]
pub(super) struct Wariness {
    /// So much is no flood. Those who were cut off send it until they learn of their drop.
    allowance: Bucket<32, 400>,
    until: Time,
}

impl Wariness {
    pub fn handle_junk(&mut self, now: Time) {
        if !self.allowance.take(now, 1) {
            self.until = now + WARY_FOR;
        }
    }
}

impl Peer {
    /// For how long the timers may wait, but for [`Self::poll_prompt_timeout`], and the datagrams
    /// that start with one of [`crate::UNHURRIED`].
    pub fn patience(&self, now: Time) -> Duration {
        let heard = self.talkers(now);
        let least = self.calls.branches().filter_map(|call| call.patience(now, heard)).min();
        least.filter(|_| now >= self.wariness.until).unwrap_or_default()
    }

    /// Whether they may wait for the player's next turn instead, and that would save wakes. The turn
    /// `is_free` if the driver wakes then in any case.
    pub fn may_await_player(&self, now: Time, is_free: bool) -> bool {
        let packets = self.calls.branches().map(|call| call.packets_that_may_wait(now));
        // To hear one talker costs few more wakes without waiting, and a loss is then mended sooner.
        let saves = |packets| {
            if is_free { packets > 0 } else { packets >= WORTH_WAITING && self.talkers(now) > 1 }
        };
        now >= self.wariness.until && packets.sum::<Option<usize>>().is_some_and(saves)
    }

    /// The next timer that has no patience, since a change of a call may hang on it.
    pub fn poll_prompt_timeout(&self, now: Time) -> Option<Time> {
        self.calls.branches().filter_map(|call| call.prompt_timeout(now)).min()
    }

    fn talkers(&self, now: Time) -> usize {
        self.calls.branches().map(|call| call.media.talkers(now)).sum()
    }
}
