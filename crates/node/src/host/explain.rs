//! Tells `tracing` of each change in a call's state. Each case picks its fields, since events hold names.

use tracing::info;

use crate::{Action, BranchId, Event};

pub(super) fn action(action: &Action) {
    match action {
        Action::Event(branch_id, it) => event(*branch_id, it),
        Action::Forget(branch_id) => info!(branch = format_args!("{branch_id:.4}"), "forgotten"),
        Action::TryDisk => info!("a test write"),
        _ => {}
    }
}

fn event(branch_id: BranchId, event: &Event) {
    let branch = format_args!("{branch_id:.4}");
    match event {
        Event::View(view) => info!(branch, view = view.number.0, "on disk"),
        Event::Phase(phase) => info!(branch, ?phase),
        Event::Refused(refusal) => info!(branch, ?refusal),
        Event::Ended(ending) => info!(branch, ?ending),
        Event::Writable(writable) => info!(branch, writable, "the disk"),
        Event::Held(held) => info!(branch, held, "the floor"),
        Event::Poll(poll) => info!(branch, motion = ?poll.motion, "a question"),
        Event::RegroupOffered { successor } => info!(branch, "offered {successor:.4}"),
        Event::Moved { successor } => info!(branch, "moved to {successor:.4}"),
        Event::Forked { view, .. } => info!(branch, view = view.0, "forked"),
        Event::FilledIn(views) => info!(branch, views = views.len(), "filled in"),
        Event::Unverified => info!(branch, "unverified"),
        Event::OffThePlan => info!(branch, "off the plan"),
        Event::TurnedAway(_) => info!(branch, "turned somebody away"),
        Event::Doubted(_) => info!(branch, "somebody is in doubt"),
        Event::LetIn { .. } => info!(branch, "somebody was let in"),
        Event::Twin => info!(branch, "another device has this identity"),
        Event::Committed(_) | Event::Urgent(..) => {}
    }
}
