//! The date, the saved settings, and the services of the network around the peer.

use std::net::IpAddr;
use std::str::FromStr;

use jiff::{SignedDuration, Timestamp};
use muster_node::{CallId, Context, DeviceId, Position, Time};

use crate::network::Via;

/// How long the map keeps a marker that is not renewed.
pub const MARKER_LIFE: SignedDuration = SignedDuration::from_mins(5);

/// The system that a session runs on.
pub trait HostPort: Send + Sync {
    /// The wall clock, which is shown and decides nothing.
    fn date(&self) -> Timestamp;

    /// Saves it after the peer's own writes. [`Context::once_kept`] tells how that has gone.
    fn save(&self, cx: &mut Context, setting: Setting, text: String);

    /// Erases the shared secrets of a card that the office has revoked, after the peer's own writes.
    fn erase_secrets(&self, cx: &mut Context);

    /// Looks a name up again and again for [`crate::session::Session::handle_look_up`], until what it gives is dropped.
    fn watch_name(&self, name: Via) -> Box<dyn Send>;

    /// Follows the gpsd at `HOST:PORT`.
    fn open_gps(&self, address: String) -> Option<Box<dyn GpsPort>>;

    fn open_map(&self, address: MapAddress) -> Option<Box<dyn MapPort>>;
}

/// A system that has nothing: its date is always 1970, it keeps no setting, and reaches no service.
pub struct Bare;

impl HostPort for Bare {
    fn date(&self) -> Timestamp {
        Timestamp::UNIX_EPOCH
    }

    fn save(&self, _: &mut Context, _: Setting, _: String) {}

    fn erase_secrets(&self, _: &mut Context) {}

    fn watch_name(&self, _: Via) -> Box<dyn Send> {
        Box::new(())
    }

    fn open_gps(&self, _: String) -> Option<Box<dyn GpsPort>> {
        None
    }

    fn open_map(&self, _: MapAddress) -> Option<Box<dyn MapPort>> {
        None
    }
}

/// What a session finds as it left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Setting {
    /// The channels that were left, one a line. Where a twin put the device out, a tab and its id
    /// follow: a new card has no twin.
    Left,
    /// The button's channel, how each channel is heard, and who was missed, as JSON.
    Desk,
    /// [`crate::session::Sharing`], as JSON.
    Position,
    /// The alerts on a watcher's board, as JSON.
    Board,
}

/// A setting as a start finds it.
#[derive(Clone, Default)]
pub enum Saved {
    #[default]
    Never,
    Text(String),
    Damaged,
}

impl Saved {
    /// What it holds as JSON, or else the default.
    pub fn parse<T: serde::de::DeserializeOwned + Default>(&self) -> T {
        match self {
            Self::Text(text) => serde_json::from_str(text).unwrap_or_default(),
            _ => T::default(),
        }
    }
}

/// A GPS receiver, which is followed until this is dropped.
pub trait GpsPort: Send {
    /// The last, and when it was taken.
    fn fix(&self) -> Option<(Position, Time)>;

    fn trouble(&self) -> Option<String>;
}

/// The way to a map, which is open until this is dropped.
pub trait MapPort: Send {
    fn show(&self, event: MapEvent);

    fn trouble(&self) -> Option<String>;
}

/// What a map is to show of one person or alert.
pub struct MapEvent {
    pub device: DeviceId,
    pub call_id: CallId,
    pub marker: Marker,
    pub xml: String,
    /// The address that the peer listens on. Multicast goes to the networks of that.
    pub own: IpAddr,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Marker {
    Person,
    Alert,
    Cancelled,
}

/// Where the map listens.
pub struct MapAddress {
    pub is_tcp: bool,
    pub host: String,
}

impl FromStr for MapAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (scheme, host) = text.split_once("://").unwrap_or(("udp", text));
        let is_tcp = match &*scheme.to_ascii_lowercase() {
            "udp" => false,
            "tcp" => true,
            _ => return Err(format!("{text:?} is neither udp://HOST:PORT nor tcp://HOST:PORT")),
        };
        let host = host.trim_end_matches('/');
        check_host(host).map(|()| Self { is_tcp, host: host.to_owned() })
    }
}

/// A name is looked up at each use, since there may be no name server yet.
pub fn check_host(text: &str) -> Result<(), String> {
    let parts =
        text.rsplit_once(':').filter(|(host, _)| !host.is_empty() && !host.contains([' ', '/']));
    match parts.and_then(|(_, port)| port.parse::<u16>().ok()) {
        Some(1..) => Ok(()),
        _ => Err(format!("{text:?} is not HOST:PORT")),
    }
}
