//! Frames, key switches and routes of one call. Nothing here does I/O or reads a clock.

mod cipher;
mod companions;
mod flood;
mod frame;
mod handing;
mod keychain;
mod lanes;
mod listeners;
mod listening;
mod media;
mod packet;
mod routes;
mod seats;
mod speaking;
mod spoken;
mod stream;

pub use frame::{Frame, FrameKey, MAX_FRAME, Sealer};
pub use media::{Hearing, Media, MediaEvent, Sealed};
