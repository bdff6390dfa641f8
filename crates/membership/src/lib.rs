//! Views, ballots and liveness of one call. Nothing here does I/O or reads a clock.
//!
//! The members of view N decide view N+1 by single-decree Paxos, and each view is one MLS epoch.
//! [`Membership`] is the state machine; `docs/protocol.md` tells the story.

mod acceptor;
mod agenda;
mod audit;
mod campaign;
mod certificate;
mod evidence;
mod group_key;
mod history;
mod knocking;
mod limits;
mod lookout;
mod membership;
mod message;
mod neighbours;
mod output;
mod papers;
mod polls;
mod presence;
mod proposal;
mod quorum;
mod record;
mod round;
mod step;
#[cfg(test)]
mod tests;
mod ticket;
mod ticket_book;
mod tuning;
mod view;
mod voucher;

pub use audit::{ChainLink, Fate, Finding, Flaw, Passage};
pub use certificate::{Ballot, Certificate, Vote};
pub use limits::MAX_MEMBERS;
pub use membership::{Bars, Membership, Opening, Post, Regrouping, Who};
pub use muster_link::{Name, NameError};
pub use neighbours::Neighbours;
pub use output::*;
pub use quorum::{Standing, Voice, is_quorum};
pub use ticket::{Ticket, TicketError};
pub use view::{Absentee, Charter, Content, Kind, Seat, SeatIndex, View, ViewNumber};
