//! Several logs as one. Rows are the same if they name the same note, or the same frames.
//!
//! Logs from before 0.5.0 name neither. Their rows are the same only if they are alike and of one
//! moment. Any others both stand, and the form says which may be one.

mod copies;
mod order;

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};

use super::clocks::{self, Authors, Sighting, periods, shifted};
use super::sources::{Log, Row};
use crate::story::Happening;
use crate::{Frames, print};

/// Talk with less between is one transmission. One device's own rows are over a second apart.
const JOINED: SignedDuration = SignedDuration::from_millis(700);
/// Devices that are in touch get a note or a press within this time of each other.
const AT_ONCE: SignedDuration = SignedDuration::from_secs(2);
/// Rows that are alike and this close may be copies, of which one came late or by a clock that drifts.
const NOTE_IN_DOUBT: SignedDuration = SignedDuration::from_hours(24);
const TALK_IN_DOUBT: SignedDuration = SignedDuration::from_secs(30);
/// The most rows that a remark names.
const NAMED: usize = 20;

/// One line of the form.
pub struct Entry {
    /// On the time line while it is merged, and then by the first log's clock.
    pub time: Timestamp,
    pub length: SignedDuration,
    /// That of the log which knows most about the sender.
    pub row: Row,
    /// The files of each log that has any, and how much they hold.
    recordings: BTreeMap<usize, (SignedDuration, Vec<String>)>,
    /// Which logs have it.
    pub logs: BTreeSet<usize>,
    timing: Timing,
    /// When its first copy was logged, if that is on the time line.
    logged_at: Option<Timestamp>,
    /// The note that it tells of. For a press, that is the alert which it raised.
    id: Option<String>,
    frames: Option<Frames>,
    /// Whether it may be a copy of another entry.
    is_in_doubt: bool,
}

/// What a time is worth, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timing {
    Known,
    /// It happened before that.
    Late,
    /// It is by its author's clock, which has been compared with the time line.
    Reckoned,
    /// It is by a log's clock that could not be checked.
    Unchecked,
    /// It is by its author's, which could not be either.
    Claimed,
}

/// The call's origin, the sender, and what kind of thing it sent.
type Kind = (String, String, Happening);

/// The entries in the order in which they happened, and what a reader of those `from` then on should know.
pub fn merge(logs: Vec<Log>, from: Option<Timestamp>) -> (Vec<Entry>, Vec<String>) {
    let (sightings, dial, mut remarks) = clocks::set(logs, from);
    let authors = Authors::of(&sightings);
    let returns = copies::Returns::of(&sightings);
    let mut kinds = BTreeMap::<Kind, Vec<Entry>>::new();
    for sighting in sightings {
        if let Some(kind) = kind_of(&sighting.row) {
            kinds.entry(kind).or_default().push(Entry::of(sighting, &authors));
        }
    }
    kinds.values_mut().for_each(|copies| copies.sort_by_key(|it| it.time));
    let mut entries = Vec::new();
    while let Some(((origin, device, event), mut copies)) = kinds.pop_first() {
        if let (Happening::Urgent, Some(alerts)) =
            (event, kinds.get(&(origin, device, Happening::Alert)))
        {
            copies::name_presses(&mut copies, alerts);
        }
        // Only an alert takes the place of its author's last. Orders stand side by side.
        if event == Happening::Alert {
            copies::name_cancels(&mut copies);
        }
        returns.doubt_the_late(&mut copies);
        entries.extend(match event {
            Happening::Spoke => talk(copies),
            Happening::OrderCount => copies,
            _ => notes(copies),
        });
    }
    drop_alerts_from_no_call(&mut entries);
    order::keep(&mut entries);
    entries.sort_by_key(|entry| entry.time);
    // Those that have no place on the time line go by what the clocks showed.
    let (timed, unchecked): (Vec<_>, Vec<_>) =
        entries.drain(..).partition(|it| it.timing < Timing::Unchecked);
    let mut unchecked = unchecked.into_iter().peekable();
    for entry in timed {
        let time = dial.show(entry.time);
        entries.extend(std::iter::from_fn(|| unchecked.next_if(|it| it.time < time)));
        entries.push(Entry { time, ..entry });
    }
    entries.extend(unchecked);
    remarks.extend(entries.iter().filter_map(Entry::remark));
    (entries, remarks)
}

/// Of an order's counts among these `entries`, the last stands for all.
pub fn keep_last_counts(entries: &mut Vec<Entry>) {
    let counts = entries.iter().enumerate().filter(|(_, it)| it.row.event == Happening::OrderCount);
    let lasts = BTreeMap::from_iter(counts.map(|(at, it)| (it.id.clone(), at)));
    let mut places = 0..;
    entries.retain(|it| {
        let place = places.next();
        it.row.event != Happening::OrderCount || lasts.get(&it.id) == place.as_ref()
    });
}

/// An alert that was raised in no call stands under the calls that it went out in, if it did.
fn drop_alerts_from_no_call(entries: &mut Vec<Entry>) {
    let nowhere = crate::NOWHERE.to_string();
    let alert = |Entry { row, .. }: &Entry| {
        let sent = row.note.sent.filter(|_| row.event == Happening::Alert)?;
        Some((row.device.clone(), sent, row.state.map(|it| it as u8), row.note.by_device.clone()))
    };
    let sent = entries.iter().filter(|it| it.row.call != nowhere).filter_map(alert);
    let sent = BTreeSet::from_iter(sent);
    entries.retain(|it| it.row.call != nowhere || alert(it).is_none_or(|it| !sent.contains(&it)));
}

/// What to say of those that may stand twice, or at a time that is not theirs.
pub fn doubts(entries: &[Entry]) -> Option<String> {
    let doubtful = Vec::from_iter(entries.iter().filter(|it| it.is_in_doubt));
    let times = doubtful.iter().take(NAMED).map(|it| print::time(it.time, &TimeZone::system()));
    let more = doubtful.get(NAMED).map(|_| format!("and {} more", doubtful.len() - NAMED));
    let copies = (!doubtful.is_empty()).then(|| {
        format!(
            "The logs do not tell whether some rows are copies of each other, so all are kept, and a \
             message may stand twice: {}.",
            Vec::from_iter(times.chain(more)).join(", ")
        )
    });
    copies
        .into_iter()
        .chain(entries.iter().filter_map(order::undated))
        .reduce(|all, next| all + " " + &next)
}

/// One sender's texts, alerts or presses.
fn notes(copies: Vec<Entry>) -> Vec<Entry> {
    let (mut named, mut unnamed): (Vec<_>, Vec<_>) =
        copies.into_iter().partition(|it| it.id.is_some());
    named.sort_by(|one, other| one.id.cmp(&other.id));
    let mut named = joined(named, |one, next| one.id == next.id);
    named.sort_by_key(|it| it.time);
    let mut alike = BTreeMap::<_, Vec<Entry>>::new();
    named.into_iter().for_each(|it| alike.entry(it.words()).or_default().push(it));
    // The same words can be sent twice, so each entry takes one copy from each log.
    unnamed.sort_by_key(|it| it.logs.first().copied());
    for mut new in unnamed {
        let entries = alike.entry(new.words()).or_default();
        let open = within(entries, new.time, AT_ONCE)
            .filter(|at| entries[*at].logs.is_disjoint(&new.logs));
        if let Some(at) = open.min_by_key(|at| entries[*at].time.duration_since(new.time).abs()) {
            new = entries.remove(at).joined_with(new);
        }
        entries.insert(entries.partition_point(|it| it.time <= new.time), new);
    }
    alike.into_values().flat_map(|entries| with_doubts(entries, NOTE_IN_DOUBT)).collect()
}

/// One speaker's talk. A device with a gap has a transmission in pieces, and all have a long one in parts.
fn talk(mut copies: Vec<Entry>) -> Vec<Entry> {
    copies.sort_by_key(|it| it.frames.map(|it| (it.voice, it.first)));
    let mut entries = joined(copies, |one, next| {
        one.frames.zip(next.frames).is_some_and(|(one, next)| {
            one.voice.is_some()
                && one.voice == next.voice
                && one.distance(&next) <= JOINED.unsigned_abs()
        })
    });
    // Devices may know a speaker by two voices while its call moves. But nobody says two things at once.
    entries.sort_by_key(|it| it.time);
    let (mut unsure, sure): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|it| it.timing != Timing::Known && it.frames.is_some());
    let mut entries =
        joined(sure, |one, next| next.time <= shifted(one.end(), JOINED) && !one.is_not(next));
    entries.append(&mut unsure);
    entries.sort_by_key(|it| it.time);
    with_doubts(entries, TALK_IN_DOUBT)
}

/// Joins each entry to the one before it, if it `is_same`.
fn joined(copies: Vec<Entry>, is_same: impl Fn(&Entry, &Entry) -> bool) -> Vec<Entry> {
    let mut entries = Vec::<Entry>::new();
    for next in copies {
        let entry = match entries.pop_if(|last| is_same(last, &next)) {
            Some(last) => last.joined_with(next),
            None => next,
        };
        entries.push(entry);
    }
    entries
}

/// Marks those of these alike entries, in the order of time, that another log may have at another time.
fn with_doubts(mut entries: Vec<Entry>, span: SignedDuration) -> Vec<Entry> {
    for at in 0..entries.len() {
        let (one, near) = (&entries[at], &entries[within(&entries, entries[at].time, span)]);
        entries[at].is_in_doubt =
            near.iter().any(|it| !one.is_not(it) && one.logs.is_disjoint(&it.logs));
    }
    entries
}

impl Entry {
    fn of(Sighting { log, time, is_timed, row }: Sighting, authors: &Authors) -> Self {
        let logged_at = (is_timed && !row.is_dated_by_a_file()).then_some(time);
        let waited = SignedDuration::from_secs(row.note.waited.unwrap_or_default().into());
        let is_datable = row.late && waited.is_zero() && is_timed && authors.lag(&row).is_some();
        let (time, timing) = match row.note.sent.filter(|_| row.note.recovered || is_datable) {
            Some(sent) => {
                let own = (row.note.own && is_timed).then(|| time.duration_since(row.time));
                match authors.lag(&row).or(own).map(|lag| shifted(sent, lag)) {
                    reckoned if logged_at.is_some() && reckoned.unwrap_or(sent) > time => {
                        (time, Timing::Reckoned)
                    }
                    Some(reckoned) => (reckoned, Timing::Reckoned),
                    None => (sent, Timing::Claimed),
                }
            }
            None if !is_timed => (shifted(time, -waited), Timing::Unchecked),
            None if !waited.is_zero() => (shifted(time, -waited), Timing::Late),
            None => (time, if row.late { Timing::Late } else { Timing::Known }),
        };
        let length = SignedDuration::try_from_secs_f32(row.seconds.unwrap_or_default());
        let length = length.unwrap_or_default().abs();
        Self {
            time,
            length,
            recordings: row.recording.iter().map(|it| (log, (length, vec![it.clone()]))).collect(),
            logs: [log].into(),
            timing,
            logged_at,
            id: row.note.key(row.state),
            frames: row.frames.filter(|it| row.event == Happening::Spoke && it.first <= it.last),
            is_in_doubt: false,
            row,
        }
    }

    /// What to say of a note that only its author's clock has dated.
    fn remark(&self) -> Option<String> {
        let moved = self.time.duration_since(self.row.note.sent?).abs();
        let time = print::time(self.time, &TimeZone::system());
        let how = match self.timing {
            Timing::Late
                if self.row.note.waited.unwrap_or(0) == 0 && moved >= clocks::UNREMARKED =>
            {
                let sent = print::time(self.row.note.sent?, &TimeZone::system());
                return Some(format!(
                    "A message that came at {time} was sent at {sent}, by its sender's clock."
                ));
            }
            Timing::Claimed => "which could not be checked".into(),
            Timing::Reckoned if moved >= clocks::UNREMARKED => {
                format!("corrected by {} s", moved.as_secs())
            }
            _ => return None,
        };
        Some(format!(
            "A message of {time} was logged late, and is dated by its sender's clock, {how}."
        ))
    }

    /// The files of the recorder that has most: on the disk, as far as that can be seen from here.
    /// Another's would only repeat them.
    pub fn recordings(&self) -> &[String] {
        let kilobytes = |file| std::fs::metadata(file).map_or(0, |it| it.len().div_ceil(1_000));
        let most = self
            .recordings
            .values()
            .rev()
            .max_by_key(|(length, files)| (files.iter().map(kilobytes).sum::<u64>(), *length));
        most.map_or(&[], |it| &it.1)
    }

    pub fn end(&self) -> Timestamp {
        shifted(self.time, self.length)
    }

    /// Whether the logs say that `other` is something else.
    fn is_not(&self, other: &Self) -> bool {
        match self.frames.zip(other.frames) {
            Some((ours, theirs)) => ours.distance(&theirs) > JOINED.unsigned_abs(),
            None => self.id.is_some() && other.id.is_some(),
        }
    }

    /// What every copy says. Each device has its own marks and callsigns for whoever acknowledged it.
    fn words(&self) -> (Option<u8>, Option<String>) {
        let by = self.row.by.as_deref().and_then(|by| {
            by.trim_start_matches("guest ").trim_start_matches("revoked ").split(['(', '#']).next()
        });
        let words = self.row.text.as_deref().or(by.map(str::trim_end));
        (self.row.state.map(|state| state as u8), words.map(Into::into))
    }

    fn joined_with(mut self, mut later: Self) -> Self {
        let frames = self.frames.zip(later.frames).map(|(one, other)| one.with(&other));
        let start = |it: &Self| {
            let missed = it.frames.zip(frames).map_or(0, |(own, all)| own.first - all.first);
            (it.timing, shifted(it.time, -periods(missed)))
        };
        let (timing, time) = start(&self).min(start(&later));
        let (time, length) = match frames {
            Some(all) => (time, periods(all.last - all.first) + periods(1)),
            None if self.row.event != Happening::Spoke => (time, SignedDuration::ZERO),
            None => {
                let time = self.time.min(later.time);
                (time, self.end().max(later.end()).duration_since(time))
            }
        };
        for (log, (length, files)) in later.recordings {
            let (all, ours) = self.recordings.entry(log).or_default();
            *all = all.saturating_add(length);
            ours.extend(files);
        }
        self.logs.append(&mut later.logs);
        let knows = |row: &Row| (row.callsign.is_some(), row.mark.is_some());
        let row = if knows(&later.row) > knows(&self.row) { later.row } else { self.row };
        Self { time, length, timing, frames, row, ..self }
    }
}

fn within(entries: &[Entry], time: Timestamp, by: SignedDuration) -> std::ops::Range<usize> {
    entries.partition_point(|it| it.time < shifted(time, -by))
        ..entries.partition_point(|it| it.time <= shifted(time, by))
}

/// None for a row that is no communication.
fn kind_of(row: &Row) -> Option<Kind> {
    use Happening::*;
    let device = row
        .device
        .clone()
        .filter(|_| matches!(row.event, Spoke | Urgent | Alert | Text | Order | OrderCount))?;
    Some((row.origin().to_owned(), device, row.event))
}

#[cfg(test)]
mod properties;
#[cfg(test)]
mod tests;
