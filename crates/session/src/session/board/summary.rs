//! How one call stands, for a watcher.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Summary {
    /// How the ids of the call and of its nearest ancestors begin. None while its poster waits for a call.
    pub calls: Vec<[u8; 3]>,
    /// People, and no recorder or gateway.
    pub present: u32,
    pub lost: u32,
    /// As many of those as fit, each with how many seconds ago that was, if it is known.
    pub missing: Vec<(String, Option<u32>)>,
    pub lacks_majority: bool,
    /// The worst of its poster's links.
    pub loss_percent: u8,
    pub round_trip_ms: u32,
    /// Its poster's, and whether a neighbour runs one that cannot talk with that.
    pub release: String,
    pub other_release: bool,
    /// How many of the present and the lost have no card.
    pub guests: u32,
}

impl Summary {
    /// Whether it is of the same call as that one, or of a successor.
    pub fn follows(&self, earlier: &Self) -> bool {
        std::ptr::eq(self, earlier)
            || earlier.calls.first().is_some_and(|it| self.calls.contains(it))
    }

    /// Whether a watcher who has `last` knows as much. It can count the seconds itself.
    pub fn is_like(&self, last: &Self) -> bool {
        let bare = |it: &Self| {
            let missing = it.missing.iter().map(|(name, _)| (name.clone(), None)).collect();
            Self { missing, loss_percent: 0, round_trip_ms: 0, ..it.clone() }
        };
        bare(self) == bare(last)
            && self.loss_percent.abs_diff(last.loss_percent) < 10
            && self.round_trip_ms.abs_diff(last.round_trip_ms) < 100 + last.round_trip_ms / 2
    }
}
