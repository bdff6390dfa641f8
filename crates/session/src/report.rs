//! All that a peer tells people and scripts. With `--json`, each report is one line.
//!
//! Ids are hex. A `call` field holds the call's id.

mod board;
mod notes;
mod orders;

use muster_node::{Kind, Motion, Phase};
use serde::{Deserialize, Serialize};

pub use self::board::*;
pub use self::notes::*;
pub use self::orders::*;
use crate::check::Check;
use crate::failure::Failure;
use crate::hearing::{Hearing, LostCarrier};
use crate::network::{MemberPath, NetworkState, OtherVersion};
use crate::org::{Cardholder, Disowned, OrgReport, Vetting};
use crate::ring_news::{MissedRing, RingNews};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Report {
    /// The peer is running.
    Started {
        name: String,
        device: String,
        listen: String,
    },
    Ticket {
        ticket: String,
        call: String,
    },
    /// A view that seats this peer is on disk.
    View(ViewReport),
    Phase {
        phase: PhaseReport,
        call: String,
    },
    /// A join or a leave must wait.
    Refused {
        #[serde(flatten)]
        why: Failure,
        call: String,
    },
    Poll(PollReport),
    /// The reply to `vote`.
    Polls {
        polls: Vec<PollReport>,
    },
    RegroupOffered {
        successor: String,
        call: String,
    },
    /// The person is asked whether to let somebody in.
    Doubted(DoubtReport),
    /// A member has done that.
    LetIn {
        name: String,
        device: String,
        by: String,
        call: String,
    },
    /// Somebody has knocked with a cancelled ticket.
    TurnedAway {
        name: String,
        call: String,
    },
    /// A stranger has led an old ticket to this call, so the microphone is closed.
    Unverified {
        call: String,
    },
    /// Another device is using this one's card or identity.
    Twin {
        call: String,
    },
    Moved {
        successor: String,
        call: String,
    },
    Forked {
        view: u32,
        signers: Vec<String>,
        call: String,
    },
    Writable {
        writable: bool,
        call: String,
    },
    /// Who was heard in the last second.
    Hearing {
        speakers: Vec<SpeakerReport>,
        call: String,
    },
    Ring(RingNews),
    Plan(crate::org::plan::PlanReport),
    /// The person has left a channel, and `up` will not go back there by itself.
    StayingOut {
        channel: String,
    },
    /// The reply to `listen`.
    Level {
        channel: String,
        #[serde(flatten)]
        level: crate::session::Level,
    },
    /// `talk` has opened the microphone, or it has been closed since.
    Microphone {
        open: bool,
        call: String,
    },
    /// The network is full, so what this peer says is held back; or it is no longer.
    Held {
        held: bool,
        call: String,
    },
    /// A member, who may be this one, has begun an urgent press.
    Urgent {
        name: String,
        device: String,
        /// As the call's list shows that device.
        subject: String,
        /// This device did not hear it, and knows of it by its alert.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        late: bool,
        call: String,
    },
    Alert(StandingReport<AlertChange>),
    RollCall(StandingReport<RollCallChange>),
    Text(TextReport),
    Order {
        state: OrderChange,
        #[serde(flatten)]
        order: OrderReport,
        /// What has cancelled or replaced it.
        by: Option<Box<OrderReport>>,
        /// An earlier life may have reported it.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        again: bool,
    },
    /// The reply to a cancel of messages that this device does not hold.
    OrderWithdrawn {
        sources: Vec<String>,
    },
    /// More is known of who has an order of this device's.
    OrderCount {
        id: String,
        #[serde(flatten)]
        totals: OrderTotals,
    },
    /// The reply to `order` with no words: those that stand, and the latest that are over.
    Orders {
        orders: Vec<OrderState>,
    },
    /// The replies to `board`.
    Board(BoardReport),
    StoppedWatching,
    BoardCleared {
        channel: String,
        count: usize,
    },
    Metrics {
        address: String,
    },
    /// More have saved this device's text, alert or roll call.
    Delivered {
        #[serde(flatten)]
        count: Count,
        id: String,
        call: String,
    },
    /// The peer has hung up before anybody had these.
    Unsent {
        #[serde(flatten)]
        notes: Unsent,
        call: String,
    },
    MissedTalk {
        #[serde(flatten)]
        talk: MissedTalk,
        call: String,
    },
    /// Somebody may have missed what this device has just said.
    NotHeard(TransmissionReport),
    Replay {
        state: ReplayState,
        #[serde(flatten)]
        transmission: TransmissionReport,
    },
    /// The reply to `replay --list`.
    Transmissions {
        transmissions: Vec<TransmissionReport>,
    },
    Position {
        #[serde(flatten)]
        at: PositionReport,
        call: String,
    },
    Sharing(SharingReport),
    /// The microphone or the speaker has failed, has ended or works again.
    Sound(SoundState),
    Ended {
        how: HowEnded,
        #[serde(flatten)]
        why: Option<Failure>,
        call: String,
        call_name: String,
    },
    /// A revoked device is in the call, until a majority has put it out. It hears whoever has yet to be told so.
    Overheard {
        #[serde(flatten)]
        by: Disowned,
        call: String,
    },
    /// Whether an introducer hears people on this channel who stay outside this call.
    Apart {
        apart: bool,
        call: String,
    },
    /// These members were voted out, and cannot hear this device. With none, that is over.
    ShutOut {
        barred: Vec<String>,
        call: String,
    },
    /// A saved call was damaged, and has been set aside.
    RecordLost {
        call: String,
    },
    /// A setting was damaged, and is not used.
    SettingLost {
        file: String,
    },
    /// A notice that the first release had only begun to write has been dropped.
    NoticeLost,
    /// The disk refuses something that a restart must not undo. With no cause, it has taken all.
    Unsaved {
        cause: Option<String>,
    },
    /// The file of `--speaker` holds something or is full, so the recording goes to this one.
    RecordingTo {
        file: String,
    },
    /// The peer stood still, so the recording is silent for so long, from `at` seconds after its start.
    RecordingGap {
        at: f64,
        seconds: f64,
    },
    Radio {
        state: RadioState,
    },
    /// A gateway gets RTP that it does not understand.
    UnknownRtp {
        payload_type: u8,
        from: std::net::SocketAddr,
    },
    /// What has become of the message of `say`, which lasts so many seconds.
    Message {
        state: MessageState,
        seconds: f64,
        call: String,
    },
    /// The log cannot be written, for this cause; or with none, it can again.
    Log {
        trouble: Option<String>,
    },
    /// Nobody answered in a saved call, so a new one is started beside it.
    NoAnswer {
        call: String,
    },
    /// The reply to `status`.
    Status {
        name: String,
        device: String,
        listen: String,
        card: Option<Cardholder>,
        /// Whether that card is known, or said, to be revoked.
        #[serde(default)]
        revoked: bool,
        /// Whether it is a walk-in's that has ended.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        lapsed: bool,
        #[serde(default)]
        other_versions: Vec<OtherVersion>,
        #[serde(default)]
        lost_carriers: Vec<LostCarrier>,
        calls: Vec<CallState>,
        sound: Vec<SoundState>,
        channels: Vec<ChannelState>,
        ring: Option<Box<RingNews>>,
        missed: Vec<MissedRing>,
        #[serde(default)]
        ended_calls: Vec<CallNotes>,
        #[serde(default)]
        unsent: Unsent,
        /// Who sees this device's teams on a board.
        #[serde(default)]
        watched_by: Vec<String>,
        /// Those that the person has not put away.
        #[serde(default)]
        orders: Vec<OrderState>,
    },
    /// The reply to `page`. Whoever has the address can talk and listen as this device.
    Page {
        address: String,
    },
    /// The reply to `report`: what the peer has lately been through, with no name, secret or speech.
    History {
        release: String,
        system: String,
        lines: Vec<String>,
    },
    /// The reply to `via`.
    Via {
        addresses: Vec<std::net::SocketAddr>,
    },
    /// A typed name leads to a new address, or to none yet.
    LookedUp {
        host: String,
        address: Option<std::net::SocketAddr>,
    },
    /// A neighbour speaks another wire format.
    OtherVersion(OtherVersion),
    /// What `doctor` asks of a running peer.
    Network(NetworkState),
    /// One of the doctor's results.
    Check(Check),
    /// How a member is reached, as `doctor` tells it.
    Path(MemberPath),
    /// No browser could be started.
    NoPage(Failure),
    /// The reader fell behind, and this many reports were left out.
    Missed {
        count: u64,
    },
    /// The command has failed.
    Error(Failure),
    /// From `init`, `notice` and `org`.
    #[serde(untagged)]
    Enrolment(OrgReport),
}

/// A view. Every field is the same on every peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewReport {
    pub number: u32,
    /// Distinct names, most senior first.
    pub members: Vec<String>,
    /// The members' ids, in the same order.
    pub devices: Vec<String>,
    /// Whether each is a person, a recorder or a gateway, in the same order.
    pub kinds: Vec<Kind>,
    /// By the id of each handset, the name of the laptop that holds its keys.
    #[serde(default)]
    pub holders: std::collections::BTreeMap<String, String>,
    pub leader: String,
    pub call: String,
    pub call_name: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseReport {
    #[default]
    Joining,
    Returning,
    Live,
    CutOff,
    Leaving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HowEnded {
    /// It hung up, and the others have recorded that.
    Left,
    /// It hung up, and did not wait any longer for the others.
    LeftUnrecorded,
    /// The other person of a rung call hung up.
    OtherLeft,
    /// The other person of a rung call has been out of touch for too long.
    OtherLost,
    Expelled,
    /// It never got in, or another device with its identity has its seat.
    Refused,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollReport {
    /// What an answer names it by. It is this peer's own, and is given once in a run.
    pub number: u32,
    pub motion: MotionReport,
    pub name: String,
    pub device: String,
    /// As the call's list shows that device, or tagged if it has no seat.
    pub subject: String,
    pub yes: usize,
    pub no: usize,
    pub needed: usize,
    /// Those who are out of reach, and still count toward that.
    #[serde(default)]
    pub away: Vec<String>,
    pub mine: Option<bool>,
    /// Whether the device gave that answer by itself, as for a revoked card.
    pub unasked: bool,
    /// Whether its subject is a member whose card is revoked.
    pub revoked: bool,
    /// Whether it is about this device, which then has no say.
    pub about_me: bool,
    /// None while the question is open.
    pub carried: Option<bool>,
    pub call: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum MotionReport {
    Admit,
    Expel,
}

impl MotionReport {
    pub fn verb(self) -> &'static str {
        match self {
            Self::Admit => "admit",
            Self::Expel => "expel",
        }
    }
}

impl From<Motion> for MotionReport {
    fn from(motion: Motion) -> Self {
        match motion {
            Motion::Admit => Self::Admit,
            Motion::Expel => Self::Expel,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpeakerReport {
    pub name: String,
    pub device: String,
    /// Frames played since this peer began to hear the speaker.
    pub frames: u64,
    /// Frames played in the last whole second.
    pub recent: u32,
    /// The longest wait that one of those frames ended.
    pub gap_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CallState {
    /// The same through every move.
    #[serde(default)]
    pub origin: String,
    /// Number 0 and no members while this peer has no seat.
    #[serde(flatten)]
    pub view: ViewReport,
    pub phase: PhaseReport,
    #[serde(flatten)]
    pub vetting: Vetting,
    pub in_touch: Vec<String>,
    /// Those lately dropped, who may return.
    pub dropped: Vec<String>,
    /// The verified callsigns of those, by the same names.
    #[serde(default)]
    pub callsigns: std::collections::BTreeMap<String, String>,
    /// Who hears this device. `heard_by`, `listeners`, `unlisted` and `not_following` are taken from it.
    #[serde(default)]
    pub hearing: Hearing,
    pub speakers: Vec<SpeakerReport>,
    #[serde(default)]
    pub last_spoke: Option<LastSpoke>,
    /// The devices whose frames are being played at this moment.
    pub playing: Vec<String>,
    /// While this peer talks, how many listeners report that they play it.
    pub heard_by: Option<usize>,
    /// The devices that play this peer's sound, or would if it talked.
    #[serde(default)]
    pub listeners: Vec<String>,
    /// Those of them who are not on the call's list, by tagged name.
    #[serde(default)]
    pub unlisted: Vec<String>,
    /// Whether what this peer says is held back, because the network is full.
    pub held: bool,
    /// Whether an introducer hears people on this channel who stay outside this call.
    #[serde(default)]
    pub apart: bool,
    /// The devices that have lately begun an urgent press, and this one while its own lasts.
    pub urgent: Vec<String>,
    /// Those of them who have no seat, by name.
    #[serde(default)]
    pub urgent_unseated: Vec<String>,
    /// The devices that are known to be unable to follow.
    pub not_following: Vec<String>,
    /// The current view's first.
    pub safety_codes: Vec<SafetyCode>,
    pub polls: Vec<PollReport>,
    #[serde(default)]
    pub doubted: Vec<DoubtReport>,
    pub regroup_offer: Option<String>,
    pub refusal: Option<Failure>,
    /// Whether the members are voting on admitting this device.
    #[serde(default)]
    pub voted_on: bool,
    pub writable: bool,
    /// Whether one person rang another, so that it ends when one of them hangs up.
    pub rung: bool,
    #[serde(flatten)]
    pub notes: NotesState,
    /// Changes whenever the tickets given out so far are cancelled.
    #[serde(skip)]
    pub ticket_round: u32,
}

/// Whose frame was the last to be played.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastSpoke {
    /// Only for the screens. It outlasts its holder's seat.
    #[serde(skip)]
    pub callsign: Option<String>,
    /// So does this, if they are out.
    #[serde(skip)]
    pub mark: Option<&'static str>,
    pub name: String,
    pub device: String,
    pub seconds_ago: u64,
}

/// One channel of the card.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelState {
    pub channel: String,
    pub place: ChannelPlace,
    #[serde(flatten)]
    pub level: crate::session::Level,
    /// Its call, or what stands in for that.
    pub call: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum ChannelPlace {
    /// The person stays out of it.
    Out,
    /// Its call has refused this device, which will ask again later.
    Refused,
    /// The peer looks for its call, or asks to be let in.
    Waiting,
    In,
}

/// Digits that are the same for everybody who has this view of this call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct SafetyCode {
    pub view: u32,
    pub code: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SoundState {
    pub part: SoundPart,
    pub condition: Condition,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageState {
    Queued,
    /// Nobody can hear it, the network is full, or the microphone is in use.
    Waiting,
    Playing,
    Said,
}

/// A device, or the file in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SoundPart {
    Microphone,
    Speaker,
    /// The folder of `--record`.
    Recorder,
    /// A gateway's key and squelch, or its RTP.
    Radio,
}

/// What a gateway's far side is doing. The last three are moments, and change nothing of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RadioState {
    Idle,
    Transmitting,
    Receiving,
    TimedOut,
    StuckOpen,
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Working,
    /// All of the file has been sent.
    Ended,
    Failed,
}

impl From<Phase> for PhaseReport {
    fn from(phase: Phase) -> Self {
        match phase {
            Phase::Joining => Self::Joining,
            Phase::Returning => Self::Returning,
            Phase::Live => Self::Live,
            Phase::CutOff => Self::CutOff,
            Phase::Leaving => Self::Leaving,
        }
    }
}

impl Report {
    /// The line of `--json`. A report that names a call gains that call's `origin`.
    pub fn to_json(&self) -> serde_json::Result<String> {
        #[derive(Serialize)]
        struct Line<'a> {
            #[serde(flatten)]
            report: &'a Report,
            #[serde(skip_serializing_if = "Option::is_none")]
            origin: Option<&'a str>,
        }
        let fields = serde_json::to_value(self)?;
        let digits = |call: &str| call.len().checked_sub(2 * size_of::<muster_node::CallId>());
        let origin = fields["call"].as_str().and_then(|call| call.get(digits(call)?..));
        serde_json::to_string(&Line { report: self, origin })
    }
}

impl ViewReport {
    /// It stands for as long as a radio has a seat.
    pub fn radio_warning(&self) -> Option<String> {
        let radios = self.members.iter().zip(&self.kinds).filter(|it| *it.1 == Kind::Radio);
        let radios = Vec::from_iter(radios.map(|(name, _)| name.as_str())).join(", ");
        (!radios.is_empty())
            .then(|| format!("What is said here goes out unencrypted, through {radios}."))
    }

    pub fn name_of(&self, device: &str) -> Option<&str> {
        Some(&self.members[self.devices.iter().position(|id| id == device)?])
    }
}

impl CallState {
    /// Sentences on those who can hear, and should not or are not listed.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let unlisted = (!self.unlisted.is_empty()).then(|| {
            format!("{} can still hear you, from outside the list.", self.unlisted.join(", "))
        });
        let apart = self.apart.then(|| crate::network::APART.to_owned());
        self.vetting
            .warnings(&self.view, self.phase != PhaseReport::Live)
            .chain(unlisted)
            .chain(self.view.radio_warning())
            .chain(apart)
    }

    /// One of `dropped`, with its callsign if that is known.
    pub fn title_of_dropped(&self, name: &str) -> String {
        self.callsigns.get(name).map_or(name.to_owned(), |callsign| format!("{name} ({callsign})"))
    }
}

/// Somebody who has come on a ticket that was cancelled in a related call, or as the guest of a device that is shut out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DoubtReport {
    /// What an answer names the question by. None once the person has said no.
    pub number: Option<u32>,
    pub name: String,
    pub device: String,
    /// The name with the start of the device id, since anybody can take any name.
    pub subject: String,
    /// It has a seat, and does not hear this device. Or else a merge has left it behind.
    pub seated: bool,
    pub call: String,
}
