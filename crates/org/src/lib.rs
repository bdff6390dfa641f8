//! An organisation's papers. Nothing here does I/O, reads a clock or draws randomness.
//!
//! The [`Authority`] is the organisation's key, and is never needed online. It makes a secret
//! [`Card`] for each person, which holds a public [`Credential`], and a public [`Notice`] for each
//! device that is lost. A card may bear a [`Warrant`] for more rights. A deputy signs [`Deed`]s, which add up to the [`Plan`].
//! `docs/guide/organisation.md` tells the story.

mod armour;
mod authority;
mod card;
mod channel;
mod credential;
mod deed;
mod kit;
mod notice;
mod notices;
mod pass;
mod plan;
mod register;
mod roll;
mod secret;
mod teams;
mod walk_in;
mod warrant;

pub use armour::PaperError;
pub use authority::{Authority, Person};
pub use card::Card;
pub use channel::{Channel, ChannelError, MAX_CHANNELS};
pub use credential::{Credential, Entry};
pub use deed::{Act, Assignment, Deed, DeedId, Period, Subject};
pub use kit::Commission;
use kit::Listed;
pub use notice::Notice;
pub use notices::{MAX_NOTICES, NoticeList, NoticeRange, Notices, Summary};
pub use pass::Pass;
pub use plan::{
    Allowance, Desk, DeskError, Grounds, Issuer, Newcomer, Out, Placing, Plan, PlanEdit, Reading,
    Scope,
};
pub use register::{Register, RegisterFull};
pub use roll::{Crew, Roll};
pub use secret::Secret;
pub use teams::{Teams, Who};
pub use walk_in::{CardOffer, WalkInCode};
pub use warrant::{Right, Rights, UnknownRight, Warrant};

/// An organisation: the public half of its key. Two of one name are still two.
pub type OrgId = muster_base::DeviceId;
