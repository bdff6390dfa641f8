//! All that a session asks of the world besides its peer. None of it may wait.

mod host;
mod log;
mod sound;

pub use self::host::{
    Bare, GpsPort, HostPort, MARKER_LIFE, MapAddress, MapEvent, MapPort, Marker, Saved, Setting,
    check_host,
};
pub use self::log::{LogPort, NOWHERE};
pub use self::sound::{Decoded, Label, Recording, SoundPort};
