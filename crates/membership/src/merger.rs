//! What one member has made of its branch's vote to merge.

use std::time::Duration;

use muster_base::{BranchId, Time, ms};

use crate::{Course, Heading, TELL_BY, ViewNumber};

/// A branch that still has its quorum so long after its vote has not merged after all.
const MERGE_LASTS: Duration = ms(15_000);
/// How often those who have moved show the way to those who have not.
const SHOW_EVERY: Duration = ms(1_000);

#[derive(Default)]
pub(crate) struct Merger {
    /// The view that set the last heading that we have seen, and when we first saw it.
    seen: (ViewNumber, Time),
    /// The same view, if we have gone that way and come back.
    void: ViewNumber,
    /// Where the guide has gone on to from there, by further votes.
    onward: Option<BranchId>,
    shows_at: Time,
    /// When somebody who has a seat there last showed us the way.
    led_at: Time,
}

impl Merger {
    /// Where `course` leads, unless we have given that up.
    pub fn heading<'a>(&self, course: &'a Course) -> Option<&'a Heading> {
        course.heading.as_ref().filter(|_| course.since != self.void)
    }

    pub fn leads_to(&self, course: &Course, relative: BranchId) -> bool {
        self.heading(course).is_some_and(|it| it.to == relative || self.onward == Some(relative))
    }

    pub fn give_up(&mut self, course: &Course) {
        self.void = course.since;
    }

    /// True if `course` is news.
    pub fn handle_course(&mut self, now: Time, course: &Course) -> bool {
        let is_news = self.seen.0 != course.since;
        if is_news {
            (self.seen, self.onward) = ((course.since, now), None);
        }
        is_news
    }

    /// A vote stands only while somebody shows the way, since no relative merges into ours meanwhile.
    pub fn has_lapsed(&self, now: Time, quorate_for: Duration) -> bool {
        let stood = (now - self.seen.1).min(quorate_for);
        stood > MERGE_LASTS || stood.min(now - self.led_at) > TELL_BY
    }

    pub fn handle_led(&mut self, now: Time) {
        self.led_at = now;
    }

    /// Takes the guide's word that it has gone on to `relative`, unless that comes too late. Gives
    /// whether it is news.
    pub fn handle_onward(&mut self, now: Time, relative: BranchId) -> Option<bool> {
        (now - self.seen.1 < MERGE_LASTS).then(|| self.onward.replace(relative) != Some(relative))
    }

    pub fn owes_the_way(&self, now: Time) -> bool {
        now >= self.shows_at
    }

    pub fn handle_way_shown(&mut self, now: Time) {
        self.shows_at = now + SHOW_EVERY;
    }
}
