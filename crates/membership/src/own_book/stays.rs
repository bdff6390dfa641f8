//! Which stay this device asks for a seat with, and which ones its hang-up ends.
//!
//! A text is for the stays that its author's view listed. That is right only while all of this holds:
//!
//! 1. **The device says which stay it is in,** and it is in one. A view that seats it in another is asked to
//!    mend that, and until then nothing that is meant for that other stay is taken.
//! 2. **No stay goes on after a hang-up,** whether that was recorded or taken back.
//! 3. **A disk asks only for the stay that its branch lists,** since it may be from before a hang-up. A regroup
//!    still takes its word, which is a known issue.
//! 4. **Nothing else ends one:** no drop, move or restart.

use muster_base::Incarnation;
use muster_consensus::{Act, Purpose, StayId};
use muster_keys::Holder;
use serde::{Deserialize, Serialize};

use crate::{Seat, View};

/// What a device knows of its own stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

    /// That of somebody who goes on in `own`, though others list them with the stay that is `listed`.
    pub fn listed(listed: StayId, own: StayId) -> Self {
        Self { wanted: Some(own), listed: Some(listed), ..Self::default() }
    }

    /// The same, as it is read from the disk in this `life`. The branch is asked for whichever stay it lists,
    /// or else for a new one: one that was only wanted may have been granted and hung up since.
    pub fn recalled(mut self, life: Incarnation) -> Self {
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
        let mut carried = Self { wanted: Some(self.current()), ..*self };
        have_hung_up.then(|| carried.renew(life));
        carried
    }

    /// The person asks again after a hang-up. That may have been recorded anywhere, so its stay is over.
    pub fn renew(&mut self, life: Incarnation) {
        self.wanted = Some(StayId::of(&(life, self.current())));
    }

    /// Follows what a view says of us. True if that has changed anything that is saved.
    pub fn handle_view(&mut self, view: &View, me: Holder) -> bool {
        let left = view.absentee(&me.0).filter(|it| it.is_person && view.stay_of(&me.0).is_none());
        let seated = view.seat_of(me).map(|seat| seat.stay);
        self.follow(me.1, view.stay_of(&me.0), left.map(|it| it.stay), seated)
    }

    /// The same, given the stays in which a view has us `listed`, as having `left`, and `seated` in this `life`.
    pub fn follow(
        &mut self,
        life: Incarnation,
        listed: Option<StayId>,
        left: Option<StayId>,
        seated: Option<StayId>,
    ) -> bool {
        let before = (self.wanted, self.listed);
        if listed.is_some() && listed != self.listed {
            self.former = std::mem::replace(&mut self.listed, listed);
        }
        // An old disk has brought it here from a relative.
        (left.is_some() && left == self.wanted).then(|| self.renew(life));
        self.wanted.take_if(|it| Some(*it) == seated);
        debug_assert!(seated.is_none_or(|it| (it == self.current()) == self.wanted.is_none()));
        before != (self.wanted, self.listed)
    }

    /// The hang-up that gives up `seat`.
    pub fn leave(&self, seat: &Seat) -> Act {
        let former = self.former.filter(|it| *it != seat.stay);
        Act::Leave { since: seat.since, stay: seat.stay, former }
    }
}
