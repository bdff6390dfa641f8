//! The lines that notes stand for: each text, and all that has become of each alert. They are made
//! here alone, from the board, whether a note has just come or a crash has kept it from the log.
//!
//! What its author has signed goes along as the line's `proof`. An audit makes the line again from
//! that, so no field of it can be changed.

use std::sync::Arc;

use data_encoding::BASE64;
use jiff::Timestamp;
use muster_base::wire;
use muster_node::{Board, Body, BranchId, CallId, Cancel, DeviceId, Held, Name, Note, NoteId};
use muster_session::report::AlertChange;

use super::{LogEntry, LogLine, Provenance, Speaker, call_name, files};

/// A note as it was signed, and for a cancel its author's word of that.
type Proof = (Vec<u8>, Option<Cancel>);

/// One note, and what has become of it. It is quickly taken from the board, and read on any thread.
pub struct Facts {
    note: Arc<Note>,
    /// Who has acknowledged it. The log's own device gives no name.
    answers: Vec<(DeviceId, Option<Name>)>,
    /// The last raising that its cancel has ended, and its author's word of that.
    ending: Option<(NoteId, Option<Cancel>)>,
}

/// The lines of every note that the device `me` holds, for a log that may have lost them. A call that
/// is not among its `present` ones is named as the board has it.
pub fn recovered(
    board: &Board,
    me: Option<DeviceId>,
    present: impl Fn(CallId) -> Option<(BranchId, Name)>,
) -> Box<dyn Iterator<Item = (BranchId, LogEntry)> + Send> {
    let saved =
        |call_id| board.title(call_id).map(|(branch_id, title)| (*branch_id, call_name(title)));
    let all = Vec::from_iter(board.all().filter_map(|held| {
        let call = present(held.note.call_id).or_else(|| saved(held.note.call_id))?;
        Some((call, Facts::of(board, held, me)))
    }));
    Box::new(all.into_iter().flat_map(move |((branch_id, name), facts)| {
        facts.entries(&name).into_iter().map(move |mut entry| {
            if let LogEntry::Text { note, .. } | LogEntry::Alert { note, .. } = &mut entry {
                (note.recovered, note.own) = (true, Some(facts.note.author) == me);
            }
            (branch_id, entry)
        })
    }))
}

impl Facts {
    pub fn of(board: &Board, held: &Held, me: Option<DeviceId>) -> Self {
        let others = held.answers().iter().map(|(device, name)| (*device, Some(name.clone())));
        let answers =
            others.chain(me.filter(|_| held.is_answered()).map(|me| (me, None))).collect();
        Self { note: held.note.clone(), answers, ending: ending(board, held) }
    }

    /// In the order in which they happened.
    pub fn entries(&self, call_name: &Name) -> Vec<LogEntry> {
        let mut entries = Vec::from_iter(signed(&self.note, None, call_name));
        let Some(LogEntry::Alert { device, note, position, speaker, .. }) =
            entries.first().cloned()
        else {
            return entries;
        };
        let unsigned = |state, note| {
            let (device, speaker) = (device.clone(), speaker.clone());
            LogEntry::Alert {
                device,
                state,
                note,
                by: None,
                position,
                text: None,
                speaker,
                proof: None,
            }
        };
        for (by, by_name) in self.answers.iter().cloned() {
            let note = Provenance { by_device: Some(by.to_string()), by_name, ..note.clone() };
            entries.push(unsigned(AlertChange::Acknowledged, note));
        }
        entries.extend(self.ending.and_then(|(last, cancel)| match cancel {
            Some(it) if it.alert == self.note.id() => signed(&self.note, Some(&it), call_name),
            _ => {
                let sent = cancel.and_then(|it| Timestamp::from_second(it.stamp).ok());
                let note = Provenance { sent, last: Some(last.to_string()), ..note };
                Some(unsigned(AlertChange::Cancelled, note))
            }
        }));
        entries
    }
}

/// An alert that is over with none in its place has been cancelled, if only by the cancel of a later
/// raising that the log was never told of. Without a row for that, it would seem to stand.
fn ending(board: &Board, held: &Held) -> Option<(NoteId, Option<Cancel>)> {
    let (note, id) = (&held.note, held.note.id());
    let of = |id| board.ending(id).map(|it| (it.last, it.cancel));
    if !matches!(note.body, Body::Alert(_)) || held.stands() {
        return None;
    }
    of(id).or_else(|| {
        let mut later = board.all().map(|it| &it.note).filter(|it| it.author == note.author);
        let by_a_later = later.find_map(|it| it.ends.contains(&id).then(|| of(it.id()))?);
        by_a_later.or((!board.has_standing_like(note)).then_some((id, None)))
    })
}

/// The urgent press that has raised this `alert`.
pub fn press(alert: &Note, late: bool, call_name: &Name) -> LogEntry {
    LogEntry::Urgent {
        device: alert.author.to_string(),
        late,
        alert: Some(alert.id().to_string()),
        frames: None,
        speaker: Some(author(alert, call_name)),
    }
}

/// Whether a line that bears a proof says what its author has signed, and of its call.
pub fn holds(line: &LogLine) -> bool {
    let remade = || {
        let bytes = BASE64.decode(line.entry.proof()?.as_bytes()).ok()?;
        let (note, cancel): Proof = wire::decode(&bytes)?;
        let note = Note::from_signed(&note)?;
        let is_its = |it: &Cancel| it.alert == note.id() && it.is_by(&note.author);
        let is_sound = line.call.ends_with(&note.call_id.to_string()) && cancel.iter().all(is_its);
        signed(&note, cancel.as_ref(), &call_name("")).filter(|_| is_sound)
    };
    remade().is_some_and(|it| signed_part(it) == signed_part(line.entry.clone()))
}

/// The fact of a text, of an alert, or of that alert's `cancel`.
fn signed(note: &Note, cancel: Option<&Cancel>, call_name: &Name) -> Option<LogEntry> {
    let (device, speaker) = (note.author.to_string(), Some(author(note, call_name)));
    let proof = || Some(BASE64.encode(&wire::encode(&(note.signed(), cancel))));
    let about = Provenance {
        id: Some(note.id().to_string()),
        sent: Timestamp::from_second(cancel.map_or(note.stamp, |it| it.stamp)).ok(),
        last: cancel.map(|it| it.last.to_string()),
        ..Provenance::default()
    };
    match (&note.body, cancel) {
        (Body::Text(text), None) => Some(LogEntry::Text {
            device,
            text: text.clone(),
            note: about,
            speaker,
            proof: proof(),
        }),
        (Body::Alert(alert), _) => Some(LogEntry::Alert {
            device,
            state: cancel.map_or(AlertChange::Raised, |_| AlertChange::Cancelled),
            note: about,
            by: None,
            position: alert.position,
            text: alert.text.clone().filter(|_| cancel.is_none()),
            speaker,
            proof: proof(),
        }),
        _ => None,
    }
}

fn author(note: &Note, call_name: &Name) -> Speaker {
    Speaker { name: note.name.clone(), call_name: call_name.clone(), tagged: false, guest: false }
}

/// A fact without what only the log's own device says of it.
fn signed_part(mut fact: LogEntry) -> String {
    if let LogEntry::Text { note, speaker, .. } | LogEntry::Alert { note, speaker, .. } = &mut fact
    {
        (note.recovered, note.own, note.covers, note.waited) = Default::default();
        if let Some(it) = speaker {
            (it.call_name, it.tagged, it.guest) = (call_name(""), false, false);
        }
    }
    files::text(&fact)
}
