//! Keeping an entrant whose disk is full from taking the call's quorum.
//!
//! Its seat would never vote and never be dropped. So where the list would need that vote, a returner
//! first shows that it can save the newest view, and a newcomer that a trial write has succeeded. One
//! who follows a regroup, or comes to a call of one, has nobody else to talk to. It is seated all the
//! same, but last, together with all who then wait.

use std::time::Duration;

use muster_base::{DeviceId, Incarnation, Time, ms};
use muster_net::Net;

use crate::membership::Membership;
use crate::message::{Flag, Status};
use crate::presence::Reach;
use crate::tuning::{BEAT, PROBE_EVERY, SLOW_WRITE};
use crate::{Absentee, View, ViewNumber};

/// How long the rest of a side have to follow a regroup, before a full disk freezes it.
const LAST_CALL: Duration = ms(1_500);

impl Membership {
    /// Those who follow a regroup or join a call of one with a bad disk, if their seats would take the quorum.
    fn full_followers(&self, view: &View) -> Vec<(Incarnation, Time)> {
        let is_new = view.seats.len() == 1 && !view.charter.rung;
        let claims = self.agenda.applications().map(|it| &it.request.claim);
        let full = claims.filter(|it| {
            (view.dropped(&it.device) || is_new && view.seat(&it.device).is_none())
                && !self.returns(view, &it.device)
                && self
                    .presence
                    .contact(&it.incarnation)
                    .is_some_and(|it| may_never_vote(it.status))
        });
        let mut full = Vec::from_iter(
            full.filter_map(|it| Some((it.incarnation, self.agenda.applied_at(it.device)?))),
        );
        let sound = self.presence.seats().iter().filter(|it| !may_never_vote(it.status)).count();
        full.sort_by_key(|(_, applied_at)| *applied_at);
        full.split_off((2 * sound).saturating_sub(view.seats.len() + 1).min(full.len()))
    }

    /// Whether those are due, since nobody else is missing or has come in time.
    pub(super) fn is_last_call(&self, now: Time, view: &View) -> bool {
        let mut missing = view.absent.iter().filter(|gone| gone.dropped).peekable();
        // A lone member seats only those who have had time to show that they hear it.
        let is_here = |at: Time| now - at > PROBE_EVERY + 2 * self.presence.round_trip();
        self.full_followers(view).first().is_some_and(|(_, since)| {
            now - *since >= LAST_CALL
                || missing.peek().is_some()
                    && !self.recoveries.is_heir
                    && missing.all(|it| self.agenda.applied_at(it.device).is_some_and(is_here))
        })
    }

    /// Whether the disk of `peer` has failed or is long overdue, and its seat would freeze the call.
    pub(in crate::membership) fn would_freeze(
        &self,
        now: Time,
        net: &dyn Net,
        view: &View,
        peer: &Incarnation,
    ) -> bool {
        let is_overdue = || net.health(peer).is_some_and(|it| now - it.opened_at > SLOW_WRITE);
        self.presence.contact(peer).is_some_and(|contact| {
            (contact.status.is(Flag::Unwritable)
                || contact.status.is(Flag::Untried) && is_overdue())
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
        if may_never_vote(contact.status)
            && self.full_followers(view).iter().any(|(follower, _)| follower == peer)
        {
            return !self.is_last_call(now, view);
        }
        // Those who asked first may enter in the same view.
        let turn = |device: DeviceId| (self.agenda.applied_at(device), device);
        let applicants = self.agenda.applications().map(|it| it.request.claim.device);
        let ahead = applicants.filter(|it| view.seat(it).is_none());
        let ahead = ahead.filter(|it| turn(*it) < turn(contact.device));
        if !view.dropped(&contact.device) {
            // With no full disk among them, the old members are a majority of any new list.
            return (may_never_vote(contact.status) || contact.status == Status::default())
                && self.presence.seats().iter().any(|seat| may_never_vote(seat.status))
                && self.must_save(view, &contact.device, ahead.count(), |_| true);
        } else if !self.must_save(view, &contact.device, ahead.count(), is_proven) {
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

    /// Whether `device` can be kept waiting, and a list with it and so many `ahead` of it would have no
    /// majority of other sound disks.
    fn must_save(
        &self,
        view: &View,
        device: &DeviceId,
        ahead: usize,
        counts: impl Fn(&Reach) -> bool,
    ) -> bool {
        let sound =
            self.presence.seats().iter().filter(|it| !may_never_vote(it.status) && counts(it));
        let is_new = view.seats.len() > 1 && view.seat(device).is_none() && !view.dropped(device);
        (is_new || self.returns(view, device)) && 2 * sound.count() <= view.seats.len() + ahead + 1
    }

    /// One who follows a regroup was dropped by none, and has asked for this call whatever comes of it.
    /// Nor was one who has signed a recovery, and must wait for its seat.
    fn returns(&self, view: &View, device: &DeviceId) -> bool {
        let deed = self.trail.recoveries().last().and_then(|it| it.deed());
        let has_signed = deed.is_some_and(|it| it.recovery.entry(device).is_some());
        let was_dropped =
            |it: &Absentee| it.since > ViewNumber(0) || self.recoveries.is_heir && !has_signed;
        view.absentee(device).is_some_and(|it| it.dropped && was_dropped(it))
    }
}

/// Whether a disk has failed, or has yet to finish any write.
fn may_never_vote(status: Status) -> bool {
    status.is(Flag::Unwritable) || status.is(Flag::Untried)
}
