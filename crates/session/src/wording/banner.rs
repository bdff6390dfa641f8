//! How a screen says the way things stand.

use serde::Serialize;

/// A state in words. Its colour only repeats them.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Banner {
    pub mood: Mood,
    pub headline: String,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Mood {
    Calm,
    Good,
    Doubtful,
    Bad,
}

impl Banner {
    pub fn new(mood: Mood, headline: impl Into<String>, detail: impl Into<String>) -> Self {
        Self { mood, headline: headline.into(), detail: detail.into() }
    }
}
