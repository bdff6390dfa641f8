//! Keeping a returner whose disk is full from taking the call's quorum.
//!
//! Its seat would never vote and never be dropped. So where the list would need that vote, the
//! returner first shows that it can save the newest view.

use muster_base::{DeviceId, Incarnation, Time};

use crate::membership::Membership;
use crate::message::Flag;
use crate::presence::Reach;
use crate::tuning::{BEAT, SLOW_WRITE};
use crate::{Absentee, View, ViewNumber};

impl Membership {
    /// Whether `peer` is known to have a full disk, and would freeze the call by its return.
    pub(in crate::membership) fn would_freeze(&self, view: &View, peer: &Incarnation) -> bool {
        self.presence.contact(peer).is_some_and(|contact| {
            contact.status.is(Flag::Unwritable)
                && self.must_save(view, &contact.device, 0, |_| true)
        })
    }

    /// The same, or it has views to fetch and has yet to save them. One with no record has nothing to
    /// write, and is not waited for long.
    pub(super) fn may_freeze(&self, now: Time, view: &View, peer: &Incarnation) -> bool {
        let contact = self.presence.contact(peer);
        // Whoever has only just returned may be about to find its own disk full.
        let is_proven = |seat: &Reach| {
            let is_saving =
                seat.status.is(Flag::Unsaved) && seat.seated_at.is_some_and(|at| now - at < BEAT);
            seat.has_taken_seat && !is_saving
        };
        let Some(contact) = contact else { return false };
        // Those who asked first may enter in the same view.
        let turn = |device: DeviceId| (self.agenda.applied_at(device), device);
        let applicants = self.agenda.applications().map(|it| it.request.claim.device);
        let ahead = applicants.filter(|it| view.dropped(it) && turn(*it) < turn(contact.device));
        if !self.must_save(view, &contact.device, ahead.count(), is_proven) {
            return false;
        }
        let mut claims = self.agenda.applications().map(|it| &it.request.claim);
        let was_behind = claims.any(|it| it.incarnation == *peer && it.basis < view.number);
        let has_saved = contact.status.view >= view.number && !contact.status.is(Flag::Unsaved);
        let patience = SLOW_WRITE + BEAT / 2 + 4 * self.presence.round_trip();
        let is_early = self.agenda.applied_at(contact.device).is_some_and(|at| now - at < patience);
        // A write may hang, and never fail.
        let is_writing = is_early || contact.status.is(Flag::DiskTrouble);
        contact.status.is(Flag::Unwritable) || was_behind && !has_saved && is_writing
    }

    /// Whether `device` was dropped, and a list with it and so many `ahead` of it would have no
    /// majority of other sound disks.
    /// One who follows a regroup was dropped by none, and has asked for this call whatever comes of it.
    fn must_save(
        &self,
        view: &View,
        device: &DeviceId,
        ahead: usize,
        counts: impl Fn(&Reach) -> bool,
    ) -> bool {
        let was_dropped = |it: &Absentee| it.since > ViewNumber(0) || self.closings.is_heir;
        let returns = view.absentee(device).is_some_and(|it| it.dropped && was_dropped(it));
        let sound =
            self.presence.seats().iter().filter(|it| !it.status.is(Flag::Unwritable) && counts(it));
        returns && 2 * sound.count() <= view.seats.len() + ahead + 1
    }
}
