//! What a peer and the commands say about an organisation.

pub mod news;
pub mod plan;
mod vetting;

pub use self::news::{Cardholder, Disowned, OrgReport};
pub use self::vetting::Vetting;
