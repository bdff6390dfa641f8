//! The frames that we have lately spoken, kept to be bundled, repeated and sent again.
//!
//! A frame is sealed for the members once, when it is spoken. Whatever happens to it later, no seat
//! that was given after that moment can read it. That goes for its forms for companions too.

use std::collections::VecDeque;

use muster_base::Time;
use muster_membership::{Seats, ViewNumber};
use serde_bytes::Bytes;

use crate::early::KEEP;
use crate::frame::{Frame, Header, KeyId, PERIOD};
use crate::media::{MediaContext, MediaEvent, Sealed};
use crate::packet::MAX_BUNDLE;

/// The most frames that are remembered.
const MAX_HISTORY: usize = 24;

/// Oldest first.
#[derive(Default)]
pub struct RecentFrames(VecDeque<PastFrame>);

pub struct PastFrame {
    pub at: Time,
    pub frame: Frame,
    /// No seat that was given after this view may hear it.
    view: ViewNumber,
    /// We had a seat when it was spoken, so nobody whom that view omits may hear it either.
    seated: bool,
    /// As sealed for the members.
    pub for_members: Option<Vec<u8>>,
    /// As sealed for companions, under each of their keys.
    for_companions: Vec<(KeyId, Vec<u8>)>,
}

impl PastFrame {
    /// Whether it was sealed for a member who has sat with us from view `since` on.
    pub fn is_for(&self, since: ViewNumber) -> bool {
        self.for_members.as_deref().and_then(Header::read).is_some_and(|it| it.key.view >= since)
    }
}

impl RecentFrames {
    /// Adds a frame of `view`'s time, sealed for the members under `key` if we have a seat.
    pub fn push(
        &mut self,
        cx: &mut MediaContext,
        frame: Frame,
        view: ViewNumber,
        key: Option<(KeyId, Seats)>,
    ) {
        let for_members = key.and_then(|(key, seats)| seal(cx, &frame, key, seats));
        self.0.drain(..self.0.len().saturating_sub(MAX_HISTORY - 1));
        self.0.push_back(PastFrame {
            at: cx.now,
            frame,
            view,
            seated: cx.keys.seated_in().is_some(),
            for_members,
            for_companions: Vec::new(),
        });
    }

    /// Companions get none of the frames so far: they count as older than any seat.
    pub fn withhold_from_companions(&mut self) {
        self.0.iter_mut().for_each(|it| it.view = ViewNumber::default());
    }

    /// Forgets the frames that no listener would still play.
    pub fn expire(&mut self, now: Time) {
        // Those that are nearly as old go too, or each would be a wake of its own.
        if self.next_expiry().is_some_and(|at| now >= at) {
            self.0.retain(|it| now - it.at < KEEP - PERIOD * MAX_HISTORY as u32);
        }
    }

    pub fn next_expiry(&self) -> Option<Time> {
        self.0.front().map(|oldest| oldest.at + KEEP)
    }

    pub fn last(&self) -> Option<&PastFrame> {
        self.0.back()
    }

    /// The key that the last frame is under for the members, if we drew it in `view`.
    pub fn drawn_key(&self, view: ViewNumber) -> Option<KeyId> {
        let key = Header::read(self.last()?.for_members.as_ref()?)?.key;
        (key.draw > 0 && key.view == view).then_some(key)
    }

    /// The members' form of the last `count` frames.
    pub fn latest(&self, count: usize) -> Vec<&Bytes> {
        self.for_members(|at, _| at + count >= self.0.len())
    }

    /// The members' form of the frames that pass `wanted`, which is given each one's place.
    pub fn for_members(&self, wanted: impl Fn(usize, &PastFrame) -> bool) -> Vec<&Bytes> {
        let wanted = self.0.iter().enumerate().filter(|(at, spoken)| wanted(*at, spoken));
        newest_that_fit(wanted.filter_map(|(_, spoken)| spoken.for_members.as_deref()))
    }

    /// The same for companions in `seats`, sealed under `key` if they are the first to need it.
    pub fn for_companions(
        &mut self,
        cx: &mut MediaContext,
        (key, seats): (KeyId, Seats),
        wanted: impl Fn(usize, &PastFrame) -> bool,
    ) -> Vec<&Bytes> {
        let Some(lane) = cx.lanes.get_mut(key) else { return Vec::new() };
        lane.listeners |= seats;
        // Any seat of the key's view may come to be handed that key.
        let newest_seat = lane.view.seats.iter().map(|seat| seat.since).max();
        let wanted = |at, it: &PastFrame| {
            Some(it.view) >= newest_seat && (!it.seated || it.view <= key.view) && wanted(at, it)
        };
        let mut frames = Vec::new();
        for (_, spoken) in self.0.iter_mut().enumerate().filter(|(at, it)| wanted(*at, it)) {
            let versions = &mut spoken.for_companions;
            if versions.iter().all(|(known, _)| *known != key) {
                versions.extend(seal(cx, &spoken.frame, key, seats).map(|sframe| (key, sframe)));
            }
            frames.extend(versions.iter().find(|it| it.0 == key).map(|it| it.1.as_slice()));
        }
        newest_that_fit(frames.into_iter())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

fn newest_that_fit<'a>(frames: impl DoubleEndedIterator<Item = &'a [u8]>) -> Vec<&'a Bytes> {
    let (mut fitting, mut bytes) = (Vec::new(), 0);
    for frame in frames.rev() {
        bytes += frame.len() + 2;
        if bytes > MAX_BUNDLE && !fitting.is_empty() {
            break;
        }
        fitting.push(Bytes::new(frame));
    }
    fitting.reverse();
    fitting
}

fn seal(cx: &mut MediaContext, frame: &Frame, key: KeyId, seats: Seats) -> Option<Vec<u8>> {
    let lane = cx.lanes.get_mut(key)?;
    let (fresh, sequence) = (lane.is_unused(), frame.sequence);
    let sealer = lane.sealer()?;
    let sframe = sealer.seal(frame)?;
    #[cfg(feature = "sabotage")]
    let sframe = match cx.probe.breaks(muster_membership::Sabotage::ReuseCounter) {
        true => sealer.seal_unchecked(sequence & !1, &frame.payload),
        false => sframe,
    };
    lane.listeners |= seats;
    if cx.probe.trace {
        let drawn = MediaEvent::Secret(key.view, lane.view.hash(), lane.secret.clone());
        cx.events.extend((key.draw > 0 && fresh).then_some(drawn));
        let (to, sframe) = (seats.iter().collect(), sframe.clone());
        cx.events.push_back(MediaEvent::Sealed(Sealed { view: key.view, sequence, to, sframe }));
    }
    Some(sframe)
}
