//! What a person says about the network, and what a peer tells of it.

mod via;

use std::net::SocketAddr;

use muster_node::WIRE_VERSION;
use serde::{Deserialize, Serialize};

pub use self::via::{Via, of_one_device, split};
use crate::report::SoundState;

/// What to try when nobody answers.
pub const NO_PATH: &str = "check that you are on a member's network, or ask for a new ticket. Or give \
    a member's address with --via. `muster doctor` tests the way";

pub const APART: &str = "Others are on this channel elsewhere, out of reach. They cannot hear you.";

pub const SAME_VERSION: &str = "The two cannot talk until both have the same version.";

/// The network as a running peer sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkState {
    pub listen: SocketAddr,
    pub discovery: bool,
    pub typed: Vec<SocketAddr>,
    /// The introducers who carry for it.
    pub carriers: Vec<SocketAddr>,
    /// Those that have long been silent, each with for how many seconds.
    #[serde(default)]
    pub carriers_lost: Vec<(SocketAddr, u64)>,
    #[serde(default)]
    pub detours: Vec<muster_node::Detour>,
    #[serde(default)]
    pub tcp: muster_node::TcpUse,
    /// For a carrier: how many seconds ago it was last sent something from another network.
    pub heard_afar_s: Option<u64>,
    /// Who has dropped out of its calls, each with where it was last reached directly.
    #[serde(default)]
    pub lost: Vec<(String, Option<SocketAddr>)>,
    /// The channels that have people out of its reach.
    pub apart: Vec<String>,
    /// The saved calls that it has not got back into.
    #[serde(default)]
    pub returning: Vec<String>,
    pub paths: Vec<MemberPath>,
    pub sound: Vec<SoundState>,
    pub refusals: Vec<Refusals>,
}

/// How often the system has refused a running peer one thing, for one cause.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusals {
    /// To join a multicast group. If not, to send a datagram.
    pub joining: bool,
    pub cause: String,
    pub count: u64,
    /// The latest one's destination or group.
    pub address: SocketAddr,
    pub seconds_ago: u64,
}

/// How one member of a call is reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberPath {
    pub name: String,
    pub device: String,
    pub in_touch: bool,
    /// Where it was last known to be.
    pub address: Option<SocketAddr>,
    /// The member who forwards, if one does.
    pub relay: Option<String>,
    /// The carrier by which it is reached, if it is. It then has no `address`.
    pub carrier: Option<SocketAddr>,
    /// Whether it reaches this device, a carrier, over TCP. It then has no `address` either.
    #[serde(default)]
    pub over_tcp: bool,
    pub behind_nat: bool,
    /// Whether long datagrams are dropped on the way there, and so go in slices.
    pub narrow: bool,
    pub round_trip_ms: u64,
    /// None until enough packets have come from there.
    pub loss_percent: Option<u8>,
    pub call: String,
}

impl MemberPath {
    pub fn describe(&self) -> String {
        let Self { name, round_trip_ms, loss_percent, .. } = self;
        let at = self.address.map_or("no known address".into(), |address| address.to_string());
        let nat = if self.behind_nat { ", behind a NAT" } else { "" };
        let way = match (&self.relay, self.carrier) {
            _ if !self.in_touch => return format!("{name}: out of touch, last at {at}{nat}."),
            (Some(relay), _) => format!("forwarded by {relay}"),
            (None, Some(carrier)) => format!("carried by {carrier}"),
            (None, None) if self.over_tcp => "direct, over TCP".into(),
            (None, None) => format!("direct to {at}"),
        };
        let narrow =
            if self.narrow { " Long packets are dropped, so they go in slices." } else { "" };
        let loss = loss_percent
            .map_or("too few packets to tell the loss".into(), |it| format!("{it}% lost"));
        format!("{name}: {way}{nat}. Round trip {round_trip_ms} ms, {loss}.{narrow}")
    }
}

/// A neighbour that speaks another wire format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherVersion {
    pub address: SocketAddr,
    pub version: u8,
}

impl OtherVersion {
    pub fn describe(&self) -> String {
        let age = if self.version > WIRE_VERSION { "a newer" } else { "an older" };
        format!("The device at {} runs {age} version of Muster.", self.address)
    }

    /// One warning for all of them.
    pub fn warning(all: &[Self]) -> Option<String> {
        match all {
            [] => None,
            [one] => Some(format!("{} {SAME_VERSION}", one.describe())),
            _ => Some(format!(
                "The devices at {} run another version of Muster. They get no talk, text or alert \
                 from this one.",
                list(all.iter().map(|it| it.address))
            )),
        }
    }
}

pub fn list(addresses: impl IntoIterator<Item = impl ToString>) -> String {
    addresses.into_iter().map(|address| address.to_string()).collect::<Vec<_>>().join(", ")
}
