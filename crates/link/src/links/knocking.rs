//! When [knocks](crate::knocks) and answers may leave, and what they cost.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, Time, ms};
use muster_net::{Door, Jam, Knock, MAX_ANSWER, MAX_KNOCK, Pressure};

use super::Links;
use super::transmit::Item;
use crate::link::FEW;
use crate::uplink::Haste;

/// A knock and its answer are long, and so count as this many tries.
const KNOCK_TRIES: f32 = 2.0;
/// The queue may soon be gone, so a sweep rests for no longer.
const LONGEST_SWEEP_REST: Duration = ms(1_000);
/// The time between any two taps of a device's sweeps.
const TAP_GAP: Duration = ms(20);

impl Links {
    /// Sets the calls whose knocks pass.
    pub fn set_gates(&mut self, gates: &[BranchId]) {
        gates.clone_into(&mut self.knocks.gates);
    }

    /// See [`muster_net::Net::knock`].
    pub fn knock(&mut self, now: Time, gate: BranchId, to: SocketAddr, payload: &[u8]) {
        self.try_door(now, gate, Door::Known(to), payload);
    }

    pub(super) fn try_door(&mut self, now: Time, gate: BranchId, door: Door, payload: &[u8]) {
        if payload.len() > MAX_KNOCK || !self.solitude.may_knock(now, self.table.len() <= FEW) {
            return;
        }
        let (to, tries) = match door {
            Door::Swept(to) if !self.paces_sweeps(now) => (to, 0.0),
            Door::Swept(to) | Door::Known(to) => (to, KNOCK_TRIES),
        };
        self.common.uplink.device().spend(now, tries);
        let calm = self.pressure(now).wait.possible.is_zero() && !self.solitude.is_alone(now);
        if self.is_one_of_several(now) {
            self.common.uplink.device().blind.search(now);
        }
        let is_bounded = self.is_bounded(now);
        let may_guess = |bytes| match door {
            _ if !is_bounded => true,
            Door::Known(_) => self.common.uplink.device().blind.may_send(now, bytes),
            Door::Swept(_) => false,
        };
        for transmit in self.knocks.knock(now, (gate, to), payload, calm, may_guess) {
            self.enqueue(now, Item::Sealed(transmit));
        }
    }

    /// See [`muster_net::Net::answer`].
    pub fn answer(&mut self, now: Time, knock: Knock, payload: &[u8]) {
        // Answers are not paced, and a knock is soon repeated. But on a shared wireless network it is the answer
        // that stops the repeats.
        let Pressure { jam, shared, .. } = self.pressure(now);
        if payload.len() <= MAX_ANSWER
            && (jam < Jam::Sure || shared)
            && let Some(transmit) = self.knocks.answer(now, knock, payload)
        {
            self.enqueue(now, Item::Sealed(transmit));
        }
    }

    /// How long a sweep rests after a knock.
    pub(super) fn sweep_rest(&self, now: Time) -> Duration {
        if self.paces_sweeps(now) {
            let until = self.common.uplink.device().rests_until(now, Haste::Idle);
            (until - now).min(LONGEST_SWEEP_REST)
        } else if self.is_bounded(now) {
            TAP_GAP * (1 + self.pressure(now).other_calls)
        } else {
            Duration::ZERO
        }
    }

    /// Whether the knocks of a sweep count as tries.
    fn paces_sweeps(&self, now: Time) -> bool {
        !self.pressure(now).wait.possible.is_zero()
    }

    /// Whether the call has members to lose, and shares the device. One that has none yet is being
    /// looked for while a person waits. In an only call, the bound would cost each return a round trip.
    fn is_one_of_several(&self, now: Time) -> bool {
        self.table.len() > 0 && self.pressure(now).other_calls > 0
    }

    fn is_bounded(&self, now: Time) -> bool {
        self.is_one_of_several(now) && self.common.uplink.device().blind.is_bounded(now)
    }
}
