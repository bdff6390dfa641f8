//! Voice passes through without waking the rest of the peer.
//!
//! After a sleep nothing is left in the caches, so to ask a part what it has to do costs about as much
//! as a frame does. So once a *round* of all parts has found nothing more, the peer rests: only the
//! branches that a datagram or a frame has touched are asked, until something stirs it. A timer does,
//! and news from a branch, and every command. See journal/resting.md.
//!
//! [`Calls`](super::call::Calls) notes any change of a call by itself. A method that changes some other part
//! must call [`Peer::stir`].

use std::time::Duration;

use muster_base::{Time, ms};

use super::{Branch, Peer};

/// Some parts look at the time in passing, and have no timer. While voice flows they are asked this often.
const LONGEST: Duration = ms(200);

/// What the last round has left.
#[derive(Default)]
pub(super) struct Rest {
    until: Time,
    /// The next timer of all that is no branch.
    due: Option<Time>,
}

impl Peer {
    /// When the next timer is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        let branches = self.calls.branches();
        if self.calls.is_stirred() {
            return branches.map(Branch::poll_timeout).chain(self.own_timeout()).min();
        }
        debug_assert_eq!(self.rest.due, self.own_timeout(), "a change has not stirred the peer");
        branches.map(Branch::resting_timeout).chain(self.rest.due).min()
    }

    fn own_timeout(&self) -> Option<Time> {
        [
            self.board.poll_timeout(),
            self.orders.poll_timeout(),
            self.spreading.poll_timeout(),
            self.planning.poll_timeout(),
            self.walk_ins.poll_timeout(),
            self.upkeep.hail_at,
            self.upkeep.other_versions.poll_timeout(),
            self.ringing.poll_timeout(),
            self.introducing.as_ref().and_then(|it| it.poll_timeout()),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Ends the rest, so that every part is asked at the next [`Self::poll_action`].
    pub(super) fn stir(&mut self) {
        self.calls.stir();
    }

    /// Lets the branches work that voice has touched. False if it takes a round.
    pub(super) fn pass_voice(&mut self, now: Time) -> bool {
        let rests = !self.calls.is_stirred()
            && now < self.rest.until
            && self.calls.unstirred().all(|call| call.pass_voice(now, &mut self.actions));
        if !rests {
            self.stir();
        }
        rests
    }

    /// Follows a round that has found nothing more to do.
    pub(super) fn come_to_rest(&mut self, now: Time) {
        let due = self.own_timeout();
        self.rest = Rest { until: due.into_iter().fold(now + LONGEST, Time::min), due };
        self.calls.come_to_rest();
    }
}
