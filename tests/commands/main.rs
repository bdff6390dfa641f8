//! The command line, tested from outside.

mod bad_disk;
mod bad_input;
mod calls;
mod channels;
mod copies;
mod damage;
mod log;
mod messages;
mod microphone;
mod networks;
mod notes;
mod organisation;
mod page;
mod replay;
mod restarts;
mod rings;
mod saved_homes;
mod side_by_side;
mod sound;
mod support;
mod terminal;
mod tickets;
mod up;
mod urgent;
mod versions;
