//! The keys that we talk under.
//!
//! Members get our frames under the key of the newest certified view, and under no older one. If we
//! lack that key we draw one at random, and so we do for companions, who have no right to it. Every
//! certificate closes all lanes, so a key is never in use for a list that it was not made for.
//!
//! We also draw one while the view seats somebody who is shut out, since they have its key. A drawn
//! lane closes when they are others, so nobody has a key that was in use while they were shut out.
//!
//! There is one exception to the closing at a certificate. Sound that was captured before a seat was given is not for that seat, but
//! the others must not lose it. So while certificates only add seats, a view's own lane lingers.
//! Sound that is later still gets a drawn key of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Random, Time, ms};
use muster_keys::EpochSecret;
use muster_membership::{Seats, View, ViewNumber};

use crate::frame::{KeyId, Sealer, base_key};

/// How long a closed lane's secret is kept, for listeners who have its frames and lack its key.
const KEEP_CLOSED: Duration = ms(500);
/// How long a lane lingers. Listeners keep its key for twice as long.
const LINGER: Duration = ms(1_500);

/// All our lanes, oldest first.
pub struct Lanes {
    lanes: Vec<Lane>,
    /// The newest view whose own key we have talked under. It only rises, so that no key gets a
    /// second sealer, which would spend its counters again.
    opened: ViewNumber,
    draws: u16,
    shut_out: BTreeSet<DeviceId>,
    random: Random,
}

/// One key of ours.
pub struct Lane {
    pub id: KeyId,
    pub view: Arc<View>,
    pub secret: EpochSecret,
    /// Those who may have the secret: all for whom a frame was sealed under it.
    pub listeners: Seats,
    /// Those whose first packet under it has carried the key, and whose second.
    pub shown: [Seats; 2],
    /// It is only for sound that no seat given after this view may hear.
    late: Option<ViewNumber>,
    state: LaneState,
}

enum LaneState {
    Open(Box<Sealer>),
    /// Since this time, only for sound that is older than the newer views' seats.
    Lingering(Box<Sealer>, Time),
    Closed(Time),
}

impl Lanes {
    pub fn new(random: Random) -> Self {
        let (lanes, opened, draws, shut_out) = Default::default();
        Self { lanes, opened, draws, shut_out, random }
    }

    /// Seals nothing from now on that `devices` could open. Returns whether they are others than before.
    pub fn shut_out(&mut self, now: Time, devices: &BTreeSet<DeviceId>) -> bool {
        let is_news = self.shut_out != *devices;
        if is_news {
            self.shut_out.clone_from(devices);
            let drawn = self.lanes.iter_mut().filter(|lane| lane.id.draw > 0 && lane.is_open());
            drawn.for_each(|lane| lane.state = LaneState::Closed(now));
        }
        is_news
    }

    /// The lanes whose keys nobody has who is shut out.
    fn private(&self) -> impl DoubleEndedIterator<Item = &Lane> {
        let seats_any = |view: &View| self.shut_out.iter().any(|it| view.seat(it).is_some());
        self.lanes.iter().filter(move |lane| lane.id.draw > 0 || !seats_any(&lane.view))
    }

    /// Whether we have been given the key of `view`, which is the newest. We need not be talking under it.
    pub fn has_key_of(&self, view: ViewNumber) -> bool {
        self.opened == view
    }

    /// Seals no new sound under any key so far, and no old sound either unless `all_stay`.
    pub fn close(&mut self, now: Time, all_stay: bool) {
        for lane in &mut self.lanes {
            lane.state = match std::mem::replace(&mut lane.state, LaneState::Closed(now)) {
                LaneState::Open(sealer) if all_stay && lane.id.draw == 0 => {
                    LaneState::Lingering(sealer, now)
                }
                LaneState::Open(_) => LaneState::Closed(now),
                LaneState::Lingering(_, since) if !all_stay => LaneState::Closed(since),
                state => state,
            };
        }
    }

    /// The newest lingering lane that nobody seated after `view` can read.
    pub fn lingering(&self, view: ViewNumber) -> Option<KeyId> {
        let lingers = |lane: &&Lane| matches!(lane.state, LaneState::Lingering(..));
        self.private().filter(lingers).map(|lane| lane.id).rfind(|id| id.view <= view)
    }

    /// Goes on under `secret`, which is that of the newest certified view.
    pub fn open(&mut self, now: Time, view: Arc<View>, me: &Incarnation, secret: EpochSecret) {
        if view.number > self.opened {
            self.opened = view.number;
            self.close(now, true);
            self.push(view, me, 0, secret, None);
        }
    }

    /// The open lane of `view`.
    pub fn of(&self, view: ViewNumber) -> Option<KeyId> {
        self.for_sound(view, None)
    }

    /// The same, with a key drawn now if there is none.
    pub fn draw(&mut self, view: &Arc<View>, me: &Incarnation) -> Option<KeyId> {
        self.draw_late(view, me, None)
    }

    /// The same, for sound that is too `late` for the seats given after that view.
    pub fn draw_late(
        &mut self,
        view: &Arc<View>,
        me: &Incarnation,
        late: Option<ViewNumber>,
    ) -> Option<KeyId> {
        if self.for_sound(view.number, late).is_none() {
            self.draws = self.draws % u16::MAX + 1;
            let secret = EpochSecret(self.random.bytes().into());
            self.push(view.clone(), me, self.draws, secret, late);
        }
        self.for_sound(view.number, late)
    }

    fn for_sound(&self, view: ViewNumber, late: Option<ViewNumber>) -> Option<KeyId> {
        let serves = |lane: &&Lane| lane.is_open() && lane.id.view == view && lane.late == late;
        self.private().rfind(serves).map(|lane| lane.id)
    }

    fn push(
        &mut self,
        view: Arc<View>,
        me: &Incarnation,
        draw: u16,
        secret: EpochSecret,
        late: Option<ViewNumber>,
    ) {
        let Some(seat) = Seats::index_of(&view, me) else { return };
        let id = KeyId { view: view.number, seat, draw };
        let state = LaneState::Open(Box::new(id.sealer(&base_key(view.hash(), &secret))));
        let (listeners, shown) = Default::default();
        self.lanes.push(Lane { id, view, secret, listeners, shown, late, state });
    }

    pub fn get_mut(&mut self, id: KeyId) -> Option<&mut Lane> {
        self.lanes.iter_mut().rfind(|lane| lane.id == id)
    }

    /// The lanes, from that of `view` on, in which `peer` has been spoken to. Newest first.
    pub fn heard_by(&self, peer: Incarnation, view: ViewNumber) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().rev().filter(move |lane| {
            let seat = Seats::index_of(&lane.view, &peer);
            lane.id.view >= view && seat.is_some_and(|seat| lane.listeners.contains(seat))
        })
    }

    pub fn expire(&mut self, now: Time) {
        self.lanes.retain(|lane| lane.erase_at().is_none_or(|at| now < at));
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.lanes.iter().filter_map(Lane::erase_at).min()
    }
}

impl Lane {
    /// `None` once it is closed.
    pub fn sealer(&mut self) -> Option<&mut Sealer> {
        match &mut self.state {
            LaneState::Open(sealer) | LaneState::Lingering(sealer, _) => Some(sealer),
            LaneState::Closed(_) => None,
        }
    }

    /// Whether nothing has been sealed under it.
    pub fn is_unused(&self) -> bool {
        matches!(&self.state, LaneState::Open(sealer) if sealer.is_unused())
    }

    fn is_open(&self) -> bool {
        self.erase_at().is_none()
    }

    fn erase_at(&self) -> Option<Time> {
        match self.state {
            LaneState::Open(_) => None,
            LaneState::Lingering(_, at) => Some(at + LINGER),
            LaneState::Closed(at) => Some(at + KEEP_CLOSED),
        }
    }
}
