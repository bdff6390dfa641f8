//! Frames, key switches and routes of one call. Nothing here does I/O or reads a clock.

mod cipher;
mod frame;
mod keychain;
mod listening;
mod media;
mod packet;
mod seats;
mod speaking;
mod window;

pub use frame::{Frame, FrameKey, MAX_FRAME, Sealer};
pub use media::{Media, MediaEvent, Sealed};
