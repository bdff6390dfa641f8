//! Tells `tracing` how the vote goes. Each case picks its fields, since some traces hold keys.

use muster_base::BranchId;
use tracing::info;

use crate::Trace;

/// Only the start of an id is shown, since the whole gets a knock answered.
pub(crate) fn trace(branch_id: BranchId, trace: &Trace) {
    let branch = format_args!("{branch_id:.4}");
    match trace {
        Trace::Proposed(view) => info!(branch, view = view.number.0, "proposed"),
        Trace::VoteSaved(view, _) => info!(branch, view = view.number.0, "vote saved"),
        Trace::Chosen(view) => info!(branch, view = view.number.0, "quorum counted"),
        Trace::Installed(view, _) => {
            info!(branch, view = view.number.0, members = view.seats.len(), "installed");
        }
        Trace::Restored(view) => info!(branch, view = view.number.0, "restored from disk"),
        Trace::Secret(view, _) => info!(branch, view = view.number.0, "has the key"),
        Trace::Rare(path) => info!(branch, "{path}"),
        Trace::SpeakerSecret(..)
        | Trace::Incarnation(_)
        | Trace::Scouts(_)
        | Trace::Agrees(_)
        | Trace::LetsIn(_) => {}
    }
}
