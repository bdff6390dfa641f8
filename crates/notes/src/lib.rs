//! Notes: the one signed, acknowledged message, which carries alerts, texts, roll calls and positions.
//! Nothing here does I/O, reads a clock or draws a random number.
//!
//! A [`Note`] names those whom its author's newest view seated, and any of them may pass it to any
//! other. An alert is for whoever comes, but only its author gives a text to anybody else.
//! A device keeps the notes of all its calls on one
//! [`Board`], which outlives restarts and moves. Each incarnation has a [`Courier`], which has the
//! views' keys and settles what the board owes. While nothing is owed, nothing is sent. A [`Porter`] takes
//! alerts to the other calls of a channel.

mod board;
mod courier;
mod envelope;
mod note;
mod porter;

pub use board::{
    Board, Cancel, Ending, Held, News, NoteError, Page, RollLine, Sighting, Writer,
    stay_of_old_seat,
};
pub use courier::{Courier, Scope};
pub use note::{Alert, Body, MAX_TEXT, Note, NoteId, Position};
pub use porter::{Gate, Porter};
