//! The rows that saved notes stand for: each text, and all that has become of each alert.

use jiff::Timestamp;
use muster_node::{Board, Body, CallId, DeviceId, Held, Name, Note, Origin};

use super::{LogEntry, Provenance, Speaker, call_name};
use crate::report::AlertChange;

/// Those of the device `me`. A call that is not among its `present` ones is named as the board has it.
pub fn rows(
    board: &Board,
    me: Option<DeviceId>,
    present: impl Fn(Origin) -> Option<(CallId, Name)>,
) -> Vec<(CallId, LogEntry)> {
    let saved = |origin| {
        let (call, title) = board.title(origin)?;
        Some((*call, call_name(title)))
    };
    let rows = board.all().filter_map(|held| {
        let (call, name) = present(held.note.origin).or_else(|| saved(held.note.origin))?;
        Some(rows_of(board, held, me, name).into_iter().map(move |row| (call, row)))
    });
    rows.flatten().collect()
}

/// The earlier alerts that only the cancel of this `alert` has ended. A cancel of their own would be
/// here by now: it is owed to all their readers, and is given before the next alert.
pub fn covered_by(board: &Board, me: DeviceId, alert: &Note) -> Vec<String> {
    let cancels = board.all().map(|it| &it.note).filter(|it| {
        it.author == alert.author && it.body == Body::End && !it.ends.contains(&alert.id())
    });
    let cancelled = Vec::from_iter(cancels.flat_map(|it| &it.ends));
    let earlier = alert.ends.iter().filter_map(|id| board.get(*id)).map(|it| &it.note);
    let ours =
        earlier.filter(|it| it.author == alert.author && it.readers().any(|reader| *reader == me));
    ours.filter(|it| !cancelled.contains(&&it.id())).map(|it| it.id().to_string()).collect()
}

fn rows_of(board: &Board, held: &Held, me: Option<DeviceId>, call_name: Name) -> Vec<LogEntry> {
    let (author, name) = (held.note.author, held.note.name.clone());
    let speaker = Some(Speaker { name, call_name, tagged: false, guest: false });
    let device = author.to_string();
    let dated_by = |source: Option<&Note>| Provenance {
        id: Some(held.note.id().to_string()),
        sent: source.and_then(|it| Timestamp::from_second(it.stamp).ok()),
        by_device: None,
        covers: Vec::new(),
        recovered: true,
        own: Some(author) == me,
    };
    let note = dated_by(Some(&held.note));
    let position = match &held.note.body {
        Body::Text(text) => {
            return vec![LogEntry::Text { device, text: text.clone(), note, speaker }];
        }
        Body::Alert(alert) => alert.position,
        _ => return Vec::new(),
    };
    let change = |state, note, by| {
        let (device, speaker) = (device.clone(), speaker.clone());
        LogEntry::Alert { device, state, note, by, position, speaker }
    };
    let mut rows = vec![change(AlertChange::Raised, note.clone(), None)];
    let answers = held.answers().iter().map(|(device, name)| (*device, Some(name.to_string())));
    for (device, name) in answers.chain(me.filter(|_| held.is_answered()).map(|me| (me, None))) {
        let note = Provenance { by_device: Some(device.to_string()), ..note.clone() };
        rows.push(change(AlertChange::Acknowledged, note, name));
    }
    // One that a later alert has replaced was never cancelled. One that no note ends was, elsewhere.
    let mut others = board.all().map(|it| &*it.note);
    let end = others.find(|it| it.author == author && it.ends.contains(&held.note.id()));
    if !held.stands() && end.is_none_or(|it| it.body == Body::End) {
        rows.push(change(AlertChange::Cancelled, dated_by(end), None));
    }
    rows
}
