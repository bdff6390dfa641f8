//! What the commands and the screens ask of a running peer.

use muster_node::{Channel, Name, Notice, Opening, Ticket};
use serde::{Deserialize, Serialize};

use super::{Dial, NoteRequest};
use crate::failure::Failure;
use crate::message::Message;
use crate::report::MotionReport;

#[derive(Serialize, Deserialize)]
pub enum ControlRequest {
    Up,
    /// A request that would have started a peer. A running one takes it over, or fails in this way.
    HandOver(Box<ControlRequest>, Failure),
    Call {
        title: Option<Name>,
        ask: bool,
        new: bool,
    },
    Join(Option<Ticket>),
    Channel {
        channel: Channel,
        opening: Opening,
    },
    Dial(Dial),
    Listen(Channel, super::LevelChange),
    /// Ends every `talk`.
    Mute,
    /// For the peer to check, keep and pass on. It gets no reply.
    Notices(Vec<Notice>),
    /// A deputy's change of the plan.
    Plan(muster_node::PlanEdit),
    /// Finishes once all that the peer has to keep is on the disk, and fails if that is refused.
    Sync,
    Events,
    Via(Vec<crate::network::Via>),
    /// In kbit/s.
    Uplink(u32),
    Network,
    /// Never reaches the session: the screens answer it.
    Page,
    /// Nor does this, so a peer that is stuck can still explain itself.
    History,
    Status {
        call: Option<String>,
    },
    /// The status of the call that a message would be for.
    Addressee {
        call: Option<String>,
    },
    Say {
        call: String,
        message: Message,
    },
    Note {
        call: Option<String>,
        request: NoteRequest,
    },
    Board,
    StopWatching,
    /// Take this team's alerts off the board, or only those with these ids.
    ClearBoard(Channel, Option<Vec<String>>),
    /// About orders to the whole organisation.
    Orders(super::OrderRequest),
    Order {
        call: Option<String>,
        order: CallRequest,
    },
}

/// A request that concerns exactly one call.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum CallRequest {
    Invite,
    CancelTickets,
    Expel(String),
    LetIn(String),
    ListPolls,
    Vote {
        yes: bool,
        about: Option<String>,
        /// One device can be knocking while its expulsion is asked for.
        to: Option<MotionReport>,
        /// The number under which it was shown. No other question then takes the answer.
        question: Option<u32>,
    },
    Talk,
    /// Talk, with no time-out.
    TalkOn,
    /// Talk, as an urgent press.
    Urgent,
    Leave,
    Regroup,
}

impl ControlRequest {
    /// Whether its last reply waits for the peer's disk.
    pub fn waits_for_disk(&self) -> bool {
        matches!(
            self,
            Self::Sync
                | Self::Listen(..)
                | Self::Orders(_)
                | Self::Board
                | Self::StopWatching
                | Self::ClearBoard(..)
                | Self::Plan(_)
                | Self::Order { order: CallRequest::Leave, .. }
        ) || matches!(self, Self::Note { request, .. } if request.waits_for_disk())
    }

    /// Whether being stopped is how it is meant to end.
    pub fn lasts_until_stopped(&self) -> bool {
        matches!(self, Self::Events) || matches!(self.undoing(), Some(Self::Mute))
    }

    /// What the client's going away comes to, if it has not had its last report.
    pub fn undoing(&self) -> Option<Self> {
        match self {
            Self::Order {
                order: CallRequest::Talk | CallRequest::TalkOn | CallRequest::Urgent,
                ..
            } => Some(Self::Mute),
            Self::Dial(Dial::Ring(_)) => Some(Self::Dial(Dial::Cancel)),
            Self::HandOver(request, _) => request.undoing(),
            _ => None,
        }
    }
}
