//! Sound in at one end and out at the other, on a virtual clock.

mod again;
mod bitrate_levels;
mod desk;
mod files;
mod listening;
mod messages;
mod pipes;
mod radios;
mod reels;
mod rtp;
mod signal;
mod squelch;
mod talking;
mod tones;
