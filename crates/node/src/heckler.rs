//! A former member who kept every key, and multicasts with them. Only the simulator makes one.

use std::sync::Arc;

use muster_base::{Identity, Random};
use muster_keys::EpochSecret;
use muster_link::{Cargo, Forgery};
use muster_media::forge_bundle;
use muster_membership::View;
use muster_net::{GroupKey, Site};

/// Tries to speak in the names of those whom it has left, and to mute them.
pub struct Heckler {
    identity: Identity,
    /// Oldest first.
    keys: Vec<(Arc<View>, EpochSecret)>,
    random: Random,
}

impl Heckler {
    /// `None` unless one of the `keys` is of a view that seats somebody else too.
    pub fn new(
        identity: Identity,
        mut keys: Vec<(Arc<View>, EpochSecret)>,
        random: Random,
    ) -> Option<Self> {
        keys.retain(|(view, _)| view.seats.len() > 1 && view.seat(&identity.device()).is_some());
        (!keys.is_empty()).then_some(Self { identity, keys, random })
    }

    /// One more datagram for a call's group.
    pub fn heckle(&mut self) -> Vec<u8> {
        let Self { identity, keys, random } = self;
        // Its last key is the one that laggards still use.
        let age = random.below(2) * random.below(keys.len());
        let (view, secret) = &keys[keys.len() - 1 - age];
        let (own, seats) =
            (view.index(&identity.device()).expect("it is seated"), view.seats.len());
        let victim = ((usize::from(own) + 1 + random.below(seats - 1)) % seats) as u16;
        let (cargo, payload) = match random.below(3) {
            0 => (Cargo::Frames, Forgery::frames(random)),
            _ => (Cargo::Media, forge_bundle((view, secret), victim, identity, random)),
        };
        let forgery = Forgery {
            seat: [own, victim][random.below(2)],
            counter: 1 + (u64::from(u32::from_le_bytes(random.bytes())) >> random.below(32)),
            // The lowest label wins.
            site: Site([[0, 0], random.bytes()][random.below(2)]),
            cargo,
            payload,
        };
        let seats = view.seats.iter().map(|seat| (seat.device, seat.incarnation)).collect();
        let (number, hash) = (view.number.0, view.hash());
        let key = GroupKey { view: number, hash, secret: &secret.0, seats, certified: true };
        forgery.seal(view.branch_id(), identity, key, random)
    }
}
