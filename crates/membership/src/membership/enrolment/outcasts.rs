//! How a notice reaches a channel's call that a revoked device hosts, and how that device goes.
//!
//! Nobody who holds the notice enters such a call, or is asked for a seat from there. So they knock with the notice
//! itself. The charter names the organisation, so even a guest can check it, whoever brings it.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Time, ms, wire};
use muster_net::{Door, Net};
use muster_org::Notice;

use crate::Refusal;
use crate::endorsement::Endorsement;
use crate::membership::Membership;
use crate::message::Answer;
use crate::tuning::{GUEST_LIFE, LINGER_FOR};

/// The least time between two questions to guests about their host.
const ASK_EVERY: Duration = ms(2_000);

#[derive(Default)]
pub(super) struct Outcasts {
    /// When we next ask guests of another call whose it is.
    asks_at: Time,
    /// Since when this device has been hanging up, because it is revoked.
    going_since: Option<Time>,
}

impl Membership {
    /// Looks for a revoked host behind an `answer` from another call of our channel. It may never answer
    /// itself, so guests are asked whose endorsement they hold.
    pub(in crate::membership) fn look_for_outcast(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        from: SocketAddr,
        answer: &Answer,
    ) {
        let has_notices = self.enrolment.notices.summary().count > 0;
        if self.post.is_none() || !has_notices || answer.branch_id == self.branch_id {
            return;
        }
        self.show_notice(now, net, from, &answer.device);
        // One who has no call asks that anyway.
        let asks = answer.bearer.is_none() && !self.is_stand_in();
        if asks && now >= self.enrolment.outcasts.asks_at {
            self.enrolment.outcasts.asks_at = now + ASK_EVERY;
            net.knock(now, self.family(), Door::Known(from), &Endorsement::request());
        }
    }

    /// Knocks at `door` with the notice about `host`, if we hold one.
    pub(in crate::membership) fn show_notice(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        door: SocketAddr,
        host: &DeviceId,
    ) {
        if let Some(notice) = self.notice_about(host).filter(|_| self.post.is_some()) {
            net.knock(now, self.family(), Door::Known(door), &wire::encode(&notice));
        }
    }

    /// Takes such a knock. Only a new notice about somebody whom we list costs a check.
    pub(in crate::membership) fn handle_shown_notice(&mut self, payload: &[u8]) {
        let Some((view, notice)) = self.view().zip(wire::decode::<Notice>(payload)) else { return };
        let is_ours = view.charter.channel.as_ref().is_some_and(|it| it.0 == notice.organisation);
        if is_ours && view.remembered().any(|it| it == notice.device) {
            match notice.device == self.me.0 {
                true => self.learn([notice]),
                false => self.take_warning(notice),
            }
            self.stirred = true;
        }
    }

    /// Takes our own notice from the door of a branch. One that is not ours leaves our seat as it was.
    pub(in crate::membership) fn handle_notice_at_door(
        &mut self,
        now: Time,
        branch_id: BranchId,
        notice: Notice,
    ) {
        if branch_id == self.branch_id {
            return self.handle_own_notice(notice);
        }
        self.learn(Some(notice).filter(|notice| notice.device == self.me.0));
        if self.revoked(&self.me.0) {
            self.bow_out(now);
        }
    }

    /// Whether we are to hang up, because we hold our own notice.
    pub(in crate::membership) fn is_outcast(&self) -> bool {
        self.enrolment.outcasts.going_since.is_some()
            || self.post.is_some() && self.revoked(&self.me.0)
    }

    /// Hangs up, as an outcast. Just to stop would freeze a small call or its recovery, and leave its guests
    /// unwarned. But the person is not kept waiting for members who do not answer.
    pub(in crate::membership) fn bow_out(&mut self, now: Time) {
        let is_needed = self.is_member() && self.is_listed_with_others() && !self.retired;
        let patience =
            if self.others_in_touch().next().is_some() { LINGER_FOR } else { GUEST_LIFE };
        let going_since = &mut self.enrolment.outcasts.going_since;
        *going_since = going_since.or(is_needed.then_some(now));
        match going_since.map(|since| since + patience).filter(|until| now < *until) {
            Some(until) => {
                self.leave(now);
                self.wake_by(until);
            }
            None => self.end_refused(Refusal::Revoked),
        }
    }
}
