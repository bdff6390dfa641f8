//! Where a log has passed over views. That is read from its chain, so it holds whatever the cause,
//! and ends once the views have come.

use muster_node::CallId;

use super::story::{Happening, Stories, Story};

/// Marks the list with which the log goes on after each gap.
pub fn mark(stories: &mut Stories) {
    let late_starts = Vec::from_iter(stories.values().map(|it| starts_after_a_gap(it, stories)));
    for (story, starts_late) in stories.values_mut().zip(late_starts) {
        let after_gaps = story.stretches.iter().skip(usize::from(!starts_late));
        let firsts = Vec::from_iter(after_gaps.map(|it| Some(it.first)));
        for row in &mut story.rows {
            row.gap = matches!(row.event, Happening::Started | Happening::Present)
                && firsts.contains(&row.view);
        }
    }
}

/// Whether the device was in an ancestor before it came here, and the log lacks views on the way.
fn starts_after_a_gap(story: &Story, stories: &Stories) -> bool {
    let of = |call: &CallId| stories.get(&call.to_string());
    let begins = |story: &Story| story.rows.iter().map(|row| row.line).min();
    let came_first = |call| of(call).and_then(begins).is_some_and(|it| Some(it) < begins(story));
    let Some(from) = story.family.iter().position(came_first) else { return false };
    story.family[..=from].windows(2).any(|pair| {
        of(&pair[0]).zip(of(&pair[1])).is_none_or(|(child, parent)| {
            child.stretches.first().is_none_or(|it| it.first > 1) || !parent.leads_to(child)
        })
    })
}
