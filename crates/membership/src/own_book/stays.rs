//! Which stay this device asks for a seat with, and which ones its hang-up ends.
//!
//! A text is for the stays that its author's view listed. That is right only while all of this holds:
//!
//! 1. **The device says which stay it is in,** and it is in one. A view that seats it in another is asked to
//!    mend that, and until then nothing that is meant for that other stay is taken.
//! 2. **No stay goes on after a hang-up,** whether that was recorded or taken back.
//! 3. **A disk asks only for the stay that its branch lists,** since it may be from before a hang-up. A relative
//!    takes its word, so there the device vouches only for the time since it came back.
//! 4. **Nothing else ends one:** no drop, move or restart.

use muster_base::{BranchId, Incarnation};
use muster_consensus::{Act, Purpose, StayId};
use muster_keys::Holder;
use serde::{Deserialize, Serialize};

use crate::{Seat, View, ViewNumber};

/// A view of one branch.
type Place = (BranchId, ViewNumber);

/// The first seat that an unproved stay has had in each of its last branches, newest first.
pub(crate) type Returns = [Option<Place>; 4];

/// What a device knows of its own stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnStay {
    /// A new one, or the one that we bring from a relative, until a view has seated us with it.
    wanted: Option<StayId>,
    /// The last with which a view has listed us, and the one before that.
    listed: Option<StayId>,
    former: Option<StayId>,
    /// Only our disk speaks for it, until the branch that saved it seats us again or confirms it.
    #[serde(skip)]
    is_recalled: bool,
    /// A recovery of that branch which began with it. That can do either in its place.
    #[serde(skip)]
    heir: Option<BranchId>,
    /// Set if it has moved before that, so that nobody can tell whether it had ended. It is saved as an item of its own.
    #[serde(skip)]
    pub(crate) unproved: Option<Returns>,
}

impl OwnStay {
    /// That of somebody who joins, in this `life`.
    pub fn new(life: Incarnation) -> Self {
        Self { wanted: Some(StayId::first_of(life)), ..Self::default() }
    }

    /// That of somebody who goes on in `own`, though others list them with the stay that is `listed`.
    pub fn listed(listed: StayId, own: StayId) -> Self {
        Self { wanted: Some(own), listed: Some(listed), ..Self::default() }
    }

    /// The same, as it is read from the disk in this `life`. The branch is asked for whichever stay it lists,
    /// or else for a new one: one that was only wanted may have been granted and hung up since.
    pub fn recalled(mut self, life: Incarnation) -> Self {
        self.is_recalled = true;
        self.wanted.take_if(|it| Some(*it) == self.listed);
        self.wanted.is_some().then(|| self.renew(life));
        self
    }

    /// What a request says in this `life`, unless that only lacks the key.
    pub fn purpose(&self, life: Incarnation) -> Purpose {
        match self.wanted {
            None => Purpose::Return,
            Some(stay) if stay == StayId::first_of(life) => Purpose::Join,
            Some(stay) => Purpose::Bring(stay),
        }
    }

    /// The stay that we are in.
    pub fn current(&self) -> StayId {
        self.wanted.or(self.listed).unwrap_or_default()
    }

    /// What a relative gets, from a branch in which we are in this `life`, and perhaps `have_hung_up`.
    pub fn carried(&self, life: Incarnation, have_hung_up: bool) -> Self {
        let unproved = if self.is_recalled { Some(Returns::default()) } else { self.unproved };
        let mut carried = Self {
            wanted: Some(self.current()),
            is_recalled: false,
            heir: None,
            unproved,
            ..*self
        };
        have_hung_up.then(|| carried.renew(life));
        carried
    }

    /// The same for the branch `to`. If that is the heir, the stay is as open to proof there as it is here.
    pub fn carried_to(&self, to: BranchId, life: Incarnation, have_hung_up: bool) -> Self {
        match self.is_recalled && self.heir == Some(to) && !have_hung_up {
            true => Self { wanted: Some(self.current()), ..*self },
            false => self.carried(life, have_hung_up),
        }
    }

    /// The person asks again after a hang-up. That may have been recorded anywhere, so its stay is over.
    pub fn renew(&mut self, life: Incarnation) {
        self.wanted = Some(StayId::of(&(life, self.current())));
        (self.is_recalled, self.unproved) = (false, None);
    }

    /// Takes our disk's word once half of the `seats` of its branch are `level` with a view that lists us, since
    /// no majority can then have recorded a hang-up. Only what we have heard from them ourselves will do.
    pub fn confirm_by(&mut self, level: impl Iterator, seats: usize) {
        self.is_recalled = self.is_recalled && 2 * level.count() < seats;
    }

    /// Notes a `recovery` of its branch, whose first view has us `listed`. That has every hang-up until then, but
    /// none since, and so is no proof yet.
    pub fn note_recovery(&mut self, recovery: BranchId, listed: Option<StayId>) {
        self.heir = (listed == Some(self.current())).then_some(recovery);
    }

    /// Whether the person is sure to have been in this stay when a text was `written`, if a view listed it then.
    pub fn vouches_for(&self, written: Option<Place>) -> bool {
        let is_since = |(branch_id, since): &Place| {
            written.is_some_and(|it| it.0 == *branch_id && it.1 >= *since)
        };
        self.unproved.is_none_or(|returns| returns.iter().flatten().any(is_since))
    }

    /// Takes over what the branch that we leave has proved, since we brought its stay here. True if that is news.
    pub fn take_proof(&mut self, earlier: &Self) -> bool {
        let is_proved = !earlier.is_recalled && earlier.unproved.is_none();
        is_proved && earlier.current() == self.current() && self.unproved.take().is_some()
    }

    /// Follows what a view says of us. True if that has changed anything that is saved.
    pub fn handle_view(&mut self, view: &View, me: Holder) -> bool {
        let left = view.absentee(&me.0).filter(|it| it.is_person && view.stay_of(&me.0).is_none());
        let seated = view.seat_of(me).map(|seat| seat.stay);
        let place = (view.branch_id(), view.number);
        self.follow((me.1, place), view.stay_of(&me.0), left.map(|it| it.stay), seated)
    }

    /// The same, given the stays in which the view at `place` has us `listed`, as having `left`, and `seated` in this `life`.
    pub fn follow(
        &mut self,
        (life, place): (Incarnation, Place),
        listed: Option<StayId>,
        left: Option<StayId>,
        seated: Option<StayId>,
    ) -> bool {
        let before = (self.wanted, self.listed, self.unproved);
        if listed.is_some() && listed != self.listed {
            self.former = std::mem::replace(&mut self.listed, listed);
        }
        // The heir grants whichever stay is brought, so its seat proves only one that it has gone on listing.
        if self.is_recalled && self.heir == Some(place.0) && listed != Some(self.current()) {
            (self.is_recalled, self.unproved) = (false, Some(Returns::default()));
        }
        // An old disk has brought it here from a relative.
        (left.is_some() && left == self.wanted).then(|| self.renew(life));
        self.wanted.take_if(|it| Some(*it) == seated);
        debug_assert!(seated.is_none_or(|it| (it == self.current()) == self.wanted.is_none()));
        self.is_recalled &= seated.is_none();
        if let Some(returns) = self.unproved.as_mut().filter(|_| seated.is_some())
            && returns.iter().flatten().all(|it| it.0 != place.0)
        {
            returns.rotate_right(1);
            returns[0] = Some(place);
        }
        before != (self.wanted, self.listed, self.unproved)
    }

    /// The hang-up that gives up `seat`.
    pub fn leave(&self, seat: &Seat) -> Act {
        let former = self.former.filter(|it| *it != seat.stay);
        Act::Leave { since: seat.since, stay: seat.stay, former }
    }
}
