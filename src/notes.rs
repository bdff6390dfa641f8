//! The commands for alerts, texts, roll calls, replay and positions.

use clap::{Subcommand, ValueEnum};
use muster_session::session::{ControlRequest, NoteRequest, Sharing};

use crate::args::{CallArgs, HomeArgs, Target};

#[derive(Subcommand)]
pub enum NoteCommand {
    /// Call for help. It is repeated to whoever comes, until you cancel it
    Alert {
        /// End this device's alert
        #[arg(long)]
        cancel: bool,
        /// What is wrong, in a few words
        #[arg(long, value_name = "WORDS", conflicts_with = "cancel")]
        text: Option<String>,
        #[command(flatten)]
        named: CallArgs,
    },
    /// Silence orders and others' alerts, and tell their senders that a person knows
    Acknowledge {
        /// Take down an acknowledged alert whose sender has gone, an order that is over, and word of missed talk
        #[arg(long)]
        clear: bool,
        #[command(flatten)]
        named: CallArgs,
    },
    /// Send a text of up to 1,000 characters to the members of a call
    Text {
        #[arg(required_unless_present = "again")]
        message: Vec<String>,
        /// Send your last text, or the one with this id, to the members who were away
        #[arg(long, value_name = "ID", conflicts_with = "message")]
        again: Option<Option<String>>,
        #[command(flatten)]
        target: Target,
    },
    /// Ask everybody to answer. `status` lists who has not
    RollCall {
        /// Answer somebody's roll call
        #[arg(long)]
        answer: bool,
        /// End your own
        #[arg(long, conflicts_with = "answer")]
        end: bool,
        /// Stop showing as lost those who are now, once you know what has become of them
        #[arg(long, conflicts_with_all = ["answer", "end"])]
        clear: bool,
        #[command(flatten)]
        named: CallArgs,
    },
    /// Play the last transmission again, or another of the last 15 minutes
    Replay {
        /// As --list shows it
        number: Option<u32>,
        /// List who spoke, when and for how long
        #[arg(long, conflicts_with = "number")]
        list: bool,
        /// Send your own transmission to the call once more
        #[arg(long, conflicts_with = "list")]
        say_again: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Turn the sending of your position on or off, or pass everybody's to a map
    Position {
        #[arg(ignore_case = true)]
        switch: Option<OnOrOff>,
        /// Read it from gpsd, which is mostly at localhost:2947, or "off". Else an open page gives it
        #[arg(long, value_name = "HOST:PORT")]
        gpsd: Option<String>,
        /// Send positions and alerts there as Cursor on Target, unencrypted: udp://HOST:PORT, tcp://HOST:PORT or "off"
        #[arg(long, value_name = "ADDRESS")]
        cot: Option<String>,
        #[command(flatten)]
        common: HomeArgs,
    },
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum OnOrOff {
    On,
    Off,
}

impl NoteCommand {
    pub fn common(&self) -> &HomeArgs {
        match self {
            Self::Alert { named, .. }
            | Self::Acknowledge { named, .. }
            | Self::RollCall { named, .. } => &named.target.common,
            Self::Text { target, .. } | Self::Replay { target, .. } => &target.common,
            Self::Position { common, .. } => common,
        }
    }

    pub fn request(self) -> ControlRequest {
        let (target, request) = match self {
            Self::Alert { cancel: false, named, text } => {
                (named.into(), text.map_or(NoteRequest::Alert, NoteRequest::AlertSaying))
            }
            Self::Alert { cancel: true, named, .. } => (named.into(), NoteRequest::CancelAlert),
            Self::Acknowledge { clear: false, named } => {
                (named.into(), NoteRequest::Acknowledge(None))
            }
            Self::Acknowledge { clear: true, named } => (named.into(), NoteRequest::Clear(None)),
            Self::Text { again: Some(id), target, .. } => (target, NoteRequest::TextAgain(id)),
            Self::Text { message, target, .. } => (target, NoteRequest::Text(message.join(" "))),
            Self::RollCall { answer: true, named, .. } => {
                (named.into(), NoteRequest::AnswerRollCall(None))
            }
            Self::RollCall { end: true, named, .. } => (named.into(), NoteRequest::EndRollCall),
            Self::RollCall { clear: true, named, .. } => {
                (named.into(), NoteRequest::ClearLost(Vec::new()))
            }
            Self::RollCall { named, .. } => (named.into(), NoteRequest::RollCall),
            Self::Replay { list: true, target, .. } => (target, NoteRequest::Transmissions),
            Self::Replay { say_again: true, number, target, .. } => {
                (target, NoteRequest::SayAgain(number))
            }
            Self::Replay { number, target, .. } => (target, NoteRequest::Replay(number)),
            Self::Position { switch, gpsd, cot, common } => {
                let address = |typed: String| {
                    if typed.eq_ignore_ascii_case("off") { String::new() } else { typed }
                };
                let on = switch.map(|it| it == OnOrOff::On);
                let sharing = Sharing { on, gpsd: gpsd.map(address), cot: cot.map(address) };
                (Target { call: None, common }, NoteRequest::Share(sharing))
            }
        };
        ControlRequest::Note { call: target.call, request }
    }
}
