//! When a microphone may reach new listeners: by a vote of its own branch, or by its person's act.
//!
//! A move takes one or the other. Where the peer is in a branch on somebody's bare word, or has seen it
//! fork, the microphone waits for a press. The branch's record says so, and so does that of every
//! branch that the peer enters meanwhile, so neither a move nor a restart ends the wait.

use muster_base::{BranchId, Time};
use muster_media::{Frame, Life};
use muster_membership::{Event, Lead, Membership};

use super::{Call, Cause, Context};
use crate::Stale;
use crate::peer::Action;

/// What the person has been told, and when. A press answers only what came before it.
#[derive(Default)]
pub(in crate::peer) struct Consent {
    /// That their microphone waits.
    warned_at: Option<Time>,
    /// That a successor is on offer.
    offered_at: Time,
}

impl Consent {
    /// Notes an event that the person is shown.
    pub fn note(&mut self, now: Time, event: &Event) {
        match event {
            Event::Forked { .. } => self.warned_at = Some(now),
            Event::RegroupOffered { .. } => self.offered_at = now,
            _ => {}
        }
    }

    /// True if the person has yet to be told that their microphone waits. They then count as told.
    pub fn warn(&mut self, now: Time) -> bool {
        self.warned_at.is_none() && self.warned_at.replace(now).is_none()
    }

    /// There is a new reason to wait, of which the person must be told.
    pub(super) fn revoke(&mut self) {
        self.warned_at = None;
    }
}

/// Whether the person may be led from their `own` branch now. That branch may have given them a place
/// since it found the `lead`, and bare word moves only somebody who holds none.
pub(super) fn may_follow(cx: &Context, own: &Membership, lead: &Lead) -> bool {
    match lead {
        Lead::Redirect { .. } => own.wants_in() && !own.holds_place(),
        Lead::Follow { is_keyless_gateway: true, .. } if !cx.follows_without_key => false,
        _ => own.is_off_hook(),
    }
}

/// Whether the vote of branch `from` leads where a peer has set out for, or to what recoveries have made
/// of that. Only then may it go unasked, or bring others after it.
pub(super) fn is_voted(from: &Membership, way: [BranchId; 2]) -> bool {
    way.into_iter().any(|to| from.is_headed_for(to))
}

impl Call {
    /// See [`crate::Peer::press`].
    pub fn press(&mut self, cx: &mut Context, id: BranchId, began: Time) {
        let Some(own) = self.branch(id).filter(|it| it.is_shown()) else { return };
        let offer = own.membership.status(cx.now).regroup_offer;
        let offer = offer.filter(|_| self.shared.consent.offered_at <= began);
        let follows = offer.is_some_and(|to| to == id || !own.membership.has_voice());
        let is_since_move = own.has_heard_since(began) && self.trying(id).is_none();
        if self.shared.consent.warned_at.take_if(|at| *at <= began).is_some() {
            let trial = self.trying(id);
            for branch in &mut self.branches {
                if branch.heard_as() == Some(id) || Some(branch.id()) == trial {
                    branch.membership.set_awaits_press(false);
                }
            }
        }
        for branch in self.branches.iter_mut().filter(|it| it.heard_as() == Some(id)) {
            branch.membership.clear_suspects(|_| is_since_move);
        }
        if follows {
            // It fails only if the quorum has just come back.
            _ = self.follow_or_found(cx, id, Cause::Person);
        }
    }

    /// Whether the microphone may be heard in branch `id`, and in those that the person has left for it.
    pub fn has_consent(&self, id: BranchId) -> bool {
        self.branch(id).is_some_and(|branch| !branch.membership.awaits_press())
    }

    /// See [`crate::Peer::speak`].
    pub fn speak(
        &mut self,
        now: Time,
        id: BranchId,
        (frame, began): (&Frame, Time),
        life: &mut Option<Life>,
        actions: &mut std::collections::VecDeque<Action>,
    ) -> Result<(), Stale> {
        let given = self.has_consent(id);
        let overlaps = self.branches.iter().filter(|it| it.membership.view().is_some()).count() > 1;
        let hearing = self.branches.iter_mut().filter(|it| given && it.heard_as() == Some(id));
        let refusals = hearing.filter_map(|branch| {
            if overlaps {
                // Any one of our incarnations is new at each start.
                let [a, b, c, d, ..] = branch.links.incarnation().0;
                branch.media.speak_twice(now, *life.get_or_insert(Life([a, b, c, d])));
            }
            branch.speak(now, frame, began, &mut self.shared, actions).err()
        });
        refusals.max_by_key(|stale| stale.mark).map_or(Ok(()), Err)
    }
}
