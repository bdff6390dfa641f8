//! A recovered row is dated by its note, in whole seconds. That must not put it before what it follows.

use std::collections::BTreeMap;

use jiff::SignedDuration;
use jiff::tz::TimeZone;
use muster_session::report::AlertChange;

use super::{AT_ONCE, Entry, Timing, shifted};
use crate::print;

/// Puts each after the earlier rows of its own alert, and after its author's of about that time.
pub fn keep(entries: &mut [Entry]) {
    // These bear the date of their alert, and not their own.
    let is_sequel =
        |it: &Entry| !is_guessed(it) && it.row.state.is_some_and(|it| it != AlertChange::Raised);
    let mut notes = Vec::from_iter(entries.iter_mut().filter(|it| it.row.note.sent.is_some()));
    notes.sort_by_key(|it| (it.row.note.sent, is_sequel(it), is_guessed(it), it.row.time));
    let (mut by_author, mut by_note) = (BTreeMap::new(), BTreeMap::new());
    for entry in notes {
        let (author, id) = (entry.row.device.clone(), entry.row.note.id.clone());
        let near = by_author.get(&author).filter(|time| **time <= shifted(entry.time, AT_ONCE));
        if let Some(earlier) = near.max(by_note.get(&id)).filter(|_| is_guessed(entry)) {
            entry.time = entry.time.max(shifted(*earlier, SignedDuration::from_nanos(1)));
        }
        by_author.extend((!is_sequel(entry)).then_some((author, entry.time)));
        by_note.insert(id, entry.time);
    }
}

/// What to say of a recovered row that no note dates.
pub fn undated(entry: &Entry) -> Option<String> {
    let (what, truth) = match (entry.row.state?, entry.row.note.sent) {
        (AlertChange::Acknowledged, _) if is_guessed(entry) => ("acknowledgement", "later"),
        (AlertChange::Cancelled, None)
            if entry.row.note.recovered && entry.timing != Timing::Known =>
        {
            ("cancel", "earlier")
        }
        _ => return None,
    };
    let time = print::time(entry.time, &TimeZone::system());
    Some(format!("The {what} of {time} may have come {truth}: its own time was lost."))
}

fn is_guessed(entry: &Entry) -> bool {
    entry.row.note.recovered && entry.timing > Timing::Late
}
