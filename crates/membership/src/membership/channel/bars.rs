//! The bars of a channel, or of a call and its successors. They outlive the call that voted them.
//!
//! A call that this device opens starts with them. In one that it enters they are only its opinion:
//! it asks the people, and says nothing aloud while one of the barred has a seat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_link::{CallId, DeviceId, Time};

use super::Membership;
use crate::View;
use crate::tuning::MOVE_AGAIN;

/// Whom each channel has barred, oldest first, by its gate or its oldest call.
pub type ChannelBars = Arc<BTreeMap<CallId, Vec<DeviceId>>>;

#[derive(Default)]
pub(in crate::membership) struct Barring {
    all: ChannelBars,
    /// Whom the people of this call have been asked about.
    asked: BTreeSet<DeviceId>,
}

impl Membership {
    /// Says which bars the device remembers.
    pub fn set_channel_bars(&mut self, bars: &ChannelBars) {
        (self.barring.all, self.stirred) = (bars.clone(), true);
    }

    /// What names this call and all its relatives: the oldest of them, or their channel's gate.
    pub fn family(&self) -> CallId {
        let root = self.view().and_then(|view| Some(view.charter.ancestors.last()?.0));
        root.or(self.post.as_ref().map(|post| post.gate)).unwrap_or(self.call)
    }

    /// The members whom the channel has barred, and this call has not.
    pub fn barred_listeners(&self) -> impl Iterator<Item = DeviceId> {
        let seated = |device: &DeviceId| self.view().is_some_and(|it| it.seat(device).is_some());
        self.lasting_bars().iter().copied().filter(seated)
    }

    /// Whether we know `device` to be barred or revoked.
    pub(in crate::membership) fn shuts_out(&self, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| view.barred.contains(device))
            || self.lasting_bars().contains(device)
            || self.revoked(device)
    }

    pub(in crate::membership) fn lasting_bars(&self) -> &[DeviceId] {
        self.barring.all.get(&self.family()).map_or(&[], Vec::as_slice)
    }

    /// Asks once about each of the barred, and again for as long as one has a seat.
    pub(super) fn uphold_bars(&mut self, now: Time, view: &View) {
        let lacking = self.lasting_bars().iter().filter(|device| !view.barred.contains(device));
        for device in lacking.copied().collect::<Vec<_>>() {
            let due = match view.seat(&device) {
                // A call of two cannot expel.
                Some(_) => {
                    view.seats.len() > 2
                        && self.polls.last_defended(&device).is_none_or(|at| now - at >= MOVE_AGAIN)
                }
                None => self.barring.asked.insert(device),
            };
            let answered = |id| self.polls.unanswered(id, &self.me.0).is_none();
            if due && !self.polls.expelling(&device).is_some_and(answered) {
                self.move_to_bar(now, view, device);
            }
        }
    }
}
