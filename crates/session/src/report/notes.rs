//! Reports of alerts, texts, roll calls, positions and what was said.

use jiff::Timestamp;
use muster_node::{Body, Held, Position};
use serde::{Deserialize, Serialize};

/// Somebody, who may have no seat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Somebody {
    pub name: String,
    pub device: String,
    /// With the callsign or the mark, for a sentence.
    pub subject: String,
}

/// A change of an alert or a roll call. It names whose that is, whoever has made the change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandingReport<S> {
    #[serde(flatten)]
    pub who: Somebody,
    pub state: S,
    /// Who has acknowledged or answered it.
    pub by: Option<Somebody>,
    pub id: String,
    /// When it was made, by its sender's clock.
    pub time: Timestamp,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// An alert's words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    pub call: String,
    /// An earlier life may have reported this change of an alert.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub again: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertChange {
    Raised,
    Acknowledged,
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RollCallChange {
    Called,
    Answered,
    Ended,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextReport {
    pub text: String,
    #[serde(flatten)]
    pub who: Somebody,
    pub id: String,
    pub time: Timestamp,
    pub call: String,
    /// The peer crashed as this came, and may have reported it before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub again: bool,
}

/// How many have saved a note of this device's, of all who should know of it.
#[derive(Clone, Default, Debug, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub got: usize,
    pub of: usize,
    /// Those of them to whom it is not on its way: they had dropped out, or may have had no seat.
    #[serde(default)]
    pub dropped: Vec<String>,
    /// Those who get it only after a press.
    #[serde(default)]
    pub withheld: Vec<String>,
    /// The first few of those to whom it is on its way.
    #[serde(default)]
    pub not_yet: Vec<String>,
    /// Whether people at other sites may be missing from it, for want of a carrier.
    #[serde(default)]
    pub lacks_carrier: bool,
}

/// What would be lost with this device's notes and orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsent {
    /// Its texts, alerts and cancels that nobody else is known to have.
    pub texts: usize,
    pub alert: bool,
    pub cancel: bool,
    /// Its answer to an alert, a roll call or an order, whose sender is not known to have it.
    #[serde(default)]
    pub answer: bool,
    /// Its orders, and cancels of orders.
    #[serde(default)]
    pub orders: usize,
}

impl Unsent {
    /// The same, with what the device `me` has on its `shelf`.
    pub fn and_orders(self, shelf: &muster_node::Shelf, me: muster_node::DeviceId) -> Self {
        shelf.unsent().fold(self, |sum, order| match order.sender() == me {
            true => Self { orders: sum.orders + 1, ..sum },
            false => Self { answer: true, ..sum },
        })
    }

    pub fn of<'a>(notes: impl Iterator<Item = &'a Held>) -> Self {
        notes.fold(Self::default(), |sum, held| match held.note.body {
            _ if held.is_answered() => Self { answer: true, ..sum },
            Body::Alert(_) => Self { alert: true, ..sum },
            Body::End => Self { cancel: true, ..sum },
            _ => Self { texts: sum.texts + 1, ..sum },
        })
    }
}

/// What waits for the person in a call that is not listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallNotes {
    pub call: String,
    pub call_name: String,
    #[serde(flatten)]
    pub notes: NotesState,
}

/// A member has spoken while this device was away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissedTalk {
    #[serde(flatten)]
    pub who: Somebody,
    pub times: u32,
    pub seconds: u32,
    pub id: String,
    pub time: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PositionReport {
    #[serde(flatten)]
    pub who: Somebody,
    #[serde(flatten)]
    pub position: Position,
    pub time: Timestamp,
}

/// A stretch of talk that this device has played or sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransmissionReport {
    /// This peer's own, and given once in a run.
    pub number: u32,
    #[serde(flatten)]
    pub who: Somebody,
    pub time: Timestamp,
    pub seconds: f64,
    pub urgent: bool,
    pub mine: bool,
    /// Of this device's own: who may have missed some of it.
    pub missed_by: Vec<Somebody>,
    pub call: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplayState {
    Playing,
    Played,
    /// By live speech, by another replay, or by the person.
    Interrupted,
}

/// Whether this device sends its position, and where it sends everybody's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SharingReport {
    pub on: bool,
    pub gpsd: Option<String>,
    pub cot: Option<String>,
    /// The latest that is fresh enough to send.
    pub position: Option<Position>,
    /// What is wrong with gpsd or with the map's address.
    pub trouble: Vec<String>,
}

/// How all of that stands in one call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NotesState {
    pub alerts: Vec<StandingState>,
    pub roll_calls: Vec<StandingState>,
    /// The latest, oldest first.
    pub texts: Vec<TextState>,
    /// How many more the device holds, which only the log shows.
    pub earlier_texts: usize,
    pub missed_talk: Vec<MissedTalk>,
    /// The latest, oldest first.
    pub transmissions: Vec<TransmissionReport>,
    /// The number of the one that is being played again.
    pub replaying: Option<u32>,
    pub positions: Vec<PositionReport>,
    /// The id of the cancel of this device's alert, which nobody has, in a call that the person has left.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsent_cancel: Option<String>,
}

/// An alert or a roll call that stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandingState {
    pub id: String,
    #[serde(flatten)]
    pub who: Somebody,
    pub time: Timestamp,
    pub mine: bool,
    pub position: Option<Position>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// Whether it is on this device's disk.
    #[serde(default)]
    pub saved: bool,
    /// Whether the person here has acknowledged or answered it.
    pub answered: bool,
    /// Whether its sender has no seat, so that it can be cleared here.
    pub sender_gone: bool,
    /// Whether this device is not in that call, so that it knows nothing of the sender.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reader_gone: bool,
    /// Of this device's own.
    #[serde(flatten)]
    pub count: Option<Count>,
    pub answered_by: Vec<Somebody>,
    /// Of this device's own, with the dropped.
    pub unanswered: Vec<Unanswered>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unanswered {
    #[serde(flatten)]
    pub who: Somebody,
    pub callsign: Option<String>,
    pub in_touch: bool,
    /// It has hung up, or been expelled.
    #[serde(default)]
    pub has_left: bool,
    /// How many seconds ago it was last in touch. None if that was before this peer started.
    pub last_contact: Option<u64>,
    pub position: Option<Position>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextState {
    pub id: String,
    pub text: String,
    #[serde(flatten)]
    pub who: Somebody,
    pub time: Timestamp,
    pub mine: bool,
    pub read: bool,
    /// Of this device's own.
    #[serde(flatten)]
    pub count: Option<Count>,
    /// Those whom it is for, and who have not saved it.
    pub waiting: Vec<String>,
    /// The members who had no seat when it was sent.
    pub away: Vec<String>,
    /// Whether the screens say unasked who lacks it.
    #[serde(skip)]
    pub is_pressing: bool,
}
