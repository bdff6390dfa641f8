//! A ring as people and scripts are told of it.

use muster_node::{Direction, Miss, Name, Ring, RingError, RingId, RingState};
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Reason};
use crate::wording::sentence;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RingNews {
    pub state: RingProgress,
    pub direction: Direction,
    /// As it was typed, until the other device has proved its card.
    pub name: String,
    pub callsign: Option<String>,
    pub device: Option<String>,
    pub ring: RingId,
    /// From the answer on.
    pub call: Option<String>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RingProgress {
    Looking,
    Ringing,
    Connecting,
    Answered,
    Declined,
    NoAnswer,
    Cancelled,
    Busy,
    TooOften,
    Revoked,
    Unreachable,
    Lost,
    Ambiguous,
}

/// Somebody who rang, and whom the person did not get to answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissedRing {
    pub name: String,
    pub callsign: String,
    pub seconds_ago: u64,
}

impl RingNews {
    pub fn new(ring: &Ring) -> Self {
        let (state, branch_id) = match &ring.state {
            RingState::Looking => (RingProgress::Looking, None),
            RingState::Ringing => (RingProgress::Ringing, None),
            RingState::Connecting(branch_id) => (RingProgress::Connecting, Some(branch_id)),
            RingState::Answered(branch_id) => (RingProgress::Answered, Some(branch_id)),
            RingState::Missed(miss) => (classify(miss).0, None),
        };
        Self {
            state,
            direction: ring.direction,
            name: ring.name.to_string(),
            callsign: ring.who.as_ref().map(|who| who.callsign.to_string()),
            device: ring.who.as_ref().map(|who| who.device.to_string()),
            ring: ring.id,
            call: branch_id.map(ToString::to_string),
            message: message(ring),
        }
    }

    /// Says why nobody was found: the name fits the revoked card of `callsign`.
    pub fn blame_revocation(&mut self, callsign: &Name) {
        self.message = format!(
            "cannot reach \"{}\": the card of {callsign} has been revoked, and no device with a new \
             one answers",
            self.name
        );
    }

    /// Whether it waits for this person's answer.
    pub fn is_answerable(&self) -> bool {
        (self.direction, self.state) == (Direction::Incoming, RingProgress::Ringing)
    }

    pub fn words(&self) -> Option<String> {
        let advice =
            if self.is_answerable() { " `muster answer`, or `muster decline`." } else { "" };
        (self.state != RingProgress::Connecting).then(|| self.sentence() + advice)
    }

    /// A name keeps its own first letter.
    pub fn sentence(&self) -> String {
        match self.message.starts_with(&format!("{} (", self.name)) {
            true => format!("{}.", self.message),
            false => sentence(&self.message),
        }
    }

    /// Whether it is this person who has ended it.
    pub fn is_own_doing(&self) -> bool {
        use {Direction::*, RingProgress::*};
        matches!((self.direction, self.state), (Incoming, Declined) | (Outgoing, Cancelled))
    }

    /// Whether it is how `ring` fails.
    pub fn is_failure(&self) -> bool {
        self.is_miss() && self.direction == Direction::Outgoing
    }

    pub fn is_miss(&self) -> bool {
        use RingProgress::*;
        !matches!(self.state, Looking | Ringing | Connecting | Answered)
    }
}

impl MissedRing {
    pub fn words(&self) -> String {
        let age = match self.seconds_ago / 60 {
            0 => "just now".into(),
            minutes @ ..120 => format!("{minutes} min ago"),
            minutes => format!("{} hours ago", minutes / 60),
        };
        format!("{} ({}), {age}", self.name, self.callsign)
    }
}

/// Why the command that waited for `ring` fails, if it does.
pub fn reason(ring: &Ring) -> Option<Reason> {
    let RingState::Missed(miss) = &ring.state else { return None };
    let is_our_disk = (miss, ring.direction) == (&Miss::Unsaved, Direction::Incoming);
    Some(if is_our_disk { Reason::BadHome } else { classify(miss).1 })
}

impl From<RingError> for Failure {
    fn from(error: RingError) -> Self {
        Reason::NotPossible.because(error)
    }
}

fn classify(miss: &Miss) -> (RingProgress, Reason) {
    match miss {
        Miss::Declined => (RingProgress::Declined, Reason::Declined),
        Miss::NoAnswer => (RingProgress::NoAnswer, Reason::NoAnswer),
        Miss::Cancelled => (RingProgress::Cancelled, Reason::RingCancelled),
        Miss::Busy => (RingProgress::Busy, Reason::Busy),
        Miss::TooOften => (RingProgress::TooOften, Reason::TooOften),
        Miss::Revoked => (RingProgress::Revoked, Reason::Revoked),
        Miss::Unreachable { .. } => (RingProgress::Unreachable, Reason::Unreachable),
        Miss::Lost | Miss::Unsaved => (RingProgress::Lost, Reason::Unreachable),
        Miss::Ambiguous(_) => (RingProgress::Ambiguous, Reason::Ambiguous),
    }
}

fn message(ring: &Ring) -> String {
    use Direction::*;
    let who = match &ring.who {
        Some(who) => format!("{} ({})", who.name, who.callsign),
        None => format!("\"{}\"", ring.name),
    };
    let miss = match (&ring.state, ring.direction) {
        (RingState::Looking, _) => return format!("looking for {who}"),
        (RingState::Ringing, Outgoing) => return format!("ringing {who}"),
        (RingState::Ringing, Incoming) => return format!("{who} is ringing"),
        (RingState::Connecting(_), _) => return format!("connecting to {who}"),
        (RingState::Answered(_), Outgoing) => return format!("{who} answered"),
        (RingState::Answered(_), Incoming) => return format!("in a call with {who}"),
        (RingState::Missed(miss), _) => miss,
    };
    match (miss, ring.direction) {
        (Miss::Declined, Incoming) => format!("you declined {who}"),
        (Miss::Busy, Incoming) => format!("{who} rang while you were busy"),
        (Miss::Unsaved, Incoming) => {
            format!("cannot answer {who}: this device's disk takes no writes")
        }
        (Miss::Unsaved, Outgoing) => format!("{who} answered, but their disk takes no writes"),
        (_, Incoming) => format!("you missed a ring from {who}"),
        (Miss::Declined, _) => format!("{who} declined"),
        (Miss::NoAnswer, _) => format!("{who} did not answer"),
        (Miss::Cancelled, _) => format!("you stopped ringing {who}"),
        (Miss::Busy, _) => {
            format!("{who} is already in a call or a ring, and can see that you rang")
        }
        (Miss::TooOften, _) => format!("you have rung {who} three times: wait a minute"),
        (Miss::Revoked, _) => "this device's card has been revoked: ask for a new one".into(),
        (Miss::Lost, _) => format!("lost contact with {who}: try again"),
        (Miss::Unreachable { asked: 0 }, _) => format!(
            "cannot reach {who}: no other device is in sight. Check the network. Or give their \
             address with --via"
        ),
        (Miss::Unreachable { .. }, _) => format!(
            "cannot reach {who}. Check the name or the callsign, and that their device is on and \
             runs Muster. On another network, give their address with --via"
        ),
        (Miss::Ambiguous(callsigns), _) if callsigns.len() == 1 => format!(
            "that word fits {who}, but may also mean somebody out of reach: ring {}, or the whole name",
            callsigns[0]
        ),
        (Miss::Ambiguous(callsigns), _) => {
            let callsigns: Vec<_> = callsigns.iter().map(ToString::to_string).collect();
            format!("{who} fits more than one person: ring {}", callsigns.join(" or "))
        }
    }
}
