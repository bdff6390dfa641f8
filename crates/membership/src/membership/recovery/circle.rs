//! How the roll and the signatures reach many signers, who have no key in common.
//!
//! The founder gives each a place as it asks for its offer: the key of a circle, and the signer above
//! it in a tree. Each then gets in touch with that one. The links choose between multicast, the
//! tree and plain unicast.

use std::net::SocketAddr;

use muster_base::{DeviceId, Retry, Time};
use muster_keys::Holder;
use muster_net::{BRANCHES, Fact, Net};
use serde::{Deserialize, Serialize};

use super::{Close, Membership};
use crate::View;
use crate::message::Message;
use crate::tuning::{FEW, REPEAT_EVERY};

/// A signer's place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SignerPlace {
    key: [u8; 16],
    /// `None` is the founder.
    above: Option<(DeviceId, SocketAddr)>,
}

/// The signer above us, while we have yet to meet it.
pub(super) struct Above(DeviceId, SocketAddr, Retry);

/// A signer that cannot be met is not needed: the founder repeats itself.
const MAX_KNOCKS: u32 = 4;

impl Membership {
    /// The place of `signer`, which is added to the `placed` unless it is among them.
    pub(super) fn place(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        view: &View,
        placed: &mut Vec<DeviceId>,
        signer: DeviceId,
    ) -> Option<SignerPlace> {
        if view.seats.len() <= FEW + 1 || signer == self.me.0 {
            return None;
        }
        let at = placed.iter().position(|it| *it == signer).unwrap_or(placed.len());
        placed.extend((at == placed.len() && view.seat(&signer).is_some()).then_some(signer));
        // The founder has everybody to answer, and so sends only one copy.
        let above = at.checked_sub(1).map(|at| placed[at / BRANCHES]);
        let above =
            above.and_then(|it| Some((it, self.address_of(net, &self.voice_of(net, &it)?)?)));
        Some(SignerPlace { key: net.convene(now), above })
    }

    pub(super) fn take_place(
        &mut self,
        now: Time,
        net: &mut dyn Net,
        founder: Holder,
        SignerPlace { key, above }: SignerPlace,
    ) {
        net.note(now, Fact::Convener(founder.1, key));
        self.seeker.stand_by(now);
        let address = self.address_of(net, &founder.1);
        let above = above.or(address.map(|address| (founder.0, address)));
        self.recoveries.above = above.map(|(device, at)| Above(device, at, Retry::default()));
        self.meet_above(now, net);
    }

    /// Knocks at the signer above us, and once that has answered asks it to pass everything on.
    pub(super) fn meet_above(&mut self, now: Time, net: &mut dyn Net) {
        let Some(Above(device, address, mut retry)) = self.recoveries.above.take() else { return };
        let is_there = |voice: &_| {
            let seat = self.presence.seats().iter().find(|seat| seat.voice == *voice);
            seat.is_none_or(|seat| seat.in_touch)
        };
        if let Some(voice) = self.voice_of(net, &device).filter(is_there) {
            net.note(now, Fact::Above(voice));
            return self.send(now, net, voice, Message::Close(Close::Below));
        }
        let first = REPEAT_EVERY / 3 + self.presence.round_trip();
        if retry.poll(now, first, 4 * first, &mut self.random) {
            self.knock_at(now, net, [address]);
        }
        if retry.tries() <= MAX_KNOCKS {
            self.wake_by(retry.due_at().min(now + crate::tuning::BUSY_TICK));
            self.recoveries.above = Some(Above(device, address, retry));
        }
    }
}
