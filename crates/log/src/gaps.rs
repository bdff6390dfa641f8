//! Where a log has passed over views. That is read from its chain, so it holds whatever the cause,
//! and ends once the views have come. Views that have only changed the key or the leader are no gap.

use muster_node::{BranchId, Digest, View};

use super::story::{Happening, Stories, Story, ViewRun};

/// Marks the list with which the log goes on after each gap.
pub fn mark(stories: &mut Stories) {
    let late_starts = Vec::from_iter(stories.values().map(|it| starts_after_a_gap(it, stories)));
    for (story, starts_late) in stories.values_mut().zip(late_starts) {
        let people = |number| story.people.get(&number);
        let is_gap =
            |it: &&[ViewRun]| people(it[0].last).is_none_or(|own| Some(own) != people(it[1].first));
        let after_gaps = story.stretches.windows(2).filter(is_gap).map(|it| &it[1]);
        let after_gaps = after_gaps.chain(story.stretches.first().filter(|_| starts_late));
        let firsts = Vec::from_iter(after_gaps.map(|it| Some(it.first)));
        for row in &mut story.rows {
            row.gap = matches!(row.event, Happening::Started | Happening::Present)
                && firsts.contains(&row.view);
        }
    }
}

/// Two views that agree in this have nobody's coming or going between them. Each seat bears the view
/// that gave it, so a visit leaves an absentee who is newer than all the others, or a bar.
pub fn people(view: &View) -> Digest {
    let seats = Vec::from_iter(view.seats.iter().map(|it| (it.device, it.since)));
    let newest_absent = view.absent.iter().map(|it| it.since).max();
    Digest::of("muster log people", &(seats, newest_absent, view.barred.len() as u64))
}

/// Whether the device was in an ancestor before it came here, and the log lacks views on the way.
fn starts_after_a_gap(story: &Story, stories: &Stories) -> bool {
    let of = |branch_id: &BranchId| stories.get(&branch_id.to_string());
    let begins = |story: &Story| story.rows.iter().map(|row| row.line).min();
    let came_first =
        |branch_id| of(branch_id).and_then(begins).is_some_and(|it| Some(it) < begins(story));
    let Some(from) = story.family.iter().position(came_first) else { return false };
    story.family[..=from].windows(2).any(|pair| {
        of(&pair[0]).zip(of(&pair[1])).is_none_or(|(child, parent)| {
            child.stretches.first().is_none_or(|it| it.first > 1) || !parent.leads_to(child)
        })
    })
}
