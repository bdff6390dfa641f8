//! Letting a third into a call of two that a full disk has left without a majority.
//!
//! The member whose disk is sound gives up its vote, closes the call, and goes on alone. It then seats
//! the third, and the other member again. The two talk on in the closed call meanwhile.

use muster_base::{Incarnation, Time};
use muster_net::Net;

use super::Membership;
use crate::Standing;
use crate::message::Flag;
use crate::tuning::WISH_LIFE;

impl Membership {
    /// Whether we will make way for `peer`, which would get a seat if there were a quorum.
    pub(in crate::membership) fn meet_third(
        &mut self,
        now: Time,
        net: &dyn Net,
        peer: &Incarnation,
    ) -> bool {
        let will = self.is_beside_a_full_disk(now);
        // A knock can be replayed, so it must have shown that it hears us.
        if let Some(at) = net.health(peer).and_then(|it| it.in_touch_at).filter(|_| will) {
            self.recoveries.third_until = at + WISH_LIFE;
        }
        will
    }

    pub(super) fn makes_way_for_third(&self, now: Time) -> bool {
        now < self.recoveries.third_until && self.is_beside_a_full_disk(now)
    }

    /// Whether we can vote in a call of two, and the other member is there and cannot.
    fn is_beside_a_full_disk(&self, now: Time) -> bool {
        let seats = self.presence.seats();
        seats.len() == 2
            && self.intent.is_in()
            && self.is_stranded(now)
            && seats.iter().all(|seat| {
                seat.in_touch
                    && seat.standing == Standing::Sure
                    && seat.status.is(Flag::Unwritable) == (seat.device != self.me.0)
            })
    }
}
