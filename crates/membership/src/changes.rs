//! A view, told as its differences from an older one that the receiver has.

use std::sync::Arc;

use muster_base::DeviceId;
use muster_book::{DevicePrint, Line, MAX_LINES};
use muster_consensus::{MAX_BARRED, MAX_DROPPED, MAX_ELSEWHERE, MAX_LEFT, MAX_MEMBERS};
use serde::{Deserialize, Serialize};

use crate::{Absentee, Content, Listing, Seat, View, ViewNumber};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ViewDiff {
    /// The older view.
    pub since: ViewNumber,
    /// The newer one, with its long lists left empty.
    rest: Content,
    seats: Vec<DiffRun<Arc<Seat>>>,
    absent: Vec<DiffRun<Arc<Absentee>>>,
    /// `None` while both are empty.
    unusual: Option<Unusual>,
    barred: Vec<DiffRun<DeviceId>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Unusual {
    elsewhere: Vec<DiffRun<Arc<Listing>>>,
    lines: Vec<DiffRun<(DevicePrint, Line)>>,
}

/// A part of a list.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum DiffRun<T> {
    Kept { start: usize, end: usize },
    New(T),
}

impl ViewDiff {
    pub fn between(old: &View, new: &View) -> Self {
        let (seats, absent, elsewhere, barred) = Default::default();
        let lines = Arc::new(new.lines.with_rows(Vec::new()));
        let unusual = Unusual {
            elsewhere: runs(&old.elsewhere, &new.elsewhere),
            lines: runs(old.lines.rows(), new.lines.rows()),
        };
        Self {
            since: old.number,
            rest: Content { seats, absent, elsewhere, barred, lines, ..Content::clone(new) },
            seats: runs(&old.seats, &new.seats),
            absent: runs(&old.absent, &new.absent),
            unusual: Some(unusual).filter(|it| !(it.elsewhere.is_empty() && it.lines.is_empty())),
            barred: runs(&old.barred, &new.barred),
        }
    }

    /// The newer view's number.
    pub fn number(&self) -> ViewNumber {
        self.rest.number
    }

    /// What the newer view is said to be. Only votes on top of it can show that it is so.
    pub fn apply(&self, old: &View) -> Option<View> {
        let Unusual { elsewhere, lines } = self.unusual.clone().unwrap_or_default();
        View::check(Content {
            lines: Arc::new(self.rest.lines.with_rows(join(old.lines.rows(), &lines, MAX_LINES)?)),
            seats: join(&old.seats, &self.seats, MAX_MEMBERS)?,
            absent: join(&old.absent, &self.absent, MAX_DROPPED + MAX_LEFT)?,
            elsewhere: join(&old.elsewhere, &elsewhere, MAX_ELSEWHERE)?,
            barred: Arc::new(join(&old.barred, &self.barred, MAX_BARRED)?),
            ..self.rest.clone()
        })
        .ok()
    }
}

fn runs<T: Clone + PartialEq>(old: &[T], new: &[T]) -> Vec<DiffRun<T>> {
    let mut runs = Vec::new();
    for item in new {
        match runs.last_mut() {
            Some(DiffRun::Kept { end, .. }) if old.get(*end) == Some(item) => *end += 1,
            _ => runs.push(match old.iter().position(|kept| kept == item) {
                Some(start) => DiffRun::Kept { start, end: start + 1 },
                None => DiffRun::New(item.clone()),
            }),
        }
    }
    runs
}

fn join<T: Clone>(old: &[T], runs: &[DiffRun<T>], limit: usize) -> Option<Vec<T>> {
    runs.iter().try_fold(Vec::new(), |mut list, run| {
        match run {
            DiffRun::Kept { start, end } => list.extend_from_slice(old.get(*start..*end)?),
            DiffRun::New(item) => list.push(item.clone()),
        }
        (list.len() <= limit).then_some(list)
    })
}
