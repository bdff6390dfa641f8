//! The director's record: the plan of a run, and every step as it was really applied.

use std::collections::BTreeMap;

use muster_node::{DeviceId, Time};
use serde::{Deserialize, Serialize};

use super::{CallIndex, PeerIndex};
use crate::network::Jam;
use crate::report::RadioUse;

/// What the director did. All peers run from time zero, with perfect links and disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// Each peer's device.
    pub devices: Vec<DeviceId>,
    /// The calls.
    pub calls: Vec<CallPlan>,
    /// If anybody may give orders: who has a card for each call, where that is a channel.
    #[serde(default)]
    pub teams: Vec<Vec<PeerIndex>>,
    /// The steps in the order applied, those that formed the calls included.
    pub steps: Vec<Applied>,
    /// When each copy of a disk was taken, for a restart with an old one.
    #[serde(default)]
    pub snapshots: Vec<(Time, PeerIndex)>,
    /// When every call had formed and the scenario's clock started.
    pub started: Time,
    /// When `duration_s` was over.
    pub ended: Time,
    /// When the run stopped, after waiting for what was still under way.
    pub finished: Time,
    /// User and system time of all peer processes from `started` to `ended`. Not in a simulation.
    pub cpu_us: Option<u64>,
    /// The proportional set size of each running peer at the end. Empty in a simulation.
    pub pss_kb: Vec<u64>,
    /// The use of each radio from `started` to `ended`.
    pub radios: Vec<RadioUse>,
    /// Each spell in which a queue was long. Only a simulation knows.
    #[serde(default)]
    pub jams: Vec<Jam>,
    /// The scenario's bounds.
    pub expect: Expect,
    /// Why the run was not the one asked for, such as a step that never fired or a crashed peer.
    pub failures: Vec<String>,
}

/// One call of the scenario.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CallPlan {
    /// Its own name, such as `ops` or `team-7`.
    pub name: String,
    /// The name of its `[[call]]` or `[[calls]]` table, such as `ops` or `team`.
    pub group: String,
    /// Whether it is a standing channel.
    pub channel: bool,
    /// Who has no card for it.
    #[serde(default)]
    pub guests: Vec<PeerIndex>,
    /// The scenario's `late_ms` for this call.
    pub late_ms: f64,
    /// Whether newcomers and returners come in muted.
    pub muted_arrivals: bool,
    /// The scenario's `must_carry`.
    pub must_carry: Option<usize>,
}

/// Bounds on the report's fields, by dotted path.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    /// Upper bounds.
    pub at_most: BTreeMap<String, f64>,
    /// Lower bounds.
    pub at_least: BTreeMap<String, f64>,
}

/// One step, for one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Applied {
    /// When it took effect. For a kill or pause, just before the signal was sent.
    pub at: Time,
    /// When it could have: its `at_s`, or the moment that it waited for.
    pub due: Time,
    /// What was done.
    pub deed: Deed,
}

/// What the director can do. A retry is not logged again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    /// The peer starts the call.
    Found(PeerIndex, CallIndex),
    /// The peer starts asking to join, with a real invitation.
    Join(PeerIndex, CallIndex),
    /// The peer starts asking to join, with an invalid invitation.
    Intrude(PeerIndex, CallIndex),
    /// The peer hangs up.
    Leave(PeerIndex, CallIndex),
    /// A member proposes to expel the peer. The listed peers vote no.
    Expel(PeerIndex, CallIndex, Vec<PeerIndex>),
    /// The peer regroups the call. Those who follow are not logged.
    Regroup(PeerIndex, CallIndex),
    /// The peer is killed, or loses power.
    Kill(PeerIndex),
    /// The peer's machine really loses power, so the end of its record may be gone too.
    Blackout(PeerIndex),
    /// The peer starts again. If it was running, this kills it first.
    Restart(PeerIndex, DiskState),
    /// The peer is stopped.
    Pause(PeerIndex),
    /// The peer goes on.
    Resume(PeerIndex),
    /// The sides cannot reach each other. It replaces the last split.
    Split {
        /// The sides. A peer on none reaches all.
        sides: Vec<Vec<PeerIndex>>,
        /// Only what the first side sends to the second is lost.
        one_way: bool,
    },
    /// The split ends.
    Heal,
    /// Churn isolates the peer.
    Cut(PeerIndex),
    /// Churn's cut ends.
    Mend(PeerIndex),
    /// These peers' ends of all their links are now like this, in full.
    Network(Vec<PeerIndex>, LinkSetting),
    /// The peer has a new address.
    Move(PeerIndex),
    /// The peer's disk is now like this, in full.
    Disk {
        /// The peer.
        peer: PeerIndex,
        /// How long a sync takes.
        sync_ms: f64,
        /// Whether writes fail.
        full: bool,
    },
    /// A step that changes nothing for the checker: a snapshot, or a change of a clock or radio.
    Other,
    /// A thief has a copy of the peer's disk.
    Steal(PeerIndex),
    /// The peer's card is revoked, so whoever has the notice proposes to expel it.
    Revoke(PeerIndex),
}

impl Deed {
    /// Whether it puts its peer's expulsion from `call` to the people.
    pub fn accuses_in(&self, call: CallIndex) -> bool {
        matches!(self, Self::Revoke(_)) || matches!(self, Self::Expel(_, from, _) if *from == call)
    }

    /// The one peer that it concerns, if it is that kind.
    pub fn peer(&self) -> Option<PeerIndex> {
        match *self {
            Self::Found(peer, _)
            | Self::Join(peer, _)
            | Self::Intrude(peer, _)
            | Self::Leave(peer, _)
            | Self::Expel(peer, ..)
            | Self::Regroup(peer, _)
            | Self::Kill(peer)
            | Self::Blackout(peer)
            | Self::Restart(peer, _)
            | Self::Pause(peer)
            | Self::Resume(peer)
            | Self::Cut(peer)
            | Self::Mend(peer)
            | Self::Move(peer)
            | Self::Steal(peer)
            | Self::Revoke(peer)
            | Self::Disk { peer, .. } => Some(peer),
            Self::Split { .. } | Self::Heal | Self::Network(..) | Self::Other => None,
        }
    }
}

/// The disk that a peer restarts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    /// As it left it.
    Intact,
    /// Its snapshot.
    Old,
    /// Its identity alone.
    Empty,
    /// As it left it, but copied to another folder or tablet.
    Copied,
}

impl DiskState {
    /// Whether it holds all that was saved.
    pub fn is_whole(self) -> bool {
        matches!(self, Self::Intact | Self::Copied)
    }
}

/// One peer's end of its links, as far as it bears on the promises. Zero is no harm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkSetting {
    /// One way.
    pub delay_ms: f64,
    /// The most that is added at random.
    pub jitter_ms: f64,
    /// Packets lost.
    pub loss_percent: f64,
    /// Packets damaged.
    pub corrupt_percent: f64,
    /// The cap on what the peer sends.
    pub uplink_kbit: f64,
    /// The largest IP packet that passes.
    pub mtu: u32,
}
