//! What a browser on another device needs in order to be a peer's microphone and loudspeaker: a
//! certificate that it can trust, from a [`Root`], and a [`Link`] that carries sound by WebRTC.

mod capture_time;
mod link;
mod name;
mod root;
mod speech;

pub use link::{Earpiece, Link};
pub use name::Announcement;
pub use root::{Root, Tls};
