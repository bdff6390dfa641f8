//! The report of every team, for a card that may watch.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BoardReport {
    /// Whether the watch has begun only with this look, so that no team has had time to answer.
    pub is_new: bool,
    /// False if the card has no list of the teams, so that one which has never been heard has no row.
    pub knows_teams: bool,
    /// Those in most trouble come first.
    pub teams: Vec<BoardRow>,
}

/// One channel. If it is silent, this is what was last heard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BoardRow {
    pub channel: String,
    pub state: BoardState,
    /// Since it was last known to be so. None if it has never been heard.
    pub age_seconds: Option<u64>,
    /// Whether that is too long ago.
    pub is_silent: bool,
    pub present: u32,
    /// With those who have gone silent, and have not hung up.
    pub expected: u32,
    /// How many of those have no card.
    pub guests: u32,
    /// How many have a card for it.
    pub cards: Option<u32>,
    /// As many as its summary has room for.
    pub missing: Vec<MissingPerson>,
    /// All that are neither known to be over nor cleared here, however long ago they were heard of.
    pub alerts: Vec<BoardAlert>,
    pub alert_count: u32,
    /// False if one person waits there for a second.
    pub has_call: bool,
    pub frozen: bool,
    /// Whether the channel has another call too, which may be silent. The figures are of the largest.
    pub apart: bool,
    /// The worst link of the member who sums it up, and that member's release.
    pub loss_percent: u8,
    pub round_trip_ms: u32,
    pub release: Option<String>,
    /// Whether a neighbour runs one that cannot talk with that.
    pub other_release: bool,
}

/// Worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BoardState {
    Alert,
    /// It was heard, and is no longer.
    Silent,
    /// Somebody is, or the call has no majority or is in two.
    Missing,
    /// A link is, or somebody runs another release.
    Poor,
    /// Only one of its people is there.
    Alone,
    /// Nobody is known to be on it.
    #[default]
    Unheard,
    Good,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingPerson {
    pub name: String,
    /// For how long, if that is known.
    pub seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoardAlert {
    pub id: String,
    pub name: String,
    pub text: Option<String>,
}

impl BoardState {
    pub const ALL: [Self; 7] = [
        Self::Alert,
        Self::Silent,
        Self::Missing,
        Self::Poor,
        Self::Alone,
        Self::Unheard,
        Self::Good,
    ];

    /// As in JSON.
    pub fn word(self) -> &'static str {
        ["alert", "silent", "missing", "poor", "alone", "unheard", "good"][self as usize]
    }
}
