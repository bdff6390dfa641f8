//! One list of bars for each channel or family of calls: what any of its calls votes, the later ones and the disk are told.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId};
use muster_membership::{Event, Memento, Poll, Seat};

use super::{Branch, Peer};

impl Peer {
    /// The members of a call who were expelled from an earlier one, or voted out. They cannot hear
    /// what [`Self::speak`] sends.
    pub fn barred_listeners(&self, branch_id: BranchId) -> Vec<Arc<Seat>> {
        let Some(held) = self.calls.branch(branch_id).map(|it| &it.membership) else {
            return Vec::new();
        };
        held.barred_listeners().filter_map(|device| held.view()?.seat(&device).cloned()).collect()
    }

    /// Whether this device answers that question of `branch_id` without asking its person.
    pub fn answers_unasked(&self, branch_id: BranchId, poll: &Poll) -> bool {
        self.calls.branch(branch_id).is_some_and(|it| it.membership.answers_unasked(poll))
    }

    /// Notes what `event` says of the bars of the call's channel.
    pub(super) fn follow_bars(&mut self, branch_id: BranchId, event: &Event) {
        if let Event::Committed(passage) = event {
            self.keep_bars(branch_id, &passage.view.barred, false);
        }
    }

    /// Notes the bars of every call, even one that is only being tried, or has just ended.
    pub(super) fn gather_bars(&mut self) {
        let (mut news, mut pardons) = (Vec::new(), Vec::new());
        for branch in self.calls.branches_mut() {
            let (id, membership) = (branch.id(), &mut branch.membership);
            news.extend(branch.new_bars.take().map(|barred| (id, barred.to_vec(), None)));
            let condemnations = std::iter::from_fn(|| membership.poll_condemnation());
            news.extend(condemnations.map(|(subject, stands)| (id, vec![subject], Some(stands))));
            // The people of a call that is only being tried have no say in the bars of ours.
            let pardoned = membership.take_pardons().into_iter();
            pardons.extend(pardoned.filter(|_| branch.is_shown()).map(|it| (id, it)));
            // The people have said yes, and whoever goes may never learn how the vote ended.
            if !(branch.is_shown() && branch.membership.is_off_hook()) {
                news.push((id, branch.membership.doubted(), Some(true)));
            }
        }
        for (id, devices, condemnation) in news {
            self.keep_bars(id, &devices, condemnation == Some(false));
            let is_certified =
                |it: &&mut Branch| condemnation.is_none() && it.id().call_id() == id.call_id();
            let relatives = self.calls.branches_mut().filter(is_certified);
            relatives.for_each(|it| it.membership.confirm_bars(&devices));
        }
        for (id, device) in pardons {
            self.keep_bars(id, &[device], true);
            self.clear_suspects(id, |it| *it == device);
        }
        self.remember_suspects();
        self.gather_mementos();
    }

    /// See [`muster_membership::Membership::clear_suspects`].
    pub(super) fn clear_suspects(&mut self, branch_id: BranchId, test: impl Fn(&DeviceId) -> bool) {
        let carrying = self.calls.branches_mut().filter(|it| it.heard_as() == Some(branch_id));
        carrying.for_each(|it| it.membership.clear_suspects(&test));
    }

    pub(super) fn keep_bars(&mut self, branch_id: BranchId, devices: &[DeviceId], lifted: bool) {
        let Some(held) = self.calls.branch(branch_id).map(|it| &it.membership) else { return };
        let memento = |device: &DeviceId| {
            let mut relatives =
                self.calls.branches().filter(|it| it.id().call_id() == branch_id.call_id());
            if lifted {
                Some(Memento::Lifted)
            } else if relatives.any(|it| it.membership.has_gone_along(device)) {
                Some(Memento::Barred)
            } else {
                (!held.remembered(|it| &it.barred).contains(device)).then_some(Memento::Hearsay)
            }
        };
        let others = devices.iter().filter(|it| **it != self.who.identity.device());
        let mementos = Vec::from_iter(others.filter_map(|it| Some((*it, memento(it)?))));
        self.remember_mementos(held.family(), mementos);
    }
}
