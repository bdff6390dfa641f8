//! The system's default microphone and loudspeaker. One that has been opened stands still, and costs
//! nothing, until it is first read or written.

#[cfg_attr(all(target_os = "linux", not(feature = "portable")), path = "device/alsa.rs")]
#[cfg_attr(any(not(target_os = "linux"), feature = "portable"), path = "device/portable.rs")]
mod system;

use std::io;
use std::time::Duration;

pub use self::system::{loudspeaker, microphone};
use crate::{Block, Mix};

/// A microphone.
pub trait Capture {
    /// Waits for the next block, and says how long ago its start was captured, at most.
    fn read(&mut self) -> io::Result<(Duration, Block)>;
}

/// A loudspeaker.
pub trait Playback {
    /// Waits until there is room for `mix`.
    fn write(&mut self, mix: &Mix) -> io::Result<()>;

    /// The same for two blocks.
    fn write_two(&mut self, mixes: &[Mix; 2]) -> io::Result<()> {
        mixes.iter().try_for_each(|mix| self.write(mix))
    }

    /// How long until two blocks can be written without waiting. `None` if it cannot go so long unfed.
    fn room_for_two_in(&mut self) -> Option<Duration> {
        None
    }
}

fn missing() -> io::Error {
    io::Error::other("none is there")
}
