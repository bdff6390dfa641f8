//! The sending half: seal each frame once for each key that its listeners need.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_link::{DeviceId, Incarnation, Time, ms};
use muster_membership::{Sabotage, View, ViewNumber};

use crate::frame::Frame;
use crate::keychain::Audience;
use crate::media::{Context, MediaEvent, Sealed};
use crate::packet::Item;
use crate::seats::Seats;

/// A frame older than this is not worth sending again.
const RESEND_WITHIN: Duration = ms(200);
/// The most frames kept for sending again, however fast they are spoken.
const MAX_HISTORY: usize = 16;
/// A laggard that stops saying so has caught up or died: either way the old key can rest.
const LAGGARD_SILENCE: Duration = ms(160);

/// What we say.
#[derive(Default)]
pub struct Speaking {
    /// The view that each laggard holds, and when it last said so.
    laggards: BTreeMap<Incarnation, (ViewNumber, Time)>,
    excluded: Vec<DeviceId>,
    /// Oldest first.
    history: VecDeque<Spoken>,
}

struct Spoken {
    at: Time,
    frame: Frame,
    versions: Vec<Version>,
}

/// A frame under one view's key, and who has been sent it.
struct Version {
    view: Arc<View>,
    sframe: Vec<u8>,
    sent: Seats,
}

impl Speaking {
    pub fn speak(&mut self, cx: &mut Context, frame: &Frame) {
        self.laggards.retain(|_, (_, at)| cx.now - *at < LAGGARD_SILENCE);
        let laggards = self.laggards.iter().map(|(peer, (holds, _))| (*peer, *holds));
        let mut spoken = Spoken { at: cx.now, frame: frame.clone(), versions: Vec::new() };
        for Audience { view, seats } in cx.keys.audiences(cx.now, cx.links, laggards) {
            let wanted = seats.of(&view).filter(|(_, seat)| !self.excluded.contains(&seat.device));
            spoken.send(cx, &view, wanted.map(|(index, _)| index).collect());
        }
        if self.history.len() == MAX_HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(spoken);
    }

    /// Serves `peer` under the key that it holds, starting with the frames that it missed.
    pub fn handle_holds(&mut self, cx: &mut Context, peer: Incarnation, holds: ViewNumber) {
        let Some((view, seat)) = cx.keys.older_key_for(cx.now, &peer, holds) else { return };
        let view = view.clone();
        // One who asks only long after the switch has been away, and is about to catch up anyway.
        let round_trip = cx.links.health(&peer).map(|link| link.round_trip).unwrap_or_default();
        if cx.keys.replaced_at(holds).is_some_and(|at| cx.now - at > round_trip + LAGGARD_SILENCE)
            && !self.laggards.contains_key(&peer)
        {
            return;
        }
        self.laggards.insert(peer, (holds, cx.now));
        for spoken in &mut self.history {
            let missed = spoken.versions.iter().any(|version| {
                version.view.number > holds
                    && version.sent.of(&version.view).any(|(_, seat)| seat.incarnation == peer)
            });
            if missed && cx.now - spoken.at < RESEND_WITHIN {
                spoken.send(cx, &view, Seats::from_iter([seat]));
            }
        }
    }

    pub fn handle_caught_up(&mut self, peer: &Incarnation) {
        self.laggards.remove(peer);
    }

    pub fn exclude(&mut self, devices: &[DeviceId]) {
        self.excluded.extend(devices);
        self.excluded.sort_unstable();
        self.excluded.dedup();
    }

    pub fn expire(&mut self, now: Time) {
        self.laggards.retain(|_, (_, at)| now - *at < LAGGARD_SILENCE);
        self.history.retain(|spoken| now - spoken.at < RESEND_WITHIN);
    }
}

impl Spoken {
    /// Sends the frame under the key of `view`, to those of `seats` who have not had it so.
    fn send(&mut self, cx: &mut Context, view: &Arc<View>, seats: Seats) {
        let Some(version) = self.version(cx, view, seats) else { return };
        for (index, seat) in seats.of(view) {
            if !version.sent.contains(index) {
                version.sent.insert(index);
                cx.send(seat.incarnation, Item::Frame(&version.sframe));
            }
        }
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
            let to_members = seats.of(view).any(|(_, seat)| cx.keys.is_member(&seat.incarnation));
            let sealed = Sealed { view: view.number, sequence, to_members, sframe: sframe.clone() };
            cx.events.push_back(MediaEvent::Sealed(sealed));
        }
        self.versions.push(Version { view: view.clone(), sframe, sent: Seats::default() });
        self.versions.last_mut()
    }
}
