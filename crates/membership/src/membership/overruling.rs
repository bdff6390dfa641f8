//! What a few have decided by themselves must not bind the rest at a merge, whichever branch ranks first.

use muster_base::DeviceId;

use super::Membership;
use crate::View;

impl Membership {
    /// Whether our bar on `device` is that of a few: a [rump](muster_consensus::Rump) has voted it, which
    /// was no larger than `relative` is. Whoever has a seat in both counts for our person's side.
    fn is_outweighed_by(&self, relative: &View, device: &DeviceId) -> bool {
        self.view().is_some_and(|view| {
            let is_theirs = |it| self.tried_from.is_some() || view.seat(it).is_none();
            let people = relative.seats.iter().filter(|seat| is_theirs(&seat.device));
            view.course.rump.is_outweighed(device, people.count())
        })
    }

    /// Whom `view` bars and `other` does not. The revoked need no bar, since members are warned of them.
    fn bars_beyond(&self, view: &View, other: &View) -> Vec<DeviceId> {
        let lacking = view.barred.iter().filter(|it| !other.barred.contains(it));
        lacking.filter(|it| self.warning_of(it).is_none()).copied().collect()
    }

    /// Whether a move into `relative` would bind our people by what a few have decided. So would it if fewer
    /// than we are bar one of our members, or have admitted somebody about whom ours must be asked.
    /// An admission never draws them in under a bar of ours.
    /// An ancestor has decided with a majority of the call that we were in.
    pub fn would_be_overruled_by(&self, relative: &Self) -> bool {
        let Some((ours, theirs)) = self.view().zip(relative.view()) else { return false };
        let is_ours = |device| ours.seat(device).is_some() || ours.dropped(device);
        let others =
            Vec::from_iter(theirs.seats.iter().filter(|it| ours.seat(&it.device).is_none()));
        let voters = ours.seats.iter().filter(|it| !theirs.barred.contains(&it.device)).count();
        let bars = self.bars_beyond(theirs, ours);
        let expels = bars.iter().any(|it| ours.seat(it).is_some());
        // Newcomers do not count toward their own admission.
        let admitters = others.iter().filter(|it| is_ours(&it.device)).count();
        let admits = ours.charter.ask
            && admitters < others.len()
            && self.bars_beyond(ours, theirs).is_empty();
        (bars.iter().any(|it| relative.is_outweighed_by(ours, it))
            || expels && others.len() < voters
            || admits && admitters < voters)
            && !(theirs.charter.ancestors.is_empty() || self.descends_from(relative.branch_id))
    }

    /// Whether we may lead this branch into `relative` before that has all its bars: only if a few voted them.
    /// Even then one of those voters takes nobody along, and does not go to the barred.
    pub fn may_leave_its_bars_for(&self, relative: &View) -> bool {
        self.view().is_some_and(|view| {
            self.bars_beyond(view, relative).iter().all(|device| {
                let goes_alone = view.seats.len() == 1 && relative.seat(device).is_none();
                self.is_outweighed_by(relative, device)
                    && (goes_alone || self.remembered(|it| &it.hearsay).contains(device))
            })
        })
    }
}
