//! Finding the notices that another device lacks, newest first, so that the old ones hold up no new one.
//!
//! The giver goes back through its notices in the order in which it got them. It lists a stretch, the asker says which
//! of those it lacks, and that ends as soon as their summaries agree. What the giver gets meanwhile goes first. Each
//! message says how far they have come, so neither keeps anything. See `journal/a-revocation-overtakes.md`.

use std::ops::Range;

use muster_base::wire;
use serde::{Deserialize, Serialize};

use super::{Mark, Notices, Summary};
use crate::Notice;

/// So many of the newest are given unasked.
const FEW: usize = 3;
/// The most notices in one reply, which is also the shortest stretch.
const REPLY: usize = 16;
/// The longest stretch.
const PAGE: usize = u128::BITS as usize;
/// All but so many of the newest are a backlog.
const RECENT: usize = 2 * PAGE;

/// Some of what a giver holds. The default asks nothing of the asker, and begins at the newest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeList {
    walk: Option<Walk>,
    marks: Vec<Mark>,
}

/// Asks for what is missing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NoticeRange {
    held: Summary,
    walk: Option<Walk>,
}

/// How far two devices have come, in places of the giver's order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Walk {
    /// These have been listed or given.
    seen: Range<usize>,
    /// Where the last stretch began, and a bit for each of its notices that the asker still lacks.
    start: usize,
    lacking: u128,
}

impl Notices {
    /// Says which of a giver's `list` are not held.
    pub fn page(&self, NoticeList { mut walk, marks }: NoticeList) -> NoticeRange {
        let lacking = marks.iter().zip(0..PAGE).filter(|(Mark(it), _)| !self.revokes_start(it));
        walk.iter_mut().for_each(|it| lacking.clone().for_each(|(_, at)| it.lacking |= 1 << at));
        NoticeRange { held: self.summary, walk }
    }

    /// Some of what the sender of `page` lacks, and what it is to answer next, unless that was all. Those take up
    /// about `room` bytes at most, which must be enough for three notices.
    pub fn missing_from(
        &self,
        page: &NoticeRange,
        room: usize,
    ) -> (Vec<Notice>, Option<NoticeList>) {
        if page.held == self.summary {
            return (Vec::new(), None);
        }
        let (count, mut walk) = (self.order.len(), self.walk_of(page));
        let mut given = Vec::new();
        if count - walk.seen.end <= FEW {
            given.extend(self.order[walk.seen.end..].iter().map(|it| Notice::clone(it)));
            walk.seen.end = count;
        }
        let mut room = room.saturating_sub(wire::encode(&given).len());
        while let Some(at) = walk.lacking.checked_ilog2().filter(|_| given.len() < REPLY) {
            let notice = self.order.get(walk.start + at as usize).map(|it| Notice::clone(it));
            let Some(rest) = room.checked_sub(wire::encode(&notice).len()) else { break };
            given.extend(notice);
            (room, walk.lacking) = (rest, walk.lacking ^ 1 << at);
        }
        if walk.lacking != 0 {
            return (given, Some(NoticeList { walk: Some(walk), marks: Vec::new() }));
        }
        let most = (4 * walk.seen.len()).clamp(REPLY, PAGE).min(room / size_of::<Mark>());
        let stretch = match walk.seen {
            Range { end, .. } if end < count => end..count.min(end + most),
            Range { start: 0, .. } => return (given, None),
            Range { start, .. } => start.saturating_sub(most)..start,
        };
        walk.seen = walk.seen.start.min(stretch.start)..walk.seen.end.max(stretch.end);
        walk.start = stretch.start;
        let marks = self.order[stretch].iter().map(|it| Mark::of(&it.device)).collect();
        (given, Some(NoticeList { walk: Some(walk), marks }))
    }

    /// What a device that has all of these would ask, so that it gets only those that are added later.
    pub fn all_given(&self, held: Summary) -> NoticeRange {
        NoticeRange { held, walk: Some(Walk { seen: 0..self.order.len(), start: 0, lacking: 0 }) }
    }

    /// Whether `page` has yet to be given all of these.
    pub fn owes(&self, page: &NoticeRange) -> bool {
        let Walk { seen, lacking, .. } = self.walk_of(page);
        page.held != self.summary && (seen.len() < self.order.len() || lacking != 0)
    }

    /// Whether the answer to `page` would be only about old ones, and can wait.
    pub fn is_backlog(&self, page: &NoticeRange) -> bool {
        let (count, Walk { seen, start, .. }) = (self.order.len(), self.walk_of(page));
        seen.end == count && start + RECENT < count
    }

    /// It comes from another device, so it is cut down to what is held.
    fn walk_of(&self, page: &NoticeRange) -> Walk {
        let count = self.order.len();
        let Some(Walk { seen, start, lacking }) = page.walk.clone() else {
            // The asker may have been shown the very newest.
            let surplus = count.saturating_sub(page.held.count.into()) + 1;
            let start = count.saturating_sub(surplus.min(FEW));
            return Walk { seen: start..start, start, lacking: 0 };
        };
        let end = seen.end.min(count);
        Walk { seen: seen.start.min(end)..end, start: start.min(count), lacking }
    }
}

impl NoticeRange {
    /// What its sender holds.
    pub fn held(&mut self) -> &mut Summary {
        &mut self.held
    }

    /// Whether it asks for more than one reply can hold.
    pub fn is_bulk(&self) -> bool {
        self.walk.as_ref().is_some_and(|it| it.lacking.count_ones() as usize > REPLY)
    }
}
