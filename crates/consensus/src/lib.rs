//! The rules by which the members of one view decide the next: all that agreement rests on.
//!
//! Nothing here knows a clock, a link or who is in touch. `docs/protocol.md` tells the story.

#![allow(missing_docs)]

mod acceptor;
mod certificate;
mod closing;
mod descent;
mod evidence;
mod limits;
mod proposal;
mod quorum;
mod step;
mod view;
mod voucher;

pub use acceptor::*;
pub use certificate::*;
pub use closing::*;
pub use descent::*;
pub use evidence::*;
pub use limits::*;
pub use proposal::*;
pub use quorum::*;
pub use step::*;
pub use view::*;
pub use voucher::*;
