//! Ballots, and the answers that make a quorum in one phase of a ballot.
//!
//! An answer is sure if it checks against its seat's key. A member that has restarted has lost that
//! key, and perhaps its memory. It can still break a tie in a list of even length, in a ballot that
//! names its new key: such a ballot is younger than all that its seat's key ever signed.

use muster_base::{Digest, Identity, Signature};
use serde::{Deserialize, Serialize};

use crate::joint::{Joint, Pool};
use crate::seat_key::{Share, SingleKey};
use crate::{Say, SeatIndex, Seats, Standing, View, is_quorum};

/// One attempt to decide the next view. Ballots are ordered by their fields, in this order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Round 0 has no first phase.
    pub round: u32,
    /// The proposer's seat in the deciding view.
    pub proposer: SeatIndex,
    /// The [`TieBreaker::name`] of the one restarted member that may answer.
    pub tie_breaker: Option<[u8; 16]>,
}

/// A restarted member's new key, with its device's signature, for the vote of one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TieBreaker {
    seat: SeatIndex,
    key: SingleKey,
    signature: Signature,
}

/// What one member says in one phase of a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BallotAnswer<T> {
    Sure(SeatIndex, T, Share),
    /// Its memory counts for nothing, so it signs the default.
    Tie(TieBreaker, Signature),
}

/// The answers so far.
#[derive(Clone, Debug)]
pub(crate) struct Answers<T> {
    pub ballot: Ballot,
    pub sure: Pool<T>,
    tie: Option<(TieBreaker, Signature)>,
}

/// Enough answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quorum<T> {
    pub sure: Joint<T>,
    tie: Option<(TieBreaker, Signature)>,
}

impl Ballot {
    /// Round 0, in the hands of the leader or its heir.
    pub fn zero(proposer: SeatIndex) -> Self {
        Self { round: 0, proposer, tie_breaker: None }
    }
}

impl TieBreaker {
    const PURPOSE: &str = "muster tie-breaker";

    pub(crate) fn new(view: &View, seat: SeatIndex, key: SingleKey, device: &Identity) -> Self {
        Self { seat, key, signature: device.sign(Self::PURPOSE, &(view.hash(), key)) }
    }

    /// The seat that its earlier incarnation holds.
    pub fn seat(&self) -> SeatIndex {
        self.seat
    }

    /// What a ballot calls it.
    pub fn name(&self) -> [u8; 16] {
        let hash = Digest::of(Self::PURPOSE, &(self.seat, self.key));
        *hash.0.first_chunk().expect("a digest is longer")
    }

    /// Whether the seat's device signed it, for `view`.
    pub fn is_signed(&self, view: &View) -> bool {
        let signed = (view.hash(), self.key);
        view.at(self.seat)
            .is_some_and(|it| it.device.signed(Self::PURPOSE, &signed, &self.signature))
    }
}

fn breaks_tie<T: Default + Serialize>(
    view: &View,
    ballot: Ballot,
    topic: Digest,
    (who, signature): &(TieBreaker, Signature),
) -> bool {
    ballot.tie_breaker == Some(who.name())
        && who.is_signed(view)
        && who.key.signed((topic, &T::default()), signature)
}

/// Whether these are a quorum, if the `expelled` count for nothing.
fn suffice(view: &View, sure: Seats, tie: Option<SeatIndex>, expelled: Seats) -> bool {
    let voices = |seats: Seats, standing| {
        (seats - expelled).iter().map(move |_| Say { standing, doubted: false })
    };
    let tie = voices(Seats::from_iter(tie) - sure, Standing::Restarted);
    is_quorum(view.seats.len(), voices(sure, Standing::Sure).chain(tie))
}

impl<T> BallotAnswer<T> {
    pub fn seat(&self) -> SeatIndex {
        match self {
            BallotAnswer::Sure(seat, ..) => *seat,
            BallotAnswer::Tie(who, _) => who.seat,
        }
    }
}

impl<T: Clone + Default + Ord + Serialize> Answers<T> {
    pub fn new(ballot: Ballot, topic: Digest) -> Self {
        Self { ballot, sure: Pool::new(topic), tie: None }
    }

    /// False if it is known, or known to be forged.
    pub fn add(&mut self, view: &View, answer: BallotAnswer<T>) -> bool {
        match answer {
            BallotAnswer::Sure(seat, says, share) => self.sure.add(view, seat, says, share),
            BallotAnswer::Tie(who, signature) => {
                let tie = (who, signature);
                let good =
                    self.tie.is_none() && breaks_tie::<T>(view, self.ballot, self.sure.topic, &tie);
                self.tie = self.tie.or(good.then_some(tie));
                good
            }
        }
    }

    pub fn seats(&self) -> Seats {
        self.sure.seats() | Seats::from_iter(self.tie.map(|(who, _)| who.seat))
    }

    /// Whether they would be a quorum with a sure answer from `seat`.
    pub fn suffice_with(&self, view: &View, seat: SeatIndex) -> bool {
        suffice(view, self.sure.seats().with(seat), self.tie.map(|(who, _)| who.seat), Seats::NONE)
    }

    /// The quorum that they make without the seats that are `left_out`, if any.
    pub fn seal(&mut self, view: &View, left_out: impl Fn(&Pool<T>) -> Seats) -> Option<Quorum<T>> {
        let tie = self.tie.map(|(who, _)| who.seat);
        let sure = self.sure.seal(view, |pool| {
            let out = left_out(pool);
            suffice(view, pool.seats(), tie, out).then(|| pool.seats() - out)
        })?;
        let tie = self.tie.filter(|_| !suffice(view, sure.seats(), None, Seats::NONE));
        Some(Quorum { sure, tie })
    }

    #[cfg(feature = "sabotage")]
    pub fn seal_too_few(&mut self, view: &View) -> Option<Quorum<T>> {
        Some(Quorum { sure: self.sure.seal(view, |pool| Some(pool.seats()))?, tie: None })
    }
}

impl<T: Default + Ord + Serialize> Quorum<T> {
    pub fn seats(&self) -> Seats {
        self.sure.seats() | Seats::from_iter(self.tie.map(|(who, _)| who.seat))
    }

    /// Whether it would be one without the `expelled`, if its signatures are good.
    pub fn suffices(&self, view: &View, expelled: Seats) -> bool {
        suffice(view, self.sure.seats(), self.tie.map(|(who, _)| who.seat), expelled)
    }

    /// Whether it is one, with every signature good, if the `expelled` count for nothing.
    pub fn holds(&self, view: &View, ballot: Ballot, topic: Digest, expelled: Seats) -> bool {
        self.suffices(view, expelled)
            && self.tie.is_none_or(|tie| breaks_tie::<T>(view, ballot, topic, &tie))
            && self.sure.is_signed(view, topic)
    }
}
