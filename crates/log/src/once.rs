//! Each fact has an id, so a line that is written twice is harmless, and logs merge as a union.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use muster_session::report::AlertChange;
use muster_session::session::URGENT_LIMIT;

use super::{Frames, LogEntry, LogLine, Provenance, deeds};

/// Leaves one line for each transmission, press, note, cancel and deed.
pub fn retain(lines: &mut Vec<LogLine>) {
    let (mut talk, mut heard, mut pressers) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    // The run of the program that first logged each.
    let mut notes = BTreeMap::new();
    let run = |line: &LogLine| line.at.steady.map(|(run, _)| run);
    lines.retain(|line| match &line.entry {
        LogEntry::Urgent { device, alert, frames, .. } => {
            // A listener that restarts hears the press begin again.
            if let Some(Frames { voice: Some(voice), first, .. }) = *frames
                && let Some(before) = heard.insert((device.clone(), voice, first), line.at.time)
                && line.at.time.duration_since(before).unsigned_abs() <= URGENT_LIMIT
            {
                return false;
            }
            // A home's next holder is told of a standing alert again, and so of its press.
            let is_old = |id| notes.get(id).is_some_and(|first| *first != run(line));
            pressers.insert(device.clone()) || !alert.as_ref().is_some_and(is_old)
        }
        // Talk that is there twice is at its longest the first time.
        LogEntry::Spoke { device, .. } => {
            talk.insert((line.at.time, line.call.clone(), device.clone()))
        }
        other => other.note_key().is_none_or(|key| match notes.entry(key) {
            Entry::Vacant(place) => {
                place.insert(run(line));
                true
            }
            Entry::Occupied(_) => false,
        }),
    });
    join_cancels(lines);
    deeds::drop_repeats(lines);
    deeds::put_in_order(lines);
}

/// One cancel ends every raising of an alert, and word of it may come for each. It goes by the last
/// raising, which this gives for each earlier one.
pub struct Cancels(BTreeMap<String, String>);

impl Cancels {
    pub fn of<'a>(notes: impl Iterator<Item = &'a Provenance>) -> Self {
        let mut notes = Vec::from_iter(notes);
        // Version 4 has only `covers`, of which the last raising's cancel has most.
        notes.sort_by_key(|it| it.covers.len());
        let mut lasts = BTreeMap::new();
        for (note, id) in notes.into_iter().filter_map(|it| Some((it, it.id.as_ref()?))) {
            let last = note.last.as_ref().unwrap_or(id);
            let earlier = note.covers.iter().chain([id]).filter(|it| *it != last);
            lasts.extend(earlier.map(|it| (it.clone(), last.clone())));
        }
        Self(lasts)
    }

    /// None if the cancel that has ended this `alert` is its own.
    pub fn last(&self, alert: &str) -> Option<&String> {
        self.0.get(alert)
    }
}

/// Leaves the line of the last raising that the log has. Before that, it would make the alert seem to stand.
fn join_cancels(lines: &mut Vec<LogLine>) {
    let mut ends = Vec::from_iter(lines.iter_mut().enumerate().filter_map(|(at, line)| {
        let LogEntry::Alert { state: AlertChange::Cancelled, note, .. } = &mut line.entry else {
            return None;
        };
        Some((at, note.id.clone()?, note))
    }));
    let cancels = Cancels::of(ends.iter().map(|(.., note)| &**note));
    let last = |id: &String| cancels.last(id).unwrap_or(id).clone();
    // Of two for the last raising itself, the first stays.
    ends.sort_by_cached_key(|(at, id, _)| {
        (last(id), cancels.last(id).map(|_| std::cmp::Reverse(*at)))
    });
    let mut dropped = BTreeSet::new();
    for alike in ends.chunk_by_mut(|one, next| last(&one.1) == last(&next.1)) {
        let ((_, own, note), others) = alike.split_first_mut().expect("no chunk is empty");
        for (at, id, _) in others {
            dropped.insert(*at);
            if id != own && !note.covers.contains(id) {
                note.covers.push(id.clone());
            }
        }
    }
    let mut places = 0..;
    lines.retain(|_| places.next().is_some_and(|at| !dropped.contains(&at)));
}
