//! What a person is told of a ring.

use muster_base::{BranchId, Name};
use muster_org::Credential;
use serde::{Deserialize, Serialize};

/// One ring, and how it stands.
#[derive(Clone, Debug, PartialEq)]
pub struct Ring {
    /// The same in all news of this ring.
    pub id: RingId,
    /// Who placed it.
    pub direction: Direction,
    /// Whom it is with: the name as it was typed, until [`Self::who`] is known.
    pub name: Name,
    /// What the other device has proved itself to be.
    pub who: Option<Credential>,
    /// How it stands.
    pub state: RingState,
}

/// Numbers the rings of one run of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingId(pub u32);

/// Who placed a ring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// This peer.
    Outgoing,
    /// The other.
    Incoming,
}

/// How a ring stands. The last two states end it.
#[derive(Clone, Debug, PartialEq)]
pub enum RingState {
    /// The caller asks its neighbours for the name.
    Looking,
    /// The callee's device rings.
    Ringing,
    /// The callee has answered, and the caller is on its way into this call.
    Connecting(BranchId),
    /// Both are in this call.
    Answered(BranchId),
    /// There will be no call.
    Missed(Miss),
}

/// Why a ring led to no call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Miss {
    /// The callee said no.
    Declined,
    /// It rang for as long as it may.
    NoAnswer,
    /// The caller gave up.
    Cancelled,
    /// The callee is in another rung call, or in the middle of another ring.
    Busy,
    /// The caller has rung this device too often in the last minute.
    TooOften,
    /// The callee holds a notice that revokes the caller's card.
    Revoked,
    /// Nobody of that name answered.
    Unreachable {
        /// How many addresses were asked.
        asked: usize,
    },
    /// The other device was there, and then fell silent.
    Lost,
    /// Several people of that name answered, or one who has it as one word of a longer name: these are
    /// their callsigns. Nobody was rung.
    Ambiguous(Vec<Name>),
    /// The callee answered, and its disk would not take the call.
    Unsaved,
}

/// Why a ring cannot be placed, answered or ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RingError {
    /// The device is in no organisation.
    #[error("ringing takes a card: `muster init CARD`, or else send a ticket from `muster call`")]
    NoCard,
    /// The callsign is this device's.
    #[error("that is this device's own callsign")]
    Yourself,
    /// One ring at a time.
    #[error("another ring is under way: answer it or decline it first")]
    UnderWay,
    /// There is no ring to answer or end.
    #[error("nobody is ringing")]
    NotRinging,
}

impl RingState {
    /// Whether this is the last news of its ring.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Answered(_) | Self::Missed(_))
    }
}
