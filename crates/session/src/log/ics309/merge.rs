//! Several logs as one. Devices with no network have clocks that disagree, so each log is first put
//! on the clock of those before it, by the views and the talk that they share.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};

use super::sources::{Log, Row};
use crate::log::story::Happening;
use crate::report::AlertChange;

/// How far a clock may have wandered since it was last compared.
const DRIFT: SignedDuration = SignedDuration::from_secs(3);
/// Two devices that hear all of a transmission time it this much alike, in seconds.
const ALIKE: f32 = 0.3;
/// Talk with less between is one transmission. One device's own rows are over a second apart.
const JOINED: SignedDuration = SignedDuration::from_millis(700);
/// Copies of an urgent press, a text or an alert arrive within this time, unless a device was away.
const DELIVERY: SignedDuration = SignedDuration::from_mins(10);
/// A smaller difference between clocks is not worth a remark.
const UNREMARKED: SignedDuration = SignedDuration::from_secs(5);

/// One line of the form.
pub struct Entry {
    /// By the first log's clock.
    pub time: Timestamp,
    pub length: SignedDuration,
    /// That of the log which knows most about the sender.
    pub row: Row,
    /// The files of each log that has any.
    recordings: BTreeMap<usize, Vec<String>>,
    /// Which logs have it.
    pub logs: BTreeSet<usize>,
}

/// What is the same in every copy of an entry: the call's origin, the sender, and the content.
type Key = (String, String, (Happening, Option<u8>, Option<String>));

#[derive(Default)]
struct Merged {
    /// When each view was made.
    views: BTreeMap<(String, u32), Timestamp>,
    /// Each list is in the order of time.
    entries: BTreeMap<Key, Vec<Entry>>,
}

/// The entries in the order of time, and what a reader should know about the clocks.
pub fn merge(logs: Vec<Log>) -> (Vec<Entry>, Vec<String>) {
    let (mut merged, mut remarks) = (Merged::default(), Vec::new());
    let mut left = Vec::from_iter(logs.into_iter().enumerate());
    while !left.is_empty() {
        // A log may share nothing with the first, and much with a later one.
        let mut shared = left.iter().enumerate().map(|(at, (_, log))| {
            Some((at, log.rows.iter().find_map(|row| merged.offset_by_view(row))?))
        });
        let (at, offset) = shared.find_map(|it| it).unzip();
        let (number, log) = left.remove(at.unwrap_or(0));
        match offset {
            None if number > 0 && !log.rows.is_empty() => remarks.push(format!(
                "{} shares no join or leave with the logs before it, so it keeps its own clock.",
                log.name
            )),
            Some(offset) if offset.abs() >= UNREMARKED => remarks.push(format!(
                "The clock of {} was {} s {}, which has been corrected.",
                log.name,
                offset.abs().as_secs_f64().round(),
                if offset.is_positive() { "behind" } else { "ahead" }
            )),
            _ => {}
        }
        merged.add(number, log.rows, offset.unwrap_or_default());
    }
    let mut entries = Vec::from_iter(merged.entries.into_values().flatten());
    entries.sort_by_key(|entry| entry.time);
    (entries, remarks)
}

impl Merged {
    fn add(&mut self, log: usize, rows: Vec<Row>, mut offset: SignedDuration) {
        // All are timed first, so that no log is compared with itself.
        let timed = Vec::from_iter(rows.into_iter().map(|row| {
            let found = self.offset_by_view(&row).or_else(|| self.offset_by_talk(&row, offset));
            offset = found.unwrap_or(offset);
            (shifted(row.time, offset), row)
        }));
        for (time, row) in timed {
            if let Some(view) = view_of(&row) {
                self.views.entry(view).or_insert(time);
            }
            let Some(key) = key_of(&row) else { continue };
            let length = SignedDuration::try_from_secs_f32(row.seconds.unwrap_or_default());
            let length = length.unwrap_or_default().abs();
            let recordings = row.recording.iter().map(|it| (log, vec![it.clone()])).collect();
            let entry = Entry { time, length, row, recordings, logs: [log].into() };
            let entries = self.entries.entry(key).or_default();
            match entry.row.event {
                Happening::Spoke => add_talk(entries, entry),
                _ => add_note(entries, entry),
            }
        }
    }

    fn offset_by_view(&self, row: &Row) -> Option<SignedDuration> {
        Some(self.views.get(&view_of(row)?)?.duration_since(row.time))
    }

    fn offset_by_talk(&self, row: &Row, offset: SignedDuration) -> Option<SignedDuration> {
        let (seconds, expected) = (row.seconds?, shifted(row.time, offset));
        let entries = self.entries.get(&key_of(row)?)?;
        let alike = entries[within(entries, expected, DRIFT)]
            .iter()
            .filter(|it| (it.length.as_secs_f32() - seconds).abs() <= ALIKE);
        let nearest = alike.min_by_key(|it| it.time.duration_since(expected).abs())?;
        Some(nearest.time.duration_since(row.time))
    }
}

/// A device with a gap has one transmission in pieces, and every device has a long one in parts.
fn add_talk(entries: &mut Vec<Entry>, mut new: Entry) {
    let first = entries.partition_point(|it| shifted(it.end(), JOINED) < new.time);
    let last = entries.partition_point(|it| it.time <= shifted(new.end(), JOINED));
    for old in entries.drain(first..last).rev() {
        new = old.joined_with(new);
    }
    entries.insert(first, new);
}

/// The same words can be sent twice, so each entry takes one copy from each log.
fn add_note(entries: &mut Vec<Entry>, mut new: Entry) {
    let unmatched =
        within(entries, new.time, DELIVERY).filter(|at| entries[*at].logs.is_disjoint(&new.logs));
    if let Some(at) = unmatched.min_by_key(|at| entries[*at].time.duration_since(new.time).abs()) {
        new = entries.remove(at).joined_with(new);
    }
    entries.insert(entries.partition_point(|it| it.time <= new.time), new);
}

impl Entry {
    /// The files of one recorder. Another's would only repeat them.
    pub fn recordings(&self) -> &[String] {
        self.recordings.values().next().map_or(&[], Vec::as_slice)
    }

    fn end(&self) -> Timestamp {
        shifted(self.time, self.length)
    }

    fn joined_with(mut self, mut later: Self) -> Self {
        let (time, end) = (self.time.min(later.time), self.end().max(later.end()));
        for (log, files) in later.recordings {
            self.recordings.entry(log).or_default().extend(files);
        }
        self.logs.append(&mut later.logs);
        let knows = |row: &Row| (row.callsign.is_some(), row.mark.is_some());
        let row = if knows(&later.row) > knows(&self.row) { later.row } else { self.row };
        Self { time, length: end.duration_since(time), row, ..self }
    }
}

fn within(entries: &[Entry], time: Timestamp, by: SignedDuration) -> std::ops::Range<usize> {
    entries.partition_point(|it| it.time < shifted(time, -by))
        ..entries.partition_point(|it| it.time <= shifted(time, by))
}

fn shifted(time: Timestamp, by: SignedDuration) -> Timestamp {
    time.saturating_add(by).expect("it is no span of days")
}

/// The view that a row tells of, if its device learnt of that as it was made. A first view can be entered late.
fn view_of(row: &Row) -> Option<(String, u32)> {
    use Happening::*;
    let is_change = matches!(row.event, Present | Joined | Returned | Left | Dropped | Expelled);
    Some((row.call.clone(), row.view.filter(|view| is_change && !row.late && *view > 1)?))
}

/// None for a row that is no communication.
fn key_of(row: &Row) -> Option<Key> {
    use Happening::*;
    let device =
        row.device.clone().filter(|_| matches!(row.event, Spoke | Urgent | Alert | Text))?;
    // The end of a call's id stays through every move, and devices move at different times.
    let origin =
        row.call.get(row.call.len().saturating_sub(2 * size_of::<muster_node::Origin>())..);
    let state = row.state.map(|state: AlertChange| state as u8);
    Some((origin?.to_owned(), device, (row.event, state, row.text.clone().or(row.by.clone()))))
}

#[cfg(test)]
mod tests;
