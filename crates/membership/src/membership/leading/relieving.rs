//! When a thin uplink makes the leader a poor one, though nothing is wrong with it.

use muster_base::Time;
use muster_net::{Fact, Net};

use crate::membership::Membership;
use crate::membership::election::{Election, Handicap};
use crate::presence::Reach;
use crate::tuning::{CAPS_KNOWN, MANY_ANSWERS, MIN_WELCOMERS, WORTH_RELIEF};
use crate::{SeatIndex, View};

/// Whoever carries others' shards finds a cap of fewer bits a second by itself.
const FOUND_IN_PASSING: u32 = 2_000_000;

impl Membership {
    /// Call on taking over. Our uplink may be like the leader's, and our first view would flood it.
    pub(super) fn assume_leaders_cap(&self, now: Time, net: &mut dyn Net, view: &View) {
        let leader = view.index(&view.leader).map(|seat| self.presence.reach(seat));
        let cap = leader.map_or(0, |it| u32::from(it.status.thin_kbit) * 1_000);
        // In a small call nobody carries any.
        let least = if view.seats.len() < MANY_ANSWERS { 0 } else { FOUND_IN_PASSING };
        if cap > 0 {
            net.note(now, Fact::LikelyCap(cap.max(least)));
        }
    }

    /// Who could lead much faster than we, whose uplink is thin: a member whose own is
    /// wide, or else, once there is work, one who is not talking while we are.
    pub(super) fn relief(
        &self,
        now: Time,
        net: &dyn Net,
        view: &View,
        election: &Election,
    ) -> Option<SeatIndex> {
        // What one multicast serves costs little, and the limit is likely the wireless network's own.
        let far = self.presence.seats().iter().filter(|it| !net.way(now, &it.voice).in_earshot);
        let worthwhile = self.presence.slack() >= WORTH_RELIEF
            && far.count() > MIN_WELCOMERS.max(view.seats.len() / 3);
        let thin_for = now - self.presence.thin_since.filter(|_| worthwhile)?;
        let unfit = self.unfit_to_lead(view);
        let able = |seat: &&SeatIndex| {
            let reach = self.presence.reach(**seat);
            net.way(now, &reach.voice).idle
                && Handicap::of(reach, &unfit) == Handicap::default()
                && view.seats[usize::from(**seat)].since < view.number
        };
        let is_wide = |seat: &Reach| seat.status.thin_kbit == 0;
        let wide = self.presence.seats().iter().filter(|seat| seat.in_touch && is_wide(seat));
        // Members find their caps only by sending, and a crowd that is still entering has sent nothing.
        let entering = view.seats.iter().filter(|seat| seat.since.next() >= view.number).count();
        let caps_known =
            thin_for > CAPS_KNOWN && view.seats.len() >= MANY_ANSWERS && entering <= MIN_WELCOMERS;
        let others_are_wide = caps_known && wide.count() > view.seats.len() / 3;
        let mut able = election.candidates.iter().filter(able).copied();
        match others_are_wide {
            true => able.find(|seat| is_wide(self.presence.reach(*seat))),
            false => able.next().filter(|_| {
                net.pressure(now).cap.is_some_and(|cap| cap.busy) && !self.agenda.is_empty()
            }),
        }
    }
}
