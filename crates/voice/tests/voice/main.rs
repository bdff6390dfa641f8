//! Sound in at one end and out at the other, on a virtual clock.

mod files;
mod listening;
mod signal;
mod talking;
