//! The log: who joined, left, spoke and was cut off. It holds no audio and no keys.
//!
//! Comings and goings are not written as such. The log keeps the certified chain of views and reads
//! them out of it, so what `muster log` shows is what `muster log --verify` checks. Texts and alerts
//! are likewise `facts` with their authors' signatures. `story::tell` makes the rows of them all.

#![allow(missing_docs, reason = "the commands explain themselves in `--help`")]

mod arrears;
mod chain;
mod command;
mod deeds;
mod ends;
mod facts;
mod files;
mod gaps;
mod ics309;
mod keeper;
mod kept;
mod moment;
mod noted;
mod once;
mod orders;
mod overdue;
mod papers;
mod print;
mod progress;
mod provenance;
mod seal;
mod stays;
mod story;
mod writer;

use muster_node::Name;
use muster_session::ports::NOWHERE;
use muster_session::report::AlertChange;
use serde::{Deserialize, Serialize};

pub use self::command::LogCommand;
pub use self::ics309::ReportCommand;
pub use self::keeper::LogKeeper;
use self::moment::Moment;
pub use self::overdue::OverdueLog;
use self::provenance::{Frames, Provenance};

/// What the log calls a call of this title. Only [`NOWHERE`] has none.
pub(crate) fn call_name(title: &str) -> Name {
    let stand_in = if title.is_empty() { "No call" } else { "Unnamed" };
    title.parse().or_else(|_| stand_in.parse()).expect("plain words are a name")
}

/// One line of the log.
#[derive(Debug, Serialize, Deserialize)]
struct LogLine {
    #[serde(flatten)]
    at: Moment,
    call: String,
    #[serde(flatten)]
    entry: LogEntry,
    /// That of the header above it.
    #[serde(skip)]
    version: u32,
    /// How many lines and files before it could not be read.
    #[serde(skip)]
    gaps: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "entry", rename_all = "snake_case")]
enum LogEntry {
    /// A [`muster_node::ChainLink`], in base64.
    Link {
        link: String,
        /// The view before a step, whole, so that damaged lines break no chain.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        spare: Option<String>,
        /// The device was not there when the view was made, so the line's time may be long after that.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        late: bool,
    },
    /// A member has shown this, and the device has found it good.
    Card { credential: muster_node::Credential },
    /// The device holds this notice about somebody in the call.
    Revoked { notice: muster_node::Notice },
    /// What the deputies' plan says of that device from now on.
    Out {
        device: String,
        callsign: Option<Name>,
        #[serde(default)]
        state: papers::OutState,
    },
    /// That device was asked for its card, and has none of this organisation's.
    Guest { device: String },
    /// Only in the logs of earlier releases: that device may be heard, though the chain may never name it.
    Beside { device: String, name: Name, call_name: Name },
    /// The line's time is when the talk began.
    Spoke {
        device: String,
        ms: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        frames: Option<Frames>,
        /// It waited while this device stood still, so it began before the line's time.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        late: bool,
        /// The path of its file, if it was recorded.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        recording: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        speaker: Option<Speaker>,
    },
    /// That device has begun an urgent press.
    Urgent {
        device: String,
        /// The device did not hear it, and has learnt of it by its alert.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        late: bool,
        /// The id of that alert.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        alert: Option<String>,
        /// Its first frame, if it was heard. Every listener has the same, however late it came in.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        frames: Option<Frames>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        speaker: Option<Speaker>,
    },
    /// That device has raised or cancelled an alert, or somebody has acknowledged it.
    Alert {
        device: String,
        state: AlertChange,
        #[serde(flatten)]
        note: Provenance,
        /// Who has acknowledged it, in words. Without it, the log names them as it does anybody.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        by: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        position: Option<muster_node::Position>,
        /// Only where it is raised.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        text: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        speaker: Option<Speaker>,
        /// What its author has signed, in base64. Nobody signs an acknowledgement.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        proof: Option<String>,
    },
    /// That device has sent this text.
    Text {
        device: String,
        text: String,
        #[serde(flatten)]
        note: Provenance,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        speaker: Option<Speaker>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        proof: Option<String>,
    },
    /// An order has been shown here, acknowledged here, or cancelled or replaced.
    Order {
        state: AlertChange,
        /// Who has done one of the last, in words.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        by: Option<String>,
        #[serde(flatten)]
        line: orders::OrderLine,
        /// The order as it was signed, and what has ended it, in base64.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        proof: Option<String>,
    },
    /// Who lacked an order of this device's by then. Its text is that, in words.
    OrderCount {
        #[serde(flatten)]
        line: orders::OrderLine,
    },
    /// The people have said no to letting that device in, or to expelling it.
    VoteFailed { device: String, name: Name, motion: muster_session::report::MotionReport },
    /// Somebody who gave this name has knocked with a cancelled ticket.
    TurnedAway { name: Name },
    /// A member has vouched for a device whose way in was doubted.
    LetIn { device: String, name: Option<Name>, by: String },
    /// A deputy has changed the plan. The line's time is when this device got the deed.
    Deed(deeds::DeedLine),
    /// This device reaches no majority.
    CutOff,
    /// It does again.
    InTouch,
    /// The disk failed for so long that some lines before this one were given up.
    Lost,
    /// It has gone on in another call.
    Moved { successor: String },
    /// The call is over for it.
    Ended,
}

/// Who spoke and where, if the log may lack the view that seated them.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Speaker {
    name: Name,
    call_name: Name,
    /// The name was shown with its id, as when two had it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    tagged: bool,
    /// They are known to have shown no card.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    guest: bool,
}

impl Speaker {
    fn of(view: &muster_node::View, device: &muster_node::DeviceId) -> Option<Self> {
        let name = view.seat(device)?.name.clone();
        let tagged = muster_session::names::label(view, device) != name.as_str();
        Some(Self { name, call_name: view.charter.name.clone(), tagged, guest: false })
    }
}

impl LogEntry {
    fn speaker(&self) -> Option<(&str, &Speaker)> {
        match self {
            Self::Spoke { device, speaker, .. }
            | Self::Urgent { device, speaker, .. }
            | Self::Alert { device, speaker, .. }
            | Self::Text { device, speaker, .. } => Some((device, speaker.as_ref()?)),
            Self::Order { line, .. } | Self::OrderCount { line } => {
                Some((&line.device, &line.speaker))
            }
            _ => None,
        }
    }

    /// The same with its speaker's name from `view`, if it is a text, an alert or an urgent press.
    fn standing_alone(&self, view: Option<&muster_node::View>) -> Option<Self> {
        let mut entry = self.clone();
        let (Self::Urgent { device, speaker, .. }
        | Self::Alert { device, speaker, .. }
        | Self::Text { device, speaker, .. }) = &mut entry
        else {
            return matches!(entry, Self::Order { .. }).then_some(entry);
        };
        let seat = view.and_then(|it| it.seats.iter().find(|it| it.device.to_string() == *device));
        *speaker = speaker.take().or_else(|| Speaker::of(view?, &seat?.device));
        Some(entry)
    }

    fn is_recovered(&self) -> bool {
        matches!(self, Self::Text { note, .. } | Self::Alert { note, .. } if note.recovered)
            || matches!(self, Self::Order { line, .. } if line.note.recovered)
    }

    fn proof(&self) -> Option<&String> {
        match self {
            Self::Alert { proof, .. } | Self::Text { proof, .. } | Self::Order { proof, .. } => {
                proof.as_ref()
            }
            _ => None,
        }
    }

    fn without_proof(mut self) -> Self {
        if let Self::Alert { proof, .. } | Self::Text { proof, .. } | Self::Order { proof, .. } =
            &mut self
        {
            *proof = None;
        }
        self
    }

    /// Whether an audit reads it: all that an export may hold.
    fn is_audited(&self) -> bool {
        matches!(self, Self::Link { .. }) || self.is_paper() || self.proof().is_some()
    }

    /// Whether it has somebody's words, without their signature.
    fn is_unsigned(&self) -> bool {
        let has_words = matches!(
            self,
            Self::Text { .. } | Self::Alert { text: Some(_), .. } | Self::Order { .. }
        ) || matches!(self, Self::Alert { state: AlertChange::Raised, .. });
        let is_answer = matches!(self, Self::Order { state: AlertChange::Acknowledged, .. });
        has_words && !is_answer && self.proof().is_none()
    }

    fn is_paper(&self) -> bool {
        matches!(
            self,
            Self::Card { .. } | Self::Revoked { .. } | Self::Out { .. } | Self::Guest { .. }
        )
    }

    /// Tells a text, a deed, or a change of an alert or an order, from every other.
    fn note_key(&self) -> Option<String> {
        match self {
            Self::Alert { note, state, .. } => note.key(Some(*state)),
            Self::Text { note, .. } => note.key(None),
            Self::Order { line, state, .. } => line.note.key(Some(*state)),
            Self::Deed(deed) => deed.id.clone(),
            _ => None,
        }
    }
}

impl LogLine {
    /// Whether its speaker is named as a note has it. That does not tell whether they have a namesake.
    fn is_named_by_a_note(&self) -> bool {
        let is_of_a_note = self.entry.note_key().is_some()
            || matches!(self.entry, LogEntry::Urgent { alert: Some(_), .. });
        self.entry.is_recovered() || is_of_a_note && self.version >= files::SIGNED_VERSION
    }

    /// Whether it tells of a message that came long after it was written. An order bears no age, so
    /// only its sender's clock can say so.
    fn has_waited(&self) -> bool {
        match &self.entry {
            LogEntry::Text { note, .. } | LogEntry::Alert { note, .. } => note.waited.is_some(),
            LogEntry::Deed(deed) => deed.late,
            LogEntry::Order { line, .. } if line.note.by_device.is_none() => {
                let lag = line.note.sent.map(|sent| self.at.time.duration_since(sent));
                lag.is_some_and(|it| it.is_positive() && it.unsigned_abs() > provenance::PROMPT)
            }
            _ => false,
        }
    }

    /// Ids are printed, and the file may be anybody's.
    fn has_hex_ids(&self) -> bool {
        let other = match &self.entry {
            LogEntry::Spoke { device: id, .. }
            | LogEntry::Beside { device: id, .. }
            | LogEntry::Guest { device: id }
            | LogEntry::Out { device: id, .. }
            | LogEntry::VoteFailed { device: id, .. }
            | LogEntry::Urgent { device: id, .. }
            | LogEntry::Alert { device: id, .. }
            | LogEntry::Text { device: id, .. }
            | LogEntry::Moved { successor: id } => id,
            LogEntry::Order { line, .. } | LogEntry::OrderCount { line } => &line.device,
            _ => "",
        };
        self.call.bytes().chain(other.bytes()).all(|digit| digit.is_ascii_hexdigit())
    }
}
