//! Short messages for many. One copy crosses to each other camp, and a member there says it again.
//! In a crowd, two go down trees to the rest.
//!
//! What crosses is a signed multicast, so its envoy can drop it, but not change or replay it.

use muster_base::{Time, wire};
use muster_net::MAX_RETOLD;

use super::MIN_LISTENERS;
use crate::datagram::DatagramKind;
use crate::frame::LinkFrame;
use crate::table::Slot;
use crate::{Cargo, Links};

/// So many say it again, so that one death or loss does not cost a whole camp the message.
const ENVOYS: usize = 2;
/// That with its frame.
const LONGEST: usize = MAX_RETOLD + 3;

impl Links {
    pub(super) fn route_post(
        &mut self,
        now: Time,
        mut slots: Vec<Slot>,
        post: LinkFrame,
        kind: DatagramKind,
    ) {
        let payload = wire::encode(&post);
        let is_heard = !self.take_listeners(now, &mut slots).is_empty();
        let mut keyed = slots.clone();
        let seats =
            |slot: &Slot| self.group.as_ref().is_some_and(|it| it.seats(&self.table[*slot].peer));
        keyed.retain(|slot| payload.len() <= LONGEST && seats(slot));
        let mut camps = self.crossings(&keyed);
        // An envoy reaches only those who bear its label.
        camps.retain(|set| set.len() > MIN_LISTENERS && self.is_one_site(set));
        if (is_heard || !camps.is_empty())
            && let Some(datagram) = self.seal_multicast(now, Cargo::Frames, &payload)
        {
            for camp in &camps {
                if let Some(envoys) = self.carriers(now, camp).get(..ENVOYS) {
                    let frame = LinkFrame::Abroad { onward: true, datagram: &datagram };
                    envoys.iter().for_each(|&envoy| self.send_frame(now, envoy, frame));
                    slots.retain(|slot| !camp.contains(slot));
                }
            }
            if is_heard {
                self.put_on_air(now, Some(Cargo::Frames), datagram);
            }
        }
        let mut crowd = self.take_crowd(now, &mut slots);
        let roots = self.roots(now, &crowd);
        if roots.len() >= ENVOYS
            && payload.len() <= LONGEST
            && let Some(datagram) = self.seal_multicast(now, Cargo::Frames, &payload)
        {
            let first = self.common.random.below(roots.len());
            for root in
                (0..ENVOYS).map(|it| roots[(first + it * roots.len() / ENVOYS) % roots.len()])
            {
                let map = &self.map(now, &crowd);
                self.send_frame(now, root, LinkFrame::Onward { map, datagram: &datagram });
            }
            crowd.clear();
        }
        slots.into_iter().chain(crowd).for_each(|slot| self.send_as(now, slot, &payload, kind));
    }

    /// Takes what is going down a tree, and passes it on if a member asks for that.
    pub(in crate::links) fn handle_onward(
        &mut self,
        now: Time,
        from: Slot,
        map: &[u8],
        datagram: &[u8],
    ) {
        if !map.is_empty() && self.table[from].is_member() {
            match self.read_map(map) {
                Some(to) => self.retell(now, datagram, to),
                None => self.keep_unplaced(now, from, LinkFrame::Onward { map, datagram }),
            }
        }
        self.open_multicast(now, None, datagram);
    }

    pub(super) fn retell(&mut self, now: Time, datagram: &[u8], to: Vec<Slot>) {
        for (to, part) in self.branches(now, to) {
            self.send_frame(now, to, LinkFrame::Onward { map: &self.map(now, &part), datagram });
        }
    }

    pub(super) fn is_one_site(&self, slots: &[Slot]) -> bool {
        slots
            .windows(2)
            .map(|two| [0, 1].map(|at| self.table[two[at]].reception.site))
            .all(|[one, other]| one.is_some() && one == other)
    }

    /// Takes what the member in `from` has brought. An envoy passes it on even if it lacks the key.
    pub(in crate::links) fn handle_abroad(
        &mut self,
        now: Time,
        from: Slot,
        onward: bool,
        datagram: &[u8],
    ) {
        if onward && self.table[from].is_member() {
            let frame = LinkFrame::Abroad { onward: false, datagram };
            let mut mates = self.camp_mates();
            mates.retain(|&slot| self.table[slot].present_since.is_some());
            if !self.take_listeners(now, &mut mates).is_empty() {
                self.multicast(now, Cargo::Frames, &wire::encode(&frame));
            }
            mates.into_iter().for_each(|slot| self.send_frame(now, slot, frame));
        }
        self.open_multicast(now, None, datagram);
    }
}
