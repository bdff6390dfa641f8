//! One list of bars for each channel or family of calls: what any of its calls votes, the later ones and the disk are told.

use std::sync::Arc;

use muster_base::{CallId, DeviceId};
use muster_membership::{Event, Motion, Poll, Seat};
use serde::{Deserialize, Serialize};

use super::{Action, Branch, Kept, Peer};

/// The most bars of one channel, of which the oldest go. A call that starts with them all has as
/// much room again for its own.
const MAX_BARS: usize = 512;

/// A change in whom a channel bars.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bar {
    gate: CallId,
    device: DeviceId,
    lifted: bool,
}

impl Peer {
    /// The members of a call who were expelled from an earlier one, or voted out. They cannot hear
    /// what [`Self::speak`] sends.
    pub fn barred_listeners(&self, call: CallId) -> Vec<Arc<Seat>> {
        let Some(held) = self.calls.branch(call).map(|it| &it.membership) else {
            return Vec::new();
        };
        held.barred_listeners().filter_map(|device| held.view()?.seat(&device).cloned()).collect()
    }

    /// Takes back what [`Action::Keep`] saved, in order, and before any record.
    pub fn restore_bars(&mut self, saved: impl IntoIterator<Item = Bar>) {
        saved.into_iter().for_each(|bar| _ = self.apply_bar(bar));
    }

    /// Notes what `event` says of the bars of the call's channel.
    pub(super) fn follow_bars(&mut self, call: CallId, event: &Event) {
        match event {
            Event::Committed(passage) => self.keep_bars(call, &passage.view.barred, false),
            Event::Poll(poll) if self.is_spared(call, poll) => {
                self.keep_bars(call, &[poll.subject], true);
                self.clear_suspects(call, |it| *it == poll.subject);
            }
            _ => {}
        }
    }

    /// Notes the bars of every call, even one that is only being tried, or has just ended.
    pub(super) fn gather_bars(&mut self) {
        let mut news = Vec::new();
        for branch in self.calls.branches_mut() {
            let (id, membership) = (branch.id(), &mut branch.membership);
            news.extend(branch.new_bars.take().map(|barred| (id, barred.to_vec(), None)));
            let condemnations = std::iter::from_fn(|| membership.poll_condemnation());
            news.extend(condemnations.map(|(subject, stands)| (id, vec![subject], Some(stands))));
            // The people have said yes, and whoever goes may never learn how the vote ended.
            if !(branch.is_shown() && branch.membership.is_off_hook()) {
                news.push((id, branch.membership.doubted(), Some(true)));
            }
        }
        for (id, devices, condemnation) in news {
            self.keep_bars(id, &devices, condemnation == Some(false));
            let is_certified =
                |it: &&mut Branch| condemnation.is_none() && it.id().origin() == id.origin();
            let relatives = self.calls.branches_mut().filter(is_certified);
            relatives.for_each(|it| it.membership.confirm_bars(&devices));
        }
    }

    /// See [`muster_membership::Membership::clear_suspects`].
    pub(super) fn clear_suspects(&mut self, call: CallId, test: impl Fn(&DeviceId) -> bool) {
        let carrying = self.calls.branches_mut().filter(|it| it.heard_as() == Some(call));
        carrying.for_each(|it| it.membership.clear_suspects(&test));
    }

    /// Whether so many have said no that a majority is out of the question. A lapse says nothing.
    fn is_spared(&self, call: CallId, poll: &Poll) -> bool {
        let view = self.calls.branch(call).and_then(|it| it.membership.view());
        let seats = view.iter().flat_map(|view| &view.seats);
        let asked = seats.filter(|seat| seat.device != poll.subject).count();
        (poll.motion, poll.outcome) == (Motion::Expel, Some(false))
            && poll.no > 0
            && asked < poll.no + poll.needed
    }

    pub(super) fn keep_bars(&mut self, call: CallId, devices: &[DeviceId], lifted: bool) {
        let gate = self.calls.branch(call).map(|it| it.membership.family());
        let (Some(gate), me) = (gate, self.who.identity.device()) else { return };
        let newest = &devices[devices.len().saturating_sub(MAX_BARS)..];
        let bars =
            newest.iter().filter(|it| **it != me).map(|&device| Bar { gate, device, lifted });
        let new: Vec<_> = bars.filter(|bar| self.apply_bar(*bar)).map(Kept::Bar).collect();
        if !new.is_empty() {
            // Ahead of the view's own write, so that no crash keeps the view without its bars.
            self.actions.push_front(Action::Keep(new));
            self.calls.branches_mut().for_each(|call| call.membership.set_channel_bars(&self.bars));
        }
    }

    /// False if it changes nothing.
    fn apply_bar(&mut self, Bar { gate, device, lifted }: Bar) -> bool {
        if self.bars.get(&gate).is_some_and(|barred| barred.contains(&device)) != lifted {
            return false;
        }
        let barred = Arc::make_mut(&mut self.bars).entry(gate).or_default();
        barred.retain(|other| *other != device);
        barred.extend((!lifted).then_some(device));
        barred.drain(..barred.len().saturating_sub(MAX_BARS));
        true
    }
}
