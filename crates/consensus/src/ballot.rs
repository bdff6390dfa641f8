//! Ballots, and the answers that make a quorum in one phase of a ballot.
//!
//! A quorum is more than half of a view's seat keys. A seat key lives in one process, which forgets
//! nothing, and any two quorums share one. So no disk, old or copied, has a part in agreement.

use muster_base::Digest;
use serde::{Deserialize, Serialize};

use crate::joint::{Joint, Pool};
use crate::seat_key::{Form, Share};
use crate::{SeatIndex, Seats, View};

/// One attempt to decide the next view. Ballots are ordered by their fields, in this order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Round 0 has no first phase.
    pub round: u32,
    /// The proposer's seat in the deciding view.
    pub proposer: SeatIndex,
}

/// What one member says in one phase of a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BallotAnswer<T> {
    pub seat: SeatIndex,
    pub says: T,
    pub share: Share,
}

/// The answers so far.
#[derive(Clone, Debug)]
pub(crate) struct Answers<T> {
    pub ballot: Ballot,
    pool: Pool<T>,
}

/// Enough answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quorum<T>(pub Joint<T>);

impl Ballot {
    /// Round 0, in the hands of the leader or its nominee.
    pub fn zero(proposer: SeatIndex) -> Self {
        Self { round: 0, proposer }
    }
}

impl<T: Clone + Ord + Serialize> Answers<T> {
    pub fn new(ballot: Ballot, topic: Digest, form: Form) -> Self {
        Self { ballot, pool: Pool::new(topic, form) }
    }

    /// False if it is known, or known to be forged.
    pub fn add(&mut self, view: &View, answer: BallotAnswer<T>) -> bool {
        self.pool.add(view, answer.seat, answer.says, answer.share)
    }

    pub fn seats(&self) -> Seats {
        self.pool.seats()
    }

    /// The quorum that they make without the seats that are `left_out`, if any.
    pub fn seal(&mut self, view: &View, left_out: impl Fn(&Pool<T>) -> Seats) -> Option<Quorum<T>> {
        let counted = |pool: &Pool<T>| Some(pool.seats() - left_out(pool));
        self.pool.seal(view, |pool| counted(pool).filter(|it| view.is_majority(*it))).map(Quorum)
    }

    #[cfg(feature = "sabotage")]
    pub fn seal_too_few(&mut self, view: &View) -> Option<Quorum<T>> {
        self.pool.seal(view, |pool| Some(pool.seats())).map(Quorum)
    }
}

impl<T: Ord + Serialize> Quorum<T> {
    pub fn seats(&self) -> Seats {
        self.0.seats()
    }

    /// Whether it would be one without the `expelled`, if its signatures are good.
    pub fn suffices(&self, view: &View, expelled: Seats) -> bool {
        view.is_majority(self.seats() - expelled)
    }

    /// Whether it is one, with every signature good, if the `expelled` count for nothing.
    pub fn holds(&self, view: &View, topic: Digest, expelled: Seats) -> bool {
        self.suffices(view, expelled) && self.0.is_signed(view, topic)
    }
}
