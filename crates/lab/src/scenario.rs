//! A scenario: who is in which call, what the network does, and what goes wrong when.
//!
//! The lab's README describes the file.

mod calls;
mod channels;
mod fields;
mod parse;
mod peers;
mod radios;
mod steps;

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use fields::ScenarioError;
pub use peers::Peers;

use crate::network::{Impairments, Patch, Radio, Retune};
use crate::record::{CallIndex, DiskState, Expect, PeerIndex};

/// A scenario that has passed every check, with its `[[calls]]` dealt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// Decides every random choice of the lab.
    pub seed: u64,
    /// Counted from when every call has formed and is audible.
    pub duration: Duration,
    /// How many peers there are.
    pub peers: usize,
    /// Whether the people have real sound, for which listeners give receipts, and watch their screens.
    pub screens: bool,
    /// Whose cards may give orders.
    pub dispatchers: Peers,
    /// The card holder who carries for all the others.
    pub carrier: Option<PeerIndex>,
    /// Every link, until a step changes it.
    pub network: Impairments,
    /// The channels that peers share.
    pub radios: Vec<Radio>,
    /// The `[[call]]` tables, then the calls of each `[[calls]]` table.
    pub calls: Vec<CallSpec>,
    /// In order of time, and then of the file.
    pub steps: Vec<TimedStep>,
    /// The sources of random steps.
    pub churn: Vec<Churn>,
    /// Bounds on the report.
    pub expect: Expect,
}

/// One call at the start of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallSpec {
    /// Such as `ops` or `team-3`.
    pub name: String,
    /// The name of its table, such as `ops` or `team`.
    pub group: String,
    /// The first starts the call. Never empty.
    pub members: Vec<PeerIndex>,
    /// Whether it is a standing channel, which cards open.
    pub channel: bool,
    /// Who has no card, and comes by ticket. If that is said, the rest have cards even off a channel.
    pub guests: Option<Peers>,
    /// What is said in it.
    pub media: MediaSpec,
}

/// The synthetic audio of a call.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MediaSpec {
    /// The size of each frame.
    pub frame_bytes: usize,
    /// Whether frames shrink as speech does, when the peer asks for that.
    pub steps_down: bool,
    /// Who talks.
    pub talk: TalkSpec,
    /// With turns, how many talk at once.
    pub talkers: usize,
    /// With turns, the mean length of one.
    pub spurt: Duration,
    /// A frame is played if decrypted within this, plus twice its link's delay and jitter.
    pub late: Duration,
    /// What newcomers and returners do until they are on the air.
    pub arrivals: Arrivals,
    /// A speaker may be held back while so many others are carried. By default none may be.
    pub must_carry: Option<usize>,
}

/// How people come into a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrivals {
    /// Talking.
    Talk,
    /// Muted.
    Listen,
}

/// Who talks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TalkSpec {
    /// Every member, always.
    All,
    /// A few at a time.
    Turns,
}

/// Something that the lab does at a set time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimedStep {
    /// Where the file has it.
    pub line: usize,
    /// When it runs, or is armed.
    pub at: Duration,
    /// What happens.
    pub deed: StepAction,
    /// Present if the deed, `who` or `when` needs it.
    pub call: Option<CallIndex>,
    /// To whom it happens. Nobody, for a split or a heal.
    pub who: StepTarget,
    /// The peers are spread evenly over this time.
    pub over: Duration,
    /// The moment of the protocol that it waits for.
    pub when: Option<Moment>,
    /// If it is still waiting at this time, it is skipped and the run is none the worse.
    pub until: Option<Duration>,
}

/// What a step does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepAction {
    /// Asks to join until it is in.
    Join {
        /// Who invites; by default a random member within reach.
        via: Option<PeerIndex>,
        /// Whether the invitation is counterfeit.
        invalid: bool,
    },
    /// Hangs up.
    Leave,
    /// Is put to the people.
    Expel {
        /// Who votes against.
        vote_no: Peers,
    },
    /// Revokes its card.
    Revoke {
        /// Who is given the notice.
        to: Peers,
        /// Who votes against expelling it.
        vote_no: Peers,
    },
    /// Regroups the call.
    Regroup,
    /// Opens a call on the channel, though it be barred.
    Open,
    /// A thief takes its snapshot, if it has lost its seat. Only in the simulator.
    Steal,
    /// SIGKILL.
    Kill,
    /// SIGKILL, and what was not synced is lost or torn.
    PowerLoss,
    /// Keeps a copy of the disk.
    Snapshot,
    /// Starts again.
    Restart {
        /// With this disk.
        disk: DiskState,
        /// Whether it passes over peers that are running.
        only_dead: bool,
    },
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Replaces the last split.
    Split {
        /// Two or more, with no peer in common.
        sides: Vec<Peers>,
        /// Whether only what the first side sends to the second is lost.
        one_way: bool,
    },
    /// Ends the split.
    Heal,
    /// Changes the peer's links.
    Network(Patch),
    /// Changes the radio with this name.
    Radio(String, Retune),
    /// Gives it a new address.
    Move,
    /// Changes its disk.
    Disk {
        /// How long each sync takes.
        sync: Option<Duration>,
        /// Whether writes fail.
        full: Option<bool>,
    },
    /// Sets its wall clock off by this many seconds.
    Clock(f64),
    /// Its person does this.
    Errand(Errand),
    /// Each does this about an order.
    Command(OrderErrand),
}

/// What a person does about alerts and texts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Errand {
    /// Raises an alert.
    Alert,
    /// Cancels it.
    Cancel,
    /// Acknowledges every alert that sounds.
    Acknowledge,
    /// Calls the roll.
    RollCall,
    /// Sends texts.
    Text {
        /// How many, in one instant.
        count: usize,
        /// The length of each.
        characters: usize,
    },
    /// Sends the last of them again, to those who were away.
    Resend,
}

/// What a person does about orders.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OrderErrand {
    /// Gives an order.
    Give {
        /// The call that it is for, unless it is for everybody.
        only: Option<CallIndex>,
        /// Whether it has the longest voice.
        has_voice: bool,
        /// Whether it takes the place of the latest that stands.
        replaces: bool,
    },
    /// Cancels that one.
    Cancel,
    /// Acknowledges all that wait.
    Acknowledge,
}

/// Whom a step hits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepTarget {
    /// These peers.
    Peers(Peers),
    /// Whoever leads the step's call.
    Leader,
    /// Those that the latest kill, pause, power loss or snapshot step hit.
    Last,
}

/// A moment of a ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    /// Some members have been sent the proposal.
    Proposed,
    /// A quorum has voted, and no other member has been told.
    Chosen,
    /// Some members have been told, and others have not.
    Announced,
}

/// A source of random steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Churn {
    /// When it starts.
    pub from: Duration,
    /// When it takes its last peer away.
    pub to: Duration,
    /// Steps a second, over all its calls.
    pub per_second: f64,
    /// Its calls, the largest first.
    pub calls: Vec<CallIndex>,
    /// The Zipf exponent over `calls`.
    pub skew: f64,
    /// What it does, each with a positive weight.
    pub weights: Vec<(Absence, f64)>,
    /// How long a peer stays away.
    pub away: RangeInclusive<Duration>,
    // Gains figures for churn alone, with no failover in them. Off, because real leaders fail too.
    // Turn it on in a benchmark of joins and leaves. The gain was not measured. See
    // journal/simulator-and-search.md.
    /// Whether it passes over leaders.
    pub spare_leader: bool,
    // Gains runs in which calls freeze and regroup. Off, because the promise of time needs a
    // majority. Turn it on to test what happens without one. The gain was not measured. See
    // journal/search-regrouping.md.
    /// Whether it may leave a call without a quorum.
    pub allow_minority: bool,
}

/// How churn takes a peer away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    /// It hangs up one call, and later joins again.
    Leave,
    /// It is killed, and later restarts.
    Kill,
    /// It loses power, and later restarts.
    PowerLoss,
    /// It is paused, and later resumes.
    Pause,
    /// It is isolated, and later healed.
    Cut,
}

impl Scenario {
    /// Reads a file. `seed` overrides the file's own.
    pub fn load(path: &Path, seed: Option<u64>) -> Result<Self, ScenarioError> {
        Self::parse(&fields::read_text(path)?, seed)
    }

    /// Reads a file's text. `seed` overrides the text's own.
    pub fn parse(text: &str, seed: Option<u64>) -> Result<Self, ScenarioError> {
        parse::scenario(text.trim_start_matches('\u{feff}'), seed)
    }

    /// Reads one more step, from the keys of an inline table that has no `at_s`.
    pub fn parse_step(&self, keys: &str) -> Result<TimedStep, ScenarioError> {
        let text = format!("step = {{ at_s = 0, {keys} }}");
        let document = fields::document(&text)?;
        let table = fields::TomlTable::root(&text, &document).need("step")?.table("[[step]]")?;
        steps::step(table, self.peers, self.duration, &self.calls, &self.radios)
    }

    /// The place in [`Self::radios`] of the one that `peer` is on.
    pub fn radio_of(&self, peer: PeerIndex) -> Option<usize> {
        self.radios.iter().position(|radio| radio.members.contains(peer))
    }

    /// Whether calls form slowly, and roll calls have one speaker at a time.
    pub fn is_paced(&self) -> bool {
        let listens = |call: &CallSpec| call.media.arrivals == Arrivals::Listen;
        !self.radios.is_empty() || self.calls.iter().any(listens)
    }
}

impl Default for MediaSpec {
    fn default() -> Self {
        Self {
            frame_bytes: 80,
            steps_down: false,
            talk: TalkSpec::All,
            talkers: 2,
            spurt: Duration::from_secs(3),
            late: Duration::from_millis(150),
            arrivals: Arrivals::Talk,
            must_carry: None,
        }
    }
}

impl StepAction {
    /// Whether its peers become what `"last"` means.
    pub fn sets_last(&self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Pause | Self::Snapshot)
    }
}
