//! What the checker found: the fields of `report.json`, which the lab's README explains.

mod air;
mod figure;
mod stages;
mod summary;

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

pub use air::{KindLoad, RadioUse, Sent};
pub use figure::Figure;
pub(crate) use figure::Histogram;
pub use stages::{NewSeat, Stages};

use crate::record::{Expect, PeerIndex};

/// The verdict on one run. It displays as a summary for a person.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunReport {
    /// Every broken promise. `report.json` has the first ten for each promise and call.
    #[serde(serialize_with = "serialize_foremost")]
    pub violations: Vec<Violation>,
    /// The scenario's bounds that did not hold.
    pub missed: Vec<Missed>,
    /// Why the run could not be made as asked, or could not be checked.
    pub failures: Vec<String>,
    /// The timed figures, over all calls.
    #[serde(flatten)]
    pub timed: Timed,
    /// Frames owed, over staying pairs.
    pub frames_due: u64,
    /// Those of them that were decrypted in time.
    pub frames_played: u64,
    /// Null if none was due.
    pub played_percent: Option<f64>,
    /// The frames in `mute_ms`, of all between people in reach on a channel. Null without those.
    pub mute_percent: Option<f64>,
    /// Turns of a speaker of which a staying listener got anything, for each such listener.
    pub transmissions_heard: u64,
    /// The silences of over 100 ms that the player leaves in each 100 of those. Null if nobody has counted.
    pub holes_per_100: Option<f64>,
    /// Views committed since the calls formed.
    pub views: u64,
    /// Joins and leaves that a minority refused or made wait.
    pub refused: u64,
    /// Drops of a peer that had been running and reachable for the last second.
    pub false_evictions: u64,
    /// Such drops for which a member had voted while the peer was still away. They are not false.
    pub late_drops: u64,
    /// Processor time of all peers for each frame played. Null in a simulation.
    pub cpu_us_per_frame: Option<f64>,
    /// Packets sent for each frame played.
    pub packets_per_frame: Option<f64>,
    /// Bytes sent for each frame played, headers included.
    pub bytes_per_frame: Option<f64>,
    /// Packets sent by all peers, a multicast counting once.
    pub packets_per_s: Option<f64>,
    /// The share of the time in which the busiest radio was in use. Null without one.
    pub air_percent: Option<f64>,
    /// Packets dropped at the queue of any radio or backhaul.
    pub radio_drops: u64,
    /// Frames held back, of all that were captured.
    pub held_percent: f64,
    /// When the last frame was held back, on the scenario's clock. 0 if none was.
    pub last_held_s: f64,
    /// What was sent, by kind.
    pub traffic: Vec<KindLoad>,
    /// The same by the longest thing in each datagram. Empty unless a simulation takes a census.
    #[serde(default)]
    pub census: BTreeMap<String, Sent>,
    /// What all peers did in the 2 s after a heal, less steady talk. Empty without a census.
    #[serde(default)]
    pub heal_work: BTreeMap<String, i64>,
    /// The use of each radio, the busiest first.
    pub radios: Vec<RadioUse>,
    /// Memory of each peer at the end. Null in a simulation.
    pub peer_pss_mb: Spread,
    /// The mean rate at which each peer sent.
    pub uplink_kbit: Spread,
    /// The timed figures for each `[[call]]` and `[[calls]]` name.
    pub by_call: BTreeMap<String, Timed>,
    /// How late the lab ran its steps.
    pub lab_lag_ms: Figure,
    /// `on_air_ms` for each of `join`, `restart`, `resume` and `heal`.
    pub on_air_by_kind: BTreeMap<String, Figure>,
    /// How far into `on_air_ms` each stage was reached.
    pub on_air_stages: Stages,
    /// Each wait behind those stages.
    #[serde(default)]
    pub new_seats: Vec<NewSeat>,
    /// Every sample of `on_air_ms`, so that runs can be pooled.
    pub on_air_samples_ms: Vec<f64>,
    /// Waits that a leave or the end of the run cut short, and so are not in `on_air_ms`.
    pub unfinished_ms: Figure,
    /// From an alert's raising until each member who was in touch shows it.
    pub alert_ms: Figure,
    /// The same for each who comes later, from when it has a seat and reaches the alert's author.
    pub late_alert_ms: Figure,
    /// From a text's sending until each member who was in touch shows it.
    pub text_ms: Figure,
    /// From an order's writing until each person who had a seat shows it.
    #[serde(default)]
    pub order_ms: Figure,
    /// The same for each who comes later, from their seat.
    #[serde(default)]
    pub late_order_ms: Figure,
    /// From each acknowledgement of an order until its sender counts it.
    #[serde(default)]
    pub order_count_ms: Figure,
    /// Alerts and texts that their own peer refused.
    pub notes_refused: u64,
    /// The largest samples of each timed figure.
    pub slowest: BTreeMap<String, Vec<Slow>>,
    /// What `false_evictions` counted.
    pub evicted: Vec<String>,
    /// What `late_drops` counted.
    pub dropped_late: Vec<String>,
    /// How much was examined.
    pub checked: Checked,
    /// How often each rare path of the protocol ran.
    pub rare: BTreeMap<String, u64>,
}

/// One of the things that must always hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// All peers agree on each view, and its certificate verifies.
    OneView,
    /// Only those whom a view seats can decrypt its frames.
    Secrecy,
    /// Saved means synced, no nonce is used twice, and no peer goes back a view.
    Disk,
    /// Nothing commits without a quorum, and nobody gets in who should not.
    Minority,
    /// Keys change within 2 s, with no gap over 500 ms.
    Time,
    /// What is played is what was said, once.
    Integrity,
    /// What is asked of a healthy call gets done.
    Progress,
    /// What a screen says of hearing is true within 2 s.
    Hearing,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// The scenario's name for the call.
    pub call: String,
    /// The peers, views and times. Times are on the scenario's clock.
    pub detail: String,
}

/// A bound that did not hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missed {
    /// The field's dotted path.
    pub field: String,
    /// `at_most` or `at_least`.
    pub kind: String,
    /// The bound.
    pub bound: f64,
    /// What was measured, if anything.
    pub value: Option<f64>,
}

/// The figures that are times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timed {
    /// From a join until the newcomer is on the air.
    pub join_ms: Figure,
    /// From a heal, resume or restart until the returner is on the air.
    pub merge_ms: Figure,
    /// Both of the above.
    pub on_air_ms: Figure,
    /// Every wait, ended or not, with the time in which it was frozen or cut off left in.
    pub whole_wait_ms: Figure,
    /// From a leave or expulsion until nobody sends under a key that the departed holds.
    pub remove_ms: Figure,
    /// The same, from a fault that ends in a drop.
    pub drop_ms: Figure,
    /// From a quorum's saved votes until everybody sends under the view's key.
    pub rekey_ms: Figure,
    /// Each pair's longest run of frames not played.
    pub gap_ms: Figure,
    /// Each pair's longest wait from one played frame to the next.
    pub silence_ms: Figure,
    /// From capture until decrypted.
    pub frame_delay_ms: Figure,
    /// Stretches without a quorum.
    pub frozen_ms: Figure,
    /// Each run of 100 ms or more that somebody in reach on the same channel did not play.
    pub mute_ms: Figure,
}

/// One slow sample.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slow {
    /// Its value.
    pub ms: f64,
    /// The call.
    pub call: String,
    /// The peer concerned.
    pub peer: Option<PeerIndex>,
    /// When it began, on the scenario's clock.
    pub at_s: f64,
    /// What it waited for.
    pub detail: String,
}

/// A quantity over peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    /// The median.
    pub p50: Option<f64>,
    /// The largest.
    pub max: Option<f64>,
}

/// How much each check had to go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checked {
    /// Views committed, those that formed the calls included.
    pub views: u64,
    /// Times that a peer took a view as committed.
    pub installs: u64,
    /// Different certificates whose signatures were verified.
    pub certificates: u64,
    /// Times that a peer reported a view saved.
    pub saves: u64,
    /// Encryptions whose key and nonce were compared with all others.
    pub nonces: u64,
    /// Frames whose content was compared with what was said.
    pub payloads: u64,
    /// Frames as sent that a seated member's secret opened, as it must.
    pub frames_opened_by_members: u64,
    /// Tries to decrypt a frame with a secret of a device that its view does not seat.
    pub decrypt_attempts: u64,
    /// Those of them with the secret of an expelled device, after its expulsion.
    pub decrypt_attempts_by_expelled: u64,
    /// Those that worked.
    pub decrypted_by_outsiders: u64,
    /// Joins, leaves, returns and drops that had to complete.
    pub changes: u64,
    /// Alerts and texts that were followed to every member.
    pub notes: u64,
    /// Orders that were followed to every member, once for each channel.
    #[serde(default)]
    pub orders: u64,
    /// States of a screen that were compared with what was played.
    #[serde(default)]
    pub screens: u64,
}

/// One fault often breaks a promise for every pair, and the first few tell a reader the story.
fn foremost(all: &[Violation]) -> impl Iterator<Item = &Violation> {
    let mut seen = BTreeMap::new();
    all.iter().filter(move |it| {
        let count = seen.entry((&it.call, it.promise)).or_insert(0);
        *count += 1;
        *count <= 10
    })
}

fn serialize_foremost<S: serde::Serializer>(all: &[Violation], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(foremost(all))
}

impl RunReport {
    /// 0 if all held, 1 after a violation, 2 if the run could not be made, and 3 if only a bound
    /// was missed.
    pub fn exit_status(&self) -> u8 {
        match self {
            _ if !self.violations.is_empty() => 1,
            _ if !self.failures.is_empty() => 2,
            _ if !self.missed.is_empty() => 3,
            _ => 0,
        }
    }

    /// Whether `promise` was broken.
    pub fn broke(&self, promise: Promise) -> bool {
        self.violations.iter().any(|violation| violation.promise == promise)
    }

    /// Writes `report.json` into `folder`.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        fs::write(folder.join("report.json"), serde_json::to_string_pretty(self)? + "\n")
    }

    /// Whether a bound may name `path`, in a scenario with these `[[call]]` and `[[calls]]` names.
    pub fn has_field<'a>(path: &str, groups: impl IntoIterator<Item = &'a str>) -> bool {
        let json = serde_json::json!(Self::empty(groups));
        path.starts_with("rare.")
            || lookup(&json, path).is_some_and(|v| v.is_number() || v.is_null())
    }

    /// A report with every field and no samples.
    pub(crate) fn empty<'a>(groups: impl IntoIterator<Item = &'a str>) -> Self {
        let kinds = ["join", "restart", "resume", "heal"];
        Self {
            by_call: groups.into_iter().map(|name| (name.into(), Timed::default())).collect(),
            on_air_by_kind: kinds.map(|kind| (kind.into(), Figure::default())).into(),
            ..Self::default()
        }
    }

    /// Fills in `missed`. A field with no value misses every bound, unless it is `mute_ms`.
    pub(crate) fn hold_to(&mut self, expect: &Expect) {
        if *expect == Expect::default() {
            return;
        }
        let json = serde_json::json!(self);
        for (kind, bounds, sign) in
            [("at_most", &expect.at_most, 1.0), ("at_least", &expect.at_least, -1.0)]
        {
            for (field, &bound) in bounds {
                let value = lookup(&json, field).and_then(|value| value.as_f64());
                let never_mute = field.rsplit('.').nth(1) == Some("mute_ms");
                if !value.map_or(never_mute, |value| value * sign <= bound * sign) {
                    self.missed.push(Missed {
                        field: field.clone(),
                        kind: kind.into(),
                        bound,
                        value,
                    });
                }
            }
        }
    }
}

impl AddAssign<&Checked> for Checked {
    fn add_assign(&mut self, other: &Checked) {
        self.views += other.views;
        self.installs += other.installs;
        self.certificates += other.certificates;
        self.saves += other.saves;
        self.nonces += other.nonces;
        self.payloads += other.payloads;
        self.frames_opened_by_members += other.frames_opened_by_members;
        self.decrypt_attempts += other.decrypt_attempts;
        self.decrypt_attempts_by_expelled += other.decrypt_attempts_by_expelled;
        self.decrypted_by_outsiders += other.decrypted_by_outsiders;
        self.changes += other.changes;
        self.notes += other.notes;
        self.orders += other.orders;
        self.screens += other.screens;
    }
}

/// Follows a dotted path. A call's name may itself hold dots.
fn lookup<'a>(json: &'a serde_json::Value, path: &str) -> Option<&'a serde_json::Value> {
    json.get(path).or_else(|| {
        let mut splits = path.match_indices('.').map(|(at, _)| (&path[..at], &path[at + 1..]));
        splits.find_map(|(head, rest)| lookup(json.get(head)?, rest))
    })
}
