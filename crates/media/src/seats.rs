//! Sets of seats.

use std::sync::Arc;

use muster_base::Incarnation;
use muster_membership::{Seat, SeatIndex, View};
use serde::{Deserialize, Serialize};

/// Some of the seats of one view, which has 128 at most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(u128);

impl Seats {
    pub const ALL: Self = Self(u128::MAX);

    /// The seats of `view` that pass `test`.
    pub fn matching(view: &View, test: impl Fn(&Seat) -> bool) -> Self {
        Self::ALL.filter(view, test)
    }

    /// The seat of `peer` in `view`.
    pub fn index_of(view: &View, peer: &Incarnation) -> Option<SeatIndex> {
        view.seats.iter().position(|seat| seat.incarnation == *peer).map(|at| at as SeatIndex)
    }

    /// Those of these seats of `view` that pass `test`.
    pub fn filter(self, view: &View, test: impl Fn(&Seat) -> bool) -> Self {
        self.of(view).filter(|(_, seat)| test(seat)).map(|(index, _)| index).collect()
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, seat: SeatIndex) -> Self {
        Self(self.0 & !bit(seat))
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, seat: SeatIndex) -> bool {
        self.0 & bit(seat) != 0
    }

    pub fn insert(&mut self, seat: SeatIndex) {
        self.0 |= bit(seat);
    }

    /// In rising order.
    pub fn iter(mut self) -> impl Iterator<Item = SeatIndex> {
        std::iter::from_fn(move || {
            let seat = (!self.is_empty()).then(|| self.0.trailing_zeros() as SeatIndex)?;
            self.0 &= self.0 - 1;
            Some(seat)
        })
    }

    /// Those that `view` has.
    pub fn of(self, view: &View) -> impl Iterator<Item = (SeatIndex, &Arc<Seat>)> {
        self.iter().map_while(|index| Some((index, view.seats.get(usize::from(index))?)))
    }
}

impl FromIterator<SeatIndex> for Seats {
    fn from_iter<I: IntoIterator<Item = SeatIndex>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |set, seat| set | bit(seat)))
    }
}

fn bit(seat: SeatIndex) -> u128 {
    1_u128.checked_shl(seat.into()).unwrap_or(0)
}
