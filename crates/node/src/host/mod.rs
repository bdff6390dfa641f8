//! The peer on a real machine: sockets, files, threads and the clock.

mod app;
mod driver;
mod home;
mod linux;
mod metronome;
mod node;
mod udp;

use zeroize::Zeroizing;

pub use self::app::{App, Context, Handle, Stopped};
pub use self::driver::{Driver, Inlet, Lanes, Socket};
pub use self::home::{Home, HomeError};
pub use self::linux::{addresses, now};
pub use self::metronome::{FRAME_PERIOD, Metronome};
pub use self::node::{Node, StartError};
pub use self::udp::{Port, Udp, bind};
use crate::Random;

/// A generator seeded by the operating system.
pub fn fresh_random() -> Random {
    let mut seed = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *seed).expect("the operating system has a random source");
    Random::from_seed(*seed)
}
