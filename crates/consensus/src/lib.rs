//! The rules by which the members of one view decide the next: all that agreement rests on.
//!
//! Nothing here knows a clock, a link or who is in touch. See `docs/design/membership.md`.
//!
//! Three types carry the argument. A [`View`] has passed [`View::check`]. A [`Voter`] alone holds a
//! seat key, and signs only what the rules allow. A [`Chosen`] comes only from a quorum's votes.

mod acceptor;
mod ahead;
mod ballot;
mod canvass;
mod certificate;
mod descent;
mod evidence;
mod joint;
mod layout;
mod learning;
mod limits;
mod lines;
mod proposal;
mod recovery;
mod rump;
mod seat_key;
mod seats;
mod silence;
mod step;
mod view;
mod voter;
mod voucher;

pub use acceptor::*;
pub use ahead::{Ahead, MAX_AHEAD, VotesAhead};
pub use ballot::Ballot;
pub use canvass::{BallotPromise, Canvass, Promises};
pub use certificate::{Certificate, Certified, Chosen, Tally, Vote};
pub use descent::*;
pub use evidence::*;
pub use learning::{HangUp, Lesson, Listing};
pub use limits::*;
pub use lines::Grounds;
pub use muster_book::{Line, Lines, Link, Stay, StayId};
pub use proposal::*;
pub use recovery::*;
pub use rump::Rump;
pub use seat_key::SeatKey;
pub use seats::{SeatSet, Seats};
pub use silence::*;
pub use step::*;
pub use view::*;
pub use voter::Voter;
pub use voucher::*;
