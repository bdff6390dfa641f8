//! Why a command fails, and the exit status that tells a script.

use std::io;

use muster_node::{CommandError, HomeError, Refusal, StartError, Stopped, StoreError};
use serde::{Deserialize, Serialize};

use crate::network::NO_PATH;

/// A reason for scripts, and a message for people.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub reason: Reason,
    pub message: String,
}

/// Each has an exit status, which is mostly its value. Status 2 is for a command line that cannot be parsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Other = 1,
    /// The command makes no sense for the call as it stands.
    NotPossible = 3,
    DamagedTicket = 10,
    Cancelled = 11,
    Unreachable = 12,
    CutOff = 13,
    Full = 14,
    Barred = 15,
    Denied = 16,
    /// Only ever a reason to wait.
    NoCall = 17,
    NotOnCard = 18,
    /// Another device has the same card or identity.
    Twin = 19,
    PortInUse = 20,
    HomeInUse = 21,
    NoPeer = 22,
    BadHome = 23,
    BadAddress = 24,
    NoSound = 25,
    /// The peer at an address speaks another wire format.
    OtherVersion = 26,
    Declined = 30,
    NoAnswer = 31,
    Busy = 32,
    TooOften = 33,
    /// A name fits several people.
    Ambiguous = 34,
    RingCancelled = 35,
    /// A member holds a notice about this device.
    Revoked = 40,
    BadCard = 41,
    BadNotice = 42,
    BadRoster = 43,
    /// The home has no card, or no organisation's key, and the command needs one.
    NoOrganisation = 44,
    BadLog = 50,
    /// Only ever a reason to wait.
    Stalled = 60,
    /// Only a new ticket leads in, though none is known to be cancelled.
    NeedsTicket,
}

impl Reason {
    pub fn status(self) -> u8 {
        (if self == Self::NeedsTicket { Self::Cancelled } else { self }) as u8
    }

    pub fn because(self, message: impl ToString) -> Failure {
        Failure { reason: self, message: message.to_string() }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let reason = match refusal {
            Refusal::Unreachable => {
                return Reason::Unreachable.because(format!("{refusal}: {NO_PATH}"));
            }
            Refusal::NoCall => Reason::NoCall,
            Refusal::CutOff => Reason::CutOff,
            Refusal::Stalled => Reason::Stalled,
            Refusal::Full | Refusal::TooManyBars => Reason::Full,
            Refusal::Cancelled => Reason::Cancelled,
            Refusal::Unlisted | Refusal::Apart | Refusal::Unproven => Reason::NeedsTicket,
            Refusal::Barred => Reason::Barred,
            Refusal::Revoked => Reason::Revoked,
            Refusal::Unassigned => Reason::NotOnCard,
            Refusal::Denied => Reason::Denied,
            Refusal::Unanswered => Reason::NoAnswer,
            Refusal::Twin => Reason::Twin,
            Refusal::FullDisk => Reason::NotPossible,
        };
        reason.because(refusal)
    }
}

impl From<CommandError> for Failure {
    fn from(error: CommandError) -> Self {
        match error {
            CommandError::CutOff => Reason::CutOff.because(error),
            CommandError::NoCard | CommandError::NotOnCard => Reason::NotOnCard.because(error),
            _ => Reason::NotPossible.because(error),
        }
    }
}

impl From<HomeError> for Failure {
    fn from(error: HomeError) -> Self {
        match error {
            HomeError::InUse(_) => Reason::HomeInUse.because(format!(
                "{error}: use --add to put that peer in another call, or --home for a second device"
            )),
            _ => Reason::BadHome.because(error),
        }
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Reason::BadHome.because(error)
    }
}

impl From<StartError> for Failure {
    fn from(error: StartError) -> Self {
        match error {
            StartError::Listen(address, cause) if cause.kind() == io::ErrorKind::AddrInUse => {
                Reason::PortInUse.because(format!(
                    "cannot listen on {address}: the port is in use (port 0 picks a free one)"
                ))
            }
            StartError::Listen(..) => Reason::BadAddress.because(error),
            StartError::Home(error) => error.into(),
            StartError::Store(error) => error.into(),
            StartError::System(_) => Reason::Other.because(error),
        }
    }
}

impl From<Stopped> for Failure {
    fn from(stopped: Stopped) -> Self {
        Reason::NoPeer.because(stopped)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Reason::Other.because(error)
    }
}

impl Failure {
    /// For a notice that is given to a revoked device.
    pub fn revoked_messenger() -> Self {
        Reason::Revoked.because(
            "this device's card is revoked, so nobody takes a notice from it: use another device",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_cancelled_ticket_is_called_so_and_all_that_a_new_one_mends_share_a_status() {
        for refusal in [Refusal::Cancelled, Refusal::Unlisted, Refusal::Apart, Refusal::Unproven] {
            let reason = Failure::from(refusal).reason;
            let expected = (11, refusal == Refusal::Cancelled);
            assert_eq!((reason.status(), reason == Reason::Cancelled), expected);
        }
    }
}
