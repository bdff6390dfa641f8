//! The acts that the page, the terminal and a pedal have in common.

use muster_session::message::Message;
use muster_session::session::{CallRequest, Dial, LevelChange, NoteRequest, OrderRequest};
use serde::Deserialize;

/// What a person can do on a screen.
#[derive(Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Gesture {
    Press,
    Release,
    /// The pedal has gone down, or come up. No page can say so.
    #[serde(skip)]
    Pedal(bool),
    Open,
    Mute,
    /// Do that only while the button talks on the call that [it named](super::button::Button::call).
    On(String, Box<Self>),
    /// Talk on the call with this id.
    Choose(String),
    /// Talk on that one too, or no longer.
    Also(String, bool),
    /// Change how this channel is heard.
    Listen(String, LevelChange),
    Order(String, CallRequest),
    /// With no call, it means what it would as a command.
    Note(Option<String>, NoteRequest),
    /// About an order to the whole organisation, with the voice of a new one.
    Orders(OrderRequest, #[cfg_attr(test, ts(as = "Option<String>"))] Option<Message>),
    /// Look at every team.
    Board,
    StopWatching,
    /// Take the alerts with these ids off this team's row.
    ClearBoard(String, Vec<String>),
    /// Answer the question that was shown under this number.
    Vote {
        number: u32,
        yes: bool,
    },
    /// Start a call that people join by ticket.
    Start,
    /// Join with the ticket in this text.
    Ticket(String),
    /// Join this channel, or wait for a call on it, and talk there.
    Join(String),
    /// Start a call on this channel.
    OpenChannel(String),
    /// Ring whoever has this name, as it was typed.
    Ring(String),
    Dial(Dial),
}

impl Gesture {
    /// Whether it is void after a sleep. A press ends with its release, and a call for help never lapses.
    pub(super) fn lapses(&self) -> bool {
        match self {
            Self::On(_, act) => act.lapses(),
            Self::Open
            | Self::Order(_, CallRequest::Talk | CallRequest::TalkOn)
            | Self::Note(_, NoteRequest::SayAgain(_))
            | Self::Orders(..)
            | Self::Ring(_)
            | Self::Dial(Dial::Ring(_) | Dial::Answer(_)) => true,
            _ => false,
        }
    }
}
