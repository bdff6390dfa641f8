//! Bringing together the hub and a member who are out of each other's reach, in a call with no quorum.
//!
//! The links' own search finds a bridge only between lives that know of each other, and only for a
//! while after they lose touch. Anybody else is brought back by the next view, which takes a quorum. So
//! without one, whoever hears a member whom its hub has lost tells each of the other, and is their relay.
//! Each signs for its own life, so the bridge is trusted with nothing.

use muster_base::{DeviceId, Incarnation, Signature, Time};
use muster_keys::Holder;
use muster_net::{Fact, Net, Work};
use serde::{Deserialize, Serialize};

use super::{Close, Membership};
use crate::View;

const PURPOSE: &str = "muster life";
/// What asking for one takes of the device's budget.
const INTRODUCTION_TRIES: u8 = 4;

/// What passes between the bridge and each of the two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Introduction {
    /// To the hub: the sender needs a way to this member.
    Wants(DeviceId),
    /// The sender is a way to this member.
    Reaches(DeviceId),
    /// For the member `to`: this life runs, by its device's signature.
    Greeting { to: DeviceId, life: Holder, signature: Signature },
}

impl Membership {
    /// Introduces one member whom the hub has lost. If we reach the hub through a relay, the member is
    /// introduced to that, who does the same in its turn.
    pub(super) fn introduce(&mut self, now: Time, net: &mut dyn Net, view: &View) {
        let has_room = net.pace(now, Work::Idle).is_zero();
        if let Some(pair) = self.presence.poll_introduction(now, net, view, has_room) {
            self.introduce_pair(now, net, pair);
        }
    }

    /// Asks the hub for a way to `signer`, who may have met nobody else. False if that must wait.
    pub(super) fn ask_for_introduction(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        signer: DeviceId,
    ) -> bool {
        let is_there = view.index(&signer).is_some_and(|it| self.presence.reach(it).in_touch);
        let may_ask = is_there && !self.presence.is_hub() && net.pace(now, Work::Idle).is_zero();
        let Some(hub) = self.presence.hub().filter(|_| may_ask) else { return false };
        net.note(now, Fact::Tried(INTRODUCTION_TRIES));
        self.send_close(now, net, &hub, Close::Introduction(Introduction::Wants(signer)));
        true
    }

    fn introduce_pair(&mut self, now: Time, net: &mut dyn Net, [one, other]: [DeviceId; 2]) {
        for (to, reached) in [(one, other), (other, one)] {
            self.send_close(now, net, &to, Close::Introduction(Introduction::Reaches(reached)));
        }
    }

    pub(super) fn handle_introduction(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        from: Holder,
        introduction: Introduction,
    ) {
        match introduction {
            Introduction::Wants(other) if view.seat(&other).is_some() => {
                self.introduce_pair(now, net, [from.0, other])
            }
            Introduction::Reaches(to) => {
                let signature = self.who.identity.sign(PURPOSE, &(self.branch_id, self.me.1));
                let greeting = Introduction::Greeting { to, life: self.me, signature };
                self.send_close(now, net, &from.0, Close::Introduction(greeting));
            }
            Introduction::Greeting { to, life, signature } if to == self.me.0 => {
                let is_fellow = life.0 != to && view.seat(&life.0).is_some();
                if is_fellow && life.0.signed(PURPOSE, &(self.branch_id, life.1), &signature) {
                    self.meet_behind(now, net, view, life, from.1);
                }
            }
            Introduction::Greeting { to, life, .. } if life == from => {
                self.send_close(now, net, &to, Close::Introduction(introduction))
            }
            Introduction::Wants(_) | Introduction::Greeting { .. } => {}
        }
    }

    fn meet_behind(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        life: Holder,
        bridge: Incarnation,
    ) {
        if self.presence.meet(now, net, life, self.notes.addresses.get(&life.0).copied()) {
            self.presence.handle_greeting(now, &life.1);
            self.arrange_links(now, net, view);
            net.note(now, Fact::Behind(life.1, bridge));
        }
    }
}
