//! Leaving the old call after a move, without a gap in the audio.
//!
//! For a few seconds the peer is in both. It speaks in the old call to all who have not moved
//! too, and keeps its seat there, so that it can go back at once if that call wins after all.

use std::time::Duration;

use muster_base::{CallId, Time, ms};
use muster_membership::{Ending, Event};

use super::{Cause, PATIENCE, Part, Since};
use crate::peer::{Action, Call, Peer};

/// How long the old call is kept at least. While somebody stays behind there, it is [`PATIENCE`].
const OVERLAP: Duration = ms(3_000);

impl Peer {
    pub(super) fn retire(&mut self, now: Time, call: CallId, successor: CallId) {
        let Some((at, next)) = self.position(call).zip(self.position(successor)) else {
            return debug_assert!(false, "the successor is entered before the old call is left");
        };
        self.take_over(next, at);
        if let Ok([next, old]) = self.calls.get_disjoint_mut([next, at]) {
            next.membership.take_over_gates(now, &mut next.links, &old.membership);
            old.audience.leave(&self.who.identity.device(), old.membership.view());
            next.listening = old.listening;
            if let Some(press) = old.media.press() {
                next.media.carry_press(press);
                next.media.set_urgent(true);
            }
        }
        self.calls[at].lend(|it, net| it.retire(now, net));
        let view = self.calls[next].membership.view().map(|view| view.number).unwrap_or_default();
        self.calls[at].part = Part::Retired { successor, since: (now, view) };
        for earlier in &mut self.calls {
            if let Part::Retired { successor: next, .. } = &mut earlier.part
                && *next == call
            {
                *next = successor;
            }
        }
        self.actions.push_back(Action::Event(call, Event::Moved { successor }));
    }

    pub(super) fn wind_down(
        &mut self,
        now: Time,
        at: usize,
        successor: CallId,
        (since, from_view): Since,
    ) -> bool {
        let next = self.position(successor).filter(|next| self.calls[*next].is_shown());
        let Some([old, next]) = next.and_then(|next| self.calls.get_disjoint_mut([at, next]).ok())
        else {
            self.calls[at].close(&mut self.actions);
            return true;
        };
        // A guest may be warned only after the move.
        old.membership.inherit_warnings(&next.membership);
        let (here, there) = (old.membership.status(now).in_touch, next.membership.status(now));
        for revoked in old.membership.revoked_listeners() {
            if !old.told.contains(&revoked.device) {
                old.told.push(revoked.device);
                old.membership.tell_revoked(now, &mut old.links, &revoked);
            }
        }
        // Its notice may have come only after the move.
        if next.membership.view().is_some_and(|view| old.membership.endangers(view)) {
            _ = next.membership.cancel_known_tickets();
        }
        let gone = there.view.iter().flat_map(|view| &view.absent);
        let left = gone.filter(|it| !it.dropped && it.since > from_view).map(|it| it.device);
        // Whoever still takes part in the old call is listening there, whatever the new one records.
        let moved = there.in_touch.iter().copied().chain(left).filter(|it| !here.contains(it));
        old.media.exclude(&Vec::from_iter(moved));
        let needed = there.view.is_none() || here.iter().any(|it| !old.membership.shuts_out(it));
        let is_due = now - since > if needed { PATIENCE } else { OVERLAP };
        let has_tried_back = !old.is_retired();
        if next.moves_to(old.id()) {
            return false;
        } else if is_due && has_tried_back {
            // It may have given us a seat, and count on our vote.
            self.actions.push_back(Action::Event(old.id(), Event::Ended(Ending::Moved)));
            old.part = Part::Trial(None);
        } else if is_due {
            old.close(&mut self.actions);
        } else if old.membership.has_outlived_closing() && next.is_stalled() {
            // We closed a past view. To go back is the return that we had asked for.
            old.membership.resume(now, &mut old.links);
            let (into, until) = (old.id(), now + PATIENCE);
            next.part = Part::Merging { into, until, cause: Cause::Person };
        } else {
            return false;
        }
        true
    }

    /// Starts to make one call of the live one at `at`, and any relative that the person is in too. A
    /// ticket does not say whose relative its call is, and a restart keeps only one of a family.
    pub(in crate::peer) fn draw_in_relatives(&mut self, now: Time, at: usize) {
        let is_own = |it: &Call| {
            matches!(it.part, Part::Own { .. }) && !it.is_over() && it.membership.is_off_hook()
        };
        let has_company = |it: &Call| {
            it.membership.has_quorum() && it.membership.view().is_some_and(|it| it.seats.len() > 1)
        };
        for other in 0..self.calls.len() {
            let Ok([live, other]) = self.calls.get_disjoint_mut([at, other]) else { continue };
            if !(is_own(live) && is_own(other) && has_company(live) && live.root() == other.root())
            {
                continue;
            }
            // The calls of a channel merge by its pass, but that takes a quorum.
            if other.membership.channel().is_some() && other.membership.has_quorum() {
                continue;
            }
            if has_company(other) {
                // Neither's people may be left behind, so it is an ordinary merge.
                other.membership.meet_relative(
                    now,
                    (&live.membership, &live.links),
                    &self.addresses,
                );
                live.membership.meet_relative(
                    now,
                    (&other.membership, &other.links),
                    &self.addresses,
                );
            } else {
                let (into, until) = (live.id(), now + PATIENCE);
                other.part = Part::Merging { into, until, cause: Cause::Person };
            }
        }
    }

    /// Hanging up ends a move that is under way, too.
    pub(in crate::peer) fn leave_relatives(&mut self, now: Time, call: CallId) {
        for held in &mut self.calls {
            match &mut held.part {
                Part::Retired { successor, .. } if *successor == call => {
                    held.close(&mut self.actions)
                }
                Part::Merging { until, .. } if held.membership.call() == call => *until = now,
                _ => {}
            }
        }
    }
}
