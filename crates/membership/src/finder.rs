//! The search for the other branches of a call: where to knock, and when to act on what answers.
//!
//! Anybody can knock or answer, so nothing here is proof. It only paces who is tried and who is told.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, Time, ms};

use crate::Ticket;
use crate::lookout::Lookout;
use crate::tuning::{DROP_AFTER, REPEAT_EVERY};

/// For how long a relative is heard of only from strangers, before the person is told.
const UNVOUCHED_FOR: Duration = ms(3_000);
/// How seldom their word can change which relative that is.
const REPORT_EVERY: Duration = ms(30_000);
/// For how long only the leader tries a relative where the air is short. Then anybody may, for as long.
const LEFT_TO_LEADER: Duration = ms(5_000);
/// How long a relative that goes after us is given to come.
const COMES_WITHIN: Duration = ms(3_000);

#[derive(Default)]
pub(crate) struct Finder {
    began_at: Option<Time>,
    /// It alone knocks where nobody is known to be.
    pub lookout: Lookout,
    /// This is not the person's own branch, which looks for the whole call.
    pub is_idle: bool,
    /// We give up our seat here while the person is in a relative.
    pub steps_out: bool,
    /// Until when packets that waited through a sleep may make it seem that we have a quorum.
    rests_until: Time,
    /// Where a relative's knock, or else a datagram that we could not open, came from.
    caller: Option<SocketAddr>,
    /// A relative that goes before us, by the word of strangers, and since when.
    unvouched: Option<(BranchId, Time)>,
    /// A relative that goes after us, and since when we have left it to find the way.
    straying: Option<(BranchId, Time)>,
    /// When we last left a relative to our leader.
    deferred_at: Option<Time>,
    /// When our camp was last told the way to one, by us or by another.
    rallied_at: Option<Time>,
    /// A ticket for a relative, from the person.
    given: Option<Ticket>,
}

impl Finder {
    /// For how long we have been looking.
    pub fn age(&mut self, now: Time) -> Duration {
        now - *self.began_at.get_or_insert(now)
    }

    pub fn given(&self) -> Option<&Ticket> {
        self.given.as_ref()
    }

    pub fn give(&mut self, ticket: Ticket) {
        self.given = Some(ticket);
    }

    pub fn note_caller(&mut self, from: SocketAddr) {
        self.caller = Some(from);
    }

    /// Where the last came from. That can be forged, so it earns one of a seeker's knocks.
    pub fn take_caller(&mut self) -> Option<SocketAddr> {
        self.caller.take()
    }

    pub fn handle_sleep(&mut self, now: Time) {
        self.rests_until = now + DROP_AFTER;
    }

    pub fn may_set_out(&self, now: Time) -> bool {
        now >= self.rests_until
    }

    /// Notes a relative for which nothing vouches. True once that has lasted, so that only a ticket
    /// can lead there.
    pub fn note_unvouched(&mut self, now: Time, relative: BranchId) -> bool {
        self.unvouched.take_if(|(_, since)| now - *since >= REPORT_EVERY);
        let (known, since) = *self.unvouched.get_or_insert((relative, now));
        known == relative && now - since > UNVOUCHED_FOR
    }

    /// Notes a relative that goes after us. True each time that it should have come by now.
    pub fn note_straying(&mut self, now: Time, relative: BranchId) -> bool {
        let overdue = self.straying.take_if(|(_, since)| now - *since >= COMES_WITHIN);
        self.straying.get_or_insert((relative, now));
        overdue.is_some_and(|(it, _)| it == relative)
    }

    /// Whether our leader is due to be shown a relative. It then counts as shown.
    pub fn poll_deferral(&mut self, now: Time) -> bool {
        poll(&mut self.deferred_at, now, 2 * LEFT_TO_LEADER)
    }

    pub fn is_left_to_leader(&self, now: Time) -> bool {
        self.deferred_at.is_some_and(|at| now - at < LEFT_TO_LEADER)
    }

    /// The same for our camp.
    pub fn poll_rally(&mut self, now: Time) -> bool {
        poll(&mut self.rallied_at, now, REPEAT_EVERY)
    }

    pub fn handle_rally(&mut self, now: Time) {
        self.rallied_at = Some(now);
    }
}

fn poll(last: &mut Option<Time>, now: Time, every: Duration) -> bool {
    let is_due = last.is_none_or(|at| now - at > every);
    *last = if is_due { Some(now) } else { *last };
    is_due
}
