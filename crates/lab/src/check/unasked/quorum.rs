//! What a branch's quorum allows: a move, by a certified view; and before that a silent seat.

use std::collections::BTreeSet;

use muster_node::BranchId;

use crate::check::witness::{CastIndex, Noted};
use crate::check::{Case, Micros, SECOND};

/// A member notices within this time that it has lost its majority.
const NOTICED: Micros = 2 * SECOND;

/// Whether the newest view of `from` in these `notes` has voted to go to `to`: by name, or to a branch
/// from which further votes and recoveries lead there.
pub fn was_voted<'a>(
    case: &Case,
    notes: impl IntoIterator<Item = &'a Noted>,
    from: BranchId,
    to: BranchId,
    at: Micros,
) -> bool {
    let chain = case.chain;
    let own = notes.into_iter().filter(|it| it.branch_id == from && it.at <= at);
    let newest = own.filter_map(|it| Some(it.note.committed()?.number)).max();
    let heading = newest.and_then(|number| chain.get(from, number)?.view.course.heading);
    let (mut reached, mut known) = (BTreeSet::from_iter(heading.map(|it| it.to)), 0);
    while reached.len() > std::mem::replace(&mut known, reached.len()) {
        for commit in chain.commits.iter().take_while(|it| it.at <= at) {
            let parent = commit.view.charter.ancestors.first().map(|(parent, _)| parent);
            if parent.is_some_and(|it| reached.contains(it))
                && chain.follows_recovery(commit.branch_id)
            {
                reached.insert(commit.branch_id);
            }
            let onward = commit.view.course.heading.filter(|_| reached.contains(&commit.branch_id));
            reached.extend(onward.map(|it| it.to));
        }
    }
    reached.contains(&to)
}

/// Whether `who` had lately reached a majority of its branch when it `set_out` to try a relative.
pub fn may_scout(case: &Case, who: CastIndex, set_out: &Noted) -> bool {
    let Noted { at, branch_id, life, .. } = *set_out;
    let known = case.cast[who]
        .notes_until(at)
        .iter()
        .filter(|it| (it.branch_id, it.life) == (branch_id, life));
    let newest = known.filter_map(|it| Some(it.note.committed()?.number)).max();
    let Some(view) = newest.and_then(|number| case.chain.get(branch_id, number)) else {
        return false;
    };
    let members = || view.seats.keys().copied();
    let is_reached = |member: &CastIndex| {
        let reaches = |it: &_| members().any(|via| reach(it, who, via) && reach(it, via, *member));
        *member == who || case.world.time(at - NOTICED..at, reaches) > 0
    };
    2 * members().filter(is_reached).count() > view.seats.len()
}

fn reach(epoch: &crate::check::world::Period, one: CastIndex, other: CastIndex) -> bool {
    one == other || epoch.reach(one, other)
}
