//! Identities, sealed datagrams and reliable messages. Nothing here does I/O or reads a clock.

mod identity;
mod ids;
mod links;
mod random;
mod time;
pub mod wire;

pub use identity::{Identity, Signature};
pub use ids::{CallId, DeviceId, Digest, Incarnation};
pub use links::*;
pub use random::Random;
pub use time::{Time, ms};
