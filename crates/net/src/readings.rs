//! What a transport knows of the two ends of each link.

use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{Digest, Incarnation, Time};
use serde::{Deserialize, Serialize};

/// What is known of our own end.
#[derive(Clone, Copy, Debug)]
pub struct Own {
    /// Its name.
    pub incarnation: Incarnation,
    /// Our site, which every member must be told.
    pub site: Option<Site>,
    /// Whether we have lately heard multicast there, which they must be told too.
    pub in_camp: bool,
    /// What media says of us, which they must be told as well.
    pub voice: Voice,
    /// Where members reach us, if that is no address of this host: the outside of a NAT.
    pub mapped: Option<SocketAddr>,
    /// When our address last changed.
    pub moved_at: Option<Time>,
    /// Whether part of a message that is spread has come, and the rest is still expected.
    pub gathering: bool,
}

/// What is known of one link.
#[derive(Clone, Copy, Debug)]
pub struct Health {
    /// When [`crate::Net::open`] created it.
    pub opened_at: Time,
    /// When the last fresh, authentic packet came. `None` until the peer has echoed a challenge.
    pub heard_at: Option<Time>,
    /// When the peer was first heard, or heard again after a second and a half of silence.
    pub unbroken_since: Time,
    /// The latest moment at which the link is known to have worked both ways, relayed or not.
    pub in_touch_at: Option<Time>,
    /// When a fragment of a message that is still unfinished last came.
    pub receiving_at: Option<Time>,
    /// Smoothed round trip. Before the first sample, that of the other links, or a default.
    pub round_trip: Duration,
    /// Recent share of packets lost, from 0 to 1.
    pub loss: f32,
    /// The same without tries at other paths, which often lead nowhere. `None` until enough has come.
    pub route_loss: Option<f32>,
    /// Whether packets go straight to the peer, and not through a relay.
    pub direct: bool,
    /// The proven address, or else the last hint.
    pub address: Option<SocketAddr>,
    /// When the peer last changed it.
    pub moved_at: Option<Time>,
    /// Whether the peer takes us for a fellow member, unless it has said otherwise.
    pub counts_us: bool,
    /// Whether the peer says that it is behind a NAT.
    pub hidden: bool,
    /// Since when [`crate::Fact::Present`] has said that it is in touch.
    pub present_since: Option<Time>,
    /// What [`crate::Fact::Voice`] last said.
    pub voice: Voice,
    /// The member through whom datagrams go, if any.
    pub relay: Option<Incarnation>,
    /// How much longer than its quickest the latest media or multicast took.
    pub wait: Duration,
}

/// The part of [`Health`] that says whether a peer is there, and where. Each field is as it is there.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Signs {
    pub heard_at: Option<Time>,
    pub unbroken_since: Time,
    pub in_touch_at: Option<Time>,
    pub round_trip: Duration,
    pub loss: f32,
    pub address: Option<SocketAddr>,
    pub moved_at: Option<Time>,
}

impl From<Health> for Signs {
    #[inline]
    fn from(health: Health) -> Self {
        let Health { heard_at, unbroken_since, in_touch_at, round_trip, loss, .. } = health;
        let Health { address, moved_at, .. } = health;
        Self { heard_at, unbroken_since, in_touch_at, round_trip, loss, address, moved_at }
    }
}

/// Where a peer is, seen from here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Way {
    /// The site that it was last said to be at.
    pub site: Option<Site>,
    /// Whether that is ours, so that what passes between us crosses no backhaul.
    pub near: bool,
    /// Whether a link that others share lies between us, and some member beyond it could serve it.
    pub abroad: bool,
    /// Whether what we multicast now is believed to reach it promptly, if it has our view's key.
    pub in_earshot: bool,
    /// Whether media says that audio still passes, though a view has parted us.
    pub companion: bool,
    /// Whether it is a member that is reached directly, and has room on its uplink.
    pub idle: bool,
}

/// Labels those who share a local network, and so its way out. One that a host gives is the same in
/// every call, and outlasts restarts, new addresses and silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site(pub [u8; 2]);

impl Site {
    /// This bit tells the labels that were drawn, and sorts them last.
    const DRAWN: u8 = 0x80;

    /// The label of the network that a host knows by these marks. It is too short to give them away.
    pub fn of(marks: &impl Serialize) -> Self {
        let [first, second, ..] = Digest::of("muster site", marks).0;
        Self([first & !Self::DRAWN, second])
    }

    /// The label of a peer whose host cannot name its network.
    pub fn drawn([first, second]: [u8; 2]) -> Self {
        Self([first | Self::DRAWN, second])
    }
}

/// A member's part in the audio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voice {
    /// It sends frames, so a listener that gets none should say so.
    pub talking: bool,
    /// Nobody there listens: it has no page, loudspeaker or recorder.
    pub deaf: bool,
}
