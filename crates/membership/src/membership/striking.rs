//! A hang-up holds in the call's relatives too. They may list the leaver as dropped, and so let it
//! back with no ticket and no vote.

use muster_consensus::{Absentee, Act, Seats};

use super::Membership;
use crate::{Memento, View, ViewNumber};

impl Membership {
    /// Notes who hung up in the branch that we come from, after their last seat in this one.
    pub fn note_leavers(&mut self, earlier: &Self) {
        let Some((view, earlier)) = self.view().cloned().zip(earlier.view()) else { return };
        let has_left_since = |dropped: &Absentee, left: &Absentee| {
            dropped.since <= parting(earlier, &view) && left.since > parting(&view, earlier)
        };
        for left in earlier.absent.iter().filter(|left| !left.dropped) {
            if let Some(gone) =
                view.absentee(&left.device).filter(|it| it.dropped && has_left_since(it, left))
                && !self.has_hung_up(gone)
            {
                self.remember(gone.device, Memento::HungUp(self.call, gone.since));
            }
        }
    }

    fn has_hung_up(&self, gone: &Absentee) -> bool {
        self.remembered(|it| &it.leavers).contains(&(gone.device, self.call, gone.since))
    }

    /// Asks for a view that lists them as having hung up, until one does or they are back.
    pub(super) fn strike_leavers(&mut self, view: &View) {
        let dropped = view.absent.iter().filter(|gone| gone.dropped).zip(0..);
        let struck = Seats::from_iter(
            dropped.filter(|(gone, _)| self.has_hung_up(gone)).map(|(_, place)| place),
        );
        if !struck.is_empty() {
            let act = Act::Strike(view.number, struck);
            self.acts.sign(self.call, act, &self.who.identity);
        }
    }
}

/// The view of `ancestor` from which `successor` went on, or 0 if it is no such successor.
fn parting(successor: &View, ancestor: &View) -> ViewNumber {
    let mut partings = successor.charter.ancestors.iter();
    partings.find(|(call, _)| *call == ancestor.call()).map(|(_, at)| at.number).unwrap_or_default()
}
