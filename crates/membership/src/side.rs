//! A *side* is those who are cut off together. One heal brings them all back, and one view should.
//!
//! Each of their knocks names the rest. The member who gets the first *summons* those to the leader's
//! door, a trip sooner than they would hear of it from each other, and the proposer waits for them.
//! None of this is signed: a lie costs a few knocks, or a short wait.

use muster_base::{DeviceId, wire};
use muster_net::{Past, Pressure};
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::{Seats, View, ViewNumber};

const SUMMONS: &str = "muster summons";

/// What a knock says of its sender's side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Side {
    /// The last view in which the sender had a seat.
    pub view: ViewNumber,
    /// The others there who were cut off with it, and want to stay.
    pub seats: Seats,
    /// They have most likely had the same sign of the heal.
    pub is_roused: bool,
}

impl Side {
    /// Those of them who have been dropped, and whom no view up to `newest` has seated again.
    pub fn outside<'a>(
        &self,
        history: &'a History,
        newest: &'a View,
    ) -> impl Iterator<Item = DeviceId> + use<'a> {
        let seats = self.seats;
        let named = history.at(self.view).into_iter().flat_map(move |view| seats.of(view));
        named.filter_map(|(_, seat)| {
            let gone = newest.absentee(&seat.device)?;
            (gone.dropped && gone.since == seat.since).then_some(seat.device)
        })
    }
}

/// Whether a whole side may knock and download at once.
pub(crate) fn may_rush(pressure: &Pressure) -> bool {
    pressure.cap.is_none() && !pressure.shared && pressure.past < Past::Short
}

/// The payload of a knock that wants no answer, but a knock at `leader`. It names no address, so a
/// forged one is worth no more than any stray datagram.
pub(crate) fn summons(leader: DeviceId) -> Vec<u8> {
    wire::encode(&(SUMMONS, leader))
}

/// The leader, if `payload` is a summons.
pub(crate) fn read_summons(payload: &[u8]) -> Option<DeviceId> {
    let (purpose, leader): (String, _) = wire::decode(payload)?;
    (purpose == SUMMONS).then_some(leader)
}
