//! Which stay this device asks for a seat with, and which ones its hang-up ends.

use muster_base::Incarnation;
use muster_consensus::{Act, Purpose, StayId};
use muster_keys::Holder;
use serde::{Deserialize, Serialize};

use crate::{Seat, View};

/// What a device knows of its own stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OwnStay {
    /// A new one, or the one that we bring from a relative, until a view has seated us with it.
    wanted: Option<StayId>,
    /// The last with which a view has listed us, and the one before that.
    listed: Option<StayId>,
    former: Option<StayId>,
}

impl OwnStay {
    /// That of somebody who joins, in this `life`.
    pub fn new(life: Incarnation) -> Self {
        Self { wanted: Some(StayId::first_of(life)), ..Self::default() }
    }

    /// That of somebody who is listed with `stay`.
    pub fn listed(stay: StayId) -> Self {
        Self { listed: Some(stay), ..Self::default() }
    }

    /// What a request says in this `life`, unless that only lacks the key.
    pub fn purpose(&self, life: Incarnation) -> Purpose {
        match self.wanted {
            None => Purpose::Return,
            Some(stay) if stay == StayId::first_of(life) => Purpose::Join,
            Some(stay) => Purpose::Bring(stay),
        }
    }

    /// What we are seated with in a successor, or ask with in another relative.
    pub fn current(&self) -> StayId {
        self.wanted.or(self.listed).unwrap_or_default()
    }

    /// The same, for a relative.
    pub fn carried(&self) -> Self {
        Self { wanted: Some(self.current()), ..*self }
    }

    /// The person asks again after a hang-up. That may have been recorded anywhere, so its stay is over.
    pub fn renew(&mut self, life: Incarnation) {
        self.wanted = Some(StayId::of(&(life, self.current())));
    }

    /// Follows what a view says of us.
    pub fn handle_view(&mut self, view: &View, me: Holder) {
        let listed = view.stay_of(&me.0).or(self.listed);
        if listed != self.listed {
            self.former = std::mem::replace(&mut self.listed, listed);
        }
        self.wanted.take_if(|it| view.seat_of(me).is_some_and(|seat| seat.stay == *it));
    }

    /// The hang-up that gives up `seat`.
    pub fn leave(&self, seat: &Seat) -> Act {
        let former = self.former.filter(|it| *it != seat.stay);
        Act::Leave { since: seat.since, stay: seat.stay, former }
    }
}
