//! A frame that we have spoken, kept for a moment in case a listener needs it again.

use std::sync::Arc;
use std::time::Duration;

use muster_link::cache::warm;
use muster_link::{Incarnation, Time};
use muster_membership::{Sabotage, SeatIndex, View, ViewNumber};

use crate::frame::Frame;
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

/// A frame under one view's key, and who has been sent it.
pub struct Version {
    pub view: Arc<View>,
    pub routes: Routes,
    sframe: Vec<u8>,
    sent: Seats,
    /// Those who have said that it did not come.
    pub lost: Seats,
}

impl Spoken {
    /// Whether it was spoken in `view` or a later one.
    pub fn is_from(&self, view: ViewNumber) -> bool {
        self.versions.iter().any(|version| version.view.number >= view)
    }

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

    /// Sends the frame to `seats` along `routes`, under the key of `view`.
    pub fn send(&mut self, cx: &mut Context, view: &Arc<View>, seats: Seats, routes: Routes) {
        self.packets += routes.direct.len() + routes.forwarded.len();
        let Some(version) = self.version(cx, view, seats) else { return };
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

    /// The version under the oldest key that `peer` was sent, and its seat there.
    pub fn sent_to(&mut self, peer: &Incarnation) -> Option<(&mut Version, SeatIndex)> {
        let sent = self.versions.iter_mut().filter_map(|version| {
            let (seat, _) = version.sent.of(&version.view).find(|(_, s)| s.incarnation == *peer)?;
            Some((version, seat))
        });
        sent.min_by_key(|(version, _)| version.view.number)
    }

    /// The frame under the key of `view`, sealed now if `seats` are the first to need it.
    fn version(
        &mut self,
        cx: &mut Context,
        view: &Arc<View>,
        seats: Seats,
    ) -> Option<&mut Version> {
        if let Some(at) = self.versions.iter().position(|known| known.view.number == view.number) {
            return self.versions.get_mut(at);
        }
        let sealer = cx.keys.sealer(view.number).filter(|_| !seats.is_empty())?;
        let sequence = self.frame.sequence;
        let sframe = if cx.probe.breaks(Sabotage::ReuseCounter) {
            sealer.seal_unchecked(sequence & !1, &self.frame.payload)
        } else {
            sealer.seal(&self.frame)?
        };
        if cx.probe.trace {
            let to = seats.iter().collect();
            let sealed = Sealed { view: view.number, sequence, to, sframe: sframe.clone() };
            cx.events.push_back(MediaEvent::Sealed(sealed));
        }
        let (routes, sent, lost) = Default::default();
        self.versions.push(Version { view: view.clone(), routes, sframe, sent, lost });
        self.versions.last_mut()
    }
}

impl Version {
    /// Sends the same bytes again, directly.
    pub fn resend(&self, cx: &mut Context, to: Incarnation) {
        cx.send(to, Item::Frame(&self.sframe));
    }
}
