//! A frame that we have spoken, kept for a moment in case a listener needs it again.

use std::sync::Arc;
use std::time::Duration;

use muster_link::cache::warm;
use muster_link::{Incarnation, Time};
use muster_membership::{Sabotage, SeatIndex, View};

use crate::frame::{Frame, KeyId};
use crate::media::{Context, MediaEvent, Sealed};
use crate::packet::Item;
use crate::routes::Routes;
use crate::seats::Seats;

/// A frame, and every form in which it has left.
pub struct Spoken {
    pub at: Time,
    /// How long it had to wait for our uplink.
    pub queued: Duration,
    pub frame: Frame,
    /// How many packets it took, repairs aside.
    pub packets: usize,
    versions: Vec<Version>,
}

/// A frame under one key, and who has been sent it.
pub struct Version {
    key: KeyId,
    pub view: Arc<View>,
    pub routes: Routes,
    sframe: Vec<u8>,
    sent: Seats,
    /// Those who have said that it did not come.
    pub lost: Seats,
}

impl Spoken {
    /// Whether it went straight to every listener.
    pub fn is_meshed(&self) -> bool {
        self.versions.iter().all(|version| version.routes.forwarded.is_empty())
    }

    pub fn warm(&self) {
        warm(self);
        warm(&*self.versions);
    }

    pub fn new(at: Time, queued: Duration, frame: Frame) -> Self {
        Self { at, queued, frame, packets: 0, versions: Vec::new() }
    }

    /// Sends the frame to `seats` along `routes`, under `key`.
    pub fn send(&mut self, cx: &mut Context, key: KeyId, seats: Seats, routes: Routes) {
        self.packets += routes.direct.len() + routes.forwarded.len();
        let Some(version) = self.version(cx, key, seats) else { return };
        let view = &version.view;
        let peer = |seat: SeatIndex| view.seats[usize::from(seat)].incarnation;
        for seat in routes.direct.iter() {
            cx.send(peer(seat), Item::Frame(&version.sframe));
        }
        for &(seat, onward) in &routes.forwarded {
            cx.send(peer(seat), Item::Forward(&version.sframe, onward));
        }
        version.sent = version.sent.union(seats);
        version.routes.forwarded.extend(routes.forwarded);
    }

    /// The version that `peer` was sent, and its seat there.
    pub fn sent_to(&mut self, peer: &Incarnation) -> Option<(&mut Version, SeatIndex)> {
        self.versions.iter_mut().find_map(|version| {
            let seat = Seats::index_of(&version.view, peer)?;
            version.sent.contains(seat).then_some((version, seat))
        })
    }

    /// The frame under `key`, sealed now if `seats` are the first to need it.
    fn version(&mut self, cx: &mut Context, key: KeyId, seats: Seats) -> Option<&mut Version> {
        if let Some(at) = self.versions.iter().position(|known| known.key == key) {
            return self.versions.get_mut(at);
        }
        let lane = cx.lanes.get_mut(key).filter(|_| !seats.is_empty())?;
        let (sealer, sequence) = (lane.sealer()?, self.frame.sequence);
        let sframe = if cx.probe.breaks(Sabotage::ReuseCounter) {
            sealer.seal_unchecked(sequence & !1, &self.frame.payload)
        } else {
            sealer.seal(&self.frame)?
        };
        if cx.probe.trace {
            if key.draw > 0 && lane.listeners.is_empty() {
                let secret = MediaEvent::Secret(key.view, lane.view.hash(), lane.secret.clone());
                cx.events.push_back(secret);
            }
            let to = seats.iter().collect();
            let sealed = Sealed { view: key.view, sequence, to, sframe: sframe.clone() };
            cx.events.push_back(MediaEvent::Sealed(sealed));
        }
        lane.listeners = lane.listeners.union(seats);
        let (view, (routes, sent, lost)) = (lane.view.clone(), Default::default());
        self.versions.push(Version { key, view, routes, sframe, sent, lost });
        self.versions.last_mut()
    }
}

impl Version {
    /// Sends the same bytes again, directly.
    pub fn resend(&self, cx: &mut Context, to: Incarnation) {
        cx.send(to, Item::Frame(&self.sframe));
    }
}
