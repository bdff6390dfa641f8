//! Putting a ballot to the members, and again to those who have not answered.
//!
//! Nothing here is acknowledged: the answer stands for that. The links choose the way.

use std::time::Duration;

use muster_base::{Time, ms, wire};
use muster_consensus::Seats;
use muster_net::{Delivery, Fact, Net, Work};

use crate::campaign::Campaign;
use crate::membership::Membership;
use crate::message::{Flag, Message, Paxos};
use crate::{Seat, Standing, View};

/// The wait for answers beyond two round trips, at first and in the end.
const REPEAT_AFTER: [Duration; 2] = [ms(120), ms(1_500)];
/// So few get each of their copies acknowledged.
const FEW: usize = 8;
/// The share of members whose answers may be lost, or who may have just died, beyond the loss seen.
const MARGIN: f32 = 0.2;

impl Membership {
    /// Sends every member, this one too, something that may be taken from whoever passes it on.
    pub(in crate::membership) fn broadcast(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        message: Message,
    ) {
        self.ask(now, net, Seats::NONE, &message);
        self.send(now, net, self.me.1, message);
    }

    /// Sends `message` to all other members, but those who have `answered`.
    pub(super) fn ask(&mut self, now: Time, net: &mut dyn Net, answered: Seats, message: &Message) {
        let Some(view) = self.view().cloned() else { return };
        let mut to = Vec::new();
        for ((reach, seat), index) in self.presence.seats().iter().zip(&view.seats).zip(0..) {
            // A stand-in still sends audio to those whom it has yet to hear, and may have lost half.
            let may_hear = reach.in_touch || view.seats.len() <= 2 * FEW;
            // One who has restarted has no vote, and its guide shows it the step that seats it. Its
            // last life would lose the shards that it is given to carry. If that is a twin, it gets a repeat.
            let is_idle =
                answered.is_empty() && view.seats.len() > FEW && has_restarted(message, seat);
            if !answered.contains(index) && reach.voice != self.me.1 && may_hear && !is_idle {
                to.push(reach.voice);
                // An entrant's key is on its way, and it keeps what comes before that.
                if reach.status.is(Flag::Keyless) && reach.status.view > seat.since {
                    net.note(now, Fact::Keyless(reach.voice));
                }
            }
        }
        let bytes = wire::encode(message);
        if message.proves_its_origin() {
            net.send(now, &to, Delivery::Spread, &bytes);
            self.keep_level(now, net, &bytes);
        } else if to.len() <= FEW {
            net.send(now, &to, Delivery::Reliable, &bytes);
        } else {
            let copies = if self.has_spare_voters() { 1 } else { 2 };
            (0..copies).for_each(|_| net.send(now, &to, Delivery::Aloud, &bytes));
        }
    }

    /// Whether a quorum would answer even if some of the packets were lost.
    pub(in crate::membership) fn has_spare_voters(&self) -> bool {
        let seats = self.presence.seats();
        let voters = || seats.iter().filter(|it| it.in_touch && it.standing == Standing::Sure);
        let expected: f32 = voters().map(|seat| 1.0 - MARGIN - seat.loss).sum();
        let majority = seats.len() / 2 + 1;
        voters().count() >= majority + 2 && expected >= majority as f32
    }

    /// Asks again those who have not answered: they may have been behind, or unable to write.
    pub(super) fn repeat(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let [first, most] = REPEAT_AFTER.map(|wait| wait + 2 * self.presence.round_trip());
        let first = if self.needs_slow_disks() { most } else { first };
        let held = self.held_proposal();
        let (effort, paxos, answered) = match &mut self.round.campaign {
            Campaign::Preparing(effort, canvass) => {
                let paxos = Paxos::Prepare(effort.ballot, held);
                (effort, paxos, canvass.answered())
            }
            Campaign::Proposing(effort, proposed, tally) => {
                (effort, Paxos::Propose(proposed.clone()), tally.answered())
            }
            _ => return,
        };
        // A repeat that brings answers is no reason to back off. Its wait may date from a queue, too.
        if std::mem::replace(&mut effort.answered, answered) != answered && effort.retry.tries() > 1
        {
            effort.retry.reset();
        }
        if effort.retry.tries() == 0 {
            effort.retry.tried(now, first, most, &mut self.random);
        }
        // What was sent during an outage is lost.
        if self.presence.is_quorate() && self.presence.quorate_for(now) < now - effort.sent_at {
            effort.retry.reset();
        }
        // A second copy behind the first would only hold up the certificate.
        if net.pace(now, Work::Bulk) > first / 8
            || !effort.retry.poll(now, first, most, &mut self.random)
        {
            return;
        }
        effort.sent_at = now;
        let seats = self.presence.seats().iter().zip(0..);
        let absent = seats.filter(|(seat, _)| !seat.in_touch).map(|(_, at)| at).collect();
        let message = Message::Paxos(view.number, paxos);
        self.ask(now, net, answered | absent, &message);
        // Our own disk may have been full.
        if view.index(&self.me.0).is_some_and(|own| !answered.contains(own)) {
            self.send(now, net, self.me.1, message);
        }
    }
}

/// Whether `message` proposes to give `seat` to another life of its device.
fn has_restarted(message: &Message, seat: &Seat) -> bool {
    let Message::Paxos(_, Paxos::Propose(proposed)) = message else { return false };
    let mut claims = proposed.proposal.step().requests().map(|request| &request.claim);
    claims.any(|claim| claim.device == seat.device && claim.incarnation != seat.incarnation)
}
