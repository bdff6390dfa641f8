//! A proposer whose path carries heartbeats, but no long message.
//!
//! Nobody would suspect it. So it finds out for itself, and says so, which ranks it below the others
//! until the next view.

use muster_link::{DeviceId, Incarnation, Time};

use crate::campaign::Campaign;
use crate::membership::Membership;
use crate::message::{Message, Paxos};

impl Membership {
    /// Tells `proposer`, in a short message, of a request that it should have had long ago.
    /// Our own does not count, since the bad path may then be ours.
    pub(super) fn report_overdue(&mut self, now: Time, proposer: Incarnation) {
        if let Some((came_at, device)) = self.agenda.oldest_applicant(&self.me.0)
            && now - came_at.max(self.round.began_at) > self.rival_patience()
        {
            self.send(now, proposer, Message::Paxos(self.number(), Paxos::Overdue(device)));
        }
    }

    /// A request that we hold back is no sign of a bad path. One that goes on not coming is.
    pub(in crate::membership) fn handle_overdue(&mut self, now: Time, device: &DeviceId) {
        let held = self.agenda.applications().any(|it| it.request.claim.device == *device);
        let since = self.round.missed_since.unwrap_or(now);
        self.round.missed_since = (!held && !self.revoked(device)).then_some(since);
        self.round.choked |=
            self.round.missed_since.is_some() && now - since > self.rival_patience();
    }

    /// So is a proposal that nobody answers, though a quorum has been there to do so.
    pub(super) fn notice_choking(&mut self, now: Time) {
        if let Campaign::Proposing(effort, _, tally) = &self.round.campaign {
            let waited = (now - effort.began_at).min(self.presence.quorate_for(now));
            let ignored = tally.answered().count_ones() <= 1 && effort.refusers.is_empty();
            self.round.choked |= ignored && waited > 2 * self.rival_patience();
        }
    }
}
