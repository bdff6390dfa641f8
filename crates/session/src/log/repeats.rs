//! What a log has been told more than once.

use std::collections::{BTreeMap, BTreeSet};

use super::{Frames, LogEntry, LogLine};
use crate::report::AlertChange;
use crate::session::URGENT_LIMIT;

/// Leaves one line for each transmission, press, note and cancel.
pub fn remove(lines: &mut Vec<LogLine>) {
    let (mut talk, mut heard, mut notes) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    // A home's next holder is told of a standing alert again, and so of its press.
    let (mut repeated, mut pressers) = (BTreeSet::new(), BTreeSet::new());
    let mut covered = BTreeSet::new();
    lines.retain(|line| match &line.entry {
        LogEntry::Urgent { device, alert, frames, .. } => {
            // A listener that restarts hears the press begin again.
            if let Some(Frames { voice: Some(voice), first, .. }) = *frames
                && let Some(before) = heard.insert((device.clone(), voice, first), line.at.time)
                && line.at.time.duration_since(before).unsigned_abs() <= URGENT_LIMIT
            {
                return false;
            }
            pressers.insert(device.clone()) || alert.iter().all(|id| !repeated.contains(id))
        }
        // Talk that is there twice is at its longest the first time.
        LogEntry::Spoke { device, .. } => {
            talk.insert((line.at.time, line.call.clone(), device.clone()))
        }
        other => {
            if let LogEntry::Alert { note, .. } = other {
                covered.extend(note.covers.iter().cloned());
            }
            let again = other.note_key().and_then(|key| notes.replace(key));
            again.map(|key| repeated.insert(key)).is_none()
        }
    });
    // Word of a cancel can outrun the alert that it is for, and is then logged for the one before.
    lines.retain(|line| match &line.entry {
        LogEntry::Alert { state: AlertChange::Cancelled, note, .. } => {
            note.id.as_ref().is_none_or(|id| !covered.contains(id))
        }
        _ => true,
    });
}
