//! A channel's bars, which outlive the calls that voted them.
//!
//! A call that this device opens starts with them. In one that it enters they are only its opinion:
//! it asks the people, and says nothing aloud while one of the barred has a seat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_link::{CallId, DeviceId, Time};

use super::Membership;
use crate::View;
use crate::tuning::MOVE_AGAIN;

/// Whom each channel has barred, oldest first, by the channel's gate.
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

    /// What names the channel that this is a call of, or stands in for. A guest knows it too.
    pub fn channel_gate(&self) -> Option<CallId> {
        let charter = self.view().map(|view| &view.charter).filter(|it| it.channel.is_some());
        let root = charter.and_then(|charter| Some(charter.ancestors.last()?.0));
        root.or(self.post.as_ref().map(|post| post.gate))
    }

    /// The members whom the channel has barred, and this call has not.
    pub fn barred_listeners(&self) -> impl Iterator<Item = DeviceId> {
        let seated = |device: &DeviceId| self.view().is_some_and(|it| it.seat(device).is_some());
        self.lasting_bars().iter().copied().filter(seated)
    }

    pub(in crate::membership) fn lasting_bars(&self) -> &[DeviceId] {
        self.channel_gate().and_then(|gate| self.barring.all.get(&gate)).map_or(&[], Vec::as_slice)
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
