//! What a few have decided by themselves must not bind the rest at a merge, whichever branch ranks first.

use super::Membership;
use crate::{Memento, View, ViewNumber};

impl Membership {
    /// Notes if a relative's ticket has led our person here. That relative may have cancelled it by then.
    pub(super) fn note_old_ticket(&mut self) {
        if self.invitation.given().is_some_and(|it| it.call() != self.call)
            && !self.disk.has_record()
        {
            self.remember(self.me.0, Memento::LedTo(self.call));
        }
    }

    /// Whether nobody here has invited our person, so that their own ticket must admit them at a merge.
    pub(super) fn has_come_uninvited(&self) -> bool {
        self.remembered(|it| &it.led_to).contains(&self.call)
    }

    /// Whether a move into `relative` would let its fewer people expel one of ours, or admit somebody
    /// about whom ours must be asked. An ancestor has decided with a majority of the call that we were in.
    pub fn would_be_overruled_by(&self, relative: &Self) -> bool {
        let Some((ours, theirs)) = self.view().zip(relative.view()) else { return false };
        let is_ours = |device| ours.seat(device).is_some() || ours.dropped(device);
        let others =
            Vec::from_iter(theirs.seats.iter().filter(|it| ours.seat(&it.device).is_none()));
        let voters = ours.seats.iter().filter(|it| !theirs.barred.contains(&it.device));
        let expels =
            theirs.barred.iter().any(|it| ours.seat(it).is_some() && self.warning_of(it).is_none());
        let admits = ours.charter.ask && others.iter().any(|it| !is_ours(&it.device));
        (expels || admits)
            && others.len() < voters.count()
            && !(theirs.charter.ancestors.is_empty() || self.descends_from(relative.call))
    }

    /// Whether the last expulsion was this call's first step, and all here but one have come since.
    /// Such a bar keeps no newcomer from a `relative` that seats the barred already, and no lone voter from one that does not.
    /// Nor do those of the revoked, of whom its members are warned.
    pub fn may_leave_its_bars_for(&self, relative: &View) -> bool {
        self.view().is_some_and(|view| {
            let (since, hearsay) = (view.course.since, self.remembered(|it| &it.hearsay));
            let is_shut_out = |it| relative.barred.contains(it) || self.warning_of(it).is_some();
            view.barred.iter().all(is_shut_out)
                || since == ViewNumber(2)
                    && view.seats.iter().filter(|seat| seat.since <= since).count() <= 1
                    && view.barred.iter().all(|it| match relative.seat(it) {
                        Some(_) => hearsay.contains(it),
                        None => view.seats.len() == 1,
                    })
        })
    }
}
