//! A card holder's word that a view is of its channel's call. Guests keep one, and show it to card holders
//! who have never met them. Those then believe what follows from that view, as any returner does.

use muster_base::{BranchId, DeviceId, Identity, Signature, Time, wire};
use muster_consensus::Print;
use muster_org::{Channel, OrgId, Pass};
use serde::{Deserialize, Serialize};

use crate::tuning::POLL_REPEAT;
use crate::{View, ViewNumber};

const PURPOSE: &str = "muster endorsement";
/// A guest asks for a newer one after so many views, so that the chain from it stays short.
const FRESH_FOR: u32 = 32;
/// How many members it asks in one view.
const TRIES: usize = 4;

/// It fills most of an answer, so it is sent in place of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Endorsement {
    pub view: (BranchId, ViewNumber, Print),
    pub device: DeviceId,
    pub pass: Pass,
    signature: Signature,
}

impl Endorsement {
    pub fn of(view: &View, identity: &Identity, pass: Pass) -> Self {
        let view = (view.branch_id(), view.number, view.print());
        Self { view, device: identity.device(), pass, signature: identity.sign(PURPOSE, &view) }
    }

    /// Whether a holder of a card for `channel` has signed it.
    pub fn is_for(&self, organisation: OrgId, channel: &Channel) -> bool {
        self.pass.admits(organisation, &self.device, channel)
            && self.device.signed(PURPOSE, &self.view, &self.signature)
    }

    /// The payload of a knock that asks for one.
    pub fn request() -> Vec<u8> {
        wire::encode(&PURPOSE)
    }
}

/// The one that a guest keeps for its call, or that a seeker was last shown.
#[derive(Default)]
pub(crate) struct Endorsed {
    held: Option<Endorsement>,
    /// How many members we have asked in this view.
    asked: (ViewNumber, usize),
    asks_at: Time,
}

impl Endorsed {
    pub fn get(&self) -> Option<&Endorsement> {
        self.held.as_ref()
    }

    /// Keeps one that has been checked, unless we have a later one of that call.
    pub fn keep(&mut self, new: Endorsement) {
        if self.held.as_ref().is_none_or(|it| it.view.0 != new.view.0 || it.view.1 < new.view.1) {
            self.held = Some(new);
        }
    }

    /// If a member of `view` is due to be asked, how many have been before.
    pub fn poll_asking(&mut self, now: Time, view: ViewNumber) -> Option<usize> {
        let tries = if self.asked.0 == view { self.asked.1 } else { 0 };
        let is_fresh = self.held.as_ref().is_some_and(|it| view.0 < it.view.1.0 + FRESH_FOR);
        (!is_fresh && tries < TRIES && now >= self.asks_at).then(|| {
            (self.asked, self.asks_at) = ((view, tries + 1), now + POLL_REPEAT);
            tries
        })
    }
}

#[cfg(test)]
mod tests {
    use muster_org::{Authority, MAX_CHANNELS, Person};

    use super::*;

    #[test]
    fn it_fits_an_answer_and_holds_only_for_its_own_view_signer_and_channels() {
        let channel = |number: usize| format!("CH-{number}").parse::<Channel>().unwrap();
        let office = Authority::new("A".parse().unwrap(), &[1; 32]);
        let (name, callsign) = ("Ann".parse().unwrap(), "K1".parse().unwrap());
        let channels = (0..MAX_CHANNELS).map(channel).collect();
        let card = office.card(&Person { name, callsign, channels }, 0);
        let view = (BranchId([7; 16]), ViewNumber(u32::MAX), Print::default());
        let signed_by = |identity: &Identity| Endorsement {
            view,
            device: identity.device(),
            pass: card.credential().pass(),
            signature: identity.sign(PURPOSE, &view),
        };
        let (good, org) = (signed_by(card.identity()), office.id());
        assert!(wire::encode(&good).len() <= muster_net::MAX_ANSWER);
        assert!(good.is_for(org, &channel(0)) && !good.is_for(org, &channel(MAX_CHANNELS)));
        assert!(!signed_by(&Identity::from_seed(&[2; 32])).is_for(org, &channel(0)));
        let moved = Endorsement { view: (BranchId([8; 16]), view.1, view.2), ..good };
        assert!(!moved.is_for(org, &channel(0)));
    }
}
