//! The board, as the page shows it. It is large, so it is no part of a scene: the page asks while it is open.

use muster_session::report::{BoardReport, BoardState};
use muster_session::wording::board as words;
use serde::Serialize;

use super::scene::{Banner, Mood};

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct TeamBoard {
    pub totals: String,
    pub teams: Vec<BoardLine>,
}

#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct BoardLine {
    pub id: String,
    /// The ids of its alerts.
    pub alerts: Vec<String>,
    #[serde(flatten)]
    pub banner: Banner,
}

impl TeamBoard {
    pub fn new(board: &BoardReport) -> Self {
        let teams = board.teams.iter().map(|row| {
            let mood = match row.state {
                BoardState::Alert => Mood::Bad,
                BoardState::Silent | BoardState::Missing | BoardState::Poor => Mood::Doubtful,
                BoardState::Alone | BoardState::Unheard => Mood::Calm,
                BoardState::Good => Mood::Good,
            };
            BoardLine {
                id: row.channel.clone(),
                alerts: row.alerts.iter().map(|it| it.id.clone()).collect(),
                banner: Banner::new(mood, words::headline(row), words::detail(row)),
            }
        });
        Self { totals: words::totals(board), teams: teams.collect() }
    }
}
