//! Identities, sealed datagrams and reliable messages. Nothing here does I/O or reads a clock.

mod aead;
mod bucket;
pub mod cache;
mod coding;
mod datagram;
mod frame;
mod hail;
mod identity;
mod ids;
mod knocks;
mod link;
mod links;
mod loss;
mod name;
mod noise;
mod random;
mod seal;
mod strays;
mod table;
mod time;
mod uplink;
mod version;
mod window;
pub mod wire;

pub use aead::Aead;
pub use datagram::{UNHURRIED, is_link_local, is_media};
pub use hail::{Hail, Hails};
pub use identity::{Identity, Signature};
pub use ids::{CallId, DeviceId, Digest, Incarnation};
pub use knocks::Knock;
pub use links::*;
pub use name::{Name, NameError};
pub use random::Random;
pub use time::{Time, ms};
pub use version::{Mismatches, WIRE_VERSION};
pub use window::Window;
