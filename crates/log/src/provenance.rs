//! What every device that logs one text, alert or transmission says alike of it.

use std::time::Duration;

use jiff::Timestamp;
use muster_node::{FRAME_PERIOD, Name};
use muster_session::report::AlertChange;
use serde::{Deserialize, Serialize};

/// A message that takes longer to come is marked as late.
pub const PROMPT: Duration = Duration::from_secs(5);

/// Which note a row tells of. Files before version 4 do not say.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Provenance {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// When the note was written, by its author's clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent: Option<Timestamp>,
    /// The seconds that it had waited on its way, if it was not [`PROMPT`]. They are 0 if nobody knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waited: Option<u32>,
    /// The device that has acknowledged it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by_device: Option<String>,
    /// What that device calls itself, in case the log has not seen it seated. No row has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by_name: Option<Name>,
    /// Of a cancel: the raising that stood then. It is the same in every log, though `id` may not be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last: Option<String>,
    /// Of a cancel: the earlier alerts that it has ended too, since its own had replaced them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub covers: Vec<String>,
    /// The log had lost the row, and has made it again from the saved note. So its time is too late.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub recovered: bool,
    /// It was recovered by its author, so `sent` is by the log's own clock.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub own: bool,
}

impl Provenance {
    /// The same in every copy of this row, and in no other row.
    pub fn key(&self, state: Option<AlertChange>) -> Option<String> {
        let id = self.id.as_ref()?;
        Some(match state {
            None | Some(AlertChange::Raised) => id.clone(),
            Some(state) => {
                let later = self.last.as_ref().filter(|last| *last != id);
                format!("{id}:{state:?}:{}", self.by_device.as_ref().or(later).map_or("", |it| it))
            }
        })
    }
}

/// Which of a speaker's frames a row tells of. A speaker that restarts counts them anew.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Frames {
    /// The start of the speaker's incarnation. A restart changes it, and so may a move.
    pub voice: Option<u32>,
    pub first: u32,
    pub last: u32,
}

impl Frames {
    pub fn length(&self) -> Duration {
        FRAME_PERIOD * self.last.saturating_sub(self.first) + FRAME_PERIOD
    }

    /// From the last frame of the earlier to the first of the later. Zero if they share one.
    pub fn distance(&self, other: &Self) -> Duration {
        FRAME_PERIOD * self.first.max(other.first).saturating_sub(self.last.min(other.last))
    }

    pub fn with(self, other: &Self) -> Self {
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        Self { voice: self.voice.or(other.voice), first, last }
    }
}
