//! Views, ballots and liveness of one call. Nothing here does I/O or reads a clock.
//!
//! The members of view N decide view N+1 by single-decree Paxos, and each view is one MLS epoch.
//! [`Membership`] is the state machine; `docs/design/membership.md` tells the story.

mod acts;
mod agenda;
mod archive;
mod audit;
mod campaign;
mod changes;
mod disk;
mod doubts;
mod endorsement;
mod exclusions;
mod explain;
mod finder;
mod group_key;
mod history;
mod invitation;
mod keepsake;
mod knocking;
mod limits;
mod lookout;
mod membership;
mod merger;
mod message;
mod neighbours;
mod offers;
mod output;
mod own_book;
mod papers;
mod petition;
mod polls;
mod presence;
mod record;
mod round;
mod seeker;
mod side;
mod stint;
mod telling;
#[cfg(test)]
mod tests;
mod ticket;
mod ticket_book;
mod trail;
mod tuning;
mod way_in;

pub use archive::Pages;
pub use audit::{ChainLink, Fate, Finding, Flaw, Passage};
pub use doubts::Doubted;
pub use keepsake::Keepsakes;
pub use membership::{Bars, Estate, Liar, Membership, Newborn, Opening, Post, Regrouping, Who};
pub use message::name_message;
pub use muster_base::{Name, NameError};
pub use muster_consensus::{
    Absentee, Ballot, Cause, Certificate, Charter, Content, Course, Heading, Kind, MAX_MEMBERS,
    Motion, Parting, PollId, Seat, SeatIndex, SeatKey, Seats, View, ViewNumber, Vote, Voucher,
};
pub use muster_consensus::{Legacy, Lines, Listing, Rump, Stay, StayId};
pub use neighbours::Neighbours;
pub use output::*;
pub use own_book::OwnStay;
use presence::Standing;
pub use record::{ChannelBars, KeptNo, Memento, Place, Remembered};
pub use stint::Stint;
pub use telling::TELL_BY;
pub use ticket::{Ticket, TicketError};
