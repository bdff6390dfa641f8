//! Fetching the hang-ups from before a seat or a jump, so that they outlive all who saw them.
//!
//! Only the most senior members do. If every entrant did, a call with much coming and going would spend
//! more on that than on its views.

use std::time::Duration;

use muster_base::{Incarnation, Retry, Time, ms};
use muster_consensus::{HangUp, Stay};
use serde::{Deserialize, Serialize};

use super::OwnBook;
use crate::{SeatIndex, View};

/// How many of the first seats hold every hang-up.
const HOLDERS: SeatIndex = 8;
/// So many rows fit one datagram.
const PAGE_ROWS: usize = 8;
/// The time before the first request, which leaves the way to the air alone, and before one is repeated.
const PATIENCE: Duration = ms(1_000);
/// The least time between two pages, which makes about 40 kbit/s.
const REST: Duration = ms(200);

/// We may lack those that the branch recorded between these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Gap {
    after: u32,
    until: u32,
}

/// Asks for the rows after this place, up to this count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Want {
    after: (u32, Option<Stay>),
    until: u32,
}

/// The answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    want: Want,
    rows: Vec<(u32, HangUp)>,
    /// Its sender lacks none of those that were asked for.
    is_whole: bool,
}

#[derive(Default)]
pub(super) struct Fetching {
    gap: Option<Gap>,
    /// The last row that has come.
    last: Option<(u32, Stay)>,
    /// Who is asked, counted from the most senior.
    turn: usize,
    /// How many have given all they had, and lacked some too.
    partial: usize,
    /// How many requests in a row have had no answer.
    unanswered: u32,
    due: Option<Time>,
}

impl Fetching {
    pub fn of(gap: Option<Gap>) -> Self {
        Self { gap, ..Self::default() }
    }

    pub fn gap(&self) -> Option<Gap> {
        self.gap
    }

    /// Notes that we have not seen those between two counts. False if there are none.
    pub fn skip(&mut self, after: u32, until: u32) -> bool {
        if after < until {
            let after = self.gap.map_or(after, |it| it.after.min(after));
            *self = Self::of(Some(Gap { after, until }));
        }
        after < until
    }

    fn want(&self) -> Option<Want> {
        let Gap { after, until } = self.gap?;
        let after = self.last.map_or((after, None), |(count, stay)| (count, Some(stay)));
        Some(Want { after, until })
    }
}

impl OwnBook {
    /// Whether the member in this `seat` has hang-ups to fetch.
    pub fn is_fetching(&self, seat: SeatIndex) -> bool {
        seat < HOLDERS && self.fetching.gap.is_some()
    }

    /// When the next request is due, if the newest view came at `changed_at`. Others may be on their way to the air.
    pub fn fetch_at(&mut self, now: Time, changed_at: Time) -> Time {
        (changed_at + PATIENCE).max(*self.fetching.due.get_or_insert(now + PATIENCE))
    }

    /// That request, and which of the `others` it is for. They are in touch, and the most senior is first.
    pub fn want(&mut self, now: Time, others: &[Incarnation]) -> Option<(Incarnation, Want)> {
        let (fetching, holders) = (&mut self.fetching, others.len().min(HOLDERS.into()));
        if fetching.partial >= holders {
            // The rest are lost, and the call goes on without them.
            self.end_fetch();
            return None;
        }
        fetching.turn += usize::from(fetching.unanswered > 0);
        fetching.due = Some(now + Retry::wait(PATIENCE, fetching.unanswered.min(6)));
        fetching.unanswered += 1;
        Some((others[fetching.turn % holders], fetching.want()?))
    }

    /// The answer of a member whose newest view is `view`.
    pub fn page(&self, view: &View, want: Want) -> Page {
        let rows = self.proofs.iter().map(|((count, stay), it)| ((*count, Some(*stay)), it));
        let rows = rows.filter(|(place, _)| *place > want.after && place.0 <= want.until);
        let rows = rows.take(PAGE_ROWS).map(|(place, it)| (place.0, it.clone())).collect();
        let is_whole = view.hang_ups >= want.until
            && self.fetching.gap.is_none_or(|it| it.until <= want.after.0);
        Page { want, rows, is_whole }
    }

    /// Takes such an answer.
    pub fn take_page(&mut self, now: Time, Page { want, mut rows, is_whole }: Page) {
        let fetching = &mut self.fetching;
        if fetching.want() != Some(want) {
            return;
        }
        rows.truncate(PAGE_ROWS);
        (fetching.unanswered, fetching.due) = (0, Some(now + REST));
        let last = rows.get(PAGE_ROWS - 1);
        fetching.last = last.and_then(|(count, it)| Some((*count, it.stays().next()?)));
        if fetching.last.is_none() && is_whole {
            self.end_fetch();
        } else if fetching.last.is_none() {
            (fetching.turn, fetching.partial) = (fetching.turn + 1, fetching.partial + 1);
        }
        rows.into_iter().for_each(|(count, it)| self.insert(count.min(want.until), it));
    }

    fn end_fetch(&mut self) {
        self.fetching = Fetching::default();
        self.touch();
    }
}
