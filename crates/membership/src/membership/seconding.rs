//! Asking a quorum afresh before following anybody's word to another call.
//!
//! Whoever shows the way may have been expelled a moment ago, by a vote that we have missed. Every
//! quorum holds somebody who cast that vote, has not restarted since, and will not second the move.

use std::collections::BTreeSet;

use muster_base::{DeviceId, Retry, Time, wire};
use muster_keys::Holder;
use muster_net::{Delivery, Net, Past};

use super::Membership;
use crate::message::{Flag, Message};
use crate::presence::Reach;
use crate::tuning::{GUEST_LIFE, PROBE_EVERY, REPEAT_EVERY};
use crate::{Standing, Ticket, Trace, View};

/// A move that somebody has put to us.
pub(super) struct Move {
    guide: DeviceId,
    ticket: Ticket,
    /// The guide has a seat with us, and says that it has got in there.
    first_hand: bool,
    nonce: u64,
    put_at: Time,
    asking: Retry,
    seconds: BTreeSet<Holder>,
    carried: bool,
}

impl Membership {
    /// Follows `ticket`, once a quorum has no doubt of the `guide` whose word it is.
    pub(super) fn put_move(
        &mut self,
        now: Time,
        guide: DeviceId,
        ticket: Ticket,
        first_hand: bool,
    ) {
        // Another member's lead must not take the place of the ticket that our person has given.
        let given = self.scout.given.as_ref().filter(|it| it.call() == ticket.call());
        let given = given.filter(|_| !first_hand).zip(ticket.addresses().next());
        let given = given.map(|(given, address)| given.via(address));
        let ticket = given.unwrap_or(ticket);
        // All who go first say the same, and must not make us start over.
        let lasts = 3 * REPEAT_EVERY + 4 * self.presence.round_trip();
        match self
            .scout
            .pending
            .as_ref()
            .filter(|it| now - it.put_at < lasts && it.first_hand >= first_hand)
        {
            Some(old) if !old.carried && !self.doubts(&old.guide) => {}
            Some(old) if old.carried && old.ticket.call() == ticket.call() => {
                self.merge(now, old.ticket.clone())
            }
            _ => {
                self.scout.pending = Some(Move {
                    guide,
                    ticket,
                    first_hand,
                    nonce: u64::from_le_bytes(self.random.bytes()),
                    put_at: now,
                    asking: Retry::default(),
                    seconds: BTreeSet::from([self.me]),
                    carried: false,
                })
            }
        }
    }

    pub(super) fn pursue_move(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let Some(mut it) = self.scout.pending.take() else { return };
        if now - it.put_at > GUEST_LIFE || !self.would_second(view, &it.guide) {
            return;
        }
        if !it.carried {
            self.canvass_move(now, net, view, &mut it);
        }
        self.scout.pending = Some(it);
    }

    fn canvass_move(&mut self, now: Time, net: &mut dyn Net, view: &View, it: &mut Move) {
        let second = |seat: &Reach| {
            // A disk that has failed counts toward no quorum, though its member may follow one.
            let is_seated = |life: &Holder| life.0 == seat.device && view.seat_of(*life).is_some();
            !seat.status.is(Flag::Unwritable) && it.seconds.iter().any(is_seated)
        };
        if self.is_quorum_with_movers(second) {
            it.carried = true;
            if it.first_hand {
                self.scout.given = Some(it.ticket.clone());
            }
            self.trace(Trace::Seconded(it.ticket.call()));
            return self.merge(now, it.ticket.clone());
        }
        let agrees = |seat: &&Reach| second(seat) || self.scout.movers.contains_key(&seat.device);
        let seats = self.presence.seats();
        let agreed = seats.iter().filter(agrees).filter(|it| !self.doubts(&it.device)).count();
        let lacking = view.majority().saturating_sub(agreed);
        // Everybody is asking, so each begins with the next seats, and with few more than it needs.
        let me = view.index(&self.me.0).map_or(0, usize::from);
        let others = seats.iter().cycle().skip(me).take(seats.len());
        let others = others
            .filter(|seat| seat.in_touch && seat.standing == Standing::Sure && !agrees(seat))
            .map(|seat| seat.voice);
        let asked: Vec<_> = others.take((lacking + 1) << it.asking.tries().min(8)).collect();
        // All ask all at once, so on a radio the first answers are late.
        let least =
            if net.pressure(now).past == Past::Short { 2 * REPEAT_EVERY } else { PROBE_EVERY };
        let first = least + self.presence.round_trip();
        if it.asking.poll(now, first, GUEST_LIFE, &mut self.random) {
            let question = wire::encode(&Message::MayFollow(it.guide, it.nonce));
            asked.iter().for_each(|voice| net.send(now, &[*voice], Delivery::Once, &question));
        }
        self.wake_by(it.asking.due_at());
    }

    /// Whether the seats that pass `counts` are a quorum, together with those who have gone.
    /// Those may answer no more, but have said what they think.
    pub(super) fn is_quorum_with_movers(&self, counts: impl Fn(&Reach) -> bool) -> bool {
        let seats = self.presence.seats();
        let agreed =
            seats.iter().filter(|it| counts(it) || self.scout.movers.contains_key(&it.device));
        2 * agreed.filter(|seat| !self.doubts(&seat.device)).count() > seats.len()
    }

    pub(super) fn second(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        asker: Holder,
        guide: DeviceId,
        nonce: u64,
    ) {
        if self.would_second(view, &guide) {
            net.send(now, &[asker.1], Delivery::Once, &wire::encode(&Message::Seconded(nonce)));
        }
    }

    pub(super) fn handle_second(&mut self, seconder: Holder, nonce: u64) {
        if let Some(it) = self.scout.pending.as_mut().filter(|it| it.nonce == nonce) {
            it.seconds.insert(seconder);
        }
    }

    fn would_second(&self, view: &View, guide: &DeviceId) -> bool {
        !(view.barred.contains(guide) || self.doubts(guide) || self.revoked(guide))
    }
}
