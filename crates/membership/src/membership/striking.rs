//! A hang-up holds in the call's relatives too. They may list the leaver as dropped, and so let it
//! back with no ticket and no vote.

use muster_consensus::{Absentee, Act, Seats};

use super::Membership;
use crate::{View, ViewNumber};

impl Membership {
    /// Notes who hung up in the branch that we come from, after their last seat in this one.
    pub(super) fn note_leavers(&mut self, earlier: &View) {
        let Some(view) = self.view() else { return };
        let has_left_since = |dropped: &Absentee, left: &Absentee| {
            dropped.since <= parting(earlier, view) && left.since > parting(view, earlier)
        };
        let leavers = earlier.absent.iter().filter(|left| {
            !left.dropped && view.absentee(&left.device).is_some_and(|it| has_left_since(it, left))
        });
        self.barring.leavers = leavers.map(|left| left.device).collect();
    }

    /// Asks for a view that lists them as having hung up, until one does or they are back.
    pub(super) fn strike_leavers(&mut self, view: &View) {
        self.barring.leavers.retain(|device| view.dropped(device));
        if !self.barring.leavers.is_empty() {
            let dropped = view.absent.iter().filter(|gone| gone.dropped).zip(0..);
            let struck = dropped.filter(|(gone, _)| self.barring.leavers.contains(&gone.device));
            let act = Act::Strike(view.number, Seats::from_iter(struck.map(|(_, place)| place)));
            self.acts.sign(self.call, act, &self.who.identity);
        }
    }
}

/// The view of `ancestor` from which `successor` went on, or 0 if it is no such successor.
fn parting(successor: &View, ancestor: &View) -> ViewNumber {
    let mut partings = successor.charter.ancestors.iter();
    partings.find(|(call, _)| *call == ancestor.call()).map(|(_, at)| at.number).unwrap_or_default()
}
