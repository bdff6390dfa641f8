//! The *enclosures* that are on their way to one neighbour, beside its one letter. They have the lines and posts for which
//! that has no room, as when a carrier hands on the answers of thousands.
//!
//! How many may go at once is found as TCP does, but it gives way as soon as a queue forms, since voice waits in that too.
//! So on a thin link there are none. Lines leave when an answer comes, and posts at their own pace, so there is no burst.

use std::time::Duration;

use muster_base::{Time, ms};

use crate::letter::OrderWord;

/// An answer that takes this much longer than the quickest has waited in a queue.
const QUEUE: Duration = ms(50);
const WIDEST: usize = 32;

#[derive(Default)]
pub(super) struct Window {
    flights: Vec<Enclosure>,
    width: usize,
    /// The answers since it last widened. Every second one widens it, until it has had to narrow.
    answers: usize,
    has_narrowed: bool,
    quickest: Option<Duration>,
}

pub(super) struct Enclosure {
    pub number: u64,
    pub words: Vec<OrderWord>,
    pub sent_at: Time,
    pub lost_at: Time,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.flights.len() < self.width
    }

    pub fn words(&self) -> impl Iterator<Item = &OrderWord> {
        self.flights.iter().flat_map(|it| &it.words)
    }

    pub fn add(&mut self, enclosure: Enclosure) {
        self.flights.push(enclosure);
    }

    pub fn take(&mut self, number: u64) -> Option<Enclosure> {
        self.flights.extract_if(.., |it| it.number == number).next()
    }

    /// Notes how long the answer to a letter or an enclosure took. Only one that `was_full` shows what the link can bear.
    pub fn note_answer(&mut self, took: Duration, was_full: bool) {
        let quickest = self.quickest.map_or(took, |it| it.min(took));
        self.quickest = Some(quickest);
        if was_full && took > quickest + QUEUE {
            self.narrow(self.width.saturating_sub(1));
        } else if was_full && self.flights.len() + 1 >= self.width {
            self.answers += 1;
            if self.answers > if self.has_narrowed { self.width } else { 1 } {
                (self.width, self.answers) = (WIDEST.min(self.width + 1), 0);
            }
        }
    }

    /// Gives up those that are overdue. Their words are then due again.
    pub fn expire(&mut self, now: Time) {
        if self.flights.extract_if(.., |it| it.lost_at <= now).count() > 0 {
            self.narrow(self.width / 2);
        }
    }

    fn narrow(&mut self, width: usize) {
        (self.width, self.answers, self.has_narrowed) = (width, 0, true);
    }
}
