//! Views, ballots and liveness of one call. Nothing here does I/O or reads a clock.
#![allow(dead_code)]

mod certificate;
mod name;
mod output;
mod quorum;
mod ticket;
mod view;

pub use certificate::{Ballot, Certificate, Vote};
pub use name::{Name, NameError};
pub use output::*;
pub use quorum::{Standing, Voice, is_quorum};
pub use ticket::{Ticket, TicketError};
pub use view::{Absentee, Charter, Content, Seat, SeatIndex, View, ViewNumber};
