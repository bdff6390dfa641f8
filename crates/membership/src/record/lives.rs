//! The lives that one home has had in a call, by which a restart is told from a twin.
//!
//! A home runs one peer at a time. So a life that began in this very home has ended, and its seat is
//! ours. Any other life of our device may still be running somewhere.

use muster_base::{Digest, Incarnation};
use serde::{Deserialize, Serialize};

use crate::ViewNumber;

/// How many lives are kept in each list. To forget one only makes us a stranger to its seat.
const MAX_LIVES: usize = 8;

/// Where a home is: one folder on one piece of hardware. The default is a place that is never
/// recognised, for a host that cannot tell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Place(Vec<Digest>);

impl Place {
    /// Each of `marks` must show by itself that two peers cannot have run at once. So no copy of the
    /// home may ever bear it, be that in another folder or on other hardware. Marks may come and go.
    pub fn new(marks: impl IntoIterator<Item = impl Serialize>) -> Self {
        Self(marks.into_iter().map(|mark| Digest::of("muster place", &mark)).collect())
    }

    /// Whether the two have a mark in common.
    pub fn is(&self, other: &Self) -> bool {
        self.0.iter().any(|mark| other.0.contains(mark))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lives {
    place: Place,
    /// Those that have run here, oldest first.
    own: Vec<Incarnation>,
    /// Those that we have offered for a successor's first view. One of them at most may be used.
    heirs: Vec<Incarnation>,
    /// The view in whose successors we claim no more seats.
    renounced: Option<ViewNumber>,
}

impl Lives {
    /// Goes on as `life`, at `place`. Whatever was written elsewhere was another home's.
    pub fn begin(self, place: &Place, life: Incarnation, seated: Option<Incarnation>) -> Self {
        let known = if self.place.is(place) { self } else { Self::default() };
        let mut lives = Self { place: place.clone(), ..known };
        // A seat voids the requests of all the lives before it.
        lives.own.drain(..lives.own.iter().position(|it| Some(*it) == seated).unwrap_or(0));
        if lives.own.len() >= MAX_LIVES {
            lives.own.remove(1);
        }
        lives.own.push(life);
        lives
    }

    pub fn own(&self) -> &[Incarnation] {
        &self.own
    }

    pub fn heirs(&self) -> &[Incarnation] {
        &self.heirs
    }

    /// Counts an heir of the closed call as an earlier life in this one.
    pub fn adopt(&mut self, heir: Incarnation) {
        self.own.insert(0, heir);
    }

    /// Notes an heir for a recovery of view `number`. False if that changes nothing.
    pub fn add_heir(&mut self, heir: Incarnation, number: ViewNumber) -> bool {
        let is_new = !self.has_renounced(number) && !self.heirs.contains(&heir);
        if is_new {
            self.heirs.insert(0, heir);
            self.heirs.truncate(MAX_LIVES);
        }
        is_new
    }

    /// Whether we can take no seat in a successor of view `number`.
    pub fn has_renounced(&self, number: ViewNumber) -> bool {
        self.renounced == Some(number)
    }

    /// Gives up every heir to view `number`, those to come too. False if that changes nothing.
    pub fn renounce(&mut self, number: ViewNumber) -> bool {
        self.heirs.clear();
        self.renounced.replace(number) != Some(number)
    }
}
