//! Putting every log on the first one's clock. Devices with no network have clocks that disagree.
//!
//! Each run of a peer has a steady clock, which nobody sets. It is compared with the runs that are
//! timed already at its landmarks: the views and the frames that both saw as they happened.
//! That gives one time line. What the first log's clock showed along it is the [`Dial`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use muster_node::FRAME_PERIOD;
use muster_session::report::AlertChange;

use super::sources::{Log, Row};
use crate::print;
use crate::story::Happening;

/// A smaller difference between clocks may be the network's delay, and is not worth a remark.
pub const UNREMARKED: SignedDuration = SignedDuration::from_secs(5);
/// Landmarks that either of two runs saw this close together count as one.
const BURST: SignedDuration = SignedDuration::from_millis(300);

/// One log's row.
pub struct Sighting {
    pub log: usize,
    /// On the time line if it `is_timed`, and else by a clock that could not be compared with that.
    pub time: Timestamp,
    pub is_timed: bool,
    pub row: Row,
}

/// The rows of one run, in order. A log's rows from before 0.4.0 have no steady clock, and count as one.
struct Run {
    log: usize,
    rows: Vec<Row>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Landmark {
    View(String, u32),
    /// A speaker's voice, and the number of a frame.
    Frame(u32, u32),
    /// The run itself, which is in two logs if the folder was moved meanwhile.
    Run(u32),
}

/// When each landmark was, and whether that is on the time line.
#[derive(Default)]
struct Landmarks(BTreeMap<Landmark, (Timestamp, bool)>);

/// For each row of the first log: its place on the time line, and how far that log's clock was ahead of it.
#[derive(Default)]
pub struct Dial(BTreeMap<Timestamp, SignedDuration>);

/// For each author's notes: what its clock showed, and how much later on the time line each was first logged.
pub struct Authors(BTreeMap<String, BTreeMap<Timestamp, SignedDuration>>);

/// Every row of `logs`, and what a reader should know about their clocks, and of what they lack `from` then on.
pub fn set(logs: Vec<Log>, from: Option<Timestamp>) -> (Vec<Sighting>, Dial, Vec<String>) {
    let names = Vec::from_iter(logs.iter().map(|log| log.name.clone()));
    let beginnings = Vec::from_iter(logs.iter().map(|log| log.begins));
    let mut left = Vec::from_iter(logs.into_iter().enumerate().flat_map(runs).enumerate());
    let (mut known, mut dial) = (Landmarks::default(), Dial::default());
    let mut done = BTreeMap::<usize, Vec<Sighting>>::new();
    // The runs that share landmarks with each other, and none with the first log.
    let mut islands = Vec::<Vec<usize>>::new();
    while !left.is_empty() {
        // A run may share nothing with the first log, and much with a later one.
        let next = left.iter().position(|(_, run)| known.shared(run).next().is_some());
        let (number, run) = left.remove(next.unwrap_or(0));
        let is_timed = run.log == 0 || known.shared(&run).any(|(.., is_timed)| is_timed);
        islands.extend((!is_timed && next.is_none()).then(Vec::new));
        islands.last_mut().filter(|_| !is_timed).into_iter().for_each(|it| it.push(number));
        let before = done.range(..number).next_back().and_then(|(_, rows)| rows.last());
        let times = match next {
            Some(_) => known.times(&run),
            None => run.own_times(before.filter(|_| run.log == 0)),
        };
        for (row, time) in run.rows.into_iter().zip(times) {
            for (landmark, after) in landmarks(&row) {
                known.0.entry(landmark).or_insert((shifted(time, after), is_timed));
            }
            dial.0.extend(
                (run.log == 0 && !row.is_dated_by_a_file())
                    .then(|| (time, row.time.duration_since(time))),
            );
            done.entry(number).or_default().push(Sighting { log: run.log, time, is_timed, row });
        }
    }
    islands.iter().for_each(|island| follow_the_most(&mut done, island));
    let sightings = Vec::from_iter(done.into_values().flatten());
    let others = sightings.chunk_by(|one, next| one.log == next.log).filter(|it| it[0].log > 0);
    let remarks = others.flat_map(|rows| dial.corrections(&names[rows[0].log], rows));
    let holes = beginnings.into_iter().enumerate().flat_map(|(log, begins)| {
        let rows = Vec::from_iter(sightings.iter().filter(|it| it.log == log));
        dial.holes(&names[log], begins, &rows, from)
    });
    let remarks = dial.settings(&names[0]).chain(remarks).chain(holes).collect();
    (sightings, dial, remarks)
}

/// Puts the runs of an `island` on the clock that most of their logs agree with. Of two that tie, one
/// that has gone back since its log's last run loses.
fn follow_the_most(runs: &mut BTreeMap<usize, Vec<Sighting>>, island: &[usize]) {
    let clock = |number: &usize| {
        let first = &runs[number][0];
        let earlier =
            runs.range(..number).flat_map(|it| it.1.last()).filter(|it| it.log == first.log);
        let has_gone_back = earlier.into_iter().any(|it| it.row.time > first.row.time);
        (first.log, first.row.time.duration_since(first.time), has_gone_back)
    };
    let clocks = Vec::from_iter(island.iter().map(clock));
    let backers = |ahead: SignedDuration| {
        let alike = clocks.iter().filter(|it| (it.1 - ahead).abs() < UNREMARKED);
        BTreeSet::from_iter(alike.map(|it| it.0)).len()
    };
    let best = clocks
        .iter()
        .min_by_key(|(_, ahead, has_gone_back)| (Reverse(backers(*ahead)), *has_gone_back));
    let ahead = best.map(|it| it.1).unwrap_or_default();
    for number in island {
        runs.get_mut(number).into_iter().flatten().for_each(|it| it.time = shifted(it.time, ahead));
    }
}

fn runs((log, Log { rows, .. }): (usize, Log)) -> Vec<Run> {
    let run = |row: &Row| row.steady.map(|(run, _)| run);
    rows.chunk_by(|one, next| run(one) == run(next))
        .map(|it| Run { log, rows: it.to_vec() })
        .collect()
}

impl Landmarks {
    /// For each row that has a known one: its place, what to add to its [`reading`], and whether
    /// that leads to the time line.
    fn shared(&self, run: &Run) -> impl Iterator<Item = (usize, SignedDuration, bool)> {
        run.rows.iter().enumerate().filter_map(|(at, row)| {
            landmarks(row).find_map(|(landmark, after)| {
                let (time, is_timed) = self.0.get(&landmark)?;
                Some((at, time.duration_since(shifted(reading(row), after)), *is_timed))
            })
        })
    }

    /// The time of each row of a run that shares a landmark.
    fn times(&self, run: &Run) -> Vec<Timestamp> {
        let mut shared = Vec::from_iter(self.shared(run));
        // What waited through a stall comes all at once, and must not outvote what came on time.
        shared.dedup_by(|next, one| {
            let here = reading(&run.rows[next.0]).duration_since(reading(&run.rows[one.0]));
            let there = here + next.1 - one.1;
            run.rows[one.0].steady.is_some() && here.min(there.abs()) < BURST
        });
        let time = |(at, row): (usize, &Row)| {
            let next = shared.partition_point(|it| it.0 <= at);
            if row.steady.is_none() {
                // The clock may have been set at any time, so only the last landmark counts.
                return shifted(row.time, shared[next.saturating_sub(1)].1);
            }
            // Clocks drift, so the nearest count. One of them may have come late, so the middle one does.
            let mut near = shared[next.saturating_sub(3)..shared.len().min(next + 3)].to_vec();
            near.sort_by_key(|it| reading(&run.rows[it.0]).duration_since(reading(row)).abs());
            near.truncate(if near.len() < 3 { 1 } else { 3 });
            near.sort_by_key(|it| it.1);
            shifted(reading(row), near[near.len() / 2].1)
        };
        run.rows.iter().enumerate().map(time).collect()
    }
}

impl Row {
    /// As [arrears](crate::arrears) are. A copy has the date of another clock.
    pub fn is_dated_by_a_file(&self) -> bool {
        matches!(self.steady, Some((0, _)))
    }
}

impl Run {
    /// The times of one that shares nothing. One of the first log comes after the row `before` it.
    fn own_times(&self, before: Option<&Sighting>) -> Vec<Timestamp> {
        let first = &self.rows[0];
        let start = before.map_or(first.time, |it| {
            it.time.max(shifted(it.time, first.time.duration_since(it.row.time)))
        });
        let time = |row: &Row| match self.log {
            0 => shifted(start, reading(row).duration_since(reading(first))),
            _ => row.time,
        };
        self.rows.iter().map(time).collect()
    }
}

impl Authors {
    pub fn of(sightings: &[Sighting]) -> Self {
        let mut authors = BTreeMap::<_, BTreeMap<_, _>>::new();
        for Sighting { time, row, .. } in sightings.iter().filter(|it| it.is_timed && !it.row.late)
        {
            if let (Some(author), Some(sent), None | Some(AlertChange::Raised)) =
                (&row.device, row.note.sent, row.state)
            {
                let lag = authors
                    .entry(author.clone())
                    .or_default()
                    .entry(sent)
                    .or_insert(SignedDuration::MAX);
                *lag = time.duration_since(sent).min(*lag);
            }
        }
        Self(authors)
    }

    /// What to add to the time at which that row's note says that it was sent. A note may have waited
    /// on its way, so the quickest of the nearest counts.
    pub fn lag(&self, row: &Row) -> Option<SignedDuration> {
        let (notes, sent) = (self.0.get(row.device.as_ref()?)?, row.note.sent?);
        let near = notes.range(..sent).rev().take(2).chain(notes.range(sent..).take(2));
        near.map(|(_, lag)| *lag).min()
    }
}

impl Dial {
    /// What the first log's clock showed at that place of the time line.
    pub fn show(&self, time: Timestamp) -> Timestamp {
        let around = [self.0.range(..time).next_back(), self.0.range(time..).next()];
        let nearest = around.into_iter().flatten().min_by_key(|it| it.0.duration_since(time).abs());
        nearest.map_or(time, |(_, ahead)| shifted(time, *ahead))
    }

    /// A remark for each time that the first log's clock was set.
    fn settings(&self, name: &str) -> impl Iterator<Item = String> {
        let steps = self.0.values().zip(self.0.iter().skip(1));
        let steps = steps.map(|(before, (time, after))| (self.show(*time), *after - *before));
        steps.filter(|(_, step)| step.abs() >= UNREMARKED).map(move |(time, step)| {
            let (by, way) = (seconds(step), if step.is_positive() { "forward" } else { "back" });
            let time = print::time(time, &TimeZone::system());
            format!("The clock of {name} was put {way} by {by} s before {time}. Rows bear what it showed.")
        })
    }

    /// What a log is known to lack `from` then on. Where its clock is unchecked, all may be of that period.
    fn holes(
        &self,
        name: &str,
        begins: Option<Timestamp>,
        rows: &[&Sighting],
        from: Option<Timestamp>,
    ) -> Vec<String> {
        let in_period = |time: Timestamp, near: Option<&Sighting>| match near
            .filter(|it| it.is_timed)
        {
            Some(near) => Some(shifted(time, self.show(near.time).duration_since(near.row.time)))
                .filter(|it| Some(*it) > from),
            None => Some(time),
        };
        let nearest =
            |time| rows.iter().copied().min_by_key(|it| it.row.time.duration_since(time).abs());
        let begins = begins.and_then(|time| in_period(time, nearest(time)));
        let begins = begins.map(|time| format!("{name} {}.", print::beginning(time)));
        let losses = rows.iter().filter(|it| it.row.event == Happening::Lost);
        let losses = losses.filter_map(|it| in_period(it.row.time, Some(it))).map(|time| {
            let time = print::time(time, &TimeZone::system());
            format!("{name} lacks some rows before {time}, which its disk did not take.")
        });
        let mut holes = Vec::from_iter(begins.into_iter().chain(losses));
        holes.dedup();
        holes
    }

    /// The remarks on the clock of another log.
    fn corrections(&self, name: &str, rows: &[Sighting]) -> Vec<String> {
        let mut remarks = Vec::new();
        if let Some(unchecked) = rows.iter().find(|it| !it.is_timed && it.row.view.is_none()) {
            let time = print::time(unchecked.time, &TimeZone::system());
            remarks.push(format!(
                "{name} shares no join or leave and no talk with the first log for a time from {time}, \
                 so that clock could not be checked."
            ));
        }
        let mut remarked = SignedDuration::ZERO;
        for Sighting { time, is_timed, row, .. } in rows {
            let offset = if *is_timed { self.show(*time) } else { *time }.duration_since(row.time);
            if offset.abs() >= UNREMARKED && (offset - remarked).abs() >= UNREMARKED {
                remarked = offset;
                let (by, way) =
                    (seconds(offset), if offset.is_positive() { "behind" } else { "ahead" });
                remarks.push(format!(
                    "The clock of {name} was {by} s {way}, which has been corrected."
                ));
            }
        }
        remarks
    }
}

fn seconds(span: SignedDuration) -> f64 {
    span.abs().as_secs_f64().round()
}

/// The row's time by the steady clock, or by the wall clock if it has no other.
fn reading(row: &Row) -> Timestamp {
    let steady = |(_, micros)| Timestamp::from_microsecond(i64::try_from(micros).ok()?).ok();
    row.steady.and_then(steady).unwrap_or(row.time)
}

/// Those of a row, each with how long after the row's time it was.
fn landmarks(row: &Row) -> impl Iterator<Item = (Landmark, SignedDuration)> {
    use Happening::*;
    // A first view can be entered late, and `present` repeats a view of any age.
    let is_change = matches!(row.event, Joined | Returned | Left | Dropped | Expelled);
    let view = row.view.filter(|view| is_change && !row.late && *view > 1);
    let view = view.map(|view| (Landmark::View(row.call.clone(), view), SignedDuration::ZERO));
    // Two devices that heard different parts of a transmission still share a round number.
    let frames =
        row.frames.filter(|_| row.event == Spoke && !row.late).into_iter().flat_map(|it| {
            let round = (it.first..=it.last).take(4_000).filter(|number| number % 256 == 0);
            [it.first].into_iter().chain(round).filter_map(move |number| {
                Some((Landmark::Frame(it.voice?, number), periods(number - it.first)))
            })
        });
    let since_boot = Timestamp::UNIX_EPOCH.duration_since(reading(row));
    let steady = row.steady.filter(|_| !row.is_dated_by_a_file());
    view.into_iter().chain(frames).chain(steady.map(|(run, _)| (Landmark::Run(run), since_boot)))
}

/// The length of so many frames.
pub fn periods(frames: u32) -> SignedDuration {
    (FRAME_PERIOD * frames).try_into().expect("it is under three years")
}

pub fn shifted(time: Timestamp, by: SignedDuration) -> Timestamp {
    time.saturating_add(by).expect("it is no span of days")
}
