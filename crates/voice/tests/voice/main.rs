//! Sound in at one end and out at the other, on a virtual clock.

mod files;
mod listening;
mod pipes;
mod signal;
mod talking;
